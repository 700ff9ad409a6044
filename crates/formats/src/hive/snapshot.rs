//! A Hive table as one query sees it. Pinning it lists its partitions. A scan, which is also planned before the query is
//! accepted, lists the files of those that it cannot rule out, and pins each by its ETag.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use arrow::array::UInt64Array;
use arrow::datatypes::{DataType, Field, TimeUnit};
use arrow::record_batch::RecordBatch;
use async_trait::async_trait;
use datafusion::common::Statistics;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_connector::MetadataTable;
use holdfast_connector::snapshot::{Found, Search, Snapshot};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::{Address, Volume};
use holdfast_tables::convert::Conversion;
use holdfast_tables::description::{FileDescription, describe};
use holdfast_tables::error::{Result, unsupported};
use holdfast_tables::file::{Constant, DataFile, PinnedFile};
use holdfast_tables::prune::Bounds;
use holdfast_tables::schema::TableColumn;
use holdfast_tables::schema_check::SchemaCheck;
use holdfast_tables::storage::{Storage, parse_address};
use holdfast_tables::text::TextColumn;
use itertools::Itertools;
use tokio::sync::{Mutex, OnceCell};

use super::parents::Parents;
use super::serde::{CSV_SERDE, Formats};
use super::{CONCURRENT_READS, Column, Folder, Hive, HiveTable, Partition, TOKEN_PARAMETER, types};
use crate::folder::{self, FolderSnapshot, Listing, SinkLog};
use crate::listings::{packed, spread};
use crate::off_thread::off_thread;
use crate::refuse_overlap;
use crate::rows;
use crate::statistics;

/// Bounds the memory that planning one scan takes, since it holds the listing.
const MOST_FILES_IN_A_SCAN: usize = 4_000_000;
/// A metastore that lists only the names of partitions is asked for the folders of so many, for the access rules.
const MOST_PARTITIONS_TO_LOCATE: usize = 1000;
const SAMPLED_PARTITIONS: usize = 3;
const SAMPLED_FOOTERS: usize = 6;
const SAMPLED_FOOTERS_OF_LARGE_SCAN: usize = 32;

type Files = Arc<[Arc<DataFile>]>;

pub struct HiveSnapshot {
    hive: Hive,
    table: HiveTable,
    /// Those of the files, and then those of the partitions.
    columns: Vec<TableColumn>,
    refusals: Vec<Option<String>>,
    formats: Formats,
    /// A table that is not partitioned has one.
    partitions: Vec<Partition>,
    /// For each partition.
    constants: Vec<Vec<Constant>>,
    /// By partition. None is listed twice, so two scans of the table in one query see the same files.
    listed: Mutex<(HashMap<usize, Files>, Parents)>,
    /// Of a partitioned table, once its own folder has been looked at.
    sink_log: OnceCell<Option<SinkLog>>,
    statistics: Statistics,
}

impl std::fmt::Debug for HiveSnapshot {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "HiveSnapshot({})", self.table.description.name)
    }
}

/// A table that has been renamed seems to have no partitions and no files, or has those of its successor.
/// `listed` are the folders that have just been looked at.
async fn check_unmoved(table: &HiveTable, listed: &[String]) -> Result<()> {
    let description = &table.description;
    // The metastore makes a managed table's folder with it, and moves that before it commits a new name.
    let holds_any = listed.iter().any(|folder| Path::new(folder).starts_with(&description.folder.location));
    let own =
        parse_address(&description.folder.location).ok().filter(|_| holds_any && description.kind == "MANAGED_TABLE");
    let is_moving = match own.filter(|folder| folder.volume == Volume::Disk) {
        Some(folder) => matches!(tokio::fs::try_exists(format!("/{}", folder.path)).await, Ok(false)),
        None => false,
    };
    if is_moving || !table.partitions.is_same_table().await? {
        let message =
            format!("{} was renamed or dropped as the query was planned, or has lost its folder", description.name);
        return Err(QueryError::new(ErrorCode::SnapshotGone, message));
    }
    Ok(())
}

