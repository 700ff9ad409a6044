//! Sends the left side of a join to where the right side lies, if only that one is in the order of the key.
//!
//! The left side's stage is partitioned by stretches of the key, and a task that scans a stretch of the right side
//! reads just the partitions that touch it. So each left row travels about once, however many workers there are, where a
//! broadcast or a runtime filter would go to all of them. The borders of tasks need not be those of partitions: the
//! left side is replicable, so a task may well get more of it than can match.

use std::ops::Range;

use holdfast_plan::body::{Port, Routing};
use holdfast_plan::graph::NodeIndex;
use holdfast_protocol::StageId;

use super::fragment::Fragment;
use super::progress::{Kept, Layout};
use super::stretches::{Hand, MAX_UNEVENNESS, Stretch};
use super::{Walk, sizing};

impl Walk<'_> {
    /// Ends the fragment as a stage with a partition for each of `hands`.
    pub(super) fn cut_by_stretches(
        &mut self,
        index: NodeIndex,
        fragment: Fragment,
        key: usize,
        hands: &[Hand],
    ) -> StageId {
        let stride = hands.len().div_ceil(sizing::MAX_PARTITIONS as usize);
        let borders: Vec<i64> = hands.iter().step_by(stride).skip(1).map(|hand| *hand.stretch.start()).collect();
        let partitions = borders.len() as u32 + 1;
        let routing = Routing::Stretches { key, borders: borders.clone() };
        self.cut_as(index, fragment, (routing, Layout::Stretches { key, borders }, partitions))
    }

    /// Whether the node's rows are ready to be sent by `key`, and worth it. Few rows are better broadcast. So are
    /// those that crowd into a few stretches, since all tasks can then share those.
    pub(super) fn is_sendable(&self, kept: &Kept, key: usize) -> bool {
        let (Layout::Stretches { key: own, .. }, Some(sizes)) = (&kept.layout, &kept.sizes) else { return false };
        let most = MAX_UNEVENNESS * sizes.bytes.div_ceil(kept.partitions.into());
        *own == key
            && !self.sizing.is_small(sizes.bytes)
            && self.sizing.enough_partitions(kept.partitions, sizes.bytes)
            && sizes.partition_bytes.iter().all(|bytes| *bytes <= most)
    }

    /// Whether each task can hold what it is sent through `ports`.
    pub(super) fn can_hold(&self, ports: &[Port], hands: &[Hand]) -> bool {
        let bytes = |kept: &Kept, hand: &Hand| kept.bytes_in(kept.partitions_touching(&hand.stretch));
        let held = |hand| ports.iter().map(|port| bytes(self.stage_at(*port), hand)).sum();
        hands.iter().all(|hand| self.sizing.tasks_to_hold(held(hand)) <= 1)
    }
}

impl Kept {
    /// Those that may have a key in the stretch.
    pub(super) fn partitions_touching(&self, stretch: &Stretch) -> Range<u32> {
        let Layout::Stretches { borders, .. } = &self.layout else { return 0..self.partitions };
        Routing::stretch_of(borders, *stretch.start())..Routing::stretch_of(borders, *stretch.end()) + 1
    }
}
