//! Encodes the list of a snapshot's manifests.

use bytes::Bytes;
use holdfast_protocol::QueryError;
use holdfast_tables::error::{Result, internal, unsupported};
use iceberg::spec::{FieldSummary, FormatVersion, ManifestContentType, ManifestFile};
use serde_json::Value;

use crate::iceberg::avro::writer::{Encoder, Writer, list, optional, record, required};
use crate::iceberg::{ManifestList, Snapshot};

/// Gives row ids to the manifests that have none, from `first` on. Returns how many it gave.
pub fn number_rows(manifests: &mut [ManifestFile], first: u64) -> u64 {
    let mut given = 0;
    for manifest in manifests.iter_mut().filter(|it| it.content == ManifestContentType::Data) {
        if manifest.first_row_id.is_none() {
            manifest.first_row_id = Some(first + given);
            given += manifest.added_rows_count.unwrap_or(0) + manifest.existing_rows_count.unwrap_or(0);
        }
    }
    given
}

/// Each manifest must have all its counts.
pub fn encode(version: FormatVersion, snapshot: &Snapshot, manifests: &[ManifestFile]) -> Result<Bytes> {
    let mut properties = vec![
        ("format-version", (version as u8).to_string()),
        ("snapshot-id", snapshot.snapshot_id.to_string()),
        ("parent-snapshot-id", Value::from(snapshot.parent_snapshot_id).to_string()),
    ];
    properties.extend(snapshot.sequence_number.map(|number| ("sequence-number", number.to_string())));
    properties.extend(snapshot.first_row_id.map(|id| ("first-row-id", id.to_string())));
    let mut writer = Writer::new(&schema(version), properties);
    for manifest in manifests {
        let out = writer.record();
        out.bytes(&manifest.manifest_path);
        out.long(manifest.manifest_length);
        out.long(manifest.partition_spec_id.into());
        if version > FormatVersion::V1 {
            out.long(manifest.content as i64);
            out.long(manifest.sequence_number);
            out.long(manifest.min_sequence_number);
        }
        out.long(manifest.added_snapshot_id);
        let files = [manifest.added_files_count, manifest.existing_files_count, manifest.deleted_files_count];
        let rows = [manifest.added_rows_count, manifest.existing_rows_count, manifest.deleted_rows_count];
        for count in files.map(|count| count.map(u64::from)).into_iter().chain(rows) {
            let count = count.ok_or_else(|| internal("a manifest has not been counted"))? as i64;
            if version > FormatVersion::V1 { out.long(count) } else { out.option(Some(count), Encoder::long) }
        }
        out.option(manifest.partitions.as_ref(), |out, summaries| out.array(summaries, summary));
        out.option(manifest.key_metadata.as_ref(), Encoder::bytes);
        if version > FormatVersion::V2 {
            out.option(manifest.first_row_id.map(|id| id as i64), Encoder::long);
        }
    }
    // A commit must not leave a table that is too large for us to read.
    let file = writer.finish();
    let refused = |error: QueryError| unsupported(format!("the table needs fewer manifests ({})", error.message));
    ManifestList::parse(&file, snapshot, "its next list").map(|_| file).map_err(refused)
}

fn summary(out: &mut Encoder, summary: &FieldSummary) {
    out.boolean(summary.contains_null);
    out.option(summary.contains_nan, Encoder::boolean);
    out.option(summary.lower_bound.as_ref(), Encoder::bytes);
    out.option(summary.upper_bound.as_ref(), Encoder::bytes);
}

fn schema(version: FormatVersion) -> Value {
    let count: fn(i32, &str, &'static str) -> Value = if version > FormatVersion::V1 { required } else { optional };
    let summary = [
        required(509, "contains_null", "boolean"),
        optional(518, "contains_nan", "boolean"),
        optional(510, "lower_bound", "bytes"),
        optional(511, "upper_bound", "bytes"),
    ];
    let since = [
        (1, required(500, "manifest_path", "string")),
        (1, required(501, "manifest_length", "long")),
        (1, required(502, "partition_spec_id", "int")),
        (2, required(517, "content", "int")),
        (2, required(515, "sequence_number", "long")),
        (2, required(516, "min_sequence_number", "long")),
        (1, required(503, "added_snapshot_id", "long")),
        (1, count(504, "added_files_count", "int")),
        (1, count(505, "existing_files_count", "int")),
        (1, count(506, "deleted_files_count", "int")),
        (1, count(512, "added_rows_count", "long")),
        (1, count(513, "existing_rows_count", "long")),
        (1, count(514, "deleted_rows_count", "long")),
        (1, optional(507, "partitions", list(508, record("r508", summary)))),
        (1, optional(519, "key_metadata", "bytes")),
        (3, optional(520, "first_row_id", "long")),
    ];
    record("manifest_file", since.into_iter().filter(|(since, _)| *since <= version as u8).map(|(_, field)| field))
}
