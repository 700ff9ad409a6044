//! The start of a query, which remembers whether a plan has come to depend on it.

use std::sync::{Arc, OnceLock};

use crate::Zone;
use crate::datetime::Moment;
use crate::datetime::calendar::{Civil, DAY};

/// It starts lowered. Once it or any of its clones is raised, all are.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Flag(Arc<OnceLock<()>>);

impl Flag {
    pub fn raise(&self) {
        self.0.get_or_init(|| ());
    }

    pub fn is_raised(&self) -> bool {
        self.0.get().is_some()
    }
}

/// A plan that was made without [`Self::now_us`] holds for any query with the same date and year.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Clock {
    now_us: i64,
    was_read: Flag,
}

impl Clock {
    pub fn at(now_us: i64) -> Self {
        Self { now_us, was_read: Flag::default() }
    }

    /// The value of `now()`, in microseconds since 1970.
    pub fn now_us(&self) -> i64 {
        self.was_read.raise();
        self.now_us
    }

    /// Whether [`Self::now_us`] has been called, on this clock or on a clone.
    pub fn was_read(&self) -> bool {
        self.was_read.is_raised()
    }

    /// The value of `current_date`, in days since 1970.
    pub fn today(&self, zone: Zone) -> i64 {
        Moment { zone, ..Moment::utc(self.now_us.div_euclid(1000)) }.days()
    }

    /// A moment that stands for all those of this year in UTC.
    pub fn year_us(&self) -> i64 {
        let years = Civil::from_millis(self.now_us.div_euclid(1000)).year - 1970;
        // It is near the middle of the year, so leap days cannot move it into another.
        (years * 1461 / 4 + 182) * DAY * 1000
    }
}
