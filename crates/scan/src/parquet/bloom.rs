//! Parquet's Bloom filters, which can tell that a column chunk has none of some values.

use std::ops::Range;

use arrow::datatypes::DataType;
use datafusion::scalar::ScalarValue;
use holdfast_tables::error::decoding;
use holdfast_tables::footer::{Footer, RowGroup};
use parquet::basic::Type;
use parquet::bloom_filter::Sbbf;

/// Only for the types whose values every writer stores, and so hashes, in the same bytes.
pub fn location(footer: &Footer, row_group: &RowGroup, field: usize) -> Option<Range<u64>> {
    let [chunk] = footer.chunks(row_group, field) else { return None };
    let is_plain = matches!(
        (footer.field(field).data_type(), chunk.column_type()),
        (DataType::Int32, Type::INT32)
            | (DataType::Int64, Type::INT64)
            | (DataType::Utf8View | DataType::BinaryView, Type::BYTE_ARRAY)
    );
    let start = u64::try_from(chunk.bloom_filter_offset()?).ok()?;
    is_plain.then_some(start..start + u64::try_from(chunk.bloom_filter_length()?).ok()?)
}

/// `filter` is what lies at the field's [`location`]. The values are of the table's type, which may be wider.
pub fn may_have_any(footer: &Footer, field: usize, filter: &[u8], values: &[&ScalarValue]) -> bool {
    let Ok(filter) = decoding(&footer.file, || Sbbf::from_bytes(filter)) else { return true };
    let may_have = |value: &&ScalarValue| match (footer.field(field).data_type(), value) {
        (DataType::Int32, ScalarValue::Int32(Some(value))) => filter.check(value),
        (DataType::Int32, ScalarValue::Int64(Some(value))) => i32::try_from(*value).is_ok_and(|it| filter.check(&it)),
        (DataType::Int64, ScalarValue::Int64(Some(value))) => filter.check(value),
        (DataType::Utf8View, ScalarValue::Utf8View(Some(value))) => filter.check(value.as_bytes()),
        (DataType::BinaryView, ScalarValue::BinaryView(Some(value))) => filter.check(value.as_slice()),
        _ => true,
    };
    filter.num_blocks() == 0 || values.iter().any(may_have)
}
