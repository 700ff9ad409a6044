//! Numbers and booleans as text, and back.

use std::borrow::Cow;
use std::str::FromStr;

use arrow::datatypes::i256;

use super::floats::with_two_digits;
use super::numbers::POWERS_OF_TEN;

pub fn decimal_text(digits: i128, scale: u8) -> String {
    let (sign, scale) = (if digits < 0 { "-" } else { "" }, usize::from(scale));
    if scale == 0 {
        return i64::try_from(digits)
            .map_or_else(|_| digits.to_string(), |short| itoa::Buffer::new().format(short).into());
    }
    let mut buffer = itoa::Buffer::new();
    let all = buffer.format(digits.unsigned_abs());
    match all.split_at(all.len().saturating_sub(scale)) {
        ("", fraction) => format!("{sign}0.{fraction:0>scale$}"),
        (whole, fraction) => [sign, whole, ".", fraction].concat(),
    }
}

/// Always with an exponent, as in `1.5E0`.
pub fn double_text(value: f64) -> String {
    match value {
        _ if value.is_nan() => "NaN".to_owned(),
        f64::INFINITY => "Infinity".to_owned(),
        f64::NEG_INFINITY => "-Infinity".to_owned(),
        0. => format!("{value:E}"),
        _ if let Some((digits, exponent)) = longer_digits(value.abs()) => {
            let digits = digits.to_string();
            let (first, rest) = digits.split_at(1);
            let (sign, rest) = (if value < 0. { "-" } else { "" }, rest.trim_end_matches('0'));
            format!("{sign}{first}.{rest:0<1}E{}", exponent + digits.len() as i32 - 1)
        }
        _ => with_two_digits(value),
    }
}

/// Java's digits and their power of ten, for the doubles whose digits there are not always the fewest: those beyond 2⁵³,
/// and small powers of two.
fn longer_digits(value: f64) -> Option<(i256, i32)> {
    const PLACES: usize = 60;
    let (bits, ten) = (value.to_bits(), i256::from(10));
    let mantissa = bits & ((1 << 52) - 1) | u64::from(value.is_normal()) << 52;
    if value < 2_f64.powi(53) && !(mantissa.is_power_of_two() && value < 1e-6) {
        return None;
    }
    if (1. ..2_f64.powi(63)).contains(&value) {
        let unit = 10_u64.pow((1_u64 << (value as u64).ilog2().saturating_sub(54)).ilog10());
        return Some((i256::from(((value as u64 + unit / 2) / unit * unit) as i64), 0));
    }
    let text = format!("{value:.PLACES$E}").replace('.', "");
    let (digits, exponent) = text.split_once('E')?;
    let (exact, exponent) = (i256::from_string(digits)?, exponent.parse::<i32>().ok()? - PLACES as i32);
    // Half of the way to the next double. For a power of two, Java takes half of that on both sides.
    let reach = exact / i256::from(mantissa as i64 * if mantissa.is_power_of_two() { 4 } else { 2 });
    (0..PLACES as u32).rev().map(|places| ten.wrapping_pow(places)).find_map(|unit| {
        let (below, above) = (exact % unit, unit - exact % unit);
        let goes_up = above < below || (above == below && (exact / unit) & i256::ONE == i256::ONE);
        (below.min(above) < reach).then(|| (if goes_up { exact + above } else { exact - below }, exponent))
    })
}

/// With at most seven digits. They are rounded from the fewest that read back, and a half of a whole number goes up.
pub fn real_text(value: f32) -> String {
    let shortest: f64 = with_two_digits(value.abs()).parse().unwrap_or(f64::NAN);
    let shortest = if (1e7..2_f64.powi(63)).contains(&shortest) { shortest.next_up() } else { shortest };
    match format!("{shortest:.6e}").parse::<f64>() {
        Ok(rounded) if rounded.is_normal() => with_two_digits(rounded.copysign(value.into())),
        _ => double_text(value.into()),
    }
}

