//! The digits of a `real` or `double`, as Java chooses them. Everything that writes one as text takes them from here.

use std::fmt::UpperExp;
use std::str::FromStr;

pub trait Float: UpperExp + FromStr + PartialEq + Into<f64> + Copy {
    /// No two numbers of so few digits read back as the same value.
    const DIGITS: usize;
}

impl Float for f32 {
    const DIGITS: usize = Self::DIGITS as usize;
}

impl Float for f64 {
    const DIGITS: usize = Self::DIGITS as usize;
}

/// The fewest digits that read back as the value. Of two such numbers that are as near, it is the even one.
pub fn shortest_text<F: Float>(value: F) -> String {
    let shortest = format!("{value:E}");
    let places = shortest.split_once('.').and_then(|(_, rest)| rest.find('E')).unwrap_or(0);
    if places < F::DIGITS {
        return shortest;
    }
    let nearest = format!("{value:.places$E}");
    if nearest.parse().is_ok_and(|read: F| read == value) { nearest } else { shortest }
}

/// As [`shortest_text`], with at least two digits. The least double is 5E-324 at its shortest, but 4.9E-324 is nearer.
pub(super) fn with_two_digits(value: impl Float) -> String {
    Some(shortest_text(value)).filter(|text| text.contains('.')).unwrap_or_else(|| format!("{value:.1E}"))
}

/// The text of Java's `toString`, such as `1.5`, `100.0` or `1.0E7`: it has an exponent outside 0.001 to 10 million.
pub fn java_float(value: impl Float) -> String {
    let wide: f64 = value.into();
    match wide.abs() {
        f64::INFINITY => if wide < 0. { "-Infinity" } else { "Infinity" }.to_owned(),
        0. | 1e-3..1e7 => without_exponent(&shortest_text(value)),
        _ => with_two_digits(value),
    }
}

fn without_exponent(text: &str) -> String {
    let (mantissa, exponent) = text.split_once('E').unwrap_or((text, "0"));
    let (sign, digits) = (if text.starts_with('-') { "-" } else { "" }, mantissa.replace(['-', '.'], ""));
    match exponent.parse::<isize>().unwrap_or(0) + 1 {
        point @ ..=0 => format!("{sign}0.{digits:0>width$}", width = digits.len() + point.unsigned_abs()),
        point => {
            let width = point.unsigned_abs();
            let (whole, fraction) = digits.split_at(width.min(digits.len()));
            format!("{sign}{whole:0<width$}.{fraction:0<1}")
        }
    }
}
