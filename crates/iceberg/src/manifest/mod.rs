//! Manifests, parsed once into a compact form and cached. They never change.

mod bounds;
mod decode;
mod entry;
mod rewrite;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arrow::array::UInt64Array;
use bytes::Bytes;
use futures::future::try_join_all;
use iceberg::spec::ManifestFile;
use moka::future::Cache;
use tokio::sync::Semaphore;

pub use self::decode::{DELETED_PATH, DELETED_POSITION, count_entries, for_each_path};
use self::decode::{Decoded, Decoder, TableTypes};
pub use self::entry::{Entry, Partition};
pub use self::rewrite::{Original, Rewrite};
use super::avro::Block;
use super::snapshot::Metadata;
use super::types;
use holdfast_tables::error::{Result, corrupt, decoding, internal, unsupported};
use holdfast_tables::file::EntryId;
use holdfast_tables::off_thread::off_thread_for_a_while;
use holdfast_tables::prune::Bounds;
use holdfast_tables::schema::TableColumn;
use holdfast_tables::storage::Storage;

/// Nothing says that a manifest has been superseded. Without this, such manifests would fill the cache.
const FORGET_AFTER: Duration = Duration::from_mins(20);
const COMMITS_FORGET_AFTER: Duration = Duration::from_mins(1);
/// A manifest is decoded on several threads, in parts of this size, each of which takes a few milliseconds.
const PART_BYTES: usize = 64 << 10;

#[derive(Debug)]
pub struct Manifest {
    pub entries: Vec<Entry>,
    pub rows: UInt64Array,
    /// By field id, in the type that the field had when the manifest was written.
    bounds: HashMap<i32, Bounds>,
    /// The table's schemas under which its entries were written.
    schema_ids: BTreeSet<i32>,
}

impl Manifest {
    /// Decodes a manifest on the caller's thread, and yields between its parts. It has bounds only for the table's
    /// columns at the positions in `read`.
    pub async fn decode(file: &Bytes, listed: &ManifestFile, table: &Metadata, read: &[usize]) -> Result<Self> {
        let (url, types) = (table.manifest_url(listed)?, table_types(listed, table)?);
        let (decoder, parts) = decoding(&url, || Decoder::open(file, listed, &types, PART_BYTES))?;
        let is_wanted = |id| read.iter().any(|position| table.columns[*position].key == id);
        let mut decoded = Vec::new();
        for part in parts {
            decoded.push(decoding(&url, || decoder.decode_bounds_of(&part, is_wanted))?);
            tokio::task::yield_now().await;
        }
        Self::concat(decoded, decoder.schema_id).if_complete(listed, &url)
    }

    /// Avro that is cut off between two blocks still parses, as a manifest with fewer files.
    fn if_complete(self, listed: &ManifestFile, url: &str) -> Result<Self> {
        let expected =
            listed.added_files_count.unwrap_or(0) as usize + listed.existing_files_count.unwrap_or(0) as usize;
        match self.entries.len() {
            found if found < expected => Err(corrupt(url, format!("it has {found} of {expected} files"))),
            _ => Ok(self.numbered(listed)),
        }
    }

    /// From the parts of one file, which all have the same fields.
    fn concat(parts: Vec<Decoded>, schema_id: Option<i32>) -> Self {
        let of_field = |(id, first): (&i32, &Bounds)| {
            let all: Vec<_> = parts.iter().map(|(_, bounds)| bounds[id].clone()).collect();
            (*id, Bounds::concat(first.min.data_type(), &all))
        };
        let bounds = parts.iter().take(1).flat_map(|(_, first)| first).map(of_field).collect();
        let mut entries = Vec::with_capacity(parts.iter().map(|(entries, _)| entries.len()).sum());
        entries.extend(parts.into_iter().flat_map(|(entries, _)| entries));
        Self {
            rows: entries.iter().map(|entry| entry.rows).collect(),
            entries,
            bounds,
            schema_ids: schema_id.into_iter().collect(),
        }
    }

