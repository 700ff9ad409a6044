//! The digits of a `real` or `double`, as Java chooses them. Everything that writes one as text takes them from here.

use std::fmt::UpperExp;
use std::str::FromStr;

pub trait Float: ryu::Float + UpperExp + FromStr + PartialEq + Into<f64> + Copy {
    /// No two numbers of so few digits read back as the same value.
    const DIGITS: usize;
}

impl Float for f32 {
    const DIGITS: usize = Self::DIGITS as usize;
}

impl Float for f64 {
    const DIGITS: usize = Self::DIGITS as usize;
}

/// The fewest digits that read back as the value, as in `1.5E-3`. Of two such numbers that are as near, it is the even one.
pub fn shortest_text(value: impl Float) -> String {
    let wide: f64 = value.into();
    if !wide.is_finite() || wide == 0. {
        return format!("{value:E}");
    }
    let mut buffer = ryu::Buffer::new();
    let written = buffer.format_finite(value).trim_start_matches('-');
    let (number, exponent) =
        written.split_once('e').map_or((written, 0), |(number, it)| (number, it.parse().unwrap_or(0)));
    let is_significant = |digit| matches!(digit, b'1'..=b'9');
    let [first, last] =
        [number.bytes().position(is_significant), number.bytes().rposition(is_significant)].map(|it| it.unwrap_or(0));
    let point = number.bytes().position(|symbol| symbol == b'.').unwrap_or(number.len());
    let rest = &number[first + 1..=last];
    let (before, after) = rest.split_once('.').unwrap_or((rest, ""));
    let exponent = exponent + point as i32 - first as i32 - i32::from(first < point);
    let (sign, point) = (if wide < 0. { "-" } else { "" }, if rest.is_empty() { "" } else { "." });
    [sign, &number[first..=first], point, before, after, "E", itoa::Buffer::new().format(exponent)].concat()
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

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// The standard library finds how many digits are needed, and then the nearest number of so many.
    fn check<F: Float>(value: F) {
        let shortest = format!("{value:E}");
        let places = shortest.split_once('.').and_then(|(_, rest)| rest.find('E')).unwrap_or(0);
        let nearest = format!("{value:.places$E}");
        let is_better = places >= F::DIGITS && nearest.parse().is_ok_and(|read: F| read == value);
        assert_eq!(shortest_text(value), if is_better { nearest } else { shortest });
    }

    #[test]
    fn the_digits_are_those_of_the_standard_library() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for exponent in (0..2048).cycle().take(30_000) {
            let whole = (random.random::<i64>() >> random.random_range(0..64)) as f64;
            for value in [
                f64::from_bits(random.random()),
                f64::from_bits(exponent << 52),
                f64::from_bits(exponent),
                whole / 8.,
                whole / 1e5,
            ] {
                check(value);
                check(value as f32);
            }
            check(f32::from_bits(random.random::<u32>() >> random.random_range(0..32)));
        }
    }
}
