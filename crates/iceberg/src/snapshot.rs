//! One snapshot of a table, as far as its metadata file and its manifest list describe it.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};

use arrow::array::UInt64Array;
use holdfast_tables::error::{Result, corrupt, unsupported};
use holdfast_tables::prune::{Bounds, Pruner};
use holdfast_tables::schema::TableColumn;
use iceberg::spec::{ManifestContentType, ManifestFile, PartitionSpec, SchemaRef};

use crate::types::{self, Names, Refusal};
use crate::{Locator, TableMetadata, partitions};

/// A guess at the size of an entry, for a manifest list of version 1 that has no counts.
const ENTRY_BYTES: i64 = 64;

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
    /// The part of the metadata file that workers are sent, once a scan has needed it.
    pub(crate) sent_json: OnceLock<Result<String>>,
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
        let mut table = Self {
            file,
            iceberg,
            schema,
            locator,
            columns,
            refusals,
            listed,
            rows,
            bounds: Vec::new(),
            sent_json: OnceLock::new(),
        };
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

    /// The positions of the manifests of data, and of those of deletes, that `pruner` cannot rule out. Its schema has the
    /// table's columns at the positions in `read`.
    pub fn manifests_to_read(&self, read: &[usize], pruner: &Pruner) -> (Vec<usize>, Vec<usize>) {
        let keep = pruner.keep(&self.rows, |column| self.bounds[read[column]].clone());
        let (mut of_data, mut of_deletes): (Vec<_>, Vec<_>) =
            (0..self.listed.len()).partition(|position| self.listed[*position].content == ManifestContentType::Data);
        of_data.retain(|position| keep[*position]);
        // A delete file reaches no further than its partition. But DuckDB files it under the table's latest spec,
        // whichever its data file has.
        let spec_of = |position: &usize| self.listed[*position].partition_spec_id;
        let specs = HashSet::<_>::from_iter(of_data.iter().map(spec_of));
        of_deletes.retain(|position| keep[*position] || specs.iter().any(|spec| *spec != spec_of(position)));
        (of_data, of_deletes)
    }

    /// Whether a file in the manifest at the position `deletes` may apply to one in the manifest at `data`.
    pub fn may_delete_from(&self, deletes: usize, data: usize) -> bool {
        let (deletes, data) = (&self.listed[deletes], &self.listed[data]);
        match (self.spec(data), &deletes.partitions, &data.partitions) {
            (Ok(spec), Some(one), Some(other)) if deletes.partition_spec_id == data.partition_spec_id => {
                partitions::may_overlap(spec, &self.schema, [one, other])
            }
            _ => true,
        }
    }

    /// The number of live files in the manifest at this position, or a guess at it.
    pub fn files_in(&self, position: usize) -> u64 {
        let listed = &self.listed[position];
        match listed.added_files_count.zip(listed.existing_files_count) {
            Some((added, existing)) => u64::from(added) + u64::from(existing),
            None => (listed.manifest_length / ENTRY_BYTES).clamp(0, u32::MAX.into()) as u64,
        }
    }

    /// Fails for a manifest that may not be read, or cannot be.
    pub fn manifest_url(&self, listed: &ManifestFile) -> Result<String> {
        let url = self.locator.url(&listed.manifest_path)?;
        if listed.key_metadata.as_ref().is_some_and(|key| !key.is_empty()) {
            return Err(unsupported(format!("{url} is an encrypted Iceberg manifest, which is not supported")));
        }
        Ok(url)
    }

    pub fn spec(&self, manifest: &ManifestFile) -> Result<&PartitionSpec> {
        let spec = self.iceberg.partition_spec_by_id(manifest.partition_spec_id);
        spec.ok_or_else(|| corrupt(&manifest.manifest_path, "its partition spec is not in the table"))
    }
}
