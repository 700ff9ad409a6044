//! A TOML file, turned into the arguments that it stands for.

use std::collections::BTreeMap;

use clap::{Arg, Command};
use itertools::Itertools;
use toml::{Table, Value};

use super::is_switch;

/// The arguments for `subcommand`, for the options that are `wanted`. The keys of the whole file are checked.
pub fn arguments(
    text: &str,
    root: &Command,
    subcommand: &str,
    wanted: impl Fn(&Arg) -> bool,
) -> Result<Vec<String>, String> {
    // The error's own rendering quotes the line, which may hold a token.
    let file: Table = toml::from_str(text).map_err(|error| {
        let line = error.span().map_or(1, |span| text[..span.start].matches('\n').count() + 1);
        format!("line {line}: {}", error.message())
    })?;
    let mut values = BTreeMap::new();
    for (key, value) in file.iter().filter(|(_, value)| !value.is_table()) {
        values.insert(long_name(key, root.get_subcommands())?, value);
    }
    for (name, section) in file.iter().filter_map(|(name, value)| Some((name, value.as_table()?))) {
        let names = root.get_subcommands().map(Command::get_name);
        let command = root.find_subcommand(name).ok_or_else(|| unknown("section", name, names))?;
        for (key, value) in section {
            let long = long_name(key, [command]).map_err(|reason| format!("in [{name}]: {reason}"))?;
            if name == subcommand {
                values.insert(long, value);
            }
        }
    }
    let options = root.find_subcommand(subcommand).into_iter().flat_map(Command::get_arguments);
    let chosen = options.filter(|option| wanted(option)).filter_map(|o| Some((o, *values.get(o.get_long()?)?)));
    chosen.map(|(option, value)| spell(option, value)).flatten_ok().collect()
}

fn long_name<'a>(key: &str, commands: impl IntoIterator<Item = &'a Command>) -> Result<&'a str, String> {
    let wanted = key.replace('_', "-");
    let longs = commands.into_iter().flat_map(Command::get_arguments).filter_map(Arg::get_long).collect_vec();
    longs.iter().copied().find(|long| *long == wanted).ok_or_else(|| unknown("option", key, longs))
}

fn unknown<'a>(kind: &str, name: &str, known: impl IntoIterator<Item = &'a str>) -> String {
    let nearest = known.into_iter().map(|known| (strsim::damerau_levenshtein(name, known), known)).min();
    match nearest {
        Some((distance, known)) if distance <= 3 => format!("there is no {kind} '{name}'; did you mean '{known}'?"),
        _ => format!("there is no {kind} '{name}'; see --help"),
    }
}

fn spell(option: &Arg, value: &Value) -> Result<Vec<String>, String> {
    let long = option.get_long().unwrap_or_default();
    match value {
        Value::Boolean(on) if is_switch(option) => Ok(on.then(|| format!("--{long}")).into_iter().collect()),
        _ if is_switch(option) => Err(format!("'{long}' must be true or false")),
        Value::Array(values) => values.iter().map(|value| spell(option, value)).flatten_ok().collect(),
        Value::String(text) => Ok(vec![format!("--{long}={text}")]),
        other => Ok(vec![format!("--{long}={other}")]),
    }
}

#[cfg(test)]
mod tests {
    fn arguments(text: &str, subcommand: &str) -> Result<Vec<String>, String> {
        super::arguments(text, &crate::command(), subcommand, |_| true)
    }

    #[test]
    fn a_section_overrides_the_top_for_its_command_alone() {
        let text = "format = 'csv'\nworkers = 9\n[attach]\nformat = 'json'";
        assert_eq!(arguments(text, "sql").unwrap(), ["--format=csv"]);
        assert_eq!(arguments(text, "attach").unwrap(), ["--format=json"]);
    }

    #[test]
    fn lists_and_switches_become_arguments() {
        assert_eq!(arguments("url = ['a', 'b']\ndetach = true", "sql").unwrap(), ["--url=a", "--url=b", "--detach"]);
        assert_eq!(arguments("detach = false", "sql").unwrap(), [""; 0]);
    }

    #[test]
    fn a_misspelling_anywhere_is_refused_with_a_suggestion() {
        let refusal = arguments("[up]\nworkrs = 2", "sql").unwrap_err();
        assert_eq!(refusal, "in [up]: there is no option 'workrs'; did you mean 'workers'?");
    }
}
