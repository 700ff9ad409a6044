//! One Iceberg snapshot. Pinning it reads the list of its manifests; a scan reads only those that it cannot rule out.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use async_trait::async_trait;
use datafusion::common::{ScalarValue, Statistics};
use datafusion::logical_expr::Expr;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use holdfast_connector::lineage::SchemaHistory;
use holdfast_connector::snapshot::{Found, Pruned, Search, Snapshot};
use holdfast_connector::{Declaration, ExactStatistic, MetadataTable};
use holdfast_iceberg::{DeleteFiles, Locator, Manifest, Manifests, Metadata, Scan};
use holdfast_store::Address;
use holdfast_tables::clustering::Clustering;
use holdfast_tables::convert::always_converts;
use holdfast_tables::error::{Result, corrupt, unsupported};
use holdfast_tables::footer::Footers;
use holdfast_tables::overwrites::{ClockReading, StoreClock};
use holdfast_tables::schema::TableColumn;
use holdfast_tables::storage::Storage;
use iceberg::spec::SchemaRef;
use itertools::Itertools;
use tokio::sync::Semaphore;

use super::index::{FileIndex, Part};
use super::{
    Iceberg, Key, ManifestList, TableMetadata, Wanted, declaration, imports, metadata_tables, row_groups, statistics,
    summaries,
};
use crate::off_thread::off_thread;

/// For each scan. Fetches hide the store's latency; parsers are few, so that a huge scan leaves the cores to others.
const CONCURRENT_FETCHES: usize = 16;
pub const CONCURRENT_PARSERS: usize = 4;
/// Of the manifests that one scan has under way. Decoded, they take some fifteen times as much.
const FETCHING_BYTES: i64 = 16 << 20;
/// After pruning so many, which takes some milliseconds, a scan lets other statements have its planning thread.
const FILES_PER_STEP: usize = 5_000;

/// One of a table's snapshots, and the schema to read it by.
struct State {
    iceberg: Arc<TableMetadata>,
    /// `None` for a table that has never had any rows.
    snapshot: Option<Arc<holdfast_iceberg::Snapshot>>,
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

#[derive(Debug)]
pub struct IcebergSnapshot {
    key: Key,
    pub(super) table: Arc<Metadata>,
    manifests: Manifests,
    index: FileIndex,
    footers: Footers,
    statistics: Statistics,
    /// The number of rows, if it is certain.
    rows: Option<i64>,
    store_clock: Option<ClockReading>,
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
                let locate = |path: &str| locator.address(path);
                ManifestList::read_with(&readers.storage, &state.iceberg, snapshot, locate, key.unverified).await?
            }
            None => ManifestList::default(),
        };
        let rows = state.snapshot.as_ref().and_then(|snapshot| list.exact_rows(snapshot));
        let (file, store_clock) = (key.metadata_file.clone(), list.store_clock);
        let table =
            off_thread(move || Metadata::new(file, state.iceberg, state.schema, locator, list.manifests).map(Arc::new))
                .await?;
        let statistics = statistics::estimate(readers, &table).await;
        let index = FileIndex::new(&table, readers.merged_runs.clone());
        Ok(Self {
            key,
            table,
            index,
            manifests: readers.manifests.clone(),
            footers: readers.footers.clone(),
            statistics,
            rows,
            store_clock,
        })
    }

    pub(super) fn key(&self) -> &Key {
        &self.key
    }

    pub fn metadata_file(&self) -> &str {
        &self.key.metadata_file
    }

    /// Whether it was its table's current snapshot when it was pinned.
    pub fn was_current(&self) -> bool {
        match self.key.wanted {
            Wanted::Snapshot(id) => self.table.iceberg.current_snapshot_id() == Some(id),
            wanted => wanted == Wanted::Current,
        }
    }

    pub fn metadata(&self) -> &Metadata {
        &self.table
    }

    /// Its metadata, and the reader that caches its manifests.
    pub fn with_reader(&self) -> (&Arc<Metadata>, &Manifests) {
        (&self.table, &self.manifests)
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

    /// Like [`Self::read`], but a run of small manifests comes as one, at the position of its first.
    pub(super) fn read_merged<'a>(
        &'a self,
        chosen: &[usize],
        parsers: &'a Semaphore,
    ) -> BoxStream<'a, Result<(usize, Arc<Manifest>)>> {
        let read = |part: Part<'a>| match part {
            Part::Single(positions) => self.read(positions, parsers).boxed(),
            Part::Merged(run) => stream::once(async move {
                let members =
                    async { self.read(run.positions.clone().collect(), parsers).map_ok(|it| it.1).try_collect().await };
                Ok((run.positions.start, self.index.merged(run, &self.table, members).await?))
            })
            .boxed(),
        };
        stream::iter(Vec::from_iter(self.index.parts(chosen).into_iter().map(read))).flatten().boxed()
    }
}

