//! `holdfast sql`, `attach` and `notice`. They use only the public HTTP interface.

pub mod api;
mod complete;
pub mod format;
mod names;
mod parquet;
mod parquet_types;
pub mod progress;
mod screen;
mod session;
mod shell;
mod state;
mod statements;
mod table;

use std::io::{IsTerminal, Read};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use holdfast_net::Secret;
use holdfast_protocol::QueryId;

use self::api::{Api, Submission};
use self::format::Format;
use self::session::Session;
use self::state::{Request, State};
pub use self::table::printable;

#[derive(clap::Args)]
struct Credentials {
    /// Your token, if the cluster has --users. Prefer the variable: a command line is visible to the whole machine.
    #[arg(long)]
    token: Option<Secret>,

    /// Whom to act as. With --users on the cluster, that is the token's own user or one whom it may impersonate.
    #[arg(long, value_name = "NAME")]
    user: Option<String>,

    /// Trust only these PEM certificates, instead of the system's.
    #[arg(long, value_name = "FILE")]
    tls_ca: Option<PathBuf>,
}

impl Credentials {
    fn connect(&self, urls: &[String], retry_for: Duration) -> anyhow::Result<Api> {
        let urls: Vec<String> = urls.iter().map(|url| base_url(url)).collect::<Result<_, _>>()?;
        let http = holdfast_net::user_client(&urls, self.token.as_ref(), self.tls_ca.as_deref())?;
        let user = self.user.as_deref().map(str::parse).transpose().context("--user")?;
        Ok(Api::new(http, urls, retry_for).acting_as(user))
    }
}

fn base_url(text: &str) -> anyhow::Result<String> {
    let url = reqwest::Url::parse(&if text.contains("://") { text.into() } else { format!("http://{text}") });
    let url = url.ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    Ok(url
        .with_context(|| format!("'{text}' is not a URL such as http://HOST:PORT"))?
        .as_str()
        .trim_end_matches('/')
        .into())
}

#[derive(clap::Args)]
struct SessionSettings {
    /// Coordinators. When one does not answer, the next takes its place.
    #[arg(long, value_name = "URL[,URL...]", value_delimiter = ',', default_value = "http://127.0.0.1:8080")]
    url: Vec<String>,

    /// How rows are printed.
    #[arg(long, default_value = "auto")]
    format: Format,

    /// Give up once no coordinator has answered for this long. The query carries on.
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    retry_seconds: u32,

    #[command(flatten)]
    credentials: Credentials,
}

impl SessionSettings {
    fn open(&self) -> anyhow::Result<Session> {
        let is_unreadable = self.format == Format::Parquet && std::io::stdout().is_terminal();
        ensure!(!is_unreadable, "--format parquet writes a file to standard output, so add `> FILE`");
        let api = self.credentials.connect(&self.url, Duration::from_secs(self.retry_seconds.into()))?;
        Ok(Session { api, format: self.format, row_limit: None, pager: None })
    }
}

#[derive(clap::Args)]
pub struct SqlSettings {
    #[command(flatten)]
    session: SessionSettings,

    /// Run these statements, and exit.
    #[arg(short, long, value_name = "SQL", conflicts_with = "file", allow_hyphen_values = true)]
    command: Option<String>,

    /// Run the statements in this file, and exit.
    #[arg(short, long)]
    file: Option<PathBuf>,

    /// The query's id. Running the same SQL under the same id again reads the same result.
    #[arg(long)]
    id: Option<QueryId>,

    // Frees the terminal during a long query, which is no gain to measure. Off because most callers want the rows. Turn
    // it on when they will be read later, or elsewhere. It has no journal entry of its own: journal/paused-results.md
    // says how a result waits for its reader.
    /// Print the query's id once it is accepted, and leave it running. `holdfast attach` reads it.
    #[arg(long)]
    detach: bool,

    /// The queue that queries wait in.
    #[arg(long, default_value = "adhoc", value_parser = ["adhoc", "dashboard"])]
    class: String,

    /// The most rows in a page. [default: the coordinator's choice]
    #[arg(long, value_name = "N")]
    page_rows: Option<u32>,

    /// The catalog of --schema. `USE` changes it. A NAME=URL is meant for a coordinator, and is passed over. [default: holdfast]
    #[arg(long, value_name = "NAME")]
    catalog: Vec<String>,

    /// Where a table is looked for, unless its name says. `USE` changes it. [default: default]
    #[arg(long, value_name = "NAME")]
    schema: Option<String>,

