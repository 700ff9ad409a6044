//! PostgreSQL's functions of regular expressions, and its flags. Trino has neither.

use arrow::array::ArrayRef;
use datafusion::common::Result;
use datafusion::logical_expr::Expr;
use itertools::Itertools;

use super::{Regexp, each, optional, replace_first};
use crate::ops::fold;
use crate::text::slice::after;
use crate::text::{char_count, require, size};
use crate::{Call, Invocation, Kernel, Registry, Type};

const WITH_FLAGS: Kernel =
    Kernel::new("$with_flags", |call| call.map2(|pattern: &str, flags| Ok(flag_prefix(flags)? + pattern)));

pub fn register(registry: &mut Registry) {
    registry.kernels(&[WITH_FLAGS]);
    (registry.scalar("regexp_match", "The groups of the first match, or the match itself if there are none."))
        .extension()
        .kernel("varchar, varchar -> array(varchar)", first_groups)
        .lower("varchar, varchar, varchar -> array(varchar)", with_flags("regexp_match", 2));
    (registry.scalar("regexp_like", "").extension())
        .lower("varchar, varchar, varchar -> boolean", with_flags("regexp_like", 2));
    (registry.scalar("regexp_count", "").extension())
        .kernel("varchar, varchar, bigint -> bigint", count)
        .lower("varchar, varchar, bigint, varchar -> bigint", with_flags("regexp_count", 3));
    (registry.scalar("regexp_instr", "From a start, where the nth match is, by some flags, or a group of it; or 0."))
        .extension()
        .kernel("varchar, varchar -> bigint", position)
        .kernel("varchar, varchar, bigint -> bigint", position)
        .kernel("varchar, varchar, bigint, bigint -> bigint", position)
        .lower("varchar, varchar, bigint, bigint, varchar -> bigint", with_flags("regexp_instr", 4))
        .lower("varchar, varchar, bigint, bigint, varchar, bigint -> bigint", with_flags("$regexp_group_instr", 4));
    registry.scalar("$regexp_group_instr", "").kernel("varchar, varchar, bigint, bigint, bigint -> bigint", position);
    registry
        .scalar("regexp_replace", "")
        .extension()
        .fails(|call| call.refuses_only(&[1, 2, 3]))
        .kernel("varchar, varchar, varchar, varchar -> varchar", replace);
}

fn flag_prefix(flags: &str) -> Result<String> {
    require(flags.chars().all(|flag| "gimsx".contains(flag)), "the flags of a pattern are g, i, m, s and x")?;
    let flags = flags.replace('g', "");
    Ok(if flags.is_empty() { flags } else { format!("(?{flags})") })
}

/// Calls a function without the flags at a position, which become a prefix of the pattern.
fn with_flags(name: &'static str, position: usize) -> impl Fn(Call) -> Result<Expr> {
    move |Call { mut args, context, .. }| {
        let flags = args.remove(position);
        args[1] = fold(WITH_FLAGS.call(vec![args[1].clone(), flags], Type::VARCHAR, context));
        Ok(crate::call(name, args, context)?.expr)
    }
}

/// The text from a position on, unless that lies beyond its end.
fn searched(text: &str, start: i64) -> Result<Option<&str>> {
    require(start > 0, "the start counts from 1")?;
    let rest = after(text, size(start - 1));
    Ok((!rest.is_empty() || size(start - 1) == char_count(text)).then_some(rest))
}

fn count(call: &Invocation) -> Result<ArrayRef> {
    let starts = call.column::<i64>(2)?;
    each(call, |regexp, text, row| {
        let matches = searched(text, starts.get(row).unwrap_or(1))?.map(|rest| regexp.find_all(rest, 0));
        matches.into_iter().flatten().try_fold(0_i64, |n, found| found.map(|_| n + 1)).map(Some)
    })
}

fn position(call: &Invocation) -> Result<ArrayRef> {
    let (starts, occurrences, groups) = (optional(call, 2, 1)?, optional(call, 3, 1)?, optional(call, 4, 0)?);
    each(call, |regexp, text, row| {
        let (Some(start), Some(nth), Some(group)) = (starts(row), occurrences(row), groups(row)) else {
            return Ok(None);
        };
        require(nth > 0 && group >= 0, "the occurrence counts from 1, and the group from 0")?;
        let Some(rest) = searched(text, start)? else { return Ok(Some(0)) };
        let found = regexp.captures_of_all(rest).nth(size(nth - 1)).transpose()?;
        let offset = found.and_then(|all| Some(all.get(size(group))?.start));
        Ok(Some(offset.map_or(0, |offset| start + char_count(&rest[..offset]) as i64)))
    })
}

fn first_groups(call: &Invocation) -> Result<ArrayRef> {
    each(call, |regexp, text, _| {
        let found = regexp.captures_of_all(text).next().transpose()?;
        Ok(found.map(|all| {
            (usize::from(all.count() > 1)..all.count()).map(|group| all.get(group).map(|it| &text[it])).collect_vec()
        }))
    })
}

/// As in PostgreSQL, `\1` names a group, and only the first match is replaced unless a flag is `g`.
fn replace(call: &Invocation) -> Result<ArrayRef> {
    let mut latest: Option<((&str, &str), Regexp)> = None;
    call.map4(|text: &str, pattern: &str, replacement: &str, flags: &str| {
        let regexp = match latest.take().filter(|(source, _)| *source == (pattern, flags)) {
            Some((_, regexp)) => regexp,
            None => Regexp::new(&(flag_prefix(flags)? + pattern))?,
        };
        let (_, regexp) = latest.insert(((pattern, flags), regexp));
        let with_groups =
            |part: &str| (0..10).fold(part.to_owned(), |it, n| it.replace(&format!("\\{n}"), &format!("${n}")));
        // Two backslashes are one, to PostgreSQL as to Java, and start no group.
        let in_javas_terms = replacement.split(r"\\").map(with_groups).collect::<Vec<_>>().join(r"\\");
        replace_first(regexp, text, &in_javas_terms, if flags.contains('g') { usize::MAX } else { 1 })
    })
}
