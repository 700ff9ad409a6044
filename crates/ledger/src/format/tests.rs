//! Bytes that were once written must read the same for ever.
//!
//! `samples.txt` holds one value of each kind, as this format first wrote it. Lines are added to it, never changed.
//! When a type gains a field, its sample below gets that field's zero, and a new sample shows the field in use.

use std::fmt::Debug;
use std::sync::Arc;

use holdfast_protocol::*;

use super::*;
use crate::retire::Remains;
use crate::stored::Stored;
use crate::{Digest, shrink};

#[track_caller]
fn check<T: Format + PartialEq + Debug>(name: &str, value: T) {
    let written = encode(&value);
    assert_eq!(decode::<T>(&written).unwrap(), value, "{name} does not survive being written and read");
    let line = include_str!("samples.txt").lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    let Some(line) = line else { panic!("add this line to samples.txt:\n{name} {}", hex::encode(written)) };
    let committed = hex::decode(line).unwrap();
    assert_eq!(decode::<T>(&committed).unwrap(), value, "old bytes of {name} now read otherwise");
    let from_a_later_version = [&committed[..], &unknown_field()].concat();
    assert_eq!(decode::<T>(&from_a_later_version).unwrap(), value);
}

fn unknown_field() -> Vec<u8> {
    let mut bytes = Vec::new();
    prost::encoding::string::encode(999, &"new".to_owned(), &mut bytes);
    bytes
}

fn node() -> NodeId {
    NodeId::new(Role::Coordinator, 0x3f2a)
}

fn record(entry: Entry) -> Record {
    Record { writer: node(), entries: vec![entry] }
}

fn attempt() -> AttemptId {
    AttemptId { task: TaskId { stage: StageId(1), index: 2 }, attempt: Attempt { epoch: Epoch(3), number: 4 } }
}

fn stats() -> QueryStats {
    QueryStats {
        tasks: 1,
        tasks_finished: 2,
        tasks_rerun: 3,
        takeovers: 4,
        wasted_ms: 5,
        cpu_ms: 6,
        scanned_bytes: 7,
        shuffled_bytes: 8,
        ..QueryStats::default()
    }
}

fn metrics() -> TaskMetrics {
    TaskMetrics {
        run_us: 1,
        cpu_us: 2,
        blocked_us: 3,
        scanned_bytes: 4,
        fetched_bytes: 5,
        spilled_bytes: 6,
        ..TaskMetrics::default()
    }
}

fn accepted() -> Record {
    let context = QueryContext {
        limits: Limits::default(),
        user: "ada".into(),
        class: Class::Dashboard,
        durability: Durability::WriteThrough,
        page_rows: 10,
        accepted_at_us: 1_800_000_000_000_000,
        ledger_time_us: 77,
        catalog: "lake".into(),
        schema: "sales".into(),
        time_zone: "Asia/Kolkata".into(),
        reuse_scope: None,
        disabled_optimizations: Default::default(),
        timeline: Default::default(),
    };
    record(Entry::Accepted(Arc::new(Acceptance {
        scan_bytes: 0,
        sql: "SELECT 1".into(),
        context: context.into(),
        engine_version: 9,
        columns: vec![Column { name: "n".into(), sql_type: "bigint".into() }],
        schema: "schema".into(),
        plan: "plan".into(),
        origin: None,
        change: None,
        access: Access::default(),
    })))
}

fn published() -> Record {
    let segment = |pages, inline| Segment { output: attempt(), pages, rows: 15, inline };
    record(Entry::Published(vec![segment(2, None), segment(0, None), segment(1, Some("rows".into()))]))
}

fn ended(outcome: Outcome) -> Record {
    record(Entry::Ended(Ending { outcome, stats: stats(), elapsed_ms: 12, outage_ms: 0, details: None }))
}

fn failed(code: ErrorCode) -> Record {
    ended(Outcome::Failed(QueryError::new(code, "why")))
}

