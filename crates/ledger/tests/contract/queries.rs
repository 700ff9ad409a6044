//! The life of a query in the ledger, with zombies at each stage.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use holdfast_ledger::{Appended, Footprint, Found, Ledger, LiveQuery, Reading, Share};
use holdfast_protocol::*;
use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::on_each_back_end;

const ACCEPTED_AT_US: i64 = 1_800_000_000_000_000;

fn node(number: u64) -> NodeId {
    NodeId::new(Role::Coordinator, number)
}

fn acceptance(plan_bytes: usize) -> Record {
    let context = QueryContext { user: "ada".into(), ledger_time_us: ACCEPTED_AT_US, ..QueryContext::default() };
    let acceptance = Acceptance {
        scan_bytes: 0,
        origin: None,
        sql: "SELECT 1".into(),
        context: context.into(),
        engine_version: ENGINE_VERSION,
        columns: Vec::new(),
        schema: Bytes::new(),
        plan: (0..plan_bytes).map(|_| rand::random::<u8>()).collect(),
        change: None,
        access: Default::default(),
    };
    Record { writer: node(1), entries: vec![Entry::Accepted(acceptance.into())] }
}

fn claim(writer: u64) -> Record {
    Record { writer: node(writer), entries: vec![Entry::Claimed { epoch: Epoch(2), serial: 0 }] }
}

fn completion(writer: u64, elapsed_ms: u64) -> Record {
    let task = TaskId { stage: StageId(0), index: 0 };
    let output = AttemptId { task, attempt: Attempt { epoch: Epoch::FIRST, number: 0 } };
    let segment = Segment { output, pages: 1, rows: 1, inline: Some("rows".into()) };
    let ending =
        Ending { outcome: Outcome::Complete, stats: QueryStats::default(), elapsed_ms, outage_ms: 0, details: None };
    Record { writer: node(writer), entries: vec![Entry::Published(vec![segment]), Entry::Ended(ending)] }
}

async fn open(url: &str) -> (Ledger, QueryId) {
    open_with(url, Arc::new(InMemory::new())).await
}

async fn open_with(url: &str, store: Arc<InMemory>) -> (Ledger, QueryId) {
    let ledger = Ledger::open(url, store).unwrap();
    ledger.pair(&crate::address("memory")).await.unwrap();
    ledger.follow_archive().await.unwrap();
    (ledger, "q".parse().unwrap())
}

async fn read(ledger: &Ledger, query: &QueryId, known: Option<&Reading>) -> Reading {
    match ledger.read(query, known.map(|known| known.log.clone())).await.unwrap() {
        Found::Query(reading) => reading,
        other => panic!("expected a query, found {other:?}"),
    }
}

async fn run_and_retire(ledger: &Ledger, query: &QueryId, elapsed_ms: u64) {
    ledger.append(query, 0, &acceptance(100)).await.unwrap();
    ledger.append(query, 1, &completion(1, elapsed_ms)).await.unwrap();
    ledger.retire(&read(ledger, query, None).await.log, None, Footprint::Ample).await.unwrap();
}

/// One round makes the batch, and the next purges it.
async fn archive(ledger: &Ledger) {
    for _ in 0..2 {
        ledger.archive(Duration::ZERO, |_| async { Ok(()) }).await.unwrap();
    }
}

async fn keys_of_queries(url: &str) -> u64 {
    let (kv, mut count) = (holdfast_ledger::kv::open(url).unwrap(), 0);
    for table in ["live/", "log/", "owner/", "ended/", "ack/", "history/", "user-history/", "audit/"] {
        count += kv.count(table.into()).await.unwrap();
    }
    count
}

#[tokio::test]
async fn a_takeover_fences_the_old_owner() {
    on_each_back_end(async |url| {
        let (ledger, query) = open(url).await;
        assert!(matches!(ledger.read(&query, None).await.unwrap(), Found::Nothing));
        let first = acceptance(100);
        assert_eq!(ledger.append(&query, 0, &first).await.unwrap(), Appended::Written);
        let before = read(&ledger, &query, None).await;

        assert_eq!(ledger.append(&query, 1, &claim(2)).await.unwrap(), Appended::Written);
        assert_eq!(ledger.append(&query, 1, &claim(3)).await.unwrap(), Appended::Conflict);
        assert_eq!(ledger.append(&query, 1, &completion(1, 5)).await.unwrap(), Appended::Conflict);
        assert_eq!(ledger.append(&query, 1, &claim(2)).await.unwrap(), Appended::Written);

        let after = read(&ledger, &query, Some(&before)).await;
        assert_eq!((after.log.owner, after.log.next_position), (node(2), 2));
        assert_eq!(after.log, read(&ledger, &query, None).await.log);
        assert_eq!(ledger.census(true).await.unwrap().live, ledger.census(false).await.unwrap().live);
        assert_eq!(ledger.live_queries().await.unwrap(), [LiveQuery { id: query, owner: Some(node(2)) }]);
    })
    .await;
}

