//! One Iceberg snapshot. Pinning it reads the list of its manifests; a scan reads only those that it cannot rule out.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::UInt64Array;
use async_trait::async_trait;
use datafusion::common::Statistics;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use holdfast_plan::split::{Extent, Split};
use holdfast_tables::clustering::Clustering;
use holdfast_tables::error::{Result, corrupt, unsupported};
use holdfast_tables::file::{Constant, DataFile};
use holdfast_tables::footer::Footers;
use holdfast_tables::prune::{Bounds, Pruner};
use holdfast_tables::schema::{TableColumn, null};
use iceberg::spec::{DataContentType, ManifestContentType, ManifestFile, PartitionSpec, SchemaRef, Transform};
use itertools::Itertools;
use tokio::sync::Semaphore;

use super::deletes::{DeleteFiles, DeleteIndex};
use super::location::Locator;
use super::manifest::{Entry, Manifest, Manifests, Partition};
use super::types::{self, Names, Refusal};
use super::{
    Iceberg, Key, ManifestList, TableMetadata, Wanted, imported, metadata, partitions, row_groups, statistics,
};
use crate::off_thread::off_thread;
use crate::snapshot::{Pruned, Snapshot};

/// For each scan. Fetches hide the store's latency; parsers are few, so that a huge scan leaves the cores to others.
const CONCURRENT_FETCHES: usize = 16;
pub const CONCURRENT_PARSERS: usize = 4;
/// Of the manifests that one scan has under way. Decoded, they take some fifteen times as much.
const FETCHING_BYTES: i64 = 16 << 20;

/// Bounds the memory that planning one scan takes. At 256 MiB a file this is 128 TiB.
const MOST_FILES_IN_A_SCAN: usize = 500_000;

/// One of a table's snapshots, and the schema to read it by.
struct State {
    iceberg: Arc<TableMetadata>,
    /// `None` for a table that has never had any rows.
    snapshot: Option<Arc<metadata::Snapshot>>,
    schema: SchemaRef,
}

impl State {
    fn new(iceberg: Arc<TableMetadata>, key: &Key) -> Result<Self> {
        let (snapshot, schema_id) = match key.wanted {
            Wanted::Current => (iceberg.current_snapshot(), None),
            Wanted::History => (None, None),
            Wanted::Snapshot(id) => {
                (iceberg.snapshot_by_id(id), iceberg.snapshot_by_id(id).and_then(|it| it.schema_id))
            }
        };
        let schema = iceberg.schema_by_id(schema_id.unwrap_or(iceberg.current_schema_id()));
        let schema = schema.ok_or_else(|| corrupt(&key.metadata_file, "it lacks the schema of that snapshot"))?.clone();
        Ok(Self { snapshot: snapshot.cloned(), schema, iceberg })
    }
}

/// What is known without reading a manifest.
#[derive(Debug)]
pub struct Metadata {
    /// The URL of the file that `iceberg` is from.
    pub file: String,
    pub iceberg: Arc<TableMetadata>,
    pub schema: SchemaRef,
    pub locator: Locator,
    pub columns: Vec<TableColumn>,
    refusals: Vec<Refusal>,
    pub listed: Vec<ManifestFile>,
    /// For each manifest.
    pub rows: UInt64Array,
    /// For each column, over the manifests, from their partitions.
    pub bounds: Vec<Bounds>,
}

#[derive(Debug)]
pub struct IcebergSnapshot {
    key: Key,
    table: Arc<Metadata>,
    manifests: Manifests,
    footers: Footers,
    statistics: Statistics,
}

impl IcebergSnapshot {
    pub(super) async fn load(
        readers: &Iceberg,
        key: Key,
        locator: Locator,
        iceberg: Arc<TableMetadata>,
    ) -> Result<Self> {
        let state = State::new(iceberg, &key)?;
        let list = match &state.snapshot {
            Some(snapshot) if snapshot.key_id.is_some() => {
                return Err(unsupported(format!("{} is encrypted, which is not supported", state.iceberg.location())));
            }
            Some(snapshot) => {
                ManifestList::read(&readers.storage, &state.iceberg, snapshot, |path| locator.address(path)).await?
            }
            None => ManifestList::default(),
        };
        let file = key.metadata_file.clone();
        let table = off_thread(move || Metadata::new(file, state, locator, list.manifests).map(Arc::new)).await?;
        let statistics = statistics::estimate(readers, &table).await;
        Ok(Self { key, table, manifests: readers.manifests.clone(), footers: readers.footers.clone(), statistics })
    }

    pub(super) fn key(&self) -> &Key {
        &self.key
    }

    pub fn metadata(&self) -> &Metadata {
        &self.table
    }

    pub fn memory_bytes(&self) -> usize {
        const BYTES_PER_RECORD: usize = 600;
        const COPIES_OF_A_NAME: usize = 4;
        let Metadata { listed, iceberg, columns, .. } = &*self.table;
        let names = iceberg.schemas().flat_map(|schema| schema.field_id_to_name_map().values());
        let name_bytes: usize = names.map(|name| COPIES_OF_A_NAME * name.len()).sum();
        let records = listed.len() + iceberg.snapshots().len() + columns.len();
        records * BYTES_PER_RECORD + name_bytes + iceberg.json().get().len()
    }

