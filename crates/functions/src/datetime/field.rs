//! The fields of a local time, such as its month or its hour, and how each is read and set.

use super::calendar::{self, Civil, DAY, HOUR, MAX_YEAR, MINUTE, SECOND, WEEK};
use super::unit::Unit;

/// From the most significant to the least, which is the order in which a parser sets them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Field {
    /// 0 before the year 1, and 1 from then on.
    Era,
    Century,
    Year,
    YearOfEra,
    YearOfWeek,
    Quarter,
    Month,
    Week,
    DayOfYear,
    Day,
    DayOfWeek,
    /// 0 before noon, and 1 from then on.
    HalfDay,
    Hour,
    /// From 1 to 24.
    ClockHour,
    HourOfHalfDay,
    /// From 1 to 12.
    ClockHourOfHalfDay,
    Minute,
    Second,
    Millisecond,
}

impl Field {
    /// The first field that is as significant as this one. A parser sets such fields in the order of the text.
    pub fn significance(self) -> Self {
        match self {
            Self::YearOfEra | Self::YearOfWeek => Self::Year,
            Self::ClockHour => Self::Hour,
            Self::ClockHourOfHalfDay => Self::HourOfHalfDay,
            _ => self,
        }
    }

    /// Whether it is the same all day.
    pub fn is_of_date(self) -> bool {
        self < Self::HalfDay
    }

    #[inline(always)]
    pub fn of(self, local_ms: i64) -> i64 {
        self.of_day(local_ms.div_euclid(DAY), local_ms.rem_euclid(DAY))
    }

    #[inline(always)]
    pub fn of_day(self, days: i64, time_ms: i64) -> i64 {
        match self {
            Self::Era => i64::from(Civil::from_days(days).year > 0),
            Self::Century => Civil::from_days(days).year.abs() / 100,
            Self::Year => Civil::from_days(days).year,
            Self::YearOfEra => match Civil::from_days(days).year {
                year @ ..=0 => 1 - year,
                year => year,
            },
            Self::YearOfWeek => calendar::iso_week(days).0,
            Self::Quarter => (Civil::from_days(days).month + 2) / 3,
            Self::Month => Civil::from_days(days).month,
            Self::Week => calendar::iso_week(days).1,
            Self::DayOfYear => calendar::day_of_year(days),
            Self::Day => Civil::from_days(days).day,
            Self::DayOfWeek => calendar::day_of_week(days),
            Self::HalfDay => time_ms / (12 * HOUR),
            Self::Hour => time_ms / HOUR,
            Self::ClockHour => (time_ms / HOUR + 23) % 24 + 1,
            Self::HourOfHalfDay => time_ms / HOUR % 12,
            Self::ClockHourOfHalfDay => (time_ms / HOUR + 11) % 12 + 1,
            Self::Minute => time_ms / MINUTE % 60,
            Self::Second => time_ms / SECOND % 60,
            Self::Millisecond => time_ms % SECOND,
        }
    }

    /// The same time with another value in this field, unless the field cannot have that value there.
    pub fn set(self, local_ms: i64, value: i64) -> Option<i64> {
        if value.abs() > MAX_YEAR {
            return None;
        }
        let change = value - self.of(local_ms);
        let in_year = |year: i64| calendar::add_months(local_ms, (year - Self::Year.of(local_ms)) * 12);
        let in_era = |era: i64, year: i64| in_year(if era == 0 { 1 - year } else { year });
        let moved = match self {
            _ if change == 0 => local_ms,
            Self::Era => in_year(Self::Year.of(local_ms).abs().max(1) * (2 * value - 1))?,
            Self::YearOfEra => in_era(Self::Era.of(local_ms), value)?,
            Self::Century => {
                calendar::add_months(local_ms, change * if Self::Year.of(local_ms) < 0 { -1200 } else { 1200 })?
            }
            Self::Year => in_year(value)?,
            Self::YearOfWeek => {
                let start = calendar::first_of_week_year(value) * DAY;
                let into_year = local_ms - self.floor(local_ms);
                let fits = start + into_year < calendar::first_of_week_year(value + 1) * DAY;
                start + into_year - if fits { 0 } else { WEEK }
            }
            Self::Quarter => calendar::add_months(local_ms, change * 3)?,
            Self::Month => calendar::add_months(local_ms, change)?,
            Self::Week => local_ms + change * WEEK,
            Self::DayOfYear | Self::Day | Self::DayOfWeek => local_ms + change * DAY,
            Self::HalfDay => local_ms + change * 12 * HOUR,
            Self::Hour | Self::HourOfHalfDay => local_ms + change * HOUR,
            Self::ClockHour => local_ms + (value % 24 - Self::Hour.of(local_ms)) * HOUR,
            Self::ClockHourOfHalfDay => local_ms + (value % 12 - Self::HourOfHalfDay.of(local_ms)) * HOUR,
            Self::Minute => local_ms + change * MINUTE,
            Self::Second => local_ms + change * SECOND,
            Self::Millisecond => local_ms + change,
        };
        // A value out of range has spilled into the next field.
        (self.of(moved) == value).then_some(moved)
    }

    /// The first time at which this field and all before it have the values that they have now.
    pub fn floor(self, local_ms: i64) -> i64 {
        let unit = match self {
            // The earlier era has no first year. Any negative one gives its sign to the fields that follow.
            Self::Era => return calendar::first_of_year(2 * self.of(local_ms) - 1) * DAY,
            Self::Century => return calendar::first_of_year(Self::Year.of(local_ms) / 100 * 100) * DAY,
            Self::YearOfWeek => return calendar::first_of_week_year(self.of(local_ms)) * DAY,
            Self::HalfDay => return local_ms - local_ms.rem_euclid(12 * HOUR),
            Self::Year | Self::YearOfEra => Unit::Year,
            Self::Quarter => Unit::Quarter,
            Self::Month => Unit::Month,
            Self::Week => Unit::Week,
            Self::DayOfYear | Self::Day | Self::DayOfWeek => Unit::Day,
            Self::Hour | Self::ClockHour | Self::HourOfHalfDay | Self::ClockHourOfHalfDay => Unit::Hour,
            Self::Minute => Unit::Minute,
            Self::Second => Unit::Second,
            Self::Millisecond => Unit::Millisecond,
        };
        unit.floor(local_ms)
    }
}
