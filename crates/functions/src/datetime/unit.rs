//! The units that times are truncated to, moved by and measured in.

use std::fmt;

use super::calendar::{self, Civil, DAY, HOUR, MINUTE, SECOND, WEEK};
use super::moment::Moment;
use crate::Zone;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Unit {
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
}

/// How long a unit is.
pub(super) enum Length {
    Millis(i64),
    Months(i64),
}

const NAMES: [(&str, Unit); 9] = [
    ("millisecond", Unit::Millisecond),
    ("second", Unit::Second),
    ("minute", Unit::Minute),
    ("hour", Unit::Hour),
    ("day", Unit::Day),
    ("week", Unit::Week),
    ("month", Unit::Month),
    ("quarter", Unit::Quarter),
    ("year", Unit::Year),
];

impl Unit {
    /// In any capitals, and in the singular or the plural.
    pub fn parse(name: &str) -> Option<Self> {
        let singular = name.strip_suffix(['s', 'S']).unwrap_or(name);
        NAMES.iter().find(|(known, _)| known.eq_ignore_ascii_case(singular)).map(|(_, unit)| *unit)
    }

    #[inline(always)]
    pub(super) fn length(self) -> Length {
        match self {
            Self::Millisecond => Length::Millis(1),
            Self::Second => Length::Millis(SECOND),
            Self::Minute => Length::Millis(MINUTE),
            Self::Hour => Length::Millis(HOUR),
            Self::Day => Length::Millis(DAY),
            Self::Week => Length::Millis(WEEK),
            Self::Month => Length::Months(1),
            Self::Quarter => Length::Months(3),
            Self::Year => Length::Months(12),
        }
    }

    /// Hours and less measure time that passes. Days and more follow the clocks on the wall, which may be reset.
    pub(super) fn follows_clocks(self) -> bool {
        self >= Self::Day
    }

    /// The start of the unit that holds a local time.
    #[inline(always)]
    pub(super) fn floor(self, local_ms: i64) -> i64 {
        match self {
            Self::Millisecond => local_ms,
            Self::Second => local_ms - local_ms.rem_euclid(SECOND),
            Self::Minute => local_ms - local_ms.rem_euclid(MINUTE),
            Self::Hour => local_ms - local_ms.rem_euclid(HOUR),
            Self::Day => local_ms - local_ms.rem_euclid(DAY),
            Self::Week => local_ms - (local_ms + 3 * DAY).rem_euclid(WEEK),
            Self::Month => Civil { day: 1, ..Civil::from_millis(local_ms) }.days() * DAY,
            Self::Quarter => {
                let date = Civil::from_millis(local_ms);
                Civil { month: (date.month - 1) / 3 * 3 + 1, day: 1, ..date }.days() * DAY
            }
            Self::Year => calendar::first_of_year(Civil::from_millis(local_ms).year) * DAY,
        }
    }

    /// For a unit of a day or more: the start of the one that holds a local day.
    pub(super) fn start_around(self, day: i64, zone: Zone) -> Option<Moment> {
        let local = Some(self.floor(day * DAY)).filter(|local| Moment::RANGE.contains(local))?;
        Some(Moment { millis: zone.instant(local), nanos: 0, zone })
    }

    /// A day starts when its midnight first occurs. An hour that the clocks repeat is two hours, each with its own start.
    #[inline(always)]
    pub(super) fn truncate(self, moment: Moment) -> Option<Moment> {
        if self.follows_clocks() {
            return self.start_around(moment.days(), moment.zone);
        }
        let (zone, offset) = (moment.zone, moment.offset());
        let local = Some(self.floor(moment.millis + offset)).filter(|local| Moment::RANGE.contains(local))?;
        Some(Moment { millis: zone.instant_preferring(local, offset), nanos: 0, zone })
    }

    #[inline(always)]
    pub(super) fn add(self, moment: Moment, count: i64) -> Option<Moment> {
        let offset = moment.offset();
        let local = match self.length() {
            Length::Millis(length) => (moment.millis + offset).checked_add(count.checked_mul(length)?),
            Length::Months(length) => calendar::add_months(moment.millis + offset, count.checked_mul(length)?),
        };
        let local = local.filter(|local| Moment::RANGE.contains(local))?;
        let millis = if self.follows_clocks() { moment.zone.instant_preferring(local, offset) } else { local - offset };
        Some(Moment { millis, ..moment })
    }

    /// The whole units between two instants, on the clocks of the first one's zone.
    #[inline(always)]
    pub(super) fn between(self, from: Moment, to_ms: i64) -> i64 {
        let (start, end) =
            if self.follows_clocks() { (from.local(), to_ms + from.zone.offset(to_ms)) } else { (from.millis, to_ms) };
        match self.length() {
            Length::Millis(length) => (end - start) / length,
            Length::Months(length) => calendar::months_between(start, end) / length,
        }
    }
}

impl fmt::Display for Unit {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(NAMES[*self as usize].0)
    }
}
