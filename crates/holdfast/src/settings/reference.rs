//! docs/settings.md, made from the options' declarations.

use clap::{Arg, Command};
use itertools::Itertools;

use super::{CONFIG, is_switch};

const INTRODUCTION: &str = "\
# Settings

Made from the code by `make docs`. Do not edit it by hand.

An option takes its value from the first of these that gives one:

1. the command line: `--page-rows 500`;
2. its variable, which is its name in capitals after `HOLDFAST_`: `HOLDFAST_PAGE_ROWS=500`;
3. the command's own section of the TOML file named by `--config`: `page-rows = 500` under `[coordinator]`;
4. the top of that file, which is for every command that has the option.

Keys may use `_` for `-`, and an unknown key is an error. Sizes are bytes, or take a unit: `512MiB`, `4GiB`.
`up` also takes the options of coordinators and workers, and passes them on.
";

pub fn reference(root: &Command) -> String {
    let options = |name: &str| root.find_subcommand(name).into_iter().flat_map(Command::get_arguments).collect_vec();
    let is_shared = |option: &Arg| {
        ["coordinator", "worker"].iter().all(|node| options(node).iter().any(|other| same(option, other)))
    };
    let mut text = INTRODUCTION.to_owned();
    text += &section("Every coordinator and worker", "", options("worker").into_iter().filter(|it| is_shared(it)));
    for command in root.get_subcommands() {
        let is_node = matches!(command.get_name(), "coordinator" | "worker");
        // Those under a heading are the ones that `up` passes on.
        let own = command.get_arguments().filter(|it| it.get_help_heading().is_none() && !(is_node && is_shared(it)));
        let about = format!("{}.\n\n", command.get_about().unwrap_or_default());
        text += &section(&format!("`holdfast {}`", command.get_name()), &about, own);
    }
    text
}

fn same(a: &Arg, b: &Arg) -> bool {
    (a.get_long(), a.get_help()) == (b.get_long(), b.get_help())
}

fn section<'a>(title: &str, about: &str, options: impl Iterator<Item = &'a Arg>) -> String {
    let rows: String = options.filter(|option| !option.is_hide_set() && option.get_id() != CONFIG).map(row).collect();
    if rows.is_empty() { rows } else { format!("\n## {title}\n\n{about}| option | default | |\n|---|---|---|\n{rows}") }
}

fn row(option: &Arg) -> String {
    let choices = option.get_possible_values();
    let value = match option.get_value_names() {
        _ if is_switch(option) => None,
        _ if !choices.is_empty() => Some(choices.iter().map(|choice| choice.get_name()).join("|")),
        names => Some(names.unwrap_or_default().iter().join(" ")),
    };
    let name = option.get_long().map(|long| format!("--{long}")).into_iter().chain(value).join(" ");
    let help = option.get_help().map(ToString::to_string).unwrap_or_default();
    // A default that depends on something is described at the end of the help.
    let (help, default) = match (help.split_once(" [default: "), option.get_default_values()) {
        (Some((help, described)), _) => (help, described.trim_end_matches(']').into()),
        (None, _) if option.is_required_set() => (help.as_str(), "required".into()),
        (None, values) => (help.as_str(), values.iter().map(|value| format!("`{}`", value.display())).join(", ")),
    };
    let cells = [format!("`{name}`"), default, format!("{}.", help.trim_end_matches('.'))];
    format!("| {} |\n", cells.iter().map(|cell| cell.replace('|', "\\|")).join(" | "))
}
