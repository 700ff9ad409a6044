//! Encoded columns, which let a task's operators work on small numbers and make values last.
//!
//! A *plain* column has the Arrow type that the plan gives it. An *encoded* one has the same values in a cheaper form:
//!
//! | form | Arrow's type | made by |
//! |---|---|---|
//! | [`Coded`] | `Dictionary(UInt32, _)` | A scan, of a Parquet dictionary; a join, of its table's row numbers; a filter, of the rows that pass |
//! | Narrow | `Decimal64` with the plan's precision and scale, even beyond 18 digits | A scan, and arithmetic whose results fit |
//!
//! No plan has these types, so an array's type tells its form. The form may change from one batch to the next. An encoded
//! batch therefore has a schema of its own, without names, and goes only to an operator that has asked for one.

mod coded;
mod gather;
mod narrow;
mod own_texts;
mod per_dictionary;
mod scatter;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef};
use arrow::error::ArrowError;

pub use coded::{Coded, Selection, coded};
pub use gather::{bits_where, copy, gather, gather_plain, nulls_of, to_bits};
pub use narrow::{narrow_type, narrowed};
pub use own_texts::{long_text_bytes, own_texts};
pub use per_dictionary::PerDictionary;
pub use scatter::scatter;

pub fn is_encoded(column: &ArrayRef) -> bool {
    matches!(column.data_type(), DataType::Decimal64(..)) || Coded::of(column).is_some()
}

/// The column with a value for each row. Narrow decimals stay narrow.
pub fn flat(column: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    match Coded::of(column) {
        Some(Coded { codes, values }) => gather(values, codes),
        None => Ok(Arc::clone(column)),
    }
}

/// The column in the type that the plan gives it.
pub fn plain(column: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    match Coded::of(column) {
        Some(Coded { codes, values }) => gather_plain(values, codes),
        None => Ok(narrow::widened(column)),
    }
}

/// A batch of columns in any form.
pub fn encoded_batch(columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch, ArrowError> {
    let fields: Fields = columns.iter().map(|column| Field::new("", column.data_type().clone(), true)).collect();
    with_schema(Arc::new(Schema::new(fields)), columns, rows)
}

/// The batch with plain columns, under the `schema` that the plan gives it.
pub fn plain_batch(batch: RecordBatch, schema: &SchemaRef) -> Result<RecordBatch, ArrowError> {
    if Arc::ptr_eq(batch.schema_ref(), schema) {
        return Ok(batch);
    }
    with_schema(Arc::clone(schema), batch.columns().iter().map(plain).collect::<Result<_, _>>()?, batch.num_rows())
}

fn with_schema(schema: SchemaRef, columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch, ArrowError> {
    RecordBatch::try_new_with_options(schema, columns, &RecordBatchOptions::new().with_row_count(Some(rows)))
}
