//! Open bugs, each with an entry in `journal/bugs/`. These tests assert the right outcome, and are expected to fail.

use holdfast_protocol::{
    Attempt, AttemptId, Envelope, Epoch, Launch, NodeId, OperatorProfile, Output, QueryId, Repeatability, Role, Saving,
    Sink, StageId, Task, TaskId, ToWorker, WorkerInfo, codec,
};
use holdfast_scheduler::Time;
use holdfast_scheduler::worker::{Action, Settings, Worker};

const NOW: Time = Time::from_micros(1 << 40);
/// What `holdfast_net` lets a link carry.
const MAX_FRAME_BYTES: usize = 256 << 20;

fn launch(id: AttemptId) -> Launch {
    Launch {
        id,
        basis: Default::default(),
        context: Default::default(),
        body: Default::default(),
        task: Task { splits: Default::default(), reads: Vec::new(), affinity: None, scan_key: None },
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
    }
}

/// One report of 1 MiB stands for a thousand or so real ones.
fn output(id: AttemptId) -> Output {
    let operator = OperatorProfile { name: "x".repeat(1 << 20), rows: 0, time_us: 0, peak_memory_bytes: 0 };
    let (basis, rows, bytes, stored_bytes, digest, partition_bytes, pages, saved, metrics) = Default::default();
    Output {
        id,
        basis,
        rows,
        bytes,
        stored_bytes,
        digest,
        partition_bytes,
        pages,
        saved,
        metrics,
        operators: vec![operator],
    }
}

/// `journal/bugs/faults-inventory-too-large-for-link.md`
#[test]
#[should_panic(expected = "no link carries")]
fn a_link_can_carry_the_inventory_of_a_worker_with_very_many_outputs() {
    let (url, pool, zone) = Default::default();
    let info = WorkerInfo { id: NodeId::new(Role::Worker, 1), url, pool, zone, slots: 1, memory_bytes: 1 << 30 };
    let (mut worker, owner) = (Worker::new(info, Settings::default(), NOW), NodeId::new(Role::Coordinator, 1));
    let (query, epoch): (QueryId, _) = ("q".parse().unwrap(), Epoch::FIRST);
    let (session, mut sequences) = (worker.handle_connected(NOW, owner), 0..);
    let mut tell = |worker: &mut Worker, message| {
        worker.handle_message(NOW, owner, Envelope { session, sequence: sequences.next().unwrap(), message });
        worker.poll(NOW)
    };
    for index in 0..257 {
        let id = AttemptId { task: TaskId { stage: StageId(0), index }, attempt: Attempt { epoch, number: index } };
        tell(&mut worker, ToWorker::Launch { query: query.clone(), epoch, launch: launch(id) });
        worker.handle_finished(NOW, &query, output(id));
    }

    for action in tell(&mut worker, ToWorker::AskInventory { round: 1, queries: vec![(query, epoch)] }) {
        if let Action::Send { envelope, .. } = action {
            let bytes = codec::encode(&envelope).len();
            assert!(bytes <= MAX_FRAME_BYTES, "no link carries {bytes} bytes");
        }
    }
}