/// Spaces and control characters around a number are ignored, except around a decimal.
fn trimmed(text: &str) -> &str {
    text.trim_matches(|c| c <= ' ')
}

/// Exact numbers may be written in the digits of any script of the first plane of Unicode, and in bases beyond ten with
/// wide letters.
pub fn with_ascii_digits(text: &str, radix: u32) -> Cow<'_, str> {
    #[rustfmt::skip]
    const ZEROS: [u32; 36] = [
        0x660, 0x6f0, 0x7c0, 0x966, 0x9e6, 0xa66, 0xae6, 0xb66, 0xbe6, 0xc66, 0xce6, 0xd66, 0xde6, 0xe50, 0xed0, 0xf20,
        0x1040, 0x1090, 0x17e0, 0x1810, 0x1946, 0x19d0, 0x1a80, 0x1a90, 0x1b50, 0x1bb0, 0x1c40, 0x1c50, 0xa620, 0xa8d0,
        0xa900, 0xa9d0, 0xa9f0, 0xaa50, 0xabf0, 0xff10,
    ];
    if text.is_ascii() {
        return Cow::Borrowed(text);
    }
    let digit = |symbol: char| {
        let within = |first: u32, count| u32::from(symbol).checked_sub(first).filter(|value| *value < count);
        let letter = || Some(10 + within('Ａ'.into(), 26).or(within('ａ'.into(), 26))?);
        char::from_digit(ZEROS.into_iter().find_map(|zero| within(zero, 10)).or_else(letter)?, radix)
    };
    text.chars().map(|symbol| digit(symbol).unwrap_or(symbol)).collect()
}

pub fn parse_integer(text: &str) -> Option<i64> {
    text.parse().or_else(|_| with_ascii_digits(trimmed(text), 10).parse()).ok()
}

pub fn parse_float<F: FromStr>(text: &str) -> Option<F> {
    let text = trimmed(text);
    match text.strip_prefix(['+', '-']).unwrap_or(text) {
        "NaN" | "Infinity" => text.parse().ok(),
        unsigned if let Some(digits) = unsigned.strip_prefix("0x").or(unsigned.strip_prefix("0X")) => {
            let (bits, least) = if size_of::<F>() == size_of::<f32>() { (24, -149) } else { (53, -1074) };
            let magnitude = hexadecimal(digits.strip_suffix(['d', 'D', 'f', 'F']).unwrap_or(digits), bits, least)?;
            format!("{:E}", if text.starts_with('-') { -magnitude } else { magnitude }).parse().ok()
        }
        unsigned if unsigned.starts_with(|c: char| c.is_ascii_digit() || c == '.') => {
            text.strip_suffix(['d', 'D', 'f', 'F']).unwrap_or(text).parse().ok()
        }
        _ => None,
    }
}

/// `1.8p3`, rounded half to even to so many bits, of which none is below 2 to the power of `least`.
fn hexadecimal(text: &str, bits: i64, least: i64) -> Option<f64> {
    use std::num::IntErrorKind::{NegOverflow, PosOverflow};
    let (number, exponent) = text.split_once(['p', 'P'])?;
    let is_digits = exponent.bytes().skip(1).all(|digit| digit.is_ascii_digit());
    let exponent = match exponent.parse::<i32>().map_err(|error| *error.kind()) {
        Err(PosOverflow) if is_digits => i32::MAX,
        Err(NegOverflow) if is_digits => i32::MIN,
        other => other.ok()?,
    };
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    (whole.len() + fraction.len() > 0).then_some(())?;
    let (mut mantissa, mut exponent) = (0_u128, i64::from(exponent) - 4 * fraction.len() as i64);
    for symbol in whole.chars().chain(fraction.chars()) {
        match u128::from(symbol.to_digit(16)?) {
            digit if mantissa >> 120 == 0 => mantissa = mantissa << 4 | digit,
            // It can only break a tie.
            digit => (mantissa, exponent) = (mantissa | u128::from(digit != 0), exponent + 4),
        }
    }
    let dropped = (i64::from(128 - mantissa.leading_zeros()) - bits).max(least - exponent).clamp(0, 126);
    let (kept, rest) = (mantissa >> dropped, mantissa % (1 << dropped));
    let rounded = kept + u128::from(2 * rest + kept % 2 > 1 << dropped);
    // In two steps, since the power by itself may be no double.
    let exponent = (exponent + dropped).clamp(-2000, 2000) as i32;
    Some(rounded as f64 * 2_f64.powi(exponent / 2) * 2_f64.powi(exponent - exponent / 2))
}

