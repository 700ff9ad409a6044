//! A warehouse that is missing, damaged, rewound, copied or unmounted.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::future::join_all;

use super::*;
use crate::Positions;

/// The message with which it refuses both to read and to write.
async fn refusal(catalog: &Catalog) -> String {
    let read = catalog.pin("default", "a", &crate::Selection::Current).await.unwrap_err();
    let write = catalog.plan_write(&TableName::new("local", "default", "a"), Request::Insert, None).await.unwrap_err();
    assert!(read == write && !read.code.retryable(), "{read}, and {write}");
    read.message
}

#[tokio::test]
async fn a_missing_record_is_never_taken_for_the_end_of_the_log() {
    for position in 2..=4 {
        let (folder, writer) = with_tables(&["a"]).await;
        let behind = coordinator(&folder);
        behind.schemas().await.unwrap();
        for name in ["b", "c", "d"] {
            run(&writer, name, create("a", IfExists::Fail)).await;
        }
        let saved = std::fs::read(record(&folder, position)).unwrap();
        std::fs::remove_file(record(&folder, position)).unwrap();
        assert!(refusal(&coordinator(&folder)).await.contains(&format!("{position}.json: it is missing")));
        assert!(position == 2 || refusal(&behind).await.contains("it is missing"));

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
        owner: holdfast_protocol::NodeId::new(holdfast_protocol::Role::Coordinator, 1),
        may_be_restored: false,
        lasted: Default::default(),
        intent: &intent,
        files: Ok(Arc::new([])),
        in_doubt: true,
        is_overdue,
        note: Bytes::new(),
        fence: &NoFence,
    };
    assert!(other.commit(&at(false)).await.is_err());
    assert_eq!(code(other.commit(&at(true)).await.unwrap().verdict), Some(ErrorCode::CommitUnknown));
    assert!(!record(&other_folder, 5).exists());
}

#[tokio::test]
async fn a_write_that_was_planned_before_its_log_was_rewound_is_made_once() {
    let (folder, catalog) = with_tables(&["a", "b", "c", "d"]).await;
    let insert = plan(&catalog, "a", Request::Insert).await;
    (3..=5).for_each(|position| std::fs::remove_file(record(&folder, position)).unwrap());
    setup(&folder).accept_loss().await.unwrap();
    for number in 0..5 {
        let catalog = coordinator(&folder);
        assert_eq!(commit(&catalog, &insert).await, Verdict::Applied);
        assert!(!record(&folder, number + 4).exists());
        run(&catalog, &format!("later{number}"), create("a", IfExists::Fail)).await;
    }
}

#[tokio::test]
async fn a_log_that_is_rewound_is_refused_by_who_knew_more_even_once_it_has_grown_again() {
    let (folder, catalog) = with_tables(&["a", "b"]).await;
    let saved = std::fs::read(record(&folder, 3)).unwrap();
    std::fs::remove_file(record(&folder, 3)).unwrap();
    assert!(refusal(&catalog).await.contains("removed or replaced"));
    std::fs::write(record(&folder, 3), &saved).unwrap();
    assert_eq!(catalog.table_names("default").await.unwrap(), ["a", "b"]);

    std::fs::remove_file(record(&folder, 3)).unwrap();
    setup(&folder).accept_loss().await.unwrap();
    run(&coordinator(&folder), "other", create("a", IfExists::Fail)).await;
    assert!(refusal(&catalog).await.contains("removed or replaced"));
    run(&coordinator(&folder), "more", create("a", IfExists::Fail)).await;
    assert!(refusal(&catalog).await.contains("two histories"));
    std::fs::write(record(&folder, 3), saved).unwrap();
    assert!(refusal(&coordinator(&folder)).await.contains("two histories"));
}

/// A ledger for one catalog.
#[derive(Debug, Default)]
struct Highest(AtomicU64, parking_lot::Mutex<Option<(u64, String)>>);

#[async_trait]
impl Positions for Highest {
    async fn highest(&self, _: &str) -> Result<(u64, Option<(u64, String)>)> {
        Ok((self.0.load(Relaxed), self.1.lock().clone()))
    }

