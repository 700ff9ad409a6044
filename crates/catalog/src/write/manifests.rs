//! Writes the manifests of a write's files, a few at a time.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_iceberg::DELETED_PATH;
use holdfast_plan::write::{DeleteForm, WrittenColumn, WrittenFile};
use holdfast_tables::error::{Result, internal};
use holdfast_tables::file::EntryId;
use iceberg::spec::{
    DataContentType, FormatVersion, ManifestContentType, ManifestFile, ManifestStatus, PartitionSpec, SchemaRef,
};
use itertools::Itertools;
use serde_json::{Value, json};

use super::partitions::PartitionColumn;
use super::{Files, TableWrite};
use crate::iceberg::TableMetadata;
use crate::iceberg::avro::writer::{Encoder, Writer, list, optional, record, required};
use crate::off_thread::off_thread;

/// A manifest ends with whichever comes first: so many files, or descriptions of so many bytes.
pub const FILES_IN_A_MANIFEST: usize = 2000;
pub const BYTES_IN_A_MANIFEST: usize = 4 << 20;
const MANIFESTS_AT_ONCE: usize = 4;
/// Version 1 demands it, and nothing reads it.
const BLOCK_SIZE: i64 = 64 << 20;

pub fn folder(table: &TableMetadata) -> String {
    let folder = table.property("write.metadata.path").map(|it| it.trim_end_matches('/'));
    folder.map_or(format!("{}/metadata", table.location()), str::to_owned)
}

/// Two tries never share a name, so no file is ever overwritten.
pub fn path(table: &TableMetadata, stem: &str) -> String {
    format!("{}/{stem}-{:032x}.avro", folder(table), rand::random::<u128>())
}

/// Neighbouring partitions share a manifest, so that a scan can rule most manifests out. They have no sequence numbers yet.
pub async fn write(
    storage: Files<'_>,
    table: &TableMetadata,
    spec: &PartitionSpec,
    snapshot_id: i64,
    write: &TableWrite,
    files: &Arc<[WrittenFile]>,
) -> Result<Vec<ManifestFile>> {
    let schema = table.current_schema().clone();
    let format = Format {
        version: table.format_version(),
        partition: PartitionColumn::all(spec, &write.spec, &schema)?,
        schema,
        spec: spec.clone(),
        snapshot_id,
        folder: write.folder.clone(),
        data_files: None,
        sequence_number: write.base.inherited_sequence_number(),
    };
    write_as(format, storage, table, files).await
}

/// Lists either the data files or the delete files among `files`, as `format` says.
pub async fn write_as(
    format: Format,
    storage: Files<'_>,
    table: &TableMetadata,
    files: &Arc<[WrittenFile]>,
) -> Result<Vec<ManifestFile>> {
    let format = Arc::new(format);
    let writes = divide(files, format.data_files.is_some()).into_iter().map(|chosen| {
        let (format, files, path) = (format.clone(), files.clone(), path(table, "manifest"));
        async move {
            let encode = move || format.manifest(path, &Vec::from_iter(chosen.into_iter().map(|it| &files[it])));
            let (manifest, bytes) = off_thread(encode).await?;
            storage.put_new(&manifest.manifest_path, bytes).await.map(|()| manifest)
        }
    });
    stream::iter(writes.collect_vec()).buffered(MANIFESTS_AT_ONCE).try_collect().await
}

/// The positions of each manifest's files.
fn divide(files: &[WrittenFile], of_deletes: bool) -> Vec<Vec<usize>> {
    let order = |position: &usize| Vec::from_iter(files[*position].partition.iter().map(in_rough_order));
    let (mut manifests, mut bytes) = (Vec::<Vec<usize>>::new(), 0);
    for position in files.iter().positions(|file| file.deletes.is_some() == of_deletes).sorted_by_cached_key(order) {
        match manifests.last_mut() {
            Some(last) if last.len() < FILES_IN_A_MANIFEST && bytes < BYTES_IN_A_MANIFEST => last.push(position),
            _ => {
                manifests.push(vec![position]);
                bytes = 0;
            }
        }
        bytes += files[position].memory_bytes();
    }
    manifests
}

