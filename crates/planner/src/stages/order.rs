//! A large ORDER BY: sample the rows, choose ranges, and let each task of the result sort one range.

use holdfast_plan::body::{Action, Operator, Routing};
use holdfast_plan::graph::{NodeIndex, SortKey};
use holdfast_protocol::{Optimization, Repeatability, StageId};

use super::exchange::Size;
use super::fragment::{Fragment, Partitioning};
use super::progress::Layout;
use super::{Decided, Walk};

/// Enough for ranges that are even to within about a tenth.
const SAMPLES_PER_RANGE: u64 = 100;

impl Walk<'_> {
    /// The node's rows, spread so that sorting within each task sorts them all.
    pub(super) fn order(&mut self, index: NodeIndex, keys: &[SortKey]) -> Decided<Fragment> {
        let ranged = self.progress.all_for(index).find(|materialized| materialized.layout == Layout::Ranges);
        if let Some(stage) = ranged.map(|materialized| materialized.stage) {
            return Ok(self.read_partitioned(stage, Partitioning::Ranges));
        }
        let fragment = self.distribute(index, &[])?;
        if fragment.is_single() {
            return Ok(fragment);
        }
        let stage = match self.progress.materialized_for(index, &[]) {
            Some(materialized) => materialized.stage,
            None => self.cut(index, fragment, &[], 1),
        };
        let size = self.sizes(stage)?;
        if self.sizing.sorts_in_one_task(size.bytes) || !Optimization::RangePartitionedSort.is_enabled() {
            return Ok(self.read_whole(stage));
        }
        let ranged = self.divide(index, stage, size, keys)?;
        Ok(self.read_partitioned(ranged, Partitioning::Ranges))
    }

    fn divide(&mut self, index: NodeIndex, rows: StageId, size: Size, keys: &[SortKey]) -> Decided<StageId> {
        let ranges = self.sizing.read_tasks(size.bytes) as u32;
        let stride = (size.rows / (u64::from(ranges) * SAMPLES_PER_RANGE)).max(1);
        let plain = || (Routing::Single, Layout::Aside, 1);
        let on_top =
            |action, input: Fragment| Fragment { root: Operator::new(index, action, vec![input.root]), ..input };

        // Any sample will do, but all tasks must route by one choice of bounds.
        let sample = on_top(Action::Sample { stride }, self.read(rows)?);
        let sample = self.materialize(index, sample, plain(), Repeatability::Equivalent);
        let bounds = on_top(Action::Bounds { keys: keys.to_vec(), ranges }, self.read_whole(sample));
        let bounds = self.materialize(index, bounds, plain(), Repeatability::Volatile);

        let (mut fragment, bounds) = (self.read(rows)?, self.read_whole(bounds));
        fragment.whole.extend(bounds.whole);
        let routing = Routing::Range { keys: keys.to_vec(), bounds: Box::new(bounds.root) };
        Ok(self.materialize(index, fragment, (routing, Layout::Ranges, ranges), Repeatability::Exact))
    }
}
