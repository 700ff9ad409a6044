//! Reads dates and times as SQL writes them, in literals and in casts from text.

use super::calendar::{Civil, DAY, HOUR, MINUTE, SECOND, day_of_week};
use super::moment::{Moment, NANOS_PER_MILLI};
use crate::text::is_space;
use crate::{Type, Zone};

/// Zones that Java has kept, and the database has not.
#[rustfmt::skip]
const SYSTEM_V: [&str; 13] = [
    "SystemV/AST4", "SystemV/AST4ADT", "SystemV/CST6", "SystemV/CST6CDT", "SystemV/EST5", "SystemV/EST5EDT",
    "SystemV/HST10", "SystemV/MST7", "SystemV/MST7MDT", "SystemV/PST8", "SystemV/PST8PDT", "SystemV/YST9",
    "SystemV/YST9YDT",
];

/// What a text says: a time on the clocks, and perhaps whose clocks.
#[derive(Clone, Copy)]
pub struct Written {
    pub local: Moment,
    /// How many digits the fraction of a second has. Those after the ninth have been rounded or cut.
    pub digits: usize,
    pub zone: Option<Zone>,
}

impl Written {
    /// The instant, in the zone written or else in `session`. A time that the clocks skip moves forward.
    pub fn instant(self, session: Zone) -> Moment {
        let zone = self.zone.unwrap_or(session);
        Moment { millis: zone.instant(self.local.millis), nanos: self.local.nanos, zone }
    }
}

/// The part of a text that is still to be read.
pub struct Cursor<'a>(pub &'a str);

impl<'a> Cursor<'a> {
    #[inline(always)]
    pub fn eat(&mut self, symbol: char) -> bool {
        self.0.strip_prefix(symbol).map(|rest| self.0 = rest).is_some()
    }

    #[inline(always)]
    pub fn expect(&mut self, symbol: char) -> Option<()> {
        self.eat(symbol).then_some(())
    }

    /// Up to `most` digits, perhaps none.
    pub fn digits(&mut self, most: usize) -> &'a str {
        let (digits, rest) = self.0.split_at(self.0.bytes().take(most).take_while(u8::is_ascii_digit).count());
        self.0 = rest;
        digits
    }

    #[inline(always)]
    pub fn number(&mut self, most: usize) -> Option<i64> {
        let (mut value, mut length) = (0_i64, 0);
        while let Some(digit @ b'0'..=b'9') = self.0.as_bytes().get(length).filter(|_| length < most) {
            (value, length) = (value.checked_mul(10)?.checked_add((digit - b'0').into())?, length + 1);
        }
        self.0 = &self.0[length..];
        (length > 0).then_some(value)
    }

    #[inline(always)]
    pub fn sign(&mut self) -> i64 {
        if self.eat('-') {
            return -1;
        }
        self.eat('+');
        1
    }

    fn date(&mut self) -> Option<i64> {
        let year = self.sign() * self.number(9)?;
        self.expect('-')?;
        let month = self.number(2)?;
        self.expect('-')?;
        Some(Civil::new(year, month, self.number(2)?)?.days())
    }

    /// `10:30`, `10:30:15` or `10:30:15.123`, rounded to `precision` digits.
    fn time(&mut self, precision: u8) -> Option<(Moment, usize)> {
        let hour = self.number(2).filter(|hour| *hour < 24)?;
        self.expect(':')?;
        let minute = self.number(2).filter(|minute| *minute < 60)?;
        let (mut second, mut fraction) = (0, "");
        if self.eat(':') {
            second = self.number(2).filter(|second| *second < 60)?;
            if self.eat('.') {
                fraction = Some(self.digits(usize::MAX)).filter(|digits| !digits.is_empty())?;
            }
        }
        let kept = usize::from(precision);
        let rounds_up = fraction.as_bytes().get(kept).is_some_and(|digit| *digit >= b'5');
        let nanos = (scaled(fraction, kept) + i64::from(rounds_up)) * 10_i64.pow(9 - u32::from(precision));
        let millis = hour * HOUR + minute * MINUTE + second * SECOND + nanos / NANOS_PER_MILLI;
        Some((Moment { millis, nanos: (nanos % NANOS_PER_MILLI) as i32, zone: Zone::UTC }, fraction.len()))
    }
}

/// What `\s` matches in a regular expression.
pub fn is_ascii_space(symbol: char) -> bool {
    matches!(symbol, ' ' | '\t'..='\r')
}

