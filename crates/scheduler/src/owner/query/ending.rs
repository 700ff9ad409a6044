//! How a query ends, or leaves this owner. `stall`, `probation` and `handover` say when it is to be given up.

use holdfast_protocol::{AttemptEnd, Ending, Entry, ErrorCode, Outcome, QueryError};

use super::latency::Activity;
use super::stall::{Circumstance, Repair, has_long_runner};
use super::{Offer, Phase, Query, Round};
use crate::Time;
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

    pub(super) fn note_repair(&mut self, shared: &Shared, repair: Repair) {
        let missing = self.graph.stages().iter().map(|stage| stage.need().missing()).sum();
        self.stall.note_repair(shared.now, repair, missing);
    }

    pub(super) fn check_progress(&mut self, shared: &Shared) {
        if self.search.holds_up_query(shared.now) {
            self.stall.note_trouble(QueryError::new(ErrorCode::StoreUnavailable, "its saved outputs cannot be listed"));
        }
        let circumstance = self.circumstance(shared);
        if let Some(error) = self.stall.handle_tick(shared.now, circumstance, shared.settings.stall_timeout)
            && !has_long_runner(shared, &self.attempts, &self.graph)
        {
            self.fail(shared, error);
        }
    }

    fn circumstance(&self, shared: &Shared) -> Circumstance {
        let waits_for_slot = || self.may_launch(shared.now);
        let is_waiting = || !self.is_admitted || !self.writer.is_idle() || waits_for_slot();
        let can_run = || self.attempts.iter().any(|(id, _)| self.graph.has_all_inputs(id.task.stage));
        match () {
            () if shared.fleet.placement.workers() == 0 => Circumstance::NoWorkers,
            () if self.is_paused(shared) => Circumstance::Waiting,
            () if self.is_admitted && self.search.holds_up_query(shared.now) => Circumstance::BeingTried,
            () if self.attempts.is_empty() && is_waiting() => Circumstance::Waiting,
            () if !self.attempts.is_empty() && self.attempts.iter().all(|(_, it)| it.awaits_core) => {
                Circumstance::Waiting
            }
            () if can_run() || waits_for_slot() => Circumstance::BeingTried,
            () => Circumstance::Blocked,
        }
    }

    pub(super) fn review_probation(&mut self, shared: &Shared) {
        let overdue = self.probation.handle_tick(shared, self.phase, self.commit.is_some(), &mut self.writer);
        if let Some(error) = overdue.or_else(|| self.probation.is_held().then(|| self.passed_limit(shared))?) {
            self.fail(shared, error);
        }
    }

    /// Returns the position of the record that will have the waits, if they are worth one.
    pub(super) fn record_waits(&mut self, now: Time) -> Option<u32> {
        let waited = self.commit.as_ref().map_or_else(|| self.stall.waited(), |commit| commit.waited(now));
        self.recorded_waits.record(now, waited, &mut self.writer)
    }

    pub fn offer_to_peers(&self, shared: &Shared) -> Option<Offer> {
        // A query can do without a search of the store, unless a choice is about to be given up for want of its answer.
        let needs_search = self.phase == Phase::Running && self.graph.broken_since().is_some();
        let on_store = self.writer.unstored_since().or(self.search.unanswered_since().filter(|_| needs_search));
        Offer::if_stuck(shared, self.id(), &self.round, on_store, self.commit.as_ref(), &self.writer)
    }

    /// Offers a query that waits for a place, unless it came by an offer.
    pub fn offer_from_queue(&self, shared: &Shared) -> Option<Offer> {
        let may_move = !self.is_admitted && self.phase == Phase::Running && self.round == Round::default();
        may_move.then(|| Offer::from_queue(shared.me, self.id()))
    }

    /// The ledger says that the query has ended, so the workers may drop it.
    pub fn close(mut self, shared: &mut Shared) {
        self.abandon_attempts(shared);
        self.report_served(shared);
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
