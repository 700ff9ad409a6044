//! What happens when an attempt ends. The first to finish wins; whatever comes later is garbage that nobody names.

use std::time::Duration;

use holdfast_protocol::{
    AttemptEnd, AttemptId, Entry, ErrorCode, Failure, Lane, NodeId, Output, QueryError, Reprieve, Save, TaskId,
    TaskMetrics,
};

use super::attempts::Running;
use super::exchange::Winner;
use super::stall::{Repair, patience_with_store};
use super::{Phase, Query, flow, hangs};
use crate::owner::attribution::{Decision, View, is_disk_fault, unconfirmed};
use crate::owner::health::Concern;
use crate::owner::{Action, Shared};
use crate::policy::upload_part_bytes;
use crate::{Event, Sabotage};

/// A worker's clock may run a little faster than its owner's.
const CLOCK_ERROR: f64 = 1.1;
/// And the ledger's, by which a query's age goes, stands still while no coordinator runs.
const AGE_ERROR: Duration = Duration::from_secs(60);

impl Query {
    /// For an attempt whose task needs none any more.
    pub(super) fn dismiss(&mut self, shared: &mut Shared, id: AttemptId, end: AttemptEnd) -> Option<Running> {
        let attempt = self.attempts.dismiss(&mut shared.fleet, id)?;
        self.recorder.attempt_ended(shared.now, id, &attempt, end);
        hangs::note_end(shared, &self.graph[id.task.stage], id.task.index, &attempt, end);
        Some(attempt)
    }

    /// For an attempt whose task may need another.
    pub(super) fn write_off(&mut self, shared: &mut Shared, id: AttemptId, end: AttemptEnd) {
        if let Some(attempt) = self.attempts.write_off(&mut shared.fleet, id) {
            let reported = Duration::from_micros(attempt.metrics.queued_us + attempt.metrics.run_us);
            self.latency.note_lost((shared.now - attempt.started).saturating_sub(reported));
            // A worker is declared dead long after it has stopped working.
            let last_heard = shared.fleet.last_heard(attempt.worker).filter(|_| end == AttemptEnd::Lost);
            let ended = last_heard.map_or(shared.now, |heard| heard.max(attempt.started));
            self.recorder.attempt_ended(ended, id, &attempt, end);
        }
    }

    pub(super) fn cancel(&mut self, shared: &mut Shared, id: AttemptId, end: AttemptEnd) {
        let spared = Sabotage::Winner.is_on(shared.settings.sabotage);
        if let Some(attempt) = self.dismiss(shared, id, end).filter(|_| !spared) {
            self.orders.discard(&mut shared.fleet, attempt.worker, vec![id]);
        }
    }

    /// Ends an attempt as if its worker had returned it.
    pub(super) fn take_back(&mut self, shared: &mut Shared, id: AttemptId) {
        let &Running { worker, hung_since, .. } = self.attempts.get(id).expect("it is under way");
        shared.counters.count(Event::TaskStolen);
        self.orders.discard(&mut shared.fleet, worker, vec![id]);
        // Or a worker on which every task hangs could lose each too soon to be examined.
        if hung_since.is_some() {
            hangs::doubt_files(shared, worker, &self.graph[id.task.stage], id.task.index);
        }
        self.attempts.mark_stolen(id);
        self.write_off(shared, id, AttemptEnd::Returned);
        let view = self.view_for_inquiry(shared);
        self.graph[id.task.stage].note_failure(view, id, worker, &Failure::Returned);
    }

    pub fn handle_progress(&mut self, shared: &mut Shared, worker: NodeId, id: AttemptId, metrics: TaskMetrics) {
        let (is_own, age) = (id.attempt.epoch == self.epoch(), self.recorder.age(shared.now));
        let metrics = |it: &Running| believable(metrics, is_own.then(|| shared.now - it.started), age);
        if let Some((before, metrics)) = self.attempts.note_metrics(shared, id, worker, metrics) {
            self.workload.note(id.task.stage, before.metrics, metrics);
            // An adopted attempt's first report has all that it has used so far, which earlier owners have charged and billed.
            if is_own || before.metrics != TaskMetrics::default() {
                self.workload.note_charge(metrics.minus(before.metrics).cpu_us);
                self.recorder.bill(metrics.minus(before.metrics), shared.fleet.is_on_demand(worker));
            }
            self.speculation.note_progress(shared, id.task.stage, worker, metrics.minus(before.metrics));
            let on_worker = self.context().limits.worker_memory_bytes.map_or(0, |_| self.attempts.memory_on(worker));
            self.usages.note_report(&self.graph, &self.attempts, id.task, metrics, on_worker);
            self.latency
                .note(self.as_shown(id.task.stage, before.started, metrics.minus(before.metrics)), before.rerun);
        }
    }

