//! One listing of a folder, with the schema and the bounds that its files' descriptions and paths add up to.

use std::sync::{Arc, OnceLock};

use arrow::array::UInt64Array;
use arrow::datatypes::{DataType, Field, Fields};
use async_trait::async_trait;
use datafusion::common::{ColumnStatistics, ScalarValue, Statistics};
use holdfast_connector::ExactStatistic;
use holdfast_connector::snapshot::{FileSchema, Found, Pruned, Search, Snapshot};
use holdfast_plan::split::{Extent, Split};
use holdfast_tables::clustering::Clustering;
use holdfast_tables::convert::Conversion;
use holdfast_tables::description::FileDescription;
use holdfast_tables::error::{Result, corrupt, unsupported};
use holdfast_tables::file::{Constant, DataFile, PinnedFile, Version};
use holdfast_tables::prune::{Bounds, Pruner};
use holdfast_tables::schema::{TableColumn, field_id, null, widen};
use holdfast_tables::schema_check::spark_schema;
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use super::spelling::Spellings;
use super::{hive, spark};
use crate::exact;
use crate::statistics;

type Partitions = Vec<(String, Option<String>)>;

#[derive(Debug)]
struct File {
    description: Arc<dyn FileDescription>,
    data: Arc<DataFile>,
    extents: Vec<Extent>,
}

#[derive(Debug)]
pub struct FolderSnapshot {
    files: Vec<File>,
    columns: Vec<TableColumn>,
    /// For every extent of every file, in order.
    rows: UInt64Array,
    /// For each column, over the same extents.
    bounds: Vec<Bounds>,
    statistics: Statistics,
    /// For each column, [`Snapshot::reads_every_value`], which takes a look at every file.
    readable: Vec<OnceLock<bool>>,
}

impl FolderSnapshot {
    /// `prefix` is what the files' URLs have in common.
    pub fn new(prefix: &str, descriptions: Vec<Arc<dyn FileDescription>>) -> Result<Self> {
        let mut partitions = descriptions
            .iter()
            .map(|description| partitions(prefix, description.file(), description.as_ref()))
            .collect_vec();
        let columns = columns(prefix, &descriptions, &mut partitions)?;
        let file = |(description, partitions): (Arc<dyn FileDescription>, Partitions)| {
            let constants = constants(description.file(), description.as_ref(), &partitions, &columns)?;
            let data = DataFile { constants, ..DataFile::new(description.file().clone(), description.format()) };
            Ok(File::new(Arc::new(data), description))
        };
        let files = descriptions.into_iter().zip(partitions).map(file).collect::<Result<_>>()?;
        Ok(Self::with_bounds(columns, files))
    }

    /// Of files whose columns and partitions are known from elsewhere.
    pub fn of_files(columns: Vec<TableColumn>, files: Vec<(Arc<DataFile>, Arc<dyn FileDescription>)>) -> Self {
        Self::with_bounds(columns, files.into_iter().map(|(data, description)| File::new(data, description)).collect())
    }

    fn with_bounds(columns: Vec<TableColumn>, files: Vec<File>) -> Self {
        let bound = |column: &TableColumn| {
            let parts: Vec<_> = files.iter().map(|file| file.description.bounds(&file.data, column)).collect();
            Bounds::concat(column.field.data_type(), &parts)
        };
        let bounds: Vec<Bounds> = columns.iter().map(bound).collect();
        let rows: UInt64Array = files.iter().flat_map(|file| &file.extents).map(|extent| extent.rows).collect();
        let total = rows.values().iter().sum();
        let (statistics, readable) = (statistics::of_table(0, Vec::new()), vec![OnceLock::new(); columns.len()]);
        let snapshot = Self { files, columns, rows, bounds, statistics, readable };
        Self { statistics: statistics::of_table(total, snapshot.estimates_for(total)), ..snapshot }
    }

