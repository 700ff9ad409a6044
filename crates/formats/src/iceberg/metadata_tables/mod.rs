//! `"t$snapshots"`, `"t$files"` and their like, with the names and types that Trino gives their columns.

mod manifests;
mod partitions;

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Int32Array, ListArray, MapBuilder, RecordBatch, StringBuilder};
use arrow::datatypes::{Int32Type, Int64Type};
use futures::TryStreamExt;
use holdfast_connector::MetadataTable;
use holdfast_iceberg::Metadata;
use holdfast_tables::error::{Result, internal, unsupported};
use itertools::Itertools;
use tokio::sync::Semaphore;

use super::snapshot::{CONCURRENT_PARSERS, IcebergSnapshot};
use super::{Snapshot, TableMetadata, history};
use crate::rows::{self, bigints, integers, texts, times};

/// The rows become a part of the query's plan.
const MOST_FILES: usize = 200_000;
const OPERATION: &str = "operation";

pub async fn rows(snapshot: &IcebergSnapshot, kind: MetadataTable) -> Result<RecordBatch> {
    let table = snapshot.metadata();
    let columns = match kind {
        MetadataTable::Snapshots => snapshots(&table.iceberg)?,
        MetadataTable::MetadataLogEntries => log_entries(table),
        MetadataTable::Files => files(snapshot).await?,
        MetadataTable::History => ancestry(&table.iceberg),
        MetadataTable::Manifests => manifests::columns(table)?,
        MetadataTable::Partitions => partitions::columns(snapshot).await?,
        MetadataTable::Properties => properties(&table.iceberg),
        MetadataTable::Refs => references(&table.iceberg),
        MetadataTable::Unsupported(name) => return Err(unsupported(format!("the table ${name} is not supported"))),
    };
    rows::batch(columns)
}

type Columns = rows::Columns<'static>;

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
        ("manifest_list", Arc::new(arrow::array::StringViewArray::from_iter(all.iter().map(|it| it.list_file())))),
        ("summary", Arc::new(summaries.finish())),
    ])
}

/// A snapshot that was rolled back, or that is on another branch, is no ancestor of the current one.
fn ancestry(table: &TableMetadata) -> Columns {
    let line = std::iter::successors(table.current_snapshot(), |it| table.snapshot_by_id(it.parent_snapshot_id?));
    let ancestors: HashSet<i64> = line.take(table.snapshots().len()).map(|it| it.snapshot_id).collect();
    let all = table.snapshots().sorted_by_key(|it| (it.timestamp_ms, it.sequence_number)).collect_vec();
    let are_ancestors = all.iter().map(|it| Some(ancestors.contains(&it.snapshot_id)));
    vec![
        ("made_current_at", times(all.iter().map(|it| it.timestamp_ms))),
        ("snapshot_id", bigints(all.iter().map(|it| Some(it.snapshot_id)))),
        ("parent_id", bigints(all.iter().map(|it| it.parent_snapshot_id))),
        ("is_current_ancestor", Arc::new(are_ancestors.collect::<BooleanArray>())),
    ]
}

fn references(table: &TableMetadata) -> Columns {
    let all = table.all_references();
    let numbers = |name: &'static str| all.values().map(move |it| it.setting(name)?.as_i64());
    let kinds = all.values().map(|it| it.setting("type").and_then(|kind| kind.as_str()).unwrap_or("branch"));
    vec![
        ("name", texts(all.keys())),
        ("type", texts(kinds.map(str::to_uppercase))),
        ("snapshot_id", bigints(all.values().map(|it| Some(it.snapshot_id)))),
        ("max_reference_age_in_ms", bigints(numbers("max-ref-age-ms"))),
        ("min_snapshots_to_keep", integers(numbers("min-snapshots-to-keep").map(|it| it?.try_into().ok()))),
        ("max_snapshot_age_in_ms", bigints(numbers("max-snapshot-age-ms"))),
    ]
}

/// Trino lists some facts of the table before its stored properties.
fn properties(table: &TableMetadata) -> Columns {
    let facts = [
        ("format", format!("iceberg/{}", table.property("write.format.default").unwrap_or("parquet"))),
        ("provider", "iceberg".to_owned()),
        ("current-snapshot-id", table.current_snapshot_id().map_or("none".to_owned(), |id| id.to_string())),
        ("location", table.location().to_owned()),
        ("format-version", (table.format_version() as u8).to_string()),
    ];
    let all =
        facts.map(|(key, value)| (key.to_owned(), value)).into_iter().chain(table.properties().into_iter().sorted());
    let (keys, values): (Vec<_>, Vec<_>) = all.unique_by(|(key, _)| key.clone()).unzip();
    vec![("key", texts(keys.iter())), ("value", texts(values.iter()))]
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
    columns.extend(
        partitions::values(table, all.iter().map(|(spec, entry)| (*spec, &entry.partition)))?
            .map(|values| ("partition", values)),
    );
    columns.extend([
        ("record_count", bigints(entries().map(|it| Some(it.rows as i64)))),
        ("file_size_in_bytes", bigints(entries().map(|it| Some(it.size as i64)))),
        ("split_offsets", Arc::new(offsets) as ArrayRef),
        ("equality_ids", Arc::new(equality_ids)),
    ]);
    Ok(columns)
}

fn listed<T: Copy>(values: &[T]) -> Option<Vec<Option<T>>> {
    (!values.is_empty()).then(|| values.iter().copied().map(Some).collect())
}
