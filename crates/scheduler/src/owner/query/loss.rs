//! What is lost when a worker or an output goes. Only the facts change here; `lineage` draws the consequences.

use std::time::Duration;

use holdfast_protocol::{
    AttemptEnd, AttemptId, Durability, ErrorCode, MarkKind, Miss, MissReason, NodeId, QueryError, ToWorker,
};

use super::stage::Winner;
use super::{Phase, Query};
use crate::Event;
use crate::owner::Shared;

/// How long a live holder that some reader cannot reach has to put its output in the store.
const DOUBT_LIMIT: Duration = Duration::from_secs(5);

impl Query {
    pub fn handle_churn(&mut self, shared: &mut Shared, worker: NodeId, kind: MarkKind) {
        let at_stake = self.depends_on(worker);
        if at_stake || self.holds_anything_on(worker) {
            self.recorder.mark(shared.now, kind, Some(worker));
        }
        self.checkpoints.has_news = true;
        self.move_restores_from(worker);
        match kind {
            MarkKind::Drained | MarkKind::Lost => self.lose_worker(shared, worker),
            MarkKind::Suspected => self.suspect_worker(shared, worker),
            _ => return self.review_within(shared.now, Duration::ZERO),
        }
        if at_stake {
            self.note_trouble(shared.now, QueryError::new(ErrorCode::NoProgress, "its workers kept going away"));
            if self.context().durability == Durability::Restart {
                self.restart(shared);
            }
        }
    }

    fn depends_on(&self, worker: NodeId) -> bool {
        let only_there = |winner: &Winner| winner.holder == Some(worker) && !winner.output.saved;
        self.running.values().any(|attempt| attempt.worker == worker)
            || self.stages.iter().any(|stage| stage.wanted && stage.winners().any(only_there))
    }

    fn holds_anything_on(&self, worker: NodeId) -> bool {
        self.stages.iter().any(|stage| stage.winners().any(|winner| winner.holder == Some(worker)))
    }

    pub(super) fn outputs_on(&self, worker: NodeId) -> Vec<AttemptId> {
        let winners = self.stages.iter().flat_map(|stage| stage.winners());
        winners.filter(|winner| winner.copies().any(|at| at == worker)).map(|winner| winner.output.id).collect()
    }

    pub(super) fn attempts_on(&self, worker: NodeId) -> Vec<AttemptId> {
        self.running.iter().filter(|(_, attempt)| attempt.worker == worker).map(|(&id, _)| id).collect()
    }

    fn suspect_worker(&mut self, shared: &Shared, worker: NodeId) {
        let launches = self.running.values().filter(|attempt| attempt.worker == worker).map(|attempt| attempt.started);
        if let Some(launched) = launches.max().filter(|_| !shared.fleet.is_draining(worker)) {
            self.poison.note_loss(shared.now, launched);
        }
        self.review_holder(worker);
    }

    /// The worker has become suspect, or is no longer.
    pub fn review_holder(&mut self, worker: NodeId) {
        self.stale = true;
        for id in self.outputs_on(worker) {
            self.stages[id.task.stage.index()].readers.note_change(id.task.index);
        }
    }

    fn lose_worker(&mut self, shared: &mut Shared, worker: NodeId) {
        for id in self.attempts_on(worker) {
            self.lose_attempt(shared, id);
        }
        for id in self.outputs_on(worker) {
            self.lose_copy(shared, worker, id);
        }
        self.stages.iter_mut().for_each(|stage| stage.readers.forget(worker));
        self.workers.remove(&worker);
        self.awaited_inventories.remove(&worker);
    }

    pub(super) fn lose_attempt(&mut self, shared: &mut Shared, id: AttemptId) {
        shared.counters.count(Event::AttemptLost);
        self.retire(shared, id, AttemptEnd::Lost);
        self.stale = true;
    }

    pub(super) fn winner_mut(&mut self, id: AttemptId) -> Option<&mut Winner> {
        self.task_mut(id.task)?.winner.as_mut().filter(|winner| winner.output.id == id)
    }

    pub(super) fn has_copy_on(&mut self, worker: NodeId, id: AttemptId) -> bool {
        self.winner_mut(id).is_some_and(|winner| winner.copies().any(|at| at == worker))
    }

    /// The worker's copy is gone. A saved output lives on, and only such a one has more copies than one.
    pub fn lose_copy(&mut self, shared: &mut Shared, worker: NodeId, id: AttemptId) {
        let Some(winner) = self.winner_mut(id) else { return };
        winner.forget_copy_on(worker);
        if winner.output.saved {
            self.checkpoints.has_news = true;
            self.stale |= self.stages[id.task.stage.index()].restores;
            self.stages[id.task.stage.index()].readers.note_change(id.task.index);
        } else {
            self.lose_output(shared, id);
        }
    }

    fn lose_output(&mut self, shared: &mut Shared, id: AttemptId) {
        shared.counters.count(Event::OutputLost);
        let stage = &mut self.stages[id.task.stage.index()];
        stage.readers.note_change(id.task.index);
        if let Some(winner) = stage.tasks[id.task.index as usize].winner.take() {
            self.discard_copies(shared, &winner);
        }
        self.stale = true;
    }

    pub(super) fn discard_copies(&self, shared: &mut Shared, winner: &Winner) {
        winner.copies().for_each(|worker| self.send_discard(shared, worker, vec![winner.output.id]));
    }

    pub fn handle_misses(&mut self, shared: &mut Shared, misses: Vec<Miss>) {
        for Miss { output: id, reason } in misses {
            // A complaint about an earlier winner has been answered by a patch already.
            let Some(winner) = self.winner_mut(id) else { continue };
            match reason {
                MissReason::HolderUnreachable => self.doubt_holder(shared, id),
                MissReason::HolderLostIt => {
                    if let Some(holder) = winner.holder {
                        self.lose_copy(shared, holder, id);
                        self.send_discard(shared, holder, vec![id]);
                    }
                }
                MissReason::StoreLostIt => {
                    shared.counters.count(Event::StoreCopyLost);
                    self.lose_output(shared, id);
                }
            }
        }
    }

    /// The holder talks to us but not to a reader, so the store has to carry the output between them.
    fn doubt_holder(&mut self, shared: &mut Shared, id: AttemptId) {
        let Some(winner) = self.winner_mut(id) else { return };
        let Some(holder) = winner.holder.filter(|&holder| !shared.fleet.is_suspect(holder)) else { return };
        if winner.output.saved {
            return self.stages[id.task.stage.index()].readers.note_change(id.task.index);
        }
        let doubted_for = winner.doubted_since.map(|since| shared.now - since);
        winner.doubted_since.get_or_insert(shared.now);
        match doubted_for {
            None => {
                shared.counters.count(Event::HolderDoubted);
                self.stages[id.task.stage.index()].save_first = true;
                shared
                    .fleet
                    .send(holder, ToWorker::Save { query: self.id.clone(), epoch: self.epoch, outputs: vec![id] });
            }
            Some(doubted) if doubted >= DOUBT_LIMIT => self.lose_output(shared, id),
            Some(_) => {}
        }
    }

    /// Published pages cannot be taken back, so a query that has some falls back on lineage.
    fn restart(&mut self, shared: &mut Shared) {
        if self.phase == Phase::Running && !self.publication.has_begun() {
            shared.counters.count(Event::Restart);
            self.recorder.mark(shared.now, MarkKind::Restart, None);
            (0..self.stages.len()).for_each(|index| self.reset_stage(shared, index));
            self.update_bases();
        }
    }
}