impl HiveSnapshot {
    pub async fn load(hive: Hive, table: HiveTable) -> Result<Self> {
        let description = &table.description;
        let keys = &description.partition_columns;
        // Glue's crawlers can name a column among both.
        let is_key = |column: &&Column| keys.iter().any(|key| key.name.eq_ignore_ascii_case(&column.name));
        // That serde gives only text, whatever types Athena or Spark have declared.
        let as_read = |column: &Column| match &*description.folder.serde {
            CSV_SERDE => Column { name: column.name.clone(), type_name: "string".into() },
            _ => column.clone(),
        };
        let stored = description.columns.iter().map(as_read).collect_vec();
        let declared = stored.iter().filter(|column| !is_key(column)).chain(keys).cloned().collect_vec();
        let with_defaults = description.columns_with_defaults();
        // Trino gives a partition's timestamps milliseconds, whatever the precision.
        let precision = |column| {
            table.options.timestamp_precision.map(|unit| if is_key(&column) { TimeUnit::Millisecond } else { unit })
        };
        let (columns, refusals): (Vec<_>, Vec<_>) = (0..)
            .zip(&declared)
            .map(|(key, declared)| column(key, declared, &with_defaults, precision(declared)))
            .unzip();
        let text_column = |declared: &Column| TextColumn {
            field: column(0, declared, &[], table.options.timestamp_precision).0.field,
            lengths: types::lengths(&declared.type_name),
        };
        let formats =
            Formats::new(stored.iter().map(text_column).collect(), table.options.timestamp_precision.is_some());
        let partitions = match keys[..] {
            [] => vec![Partition { name: String::new(), values: Vec::new(), folder: Some(description.folder.clone()) }],
            _ => {
                let partitions = table.partitions.list().await?;
                check_unmoved(&table, &[]).await?;
                partitions
            }
        };
        let constants =
            partitions.iter().map(|it| constants(&description.name, it, &columns[columns.len() - keys.len()..]));
        let constants = constants.try_collect()?;

        let fields = columns.iter().map(|column| column.field.clone()).collect();
        let key = (description.folder.location.clone(), fields, partitions.len());
        let (listed, sink_log, statistics) = (Mutex::default(), OnceCell::new(), statistics::of_table(0, Vec::new()));
        let snapshot =
            Self { hive, table, columns, refusals, formats, partitions, constants, listed, sink_log, statistics };
        let statistics = match snapshot.partitions.len() {
            // A scan will list it anyway.
            0 | 1 => snapshot.estimate().await,
            _ => snapshot.hive.estimates.get_with(key, snapshot.estimate()).await,
        };
        Ok(Self { statistics, ..snapshot })
    }

    /// For planning. If the sample cannot be read, a scan that needs its files will say so.
    async fn estimate(&self) -> Statistics {
        let (files, sample) = self.sample().await.unwrap_or_default();
        self.extrapolate(&files, &sample)
    }

    /// The files of a few partitions, and a few of those with their footers.
    async fn sample(&self) -> Result<(Vec<Arc<DataFile>>, Vec<(Arc<DataFile>, Arc<dyn FileDescription>)>)> {
        let files = self.data_files(&spread(self.partitions.len(), SAMPLED_PARTITIONS).collect_vec()).await?;
        let step = files.len().div_ceil(SAMPLED_FOOTERS).max(1);
        let sample = self.with_footers(files.iter().step_by(step).cloned().collect()).await?;
        Ok((files, sample))
    }

    fn extrapolate(&self, files: &[Arc<DataFile>], sample: &[(Arc<DataFile>, Arc<dyn FileDescription>)]) -> Statistics {
        let (count, picks) = (self.partitions.len(), self.partitions.len().min(SAMPLED_PARTITIONS));
        let bytes = files.iter().map(|file| file.pinned.size as f64).sum::<f64>() * count as f64 / picks.max(1) as f64;
        let footers = sample.iter().map(|(_, footer)| footer.as_ref()).collect_vec();
        let sampled_rows: u64 = footers.iter().flat_map(|footer| footer.extents()).map(|extent| extent.rows).sum();
        let sampled_bytes: u64 = footers.iter().map(|footer| footer.file().size).sum();
        let rows = (bytes * sampled_rows as f64 / sampled_bytes.max(1) as f64) as u64;
        let estimate = |column: &TableColumn| match self.partition_bounds(column) {
            Some(bounds) => statistics::of_column(column, rows, &bounds, count as u64, &[]),
            None => {
                let parts = sample.iter().map(|(file, footer)| footer.bounds(file, column)).collect_vec();
                let bounds = Bounds::concat(column.field.data_type(), &parts);
                statistics::of_column(column, rows, &bounds, sampled_rows, &footers)
            }
        };
        statistics::of_table(rows, self.columns.iter().map(estimate).collect())
    }

