//! What a finished attempt leaves behind.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::AttemptId;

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
    pub run_us: u64,
    pub cpu_us: u64,
    /// Time spent waiting for a lost input to be rebuilt.
    pub blocked_us: u64,
    pub scanned_bytes: u64,
    pub fetched_bytes: u64,
    pub spilled_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    pub id: AttemptId,
    pub basis: Generation,
    pub rows: u64,
    /// Size as Arrow, which is what a reader needs to hold it.
    pub bytes: u64,
    /// Size as it is held, sent and saved.
    pub stored_bytes: u64,
    /// Independent of row order. Present for `Exact` shuffle stages.
    pub digest: Option<u64>,
    /// Present if the launch asked for it, and otherwise empty.
    pub partition_bytes: Vec<u64>,
    /// Present for the result stage.
    pub pages: Option<Pages>,
    /// Whether it outlives its worker.
    pub saved: bool,
    pub metrics: TaskMetrics,
}
