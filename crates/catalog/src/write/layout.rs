//! What the rows of a write must look like, and how their files are made.

use std::sync::Arc;

use holdfast_connector::{Layout, StoredColumn};
use holdfast_functions::partition::Transform;
use holdfast_plan::template::EncodedSchema;
use holdfast_plan::write::{Compression, SortKey, WriteSpec};
use holdfast_tables::error::{Result, internal, unsupported};
use iceberg::spec;
use itertools::Itertools;

use super::metrics;
use super::partitions::avro_name;
use crate::iceberg::TableMetadata;
use crate::iceberg::sql_types::{to_file_field, to_sql};

pub(super) const COMPRESSION: &str = "write.parquet.compression-codec";
/// Each with Iceberg's default.
pub(super) const FILE_BYTES: (&str, u64) = ("write.target-file-size-bytes", 512 << 20);
const ROW_GROUP_BYTES: (&str, u64) = ("write.parquet.row-group-size-bytes", 128 << 20);
const UUID: spec::Type = spec::Type::Primitive(spec::PrimitiveType::Uuid);

/// The rows that a write adds to its table.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Rows {
    None,
    New,
    /// New ones, and new versions of those that it has.
    Changed,
    /// Rows that it has in other files.
    Copied,
}

pub(super) fn compression(codec: &str) -> Option<Compression> {
    match codec.to_lowercase().as_str() {
        "zstd" => Some(Compression::Zstd),
        "snappy" => Some(Compression::Snappy),
        "gzip" => Some(Compression::Gzip),
        "uncompressed" => Some(Compression::None),
        _ => None,
    }
}

pub(super) fn of(table: &TableMetadata, rows: Rows, token: &str, grant: Option<Arc<str>>) -> Result<Layout> {
    let (fields, partition_fields) = match rows {
        Rows::None => Default::default(),
        _ => (table.current_schema().as_struct().fields(), table.default_partition_spec().fields()),
    };
    // A changed row inherits the sequence number of its commit, and a copied one keeps its own.
    let lineage_columns = match rows {
        Rows::Changed if table.next_row_id().is_some() => 1,
        Rows::Copied if table.next_row_id().is_some() => 2,
        _ => 0,
    };
    let (properties, has_row_ids) = (table.properties(), lineage_columns > 0);
    if properties.contains_key("encryption.key-id") {
        return Err(unsupported("writing to an encrypted table is not supported"));
    }
    let column = |field: &spec::NestedFieldRef| {
        let (name, has_default) = (field.name.to_lowercase(), field.write_default.is_some());
        to_sql(&field.field_type).map(|ty| StoredColumn { name, ty, has_default })
    };
    let partition = |field: &spec::PartitionField| {
        let refused = || unsupported(format!("writing the partition field {} is not supported", field.name));
        match (fields.iter().position(|column| column.id == field.source_id), transform(field.transform)) {
            (_, Some(Transform::Void)) => Ok((0, Transform::Void)),
            // A manifest list must have its bounds, and Iceberg's libraries disagree about the order of UUIDs.
            (Some(position), Some(Transform::Identity)) if *fields[position].field_type == UUID => Err(refused()),
            (position, transform) => position.zip(transform).ok_or_else(refused),
        }
    };
    let names = partition_fields.iter().map(|field| avro_name(&field.name));
    if let Some(name) = names.duplicates().next() {
        return Err(unsupported(format!("two partition fields would both be called {name} in a manifest")));
    }
    let size = |(name, default): (&str, u64)| properties.get(name).and_then(|it| it.parse().ok()).unwrap_or(default);
    let data = properties.get("write.data.path").cloned().unwrap_or_else(|| format!("{}/data", table.location()));
    // Readers find these by their ids, and some refuse a file that has one name twice.
    let with_free_name = |mut field: spec::NestedField| {
        while fields.iter().any(|column| column.name.eq_ignore_ascii_case(&field.name)) {
            field.name.push('_');
        }
        Arc::new(field)
    };
    let lineage = &lineage_fields().map(with_free_name)[..lineage_columns];
    let stored: Vec<_> = fields.iter().chain(lineage).map(|field| to_file_field(field)).try_collect()?;
    let partitioning: Vec<_> = partition_fields.iter().map(partition).try_collect()?;
    let spec = WriteSpec {
        folder: format!("{}/{token}", data.trim_end_matches('/')),
        landmark: None,
        grant,
        schema: EncodedSchema::encode(&arrow::datatypes::Schema::new(stored)).map_err(internal)?,
        partition_fields: partitioning.len(),
        sorting: table.default_sort_order().fields.iter().map_while(|key| sort_key(key, fields)).collect(),
        compression: properties.get(COMPRESSION).and_then(|codec| compression(codec)).unwrap_or(Compression::Zstd),
        file_bytes: size(FILE_BYTES),
        row_group_bytes: size(ROW_GROUP_BYTES),
        metrics: metrics::of(table),
        target: None,
        takes_only_parquet_names: false,
        splits_in_partitions: Vec::new(),
        unload: None,
    };
    Ok(Layout { columns: fields.iter().map(column).try_collect()?, partitioning, has_row_ids, spec })
}

/// `None` for a key that is not a column's own value, as other engines may declare. Rows are sorted by those before it.
fn sort_key(key: &spec::SortField, columns: &[spec::NestedFieldRef]) -> Option<SortKey> {
    let column = columns.iter().position(|it| it.id == key.source_id && key.transform == spec::Transform::Identity)?;
    let descending = key.direction == spec::SortDirection::Descending;
    Some(SortKey { column, descending, nulls_first: key.null_order == spec::NullOrder::First })
}

/// The columns in which a data file keeps the id of a row that was first written to another, and its last update.
pub(super) fn lineage_fields() -> [spec::NestedField; 2] {
    let fields = [(2_147_483_540, "_row_id"), (2_147_483_539, "_last_updated_sequence_number")];
    fields.map(|(id, name)| spec::NestedField::optional(id, name, spec::PrimitiveType::Long.into()))
}

fn transform(transform: spec::Transform) -> Option<Transform> {
    Some(match transform {
        spec::Transform::Identity => Transform::Identity,
        spec::Transform::Year => Transform::Year,
        spec::Transform::Month => Transform::Month,
        spec::Transform::Day => Transform::Day,
        spec::Transform::Hour => Transform::Hour,
        spec::Transform::Bucket(count) => Transform::Bucket(count),
        spec::Transform::Truncate(width) => Transform::Truncate(width),
        spec::Transform::Void => Transform::Void,
        spec::Transform::Unknown => return None,
    })
}
