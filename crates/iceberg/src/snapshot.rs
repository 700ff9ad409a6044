//! One snapshot of a table, as far as its metadata file and its manifest list describe it.

use std::sync::Arc;

use arrow::array::UInt64Array;
use holdfast_tables::error::{Result, corrupt};
use holdfast_tables::prune::Bounds;
use holdfast_tables::schema::TableColumn;
use iceberg::spec::{ManifestFile, PartitionSpec, SchemaRef};

use crate::types::{self, Names, Refusal};
use crate::{Locator, TableMetadata, partitions};

/// What is known without reading a manifest.
#[derive(Debug)]
pub struct Metadata {
    /// The URL of the file that `iceberg` is from.
    pub file: String,
    pub iceberg: Arc<TableMetadata>,
    pub schema: SchemaRef,
    pub locator: Locator,
    pub columns: Vec<TableColumn>,
    pub refusals: Vec<Refusal>,
    pub listed: Vec<ManifestFile>,
    /// For each manifest.
    pub rows: UInt64Array,
    /// For each column, over the manifests, from their partitions.
    pub bounds: Vec<Bounds>,
}

impl Metadata {
    pub fn new(
        file: String,
        iceberg: Arc<TableMetadata>,
        schema: SchemaRef,
        locator: Locator,
        listed: Vec<ManifestFile>,
    ) -> Result<Self> {
        let (names, fields) = (Names::of(&iceberg)?, schema.as_struct().fields().to_vec());
        let (columns, refusals) = fields.iter().map(|field| types::column(field, &names)).unzip();
        let rows =
            listed.iter().map(|manifest| Some(manifest.added_rows_count? + manifest.existing_rows_count?)).collect();
        let mut table = Self { file, iceberg, schema, locator, columns, refusals, listed, rows, bounds: Vec::new() };
        for (column, field) in table.columns.iter().zip(fields) {
            let range = |manifest: &ManifestFile| {
                let summaries = manifest.partitions.as_deref().unwrap_or_default();
                Ok(partitions::range_of_manifest(table.spec(manifest)?, summaries, column, &field.field_type))
            };
            let ranges = table.listed.iter().map(range).collect::<Result<_>>()?;
            table.bounds.push(Bounds::from_scalars(column.field.data_type(), ranges));
        }
        Ok(table)
    }

    pub fn spec(&self, manifest: &ManifestFile) -> Result<&PartitionSpec> {
        let spec = self.iceberg.partition_spec_by_id(manifest.partition_spec_id);
        spec.ok_or_else(|| corrupt(&manifest.manifest_path, "its partition spec is not in the table"))
    }
}
