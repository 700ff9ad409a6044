//! The functions of regular expressions, with Java's syntax and rules of replacement.

mod backtrack;
mod boundary;
mod engine;
mod extension;
mod long_search;
mod syntax;

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray};
use datafusion::common::Result;
use engine::{Groups, Regexp};

use super::compose::append;
use super::{char_count, declared_length, offset_of, require, size, varchar_of};
use crate::error::{invalid_value, quoted};
use crate::kernel::{Column, Compiled, Output};
use crate::{Invocation, Registry, Type};

pub fn register(registry: &mut Registry) {
    (registry
        .scalar("regexp_like", "Whether a pattern matches anywhere in a string.")
        .fails(|call| call.refuses_only(&[1])))
    .kernel("varchar, varchar -> boolean", is_match)
    .kernel("varchar, char(x) -> boolean", is_match);
    (registry.scalar("regexp_count", "How often a pattern matches.")).kernel("varchar, varchar -> bigint", |call| {
        each(call, |regexp, text, _| {
            regexp.find_all(text, 0).try_fold(0_i64, |n, found| found.map(|_| n + 1)).map(Some)
        })
    });
    (registry
        .scalar("regexp_extract", "The first match of a pattern, or a group of it.")
        .fails(|call| call.refuses_only(&[1, 2])))
    .kernel("varchar(x), varchar -> varchar(x)", extract)
    .kernel("varchar(x), varchar, bigint -> varchar(x)", extract);
    (registry.scalar("regexp_extract_all", "Every match of a pattern, or a group of each."))
        .kernel("varchar(x), varchar -> array(varchar(x))", extract_all)
        .kernel("varchar(x), varchar, bigint -> array(varchar(x))", extract_all);
    (registry.scalar("regexp_position", "Where the first or nth match is, from a start if one is given; or -1."))
        .kernel("varchar, varchar -> integer", position)
        .kernel("varchar, varchar, integer -> integer", position)
        .kernel("varchar, varchar, integer, integer -> integer", position);
    (registry.scalar("regexp_split", "Splits at each match of a pattern."))
        .kernel("varchar(x), varchar -> array(varchar(x))", split);
    (registry
        .scalar("regexp_replace", "Removes each match, or replaces it by a text with $1 for a group, or a lambda.")
        .fails(|call| call.refuses_only(&[1, 2])))
    .kernel("varchar(x), varchar -> varchar(x)", replace)
    .kernel("varchar(x), varchar, varchar(y) -> varchar(z)", replace)
    .returns(|args, _| {
        let (text, replacement) = (declared_length(&args[0]), declared_length(&args[2]));
        Ok(varchar_of(text + (text * replacement / 2).max(replacement) * (text + 1)))
    });
    registry
        .scalar("regexp_replace", "")
        .kernel("varchar, varchar, function(array(varchar), varchar) -> varchar", replace_by_lambda);
    extension::register(registry);
}

fn is_match(call: &Invocation) -> Result<ArrayRef> {
    each(call, |regexp, text, _| regexp.is_match(text).map(Some))
}

/// Applies `f` to the compiled pattern, the text and the number of each row without a NULL.
fn each<'a, R: Output>(
    call: &'a Invocation,
    mut f: impl FnMut(&Regexp, &'a str, usize) -> Result<Option<R>>,
) -> Result<ArrayRef> {
    let (texts, patterns) = (call.column(0)?, call.column(1)?);
    let mut compiled = Compiled::new(call, 1, Regexp::new);
    let is_null = |at: usize, row| call.raw(at).is_null(if call.is_constant(at) { 0 } else { row });
    call.collect(|row| match texts.get(row).zip(patterns.get(row)) {
        Some(_) if (2..call.arg_count()).any(|at| is_null(at, row)) => Ok(None),
        Some((text, pattern)) => f(compiled.get(pattern)?, text, row),
        None => Ok(None),
    })
}

/// Reads an argument that may be left out.
fn optional<'a, T: crate::kernel::Input<'a> + Copy>(
    call: &'a Invocation,
    position: usize,
    default: T,
) -> Result<impl Fn(usize) -> Option<T>> {
    let column: Option<Column<T>> = (position < call.arg_count()).then(|| call.column(position)).transpose()?;
    Ok(move |row| column.as_ref().map_or(Some(default), |column| column.get(row)))
}

fn extract(call: &Invocation) -> Result<ArrayRef> {
    let groups = optional(call, 2, 0)?;
    each(call, |regexp, text, row| match groups(row) {
        Some(group) => Ok(regexp.group_of_all(text, group)?.next().transpose()?.flatten()),
        None => Ok(None),
    })
}

fn extract_all(call: &Invocation) -> Result<ArrayRef> {
    let groups = optional(call, 2, 0)?;
    each(call, |regexp, text, row| {
        groups(row).map(|group| regexp.group_of_all(text, group)?.collect::<Result<Vec<_>>>()).transpose()
    })
}

