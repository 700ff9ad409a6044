//! The `holdfast` command: nodes, a local cluster of them, and the client.

mod adopt;
mod check_disk;
mod client;
mod demo;
mod init;
mod node;
mod sample;
mod settings;
mod up;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};

#[global_allocator]
static ALLOCATOR: holdfast_interrupt::Allocator = holdfast_interrupt::Allocator;

/// A distributed SQL engine that keeps its answers right while its machines are taken away.
///
/// Every option can also come from a HOLDFAST_* variable or from a TOML file named by --config.
#[derive(Parser)]
#[command(name = "holdfast", version, max_term_width = 120)]
enum Command {
    /// Run a whole cluster on this machine, and replace the nodes that exit
    Up(up::Settings),
    /// Run one coordinator: it accepts, schedules and serves queries
    Coordinator(Box<node::Settings<holdfast_coordinator::Settings>>),
    /// Run one worker: it runs tasks and holds their outputs
    Worker(Box<node::Settings<holdfast_worker::Settings>>),
    /// Begin a warehouse: a catalog of writable tables in a folder or a bucket
    Init(init::Settings),
    /// Run SQL from an argument, a file, standard input or an interactive shell
    Sql(client::SqlSettings),
    /// Print the pages of a query that was submitted earlier
    Attach(client::AttachSettings),
    /// Tell a node that its machine is being reclaimed
    Notice(client::NoticeSettings),
    /// Let a cluster start whose ledger or store was moved, restored or copied
    Adopt(adopt::Settings),
    /// Wait until a member of etcd can start without harm, though its disk may be an old copy
    CheckDisk(check_disk::Settings),
    /// Run a query on sample data while nodes are taken away, and check its answer
    Demo(demo::Settings),
    /// Write a few tables of freight, to have something to query
    Sample(sample::Settings),
    /// Print the reference of every option, as Markdown
    Settings,
    /// Print the reference of every SQL function, as Markdown
    Functions,
}

/// The derived command, with what is added to it by rule.
fn command() -> clap::Command {
    settings::with_variables(up::with_node_settings(Command::command()))
}

fn main() -> ExitCode {
    run().unwrap_or_else(|error| {
        eprintln!("error: {}", describe(&error));
        ExitCode::FAILURE
    })
}

fn run() -> anyhow::Result<ExitCode> {
    let command = command();
    let matches = settings::parse(&command, std::env::args_os().collect()).unwrap_or_else(|error| error.exit());
    holdfast_tables::own_files::set(settings::own_files(&matches));
    match Command::from_arg_matches(&matches)? {
        Command::Up(settings) => on_this_thread(up::run(settings, up::NodeArguments::new(&command, &matches))),
        Command::Coordinator(settings) => node::run(*settings, |_| None, holdfast_coordinator::run),
        Command::Worker(settings) => node::run(*settings, |it| Some(it.network_threads()), holdfast_worker::run),
        Command::Init(settings) => on_this_thread(init::run(settings)),
        Command::Sql(settings) => on_this_thread(client::sql(settings)),
        Command::Attach(settings) => on_this_thread(client::attach(settings)),
        Command::Notice(settings) => on_this_thread(client::notice(settings)),
        Command::Adopt(settings) => on_this_thread(adopt::run(settings)),
        Command::CheckDisk(settings) => on_this_thread(check_disk::run(settings)),
        Command::Demo(settings) => on_this_thread(demo::run(settings)),
        Command::Sample(settings) => sample::run(&settings),
        Command::Functions => {
            print!("{}", holdfast_sql::function_reference());
            Ok(ExitCode::SUCCESS)
        }
        Command::Settings => {
            print!("{}", settings::reference(&command));
            Ok(ExitCode::SUCCESS)
        }
    }
}

fn on_this_thread(work: impl Future<Output = anyhow::Result<ExitCode>>) -> anyhow::Result<ExitCode> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

/// The error and its causes, leaving out those that it already quotes.
fn describe(error: &anyhow::Error) -> String {
    let text =
        error.chain().skip(1).map(ToString::to_string).fold(error.to_string(), |text, cause| {
            if text.contains(&cause) { text } else { format!("{text}: {cause}") }
        });
    // It may quote a value or a name.
    client::printable(&text)
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_two_options_clash() {
        super::command().debug_assert();
    }
}
