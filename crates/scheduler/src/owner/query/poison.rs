//! Slowing down a query that may be what kills the workers.
//!
//! A task that takes its process down looks like a machine that vanished, and losses use up no retry budget. Left alone
//! it would go from worker to worker and empty the fleet. So a query that loses wave after wave of attempts, and
//! finishes none, launches ever more rarely. One finished task clears it.

use holdfast_retry::Backoff;

use crate::Time;

/// So many waves may be bad luck, as when a pool dries up under a rebuild.
const FREE_STRIKES: u32 = 4;
const BACKOFF: Backoff = Backoff::from_millis(500, 32_000);

#[derive(Debug, Default)]
pub(super) struct PoisonBackoff {
    strikes: u32,
    last_strike: Time,
    last_launch: Time,
}

impl PoisonBackoff {
    /// A worker went without a notice while it ran an attempt that had been launched at `launched`.
    pub fn note_loss(&mut self, now: Time, launched: Time) {
        if launched >= self.last_strike {
            (self.strikes, self.last_strike) = (self.strikes + 1, now);
        }
    }

    pub fn note_launch(&mut self, now: Time) {
        self.last_launch = now;
    }

    pub fn allows_launch(&self, now: Time) -> bool {
        let Some(doublings) = self.strikes.checked_sub(FREE_STRIKES + 1) else { return true };
        now - self.last_launch >= BACKOFF.ceiling(doublings)
    }
}
