//! What must hold of a query between any two events. The simulator checks it after every one.

use holdfast_protocol::NodeId;

use super::{Phase, Query};
use crate::owner::Shared;

impl Query {
    pub fn check_invariants(&self, shared: &Shared) {
        self.graph.check_invariants();
        self.attempts.check_invariants();
        let (id, fleet) = (self.id(), &shared.fleet);
        assert!(self.phase != Phase::Claiming || self.attempts.is_empty(), "{id} runs before it is claimed");
        let holders = self.graph.winners().flat_map(|winner| winner.copies());
        for worker in self.workers_of_attempts().chain(holders) {
            assert!(self.has_used(worker), "{worker} would not hear of the end of {id}");
            assert!(!fleet.is_gone(worker), "{id} counts on {worker}, which has gone");
        }
        if self.phase == Phase::Running && !self.is_stale() {
            let is_coming = |task| self.attempts.of(task).any(|(_, attempt)| attempt.is_reliable(fleet));
            self.graph.check_lineage(&self.planning.open().collect(), fleet, is_coming);
        }
    }

    /// One for each attempt.
    pub fn workers_of_attempts(&self) -> impl Iterator<Item = NodeId> {
        self.attempts.iter().map(|(_, attempt)| attempt.worker)
    }
}