fn position(call: &Invocation) -> Result<ArrayRef> {
    let (starts, occurrences) = (optional(call, 2, 1_i32)?, optional(call, 3, 1_i32)?);
    each(call, |regexp, text, row| {
        let Some((start, occurrence)) = starts(row).zip(occurrences(row)) else { return Ok(None) };
        require(start > 0 && occurrence > 0, "the start and the occurrence count from 1")?;
        let from = offset_of(text, size((start - 1).into()));
        let found = regexp.find_all(text, from).nth(size((occurrence - 1).into())).filter(|_| from < text.len());
        Ok(Some(found.transpose()?.map_or(-1, |found| char_count(&text[..found.start]) as i32 + 1)))
    })
}

fn split(call: &Invocation) -> Result<ArrayRef> {
    each(call, |regexp, text, _| {
        let (mut parts, mut start) = (Vec::new(), 0);
        for found in regexp.find_all(text, 0) {
            let found = found?;
            parts.push(&text[start..found.start]);
            start = found.end;
        }
        parts.push(&text[start..]);
        Ok(Some(parts))
    })
}

fn replace(call: &Invocation) -> Result<ArrayRef> {
    let replacements = optional(call, 2, "")?;
    each(call, |regexp, text, row| {
        replacements(row).map(|replacement| replace_first(regexp, text, replacement, usize::MAX)).transpose()
    })
}

/// Replaces at most `most` matches.
fn replace_first(regexp: &Regexp, text: &str, replacement: &str, most: usize) -> Result<String> {
    let (mut out, mut start) = (String::with_capacity(text.len()), 0);
    if replacement.contains(['$', '\\']) {
        for groups in regexp.captures_of_all(text).take(most) {
            let groups = groups?;
            let whole = groups.whole();
            out.push_str(&text[start..whole.start]);
            expand(&mut out, replacement, regexp, text, &groups)?;
            start = whole.end;
        }
    } else {
        for found in regexp.find_all(text, 0).take(most) {
            let found = found?;
            out.push_str(&text[start..found.start]);
            append(&mut out, replacement)?;
            start = found.end;
        }
    }
    out.push_str(&text[start..]);
    Ok(out)
}

/// `$1` and `${name}` stand for groups, and a backslash makes the next character plain.
fn expand(out: &mut String, replacement: &str, regexp: &Regexp, matched: &str, groups: &Groups) -> Result<()> {
    let malformed =
        || invalid_value(format!("the replacement {} names no group after a $, or ends in \\", quoted(replacement)));
    let mut rest = replacement;
    while let Some(at) = rest.find(['$', '\\']) {
        let (is_group, after) = (rest[at..].starts_with('$'), &rest[at + 1..]);
        append(out, &rest[..at])?;
        let (text, length) = if is_group {
            let (group, length) = regexp.group_named_by(after).ok_or_else(malformed)?;
            (groups.get(group).map_or("", |group| &matched[group]), length)
        } else {
            let length = after.chars().next().ok_or_else(malformed)?.len_utf8();
            (&after[..length], length)
        };
        append(out, text)?;
        rest = &after[length..];
    }
    append(out, rest)
}

/// The lambda is applied once, to the groups of all matches in the batch.
fn replace_by_lambda(call: &Invocation) -> Result<ArrayRef> {
    let (texts, patterns) = (call.column::<&str>(0)?, call.column::<&str>(1)?);
    let mut compiled = Compiled::new(call, 1, Regexp::new);
    let groups_type = Type::array(Type::VARCHAR);
    let mut groups = Vec::<Option<&str>>::builder(&groups_type, call.rows());
    let (mut rows, mut places) = (Vec::new(), Vec::<Range<usize>>::new());
    for row in 0..call.rows() {
        let Some((text, pattern)) = texts.get(row).zip(patterns.get(row)) else { continue };
        for found in compiled.get(pattern)?.captures_of_all(text) {
            let found = found?;
            let own: Vec<_> = (1..found.count()).map(|group| found.get(group).map(|group| &text[group])).collect();
            crate::kernel::check_size(places.len() * 32)?;
            Output::push(&mut groups, Some(own))?;
            places.push(found.whole());
            rows.push(row as u32);
        }
    }
    let replacements = call.lambda(2)?.apply(&[&Vec::<Option<&str>>::finish(groups, &groups_type)?], &rows)?;
    let replacements = replacements.as_string_view();
    let mut matches = rows.iter().zip(places).enumerate().peekable();
    call.collect_text(|out, row| {
        let Some(text) = texts.get(row).filter(|_| patterns.get(row).is_some()) else { return Ok(false) };
        let (mut start, mut is_valid) = (0, true);
        while let Some((position, (_, place))) = matches.next_if(|(_, (own, _))| **own as usize == row) {
            is_valid &= replacements.is_valid(position);
            out.push_str(&text[start..place.start]);
            append(out, replacements.value(position))?;
            start = place.end;
        }
        out.push_str(&text[start..]);
        Ok(is_valid)
    })
}
