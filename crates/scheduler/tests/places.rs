//! A rebuild must start on a worker that is full of scans. Those have their broadcast input already, so they never block,
//! while every worker that joined after the loss waits for the rebuild.

mod common;

use common::{attempt, info, launch, output};
use holdfast_protocol::{
    Envelope, Epoch, Launch, Limits, NodeId, QueryContext, QueryId, Role, StageId, ToWorker, WorkerInfo,
};
use holdfast_scheduler::Time;
use holdfast_scheduler::worker::{Action, Settings, Worker};

const NOW: Time = Time::from_micros(1 << 40);

/// A worker of four slots. Each method returns the tasks that start as a result.
struct Rig {
    worker: Worker,
    owner: NodeId,
    query: QueryId,
    session: u64,
    sequence: u64,
}

impl Rig {
    fn new() -> Self {
        let mut worker = Worker::new(WorkerInfo { slots: 4, ..info() }, Settings::default(), NOW);
        let owner = NodeId::new(Role::Coordinator, 1);
        let session = worker.handle_connected(NOW, owner);
        Self { worker, owner, query: "q".parse().unwrap(), session, sequence: 0 }
    }

    fn launch(&mut self, launches: impl IntoIterator<Item = Launch>) -> Vec<u32> {
        for launch in launches {
            let message = ToWorker::Launch { query: self.query.clone(), epoch: Epoch::FIRST, launch };
            self.worker.handle_message(
                NOW,
                self.owner,
                Envelope { session: self.session, sequence: self.sequence, message },
            );
            self.sequence += 1;
        }
        self.started()
    }

    fn finish(&mut self, index: u32) -> Vec<u32> {
        self.worker.handle_finished(NOW, &self.query, output(attempt(index), 0));
        self.started()
    }

    fn started(&mut self) -> Vec<u32> {
        let index = |action| if let Action::Start { launch, .. } = action { Some(launch.id.task.index) } else { None };
        self.worker.poll(NOW).into_iter().filter_map(index).collect()
    }
}

fn scan(index: u32) -> Launch {
    Launch { waits_for_store: true, ..launch(attempt(index)) }
}

fn rebuild(index: u32) -> Launch {
    Launch { rebuild: true, ..launch(attempt(index)) }
}

#[test]
fn one_rebuild_at_a_time_starts_beside_two_scans_for_each_slot() {
    let mut rig = Rig::new();
    assert_eq!(rig.launch((0..9).map(scan)).len(), 8);
    assert_eq!(rig.launch([rebuild(100), rebuild(101)]), [100]);
    assert_eq!(rig.finish(100), [101]);
}

#[test]
fn a_scan_does_not_take_the_room_that_a_rebuild_waits_for() {
    let mut rig = Rig::new();
    assert_eq!(rig.launch((0..2).map(attempt).map(launch)).len(), 2);
    assert_eq!(rig.launch((2..12).map(scan)).len(), 6);
    assert_eq!(rig.launch([rebuild(100)]).len(), 0);
    assert_eq!(rig.finish(2).len(), 0);
    assert_eq!(rig.finish(3), [100, 8]);
}

#[test]
fn under_a_limit_on_memory_blocked_readers_keep_out_further_readers_but_not_their_inputs() {
    let limited = Limits { worker_memory_bytes: Some(1 << 20), ..Limits::default() };
    for (limits, started) in [(Limits::default(), vec![100, 4, 5, 6]), (limited, vec![100])] {
        let context = std::sync::Arc::new(QueryContext { limits, ..QueryContext::default() });
        let task = |stage, index| {
            let mut id = attempt(index);
            id.task.stage = StageId(stage);
            Launch { context: context.clone(), ..launch(id) }
        };
        let mut rig = Rig::new();
        assert_eq!(rig.launch((0..8).map(|index| task(1, index))), [0, 1, 2, 3]);
        for index in 0..4 {
            rig.worker.handle_blocked(NOW, &rig.query, task(1, index).id, true);
        }
        assert_eq!(rig.launch([task(0, 100)]), started);
    }
}
