//! Exponential back-off with jitter.

use std::time::Duration;

/// A pause that doubles with each failure, from `first` up to `longest`.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    first: Duration,
    longest: Duration,
}

impl Backoff {
    pub const fn from_millis(first: u64, longest: u64) -> Self {
        Self { first: Duration::from_millis(first), longest: Duration::from_millis(longest) }
    }

    /// A pause that does not grow, for a loop that must notice at once when the trouble is over.
    pub const fn steady(millis: u64) -> Self {
        Self::from_millis(millis, millis)
    }

    pub fn longest(self) -> Duration {
        self.longest
    }

    /// The pause after this many earlier ones, without jitter. For state machines, which must replay exactly.
    pub fn ceiling(self, earlier: u32) -> Duration {
        self.first.saturating_mul(2_u32.saturating_pow(earlier)).min(self.longest)
    }

    /// An endless series of pauses. `take` limits the retries.
    pub fn pauses(self) -> Pauses {
        Pauses { backoff: self, earlier: 0 }
    }
}

#[derive(Clone, Debug)]
pub struct Pauses {
    backoff: Backoff,
    earlier: u32,
}

impl Pauses {
    /// Between half its ceiling and all of it, because a whole fleet meets the same failure at the same moment.
    pub fn draw(&mut self) -> Duration {
        let ceiling = self.backoff.ceiling(self.earlier);
        self.earlier = self.earlier.saturating_add(1);
        ceiling.mul_f64(rand::random_range(0.5..1.0))
    }
}

impl Iterator for Pauses {
    type Item = Duration;

    fn next(&mut self) -> Option<Duration> {
        Some(self.draw())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_double_up_to_the_longest_and_are_spread_out() {
        let backoff = Backoff::from_millis(10, 50);
        assert_eq!([0, 1, 2, 3, u32::MAX].map(|earlier| backoff.ceiling(earlier).as_millis()), [10, 20, 40, 50, 50]);
        let pauses: Vec<Duration> = backoff.pauses().take(100).collect();
        for (pause, ceiling) in pauses.iter().zip((0..).map(|earlier| backoff.ceiling(earlier))) {
            assert!((ceiling / 2..=ceiling).contains(pause));
        }
        assert!(pauses[3..].iter().any(|pause| *pause != pauses[3]));
    }
}