    /// The manifests at these positions in the list, in order.
    pub(super) fn read<'a>(
        &'a self,
        chosen: Vec<usize>,
        parsers: &'a Semaphore,
    ) -> impl Stream<Item = Result<(usize, Arc<Manifest>)>> + 'a {
        let get = move |position: usize| async move {
            Ok((position, self.manifests.get(&self.table.listed[position], &self.table, parsers).await?))
        };
        let (mut batches, mut room) = (Vec::new(), 0);
        for position in chosen {
            let bytes = self.table.listed[position].manifest_length.max(0);
            if batches.is_empty() || bytes > room {
                batches.push(Vec::new());
                room = FETCHING_BYTES;
            }
            room -= bytes;
            batches.last_mut().expect("one was begun").push(position);
        }
        stream::iter(batches).flat_map(move |batch| stream::iter(batch).map(get).buffered(CONCURRENT_FETCHES))
    }
}

#[async_trait]
impl Snapshot for IcebergSnapshot {
    fn columns(&self) -> &[TableColumn] {
        &self.table.columns
    }

    fn statistics(&self) -> &Statistics {
        &self.statistics
    }

    fn refusal(&self, column: usize) -> Option<&str> {
        self.table.refusals[column]
    }

    fn comment(&self) -> Option<&str> {
        self.table.iceberg.property("comment")
    }

    fn as_iceberg(&self) -> Option<&IcebergSnapshot> {
        Some(self)
    }

    async fn splits(&self, read: &[usize], pruner: &Pruner) -> Result<Pruned> {
        let table = &self.table;
        let keep = pruner.keep(&table.rows, |column| table.bounds[read[column]].clone());
        let (mut of_data, mut of_deletes): (Vec<_>, Vec<_>) =
            (0..table.listed.len()).partition(|position| table.listed[*position].content == ManifestContentType::Data);
        of_data.retain(|position| keep[*position]);
        // A delete file reaches no further than its partition. But DuckDB files it under the table's latest spec,
        // whichever its data file has.
        let spec_of = |position: &usize| table.listed[*position].partition_spec_id;
        let specs = HashSet::<_>::from_iter(of_data.iter().map(spec_of));
        of_deletes.retain(|position| keep[*position] || specs.iter().any(|spec| *spec != spec_of(position)));
        let parsers = Semaphore::new(CONCURRENT_PARSERS);

        let mut deletes = DeleteFiles::default();
        let mut manifests = self.read(of_deletes, &parsers);
        while let Some((position, manifest)) = manifests.try_next().await? {
            let spec = table.spec(&table.listed[position])?;
            manifest.entries.iter().try_for_each(|entry| deletes.add(table, spec, entry))?;
        }
        let deletes = deletes.into_index();

        let scan = Arc::new(Scan { table: table.clone(), read: read.to_vec(), pruner: pruner.clone(), deletes });
        let mut pruned = Pruned { splits: Vec::new(), clusterings: vec![Some(Clustering::default()); read.len()] };
        let mut manifests = self.read(of_data, &parsers);
        while let Some((position, manifest)) = manifests.try_next().await? {
            let scan = scan.clone();
            pruned = off_thread(move || scan.extend(pruned, &scan.table.listed[position], &manifest)).await?;
            if pruned.splits.len() > MOST_FILES_IN_A_SCAN {
                let (location, remedy) = (table.iceberg.location(), "filter on its partition columns");
                return Err(unsupported(format!(
                    "a scan may read at most {MOST_FILES_IN_A_SCAN} files of {location}; {remedy}"
                )));
            }
        }
        let columns = read.iter().map(|column| table.columns[*column].clone()).collect();
        Ok(row_groups::narrow(pruned, columns, pruner, &self.footers).await)
    }
}

impl Metadata {
    fn new(
        file: String,
        State { iceberg, schema, .. }: State,
        locator: Locator,
        listed: Vec<ManifestFile>,
    ) -> Result<Self> {
        let (names, fields) = (Names::of(&iceberg)?, schema.as_struct().fields().to_vec());
        let (columns, refusals) = fields.iter().map(|field| types::column(field, &names)).unzip();
        let rows =
            listed.iter().map(|manifest| Some(manifest.added_rows_count? + manifest.existing_rows_count?)).collect();
        let mut table = Self { file, iceberg, schema, locator, columns, refusals, listed, rows, bounds: Vec::new() };
        for (column, field) in table.columns.iter().zip(fields) {
            let range = |manifest: &ManifestFile| {
                let summaries = manifest.partitions.as_deref().unwrap_or_default();
                Ok(partitions::range_of_manifest(table.spec(manifest)?, summaries, column, &field.field_type))
            };
            let ranges = table.listed.iter().map(range).collect::<Result<_>>()?;
            table.bounds.push(Bounds::from_scalars(column.field.data_type(), ranges));
        }
        Ok(table)
    }

