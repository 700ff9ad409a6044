//! The one form in which kernels see a value of any date or time type.

use std::ops::RangeInclusive;

use super::calendar::DAY;
use crate::Zone;

pub const NANOS_PER_MILLI: i64 = 1_000_000;

/// An instant and a zone. A type without a zone is in UTC, a date is its midnight, and a time is on 1 January 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Moment {
    pub millis: i64,
    /// Within the millisecond.
    pub nanos: i32,
    pub zone: Zone,
}

impl Moment {
    /// Wider than any date, and narrow enough that offsets and differences cannot overflow.
    pub const RANGE: RangeInclusive<i64> = -(1 << 61)..=1 << 61;

    pub fn utc(millis: i64) -> Self {
        Self { millis, nanos: 0, zone: Zone::UTC }
    }

    pub fn from_nanos(nanos: i128, zone: Zone) -> Option<Self> {
        let millis =
            i64::try_from(nanos.div_euclid(NANOS_PER_MILLI.into())).ok().filter(|m| Self::RANGE.contains(m))?;
        Some(Self { millis, nanos: nanos.rem_euclid(NANOS_PER_MILLI.into()) as i32, zone })
    }

    /// `None` beyond Trino's `timestamp with time zone`, which keeps the zone in twelve bits of the instant.
    pub fn within_zoned_range(self) -> Option<Self> {
        (-(1 << 51)..1 << 51).contains(&self.millis).then_some(self)
    }

    pub fn with_nanos(self, nanos: i32) -> Self {
        Self { nanos, ..self }
    }

    pub fn total_nanos(self) -> i128 {
        i128::from(self.millis) * i128::from(NANOS_PER_MILLI) + i128::from(self.nanos)
    }

    #[inline]
    pub fn offset(self) -> i64 {
        self.zone.offset(self.millis)
    }

    /// What the zone's clocks show, in milliseconds since they showed 1970.
    #[inline]
    pub fn local(self) -> i64 {
        self.millis + self.offset()
    }

    #[inline]
    pub fn days(self) -> i64 {
        self.local().div_euclid(DAY)
    }

    #[inline]
    pub fn nanos_of_day(self) -> i64 {
        self.local().rem_euclid(DAY) * NANOS_PER_MILLI + i64::from(self.nanos)
    }

    /// What the clocks show, without the zone.
    #[inline]
    pub fn without_zone(self) -> Self {
        Self { millis: self.local(), nanos: self.nanos, zone: Zone::UTC }
    }

    #[inline]
    pub fn plus_millis(self, millis: i64) -> Option<Self> {
        Some(Self { millis: self.millis.checked_add(millis).filter(|sum| Self::RANGE.contains(sum))?, ..self })
    }

    /// To so many digits of a second. A half goes to the later time, also before 1970.
    #[inline]
    pub fn round(self, precision: u8) -> Self {
        if precision >= 9 || (precision >= 3 && self.nanos == 0) || (precision >= 6 && self.nanos % 1000 == 0) {
            return self;
        }
        let step = 10_i64.pow(9 - u32::from(precision));
        let fraction = self.millis.rem_euclid(1000) * NANOS_PER_MILLI + i64::from(self.nanos);
        let rounded = (fraction + step / 2) / step * step;
        let millis = self.millis - self.millis.rem_euclid(1000) + rounded / NANOS_PER_MILLI;
        Self { millis, nanos: (rounded % NANOS_PER_MILLI) as i32, zone: self.zone }
    }
}
