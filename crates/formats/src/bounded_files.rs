//! A table of Parquet files that the engine itself has written, and whose bounds it already knows.

use std::sync::Arc;

use arrow::array::UInt64Array;
use arrow::datatypes::{Field, Schema};
use async_trait::async_trait;
use datafusion::catalog::TableProvider;
use datafusion::common::{ColumnStatistics, Statistics};
use holdfast_connector::snapshot::{Found, Origin, Pruned, Search, Snapshot, Unlisted};
use holdfast_connector::table::Table;
use holdfast_plan::files::{ManifestScan, ManifestSource};
use holdfast_plan::listing::{FILES_IN_MANIFEST, pack};
use holdfast_plan::split::{Extent, Split};
use holdfast_store::Address;
use holdfast_tables::error::Result;
use holdfast_tables::file::{DataFile, Format, Metrics, PinnedFile, Version};
use holdfast_tables::prune::Bounds;
use holdfast_tables::schema::{TableColumn, canonical};
use itertools::Itertools;
use object_store::path::Path;

use crate::statistics;

/// A file whose name is never used for other contents.
pub struct ImmutableFile {
    /// In the cluster's store.
    pub key: Path,
    pub bytes: u64,
    pub rows: u64,
}

/// Makes a table of `files`. `bounds` names some of its columns, each with its bounds in every file.
pub fn table_of_files(
    name: &str,
    schema: &Schema,
    store: &Address,
    files: Vec<ImmutableFile>,
    bounds: Vec<(&'static str, Bounds)>,
) -> Arc<dyn TableProvider> {
    let fields = schema.fields().iter().map(|field| Field::new(field.name(), canonical(field.data_type()), true));
    let columns = (0..).zip(fields).map(|(key, field)| TableColumn::by_name(key, field)).collect_vec();
    let split = |ImmutableFile { key, bytes, rows }| {
        // An ETag would not outlast the restoring of a backup.
        let version = Version::Commit(0, Metrics { rows, ..Metrics::default() });
        let file = DataFile::new(PinnedFile::in_store(store, &key, bytes, version), Format::Parquet);
        Split { file: Arc::new(file), extents: vec![Extent { bytes: 0..bytes, rows }] }
    };
    let splits = files.into_iter().map(split).collect_vec();
    let unknown = vec![ColumnStatistics::new_unknown(); columns.len()];
    let statistics = statistics::of_table(splits.iter().map(Split::rows).sum(), unknown);
    Arc::new(Table::new(Box::new(Engine), name, Arc::new(BoundedFiles { columns, splits, bounds, statistics })))
}

struct Engine;

#[async_trait]
impl Origin for Engine {
    async fn is_current(&self, _: &Arc<dyn Snapshot>) -> bool {
        false
    }
}

#[derive(Debug)]
struct BoundedFiles {
    columns: Vec<TableColumn>,
    /// One for each file.
    splits: Vec<Split>,
    bounds: Vec<(&'static str, Bounds)>,
    statistics: Statistics,
}

#[async_trait]
impl Snapshot for BoundedFiles {
    fn columns(&self) -> &[TableColumn] {
        &self.columns
    }

    fn statistics(&self) -> &Statistics {
        &self.statistics
    }

    fn partition_columns(&self) -> Vec<usize> {
        Vec::new()
    }

    async fn files(&self, Search { read, pruner, most_files, .. }: Search<'_>) -> Result<Found> {
        let rows = UInt64Array::from_iter_values(self.splits.iter().map(Split::rows));
        let keep = pruner.keep(&rows, |column| {
            let field = &self.columns[read[column]].field;
            let known = self.bounds.iter().find(|(name, _)| name == field.name());
            known.map_or_else(|| Bounds::unknown(field.data_type(), rows.len()), |(_, bounds)| bounds.clone())
        });
        let splits = self.splits.iter().zip(keep).filter(|(_, keep)| *keep).map(|(it, _)| it.clone()).collect_vec();
        if splits.len() as u64 <= most_files {
            return Ok(Found::Listed(Pruned { splits, clusterings: Vec::new() }));
        }
        let total = |of: fn(&Split) -> u64| splits.iter().map(of).sum::<u64>().max(1) as f64;
        let row_bytes = total(Split::bytes) / total(Split::rows);
        let files = splits.into_iter().map(|split| split.file).collect_vec();
        let manifests = files.chunks(FILES_IN_MANIFEST).map(|files| pack(files, row_bytes)).collect::<Result<_>>()?;
        let scan = ManifestScan { source: ManifestSource::Listing, manifests, row_bytes };
        Ok(Found::Manifests(Unlisted { scan, sampled_clusterings: Vec::new(), check: None }))
    }
}
