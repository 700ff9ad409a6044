//! What the worker's attempts get from the store, for its heartbeats.

use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_secs(1);

pub struct StoreUse {
    since: Instant,
    bytes: u64,
    ticks: u32,
    ticks_with_queue: u32,
}

impl StoreUse {
    pub fn new() -> Self {
        Self { since: Instant::now(), bytes: 0, ticks: 0, ticks_with_queue: 0 }
    }

    /// Once in a period, returns the bytes a second, and whether requests were queueing for most of it.
    pub fn handle_tick(&mut self, more_bytes: u64, has_queue: bool) -> Option<(u64, bool)> {
        (self.bytes, self.ticks) = (self.bytes + more_bytes, self.ticks + 1);
        self.ticks_with_queue += u32::from(has_queue);
        let passed = Some(self.since.elapsed()).filter(|passed| *passed >= PERIOD)?;
        let Self { bytes, ticks, ticks_with_queue, .. } = std::mem::replace(self, Self::new());
        Some(((bytes as f64 / passed.as_secs_f64()) as u64, 4 * ticks_with_queue >= 3 * ticks))
    }
}