    pub fn handle_finished(&mut self, shared: &mut Shared, worker: NodeId, output: Output) {
        self.handle_progress(shared, worker, output.id, output.metrics);
        if self.attempts.is_running_on(output.id, worker) {
            self.note_delay(shared, output.id);
            self.offer(shared, Some(worker), output);
        } else if Sabotage::Winner.is_on(shared.settings.sabotage) {
            self.publish_regardless(&output);
        } else if self.phase == Phase::Running && !self.adoption.awaits_any_from(worker) {
            shared.counters.count(Event::LateOutputRefused);
            self.orders.discard(&mut shared.fleet, worker, vec![output.id]);
        }
    }

    /// Only dashboards are short enough to feel it.
    fn note_delay(&self, shared: &mut Shared, id: AttemptId) {
        let attempt = self.attempts.get(id).filter(|_| self.lane() == Lane::Dashboard);
        let Some(&Running { worker, started, metrics, .. }) = attempt else { return };
        let delay = (shared.now - started).saturating_sub(Duration::from_micros(metrics.queued_us + metrics.run_us));
        if shared.monitor.note_report(shared.now, &mut shared.fleet, worker, started, delay) {
            shared.fleet.note_lag(shared.now, &mut shared.counters, worker);
        }
    }

    /// Makes an output its task's winner, unless the task has one or the output belongs to another history.
    /// Returns whether it did.
    pub(super) fn offer(&mut self, shared: &mut Shared, holder: Option<NodeId>, mut output: Output) -> bool {
        let id = output.id;
        let own = self.attempts.get(id).filter(|_| id.attempt.epoch == self.epoch());
        output.metrics =
            believable(output.metrics, own.map(|it| shared.now - it.started), self.recorder.age(shared.now));
        self.usages.inherit(&self.graph, &mut self.attempts, &output.unlogged_usage);
        self.usages.note_shared_build(id.task.stage, output.metrics);
        let wins = self.graph.lacks(id.task, output.piece, &shared.fleet) && {
            let stage = &self.graph[id.task.stage];
            let well_formed = stage.is_result() == output.pages.is_some();
            well_formed && stage.accepts(id, output.basis)
        };
        if wins && self.matches_first(shared, &output) {
            self.dismiss(shared, id, AttemptEnd::Won);
            self.crown(shared, holder, output);
            return true;
        }
        self.write_off(shared, id, AttemptEnd::Discarded);
        if let Some(holder) = holder {
            self.orders.discard(&mut shared.fleet, holder, vec![id]);
        }
        false
    }

    /// Readers may have taken some partitions from the first output, so a rebuild that differs would mix two.
    fn matches_first(&mut self, shared: &mut Shared, output: &Output) -> bool {
        let TaskId { stage, index } = output.id.task;
        let stage = &self.graph[stage];
        let expected =
            stage.task(index).digest(output.piece).filter(|_| !Sabotage::Pieces.is_on(shared.settings.sabotage));
        let Some((first, second)) = expected.zip(output.digest) else { return true };
        if first == second {
            shared.counters.count(Event::DigestConfirmed);
        } else {
            let label = &stage.definition().label;
            let message = format!("{} ({label}) differs from the output that it replaces", output.id);
            self.fail(shared, QueryError::new(ErrorCode::NotRepeatable, message));
        }
        first == second
    }

    fn crown(&mut self, shared: &mut Shared, holder: Option<NodeId>, output: Output) {
        shared.counters.count(Event::AttemptWon);
        let Output { id, piece, metrics, bundled, .. } = output;
        let stage = &mut self.graph[id.task.stage];
        let is_rebuild = stage.task(id.task.index).has_finished();
        if is_rebuild {
            self.recorder.wasted(Duration::from_micros(metrics.run_us));
            self.poison.note_rebuilt();
        }
        if let Some(worker) = holder.filter(|_| piece.is_none()) {
            self.speculation.note_winner(&mut shared.fleet, stage, worker, metrics);
        }
        for replaced in stage.crown(shared, output, holder, self.recorder.age_ms(shared.now)) {
            self.orders.discard_copies(&mut shared.fleet, &replaced);
        }
        if stage.is_result() {
            self.publication.note_finished(shared.now);
            self.flow.note_finished(id.task.index);
            self.checkpoints.note_news();
        }
        let is_complete = piece.is_none() || stage.task(id.task.index).is_available(&shared.fleet);
        // What a successor adopts or makes again, an earlier owner may have counted.
        if is_complete && !is_rebuild && self.usages.tasks_finished(&self.graph) > self.recorder.base().tasks_finished {
            self.stall.note_progress(shared.now);
            if self.phase == Phase::Running {
                self.probation.end(&mut self.writer);
            }
        } else if id.attempt.epoch == self.epoch() || (holder.is_some() && self.phase == Phase::Running) {
            self.note_repair(shared, Repair::Made(id.task, piece));
        }
        if is_complete {
            self.note_success(shared, id.task, holder, is_rebuild);
        } else if self.usages.is_counted(&self.graph, id.task) {
            self.attempts.mark_counted(id.task);
        }
        if self.graph.winner(id).is_some_and(Winner::is_saved) {
            self.handle_saved(shared, &[Save { id, bundled }]);
        }
        let losers = self.attempts.of(id.task).filter(|(_, it)| is_complete || it.piece == piece);
        for (loser, attempt) in Vec::from_iter(losers.map(|(&id, &it)| (id, it))) {
            if let Some(since) = attempt.hung_since.filter(|&since| shared.now - since >= patience_with_store(shared)) {
                shared.monitor.note_lone_hang(shared.now, &mut shared.fleet, attempt.worker, since);
            }
            self.cancel(shared, loser, AttemptEnd::Discarded);
        }
    }

