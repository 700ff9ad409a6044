//! Cuts row groups into slices, where whole ones would leave cores idle: two row groups keep only two cores busy, and
//! fifteen keep twelve busy for five eighths of the time. See journal/idle-cores.md.

use holdfast_plan::graph::{Kind, NodeIndex, Shrink};
use holdfast_plan::split::Split;

use super::Walk;
use super::weights::even_runs;

impl Walk<'_> {
    /// Takes the splits of each task of a scan, and gives a more even cut if there is one that is worth its cost.
    pub(super) fn in_slices(&self, index: NodeIndex, whole: &[Vec<Split>]) -> Option<Vec<Vec<Split>>> {
        let scan = self.scan(index);
        let may_stop_early = |kind: &Kind| matches!(kind, Kind::Partial(_, Shrink::Any(_) | Shrink::AnyGroups(_)));
        // Each worker that has a slice fetches the row group's whole columns, which costs too much over a network.
        if scan.is_remote() || self.graph.nodes.iter().any(|node| may_stop_early(&node.kind)) {
            return None;
        }
        let bytes = |splits: &Vec<Split>| scan.read_bytes_of(splits.iter().map(Split::bytes).sum());
        let (all_bytes, longest) = (whole.iter().map(bytes).sum(), whole.iter().map(bytes).max()?);
        let tasks = self.sizing.sliced_scan_tasks(all_bytes, longest).filter(|tasks| *tasks >= whole.len() as u64)?;
        let slices = Vec::from_iter(whole.iter().flatten().flat_map(Split::slices));
        let runs = even_runs(&self.weights(&slices), tasks);
        let sliced = Vec::from_iter(runs.into_iter().map(|run| Split::joined(&slices[run])));
        (sliced.iter().map(bytes).max()? <= longest / 5 * 4).then_some(sliced)
    }
}
