//! Finds [the files with which a node was started](holdfast_tables::own_files). No option is named here, so none can be missed.

use std::path::Path;

use clap::ArgMatches;
use holdfast_store::Address;

/// Of the variables that may name a file of credentials.
const VARIABLE_PREFIXES: [&str; 4] = ["HOLDFAST_", "AWS_", "AZURE_", "GOOGLE_"];
/// It leads to the log, if that is a file.
const STANDARD_ERROR: &str = "/proc/self/fd/2";

/// Each file that the value of an option or of such a variable names, whole or as an option within a URL.
pub fn own_files(matches: &ArgMatches) -> Vec<Address> {
    let Some((_, given)) = matches.subcommand() else { return Vec::new() };
    let of_options = given.ids().flat_map(|id| given.get_raw(id.as_str())).flatten().map(ToOwned::to_owned);
    let is_ours = |name: &str| VARIABLE_PREFIXES.iter().any(|prefix| name.starts_with(prefix));
    let of_variables = std::env::vars_os().filter(|(name, _)| name.to_str().is_some_and(is_ours)).map(|it| it.1);
    let values = Vec::from_iter(of_options.chain(of_variables).filter_map(|value| value.into_string().ok()));
    let parts = values.iter().flat_map(|value| value.split(['?', '&', '=']).chain([value.as_str()]));
    let files = parts.chain([STANDARD_ERROR]).filter(|part| Path::new(part).is_file());
    files.filter_map(|file| Address::parse(file).ok()).collect()
}
