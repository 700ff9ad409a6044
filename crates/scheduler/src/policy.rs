//! The numbers that owners and workers must agree on. Neither imports the other.

use std::time::Duration;

use holdfast_protocol::{Lane, Risk};

/// An attempt is never taken for a straggler before this age. A worker with a notice counts on one that is older
/// having a speculative attempt elsewhere, or being made again in pieces.
pub(crate) const STRAGGLER_SLACK: Duration = Duration::from_secs(5);

/// What an upload is taken to cost, to set against the work that it insures: about a gigabit a second for each task.
pub(crate) const UPLOAD_BYTES_PER_US: u64 = 100;

/// A saved output goes to the store in requests of this size. The store charges for each as much as for a second of a
/// spot core, so they are as large as the worker's memory allows.
pub fn upload_part_bytes(memory_bytes: u64) -> u64 {
    (memory_bytes / 64).clamp(8 << 20, 64 << 20)
}

/// Until a fleet has been watched for a while: a tenth of it goes every ten minutes without a word, and as much again with
/// the shortest notice that any cloud gives.
pub(crate) const UNKNOWN_RISK: Risk = Risk { loss_every_s: 6000, notice_every_s: 6000, notice_ms: 30_000 };

/// For a worker whose pool is drying up, or that has had an early warning. Its notice may well be cut short, and the store
/// will be busiest just then, so it saves nearly everything now.
pub(crate) fn endangered(risk: Risk) -> Risk {
    Risk { loss_every_s: risk.loss_every_s.min(20), ..risk }
}

/// How many of a lane's attempts are under way for each core. There must be enough to keep the store and the cores
/// busy at once, though most of them wait for the one or the other. More would only hold memory, and be bound to a
/// worker too early. An attempt counts only those that go before it, so larger queries never keep out a smaller one.
pub(crate) fn window_per_slot(lane: Lane) -> usize {
    match lane {
        Lane::Dashboard | Lane::Adhoc => 4,
        Lane::Long => 2,
    }
}

/// Attempts that may have started on each core beside those with places, because they share another's bytes.
pub(crate) const RIDERS_PER_SLOT: u32 = 24;

/// One query has an attempt for each core at most, or this many if they mostly wait for the store.
pub(crate) const WAITING_TASKS_PER_SLOT: u32 = 2;

/// A reader may ask the store for so many outputs one by one, and neither it nor the store will feel that.
pub(crate) const FEW_OUTPUTS: usize = 32;

/// Each spill level halves the size at which operators spill. Below an eighth, spilling sooner frees next to nothing. A task
/// that runs out of memory at this level fails its query, so its attempt runs without the query's others on its worker.
pub const MAX_SPILL_LEVEL: u8 = 3;