/// Numbers are little-endian. A text of their length is put out of order, which costs only pruning.
fn in_rough_order(value: &Option<Bytes>) -> Vec<u8> {
    const DECIDING_BYTES: usize = 64;
    match value.as_deref().unwrap_or_default() {
        number @ ([_, _, _, _] | [_, _, _, _, _, _, _, _]) => number.iter().rev().copied().collect(),
        other => other.iter().take(DECIDING_BYTES).copied().collect(),
    }
}

/// What the manifests of one write have in common.
pub struct Format {
    pub version: FormatVersion,
    pub schema: SchemaRef,
    pub spec: PartitionSpec,
    pub partition: Vec<PartitionColumn>,
    pub snapshot_id: i64,
    pub folder: String,
    /// For manifests of delete files: the paths of the data files that they delete from.
    pub data_files: Option<HashMap<EntryId, String>>,
    /// The files' sequence number, if it is not that of their commit.
    pub sequence_number: Option<i64>,
}

impl Format {
    fn content(&self) -> ManifestContentType {
        if self.data_files.is_some() { ManifestContentType::Deletes } else { ManifestContentType::Data }
    }

    fn manifest(&self, path: String, files: &[&WrittenFile]) -> Result<(ManifestFile, Bytes)> {
        let mut properties = vec![
            ("format-version", (self.version as u8).to_string()),
            ("schema", holdfast_iceberg::schema_json(&self.schema).to_string()),
            ("schema-id", self.schema.schema_id().to_string()),
            ("partition-spec", json!(self.spec.fields()).to_string()),
            ("partition-spec-id", self.spec.spec_id().to_string()),
        ];
        properties.extend((self.version > FormatVersion::V1).then(|| ("content", self.content().to_string())));
        let mut writer = Writer::new(&self.avro_schema()?, properties);
        files.iter().try_for_each(|file| self.entry(file, writer.record()))?;
        let bytes = writer.finish();
        let manifest = ManifestFile {
            manifest_path: path,
            manifest_length: bytes.len() as i64,
            partition_spec_id: self.spec.spec_id(),
            content: self.content(),
            sequence_number: 0,
            min_sequence_number: self.sequence_number.unwrap_or(i64::MAX),
            added_snapshot_id: self.snapshot_id,
            added_files_count: Some(files.len() as u32),
            existing_files_count: Some(0),
            deleted_files_count: Some(0),
            added_rows_count: Some(files.iter().map(|file| file.rows).sum()),
            existing_rows_count: Some(0),
            deleted_rows_count: Some(0),
            partitions: PartitionColumn::summaries(&self.partition, files)?,
            key_metadata: None,
            first_row_id: None,
        };
        Ok((manifest, bytes))
    }

    fn avro_schema(&self) -> Result<Value> {
        let by_column = |id, name, key_id: i32, value: &str| {
            let pair = [required(key_id, "key", "int"), required(key_id + 1, "value", value)];
            let pair = record(&format!("k{key_id}_v{}", key_id + 1), pair);
            optional(id, name, json!({"type": "array", "logicalType": "map", "items": pair}))
        };
        let partition: Vec<_> = self.partition.iter().map(PartitionColumn::avro_field).try_collect()?;
        let in_version = |(versions, field): (std::ops::RangeInclusive<u8>, Value)| {
            versions.contains(&(self.version as u8)).then_some(field)
        };
        let file = [
            (2..=3, required(134, "content", "int")),
            (1..=3, required(100, "file_path", "string")),
            (1..=3, required(101, "file_format", "string")),
            (1..=3, required(102, "partition", record("r102", partition))),
            (1..=3, required(103, "record_count", "long")),
            (1..=3, required(104, "file_size_in_bytes", "long")),
            (1..=1, required(105, "block_size_in_bytes", "long")),
            (1..=3, by_column(108, "column_sizes", 117, "long")),
            (1..=3, by_column(109, "value_counts", 119, "long")),
            (1..=3, by_column(110, "null_value_counts", 121, "long")),
            (1..=3, by_column(137, "nan_value_counts", 138, "long")),
            (1..=3, by_column(125, "lower_bounds", 126, "bytes")),
            (1..=3, by_column(128, "upper_bounds", 129, "bytes")),
            (1..=3, optional(131, "key_metadata", "bytes")),
            (1..=3, optional(132, "split_offsets", list(133, "long"))),
            (1..=3, optional(140, "sort_order_id", "int")),
            (2..=3, optional(135, "equality_ids", list(136, "int"))),
            (3..=3, optional(142, "first_row_id", "long")),
            (2..=3, optional(143, "referenced_data_file", "string")),
            (3..=3, optional(144, "content_offset", "long")),
            (3..=3, optional(145, "content_size_in_bytes", "long")),
        ];
        let entry = [
            (1..=3, required(0, "status", "int")),
            (1..=1, required(1, "snapshot_id", "long")),
            (2..=3, optional(1, "snapshot_id", "long")),
            (2..=3, optional(3, "sequence_number", "long")),
            (2..=3, optional(4, "file_sequence_number", "long")),
            (1..=3, required(2, "data_file", record("r2", file.into_iter().filter_map(in_version)))),
        ];
        Ok(record("manifest_entry", entry.into_iter().filter_map(in_version)))
    }

