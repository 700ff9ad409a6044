//! `"t$manifests"`: the manifest list of the current snapshot.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, ListArray, StringViewArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::Field;
use chrono::DateTime;
use holdfast_iceberg::{Metadata, types};
use holdfast_tables::error::Result;
use iceberg::spec::{Datum, ManifestFile, PartitionField, PrimitiveLiteral, Transform};

use super::Columns;
use crate::rows::{bigints, integers, record, texts};

pub fn columns(table: &Metadata) -> Result<Columns> {
    let all = || table.listed.iter();
    let files = |count: fn(&ManifestFile) -> Option<u32>| integers(all().map(|it| count(it)?.try_into().ok()));
    let rows = |count: fn(&ManifestFile) -> Option<u64>| bigints(all().map(|it| count(it)?.try_into().ok()));
    Ok(vec![
        ("path", texts(all().map(|it| &it.manifest_path))),
        ("length", bigints(all().map(|it| Some(it.manifest_length)))),
        ("partition_spec_id", integers(all().map(|it| Some(it.partition_spec_id)))),
        ("added_snapshot_id", bigints(all().map(|it| Some(it.added_snapshot_id)))),
        ("added_data_files_count", files(|it| it.added_files_count)),
        ("added_rows_count", rows(|it| it.added_rows_count)),
        ("existing_data_files_count", files(|it| it.existing_files_count)),
        ("existing_rows_count", rows(|it| it.existing_rows_count)),
        ("deleted_data_files_count", files(|it| it.deleted_files_count)),
        ("deleted_rows_count", rows(|it| it.deleted_rows_count)),
        ("partition_summaries", summaries(table)?),
    ])
}

/// For each manifest, a list with an item for each field of its partition spec.
fn summaries(table: &Metadata) -> Result<ArrayRef> {
    let mut lists = Vec::new();
    for manifest in &table.listed {
        lists.push(Vec::from_iter(table.spec(manifest)?.fields().iter().zip(manifest.partitions.iter().flatten())));
    }
    let all = || lists.iter().flatten();
    let lower = all().map(|(field, it)| bound_text(table, field, it.lower_bound.as_ref()?));
    let upper = all().map(|(field, it)| bound_text(table, field, it.upper_bound.as_ref()?));
    let items = record(vec![
        ("contains_null", Arc::new(all().map(|(_, it)| Some(it.contains_null)).collect::<BooleanArray>())),
        ("contains_nan", Arc::new(all().map(|(_, it)| it.contains_nan).collect::<BooleanArray>())),
        ("lower_bound", Arc::new(lower.collect::<StringViewArray>())),
        ("upper_bound", Arc::new(upper.collect::<StringViewArray>())),
    ])?;
    let items = items.expect("it has fields");
    let field = Arc::new(Field::new_list_field(items.data_type().clone(), true));
    Ok(Arc::new(ListArray::new(field, OffsetBuffer::from_lengths(lists.iter().map(Vec::len)), items, None)))
}

/// A partition's value as Iceberg writes it for people, such as `2024-02` for a month.
fn bound_text(table: &Metadata, field: &PartitionField, bytes: &[u8]) -> Option<String> {
    let stored = field.transform.result_type(&table.schema.field_by_id(field.source_id)?.field_type).ok()?;
    let kind = stored.as_primitive_type()?;
    Some(match (field.transform, types::bound(bytes, kind)?) {
        (Transform::Year, PrimitiveLiteral::Int(years)) => format!("{:04}", 1970 + i64::from(years)),
        (Transform::Month, PrimitiveLiteral::Int(months)) => {
            format!("{:04}-{:02}", 1970 + months.div_euclid(12), 1 + months.rem_euclid(12))
        }
        (Transform::Hour, PrimitiveLiteral::Int(hours)) => {
            DateTime::from_timestamp(i64::from(hours) * 3600, 0)?.format("%Y-%m-%d-%H").to_string()
        }
        (_, PrimitiveLiteral::UInt128(_)) => Datum::try_from_bytes(bytes, kind.clone()).ok()?.to_string(),
        (_, literal) => {
            let value = types::scalar(&literal, &types::data_type(kind))?.to_array().ok()?;
            let text = arrow::util::display::array_value_to_string(&value, 0).ok()?;
            if value.data_type().is_temporal() { text.replace('Z', "+00:00") } else { text }
        }
    })
}
