//! A query that may be what kills the workers.
//!
//! A task that crashes is reported by its worker, if need be in its last words. Each report goes into the log, and the
//! third fails the query. A worker that is killed outright says nothing, and looks like a machine that vanished, for which
//! no query may be failed. But one that loses wave after wave of attempts, and gets no further, launches ever more rarely.

use holdfast_retry::Backoff;

use crate::Time;

/// A crash may be the machine's fault once or twice.
const MAX_CRASHES: u32 = 3;
/// So many waves may be bad luck, as when a pool dries up under a rebuild.
const FREE_STRIKES: u32 = 4;
const BACKOFF: Backoff = Backoff::from_millis(500, 32_000);

#[derive(Debug, Default)]
pub(super) struct PoisonBackoff {
    crashes: u32,
    strikes: u32,
    last_strike: Time,
    last_launch: Time,
}

impl PoisonBackoff {
    /// With the crashes that earlier owners have recorded.
    pub fn new(crashes: usize) -> Self {
        Self { crashes: crashes as u32, ..Self::default() }
    }

    /// A worker went without a notice while it ran an attempt that had been launched at `launched`.
    pub fn note_loss(&mut self, now: Time, launched: Time) {
        if launched >= self.last_strike {
            (self.strikes, self.last_strike) = (self.strikes + 1, now);
        }
    }

    /// Returns how many there have been, once that is too many.
    pub fn note_crash(&mut self) -> Option<u32> {
        self.crashes += 1;
        (self.crashes >= MAX_CRASHES).then_some(self.crashes)
    }

    /// A task has finished for the first time. A rebuilt input is no progress: each loss would bring another.
    pub fn note_progress(&mut self) {
        *self = Self { crashes: self.crashes, ..Self::default() };
    }

    pub fn note_launch(&mut self, now: Time) {
        self.last_launch = now;
    }

    pub fn allows_launch(&self, now: Time) -> bool {
        let Some(doublings) = self.strikes.checked_sub(FREE_STRIKES + 1) else { return true };
        now - self.last_launch >= BACKOFF.ceiling(doublings)
    }
}
