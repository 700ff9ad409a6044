//! Several coordinators, each with its own view of one warehouse.

mod commits;
mod damage;

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use holdfast_protocol::ErrorCode;
use holdfast_tables::error::Result;
use tempfile::TempDir;

use crate::{
    Catalog, CatalogUrl, Catalogs, ColumnDefinition, Commit, Fence, IfExists, Intent, Kind, Request, TableDefinition,
    TableName, Verdict, WarehouseSetup,
};

/// A warehouse needs none.
struct NoFence;

struct NoQueries;

#[async_trait]
impl crate::Queries for NoQueries {
    async fn running_drops(&self) -> Result<Vec<Intent>> {
        Ok(Vec::new())
    }

    async fn completed_drops(&self) -> Result<Vec<Intent>> {
        Ok(Vec::new())
    }

    async fn in_use(&self, _: &Intent) -> Result<crate::InUse> {
        Ok(Default::default())
    }
}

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

fn setup(folder: &TempDir) -> WarehouseSetup {
    WarehouseSetup::new(&format!("warehouse:{}", folder.path().display())).unwrap()
}

async fn warehouse() -> TempDir {
    let folder = TempDir::new().unwrap();
    assert_eq!(setup(&folder).begin().await, Ok(true));
    folder
}

fn create(column: &str, if_exists: IfExists) -> Request {
    let ty = holdfast_functions::Type::Bigint;
    let columns = vec![ColumnDefinition { name: column.into(), ty, is_required: false, comment: None }];
    Request::CreateTable { definition: TableDefinition { columns, ..TableDefinition::default() }, if_exists }
}

const DROP: Request = Request::Drop { kind: Kind::Table, if_exists: false };

async fn plan(catalog: &Catalog, table: &str, request: Request) -> Intent {
    let intent = catalog.plan_write(&TableName::new("local", "default", table), request, None).await.unwrap().intent;
    Intent::decode(&intent.encode().unwrap()).unwrap()
}

async fn commit(catalog: &Catalog, intent: &Intent) -> Verdict {
    commit_until_settled(catalog, intent, true).await
}

async fn commit_until_settled(catalog: &Catalog, intent: &Intent, in_doubt: bool) -> Verdict {
    let query = "q".parse().unwrap();
    let commit = Commit {
        query: &query,
        owner: holdfast_protocol::NodeId::new(holdfast_protocol::Role::Coordinator, 1),
        may_be_restored: false,
        lasted: Default::default(),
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

fn record(folder: &TempDir, position: u64) -> std::path::PathBuf {
    folder.path().join(format!("_catalog/{position:020}.json"))
}

async fn with_tables(names: &[&str]) -> (TempDir, Catalog) {
    let folder = warehouse().await;
    let catalog = coordinator(&folder);
    for name in names {
        run(&catalog, name, create("a", IfExists::Fail)).await;
    }
    (folder, catalog)
}
