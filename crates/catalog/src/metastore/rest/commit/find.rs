//! Asks whether a write has been made, without committing it. A restored ledger may have forgotten that it was.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use holdfast_commit::Try;
use holdfast_protocol::{Lock, NodeId, QueryError, Role};
use holdfast_tables::error::{Result, internal};
use holdfast_tables::storage::Storage;

use super::{Driver, RestCatalog, drive, statement};
use crate::write::{Base, Commit, Fence, Intent, TableWrite, Unsettled, Verdict, will_pass};

/// Whether the catalog shows the write. Fails with `COMMIT_UNKNOWN` if nothing is left to tell by.
pub async fn has_made(catalog: &RestCatalog, storage: &Storage, intent: &Intent, write: &TableWrite) -> Result<bool> {
    catalog.check_id(intent)?;
    match write.base {
        Base::New(_) => has_created(catalog, storage, intent, write).await,
        _ => has_added_snapshot(catalog, storage, intent).await,
    }
}

async fn has_created(catalog: &RestCatalog, storage: &Storage, intent: &Intent, write: &TableWrite) -> Result<bool> {
    if catalog.was_created(intent, write, storage, false).await? {
        return Ok(true);
    }
    // Only a commit writes manifests, so the table may have been created and then dropped without a purge.
    match is_folder_intact(storage, write).await? {
        true => Err(intent.cannot_tell("its folder has the files of a commit, but the table cannot be found")),
        false => Ok(false),
    }
}

/// Whether a new table's folder is seen to have both metadata and manifests.
pub(super) async fn is_folder_intact(storage: &Storage, write: &TableWrite) -> Result<bool> {
    match write.remains(storage).await {
        Err(error) if will_pass(&error) => Err(error),
        remains => Ok(remains.is_ok_and(|it| it.has_metadata && it.has_manifests)),
    }
}

async fn has_added_snapshot(catalog: &RestCatalog, storage: &Storage, intent: &Intent) -> Result<bool> {
    let commit = Commit {
        query: &"look".parse().map_err(internal)?,
        intent,
        owner: NodeId::new(Role::Coordinator, 0),
        files: Err(only_looks()),
        in_doubt: false,
        may_be_restored: true,
        lasted: Duration::ZERO,
        is_overdue: false,
        note: Bytes::new(),
        fence: &NotTheOwner,
    };
    let statement = statement(catalog, intent)?;
    let driver = Driver::new(catalog, storage, None, &commit, statement.home.clone());
    let look = Try { only_looks: true, may_be_restored: true, ..Try::default() };
    match drive(catalog, intent, driver, statement, look).await.map_err(Unsettled::into_error)?.verdict {
        Verdict::Applied => Ok(true),
        Verdict::Skipped => Ok(false),
        Verdict::Refused(unknown) => Err(unknown),
    }
}

/// A fence that lets no request pass.
struct NotTheOwner;

#[async_trait]
impl Fence for NotTheOwner {
    async fn check(&self) -> Result<()> {
        Err(only_looks())
    }

    async fn note(&self, _: Bytes) -> Result<()> {
        Err(only_looks())
    }

    async fn lock(&self, _: &str, _: &[Lock]) -> Result<()> {
        Err(only_looks())
    }
}

fn only_looks() -> QueryError {
    internal("a look for a write may change nothing")
}
