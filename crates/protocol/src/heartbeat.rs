//! A coordinator's sign of life, which it rewrites in the ledger twice a second.

use bytes::Bytes;

use crate::NodeId;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Heartbeat {
    pub id: NodeId,
    pub url: String,
    /// Higher in each heartbeat.
    pub count: u64,
    pub engine_version: u32,
    pub stable: bool,
    pub draining: bool,
    /// If it falls silent now, the kernel has most likely killed it for that.
    pub short_of_memory: bool,
    /// How many workers it could give tasks to.
    pub workers: u32,
    /// The writer's reading of the ledger's clock.
    pub ledger_time_us: i64,
    /// What its queries still ask of the fleet, in the encoding of its engine version's scheduler.
    pub demand: Bytes,
}
