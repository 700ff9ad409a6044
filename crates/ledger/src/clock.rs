//! The ledger's clock: the time that all coordinators share, and that owes nothing to any wall clock.
//!
//! A coordinator takes its first reading from the ledger, counts on with its monotonic clock, and passes its readings
//! on in its heartbeats. Whoever hears of a later time catches up. Each reading that is passed on lies in the past, so
//! the clock never runs faster than the fastest machine's, and it stands still while no coordinator runs. It can make a
//! time limit or an expiry late, but not early.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// The reading of a new ledger. Above zero, which state machines may take for "long ago".
pub(crate) const ORIGIN: Duration = Duration::from_secs(24 * 3600);
/// A small lag is made up in steps that no timeout takes for silence.
const LARGEST_STEP: Duration = Duration::from_millis(50);
/// A larger lag comes of a suspended machine, and is made up at once.
const LEAP_FROM: Duration = Duration::from_secs(5);

/// Clones share their reading.
#[derive(Clone, Default)]
pub struct Clock(Arc<Mutex<Option<(Instant, Duration)>>>);

impl Clock {
    /// Never goes back. Until the ledger has been reached, it stands at the earliest time there is.
    pub fn now<Time: From<Duration>>(&self) -> Time {
        self.reading().map_or(ORIGIN, |(at, time)| time + at.elapsed()).into()
    }

    pub fn now_us(&self) -> i64 {
        self.now::<Duration>().as_micros().try_into().unwrap_or(i64::MAX)
    }

    pub fn us_before(&self, age: Duration) -> i64 {
        self.now_us().saturating_sub(age.as_micros().try_into().unwrap_or(i64::MAX))
    }

    /// Takes note of a reading that was made earlier, here or elsewhere.
    pub(crate) fn observe(&self, heard: Duration) {
        match &mut *self.reading() {
            Some((at, time)) => {
                let lag = heard.saturating_sub(*time + at.elapsed());
                *time += if lag < LEAP_FROM { lag.min(LARGEST_STEP) } else { lag };
            }
            unset => *unset = Some((Instant::now(), heard.max(ORIGIN))),
        }
    }

    fn reading(&self) -> MutexGuard<'_, Option<(Instant, Duration)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_catches_up_gently_or_at_once_and_never_goes_back() {
        let (clock, hour) = (Clock::default(), Duration::from_secs(3600));
        let whole_hours = || (clock.now::<Duration>() - ORIGIN).as_secs() / 3600;
        clock.observe(ORIGIN + hour - Duration::from_secs(4));
        clock.observe(ORIGIN + hour);
        assert_eq!(whole_hours(), 0);
        clock.observe(ORIGIN + 5 * hour + Duration::from_secs(1));
        clock.observe(ORIGIN);
        assert_eq!(whole_hours(), 5);
    }
}
