//! What a finished attempt leaves behind.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{AttemptId, OperatorProfile, OptimizationCounts, Piece, Usage, work_us};

/// An output's place in a *bundle*, which is one object of the store with several outputs of one query and worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundled {
    pub bundle: u64,
    /// The output's first byte within the bundle, and the byte after its last.
    pub start: u64,
    pub end: u64,
}

/// A copy of an output in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Save {
    pub id: AttemptId,
    /// `None` if the copy is an object of its own, under the attempt's name.
    pub bundled: Option<Bundled>,
}

impl Save {
    pub fn alone(id: AttemptId) -> Self {
        Self { id, bundled: None }
    }

    pub fn shares_object_with(&self, other: &Self) -> bool {
        self.bundled.zip(other.bundled).is_some_and(|(own, other)| own.bundle == other.bundle)
    }
}

/// What the store has of a query's attempts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Listing {
    /// Those of one bundle come together.
    pub outputs: Vec<Save>,
    /// Those that have crashed their workers.
    pub crashes: Vec<AttemptId>,
}

/// Names one history of a query's volatile stages.
///
/// Before a volatile stage is read, its winners are recorded in the ledger, and such choices are numbered from 1.
/// The *basis* of a stage is the highest number among the choices upstream of it, or 0 if there are none. Choosing
/// again anywhere upstream raises the basis, so an output made from the old choice can never pass for a current one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Generation(pub u32);

/// The pages that an attempt of the result stage made. They are durable by the time they are reported.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pages {
    /// None of them is empty, so a task without rows has no pages.
    pub count: u32,
    /// The whole object, if it is small enough to live in the ledger. Otherwise it is in the store.
    pub inline: Option<Bytes>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskMetrics {
    /// On the worker, before it was started.
    pub queued_us: u64,
    /// From its start. What the next five leave of this, it waited for the outputs of other stages.
    pub run_us: u64,
    pub cpu_us: u64,
    /// The part of `cpu_us` in which it built what all tasks of its stage on the worker use, such as a broadcast's hash table.
    pub shared_cpu_us: u64,
    pub core_wait_us: u64,
    pub store_wait_us: u64,
    /// Time spent waiting for a lost input to be rebuilt.
    pub blocked_us: u64,
    /// Time in which its pages were too far ahead of their reader.
    pub paused_us: u64,
    pub scanned_bytes: u64,
    /// Table data that it did not scan, because it reused earlier work.
    pub reused_bytes: u64,
    pub fetched_bytes: u64,
    /// Those of `fetched_bytes` that came from workers in other zones.
    pub cross_zone_bytes: u64,
    pub spilled_bytes: u64,
    /// The most that its operators have held, and its part of the builds that it shares with other attempts.
    pub peak_memory_bytes: u64,
    /// Read from the store or written to it.
    pub store_bytes: u64,
    /// Requests for table data, and for its own uploads.
    pub store_gets: u64,
    pub store_puts: u64,
    /// Of pages.
    pub result_bytes: u64,
}

impl TaskMetrics {
    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        self.zip(other, u64::saturating_add)
    }

    #[must_use]
    pub fn minus(self, other: Self) -> Self {
        self.zip(other, u64::saturating_sub)
    }

    /// The larger of each figure.
    #[must_use]
    pub fn max(self, other: Self) -> Self {
        self.zip(other, u64::max)
    }

    /// With no time longer than this.
    #[must_use]
    pub fn within(self, most_us: u64) -> Self {
        Self {
            queued_us: self.queued_us.min(most_us),
            run_us: self.run_us.min(most_us),
            cpu_us: self.cpu_us.min(most_us),
            shared_cpu_us: self.shared_cpu_us.min(self.cpu_us).min(most_us),
            core_wait_us: self.core_wait_us.min(most_us),
            store_wait_us: self.store_wait_us.min(most_us),
            blocked_us: self.blocked_us.min(most_us),
            paused_us: self.paused_us.min(most_us),
            ..self
        }
    }

    /// How long it has waited for outputs that were on their way.
    pub fn peer_wait_us(self) -> u64 {
        let others = [self.cpu_us, self.core_wait_us, self.store_wait_us, self.blocked_us, self.paused_us];
        others.into_iter().fold(self.run_us, u64::saturating_sub)
    }

    pub fn work_us(self) -> u64 {
        work_us(self.cpu_us, self.store_bytes)
    }

    fn zip(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            queued_us: combine(self.queued_us, other.queued_us),
            run_us: combine(self.run_us, other.run_us),
            cpu_us: combine(self.cpu_us, other.cpu_us),
            shared_cpu_us: combine(self.shared_cpu_us, other.shared_cpu_us),
            core_wait_us: combine(self.core_wait_us, other.core_wait_us),
            store_wait_us: combine(self.store_wait_us, other.store_wait_us),
            blocked_us: combine(self.blocked_us, other.blocked_us),
            paused_us: combine(self.paused_us, other.paused_us),
            scanned_bytes: combine(self.scanned_bytes, other.scanned_bytes),
            reused_bytes: combine(self.reused_bytes, other.reused_bytes),
            fetched_bytes: combine(self.fetched_bytes, other.fetched_bytes),
            cross_zone_bytes: combine(self.cross_zone_bytes, other.cross_zone_bytes),
            spilled_bytes: combine(self.spilled_bytes, other.spilled_bytes),
            peak_memory_bytes: combine(self.peak_memory_bytes, other.peak_memory_bytes),
            store_bytes: combine(self.store_bytes, other.store_bytes),
            store_gets: combine(self.store_gets, other.store_gets),
            store_puts: combine(self.store_puts, other.store_puts),
            result_bytes: combine(self.result_bytes, other.result_bytes),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    pub id: AttemptId,
    pub piece: Piece,
    pub basis: Generation,
    pub rows: u64,
    /// Size as Arrow, which is what a reader needs to hold it.
    pub bytes: u64,
    /// Size as it is held, sent and saved.
    pub stored_bytes: u64,
    /// Independent of row order, and the sum of those of its pieces. Present for `Exact` shuffle stages.
    pub digest: Option<u64>,
    /// Present if the launch asked for it, and otherwise empty.
    pub partition_bytes: Vec<u64>,
    /// Present for the result stage.
    pub pages: Option<Pages>,
    /// Whether it outlives its worker.
    pub saved: bool,
    /// Present if it was saved in a bundle.
    pub bundled: Option<Bundled>,
    pub metrics: TaskMetrics,
    pub operators: Vec<OperatorProfile>,
    pub optimizations: OptimizationCounts,
    /// As in its launch.
    pub unlogged_usage: Vec<Usage>,
}