    /// The entries of several manifests of one partition spec, in order, with their bounds for these columns.
    pub fn merge(parts: &[Arc<Self>], columns: &[TableColumn]) -> Self {
        let is_recorded = |column: &&TableColumn| parts.iter().any(|part| part.bounds.contains_key(&column.key));
        let of_column = |column: &TableColumn| {
            let all: Vec<_> = parts.iter().map(|part| part.bounds(column)).collect();
            (column.key, Bounds::concat(column.field.data_type(), &all))
        };
        let bounds = columns.iter().filter(is_recorded).map(of_column).collect();
        let entries: Vec<_> = parts.iter().flat_map(|part| &part.entries).cloned().collect();
        Self {
            rows: entries.iter().map(|entry| entry.rows).collect(),
            entries,
            bounds,
            schema_ids: parts.iter().flat_map(|part| &part.schema_ids).copied().collect(),
        }
    }

    /// What tells a listed manifest from every other, even of a table that is made again under the same names.
    pub fn identity(listed: &ManifestFile, table: &Metadata) -> Result<impl std::hash::Hash> {
        Key::of(listed, table)
    }

    /// What the writer recorded about a column for each entry.
    pub fn bounds(&self, column: &TableColumn) -> Bounds {
        let data_type = column.field.data_type();
        let recorded = self.bounds.get(&column.key).filter(|_| !types::may_be_uuid(data_type));
        let recorded = recorded.and_then(|bounds| bounds.clone().cast(data_type));
        recorded.unwrap_or_else(|| Bounds::unknown(data_type, self.entries.len()))
    }

    /// Fails if its files have one of the columns in a type that the column cannot be read from. A replaced table may give
    /// a field id another type, and any engine can then roll it back.
    pub fn check_types<'c>(&self, table: &Metadata, columns: impl IntoIterator<Item = &'c TableColumn>) -> Result<()> {
        for field in columns.into_iter().filter_map(|column| table.schema.field_by_id(column.key)) {
            let mut stored =
                self.schema_ids.iter().filter_map(|id| table.iceberg.schema_by_id(*id)?.field_by_id(field.id));
            if let Some(stored) = stored.find(|it| !types::can_be_read_as(&it.field_type, &field.field_type))
                && !self.entries.is_empty()
            {
                let (name, stored, present) = (&field.name, &stored.field_type, &field.field_type);
                return Err(unsupported(format!(
                    "the column {name} is {present}, but is {stored} in some of the table's files"
                )));
            }
        }
        Ok(())
    }

    /// Gives each entry its id. Entries without a first row id of their own share out those that the list has given.
    fn numbered(mut self, listed: &ManifestFile) -> Self {
        let (manifest, mut next_row_id) = (manifest_id(listed), listed.first_row_id);
        for (entry, number) in self.entries.iter_mut().zip(0..) {
            entry.id = EntryId { manifest, number };
            entry.first_row_id = next_row_id
                .and_then(|next| entry.first_row_id.or_else(|| next_row_id.replace(next.saturating_add(entry.rows))));
        }
        self
    }

    pub fn memory_bytes(&self) -> usize {
        let entry_bytes = |entry: &Entry| {
            size_of::<Entry>() + entry.path.len() + size_of_val(&*entry.partition) + size_of_val(&*entry.split_offsets)
        };
        self.entries.iter().map(entry_bytes).chain(self.bounds.values().map(Bounds::memory_bytes)).sum()
    }
}

impl Entry {
    /// The id of the snapshot that added the file, and of how many columns its sizes are recorded. Files in which both agree
    /// were written with one schema.
    pub fn provenance(&self) -> (i64, u32) {
        (self.added_by, self.column_sizes.columns)
    }
}

fn table_types(listed: &ManifestFile, table: &Metadata) -> Result<TableTypes> {
    let schemas = Vec::from_iter(table.iceberg.schemas().cloned());
    Ok(TableTypes { spec: table.spec(listed)?.clone(), read_schema: table.schema.clone(), schemas })
}

/// What stands for a manifest in an [`EntryId`].
pub fn manifest_id(listed: &ManifestFile) -> u64 {
    xxhash_rust::xxh3::xxh3_64(listed.manifest_path.as_bytes())
}

