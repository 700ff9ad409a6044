//! Shows a restored ledger that a write has ended since the backup, where its catalog may keep no trace of that.
//!
//! A REST catalog forgets a table that is purged, and format version 1 forgets a snapshot that is rolled back and expired.
//! Such a write would seem never to have been made. Any mark that it left could be erased too, so the evidence is an absence:
//!
//! **A write's *ticket*, an empty file in its folder, is there from before its acceptance until it has an outcome.**
//!
//! So if a log knows of no try at the commit and the ticket is gone, another history of that log has ended the write.

use bytes::Bytes;
use holdfast_protocol::ErrorCode;
use holdfast_tables::error::Result;
use holdfast_tables::storage::Storage;
use object_store::path::Path;

use super::{Base, Commit, Intent, Operation, TableWrite, Writable, will_pass};
use crate::Catalog;

const TICKET: &str = "_pending";

pub(super) fn is_ticket(file: &Path) -> bool {
    file.filename() == Some(TICKET)
}

impl TableWrite {
    pub(super) async fn needs_ticket(&self, metastore: &dyn Writable) -> Result<bool> {
        let may_be_forgotten = matches!(self.base, Base::New(_)) || self.sequence_number.is_none();
        Ok(may_be_forgotten && metastore.has_other_writers() && !metastore.takes_only_parquet_names().await?)
    }

    fn ticket(&self) -> Option<String> {
        self.has_ticket.then(|| format!("{}/{TICKET}", self.folder))
    }

    /// For a write that its catalog does not show. Fails with `COMMIT_UNKNOWN` if its ticket is gone.
    pub(crate) async fn check_ticket(&self, storage: &Storage, intent: &Intent) -> Result<()> {
        if self.lacks_ticket(storage).await? {
            return Err(
                intent.cannot_tell("it has ended since the ledger was backed up or copied, and has left no trace")
            );
        }
        Ok(())
    }

    /// Storage that refuses such a file has never had it.
    async fn lacks_ticket(&self, storage: &Storage) -> Result<bool> {
        let (Some(ticket), files) = (self.ticket(), self.files(storage)) else { return Ok(false) };
        let probe = format!("{ticket}-{:x}", rand::random::<u64>());
        let lack = match files.written_at(&ticket).await {
            Err(error) if error.code == ErrorCode::SnapshotGone => files.put(&probe, Bytes::new()).await.map(|()| true),
            found => found.map(|_| false),
        };
        match lack {
            Ok(true) => files.remove(&probe).await,
            Err(error) if !will_pass(&error) => return Ok(false),
            _ => {}
        }
        lack
    }
}

impl Catalog {
    /// Before a write is accepted.
    pub async fn issue_ticket(&self, intent: &Intent) -> Result<()> {
        let Operation::Write(write) = &intent.operation else { return Ok(()) };
        let Some(ticket) = write.ticket() else { return Ok(()) };
        match write.files(&self.readers.storage).put(&ticket, Bytes::new()).await {
            Err(error) if will_pass(&error) => Err(error),
            _ => Ok(()),
        }
    }

    /// For a ledger that may have been restored. Fails with `COMMIT_UNKNOWN` if another history may have made and undone the write.
    pub async fn check_ticket(&self, commit: &Commit<'_>) -> Result<()> {
        let Operation::Write(write) = &commit.intent.operation else { return Ok(()) };
        if commit.note.is_empty() && write.lacks_ticket(&self.readers.storage).await? {
            self.has_made(commit.intent).await?;
        }
        Ok(())
    }

    /// For a write that has been made, or that never will be.
    pub async fn remove_ticket(&self, intent: &Intent) {
        if let Operation::Write(write) = &intent.operation
            && let Some(ticket) = write.ticket()
        {
            write.files(&self.readers.storage).remove(&ticket).await;
        }
    }
}