#[tokio::test]
async fn a_zombie_revives_nothing_once_the_log_is_gone() {
    on_each_back_end(async |url| {
        let (ledger, query) = open(url).await;
        let zombie_is_refused = async || {
            for (position, record) in [(0, acceptance(100)), (1, completion(9, 1)), (2, claim(9))] {
                assert_eq!(ledger.append(&query, position, &record).await.unwrap(), Appended::Conflict);
            }
            assert_eq!(ledger.live_queries().await.unwrap(), []);
        };
        ledger.append(&query, 0, &acceptance(100)).await.unwrap();
        let stale = read(&ledger, &query, None).await;
        ledger.append(&query, 1, &completion(1, 5)).await.unwrap();
        let whole = read(&ledger, &query, None).await;
        ledger.acknowledge(&query, 0).await.unwrap();
        ledger.retire(&whole.log, Some(&Profile::default()), Footprint::Ample).await.unwrap();
        ledger.retire(&whole.log, None, Footprint::Ample).await.unwrap();
        zombie_is_refused().await;

        for _ in 0..2 {
            let retired = read(&ledger, &query, Some(&stale)).await;
            assert_eq!((retired.log.page(0), retired.acknowledged), (whole.log.page(0), Some(0)));
            assert!(retired.log.acceptance.plan.is_empty());
            assert_eq!(ledger.profile(&query).await.unwrap(), Some(Profile::default()));
            archive(&ledger).await;
            zombie_is_refused().await;
            ledger.retire(&whole.log, None, Footprint::Ample).await.unwrap();
            assert_eq!(keys_of_queries(url).await, 0);
        }

        ledger.expire(ACCEPTED_AT_US + 1_000_000).await.unwrap();
        zombie_is_refused().await;
        ledger.tidy().await.unwrap();
        assert!(
            matches!(ledger.read(&query, Some(whole.log)).await.unwrap(), Found::Expired { user } if user == "ada")
        );
    })
    .await;
}

#[tokio::test]
async fn queries_expire_in_the_order_that_they_ended_and_then_are_forgotten() {
    on_each_back_end(async |url| {
        let (ledger, oldest) = open(url).await;
        run_and_retire(&ledger, &oldest, 0).await;
        for n in 1..=50 {
            run_and_retire(&ledger, &format!("q{n}").parse().unwrap(), 1000 * n).await;
            if n % 5 == 4 {
                archive(&ledger).await;
                ledger.merge_archive().await.unwrap();
            }
        }
        assert_eq!(ledger.history(None, 100).await.unwrap().digests.len(), 51);
        let cutoff_us = ACCEPTED_AT_US + 48_000_000;
        ledger.expire(cutoff_us).await.unwrap();
        let history = async |user| ledger.history(user, 10).await.unwrap().digests;
        assert_eq!((history(Some("ada")).await, history(Some("bob")).await), (history(None).await, Vec::new()));
        assert_eq!([ledger.count_retired("ada").await.unwrap(), ledger.count_retired("bob").await.unwrap()], [1, 0]);
        assert_eq!(Vec::from_iter(history(None).await.iter().map(|digest| digest.id.as_str())), ["q50", "q49"]);

        let expired = ledger.expired_batches().await.unwrap();
        assert_eq!(expired.len(), 9);
        for batch in expired {
            ledger.delete_results(batch).await.unwrap();
        }
        assert_eq!(read(&ledger, &"q49".parse().unwrap(), None).await.log.published_pages(), 1);
        ledger.forget(ACCEPTED_AT_US - 1, Duration::ZERO).await.unwrap();
        assert!(matches!(ledger.read(&oldest, None).await.unwrap(), Found::Expired { .. }));
        ledger.forget(ACCEPTED_AT_US, Duration::ZERO).await.unwrap();
        assert!(matches!(ledger.read(&oldest, None).await.unwrap(), Found::Nothing));
        run_and_retire(&ledger, &oldest, 60_000).await;
        archive(&ledger).await;
        assert_eq!(read(&ledger, &oldest, None).await.log.ended_at_us(), Some(ACCEPTED_AT_US + 60_000_000));
    })
    .await;
}

