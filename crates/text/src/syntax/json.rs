//! JSON objects as rows. One level is taken apart at a time, and values stay text until their column is known.
//! So no number passes through a double, and what is not read is only stepped over.

use std::borrow::Cow;

use arrow::datatypes::DataType;
use holdfast_functions::json::reader::{Guess, Malformed, Read, Reader, is_same};
use holdfast_tables::text::{HiveLines, OpenXOptions};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Deserializer;
use serde_json::value::RawValue;

use super::{distinct_entries, json_values};
use crate::column::{Column, Record, Value, Values};
use crate::fault::Fault;
use crate::values::{exact, hive};

#[derive(Clone, Copy)]
pub enum Rules<'a> {
    /// Those of a folder.
    Exact,
    /// Trino's format `JSON`.
    Hive(&'a HiveLines),
    OpenX(&'a HiveLines, &'a OpenXOptions),
}

/// The text of each field of a record.
type Found<'a> = smallvec::SmallVec<[Option<&'a str>; 32]>;

/// A JSON string, which is borrowed unless it has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// The contents of a string, or else the value as it is written.
#[inline(always)]
pub fn unquoted(json: &str) -> Result<Cow<'_, str>, String> {
    match json.as_bytes() {
        [b'"', within @ .., b'"'] if memchr::memchr(b'\\', within).is_none() => Ok(json[1..json.len() - 1].into()),
        [b'"', ..] => serde_json::from_str(json).map(|Text(text)| text).map_err(|error| malformed(&error)),
        _ => Ok(json.into()),
    }
}

fn malformed(error: &serde_json::Error) -> String {
    let message = error.to_string();
    format!("it is not valid JSON: {}", message.rsplit_once(" at line ").map_or(&*message, |(cause, _)| cause))
}

/// The reader only says that a text is malformed. This says how.
#[cold]
fn explain(json: &str) -> String {
    let error = serde_json::from_str::<IgnoredAny>(json).err();
    error.map_or_else(|| "it is not valid JSON: a key has half of a surrogate pair".into(), |error| malformed(&error))
}

/// Gives each key and value of the object with which `json` begins to `read`. Nothing may follow it, if `is_all`.
pub fn for_each_entry<'a>(
    json: &'a str,
    is_all: bool,
    mut read: impl FnMut(Cow<'a, str>, &'a str),
) -> Result<(), String> {
    for_each_entry_guessing(json, is_all, None, |key, value| {
        read(key, value);
        None
    })
}

/// The same, with a guess at the first key. `read` gives one at the next.
#[inline(always)]
fn for_each_entry_guessing<'a, 'g>(
    json: &'a str,
    is_all: bool,
    mut guess: Option<&'g Guess>,
    mut read: impl FnMut(Cow<'a, str>, &'a str) -> Option<&'g Guess>,
) -> Result<(), String> {
    if !json.trim_ascii_start().starts_with('{') {
        return Err("it is not a JSON object".into());
    }
    let mut read_all = || -> Read<()> {
        let (mut reader, _) = Reader::open(json)?;
        while let Some((key, value)) = reader.member_guessing(guess)? {
            guess = read(key.unicode().ok_or(Malformed)?, reader.raw(value)?);
        }
        if is_all { reader.finish() } else { Ok(()) }
    };
    read_all().map_err(|Malformed| explain(json))
}

/// Those of the array with which `json` begins.
pub fn items(json: &str) -> Result<Vec<&str>, String> {
    let read_all = || {
        let ((mut reader, _), mut items) = (Reader::open(json)?, Vec::new());
        while let Some(item) = reader.element()? {
            items.push(reader.raw(item)?);
        }
        Ok(items)
    };
    read_all().map_err(|Malformed| explain(json))
}

/// Gives the text of each row of a folder's file to `read`: each line that is not blank, or each value of a document.
pub fn for_each_object<'a>(
    text: &'a str,
    is_document: bool,
    mut read: impl FnMut(&'a str) -> Result<(), String>,
) -> Result<(), Fault> {
    let position = |part: &str| part.as_ptr().addr() - text.as_ptr().addr();
    let mut read_at = |object: &'a str| read(object).map_err(|cause| Fault::new(position(object), cause));
    if !is_document {
        let mut start = 0;
        for end in memchr::memchr2_iter(b'\n', b'\r', text.as_bytes()).chain([text.len()]) {
            Some(text[start..end].trim_ascii()).filter(|line| !line.is_empty()).map_or(Ok(()), &mut read_at)?;
            start = end + 1;
        }
        return Ok(());
    }
    for value in Deserializer::from_str(text).into_iter::<&RawValue>() {
        let line_start = |line: usize| text.split_inclusive('\n').take(line.saturating_sub(1)).map(str::len).sum();
        let value = value.map_err(|error| Fault::new(line_start(error.line()), malformed(&error)))?.get();
        match value.starts_with('[') {
            true => {
                items(value).map_err(|it| Fault::new(position(value), it))?.into_iter().try_for_each(&mut read_at)?
            }
            false => read_at(value)?,
        }
    }
    Ok(())
}

/// A line that is neither an object nor an array is a row of NULLs.
pub fn push_open_x_line(
    record: &mut Record,
    line: &str,
    lines: &HiveLines,
    options: &OpenXOptions,
) -> Result<(), String> {
    let line = hive::trim(line);
    // Any other fault may be a form that OpenX reads and we do not, such as a key without quotes.
    let is_cut_short = || <&RawValue>::deserialize(&mut Deserializer::from_str(line)).is_err_and(|it| it.is_eof());
    if !line.starts_with(['{', '[']) || (options.ignores_malformed && is_cut_short()) {
        record.push_nulls();
        return Ok(());
    }
    push_record(record, line, Rules::OpenX(lines, options))
}