    /// As if each partition had one row. `None` for a column of the files.
    fn partition_bounds(&self, column: &TableColumn) -> Option<Bounds> {
        let first = self.columns.len() - self.table.description.partition_columns.len();
        let position = (column.key as usize).checked_sub(first)?;
        let ranges = self.constants.iter().map(|constants| &constants[position].value);
        let ranges = ranges.map(|value| (Some(value.clone()), Some(value.clone()), Some(value.is_null().into())));
        let data_type = column.field.data_type();
        // A NaN is no bound.
        (!data_type.is_floating()).then(|| Bounds::from_scalars(data_type, ranges.collect()))
    }

    async fn data_files(&self, partitions: &[usize]) -> Result<Vec<Arc<DataFile>>> {
        let (listed, parents) = &mut *self.listed.lock().await;
        let missing = partitions.iter().copied().filter(|position| !listed.contains_key(position)).collect_vec();
        let wanted = missing.iter().map(|position| &self.partitions[*position]).collect_vec();
        let folders: Vec<_> = match wanted.iter().all(|partition| partition.folder.is_some()) {
            true => wanted.iter().map(|partition| partition.folder.clone()).collect(),
            false => self.table.partitions.folders(&wanted).await?,
        };
        let locations = folders.iter().flatten().map(|folder| folder.location.clone()).collect_vec();
        let wanted = missing.into_iter().zip(folders).collect_vec();
        let found = parents.of_one_version(&self.table.description, &locations, || self.list_each(&wanted)).await?;
        if !found.is_empty() {
            let counts: HashMap<_, _> = found.iter().map(|(position, files)| (position, files.len())).collect();
            let counts = wanted.iter().filter_map(|(position, folder)| Some((folder.as_ref()?, counts[position])));
            let counts = counts.collect_vec();
            self.hive.moves.check(self.hive.footers.storage(), &self.table.description, counts).await?;
            check_unmoved(&self.table, &locations).await?;
            listed.extend(found);
        }
        Ok(partitions.iter().flat_map(|position| listed[position].iter().cloned()).collect())
    }

    async fn list_each(&self, wanted: &[(usize, Option<Folder>)]) -> Result<Vec<(usize, Files)>> {
        let listings = wanted.iter().cloned().map(|(position, folder)| self.list(position, folder));
        let mut listings = stream::iter(listings.collect_vec()).buffer_unordered(CONCURRENT_READS);
        let (mut count, mut found) = (0, Vec::new());
        while let Some((position, files)) = listings.try_next().await? {
            count += files.len();
            if count > MOST_FILES_IN_A_SCAN {
                let (name, remedy) = (&self.table.description.name, "filter on its partition columns");
                return Err(unsupported(format!(
                    "a scan may read at most {MOST_FILES_IN_A_SCAN} files of {name}; {remedy}"
                )));
            }
            found.push((position, files));
        }
        Ok(found)
    }

