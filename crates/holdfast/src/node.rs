//! The process around one coordinator or worker: logs, limits and the runtime.

use std::backtrace::Backtrace;
use std::io::IsTerminal;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::Signal;
use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
#[group(skip)]
pub struct Settings<Role: clap::Args> {
    #[command(flatten)]
    role: Role,

    /// The least level that is logged, or a filter such as `info,holdfast_worker=debug`.
    #[arg(long, value_name = "FILTER", default_value = "info")]
    log_level: String,

    /// How log lines are written to standard error. By default, text on a terminal and JSON elsewhere.
    #[arg(long, value_name = "FORMAT")]
    log_format: Option<LogFormat>,

    /// Die with this process, which must be the parent. `up` sets it.
    #[arg(long, value_name = "PID", hide = true)]
    supervisor: Option<u32>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

/// `threads` sizes the runtime, which otherwise has one for each core.
pub fn run<Role: clap::Args, E: Into<anyhow::Error>>(
    settings: Settings<Role>,
    threads: impl FnOnce(&Role) -> Option<usize>,
    node: impl AsyncFnOnce(Role) -> Result<(), E>,
) -> anyhow::Result<ExitCode> {
    if let Some(supervisor) = settings.supervisor {
        // The kernel delivers this even to a frozen node, and even if the supervisor was killed outright.
        nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
        ensure!(std::os::unix::process::parent_id() == supervisor, "the supervisor has gone");
    }
    start_logging(&settings.log_level, settings.log_format)?;
    raise_open_file_limit();
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    if let Some(threads) = threads(&settings.role) {
        runtime.worker_threads(threads).max_blocking_threads(8 * threads);
    } else if std::thread::available_parallelism().map_or(true, |cores| cores.get() == 1) {
        // If one crashes, the other says the node's last words.
        runtime.worker_threads(2);
    }
    let runtime = runtime.enable_all().build()?;
    let outcome = runtime.block_on(node(settings.role));
    // Nothing that is still running matters: whatever had to be durable was so before anyone was told.
    runtime.shutdown_background();
    outcome.map(|()| ExitCode::SUCCESS).map_err(Into::into)
}

fn start_logging(filter: &str, format: Option<LogFormat>) -> anyhow::Result<()> {
    let filter = EnvFilter::try_new(filter).context("--log-level must be a level such as info or debug")?;
    let on_terminal = std::io::stderr().is_terminal();
    // Its complaint about a full disk or a closed pipe would go to the same place, and panic.
    let logger =
        tracing_subscriber::fmt().log_internal_errors(false).with_env_filter(filter).with_writer(std::io::stderr);
    match format.unwrap_or(if on_terminal { LogFormat::Text } else { LogFormat::Json }) {
        LogFormat::Text => logger.with_ansi(on_terminal).init(),
        LogFormat::Json => logger.json().flatten_event(true).with_span_list(false).init(),
    }
    std::panic::set_hook(Box::new(|panic| tracing::error!(backtrace = %Backtrace::force_capture(), "{panic}")));
    Ok(())
}

/// A node has a connection to each of thousands of others, and the usual soft limit is 1,024.
pub fn raise_open_file_limit() {
    let raised =
        getrlimit(Resource::RLIMIT_NOFILE).and_then(|(_, hard)| setrlimit(Resource::RLIMIT_NOFILE, hard, hard));
    if let Err(error) = raised {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}
