//! The time, as the machines are told it.

use std::ops::{Add, Sub};
use std::time::Duration;

/// Microseconds on a monotonic clock, which on a coordinator keeps pace with the ledger's. It decides when to act, never what is correct.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(u64);

/// How a coordinator's [`Time`] differs from the ledger's clock, and from the time that has really passed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Skew {
    /// How far it is ahead of the ledger's clock.
    pub lead: Duration,
    /// How much has been added to it to catch up with peers.
    pub hurried: Duration,
    /// The most by which a date in the ledger can seem older than it is.
    pub lease: Duration,
    /// What the machine's wall clock reads. It dates a query's end for people, and decides nothing.
    pub wall_us: i64,
}

impl Time {
    pub const fn from_micros(micros: u64) -> Self {
        Self(micros)
    }

    pub const fn as_micros(self) -> u64 {
        self.0
    }
}

impl From<Duration> for Time {
    fn from(since_origin: Duration) -> Self {
        Self::default() + since_origin
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)))
    }
}

/// Zero if `earlier` is in fact later, as it can be when it came from another machine's clock.
impl Sub for Time {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}
