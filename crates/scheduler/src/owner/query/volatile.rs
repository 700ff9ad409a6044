//! How stages that cannot be repeated keep to one history.
//!
//! A volatile stage's winners are *chosen*, in the ledger, before anything reads them. They are not saved first: most
//! queries are over in a second and would pay for an upload that they never use. If a chosen output is lost while
//! still needed, everything made from the choice is *rolled back* with it. Pages cannot be rolled back, so before the
//! first is published ahead of the rest, the query is *sealed*: the volatile outputs that it rests on are saved.

use std::time::Duration;

use holdfast_protocol::{AttemptEnd, Entry, ErrorCode, MarkKind, QueryError, StageId};

use super::Query;
use super::graph::Winner;
use crate::owner::Shared;
use crate::{Event, Time};

/// A query of this age has enough to lose by a rollback to save volatile outputs as they are made.
const SAVE_AFTER: Duration = Duration::from_secs(5);

impl Query {
    pub(super) fn saves_volatile_outputs(&self, now: Time) -> bool {
        self.graph.has_rolled_back() || self.recorder.age(now) >= SAVE_AFTER
    }

    pub(super) fn choose_winners(&mut self, shared: &mut Shared, stage: StageId) {
        if self.graph.choose(stage, |choice| self.writer.push(Entry::Chosen(choice))) {
            shared.counters.count(Event::WinnersChosen);
            if self.saves_volatile_outputs(shared.now) {
                self.orders.save(&mut shared.fleet, self.graph[stage].winners());
            }
        }
    }

    pub(super) fn roll_back(&mut self, shared: &mut Shared, broken: StageId) {
        let reaches_result = self.graph.downstream(broken).last().is_some_and(|&last| self.graph[last].is_result());
        if self.publication.has_begun() && reaches_result {
            let label = &self.graph[broken].definition().label;
            let message = format!("published pages rest on an output of stage {} ({label}) that is gone", broken.0);
            return self.fail(shared, QueryError::new(ErrorCode::OutputLost, message));
        }
        shared.counters.count(Event::Rollback);
        self.recorder.mark(shared.now, MarkKind::Rollback, None);
        let dropped = self.graph.roll_back(broken);
        self.discard_stages(shared, dropped);
    }

    /// Has the workers drop every attempt and output of stages that were reset.
    pub(super) fn discard_stages(&mut self, shared: &mut Shared, dropped: Vec<(StageId, Vec<Winner>)>) {
        for (stage, winners) in dropped {
            for id in self.attempts.select(|id, _| id.task.stage == stage) {
                self.cancel(shared, id, AttemptEnd::Lost);
            }
            self.orders.discard_all(&mut shared.fleet, &winners);
        }
    }
}
