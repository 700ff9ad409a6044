//! Apache Iceberg tables. A snapshot is one metadata file, and all that it leads to is immutable.
//!
//! This module finds, pins and caches snapshots. The crate `holdfast_iceberg` reads the format's files.

mod declaration;
mod history;
mod imports;
mod index;
mod large_scans;
mod location;
mod metadata_tables;
mod row_groups;
mod schemas;
mod snapshot;
pub mod sql_types;
mod statistics;
mod summaries;
#[cfg(test)]
mod tests;
mod totals;

use std::any::Any;
use std::collections::HashSet;
use std::sync::Arc;

use datafusion::catalog::TableProvider;
use holdfast_connector::AsOf;
use holdfast_connector::table::snapshot_of;
pub use holdfast_iceberg::types::data_type;
pub use holdfast_iceberg::{
    FIRST_PARTITION_FIELD_ID, LAST_ADDED, ManifestList, Snapshot, TableMetadata, Update, avro, count_entries,
    for_each_path, parse,
};
use holdfast_iceberg::{Locator, Manifests, Unverified};
use holdfast_interrupt::Charge;
use holdfast_store::Address;
use moka::future::Cache;
use object_store::ListResult;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_128;

pub use self::location::{MetadataFiles, read_metadata, read_metadata_for_a_while, version as metadata_version};
pub use self::snapshot::IcebergSnapshot;
use crate::off_thread::{off_thread, off_thread_for_a_while};
use holdfast_tables::error::{Result, decoding};
use holdfast_tables::footer::Footers;
use holdfast_tables::shared_looks::SharedLooks;
use holdfast_tables::storage::{Storage, parse_address};

/// The Iceberg snapshot that was pinned, if one was. Only a write has reason to ask.
pub fn iceberg_snapshot_of(pinned: &dyn TableProvider) -> Option<&IcebergSnapshot> {
    (snapshot_of(pinned)? as &dyn Any).downcast_ref()
}

/// The metadata in which an Iceberg table was pinned.
pub fn iceberg_metadata_of(pinned: &dyn TableProvider) -> Option<&TableMetadata> {
    Some(&iceberg_snapshot_of(pinned)?.metadata().iceberg)
}

/// A table's current metadata, as its metastore names it.
#[derive(Clone)]
pub struct IcebergTable {
    pub metadata_location: String,
    /// That file's contents, if the metastore sent them along. They may be megabytes, and are parsed only when new.
    pub metadata: Option<Arc<SentMetadata>>,
    /// Under which name its catalog vends the credentials for its files, if it does.
    pub grant: Option<Arc<str>>,
}

/// It is hashed once, for all the queries that share the look.
pub struct SentMetadata {
    json: Box<RawValue>,
    hash: u128,
}

impl SentMetadata {
    pub fn new(json: Box<RawValue>) -> Arc<Self> {
        Arc::new(Self { hash: xxh3_128(json.get().as_bytes()), json })
    }
}

impl IcebergTable {
    /// The metadata counts against the caller's memory only until the charge is dropped.
    pub async fn read_for_a_while(&self, storage: &Storage) -> Result<(TableMetadata, Arc<Charge>)> {
        let (file, grant) = (self.metadata_location.clone(), self.grant.clone());
        match self.metadata.clone() {
            Some(sent) => off_thread_for_a_while(move || decoding(&file, || sent.json.clone().try_into())).await,
            None => read_metadata_for_a_while(storage, &Address { grant, ..parse_address(&file)? }).await,
        }
    }

    /// The table's folder, going by the usual `FOLDER/metadata/FILE`, or else the folder of its metadata file.
    pub fn location(&self) -> Option<Address> {
        let (folder, _) = self.metadata_location.rsplit_once('/')?;
        Address::parse(folder.strip_suffix("/metadata").unwrap_or(folder)).ok()
    }
}

