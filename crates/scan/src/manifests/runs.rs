//! Groups a manifest's splits into runs. Each run goes whole to one task of the scan.

use holdfast_plan::body::ReadManifests;
use holdfast_plan::files::ManifestRef;
use holdfast_plan::split::{Extent, OPEN_COST_BYTES, Split, Splits, keep_by_path};
use holdfast_tables::prune::Pruner;
use holdfast_tables::schema::TableColumn;
use itertools::Itertools;

/// Takes the files of one manifest in order. Those that are ruled out count too, so every query cuts at the same places.
pub struct RunCutter<'a> {
    action: &'a ReadManifests,
    run: u64,
    filled_bytes: u64,
    splits: Vec<Split>,
    /// For each extent of the splits in turn, the number of its run.
    runs: Vec<u64>,
}

impl<'a> RunCutter<'a> {
    pub fn new(action: &'a ReadManifests) -> Self {
        Self { action, run: 0, filled_bytes: 0, splits: Vec::new(), runs: Vec::new() }
    }

    /// Adds a file that is to be read.
    pub fn add(&mut self, split: Split) {
        self.advance(&split.extents, true);
        self.splits.push(split);
    }

    /// Steps over a file with these extents.
    pub fn skip(&mut self, extents: &[Extent]) {
        self.advance(extents, false);
    }

    fn advance(&mut self, extents: &[Extent], is_read: bool) {
        for extent in extents {
            if self.filled_bytes >= self.action.run_bytes {
                (self.run, self.filled_bytes) = (self.run + 1, 0);
            }
            self.filled_bytes = self.filled_bytes.saturating_add(extent.bytes.end - extent.bytes.start);
            self.runs.extend(is_read.then_some(self.run));
        }
        self.filled_bytes = self.filled_bytes.saturating_add(OPEN_COST_BYTES);
    }

    /// Returns the runs with their partitions, without the files whose path fails a filter. `columns` are those of the
    /// pruner's schema.
    pub fn finish(self, manifest: &ManifestRef, columns: &[TableColumn], pruner: &Pruner) -> Vec<(u32, Splits)> {
        let files = self.splits.iter().zip(keep_by_path(&self.splits, columns, pruner));
        let extents = files.flat_map(|(split, keep)| split.extents().map(move |extent| keep.then_some(extent)));
        let extents = extents.zip(self.runs).filter_map(|(extent, run)| Some((extent?, run))).collect_vec();
        let partition_of = manifest.partitioner(self.action.partitions);
        let run = |run: &[(Split, u64)]| (partition_of(run[0].1), Splits(Split::joined(run.iter().map(|it| &it.0))));
        extents.chunk_by(|a, b| a.1 == b.1).map(run).collect()
    }
}
