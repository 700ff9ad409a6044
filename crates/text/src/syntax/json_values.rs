//! A JSON value as one of a type that is not nested, by each of the three [`Rules`].

use std::borrow::Cow;

use arrow::datatypes::DataType::{self, *};
use base64::Engine;
use holdfast_tables::text::HiveLines;
use itertools::Itertools;

use super::json::{Rules, for_each_entry, items, unquoted};
use crate::column::Value;
use crate::values::{a_value_of, exact, hive};

/// Of a value that OpenX gives as text.
const DEEPEST_NESTING: usize = 64;

#[cold]
pub fn misfit(data_type: &DataType, rules: Rules<'_>) -> String {
    match rules {
        Rules::Exact => exact::misfit(data_type),
        Rules::Hive(_) | Rules::OpenX(..) => format!("the value is not {}", a_value_of(data_type)),
    }
}

/// `json` is well-formed, and not `null`.
#[inline]
pub fn parse<'a>(json: &'a str, data_type: &DataType, rules: Rules<'_>) -> Result<Value<'a>, String> {
    let (is_string, is_nested) = (json.starts_with('"'), json.starts_with(['{', '[']));
    let value = match (rules, data_type) {
        (Rules::Exact, Utf8View) => Some(Value::Text(unquoted(json)?)),
        (Rules::Exact, Float64) => exact::json_double(json).map(Value::Float),
        (Rules::Exact, _) => exact::parse(json, data_type),
        (Rules::Hive(_), _) if is_nested => None,
        (Rules::Hive(_), Int8 | Int16 | Int32 | Int64 | Float32 | Float64) if is_string => None,
        (Rules::Hive(lines), _) => of_hive(unquoted(json)?, data_type, lines)?,
        (Rules::OpenX(..), Utf8View | Utf8) if !is_string => Some(Value::Text(rewritten(json, rules, 0)?.into())),
        (Rules::OpenX(..), Boolean) if is_nested => Some(Value::Boolean(false)),
        (Rules::OpenX(..), _) if is_nested || (*data_type == BinaryView && !is_string) => None,
        (Rules::OpenX(lines, _), _) => of_open_x(unquoted(json)?, data_type, lines)?,
    };
    value.ok_or_else(|| misfit(data_type, rules))
}

pub fn parse_key<'a>(key: Cow<'a, str>, data_type: &DataType, rules: Rules<'_>) -> Result<Value<'a>, String> {
    let value = match rules {
        _ if data_type.is_nested() => None,
        Rules::Exact => None,
        Rules::Hive(_) if data_type.is_integer() && key.parse::<i64>().is_err() => None,
        Rules::Hive(lines) => of_hive(key, data_type, lines)?,
        Rules::OpenX(lines, _) => of_open_x(key, data_type, lines)?,
    };
    value.ok_or_else(|| format!("a key is not {}", a_value_of(data_type)))
}

/// `None` where Trino fails.
fn of_hive<'a>(text: Cow<'a, str>, data_type: &DataType, lines: &HiveLines) -> Result<Option<Value<'a>>, String> {
    Ok(match data_type {
        Boolean => Some(Value::Boolean(text.eq_ignore_ascii_case("true"))),
        Int8 => {
            hive::truncated(&text).filter(|it| (-128..256).contains(it)).map(|it| Value::Integer((it as i8).into()))
        }
        Int16 | Int32 | Int64 => hive::truncated(&text).and_then(|number| hive::integer(number, data_type)),
        Float32 | Float64 => hive::float(&text, data_type),
        Decimal128(precision, scale) => hive::decimal(&text, *precision, *scale).unwrap_or(Some(Value::Null)),
        Date32 => hive::date(&text),
        Timestamp(unit, _) => hive::timestamp(hive::instant(&text, false), *unit, lines)?,
        BinaryView => Some(Value::Bytes(text.into_owned().into_bytes())),
        _ => Some(Value::Text(text)),
    })
}

fn of_open_x<'a>(text: Cow<'a, str>, data_type: &DataType, lines: &HiveLines) -> Result<Option<Value<'a>>, String> {
    let integer = |number| hive::integer(number, data_type);
    let value = match data_type {
        Int8 | Int16 | Int32 | Int64 => in_any_base(&text).or_else(|| hive::truncated(&text)).and_then(integer),
        Decimal128(precision, scale) => hive::decimal(&text, *precision, *scale).flatten(),
        Date32 => hive::leading_date(&text).map(|(date, _)| date).or_else(|| integer(in_any_base(&text)?)),
        Timestamp(unit, _) => hive::timestamp(hive::open_x_instant(&text), *unit, lines)?,
        BinaryView => return Ok(hive::BASE64.decode(&*text).ok().map(Value::Bytes)),
        _ => of_hive(text, data_type, lines)?,
    };
    Ok(Some(value.unwrap_or(Value::Null)))
}

/// To OpenX, `"0x1F"` is hexadecimal and `"017"` is octal.
fn in_any_base(text: &str) -> Option<i128> {
    let (digits, base) = match text.as_bytes() {
        [b'0', b'x' | b'X', first, ..] if first.is_ascii_hexdigit() => (&text[2..], 16),
        [b'0', b'0'..=b'8', ..] => (&text[1..], 8),
        _ => (text, 10),
    };
    i64::from_str_radix(digits, base).ok().map(i128::from)
}

/// The keys and values of an object. Of keys that OpenX takes for one, only the last is there.
pub fn entries<'a>(json: &'a str, rules: Rules<'_>) -> Result<Vec<(Cow<'a, str>, &'a str)>, String> {
    let mut entries = Vec::new();
    for_each_entry(json, false, |key, value| entries.push((key, value)))?;
    if let Rules::OpenX(_, options) = rules {
        let name = |(key, _): &(Cow<'_, str>, _)| if options.any_case { key.to_lowercase() } else { key.to_string() };
        entries = entries.into_iter().rev().unique_by(name).collect();
        entries.reverse();
    }
    Ok(entries)
}

/// As OpenX writes a value again: without spaces, and with Java's spelling of numbers.
fn rewritten(json: &str, rules: Rules<'_>, depth: usize) -> Result<String, String> {
    let string = |text: &str| serde_json::Value::from(text).to_string().replace("</", "<\\/");
    let within = |json| rewritten(json, rules, depth + 1);
    Ok(match json.as_bytes()[0] {
        _ if depth > DEEPEST_NESTING => return Err(format!("the value has more than {DEEPEST_NESTING} levels")),
        b'"' => string(&unquoted(json)?),
        b'[' => format!("[{}]", items(json)?.into_iter().map(within).process_results(|mut all| all.join(","))?),
        b'{' => {
            let entry =
                |(key, value): (Cow<'_, str>, _)| within(value).map(|value| format!("{}:{value}", string(&key)));
            format!("{{{}}}", entries(json, rules)?.into_iter().map(entry).process_results(|mut all| all.join(","))?)
        }
        _ => hive::canonical_number(json).unwrap_or_else(|| json.to_owned()),
    })
}
