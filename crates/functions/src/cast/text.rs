//! Numbers and booleans as text, and back.

use std::str::FromStr;

use super::numbers::POWERS_OF_TEN;

pub fn decimal_text(digits: i128, scale: u8) -> String {
    let (sign, scale) = (if digits < 0 { "-" } else { "" }, usize::from(scale));
    if scale == 0 {
        return digits.to_string();
    }
    let (magnitude, one) = (digits.unsigned_abs(), POWERS_OF_TEN[scale].unsigned_abs());
    format!("{sign}{}.{:0scale$}", magnitude / one, magnitude % one)
}

/// Always with an exponent, as in `1.5E0`.
pub fn double_text(value: f64) -> String {
    match value {
        _ if value.is_nan() => "NaN".to_owned(),
        f64::INFINITY => "Infinity".to_owned(),
        f64::NEG_INFINITY => "-Infinity".to_owned(),
        0. => format!("{value:E}"),
        // The least double is 5E-324 at its shortest, but with two digits 4.9E-324 is nearer.
        _ => Some(format!("{value:E}")).filter(|text| text.contains('.')).unwrap_or_else(|| format!("{value:.1E}")),
    }
}

/// With at most seven digits.
pub fn real_text(value: f32) -> String {
    let shortest = Some(format!("{value:e}")).filter(|text| text.contains('.'));
    let shortest: f64 = shortest.unwrap_or_else(|| format!("{value:.1e}")).parse().unwrap_or(f64::NAN);
    double_text(format!("{shortest:.6e}").parse().unwrap_or(shortest))
}

/// Spaces and control characters around a number are ignored, except around a decimal.
fn trimmed(text: &str) -> &str {
    text.trim_matches(|c| c <= ' ')
}

pub fn parse_integer(text: &str) -> Option<i64> {
    trimmed(text).parse().ok()
}

pub fn parse_float<F: FromStr>(text: &str) -> Option<F> {
    let text = trimmed(text);
    match text.strip_prefix(['+', '-']).unwrap_or(text) {
        "NaN" | "Infinity" => text.parse().ok(),
        unsigned if unsigned.starts_with(|c: char| c.is_ascii_digit() || c == '.') => {
            text.strip_suffix(['d', 'D', 'f', 'F']).unwrap_or(text).parse().ok()
        }
        _ => None,
    }
}

pub fn parse_boolean(text: &str) -> Option<bool> {
    let is_among = |spellings: [&str; 3]| spellings.iter().any(|spelling| text.eq_ignore_ascii_case(spelling));
    if is_among(["true", "t", "1"]) { Some(true) } else { is_among(["false", "f", "0"]).then_some(false) }
}

/// The digits of a number such as `-1.25e3` at the given scale, rounded half away from zero.
pub fn parse_decimal(text: &str, scale: u8) -> Option<i128> {
    let (number, exponent) = match text.split_once(['e', 'E']) {
        Some((number, exponent)) => (number, exponent.parse::<i32>().ok()?),
        None => (text, 0),
    };
    let unsigned = number.strip_prefix(['+', '-']).unwrap_or(number);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let all_digits = || whole.bytes().chain(fraction.bytes());
    if all_digits().next().is_none() || !all_digits().all(|digit| digit.is_ascii_digit()) {
        return None;
    }
    let kept = whole.len() as i64 + i64::from(exponent) + i64::from(scale);
    let (mut magnitude, mut zeros) = (0_i128, kept);
    for (place, digit) in (0..=kept).zip(all_digits()) {
        magnitude = match place < kept {
            true => magnitude.checked_mul(10)?.checked_add((digit - b'0').into())?,
            false => magnitude.checked_add((digit >= b'5').into())?,
        };
        zeros -= 1;
    }
    if magnitude != 0 && zeros > 0 {
        magnitude = magnitude.checked_mul(*POWERS_OF_TEN.get(zeros as usize)?)?;
    }
    Some(if number.starts_with('-') { -magnitude } else { magnitude })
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
