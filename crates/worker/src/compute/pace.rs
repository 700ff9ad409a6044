//! How much CPU time steps get while they hold a core, which tells a throttled machine from a busy one at no cost.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

#[derive(Debug, Default)]
pub struct Pace {
    held_us: AtomicU64,
    cpu_us: AtomicU64,
}

impl Pace {
    pub(super) fn note(&self, held: Duration, cpu: Duration) {
        self.held_us.fetch_add(held.as_micros() as u64, Relaxed);
        self.cpu_us.fetch_add(cpu.as_micros() as u64, Relaxed);
    }

    /// Returns the microseconds for which steps have held a core since the last call, and those of CPU time that they got.
    pub fn take(&self) -> (u64, u64) {
        (self.held_us.swap(0, Relaxed), self.cpu_us.swap(0, Relaxed))
    }
}
