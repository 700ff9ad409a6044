//! The interactive shell.

use std::process::ExitCode;

use clap::ValueEnum;
use rustyline::error::ReadlineError;
use rustyline::history::FileHistory;
use rustyline::validate::{ValidationContext, ValidationResult, Validator};
use rustyline::{Config, Editor};

use super::format::Format;
use super::session::{Ending, Session};
use super::state::State;
use super::{SqlSettings, fresh_id, statements};

const HELP: &str = "\
A statement may take several lines, and ends with a semicolon. Ctrl-C cancels it.
  SHOW TABLES;  DESCRIBE name;  EXPLAIN [ANALYZE] query;  SHOW FUNCTIONS LIKE 'date%';
  USE schema;  SET TIME ZONE 'Europe/Paris';
  \\format table|csv|json    change how rows are printed
  \\attach ID                print the result of an earlier query
  \\quit                     or Ctrl-D";

pub async fn run(mut session: Session, settings: &SqlSettings) -> anyhow::Result<ExitCode> {
    let config = Config::builder().max_history_size(5000)?.auto_add_history(true).build();
    let mut editor = Editor::<UntilSemicolon, FileHistory>::with_config(config)?;
    editor.set_helper(Some(UntilSemicolon));
    let history = settings.history.clone().or_else(|| Some(std::env::home_dir()?.join(".holdfast_history")));
    // The shell works without its history, and the first time there is none.
    let _ = history.as_ref().map(|path| editor.load_history(path));
    println!("Holdfast {}. Type \\help for help.", env!("CARGO_PKG_VERSION"));
    let mut state = settings.state();
    loop {
        let input = match editor.readline("holdfast> ") {
            Ok(input) => input,
            Err(ReadlineError::Interrupted) => continue,
            Err(ReadlineError::Eof) => return Ok(ExitCode::SUCCESS),
            Err(error) => return Err(error.into()),
        };
        let _ = history.as_ref().map(|path| editor.append_history(path));
        let outcome = match shell_command(&input).as_deref() {
            Some(["q" | "quit" | "exit"]) => return Ok(ExitCode::SUCCESS),
            Some(words) => run_shell_command(&mut session, words).await,
            None => run_statements(&session, &mut state, &input).await,
        };
        if let Err(error) = outcome {
            eprintln!("error: {}", crate::describe(&error));
        }
    }
}

/// The words of a line that is for the shell itself.
fn shell_command(input: &str) -> Option<Vec<&str>> {
    let line = input.trim().trim_end_matches(';');
    let command = line.strip_prefix('\\').or(matches!(line, "quit" | "exit" | "help").then_some(line))?;
    Some(command.split_whitespace().collect())
}

async fn run_shell_command(session: &mut Session, words: &[&str]) -> anyhow::Result<()> {
    match words {
        ["format", name] => session.format = Format::from_str(name, true).map_err(anyhow::Error::msg)?,
        ["attach", id] => _ = session.attach(&id.parse()?, Some(0)).await?,
        _ => println!("{HELP}"),
    }
    Ok(())
}

async fn run_statements(session: &Session, state: &mut State, input: &str) -> anyhow::Result<()> {
    for sql in statements::split(input).complete {
        let Some(submission) = state.apply(sql)? else { continue };
        if !matches!(session.run(&fresh_id(), &submission).await?, Ending::Complete) {
            break;
        }
    }
    Ok(())
}

/// Keeps a statement of several lines in one buffer, so that it is edited and recalled as a whole.
struct UntilSemicolon;

impl Validator for UntilSemicolon {
    fn validate(&self, context: &mut ValidationContext) -> rustyline::Result<ValidationResult> {
        let done = shell_command(context.input()).is_some() || statements::split(context.input()).unfinished.is_none();
        Ok(if done { ValidationResult::Valid(None) } else { ValidationResult::Incomplete })
    }
}

impl rustyline::Helper for UntilSemicolon {}

impl rustyline::highlight::Highlighter for UntilSemicolon {}

impl rustyline::hint::Hinter for UntilSemicolon {
    type Hint = String;
}

impl rustyline::completion::Completer for UntilSemicolon {
    type Candidate = String;
}
