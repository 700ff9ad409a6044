//! The functions that give a part of a string: substrings, trimming and splitting.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, MapArray, StructArray};
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, internal_err};
use memchr::memmem::Finder;

use super::search::Needle;
use super::{char_count, offset_of, require, size};
use crate::error::{invalid_value, quoted};
use crate::failure::rules::{Failures, never};
use crate::kernel::{Output, Run};
use crate::{Invocation, Registry, Type};

pub fn register(registry: &mut Registry) {
    for text in ["varchar(x)", "char(x)"] {
        for name in ["substr", "substring"] {
            (registry
                .scalar(name, "The part from a position, which counts from 1, or if negative from the end.")
                .fails(never))
            .kernel(&format!("{text}, bigint -> varchar(x)"), |call| call.map2(|text, start| Ok(from(text, start))))
            .kernel(&format!("{text}, bigint, bigint -> varchar(x)"), |call| {
                call.map3(|text, start, length| Ok(first(from(text, start), size(length))))
            });
        }
        let trims: [(&str, &str, Run); 3] = [
            ("trim", "Removes white space, or the given characters, from both ends.", trim::<true, true>),
            ("ltrim", "Removes white space, or the given characters, from the start.", trim::<true, false>),
            ("rtrim", "Removes white space, or the given characters, from the end.", trim::<false, true>),
        ];
        for (name, description, run) in trims {
            (registry.scalar(name, description).fails(never))
                .kernel(&format!("{text} -> varchar(x)"), run)
                .kernel(&format!("{text}, varchar(y) -> varchar(x)"), run)
                .kernel(&format!("{text}, char(y) -> varchar(x)"), run);
        }
    }
    (registry.scalar("split_part", "Splits at a delimiter, and gives the nth field, or NULL if there is none.").fails(
        |call| match call.literals[2] {
            Some(ScalarValue::Int64(Some(1..))) => Failures::NEVER,
            _ => Failures::CAUGHT,
        },
    ))
    .kernel("varchar(x), varchar, bigint -> varchar(x)", split_part);
    (registry
        .scalar("split", "Splits at a delimiter, into at most as many parts as a third argument says.")
        .fails(|call| if call.has_literals(&[1, 2]) { Failures::RARE_AND_CAUGHT } else { Failures::CAUGHT }))
    .kernel("varchar(x), varchar -> array(varchar(x))", split)
    .kernel("varchar(x), varchar, bigint -> array(varchar(x))", split);
    (registry.scalar("split_to_map", "Splits into entries at one delimiter, and into keys and values at another."))
        .kernel("varchar, varchar, varchar -> map(varchar, varchar)", split_to_map);
    (registry.scalar("split_to_multimap", "Like split_to_map, but with an array of the values of each key."))
        .kernel("varchar, varchar, varchar -> map(varchar, array(varchar))", split_to_multimap);
}

#[inline]
pub fn first(text: &str, chars: usize) -> &str {
    &text[..offset_of(text, chars)]
}

#[inline]
pub fn after(text: &str, chars: usize) -> &str {
    &text[offset_of(text, chars)..]
}

#[inline]
fn from(text: &str, start: i64) -> &str {
    match start {
        1.. => after(text, size(start - 1)),
        0 => "",
        _ => char_count(text).checked_add_signed(start as isize).map_or("", |skipped| after(text, skipped)),
    }
}

/// Java's white space, which has the separators of files and records, and lacks the spaces that do not break.
#[inline]
pub fn is_space(symbol: char) -> bool {
    match symbol {
        '\u{1c}'..='\u{1f}' => true,
        '\u{85}' | '\u{a0}' | '\u{2007}' | '\u{202f}' => false,
        _ => symbol.is_whitespace(),
    }
}

fn trim<const START: bool, const END: bool>(call: &Invocation) -> Result<ArrayRef> {
    #[inline]
    fn by(text: &str, start: bool, end: bool, test: impl Fn(char) -> bool) -> &str {
        let text = if start { text.trim_start_matches(&test) } else { text };
        if end { text.trim_end_matches(&test) } else { text }
    }
    let is_padded = matches!(call.arg_type(0), Type::Char(_));
    let bare = |text| by(text, false, is_padded, |symbol| symbol == ' ');
    match call.arg_count() {
        1 => call.map1(|text| Ok(by(bare(text), START, END, is_space))),
        _ => call.map2(|text, unwanted: &str| {
            let is_unwanted = |symbol| {
                holdfast_interrupt::check();
                unwanted.contains(symbol)
            };
            Ok(by(bare(text), START, END, is_unwanted))
        }),
    }
}

