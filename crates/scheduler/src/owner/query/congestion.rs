//! Congestion control for the readers of a shuffle.
//!
//! Under heavy churn, restores can fill the links. Readers that share what is left then all take longer than a worker lasts.
//! Each is lost with what it has read, and the stage never ends, although a few at a time would finish.
//!
//! So a stage is *congested* once it has lost as many attempts in a row as it has running, each of which mostly waited for its
//! fetches. Only half of the workers then run it, with one attempt each, and the others do the restores.
//! Several such stages share that half, and the earliest goes first.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_protocol::{AttemptId, NodeId, StageId};

use super::attempts::{Attempts, Running};
use super::graph::Graph;
use crate::owner::fleet::Fleet;

/// Fewer attempts in a row are lost, or finish, by chance.
const LEAST_STREAK: usize = 8;

#[derive(Clone, Copy, Debug)]
enum State {
    Flowing { lost_in_a_row: usize },
    Congested { finished_in_a_row: usize },
}

/// A stage without an entry is flowing, and has lost no attempt since the last one finished.
#[derive(Debug, Default)]
pub(super) struct Congestion(BTreeMap<StageId, State>);

impl Congestion {
    /// The attempt is about to go with its worker.
    pub fn note_loss(&mut self, graph: &Graph, attempts: &Attempts, id: AttemptId) {
        let stage = id.task.stage;
        let has_mostly_fetched = |it: &Running| it.metrics.run_us - it.metrics.peer_wait_us() < it.metrics.run_us / 2;
        if !attempts.get(id).is_some_and(has_mostly_fetched) {
            return;
        }
        let state = self.0.entry(stage).or_insert(State::Flowing { lost_in_a_row: 0 });
        let is_too_many = |lost| {
            lost >= LEAST_STREAK
                && graph.inputs(stage).any(|it| it.exchange.restores() && it.exchange.demand.loses_readers)
                && lost >= attempts.of_stage(stage).count()
        };
        *state = match *state {
            State::Flowing { lost_in_a_row: lost } if !is_too_many(lost + 1) => {
                State::Flowing { lost_in_a_row: lost + 1 }
            }
            _ => State::Congested { finished_in_a_row: 0 },
        };
    }

    pub fn note_success(&mut self, stage: StageId) {
        match self.0.get_mut(&stage) {
            Some(State::Congested { finished_in_a_row: finished }) if *finished + 1 < LEAST_STREAK => *finished += 1,
            _ => drop(self.0.remove(&stage)),
        }
    }

    /// Returns the workers that may get no task of this stage, or `None` if no worker may. If it is congested, those are the ones
    /// that run it or an earlier stage that is. A later one may be waiting for it.
    pub fn reserved_from(&self, fleet: &Fleet, attempts: &Attempts, stage: StageId) -> Option<BTreeSet<NodeId>> {
        let readers = self.readers(fleet, attempts).filter(|(id, _)| self.has(stage) && id.task.stage <= stage);
        let workers = BTreeSet::from_iter(readers.map(|(_, it)| it.worker));
        (workers.len() < (fleet.placement.workers() / 2).max(1)).then_some(workers)
    }

    /// Returns the workers that should start no restore. A reader that is blocked has no use for its link.
    pub fn reserved_links(&self, fleet: &Fleet, attempts: &Attempts) -> BTreeSet<NodeId> {
        self.readers(fleet, attempts).filter(|(_, it)| it.blocked_since.is_none()).map(|(_, it)| it.worker).collect()
    }

    fn has(&self, stage: StageId) -> bool {
        matches!(self.0.get(&stage), Some(State::Congested { .. }))
    }

    /// Leaves out the attempts that may never end, or not before another has been launched.
    fn readers<'a>(&self, fleet: &Fleet, attempts: &'a Attempts) -> impl Iterator<Item = (AttemptId, &'a Running)> {
        let all = self.0.keys().filter(|&&stage| self.has(stage)).flat_map(|&stage| attempts.of_stage(stage));
        all.filter(|(_, it)| !it.paused && !it.straggler && fleet.is_active(it.worker))
    }
}
