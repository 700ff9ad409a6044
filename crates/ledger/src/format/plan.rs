//! The stored forms of stages and their outputs.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use holdfast_protocol as live;
use prost::Message;

use super::Field;
use super::ids::{Attempt, AttemptId};
use crate::LedgerError;

message!(PlanStep for live::PlanStep {
    stages: Vec<Stage> = (message, repeated, tag = "1"),
    open: Vec<u32> = (uint32, repeated, tag = "2"),
    awaited: Vec<u32> = (uint32, repeated, tag = "3"),
    progress: Bytes = (bytes = "bytes", tag = "4"),
});

message!(Stage for live::Stage {
    id: u32 = (uint32, tag = "1"),
    label: String = (string, tag = "2"),
    body: Bytes = (bytes = "bytes", tag = "3"),
    inputs: Vec<u32> = (uint32, repeated, tag = "4"),
    tasks: Vec<Task> = (message, repeated, tag = "5"),
    repeatability: u32 = (uint32, tag = "6"),
    sink: Sink = (message, required, tag = "7"),
    scan_bytes: u64 = (uint64, tag = "8"),
    always_saved: bool = (bool, tag = "20"),
    optimizations: BTreeMap<String, u64> = (btree_map = "string, uint64", tag = "21"),
});

enumeration!(live::Repeatability { Exact = 1, Equivalent = 2, Volatile = 3, } unknown: Volatile);

message!(Task for live::Task {
    splits: Bytes = (bytes = "bytes", tag = "1"),
    reads: Vec<Read> = (message, repeated, tag = "2"),
    affinity: Option<u64> = (fixed64, optional, tag = "3"),
    scan_key: Option<u64> = (fixed64, optional, tag = "4"),
    division: Option<Division> = (message, optional, tag = "9"),
});

message!(Division for live::Division {
    pieces: u32 = (uint32, tag = "1"),
    units: u32 = (uint32, tag = "2"),
    reads: u64 = (uint64, tag = "3"),
    by_producers: bool = (bool, tag = "4"),
});

impl Field<Option<Division>> for live::Division {
    fn store(&self) -> Option<Division> {
        (self.pieces > 0).then(|| self.store())
    }

    fn load(stored: Option<Division>) -> Result<Self, LedgerError> {
        stored.map_or(Ok(Self::default()), Self::load)
    }
}

message!(Read for live::Read {
    producers: Span = (message, required, tag = "1"),
    partitions: Span = (message, required, tag = "2"),
});

message!(Span for Range<u32> {
    start: u32 = (uint32, tag = "1"),
    end: u32 = (uint32, tag = "2"),
});

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Sink {
    /// Absent for the result.
    #[prost(uint32, optional, tag = "1")]
    partitions: Option<u32>,
    #[prost(bool, tag = "2")]
    ordered: bool,
}

impl Field<Sink> for live::Sink {
    fn store(&self) -> Sink {
        match *self {
            Self::Shuffle { partitions } => Sink { partitions: Some(partitions), ordered: false },
            Self::Result { ordered } => Sink { partitions: None, ordered },
        }
    }

    fn load(Sink { partitions, ordered }: Sink) -> Result<Self, LedgerError> {
        Ok(partitions.map_or(Self::Result { ordered }, |partitions| Self::Shuffle { partitions }))
    }
}

message!(Choice for live::Choice {
    stage: u32 = (uint32, tag = "1"),
    basis: u32 = (uint32, tag = "2"),
    generation: u32 = (uint32, tag = "3"),
    winners: Vec<Attempt> = (message, repeated, tag = "4"),
});

message!(Output for live::Output {
    id: AttemptId = (message, required, tag = "1"),
    basis: u32 = (uint32, tag = "2"),
    rows: u64 = (uint64, tag = "3"),
    bytes: u64 = (uint64, tag = "4"),
    stored_bytes: u64 = (uint64, tag = "5"),
    digest: Option<u64> = (fixed64, optional, tag = "6"),
    partition_bytes: Vec<u64> = (uint64, repeated, tag = "7"),
    pages: Option<Pages> = (message, optional, tag = "8"),
    saved: bool = (bool, tag = "9"),
    metrics: TaskMetrics = (message, required, tag = "10"),
    operators: Vec<super::profile::OperatorProfile> = (message, repeated, tag = "15"),
    piece: Option<u32> = (uint32, optional, tag = "14"),
    bundled: Option<Bundled> = (message, optional, tag = "24"),
    unlogged_usage: Vec<super::log::Usage> = (message, repeated, tag = "51"),
    optimizations: BTreeMap<String, u64> = (btree_map = "string, uint64", tag = "52"),
});

message!(Bundled for live::Bundled {
    bundle: u64 = (fixed64, tag = "1"),
    start: u64 = (uint64, tag = "2"),
    end: u64 = (uint64, tag = "3"),
});

message!(Pages for live::Pages {
    count: u32 = (uint32, tag = "1"),
    inline: Option<Bytes> = (bytes = "bytes", optional, tag = "2"),
});

message!(TaskMetrics for live::TaskMetrics {
    run_us: u64 = (uint64, tag = "1"),
    cpu_us: u64 = (uint64, tag = "2"),
    blocked_us: u64 = (uint64, tag = "3"),
    scanned_bytes: u64 = (uint64, tag = "4"),
    reused_bytes: u64 = (uint64, tag = "40"),
    fetched_bytes: u64 = (uint64, tag = "5"),
    spilled_bytes: u64 = (uint64, tag = "6"),
    queued_us: u64 = (uint64, tag = "7"),
    core_wait_us: u64 = (uint64, tag = "8"),
    store_wait_us: u64 = (uint64, tag = "9"),
    store_bytes: u64 = (uint64, tag = "10"),
    result_bytes: u64 = (uint64, tag = "11"),
    paused_us: u64 = (uint64, tag = "12"),
    store_gets: u64 = (uint64, tag = "20"),
    store_puts: u64 = (uint64, tag = "21"),
    cross_zone_bytes: u64 = (uint64, tag = "30"),
    peak_memory_bytes: u64 = (uint64, tag = "50"),
    shared_cpu_us: u64 = (uint64, tag = "51"),
});
