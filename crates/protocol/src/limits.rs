//! What a query may use. It is fixed at acceptance, so every owner holds the query to the same.

use serde::{Deserialize, Serialize};

/// `None` is no limit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Limits {
    /// From its acceptance.
    pub run_ms: Option<u64>,
    /// From its leaving the queue.
    pub execution_ms: Option<u64>,
    pub cpu_ms: Option<u64>,
    pub scan_bytes: Option<u64>,
    /// What its operators may hold at once, on all workers and on any one.
    pub memory_bytes: Option<u64>,
    pub worker_memory_bytes: Option<u64>,
    pub result_bytes: Option<u64>,
    /// How far its result may get ahead of its reader before it pauses.
    pub unread_bytes: Option<u64>,
    pub concurrency: Vec<Concurrency>,
    pub cpu_quotas: Vec<CpuQuota>,
}

/// The query waits while this account has used so much CPU time. It regains as much in each period.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CpuQuota {
    /// Names a user or a group.
    pub account: String,
    pub cpu_ms: u64,
    pub period_ms: u64,
}

/// The query waits while so many of this account's are running, on all coordinators together.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Concurrency {
    /// Names a user or a group.
    pub account: String,
    pub queries: u32,
}
