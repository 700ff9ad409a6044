//! What happens when an attempt ends. The first to finish wins; whatever comes later is garbage that nobody names.

use std::time::Duration;

use holdfast_protocol::{
    Attempt, AttemptEnd, AttemptId, Epoch, ErrorCode, Failure, NodeId, Output, QueryError, TaskId,
};

use super::lineage::RELEASE_DELAY;
use super::poison::PoisonBackoff;
use super::stage::{StageState, Winner};
use super::{Phase, Query};
use crate::owner::Shared;
use crate::policy::STRAGGLER_SLACK;
use crate::{Event, Sabotage, Time};

const MAX_CRASHES: u8 = 3;
const MAX_SPILL_LEVEL: u8 = 3;
const FIRST_RETRY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
pub(super) struct Running {
    pub worker: NodeId,
    pub started: Time,
    pub rerun: bool,
    overdue: bool,
    /// It was launched in a session that broke, so it may never have arrived, or its report may be lost.
    pub unconfirmed: bool,
}

impl Running {
    pub fn new(worker: NodeId, started: Time, rerun: bool) -> Self {
        Self { worker, started, rerun, overdue: false, unconfirmed: false }
    }
}

impl Query {
    pub(super) fn attempts_of(&self, task: TaskId) -> impl Iterator<Item = (&AttemptId, &Running)> {
        let first = AttemptId { task, attempt: Attempt { epoch: Epoch(0), number: 0 } };
        self.running.range(first..).take_while(move |(id, _)| id.task == task)
    }

    /// For each task of the stage, whether it has an attempt that can be relied on.
    pub(super) fn reliable_attempts(&self, shared: &Shared, stage: &StageState) -> Vec<bool> {
        let mut reliable = vec![false; stage.tasks.len()];
        for (id, attempt) in self.running.iter().filter(|(id, _)| id.task.stage == stage.id()) {
            reliable[id.task.index as usize] |= !attempt.overdue && !shared.fleet.is_suspect(attempt.worker);
        }
        reliable
    }

    pub(super) fn track(&mut self, shared: &mut Shared, id: AttemptId, attempt: Running) {
        shared.fleet.attempt_started(attempt.worker, self.context().class);
        *self.attempts_by_worker.entry(attempt.worker).or_default() += 1;
        self.running.insert(id, attempt);
    }

    /// Takes an attempt off the books.
    pub(super) fn retire(&mut self, shared: &mut Shared, id: AttemptId, end: AttemptEnd) -> Option<Running> {
        let attempt = self.running.remove(&id)?;
        shared.fleet.attempt_ended(attempt.worker, self.context().class);
        self.attempts_by_worker.entry(attempt.worker).and_modify(|attempts| *attempts -= 1);
        self.recorder.attempt_ended(shared.now, id, &attempt, end);
        Some(attempt)
    }

    pub(super) fn cancel(&mut self, shared: &mut Shared, id: AttemptId, end: AttemptEnd) {
        let spared = Sabotage::Winner.is_on(shared.settings.sabotage);
        if let Some(attempt) = self.retire(shared, id, end).filter(|_| !spared) {
            self.send_discard(shared, attempt.worker, vec![id]);
        }
    }

    fn is_running_on(&self, id: AttemptId, worker: NodeId) -> bool {
        self.running.get(&id).is_some_and(|attempt| attempt.worker == worker)
    }

    pub fn handle_finished(&mut self, shared: &mut Shared, worker: NodeId, output: Output) {
        if self.is_running_on(output.id, worker) {
            self.offer(shared, Some(worker), output);
        } else if Sabotage::Winner.is_on(shared.settings.sabotage) {
            self.publish_regardless(&output);
        } else if self.phase == Phase::Running && !self.awaited_inventories.contains_key(&worker) {
            shared.counters.count(Event::LateOutputRefused);
            self.send_discard(shared, worker, vec![output.id]);
        }
    }

    /// Makes an output its task's winner, unless the task has one or the output belongs to another history.
    /// Returns whether it did.
    pub(super) fn offer(&mut self, shared: &mut Shared, holder: Option<NodeId>, output: Output) -> bool {
        let id = output.id;
        let stage = self.stages.get(id.task.stage.index()).filter(|stage| stage.accepts(id, output.basis));
        let well_formed = stage.is_some_and(|stage| stage.is_result() == output.pages.is_some());
        let task = stage.and_then(|stage| stage.tasks.get(id.task.index as usize));
        let wins = well_formed && task.is_some_and(|task| !task.is_available(&shared.fleet));
        if wins && self.matches_first(shared, &output) {
            self.retire(shared, id, AttemptEnd::Won);
            self.crown(shared, holder, output);
            return true;
        }
        self.stale |= self.retire(shared, id, AttemptEnd::Discarded).is_some();
        if let Some(holder) = holder {
            self.send_discard(shared, holder, vec![id]);
        }
        false
    }

    /// Readers may have taken some partitions from the first output, so a rebuild that differs would mix two.
    fn matches_first(&mut self, shared: &mut Shared, output: &Output) -> bool {
        let TaskId { stage, index } = output.id.task;
        let stage = &self.stages[stage.index()];
        let Some((first, second)) = stage.tasks[index as usize].digest.zip(output.digest) else { return true };
        if first == second {
            shared.counters.count(Event::DigestConfirmed);
        } else {
            let message =
                format!("{} ({}) differs from the output that it replaces", output.id, stage.definition.label);
            self.fail(shared, QueryError::new(ErrorCode::NotRepeatable, message));
        }
        first == second
    }

