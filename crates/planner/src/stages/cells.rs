//! Cuts a scan at fixed places of its files, so that queries over different ranges of a table still have tasks in common.
//!
//! Tasks that read the same bytes can be run side by side, and those bytes fetched once. The price is tasks that are
//! more and less even, so a scan is cut this way only while queries compete for the store.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;

use holdfast_plan::graph::Scan;
use holdfast_plan::split::Split;

use super::sizing::Sizing;

/// The row groups that a scan reads of those that start in one aligned part of a file.
pub(super) struct Cell {
    pub splits: Vec<Split>,
    /// The same for every query that reads these columns of this part, whichever of its row groups it wants.
    pub scan_key: u64,
}

/// `None` if scans are not being shared, or the cells would be too many or too empty.
pub(super) fn cut(scan: &Scan, splits: Range<usize>, sizing: Sizing) -> Option<Vec<Cell>> {
    let extents: Vec<Split> =
        sizing.shares_scans().then(|| scan.splits()[splits].iter().flat_map(Split::extents).collect())?;
    let stored_bytes: u64 = extents.iter().map(Split::bytes).sum();
    sizing.cell_sizes(scan.share_of_columns).find_map(|cell_bytes| {
        let cells = || extents.chunk_by(|a, b| place(a, cell_bytes) == place(b, cell_bytes));
        let cell = |run: &[Split]| Cell { splits: Split::joined(run), scan_key: key(scan, place(&run[0], cell_bytes)) };
        sizing.cells_will_do(cells().count() as u64, cell_bytes, stored_bytes).then(|| cells().map(cell).collect())
    })
}

/// For a task that is no cell. It is shared only with one that reads the very same splits.
pub(super) fn scan_key(scan: &Scan, splits: &[Split]) -> u64 {
    key(scan, Vec::from_iter(splits.iter().map(|split| (split.affinity(), split.bytes()))))
}

fn place(extent: &Split, cell_bytes: u64) -> (&str, u64) {
    (&extent.file.pinned.url, extent.extents[0].bytes.start / cell_bytes * cell_bytes)
}

fn key(scan: &Scan, place: impl Hash) -> u64 {
    let mut columns: Vec<_> = scan.spec.columns.iter().map(|column| column.field.name()).collect();
    columns.sort_unstable();
    let mut hasher = DefaultHasher::new();
    (place, columns).hash(&mut hasher);
    hasher.finish()
}
