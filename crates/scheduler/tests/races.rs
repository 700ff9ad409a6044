//! Races that the simulator found. It takes thousands of seeds to meet one, and any change reshuffles the seeds, so
//! each is pinned here by hand.

use std::sync::Arc;

use holdfast_protocol::{
    Acceptance, Entry, Envelope, Holding, NodeId, QueryContext, QueryId, QueryLog, Record, Role, ToCoordinator,
    ToWorker, WorkerInfo,
};
use holdfast_scheduler::Time;
use holdfast_scheduler::owner::{Action, Scheduler, Settings};

const NOW: Time = Time::from_micros(1 << 40);

fn scheduler() -> Scheduler {
    Scheduler::new(NodeId::new(Role::Coordinator, 2), Settings::default(), NOW)
}

fn query() -> QueryId {
    "q".parse().unwrap()
}

fn accepted_by_another() -> QueryLog {
    let context = Arc::new(QueryContext::default());
    let (sql, engine_version, columns, schema, plan) = Default::default();
    let acceptance = Acceptance {
        scan_bytes: 0,
        sql,
        context,
        engine_version,
        columns,
        schema,
        plan,
        origin: None,
        change: None,
        access: Default::default(),
    };
    let first = Record { writer: NodeId::new(Role::Coordinator, 1), entries: vec![Entry::Accepted(acceptance.into())] };
    QueryLog::new(query(), &first).unwrap()
}

fn claim(scheduler: &mut Scheduler, log: &QueryLog) -> Arc<Record> {
    scheduler.handle_orphan(NOW, log.clone());
    match scheduler.poll(NOW).as_slice() {
        [Action::Append { record, .. }] => record.clone(),
        other => panic!("expected one append, not {other:?}"),
    }
}

/// If it could, the ledger would call it written, and the epoch would run twice with the same attempt names.
#[test]
fn a_claim_from_a_stale_read_cannot_pass_for_an_earlier_claim() {
    let (mut scheduler, stale) = (scheduler(), accepted_by_another());
    let first = claim(&mut scheduler, &stale);

    let mut log = stale.clone();
    log.apply(&first);
    let entries = vec![Entry::Claimed { epoch: log.epoch.next(), serial: 0 }];
    log.apply(&Record { writer: NodeId::new(Role::Coordinator, 3), entries });
    scheduler.handle_log(NOW, &log);
    assert!(!scheduler.owns(&query()));

    assert_ne!(claim(&mut scheduler, &stale), first);
}

/// The claim made the worker count on this coordinator to say when the query ends, so it would keep it for ever.
#[test]
fn a_worker_whose_inventory_comes_after_the_end_is_told_that_nobody_owns_the_query() {
    let (mut scheduler, id) = (scheduler(), NodeId::new(Role::Worker, 1));
    let hello = ToCoordinator::Hello(WorkerInfo {
        id,
        url: "".into(),
        pool: "".into(),
        zone: "".into(),
        slots: 1,
        memory_bytes: 0,
    });
    let holdings = vec![Holding { query: query(), running: Vec::new(), outputs: Vec::new() }];
    for (sequence, message) in (0..).zip([hello, ToCoordinator::Inventory { round: 1, holdings }]) {
        scheduler.handle_message(NOW, id, Envelope { session: 1, sequence, message });
    }
    let disown = ToWorker::Disown { query: query() };
    let tells = |action: &Action| matches!(action, Action::Send { envelope, .. } if envelope.message == disown);
    assert!(scheduler.poll(NOW).iter().any(tells));
}
