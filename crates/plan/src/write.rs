//! What the last stage of a write is told, and what it tells of the files that it made.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{AsArray, BinaryArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use datafusion::common::{Result, internal_datafusion_err};
use holdfast_protocol::codec;
use serde::{Deserialize, Serialize};

use crate::template::EncodedSchema;

/// The stage's rows have the table's columns, and then a value for each field of its partitioning.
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
    pub compression: Compression,
    pub file_bytes: u64,
    pub row_group_bytes: u64,
    /// By the field id of each leaf.
    pub metrics: BTreeMap<i32, Metrics>,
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
