//! One pass of lineage over a query: what must run, what must stop, what must be kept, and who must be told.

use holdfast_protocol::{AttemptEnd, AttemptId, Durability, Hold};

use super::attempts::Running;
use super::{Phase, Query, branches, restores};
use crate::Event;
use crate::owner::Shared;

impl Query {
    pub(super) fn is_stale(&self) -> bool {
        self.graph.is_stale() || self.attempts.is_stale() || self.search.is_stale()
    }

    pub(super) fn trace_lineage(&mut self, shared: &mut Shared) {
        self.replace_doomed(shared);
        self.graph.begin_review();
        self.attempts.begin_review();
        self.search.begin_review();
        self.find_missing(shared);
        while let Some(broken) = self.graph.broken_choice()
            && self.roll_back_unless_worth_waiting(shared, broken)
        {
            self.find_missing(shared);
        }
        if self.phase != Phase::Running {
            return;
        }
        let is_of_use = |id: AttemptId, attempt: &Running| {
            self.graph[id.task.stage].need().is_missing(id.task.index)
                && self.graph.lacks(id.task, attempt.piece, &shared.fleet)
        };
        for id in self.attempts.select(|id, attempt| !is_of_use(id, attempt)) {
            self.cancel(shared, id, AttemptEnd::Discarded);
        }
        self.review_deferred_attempts();
        for stage in self.graph.ids() {
            let under_way = self.attempts.reliable(&self.graph[stage], &shared.fleet);
            self.cut_lost_tasks(shared, stage, &under_way);
            self.graph.queue_missing(shared, stage, &under_way);
            self.choose_winners(shared, stage);
        }
        self.postponed = branches::postponed_stages(&self.graph, &self.attempts, shared.fleet.placement.slots());
        for change in self.graph.update_holds(self.context().durability != Durability::Restart) {
            for &holder in &change.holders {
                self.orders.hold(&mut shared.fleet, holder, change.stage, change.hold);
            }
            if change.hold == Hold::Released {
                shared.counters.count(Event::StageReleased);
            }
        }
    }

    fn find_missing(&mut self, shared: &Shared) {
        // A task with an attempt under way needs its inputs, whatever the store may have.
        let is_coming = |task| self.attempts.of(task).any(|(_, attempt)| attempt.is_reliable(&shared.fleet));
        let is_sought = |task| self.search.awaits(task) && !is_coming(task);
        self.spares.remaking = self.spares.to_remake(shared, &self.graph);
        self.graph.find_missing(&self.planning.open().collect(), &self.spares.remaking, &shared.fleet, is_sought);
    }

    /// `is_review` also has the restores that are late raced, which takes a pass over all that are under way.
    pub(super) fn start_restores(&mut self, shared: &mut Shared, is_review: bool) {
        let reserved = self.reserved_links(shared);
        let view = restores::View { attempts: &self.attempts, postponed: &self.postponed, zone: self.zone, reserved };
        self.restorer.start(shared, &mut self.graph, &view, &mut self.orders);
        if is_review {
            self.restorer.race_late(shared, &mut self.graph, &view, &mut self.orders);
        }
    }

    pub(super) fn send_patches(&mut self, shared: &mut Shared) {
        for stage in self.graph.ids() {
            if !self.holds_back_readers(stage)
                && let Some((patch, readers)) = self.graph[stage].exchange.take_patch(shared.now, &shared.fleet)
            {
                readers.iter().for_each(|&worker| self.orders.locate(&mut shared.fleet, worker, patch.clone()));
            }
        }
    }
}
