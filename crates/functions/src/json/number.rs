//! The numbers of SQL/JSON, which keep their SQL type through a path's arithmetic.

use std::cmp::Ordering;

use arrow::datatypes::i256;

use super::writer;
use crate::cast::numbers::decimal_to_double;

#[derive(Clone, Copy, Debug)]
pub enum Number {
    Integer(i32),
    Bigint(i64),
    Decimal { unscaled: i128, scale: u8 },
    Real(f32),
    Double(f64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulus,
}

/// Two numbers in their common type.
enum Pair {
    Exact { left: (i128, u8), right: (i128, u8) },
    Real(f32, f32),
    Double(f64, f64),
}

const MAX_DIGITS: u8 = 38;

/// Whether `double`, the nearest to the number in `text`, would be written with other digits than that has.
pub fn loses_digits(text: &str, double: f64) -> bool {
    fn digits(text: &str) -> impl Iterator<Item = u8> {
        let mantissa = &text[..text.bytes().position(|byte| matches!(byte, b'e' | b'E')).unwrap_or(text.len())];
        mantissa.trim_matches(['-', '.', '0']).bytes().filter(|byte| *byte != b'.')
    }
    text.len() > f64::DIGITS as usize
        && double.is_finite()
        && digits(text).ne(digits(ryu::Buffer::new().format_finite(double)))
}

impl Number {
    /// In the narrower of the two integer types that holds it.
    pub fn integer(value: i64) -> Self {
        i32::try_from(value).map_or(Self::Bigint(value), Self::Integer)
    }

    /// `None` if it has too many digits.
    pub fn decimal(unscaled: i128, scale: u8) -> Option<Self> {
        let fits = scale <= MAX_DIGITS && unscaled.unsigned_abs() < 10u128.pow(MAX_DIGITS.into());
        fits.then_some(Self::Decimal { unscaled, scale })
    }

    pub fn write(self, out: &mut String) {
        match self {
            Self::Integer(value) => writer::put(out, value),
            Self::Bigint(value) => writer::put(out, value),
            Self::Decimal { unscaled, scale } => writer::decimal(out, unscaled, scale),
            Self::Real(value) => writer::float(out, value),
            Self::Double(value) => writer::float(out, value),
        }
    }

    pub fn to_f64(self) -> f64 {
        match self {
            Self::Integer(value) => value.into(),
            Self::Bigint(value) => value as f64,
            Self::Decimal { unscaled, scale } => decimal_to_double(unscaled, scale),
            Self::Real(value) => value.into(),
            Self::Double(value) => value,
        }
    }

    /// `None` if either is NaN.
    pub fn compare(self, other: Self) -> Option<Ordering> {
        match self.pair(other) {
            Pair::Exact { left, right } => Some(rescale(left, MAX_DIGITS).cmp(&rescale(right, MAX_DIGITS))),
            Pair::Real(left, right) => left.partial_cmp(&right),
            Pair::Double(left, right) => left.partial_cmp(&right),
        }
    }

    /// `None` on overflow, or if an exact number is divided by zero.
    pub fn apply(self, operator: Arithmetic, other: Self) -> Option<Self> {
        let approximate = |left: f64, right: f64| match operator {
            Arithmetic::Add => left + right,
            Arithmetic::Subtract => left - right,
            Arithmetic::Multiply => left * right,
            Arithmetic::Divide => left / right,
            Arithmetic::Modulus => left % right,
        };
        let (left, right) = match self.pair(other) {
            Pair::Real(left, right) => return Some(Self::Real(approximate(left.into(), right.into()) as f32)),
            Pair::Double(left, right) => return Some(Self::Double(approximate(left, right))),
            Pair::Exact { left, right } => (left, right),
        };
        let widest = [self, other].into_iter().max_by_key(|number| match number {
            Self::Integer(_) => 0,
            Self::Bigint(_) => 1,
            _ => 2,
        })?;
        let scale = left.1.max(right.1);
        let (aligned_left, aligned_right) = (rescale(left, scale), rescale(right, scale));
        let (unscaled, scale) = match operator {
            Arithmetic::Add => (aligned_left + aligned_right, scale),
            Arithmetic::Subtract => (aligned_left - aligned_right, scale),
            Arithmetic::Multiply => (i256::from_i128(left.0) * i256::from_i128(right.0), left.1 + right.1),
            Arithmetic::Modulus => (aligned_left.checked_rem(aligned_right)?, scale),
            Arithmetic::Divide if matches!(widest, Self::Decimal { .. }) => {
                (divide_rounding(aligned_left.checked_mul(power_of_ten(scale))?, aligned_right)?, scale)
            }
            Arithmetic::Divide => (aligned_left.checked_div(aligned_right)?, scale),
        };
        widest.with_exact(unscaled.to_i128()?, scale)
    }