    pub fn spec(&self, manifest: &ManifestFile) -> Result<&PartitionSpec> {
        let spec = self.iceberg.partition_spec_by_id(manifest.partition_spec_id);
        spec.ok_or_else(|| corrupt(&manifest.manifest_path, "its partition spec is not in the table"))
    }
}

/// What it takes to turn a manifest into splits.
struct Scan {
    table: Arc<Metadata>,
    read: Vec<usize>,
    pruner: Pruner,
    deletes: DeleteIndex,
}

impl Scan {
    fn extend(&self, mut pruned: Pruned, listed: &ManifestFile, manifest: &Manifest) -> Result<Pruned> {
        let spec = self.table.spec(listed)?;
        let by_statistics = self.pruner.keep(&manifest.rows, |position| self.bounds(manifest, position));
        let partitions = self.partitions(spec, manifest);
        let numbered = manifest.entries.iter().enumerate();
        let kept = numbered.filter(|(n, entry)| by_statistics[*n] && partitions.contains(&entry.partition));
        // A manifest has bounds only for whole files, so a file's extents all get the same.
        let mut entries = Vec::new();
        for (number, entry) in kept {
            let split = self.split(spec, entry)?;
            entries.extend(split.extents.iter().map(|_| number));
            pruned.splits.push(split);
        }
        for (position, found) in pruned.clusterings.iter_mut().enumerate() {
            *found = found
                .take()
                .and_then(|found| found.extended(self.bounds(manifest, position), &manifest.rows, &entries));
        }
        Ok(pruned)
    }

    /// Those of a manifest that may hold a passing row. Each is judged once, however many files it has.
    fn partitions<'a>(&self, spec: &PartitionSpec, manifest: &'a Manifest) -> HashSet<&'a Partition> {
        let all: Vec<_> = manifest.entries.iter().map(|entry| &entry.partition).dedup().unique().collect();
        let in_range = self.pruner.keep(&UInt64Array::from_value(1, all.len()), |position| {
            let column = self.column(position);
            let ranges = all.iter().map(|partition| partitions::range_of_row(spec, partition, column));
            Bounds::from_scalars(column.field.data_type(), ranges.collect())
        });
        let mut buckets = Vec::new();
        for (position, field) in spec.fields().iter().enumerate() {
            let source = (0..self.read.len()).find(|source| self.column(*source).key == field.source_id);
            let required = source.into_iter().flat_map(|source| self.pruner.required_values(source));
            buckets
                .extend(required.filter_map(|values| Some((position, partitions::buckets(field.transform, &values)?))));
        }
        let in_buckets = |partition: &&Partition| {
            buckets.iter().all(|(position, wanted)| match partition.get(*position) {
                Some(bucket) => bucket.as_ref().is_some_and(|bucket| wanted.contains(bucket)),
                None => true,
            })
        };
        all.into_iter()
            .zip(in_range)
            .filter_map(|(partition, keep)| keep.then_some(partition))
            .filter(in_buckets)
            .collect()
    }

    fn bounds(&self, manifest: &Manifest, position: usize) -> Bounds {
        let bounds = manifest.bounds(self.column(position));
        let has_imported = self.table.iceberg.property(types::NAME_MAPPING_PROPERTY).is_some();
        let keep = |other: &Bounds| self.pruner.keep_by_column(&manifest.rows, position, other);
        if has_imported { imported::credible(bounds, keep) } else { bounds }
    }

    fn column(&self, position: usize) -> &TableColumn {
        &self.table.columns[self.read[position]]
    }

    fn split(&self, spec: &PartitionSpec, entry: &Entry) -> Result<Split> {
        if entry.content != DataContentType::Data || entry.blob.is_some() {
            return Err(corrupt(&entry.path, "it is a delete file in a manifest of data"));
        }
        let mut constants = Vec::new();
        for (field, value) in spec.fields().iter().zip(&entry.partition) {
            let column = self.table.columns.iter().find(|column| column.key == field.source_id);
            let Some(column) = column.filter(|_| field.transform == Transform::Identity) else { continue };
            let data_type = column.field.data_type();
            let value = value.as_ref().map_or_else(|| Some(null(data_type)), |value| types::scalar(value, data_type));
            let value = value
                .ok_or_else(|| corrupt(&entry.path, format!("its partition {} does not fit the column", field.name)))?;
            constants.push(Constant { column: column.key, value });
        }
        let deletes = self.deletes.applying_to(spec, entry)?;
        let file = Arc::new(DataFile { pinned: entry.pin(&self.table.locator)?, constants, deletes });
        Ok(Split { file, extents: extents(entry) })
    }
}

/// They cover the file from end to end, so offsets that are wrong or missing cost balance but never a row.
fn extents(entry: &Entry) -> Vec<Extent> {
    let inner = entry.split_offsets.iter().skip(1).filter_map(|offset| u64::try_from(*offset).ok());
    let mut cuts: Vec<u64> = inner.filter(|offset| *offset < entry.size).chain([0, entry.size.max(1)]).collect();
    cuts.sort_unstable();
    cuts.dedup();
    let rows = entry.rows.div_ceil(cuts.len() as u64 - 1);
    cuts.windows(2).map(|pair| Extent { bytes: pair[0]..pair[1], rows }).collect()
}