    /// Estimates for the columns of a table of so many rows, of which these files are some or all.
    pub(super) fn estimates_for(&self, rows: u64) -> Vec<ColumnStatistics> {
        let (own_rows, descriptions) =
            (self.rows.values().iter().sum(), self.descriptions().map(AsRef::as_ref).collect_vec());
        let estimate = |(column, bounds)| statistics::of_column(column, rows, bounds, own_rows, &descriptions);
        self.columns.iter().zip(&self.bounds).map(estimate).collect()
    }

    /// The mean stored size of a row.
    pub fn row_bytes(&self) -> f64 {
        let bytes: f64 = self.descriptions().map(|description| description.file().size as f64).sum();
        bytes.max(1.) / self.rows.values().iter().sum::<u64>().max(1) as f64
    }

    /// The extents that `pruner` cannot rule out. Its schema has the columns at the positions in `read`.
    pub fn splits(&self, read: &[usize], pruner: &Pruner) -> Pruned {
        let keep = pruner.for_footers().keep(&self.rows, |column| self.bounds[read[column]].clone());
        let kept: Vec<usize> = (0..keep.len()).filter(|extent| keep[*extent]).collect();
        let clustering =
            |column: &usize| Clustering::default().extended(self.bounds[*column].clone(), &self.rows, &kept);
        let mut keep = keep.into_iter();
        let split = |file: &File| {
            let extents: Vec<_> = file.extents.iter().filter(|_| keep.next() != Some(false)).cloned().collect();
            (!extents.is_empty()).then(|| Split { file: file.data.clone(), extents })
        };
        let splits = self.files.iter().filter_map(split).collect();
        Pruned { splits, clusterings: read.iter().map(clustering).collect() }
    }

    /// [`Snapshot::padded_numbers`] of a table with these files, and with columns like this snapshot's.
    pub(super) fn padded_numbers_in<'a>(
        &self,
        files: impl Iterator<Item = &'a Arc<DataFile>> + Clone,
    ) -> Vec<(String, DataType)> {
        let is_stored =
            |column: &TableColumn| self.descriptions().any(|it| column.identity.find(it.fields()).is_some());
        let as_number = |column: &TableColumn| {
            let values = files.clone().filter_map(|file| file.constant(column)?.try_as_str()?).unique().collect_vec();
            Some((column.field.name().clone(), hive::type_without_zeros(&values)?))
        };
        self.columns.iter().filter(|column| !is_stored(column)).filter_map(as_number).collect()
    }

    pub fn descriptions(&self) -> impl Iterator<Item = &Arc<dyn FileDescription>> + Clone {
        self.files.iter().map(|file| &file.description)
    }

    pub fn memory_bytes(&self) -> usize {
        self.files.iter().map(|file| file.description.memory_bytes()).sum::<usize>() + size_of::<Self>()
    }
}

#[async_trait]
impl Snapshot for FolderSnapshot {
    fn is_cached(&self) -> bool {
        true
    }

    fn columns(&self) -> &[TableColumn] {
        &self.columns
    }

    fn reads_every_value(&self, column: &TableColumn) -> bool {
        let in_all_files = || self.descriptions().all(|description| description.reads_every_value(column));
        match self.columns.iter().position(|own| own == column) {
            Some(position) => *self.readable[position].get_or_init(in_all_files),
            None => in_all_files(),
        }
    }

    fn oldest_file(&self) -> Option<u64> {
        let versions = self.files.iter().filter_map(|it| match &it.data.pinned.version {
            Version::ETag(e_tag, written_ms) => Some((written_ms, e_tag)),
            Version::Commit(..) | Version::Source(_) => None,
        });
        versions.min().map(|(_, e_tag)| xxh3_64(e_tag.as_bytes()))
    }

