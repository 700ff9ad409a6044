//! The ledger's clock: the time that all coordinators share, and that owes nothing to any wall clock.
//!
//! A coordinator takes its first reading from the ledger, counts on with its monotonic clock, and passes its readings
//! on in its heartbeats. Whoever hears of a later time catches up. Each reading that is passed on lies in the past, so
//! the clock never runs faster than the fastest machine's, and it stands still while no coordinator reaches the ledger.
//!
//! One that is out of touch cannot tell whether the clock has gone on without it, or has stood still. So what it dates
//! gets the latest time that it can be, and what it passes on or lets expire goes by the earliest. When it is back it
//! takes the ledger's time. That can make a time limit or an expiry late, but not early.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// The reading of a new ledger. Above zero, which state machines may take for "long ago".
pub(crate) const ORIGIN: Duration = Duration::from_secs(24 * 3600);
/// A small lag is made up in steps that no timeout takes for silence.
const LARGEST_STEP: Duration = Duration::from_millis(50);
/// A larger lag comes of a suspended machine, and is made up at once.
const LEAP_FROM: Duration = Duration::from_secs(5);
/// How far a coordinator may take the clock beyond the last time that it has seen in the ledger.
pub(crate) const LEASE: Duration = Duration::from_secs(2);

/// Clones share their reading. Until the ledger has been reached, it stands at the earliest time there is.
#[derive(Clone, Default)]
pub struct Clock(Arc<Mutex<Option<Count>>>);

/// This node's own count, which its timers go by.
#[derive(Clone, Copy)]
pub struct Steady {
    /// Never goes back, and does not stop when the ledger does.
    pub now: Duration,
    /// What `now` was when the ledger was first reached.
    pub started: Duration,
    /// How far `now` is ahead of the ledger's clock, for having counted while that stood still.
    pub lead: Duration,
    /// How much of `now` was not counted, but added to catch up with a peer.
    pub hurried: Duration,
    /// How far the ledger's clock may have been hurried since a date that this node has not watched from.
    pub lease: Duration,
}

#[derive(Clone, Copy)]
struct Count {
    at: Instant,
    /// As of `at`.
    steady: Steady,
    /// The latest time that the ledger is known to have held.
    seen: Duration,
}

impl Count {
    fn starting(at: Instant, time: Duration) -> Self {
        let steady = Steady { now: time, started: time, lead: Duration::ZERO, hurried: Duration::ZERO, lease: LEASE };
        Self { at, steady, seen: time }
    }

    fn steady(&self, at: Instant) -> Steady {
        Steady { now: self.steady.now + (at - self.at), ..self.steady }
    }

    fn latest(&self, at: Instant) -> Duration {
        self.steady(at).now - self.steady.lead
    }

    fn earliest(&self, at: Instant) -> Duration {
        self.latest(at).min(self.seen + LEASE)
    }

    fn observe(&mut self, asked: Instant, now: Instant, heard: Duration) {
        // What is heard may be the end of this node's own lease, which it passed on when it woke. That earns no new one
        // for the same pause: neither in an answer that the pause held up, nor in the next.
        let was_in_touch = self.latest(asked) == self.earliest(asked);
        if was_in_touch && now - asked > LEASE {
            return;
        }
        self.steady.lead += self.latest(asked).saturating_sub(self.earliest(asked).max(heard));
        self.seen = self.seen.max(heard);
        let lag = heard.saturating_sub(self.latest(now));
        let step = if lag < LEAP_FROM { lag.min(LARGEST_STEP) } else { lag };
        self.steady.now += step;
        self.steady.hurried += step;
    }
}

impl Clock {
    pub fn steady(&self) -> Steady {
        self.read(Count::steady)
    }

    /// The latest that the time can be. It dates what happens now.
    pub fn now_us(&self) -> i64 {
        micros(self.read(|count, at| count.latest(at).max(count.seen)))
    }

    /// The earliest that the time can be. It is what this node may pass on.
    pub fn earliest_us(&self) -> i64 {
        micros(self.earliest())
    }

    /// Whether the ledger has taken no heartbeat for a while.
    pub fn stands_still(&self) -> bool {
        self.read(|count, at| count.latest(at) > count.earliest(at))
    }

    /// Whatever any coordinator has dated by this time is at least `age` old.
    pub fn us_before(&self, age: Duration) -> i64 {
        self.earliest_us().saturating_sub(micros(age.saturating_add(LEASE)))
    }

