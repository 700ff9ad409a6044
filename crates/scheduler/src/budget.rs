//! Pacing of recovery traffic.

use crate::Time;

/// On a large fleet some worker is always draining, and must not reserve more of the budget than it could use.
const FASTEST_DRAIN_BYTES_PER_S: u64 = 1 << 30;

/// Lets work start while it is not in debt, so that something larger than a second's allowance can start at all.
#[derive(Debug, Default)]
pub(crate) struct Pacer {
    debt_bytes: u64,
    updated: Time,
}

impl Pacer {
    /// Pays off debt at `bytes_per_s` since the last call.
    pub fn advance(&mut self, now: Time, bytes_per_s: u64) {
        let earned = (now - self.updated).as_micros() * u128::from(bytes_per_s) / 1_000_000;
        if earned > 0 {
            self.debt_bytes = self.debt_bytes.saturating_sub(u64::try_from(earned).unwrap_or(u64::MAX));
            self.updated = now;
        }
    }

    /// A tenth of a second's allowance may be outstanding, so that small items are not paced one to a tick.
    pub fn allows(&self, bytes_per_s: u64) -> bool {
        self.debt_bytes <= bytes_per_s / 10
    }

    /// For what must go first: it is allowed again before anything else is, however long the others' queue.
    pub fn allows_first(&self, bytes_per_s: u64) -> bool {
        self.debt_bytes <= bytes_per_s / 2
    }

    pub fn spend(&mut self, bytes: u64) {
        self.debt_bytes = self.debt_bytes.saturating_add(bytes);
    }
}

/// One budget for the whole fleet, divided among drains, rebuilds and write-behind, in that order.
/// Every coordinator sees the same workers and so arrives at the same shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Shares {
    pub each_drain: u64,
    pub rebuilds: u64,
    pub each_write_behind: u64,
}

impl Shares {
    /// `writing` counts the other workers that have something unsaved. One that has just got something waits for it
    /// to ripen, and by then the shares have been worked out again.
    pub fn of(budget_bytes_per_s: u64, draining: usize, writing: usize) -> Self {
        let drains = (budget_bytes_per_s / 4 * 3).min(draining as u64 * FASTEST_DRAIN_BYTES_PER_S);
        let rebuilds = (budget_bytes_per_s - drains) / 2;
        Self {
            each_drain: drains / draining.max(1) as u64,
            rebuilds,
            each_write_behind: (budget_bytes_per_s - drains - rebuilds) / writing.max(1) as u64,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_never_add_up_to_more_than_the_budget() {
        for (draining, active) in [(0, 0), (0, 2500), (1, 7), (300, 2200)] {
            let shares = Shares::of(1 << 30, draining, active);
            let total =
                shares.each_drain * draining as u64 + shares.rebuilds + shares.each_write_behind * active as u64;
            assert!(total <= 1 << 30);
        }
    }

    #[test]
    fn a_few_drains_leave_most_of_a_large_budget_to_the_rest() {
        assert!(Shares::of(128 << 30, 27, 1).each_write_behind > 48 << 30);
    }

    #[test]
    fn a_large_item_starts_at_once_and_holds_back_the_next() {
        let mut pacer = Pacer::default();
        assert!(pacer.allows(100));
        pacer.spend(300);
        pacer.advance(Time::from_micros(2_000_000), 100);
        assert!(!pacer.allows(100));
        pacer.advance(Time::from_micros(3_000_000), 100);
        assert!(pacer.allows(100));
    }
}
