//! Dates, times and intervals as the text that a cast to `varchar` gives and clients see.

use std::fmt::Write;

use super::calendar::{Civil, DAY, HOUR, MINUTE, SECOND};
use super::moment::{Moment, NANOS_PER_MILLI};
use crate::types::offset_text;

/// Appends a number with at least `width` digits.
#[inline(always)]
pub fn number(out: &mut String, value: i64, width: usize) {
    match (value, width) {
        (0..100, 2) => two_digits(out, value as u8),
        (0..10_000, 4) => {
            two_digits(out, (value / 100) as u8);
            two_digits(out, (value % 100) as u8);
        }
        _ => any_number(out, value, width),
    }
}

#[inline(always)]
fn two_digits(out: &mut String, value: u8) {
    out.push(char::from(b'0' + value / 10));
    out.push(char::from(b'0' + value % 10));
}

fn any_number(out: &mut String, value: i64, width: usize) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(value.unsigned_abs());
    if value < 0 {
        out.push('-');
    }
    out.extend(std::iter::repeat_n('0', width.saturating_sub(digits.len())));
    out.push_str(digits);
}

pub fn date(out: &mut String, days: i64) {
    let date = Civil::from_days(days);
    number(out, date.year, 4);
    out.push('-');
    number(out, date.month, 2);
    out.push('-');
    number(out, date.day, 2);
}

/// As ISO 8601 has it: a year of five digits or more has a sign.
pub fn signed_date(out: &mut String, days: i64) {
    const YEAR_10000: i64 = 2_932_897;
    if days >= YEAR_10000 {
        out.push('+');
    }
    date(out, days);
}

pub fn time(out: &mut String, nanos_of_day: i64, precision: u8) {
    let millis = nanos_of_day / NANOS_PER_MILLI;
    number(out, millis / HOUR, 2);
    out.push(':');
    number(out, millis % HOUR / MINUTE, 2);
    out.push(':');
    number(out, millis % MINUTE / SECOND, 2);
    if precision > 0 {
        out.push('.');
        let fraction = nanos_of_day % (SECOND * NANOS_PER_MILLI);
        number(out, fraction / 10_i64.pow(9 - u32::from(precision)), precision.into());
    }
}

pub fn time_with_offset(out: &mut String, moment: Moment, precision: u8) {
    time(out, moment.nanos_of_day(), precision);
    out.push_str(&offset_text(moment.offset() / MINUTE));
}

/// The local date and time, with `separator` between them.
pub fn timestamp(out: &mut String, moment: Moment, precision: u8, separator: char) {
    let local = moment.without_zone();
    signed_date(out, local.days());
    out.push(separator);
    time(out, local.nanos_of_day(), precision);
}

pub fn timestamp_with_zone(out: &mut String, moment: Moment, precision: u8) {
    timestamp(out, moment, precision, ' ');
    out.push(' ');
    out.push_str(moment.zone.name());
}

pub fn months(out: &mut String, months: i32) {
    let size = months.unsigned_abs();
    let _ = write!(out, "{}{}-{}", if months < 0 { "-" } else { "" }, size / 12, size % 12);
}

pub fn duration(out: &mut String, millis: i64) {
    let size = millis.unsigned_abs();
    let _ = write!(out, "{}{} ", if millis < 0 { "-" } else { "" }, size / DAY as u64);
    time(out, (size % DAY as u64) as i64 * NANOS_PER_MILLI, 3);
}