    pub fn negate(self) -> Option<Self> {
        self.map(|value| -value, |unscaled, scale| (-unscaled, scale))
    }

    pub fn abs(self) -> Option<Self> {
        self.map(f64::abs, |unscaled, scale| (unscaled.abs(), scale))
    }

    pub fn floor(self) -> Option<Self> {
        self.map(f64::floor, |unscaled, scale| (unscaled.div_euclid(10i128.pow(scale.into())), 0))
    }

    pub fn ceiling(self) -> Option<Self> {
        self.map(f64::ceil, |unscaled, scale| (-(-unscaled).div_euclid(10i128.pow(scale.into())), 0))
    }

    fn map(self, approximate: fn(f64) -> f64, exact: fn(i128, u8) -> (i128, u8)) -> Option<Self> {
        match self {
            Self::Real(value) => Some(Self::Real(approximate(value.into()) as f32)),
            Self::Double(value) => Some(Self::Double(approximate(value))),
            _ => self.exact().map(|(unscaled, scale)| exact(unscaled, scale)).and_then(|(u, s)| self.with_exact(u, s)),
        }
    }

    /// The digits and the scale.
    pub fn exact(self) -> Option<(i128, u8)> {
        match self {
            Self::Integer(value) => Some((value.into(), 0)),
            Self::Bigint(value) => Some((value.into(), 0)),
            Self::Decimal { unscaled, scale } => Some((unscaled, scale)),
            Self::Real(_) | Self::Double(_) => None,
        }
    }

    /// Another exact value of this number's type, if it fits.
    fn with_exact(self, unscaled: i128, scale: u8) -> Option<Self> {
        match self {
            Self::Integer(_) => unscaled.try_into().ok().map(Self::Integer),
            Self::Bigint(_) => unscaled.try_into().ok().map(Self::Bigint),
            _ => Self::decimal(unscaled, scale),
        }
    }

    fn pair(self, other: Self) -> Pair {
        match (self.exact(), other.exact(), self, other) {
            (Some(left), Some(right), ..) => Pair::Exact { left, right },
            (.., Self::Double(_), _) | (.., Self::Double(_)) => Pair::Double(self.to_f64(), other.to_f64()),
            _ => Pair::Real(self.to_f64() as f32, other.to_f64() as f32),
        }
    }
}

fn power_of_ten(exponent: u8) -> i256 {
    i256::from_i128(10i128.pow(exponent.into()))
}

fn rescale((unscaled, scale): (i128, u8), wider: u8) -> i256 {
    i256::from_i128(unscaled) * power_of_ten(wider - scale)
}

/// Halves go away from zero.
fn divide_rounding(dividend: i256, divisor: i256) -> Option<i256> {
    let (quotient, remainder) = (dividend.checked_div(divisor)?, dividend.checked_rem(divisor)?.wrapping_abs());
    let rounds_up = remainder >= divisor.wrapping_abs() - remainder;
    Some(if rounds_up { quotient + dividend.signum() * divisor.signum() } else { quotient })
}
