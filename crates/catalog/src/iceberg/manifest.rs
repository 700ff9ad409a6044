//! Manifests, parsed once into a compact form and cached. They never change.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::UInt64Array;
use futures::future::try_join_all;
use iceberg::spec::{
    DataContentType, DataFileFormat, Datum, Literal, ManifestEntry, ManifestFile, NestedField, PrimitiveLiteral,
};
use moka::future::Cache;
use tokio::sync::Semaphore;

use super::location::Locator;
use super::{avro, off_thread, types};
use crate::error::{Result, corrupt, decoding, internal, unsupported};
use crate::prune::Bounds;
use crate::schema::TableColumn;
use crate::split::{PinnedFile, Version};
use crate::storage::{Storage, parse_address};

const CACHE_BYTES: u64 = 256 << 20;
/// While it is parsed a manifest takes some 200 times its size, so a large one is parsed in parts of this size.
const PART_BYTES: usize = 64 << 10;

/// The field of a position delete file that names data files.
const DELETED_PATH_ID: i32 = 2_147_483_546;

/// A value for each field of a partition spec.
pub type Partition = Vec<Option<PrimitiveLiteral>>;

/// A live data file or delete file.
#[derive(Debug)]
pub struct Entry {
    pub path: String,
    pub content: DataContentType,
    pub partition: Partition,
    pub sequence: i64,
    pub rows: u64,
    pub size: u64,
    pub split_offsets: Vec<i64>,
    pub equality_ids: Vec<i32>,
    /// The only data file that a position delete file speaks of, if that is known.
    pub target: Option<String>,
    format: DataFileFormat,
    encrypted: bool,
    added_by: i64,
}

impl Entry {
    /// Fails for a file that we cannot read, rather than leave it out.
    pub fn pin(&self, locator: &Locator) -> Result<PinnedFile> {
        let refuse = |what| Err(unsupported(format!("{} is {what}, which is not supported", self.path)));
        match self.format {
            DataFileFormat::Puffin => refuse("an Iceberg deletion vector"),
            DataFileFormat::Avro => refuse("an Iceberg file in the Avro format"),
            DataFileFormat::Orc => refuse("an Iceberg file in the ORC format"),
            DataFileFormat::Parquet if self.encrypted => refuse("an encrypted Iceberg file"),
            DataFileFormat::Parquet => Ok(PinnedFile {
                url: locator.url(&self.path)?,
                size: self.size,
                version: Version::Commit(self.added_by),
            }),
        }
    }

    fn new(entry: &ManifestEntry, listed: &ManifestFile) -> Self {
        let file = entry.data_file();
        let only_path = file
            .lower_bounds()
            .get(&DELETED_PATH_ID)
            .filter(|path| file.upper_bounds().get(&DELETED_PATH_ID) == Some(path));
        // Bounds may be cut short, but a shortened upper bound is raised, so equal bounds are a whole path.
        let only_path = only_path.map(Datum::to_human_string);
        Self {
            path: file.file_path().to_owned(),
            content: file.content_type(),
            partition: file.partition().iter().map(|value| value.and_then(Literal::as_primitive_literal)).collect(),
            sequence: entry.sequence_number().unwrap_or(listed.sequence_number),
            rows: file.record_count(),
            size: file.file_size_in_bytes(),
            split_offsets: file.split_offsets().unwrap_or_default().to_vec(),
            equality_ids: file.equality_ids().unwrap_or_default(),
            target: file.referenced_data_file().or(only_path),
            format: file.file_format(),
            encrypted: file.key_metadata().is_some_and(|key| !key.is_empty()),
            added_by: entry.snapshot_id().unwrap_or(listed.added_snapshot_id),
        }
    }
}

#[derive(Debug)]
pub struct Manifest {
    pub entries: Vec<Entry>,
    pub rows: UInt64Array,
    /// By field id, in the type that the field had when the manifest was written.
    bounds: HashMap<i32, Bounds>,
}

impl Manifest {
    fn parse(bytes: &[u8], listed: &ManifestFile) -> iceberg::Result<Self> {
        let manifest = iceberg::spec::Manifest::parse_avro(bytes)?;
        let live: Vec<&ManifestEntry> =
            manifest.entries().iter().map(Arc::as_ref).filter(|entry| entry.is_alive()).collect();
        let fields = manifest.metadata().schema.as_struct().fields();
        Ok(Self {
            entries: live.iter().map(|entry| Entry::new(entry, listed)).collect(),
            rows: live.iter().map(|entry| entry.record_count()).collect(),
            bounds: fields.iter().filter_map(|field| Some((field.id, recorded_bounds(&live, field)?))).collect(),
        })
    }