    /// The task has all of its output, so neither it nor its files were at fault for its earlier failures.
    fn note_success(&mut self, shared: &mut Shared, task: TaskId, holder: Option<NodeId>, is_rebuild: bool) {
        if self.reprieve.take_if(|it| it.attempt.task == task).is_some() && self.phase != Phase::Ending {
            self.writer.push(Entry::Acquitted);
        }
        self.congestion.note_success(task.stage);
        if !is_rebuild {
            self.poison.note_progress();
        }
        let stage = &mut self.graph[task.stage];
        if let Some(worker) = holder.filter(|&it| stage.inquiry.is_asking(task.index, it)) {
            shared.fleet.take_back(&mut shared.counters, worker);
        }
        for failure in stage.note_success(task.index).into_iter().filter(|it| Some(it.worker) != holder) {
            if let Some(health) = shared.fleet.health_mut(failure.worker).filter(|_| failure.is_refusal) {
                health.note_contradiction(shared.now, &stage.definition().tasks[task.index as usize].splits);
            }
            shared.monitor.note_lone_failure(
                shared.now,
                &mut shared.fleet,
                failure.worker,
                failure.first,
                failure.code,
            );
        }
    }

    /// The outputs are all in one object of the store.
    pub fn handle_saved(&mut self, shared: &Shared, saves: &[Save]) {
        let mut store_puts = 0;
        for &save in saves {
            let Some(winner) = self.graph.winner(save.id) else { continue };
            if let Some(holder) = winner.holder().and_then(|it| shared.fleet.info(it)).filter(|_| !winner.is_saved()) {
                // An upload in parts has to be opened and closed. A bundle is never as large as that.
                let parts = winner.output().stored_bytes.div_ceil(upload_part_bytes(holder.memory_bytes));
                store_puts = if parts > 1 { parts + 2 } else { 1 };
                self.last_saves.insert(holder.id, shared.now);
            }
            if winner.holder().is_some_and(|holder| shared.fleet.is_draining(holder)) {
                self.checkpoints.note_news();
            }
            self.graph.note_saved(shared.now, &shared.fleet, save);
        }
        self.recorder.bill(TaskMetrics { store_puts, ..TaskMetrics::default() }, false);
    }

    pub fn handle_failed(&mut self, shared: &mut Shared, worker: NodeId, id: AttemptId, failure: Failure) {
        match &failure {
            Failure::KilledWorker(error) => self.handle_crash(shared, id, &error.message),
            Failure::Crashed(error) => self.handle_panic(shared, id, error),
            _ => {}
        }
        let Some(&Running { started, .. }) = self.attempts.get(id).filter(|it| it.worker == worker) else { return };
        let returned = failure == Failure::Returned;
        shared.counters.count(if returned { Event::AttemptReturned } else { Event::AttemptFailed });
        if returned && shared.fleet.is_draining(worker) {
            self.congestion.note_loss(&self.graph, &self.attempts, id);
            self.graph[id.task.stage].note_lost_attempt(id.task.index);
        }
        if returned {
            self.flow.shelve_if_paused(&flow::View::new(shared, &self.acceptance, &self.graph, &self.attempts), id);
        }
        self.write_off(shared, id, if returned { AttemptEnd::Returned } else { AttemptEnd::Failed });
        let retries = self.graph[id.task.stage].retries(id.task.index);
        if matches!(failure, Failure::OutOfMemory(_)) && retries.has_raised_spill_level(started) {
            return;
        }
        let view = self.view_for_inquiry(shared);
        let decision = self.graph[id.task.stage].note_failure(view, id, worker, &failure);
        let goes_on = !matches!(decision, Some(Decision::Fail(_)));
        self.carry_out(shared, id, decision);
        if goes_on && let Failure::Transient(error) | Failure::Unreadable(error) = &failure {
            self.doubt_worker(shared, worker, id.task, &failure);
            // Each witness brings the verdict nearer, and may take long to get as far as the file.
            let retries = self.graph[id.task.stage].retries(id.task.index);
            if matches!(failure, Failure::Unreadable(_)) && retries.is_gathering_witnesses(shared) {
                self.stall.note_progress(shared.now);
            }
            self.stall.note_trouble(unconfirmed(error));
        }
    }

