//! `LIKE`. SQL's has no escape character unless it names one, while Arrow's always has the backslash.
//!
//! Arrow's cannot be stopped, and a batch may repeat one huge text in every row. So it gets a whole batch only for a pattern
//! that is a prefix or a suffix, and a few rows at a time for one that takes a fixed time for each byte.
//! Those that only look for parts of a text go to [`Parts`], which is quicker.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanBuilder, Scalar};
use arrow::compute::kernels::comparison;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, Like, lit};
use itertools::Itertools;
use regex_syntax::hir::{ClassUnicode, ClassUnicodeRange};

use super::constant::fold;
use super::like_search::Parts;
use super::logic::boolean;
use crate::cast::cast;
use crate::error::{invalid_query, invalid_value};
use crate::escaped_text::is_safe_prefix;
use crate::failure::rules::{Failures, never};
use crate::{Context, Invocation, Kernel, Registry, Type, Typed};

const PATTERN: Kernel = Kernel::of_characters("$like_pattern", with_backslashes)
    .fails(|call| if call.binding.args.len() == 1 { Failures::NEVER } else { Failures::CAUGHT });
const LIKE: Kernel = Kernel::of_characters("$like", match_case).fails(never);
const ILIKE: Kernel = Kernel::of_characters("$ilike", |call| match_any(call, true)).fails(never);

/// Of text, between two looks for a cancel.
const UNCHECKED_BYTES: usize = 64 << 20;
const LONGEST_PLAIN_PATTERN: usize = 256;
/// After a `%`, each `_` can double the states of the pattern's automaton.
const MOST_LATE_BLANKS: usize = 8;

pub fn register(registry: &mut Registry) {
    registry.kernels(&[PATTERN, LIKE, ILIKE]);
}

pub fn like(
    value: Typed,
    pattern: Typed,
    escape: Option<Typed>,
    ignore_case: bool,
    context: &Context,
) -> Result<Typed> {
    let text = |value: Typed| match value.ty.is_text() || value.ty == Type::Unknown {
        true => cast(value, &Type::VARCHAR, context),
        false => Err(invalid_query(format!("LIKE takes text, not {}", value.ty))),
    };
    let (value, parts) = (text(value)?, std::iter::once(pattern).chain(escape).map(text).try_collect()?);
    let pattern = fold(PATTERN.call(parts, Type::VARCHAR, context));
    let by_arrow =
        |pattern| Expr::Like(Like::new(false, Box::new(value.expr.clone()), Box::new(pattern), None, ignore_case));
    let literal = pattern.expr.as_literal().map(|pattern| pattern.try_as_str().flatten());
    if literal.is_some_and(|pattern| pattern.is_none_or(|it| !ignore_case && is_plain(it) && is_prefix(it))) {
        return Ok(boolean(by_arrow(pattern.expr)));
    }
    // Files are pruned by a column's prefix.
    let prefix = literal.flatten().and_then(|it| it.split(['%', '_', '\\']).next()).filter(|it| !it.is_empty());
    let prefix = prefix.filter(|it| !ignore_case && is_plain(it) && matches!(value.expr, Expr::Column(_)));
    let begins_so = prefix.map(|prefix| by_arrow(lit(ScalarValue::Utf8View(Some(format!("{prefix}%"))))));
    let whole = if ignore_case { ILIKE } else { LIKE }.call(vec![value, pattern], Type::Boolean, context);
    Ok(boolean(begins_so.into_iter().fold(whole.expr, |whole, begins_so| begins_so.and(whole))))
}

/// Whether the pattern has no wildcard but at its end. Arrow would match any other against the escaped form of a text.
fn is_prefix(pattern: &str) -> bool {
    is_safe_prefix(pattern) && !without_escapes(pattern).trim_end_matches('%').contains(['%', '_'])
}

/// Whether a match looks only at the start or only at the end of a text, however long that is.
fn is_anchored(pattern: &str) -> bool {
    let pattern = without_escapes(pattern);
    !pattern.strip_prefix('%').or(pattern.strip_suffix('%')).unwrap_or(&pattern).contains(['%', '_'])
}

/// The pattern with a letter for each escaped character, so that any `%` or `_` in it is a wildcard.
fn without_escapes(pattern: &str) -> String {
    pattern.replace(r"\\", "x").replace(r"\%", "x").replace(r"\_", "x")
}

/// Whether the expression is a `LIKE` or an `ILIKE` that one of our kernels matches.
pub fn is_like_call(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if [LIKE.name, ILIKE.name].contains(&call.name()))
}

fn match_case(call: &Invocation) -> Result<ArrayRef> {
    if let Some(pattern) = call.constant::<&str>(1)?.filter(|pattern| is_plain(pattern))
        && let Some(parts) = &*call.prepared(pattern, || Ok(Parts::of(pattern)))?
    {
        return Ok(Arc::new(parts.are_in_each(call.array(0)?.as_string_view())));
    }
    match_any(call, false)
}

