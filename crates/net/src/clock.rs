//! This machine's time. Coordinators decide by the ledger's clock instead.

use std::time::{Duration, Instant, SystemTime};

/// Starts at the wall clock and then advances monotonically, so that a stepped clock fires no timeout.
#[derive(Clone, Copy)]
pub struct Clock {
    started: Instant,
    started_us: u64,
}

impl Clock {
    pub fn start() -> Self {
        Self { started: Instant::now(), started_us: wall_us() as u64 }
    }

    /// Since 1970.
    pub fn now<Time: From<Duration>>(self) -> Time {
        (Duration::from_micros(self.started_us) + self.started.elapsed()).into()
    }
}

/// Microseconds since 1970. For `now()` and for showing: a machine's clock may be wrong, so nothing is decided by it.
pub fn wall_us() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as i64)
}
