//! Rows to a table's Parquet files and delete files, each described as an Iceberg manifest needs it. An `UNLOAD`
//! may ask for CSV or JSON instead.
//!
//! A file carries the name of the attempt that wrote it, and means nothing until a commit names it. The crate knows no
//! catalog, and not whether its attempt will win.

mod checksums;
mod deletes;
mod file;
mod lines;
mod partitions;
mod position_deletes;
mod puffin;
mod sorting;
mod statistics;
mod values;

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions, make_array};
use arrow::compute::{CastOptions, cast, cast_with_options};
use arrow::datatypes::{DataType, Field, FieldRef, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::{Stream, TryStreamExt};
use holdfast_functions::escaped_text::{may_be_escaped, stored_bytes};
use holdfast_plan::write::{WriteSpec, WrittenFile};
use holdfast_protocol::{AttemptId, ErrorCode, QueryError};
use holdfast_shuffle::StoreAccess;
use holdfast_tables::error::external;
use holdfast_tables::leaves::{leaf_types, map_leaf_values};
use holdfast_tables::only_values::only_values;
use holdfast_tables::storage::Storage;

use self::deletes::Deletions;
pub use self::deletes::ReadDeletes;
use self::file::Files;
use self::partitions::Partitions;

/// Rows wait, up to this much, so that each partition gets many at a time.
const MOST_WAITING_BYTES: usize = 1 << 30;
/// A task may hold this much whatever the others do, since less would make row groups too small to be worth reading.
const LEAST_BYTES: usize = 16 << 20;

pub struct Destination {
    pub spec: WriteSpec,
    pub storage: Storage,
    /// How to upload. Its store is not used.
    pub access: StoreAccess,
    pub attempt: AttemptId,
    pub read_deletes: ReadDeletes,
}

/// Every file is durable by the time this returns.
pub async fn write(
    mut rows: impl Stream<Item = Result<RecordBatch>> + Unpin,
    destination: Destination,
    memory: MemoryReservation,
) -> Result<Vec<WrittenFile>> {
    if let Some(format) = lines::LineFormat::of(&destination.spec) {
        return lines::write(rows, &format, Files::new(destination)?, memory).await;
    }
    let mut deletions = destination.spec.target.clone().map(Deletions::new);
    let sorting = destination.spec.sorting.clone();
    let (mut files, mut waiting) = (Files::new(destination)?, Partitions::new(&sorting));
    let schema = files.schema();
    while let Some(mut batch) = rows.try_next().await? {
        if let Some(deletions) = &mut deletions {
            batch = deletions.take_from(&batch)?;
        }
        let (stored, keys) = (as_stored(&batch, &schema)?, &batch.columns()[schema.fields().len()..]);
        if keys.is_empty() && sorting.is_empty() {
            files.append(&[], &stored).await?;
        } else {
            waiting.add(stored, keys)?;
        }
        let bytes = waiting.bytes() + files.memory_bytes() + deletions.as_ref().map_or(0, Deletions::memory_bytes);
        if waiting.bytes() > MOST_WAITING_BYTES || memory.try_resize(bytes.saturating_sub(LEAST_BYTES)).is_err() {
            std::mem::replace(&mut waiting, Partitions::new(&sorting)).write_part(&mut files).await?;
            files.shrink_to(LEAST_BYTES).await?;
            memory.free();
        }
        tokio::task::coop::consume_budget().await;
    }
    waiting.write_to_the_end(&mut files).await?;
    if let Some(deletions) = deletions {
        files.close_all().await?;
        deletions.write(&mut files).await?;
    }
    files.finish().await
}

/// The columns have their SQL types already. This gives them the files' units, names and ids.
fn as_stored(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    let mut columns = Vec::new();
    for (column, field) in batch.columns().iter().zip(schema.fields()) {
        let violation = |message: String| external(QueryError::new(ErrorCode::ConstraintViolation, message));
        let name = field.name();
        if !field.is_nullable() && column.logical_null_count() > 0 {
            // These are Trino's words, which tools look for.
            return Err(violation(format!("NULL value not allowed for NOT NULL column: {name}")));
        }
        let cast = |column: &dyn Array| {
            cast_with_options(column, &without_fixed(field.data_type()), &strictly)
                .and_then(|column| cast_with_options(&column, field.data_type(), &strictly))
        };
        let stored = match cast(column) {
            // What does not fit may belong to no row.
            Err(_) => cast(&make_array(only_values(&column.to_data())?)),
            stored => stored,
        };
        let stored = stored.map_err(|error| violation(format!("column '{name}' cannot hold a value: {error}")))?;
        columns.push(if may_be_escaped(column) { unescaped(&stored, column.data_type())? } else { stored });
    }
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(Arc::clone(schema), columns, &options)?)
}

/// `bytes` were cast from the type `given`. Those that were escaped text there become the bytes that it stands for.
fn unescaped(bytes: &ArrayRef, given: &DataType) -> Result<ArrayRef> {
    let given = [Field::new("", given.clone(), true).into()];
    let mut given = leaf_types(&given).into_iter();
    let mut unescape = |leaf: &ArrayRef| match given.next().is_some_and(DataType::is_string) {
        true => cast(&stored_bytes(cast(leaf, &DataType::Utf8View)?.as_string_view()), leaf.data_type()),
        false => Ok(Arc::clone(leaf)),
    };
    Ok(map_leaf_values(bytes, &mut unescape)?)
}

/// Arrow casts to bytes of a fixed length only from this kind of bytes.
fn without_fixed(data_type: &DataType) -> DataType {
    let inner = |field: &FieldRef| Arc::new(field.as_ref().clone().with_data_type(without_fixed(field.data_type())));
    match data_type {
        DataType::FixedSizeBinary(_) => DataType::Binary,
        DataType::List(element) => DataType::List(inner(element)),
        DataType::Map(pair, is_sorted) => DataType::Map(inner(pair), *is_sorted),
        DataType::Struct(members) => DataType::Struct(members.iter().map(inner).collect()),
        other => other.clone(),
    }
}