#[derive(Clone, Debug)]
pub struct Iceberg {
    storage: Storage,
    footers: Footers,
    manifests: Manifests,
    merged_runs: index::MergedRuns,
    unverified: Unverified,
    /// Which metadata file is current is asked anew for each query.
    snapshots: Cache<Key, Arc<IcebergSnapshot>>,
    versions: SharedLooks<Address, u128>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Key {
    metadata_file: String,
    /// A hash of the file, or of what its store says of it. A table that is made again may use the same names again.
    contents: u128,
    grant: Option<Arc<str>>,
    wanted: Wanted,
    /// Catalogs share the cache, and one must not be given a snapshot that only another trusts.
    unverified: Unverified,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Wanted {
    /// With the table's latest schema, and not the snapshot's own.
    Current,
    /// No rows, but the history. That can be had even if the current snapshot is damaged.
    History,
    Snapshot(i64),
}

impl Iceberg {
    pub fn new(storage: Storage, footers: Footers) -> Self {
        let weigh = |_: &_, snapshot: &Arc<IcebergSnapshot>| snapshot.memory_bytes().try_into().unwrap_or(u32::MAX);
        let snapshots =
            Cache::builder().max_capacity(holdfast_memory::ICEBERG_SNAPSHOTS.bytes()).weigher(weigh).build();
        Self {
            manifests: Manifests::new(storage.clone()),
            merged_runs: Default::default(),
            storage,
            footers,
            snapshots,
            versions: SharedLooks::default(),
            unverified: Unverified::Refuse,
        }
    }

    pub fn trust_manifest_lists(&mut self) {
        self.unverified = Unverified::Trust;
    }

    /// `None` if the folder, which holds `children`, is not an Iceberg table.
    pub async fn pin_folder(
        &self,
        folder: &Address,
        children: &ListResult,
        wanted: Wanted,
    ) -> Result<Option<Arc<IcebergSnapshot>>> {
        let Some(files) = MetadataFiles::list(&self.storage, folder, children).await? else { return Ok(None) };
        let key = Key {
            metadata_file: files.current().to_string(),
            contents: files.digest(),
            grant: None,
            wanted,
            unverified: self.unverified,
        };
        let load = async {
            let metadata = files.read_current(&self.storage).await?;
            let locator = Locator::found_at(folder, &metadata);
            IcebergSnapshot::load(self, key.clone(), locator, Arc::new(metadata)).await
        };
        self.cached(key.clone(), load).await.map(Some)
    }

    pub async fn pin_catalogued(&self, table: IcebergTable, wanted: Wanted) -> Result<Arc<IcebergSnapshot>> {
        let IcebergTable { metadata_location: file, metadata, grant } = table;
        let address = Address { grant: grant.clone(), ..parse_address(&file)? };
        let contents = match &metadata {
            Some(sent) => sent.hash,
            None => self.version_of(&address).await?,
        };
        let key = Key { metadata_file: file.clone(), contents, grant, wanted, unverified: self.unverified };
        let load = async {
            let metadata = match metadata {
                Some(sent) => {
                    off_thread(move || decoding(&file, || TableMetadata::try_from(sent.json.clone()))).await?
                }
                None => read_metadata(&self.storage, &address).await?,
            };
            let locator = Locator::catalogued_at(&address, metadata.uuid());
            IcebergSnapshot::load(self, key.clone(), locator, Arc::new(metadata)).await
        };
        self.cached(key.clone(), load).await
    }

    /// A hash of what the store says of the file now.
    async fn version_of(&self, file: &Address) -> Result<u128> {
        let look = |file: &Address| {
            let (storage, file) = (self.storage.clone(), file.clone());
            async move { Ok(location::digest([&storage.read_tail(&file, 1).await?.1])) }
        };
        self.versions.get(file.clone(), look).await
    }

    /// Another snapshot in the same metadata, with the columns that the table had then.
    pub async fn as_of(&self, current: &IcebergSnapshot, name: &str, as_of: &AsOf) -> Result<Arc<IcebergSnapshot>> {
        let table = current.metadata();
        let wanted = Wanted::Snapshot(history::snapshot_as_of(&table.iceberg, name, as_of)?.snapshot_id);
        let key = Key { wanted, ..current.key().clone() };
        self.cached(key.clone(), IcebergSnapshot::load(self, key, table.locator.clone(), table.iceberg.clone())).await
    }

    async fn cached(
        &self,
        key: Key,
        load: impl Future<Output = Result<IcebergSnapshot>>,
    ) -> Result<Arc<IcebergSnapshot>> {
        let load = async {
            let snapshot = load.await?;
            self.forget_superseded(&snapshot.metadata().iceberg).await;
            Ok(Arc::new(snapshot))
        };
        self.snapshots.try_get_with(key, load).await.map_err(Arc::unwrap_or_clone)
    }

    /// Keeps a table that gets many commits from filling the cache with its earlier versions. The last of those stays, for
    /// the queries that asked the catalog just before the commit.
    async fn forget_superseded(&self, table: &TableMetadata) {
        let files: HashSet<&String> = table.metadata_log().iter().rev().skip(1).map(|it| &it.metadata_file).collect();
        let keys = self.snapshots.iter().map(|(key, _)| key);
        let superseded = Vec::from_iter(keys.filter(|key| files.contains(&key.metadata_file)));
        for key in superseded {
            self.snapshots.invalidate(&*key).await;
        }
    }
}
