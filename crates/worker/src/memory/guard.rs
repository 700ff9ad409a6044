//! The last defence. Pools see only what operators admit to, and a worker that the kernel kills takes all its outputs
//! with it, so a task is failed first.

use std::time::{Duration, Instant};

/// After a task is failed, its memory needs a moment to go back to the system.
const SETTLE: Duration = Duration::from_millis(250);
const PAGE_BYTES: u64 = 4096;

pub struct Guard {
    limit_bytes: u64,
    quiet_until: Instant,
}

impl Guard {
    pub fn new(memory_bytes: u64) -> Self {
        Self { limit_bytes: memory_bytes + memory_bytes / 10, quiet_until: Instant::now() }
    }

    /// The size of the process, if a task must go.
    pub fn overrun(&mut self) -> Option<u64> {
        let resident =
            Some(resident_bytes()).filter(|bytes| *bytes > self.limit_bytes && Instant::now() >= self.quiet_until)?;
        self.quiet_until = Instant::now() + SETTLE;
        Some(resident)
    }
}

/// 0 where the system does not tell.
pub fn resident_bytes() -> u64 {
    let pages = std::fs::read_to_string("/proc/self/statm").ok().and_then(|text| text.split(' ').nth(1)?.parse().ok());
    pages.unwrap_or(0) * PAGE_BYTES
}
