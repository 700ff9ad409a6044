//! Values in a folder's files. A text has a type only if that loses nothing of it: `007`, `+49` and `1e5` are no numbers.
//!
//! Inference and reading both use these functions, so a value after the sample gives what it would have given within it,
//! or an error.

use arrow::datatypes::DataType;

use super::{Cursor, Numeral, SECONDS_IN_DAY, a_value_of, days_since_1970, number_of};
use crate::column::{Column, Value};

/// Any decimal number with so many digits is told from all others by its nearest double.
const SAFE_DIGITS: usize = 15;

/// `None` if it is not of that type, which is not text.
#[inline(always)]
pub fn parse(text: &str, data_type: &DataType) -> Option<Value<'static>> {
    match data_type {
        DataType::Int64 => integer(text).map(Value::Integer),
        DataType::Float64 => double(text).map(Value::Float),
        DataType::Date32 => date(text).map(Value::Integer),
        DataType::Timestamp(_, zone) => timestamp(text, zone.is_some()).map(Value::Integer),
        DataType::Boolean => boolean(text).map(Value::Boolean),
        _ => None,
    }
}

/// Adds the value to a column that is not of text. False if it does not fit.
#[inline(always)]
pub fn push(column: &mut Column, text: &str) -> bool {
    let pushed = match column.data_type {
        DataType::Int64 => integer(text).map(|value| column.push(Value::Integer(value))),
        _ => parse(text, &column.data_type).map(|value| column.push(value)),
    };
    pushed.is_some()
}

#[cold]
pub fn misfit(data_type: &DataType) -> String {
    format!(
        "the value is not {}, as all in the sample of the table's first rows are; correct it, move its row up, \
         or declare the table's columns",
        a_value_of(data_type)
    )
}

pub fn boolean(text: &str) -> Option<bool> {
    match text {
        "true" | "True" | "TRUE" => Some(true),
        "false" | "False" | "FALSE" => Some(false),
        _ => None,
    }
}

#[inline]
pub fn integer(text: &str) -> Option<i64> {
    match text.as_bytes() {
        [b'+', ..] | [b'0', _, ..] | [b'-', b'0', ..] => None,
        _ => text.parse().ok(),
    }
}

#[inline]
fn double(text: &str) -> Option<f64> {
    let Some(numeral) = Numeral::parse(text) else {
        let word = text.strip_prefix('-').unwrap_or(text);
        return matches!(word, "nan" | "NaN" | "inf" | "Inf" | "Infinity").then(|| text.parse().ok())?;
    };
    // Without a point or a sign, an exponent is more likely part of a code.
    let is_code = matches!(numeral.whole, [b'0', _, ..])
        || numeral.sign == Some(b'+')
        || numeral.fraction.is_some_and(<[u8]>::is_empty)
        || numeral.fraction.is_none() && numeral.exponent.is_some_and(|(_, is_signed)| !is_signed);
    if is_code { None } else { nearest_double(text, &numeral) }
}

/// For text that JSON has marked as a number.
pub fn json_double(text: &str) -> Option<f64> {
    nearest_double(text, &Numeral::parse(text)?)
}

/// `None` unless printing the double gives the same digits again.
#[inline]
fn nearest_double(text: &str, numeral: &Numeral<'_>) -> Option<f64> {
    if numeral.count() <= SAFE_DIGITS && numeral.exponent.is_none() {
        // A double holds both the digits and the power of ten exactly, so their quotient is rounded only once.
        let fraction = numeral.fraction.unwrap_or_default();
        let power = 10_i64.pow(fraction.len() as u32);
        let magnitude = (number_of(numeral.whole) * power + number_of(fraction)) as f64 / power as f64;
        return Some(if numeral.sign == Some(b'-') { -magnitude } else { magnitude });
    }
    let number: f64 = text.parse().ok()?;
    if numeral.count() <= SAFE_DIGITS && number.is_normal() {
        return Some(number);
    }
    if numeral.fraction.is_none() && numeral.exponent.is_none() {
        return (number.abs() < 2_f64.powi(53)).then_some(number);
    }
    let is_same = |printed: &str| {
        Numeral::parse(printed).is_some_and(|it| it.significant_digits().eq(numeral.significant_digits()))
    };
    // Writers give the fewest digits that tell a double from its neighbours, or a fixed number of them.
    let fixed = || format!("{number:.*e}", numeral.significant_digits().count().saturating_sub(1).min(40));
    (is_same(ryu::Buffer::new().format(number)) || is_same(&fixed())).then_some(number)
}

fn day(rest: &mut Cursor<'_>) -> Option<i64> {
    let (year, _, month, _) = (rest.number(4..=4)?, rest.eat(b"-")?, rest.number(2..=2)?, rest.eat(b"-")?);
    days_since_1970(year, month, rest.number(2..=2)?)
}

fn date(text: &str) -> Option<i64> {
    let mut rest = Cursor(text.as_bytes());
    let days = day(&mut rest)?;
    rest.end(days)
}

/// In microseconds. A date alone is its midnight.
fn timestamp(text: &str, has_zone: bool) -> Option<i64> {
    let mut rest = Cursor(text.as_bytes());
    let (mut seconds, mut nanoseconds) = (day(&mut rest)? * SECONDS_IN_DAY, 0);
    if rest.eat(b" T").is_some() {
        let (hour, _, minute, mut second) = (rest.number(2..=2)?, rest.eat(b":")?, rest.number(2..=2)?, 0);
        if rest.eat(b":").is_some() {
            (second, nanoseconds) = (rest.number(2..=2)?, rest.nanoseconds()?);
        }
        (hour < 24 && minute < 60 && second < 60 && nanoseconds % 1000 == 0).then_some(())?;
        seconds += hour * 3600 + minute * 60 + second;
        if has_zone && rest.0 == b" UTC" {
            rest.0 = &[];
        } else if has_zone {
            seconds -= rest.zone()?;
        }
    } else if has_zone {
        return None;
    }
    rest.end(seconds * 1_000_000 + nanoseconds / 1000)
}

#[cfg(test)]
#[test]
fn short_numbers_are_the_doubles_that_the_standard_library_reads() {
    use rand::prelude::*;
    let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for count in (1..=SAFE_DIGITS).cycle().take(30_000) {
        let mut text = String::from_iter((0..count).map(|_| random.random_range('0'..='9')));
        text.insert(random.random_range(0..=count), '.');
        for text in [format!("-{text}"), text] {
            assert_eq!(json_double(&text).map(f64::to_bits), text.parse().ok().map(f64::to_bits), "{text}");
        }
    }
}
