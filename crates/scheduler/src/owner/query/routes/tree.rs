//! Arranges the workers that want the same bytes, such as a broadcast, in a tree, so that no link carries them more than a few times.
//!
//! A worker's place follows from the order in which they came to want them. The first few, the roots,
//! read from the holders. Each later one reads from its parent, which is then a *relay*. Each zone has a tree of its own.
//!
//! ```text
//!             holders
//!      0         1         2
//!    3 4 5     6 7 8    9 10 11
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use holdfast_protocol::{Holder, NodeId};

use super::as_relay;
use crate::owner::fleet::Fleet;
use crate::owner::query::graph::StageState;

/// A worker serves as many readers as take about this much, since a further hop would cost them more than the wait.
pub(super) const SERVED_BYTES: u64 = 8 << 20;
/// The CPU time of a request, as bytes of rows.
const REQUEST_BYTES: u64 = 128 << 10;
pub(super) const LEAST_CHILDREN: u64 = 3;

#[derive(Debug)]
pub struct Tree {
    roots: usize,
    children: usize,
    /// The workers of each zone, in the order of their places.
    zones: BTreeMap<Arc<str>, Vec<NodeId>>,
    places: BTreeMap<NodeId, usize>,
}

impl Tree {
    pub fn new(roots: usize, children: usize) -> Self {
        Self { roots, children, zones: BTreeMap::new(), places: BTreeMap::new() }
    }

    /// `held_bytes` is what each holder has of the broadcast. There are so many roots that no holder sends more than a relay does.
    fn for_bytes(held_bytes: impl Iterator<Item = u64>) -> Self {
        let costs = Vec::from_iter(held_bytes.map(|bytes| bytes + REQUEST_BYTES));
        let largest = costs.iter().copied().max().unwrap_or(REQUEST_BYTES);
        let total = costs.iter().sum::<u64>().max(largest);
        let roots = (LEAST_CHILDREN * total).max(SERVED_BYTES) / largest;
        let children = (SERVED_BYTES / total).max(LEAST_CHILDREN);
        Self::new(roots as usize, children as usize)
    }

    pub(super) fn of(broadcast: &StageState) -> Self {
        let mut held_bytes = BTreeMap::<_, u64>::new();
        for winner in broadcast.winners() {
            *held_bytes.entry(winner.holder()).or_default() += winner.output().stored_bytes;
        }
        Self::for_bytes(held_bytes.into_values())
    }

    pub fn roots(&self) -> usize {
        self.roots
    }

    /// Returns those of the worker's ancestors that are sound, nearest first.
    pub fn relays(&mut self, fleet: &Fleet, worker: NodeId) -> Vec<Holder> {
        let ancestors = fleet.info(worker).map(|info| self.ancestors(worker, &info.zone));
        ancestors.into_iter().flatten().filter_map(|id| as_relay(fleet, id)).collect()
    }

    /// Gives the worker a place if it has none. Returns its parent, its grandparent and so on.
    fn ancestors(&mut self, worker: NodeId, zone: &Arc<str>) -> Vec<NodeId> {
        let workers = self.zones.entry(zone.clone()).or_default();
        let place = *self.places.entry(worker).or_insert_with(|| {
            workers.push(worker);
            workers.len() - 1
        });
        let parent = |place: &usize| Some(place.checked_sub(self.roots)? / self.children);
        std::iter::successors(parent(&place), parent).map(|place| workers[place]).collect()
    }
}

#[cfg(test)]
mod tests {
    use holdfast_protocol::Role;

    use super::*;

    fn worker(number: u64) -> NodeId {
        NodeId::new(Role::Worker, number)
    }

    #[test]
    fn a_fleet_reads_in_few_hops_within_its_zones_and_each_worker_serves_few() {
        let (mut tree, zones) = (Tree::for_bytes([3 << 20].into_iter()), ["a", "b"].map(Arc::from));
        let mut served = BTreeMap::<_, usize>::new();
        for number in (0..5000).chain(0..5000) {
            let ancestors = tree.ancestors(worker(number), &zones[number as usize % 2]);
            assert!(ancestors.len() <= 6);
            assert!(ancestors.iter().all(|it| it.number() < number && it.number() % 2 == number % 2));
            *served.entry((ancestors.first().copied(), number % 2)).or_default() += 1;
        }
        assert_eq!(served.into_values().max(), Some(2 * 3));
    }

    #[test]
    fn more_workers_read_from_the_holders_if_the_broadcast_is_small_or_many_hold_it() {
        let roots = |holders, bytes| Tree::for_bytes(std::iter::repeat_n(bytes, holders)).roots;
        assert_eq!([roots(1, 64 << 20), roots(16, 4 << 20), roots(1, 1000), roots(0, 0)], [3, 48, 63, 64]);
    }
}
