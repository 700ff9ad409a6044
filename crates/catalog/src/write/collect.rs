//! Removing what writes leave behind.

use std::time::SystemTime;

use futures::{StreamExt, stream};
use holdfast_protocol::{AttemptId, NodeId, keys};
use holdfast_store::Address;
use holdfast_tables::error::{Result, from_store};
use object_store::path::Path;

use super::lease::is_marker;
use super::{Base, Intent, Leases, Operation, TableWrite, Whereabouts, will_pass};
use crate::Catalog;

/// What the ledger says of a write that has ended.
#[derive(Clone, Copy)]
pub struct Ended<'a> {
    pub is_applied: bool,
    /// The owner that has ended its commit, and so holds no lease on its files any more.
    pub by: Option<NodeId>,
    /// The last note that its commit made.
    pub note: &'a [u8],
}

/// The outcome of [`Catalog::collect`].
pub enum Collected {
    /// So many files were removed.
    Files(usize),
    /// Nothing can be removed yet, since a clone of the cluster may be committing the write.
    NotYet,
}

fn writer_of(path: &Path) -> Option<AttemptId> {
    keys::writer_of(path.filename()?)
}

impl Catalog {
    /// For a write that has ended. It looks only in the write's own folder, and only at names that the engine made.
    /// The ledger says which are garbage, and the table must agree.
    pub async fn collect(
        &self,
        intent: &Intent,
        ended: Ended<'_>,
        is_garbage: impl Fn(AttemptId) -> bool,
    ) -> Result<Collected> {
        let Operation::Write(write) = &intent.operation else { return Ok(Collected::Files(0)) };
        let folder = write.files(&self.readers.storage).address(&write.folder)?;
        let files = self.readers.storage.descendants(&folder).await?.into_iter().map(|file| file.location);
        let (mut markers, mut garbage): (Vec<_>, Vec<_>) = files.partition(is_marker);
        garbage.retain(|path| writer_of(path).is_some_and(&is_garbage));
        let count = garbage.len();
        let unnamed = async {
            if count > 0
                && !ended.is_applied
                && self.may_be_committed(intent, write, ended, &mut garbage, &mut markers).await?
            {
                return Ok(None);
            }
            self.unnamed(intent, write, garbage).await.map(Some)
        };
        let removed = match unnamed.await {
            Err(error) if !will_pass(&error) => {
                tracing::warn!(%error, folder = write.folder, "files are kept, as their table cannot be read");
                return Ok(Collected::Files(0));
            }
            Err(error) => return Err(error),
            Ok(None) => return Ok(Collected::NotYet),
            Ok(Some(garbage)) => self.delete(&folder, garbage).await?,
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
        Ok(Collected::Files(removed))
    }

    /// Whether another cluster may be about to commit the write. If not, none can commit what remains in `garbage` while
    /// the marker stands, which is added to `markers`.
    async fn may_be_committed(
        &self,
        intent: &Intent,
        write: &TableWrite,
        ended: Ended<'_>,
        garbage: &mut Vec<Path>,
        markers: &mut Vec<Path>,
    ) -> Result<bool> {
        let (metastore, storage) = (self.writable(&intent.catalog)?, &self.readers.storage);
        let table = match (metastore.whereabouts(intent, write, storage).await?, &write.base) {
            (Whereabouts::Unknown, _) => {
                tracing::warn!(folder = write.folder, "files are kept, as another catalog may have their table");
                garbage.clear();
                return Ok(false);
            }
            _ if metastore.has_verdict(intent).await? => return Ok(false),
            (_, Base::New(staged)) => staged.clone(),
            (Whereabouts::Here(table), _) if !intent.is_in(&table) => table,
            _ => return Ok(false),
        };
        let marker = write.marker(garbage);
        let path = write.files(storage).address(&marker)?.path;
        if !markers.contains(&path) {
            markers.push(path);
        }
        match write.close_leases(storage, &marker, &table, intent.snapshot_id(), ended.by).await {
            Err(error) if !will_pass(&error) => {
                tracing::warn!(%error, folder = write.folder, "cannot rule out that a clone commits these files");
                Ok(true)
            }
            leases => Ok(leases? == Leases::Held),
        }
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

    /// For a write that has ended with a certain outcome.
    pub async fn tidy(&self, intent: &Intent, ended: Ended<'_>) -> Result<()> {
        self.writable(&intent.catalog)?.tidy(intent, ended, &self.readers.storage).await
    }

    /// Removes the files of each table or view that the intent has dropped, unless its catalog does that itself.
    pub async fn purge(&self, intent: &Intent) -> Result<usize> {
        let dropped = match &intent.operation {
            Operation::Drop(relation) => vec![relation],
            Operation::DropSchemaCascade(members) => members.values().collect(),
            _ => Vec::new(),
        };
        let mut count = 0;
        for relation in dropped {
            let Some(folder) = self.writable(&intent.catalog)?.abandoned_folder(relation).await? else { continue };
            let files = self.readers.storage.descendants(&folder).await?;
            count += self.delete(&folder, files.into_iter().map(|file| file.location).collect()).await?;
        }
        Ok(count)
    }

    pub(super) async fn delete(&self, folder: &Address, files: Vec<Path>) -> Result<usize> {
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