#[test]
fn records_read_as_they_were_written() {
    let reads = vec![Read { producers: 1..2, partitions: 3..4 }];
    let stage = |repeatability, sink| {
        let tasks = vec![
            Task { splits: "splits".into(), reads: reads.clone(), affinity: Some(5), ..Task::default() },
            Task::default(),
        ];
        let (id, label, body, inputs) = (StageId(6), "scan".into(), "body".into(), vec![StageId(7)]);
        Arc::new(Stage {
            id,
            label,
            body,
            inputs,
            tasks,
            scan_bytes: 0,
            repeatability,
            sink,
            always_saved: false,
            optimizations: Default::default(),
        })
    };
    let stages = vec![
        stage(Repeatability::Exact, Sink::Shuffle { partitions: 8 }),
        stage(Repeatability::Equivalent, Sink::Result { ordered: false }),
        stage(Repeatability::Volatile, Sink::Result { ordered: true }),
    ];
    let step = PlanStep { stages, open: vec![StageId(1)], awaited: vec![StageId(2)], progress: "progress".into() };
    let winners = vec![attempt().attempt];
    let choice = Choice { stage: StageId(1), basis: Generation(2), generation: Generation(3), winners };
    let output = Output {
        piece: None,
        id: attempt(),
        basis: Generation(1),
        rows: 2,
        bytes: 3,
        stored_bytes: 4,
        digest: Some(5),
        partition_bytes: vec![6, 7],
        pages: Some(Pages { count: 8, inline: Some("rows".into()) }),
        saved: true,
        bundled: None,
        metrics: metrics(),
        operators: Vec::new(),
        optimizations: Default::default(),
        unlogged_usage: Vec::new(),
    };
    check("accepted", accepted());
    check("planned", record(Entry::Planned(step.into())));
    check("claimed", record(Entry::Claimed { epoch: Epoch(2), serial: 3 }));
    check("chosen", record(Entry::Chosen(choice)));
    let usage = Usage { stage: StageId(0), cpu_us: 1, scanned_bytes: 2, reused_bytes: 3, fetched_bytes: 4 };
    check("saved-usage", record(Entry::Saved(vec![Output { unlogged_usage: vec![usage], ..output.clone() }])));
    check("saved-piece", record(Entry::Saved(vec![Output { piece: Some(0), ..output.clone() }])));
    check("saved", record(Entry::Saved(vec![output])));
    let division = holdfast_protocol::Division { pieces: 2, units: 3, reads: 4, by_producers: true };
    let mut divisible = stage(Repeatability::Exact, Sink::Shuffle { partitions: 8 });
    Arc::make_mut(&mut divisible).tasks[0].division = division;
    let step = PlanStep { stages: vec![divisible], open: vec![], awaited: vec![], progress: "".into() };
    check("planned-divisible", record(Entry::Planned(step.into())));
}

#[test]
fn records_of_progress_and_endings_read_as_they_were_written() {
    check("released", record(Entry::Released(vec![Release { stage: StageId(1), before: attempt().attempt }])));
    check("published", published());
    check("progress", record(Entry::Progress(stats())));
    let billed = QueryStats { attempts: 9, billed_cpu_us: 10, store_gets: 11, store_puts: 12, ..stats() };
    check("billed", record(Entry::Progress(billed)));
    check("billed_on_demand", record(Entry::Progress(QueryStats { on_demand_cpu_us: 4, ..billed })));
    check("recovered", record(Entry::Progress(QueryStats { recovery_attempts: 2, ..stats() })));
    let admitted = QueryStats { admitted_ms: Some(0), published_bytes: 13, ..stats() };
    check("admitted", record(Entry::Progress(admitted)));
    check("crashed", record(Entry::Crashed(attempt())));
    check(
        "used",
        record(Entry::Used(vec![Usage {
            stage: StageId(1),
            cpu_us: 2,
            scanned_bytes: 3,
            reused_bytes: 0,
            fetched_bytes: 4,
        }])),
    );
    check("reprieved", record(Entry::Reprieved(Reprieve { attempt: attempt(), age_ms: 7 })));
    check(
        "waited",
        record(Entry::Waited(Waited { stalled_ms: 1, without_workers_ms: 2, committing_ms: 3, put_off_ms: 4 })),
    );
    check("panicked", record(Entry::Panicked(attempt())));
    check("probation", record(Entry::Probation(holdfast_protocol::Probation { strikes: 3, is_held: true })));
    check("acquitted", record(Entry::Acquitted));
    check("crashed_owner", record(Entry::CrashedOwner));
    check("complete", ended(Outcome::Complete));
    check("failed", failed(ErrorCode::SnapshotGone));
    check("cancelled", ended(Outcome::Cancelled));
}