    async fn list(&self, position: usize, folder: Option<Folder>) -> Result<(usize, Files)> {
        let name = match &*self.partitions[position].name {
            "" => self.table.description.name.clone(),
            partition => format!("the partition {partition} of {}", self.table.description.name),
        };
        let dropped =
            || QueryError::new(ErrorCode::SnapshotGone, format!("{name} was dropped as the query was planned"));
        let folder = folder.ok_or_else(dropped)?;
        let lines = folder.check(&name, &self.table.description.parameters)?;
        let location = parse_address(&folder.location)?;
        self.hive.store.iter().try_for_each(|store| refuse_overlap(&location, store))?;
        let (storage, _turn) = (self.hive.footers.storage(), self.hive.reads.acquire().await);
        let log = self.sink_log_above(&location).await?;
        let children = storage.all_children(&location).await?;
        if children.objects.is_empty() && children.common_prefixes.is_empty() && storage.is_file(&location).await? {
            return Err(unsupported(format!("the location of {name} is the file {location}, and must be a folder")));
        }
        if let Some(count) =
            self.table.description.unmet_count_of_files(&children).filter(|_| location.volume != Volume::Disk)
        {
            let message = format!(
                "{name} lacks some of its {count} files, as if it were being moved; if they were deleted, have Hive or Spark ANALYZE it"
            );
            return Err(QueryError::new(ErrorCode::SnapshotGone, message));
        }
        let is_recursive = self.table.options.recursive != Some(false);
        let strays = if lines.is_some() { folder::Strays::ReadAsText } else { folder::Strays::Read };
        let Listing { mut files, staged, .. } =
            folder::data_files(storage, &location, children, is_recursive, strays).await?;
        // The first `INSERT` into a table looks like an overwrite.
        folder::check_staged(&staged, &files, |_| false)?;
        if let Some(log) = log {
            files = log.committed(&location, files)?;
        }
        if location.volume == Volume::Disk {
            self.check_declared(&name, &files).await?;
        }
        let data = |file: PinnedFile| {
            let format = self.formats.of(&file, lines.as_ref())?;
            Ok(Arc::new(DataFile { constants: self.constants[position].clone(), ..DataFile::new(file, format) }))
        };
        match files
            .iter()
            .find(|file| self.table.options.recursive.is_none() && folder::is_in_subfolder(file, &location))
        {
            Some(file) => Err(unsupported(format!(
                "{file} is in a folder within {name}, which some engines read and some pass over; \
                 add recursive-directories=true or false to the catalog's URL"
            ))),
            None => Ok((position, files.into_iter().map(data).collect::<Result<_>>()?)),
        }
    }

    async fn check_declared(&self, name: &str, files: &[PinnedFile]) -> Result<()> {
        let is_declared = self.table.description.parameters.contains_key(TOKEN_PARAMETER);
        let Some(rule) = self.hive.declared_files.clone().filter(|_| is_declared) else { return Ok(()) };
        let files: Vec<_> = files.iter().map(PinnedFile::address).try_collect()?;
        match off_thread(move || rule.objection(&files)).await? {
            Some(why) => Err(QueryError::new(ErrorCode::PermissionDenied, format!("{name} may not be read: {why}"))),
            None => Ok(()),
        }
    }

    /// A crawler describes any folder of Parquet files as a plain table. What it really is shows above its partitions.
    async fn sink_log_above(&self, partition: &Address) -> Result<Option<&SinkLog>> {
        let holds_it = |table: &Address| {
            table.volume == partition.volume
                && table.path != partition.path
                && partition.path.prefix_matches(&table.path)
        };
        let Some(table) = parse_address(&self.table.description.folder.location).ok().filter(holds_it) else {
            return Ok(None);
        };
        let storage = self.hive.footers.storage();
        let inspect = async || folder::inspect(storage, &table, &storage.all_children(&table).await?).await;
        Ok(self.sink_log.get_or_try_init(inspect).await?.as_ref())
    }

    async fn with_footers(&self, files: Vec<Arc<DataFile>>) -> Result<Vec<(Arc<DataFile>, Arc<dyn FileDescription>)>> {
        let read = async |file: Arc<DataFile>| {
            let _turn = self.hive.reads.acquire().await;
            let footer = describe(&file, &self.hive.footers).await?;
            Ok((file, footer))
        };
        stream::iter(files.into_iter().map(read).collect_vec()).buffered(CONCURRENT_READS).try_collect().await
    }
}

#[async_trait]
impl Snapshot for HiveSnapshot {
    fn columns(&self) -> &[TableColumn] {
        &self.columns
    }

    fn partition_columns(&self) -> Vec<usize> {
        (self.columns.len() - self.table.description.partition_columns.len()..self.columns.len()).collect()
    }

    async fn outside_places(&self, _: &Storage) -> Result<Vec<Address>> {
        let all = self.partitions.iter().filter(|it| !it.name.is_empty()).collect_vec();
        let folders = match all.iter().all(|it| it.folder.is_some()) || all.len() > MOST_PARTITIONS_TO_LOCATE {
            true => all.iter().map(|it| it.folder.clone()).collect(),
            false => self.table.partitions.folders(&all).await?,
        };
        let is_outside = |folder: &Folder| !Path::new(&folder.location).starts_with(self.table.description.root());
        // A folder that a user has named in SQL may be another table's in the same metastore.
        let named = self
            .table
            .description
            .parameters
            .contains_key(TOKEN_PARAMETER)
            .then(|| self.table.description.folder.clone());
        Ok(folders
            .into_iter()
            .flatten()
            .filter(is_outside)
            .chain(named)
            .filter_map(|it| parse_address(&it.location).ok())
            .collect())
    }