pub fn push_record(record: &mut Record, json: &str, rules: Rules<'_>) -> Result<(), String> {
    let is_positional = matches!(rules, Rules::OpenX(..)) && json.starts_with('[');
    let mut found = Found::new();
    match is_positional {
        true => found.extend(items(json)?.into_iter().map(Some)),
        false => by_key(record, json, rules, &mut found)?,
    }
    for member in &mut record.members {
        let value = found.get(if is_positional { member.position } else { member.key_position }).copied().flatten();
        push(&mut member.column, value.unwrap_or("null"), rules).map_err(|cause| member.blame(&cause))?;
    }
    Ok(())
}

/// Finds the object's value for each position of the record.
#[inline]
fn by_key<'a>(record: &Record, json: &'a str, rules: Rules<'_>, found: &mut Found<'a>) -> Result<(), String> {
    let (mut next, mut fault) = (0, None);
    found.resize(record.keys.len(), None);
    let (is_exact, has_distinct_keys) = (matches!(rules, Rules::Exact), record.keys.len() == record.positions.len());
    let guess = |position: usize| record.guesses.get(position)?.as_ref();
    for_each_entry_guessing(json, is_exact, guess(0), |key, value| {
        // Most files have their keys in one order.
        let is_next = has_distinct_keys
            && record.keys.get(next).is_some_and(|expected| is_same(expected.as_bytes(), key.as_bytes()));
        let known = is_next.then_some(next).or_else(|| record.positions.get(&*key).copied());
        match (known.or_else(|| alike(record, &key, rules)), rules) {
            (Some(position), _) => {
                next = position + 1;
                if record.is_read[position] && found[position].replace(value).is_some() && is_exact {
                    fault = Some("an object has one key twice");
                }
            }
            (None, Rules::Exact) if record.is_whole && value != "null" => {
                fault = Some(
                    "it has a key that the sample of the table's first rows lacks; select fewer columns or fields, move its row up, or declare the table's columns",
                );
            }
            (None, Rules::OpenX(_, options)) if options.has_dots_in_keys => {
                let plain = if options.any_case { key.to_lowercase() } else { key.into_owned() }.replace('.', "_");
                record.positions.get(&plain).into_iter().for_each(|position| _ = found[*position].get_or_insert(value));
            }
            (None, _) => {}
        }
        guess(next)
    })?;
    fault.map_or(Ok(()), |fault| Err(fault.into()))
}

/// The position of a key that is not spelled like its field.
fn alike(record: &Record, key: &str, rules: Rules<'_>) -> Option<usize> {
    let any_case = || key.contains(char::is_uppercase).then(|| record.positions.get(&key.to_lowercase()).copied())?;
    let numbered = || key.strip_prefix("_col")?.parse().ok().filter(|position| *position < record.keys.len());
    match rules {
        Rules::Hive(_) => any_case().or_else(numbered),
        Rules::OpenX(_, options) if options.any_case => any_case(),
        Rules::OpenX(..) | Rules::Exact => None,
    }
}

#[inline(always)]
fn push(column: &mut Column, json: &str, rules: Rules<'_>) -> Result<(), String> {
    // A plain integer, like a string in a column of text, means the same by all rules.
    if matches!(column.data_type, DataType::Int64) && exact::push(column, json) {
        return Ok(());
    }
    let value = match column.values {
        _ if json == "null" => Value::Null,
        Values::Lists(..) | Values::Structs(_) => return push_nested(column, json, rules),
        Values::Texts(..) if json.starts_with('"') => {
            column.push_text(&unquoted(json)?);
            return Ok(());
        }
        _ => json_values::parse(json, &column.data_type, rules)?,
    };
    column.push(value);
    Ok(())
}

fn push_nested(column: &mut Column, json: &str, rules: Rules<'_>) -> Result<(), String> {
    let is_open_x = matches!(rules, Rules::OpenX(..));
    let is_blank = is_open_x && json.starts_with('"') && hive::trim(&unquoted(json)?).is_empty();
    match (&mut column.values, json.as_bytes()[0]) {
        (Values::Structs(record), b'{') => push_record(record, json, rules)?,
        (Values::Structs(record), b'[') if is_open_x => push_record(record, json, rules)?,
        (Values::Structs(record), _) if is_blank => record.push_nulls(),
        (Values::Lists(_, within), first) => match (&mut within[..], first) {
            ([item], b'[') => items(json)?.into_iter().try_for_each(|value| push(item, value, rules))?,
            ([item], _) if is_open_x && json != "\"\"" => push(item, json, rules)?,
            ([keys, values], b'{') => push_entries(keys, values, json, rules)?,
            _ if is_blank => return push(column, "null", rules),
            _ => return Err(json_values::misfit(&column.data_type, rules)),
        },
        _ => return Err(json_values::misfit(&column.data_type, rules)),
    }
    column.end_nested();
    Ok(())
}

fn push_entries(keys: &mut Column, values: &mut Column, json: &str, rules: Rules<'_>) -> Result<(), String> {
    let parse = |(key, value)| Ok((json_values::parse_key(key, &keys.data_type, rules)?, value));
    let mut entries = json_values::entries(json, rules)?.into_iter().map(parse).collect::<Result<Vec<_>, String>>()?;
    distinct_entries(&mut entries, true);
    for (key, value) in entries {
        keys.push(key);
        push(values, value, rules)?;
    }
    Ok(())
}