    /// Row ids, and sequence numbers that are not given, are left for it to inherit from the list.
    fn entry(&self, file: &WrittenFile, out: &mut Encoder) -> Result<()> {
        let is_v1 = self.version == FormatVersion::V1;
        let deletes = file.deletes.as_deref().zip(self.data_files.as_ref());
        let data_file = deletes.map(|(deletes, paths)| &paths[&deletes.data_file]);
        let vector =
            deletes.and_then(|(it, _)| if let DeleteForm::Vector(bytes) = &it.form { Some(bytes) } else { None });
        out.long(ManifestStatus::Added as i64);
        if is_v1 {
            out.long(self.snapshot_id);
        } else {
            out.option(Some(self.snapshot_id), Encoder::long);
            out.option(self.sequence_number, Encoder::long);
            out.null();
            out.long(if deletes.is_some() { DataContentType::PositionDeletes } else { DataContentType::Data } as i64);
        }
        out.bytes(format!("{}/{}", self.folder, file.name));
        out.bytes(if vector.is_some() { "PUFFIN" } else { "PARQUET" });
        self.partition.iter().try_for_each(|column| column.encode(file, out))?;
        out.long(file.rows as i64);
        out.long(file.bytes as i64);
        if is_v1 {
            out.long(BLOCK_SIZE);
        }
        let mut columns = file.columns.decode().map_err(internal)?;
        let count = |out: &mut Encoder, count: u64| out.long(count as i64);
        by_column(out, &columns, |column| Some(column.bytes), count);
        by_column(out, &columns, |column| column.nulls.map(|_| file.rows), count);
        by_column(out, &columns, |column| column.nulls, count);
        by_column(out, &columns, |column| column.nans, count);
        // Readers that do not know `referenced_data_file` tell by these bounds that there is only one.
        columns.extend(data_file.filter(|_| vector.is_none()).map(|path| WrittenColumn {
            id: DELETED_PATH,
            bounds: Some([path.clone().into(), path.clone().into()]),
            ..WrittenColumn::default()
        }));
        by_column(out, &columns, |column| Some(&column.bounds.as_ref()?[0]), Encoder::bytes);
        by_column(out, &columns, |column| Some(&column.bounds.as_ref()?[1]), Encoder::bytes);
        out.null();
        out.option(deletes.is_none().then_some(&file.row_group_offsets), |out, offsets| {
            out.array(offsets.iter().copied(), Encoder::long)
        });
        // The fields from `sort_order_id` to `first_row_id`, of which each version has added one.
        (0..self.version as u8).for_each(|_| out.null());
        if !is_v1 {
            out.option(data_file, Encoder::bytes);
        }
        if self.version > FormatVersion::V2 {
            out.option(vector.map(|bytes| bytes.start), count);
            out.option(vector.map(|bytes| bytes.end - bytes.start), count);
        }
        Ok(())
    }
}

fn by_column<'a, T>(
    out: &mut Encoder,
    columns: &'a [WrittenColumn],
    value: impl Fn(&'a WrittenColumn) -> Option<T>,
    write: impl Fn(&mut Encoder, T),
) {
    let known = columns.iter().filter_map(|column| Some((column.id, value(column)?)));
    out.option(Some(known), |out, known| {
        out.array(known, |out, (id, value)| {
            out.long(id.into());
            write(out, value);
        });
    });
}