    async fn raise(&self, _: &str, position: u64, token: Option<&str>) -> Result<()> {
        *self.1.lock() = token.map(|token| (position, token.to_owned()));
        self.0.fetch_max(position, Relaxed);
        Ok(())
    }
}

/// The log is as earlier releases wrote it, without a head.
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
        catalog.writable.as_deref().unwrap().remember_in("local", ledger.clone());
        catalog
    };
    for seam in [2, 1024, 1025, 1500] {
        write(seam, 9999);
        assert!(start().schemas().await.unwrap_err().message.contains("two histories"));
        std::fs::remove_file(record(&folder, seam)).unwrap();
        assert!(start().schemas().await.unwrap_err().message.contains("it is missing"));
        assert_eq!(ledger.0.load(Relaxed), 0);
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
    setup(&folder).begin().await.unwrap();
    let (writer, unlucky) = (coordinator(&folder), coordinator(&folder));
    run(&writer, "a", create("a", IfExists::Fail)).await;
    let (intent, query) = (plan(&writer, "b", create("a", IfExists::Fail)).await, "q".parse().unwrap());
    let ledger = Unmounting(folder.path().into(), std::sync::Once::new());
    unlucky.writable.as_deref().unwrap().remember_in("local", Arc::new(ledger));
    let first_try = Commit {
        query: &query,
        owner: holdfast_protocol::NodeId::new(holdfast_protocol::Role::Coordinator, 1),
        may_be_restored: false,
        lasted: Default::default(),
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
    std::fs::write(record(&folder, 3), stray.to_string()).unwrap();
    assert_eq!(writer.schemas().await.unwrap_err().code, ErrorCode::CatalogUnavailable);

    remount(folder.path());
    run(&unlucky, "c", create("a", IfExists::Fail)).await;
    assert_eq!(commit(&writer, &intent).await, Verdict::Applied);
    assert_eq!(coordinator(&folder).table_names("default").await.unwrap(), ["a", "b", "c"]);
}

#[tokio::test]
async fn records_that_do_not_name_the_one_before_them_are_read() {
    let (folder, _) = with_tables(&["a", "b"]).await;
    let mut json: serde_json::Value = serde_json::from_slice(&std::fs::read(record(&folder, 3)).unwrap()).unwrap();
    json.as_object_mut().unwrap().remove("previous").unwrap();
    std::fs::write(record(&folder, 3), json.to_string()).unwrap();
    run(&coordinator(&folder), "c", create("a", IfExists::Fail)).await;
    assert_eq!(coordinator(&folder).table_names("default").await.unwrap(), ["a", "b", "c"]);
}

#[tokio::test]
async fn a_copy_of_a_warehouse_neither_reads_nor_writes_the_originals_tables() {
    let ((original, _), copy) = (with_tables(&["a"]).await, TempDir::new().unwrap());
    std::fs::create_dir(copy.path().join("_catalog")).unwrap();
    for position in 1..=2 {
        std::fs::copy(record(&original, position), record(&copy, position)).unwrap();
    }
    assert!(refusal(&coordinator(&copy)).await.contains("copied or moved"));

    let insert = plan(&coordinator(&original), "a", Request::Insert).await;
    assert_eq!(code(commit_until_settled(&coordinator(&copy), &insert, false).await), Some(ErrorCode::NotSupported));
    let dropped = run(&coordinator(&copy), "a", DROP).await;
    assert_eq!(coordinator(&copy).purge(&dropped, &NoQueries).await, Ok(0));
}

#[tokio::test]
async fn a_table_that_has_lost_its_metadata_can_be_dropped() {
    let (folder, catalog) = with_tables(&["a"]).await;
    std::fs::remove_dir_all(folder.path().join("default")).unwrap();
    let insert = catalog.plan_write(&TableName::new("local", "default", "a"), Request::Insert, None).await;
    assert_eq!(insert.unwrap_err().code, ErrorCode::SnapshotGone);
    run(&catalog, "a", DROP).await;
    run(&catalog, "a", create("a", IfExists::Fail)).await;
}

#[tokio::test]
async fn only_init_begins_a_warehouse_and_only_once() {
    let folder = TempDir::new().unwrap();
    let catalog = coordinator(&folder);
    assert!(catalog.schemas().await.unwrap_err().message.contains("holdfast init warehouse:"));
    assert!(!catalog.writable.as_deref().unwrap().passes_probe().await);
    assert_eq!(std::fs::read_dir(&folder).unwrap().count(), 0);

    let begun = join_all((0..8).map(async |_| setup(&folder).begin().await.unwrap())).await;
    assert_eq!(begun.iter().filter(|is_begun| **is_begun).count(), 1);
    run(&catalog, "a", create("a", IfExists::Fail)).await;
    let before = back_up(&folder);
    assert_eq!(setup(&folder).begin().await, Ok(false));
    assert_eq!(back_up(&folder), before);

    for position in 1..=2 {
        std::fs::remove_file(record(&folder, position)).unwrap();
        assert_eq!(setup(&folder).begin().await.unwrap_err().code, ErrorCode::CorruptFile);
        assert_eq!(coordinator(&folder).schemas().await.unwrap_err().code, ErrorCode::CatalogUnavailable);
    }
}

type Backup = std::collections::BTreeMap<std::path::PathBuf, Vec<u8>>;

fn back_up(folder: &TempDir) -> Backup {
    let paths = std::fs::read_dir(folder.path().join("_catalog")).unwrap().map(|it| it.unwrap().path());
    paths.map(|path| (path.clone(), std::fs::read(path).unwrap())).collect()
}

fn put_back(backup: &Backup, overwrites: bool) {
    for (path, bytes) in backup.iter().filter(|(path, _)| overwrites || !path.exists()) {
        std::fs::write(path, bytes).unwrap();
    }
}

/// The log is restored from a backup and written to, and then what it had lost is copied back. No ledger helps.
#[tokio::test]
async fn two_histories_in_one_folder_are_refused_by_every_coordinator() {
    let cases = itertools::iproduct!([(1, 1), (1, 3), (3, 1), (66, 1), (1, 66)], [false, true]);
    join_all(cases.map(async |((lost, later), overwrites)| {
        let (folder, first) = with_tables(&["a"]).await;
        let (common, second, idle) = (back_up(&folder), coordinator(&folder), coordinator(&folder));
        idle.schemas().await.unwrap();
        for number in 0..lost {
            run(&first, &format!("lost{number}"), create("a", IfExists::Fail)).await;
        }
        let found = back_up(&folder);
        assert_eq!(found.len(), 2 + lost + 2, "only two heads are kept");
        found.keys().for_each(|path| std::fs::remove_file(path).unwrap());
        put_back(&common, true);
        for number in 0..later {
            run(&second, &format!("later{number}"), create("a", IfExists::Fail)).await;
        }
        put_back(&found, overwrites);
        for catalog in [first, second, idle, coordinator(&folder)] {
            let code = catalog.schemas().await.map_err(|error| error.code);
            assert_eq!(code, Err(ErrorCode::CorruptFile), "{lost} lost, {later} later, overwrites: {overwrites}");
        }
    }))
    .await;
}

#[tokio::test]
async fn a_head_shows_lost_records_to_a_coordinator_without_a_ledger() {
    let (folder, _) = with_tables(&["a", "b", "c"]).await;
    std::fs::remove_file(record(&folder, 3)).unwrap();
    assert!(setup(&folder).accept_loss().await.unwrap_err().message.contains("it is missing"));
    std::fs::remove_file(record(&folder, 4)).unwrap();
    assert!(refusal(&coordinator(&folder)).await.contains("has 2 records, but has had 4"));
    setup(&folder).accept_loss().await.unwrap();
    assert_eq!(coordinator(&folder).table_names("default").await.unwrap(), ["a"]);
}

#[tokio::test]
async fn a_first_look_does_not_read_the_records_that_a_head_vouches_for() {
    let names = Vec::from_iter((0..66).map(|number| format!("t{number}")));
    let (folder, _) = with_tables(&Vec::from_iter(names.iter().map(String::as_str))).await;
    std::fs::write(record(&folder, 30), "not read").unwrap();
    assert_eq!(coordinator(&folder).table_names("default").await.unwrap().len(), 66);
}