    fn file_schemas(&self) -> Vec<FileSchema> {
        let in_path = |file: &File| file.data.constants.iter().map(|it| it.column).collect_vec();
        let written_ms = |file: &File| match file.data.pinned.version {
            Version::ETag(_, written_ms) => written_ms,
            Version::Commit(..) | Version::Source(_) => 0,
        };
        let runs = self.files.chunk_by(|a, b| a.description.has_schema_of(&*b.description) && in_path(a) == in_path(b));
        let times = runs.filter_map(|run| {
            let partitions = self.columns.iter().filter(|column| run[0].data.constant(column).is_some());
            let stored = run[0].description.table_fields();
            let fields: Fields = stored.iter().cloned().chain(partitions.map(|it| it.field.clone().into())).collect();
            Some((fields, run.iter().map(written_ms).minmax().into_option()?))
        });
        let times = times.into_grouping_map().reduce(|a, _, b| (a.0.min(b.0), a.1.max(b.1)));
        times.into_iter().map(|(fields, (first_ms, last_ms))| FileSchema { fields, first_ms, last_ms }).collect()
    }

    fn padded_numbers(&self) -> Vec<(String, DataType)> {
        self.padded_numbers_in(self.files.iter().map(|file| &file.data))
    }

    fn partition_columns(&self) -> Vec<usize> {
        self.columns.iter().positions(|column| self.files.iter().any(|it| it.data.constant(column).is_some())).collect()
    }

    fn statistics(&self) -> &Statistics {
        &self.statistics
    }

    fn exact_statistic(&self, statistic: ExactStatistic) -> Option<ScalarValue> {
        exact::from_descriptions(statistic, self.descriptions().map(AsRef::as_ref), &self.rows, &self.bounds)
    }

    async fn files(&self, Search { read, pruner, .. }: Search<'_>) -> Result<Found> {
        Ok(Found::Listed(self.splits(read, pruner)))
    }
}

/// The partitions in the path of a file that was written like `description`.
pub(super) fn partitions(prefix: &str, file: &PinnedFile, description: &dyn FileDescription) -> Partitions {
    hive::partitions(file.url.strip_prefix(prefix).unwrap_or_default(), description.writer())
}

/// The columns of a table with these descriptions and partitions. The partitions' names are respelled to match.
pub(super) fn columns(
    prefix: &str,
    descriptions: &[Arc<dyn FileDescription>],
    partitions: &mut [Partitions],
) -> Result<Vec<TableColumn>> {
    refuse_data_of_iceberg(prefix, descriptions)?;
    let schemas = descriptions
        .iter()
        .dedup_by(|a, b| a.has_schema_of(b.as_ref()) && spark_schema(a.as_ref()) == spark_schema(b.as_ref()));
    let schemas: Vec<_> =
        schemas.map(|description| (description.file(), spark::table_fields(description.as_ref()))).collect();
    let mut spellings = Spellings::default();
    schemas.iter().for_each(|(_, fields)| spellings.add(fields));
    for (name, _) in partitions.iter_mut().flatten() {
        spellings.add_partition(name);
        *name = spellings.of(name);
    }
    let mut fields = merge_fields(&schemas, &spellings)?;
    add_partition_fields(&mut fields, partitions);
    let column = |(key, field): (i32, Field)| TableColumn {
        parents: Vec::new(),
        identity: spellings.identity(&field),
        key,
        default: null(field.data_type()),
        field,
        metadata: None,
        conversion: Conversion::Exact,
    };
    Ok((0..).zip(fields).map(column).collect())
}

