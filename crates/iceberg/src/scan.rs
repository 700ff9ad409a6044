//! Turns a manifest into splits: leaves out the files that a filter rules out, and attaches deletes to the others.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::UInt64Array;
use holdfast_plan::split::Split;
use holdfast_plan::template::Expr;
use holdfast_tables::clustering::Clustering;
use holdfast_tables::error::{Result, corrupt};
use holdfast_tables::file::{Constant, DataFile, Format, ManifestEntry};
use holdfast_tables::prune::{Bounds, Pruner};
use holdfast_tables::schema::{TableColumn, null};
use iceberg::spec::{DataContentType, ManifestFile, PartitionSpec, Transform};
use itertools::Itertools;

use crate::{DeleteIndex, Entry, Manifest, Metadata, Partition, imported, partitions, types};

/// What it takes to turn a manifest into splits.
pub struct Scan {
    pub table: Arc<Metadata>,
    /// The positions in the table of the columns that are read.
    pub read: Vec<usize>,
    pub pruner: Pruner,
    pub deletes: DeleteIndex,
    /// Present if the scan may give summary rows. They are over the columns that are read.
    pub summary_keys: Option<Vec<Expr>>,
}

impl Scan {
    /// Returns a split for each file that may hold a passing row, and adds the files' bounds to `clusterings`, which has
    /// one item for each column that is read.
    pub fn splits(
        &self,
        listed: &ManifestFile,
        manifest: &Manifest,
        clusterings: &mut [Option<Clustering>],
    ) -> Result<Vec<Split>> {
        let spec = self.table.spec(listed)?;
        manifest.check_types(&self.table, (0..self.read.len()).map(|position| self.column(position)))?;
        let mut keep = self.keep(listed, manifest)?;
        let mut splits = self.summarize(spec, manifest, &self.deletes, &mut keep);
        if !splits.is_empty() {
            clusterings.fill(None);
        }
        let kept = manifest.entries.iter().enumerate().filter(|(number, _)| keep[*number]);
        // A manifest has bounds only for whole files, so a file's extents all get the same.
        let mut entries = Vec::new();
        for (number, entry) in kept {
            let split = self.split(spec, entry, &self.deletes)?;
            entries.extend(split.extents.iter().map(|_| number));
            splits.push(split);
        }
        for (position, found) in clusterings.iter_mut().enumerate() {
            *found = found
                .take()
                .and_then(|found| found.extended(self.bounds(manifest, position), &manifest.rows, &entries));
        }
        Ok(splits)
    }

    /// For each of the manifest's files, whether it may hold a passing row.
    pub fn keep(&self, listed: &ManifestFile, manifest: &Manifest) -> Result<Vec<bool>> {
        let by_statistics = self.pruner.keep(&manifest.rows, |position| self.bounds(manifest, position));
        let partitions = self.partitions(self.table.spec(listed)?, manifest);
        let files = manifest.entries.iter().zip(by_statistics);
        Ok(files.map(|(entry, keep)| keep && partitions.contains(&entry.partition)).collect())
    }

    /// Those of a manifest that may hold a passing row. Each is judged once, however many files it has.
    fn partitions<'a>(&self, spec: &PartitionSpec, manifest: &'a Manifest) -> HashSet<&'a Partition> {
        let all: Vec<_> = manifest.entries.iter().map(|entry| &entry.partition).dedup().unique().collect();
        let in_range = self.pruner.keep(&UInt64Array::from_value(1, all.len()), |position| {
            let column = self.column(position);
            let ranges = all.iter().map(|partition| partitions::range_of_row(spec, partition, column));
            Bounds::from_scalars(column.field.data_type(), ranges.collect())
        });
        let mut buckets = Vec::new();
        for (position, field) in spec.fields().iter().enumerate() {
            let source = (0..self.read.len()).find(|source| self.column(*source).key == field.source_id);
            let required = source.into_iter().flat_map(|source| self.pruner.required_values(source));
            buckets
                .extend(required.filter_map(|values| Some((position, partitions::buckets(field.transform, &values)?))));
        }
        let in_buckets = |partition: &&Partition| {
            buckets.iter().all(|(position, wanted)| match partition.get(*position) {
                Some(bucket) => bucket.as_ref().is_some_and(|bucket| wanted.contains(bucket)),
                None => true,
            })
        };
        all.into_iter()
            .zip(in_range)
            .filter_map(|(partition, keep)| keep.then_some(partition))
            .filter(in_buckets)
            .collect()
    }

    fn bounds(&self, manifest: &Manifest, position: usize) -> Bounds {
        let bounds = manifest.bounds(self.column(position));
        let has_imported = self.table.iceberg.property(types::NAME_MAPPING_PROPERTY).is_some();
        let keep = |other: &Bounds| self.pruner.keep_by_column(&manifest.rows, position, other);
        let may_be_imported =
            || manifest.entries.iter().map(|it| Some(it.may_be_imported(self.table.iceberg.location()))).collect();
        if has_imported { imported::credible(bounds, keep, may_be_imported) } else { bounds }
    }

    fn column(&self, position: usize) -> &TableColumn {
        &self.table.columns[self.read[position]]
    }

    /// The whole of one data file, with those of `deletes` that apply to it.
    pub fn split(&self, spec: &PartitionSpec, entry: &Entry, deletes: &DeleteIndex) -> Result<Split> {
        if entry.content != DataContentType::Data || entry.blob.is_some() {
            return Err(corrupt(&entry.path, "it is a delete file in a manifest of data"));
        }
        let mut constants = Vec::new();
        for (field, value) in spec.fields().iter().zip(&entry.partition) {
            let column = self.table.columns.iter().find(|column| column.key == field.source_id);
            let Some(column) = column.filter(|_| field.transform == Transform::Identity) else { continue };
            let data_type = column.field.data_type();
            let value = value.as_ref().map_or_else(|| Some(null(data_type)), |value| types::scalar(value, data_type));
            let value = value
                .ok_or_else(|| corrupt(&entry.path, format!("its partition {} does not fit the column", field.name)))?;
            constants.push(Constant { column: column.key, value });
        }
        let deletes = deletes.applying_to(spec, entry)?;
        let pinned = entry.pin(&self.table.locator)?;
        let listed_path = (*entry.path != *pinned.url).then(|| entry.path.to_string());
        let listed = ManifestEntry { id: entry.id, first_row_id: entry.first_row_id.map(|id| id as i64) };
        let file = Arc::new(DataFile {
            pinned,
            format: Format::Parquet,
            listed_path,
            entry: Some(listed),
            constants,
            deletes,
        });
        Ok(Split { file, extents: entry.extents() })
    }
}
