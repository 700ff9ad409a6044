//! Estimates for an Iceberg table, at a cost that does not grow with the table.

use std::sync::Arc;

use datafusion::common::Statistics;
use futures::future::join_all;
use holdfast_iceberg::{Manifest, Metadata};
use holdfast_tables::prune::Bounds;
use holdfast_tables::schema::TableColumn;
use iceberg::spec::{ManifestContentType, ManifestFile};
use tokio::sync::Semaphore;

use super::Iceberg;
use super::snapshot::CONCURRENT_PARSERS;
use crate::statistics::{of_column, of_table};

const SAMPLED_MANIFESTS: usize = 16;
const SAMPLED_MANIFEST_BYTES: i64 = 512 << 10;
const SAMPLED_FOOTERS: usize = 2;

/// A sample that cannot be read is left out. If the query needs that file, its scan will report it.
pub async fn estimate(readers: &Iceberg, table: &Metadata) -> Statistics {
    let parsers = Semaphore::new(CONCURRENT_PARSERS);
    let manifests = join_all(sample(table).map(|listed| readers.manifests.get(listed, table, &parsers))).await;
    let manifests: Vec<Arc<Manifest>> = manifests.into_iter().flatten().collect();
    let mut entries: Vec<_> = manifests.iter().flat_map(|manifest| &manifest.entries).collect();
    entries.sort_by_key(|entry| std::cmp::Reverse(entry.rows));
    let largest: Vec<_> =
        entries.iter().take(SAMPLED_FOOTERS).filter_map(|entry| entry.pin(&table.locator).ok()).collect();
    let footers = join_all(largest.iter().map(|file| readers.footers.get(file))).await;
    let footers: Vec<_> = footers.iter().flatten().map(|footer| footer.as_ref() as _).collect();

    let sampled_rows = entries.iter().map(|entry| entry.rows).sum();
    let of_data =
        table.listed.iter().zip(&table.rows).filter(|(listed, _)| listed.content == ManifestContentType::Data);
    let rows = of_data.filter_map(|(_, rows)| rows).sum::<u64>().max(sampled_rows);
    let estimate = |(column, partitions): (&TableColumn, &Bounds)| {
        let mut parts: Vec<_> = manifests.iter().map(|manifest| manifest.bounds(column)).collect();
        if sampled_rows < rows {
            parts.push(partitions.clone());
        }
        of_column(column, rows, &Bounds::concat(column.field.data_type(), &parts), sampled_rows, &footers)
    };
    of_table(rows, table.columns.iter().zip(&table.bounds).map(estimate).collect())
}

/// Manifests from all over the list, which is in order of age, as far as a budget allows.
fn sample(table: &Metadata) -> impl Iterator<Item = &ManifestFile> {
    let of_data: Vec<_> = table.listed.iter().filter(|listed| listed.content == ManifestContentType::Data).collect();
    let (last, picks) = (of_data.len().saturating_sub(1), of_data.len().min(SAMPLED_MANIFESTS));
    let mut budget = SAMPLED_MANIFEST_BYTES;
    (0..picks).map(move |pick| of_data[pick * last / (picks - 1).max(1)]).filter(move |listed| {
        let affordable = listed.manifest_length <= budget;
        budget -= if affordable { listed.manifest_length } else { 0 };
        affordable
    })
}
