//! The stored forms of statistics and profiles.

use std::collections::BTreeMap;

use holdfast_protocol as live;

use super::Format;
use super::ids::AttemptId;
use super::plan::TaskMetrics;

impl Format for live::Profile {
    type Message = Profile;
}

message!(Profile for live::Profile {
    stats: QueryStats = (message, required, tag = "1"),
    waits: Waits = (message, required, tag = "2"),
    stages: Vec<StageProfile> = (message, repeated, tag = "3"),
    attempts: Vec<AttemptSpan> = (message, repeated, tag = "4"),
    marks: Vec<Mark> = (message, repeated, tag = "5"),
});

message!(QueryStats for live::QueryStats {
    tasks: u64 = (uint64, tag = "1"),
    tasks_finished: u64 = (uint64, tag = "2"),
    tasks_rerun: u64 = (uint64, tag = "3"),
    takeovers: u32 = (uint32, tag = "4"),
    wasted_ms: u64 = (uint64, tag = "5"),
    cpu_ms: u64 = (uint64, tag = "6"),
    scanned_bytes: u64 = (uint64, tag = "7"),
    reused_bytes: u64 = (uint64, tag = "40"),
    reused_result: bool = (bool, tag = "41"),
    shuffled_bytes: u64 = (uint64, tag = "8"),
    attempts: u64 = (uint64, tag = "9"),
    billed_cpu_us: u64 = (uint64, tag = "10"),
    on_demand_cpu_us: u64 = (uint64, tag = "31"),
    store_gets: u64 = (uint64, tag = "11"),
    store_puts: u64 = (uint64, tag = "12"),
    cross_zone_bytes: u64 = (uint64, tag = "30"),
    recovery_attempts: u64 = (uint64, tag = "15"),
    admitted_ms: Option<u64> = (uint64, optional, tag = "16"),
    published_bytes: u64 = (uint64, tag = "17"),
});

message!(Waits for live::Waits {
    admission_ms: u64 = (uint64, tag = "1"),
    slots_ms: u64 = (uint64, tag = "2"),
    planning_ms: u64 = (uint64, tag = "3"),
    ledger_ms: u64 = (uint64, tag = "4"),
    takeover_ms: u64 = (uint64, tag = "5"),
    workers_ms: u64 = (uint64, tag = "6"),
    computing_ms: u64 = (uint64, tag = "7"),
    store_ms: u64 = (uint64, tag = "8"),
    stages_ms: u64 = (uint64, tag = "9"),
    recovery_ms: u64 = (uint64, tag = "10"),
    reader_ms: u64 = (uint64, tag = "11"),
});

message!(StageProfile for live::StageProfile {
    id: u32 = (uint32, tag = "1"),
    label: String = (string, tag = "2"),
    inputs: Vec<u32> = (uint32, repeated, tag = "3"),
    repeatability: u32 = (uint32, tag = "4"),
    tasks: u32 = (uint32, tag = "5"),
    tasks_finished: u32 = (uint32, tag = "6"),
    tasks_rerun: u32 = (uint32, tag = "7"),
    rows: u64 = (uint64, tag = "8"),
    bytes: u64 = (uint64, tag = "9"),
    metrics: TaskMetrics = (message, required, tag = "10"),
    slowest_task_us: u64 = (uint64, tag = "11"),
    started_ms: Option<u64> = (uint64, optional, tag = "12"),
    finished_ms: Option<u64> = (uint64, optional, tag = "13"),
    operators: Vec<OperatorProfile> = (message, repeated, tag = "15"),
    optimizations: BTreeMap<String, u64> = (btree_map = "string, uint64", tag = "16"),
});

message!(OperatorProfile for live::OperatorProfile {
    name: String = (string, tag = "1"),
    rows: u64 = (uint64, tag = "2"),
    time_us: u64 = (uint64, tag = "3"),
    peak_memory_bytes: u64 = (uint64, tag = "4"),
});

message!(AttemptSpan for live::AttemptSpan {
    id: AttemptId = (message, required, tag = "1"),
    worker: String = (string, tag = "2"),
    rerun: bool = (bool, tag = "3"),
    started_ms: u64 = (uint64, tag = "4"),
    ended_ms: u64 = (uint64, tag = "5"),
    end: u32 = (uint32, tag = "6"),
    piece: Option<u32> = (uint32, optional, tag = "7"),
});

enumeration!(live::AttemptEnd {
    Running = 1,
    Won = 2,
    Discarded = 3,
    Returned = 4,
    Failed = 5,
    Lost = 6,
} unknown: Discarded);

message!(Mark for live::Mark {
    at_ms: u64 = (uint64, tag = "1"),
    kind: u32 = (uint32, tag = "2"),
    node: Option<String> = (string, optional, tag = "3"),
});

enumeration!(live::MarkKind {
    Notice = 1,
    Drained = 2,
    Suspected = 3,
    Lost = 4,
    Rollback = 5,
    Restart = 6,
    Takeover = 7,
} unknown: Suspected);