    pub(crate) fn earliest(&self) -> Duration {
        self.read(Count::earliest)
    }

    /// Takes note of the latest time that the ledger held at some moment since it was `asked`.
    pub(crate) fn observe(&self, asked: Instant, heard: Duration) {
        match &mut *self.count() {
            Some(count) => count.observe(asked, Instant::now(), heard),
            unset => *unset = Some(Count::starting(Instant::now(), heard.max(ORIGIN))),
        }
    }

    fn read<T>(&self, reading: fn(&Count, Instant) -> T) -> T {
        let (count, now) = (self.count(), Instant::now());
        reading(&count.unwrap_or(Count::starting(now, ORIGIN)), now)
    }

    fn count(&self) -> MutexGuard<'_, Option<Count>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn micros(time: Duration) -> i64 {
    time.as_micros().try_into().unwrap_or(i64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);
    const MINUTE: Duration = Duration::from_secs(60);

    #[test]
    fn nothing_is_dated_before_a_time_that_was_seen_in_the_ledger() {
        let (clock, later) = (Clock::default(), ORIGIN + Duration::from_secs(4));
        clock.observe(Instant::now(), ORIGIN);
        clock.observe(Instant::now(), later);
        assert!(clock.now_us() >= micros(later));
    }

    #[test]
    fn it_catches_up_gently_or_at_once_and_never_goes_back() {
        let start = Instant::now();
        let mut count = Count::starting(start, ORIGIN);
        count.observe(start, start, ORIGIN + Duration::from_secs(4));
        assert_eq!(count.latest(start), ORIGIN + LARGEST_STEP);
        count.observe(start, start, ORIGIN + 5 * HOUR);
        count.observe(start, start, ORIGIN);
        assert_eq!((count.latest(start), count.steady(start).hurried), (ORIGIN + 5 * HOUR, 5 * HOUR));
    }

    #[test]
    fn one_that_was_out_of_touch_passes_nothing_on_and_then_takes_the_ledgers_time() {
        let start = Instant::now();
        let (mut count, back) = (Count::starting(start, ORIGIN), start + HOUR);
        assert_eq!((count.earliest(back), count.latest(back)), (ORIGIN + LEASE, ORIGIN + HOUR));
        count.observe(back, back, ORIGIN + MINUTE);
        assert_eq!([count.earliest(back), count.latest(back)], [ORIGIN + MINUTE; 2]);
        assert_eq!(count.steady(back).now, ORIGIN + HOUR);
    }

    #[test]
    fn several_that_wake_in_turn_move_it_by_one_lease_in_all() {
        let start = Instant::now();
        let wake = |heard| {
            let (mut count, back) = (Count::starting(start, ORIGIN), start + HOUR);
            count.observe(back, back, heard);
            count.earliest(back)
        };
        assert_eq!((0..5).fold(ORIGIN + LEASE / 4, |time, _| wake(time)), ORIGIN + LEASE);
    }

    #[test]
    fn one_that_wakes_and_hears_itself_moves_it_by_one_lease() {
        let start = Instant::now();
        let back = start + HOUR;
        for first_asked in [start, back] {
            let mut count = Count::starting(start, ORIGIN);
            for asked in [first_asked, back, back] {
                count.observe(asked, back, count.earliest(back));
                assert_eq!(count.earliest(back), ORIGIN + LEASE);
            }
            assert_eq!(count.latest(back), ORIGIN + LEASE);
        }
    }

    #[test]
    fn it_keeps_time_with_a_quick_ledger_and_goes_on_with_a_slow_one() {
        let after_100_rounds = |round: Duration| {
            let start = Instant::now();
            let mut count = Count::starting(start, ORIGIN);
            for asked in (0..100).map(|number| start + number * round) {
                count.observe(asked, asked + round, count.earliest(asked));
            }
            count.earliest(start + 100 * round) - ORIGIN
        };
        assert_eq!(after_100_rounds(LEASE / 2), 50 * LEASE);
        assert!(after_100_rounds(2 * LEASE) >= 99 * LEASE);
    }

    #[test]
    fn an_answer_from_before_a_pause_does_not_set_it_back() {
        let start = Instant::now();
        let mut count = Count::starting(start, ORIGIN);
        count.observe(start, start + HOUR, ORIGIN);
        assert_eq!(count.latest(start + HOUR), ORIGIN + HOUR);
    }
}
