//! A worker of one slot, and the simplest messages about its attempts.

use holdfast_protocol::{
    Attempt, AttemptId, Epoch, Launch, NodeId, OperatorProfile, Output, Repeatability, Role, Saving, Sink, StageId,
    Task, TaskId, WorkerInfo,
};

pub fn launch(id: AttemptId) -> Launch {
    Launch {
        piece: None,
        id,
        basis: Default::default(),
        context: Default::default(),
        body: Default::default(),
        task: Task::default(),
        inputs: Vec::new(),
        repeatability: Repeatability::Exact,
        sink: Sink::Shuffle { partitions: 1 },
        saving: Saving::Later,
        inline_limit_bytes: 0,
        allowed_result_bytes: 0,
        report_partition_bytes: false,
        rebuild: false,
        spill_level: 0,
        expected_ms: None,
        depth: 0,
        breadth: 1,
        standing: Default::default(),
        waits_for_store: false,
        time_left_ms: 1000,
        cache_peers: Vec::new(),
        relays: Vec::new(),
        unlogged_usage: Vec::new(),
    }
}

pub fn attempt(index: u32) -> AttemptId {
    AttemptId { task: TaskId { stage: StageId(0), index }, attempt: Attempt { epoch: Epoch::FIRST, number: index } }
}

pub fn info() -> WorkerInfo {
    let (url, pool, zone) = Default::default();
    WorkerInfo { id: NodeId::new(Role::Worker, 1), url, pool, zone, slots: 1, memory_bytes: 1 << 30 }
}

pub fn output(id: AttemptId, report_bytes: usize) -> Output {
    let operator = OperatorProfile { name: "x".repeat(report_bytes), rows: 0, time_us: 0, peak_memory_bytes: 0 };
    let (basis, rows, bytes, stored_bytes, digest, partition_bytes, pages, saved, metrics) = Default::default();
    Output {
        piece: None,
        id,
        basis,
        rows,
        bytes,
        stored_bytes,
        digest,
        partition_bytes,
        pages,
        saved,
        bundled: None,
        metrics,
        operators: vec![operator],
        optimizations: Default::default(),
        unlogged_usage: Vec::new(),
    }
}
