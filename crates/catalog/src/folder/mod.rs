//! Tables that are a folder of Parquet files. A snapshot is one listing, with each file pinned by its ETag.

mod hive;
mod listing;
mod snapshot;
mod spelling;
mod streaming_sink;

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use holdfast_store::Address;
use holdfast_tables::error::{Result, internal};
use holdfast_tables::footer::Footers;
use holdfast_tables::storage::Storage;
use moka::sync::Cache;
use object_store::ListResult;

use self::listing::Listing;
use self::snapshot::FolderSnapshot;

const CONCURRENT_FOOTERS: usize = 64;
const SNAPSHOT_CACHE_BYTES: u64 = 256 << 20;

#[derive(Clone, Debug)]
pub struct Folders {
    storage: Storage,
    footers: Footers,
    /// Each table's latest snapshot. It is used again only if a fresh listing shows the very same files.
    latest: Cache<Address, Arc<FolderSnapshot>>,
}

impl Folders {
    pub fn new(storage: Storage, footers: Footers) -> Self {
        let weigh =
            |_: &Address, snapshot: &Arc<FolderSnapshot>| snapshot.memory_bytes().try_into().unwrap_or(u32::MAX);
        Self { storage, footers, latest: Cache::builder().max_capacity(SNAPSHOT_CACHE_BYTES).weigher(weigh).build() }
    }

    /// `children` is a fresh listing of what is directly in the folder.
    pub async fn pin(&self, location: &Address, children: ListResult) -> Result<Arc<FolderSnapshot>> {
        let flat = children.common_prefixes.is_empty();
        let objects = if flat { children.objects } else { self.storage.descendants(location).await? };
        let Listing { mut files, sink_log } = listing::sort_out(location, objects)?;
        if !sink_log.is_empty() {
            files = streaming_sink::committed(&self.storage, location, &sink_log, files).await?;
        }
        if let Some(latest) = self.latest.get(location).filter(|latest| latest.files().eq(&files)) {
            return Ok(latest);
        }
        let load = |file| {
            let footers = self.footers.clone();
            async move { tokio::spawn(async move { footers.get(&file).await }).await.map_err(internal)? }
        };
        let footers = stream::iter(files).map(load).buffered(CONCURRENT_FOOTERS).try_collect().await?;
        let prefix = format!("{location}/");
        let build = tokio::task::spawn_blocking(move || FolderSnapshot::new(&prefix, footers));
        let snapshot = Arc::new(build.await.map_err(internal)??);
        self.latest.insert(location.clone(), snapshot.clone());
        Ok(snapshot)
    }
}
