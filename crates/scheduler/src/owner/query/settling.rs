//! The order in which a query's parts take their turns: with each tick, each second, and after any event.

use super::{Phase, Query, flow, hangs};
use crate::owner::Shared;

impl Query {
    pub fn handle_tick(&mut self, shared: &mut Shared) {
        self.review_probation(shared);
        if self.phase == Phase::Running {
            self.graph.handle_tick(shared.now);
            self.search.handle_tick(shared.now, self.adoption.time_at_stake(self.recorder.age(shared.now)));
            let grants = self.flow.grant(&flow::View::new(shared, &self.acceptance, &self.graph, &self.attempts));
            self.orders.allow(&mut shared.fleet, grants);
            self.check_progress(shared);
        }
    }

    /// Once a second, for what takes a pass over everything that is under way.
    pub fn review(&mut self, shared: &mut Shared) {
        if self.phase == Phase::Running {
            self.speculation.look_now();
            if let Some(error) = hangs::review(shared, &self.attempts, &mut self.graph) {
                self.stall.note_trouble(error);
            }
            let grants = self.flow.unused_grants(&self.flow_view(shared));
            self.orders.allow(&mut shared.fleet, grants);
            self.insure_choices(shared);
            self.relieve_slow_holders(shared);
            self.replace_doomed(shared);
            self.start_restores(shared, true);
        }
    }

    /// Does whatever follows from the events since the last call, except launching.
    pub fn settle(&mut self, shared: &mut Shared) {
        #[cfg(feature = "sabotage")]
        self.provoke_panic();
        self.finish_adoption(shared);
        self.reconcile_reruns();
        if self.phase == Phase::Running
            && let Some(error) = self.passed_limit(shared)
        {
            self.fail(shared, error);
        }
        if self.phase == Phase::Running {
            self.speculate(shared);
        }
        if self.phase == Phase::Running && self.is_stale() {
            self.trace_lineage(shared);
        }
        if self.phase == Phase::Running {
            self.search.advance(shared, self.orders.query(), &self.graph);
            self.inform_adopted(shared);
            self.start_restores(shared, false);
            self.send_patches(shared);
            let can_estimate = |stage| self.overlap.can_estimate(&self.graph[stage], &self.attempts);
            let request = self.planning.ask((self.orders.query(), &self.acceptance), &self.graph, can_estimate);
            request.into_iter().for_each(|request| shared.act(request));
            self.review_standing(shared);
            self.offer_scans(shared);
            self.publish(shared);
        }
        if self.phase == Phase::Committing {
            self.try_to_commit(shared);
        }
        self.write(shared);
        self.note_wait(shared);
    }

    /// In the build for tests, a query's id can ask for a panic in one phase, an abort, or an end without a word.
    #[cfg(feature = "sabotage")]
    fn provoke_panic(&self) {
        let is_asked = match self.id().as_str() {
            "crash-running-owner" => self.phase == Phase::Running,
            "crash-committing-owner" => {
                self.phase == Phase::Committing && self.writer.is_idle() && !self.writer.is_due()
            }
            "abort-running-owner" if self.phase == Phase::Running => std::process::abort(),
            "kill-running-owner" if self.phase == Phase::Running => std::process::exit(137),
            "crash-ending-owner" => self.phase == Phase::Ending,
            _ => false,
        };
        assert!(!is_asked, "asked to");
    }

    fn write(&mut self, shared: &mut Shared) {
        self.writer.retry(shared);
        if !self.writer.is_idle() {
            return;
        }
        if self.phase == Phase::Running {
            // Thousands may be queued, and would all write at once.
            if self.is_admitted {
                self.record_waits(shared.now);
            }
            self.checkpoint(shared);
        }
        // The planner's answer is a moment away and will need a write too, so the two share one.
        if !(self.phase == Phase::Running && self.planning.is_under_way()) {
            self.writer.flush(shared);
        }
    }
}
