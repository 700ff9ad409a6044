//! From the text of one value to the value.

pub mod exact;
pub mod hive;

use arrow::datatypes::{DataType, Date32Type};
use chrono::NaiveDate;

pub const SECONDS_IN_DAY: i64 = 86_400;

/// As SQL calls the type, with its article.
pub fn a_value_of(data_type: &DataType) -> &'static str {
    use DataType::*;
    match data_type {
        Boolean => "a boolean",
        Int8 => "a tinyint",
        Int16 => "a smallint",
        Int32 => "an integer",
        Int64 => "a bigint",
        Float32 => "a real",
        Float64 => "a double",
        Decimal128(..) => "a decimal of that size",
        Date32 => "a date",
        Timestamp(_, None) => "a timestamp",
        Timestamp(_, Some(_)) => "a timestamp with time zone",
        List(_) => "an array",
        Map(..) => "a map",
        Struct(_) => "a row",
        BinaryView => "a varbinary",
        _ => "a varchar",
    }
}

/// The rest of a text that is being parsed.
struct Cursor<'a>(&'a [u8]);

impl<'a> Cursor<'a> {
    fn eat(&mut self, any_of: &[u8]) -> Option<u8> {
        let (first, rest) = self.0.split_first().filter(|(first, _)| any_of.contains(first))?;
        self.0 = rest;
        Some(*first)
    }

    fn digits(&mut self) -> &'a [u8] {
        let digits;
        (digits, self.0) = self.0.split_at(self.0.iter().take_while(|byte| byte.is_ascii_digit()).count());
        digits
    }

    /// A number that has one of these counts of digits, and at most 18.
    fn number(&mut self, widths: std::ops::RangeInclusive<usize>) -> Option<i64> {
        let digits = self.digits();
        widths.contains(&digits.len()).then(|| number_of(digits))
    }

    /// A fraction of a second in nanoseconds, if a point follows.
    fn nanoseconds(&mut self) -> Option<i64> {
        let digits = if self.eat(b".").is_some() { self.digits() } else { &[] };
        Some(10_i64.pow(9_usize.checked_sub(digits.len())? as u32) * number_of(digits))
    }

    /// `Z`, `+01`, `+0100` or `+01:00`, in seconds.
    fn zone(&mut self) -> Option<i64> {
        let sign = match self.eat(b"Zz+-")? {
            b'+' => 1,
            b'-' => -1,
            _ => return Some(0),
        };
        let (hours, minutes) = match self.digits() {
            both @ [_, _, _, _] => (number_of(&both[..2]), number_of(&both[2..])),
            hours @ [_, _] => (number_of(hours), if self.eat(b":").is_some() { self.number(2..=2)? } else { 0 }),
            _ => return None,
        };
        (hours <= 18 && minutes < 60).then_some(sign * (hours * 3600 + minutes * 60))
    }

    fn end<T>(&self, value: T) -> Option<T> {
        self.0.is_empty().then_some(value)
    }
}

fn number_of(digits: &[u8]) -> i64 {
    digits.iter().fold(0, |number, digit| 10 * number + i64::from(digit - b'0'))
}

fn days_since_1970(year: i64, month: i64, day: i64) -> Option<i64> {
    let date = NaiveDate::from_ymd_opt(year.try_into().ok()?, month as u32, day as u32)?;
    Some(Date32Type::from_naive_date(date).into())
}

/// A number such as `-12.50e3`, taken apart.
struct Numeral<'a> {
    sign: Option<u8>,
    whole: &'a [u8],
    /// Present if there is a point.
    fraction: Option<&'a [u8]>,
    /// With whether it has a sign.
    exponent: Option<(i64, bool)>,
}

impl<'a> Numeral<'a> {
    #[inline]
    fn parse(text: &'a str) -> Option<Self> {
        let mut rest = Cursor(text.as_bytes());
        let (sign, whole, fraction) = (rest.eat(b"+-"), rest.digits(), rest.eat(b".").map(|_| rest.digits()));
        let exponent = match rest.eat(b"eE").map(|_| rest.eat(b"+-")) {
            Some(sign) => Some((rest.number(1..=9)? * if sign == Some(b'-') { -1 } else { 1 }, sign.is_some())),
            None => None,
        };
        rest.end(Self { sign, whole, fraction, exponent }).filter(|it| it.count() > 0)
    }

    fn count(&self) -> usize {
        self.whole.len() + self.fraction.map_or(0, <[u8]>::len)
    }

    fn digits(&self) -> impl DoubleEndedIterator<Item = u8> + Clone {
        self.whole.iter().chain(self.fraction.unwrap_or_default()).map(|digit| digit - b'0')
    }

    /// Its digits without the zeros at either end.
    fn significant_digits(&self) -> impl Iterator<Item = u8> {
        let trailing = self.digits().rev().take_while(|digit| *digit == 0).count();
        self.digits().take(self.count() - trailing).skip_while(|digit| *digit == 0)
    }

    /// How many of its digits follow the point, once the exponent has moved that.
    fn scale(&self) -> i64 {
        (self.count() - self.whole.len()) as i64 - self.exponent.map_or(0, |(exponent, _)| exponent)
    }

    /// Its value in units of the last of `scale` decimal places. A half is rounded away from zero, or else all is cut off.
    fn unscaled(&self, scale: i8, rounds: bool) -> Option<i128> {
        let kept = self.count() as i64 + i64::from(scale) - self.scale();
        let mut digits = self.digits();
        let append = |number: i128, digit| number.checked_mul(10)?.checked_add(i128::from(digit));
        let mut number = digits.by_ref().take(kept.max(0) as usize).try_fold(0, append)?;
        if number != 0 && kept > self.count() as i64 {
            number = number.checked_mul(10_i128.checked_pow((kept - self.count() as i64) as u32)?)?;
        }
        let rounded = number.checked_add(i128::from(rounds && kept >= 0 && digits.next() >= Some(5)))?;
        Some(if self.sign == Some(b'-') { -rounded } else { rounded })
    }
}