#[tokio::test]
async fn a_large_record_lives_in_the_store_under_its_checksum() {
    on_each_back_end(async |url| {
        let store = Arc::new(InMemory::new());
        let (ledger, query) = open_with(url, store.clone()).await;
        let record = acceptance(3 << 20);
        assert_eq!(ledger.append(&query, 0, &record).await.unwrap(), Appended::Written);
        assert_eq!(ledger.append(&query, 0, &record).await.unwrap(), Appended::Written);
        assert_eq!(Some(&*read(&ledger, &query, None).await.log), QueryLog::new(query.clone(), &record).as_ref());

        let [object] = &store.list_with_delimiter(Some(&"records/q".into())).await.unwrap().objects[..] else {
            panic!("expected one object");
        };
        store.put(&object.location, "other bytes".into()).await.unwrap();
        let damaged = read(&ledger, &query, None).await;
        store.delete(&object.location).await.unwrap();
        for Reading { log, .. } in [damaged, read(&ledger, &query, None).await] {
            assert!(log.has_gap && log.acceptance.plan.is_empty());
            assert_eq!((log.owner, log.acceptance.context.user.as_str()), (node(1), "ada"));
        }
    })
    .await;
}

#[tokio::test]
async fn the_last_heartbeat_of_each_node_is_kept() {
    on_each_back_end(async |url| {
        let (ledger, _) = open(url).await;
        for (number, count) in [(1, 10), (2, 20), (1, 11), (3, 30)] {
            ledger.write_heartbeat(&heartbeat(number, count)).await.unwrap();
        }
        ledger.remove_heartbeat(node(3)).await.unwrap();
        let kept = [(node(1), Some(heartbeat(1, 11))), (node(2), Some(heartbeat(2, 20)))];
        assert_eq!(ledger.census(false).await.unwrap().heartbeats, kept);
    })
    .await;
}

#[tokio::test]
async fn a_node_that_wakes_after_it_was_forgotten_cannot_accept_the_write_that_it_had_planned() {
    on_each_back_end(async |url| {
        let (ledger, query) = open(url).await;
        ledger.write_heartbeat(&heartbeat(1, 10)).await.unwrap();
        ledger.census(false).await.unwrap();
        let mut update = acceptance(100);
        ledger.announce(&query, &update).await.unwrap();
        let Entry::Accepted(accepted) = &mut update.entries[0] else { unreachable!() };
        let accepted = Arc::make_mut(accepted);
        accepted.context = QueryContext { ledger_time_us: ledger.clock().now_us(), ..QueryContext::default() }.into();
        accepted.change =
            Some(Change { kind: "UPDATE".into(), token: "t".into(), has_rows: true, intent: Bytes::new() });

        ledger.forget_silent_node(node(1)).await.unwrap();

        assert_eq!(ledger.census(false).await.unwrap().heartbeats, []);
        ledger.write_heartbeat(&heartbeat(1, 11)).await.unwrap();
        assert!(ledger.append(&query, 0, &update).await.is_err());
        // The veto takes no room for ever.
        ledger.forget_announcements(i64::MAX).await.unwrap();
        assert_eq!(ledger.append(&query, 0, &update).await.unwrap(), Appended::Written);
    })
    .await;
}

fn heartbeat(number: u64, count: u64) -> Heartbeat {
    let (url, engine_version, stable, draining, workers, ledger_time_us) = Default::default();
    Heartbeat {
        id: node(number),
        url,
        count,
        engine_version,
        stable,
        draining,
        short_of_memory: false,
        workers,
        ledger_time_us,
        demand: Default::default(),
    }
}

