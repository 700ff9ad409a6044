//! One number as another. A decimal is its digits and its scale. `None` means that the value does not fit.

use super::floats::{Float, shortest_text};
use super::text::{decimal_text, parse_decimal};

/// As many as fit 128 bits.
pub const POWERS_OF_TEN: [i128; 39] = {
    let (mut powers, mut exponent) = ([1; 39], 1);
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

/// The greatest exponent whose power of ten a double holds.
const EXACT_SCALE: u8 = 22;

/// To convert one of 128 bits takes a call to the compiler's library.
const EXACT_POWERS: [f64; EXACT_SCALE as usize + 1] = {
    let (mut powers, mut exponent) = ([1.; _], 1);
    while exponent <= EXACT_SCALE as usize {
        powers[exponent] = POWERS_OF_TEN[exponent] as f64;
        exponent += 1;
    }
    powers
};

pub fn ten_to(exponent: u8) -> i128 {
    POWERS_OF_TEN[usize::from(exponent)]
}

pub fn within(digits: i128, precision: u8) -> Option<i128> {
    (digits.unsigned_abs() < ten_to(precision).unsigned_abs()).then_some(digits)
}

/// Halves go away from zero. The divisor is not zero, and the dividend not the least `i128`.
#[inline]
pub fn divide_rounding(dividend: i128, divisor: i128) -> i128 {
    // Most fit 64 bits, whose division is one instruction.
    let quotient = match (u64::try_from(dividend.unsigned_abs()), u64::try_from(divisor.unsigned_abs())) {
        (Ok(a), Ok(b)) => i128::from(a / b) + i128::from(a % b >= b - a % b),
        _ => {
            let (a, b) = (dividend.unsigned_abs(), divisor.unsigned_abs());
            (a / b + u128::from(a % b >= b - a % b)) as i128
        }
    };
    if (dividend < 0) == (divisor < 0) { quotient } else { -quotient }
}

#[inline]
pub fn rescale(digits: i128, from_scale: u8, to_scale: u8) -> Option<i128> {
    match to_scale.checked_sub(from_scale) {
        Some(0) => Some(digits),
        Some(more) => digits.checked_mul(ten_to(more)),
        None => Some(divide_rounding(digits, ten_to(from_scale - to_scale))),
    }
}

/// The nearest double.
#[inline]
pub fn decimal_to_double(digits: i128, scale: u8) -> f64 {
    /// The greatest exponent whose power of five leaves two bits more than a double has, in a quotient of 128 bits.
    const DIVISIBLE_SCALE: u8 = 31;
    match i64::try_from(digits) {
        // Only one step rounds: the conversion of a whole number, or the division of two that are exact.
        Ok(digits) if scale == 0 => digits as f64,
        Ok(digits) if digits.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS && scale <= EXACT_SCALE => {
            digits as f64 / EXACT_POWERS[usize::from(scale)]
        }
        _ if digits != 0 && scale <= DIVISIBLE_SCALE => {
            // A power of ten is one of five times one of two, which only changes the exponent.
            let (shift, divisor) = (digits.unsigned_abs().leading_zeros(), ten_to(scale).unsigned_abs() >> scale);
            let dividend = digits.unsigned_abs() << shift;
            let quotient = dividend / divisor;
            // With its last bit set, a quotient that was cut is not taken for an exact half.
            let magnitude = (quotient | u128::from(quotient * divisor != dividend)) as f64;
            let power_of_two = f64::from_bits(u64::from(1023 - shift - u32::from(scale)) << 52);
            (magnitude * power_of_two).copysign(digits.signum() as i8 as f64)
        }
        _ => decimal_text(digits, scale).parse().unwrap_or(f64::NAN),
    }
}

/// The nearest real. That is the one nearest to the nearest double, unless the double lies halfway between two reals.
#[inline]
pub fn decimal_to_real(digits: i128, scale: u8) -> f32 {
    let double = decimal_to_double(digits, scale);
    let is_halfway = double.to_bits().trailing_zeros() == f64::MANTISSA_DIGITS - f32::MANTISSA_DIGITS - 1;
    if is_halfway { decimal_text(digits, scale).parse().unwrap_or(f32::NAN) } else { double as f32 }
}

/// A float stands for the shortest decimal that reads back as it, so 0.285 rounds up although its double lies below.
pub fn float_to_decimal<F: Float>(value: F, scale: u8) -> Option<i128> {
    // That decimal and this product agree in their first `F::DIGITS` digits, so they round alike unless they are near a half.
    let scaled = value.into() * EXACT_POWERS[usize::from(scale.min(18))];
    let whole = scaled as i64;
    let beyond_half = (scaled - whole as f64).abs() - 0.5;
    if scale <= 18 && beyond_half < 0.5 && beyond_half.abs() * EXACT_POWERS[F::DIGITS] > scaled.abs() {
        return Some((whole + i64::from(beyond_half > 0.) * scaled.signum() as i64).into());
    }
    parse_decimal(&shortest_text(value), scale)
}

pub fn float_to_integer(value: f64) -> Option<i128> {
    // Beyond 128 bits it saturates, which no integer type holds either.
    (!value.is_nan()).then(|| value.round() as i128)
}

#[cfg(test)]
#[test]
fn a_float_becomes_the_decimal_that_its_text_does() {
    use rand::prelude::*;
    let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for _ in 0..20_000 {
        let (digits, scale) = (random.random::<i64>() >> random.random_range(0..64), random.random_range(0..22));
        let half: f64 = format!("{digits}.5e-{scale}").parse().unwrap();
        let near = half * (1. + random.random_range(-1. ..1.) * 0.1_f64.powi(random.random_range(0..17)));
        for value in [half, half.next_up(), half.next_down(), near, f64::from_bits(random.random()), f64::INFINITY] {
            assert_eq!(float_to_decimal(value, scale), parse_decimal(&shortest_text(value), scale), "{value} {scale}");
            let value = value as f32;
            assert_eq!(float_to_decimal(value, scale), parse_decimal(&shortest_text(value), scale), "{value} {scale}");
        }
    }
}

#[cfg(test)]
#[test]
fn a_decimal_becomes_the_float_that_its_text_does() {
    use rand::prelude::*;
    let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
    // The first lies just above the middle of two reals, and its double exactly there.
    let edges = [(16_777_217_000_000_001, 9), (1, 38), (0, 5), (0, 25), (i64::MIN.into(), 0)];
    // These lie at and beside the middle of two doubles.
    let halves = (0..23).flat_map(|scale| [-1, 0, 1].map(|off| (((1 << 53) + 1) * ten_to(scale) + off, scale)));
    let drawn =
        (0..50_000).map(|_| (random.random::<i128>() >> random.random_range(2..128), random.random_range(0..39)));
    for (digits, scale) in drawn.chain(edges).chain(halves) {
        let text = decimal_text(digits, scale);
        assert_eq!(Ok(decimal_to_double(digits, scale)), text.parse(), "{text}");
        assert_eq!(Ok(decimal_to_real(digits, scale)), text.parse(), "{text}");
    }
}
