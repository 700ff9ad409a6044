//! Builds the columns of the tables that describe a table.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, Int32Array, Int64Array, RecordBatch, StringViewArray, StructArray, TimestampMillisecondArray,
    new_empty_array,
};
use arrow::datatypes::DataType;
use datafusion::scalar::ScalarValue;
use holdfast_tables::error::{Result, internal};
use holdfast_tables::schema::null;

pub type Columns<'a> = Vec<(&'a str, ArrayRef)>;

pub fn batch(columns: Columns) -> Result<RecordBatch> {
    RecordBatch::try_from_iter_with_nullable(columns.into_iter().map(|(name, values)| (name, values, true)))
        .map_err(internal)
}

/// One column of a row type. `None` if that would have no fields.
pub fn record(fields: Columns) -> Result<Option<ArrayRef>> {
    (!fields.is_empty()).then(|| Ok(Arc::new(StructArray::from(batch(fields)?)) as ArrayRef)).transpose()
}

pub fn array(data_type: &DataType, values: impl Iterator<Item = Option<ScalarValue>>) -> Result<ArrayRef> {
    let mut values = values.map(|value| value.unwrap_or_else(|| null(data_type))).peekable();
    match values.peek() {
        None => Ok(new_empty_array(data_type)),
        Some(_) => ScalarValue::iter_to_array(values).map_err(internal),
    }
}

pub fn times(ms: impl Iterator<Item = i64>) -> ArrayRef {
    Arc::new(TimestampMillisecondArray::from_iter_values(ms).with_timezone("UTC"))
}

pub fn integers(values: impl Iterator<Item = Option<i32>>) -> ArrayRef {
    Arc::new(values.collect::<Int32Array>())
}

pub fn bigints(values: impl Iterator<Item = Option<i64>>) -> ArrayRef {
    Arc::new(values.collect::<Int64Array>())
}

pub fn texts(values: impl Iterator<Item = impl AsRef<str>>) -> ArrayRef {
    Arc::new(StringViewArray::from_iter_values(values))
}
