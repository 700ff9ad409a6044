//! One pass of lineage over a query: what must run, what must stop, what must be kept, and who must be told.

use holdfast_protocol::{AttemptEnd, AttemptId, Durability, Entry, ErrorCode, Hold, MarkKind, QueryError, StageId};

use super::attempts::Running;
use super::exchange::Winner;
use super::graph::StageState;
use super::volatile::{Choices, WEIGH_EVERY};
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
            if self.graph.inputs(stage).all(|input| input.exchange.serves_pieces(self.graph[stage].pieces_of(0))) {
                self.cut_lost_tasks(shared, stage, &under_way);
            }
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
        self.graph.find_missing(&self.planning.open().collect(), &shared.fleet, is_sought);
    }

    pub(super) fn choices<'a>(&'a self, shared: &'a Shared) -> Choices<'a> {
        Choices { shared, graph: &self.graph, attempts: &self.attempts, recorder: &self.recorder }
    }

    fn choose_winners(&mut self, shared: &mut Shared, stage: StageId) {
        if self.graph.choose(stage, |choice| self.writer.push(Entry::Chosen(choice))) {
            shared.counters.count(Event::WinnersChosen);
            if self.choices(shared).are_saved_at_once() {
                self.orders.save(&mut shared.fleet, self.graph[stage].winners());
            }
        }
    }

    /// Asks for the choices that much has come to rest on, and asks again until they are saved.
    pub(super) fn insure_choices(&self, shared: &mut Shared) {
        for stage in self.graph.stages() {
            if self.choices(shared).is_worth_saving(stage) {
                shared.counters.count(Event::ChoiceInsured);
                self.orders.save(&mut shared.fleet, stage.winners());
            }
        }
    }

    /// Returns whether it did give the choice up, as opposed to waiting on.
    fn roll_back_unless_worth_waiting(&mut self, shared: &mut Shared, broken: StageId) -> bool {
        let (since, is_news) = self.graph.note_broken(shared.now);
        if is_news {
            self.search.list(shared);
        }
        let reaches_result = self.graph.downstream(broken).last().is_some_and(|&last| self.graph[last].is_result());
        let is_fatal = self.publication.has_begun() && reaches_result;
        let is_unsure = self.adoption.may_lack_inventories(shared);
        if self.choices(shared).is_worth_waiting((broken, shared.now - since), is_fatal, &self.search, is_unsure) {
            shared.counters.count(Event::RollbackPutOff);
            self.graph.review_within(shared.now, WEIGH_EVERY);
            return false;
        }
        if is_fatal {
            let label = &self.graph[broken].definition().label;
            let message = format!("published pages rest on an output of stage {} ({label}) that is gone", broken.0);
            self.fail(shared, QueryError::new(ErrorCode::OutputLost, message));
            return false;
        }
        shared.counters.count(Event::Rollback);
        self.recorder.mark(shared.now, MarkKind::Rollback, None);
        let dropped = self.graph.roll_back(broken);
        self.discard_stages(shared, dropped);
        true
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

    /// `is_review` also has the restores that are late raced, which takes a pass over all that are under way.
    pub(super) fn start_restores(&mut self, shared: &mut Shared, is_review: bool) {
        let reserved = self.congestion.reserved_links(&shared.fleet, &self.attempts);
        let view =
            restores::View { attempts: &self.attempts, postponed: &self.postponed, zone: self.zoning.home(), reserved };
        self.restorer.start(shared, &mut self.graph, &view, &mut self.orders);
        if is_review {
            self.restorer.race_late(shared, &mut self.graph, &view, &mut self.orders);
        }
    }

    pub(super) fn send_patches(&mut self, shared: &mut Shared) {
        for stage in self.graph.ids() {
            if !self.usages.holds_back_readers(&self.graph, stage, &mut self.writer)
                && self.graph[stage].exchange.has_changes()
            {
                let is_reader = |it: &&StageState| it.definition().inputs.contains(&stage);
                let readers = Vec::from_iter(self.graph.stages().iter().filter(is_reader).map(StageState::id));
                let still_reads = |worker| self.attempts.ids_on(worker).any(|id| readers.contains(&id.task.stage));
                let patches = self.graph[stage].exchange.take_patch(shared, self.orders.epoch(), still_reads);
                self.orders.locate(shared, patches);
            }
        }
    }
}
