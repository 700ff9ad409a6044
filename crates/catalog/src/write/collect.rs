//! Removing what writes leave behind.

use std::time::SystemTime;

use futures::{StreamExt, stream};
use holdfast_protocol::{AttemptId, keys};
use holdfast_store::Address;
use holdfast_tables::error::{Result, from_store};
use object_store::path::Path;

use super::clones::is_marker;
use super::{Intent, Operation, OwnLists, TableWrite, Whereabouts, will_pass};
use crate::Catalog;

fn writer_of(path: &Path) -> Option<AttemptId> {
    keys::writer_of(path.filename()?)
}

impl Catalog {
    /// For a write that has ended. It looks only in the write's own folder, and only at names that the engine made.
    /// The ledger says which are garbage, and the table must agree. Returns how many files it removed.
    pub async fn collect(
        &self,
        intent: &Intent,
        own: OwnLists,
        is_garbage: impl Fn(AttemptId) -> bool,
    ) -> Result<usize> {
        let Operation::Write(write) = &intent.operation else { return Ok(0) };
        let folder = write.files(&self.readers.storage).address(&write.folder)?;
        let files = self.readers.storage.descendants(&folder).await?.into_iter().map(|file| file.location);
        let (mut markers, mut garbage): (Vec<_>, Vec<_>) = files.partition(is_marker);
        garbage.retain(|path| writer_of(path).is_some_and(&is_garbage));
        let count = garbage.len();
        let unnamed = async {
            if self.may_clone_commit(intent, write, own, &garbage, &mut markers).await? {
                tracing::warn!(
                    folder = write.folder,
                    "files are kept, as a clone of the cluster may be committing them"
                );
                return Ok(Vec::new());
            }
            self.unnamed(intent, write, garbage).await
        };
        let removed = match unnamed.await {
            Err(error) if !will_pass(&error) => {
                tracing::warn!(%error, folder = write.folder, "files are kept, as their table cannot be read");
                return Ok(0);
            }
            garbage => self.delete(&folder, garbage?).await?,
        };
        // Until the files are gone, another collector may be relying on a marker.
        if removed == count {
            self.delete(&folder, markers).await?;
        }
        self.remove_landmark(intent).await;
        // Not every service lists them, and credentials that were vended for the table are not used for this.
        let uploads = holdfast_store::UnfinishedUploads::find(&write.folder, SystemTime::now());
        if let Err(error) = async { uploads.await?.remove(|path| writer_of(path).is_some()).await }.await {
            tracing::debug!(%error, folder = write.folder, "unfinished uploads were not collected");
        }
        Ok(removed)
    }

    /// Those of the files that are known to be in no snapshot.
    async fn unnamed(&self, intent: &Intent, write: &TableWrite, mut files: Vec<Path>) -> Result<Vec<Path>> {
        if files.is_empty() {
            return Ok(files);
        }
        let (storage, count) = (&self.readers.storage, files.len());
        match self.writable(&intent.catalog)?.whereabouts(intent, write, storage).await? {
            Whereabouts::Here(table) => {
                let named = write.named_in(storage, &table, intent.snapshot_id()).await?;
                files.retain(|file| file.filename().is_some_and(|name| !named.contains(name)));
            }
            Whereabouts::Nowhere => {}
            Whereabouts::Unknown => files.clear(),
        }
        if files.len() < count {
            tracing::warn!(folder = write.folder, "files that the ledger has given up are kept: a table may have them");
        }
        Ok(files)
    }

    /// For a write that has ended with a certain outcome. `note` is the last that its commit made.
    pub async fn tidy(&self, intent: &Intent, is_applied: bool, note: &[u8]) -> Result<()> {
        self.writable(&intent.catalog)?.tidy(intent, is_applied, note).await
    }

    /// Removes the files of a table or view that the intent has dropped, unless its catalog does that itself.
    pub async fn purge(&self, intent: &Intent) -> Result<usize> {
        let Operation::Drop(dropped) = &intent.operation else { return Ok(0) };
        let Some(folder) = self.writable(&intent.catalog)?.abandoned_folder(dropped).await? else { return Ok(0) };
        let files = self.readers.storage.descendants(&folder).await?;
        self.delete(&folder, files.into_iter().map(|file| file.location).collect()).await
    }

    async fn delete(&self, folder: &Address, files: Vec<Path>) -> Result<usize> {
        let (store, count) = (self.readers.storage.store(folder).await?, files.len());
        let mut deletions = store.delete_stream(stream::iter(files).map(Ok).boxed());
        while let Some(deletion) = deletions.next().await {
            match deletion {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(from_store(folder, error)),
            }
        }
        Ok(count)
    }
}
