//! What can be tuned about scheduling.

use std::time::Duration;

use crate::Sabotage;

#[derive(Clone, Debug)]
pub struct Settings {
    pub heartbeat: Duration,
    /// Silence after which a worker's tasks get speculative attempts and its outputs are rebuilt.
    pub suspect_after: Duration,
    /// Silence after which a worker is dead, and nothing that it still has is used.
    pub dead_after: Duration,
    /// How long a query may finish no task, while attempts fail or there are no workers, before it fails.
    pub stall_timeout: Duration,
    pub time_limit: Duration,
    /// Ad hoc queries that one coordinator runs at once. The rest wait.
    pub max_running_adhoc: usize,
    /// A query that would need more than this on an idle fleet is long, whatever its class.
    pub long_after: Duration,
    /// By lane. Under a lasting overload, a query that could not start within this is refused.
    pub longest_wait: [Duration; 3],
    /// How many workers an autoscaler may bring the fleet to.
    pub max_workers: u32,
    /// How long it takes to add one.
    pub worker_start: Duration,
    /// A burst of dashboards is expected again after this time, unless it is zero.
    pub burst_period: Duration,
    /// Queries of each class that may wait on one coordinator. More are refused.
    pub max_queued: usize,
    /// For drains, rebuilds and write-behind together, over the whole fleet.
    pub recovery_bytes_per_s: u64,
    /// A query that is more work than its zone does in this time may use the others, if they are idle.
    pub span_zones_after: Duration,
    /// A stage whose tasks take this long on average may be read before its last tasks have finished.
    pub overlap_after: Duration,
    /// A shuffle with more holders than this is merged on its way, if each has little for a reader.
    pub merge_above_holders: u32,
    /// A saved output without a holder is given a new one if it has at least this many readers left.
    pub restore_for_readers: u32,
    /// A result up to this size goes into the ledger and never touches the store.
    pub inline_result_bytes: u32,
    pub sabotage: Option<Sabotage>,
}

impl Settings {
    /// Silence after which a worker has missed a heartbeat, and dashboards wait for it no longer.
    pub(super) fn overdue_after(&self) -> Duration {
        (self.suspect_after * 5 / 12).max(self.heartbeat * 3 / 2).min(self.suspect_after)
    }

    /// Silence after which a worker is suspect if a reader does not hear it either.
    pub(super) fn corroborated_after(&self) -> Duration {
        (self.suspect_after / 2).max(self.heartbeat * 2)
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            heartbeat: Duration::from_millis(300),
            suspect_after: Duration::from_millis(1200),
            dead_after: Duration::from_secs(10),
            stall_timeout: Duration::from_secs(300),
            time_limit: Duration::from_secs(12 * 3600),
            max_running_adhoc: 1024,
            long_after: Duration::from_secs(5),
            longest_wait: [10, 20, 3600].map(Duration::from_secs),
            max_workers: 0,
            worker_start: Duration::from_secs(90),
            burst_period: Duration::from_secs(3600),
            max_queued: 4096,
            recovery_bytes_per_s: 128 << 30,
            span_zones_after: Duration::from_secs(3600),
            overlap_after: Duration::from_millis(200),
            merge_above_holders: 32,
            restore_for_readers: 64,
            inline_result_bytes: 16 << 10,
            sabotage: None,
        }
    }
}
