//! Narrows a scan of a few files down to their row groups.
//!
//! A manifest has bounds only for whole files. Workers would skip the other row groups anyway, but by then a query that
//! needs one task would have been cut into many. So where it is cheap, the files' footers are read while planning.

use futures::future::try_join_all;
use holdfast_connector::snapshot::Pruned;
use holdfast_tables::error::Result;
use holdfast_tables::file::Format;
use holdfast_tables::footer::Footers;
use holdfast_tables::prune::Pruner;
use holdfast_tables::schema::TableColumn;
use itertools::Itertools;

use crate::folder::FolderSnapshot;
use crate::off_thread::off_thread;

/// Their footers come in one round trip, and from then on from the cache.
const MOST_FILES: usize = 16;
/// Less is read in about the time of that round trip.
const LEAST_BYTES: u64 = 4 << 20;

/// `columns` are those of the pruner's schema. A file that cannot be read is left for its task to report.
pub async fn narrow(by_files: Pruned, columns: Vec<TableColumn>, pruner: &Pruner, footers: &Footers) -> Pruned {
    if by_files.splits.iter().all(|split| split.file.format == Format::Parquet) {
        return narrow_files(by_files, columns, pruner, footers).await;
    }
    let (files, mut splits): (_, Vec<_>) =
        by_files.splits.into_iter().partition(|it| it.file.format == Format::Parquet);
    splits
        .extend(narrow_files(Pruned { splits: files, clusterings: Vec::new() }, columns, pruner, footers).await.splits);
    Pruned { splits, clusterings: Vec::new() }
}

async fn narrow_files(by_files: Pruned, columns: Vec<TableColumn>, pruner: &Pruner, footers: &Footers) -> Pruned {
    let bytes: u64 = by_files.splits.iter().map(|split| split.file.pinned.size).sum();
    if pruner.is_empty() || by_files.splits.len() > MOST_FILES || bytes < LEAST_BYTES {
        return by_files;
    }
    by_row_groups(&by_files, columns, pruner, footers).await.ok().flatten().unwrap_or(by_files)
}

async fn by_row_groups(
    pruned: &Pruned,
    columns: Vec<TableColumn>,
    pruner: &Pruner,
    footers: &Footers,
) -> Result<Option<Pruned>> {
    let found = try_join_all(pruned.splits.iter().map(|split| footers.get(&split.file.pinned)).collect_vec()).await?;
    // Extents must lie within the size that the manifest records, and such a file's row groups may not.
    if found.iter().any(|footer| footer.size != footer.file.size) {
        return Ok(None);
    }
    found.iter().try_for_each(|footer| footer.check_identities(&columns))?;
    let found = found.into_iter().map(|footer| footer as _);
    let (files, all) = (pruned.splits.iter().map(|split| split.file.clone()).zip(found).collect(), 0..columns.len());
    let snapshot = off_thread(|| Ok(FolderSnapshot::of_files(columns, files))).await?;
    Ok(Some(snapshot.splits(&all.collect_vec(), pruner)))
}
