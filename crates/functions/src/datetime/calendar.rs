//! The proleptic Gregorian calendar, on days and milliseconds since 1970.
//!
//! Libraries stop at the year 9,999 or 262,000, and SQL's dates reach 5,881,580; so the arithmetic is our own.

pub const SECOND: i64 = 1000;
pub const MINUTE: i64 = 60 * SECOND;
pub const HOUR: i64 = 60 * MINUTE;
pub const DAY: i64 = 24 * HOUR;
pub const WEEK: i64 = 7 * DAY;
pub const DAYS_IN_400_YEARS: i64 = 146_097;
/// No type holds a year beyond this, and the milliseconds of a year within it fit 64 bits with room to spare.
pub const MAX_YEAR: i64 = 100_000_000;
/// From 1 March of the year 0 to 1970. Years that start in March end with their leap day.
const DAYS_BEFORE_EPOCH: i64 = 719_468;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Civil {
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

impl Civil {
    /// The date, if the calendar has it.
    pub fn new(year: i64, month: i64, day: i64) -> Option<Self> {
        let exists = (-MAX_YEAR..=MAX_YEAR).contains(&year)
            && (1..=12).contains(&month)
            && (1..=days_in_month(year, month)).contains(&day);
        exists.then_some(Self { year, month, day })
    }

    /// For any day that 64 bits of milliseconds can hold. It uses Neri and Schneider's affine forms, which divide little.
    #[inline]
    pub fn from_days(days: i64) -> Self {
        // Counting from so many times 400 years earlier keeps every number positive.
        const ERAS: i64 = 1 << 30;
        let quarter_days = 4 * (days + DAYS_BEFORE_EPOCH + ERAS * DAYS_IN_400_YEARS) as u64 + 3;
        let century = (quarter_days / DAYS_IN_400_YEARS as u64) as i64;
        let quarter_days = (quarter_days % DAYS_IN_400_YEARS as u64) as u32 | 3;
        let (year_of_century, days_since_march) = (quarter_days / 1461, quarter_days % 1461 / 4);
        // The high half is the month, from 3 to 14, and the low half counts days in steps of 2,141.
        let (month_and_day, is_next_year) = (2141 * days_since_march + 197_913, days_since_march >= 306);
        Self {
            year: century * 100 + i64::from(year_of_century) + i64::from(is_next_year) - ERAS * 400,
            month: i64::from(month_and_day >> 16) - if is_next_year { 12 } else { 0 },
            day: ((month_and_day & 0xffff) / 2141 + 1).into(),
        }
    }

    #[inline]
    pub fn from_millis(millis: i64) -> Self {
        Self::from_days(millis.div_euclid(DAY))
    }

    #[inline]
    pub fn days(self) -> i64 {
        let year = self.year - i64::from(self.month <= 2);
        let (era, year_of_era) = (year.div_euclid(400), year.rem_euclid(400));
        let day_of_year = (153 * ((self.month + 9) % 12) + 2) / 5 + self.day - 1;
        era * DAYS_IN_400_YEARS + year_of_era * 365 + year_of_era / 4 - year_of_era / 100 + day_of_year
            - DAYS_BEFORE_EPOCH
    }

    pub fn last_of_month(self) -> Self {
        Self { day: days_in_month(self.year, self.month), ..self }
    }
}

pub fn is_leap(year: i64) -> bool {
    year % 4 == 0 && (year % 100 != 0 || year % 400 == 0)
}

pub fn days_in_month(year: i64, month: i64) -> i64 {
    match month {
        2 => 28 + i64::from(is_leap(year)),
        4 | 6 | 9 | 11 => 30,
        _ => 31,
    }
}

pub fn first_of_year(year: i64) -> i64 {
    Civil { year, month: 1, day: 1 }.days()
}

/// From 1 for Monday to 7 for Sunday.
#[inline]
pub fn day_of_week(days: i64) -> i64 {
    (days + 3).rem_euclid(7) + 1
}

pub fn day_of_year(days: i64) -> i64 {
    days - first_of_year(Civil::from_days(days).year) + 1
}

/// The year and number of a day's ISO week. A week belongs to the year of its Thursday.
pub fn iso_week(days: i64) -> (i64, i64) {
    let thursday = days + 4 - day_of_week(days);
    let year = Civil::from_days(thursday).year;
    (year, (thursday - first_of_year(year)) / 7 + 1)
}

/// The Monday of a year's first ISO week, which is the week of 4 January.
pub fn first_of_week_year(year: i64) -> i64 {
    let fourth = first_of_year(year) + 3;
    fourth + 1 - day_of_week(fourth)
}

/// A day that the month reached does not have becomes its last.
pub fn add_months(millis: i64, months: i64) -> Option<i64> {
    let date = Civil::from_millis(millis);
    let total = (date.year * 12 + date.month - 1).checked_add(months)?;
    let (year, month) = (total.div_euclid(12), total.rem_euclid(12) + 1);
    Some(Civil::new(year, month, date.day.min(days_in_month(year, month)))?.days() * DAY + millis.rem_euclid(DAY))
}

/// The whole months from one time to another. From 31 January to 28 February is one.
pub fn months_between(from_ms: i64, to_ms: i64) -> i64 {
    if to_ms < from_ms {
        return -months_between(to_ms, from_ms);
    }
    let (from, to) = (Civil::from_millis(from_ms), Civil::from_millis(to_ms));
    let from_day = if to == to.last_of_month() { from.day.min(to.day) } else { from.day };
    let unfinished = (to.day, to_ms.rem_euclid(DAY)) < (from_day, from_ms.rem_euclid(DAY));
    (to.year - from.year) * 12 + to.month - from.month - i64::from(unfinished)
}

#[cfg(test)]
mod tests {
    use chrono::{Datelike, NaiveDate};

    use super::*;

    #[test]
    fn the_remotest_days_come_back_from_their_dates() {
        for days in [i64::MIN / DAY, i64::MAX / DAY].into_iter().flat_map(|end| end - 800..end + 800) {
            let Civil { year, month, day } = Civil::from_days(days);
            assert!((1..=12).contains(&month) && (1..=days_in_month(year, month)).contains(&day));
            assert_eq!(Civil { year, month, day }.days(), days);
        }
    }

    #[test]
    fn the_calendar_agrees_with_chrono() {
        for days in (-800_000..800_000).step_by(3) {
            let theirs = NaiveDate::from_epoch_days(days as i32).unwrap();
            let ours = Civil::from_days(days);
            assert_eq!(Civil::new(theirs.year().into(), theirs.month().into(), theirs.day().into()), Some(ours));
            assert_eq!(ours.days(), days);
            assert_eq!(iso_week(days), (theirs.iso_week().year().into(), theirs.iso_week().week().into()));
            assert_eq!(day_of_week(days), i64::from(theirs.weekday().number_from_monday()));
        }
    }
}