fn match_any(call: &Invocation, ignore_case: bool) -> Result<ArrayRef> {
    let Some(plain) = call.constant::<&str>(1)?.filter(|pattern| is_plain(pattern)) else {
        let alike = if ignore_case { fold_alike } else { |a, b| a == b };
        return call.map2(|text, pattern| Ok(matches(text, pattern, alike)));
    };
    let (texts, pattern) = (call.array(0)?, Scalar::new(call.raw(1)));
    let bytes_per_row = match !ignore_case && is_anchored(plain) {
        true => plain.len(),
        false => texts.as_string_view().lengths().max().unwrap_or(0) as usize,
    };
    let step = (UNCHECKED_BYTES / bytes_per_row.max(1)).max(1);
    let mut found = BooleanBuilder::with_capacity(texts.len());
    for start in (0..texts.len()).step_by(step) {
        holdfast_interrupt::check();
        let some = texts.slice(start, step.min(texts.len() - start));
        found.append_array(&if ignore_case { comparison::ilike } else { comparison::like }(&some, &pattern)?);
    }
    Ok(Arc::new(found.finish()))
}

fn is_plain(pattern: &str) -> bool {
    let late_blanks =
        pattern.split_once('%').map_or(0, |(_, rest)| rest.matches('_').count() - rest.matches(r"\_").count());
    pattern.len() <= LONGEST_PLAIN_PATTERN && late_blanks <= MOST_LATE_BLANKS
}

/// On a mismatch only the latest `%` need take one more character.
fn matches(text: &str, pattern: &str, alike: impl Fn(char, char) -> bool) -> bool {
    let (mut text, mut pattern, mut retry) = (text.chars(), pattern.chars(), None);
    loop {
        let agrees = match pattern.next() {
            Some('%') if pattern.as_str().is_empty() => return true,
            Some('%') => {
                retry = Some((text.clone(), pattern.clone()));
                true
            }
            Some('_') => text.next().is_some(),
            Some(wanted) => {
                let wanted = if wanted == '\\' { pattern.next().unwrap_or(wanted) } else { wanted };
                text.next().is_some_and(|found| alike(wanted, found))
            }
            None if text.as_str().is_empty() => return true,
            None => false,
        };
        if !agrees {
            holdfast_interrupt::check();
            let Some((rest, after)) = &mut retry else { return false };
            if rest.next().is_none() {
                return false;
            }
            (text, pattern) = (rest.clone(), after.clone());
        }
    }
}

/// By Unicode's simple case folding, as in Arrow's.
fn fold_alike(a: char, b: char) -> bool {
    if a == b || (a.is_ascii() && b.is_ascii()) {
        return a.eq_ignore_ascii_case(&b);
    }
    let mut forms = ClassUnicode::new([ClassUnicodeRange::new(a, a)]);
    forms.case_fold_simple();
    forms.iter().any(|range| (range.start()..=range.end()).contains(&b))
}

fn with_backslashes(call: &Invocation) -> Result<ArrayRef> {
    if call.arg_count() == 1 {
        return call.map1(|pattern: &str| {
            Ok(if pattern.contains('\\') { Cow::Owned(pattern.replace('\\', r"\\")) } else { Cow::Borrowed(pattern) })
        });
    }
    call.map2(|pattern: &str, escape: &str| {
        let escape = escape.chars().exactly_one().map_err(|_| invalid_value("an ESCAPE must be one character"))?;
        let (mut translated, mut characters) = (String::new(), pattern.chars());
        while let Some(mut character) = characters.next() {
            let is_escaped = character == escape;
            if is_escaped {
                character = characters.next().filter(|next| ['%', '_', escape].contains(next)).ok_or_else(|| {
                    invalid_value("in a pattern, the escape character must be followed by %, _ or itself")
                })?;
            }
            if character == '\\' || (is_escaped && matches!(character, '%' | '_')) {
                translated.push('\\');
            }
            translated.push(character);
        }
        Ok(translated)
    })
}

#[cfg(test)]
mod tests {
    use arrow::array::StringArray;
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn it_agrees_with_arrows() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut words = |parts: &[&str]| {
            let word = |n: usize| (0..n % 6).map(|_| *parts.choose(&mut random).unwrap()).collect::<String>();
            (0..1000).map(word).collect::<Vec<_>>()
        };
        let texts = StringArray::from(words(&["a", "a", "A", "é", "É", "ı", "I", "%", "\\", "\n"]));
        for pattern in words(&["a", "é", "i", "%", "%", "_", r"\%", r"\\"]) {
            let scalar = StringArray::new_scalar(&pattern);
            let (like, ilike) =
                (comparison::like(&texts, &scalar).unwrap(), comparison::ilike(&texts, &scalar).unwrap());
            for (row, text) in texts.iter().flatten().enumerate() {
                let ours = (matches(text, &pattern, |a, b| a == b), matches(text, &pattern, fold_alike));
                assert_eq!(ours, (like.value(row), ilike.value(row)), "{text:?} LIKE {pattern:?}");
            }
        }
    }
}
