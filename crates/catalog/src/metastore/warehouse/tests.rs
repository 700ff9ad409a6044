//! Several coordinators, each with its own view of one warehouse.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use holdfast_protocol::ErrorCode;
use holdfast_tables::error::Result;
use tempfile::TempDir;

use crate::{
    Catalog, CatalogUrl, Catalogs, ColumnDefinition, Commit, Fence, IfExists, Intent, Kind, Request, TableDefinition,
    TableName, Verdict,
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
    let query = "q".parse().unwrap();
    let commit = Commit {
        query: &query,
        intent,
        files: Ok(Arc::new([])),
        in_doubt: true,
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
