//! Replaces data files by *summary rows*, for a scan beneath nothing but `count`, `min` and `max`.
//!
//! ```text
//! manifest   day  rows  lower(x)  upper(x)            day  x   $rows
//! a.parquet  7    100   5         40            =>    7    2   250
//! b.parquet  7    150   2         30                  7    40  0
//! ```
//!
//! One row has the least value of each column, and the other the greatest. That is right only if the query's filters and
//! grouping keys treat all rows of the files alike. So the planner names some *keys*: expressions that only rise, or only
//! fall, with one column. A key that is equal at both ends of a file is equal in all its rows.
//!
//! A file is read as usual if a key varies in it, if it has deletes, or if a bound that is needed is not exact.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, RecordBatchOptions, make_comparator};
use arrow::compute::{SortOptions, is_null};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::{Result, ScalarValue};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::utils::collect_columns;
use holdfast_plan::split::{Extent, Split};
use holdfast_tables::file::{Constant, DataFile, Format};
use holdfast_tables::invalid_text::may_be_replaced;
use holdfast_tables::prune::{Bounds, has_exact_bounds};
use holdfast_tables::schema::{TableColumn, schema_of};
use iceberg::spec::{DataContentType, DataFileFormat, PartitionSpec, Transform};
use itertools::Itertools;

use crate::{DeleteIndex, Entry, Manifest, Scan, types};

impl Scan {
    /// Returns summary rows for those of the files in `keep` that have them, and takes those files out of `keep`.
    pub fn summarize(
        &self,
        spec: &PartitionSpec,
        manifest: &Manifest,
        deletes: &DeleteIndex,
        keep: &mut [bool],
    ) -> Vec<Split> {
        let Some(keys) = self.summary_keys.as_ref().filter(|_| keep.contains(&true)) else { return Vec::new() };
        let is_plain = |entry: &Entry| {
            (entry.content, entry.format) == (DataContentType::Data, DataFileFormat::Parquet)
                && entry.rows > 0
                && deletes.applying_to(spec, entry).is_ok_and(|deletes| deletes.is_empty())
        };
        let files = (0..keep.len()).filter(|file| keep[*file] && is_plain(&manifest.entries[*file])).collect();
        // Whatever fails here is left for the scan of the files to meet.
        let (summarized, rows) = self.summary_rows(spec, manifest, keys, files).unwrap_or_default();
        summarized.into_iter().for_each(|file| keep[file] = false);
        rows
    }

    /// Returns those of `files` that can be summarized, and their summary rows.
    fn summary_rows(
        &self,
        spec: &PartitionSpec,
        manifest: &Manifest,
        keys: &[Arc<dyn PhysicalExpr>],
        mut files: Vec<usize>,
    ) -> Result<(Vec<usize>, Vec<Split>)> {
        let columns = self.read.iter().map(|position| &self.table.columns[*position]).collect_vec();
        let bounds = columns.iter().map(|column| self.exact_bounds(spec, manifest, column)).collect_vec();
        let of_keys = keys.iter().flat_map(collect_columns).map(|column| column.index()).sorted().dedup().collect_vec();
        for (position, Bounds { min, max, nulls }) in bounds.iter().enumerate() {
            let (compare, is_of_key) =
                (make_comparator(min, max, SortOptions::default())?, of_keys.contains(&position));
            files.retain(|&file| {
                let (nulls, rows) = (nulls.is_valid(file).then(|| nulls.value(file)), manifest.rows.value(file));
                match (min.is_valid(file), max.is_valid(file)) {
                    (true, true) if is_of_key => compare(file, file).is_le() && nulls == Some(0),
                    (true, true) => compare(file, file).is_le() && nulls < Some(rows),
                    (false, false) => nulls == Some(rows),
                    _ => false,
                }
            });
        }
        let end = |pick: fn(&Bounds) -> &ArrayRef| {
            let options = RecordBatchOptions::new().with_row_count(Some(manifest.entries.len()));
            let nullable = columns.iter().map(|it| TableColumn::by_name(it.key, it.field.clone().with_nullable(true)));
            let schema = schema_of(&nullable.collect_vec());
            RecordBatch::try_new_with_options(schema, bounds.iter().map(pick).cloned().collect(), &options)
        };
        let [least, greatest] = evaluate_keys(keys, &of_keys, [end(|it| &it.min)?, end(|it| &it.max)?])?;
        files.retain(|file| least.row(*file) == greatest.row(*file));
        files.sort_by_key(|file| least.row(*file));

        let mut summary = Vec::new();
        for group in files.chunk_by(|a, b| least.row(*a) == least.row(*b)) {
            let rows = group.iter().try_fold(0_i64, |sum, file| sum.checked_add_unsigned(manifest.rows.value(*file)));
            let (Some(rows), Ok(pinned)) = (rows, manifest.entries[group[0]].pin(&self.table.locator)) else {
                return Ok(Default::default());
            };
            for (end, rows) in [(Ordering::Less, rows), (Ordering::Greater, 0)] {
                let mut constants = vec![Constant { column: TableColumn::summarized_rows().key, value: rows.into() }];
                for (column, bounds) in columns.iter().zip(&bounds) {
                    constants.push(Constant { column: column.key, value: extreme(bounds, group, end)? });
                }
                let file = Arc::new(DataFile { constants, ..DataFile::new(pinned.clone(), Format::SummaryRow) });
                summary.push(Split { file, extents: vec![Extent { bytes: 0..1, rows: 1 }] });
            }
        }
        Ok((files, summary))
    }

