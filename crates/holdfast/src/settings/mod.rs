//! Where an option's value comes from: the command line, then a variable, then the TOML file, then its default.
//!
//! Options are declared once, as clap arguments, by the crate that uses them. Everything here works on those
//! declarations, so a new option gets its variable and its key without being named again.

mod file;
mod own_files;
mod reference;

use std::ffi::OsString;
use std::path::PathBuf;

use clap::builder::BoolishValueParser;
use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Command};

pub use self::own_files::own_files;
pub use self::reference::reference;

const CONFIG: &str = "config";

/// Gives every subcommand `--config`, and every long option its `HOLDFAST_*` variable.
pub fn with_variables(command: Command) -> Command {
    let config = Arg::new(CONFIG)
        .long(CONFIG)
        .value_name("FILE")
        .value_parser(clap::value_parser!(PathBuf))
        .help("A TOML file of options: at the top for every command, or in a section such as [worker] for one");
    command.mut_subcommands(|subcommand| subcommand.arg(config.clone()).mut_args(with_variable))
}

fn with_variable(option: Arg) -> Arg {
    let Some(name) = option.get_long().map(variable) else { return option };
    let option = option.env(name).hide_env(true);
    if is_switch(&option) { option.value_parser(BoolishValueParser::new()) } else { option }
}

fn variable(long: &str) -> String {
    format!("HOLDFAST_{}", long.replace('-', "_").to_uppercase())
}

pub fn is_switch(option: &Arg) -> bool {
    matches!(option.get_action(), ArgAction::SetTrue)
}

/// Whether someone chose the option's value.
pub fn is_given(matches: &ArgMatches, option: &Arg) -> bool {
    matches.value_source(option.get_id().as_str()).is_some_and(|source| source != ValueSource::DefaultValue)
}

/// Parses twice: leniently, to find the file and see what is given already, and then with the file's options added.
pub fn parse(command: &Command, mut arguments: Vec<OsString>) -> Result<ArgMatches, clap::Error> {
    let first = command.clone().ignore_errors(true).try_get_matches_from(&arguments)?;
    if let Some((subcommand, given)) = first.subcommand()
        && let Ok(Some(path)) = given.try_get_one::<PathBuf>(CONFIG)
    {
        let refuse = |reason| clap::Error::raw(ErrorKind::InvalidValue, format!("{}: {reason}\n", path.display()));
        let text = std::fs::read_to_string(path).map_err(|error| refuse(error.to_string()))?;
        let from_file =
            file::arguments(&text, command, subcommand, |option| !is_given(given, option)).map_err(refuse)?;
        arguments.splice(2..2, from_file.into_iter().map(OsString::from));
    }
    command.clone().try_get_matches_from(arguments)
}
