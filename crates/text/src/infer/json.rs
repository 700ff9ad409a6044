//! The columns of a JSON file: a type for each key of its objects. A string is always text, and so is a value of mixed kinds.

use holdfast_tables::text::Syntax;
use indexmap::IndexMap;
use serde::de::IgnoredAny;

use super::types::{BOOLEAN, DOUBLE, INTEGER, Observed, Scalars};
use super::{Found, whole_records};
use crate::fault::Fault;
use crate::framing::Window;
use crate::syntax::json::{for_each_entry, for_each_object, items};
use crate::values::exact;

/// What lies deeper stays JSON text.
const DEEPEST_TYPE: usize = 12;
const MOST_COLUMNS: usize = 10_000;

pub fn look(window: Window<'_>) -> Result<Option<Found>, Fault> {
    let is_array = window.text.trim_ascii_start().starts_with(b"[");
    let lines = if is_array { "" } else { whole_records(window, &Syntax::JsonLines)? };
    let first = lines.split(['\r', '\n']).find(|line| !line.trim_ascii().is_empty());
    let spans_lines = first.is_some_and(|line| serde_json::from_str::<IgnoredAny>(line).is_err_and(|it| it.is_eof()));
    let (syntax, text) = match is_array || spans_lines {
        true => (Syntax::JsonDocument, whole_records(window, &Syntax::JsonDocument)?),
        false => (Syntax::JsonLines, lines),
    };
    let (mut columns, mut rows) = (IndexMap::new(), 0);
    for_each_object(text, syntax == Syntax::JsonDocument, |object| {
        rows += 1;
        observe_fields(&mut columns, object, 0)?;
        match columns.len() {
            ..=MOST_COLUMNS => Ok(()),
            _ => Err(format!("the objects have more than {MOST_COLUMNS} different keys")),
        }
    })?;
    Ok((rows > 0 || window.is_last).then_some(Found { syntax, columns, rows, text_bytes: text.len() }))
}

fn observe_fields(fields: &mut IndexMap<String, Observed>, json: &str, depth: usize) -> Result<(), String> {
    let mut outcome = Ok(());
    for_each_entry(json, true, |key, value| {
        let position =
            fields.get_index_of(&*key).unwrap_or_else(|| fields.insert_full(key.into(), Observed::Nothing).0);
        if outcome.is_ok() {
            outcome = observe(&mut fields[position], value, depth + 1);
        }
    })?;
    outcome
}

fn observe(observed: &mut Observed, json: &str, depth: usize) -> Result<(), String> {
    let bit = |bit: u8, fits: bool| if fits { bit } else { 0 };
    observed.merge(&match json.as_bytes()[0] {
        b'n' => Observed::Nothing,
        b'[' if depth < DEEPEST_TYPE => Observed::Arrays(Box::default()),
        b'{' if depth < DEEPEST_TYPE => Observed::Objects(IndexMap::new()),
        b'"' | b'[' | b'{' => Observed::text(),
        b't' | b'f' => Observed::Scalars(Scalars::of_json(BOOLEAN)),
        _ => Observed::Scalars(Scalars::of_json(
            bit(INTEGER, exact::integer(json).is_some()) | bit(DOUBLE, exact::json_double(json).is_some()),
        )),
    });
    match observed {
        _ if json == "null" => {}
        Observed::Arrays(item) => items(json)?.into_iter().try_for_each(|value| observe(item, value, depth + 1))?,
        Observed::Objects(fields) => observe_fields(fields, json, depth)?,
        Observed::Nothing | Observed::Scalars(_) => {}
    }
    observed.limit_fields();
    Ok(())
}