/// The first `places` digits of a fraction, as a whole number.
pub fn scaled(fraction: &str, places: usize) -> i64 {
    let digits = fraction.bytes().chain(std::iter::repeat(b'0')).take(places);
    digits.fold(0, |value, digit| value * 10 + i64::from(digit - b'0'))
}

/// `2024-01-31`, as days since 1970.
pub fn date(text: &str) -> Option<i64> {
    let mut cursor = Cursor(text.trim_matches(is_space));
    cursor.date().filter(|_| cursor.0.is_empty())
}

/// `10:30:15.123`, perhaps with an offset.
pub fn time(text: &str, precision: u8) -> Option<Written> {
    let mut cursor = Cursor(text.trim_matches(is_space));
    let (local, digits) = cursor.time(precision)?;
    let zone = match cursor.0.trim_start_matches(is_ascii_space) {
        "" => None,
        name => Some(Zone::parse(name).filter(|zone| zone.fixed_minutes().is_some())?),
    };
    Some(Written { local, digits, zone })
}

/// `2024-01-31 10:30:15.123 Europe/Paris`, where only the date is needed. A `T` may stand before the time.
pub fn timestamp(text: &str, precision: u8) -> Option<Written> {
    match timestamp_and_rest(text, precision)? {
        (written, "") => Some(written),
        (written, name) => Some(Written { zone: Some(Zone::parse(name)?), ..written }),
    }
}

/// The same for a cast that drops the zone, which may then be one that only Java knows.
pub fn local_timestamp(text: &str, precision: u8) -> Option<Moment> {
    if let Some(written) = timestamp(text, precision) {
        return Some(written.instant(Zone::UTC));
    }
    let (Written { local, .. }, name) = timestamp_and_rest(text, precision)?;
    match SYSTEM_V.contains(&name) {
        true if name.ends_with("DT") && is_skipped_in_system_v(local) => local.plus_millis(HOUR),
        is_known => (is_known || Zone::is_javas(name)).then_some(local),
    }
}

fn is_skipped_in_system_v(local: Moment) -> bool {
    let Civil { year, month, day } = Civil::from_days(local.days());
    let is_the_day = match year {
        ..1900 => false,
        1974 => (month, day) == (1, 6),
        1975 => (month, day) == (2, 23),
        _ => month == 4 && day >= 24 && day_of_week(local.days()) == 7,
    };
    is_the_day && local.millis.rem_euclid(DAY) / HOUR == 2
}

fn timestamp_and_rest(text: &str, precision: u8) -> Option<(Written, &str)> {
    let mut cursor = Cursor(text.trim_matches(is_space));
    let midnight = cursor.date()? * DAY;
    if !(cursor.0.is_empty() || cursor.eat(' ') || cursor.eat('T')) {
        return None;
    }
    let has_time = cursor.0.starts_with(|c: char| c.is_ascii_digit());
    let (time, digits) = if has_time { cursor.time(precision)? } else { (Moment::default(), 0) };
    let written = Written { local: time.plus_millis(midnight)?, digits, zone: None };
    Some((written, cursor.0.trim_start_matches(is_ascii_space)))
}

/// Whether a text that can be read as `ty` is so without any of our extensions: a `T`, a time after a date, an offset
/// after a time that has no use for it, a year of fewer than four digits, a zone that Trino lacks or spells
/// otherwise.
pub fn is_standard(text: &str, ty: &Type) -> bool {
    let mut cursor = Cursor(text.trim_matches(is_space));
    match ty {
        Type::Date => date(text).is_some(),
        Type::Time(_) => {
            text.trim_end_matches(is_ascii_space).bytes().all(|byte| byte.is_ascii_digit() || b":.".contains(&byte))
        }
        Type::Timestamp(_) | Type::TimestampTz { .. } => {
            let year_digits = Cursor(cursor.0.trim_start_matches(['+', '-'])).digits(4).len();
            let has_date = year_digits == 4 && cursor.date().is_some() && !cursor.eat('T');
            let zone =
                cursor.0.trim_start_matches(|c: char| is_ascii_space(c) || c.is_ascii_digit() || ":.".contains(c));
            let is_taken = || match ty {
                Type::Timestamp(_) => Zone::is_javas(zone) || SYSTEM_V.contains(&zone),
                _ => Zone::is_trinos_in_timestamp(zone),
            };
            has_date && (zone.is_empty() || is_taken())
        }
        Type::TimeTz(_) => {
            cursor.time(0).is_some()
                && matches!(
                    cursor.0.trim_start_matches(is_ascii_space).as_bytes(),
                    [] | [b'+' | b'-', _, _, b':', _, _]
                )
        }
        _ => true,
    }
}
