//! A query reads the files that it pinned, or says which one it cannot.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::SystemTime;

use holdfast_protocol::{ErrorCode, QueryError};

use crate::fixture::Fixture;

const SUM: &str = "SELECT sum(n) FROM t";

#[track_caller]
fn assert_names_file(result: Result<String, QueryError>, code: ErrorCode) {
    let error = result.unwrap_err();
    assert!(error.code == code && error.message.contains("t/a.parquet"), "{error}");
}

#[tokio::test]
async fn a_new_file_is_in_the_next_snapshot_only() {
    let tables = Fixture::new();
    tables.write("t/a.parquet", "SELECT 1 AS n").await;
    let before = tables.plan(SUM).await.unwrap();
    tables.write("t/b.parquet", "SELECT 2 AS n").await;
    assert_eq!(tables.query(SUM).await.unwrap(), "3");
    assert_eq!(tables.run(&before).await.unwrap(), "1");
}

#[tokio::test]
async fn an_overwritten_file_never_gives_its_rows_to_an_older_snapshot() {
    for footer_is_cached in [false, true] {
        let tables = Fixture::new();
        tables.write("t/a.parquet", "SELECT 1 AS n, 1 AS m").await;
        // Two writes within one tick of the file system's clock would look alike.
        File::open(tables.path("t/a.parquet")).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        let before = tables.plan(SUM).await.unwrap();
        if footer_is_cached {
            tables.query("SELECT count(*) FROM t").await.unwrap();
        }
        tables.write("t/a.parquet", "SELECT 2 AS n, 2 AS m").await;
        assert_names_file(tables.run(&before).await, ErrorCode::SnapshotGone);
        assert_eq!(tables.query(SUM).await.unwrap(), "2");
    }
}

#[tokio::test]
async fn a_deleted_file_is_named() {
    let tables = Fixture::new();
    tables.write("t/a.parquet", "SELECT 1 AS n").await;
    let before = tables.plan(SUM).await.unwrap();
    std::fs::remove_file(tables.path("t/a.parquet")).unwrap();
    assert_names_file(tables.run(&before).await, ErrorCode::SnapshotGone);
}

#[tokio::test]
async fn a_corrupt_file_is_named() {
    let tables = Fixture::new();
    tables.write("t/a.parquet", "SELECT value AS n FROM range(100)").await;
    let file = File::options().write(true).open(tables.path("t/a.parquet")).unwrap();
    file.write_all_at(&[0xff; 64], 4).unwrap();
    assert_names_file(tables.query(SUM).await, ErrorCode::CorruptFile);
    for length in [100, 0] {
        file.set_len(length).unwrap();
        assert_names_file(tables.query(SUM).await, ErrorCode::CorruptFile);
    }
}
