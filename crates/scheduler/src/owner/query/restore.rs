//! Giving a saved output a new holder.
//!
//! A reader pays the store two requests for each output, however little of it it wants. With thousands of readers and
//! of outputs that is tens of millions of requests. So when a saved output with many readers loses its holder, one
//! worker downloads it whole and serves it, and the readers wait for that as they would for a rebuild. If it fails
//! they go to the store after all.

use std::time::Duration;

use holdfast_protocol::{AttemptId, NodeId, Output, ToWorker};

use super::Query;
use super::stage::Winner;
use crate::owner::Shared;
use crate::owner::fleet::Fleet;
use crate::{Event, Time, hash};

const PATIENCE: Duration = Duration::from_secs(20);
const RETRY_AFTER: Duration = Duration::from_secs(10);
const AT_ONCE_PER_WORKER: usize = 2;

#[derive(Clone, Copy, Debug)]
pub(super) struct Restoring {
    worker: NodeId,
    since: Time,
}

impl Winner {
    /// A holder with a notice still serves, so its successor can be ready before it goes.
    fn needs_holder(&self, fleet: &Fleet) -> bool {
        self.output.saved && self.holder.is_none_or(|holder| fleet.is_draining(holder) || fleet.is_suspect(holder))
    }
}

impl Query {
    pub(super) fn queue_restores(&mut self, shared: &Shared, index: usize) {
        let stage = &mut self.stages[index];
        let restores = stage.readers_per_output >= shared.settings.restore_for_readers;
        let changed = std::mem::replace(&mut stage.restores, restores) != restores;
        stage.to_restore.clear();
        if !(restores || changed) {
            return;
        }
        for (index, task) in (0..).zip(&stage.tasks) {
            let Some(winner) = task.winner.as_ref().filter(|it| it.needs_holder(&shared.fleet)) else { continue };
            if changed {
                stage.readers.note_change(index);
            }
            if restores && winner.restore_failed.is_none_or(|at| shared.now - at >= RETRY_AFTER) {
                stage.to_restore.push(winner.output.id);
            }
        }
    }

    pub(super) fn start_restores(&mut self, shared: &mut Shared) {
        for index in 0..self.stages.len() {
            while self.restoring.len() < AT_ONCE_PER_WORKER * shared.fleet.placement.workers()
                && shared.rebuilds.allows(shared.shares.rebuilds)
                && let Some(id) = self.stages[index].to_restore.pop()
            {
                let winner = self.winner_mut(id).filter(|winner| winner.needs_holder(&shared.fleet));
                if let Some(output) = winner.map(|winner| winner.output.clone())
                    && !self.restoring.contains_key(&id)
                {
                    self.start_restore(shared, output);
                }
            }
        }
    }

    fn start_restore(&mut self, shared: &mut Shared, output: Output) {
        let partitions = self.stages[output.id.task.stage.index()].partitions();
        let key = hash::mix(shared.now.as_micros(), output.id.task.index.into());
        let Some(worker) = shared.fleet.placement.safe_home(key) else { return };
        shared.rebuilds.spend(output.stored_bytes);
        self.workers.insert(worker);
        self.restoring.insert(output.id, Restoring { worker, since: shared.now });
        shared.fleet.send(worker, ToWorker::Restore { query: self.id.clone(), epoch: self.epoch, output, partitions });
    }

    /// An earlier owner may have asked for it.
    pub fn handle_restored(&mut self, shared: &mut Shared, worker: NodeId, id: AttemptId) {
        self.restoring.remove(&id);
        self.workers.insert(worker);
        let wanted = self.stages.get(id.task.stage.index()).is_some_and(|stage| stage.wanted);
        let Some(winner) = self.winner_mut(id).filter(|winner| wanted && winner.needs_holder(&shared.fleet)) else {
            if !self.has_copy_on(worker, id) {
                self.send_discard(shared, worker, vec![id]);
            }
            return;
        };
        shared.counters.count(Event::OutputRestored);
        // The holder before keeps its copy, since readers may be in the middle of it.
        winner.hand_to(worker);
        winner.restore_failed = None;
        self.stages[id.task.stage.index()].readers.note_change(id.task.index);
    }

    pub fn handle_dropped(&mut self, shared: &mut Shared, worker: NodeId, id: AttemptId) {
        if self.restoring.get(&id).is_some_and(|restoring| restoring.worker == worker) {
            self.give_up_restore(shared, id);
        } else if self.has_copy_on(worker, id) {
            self.lose_copy(shared, worker, id);
        }
    }

    pub(super) fn give_up_overdue_restores(&mut self, shared: &mut Shared) {
        let overdue = self.restoring.iter().filter(|(_, restoring)| shared.now - restoring.since >= PATIENCE);
        for id in overdue.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.give_up_restore(shared, id);
        }
    }

    /// The worker may be going, or may never have had the orders, so another is asked.
    pub(super) fn move_restores_from(&mut self, worker: NodeId) {
        self.stale |= self.restoring.extract_if(.., |_, restoring| restoring.worker == worker).count() > 0;
    }

    fn give_up_restore(&mut self, shared: &mut Shared, id: AttemptId) {
        shared.counters.count(Event::RestoreFailed);
        self.restoring.remove(&id);
        if let Some(winner) = self.winner_mut(id) {
            winner.restore_failed = Some(shared.now);
            self.stages[id.task.stage.index()].readers.note_change(id.task.index);
            self.review_within(shared.now, RETRY_AFTER);
        }
    }
}