pub fn parse_boolean(text: &str) -> Option<bool> {
    let is_among = |spellings: [&str; 3]| spellings.iter().any(|spelling| text.eq_ignore_ascii_case(spelling));
    if is_among(["true", "t", "1"]) { Some(true) } else { is_among(["false", "f", "0"]).then_some(false) }
}

/// The digits of a number such as `-1.25e3`, and how many of them stand before its point.
fn written_digits(text: &str) -> Option<(impl Iterator<Item = u8> + Clone, i64)> {
    let (number, exponent) = match text.split_once(['e', 'E']) {
        Some((number, exponent)) => (number, exponent.parse::<i32>().ok()?),
        None => (text, 0),
    };
    let unsigned = number.strip_prefix(['+', '-']).unwrap_or(number);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let digits = whole.bytes().chain(fraction.bytes());
    let is_number = digits.clone().next().is_some() && digits.clone().all(|digit| digit.is_ascii_digit());
    is_number.then_some((digits, whole.len() as i64 + i64::from(exponent)))
}

/// The digits of a number such as `-1.25e3` at the given scale, rounded half away from zero.
pub fn parse_decimal(text: &str, scale: u8) -> Option<i128> {
    let (digits, point) = written_digits(text)?;
    let kept = point + i64::from(scale);
    let (mut magnitude, mut zeros) = (0_i128, kept);
    for (place, digit) in (0..=kept).zip(digits) {
        magnitude = match place < kept {
            true => magnitude.checked_mul(10)?.checked_add((digit - b'0').into())?,
            false => magnitude.checked_add((digit >= b'5').into())?,
        };
        zeros -= 1;
    }
    if magnitude != 0 && zeros > 0 {
        magnitude = magnitude.checked_mul(*POWERS_OF_TEN.get(zeros as usize)?)?;
    }
    Some(if text.starts_with('-') { -magnitude } else { magnitude })
}

/// A decimal with one more digit at each end, which compares with every `decimal(precision, scale)` as the number does.
/// It lies halfway between two of them if the number is between them, and beyond all if that is.
pub fn parse_stand_in(text: &str, precision: u8, scale: u8) -> Option<i128> {
    let (text, beyond) = (trimmed(text), POWERS_OF_TEN[usize::from(precision)]);
    let magnitude = if text.strip_prefix(['+', '-']).unwrap_or(text) == "Infinity" {
        10 * beyond
    } else {
        let (mut digits, point) = written_digits(text)?;
        let kept = usize::try_from(point + i64::from(scale)).unwrap_or(0);
        let zeros = kept.saturating_sub(digits.clone().count()).min(precision.into());
        let kept = digits.by_ref().take(kept).chain(std::iter::repeat_n(b'0', zeros));
        let cut = kept.fold(0, |cut, digit| beyond.min(10 * cut + i128::from(digit - b'0')));
        10 * cut + if digits.any(|digit| digit != b'0') { 5 } else { 0 }
    };
    Some(if text.starts_with('-') { -magnitude } else { magnitude })
}

/// The first `length` characters.
pub fn truncated(text: &str, length: u32) -> &str {
    match text.len() > length as usize {
        true => text.char_indices().nth(length as usize).map_or(text, |(end, _)| &text[..end]),
        false => text,
    }
}

pub fn padded(text: &str, length: u32) -> String {
    let text = truncated(text, length);
    text.chars().chain(std::iter::repeat_n(' ', length as usize - text.chars().count())).collect()
}
