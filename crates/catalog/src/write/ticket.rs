//! A write's *ticket*: a small file in its table's storage that says how far the write has got, in any history of its log.
//!
//! A ledger may have been restored or cloned, and a REST catalog may be down or have forgotten the write. The ticket
//! depends on neither. It only moves down this table:
//!
//! | the file | from | so |
//! |---|---|---|
//! | is empty | before the acceptance | No request to commit has been sent. |
//! | has text | before the first request to commit | Only the catalog knows the outcome. |
//! | is gone | the write's outcome | It has ended. A mark could be erased with its table, but an absence cannot. |

use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use bytes::Bytes;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::{Address, Volume};
use holdfast_tables::error::{Result, from_store};
use holdfast_tables::storage::{Storage, parse_address};
use object_store::ObjectStoreExt;
use serde::{Deserialize, Serialize};

use super::{Base, Files, Intent, Operation, TableWrite, Writable, will_pass};
use crate::Catalog;

const COMMITTING: &[u8] = b"committing\n";
/// How long a write that can do without its ticket waits for the table's storage.
const BRIEF_WAIT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ticket {
    file: String,
    /// On a disk, the nearest folder above it that was there at planning, and its inode. If that is another now, the disk
    /// may not be mounted, and the ticket's absence proves nothing.
    anchor: Option<(String, u64)>,
    /// False in a stored intent of a release that left the file empty while it committed.
    #[serde(default)]
    is_marked_at_commit: bool,
}

/// How far a write has got, by its ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Progress {
    Unsent,
    Committing,
    Ended,
}

impl Ticket {
    /// `None` if the write needs none. One that `runs_tasks` needs it for a cancel, and the others are prepared at once.
    /// A table that exists has a `metadata_folder`, and its data may be on another disk.
    pub(super) async fn plan(
        write: &TableWrite,
        token: &str,
        runs_tasks: bool,
        metadata_folder: Option<&Address>,
        metastore: &dyn Writable,
    ) -> Result<Option<Self>> {
        let is_needed = (runs_tasks || write.may_be_forgotten()) && metastore.has_other_writers();
        if !is_needed || metastore.takes_only_parquet_names().await? {
            return Ok(None);
        }
        let file = format!("{}/_pending-{token}", metadata_folder.map_or(write.folder.clone(), Address::to_string));
        let address = parse_address(&file)?;
        if address.volume != Volume::Disk {
            return Ok(Some(Self { file, anchor: None, is_marked_at_commit: true }));
        }
        // The ticket must not make the folder of a table that exists, whose disk is then not mounted here.
        let (path, most_folders) = (format!("/{}", address.path), metadata_folder.map_or(usize::MAX, |_| 1));
        for folder in std::path::Path::new(&path).ancestors().skip(1).take(most_folders).filter_map(|it| it.to_str()) {
            if let Some(inode) = inode_of(folder).await {
                return Ok(Some(Self { file, anchor: Some((folder.into(), inode)), is_marked_at_commit: true }));
            }
        }
        Ok(None)
    }

    /// `None` if it proves nothing.
    async fn read(&self, files: Files<'_>) -> Result<Option<Progress>> {
        let (address, was_on_same_disk) = (files.address(&self.file)?, self.is_on_same_disk().await);
        match files.storage.store(&address).await?.head(&address.path).await {
            Ok(found) if found.size > 0 => Ok(Some(Progress::Committing)),
            Ok(_) => Ok(self.is_marked_at_commit.then_some(Progress::Unsent)),
            Err(object_store::Error::NotFound { .. }) => {
                Ok((was_on_same_disk && self.is_on_same_disk().await).then_some(Progress::Ended))
            }
            Err(error) => Err(from_store(&address, error)),
        }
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
    /// Whether its catalog can lose every trace of it: a new table may be purged, and format version 1 keeps nothing of a
    /// snapshot that is rolled back and expired. Such a write cannot do without its ticket.
    pub(super) fn may_be_forgotten(&self) -> bool {
        matches!(self.base, Base::New(_)) || self.sequence_number.is_none()
    }

    /// What its ticket says. `None` if it has none, or that proves nothing. Fails while the storage is down.
    pub(super) async fn progress(&self, storage: &Storage) -> Result<Option<Progress>> {
        let Some(ticket) = &self.ticket else { return Ok(None) };
        self.unless_slow(ticket.read(self.files(storage))).await.or_else(|error| match will_pass(&error) {
            true => Err(error),
            false => Ok(None),
        })
    }

    /// Marks its ticket, before any request to commit. Returns false if that is gone.
    pub(super) async fn mark_ticket(&self, storage: &Storage) -> Result<bool> {
        let Some(ticket) = &self.ticket else { return Ok(true) };
        let files = self.files(storage);
        match ticket.read(files).await {
            Ok(Some(Progress::Ended)) => Ok(false),
            Ok(Some(Progress::Committing) | None) => Ok(true),
            Err(error) if will_pass(&error) => Err(error),
            Ok(Some(Progress::Unsent)) | Err(_) => files.put(&ticket.file, COMMITTING.into()).await.map(|()| true),
        }
    }

    /// Gives up a request for the ticket early, if the write can do without that.
    async fn unless_slow<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        if self.may_be_forgotten() {
            return request.await;
        }
        let silent = |_| QueryError::new(ErrorCode::StoreUnavailable, "the table's storage does not answer");
        tokio::time::timeout(BRIEF_WAIT, request).await.map_err(silent)?
    }
}

impl Catalog {
    /// Stores a write's ticket, before its acceptance. If that fails, it returns an intent without one to accept instead.
    pub async fn issue_ticket(&self, mut intent: Intent) -> Result<Option<Intent>> {
        let Operation::Write(write) = &mut intent.operation else { return Ok(None) };
        let Some(ticket) = write.ticket.take() else { return Ok(None) };
        match write.unless_slow(write.files(&self.readers.storage).put(&ticket.file, Bytes::new())).await {
            Ok(()) => Ok(None),
            Err(error) if will_pass(&error) && write.may_be_forgotten() => Err(error),
            Err(_) => Ok(Some(intent)),
        }
    }

    /// Removes the ticket of a write that has been made, or that never will be.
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
