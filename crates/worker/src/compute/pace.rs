//! How much CPU time steps get while they hold a core, which tells a throttled machine from a busy one at no cost.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Steps that take less than this in all say too little.
const ENOUGH: Duration = Duration::from_millis(400);
/// Steps are slow if they get less than this fraction of a core.
const SLOW_DIVISOR: u64 = 8;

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

    /// Whether the steps since the last answer were slow.
    pub fn take_is_slow(&self) -> bool {
        self.held_us.load(Relaxed) >= ENOUGH.as_micros() as u64
            && self.cpu_us.swap(0, Relaxed) * SLOW_DIVISOR < self.held_us.swap(0, Relaxed)
    }
}