    /// Of the parts of one file, which all have the same fields.
    fn concat(parts: Vec<Self>) -> Self {
        let of_field = |(id, first): (&i32, &Bounds)| {
            let all: Vec<_> = parts.iter().map(|part| part.bounds[id].clone()).collect();
            (*id, Bounds::concat(first.min.data_type(), &all))
        };
        let bounds = parts.iter().take(1).flat_map(|first| &first.bounds).map(of_field).collect();
        let entries: Vec<_> = parts.into_iter().flat_map(|part| part.entries).collect();
        Self { rows: entries.iter().map(|entry| entry.rows).collect(), entries, bounds }
    }

    /// What the writer recorded about a column for each entry.
    pub fn bounds(&self, column: &TableColumn) -> Bounds {
        let data_type = column.field.data_type();
        let recorded = self.bounds.get(&column.key).and_then(|bounds| bounds.clone().cast(data_type));
        recorded.unwrap_or_else(|| Bounds::unknown(data_type, self.entries.len()))
    }

    fn memory_bytes(&self) -> usize {
        let entry_bytes = |entry: &Entry| {
            size_of::<Entry>() + entry.path.len() + size_of_val(&*entry.partition) + size_of_val(&*entry.split_offsets)
        };
        self.entries.iter().map(entry_bytes).chain(self.bounds.values().map(Bounds::memory_bytes)).sum()
    }
}

fn recorded_bounds(entries: &[&ManifestEntry], field: &NestedField) -> Option<Bounds> {
    let data_type = types::data_type(field.field_type.as_primitive_type()?);
    let bound = |bounds: &HashMap<i32, Datum>| types::scalar(bounds.get(&field.id)?.literal(), &data_type);
    let of_entry = |entry: &&ManifestEntry| {
        let file = entry.data_file();
        (bound(file.lower_bounds()), bound(file.upper_bounds()), file.null_value_counts().get(&field.id).copied())
    };
    Some(Bounds::from_scalars(&data_type, entries.iter().map(of_entry).collect()))
}

#[derive(Clone, Debug)]
pub struct Manifests {
    storage: Storage,
    /// By URL and by the snapshot that added it, from which entries inherit their numbers.
    cache: Cache<(String, i64), Arc<Manifest>>,
}

impl Manifests {
    pub fn new(storage: Storage) -> Self {
        let weigh = |_: &_, manifest: &Arc<Manifest>| manifest.memory_bytes().try_into().unwrap_or(u32::MAX);
        Self { storage, cache: Cache::builder().max_capacity(CACHE_BYTES).weigher(weigh).build() }
    }

    /// `parsers` is the share of the machine that the caller's query may use.
    pub async fn get(&self, listed: &ManifestFile, locator: &Locator, parsers: &Semaphore) -> Result<Arc<Manifest>> {
        let url = locator.url(&listed.manifest_path)?;
        if listed.key_metadata.as_ref().is_some_and(|key| !key.is_empty()) {
            return Err(unsupported(format!("{url} is an encrypted Iceberg manifest, which is not supported")));
        }
        let key = (url.clone(), listed.added_snapshot_id);
        let load = async {
            let file = self.storage.read(&parse_address(&url)?).await?;
            let parse = async |part: avro::Part| {
                let (url, listed) = (url.clone(), listed.clone());
                let _permit = parsers.acquire().await.map_err(internal)?;
                off_thread(move || decoding(url, || Manifest::parse(&part.to_file(), &listed))).await
            };
            let parts = try_join_all(avro::cut(&file, PART_BYTES).into_iter().map(parse)).await?;
            let manifest = off_thread(move || Ok(Manifest::concat(parts))).await?;
            // Avro that is cut off between two blocks still parses, as a manifest with fewer files.
            let expected =
                listed.added_files_count.unwrap_or(0) as usize + listed.existing_files_count.unwrap_or(0) as usize;
            match manifest.entries.len() {
                found if found < expected => Err(corrupt(&url, format!("it has {found} of {expected} files"))),
                _ => Ok(Arc::new(manifest)),
            }
        };
        self.cache.try_get_with(key, load).await.map_err(Arc::unwrap_or_clone)
    }
}
