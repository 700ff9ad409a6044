use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const MINUTE_US: i64 = 60_000_000;

/// Puts a line for each number in the inbox. Statement `n` was sent `n` minutes after 1970 began.
async fn deliver(history: &History, numbers: impl Iterator<Item = i64>) {
    let line = |n: i64| {
        let at = chrono::DateTime::from_timestamp_micros(n * MINUTE_US);
        serde_json::json!({"id": "q", "at": at, "user": "ann", "sql": "SELECT 1", "state": "refused"})
    };
    let name = format!("{INBOX}/{:016x}-{:016x}.jsonl", 0, rand::random::<u64>());
    history.0.put(&name.into(), numbers.map(line).join("\n").into()).await.unwrap();
}

async fn numbers_in(history: &History, manifest: &manifest::Manifest) -> Vec<i64> {
    let mut numbers = Vec::new();
    for file in &manifest.files {
        let note = |(end_us, _)| {
            assert!((file.created.0..=file.created.1).contains(&end_us));
            numbers.push(end_us / MINUTE_US);
        };
        parquet_files::for_each_identity(history.read(&file.path()).await.unwrap().unwrap(), note).unwrap();
    }
    numbers.into_iter().sorted().collect()
}

#[tokio::test]
async fn each_statement_has_one_row_though_lines_repeat_and_coordinators_race_stall_and_die() {
    for seed in 0..3 {
        let (store, began) = (InMemory::new(), tokio::time::Instant::now());
        // An hour passes in 36 ms, so a coordinator that stalls finds its files deleted.
        let (history, now_us) = (History(Arc::new(store.clone())), || 100_000 * began.elapsed().as_micros() as i64);
        let coordinator = async |number: u64| {
            let mut random = StdRng::seed_from_u64(seed * 3 + number);
            for round in 0..30 {
                deliver(&history, random.random_range(0..=round * 5)..round * 5 + 5).await;
                let wait = Duration::from_millis([1, 2, 3, 20][random.random_range(0..4)]);
                let slow = ThrottleConfig {
                    wait_put_per_call: wait,
                    wait_get_per_call: wait,
                    wait_delete_per_call: wait,
                    ..Default::default()
                };
                let own = History(Arc::new(ThrottledStore::new(store.clone(), slow)));
                let ended = tokio::time::timeout(wait * random.random_range(1..30), own.maintain(now_us, 0)).await;
                ended.unwrap_or(Ok(())).unwrap();
            }
        };
        join_all([0, 1, 2].map(coordinator)).await;
        history.maintain(now_us, 0).await.unwrap();
        let manifest = history.latest_manifest().await.unwrap();
        assert_eq!(numbers_in(&history, &manifest).await, (0..150).collect_vec(), "seed {seed}");
        assert!(manifest.files.len() == 3 && history.list(INBOX).await.unwrap().is_empty());
    }
}

#[tokio::test]
async fn an_expired_file_stays_an_hour_for_running_queries_and_a_lost_one_is_dropped() {
    let history = History(Arc::new(InMemory::new()));
    for minute in [0, 60, 120] {
        deliver(&history, minute..minute + 1).await;
        history.maintain(|| minute * MINUTE_US, 0).await.unwrap();
    }
    let pinned = history.latest_manifest().await.unwrap();
    history.maintain(|| 180 * MINUTE_US, MINUTE_US).await.unwrap();
    assert_eq!(numbers_in(&history, &history.latest_manifest().await.unwrap()).await, [60, 120]);
    assert_eq!(numbers_in(&history, &pinned).await, [0, 60, 120]);

    history.delete(vec![pinned.files[1].path()]).await.unwrap();
    history.maintain(|| 240 * MINUTE_US, MINUTE_US).await.unwrap();
    assert_eq!(numbers_in(&history, &history.latest_manifest().await.unwrap()).await, [120]);
    assert_eq!(history.list(PARQUET).await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_history_expires_also_under_a_ledger_whose_clock_is_behind_that_of_its_writer() {
    let history = History(Arc::new(InMemory::new()));
    deliver(&history, 0..1).await;
    for (now, cutoff, files) in [(9000, 0, 1), (9001, 0, 1), (10, 0, 1), (100, 20, 0)] {
        history.maintain(|| now * MINUTE_US, cutoff * MINUTE_US).await.unwrap();
        assert_eq!(history.latest_manifest().await.unwrap().files.len(), files);
    }
}

#[tokio::test]
async fn a_copy_that_lacks_its_manifests_or_its_latest_file_keeps_each_row_that_any_file_has() {
    for lacks_manifests in [true, false] {
        let history = History(Arc::new(InMemory::new()));
        for minute in [0, 1, 60, 61, 62] {
            deliver(&history, minute..minute + 1).await;
            history.maintain(|| MINUTE_US, i64::MIN).await.unwrap();
        }
        let latest = history.latest_manifest().await.unwrap().files.pop().unwrap().path();
        history.delete(vec![latest.clone()]).await.unwrap();
        if lacks_manifests {
            let manifests = history.list(MANIFESTS).await.unwrap();
            history.delete(manifests.into_iter().map(|it| it.location).collect()).await.unwrap();
            assert!(history.pin("s3://bucket").await.is_err());
        } else {
            assert_eq!(history.fit_to_store(MINUTE_US).await.unwrap(), [latest]);
        }
        deliver(&history, [61, 63].into_iter()).await;
        history.maintain(|| MINUTE_US, i64::MIN).await.unwrap();
        assert_eq!(numbers_in(&history, &history.latest_manifest().await.unwrap()).await, [0, 1, 60, 61, 63]);
    }
}

#[tokio::test]
async fn a_file_that_one_fold_does_not_find_stays_in_the_table() {
    let history = History(Arc::new(InMemory::new()));
    deliver(&history, 0..1).await;
    history.maintain(|| MINUTE_US, 0).await.unwrap();
    let (path, aside) =
        (history.latest_manifest().await.unwrap().files[0].path(), object_store::path::Path::from("aside"));

    history.0.rename(&path, &aside).await.unwrap();
    deliver(&history, 1..2).await;
    history.maintain(|| MINUTE_US, 0).await.unwrap();
    history.0.rename(&aside, &path).await.unwrap();

    assert_eq!(numbers_in(&history, &history.latest_manifest().await.unwrap()).await, [0, 1]);
}

#[test]
fn a_file_from_before_a_column_was_added_is_merged_and_copied() {
    let line = br#"{"id": "q", "at": "2027-01-01T00:00:00Z", "user": "ann", "sql": "", "state": "", "groups": ["a"]}"#;
    let rows = [row::Row::parse(line).unwrap()];
    let (mut batch, mut old) = (row::to_batch(&rows), Vec::new());
    batch.remove_column(batch.schema().index_of("groups").unwrap());
    let mut writer = parquet::arrow::ArrowWriter::try_new(&mut old, batch.schema(), None).unwrap();
    writer.write(&batch).and_then(|()| writer.close()).unwrap();

    let (copy, _) = parquet_files::copy_rows(old.clone().into(), |_| true).unwrap().unwrap();
    let merged = bytes::Bytes::from(parquet_files::write(vec![old.into(), copy.into()], &rows).unwrap());
    let batch = parquet::arrow::arrow_reader::ParquetRecordBatchReader::try_new(merged, 9).unwrap().next();
    let groups = &batch.unwrap().unwrap()["groups"];
    assert_eq!([0, 1, 2].map(|row| groups.is_null(row)), [true, true, false]);
}