    /// Such as Europe/Paris or +05:30. `SET TIME ZONE` changes it. [default: UTC]
    #[arg(long, value_name = "ZONE", allow_hyphen_values = true)]
    time_zone: Option<String>,

    /// The most rows of a result that the shell shows, or 0 for all. A script always gets all.
    #[arg(long, value_name = "N", default_value_t = 1000)]
    row_limit: usize,

    /// Where the shell keeps its history. [default: ~/.holdfast_history]
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
}

impl SqlSettings {
    fn state(&self) -> State {
        let (class, schema, time_zone) = (self.class.clone(), self.schema.clone(), self.time_zone.clone());
        // Coordinators read the same variable, and the same key of a file that all commands share.
        let catalog = self.catalog.iter().rfind(|name| !name.is_empty() && !name.contains('=')).cloned();
        State::new(Submission { class, catalog, page_rows: self.page_rows, schema, time_zone, ..Submission::default() })
    }

    /// `None` if the statements are to be typed.
    fn script(&self) -> anyhow::Result<Option<String>> {
        let mut stdin = std::io::stdin();
        Ok(match (&self.command, &self.file) {
            (Some(sql), _) => Some(sql.clone()),
            (_, Some(path)) => Some(std::fs::read_to_string(path).with_context(|| path.display().to_string())?),
            _ if stdin.is_terminal() => None,
            _ => {
                let mut script = String::new();
                stdin.read_to_string(&mut script).context("standard input")?;
                Some(script)
            }
        })
    }
}

pub async fn sql(settings: SqlSettings) -> anyhow::Result<ExitCode> {
    let session = settings.session.open()?;
    let Some(script) = settings.script()? else {
        ensure!(settings.id.is_none() && !settings.detach, "--id and --detach need a statement, from -c or -f");
        ensure!(session.format != Format::Parquet, "--format parquet needs a query, from -c or -f");
        return shell::run(session, &settings).await;
    };
    let statements = statements::split(&script).all();
    ensure!(!statements.is_empty(), "there is no statement to run");
    ensure!(settings.id.is_none() || statements.len() == 1, "--id names one query, so give one statement");
    if settings.detach || session.format == Format::Parquet {
        let mut state = settings.state();
        let queries: Vec<_> = statements.iter().map(|sql| state.apply(sql)).collect::<Result<_, _>>()?;
        let reason = if settings.detach {
            "with --detach they would run side by side"
        } else {
            "a Parquet file holds one result"
        };
        let queries = queries.iter().flatten().filter(|it| !matches!(it, Request::ActAs(_)));
        ensure!(queries.count() <= 1, "{reason}, so give one query");
    }
    let mut state = settings.state();
    for sql in statements {
        let Some(request) = state.apply(sql)? else { continue };
        let id = settings.id.clone().unwrap_or_else(fresh_id);
        let ending = match request {
            Request::Submit(submission) if settings.detach => session.detach(&id, &submission).await?,
            request => session.run(&id, &request).await?,
        };
        if let Some(code) = ending.exit_code() {
            return Ok(code);
        }
    }
    Ok(ExitCode::SUCCESS)
}

pub fn fresh_id() -> QueryId {
    let seconds = holdfast_net::clock::wall_us() / 1_000_000;
    format!("q-{seconds:08x}{:016x}", rand::random::<u64>()).parse().expect("a valid id")
}

#[derive(clap::Args)]
pub struct AttachSettings {
    /// The query's id.
    id: QueryId,

    /// The first page to print. [default: the one after the last that was acknowledged]
    #[arg(long, value_name = "N")]
    from_page: Option<u64>,

    #[command(flatten)]
    session: SessionSettings,
}

pub async fn attach(settings: AttachSettings) -> anyhow::Result<ExitCode> {
    let ending = settings.session.open()?.attach(&settings.id, settings.from_page).await?;
    Ok(ending.exit_code().unwrap_or(ExitCode::SUCCESS))
}

#[derive(clap::Args)]
pub struct NoticeSettings {
    /// The node, as cluster.json or the console gives it.
    node_url: String,

    /// How long the node has left. Whoever sends the notice stops the machine then.
    #[arg(long, value_name = "N")]
    seconds: f64,

    #[command(flatten)]
    credentials: Credentials,
}

pub async fn notice(settings: NoticeSettings) -> anyhow::Result<ExitCode> {
    settings.credentials.connect(&[settings.node_url], Duration::ZERO)?.notice(settings.seconds).await?;
    Ok(ExitCode::SUCCESS)
}
