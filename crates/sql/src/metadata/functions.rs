//! The registry of functions, as the rows of `SHOW FUNCTIONS` and as `docs/functions.md`.

use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use holdfast_functions::registry;
use holdfast_functions::registry::{Kind, Overload};
use itertools::Itertools;

use super::Rows;

const KINDS: [(Kind, &str, &str); 3] = [
    (Kind::Scalar, "scalar", "Scalar functions"),
    (Kind::Aggregate, "aggregate", "Aggregates"),
    (Kind::Window, "window", "Window functions"),
];

/// Its parameters and its result.
fn halves(overload: &Overload) -> (&str, &str) {
    let (parameters, result) = overload.text.rsplit_once("->").unwrap_or_default();
    (parameters.trim(), result.trim())
}

pub fn rows() -> RecordBatch {
    let functions = registry().public();
    let overloads =
        functions.iter().flat_map(|(name, it)| it.overloads.iter().map(move |overload| (name, it, overload)));
    let overloads = overloads.collect_vec();
    let deterministic = BooleanArray::from_iter(overloads.iter().map(|(.., overload)| Some(!overload.is_volatile)));
    Rows::of(&overloads)
        .text("name", |(name, ..)| name)
        .text("return_type", |(.., overload)| halves(overload).1)
        .text("argument_types", |(.., overload)| halves(overload).0)
        .text("kind", |(_, function, _)| KINDS.iter().find(|kind| kind.0 == function.kind).map_or("", |kind| kind.1))
        .with("deterministic", Arc::new(deterministic))
        .text("description", |(_, function, _)| function.description)
        .finish()
}

/// As Markdown.
pub fn function_reference() -> String {
    let mut page = "# Functions\n\n\
        This page is made by `make docs` from the table that also answers `SHOW FUNCTIONS`. A function means what it \
        means in Trino 476. An overload marked † is an extension, which Trino does not have.\n\n\
        In a signature, a capital such as `T` stands for any type, a small letter for a length or a precision, and `...` \
        for more of the same. A result that is spelt without its length or precision gets them from the arguments.\n"
        .to_owned();
    let functions = registry().public();
    for (kind, _, title) in KINDS {
        _ = write!(page, "\n## {title}\n| name | what it does | signatures |\n|---|---|---|\n");
        for (name, function) in functions.iter().filter(|(_, function)| function.kind == kind) {
            if *name != function.name {
                _ = writeln!(page, "| `{name}` | Another name for `{}`. | |", function.name);
                continue;
            }
            let signatures = function.overloads.iter().map(|overload| {
                let (parameters, result) = halves(overload);
                format!("`({parameters}) → {result}`{}", if overload.is_extension { " †" } else { "" })
            });
            let description = function.description.replace('|', "\\|");
            _ = writeln!(page, "| `{name}` | {description} | {} |", signatures.unique().format("<br>"));
        }
    }
    page
}
