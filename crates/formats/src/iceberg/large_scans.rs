//! Chooses who reads a scan's manifests: this coordinator before it accepts the query, or else the workers afterwards.

use std::sync::Arc;

use futures::StreamExt;
use holdfast_connector::snapshot::{Found, Search, Unlisted};
use holdfast_iceberg::{Manifest, Scan};
use holdfast_plan::files::{ManifestScan, ManifestSource};
use holdfast_tables::clustering::Clustering;
use holdfast_tables::error::Result;
use tokio::sync::Semaphore;

use super::IcebergSnapshot;
use super::snapshot::CONCURRENT_PARSERS;
use crate::listings::spread;

/// Filters and summary rows may leave few of many files. So with those, the coordinator looks through this many times
/// the files that it would list.
const SEARCHED_PER_LISTED_FILE: u64 = 10;
const SAMPLED_MANIFESTS: usize = 8;
const SAMPLED_FILES: u64 = 1000;
/// A larger manifest would hold up the acceptance for too long.
const LARGEST_SAMPLED_BYTES: i64 = 16 << 20;
/// The stored size of a row if no manifest tells it.
const GUESSED_ROW_BYTES: f64 = 64.;

impl IcebergSnapshot {
    pub(super) async fn find_files(&self, search: Search<'_>) -> Result<Found> {
        let (table, Search { read, pruner, most_files: most, .. }) = (self.metadata(), search);
        let (of_data, of_deletes) = table.manifests_to_read(read, pruner);
        let files = |manifests: &[usize]| manifests.iter().map(|position| table.files_in(*position)).sum::<u64>();
        let has_few_deletes = of_data.is_empty() || files(&of_deletes) <= most.saturating_mul(SEARCHED_PER_LISTED_FILE);
        let leaves_all = pruner.is_empty() && search.summary_keys.is_none();
        let searched = if leaves_all { most } else { most.saturating_mul(SEARCHED_PER_LISTED_FILE) };
        if files(&of_data) <= searched
            && has_few_deletes
            && (files(&of_data) <= most || !self.leaves_too_many(&of_data, search).await)
            && let Some(pruned) = self.list((of_data.clone(), of_deletes.clone()), search).await?
        {
            return Ok(Found::Listed(pruned));
        }
        let sample = self.sample(&of_data).await;
        let entries = sample.iter().flat_map(|(_, manifest)| &manifest.entries);
        let (bytes, rows) = entries.fold((0., 0.), |sum, it| (sum.0 + it.size as f64, sum.1 + it.rows as f64));
        let clustering = |column: &usize| {
            sample.iter().try_fold(Clustering::default(), |found, (_, manifest)| {
                let files = Vec::from_iter(spread(manifest.entries.len(), SAMPLED_FILES as usize));
                found.extended(manifest.bounds(&table.columns[*column]), &manifest.rows, &files)
            })
        };
        let scan = ManifestScan {
            source: ManifestSource::Iceberg(table.encode(&of_deletes)?),
            manifests: of_data.iter().map(|position| table.manifest_ref(*position)).collect::<Result<_>>()?,
            row_bytes: if rows > 0. { bytes / rows } else { GUESSED_ROW_BYTES },
        };
        Ok(Found::Manifests(Unlisted { scan, sampled_clusterings: read.iter().map(clustering).collect(), check: None }))
    }

    /// Whether the filters leave too many files in the first few of these manifests alone. Listing would find that out
    /// too, but only after it had begun to decode many more.
    async fn leaves_too_many(&self, positions: &[usize], search: Search<'_>) -> bool {
        let (table, read, pruner) = (self.table.clone(), search.read.to_vec(), search.pruner.clone());
        let scan = Scan { table, read, pruner, deletes: Default::default(), summary_keys: None };
        let sample = self.sample(positions).await;
        let keep = sample.iter().flat_map(|(position, manifest)| scan.keep(&scan.table.listed[*position], manifest));
        search.summary_keys.is_none() && keep.flatten().filter(|keep| *keep).count() as u64 > search.most_files
    }

    /// The first few of these manifests. One that cannot be read is left for its task to report.
    async fn sample(&self, positions: &[usize]) -> Vec<(usize, Arc<Manifest>)> {
        let (table, mut files) = (self.metadata(), 0);
        let small = positions.iter().copied().filter(|it| table.listed[*it].manifest_length <= LARGEST_SAMPLED_BYTES);
        let chosen = Vec::from_iter(small.take(SAMPLED_MANIFESTS).take_while(|position| {
            let lacks_files = files < SAMPLED_FILES;
            files += table.files_in(*position);
            lacks_files
        }));
        let manifests: Vec<_> = self.read(chosen, &Semaphore::new(CONCURRENT_PARSERS)).collect().await;
        manifests.into_iter().flatten().collect()
    }
}