#[test]
fn what_is_left_of_an_ended_query_reads_as_it_was_written() {
    let mut log = QueryLog::new("q".parse().unwrap(), &accepted()).unwrap();
    log.apply(&published());
    log.apply(&failed(ErrorCode::DivisionByZero));
    let (inline, object) = (Stored::Inline("packed".into()), Stored::Object { checksum: [7; 32], outline: "o".into() });
    check("retired-log", QueryLog { has_gap: true, ..shrink(&log) });
    check("digest", Digest::of(&log));
    check("inline", inline.clone());
    check("object", object.clone());
    check("retired", Remains::Retired { log: inline, profile: Some(object) });
    check("tombstone", Remains::Tombstone { user: String::new() });
    check(
        "summaries",
        vec![crate::Summary { query: crate::Unaudited::whole(&log), has_objects: true, acknowledged: None }],
    );
}

#[test]
fn a_write_reads_as_it_was_written() {
    let ([Entry::Accepted(reading)], [Entry::Published(segments)]) =
        (&accepted().entries[..], &published().entries[..])
    else {
        unreachable!()
    };
    let change = Change { kind: "INSERT".into(), token: "t".into(), has_rows: true, intent: "intent".into() };
    let writing = Entry::Accepted(Arc::new(Acceptance { change: Some(change), ..Acceptance::clone(reading) }));
    let first = Record { writer: node(), entries: vec![writing, Entry::Prepared(segments.clone()), Entry::Withdrawn] };
    check("write", first.clone());
    let mut log = QueryLog::new("q".parse().unwrap(), &first).unwrap();
    log.apply(&failed(ErrorCode::CommitConflict));
    check("retired-write", shrink(&log));
    check("retired-write-with-preparer", shrink(&log));

    let mut log = QueryLog::new("q".parse().unwrap(), &first).unwrap();
    check("noted", record(Entry::Noted("note".into())));
    log.apply(&record(Entry::Noted("note".into())));
    log.apply(&failed(ErrorCode::CommitConflict));
    check("retired-with-note", shrink(&log));
}

#[test]
fn what_a_statement_was_allowed_reads_as_it_was_written() {
    let [Entry::Accepted(plain)] = &accepted().entries[..] else { unreachable!() };
    let (tables, target) = (vec!["a.b.c".into()], Some("a.b.d".into()));
    let access = Access { clearance: Clearance::Groups, has_barrier: true, tables, target, ..Access::default() };
    let pinning = Access { snapshots: vec![-1, i64::MAX], ..Access::default() };
    check(
        "pinned-snapshots",
        record(Entry::Accepted(Arc::new(Acceptance { access: pinning, ..Acceptance::clone(plain) }))),
    );
    let first = record(Entry::Accepted(Arc::new(Acceptance { access, ..Acceptance::clone(plain) })));
    check("access", first.clone());
    check("unaudited-with-access", crate::Unaudited::of(&QueryLog::new("q".parse().unwrap(), &first).unwrap()));
}

#[test]
fn a_version_that_conceals_nothing_finds_no_details_in_an_ending() {
    let access = Access { has_barrier: true, ..Access::default() };
    let outcome = Outcome::Failed(QueryError::new(ErrorCode::InvalidValue, "SECRET"));
    let Entry::Accepted(plain) = &accepted().entries[0] else { unreachable!() };
    let ending = Ending::new(&Acceptance { access, ..Acceptance::clone(plain) }, outcome, stats(), 12, 0);
    assert!(!format!("{:?}", Ending { details: None, ..ending.clone() }).contains("SECRET"));
    check("ended-with-details", record(Entry::Ended(Ending { outcome: Outcome::Cancelled, ..ending })));
}

#[test]
fn a_profile_reads_as_it_was_written() {
    let stage = StageProfile {
        id: StageId(1),
        label: "scan".into(),
        inputs: vec![StageId(2)],
        repeatability: Repeatability::Exact,
        tasks: 3,
        tasks_finished: 4,
        tasks_rerun: 5,
        rows: 6,
        bytes: 7,
        metrics: metrics(),
        slowest_task_us: 8,
        started_ms: Some(0),
        finished_ms: Some(9),
        operators: Vec::new(),
        optimizations: Default::default(),
    };
    let span =
        |end| AttemptSpan { piece: None, id: attempt(), worker: node(), rerun: true, started_ms: 1, ended_ms: 2, end };
    let attempts = {
        use AttemptEnd::*;
        [Running, Won, Discarded, Returned, Failed, Lost].map(span).into()
    };
    let marks = {
        use MarkKind::*;
        let mark = |kind| Mark { at_ms: 1, kind, node: Some(node()) };
        [Notice, Drained, Suspected, Lost, Rollback, Restart, Takeover].map(mark).into()
    };
    let waits =
        Waits { admission_ms: 1, slots_ms: 2, planning_ms: 3, ledger_ms: 4, takeover_ms: 5, ..Waits::default() };
    check("profile", Profile { stats: stats(), waits, stages: vec![stage], attempts, marks });
}

