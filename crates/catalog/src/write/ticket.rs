//! Shows a restored ledger that a write has ended since the backup, where its catalog may keep no trace of that.
//!
//! A REST catalog forgets a table that is purged, and format version 1 forgets a snapshot that is rolled back and expired.
//! Such a write would seem never to have been made. Any mark that it left could be erased too, so the evidence is an absence:
//!
//! **A write's *ticket*, an empty file in its table's storage, is there from before its acceptance until it has an outcome.**
//!
//! So if a log knows of no try at the commit and the ticket is gone, another history of that log has ended the write.

use std::os::unix::fs::MetadataExt;

use bytes::Bytes;
use holdfast_protocol::ErrorCode;
use holdfast_store::{Address, Volume};
use holdfast_tables::error::Result;
use holdfast_tables::storage::{Storage, parse_address};
use serde::{Deserialize, Serialize};

use super::{Base, Commit, Intent, Operation, TableWrite, Writable, will_pass};
use crate::Catalog;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ticket {
    file: String,
    /// On a disk, the nearest folder above it that was there at planning, and its inode. If that is another now, the disk
    /// may not be mounted, and the ticket's absence proves nothing.
    anchor: Option<(String, u64)>,
}

impl Ticket {
    /// `None` if the write needs none. A table that exists has a `metadata_folder`, and its data may be on another disk.
    pub(super) async fn plan(
        write: &TableWrite,
        token: &str,
        metadata_folder: Option<&Address>,
        metastore: &dyn Writable,
    ) -> Result<Option<Self>> {
        let may_be_forgotten = matches!(write.base, Base::New(_)) || write.sequence_number.is_none();
        if !may_be_forgotten || !metastore.has_other_writers() || metastore.takes_only_parquet_names().await? {
            return Ok(None);
        }
        let file = format!("{}/_pending-{token}", metadata_folder.map_or(write.folder.clone(), Address::to_string));
        let address = parse_address(&file)?;
        if address.volume != Volume::Disk {
            return Ok(Some(Self { file, anchor: None }));
        }
        let path = format!("/{}", address.path);
        for folder in std::path::Path::new(&path).ancestors().filter_map(|it| it.to_str()) {
            if let Some(inode) = inode_of(folder).await {
                return Ok(Some(Self { file, anchor: Some((folder.into(), inode)) }));
            }
        }
        Ok(None)
    }

    async fn is_on_same_disk(&self) -> bool {
        let Some((folder, inode)) = &self.anchor else { return true };
        inode_of(folder).await == Some(*inode)
    }
}

async fn inode_of(folder: &str) -> Option<u64> {
    tokio::fs::metadata(folder).await.ok().map(|it| it.ino())
}

impl TableWrite {
    /// For a write that its catalog does not show. Fails with `COMMIT_UNKNOWN` if its ticket is gone.
    pub(crate) async fn check_ticket(&self, storage: &Storage, intent: &Intent) -> Result<()> {
        if self.lacks_ticket(storage).await? {
            return Err(
                intent.cannot_tell("it has ended since the ledger was backed up or copied, and has left no trace")
            );
        }
        Ok(())
    }

    async fn lacks_ticket(&self, storage: &Storage) -> Result<bool> {
        let Some(ticket) = &self.ticket else { return Ok(false) };
        if !ticket.is_on_same_disk().await {
            return Ok(false);
        }
        match self.files(storage).written_at(&ticket.file).await {
            Err(error) if error.code == ErrorCode::SnapshotGone => Ok(ticket.is_on_same_disk().await),
            Err(error) if will_pass(&error) => Err(error),
            _ => Ok(false),
        }
    }
}

impl Catalog {
    /// Before a write is accepted. If its storage refuses the ticket, it returns an intent without one to accept instead.
    pub async fn issue_ticket(&self, mut intent: Intent) -> Result<Option<Intent>> {
        let Operation::Write(write) = &mut intent.operation else { return Ok(None) };
        let Some(ticket) = write.ticket.take() else { return Ok(None) };
        match write.files(&self.readers.storage).put(&ticket.file, Bytes::new()).await {
            Ok(()) => Ok(None),
            Err(error) if will_pass(&error) => Err(error),
            Err(_) => Ok(Some(intent)),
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
            && let Some(ticket) = &write.ticket
        {
            match parse_address(&ticket.file) {
                // The store would also remove each empty folder above it, which may be a schema or a mount point.
                Ok(file) if file.volume == Volume::Disk => _ = tokio::fs::remove_file(format!("/{}", file.path)).await,
                _ => write.files(&self.readers.storage).remove(&ticket.file).await,
            }
        }
    }
}
