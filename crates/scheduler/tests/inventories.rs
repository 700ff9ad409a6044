//! An inventory of any size, and what its owner answers, must fit a link. The simulator's links have no limits.

mod common;

use std::ops::Range;

use common::{attempt, info, launch, output};
use holdfast_protocol::{
    Acceptance, AttemptId, Entry, Envelope, Epoch, Holding, NodeId, QueryId, QueryLog, Record, Role, ToCoordinator,
    ToWorker, codec,
};
use holdfast_scheduler::Time;
use holdfast_scheduler::owner::{self, Scheduler};
use holdfast_scheduler::worker::{Action, Settings, Worker};

const NOW: Time = Time::from_micros(1 << 40);
/// What `holdfast_net` lets a link carry.
const MAX_FRAME_BYTES: usize = 256 << 20;

/// One report of 1 MiB stands for a thousand or so real ones.
#[test]
fn a_link_can_carry_the_inventory_of_a_worker_with_very_many_outputs() {
    let (mut worker, owner) = (Worker::new(info(), Settings::default(), NOW), NodeId::new(Role::Coordinator, 1));
    let (query, epoch): (QueryId, _) = ("q".parse().unwrap(), Epoch::FIRST);
    let (session, mut sequences) = (worker.handle_connected(NOW, owner), 0..);
    let mut tell = |worker: &mut Worker, message| {
        worker.handle_message(NOW, owner, Envelope { session, sequence: sequences.next().unwrap(), message });
        worker.poll(NOW)
    };
    let ids: Vec<_> = (0..257).map(attempt).collect();
    for &id in &ids {
        tell(&mut worker, ToWorker::Launch { query: query.clone(), epoch, launch: launch(id) });
        worker.handle_finished(NOW, &query, output(id, 1 << 20));
    }

    let mut listed = Vec::new();
    for action in tell(&mut worker, ToWorker::AskInventory { round: 1, queries: vec![(query, epoch)] }) {
        let Action::Send { envelope, .. } = action else { continue };
        let bytes = codec::encode(&envelope).len();
        assert!(bytes <= MAX_FRAME_BYTES, "no link carries {bytes} bytes");
        if let ToCoordinator::InventoryPart(holdings) | ToCoordinator::Inventory { holdings, .. } = envelope.message {
            listed.extend(holdings.iter().flat_map(|it| &it.outputs).map(|it| it.id));
        }
    }
    assert_eq!(listed, ids);
}

/// Sends each session's messages to an owner that has no use for any output. Returns its orders to discard.
fn discards_after(sessions: Vec<Vec<ToCoordinator>>) -> Vec<Vec<AttemptId>> {
    let me = NodeId::new(Role::Coordinator, 1);
    let (sql, context, engine_version, columns, schema, plan, origin, change, access) = Default::default();
    let acceptance =
        Acceptance { scan_bytes: 0, sql, context, engine_version, columns, schema, plan, origin, change, access };
    let first = Record { writer: me, entries: vec![Entry::Accepted(acceptance.into())] };
    let mut scheduler = Scheduler::new(me, owner::Settings::default(), NOW);
    scheduler.handle_accepted(NOW, QueryLog::new("q".parse().unwrap(), &first).unwrap(), Vec::new());
    for (session, messages) in (1..).zip(sessions) {
        for (sequence, message) in (0..).zip([ToCoordinator::Hello(info())].into_iter().chain(messages)) {
            scheduler.handle_message(NOW, info().id, Envelope { session, sequence, message });
        }
    }
    let discarded = |action| match action {
        owner::Action::Send { envelope: Envelope { message: ToWorker::Discard { attempts, .. }, .. }, .. } => {
            Some(attempts)
        }
        _ => None,
    };
    scheduler.poll(NOW).into_iter().filter_map(discarded).collect()
}

fn holdings(indexes: Range<u32>) -> Vec<Holding> {
    let outputs = indexes.map(|index| output(attempt(index), 1)).collect();
    vec![Holding { query: "q".parse().unwrap(), running: Vec::new(), outputs }]
}

/// A link ends when 16,384 messages wait for it, and the next one would begin with the same inventory.
#[test]
fn very_many_useless_outputs_are_discarded_with_one_order() {
    let inventory = ToCoordinator::Inventory { round: 1, holdings: holdings(0..20_000) };
    assert_eq!(Vec::from_iter(discards_after(vec![vec![inventory]]).iter().map(Vec::len)), [20_000]);
}

#[test]
fn the_parts_of_an_inventory_count_only_with_its_end_in_the_same_session() {
    let part = |indexes| ToCoordinator::InventoryPart(holdings(indexes));
    let end = ToCoordinator::Inventory { round: 2, holdings: holdings(3..4) };
    let sessions = vec![vec![part(0..1)], vec![part(1..2), part(2..3), end, part(4..5)]];
    assert_eq!(discards_after(sessions), [[1, 2, 3].map(attempt)]);
}
