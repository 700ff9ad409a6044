//! A table's metadata files, reached with the credentials that go with the table.

use std::future::ready;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures::TryStreamExt;
use holdfast_store::{Address, Hedging, Volume};
use holdfast_tables::error::{Result, from_listing, from_store};
use holdfast_tables::storage::{Storage, parse_address};
use object_store::{ObjectMeta, ObjectStoreExt, PutMode};

use super::gate::Garbage;
use super::manifests;
use crate::iceberg::TableMetadata;

#[derive(Clone, Copy)]
pub struct Files<'a> {
    pub storage: &'a Storage,
    pub grant: Option<&'a Arc<str>>,
}

impl Files<'_> {
    pub fn address(self, file: &str) -> Result<Address> {
        Ok(Address { grant: self.grant.cloned(), ..parse_address(file)? })
    }

    pub async fn read(self, file: &str) -> Result<Bytes> {
        self.storage.read(&self.address(file)?).await
    }

    pub async fn put(self, file: &str, bytes: Bytes) -> Result<()> {
        let address = self.address(file)?;
        let store = self.storage.store(&address).await?;
        store.put(&address.path, bytes.into()).await.map(drop).map_err(|error| from_store(file, error))
    }

    /// Hedged, for a file with a random name. A late copy may move its time, or bring it back as an orphan.
    pub async fn put_new(self, file: &str, bytes: Bytes) -> Result<()> {
        Hedging::Writes.scope(self.put(file, bytes)).await
    }

    /// The same for a file whose time must never move. Its store must honour `If-None-Match`, which stops the late copy.
    pub async fn create_new(self, file: &str, bytes: Bytes) -> Result<()> {
        let address = self.address(file)?;
        let store = self.storage.store(&address).await?;
        let mode = if address.volume == Volume::Disk { PutMode::Overwrite } else { PutMode::Create };
        match Hedging::Writes.scope(store.put_opts(&address.path, bytes.into(), mode.into())).await {
            // Only another copy of this request can have made it.
            Ok(_) | Err(object_store::Error::AlreadyExists { .. } | object_store::Error::Precondition { .. }) => Ok(()),
            Err(error) => Err(from_store(file, error)),
        }
    }

    /// The manifest lists in a table's folder of metadata.
    pub async fn manifest_lists_in(self, folder: &Address) -> Result<Vec<ObjectMeta>> {
        self.listed_after(folder, "snap").await
    }

    /// The files whose names sort after `first`. A table's versions begin with digits and may be a day's, so this spares a
    /// bucket the listing of them.
    pub async fn listed_after(self, folder: &Address, first: &str) -> Result<Vec<ObjectMeta>> {
        let (store, first) = (self.storage.store(folder).await?, folder.path.clone().join(first));
        let listing = store.list_with_offset(Some(&folder.path), &first);
        listing.try_collect().await.map_err(|error| from_listing(folder, error))
    }

    /// When the file was written, by the clock of its store.
    pub async fn written_at(self, file: &str) -> Result<DateTime<Utc>> {
        let address = self.address(file)?;
        let found = self.storage.store(&address).await?.head(&address.path).await;
        Ok(found.map_err(|error| from_store(file, error))?.last_modified)
    }

    /// The time in milliseconds by the clock of the store of `file`, which was written no sooner than `since`. Its clock
    /// is the one that all the table's writers share. It may count whole seconds, so ours gives the rest if they agree.
    pub async fn time_ms(self, file: &str, since: Instant) -> Result<i64> {
        let stored = self.written_at(file).await?.timestamp_millis();
        let now = Utc::now().timestamp_millis();
        Ok(if (stored..=stored + 1000 + since.elapsed().as_millis() as i64).contains(&now) { now } else { stored })
    }

    /// The same clock's time now. Storage tells it only of what it has just stored.
    pub async fn now_ms(self, table: &TableMetadata) -> Result<i64> {
        let (probe, began) = (manifests::path(table, "clock"), Instant::now());
        self.put(&probe, Bytes::new()).await?;
        let now_ms = self.time_ms(&probe, began).await;
        self.remove(&probe).await;
        now_ms
    }

    /// Whether the folder is on a disk and has no file, as when that disk is not mounted here. Markers do not count, since a
    /// statement may have left one beneath the mount point.
    pub async fn lacks_folder(self, folder: &str) -> bool {
        let Some(folder) = self.address(folder).ok().filter(|it| it.volume == Volume::Disk) else { return false };
        let Ok(store) = self.storage.store(&folder).await else { return false };
        let is_a_file = |it: ObjectMeta| ready(it.location.filename().is_some_and(|name| !name.starts_with('_')));
        store.list(Some(&folder.path)).try_any(is_a_file).await.is_ok_and(|has_one| !has_one)
    }

    /// Fails if the table's storage refuses to delete.
    pub async fn check_deletable(self, table: &TableMetadata) -> Result<()> {
        let probe = manifests::path(table, "probe");
        self.put(&probe, Bytes::new()).await?;
        Garbage::unpublished([self.address(&probe)?]).delete(self.storage).await.map(drop)
    }

    /// For a file that is [unpublished](Garbage::unpublished). A small file that stays behind harms nobody.
    pub async fn remove(self, file: &str) {
        if let Err(error) = Garbage::unpublished(self.address(file)).delete(self.storage).await {
            tracing::debug!(%error, file, "could not remove a file that no commit names");
        }
    }
}
