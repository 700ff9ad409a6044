//! `"t$snapshots"`, `"t$metadata_log_entries"` and `"t$files"`, with the names and types that Trino gives their columns.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, Int32Array, Int64Array, ListArray, MapBuilder, RecordBatch, StringBuilder, StringViewArray, StructArray,
    TimestampMillisecondArray,
};
use arrow::datatypes::{DataType, Field, Int32Type, Int64Type};
use datafusion::scalar::ScalarValue;
use futures::TryStreamExt;
use holdfast_iceberg::{Entry, Metadata, types};
use holdfast_tables::error::{Result, internal, unsupported};
use holdfast_tables::schema::null;
use iceberg::spec::{PartitionField, PartitionSpec, Transform};
use itertools::Itertools;
use tokio::sync::Semaphore;

use super::snapshot::{CONCURRENT_PARSERS, IcebergSnapshot};
use super::{Snapshot, TableMetadata, history};
use crate::MetadataTable;

/// The rows become a part of the query's plan.
const MOST_FILES: usize = 200_000;
const OPERATION: &str = "operation";

pub async fn rows(snapshot: &IcebergSnapshot, kind: MetadataTable) -> Result<RecordBatch> {
    let table = snapshot.metadata();
    let columns = match kind {
        MetadataTable::Snapshots => snapshots(&table.iceberg)?,
        MetadataTable::MetadataLogEntries => log_entries(table),
        MetadataTable::Files => files(snapshot).await?,
    };
    RecordBatch::try_from_iter_with_nullable(columns.into_iter().map(|(name, values)| (name, values, true)))
        .map_err(internal)
}

