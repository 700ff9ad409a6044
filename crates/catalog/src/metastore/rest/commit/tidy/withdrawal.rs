//! Takes the table of a failed `CREATE` out of its catalog, and later clears its folder.
//!
//! A *tombstone*, an empty file in the write's folder, is written before a private name is dropped. It has two readers:
//!
//! - The holder of a lease learns that an empty holding is no receipt. So the name need not wait for the
//!   lease, which goes on keeping the files.
//! - A later sweep learns that what is left of the metadata is no sign of a table which has moved to another catalog.

use bytes::Bytes;
use holdfast_commit::is_private;
use holdfast_protocol::ErrorCode;
use holdfast_tables::error::Result;
use holdfast_tables::storage::Storage;

use crate::iceberg::TableMetadata;
use crate::write::gate::Garbage;
use crate::write::upkeep::outdated::COLLECTS_METADATA;
use crate::write::{Base, Files, Intent, Operation, will_pass};

pub struct Tombstone<'a> {
    files: Files<'a>,
    path: String,
    staged: &'a TableMetadata,
}

/// Whether the server has named the table's folder after a name or an id that no other table gets.
fn has_folder_to_itself(table: &TableMetadata) -> bool {
    let name = table.location().trim_end_matches('/').rsplit('/').next().unwrap_or_default();
    is_private(name) || name.eq_ignore_ascii_case(table.uuid())
}

impl<'a> Tombstone<'a> {
    /// `None` unless the intent creates a table. Also if it was planned by release 0.3 or before, which knows no tombstone.
    pub fn of(intent: &'a Intent, storage: &'a Storage) -> Option<Self> {
        let Operation::Write(write) = &intent.operation else { return None };
        let Base::New(staged) = &write.base else { return None };
        // The ending is for a bucket that takes only a table's kinds of file.
        let path = format!("{}/_withdrawn.parquet", write.folder);
        let is_usable = staged.property(COLLECTS_METADATA).is_some() && has_folder_to_itself(staged);
        is_usable.then(|| Self { files: write.files(storage), path, staged })
    }

    pub async fn write(&self) -> Result<()> {
        self.files.put(&self.path, Bytes::new()).await
    }

    /// Credentials that may only write get a denial for a file that is not there.
    pub async fn exists(&self) -> Result<bool> {
        match self.files.written_at(&self.path).await {
            Err(error) if error.code != ErrorCode::SnapshotGone && will_pass(&error) => Err(error),
            found => Ok(found.is_ok()),
        }
    }

    /// For a table that has never had a public name, and never will. Its data files are then collected as those of any failed write.
    pub async fn clear_metadata(&self) -> Result<()> {
        let folder = self.files.address(&format!("{}/metadata", self.staged.location().trim_end_matches('/')))?;
        let listed = self.files.storage.descendants(&folder).await?.into_iter().map(|file| folder.at(file.location));
        Garbage::unpublished(listed).delete(self.files.storage).await.map(drop)
    }

    pub async fn remove(&self) {
        self.files.remove(&self.path).await;
    }
}
