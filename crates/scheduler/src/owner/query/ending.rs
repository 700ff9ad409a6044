//! How a query ends, or leaves this owner.

use holdfast_protocol::{AttemptEnd, Ending, Entry, Outcome, QueryError};

use super::latency::Activity;
use super::{Phase, Query};
use crate::owner::{Action, Shared};

impl Query {
    /// A write that is prepared may be in its table already, so nothing that happens here fails it.
    pub(super) fn fail(&mut self, shared: &Shared, error: QueryError) {
        if self.commit.is_none() {
            self.conclude(shared, Outcome::Failed(error));
        }
    }

    pub(super) fn conclude(&mut self, shared: &Shared, outcome: Outcome) {
        if self.phase != Phase::Ending {
            self.phase = Phase::Ending;
            self.latency.turn_to(shared.now, Activity::Over);
            let mut stats = self.stats();
            if outcome == Outcome::Complete {
                stats.tasks_finished = stats.tasks;
            }
            let age_ms = self.recorder.age_ms(shared.now);
            let ending = Ending::new(&self.acceptance, outcome, stats, age_ms, shared.skew.wall_us);
            self.writer.push(Entry::Ended(ending));
        }
    }

    /// The ledger says that the query has ended, so the workers may drop it.
    pub fn close(mut self, shared: &mut Shared) {
        self.abandon_attempts(shared);
        shared.pressure.note_served(self.lane(), self.workload.take_served_us());
        self.orders.end(&mut shared.fleet);
        let profile = Box::new(self.profile(shared.now));
        shared.act(Action::Ended { query: self.id().clone(), profile });
    }

    /// Somebody else owns the query now. What the workers have of it is theirs to adopt.
    pub fn disown(mut self, shared: &mut Shared) {
        self.abandon_attempts(shared);
        self.orders.disown(&mut shared.fleet);
    }

    fn abandon_attempts(&mut self, shared: &mut Shared) {
        for id in self.attempts.select(|_, _| true) {
            self.dismiss(shared, id, AttemptEnd::Discarded);
        }
    }
}