#[test]
fn the_account_of_a_querys_time_reads_as_it_was_written() {
    let waits = Waits {
        workers_ms: 1,
        computing_ms: 2,
        store_ms: 3,
        stages_ms: 4,
        recovery_ms: 5,
        reader_ms: 6,
        ..Waits::default()
    };
    let metrics = TaskMetrics {
        queued_us: 1,
        core_wait_us: 2,
        store_wait_us: 3,
        store_bytes: 4,
        result_bytes: 5,
        ..TaskMetrics::default()
    };
    let stage = StageProfile {
        id: StageId(0),
        label: String::new(),
        inputs: Vec::new(),
        repeatability: Repeatability::Exact,
        tasks: 1,
        tasks_finished: 1,
        tasks_rerun: 0,
        rows: 0,
        bytes: 0,
        metrics,
        slowest_task_us: 0,
        started_ms: None,
        finished_ms: None,
        operators: Vec::new(),
        optimizations: Default::default(),
    };
    let operators = vec![OperatorProfile { name: "Sort".into(), rows: 1, time_us: 2, peak_memory_bytes: 3 }];
    let stages = vec![StageProfile { operators, ..stage.clone() }];
    check("profile-with-operators", Profile { stages, ..Profile::default() });
    let stages = vec![StageProfile { optimizations: [("band_join".into(), 2)].into(), ..stage.clone() }];
    check("profile-with-optimizations", Profile { stages, ..Profile::default() });
    check("profile-with-all-waits", Profile { waits, stages: vec![stage], ..Profile::default() });
}

#[test]
fn hints_read_as_they_were_written() {
    let (id, url) = (node(), "http://c".into());
    let heartbeat = Heartbeat {
        id,
        url,
        count: 1,
        engine_version: 2,
        stable: true,
        draining: false,
        short_of_memory: false,
        workers: 3,
        ledger_time_us: 4,
        demand: Bytes::new(),
    };
    check("heartbeat", heartbeat);
    check("owner", node());
}

#[test]
fn quotas_and_groups_read_as_they_were_written() {
    let Entry::Accepted(before) = accepted().entries.remove(0) else { panic!("it is an acceptance") };
    let cpu_quotas = vec![CpuQuota { account: "group etl".into(), cpu_ms: 1, period_ms: 2 }];
    let context = QueryContext { limits: Limits { cpu_quotas, ..Limits::default() }, ..(*before.context).clone() };
    let origin = Some(Origin { groups: vec!["etl".into()], ..Origin::default() });
    let acceptance = Acceptance { context: context.into(), origin, ..Acceptance::clone(&before) };
    check("accepted-with-quota-and-groups", record(Entry::Accepted(acceptance.into())));
}

#[test]
fn an_entry_or_an_error_code_of_a_later_version_is_no_obstacle() {
    let mut bytes = encode(&published()).to_vec();
    prost::encoding::bytes::encode(2, &unknown_field(), &mut bytes);
    assert_eq!(decode::<Record>(&bytes).unwrap(), published());

    for (code, nearest) in [(ErrorCode::DiskFull, ErrorCode::Internal), (ErrorCode::Expired, ErrorCode::InvalidQuery)] {
        let mut bytes = encode(&failed(code)).to_vec();
        let name = bytes.windows(code.name().len()).position(|window| window == code.name().as_bytes()).unwrap();
        bytes[name] = b'Z';
        assert_eq!(decode::<Record>(&bytes).unwrap(), failed(nearest));
    }
}

#[test]
fn a_value_of_the_first_release_is_refused_by_name() {
    let tombstone = Bytes::from_static(b"\x01\x03ada");
    assert!(decode::<Remains>(&tombstone).unwrap_err().to_string().contains("written by Holdfast 0.1"));
}