    pub fn handle_files_tried(&mut self, shared: &mut Shared, id: AttemptId, are_readable: bool) {
        let view = self.view_for_inquiry(shared);
        if self.graph.task(id.task).is_some() {
            let decision = self.graph[id.task.stage].inquiry.handle_files_tried(view, id, are_readable);
            self.carry_out(shared, id, decision.filter(|_| self.phase == Phase::Running));
        }
    }

    fn view_for_inquiry<'a>(&self, shared: &'a Shared) -> View<'a> {
        let deferred_ms = self.reprieve.map_or(0, |it| self.recorder.age_ms(shared.now).saturating_sub(it.age_ms));
        let may_lack_inventories = self.adoption.may_lack_inventories(shared);
        View { shared, deferred_for: Duration::from_millis(deferred_ms), may_lack_inventories }
    }

    fn carry_out(&mut self, shared: &mut Shared, attempt: AttemptId, decision: Option<Decision>) {
        match decision {
            Some(Decision::Defer) if self.reprieve.is_none() && self.phase != Phase::Ending => {
                let age_ms = self.recorder.age_ms(shared.now);
                self.writer.push(Entry::Reprieved(*self.reprieve.insert(Reprieve { attempt, age_ms })));
            }
            Some(Decision::TryFiles) => {
                let splits =
                    self.graph[attempt.task.stage].definition().tasks[attempt.task.index as usize].splits.clone();
                shared.act(Action::TryFiles { query: self.id().clone(), attempt, splits });
            }
            Some(Decision::Fail(error)) => self.fail(shared, error),
            Some(Decision::Defer) | None => {}
        }
    }

    /// Has the worker examined, if the failure may be its own.
    fn doubt_worker(&self, shared: &mut Shared, worker: NodeId, task: TaskId, failure: &Failure) {
        let (Failure::Transient(error) | Failure::Unreadable(error)) = failure else { return };
        shared.fleet.doubt(shared.now, worker, Concern::Own);
        if !is_disk_fault(error.code) {
            hangs::doubt_files(shared, worker, &self.graph[task.stage], task.index);
        }
    }

    /// The attempt may be an earlier owner's.
    fn handle_panic(&mut self, shared: &Shared, id: AttemptId, error: &QueryError) {
        let is_under_way = matches!(self.phase, Phase::Adopting { .. } | Phase::Running);
        if !is_under_way || self.graph.task(id.task).is_none() || !self.poison.note_panic(id) {
            return;
        }
        if self.poison.has_too_many_panics(id.task) {
            self.fail(shared, error.clone());
        } else {
            self.writer.confirm_by(Entry::Panicked(id));
        }
    }

    /// The stage's other attempts run the same code, so they are stopped before they do the same.
    pub(super) fn handle_crash(&mut self, shared: &mut Shared, id: AttemptId, how: &str) {
        if self.graph.task(id.task).is_none() || !self.poison.note_crash(id) {
            return;
        }
        shared.counters.count(Event::WorkerCrashed);
        let stage = id.task.stage;
        self.graph[stage].put_on_trial(id.task.index);
        if let Some(crashes) = self.poison.too_many_crashes() {
            let label = &self.graph[stage].definition().label;
            let message = format!("the query has crashed {crashes} times, the last in {id} ({label}): {how}");
            self.fail(shared, QueryError::new(ErrorCode::QueryCrashesWorkers, message));
        } else if self.phase != Phase::Ending {
            // Nothing runs again before a successor would know of this.
            self.writer.confirm_by(Entry::Crashed(id));
        }
        if self.attempts.of(id.task).any(|(&running, _)| running == id) {
            for other in self.attempts.select(|other, _| other.task.stage == stage && other != id) {
                self.cancel(shared, other, AttemptEnd::Discarded);
            }
        }
    }
}

/// Limits and bills go by what workers report, and a worker's clocks may be wrong by any amount. But no attempt has spent more
/// time than has passed since its launch, if this owner knows when that was, or else than its query's `age`.
fn believable(metrics: TaskMetrics, since_launch: Option<Duration>, age: Duration) -> TaskMetrics {
    metrics.within(since_launch.map_or(age + AGE_ERROR, |it| it.mul_f64(CLOCK_ERROR)).as_micros() as u64)
}
