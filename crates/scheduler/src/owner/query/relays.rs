//! Arranges the workers that read a broadcast in a tree, so that no link carries it more than a few times.
//!
//! A worker's place follows from the order in which it got its first task that reads the broadcast. The first few, the roots,
//! read from the holders. Each later one reads from its parent, which is then a *relay*. Each zone has a tree of its own.
//!
//! ```text
//!             holders
//!      0         1         2
//!    3 4 5     6 7 8    9 10 11
//! ```
//!
//! The tree is only advice. Lineage does not know it, a successor begins another, and a reader whose relays fail asks the holders.

use std::collections::BTreeMap;
use std::sync::Arc;

use holdfast_protocol::{Holder, NodeId, Read, Relays, StageId, Task, TaskId};

use super::Query;
use super::graph::StageState;
use crate::owner::Shared;
use crate::owner::fleet::Fleet;

/// A worker serves as many readers as take about this much, since a further hop would cost them more than the wait.
pub(super) const SERVED_BYTES: u64 = 8 << 20;
/// The CPU time of a request, as bytes of rows.
const REQUEST_BYTES: u64 = 128 << 10;
const LEAST_CHILDREN: u64 = 3;
/// A worker whose link has less than this part of the usual speed would hold up all who read through it.
const LEAST_LINK_SPEED: f64 = 0.3;

/// By the stage that is broadcast.
pub(super) type Trees = BTreeMap<StageId, Tree>;

#[derive(Debug)]
pub(super) struct Tree {
    roots: usize,
    children: usize,
    /// The workers of each zone, in the order of their places.
    zones: BTreeMap<Arc<str>, Vec<NodeId>>,
    places: BTreeMap<NodeId, usize>,
}

impl Tree {
    /// `held_bytes` is what each holder has of the broadcast. There are so many roots that no holder sends more than a relay does.
    fn new(held_bytes: impl Iterator<Item = u64>) -> Self {
        let costs = Vec::from_iter(held_bytes.map(|bytes| bytes + REQUEST_BYTES));
        let largest = costs.iter().copied().max().unwrap_or(REQUEST_BYTES);
        let total = costs.iter().sum::<u64>().max(largest);
        let roots = (LEAST_CHILDREN * total).max(SERVED_BYTES) / largest;
        let children = (SERVED_BYTES / total).max(LEAST_CHILDREN);
        Self { roots: roots as usize, children: children as usize, zones: BTreeMap::new(), places: BTreeMap::new() }
    }

    fn of(broadcast: &StageState) -> Self {
        let mut held_bytes = BTreeMap::<_, u64>::new();
        for winner in broadcast.winners() {
            *held_bytes.entry(winner.holder()).or_default() += winner.output().stored_bytes;
        }
        Self::new(held_bytes.into_values())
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

impl Query {
    /// Returns `Launch::relays` for an attempt of `id`, whose reads are those of `task`.
    pub(super) fn relays(&mut self, shared: &Shared, id: TaskId, task: &Task, worker: NodeId) -> Vec<Option<Relays>> {
        let for_read = |(port, read)| {
            self.mergers(shared, id, port).or_else(|| self.ancestors(&shared.fleet, id.stage, port, read, worker))
        };
        task.reads.iter().enumerate().map(for_read).collect()
    }

    /// `None` unless the read is of a broadcast with more readers than its tree has roots.
    fn ancestors(
        &mut self,
        fleet: &Fleet,
        reader: StageId,
        port: usize,
        read: &Read,
        worker: NodeId,
    ) -> Option<Relays> {
        let readers = self.graph[reader].tasks().len().min(fleet.placement.workers());
        let input = &self.graph[self.graph[reader].definition().inputs[port]];
        let info = fleet.info(worker).filter(|_| readers as u64 > LEAST_CHILDREN && input.is_all_in(read))?;
        let tree = self.trees.entry(input.id()).or_insert_with(|| Tree::of(input));
        let ancestors = (readers > tree.roots).then(|| tree.ancestors(worker, &info.zone))?;
        Some(Relays::Tree(ancestors.into_iter().filter_map(|id| as_relay(fleet, id)).collect()))
    }
}

/// `None` for a worker that others should not be made to depend on.
pub(super) fn as_relay(fleet: &Fleet, id: NodeId) -> Option<Holder> {
    let info = fleet.info(id).filter(|_| fleet.is_active(id) && fleet.sickness(id).is_none())?;
    let speed = fleet.speed(id);
    let is_quick = speed.sending.min(speed.receiving) >= LEAST_LINK_SPEED;
    is_quick.then(|| Holder { id, url: info.url.clone(), zone: info.zone.clone() })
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
        let (mut tree, zones) = (Tree::new([3 << 20].into_iter()), ["a", "b"].map(Arc::from));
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
        let roots = |holders, bytes| Tree::new(std::iter::repeat_n(bytes, holders)).roots;
        assert_eq!([roots(1, 64 << 20), roots(16, 4 << 20), roots(1, 1000), roots(0, 0)], [3, 48, 63, 64]);
    }
}
