//! How a new owner carries on.
//!
//! The log gives it the stages, the choices and the published pages. Everything about single tasks it learns from the
//! workers, and adopts whatever belongs to the present history. The one thing that workers cannot tell it is what
//! those who have left saved before they went, so the owner checkpoints that.
//!
//! An owner catches up with a worker whose link broke in the same way.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_protocol::{
    AttemptId, Entry, Epoch, Generation, Hold, Holding, MarkKind, NodeId, Output, QueryLog, StageId, ToWorker,
};

use super::attempts::Running;
use super::launch::AFFINITY_WINDOW;
use super::stage::Winner;
use super::{Phase, Query};
use crate::owner::Shared;
use crate::{Event, Time};

/// How long to wait for the inventory of a worker that is silent. A later one is adopted all the same.
const ADOPTION_LIMIT: Duration = Duration::from_millis(700);
/// And for that of one that still speaks: the claim may be on its way behind a megabyte of shuffle locations.
const SLOW_ADOPTION_LIMIT: Duration = Duration::from_secs(3);
/// How long workers take to find a coordinator that has just started.
const DISCOVERY: Duration = Duration::from_millis(1500);
const CHECKPOINT_EVERY: Duration = Duration::from_secs(1);
/// Without news a query still writes now and then, which is how an owner finds out that it was cancelled or deposed.
const IDLE_CHECKPOINT_EVERY: Duration = Duration::from_secs(15);

#[derive(Debug)]
pub(super) struct Checkpoints {
    last: Time,
    /// A worker with saved outputs may have left, or be about to.
    pub has_news: bool,
    reruns_recorded: u64,
}

impl Checkpoints {
    pub fn new(now: Time) -> Self {
        Self { last: now, has_news: false, reruns_recorded: 0 }
    }
}

impl Query {
    pub fn claiming(shared: &Shared, log: QueryLog, serial: u64) -> Self {
        let mut query = Self::from_log(shared, &log);
        query.epoch = log.epoch.next();
        query.writer.push(Entry::Claimed { epoch: query.epoch, serial });
        if query.phase == Phase::Running {
            query.phase = Phase::Claiming;
            query.restore(log);
        }
        query
    }

    fn restore(&mut self, log: QueryLog) {
        for choice in log.choices.into_values() {
            self.newest_generation = self.newest_generation.max(choice.generation);
            if let Some(stage) = self.stages.get_mut(choice.stage.index()).filter(|stage| stage.volatile) {
                stage.tasks.iter_mut().for_each(|task| task.launched = true);
                stage.choice = Some((choice, 0));
            }
        }
        self.update_bases();
        for (_, segment) in log.segments {
            self.publication.begin();
            if let Some(task) = self.task_mut(segment.output.task) {
                (task.published, task.launched) = (true, true);
            }
        }
        self.inherited = log.saved;
    }

    /// The claim is in the ledger, and the workers are about to be asked.
    pub fn start_adoption(&mut self, shared: &mut Shared, round: u64) -> Epoch {
        shared.counters.count(Event::Takeover);
        self.recorder.took_over();
        self.recorder.mark(shared.now, MarkKind::Takeover, Some(shared.me));
        if self.phase == Phase::Claiming {
            self.phase = Phase::Adopting { round, since: shared.now };
        }
        // Newest first: an older record of the same task names an output that the store has since lost.
        for output in std::mem::take(&mut self.inherited).into_iter().rev() {
            let id = output.id;
            if self.offer(shared, None, output) {
                shared.counters.count(Event::SavedOutputAdopted);
                self.task_mut(id.task).and_then(|task| task.winner.as_mut()).expect("just crowned").recorded = true;
            }
        }
        self.epoch
    }

    pub(super) fn finish_adoption(&mut self, shared: &Shared) {
        let Phase::Adopting { round, since } = self.phase else { return };
        let fleet_is_known = shared.now - shared.started >= DISCOVERY
            && (shared.now - shared.last_arrival >= ADOPTION_LIMIT / 2 || shared.now - shared.started >= DISCOVERY * 3);
        let all_answered = || shared.fleet.all_answered(round, shared.now, ADOPTION_LIMIT);
        if fleet_is_known && (shared.now - since >= SLOW_ADOPTION_LIMIT || all_answered()) {
            self.phase = Phase::Running;
            self.stale = true;
            self.infer_launches();
        }
    }

