//! Writes manifests and their lists. The `iceberg` crate encodes them, into memory, and our own client stores them.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_plan::write::{WrittenColumn, WrittenFile};
use holdfast_tables::error::{Result, internal};
use iceberg::io::FileIO;
use iceberg::spec::{
    DataContentType, DataFile, DataFileBuilder, DataFileFormat, Datum, FormatVersion, Literal, ManifestFile,
    ManifestListWriter, ManifestWriterBuilder, PartitionSpec, Schema, SchemaRef, StructType, TableMetadata, Type,
    UNASSIGNED_SEQUENCE_NUMBER,
};
use itertools::Itertools;

use super::Files;

/// With a few dozen columns, that is a manifest of a few megabytes.
const FILES_IN_A_MANIFEST: usize = 2000;
const MANIFESTS_AT_ONCE: usize = 4;
const IN_MEMORY: &str = "memory:/file";

#[derive(Clone, Copy)]
pub struct ListHeader {
    pub format_version: FormatVersion,
    pub snapshot_id: i64,
    pub parent: Option<i64>,
    pub sequence_number: i64,
    pub first_row_id: u64,
}

/// Two tries never share a name, so no file is ever overwritten.
pub fn path(table: &TableMetadata, stem: &str) -> Result<String> {
    Ok(format!("{}/{stem}-{:032x}.avro", table.metadata_location().map_err(internal)?, rand::random::<u128>()))
}

/// Neighbouring partitions share a manifest, so that a scan can rule most manifests out.
pub async fn write(
    storage: Files<'_>,
    table: &TableMetadata,
    spec: &PartitionSpec,
    snapshot_id: i64,
    folder: &str,
    files: &[WrittenFile],
) -> Result<Vec<ManifestFile>> {
    let (schema, version) = (table.current_schema(), table.format_version());
    let partition = spec.partition_type(schema).map_err(internal)?;
    let mut files = files.iter().collect_vec();
    files.sort_by_cached_key(|file| Vec::from_iter(file.partition.iter().map(in_rough_order)));
    let writes = files.chunks(FILES_IN_A_MANIFEST).map(|files| {
        let (schema, spec, partition) = (schema.clone(), spec.clone(), &partition);
        async move {
            let describe = |file: &&WrittenFile| data_file(file, folder, &schema, spec.spec_id(), partition);
            let files = files.iter().map(describe).try_collect()?;
            let (manifest, bytes) = off_thread(encode(version, snapshot_id, schema, spec, files)).await?;
            let manifest_path = path(table, "manifest")?;
            storage.put(&manifest_path, bytes).await?;
            Ok(ManifestFile { manifest_path, ..manifest })
        }
    });
    stream::iter(writes.collect_vec()).buffered(MANIFESTS_AT_ONCE).try_collect().await
}

/// Numbers are little-endian. A text of their length is put out of order, which costs only pruning.
fn in_rough_order(value: &Option<Bytes>) -> Vec<u8> {
    match value.as_deref().unwrap_or_default() {
        number @ ([_, _, _, _] | [_, _, _, _, _, _, _, _]) => number.iter().rev().copied().collect(),
        other => other.to_vec(),
    }
}

async fn encode(
    version: FormatVersion,
    snapshot_id: i64,
    schema: SchemaRef,
    spec: PartitionSpec,
    files: Vec<DataFile>,
) -> iceberg::Result<(ManifestFile, Bytes)> {
    let memory = FileIO::new_with_memory();
    let builder = ManifestWriterBuilder::new(memory.new_output(IN_MEMORY)?, Some(snapshot_id), schema, spec);
    let mut writer = match version {
        FormatVersion::V1 => builder.build_v1(),
        FormatVersion::V2 => builder.build_v2_data(),
        FormatVersion::V3 => builder.build_v3_data(),
    };
    files.into_iter().try_for_each(|file| writer.add_file(file, UNASSIGNED_SEQUENCE_NUMBER))?;
    Ok((writer.write_manifest_file().await?, memory.new_input(IN_MEMORY)?.read().await?))
}

/// Returns the table's next row id, if its format has such.
pub async fn write_list(
    storage: Files<'_>,
    file: &str,
    header: ListHeader,
    manifests: Vec<ManifestFile>,
) -> Result<Option<u64>> {
    let (bytes, next_row_id) = off_thread(async move {
        let ListHeader { format_version, snapshot_id: id, parent, sequence_number, first_row_id } = header;
        let memory = FileIO::new_with_memory();
        let output = memory.new_output(IN_MEMORY)?.writer().await?;
        let mut writer = match format_version {
            FormatVersion::V1 => ManifestListWriter::v1(output, id, parent),
            FormatVersion::V2 => ManifestListWriter::v2(output, id, parent, sequence_number),
            FormatVersion::V3 => ManifestListWriter::v3(output, id, parent, sequence_number, Some(first_row_id)),
        };
        writer.add_manifests(manifests.into_iter())?;
        let next_row_id = writer.next_row_id();
        writer.close().await?;
        Ok((memory.new_input(IN_MEMORY)?.read().await?, next_row_id))
    })
    .await?;
    storage.put(file, bytes).await.map(|()| next_row_id)
}

/// The work never waits, and takes as long as the table is large.
async fn off_thread<T: Send + 'static>(work: impl Future<Output = iceberg::Result<T>> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(|| futures::executor::block_on(work)).await.map_err(internal)?.map_err(internal)
}

fn data_file(
    file: &WrittenFile,
    folder: &str,
    schema: &Schema,
    spec_id: i32,
    partition: &StructType,
) -> Result<DataFile> {
    let value = |bytes: &Bytes, ty: &Type| {
        let ty = ty.as_primitive_type().ok_or_else(|| internal("a nested type has no single value"))?;
        Datum::try_from_bytes(bytes, ty.clone()).map_err(internal)
    };
    let values = file.partition.iter().zip(partition.fields()).map(|(bytes, field)| {
        bytes.as_ref().map(|bytes| value(bytes, &field.field_type).map(Literal::from)).transpose()
    });
    let counts = |of: &dyn Fn(&WrittenColumn) -> Option<u64>| {
        file.columns.iter().filter_map(|column| Some((column.id, of(column)?))).collect()
    };
    let bounds = |side: usize| {
        let known = file.columns.iter().filter_map(|it| Some((schema.field_by_id(it.id)?, &it.bounds.as_ref()?[side])));
        known.map(|(field, bytes)| Ok((field.id, value(bytes, &field.field_type)?))).collect::<Result<_>>()
    };
    DataFileBuilder::default()
        .content(DataContentType::Data)
        .file_path(format!("{folder}/{}", file.name))
        .file_format(DataFileFormat::Parquet)
        .partition_spec_id(spec_id)
        .partition(values.collect::<Result<_>>()?)
        .record_count(file.rows)
        .file_size_in_bytes(file.bytes)
        .column_sizes(counts(&|column| Some(column.bytes)))
        .value_counts(counts(&|column| column.nulls.map(|_| file.rows)))
        .null_value_counts(counts(&|column| column.nulls))
        .nan_value_counts(counts(&|column| column.nans))
        .lower_bounds(bounds(0)?)
        .upper_bounds(bounds(1)?)
        .split_offsets(Some(file.row_group_offsets.clone()))
        .build()
        .map_err(internal)
}
