//! What all the manifests of a snapshot say of its data files, added up. Planning makes do with a sample of them.

use std::collections::HashMap;

use datafusion::common::stats::Precision::{Absent, Inexact};
use datafusion::common::{ScalarValue, Statistics};
use futures::TryStreamExt;
use holdfast_iceberg::Entry;
use holdfast_tables::error::Result;
use holdfast_tables::prune::Bounds;
use iceberg::spec::{ManifestContentType, PartitionSpec};
use itertools::Itertools;
use serde::Deserialize;
use tokio::sync::Semaphore;

use super::snapshot::CONCURRENT_PARSERS;
use super::{IcebergSnapshot, Wanted};

/// Of some data files.
#[derive(Clone)]
pub struct Totals {
    pub rows: u64,
    pub files: u64,
    pub bytes: u64,
    pub columns: Vec<ColumnTotals>,
}

#[derive(Clone)]
pub struct ColumnTotals {
    /// `None` if a file does not say.
    pub nulls: Option<u64>,
    /// The least and the greatest value in the files that have bounds.
    range: Option<(ScalarValue, ScalarValue)>,
    /// Whether a file has values but no bounds.
    is_unbounded: bool,
}

impl ColumnTotals {
    pub fn min(&self) -> Option<&ScalarValue> {
        self.range.as_ref().filter(|_| !self.is_unbounded).map(|(min, _)| min)
    }

    pub fn max(&self) -> Option<&ScalarValue> {
        self.range.as_ref().filter(|_| !self.is_unbounded).map(|(_, max)| max)
    }

    fn add(&mut self, bounds: &Bounds, file: usize, rows: u64) {
        let nulls = arrow::array::Array::is_valid(&bounds.nulls, file).then(|| bounds.nulls.value(file));
        self.nulls = self.nulls.zip(nulls).and_then(|(sum, more)| sum.checked_add(more));
        let [min, max] = [&bounds.min, &bounds.max]
            .map(|all| ScalarValue::try_from_array(all, file).ok().filter(|it| !it.is_null()));
        match (&mut self.range, min.zip(max)) {
            (_, None) => self.is_unbounded |= nulls != Some(rows),
            (None, range) => self.range = range,
            (Some((least, greatest)), Some((min, max))) => {
                if min < *least {
                    *least = min;
                }
                if max > *greatest {
                    *greatest = max;
                }
            }
        }
    }
}

impl IcebergSnapshot {
    /// The totals of each group of files. `group` numbers the groups from 0, without gaps.
    pub(super) async fn totals_by<'a>(
        &'a self,
        mut group: impl FnMut(&'a PartitionSpec, &Entry) -> Result<usize>,
    ) -> Result<Vec<Totals>> {
        let (table, parsers, mut all) = (self.metadata(), Semaphore::new(CONCURRENT_PARSERS), Vec::new());
        let columns = vec![ColumnTotals { nulls: Some(0), range: None, is_unbounded: false }; table.columns.len()];
        let of_data = table.listed.iter().positions(|listed| listed.content == ManifestContentType::Data).collect();
        let mut manifests = self.read(of_data, &parsers);
        while let Some((position, manifest)) = manifests.try_next().await? {
            let spec = table.spec(&table.listed[position])?;
            let bounds = table.columns.iter().map(|column| manifest.bounds(column)).collect_vec();
            for (file, entry) in manifest.entries.iter().enumerate() {
                let group = group(spec, entry)?;
                if group == all.len() {
                    all.push(Totals { rows: 0, files: 0, bytes: 0, columns: columns.clone() });
                }
                let totals = &mut all[group];
                totals.files += 1;
                totals.rows = totals.rows.saturating_add(entry.rows);
                totals.bytes = totals.bytes.saturating_add(entry.size);
                totals.columns.iter_mut().zip(&bounds).for_each(|(sums, bounds)| sums.add(bounds, file, entry.rows));
            }
            // Other statements wait for the planning thread.
            tokio::task::yield_now().await;
        }
        Ok(all)
    }

    /// The snapshot's estimates, corrected by all its manifests and by the distinct values that a writer has counted.
    pub(crate) async fn all_statistics(&self) -> Result<Statistics> {
        let mut statistics = holdfast_connector::snapshot::Snapshot::statistics(self).clone();
        let Some(totals) = self.totals_by(|_, _| Ok(0)).await?.pop() else { return Ok(statistics) };
        statistics.num_rows = Inexact(totals.rows as usize);
        let (counted, columns) = (self.counted_distinct(), self.metadata().columns.iter().zip(&totals.columns));
        for (estimate, (column, totals)) in statistics.column_statistics.iter_mut().zip(columns) {
            estimate.min_value = totals.min().cloned().map_or(Absent, Inexact);
            estimate.max_value = totals.max().cloned().map_or(Absent, Inexact);
            estimate.null_count = totals.nulls.map_or(Absent, |nulls| Inexact(nulls as usize));
            estimate.distinct_count = counted.get(&column.key).copied().map_or(estimate.distinct_count, Inexact);
        }
        Ok(statistics)
    }

    /// By field id. Trino and Spark note these counts in the metadata, beside the name of their statistics file.
    fn counted_distinct(&self) -> HashMap<i32, usize> {
        #[derive(Deserialize)]
        struct Table {
            statistics: Vec<iceberg::spec::StatisticsFile>,
        }
        let table = &self.metadata().iceberg;
        let id = if let Wanted::Snapshot(id) = self.key().wanted { Some(id) } else { table.current_snapshot_id() };
        let files = serde_json::from_str(table.json().get()).map_or(Vec::new(), |table: Table| table.statistics);
        let blobs = files.into_iter().filter(|file| Some(file.snapshot_id) == id).flat_map(|file| file.blob_metadata);
        blobs
            .filter_map(|blob| {
                Some((*blob.fields.iter().exactly_one().ok()?, blob.properties.get("ndv")?.parse().ok()?))
            })
            .collect()
    }
}
