//! What the last stage of a write is told, and what it tells of the files that it made.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, BinaryArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use datafusion::common::{Result, internal_datafusion_err};
use holdfast_protocol::codec;
use holdfast_tables::file::EntryId;
use serde::{Deserialize, Serialize};

use crate::template::EncodedSchema;

/// A statement that changes rows has these columns last in each row: whether the row is added to the table, and the
/// [`EntryId`] and the position of the row that it deletes, or NULL. An update does both.
pub const CHANGE_COLUMNS: usize = 3;

/// The stage's rows have the table's columns, then a value for each field of its partitioning, and then the
/// [`CHANGE_COLUMNS`] if there is a `target`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteSpec {
    /// No other write has files in it.
    pub folder: String,
    /// A lasting folder on the table's disk, which the coordinator has seen. A worker that lacks it has another disk.
    pub landmark: Option<String>,
    /// See `Address::grant`.
    pub grant: Option<Arc<str>>,
    /// As the files have it, with Iceberg's field ids.
    pub schema: EncodedSchema,
    pub partition_fields: usize,
    /// The order of the rows within each data file.
    pub sorting: Vec<SortKey>,
    pub compression: Compression,
    pub file_bytes: u64,
    pub row_group_bytes: u64,
    /// By the field id of each leaf.
    pub metrics: BTreeMap<i32, Metrics>,
    /// Present if the statement changes rows that the table has.
    pub target: Option<Arc<TargetSnapshot>>,
    /// Whether the storage refuses other names than `*.parquet`, so that deletion vectors get those too. Readers go by the manifest.
    pub takes_only_parquet_names: bool,
    /// For a compaction whose rows stay in their partitions: how many consecutive splits of its scan each partition has.
    pub splits_in_partitions: Vec<usize>,
    /// Present for an `UNLOAD`, whose files belong to no table.
    pub unload: Option<UnloadFormat>,
}

/// For the two formats of text, the stage's rows have each value as it is to be spelled. Only CSV's floats are still numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UnloadFormat {
    Parquet,
    /// Each file begins with the `header`, if there is one.
    Csv {
        delimiter: u8,
        header: Option<Vec<String>>,
    },
    Json {
        names: Vec<String>,
        /// The positions of the columns that have values of the type `json`, which `json_array_get` may leave malformed.
        unchecked: Vec<usize>,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SortKey {
    /// Its position among the table's columns.
    pub column: usize,
    pub descending: bool,
    pub nulls_first: bool,
}

/// The snapshot whose rows a statement changes. Writers look up the files of those rows in its manifests.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TargetSnapshot {
    /// The table's encoded metadata, without any manifest.
    pub table: Bytes,
    /// As the metadata file has it, in JSON. It names the manifest list.
    pub snapshot: String,
    /// How many manifests the coordinator found in that list.
    pub manifests: usize,
}

/// How much a manifest says of a column: Iceberg's metrics mode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Metrics {
    None,
    Counts,
    /// With bounds of at most so many characters or bytes.
    Truncate(usize),
    /// Its bounds are taken for the least and the greatest value.
    Full,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Compression {
    None,
    Snappy,
    Gzip,
    Zstd,
}

/// Values are in Iceberg's binary form for a single value.
#[derive(Clone, Debug, PartialEq, Eq, Default, Serialize, Deserialize)]
pub struct WrittenFile {
    /// Within the write's folder.
    pub name: String,
    pub bytes: u64,
    pub rows: u64,
    pub partition: Vec<Option<Bytes>>,
    pub row_group_offsets: Vec<i64>,
    pub columns: WrittenColumns,
    /// Present if it is no data file, but deletes rows of one. `rows` then counts earlier deletes too.
    pub deletes: Option<Box<WrittenDeletes>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrittenDeletes {
    pub data_file: EntryId,
    pub form: DeleteForm,
    /// How many of its rows the statement deletes, not counting those that it updates.
    pub deleted_rows: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeleteForm {
    /// A position delete file.
    Positions,
    /// A deletion vector, in these bytes of a Puffin file that may hold others too.
    Vector(Range<u64>),
    /// No row is left, so the data file leaves the table. Nothing was written, and the name is empty.
    WholeFile,
}

/// They stay encoded, which takes a tenth of the room, since a commit holds those of all its files.
#[derive(Clone, Debug, PartialEq, Eq, Default, Serialize, Deserialize)]
pub struct WrittenColumns(Bytes);

impl WrittenColumns {
    pub fn encode(columns: &[WrittenColumn]) -> Self {
        Self(codec::encode(&columns))
    }

    pub fn decode(&self) -> Result<Vec<WrittenColumn>, codec::DecodeError> {
        codec::decode(&self.0)
    }
}

/// Of one leaf of the schema. What is not known, or means nothing within a list or a map, is absent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrittenColumn {
    pub id: i32,
    pub bytes: u64,
    pub nulls: Option<u64>,
    pub nans: Option<u64>,
    pub bounds: Option<[Bytes; 2]>,
}

/// Of the one row that a client gets.
pub fn count_schema() -> SchemaRef {
    Arc::new(Schema::new(vec![Field::new("rows", DataType::Int64, true)]))
}

/// The stage's pages have a row for each file.
impl WrittenFile {
    pub fn schema() -> SchemaRef {
        Arc::new(Schema::new(vec![Field::new("file", DataType::Binary, false)]))
    }

    /// Its share of the statement's count. An updated row counts once, in the data file that has its new values.
    pub fn changed_rows(&self) -> u64 {
        self.deletes.as_ref().map_or(self.rows, |deletes| deletes.deleted_rows)
    }

    /// Whether it stands for a file in the write's folder.
    pub fn is_stored(&self) -> bool {
        self.deletes.as_ref().is_none_or(|deletes| deletes.form != DeleteForm::WholeFile)
    }

    /// Roughly.
    pub fn memory_bytes(&self) -> usize {
        let values = self.partition.iter().flatten().map(Bytes::len).sum::<usize>();
        size_of::<Self>() + self.name.len() + values + size_of_val(&*self.row_group_offsets) + self.columns.0.len()
    }

    pub fn encode(files: &[Self]) -> Result<RecordBatch> {
        let rows = BinaryArray::from_iter_values(files.iter().map(codec::encode));
        Ok(RecordBatch::try_new(Self::schema(), vec![Arc::new(rows)])?)
    }

    pub fn decode(batch: &RecordBatch) -> Result<Vec<Self>> {
        let malformed = || internal_datafusion_err!("a page of a write does not describe files");
        let rows = batch.columns().first().and_then(|rows| rows.as_binary_opt::<i32>()).ok_or_else(malformed)?;
        rows.iter().map(|row| row.and_then(|row| codec::decode(row).ok()).ok_or_else(malformed)).collect()
    }
}
