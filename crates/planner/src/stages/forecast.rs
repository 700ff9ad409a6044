//! Most scans wait for the other side of a join, and meanwhile the links are idle. But how a scan is cut into tasks
//! depends on nothing that it waits for, so workers can be told at the outset what they will be asked to read.

use holdfast_plan::graph::{Kind, NodeIndex, Shrink};
use holdfast_plan::split::Splits;
use holdfast_protocol::{ExpectedTask, Forecast, codec};
use itertools::Itertools;

use super::Walk;

impl Walk<'_> {
    /// Once the first step has been taken.
    pub(super) fn forecasts(&mut self) -> Vec<Forecast> {
        // Beneath a LIMIT, a scan may stop after its first file. And while queries compete for the store, no link is idle.
        if self.sizing.shares_scans()
            || self.graph.nodes.iter().any(|node| matches!(node.kind, Kind::Partial(_, Shrink::Any(_))))
        {
            return Vec::new();
        }
        let scans: Vec<_> = self.undefined.iter().copied().unique().filter(|scan| self.is_foreseeable(*scan)).collect();
        scans.into_iter().map(|scan| self.forecast(scan)).collect()
    }

    /// Whether it is likely to need all that its own predicates leave, and is short enough for a head start to matter.
    fn is_foreseeable(&self, index: NodeIndex) -> bool {
        let scan = self.scan(index);
        scan.is_remote()
            && self.sizing.scans_briefly(scan.stored_bytes())
            && !self.has_entries(index)
            && !self.thinned.contains(&index)
            && !self.graph.nodes.iter().any(|node| !node.scalars.is_empty() && node.inputs == [index])
    }

    fn forecast(&mut self, index: NodeIndex) -> Forecast {
        let scan = self.scan(index);
        let cut = Vec::from_iter(self.cut_splits(index, 0..scan.splits().len()).into_iter().map(Splits));
        let weights = self.sizing.weights(scan.splits());
        self.progress.forecast_tasks.insert(index, self.sizing.scan_tasks(weights.iter().sum(), weights.len() as u64));
        let bytes = (scan.stored_bytes() as f64 * f64::from(scan.share_of_columns)) as u64;
        let task = |splits: &Splits| Some(ExpectedTask::new(splits.first()?.affinity(), codec::encode(splits)));
        Forecast {
            spec: codec::encode(&scan.spec),
            tasks: cut.iter().filter_map(task).collect(),
            task_bytes: bytes / cut.len() as u64,
        }
    }
}