/// The values that its partitions give to the columns of a file that was written like `description`.
pub(super) fn constants(
    file: &PinnedFile,
    description: &dyn FileDescription,
    partitions: &Partitions,
    columns: &[TableColumn],
) -> Result<Vec<Constant>> {
    let mut constants = Vec::new();
    for column in columns {
        let (name, data_type) = (column.field.name(), column.field.data_type());
        let mut values = partitions.iter().filter(|(other, _)| other == name).map(|(_, value)| value).dedup();
        let Some(value) = values.next() else { continue };
        if values.next().is_some() {
            return Err(unsupported(format!("the path of {file} gives {name} two values")));
        }
        // Each writer spells bytes in a way of its own, and Polars cuts a time to its seconds.
        let is_inexact = data_type.is_binary() || matches!(data_type, DataType::Time32(_) | DataType::Time64(_));
        if !(is_inexact && column.identity.find(description.fields()).is_some()) {
            let misfit = |error| corrupt(file, format!("its path has a bad value for {name}: {error}"));
            let value = hive::value(value.as_deref(), data_type).map_err(misfit)?;
            constants.push(Constant { column: column.key, value });
        }
    }
    Ok(constants)
}

impl File {
    fn new(data: Arc<DataFile>, description: Arc<dyn FileDescription>) -> Self {
        Self { extents: description.extents(), description, data }
    }
}

/// Without its metadata, which may be kept elsewhere, nothing says which of a table's files and rows still count.
fn refuse_data_of_iceberg(prefix: &str, descriptions: &[Arc<dyn FileDescription>]) -> Result<()> {
    let is_of_iceberg = |description: &Arc<dyn FileDescription>| {
        description.file().url.strip_prefix(prefix).is_some_and(|path| path.starts_with("data/"))
            && description.fields().iter().all(|field| field_id(field).is_some())
    };
    match !descriptions.is_empty() && descriptions.iter().all(is_of_iceberg) {
        true => Err(unsupported(format!(
            "{prefix} has an Iceberg table's data without its metadata; read it through its catalog"
        ))),
        false => Ok(()),
    }
}

/// Every column of any file, in a type that holds it in all of them. A file that lacks a column reads as NULL there.
fn merge_fields(schemas: &[(&PinnedFile, Fields)], spellings: &Spellings) -> Result<Vec<Field>> {
    let mut merged: Vec<Field> = Vec::new();
    for (position, (file, fields)) in schemas.iter().enumerate() {
        if let Some(name) = fields.iter().map(|field| field.name()).duplicates().next() {
            return Err(unsupported(format!("{file} has two columns named {name}")));
        }
        let fields: Fields = fields.iter().map(|field| spellings.respell(field)).collect();
        for known in merged.iter_mut().filter(|known| fields.find(known.name()).is_none()) {
            known.set_nullable(true);
        }
        for field in &fields {
            let Some(known) = merged.iter_mut().find(|known| known.name() == field.name()) else {
                merged.push(field.as_ref().clone().with_nullable(field.is_nullable() || position > 0));
                continue;
            };
            let wide =
                widen(known.data_type(), field.data_type()).ok_or_else(|| conflict(known, field.data_type(), file))?;
            *known = Field::new(field.name(), wide, known.is_nullable() || field.is_nullable());
        }
    }
    Ok(merged)
}

fn conflict(known: &Field, found: &DataType, file: &PinnedFile) -> holdfast_protocol::QueryError {
    let (name, expected) = (known.name(), known.data_type());
    unsupported(format!(
        "the column {name} is {found} in {file} but {expected} in the files before it, and no type holds both"
    ))
}

/// A partition column that the files store as well keeps their type, unless they have nothing but NULLs to give it one.
fn add_partition_fields(fields: &mut Vec<Field>, partitions: &[Partitions]) {
    for name in partitions.iter().flatten().map(|(name, _)| name).unique() {
        let values = partitions.iter().flatten().filter(|(other, _)| other == name).map(|(_, value)| value.as_deref());
        let inferred =
            || Field::new(name, hive::infer_type(name, &values.clone().flatten().unique().collect_vec()), true);
        match fields.iter_mut().find(|known| known.name() == name) {
            Some(known) if known.data_type().is_null() => *known = inferred(),
            Some(known) => known.set_nullable(known.is_nullable() || values.clone().any(|value| value.is_none())),
            None => fields.push(inferred()),
        }
    }
}
