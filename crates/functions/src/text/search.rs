//! The functions that measure a string, or look for one in another.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringViewArray};
use datafusion::common::Result;
use datafusion::logical_expr::Expr;
use holdfast_columns::long_text_bytes;
use memchr::memmem::{self, Finder};

use super::counts::continuation_bytes;
use super::{char_count, require};
use crate::escaped_text::is_safe_prefix;
use crate::failure::rules::never;
use crate::{Call, Invocation, Kernel, Registry, Type};

const STARTS_WITH: Kernel =
    Kernel::of_characters("$starts_with", |call| call.map2(|text: &str, prefix: &str| Ok(text.starts_with(prefix))))
        .fails(never);

/// DataFusion makes a `LIKE` of a constant prefix, by which files can be pruned.
fn starts_with(call: Call) -> Result<Expr> {
    let exact = STARTS_WITH.call(call.args.clone(), Type::Boolean, call.context).expr;
    let is_safe = call.args[1].as_literal().map(|prefix| prefix.try_as_str().flatten().is_none_or(is_safe_prefix));
    let prunable = datafusion::functions::string::starts_with().call(call.exprs());
    Ok(match is_safe {
        Some(true) => prunable,
        Some(false) => prunable.and(exact),
        None => exact,
    })
}

pub fn register(registry: &mut Registry) {
    (registry.scalar("length", "The characters of a string, or the bytes of a varbinary.").fails(never))
        .kernel("varchar(x) -> bigint", length)
        .kernel("char(x) -> bigint", length);
    (registry
        .scalar("strpos", "Where a part first is, or its nth instance, from 1; or 0 if it is not there.")
        .fails(never))
    .kernel("varchar(x), varchar(y) -> bigint", strpos)
    .fails(|call| call.refuses_only(&[2]))
    .kernel("varchar(x), varchar(y), bigint -> bigint", |call| call.map3(nth_position));
    registry
        .scalar("index", "The same as strpos, as Teradata calls it.")
        .fails(never)
        .kernel("varchar, varchar -> bigint", strpos);
    registry.kernels(&[STARTS_WITH]);
    (registry.scalar("starts_with", "Whether a string starts with another."))
        .lower("varchar(x), varchar(y) -> boolean", starts_with);
    (registry
        .scalar("levenshtein_distance", "The fewest insertions, deletions and changes from one string to another."))
    .kernel("varchar(x), varchar(y) -> bigint", |call| call.map2(levenshtein));
    (registry.scalar("hamming_distance", "The positions at which two strings of one length differ.")).kernel(
        "varchar(x), varchar(y) -> bigint",
        |call| {
            call.map2(|a: &str, b: &str| {
                require(char_count(a) == char_count(b), "the strings of hamming_distance must have the same length")?;
                Ok(a.chars().zip(b.chars()).filter(|(a, b)| a != b).count() as i64)
            })
        },
    );
    (registry.scalar("luhn_check", "Whether digits pass Luhn's check, as a card's number does."))
        .kernel("varchar -> boolean", |call| call.map1(luhn_check));
}

/// What is looked for. The searcher of a constant is built once for the batch.
pub struct Needle<'a> {
    text: &'a str,
    constant: Option<&'a Finder<'a>>,
}

impl<'a> Needle<'a> {
    pub fn new(text: &'a str, constant: Option<&'a Finder<'a>>) -> Self {
        Self { text, constant }
    }

    #[inline]
    pub fn find(&self, haystack: &str) -> Option<usize> {
        match (self.text.as_bytes(), self.constant) {
            ([byte], _) => memchr::memchr(*byte, haystack.as_bytes()),
            (_, Some(finder)) => finder.find(haystack.as_bytes()),
            (bytes, None) => memmem::find(haystack.as_bytes(), bytes),
        }
    }
}

/// Asks the buffers, which is far quicker than to ask each text, if the texts fill much of them.
fn is_plainly_ascii(texts: &StringViewArray) -> bool {
    const INLINE_BYTES: u32 = 12;
    const HIGH_BITS: u128 = u128::from_ne_bytes([0x80; 16]) << 32;
    let inline = texts.views().iter().fold(0, |all, &view| all | if view as u32 <= INLINE_BYTES { view } else { 0 });
    let (buffers, used) = (texts.data_buffers(), long_text_bytes(texts.views()));
    let are_full = || buffers.iter().map(|buffer| buffer.len()).sum::<usize>() <= 4 * used;
    inline & HIGH_BITS == 0 && (used == 0 || (are_full() && buffers.iter().all(|buffer| buffer.is_ascii())))
}

fn length(call: &Invocation) -> Result<ArrayRef> {
    let texts = call.raw(0).as_string_view();
    let mut lengths = Vec::from_iter(texts.lengths().map(i64::from));
    if !is_plainly_ascii(texts) {
        lengths.iter_mut().zip(continuation_bytes(texts)).for_each(|(length, bytes)| *length -= i64::from(bytes));
    }
    Ok(Arc::new(Int64Array::new(lengths.into(), texts.nulls().cloned())))
}

fn position(text: &str, offset: Option<usize>) -> i64 {
    offset.map_or(0, |offset| char_count(&text[..offset]) as i64 + 1)
}

pub fn strpos(call: &Invocation) -> Result<ArrayRef> {
    let constant = call.constant::<&str>(1)?.map(Finder::new);
    call.map2(|text: &str, part| Ok(position(text, Needle::new(part, constant.as_ref()).find(text))))
}

/// Instances may overlap.
fn nth_position(text: &str, part: &str, instance: i64) -> Result<i64> {
    require(instance != 0, "the instance of strpos cannot be 0")?;
    require(instance != i64::MIN, "the instance of strpos is out of range")?;
    if part.is_empty() {
        return Ok(1);
    }
    let mut starts = memchr::memchr_iter(part.as_bytes()[0], text.as_bytes()).filter(|at| {
        holdfast_interrupt::check();
        text[*at..].starts_with(part)
    });
    let skipped = (instance.unsigned_abs() - 1) as usize;
    Ok(position(text, if instance > 0 { starts.nth(skipped) } else { starts.nth_back(skipped) }))
}

pub fn levenshtein(a: &str, b: &str) -> Result<i64> {
    let (a_length, b_length) = (char_count(a), char_count(b));
    let steps = a_length.max(b_length) * a_length.min(b_length).saturating_sub(1);
    require(steps <= 1_000_000, "the strings are too long for levenshtein_distance")?;
    Ok(strsim::levenshtein(a, b) as i64)
}

fn luhn_check(digits: &str) -> Result<bool> {
    require(digits.bytes().all(|digit| digit.is_ascii_digit()), "luhn_check takes only digits")?;
    let weighted = digits.bytes().rev().enumerate().map(|(place, digit)| usize::from(digit - b'0') << (place % 2));
    Ok(!digits.is_empty() && weighted.map(|value| value / 10 + value % 10).sum::<usize>() % 10 == 0)
}
