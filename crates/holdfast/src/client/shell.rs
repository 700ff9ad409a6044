//! The interactive shell.

use std::process::ExitCode;

use anyhow::Context;
use clap::ValueEnum;
use futures::FutureExt;
use rustyline::config::Configurer;
use rustyline::error::ReadlineError;
use rustyline::history::FileHistory;
use rustyline::validate::{ValidationContext, ValidationResult, Validator};
use rustyline::{CompletionType, Config, Editor};
use tokio::signal::unix::{SignalKind, signal};

use super::format::Format;
use super::names::Names;
use super::screen::default_pager;
use super::session::{Ending, Session};
use super::state::State;
use super::{SqlSettings, complete, fresh_id, statements};

const HELP: &str = "\
A statement may take several lines, and ends with a semicolon. Tab completes a name, and Ctrl-C cancels.
  SHOW TABLES;  DESCRIBE name;  EXPLAIN [ANALYZE] query;  SHOW FUNCTIONS LIKE 'date%';
  USE schema;  SET TIME ZONE 'Europe/Paris';  SET SESSION query_class = 'dashboard';
  \\format auto|table|vertical|csv|json    change how rows are printed
  \\limit N                                show at most N rows of a result, or all with 0
  \\pager on|off                           for a result that is larger than the screen: $PAGER, or less
  \\attach ID                              print the result of an earlier query
  \\quit                                   or Ctrl-D";

pub async fn run(mut session: Session, settings: &SqlSettings) -> anyhow::Result<ExitCode> {
    let mut editor = new_editor(FileHistory::new())?;
    let history = settings.history.clone().or_else(|| Some(std::env::home_dir()?.join(".holdfast_history")));
    // The shell works without its history, and the first time there is none.
    let _ = history.as_ref().map(|path| editor.load_history(path));
    println!("Holdfast {}. Type \\help for help.", env!("CARGO_PKG_VERSION"));
    (session.row_limit, session.pager) = (unless_zero(settings.row_limit), default_pager());
    let mut state = settings.state();
    loop {
        // The last statement may have changed the schema, or what is in it.
        editor.set_helper(Some(Typing(Names::new(&settings.session, state.current().clone()))));
        let prompt = state.current().schema.as_ref().map_or("holdfast> ".into(), |name| format!("holdfast:{name}> "));
        let input = match editor.readline(&prompt) {
            Ok(input) => input,
            Err(ReadlineError::Interrupted) => continue,
            Err(ReadlineError::Eof) => return Ok(ExitCode::SUCCESS),
            Err(error) => return Err(error.into()),
        };
        let _ = history.as_ref().map(|path| editor.append_history(path));
        let mut interrupts = signal(SignalKind::interrupt())?;
        let (commands, sql) = commands_and_sql(&input);
        if commands.iter().any(|words| matches!(words[..], ["q" | "quit" | "exit"])) {
            return Ok(ExitCode::SUCCESS);
        }
        let run = async {
            for words in &commands {
                run_shell_command(&mut session, words).await?;
            }
            run_statements(&session, &mut state, sql).await
        };
        if let Err(error) = run.await {
            eprintln!("error: {}", crate::describe(&error));
        }
        // Ctrl-C also takes back the lines that were typed ahead. The terminal drops those that it still has.
        if interrupts.recv().now_or_never().is_some() {
            editor = new_editor(std::mem::take(editor.history_mut()))?;
        }
    }
}

fn new_editor<'a>(history: FileHistory) -> rustyline::Result<Editor<Typing<'a>, FileHistory>> {
    let config = Config::builder().auto_add_history(true).completion_type(CompletionType::List);
    let mut editor = Editor::with_history(config.build(), history)?;
    editor.set_max_history_size(5000)?;
    Ok(editor)
}

fn unless_zero(limit: usize) -> Option<usize> {
    (limit > 0).then_some(limit)
}

/// What is pasted may begin with lines for the shell itself.
fn commands_and_sql(input: &str) -> (Vec<Vec<&str>>, &str) {
    let (mut commands, mut sql) = (Vec::new(), input);
    while let (line, rest) = sql.trim_start().split_once('\n').unwrap_or((sql, ""))
        && let Some(words) = shell_command(line)
    {
        commands.push(words);
        sql = rest;
    }
    (commands, sql)
}

/// The words of a line that is for the shell itself.
fn shell_command(input: &str) -> Option<Vec<&str>> {
    let line = input.trim().trim_end_matches(';');
    let command = line.strip_prefix('\\').or(matches!(line, "quit" | "exit" | "help").then_some(line))?;
    Some(command.split_whitespace().collect())
}

async fn run_shell_command(session: &mut Session, words: &[&str]) -> anyhow::Result<()> {
    match words {
        ["format", name] => match Format::from_str(name, true).map_err(anyhow::Error::msg)? {
            Format::Parquet => anyhow::bail!("for a Parquet file, run `holdfast sql --format parquet -c SQL > FILE`"),
            format => session.format = format,
        },
        ["limit", rows] => session.row_limit = unless_zero(rows.parse().context("the limit is a number of rows")?),
        ["pager", "on"] => session.pager = Some(default_pager().context("set PAGER, or install less")?),
        ["pager", "off"] => session.pager = None,
        ["attach", id] => _ = session.attach(&id.parse()?, Some(0)).await?,
        _ => println!("{HELP}"),
    }
    Ok(())
}

async fn run_statements(session: &Session, state: &mut State, input: &str) -> anyhow::Result<()> {
    for sql in statements::split(input).complete {
        let Some(request) = state.apply(sql)? else { continue };
        let id = fresh_id();
        let ending = session.run(&id, &request).await?;
        if matches!(ending, Ending::CutShort | Ending::OutputClosed) {
            // Nobody will read the rest, which may be most of the work.
            tokio::select! {
                biased;
                _ = tokio::signal::ctrl_c() => break,
                cancelled = session.api.cancel(&id) => cancelled?,
            };
        }
        match ending {
            Ending::CutShort => eprintln!("There are more. \\limit 0 shows all the rows of the next query."),
            Ending::Interrupted => break,
            Ending::Complete | Ending::OutputClosed => {}
        }
    }
    Ok(())
}

/// What helps while a statement is typed.
struct Typing<'a>(Names<'a>);

/// Keeps a statement of several lines in one buffer, so that it is edited and recalled as a whole.
impl Validator for Typing<'_> {
    fn validate(&self, context: &mut ValidationContext) -> rustyline::Result<ValidationResult> {
        let done = statements::split(commands_and_sql(context.input()).1).unfinished.is_none();
        Ok(if done { ValidationResult::Valid(None) } else { ValidationResult::Incomplete })
    }
}

impl rustyline::Helper for Typing<'_> {}

impl rustyline::highlight::Highlighter for Typing<'_> {}

impl rustyline::hint::Hinter for Typing<'_> {
    type Hint = String;
}

impl rustyline::completion::Completer for Typing<'_> {
    type Candidate = String;

    fn complete(&self, line: &str, cursor: usize, _: &rustyline::Context) -> rustyline::Result<(usize, Vec<String>)> {
        Ok(complete::candidates(line, cursor, |sql| self.0.ask(sql)))
    }
}