    fn crown(&mut self, shared: &mut Shared, holder: Option<NodeId>, mut output: Output) {
        shared.counters.count(Event::AttemptWon);
        (self.last_progress, self.trouble, self.poison) = (shared.now, None, PoisonBackoff::default());
        let (id, index) = (output.id, output.id.task.index);
        let stage = &mut self.stages[id.task.stage.index()];
        if std::mem::replace(&mut stage.tasks[index as usize].finished, true) {
            self.recorder.wasted(Duration::from_micros(output.metrics.run_us));
        } else {
            stage.count(&output, self.recorder.age_ms(shared.now));
        }
        output.partition_bytes = Vec::new();
        // Pages are in the store or in the report itself, so they need no holder.
        output.saved |= stage.is_result();
        let (exact, saved) = (stage.is_exact(), output.saved);
        let task = &mut stage.tasks[index as usize];
        task.launched = true;
        task.digest = output.digest.filter(|_| exact);
        let replaced = task.winner.replace(Winner::new(output, holder));
        if std::mem::take(&mut task.missing) {
            stage.missing -= 1;
            self.stale |= stage.missing == 0;
        }
        stage.readers.note_change(index);
        if stage.is_result() {
            self.publication.note_finished(shared.now);
        }
        if let Some(replaced) = replaced {
            self.discard_copies(shared, &replaced);
        }
        if saved {
            self.note_saved(shared, holder);
        }
        self.stop_rivals(shared, id.task);
    }

    fn stop_rivals(&mut self, shared: &mut Shared, task: TaskId) {
        for rival in self.attempts_of(task).map(|(&id, _)| id).collect::<Vec<_>>() {
            self.cancel(shared, rival, AttemptEnd::Discarded);
        }
        // A backup may be queued. Those are near the front, as the queue is in order and this task has been run.
        let pending = &mut self.stages[task.stage.index()].pending;
        if let Some(place) = pending.iter().take_while(|&&index| index <= task.index).position(|&it| it == task.index) {
            pending.remove(place);
        }
    }

    pub fn handle_saved(&mut self, shared: &Shared, id: AttemptId) {
        let Some(task) = self.task_mut(id.task) else { return };
        if let Some(winner) = task.winner.as_mut().filter(|winner| winner.output.id == id) {
            winner.output.saved = true;
            let (holder, doubted) = (winner.holder, winner.doubted_since.take().is_some());
            self.note_saved(shared, holder);
            if doubted {
                self.stages[id.task.stage.index()].readers.note_change(id.task.index);
            }
        }
    }

    fn note_saved(&mut self, shared: &Shared, holder: Option<NodeId>) {
        self.review_within(shared.now, RELEASE_DELAY);
        self.checkpoints.has_news |= holder.is_some_and(|holder| shared.fleet.is_draining(holder));
    }

    pub fn handle_failed(&mut self, shared: &mut Shared, worker: NodeId, id: AttemptId, failure: Failure) {
        if !self.is_running_on(id, worker) {
            return;
        }
        let returned = failure == Failure::Returned;
        shared.counters.count(if returned { Event::AttemptReturned } else { Event::AttemptFailed });
        self.retire(shared, id, if returned { AttemptEnd::Returned } else { AttemptEnd::Failed });
        self.stale = true;
        let task = self.task_mut(id.task).expect("it was running");
        task.avoid = Some(worker);
        task.setbacks = task.setbacks.saturating_add(1);
        // The first return costs no time. After that, a pause keeps a task from bouncing between full workers.
        if !returned || task.setbacks > 2 {
            task.not_before = shared.now + FIRST_RETRY * (1 << (task.setbacks - 1).min(if returned { 3 } else { 6 }));
        }
        match failure {
            Failure::Returned => {}
            Failure::Transient(error) => self.note_trouble(shared.now, error),
            Failure::OutOfMemory(_) if task.spill_level < MAX_SPILL_LEVEL => task.spill_level += 1,
            Failure::Crashed(_) if task.crashes + 1 < MAX_CRASHES => task.crashes += 1,
            Failure::OutOfMemory(error) | Failure::Crashed(error) | Failure::Fatal(error) => self.fail(shared, error),
        }
    }

    /// A worker can be alive and still get nowhere, for instance when it alone is cut off from the store. And a
    /// long attempt on a worker with a notice may or may not make it, so it races its backup.
    pub(super) fn back_up_overdue(&mut self, shared: &mut Shared) {
        let is_overdue = |id: &AttemptId, attempt: &Running| {
            let age = shared.now - attempt.started;
            if attempt.overdue || age < STRAGGLER_SLACK {
                return false;
            }
            let stage = &self.stages[id.task.stage.index()];
            let is_slow =
                stage.mean_run_us().is_some_and(|mean| age > Duration::from_micros(mean) * 4 + STRAGGLER_SLACK);
            stage.pending.is_empty()
                && (is_slow || shared.fleet.is_draining(attempt.worker))
                && stage.definition.inputs.iter().all(|input| self.stages[input.index()].missing == 0)
                && self.attempts_of(id.task).count() == 1
        };
        let overdue: Vec<_> = self.running.iter().filter(|(id, it)| is_overdue(id, it)).map(|(&id, _)| id).collect();
        for id in overdue {
            shared.counters.count(Event::StragglerFound);
            self.running.entry(id).and_modify(|attempt| attempt.overdue = true);
            self.stale = true;
        }
    }
}
