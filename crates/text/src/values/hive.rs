//! Values as Trino reads them from Hive's lines. These follow Java's lenient parsers: `2024-02-30` is the first of March.

use arrow::datatypes::{DataType, TimeUnit};
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use holdfast_tables::text::HiveLines;

use super::{Cursor, Numeral, SECONDS_IN_DAY, days_since_1970};
use crate::column::Value;

const NANOSECONDS_IN_SECOND: i128 = 1_000_000_000;

pub const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    GeneralPurposeConfig::new()
        .with_decode_allow_trailing_bits(true)
        .with_decode_padding_mode(DecodePaddingMode::Indifferent),
);

/// Java's `trim` also takes control characters.
pub fn trim(text: &str) -> &str {
    text.trim_matches(|character| character <= ' ')
}

/// `None` if the type is too narrow for it.
pub fn integer(number: i128, data_type: &DataType) -> Option<Value<'static>> {
    let half = 1_i128 << (8 * data_type.primitive_width()? - 1);
    (-half..half).contains(&number).then_some(Value::Integer(number as i64))
}

/// Any decimal number, without its fraction.
pub fn truncated(text: &str) -> Option<i128> {
    text.parse::<i64>().map(i128::from).ok().or_else(|| Numeral::parse(text)?.unscaled(0, false))
}

pub fn float(text: &str, data_type: &DataType) -> Option<Value<'static>> {
    let text = trim(text);
    let number = match text.trim_start_matches(['+', '-']) {
        "NaN" | "Infinity" => text,
        unsigned if unsigned.starts_with(char::is_alphabetic) => return None,
        _ => text.strip_suffix(['d', 'D', 'f', 'F']).unwrap_or(text),
    };
    let value = if *data_type == DataType::Float32 { number.parse::<f32>().map(f64::from) } else { number.parse() };
    value.ok().map(|value| Value::Float(if value.is_nan() { f64::NAN } else { value }))
}

/// `None` if it is no number, and `Some(None)` if it is too large.
pub fn decimal(text: &str, precision: u8, scale: i8) -> Option<Option<Value<'static>>> {
    let unscaled = Numeral::parse(text)?.unscaled(scale, true);
    Some(unscaled.filter(|unscaled| unscaled.abs() < 10_i128.pow(precision.into())).map(Value::Decimal))
}

/// As Java's `BigDecimal` prints it.
pub fn canonical_number(text: &str) -> Option<String> {
    let numeral = Numeral::parse(text)?;
    let digits: String =
        numeral.digits().skip_while(|digit| *digit == 0).map(|digit| char::from(b'0' + digit)).collect();
    let sign = if numeral.sign == Some(b'-') && !digits.is_empty() { "-" } else { "" };
    let (digits, scale) = (if digits.is_empty() { "0" } else { &digits }, numeral.scale());
    let exponent = digits.len() as i64 - 1 - scale;
    if scale >= 0 && exponent >= -6 {
        let padded = "0".repeat((-exponent).max(0) as usize) + digits;
        let (whole, fraction) = padded.split_at(padded.len() - scale as usize);
        return Some(format!("{sign}{whole}{}{fraction}", if scale == 0 { "" } else { "." }));
    }
    let (first, others) = digits.split_at(1);
    Some(format!("{sign}{first}{}{others}E{exponent:+}", if others.is_empty() { "" } else { "." }))
}

fn signed(rest: &mut Cursor<'_>) -> Option<i64> {
    let sign = if rest.eat(b"+-") == Some(b'-') { -1 } else { 1 };
    Some(sign * rest.number(1..=10)?)
}

fn day(rest: &mut Cursor<'_>) -> Option<i64> {
    let (year, _, month, _, day) = (signed(rest)?, rest.eat(b"-")?, signed(rest)? - 1, rest.eat(b"-")?, signed(rest)?);
    Some(days_since_1970(year + month.div_euclid(12), month.rem_euclid(12) + 1, 1)? + day - 1)
}

/// A date at the start of the text, and what follows it.
pub fn leading_date(text: &str) -> Option<(Value<'static>, &[u8])> {
    let mut rest = Cursor(trim(text).as_bytes());
    Some((integer(day(&mut rest)?.into(), &DataType::Date32)?, rest.0))
}

pub fn date(text: &str) -> Option<Value<'static>> {
    leading_date(text).filter(|(_, rest)| matches!(rest, [] | [b' ', ..])).map(|(date, _)| date)
}

/// In nanoseconds since 1970. If `may_have_zone`, ISO 8601's form may end in an offset.
pub fn instant(text: &str, may_have_zone: bool) -> Option<i128> {
    let mut rest = Cursor(trim(text).as_bytes());
    let (days, is_iso) = (day(&mut rest)?, rest.eat(b" Tt")? != b' ');
    let (hour, _, minute) = (signed(&mut rest)?, rest.eat(b":")?, signed(&mut rest)?);
    let (second, nanoseconds) = match rest.eat(b":") {
        Some(_) => (signed(&mut rest)?, rest.nanoseconds()?),
        None => is_iso.then_some((0, 0))?,
    };
    let has_zone = is_iso && may_have_zone && !matches!(rest.0, [] | [_, _, _]);
    let offset = if has_zone { rest.zone()? } else { 0 };
    let seconds = days * SECONDS_IN_DAY + hour * 3600 + minute * 60 + second - offset;
    rest.end(i128::from(seconds) * NANOSECONDS_IN_SECOND + i128::from(nanoseconds))
}

/// OpenX's forms: those of [`instant`], seconds since 1970, and from 13 digits on milliseconds.
pub fn open_x_instant(text: &str) -> Option<i128> {
    const MILLISECOND: i128 = 1_000_000;
    if text.contains(':') {
        return instant(text, true);
    }
    let numeral = Numeral::parse(text).filter(|it| it.exponent.is_none() && it.whole.len() <= 18)?;
    let is_milliseconds = numeral.fraction.is_none() && text.len() >= 13;
    Some(numeral.unscaled(if is_milliseconds { 0 } else { 3 }, false)? * MILLISECOND)
}

/// The value of a timestamp in its column's unit. `nanoseconds` is `None` if the text has none of the usual forms.
pub fn timestamp(
    nanoseconds: Option<i128>,
    unit: TimeUnit,
    lines: &HiveLines,
) -> Result<Option<Value<'static>>, String> {
    if lines.has_timestamp_formats {
        return Err("the table's timestamp.formats would apply, which are not supported".into());
    }
    let Some(nanoseconds) = nanoseconds else { return Ok(None) };
    let tick = 1000_i128.pow(TimeUnit::Nanosecond as u32 - unit as u32);
    if nanoseconds % tick != 0 && !lines.rounds_timestamps {
        return Err("the timestamp has more than six decimals; add timestamp-precision to the catalog's URL".into());
    }
    let ticks = i64::try_from((nanoseconds + tick / 2).div_euclid(tick));
    ticks.map(|ticks| Some(Value::Integer(ticks))).map_err(|_| "the timestamp is out of its type's range".into())
}