#[derive(Clone, Debug)]
pub struct Manifests {
    storage: Storage,
    cache: Cache<Key, Arc<Manifest>>,
    is_for_commits: bool,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Key {
    url: String,
    commit: i64,
    bytes: i64,
    /// Which its entries inherit.
    sequence_number: i64,
    first_row_id: Option<u64>,
    /// Set for commits, which write its values back, and so need them in the types of the table's present schema.
    schema_id: Option<i32>,
}

impl Key {
    fn of(listed: &ManifestFile, table: &Metadata) -> Result<Self> {
        let (url, commit) = (table.manifest_url(listed)?, table.locator.commit(listed.added_snapshot_id));
        Ok(Self {
            url,
            commit,
            bytes: listed.manifest_length,
            sequence_number: listed.sequence_number,
            first_row_id: listed.first_row_id,
            schema_id: None,
        })
    }
}

fn new_cache(bytes: u64, forget_after: Duration) -> Cache<Key, Arc<Manifest>> {
    /// What an entry takes besides its files and their bounds. That is most of a manifest of one file.
    const ENTRY_BYTES: usize = 1 << 10;
    let weigh = |_: &_, it: &Arc<Manifest>| (ENTRY_BYTES + it.memory_bytes()).try_into().unwrap_or(u32::MAX);
    Cache::builder().max_capacity(bytes).weigher(weigh).time_to_idle(forget_after).build()
}

impl Manifests {
    pub fn new(storage: Storage) -> Self {
        Self::with_capacity(storage, holdfast_memory::MANIFESTS.bytes())
    }

    pub fn with_capacity(storage: Storage, cache_bytes: u64) -> Self {
        Self { storage, cache: new_cache(cache_bytes, FORGET_AFTER), is_for_commits: false }
    }

    /// All the commits of a process share one cache. Each in a table's queue checks the manifests of all those before
    /// it, so otherwise the reads would grow with the square of the queue.
    pub fn for_commits(storage: Storage) -> Self {
        static CACHE: LazyLock<Cache<Key, Arc<Manifest>>> =
            LazyLock::new(|| new_cache(holdfast_memory::MANIFESTS_OF_COMMITS.bytes(), COMMITS_FORGET_AFTER));
        Self { storage, cache: CACHE.clone(), is_for_commits: true }
    }

    /// `parsers` is the share of the machine that the caller's query may use.
    pub async fn get(&self, listed: &ManifestFile, table: &Metadata, parsers: &Semaphore) -> Result<Arc<Manifest>> {
        let schema_id = self.is_for_commits.then(|| table.schema.schema_id());
        let (locator, key) = (&table.locator, Key { schema_id, ..Key::of(listed, table)? });
        let url = key.url.clone();
        let load = async {
            let file = self.storage.read(&locator.address(&listed.manifest_path)?).await?;
            let (name, described) = (url.clone(), listed.clone());
            let types = table_types(listed, table)?;
            let open = move || decoding(name, || Decoder::open(&file, &described, &types, PART_BYTES));
            // Once the manifest is whole it is the cache's, and a scan does not keep it.
            let ((decoder, parts), _opened) = off_thread_for_a_while(open).await?;
            let decoder = Arc::new(decoder);
            let parse = async |part: Vec<Block>| {
                let (url, decoder) = (url.clone(), decoder.clone());
                let _permit = parsers.acquire().await.map_err(internal)?;
                off_thread_for_a_while(move || decoding(url, || decoder.decode(&part))).await
            };
            let (parts, _parsed): (Vec<_>, Vec<_>) =
                try_join_all(parts.into_iter().map(parse)).await?.into_iter().unzip();
            let schema_id = decoder.schema_id;
            let (manifest, _) = off_thread_for_a_while(move || Ok(Manifest::concat(parts, schema_id))).await?;
            manifest.if_complete(listed, &url).map(Arc::new)
        };
        self.cache.try_get_with(key, load).await.map_err(Arc::unwrap_or_clone)
    }
}