fn split_part(call: &Invocation) -> Result<ArrayRef> {
    let constant = call.constant::<&str>(1)?.map(Finder::new);
    call.map3(|mut text: &str, delimiter: &str, index: i64| {
        require(index > 0, "the index of split_part must be greater than zero")?;
        if delimiter.is_empty() {
            return Ok(Some(first(from(text, index), 1)).filter(|symbol| !symbol.is_empty()));
        }
        let needle = Needle::new(delimiter, constant.as_ref());
        for _ in 1..index {
            let Some(end) = needle.find(text) else { return Ok(None) };
            text = &text[end + delimiter.len()..];
        }
        Ok(Some(&text[..needle.find(text).unwrap_or(text.len())]))
    })
}

fn split(call: &Invocation) -> Result<ArrayRef> {
    let constant = call.constant::<&str>(1)?.map(Finder::new);
    let split = |text, delimiter, limit| parts(text, delimiter, constant.as_ref(), limit);
    if call.arg_count() == 2 { call.map2(|text, at| split(text, at, i32::MAX.into())) } else { call.map3(split) }
}

fn parts<'a>(mut text: &'a str, delimiter: &str, constant: Option<&Finder>, limit: i64) -> Result<Vec<&'a str>> {
    require((1..=i32::MAX.into()).contains(&limit), "the limit of split must be a positive integer")?;
    require(!delimiter.is_empty(), "the delimiter of split cannot be empty")?;
    let (needle, mut parts) = (Needle::new(delimiter, constant), Vec::with_capacity(16));
    while parts.len() + 1 < size(limit)
        && let Some(end) = needle.find(text)
    {
        parts.push(&text[..end]);
        text = &text[end + delimiter.len()..];
    }
    parts.push(text);
    Ok(parts)
}

/// The keys in the order of their first entries, each with its values.
fn entries<'a>(text: &'a str, between: &str, within: &str) -> Result<(Vec<&'a str>, Vec<Vec<&'a str>>)> {
    require(!between.is_empty() && !within.is_empty(), "a delimiter cannot be empty")?;
    require(between != within, "the two delimiters must differ")?;
    let (mut keys, mut values, mut positions) = (Vec::new(), Vec::<Vec<_>>::new(), HashMap::new());
    for entry in text.split_terminator(between) {
        let Some((key, value)) = entry.split_once(within).filter(|(_, value)| !value.contains(within)) else {
            return Err(invalid_value(format!("{} must have {} exactly once", quoted(entry), quoted(within))));
        };
        let position = *positions.entry(key).or_insert_with(|| {
            keys.push(key);
            values.push(Vec::new());
            keys.len() - 1
        });
        values[position].push(value);
    }
    Ok((keys, values))
}

fn split_to_map(call: &Invocation) -> Result<ArrayRef> {
    to_maps(call, |key, values| match values[..] {
        [value] => Ok(value),
        _ => Err(invalid_value(format!("the key {} is there twice", quoted(key)))),
    })
}

fn split_to_multimap(call: &Invocation) -> Result<ArrayRef> {
    to_maps(call, |_, values| Ok(values))
}

/// Builds the keys and the values as two arrays of arrays, which have the same shape.
fn to_maps<'a, V: Output>(call: &'a Invocation, value: impl Fn(&str, Vec<&'a str>) -> Result<V>) -> Result<ArrayRef> {
    let (Type::Map(_, value_type), DataType::Map(field, _)) = (call.returns(), call.returns().to_arrow()) else {
        return internal_err!("{} is no map", call.returns());
    };
    let DataType::Struct(fields) = field.data_type() else { return internal_err!("a map has no entries") };
    let (keys_type, values_type) = (Type::array(Type::VARCHAR), Type::array((**value_type).clone()));
    let mut keys = Vec::<&str>::builder(&keys_type, call.rows());
    let mut values = Vec::<V>::builder(&values_type, call.rows());
    let (texts, between, within) = (call.column(0)?, call.column(1)?, call.column(2)?);
    for row in 0..call.rows() {
        let arguments = texts.get(row).zip(between.get(row)).zip(within.get(row));
        let (own_keys, own_values) = arguments.map(|((text, a), b)| entries(text, a, b)).transpose()?.unzip();
        let own_values = (own_keys.as_ref().zip(own_values))
            .map(|(keys, values)| keys.iter().zip(values).map(|(key, values)| value(key, values)).collect());
        Output::push(&mut values, own_values.transpose()?.map(|values: Vec<V>| values))?;
        Output::push(&mut keys, own_keys)?;
    }
    let (keys, values) = (Vec::<&str>::finish(keys, &keys_type)?, Vec::<V>::finish(values, &values_type)?);
    let (keys, values) = (keys.as_list::<i32>(), values.as_list::<i32>());
    let entries = StructArray::try_new(fields.clone(), vec![keys.values().clone(), values.values().clone()], None)?;
    Ok(Arc::new(MapArray::try_new(field.clone(), keys.offsets().clone(), entries, keys.nulls().cloned(), false)?))
}
