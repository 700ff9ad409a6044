//! Congestion control for the readers of a shuffle.
//!
//! Under heavy churn, restores can fill the links. Readers that share what is left then all take longer than a worker lasts.
//! Each is lost with what it has read, and the stage never ends, although a few at a time would finish.
//!
//! So a stage is *congested* once it has lost as many attempts in a row as it has running, each of which mostly waited for its
//! fetches. Only half of the workers then run it, with one attempt each, and the others do the restores.
//! Several such stages share that half, and the earliest goes first.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_protocol::{AttemptId, NodeId, StageId, TaskMetrics};

use super::Query;
use super::attempts::Running;
use crate::owner::Shared;

/// Fewer attempts in a row are lost, or finish, by chance.
const LEAST_STREAK: usize = 8;

#[derive(Clone, Copy, Debug)]
pub(super) enum State {
    Flowing { lost_in_a_row: usize },
    Congested { finished_in_a_row: usize },
}

/// A stage without an entry is flowing, and has lost no attempt since the last one finished.
pub(super) type Congestion = BTreeMap<StageId, State>;

impl Query {
    /// The attempt is about to go with its worker.
    pub(super) fn note_lost_reader(&mut self, id: AttemptId) {
        let stage = id.task.stage;
        if !self.attempts.get(id).is_some_and(|it| has_mostly_fetched(it.metrics)) {
            return;
        }
        let state = self.congestion.entry(stage).or_insert(State::Flowing { lost_in_a_row: 0 });
        let is_too_many = |lost| {
            lost >= LEAST_STREAK
                && self.graph.inputs(stage).any(|it| it.exchange.restores() && it.exchange.demand.loses_readers)
                && lost >= self.attempts.iter().filter(|(id, _)| id.task.stage == stage).count()
        };
        *state = match *state {
            State::Flowing { lost_in_a_row: lost } if !is_too_many(lost + 1) => {
                State::Flowing { lost_in_a_row: lost + 1 }
            }
            _ => State::Congested { finished_in_a_row: 0 },
        };
    }

    pub(super) fn note_finished_reader(&mut self, stage: StageId) {
        match self.congestion.get_mut(&stage) {
            Some(State::Congested { finished_in_a_row: finished }) if *finished + 1 < LEAST_STREAK => *finished += 1,
            _ => drop(self.congestion.remove(&stage)),
        }
    }

    /// If this stage is congested, returns the workers that run it or an earlier one that is. A later one may be waiting for it.
    pub(super) fn congested_readers_of(&self, shared: &Shared, stage: StageId) -> BTreeSet<NodeId> {
        let is_congested = matches!(self.congestion.get(&stage), Some(State::Congested { .. }));
        let readers = self.congested_readers(shared).filter(|(id, _)| is_congested && id.task.stage <= stage);
        readers.map(|(_, it)| it.worker).collect()
    }

    /// Returns the workers that should start no restore. A reader that is blocked has no use for its link.
    pub(super) fn reserved_links(&self, shared: &Shared) -> BTreeSet<NodeId> {
        self.congested_readers(shared).filter(|(_, it)| it.blocked_since.is_none()).map(|(_, it)| it.worker).collect()
    }

    /// Leaves out the attempts that may never end, or not before another has been launched.
    fn congested_readers(&self, shared: &Shared) -> impl Iterator<Item = (AttemptId, &Running)> {
        let is_congested = |stage: &StageId| matches!(self.congestion.get(stage), Some(State::Congested { .. }));
        let attempts = self.congestion.keys().any(is_congested).then(|| self.attempts.iter());
        attempts.into_iter().flatten().filter(move |(id, it)| {
            is_congested(&id.task.stage) && !it.paused && !it.straggler && shared.fleet.is_active(it.worker)
        })
    }
}

/// Returns how many workers may run a congested stage.
pub(super) fn most_readers(shared: &Shared) -> usize {
    (shared.fleet.placement.workers() / 2).max(1)
}

fn has_mostly_fetched(metrics: TaskMetrics) -> bool {
    metrics.run_us - metrics.peer_wait_us() < metrics.run_us / 2
}
