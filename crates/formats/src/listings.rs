//! Scans of folders and Hive tables that have too many files for a coordinator to keep their footers.

use std::sync::Arc;

use holdfast_connector::snapshot::{Found, Pruned, Unlisted};
use holdfast_plan::files::{ManifestScan, ManifestSource};
use holdfast_plan::listing::{FILES_IN_MANIFEST, pack};
use holdfast_tables::error::Result;
use holdfast_tables::file::DataFile;
use holdfast_tables::prune::Pruner;
use holdfast_tables::schema::schema_of;
use holdfast_tables::schema_check::SchemaCheck;

use crate::folder::FolderSnapshot;

/// At most `picks` positions from all over `0..count`, in order and with both ends.
pub fn spread(count: usize, picks: usize) -> impl Iterator<Item = usize> {
    let picks = picks.min(count);
    (0..picks).map(move |pick| pick * (count - 1) / (picks - 1).max(1))
}

/// Packs the files for workers, which will apply `check` to each footer. `read` are positions among the sample's columns.
pub fn packed(
    files: &[Arc<DataFile>],
    sample: &FolderSnapshot,
    read: &[usize],
    check: Option<SchemaCheck>,
) -> Result<Found> {
    if files.is_empty() {
        return Ok(Found::Listed(Pruned { splits: Vec::new(), clusterings: Vec::new() }));
    }
    let row_bytes = sample.row_bytes();
    let manifests = files.chunks(FILES_IN_MANIFEST).map(|files| pack(files, row_bytes)).collect::<Result<_>>()?;
    Ok(Found::Manifests(Unlisted {
        scan: ManifestScan { source: ManifestSource::Listing, manifests, row_bytes },
        sampled_clusterings: sample.splits(read, &Pruner::new(&schema_of([]), [])).clusterings,
        check,
    }))
}
