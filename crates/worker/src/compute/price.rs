//! How long steps have lately had to hold a core for their CPU time. On a busy machine that is many times as long.

use std::time::Duration;

/// Of holding a core. Beyond it, the past counts half.
const MEMORY: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Price {
    held: Duration,
    cpu: Duration,
}

impl Price {
    pub fn note(&mut self, held: Duration, cpu: Duration) {
        (self.held, self.cpu) = (self.held + held, self.cpu.saturating_add(cpu));
        if self.held > MEMORY {
            (self.held, self.cpu) = (self.held / 2, self.cpu / 2);
        }
    }

    pub fn of(&self, cpu: Duration) -> Duration {
        let ns = cpu.as_nanos().saturating_mul(self.held.as_nanos()) / self.cpu.as_nanos().max(1);
        Duration::from_nanos(ns.try_into().unwrap_or(u64::MAX)).max(cpu)
    }
}