    /// Launches are not recorded, but tasks start roughly in order and after their inputs. That is enough to count
    /// re-runs across owners, except those of the last few tasks if their worker went together with the owner.
    fn infer_launches(&mut self) {
        let mut wholly_run = BTreeSet::<StageId>::new();
        for stage in self.stages.iter_mut().rev() {
            let latest = stage.tasks.iter().rposition(|task| task.launched);
            let window = if stage.definition.tasks[0].affinity.is_some() { AFFINITY_WINDOW as usize } else { 0 };
            let surely_launched = match wholly_run.contains(&stage.id()) {
                true => stage.tasks.len(),
                false => latest.map_or(0, |latest| latest.saturating_sub(window)),
            };
            stage.tasks[..surely_launched].iter_mut().for_each(|task| task.launched = true);
            if latest.is_some() || surely_launched > 0 {
                wholly_run.extend(&stage.definition.inputs);
            }
        }
    }

    /// A query that comes with work under way does not wait for admission again.
    pub fn jumps_the_queue(&self) -> bool {
        !self.admitted && !self.workers.is_empty()
    }

    /// After a takeover any worker may have something, and every worker must learn the new epoch.
    pub fn may_be_on(&self, worker: NodeId) -> bool {
        self.phase != Phase::Claiming && (self.was_taken_over() || self.has_used(worker))
    }

    pub fn await_inventory(&mut self, worker: NodeId, round: u64) -> Epoch {
        self.awaited_inventories.insert(worker, round);
        self.move_restores_from(worker);
        self.running.values_mut().filter(|attempt| attempt.worker == worker).for_each(|it| it.unconfirmed = true);
        self.stages.iter_mut().for_each(|stage| stage.readers.forget(worker));
        self.epoch
    }

    pub fn awaits(&self, worker: NodeId, round: u64) -> bool {
        self.awaited_inventories.get(&worker) == Some(&round)
    }

    pub fn handle_inventory(&mut self, shared: &mut Shared, worker: NodeId, round: u64, holding: Option<Holding>) {
        if self.phase == Phase::Claiming {
            // It answers a claim from an earlier spell as this query's owner.
            return shared.fleet.send(worker, ToWorker::Disown { query: self.id.clone() });
        }
        let (running, outputs) = holding.map(|it| (it.running, it.outputs)).unwrap_or_default();
        if self.awaits(worker, round) {
            self.awaited_inventories.remove(&worker);
            let listed = running.iter().map(|(id, _)| *id).chain(outputs.iter().map(|output| output.id));
            self.write_off_unlisted(shared, worker, &listed.collect());
        }
        if running.is_empty() && outputs.is_empty() {
            return;
        }
        self.workers.insert(worker);
        self.stale = true;
        let stages: BTreeSet<_> = outputs.iter().map(|output| output.id.task.stage).collect();
        outputs.into_iter().for_each(|output| self.adopt_output(shared, worker, output));
        running.into_iter().for_each(|(id, basis)| self.adopt_attempt(shared, worker, id, basis));
        self.repeat_holds(shared, worker, stages);
    }

    fn write_off_unlisted(&mut self, shared: &mut Shared, worker: NodeId, listed: &BTreeSet<AttemptId>) {
        for id in self.attempts_on(worker) {
            if self.running[&id].unconfirmed && !listed.contains(&id) {
                self.lose_attempt(shared, id);
            }
        }
        for id in self.outputs_on(worker).into_iter().filter(|id| !listed.contains(id)) {
            self.lose_copy(shared, worker, id);
        }
    }

    fn adopt_output(&mut self, shared: &mut Shared, worker: NodeId, output: Output) {
        let id = output.id;
        let known = self.task_mut(id.task).and_then(|task| task.winner.as_mut()).filter(|it| it.output.id == id);
        if let Some(winner) = known {
            // An output that was restored has two holders, until the first has drained.
            let stays_holder = winner.holder.filter(|_| shared.fleet.is_draining(worker));
            winner.hand_to(worker);
            stays_holder.into_iter().for_each(|holder| winner.hand_to(holder));
            winner.output.saved |= output.saved;
            self.stages[id.task.stage.index()].readers.note_change(id.task.index);
        } else if self.offer(shared, Some(worker), output) {
            shared.counters.count(Event::OutputAdopted);
        }
    }