    /// For each file, the least and the greatest value that the column has in it, where the manifest tells them for certain.
    fn exact_bounds(&self, spec: &PartitionSpec, manifest: &Manifest, column: &TableColumn) -> Bounds {
        let data_type = column.field.data_type();
        let identity =
            spec.fields().iter().position(|it| (it.source_id, it.transform) == (column.key, Transform::Identity));
        let Some(position) = identity else {
            // The statistics of imported files may be in another unit, or rounded.
            let has_imported = self.table.iceberg.property(types::NAME_MAPPING_PROPERTY).is_some();
            return match has_exact_bounds(data_type) && !has_imported {
                true => manifest.bounds(column),
                false => Bounds::unknown(data_type, manifest.entries.len()),
            };
        };
        let of_file = |entry: &Entry| match entry.partition.get(position) {
            Some(Some(value)) => {
                // A manifest holds only UTF-8, so its writer may have made one text of several.
                let value = types::scalar(value, data_type).filter(|value| !may_be_replaced(value));
                (value.clone(), value, Some(0))
            }
            Some(None) if !entry.is_partition_lost => (None, None, Some(entry.rows)),
            _ => (None, None, None),
        };
        Bounds::from_scalars(data_type, manifest.entries.iter().map(of_file).collect())
    }
}

/// For each row of both batches, the values of the keys, and which of their `columns` are NULL.
fn evaluate_keys(keys: &[Arc<dyn PhysicalExpr>], columns: &[usize], ends: [RecordBatch; 2]) -> Result<[Rows; 2]> {
    let values = |batch: &RecordBatch| -> Result<Vec<ArrayRef>> {
        let keys = keys.iter().map(|key| key.evaluate(batch)?.into_array(batch.num_rows()));
        let nulls = columns.iter().map(|column| Ok(Arc::new(is_null(batch.column(*column))?) as ArrayRef));
        // Without any column there would be no rows.
        let constant: ArrayRef = Arc::new(BooleanArray::new_null(batch.num_rows()));
        keys.chain(nulls).chain([Ok(constant)]).collect()
    };
    let (least, greatest) = (values(&ends[0])?, values(&ends[1])?);
    let converter = RowConverter::new(least.iter().map(|key| SortField::new(key.data_type().clone())).collect())?;
    Ok([converter.convert_columns(&least)?, converter.convert_columns(&greatest)?])
}

/// The least lower bound of these files, or their greatest upper bound. It is NULL if they have no value.
fn extreme(bounds: &Bounds, files: &[usize], end: Ordering) -> Result<ScalarValue> {
    let values = if end.is_lt() { &bounds.min } else { &bounds.max };
    let compare = make_comparator(values, values, SortOptions { descending: end.is_gt(), nulls_first: false })?;
    let best = files.iter().copied().min_by(|a, b| compare(*a, *b)).expect("a group has a file");
    ScalarValue::try_from_array(values, best)
}
