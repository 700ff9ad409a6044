//! Through which workers a reader gets an input: a `tree` of relays for a broadcast, and `mergers` for a wide shuffle.
//!
//! Routes are only advice. Lineage does not know them, a successor chooses afresh, and a reader whose route fails asks the holders.

mod mergers;
mod tree;

use std::collections::BTreeMap;

use holdfast_protocol::{Holder, NodeId, Read, Relays, StageId, TaskId};

use self::mergers::Grid;
pub(super) use self::tree::Tree;
use super::attempts::Attempts;
use super::graph::Graph;
use crate::owner::fleet::Fleet;

/// A worker whose link has less than this part of the usual speed would hold up all who read through it.
const LEAST_LINK_SPEED: f64 = 0.3;

pub(super) struct View<'a> {
    pub fleet: &'a Fleet,
    pub graph: &'a Graph,
    pub attempts: &'a Attempts,
    /// A shuffle may be merged if it has more holders than this.
    pub merge_above_holders: usize,
}

#[derive(Debug, Default)]
pub(super) struct Routes {
    /// By the stage that is broadcast.
    trees: BTreeMap<StageId, Tree>,
    /// By the reading stage and the position of the read. `None` if it is not merged.
    grids: BTreeMap<(StageId, usize), Option<Grid>>,
}

impl Routes {
    /// Returns a route for each read of an attempt that is about to be launched, or `None` for one from the holders.
    pub fn choose(&mut self, view: &View<'_>, task: TaskId, reads: &[Read], worker: NodeId) -> Vec<Option<Relays>> {
        let stage = &view.graph[task.stage];
        let route = |(port, read)| {
            let input = &view.graph[stage.definition().inputs[port]];
            let grid = self.grids.entry((task.stage, port)).or_insert_with(|| Grid::of(view, stage, port));
            grid.as_mut().and_then(|grid| grid.route(view, task, input.id())).or_else(|| {
                let readers = stage.tasks().len().min(view.fleet.placement.workers());
                let is_broadcast = readers > tree::LEAST_CHILDREN as usize && input.is_all_in(read);
                let tree = is_broadcast.then(|| self.trees.entry(input.id()).or_insert_with(|| Tree::of(input)))?;
                (readers > tree.roots()).then(|| Relays::Tree(tree.relays(view.fleet, worker)))
            })
        };
        reads.iter().enumerate().map(route).collect()
    }
}

/// `None` for a worker that others should not be made to depend on.
fn as_relay(fleet: &Fleet, id: NodeId) -> Option<Holder> {
    let info = fleet.info(id).filter(|_| fleet.is_active(id))?;
    let speed = fleet.speed(id);
    let is_quick = speed.sending.min(speed.receiving) >= LEAST_LINK_SPEED;
    is_quick.then(|| Holder { id, url: info.url.clone(), zone: info.zone.clone() })
}