type Columns = Vec<(&'static str, ArrayRef)>;

fn snapshots(table: &TableMetadata) -> Result<Columns> {
    let all = table.snapshots().sorted_by_key(|it| (it.timestamp_ms, it.sequence_number)).collect_vec();
    let mut summaries = MapBuilder::new(None, StringBuilder::new(), StringBuilder::new());
    for snapshot in &all {
        for (name, value) in snapshot.summary.iter().filter(|(name, _)| *name != OPERATION) {
            summaries.keys().append_value(name);
            summaries.values().append_value(value);
        }
        summaries.append(true).map_err(internal)?;
    }
    Ok(vec![
        ("committed_at", times(all.iter().map(|it| it.timestamp_ms))),
        ("snapshot_id", bigints(all.iter().map(|it| Some(it.snapshot_id)))),
        ("parent_id", bigints(all.iter().map(|it| it.parent_snapshot_id))),
        ("operation", texts(all.iter().map(|it| it.summary.get(OPERATION).map_or("append", String::as_str)))),
        ("manifest_list", texts(all.iter().map(|it| &it.manifest_list))),
        ("summary", Arc::new(summaries.finish())),
    ])
}

fn log_entries(Metadata { iceberg: table, file, .. }: &Metadata) -> Columns {
    let earlier = table.metadata_log().iter().map(|entry| (entry.timestamp_ms, &entry.metadata_file));
    let all = earlier.chain([(table.last_updated_ms(), file)]).collect_vec();
    let latest: Vec<Option<&Arc<Snapshot>>> = all.iter().map(|(ms, _)| history::current_at(table, *ms)).collect();
    vec![
        ("timestamp", times(all.iter().map(|(ms, _)| *ms))),
        ("file", texts(all.iter().map(|(_, file)| file))),
        ("latest_snapshot_id", bigints(latest.iter().map(|it| it.map(|it| it.snapshot_id)))),
        ("latest_schema_id", Arc::new(latest.iter().map(|it| (*it)?.schema_id).collect::<Int32Array>())),
        ("latest_sequence_number", bigints(latest.iter().map(|it| it.map(|it| it.sequence_number.unwrap_or(0))))),
    ]
}

/// Data files and delete files alike. The statistics of their columns are left out.
async fn files(snapshot: &IcebergSnapshot) -> Result<Columns> {
    let (table, parsers) = (snapshot.metadata(), Semaphore::new(CONCURRENT_PARSERS));
    let (mut reading, mut manifests, mut count) =
        (snapshot.read((0..table.listed.len()).collect(), &parsers), vec![], 0);
    while let Some((position, manifest)) = reading.try_next().await? {
        count += manifest.entries.len();
        if count > MOST_FILES {
            let location = table.iceberg.location();
            return Err(unsupported(format!("$files lists at most {MOST_FILES} files, and {location} has more")));
        }
        manifests.push((table.spec(&table.listed[position])?, manifest));
    }
    let all = manifests.iter().flat_map(|(spec, manifest)| manifest.entries.iter().map(|it| (*spec, it))).collect_vec();
    let entries = || all.iter().map(|(_, entry)| *entry);
    let offsets = ListArray::from_iter_primitive::<Int64Type, _, _>(entries().map(|it| listed(&it.split_offsets)));
    let equality_ids = ListArray::from_iter_primitive::<Int32Type, _, _>(entries().map(|it| listed(&it.equality_ids)));
    let mut columns: Columns = vec![
        ("content", Arc::new(entries().map(|it| it.content as i32).collect::<Int32Array>())),
        ("file_path", texts(entries().map(|it| &it.path))),
        ("file_format", texts(entries().map(|it| it.format.to_string().to_uppercase()))),
        ("spec_id", Arc::new(all.iter().map(|(spec, _)| spec.spec_id()).collect::<Int32Array>())),
    ];
    columns.extend(partitions(table, &all)?.map(|values| ("partition", values)));
    columns.extend([
        ("record_count", bigints(entries().map(|it| Some(it.rows as i64)))),
        ("file_size_in_bytes", bigints(entries().map(|it| Some(it.size as i64)))),
        ("split_offsets", Arc::new(offsets) as ArrayRef),
        ("equality_ids", Arc::new(equality_ids)),
    ]);
    Ok(columns)
}

/// A row with the fields of every spec that the table has had. `None` if it has never been partitioned.
fn partitions(table: &Metadata, files: &[(&PartitionSpec, &Entry)]) -> Result<Option<ArrayRef>> {
    let specs = table.iceberg.partition_specs();
    let fields = specs.flat_map(|spec| spec.fields()).filter(|field| field.transform != Transform::Void);
    let typed = |field: &PartitionField| match field.transform {
        Transform::Day => Some(DataType::Date32),
        transform => {
            let stored = transform.result_type(&table.schema.field_by_id(field.source_id)?.field_type).ok()?;
            Some(types::data_type(stored.as_primitive_type()?))
        }
    };
    let mut members = Vec::new();
    for field in fields.unique_by(|field| field.field_id) {
        let Some(data_type) = typed(field) else { continue };
        let value = |(spec, entry): &(&PartitionSpec, &Entry)| {
            let position = spec.fields().iter().position(|other| other.field_id == field.field_id)?;
            types::scalar(entry.partition.get(position)?.as_ref()?, &data_type)
        };
        let values = files.iter().map(|file| value(file).unwrap_or_else(|| null(&data_type)));
        let values = match files {
            [] => arrow::array::new_empty_array(&data_type),
            _ => ScalarValue::iter_to_array(values).map_err(internal)?,
        };
        members.push((Arc::new(Field::new(&field.name, data_type, true)), values));
    }
    Ok((!members.is_empty()).then(|| Arc::new(StructArray::from(members)) as ArrayRef))
}

fn listed<T: Copy>(values: &[T]) -> Option<Vec<Option<T>>> {
    (!values.is_empty()).then(|| values.iter().copied().map(Some).collect())
}

fn times(ms: impl Iterator<Item = i64>) -> ArrayRef {
    Arc::new(TimestampMillisecondArray::from_iter_values(ms).with_timezone("UTC"))
}

fn bigints(values: impl Iterator<Item = Option<i64>>) -> ArrayRef {
    Arc::new(values.collect::<Int64Array>())
}

fn texts(values: impl Iterator<Item = impl AsRef<str>>) -> ArrayRef {
    Arc::new(StringViewArray::from_iter_values(values))
}
