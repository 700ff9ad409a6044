//! Text in a file that is not UTF-8. A scan reads it as bytes, and escapes those in a way that keeps their order.
//!
//! A footer's bounds are of the stored bytes, and so hold. A manifest's need care, since Iceberg's Java writer first puts U+FFFD
//! for the invalid bytes. The stored `M\x80` sorts before `Mü`, but its `M\u{FFFD}` sorts after it.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringViewArray};
use arrow::datatypes::{DataType, Field, Fields, Schema};
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::Operator::{Gt, GtEq, Lt, LtEq};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, Literal};
use datafusion::scalar::ScalarValue;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::file::metadata::{FileMetaData, ParquetMetaDataBuilder};

use crate::leaves::{leaf_types, map_leaves};
use crate::prune::Bounds;
use crate::schema::TableColumn;
use crate::stored_schema::without_text_annotations;
use crate::subfields::StoredField;

const REPLACEMENT: char = char::REPLACEMENT_CHARACTER;

/// The same reader, but one that decodes text as bytes. `None` if it decodes no part of `field` as text.
///
/// It is for a column that has failed to decode. The Parquet library validates a page's text in bulk, which is quicker than
/// validating each value afterwards, so text is not read as bytes to begin with. A damaged page fails this reader too.
pub fn bytes_reader(reader: &ArrowReaderMetadata, field: &StoredField) -> Option<ArrowReaderMetadata> {
    let (fields, file) = (reader.schema().fields(), reader.metadata().file_metadata());
    leaf_types(std::slice::from_ref(&field.decoded)).into_iter().find(|leaf| leaf.is_string())?;
    let schema = without_text_annotations(file.schema_descr_ptr()).ok()?;
    let metadata =
        ParquetMetaDataBuilder::new(FileMetaData::new(file.version(), file.num_rows(), None, None, schema, None))
            .set_row_groups(reader.metadata().row_groups().to_vec())
            .set_page_index(reader.metadata().page_index().cloned());
    let fields: Fields = fields.iter().map(|field| map_leaves(field, &mut bytes_type)).collect();
    let options = ArrowReaderOptions::new().with_schema(Schema::new(fields).into());
    ArrowReaderMetadata::try_new(metadata.build().into(), options).ok()
}

/// The same column, read with its text as the stored bytes.
pub fn bytes_column(column: &TableColumn) -> TableColumn {
    TableColumn { field: bytes_field(&column.field), ..column.clone() }
}

/// The same field, with bytes wherever it has text.
pub fn bytes_field(field: &Field) -> Field {
    map_leaves(field, &mut bytes_type)
}

fn bytes_type(leaf: &DataType) -> DataType {
    match leaf {
        DataType::Utf8 => DataType::Binary,
        DataType::LargeUtf8 => DataType::LargeBinary,
        DataType::Utf8View => DataType::BinaryView,
        other => other.clone(),
    }
}

/// Whether a manifest may have this value for other stored bytes than its own.
pub fn may_be_replaced(value: &ScalarValue) -> bool {
    value.try_as_str().flatten().is_some_and(|text| text.contains(REPLACEMENT))
}

/// Whether a constant may be the escaped form of a text, in which no Bloom filter or bucket has it. Each has this character.
pub(crate) fn may_be_escaped(value: &ScalarValue) -> bool {
    value.try_as_str().flatten().is_some_and(|text| text.contains(char::MAX))
}

/// Whether `filter` may pass stored bytes whose replacement it would fail. Equality and prefixes cannot, unless their constant is
/// escaped. Nor can an order against ASCII, since an invalid byte and its replacement both sort after all of that.
pub(crate) fn is_sensitive(filter: &Arc<dyn PhysicalExpr>) -> bool {
    let has_literal = |expr: &Arc<dyn PhysicalExpr>, test: fn(&ScalarValue) -> bool| {
        expr.exists(|node| Ok(node.downcast_ref::<Literal>().is_some_and(|it| test(it.value()))))
    };
    let orders_beyond_ascii = |node: &Arc<dyn PhysicalExpr>| {
        let is_order = node.downcast_ref::<BinaryExpr>().is_some_and(|it| matches!(it.op(), Lt | LtEq | Gt | GtEq));
        Ok(is_order && has_literal(node, |value| value.try_as_str().flatten().is_some_and(|text| !text.is_ascii()))?)
    };
    has_literal(filter, may_be_escaped).unwrap_or(true) || filter.exists(orders_beyond_ascii).unwrap_or(true)
}

/// Widens bounds of replaced text so that they also hold for the stored bytes.
///
/// A bound that has U+FFFD is widened for every filter, since valid values that lay within it may now lie beyond.
pub(crate) fn widened(bounds: Bounds, is_filter_sensitive: bool) -> Bounds {
    let widen = |ends: ArrayRef, widen_one: fn(&str) -> Option<Cow<'_, str>>| {
        let is_unsafe = |end: &str| !end.is_ascii() && (is_filter_sensitive || end.contains(REPLACEMENT));
        let Some(texts) = ends.as_string_view_opt().filter(|it| it.iter().flatten().any(is_unsafe)) else {
            return ends;
        };
        let safe = |end| if is_unsafe(end) { widen_one(end) } else { Some(Cow::from(end)) };
        Arc::new(texts.iter().map(|end| end.and_then(safe)).collect::<StringViewArray>())
    };
    Bounds { min: widen(bounds.min, lower_bound), max: widen(bounds.max, upper_bound), nulls: bounds.nulls }
}

/// Cuts a bound before its first character that is not ASCII.
fn lower_bound(bound: &str) -> Option<Cow<'_, str>> {
    bound.split(|it: char| !it.is_ascii()).next().map(Cow::from)
}

/// Ends a bound with the greatest character, in place of its first that is not ASCII. `None` if it has that character.
fn upper_bound(bound: &str) -> Option<Cow<'_, str>> {
    let ascii = bound.split(|it: char| !it.is_ascii()).next()?;
    (!bound.contains(char::MAX)).then(|| format!("{ascii}{}", char::MAX).into())
}

#[cfg(test)]
mod tests {
    use itertools::{Itertools, iproduct};

    use super::*;

    #[test]
    fn widened_bounds_of_replaced_text_hold_for_the_stored_bytes() {
        let valid = ["", "a", "ü", "東", "\u{fffd}", "😀", "\u{10fffe}"].map(str::as_bytes);
        let parts = valid.into_iter().chain([&b"\x80"[..], b"\xc3", b"\xe6\x9d", b"\xf0\x9f", b"\xfc"]);
        let values = iproduct!(parts.clone(), parts).map(|(a, b)| [a, b].concat()).collect_vec();
        for (stored, bound) in iproduct!(&values, values.iter().filter_map(|it| str::from_utf8(it).ok())) {
            let seen = String::from_utf8_lossy(stored);
            assert!(
                *seen < *bound || lower_bound(bound).is_none_or(|it| it.as_bytes() <= &stored[..]),
                "{stored:?} {bound}"
            );
            // Once they are escaped, these sort before the greatest character.
            let stored = stored.iter().map(|byte| if *byte == 0xFC { 0xF3 } else { *byte }).collect_vec();
            assert!(
                *seen > *bound || upper_bound(bound).is_none_or(|it| it.as_bytes() >= &stored[..]),
                "{stored:?} {bound}"
            );
        }
    }
}