#[tokio::test]
async fn one_user_cannot_use_up_the_overflow() {
    on_each_back_end(async |url| {
        let folder = tempfile::tempdir().unwrap();
        let ledger = Ledger::open(url, Arc::new(LocalFileSystem::new_with_prefix(&folder).unwrap())).unwrap();
        ledger.pair(&crate::address("folder")).await.unwrap();
        std::fs::write(folder.path().join("records"), "no folder, so the store takes no record").unwrap();
        let accepts = async |user: &str, number: u32| {
            let (query, share) =
                (format!("{user}-{number}").parse().unwrap(), Share { user: user.into(), inline_bytes: 0 });
            ledger.append_within(&query, 0, &acceptance(100), &share).await.is_ok()
        };
        let mut accepted = 0;
        while accepts("ada", accepted).await {
            accepted += 1;
        }
        assert!(accepts("bob", 0).await && accepted == 256, "{accepted}");

        let query = "ada-0".parse().unwrap();
        ledger.append(&query, 1, &completion(1, 0)).await.unwrap();
        let log = read(&ledger, &query, None).await.log;
        assert!(!log.has_gap);
        ledger.retire(&log, None, Footprint::Ample).await.unwrap();
        ledger.tidy().await.unwrap();
        assert_eq!(holdfast_ledger::kv::open(url).unwrap().count("overflow/ada-0.".into()).await.unwrap(), 0);
    })
    .await;
}

#[tokio::test]
async fn writes_get_their_locks_in_turn_and_keep_them_until_they_are_retired() {
    on_each_back_end(async |url| {
        let (ledger, _) = open(url).await;
        let ids: [QueryId; 5] = ["w", "w2", "a", "b", "c"].map(|id| id.parse().unwrap());
        let locks = [(1, 1), (1, 1), (1, 2), (1, 1), (2, 3)].map(|(name, group)| [Lock { name, group }]);
        let holders = async |from: usize| {
            let mut all = Vec::new();
            for (id, locks) in ids.iter().zip(&locks).skip(from) {
                all.push(ledger.try_lock(id, "token", locks).await.unwrap());
            }
            all
        };
        for id in &ids {
            ledger.append(id, 0, &acceptance(1)).await.unwrap();
        }
        assert_eq!(holders(0).await, [true, true, false, false, true]);
        // These acceptances name no token, so their locks stay, as if an earlier release had retired them.
        run_and_retire(&ledger, &ids[0], 1).await;
        assert_eq!(holders(1).await, [true, false, false, true]);
        run_and_retire(&ledger, &ids[1], 1).await;
        assert_eq!(holders(2).await, [true, false, true]);
        assert!(ledger.try_lock(&ids[0], "token", &locks[0]).await.is_err());
    })
    .await;
}

#[tokio::test]
async fn of_writes_that_ask_for_one_lock_at_once_one_gets_it() {
    on_each_back_end(async |url| {
        let (ledger, _) = open(url).await;
        let ask = async |group: u64| {
            let id = format!("q{group}").parse().unwrap();
            ledger.append(&id, 0, &acceptance(1)).await.unwrap();
            ledger.try_lock(&id, "token", &[Lock { name: 1, group }]).await.unwrap()
        };
        let first = futures::future::join_all((0..16).map(ask)).await;
        let second = futures::future::join_all((0..16).map(ask)).await;
        assert_eq!(second.iter().filter(|has_it| **has_it).count(), 1);
        assert!(first.iter().zip(second).all(|(first, second)| second || !first));
    })
    .await;
}

#[tokio::test]
async fn a_statement_that_ends_unknown_is_listed_only_for_a_while() {
    on_each_back_end(async |url| {
        let ((ledger, query), mut first) = (open(url).await, acceptance(1));
        let Entry::Accepted(accepted) = &mut first.entries[0] else { unreachable!() };
        let change = Some(Change { token: "token".into(), ..Change::default() });
        let context =
            QueryContext { ledger_time_us: ledger.clock().us_before(Duration::from_secs(60)), ..Default::default() };
        *accepted = Acceptance { change, context: context.into(), ..Acceptance::clone(accepted) }.into();
        let outcome = Outcome::Failed(QueryError::new(ErrorCode::CommitUnknown, "no answer"));
        let ending = Ending { outcome, stats: QueryStats::default(), elapsed_ms: 0, outage_ms: 0, details: None };
        let entries = vec![Entry::Prepared(Vec::new()), Entry::Noted("note".into()), Entry::Ended(ending)];
        ledger.append(&query, 0, &first).await.unwrap();
        ledger.append(&query, 1, &Record { writer: node(1), entries }).await.unwrap();
        ledger.retire(&read(&ledger, &query, None).await.log, None, Footprint::Ample).await.unwrap();

        let within = async |seconds| ledger.unknown_commits(Duration::from_secs(seconds)).await.unwrap();
        let [(note, left)] = &within(600).await[..] else { panic!("it is not listed") };
        assert!(note == "note" && left.as_secs() <= 540);
        assert_eq!((within(30).await, within(600).await), (vec![], vec![]));
    })
    .await;
}