    async fn metadata_table(&self, kind: MetadataTable) -> Result<Option<RecordBatch>> {
        if kind != MetadataTable::Partitions {
            return Ok(None);
        }
        let mut columns = Vec::new();
        for (key, position) in self.partition_columns().into_iter().enumerate() {
            let (field, values) =
                (&self.columns[position].field, self.constants.iter().map(|it| Some(it[key].value.clone())));
            columns.push((field.name().as_str(), rows::array(field.data_type(), values)?));
        }
        (!columns.is_empty()).then(|| rows::batch(columns)).transpose()
    }

    fn statistics(&self) -> &Statistics {
        &self.statistics
    }

    async fn shown_statistics(&self) -> Result<Option<Statistics>> {
        let (files, sample) = self.sample().await?;
        Ok(Some(self.extrapolate(&files, &sample)))
    }

    fn refusal(&self, column: usize) -> Option<&str> {
        self.refusals[column].as_deref()
    }

    fn comment(&self) -> Option<&str> {
        self.table.description.parameters.get("comment").map(String::as_str)
    }

    async fn files(&self, Search { read, pruner, most_files, .. }: Search<'_>) -> Result<Found> {
        let (columns, count) = (read.iter().map(|it| self.columns[*it].clone()).collect_vec(), self.partitions.len());
        let keep = pruner.keep(&UInt64Array::from_value(1, count), |position| {
            let column = &columns[position];
            self.partition_bounds(column).unwrap_or_else(|| Bounds::unknown(column.field.data_type(), count))
        });
        let mut files = self.data_files(&keep.into_iter().positions(|keep| keep).collect_vec()).await?;
        let is_large = files.len() as u64 > most_files;
        let sample = || spread(files.len(), SAMPLED_FOOTERS_OF_LARGE_SCAN).map(|it| files[it].clone()).collect();
        let opened = if is_large { sample() } else { std::mem::take(&mut files) };
        let (opened, check) = (self.with_footers(opened).await?, SchemaCheck { declared: columns.clone() });
        let (all, pruner) = ((0..read.len()).collect_vec(), pruner.clone());
        off_thread(move || {
            let mut schemas = opened.iter().dedup_by(|(_, a), (_, b)| a.has_schema_of(b.as_ref()));
            schemas.try_for_each(|(file, footer)| check.apply(file, footer.as_ref()))?;
            let opened = FolderSnapshot::of_files(columns, opened);
            if is_large {
                packed(&files, &opened, &all, Some(check))
            } else {
                Ok(Found::Listed(opened.splits(&all, &pruner)))
            }
        })
        .await
    }
}

fn column(
    key: i32,
    declared: &Column,
    with_defaults: &[String],
    precision: Option<TimeUnit>,
) -> (TableColumn, Option<String>) {
    let (name, data_type) =
        (declared.name.to_lowercase(), types::parse(&declared.type_name, precision.unwrap_or(TimeUnit::Microsecond)));
    let refusal = match data_type {
        None => Some(format!("Hive's type {}", declared.type_name)),
        Some(_) => with_defaults.contains(&name).then(|| "a default of Spark's".to_owned()),
    };
    let field = Field::new(name, data_type.unwrap_or(DataType::Utf8View), true);
    let conversion = if precision.is_some() { Conversion::RoundTimestamps } else { Conversion::Exact };
    (TableColumn { identity: types::identity(&field), conversion, ..TableColumn::by_name(key, field) }, refusal)
}

fn constants(table: &str, partition: &Partition, columns: &[TableColumn]) -> Result<Vec<Constant>> {
    let misfit = || unsupported(format!("the partition {} of {table} does not fit its columns' types", partition.name));
    let constant = |(column, text): (&TableColumn, &String)| {
        Some(Constant { column: column.key, value: types::partition_value(text, column.field.data_type())? })
    };
    let constants: Option<Vec<_>> = columns.iter().zip(&partition.values).map(constant).collect();
    constants.filter(|_| partition.values.len() == columns.len()).ok_or_else(misfit)
}