    fn adopt_attempt(&mut self, shared: &mut Shared, worker: NodeId, id: AttemptId, basis: Generation) {
        if let Some(attempt) = self.running.get_mut(&id) {
            attempt.unconfirmed = false;
        } else {
            // An attempt of ours that is off the books was cancelled, and the message lost.
            let fits = id.attempt.epoch < self.epoch
                && self.stages.get(id.task.stage.index()).is_some_and(|stage| stage.accepts(id, basis));
            let Some(task) = self.task_mut(id.task).filter(|task| fits && !task.is_available(&shared.fleet)) else {
                return self.send_discard(shared, worker, vec![id]);
            };
            task.launched = true;
            shared.counters.count(Event::AttemptAdopted);
            self.track(shared, id, Running::new(worker, shared.now, false));
        }
        for input in self.stages[id.task.stage.index()].definition.clone().inputs.iter() {
            self.stages[input.index()].opened = true;
        }
        self.uninformed.insert((id.task.stage, worker));
    }

    /// Shuffle locations wait until adoption is over, or they would tell readers that most of their inputs are missing.
    pub(super) fn inform_adopted(&mut self, shared: &mut Shared) {
        for (consumer, worker) in std::mem::take(&mut self.uninformed) {
            if self.has_used(worker) && self.stages[consumer.index()].basis.is_some() {
                self.send_locations(shared, consumer, worker);
            }
        }
    }

    /// A claim makes a worker think all its outputs needed.
    fn repeat_holds(&mut self, shared: &mut Shared, worker: NodeId, stages: BTreeSet<StageId>) {
        for id in stages {
            let Some(stage) = self.stages.get_mut(id.index()).filter(|stage| stage.hold != Hold::Needed) else {
                continue;
            };
            // Whatever it has of a released stage has just been adopted, and is released again by the next review.
            stage.hold = Hold::Spare;
            let message = ToWorker::Hold { query: self.id.clone(), epoch: self.epoch, stage: id, hold: Hold::Spare };
            shared.fleet.send(worker, message);
        }
    }

    /// Adds to the next record what a successor could not find out by itself.
    pub(super) fn checkpoint(&mut self, shared: &Shared) {
        if self.phase != Phase::Running {
            return;
        }
        let since = shared.now - self.checkpoints.last;
        let reruns = self.tasks_rerun();
        let has_news = self.checkpoints.has_news || reruns > self.checkpoints.reruns_recorded;
        // A count that only waited its turn could read 0 after a takeover. This costs a logarithmic number of records.
        let reruns_doubled = reruns > 2 * self.checkpoints.reruns_recorded;
        let in_time = shared.leaving || reruns_doubled || since >= CHECKPOINT_EVERY || self.writer.is_due();
        let overdue = self.admitted && since >= IDLE_CHECKPOINT_EVERY;
        if !(overdue || has_news && in_time) {
            return;
        }
        let leaving = |winner: &Winner| {
            winner.holder.is_none_or(|holder| shared.fleet.is_draining(holder) || shared.fleet.is_suspect(holder))
        };
        let recorded_any = self.record_saved(|_, hold, winner| hold != Hold::Released && leaving(winner));
        if overdue || recorded_any || reruns > self.checkpoints.reruns_recorded {
            self.writer.push(Entry::Progress(self.stats()));
        }
        self.checkpoints = Checkpoints { last: shared.now, has_news: false, reruns_recorded: reruns };
    }

    /// Returns whether there was anything to record.
    pub(super) fn record_saved(&mut self, include: impl Fn(StageId, Hold, &Winner) -> bool) -> bool {
        let mut outputs = Vec::new();
        for stage in &mut self.stages {
            let (id, hold) = (stage.id(), stage.hold);
            for winner in stage.tasks.iter_mut().filter_map(|task| task.winner.as_mut()) {
                if winner.output.saved && !winner.recorded && include(id, hold, winner) {
                    winner.recorded = true;
                    outputs.push(winner.output.clone());
                }
            }
        }
        let any = !outputs.is_empty();
        if any {
            self.writer.push(Entry::Saved(outputs));
        }
        any
    }
}
