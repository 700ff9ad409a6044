//! Several coordinators, each with its own view of one warehouse.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use holdfast_protocol::ErrorCode;
use holdfast_tables::error::Result;
use tempfile::TempDir;

use crate::{
    Catalog, CatalogUrl, Catalogs, ColumnDefinition, Commit, Fence, IfExists, Intent, Kind, Positions, Request,
    TableDefinition, TableName, Verdict,
};

/// A warehouse needs none.
struct NoFence;

#[async_trait]
impl Fence for NoFence {
    async fn check(&self) -> Result<()> {
        Ok(())
    }

    async fn note(&self, _: Bytes) -> Result<()> {
        Ok(())
    }

    async fn lock(&self, _: &str, _: &[holdfast_protocol::Lock]) -> Result<()> {
        Ok(())
    }
}

fn coordinator(folder: &TempDir) -> Catalog {
    let url = CatalogUrl { name: "local".into(), url: format!("warehouse:{}", folder.path().display()) };
    Catalogs::open(&[url], None).unwrap().get("local").unwrap().clone()
}

fn create(column: &str, if_exists: IfExists) -> Request {
    let ty = holdfast_functions::Type::Bigint;
    let columns = vec![ColumnDefinition { name: column.into(), ty, is_required: false, comment: None }];
    Request::CreateTable { definition: TableDefinition { columns, ..TableDefinition::default() }, if_exists }
}

const DROP: Request = Request::Drop { kind: Kind::Table, if_exists: false };

async fn plan(catalog: &Catalog, table: &str, request: Request) -> Intent {
    let intent = catalog.plan_write(&TableName::new("local", "default", table), request).await.unwrap().intent;
    Intent::decode(&intent.encode().unwrap()).unwrap()
}

async fn commit(catalog: &Catalog, intent: &Intent) -> Verdict {
    commit_until_settled(catalog, intent, true).await
}

async fn commit_until_settled(catalog: &Catalog, intent: &Intent, in_doubt: bool) -> Verdict {
    let query = "q".parse().unwrap();
    let commit = Commit {
        query: &query,
        was_taken_over: false,
        intent,
        files: Ok(Arc::new([])),
        in_doubt,
        is_overdue: false,
        note: Bytes::new(),
        fence: &NoFence,
    };
    loop {
        if let Ok(settled) = catalog.commit(&commit).await {
            return settled.verdict;
        }
    }
}

async fn run(catalog: &Catalog, table: &str, request: Request) -> Intent {
    let intent = plan(catalog, table, request).await;
    assert_eq!(commit(catalog, &intent).await, Verdict::Applied);
    intent
}

fn code(verdict: Verdict) -> Option<ErrorCode> {
    if let Verdict::Refused(error) = verdict { Some(error.code) } else { None }
}

