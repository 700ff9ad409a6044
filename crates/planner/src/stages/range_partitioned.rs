//! The range-partitioned join: moves only the left side, if the right side is clustered by the key.
//!
//! The left side's stage is partitioned by key ranges, and a task that scans a key range of the right side
//! reads just the partitions that touch it. So each left row travels about once, however many workers there are, where
//! a broadcast or a runtime filter would go to all of them. The boundaries of tasks need not be those of partitions:
//! the left side is replicable, so a task may well get more of it than can match.

use std::ops::Range;

use holdfast_plan::body::{Port, Routing};
use holdfast_plan::graph::NodeIndex;
use holdfast_protocol::StageId;

use super::fragment::Fragment;
use super::key_ranges::{KeyRange, MAX_UNEVENNESS, RangeTask};
use super::progress::{Layout, Materialized};
use super::{Walk, sizing};

impl Walk<'_> {
    /// Ends the fragment as a stage with a partition for each of `range_tasks`.
    pub(super) fn cut_by_key_ranges(
        &mut self,
        index: NodeIndex,
        fragment: Fragment,
        key: usize,
        range_tasks: &[RangeTask],
    ) -> StageId {
        let stride = range_tasks.len().div_ceil(sizing::WIDE as usize);
        let boundaries: Vec<i64> =
            range_tasks.iter().step_by(stride).skip(1).map(|range_task| *range_task.key_range.start()).collect();
        let partitions = boundaries.len() as u32 + 1;
        let routing = Routing::KeyRanges { key, boundaries: boundaries.clone() };
        self.cut_as(index, fragment, (routing, Layout::KeyRanges { key, boundaries }, partitions))
    }

    /// Whether the node's rows are range-partitioned by `key`, and worth reading so. Few rows are better broadcast. So
    /// are those that crowd into a few key ranges, since all tasks can then share those.
    pub(super) fn is_range_partitioned(&self, materialized: &Materialized, key: usize) -> bool {
        let (Layout::KeyRanges { key: own, .. }, Some(sizes)) = (&materialized.layout, &materialized.sizes) else {
            return false;
        };
        let most = MAX_UNEVENNESS * sizes.bytes.div_ceil(materialized.partitions.into());
        *own == key
            && !self.sizing.is_small(sizes.bytes)
            && self.sizing.enough_partitions(materialized.partitions, sizes.bytes)
            && sizes.partition_bytes.iter().all(|bytes| *bytes <= most)
    }

    /// Whether each task can hold what it is sent through `ports`.
    pub(super) fn can_hold(&self, ports: &[Port], range_tasks: &[RangeTask]) -> bool {
        let bytes = |materialized: &Materialized, range_task: &RangeTask| {
            materialized.bytes_in(materialized.partitions_touching(&range_task.key_range))
        };
        let held = |range_task| ports.iter().map(|port| bytes(self.stage_at(*port), range_task)).sum();
        range_tasks.iter().all(|range_task| self.sizing.tasks_to_hold(held(range_task)) <= 1)
    }
}

impl Materialized {
    /// Those that may have a key in the key range.
    pub(super) fn partitions_touching(&self, key_range: &KeyRange) -> Range<u32> {
        let Layout::KeyRanges { boundaries, .. } = &self.layout else { return 0..self.partitions };
        Routing::key_range_of(boundaries, *key_range.start())..Routing::key_range_of(boundaries, *key_range.end()) + 1
    }
}