#[async_trait]
impl Snapshot for IcebergSnapshot {
    fn columns(&self) -> &[TableColumn] {
        &self.table.columns
    }

    fn reads_every_value(&self, column: &TableColumn) -> bool {
        // A name mapping is the sign of imported files, whose types nobody may have checked.
        let has_mapping = column.parents.first().unwrap_or(&column.identity).names.is_some();
        let data_type = column.field.data_type();
        !has_mapping && (matches!(data_type, DataType::Timestamp(..)) || always_converts(data_type, data_type))
    }

    fn partition_columns(&self) -> Vec<usize> {
        let declared = declaration::of(&self.table.iceberg, &self.table.schema).columns;
        let is_source = |column: &TableColumn| {
            declared.get(&column.field.name().to_lowercase()).is_some_and(|it| !it.partition_fields.is_empty())
        };
        self.table.columns.iter().positions(is_source).collect()
    }

    fn statistics(&self) -> &Statistics {
        &self.statistics
    }

    fn exact_statistic(&self, statistic: ExactStatistic) -> Option<ScalarValue> {
        self.rows.filter(|_| matches!(statistic, ExactStatistic::Rows)).map(ScalarValue::from)
    }

    fn refusal(&self, column: usize) -> Option<&str> {
        self.table.refusals[column]
    }

    fn comment(&self) -> Option<&str> {
        self.table.iceberg.property("comment")
    }

    fn is_cached(&self) -> bool {
        true
    }

    fn table_uuid(&self) -> Option<&str> {
        Some(self.table.iceberg.uuid())
    }

    fn id(&self) -> Option<i64> {
        match self.key.wanted {
            Wanted::Snapshot(id) => Some(id),
            Wanted::Current | Wanted::History => self.table.iceberg.current_snapshot_id(),
        }
    }

    fn declaration(&self) -> Option<Declaration> {
        Some(declaration::of(&self.table.iceberg, &self.table.schema))
    }

    fn schema_history(&self) -> Option<&dyn SchemaHistory> {
        Some(self)
    }

    fn may_summarize(&self, columns: &[&str], alike: &[Expr]) -> bool {
        summaries::are_likely(&self.table, columns.iter().copied(), alike)
    }

    fn store_clock(&self) -> Option<StoreClock> {
        self.store_clock?.clock()
    }

    async fn shown_statistics(&self) -> Result<Option<Statistics>> {
        self.all_statistics().await.map(Some)
    }

    async fn outside_places(&self, storage: &Storage) -> Result<Vec<Address>> {
        imports::of(&self.table, storage).await
    }

    async fn metadata_table(&self, kind: MetadataTable) -> Result<Option<RecordBatch>> {
        metadata_tables::rows(self, kind).await.map(Some)
    }

    async fn files(&self, search: Search<'_>) -> Result<Found> {
        self.find_files(search).await
    }
}

impl IcebergSnapshot {
    /// The splits in the manifests of data at these positions, with their deletes. `None` if there are over `most_files`.
    pub(super) async fn list(
        &self,
        (of_data, of_deletes): (Vec<usize>, Vec<usize>),
        Search { read, pruner, most_files, summary_keys }: Search<'_>,
    ) -> Result<Option<Pruned>> {
        let table = &self.table;
        let parsers = Semaphore::new(CONCURRENT_PARSERS);

        let mut deletes = DeleteFiles::default();
        let mut manifests = self.read(of_deletes, &parsers);
        while let Some((position, manifest)) = manifests.try_next().await? {
            let spec = table.spec(&table.listed[position])?;
            manifest.entries.iter().try_for_each(|entry| deletes.add(table, spec, entry))?;
        }
        let (deletes, summary_keys) = (deletes.into_index(), summary_keys.map(<[_]>::to_vec));

        let scan = Scan { table: table.clone(), read: read.to_vec(), pruner: pruner.clone(), deletes, summary_keys };
        let mut pruned = Pruned { splits: Vec::new(), clusterings: vec![Some(Clustering::default()); read.len()] };
        let (mut manifests, mut files_in_step) = (self.read_merged(&of_data, &parsers), 0);
        while let Some((position, manifest)) = manifests.try_next().await? {
            pruned.splits.extend(scan.splits(&table.listed[position], &manifest, &mut pruned.clusterings)?);
            files_in_step += manifest.entries.len();
            if files_in_step > FILES_PER_STEP {
                files_in_step = 0;
                tokio::task::yield_now().await;
            }
            if pruned.splits.len() as u64 > most_files {
                return Ok(None);
            }
        }
        let columns = read.iter().map(|column| table.columns[*column].clone()).collect();
        Ok(Some(row_groups::narrow(pruned, columns, pruner, &self.footers).await))
    }
}