#[tokio::test]
async fn a_commit_that_is_repeated_much_later_changes_nothing_and_gets_its_first_answer() {
    let folder = TempDir::new().unwrap();
    let (first, sleeper) = (coordinator(&folder), coordinator(&folder));
    let loser = plan(&sleeper, "t", create("a", IfExists::Fail)).await;
    let created = run(&first, "t", create("a", IfExists::Fail)).await;
    assert_eq!(code(commit(&first, &loser).await), Some(ErrorCode::AlreadyExists));
    let dropped = run(&first, "t", DROP).await;
    for number in 0..200 {
        run(&first, &format!("other{number}"), create("a", IfExists::Fail)).await;
    }
    assert_eq!(commit(&sleeper, &created).await, Verdict::Applied);
    assert_eq!(code(commit(&coordinator(&folder), &loser).await), Some(ErrorCode::AlreadyExists));
    assert_eq!(coordinator(&folder).table_names("default").await.unwrap().len(), 200);
    run(&first, "t", create("a", IfExists::Fail)).await;
    assert_eq!(commit(&coordinator(&folder), &dropped).await, Verdict::Applied);
    assert_eq!(sleeper.table_names("default").await.unwrap().len(), 201);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_of_many_appends_that_two_coordinators_commit_at_once_makes_one_snapshot() {
    let folder = TempDir::new().unwrap();
    let catalogs = [(); 4].map(|()| coordinator(&folder));
    run(&catalogs[0], "t", create("a", IfExists::Fail)).await;
    let intents = join_all((0..20).map(|_| plan(&catalogs[0], "t", Request::Insert))).await;
    let twice = intents.iter().flat_map(|intent| [intent, intent]).zip(catalogs.iter().cycle());
    let verdicts = join_all(twice.map(|(intent, catalog)| commit(catalog, intent))).await;
    assert_eq!(verdicts, vec![Verdict::Applied; 40]);
    let found = catalogs[1].metastore.writable().unwrap().relation("default", "t").await.unwrap();
    let Some(crate::write::Relation::Table(table)) = found else { panic!("it is a table") };
    assert_eq!(table.snapshots().len(), 21);
    let files = std::fs::read_dir(format!("{}/metadata", table.location().trim_start_matches("file://"))).unwrap();
    assert_eq!(files.count(), 2 * 21, "a metadata file and a manifest list for each");
}

#[tokio::test]
async fn a_statement_means_the_table_that_it_found_and_the_columns_that_it_had() {
    let folder = TempDir::new().unwrap();
    let catalog = coordinator(&folder);
    run(&catalog, "t", create("a", IfExists::Fail)).await;
    let [survivor, outdated, orphaned] = [(); 3].map(|()| plan(&catalog, "t", Request::Insert));
    let (survivor, outdated, orphaned) = (survivor.await, outdated.await, orphaned.await);
    let (rival, late_drop) =
        (plan(&catalog, "t", create("c", IfExists::Replace)).await, plan(&catalog, "t", DROP).await);
    run(&catalog, "t", create("a", IfExists::Replace)).await;
    assert_eq!(commit(&catalog, &survivor).await, Verdict::Applied);
    run(&catalog, "t", create("b", IfExists::Replace)).await;
    assert_eq!(code(commit(&catalog, &outdated).await), Some(ErrorCode::CommitConflict));
    assert_eq!(code(commit(&catalog, &rival).await), Some(ErrorCode::CommitConflict));

    let dropped = run(&catalog, "t", DROP).await;
    run(&catalog, "t", create("a", IfExists::Fail)).await;
    assert_eq!(code(commit(&catalog, &orphaned).await), Some(ErrorCode::CommitConflict));
    assert_eq!(code(commit(&catalog, &late_drop).await), Some(ErrorCode::TableNotFound));
    assert_eq!(catalog.purge(&plan(&catalog, "t", DROP).await).await, Ok(0));
    assert!(catalog.purge(&dropped).await.unwrap() > 0);
    run(&catalog, "t", Request::Insert).await;
}

fn record(folder: &TempDir, position: u64) -> std::path::PathBuf {
    folder.path().join(format!("_catalog/{position:020}.json"))
}

async fn with_tables(names: &[&str]) -> (TempDir, Catalog) {
    let folder = TempDir::new().unwrap();
    let catalog = coordinator(&folder);
    for name in names {
        run(&catalog, name, create("a", IfExists::Fail)).await;
    }
    (folder, catalog)
}

/// The message with which it refuses both to read and to write.
async fn refusal(catalog: &Catalog) -> String {
    let read = catalog.pin("default", "a", &crate::Selection::Current).await.unwrap_err();
    let write = catalog.plan_write(&TableName::new("local", "default", "a"), Request::Insert).await.unwrap_err();
    assert!(read == write && !read.code.retryable(), "{read}, and {write}");
    read.message
}

#[tokio::test]
async fn a_missing_record_is_never_taken_for_the_end_of_the_log() {
    for position in 1..=3 {
        let (folder, writer) = with_tables(&["a"]).await;
        let behind = coordinator(&folder);
        behind.schemas().await.unwrap();
        for name in ["b", "c", "d"] {
            run(&writer, name, create("a", IfExists::Fail)).await;
        }
        let saved = std::fs::read(record(&folder, position)).unwrap();
        std::fs::remove_file(record(&folder, position)).unwrap();
        assert!(refusal(&coordinator(&folder)).await.contains(&format!("{position}.json: it is missing")));
        assert!(position == 1 || refusal(&behind).await.contains("it is missing"));

        std::fs::write(record(&folder, position), saved).unwrap();
        assert_eq!(behind.table_names("default").await.unwrap(), ["a", "b", "c", "d"]);
    }
}

#[tokio::test]
async fn another_warehouse_of_the_same_name_gives_no_verdict_on_a_commit_in_doubt() {
    let ((_folder, catalog), (other_folder, other)) = (with_tables(&["a"]).await, with_tables(&["a", "b", "c"]).await);
    let (intent, query) = (run(&catalog, "a", Request::Insert).await, "q".parse().unwrap());
    let at = |is_overdue| Commit {
        query: &query,
        was_taken_over: false,
        intent: &intent,
        files: Ok(Arc::new([])),
        in_doubt: true,
        is_overdue,
        note: Bytes::new(),
        fence: &NoFence,
    };
    assert!(other.commit(&at(false)).await.is_err());
    assert_eq!(code(other.commit(&at(true)).await.unwrap().verdict), Some(ErrorCode::CommitUnknown));
    assert!(!record(&other_folder, 4).exists());
}

#[tokio::test]
async fn a_write_that_was_planned_before_its_log_was_rewound_is_made_once() {
    let (folder, catalog) = with_tables(&["a", "b", "c", "d"]).await;
    let insert = plan(&catalog, "a", Request::Insert).await;
    (2..=4).for_each(|position| std::fs::remove_file(record(&folder, position)).unwrap());
    for number in 0..5 {
        let catalog = coordinator(&folder);
        assert_eq!(commit(&catalog, &insert).await, Verdict::Applied);
        assert!(!record(&folder, number + 3).exists());
        run(&catalog, &format!("later{number}"), create("a", IfExists::Fail)).await;
    }
}

#[tokio::test]
async fn a_log_that_is_rewound_is_refused_by_who_knew_more_even_once_it_has_grown_again() {
    let (folder, catalog) = with_tables(&["a", "b"]).await;
    let saved = std::fs::read(record(&folder, 2)).unwrap();
    std::fs::remove_file(record(&folder, 2)).unwrap();
    assert!(refusal(&catalog).await.contains("removed or replaced"));
    std::fs::write(record(&folder, 2), &saved).unwrap();
    assert_eq!(catalog.table_names("default").await.unwrap(), ["a", "b"]);

    std::fs::remove_file(record(&folder, 2)).unwrap();
    run(&coordinator(&folder), "other", create("a", IfExists::Fail)).await;
    assert!(refusal(&catalog).await.contains("removed or replaced"));
    run(&coordinator(&folder), "more", create("a", IfExists::Fail)).await;
    assert!(refusal(&catalog).await.contains("two histories"));
    std::fs::write(record(&folder, 2), saved).unwrap();
    assert!(refusal(&coordinator(&folder)).await.contains("two histories"));
}

/// A ledger for one catalog.
#[derive(Debug, Default)]
struct Highest(AtomicU64);

#[async_trait]
impl Positions for Highest {
    async fn highest(&self, catalog: &str) -> Result<(u64, Option<(u64, String)>)> {
        Ok((if catalog == "local" { self.0.load(Relaxed) } else { 0 }, None))
    }

    async fn raise(&self, _: &str, position: u64, _: Option<&str>) -> Result<()> {
        self.0.fetch_max(position, Relaxed);
        Ok(())
    }
}

#[tokio::test]
async fn each_record_that_the_ledger_has_not_seen_is_checked_once() {
    let folder = TempDir::new().unwrap();
    std::fs::create_dir(folder.path().join("_catalog")).unwrap();
    let write = |position: u64, previous: u64| {
        let json = serde_json::json!({
            "token": position.to_string(), "query": "q", "edits": [],
            "previous": (previous > 0).then(|| previous.to_string()),
            "checkpoint": position.is_multiple_of(64).then(|| serde_json::json!({"default": {}})),
        });
        std::fs::write(record(&folder, position), json.to_string()).unwrap();
    };
    (1..=2100).for_each(|position| write(position, position - 1));
    let ledger = Arc::new(Highest::default());
    let start = || {
        let catalog = coordinator(&folder);
        catalog.metastore.writable().unwrap().remember_in("local", ledger.clone());
        catalog
    };
    for (seam, seen) in [(2, 0), (1024, 0), (1025, 1024), (1500, 1024)] {
        write(seam, 9999);
        assert!(start().schemas().await.unwrap_err().message.contains("two histories"));
        std::fs::remove_file(record(&folder, seam)).unwrap();
        assert!(start().schemas().await.unwrap_err().message.contains("it is missing"));
        assert_eq!(ledger.0.load(Relaxed), seen);
        write(seam, seam - 1);
    }
    start().schemas().await.unwrap();
    std::fs::write(record(&folder, 1500), "not read again").unwrap();
    start().schemas().await.unwrap();
}

/// Exchanges a warehouse and the folder beneath its mount.
fn remount(root: &std::path::Path) {
    let (other, aside) = (root.with_extension("other"), root.with_extension("aside"));
    for (from, to) in [(root, &*aside), (&other, root), (&aside, &other)] {
        std::fs::rename(from, to).unwrap();
    }
}

/// A ledger during whose first write the warehouse is unmounted, which is between a commit's look and its offer.
#[derive(Debug)]
struct Unmounting(std::path::PathBuf, std::sync::Once);

#[async_trait]
impl Positions for Unmounting {
    async fn highest(&self, _: &str) -> Result<(u64, Option<(u64, String)>)> {
        Ok((0, None))
    }

    async fn raise(&self, _: &str, _: u64, _: Option<&str>) -> Result<()> {
        self.1.call_once(|| remount(&self.0));
        Ok(())
    }
}

#[tokio::test]
async fn nothing_beneath_a_warehouses_mount_counts_as_written() {
    let disks = TempDir::new().unwrap();
    let folder = TempDir::new_in(&disks).unwrap();
    std::fs::create_dir(folder.path().with_extension("other")).unwrap();
    let (writer, unlucky) = (coordinator(&folder), coordinator(&folder));
    run(&writer, "a", create("a", IfExists::Fail)).await;
    let (intent, query) = (plan(&writer, "b", create("a", IfExists::Fail)).await, "q".parse().unwrap());
    let ledger = Unmounting(folder.path().into(), std::sync::Once::new());
    unlucky.metastore.writable().unwrap().remember_in("local", Arc::new(ledger));
    let first_try = Commit {
        query: &query,
        was_taken_over: false,
        intent: &intent,
        files: Ok(Arc::new([])),
        in_doubt: false,
        is_overdue: false,
        note: Bytes::new(),
        fence: &NoFence,
    };
    assert!(unlucky.commit(&first_try).await.is_err());

    // As if its offer had been under way.
    let stray = serde_json::json!({"token": intent.token, "query": "q", "edits": []});
    std::fs::create_dir_all(folder.path().join("_catalog")).unwrap();
    std::fs::write(record(&folder, 2), stray.to_string()).unwrap();
    assert_eq!(writer.schemas().await.unwrap_err().code, ErrorCode::CatalogUnavailable);

    remount(folder.path());
    run(&unlucky, "c", create("a", IfExists::Fail)).await;
    assert_eq!(commit(&writer, &intent).await, Verdict::Applied);
    assert_eq!(coordinator(&folder).table_names("default").await.unwrap(), ["a", "b", "c"]);
}

#[tokio::test]
async fn records_that_do_not_name_the_one_before_them_are_read() {
    let (folder, _) = with_tables(&["a", "b"]).await;
    let mut json: serde_json::Value = serde_json::from_slice(&std::fs::read(record(&folder, 2)).unwrap()).unwrap();
    json.as_object_mut().unwrap().remove("previous").unwrap();
    std::fs::write(record(&folder, 2), json.to_string()).unwrap();
    run(&coordinator(&folder), "c", create("a", IfExists::Fail)).await;
    assert_eq!(coordinator(&folder).table_names("default").await.unwrap(), ["a", "b", "c"]);
}

#[tokio::test]
async fn a_copy_of_a_warehouse_neither_reads_nor_writes_the_originals_tables() {
    let ((original, _), copy) = (with_tables(&["a"]).await, TempDir::new().unwrap());
    std::fs::create_dir(copy.path().join("_catalog")).unwrap();
    std::fs::copy(record(&original, 1), record(&copy, 1)).unwrap();
    assert!(refusal(&coordinator(&copy)).await.contains("copied or moved"));

    let insert = plan(&coordinator(&original), "a", Request::Insert).await;
    assert_eq!(code(commit_until_settled(&coordinator(&copy), &insert, false).await), Some(ErrorCode::NotSupported));
    let dropped = run(&coordinator(&copy), "a", DROP).await;
    assert_eq!(coordinator(&copy).purge(&dropped).await, Ok(0));
}

#[tokio::test]
async fn a_table_that_has_lost_its_metadata_can_be_dropped() {
    let (folder, catalog) = with_tables(&["a"]).await;
    std::fs::remove_dir_all(folder.path().join("default")).unwrap();
    let insert = catalog.plan_write(&TableName::new("local", "default", "a"), Request::Insert).await;
    assert_eq!(insert.unwrap_err().code, ErrorCode::SnapshotGone);
    run(&catalog, "a", DROP).await;
    run(&catalog, "a", create("a", IfExists::Fail)).await;
}
