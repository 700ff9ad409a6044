//! Keeps a stage from waiting for its slowest worker.
//!
//! Once a stage has no task left to launch, fast workers run dry while a slow one still has several waiting their turn.
//! Those are taken back and launched again: work stealing, by whole tasks, so lineage needs no new rule. An attempt that
//! is under way and gets nowhere is left to run, and races a speculative one.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{AttemptEnd, AttemptId, ErrorCode, Failure, NodeId, QueryError, StageId};

use super::Query;
use super::attempts::Running;
use super::graph::StageState;
use super::stall::patience_with_store;
use crate::owner::Shared;
use crate::policy::STRAGGLER_SLACK;
use crate::{Event, Time};

/// An attempt is stuck once it has taken this many times its stage's mean, and the slack besides. Skew alone seldom
/// comes to that.
const STUCK_FACTOR: u32 = 4;
/// A worker is examined once an attempt there has had nothing from the store for this long.
const EXAMINE_AFTER: Duration = Duration::from_secs(2);
/// A task is stolen only if it should end this many times sooner elsewhere: the estimates are rough.
const LEAST_SPEED_UP: f64 = 1.5;
/// Tasks of less work than this are mostly launching and reporting, which another worker would do no faster.
const LEAST_WORK_US: u64 = 50_000;
const LEAST_GAIN: Duration = Duration::from_millis(100);
/// A look passes over the stage's tasks, so a wide stage gets one less often.
const PAUSE_PER_TASK: Duration = Duration::from_micros(20);

/// How fast each worker has been, in the stages that are under way.
#[derive(Debug, Default)]
pub(super) struct Paces {
    won: BTreeMap<StageId, BTreeMap<NodeId, u32>>,
    has_news: bool,
    next_look: Option<Time>,
}

impl Paces {
    pub fn note_winner(&mut self, stage: &StageState, worker: NodeId) {
        if stage.tally().has_finished() {
            self.won.remove(&stage.id());
        } else {
            *self.won.entry(stage.id()).or_default().entry(worker).or_default() += 1;
            self.has_news = true;
        }
    }
}

/// One worker's part of a stage. Work is counted in mean tasks, and time in what the stage has taken so far.
#[derive(Debug)]
struct Backlog {
    done: f64,
    /// In the order in which the worker serves them, with the work that is left of each, and whether it may be stolen.
    attempts: Vec<(AttemptId, f64, bool)>,
    /// How many attempts it works on at once.
    width: usize,
}

impl Backlog {
    fn time_for(&self, work: f64) -> f64 {
        work / (self.done + 0.5)
    }

    fn left(&self) -> f64 {
        self.attempts.iter().map(|(_, left, _)| left).sum()
    }

    fn end_of_one_more(&self) -> f64 {
        self.time_for((self.left() + 1.0).max(self.width as f64))
    }

    /// The last that may be stolen, and when it would end. An attempt that has a core is left alone: its progress is
    /// unknown, and so is whether its worker is slow or its task large.
    fn last(&self) -> Option<(usize, f64)> {
        let place = self.attempts.iter().rposition(|(.., may_go)| *may_go)?;
        let work: f64 = self.attempts[..=place].iter().map(|(_, left, _)| left).sum();
        // Reports of progress are late.
        (self.width == 1 || place >= self.width).then(|| (place, self.time_for(work - 0.5)))
    }
}

impl Query {
    /// A worker can be alive and still get nowhere, for instance when it alone is cut off from the store. And a long
    /// attempt on a worker with a notice may or may not make it, so it races a speculative one.
    pub(super) fn find_stuck_attempts(&mut self, shared: &mut Shared) {
        let is_stuck = |id: AttemptId, attempt: &Running| {
            let age = (shared.now - attempt.started).saturating_sub(Duration::from_micros(attempt.metrics.paused_us));
            let stage = &self.graph[id.task.stage];
            let mean = stage.tally().mean_run_us().map(Duration::from_micros);
            let is_slow = mean.is_some_and(|mean| age > mean * STUCK_FACTOR + STRAGGLER_SLACK);
            age >= STRAGGLER_SLACK
                && !attempt.paused
                && (is_slow || shared.fleet.is_draining(attempt.worker))
                && self.is_in_tail(stage)
                && self.is_alone(id, attempt)
        };
        for id in self.attempts.select(is_stuck) {
            shared.counters.count(Event::StragglerFound);
            self.attempts.mark_straggler(id);
        }
        self.paces.has_news = true;
    }

    /// A worker's way to the tables can hang where no probe looks, and a stage may have no finished task to go by.
    /// It may also hang for all, so a task waits twice as long before each further attempt.
    pub(super) fn find_hung_attempts(&mut self, shared: &mut Shared) {
        let (now, patience) = (shared.now, patience_with_store(shared));
        let hung_for = |attempt: &Running| attempt.hung_since.map_or(Duration::ZERO, |since| now - since);
        for (id, attempt) in self.attempts.iter().filter(|(_, attempt)| hung_for(attempt) >= EXAMINE_AFTER) {
            self.doubt_files(shared, attempt.worker, id.task);
        }
        if self.attempts.iter().any(|(_, attempt)| hung_for(attempt) >= patience) {
            self.stall.note_trouble(QueryError::new(ErrorCode::StoreUnavailable, "a task's requests get no answer"));
        }
        let is_given_up = |id: AttemptId, attempt: &Running| {
            hung_for(attempt) >= patience
                && shared.fleet.sickness(attempt.worker).is_some()
                && self.graph[id.task.stage].is_canvassing(id.task.index, attempt.worker)
        };
        for id in self.attempts.select(is_given_up) {
            let worker = self.attempts.get(id).expect("it was just selected").worker;
            self.graph[id.task.stage].stop_canvassing(id.task.index, worker);
            self.attempts.mark_straggler(id);
        }
        let needs_rival = |id: AttemptId, attempt: &Running| {
            let attempts = || self.attempts.of(id.task).count();
            !attempt.straggler
                && hung_for(attempt) >= patience
                && hung_for(attempt) >= patience.saturating_mul(2u32.saturating_pow(attempts() as u32 - 1))
                && attempts() < shared.fleet.placement.workers()
        };
        for id in self.attempts.select(needs_rival) {
            shared.counters.count(Event::StragglerFound);
            self.attempts.mark_straggler(id);
        }
    }

    pub(super) fn steal_tasks(&mut self, shared: &mut Shared) {
        if !self.paces.has_news || self.paces.next_look.is_some_and(|next| shared.now < next) {
            return;
        }
        self.paces.has_news = false;
        for stage in self.paces.won.keys().copied().collect::<Vec<_>>() {
            let stage = &self.graph[stage];
            let profile = stage.tally().profile();
            let is_worth_it = profile.metrics.work_us() >= LEAST_WORK_US * u64::from(profile.tasks_finished);
            if is_worth_it && !stage.is_result() && self.is_in_tail(stage) {
                self.paces.next_look = Some(shared.now + PAUSE_PER_TASK * profile.tasks);
                for (id, worker) in self.worth_stealing(shared, stage) {
                    shared.counters.count(Event::TaskStolen);
                    self.orders.discard(&mut shared.fleet, worker, vec![id]);
                    self.take_back(shared, id, worker);
                }
            }
        }
    }

    /// As if the worker had returned it, so that the task goes to another.
    fn take_back(&mut self, shared: &mut Shared, id: AttemptId, worker: NodeId) {
        // Or a worker on which every task hangs could lose each too soon to be examined.
        if self.attempts.get(id).is_some_and(|attempt| attempt.hung_since.is_some()) {
            self.doubt_files(shared, worker, id.task);
        }
        self.attempts.mark_stolen(id);
        self.write_off(shared, id, AttemptEnd::Returned);
        let noted = self.graph[id.task.stage].note_failure(shared, id.task.index, worker, &Failure::Returned);
        noted.expect("a task is always tried again after a return");
    }

    fn is_in_tail(&self, stage: &StageState) -> bool {
        stage.need().pending().is_empty() && self.graph.has_all_inputs(stage.id())
    }

    fn is_alone(&self, id: AttemptId, attempt: &Running) -> bool {
        !attempt.straggler && self.attempts.of(id.task).count() == 1
    }

    /// Pairs the workers that would end last with those that have nothing better to do.
    fn worth_stealing(&self, shared: &Shared, stage: &StageState) -> Vec<(AttemptId, NodeId)> {
        let started = Duration::from_millis(stage.tally().profile().started_ms.unwrap_or(0));
        let least_gain = LEAST_GAIN + Duration::from_micros(self.workload.miss_us(stage));
        let least_gain = least_gain.div_duration_f64(self.recorder.age(shared.now).saturating_sub(started));
        let (mut idle, mut late) = (Vec::new(), Vec::new());
        for (worker, mut backlog) in self.backlogs(shared, stage) {
            let has_room = backlog.attempts.len() <= backlog.width && shared.fleet.placement.has_spare_slot(worker);
            idle.extend(has_room.then(|| backlog.end_of_one_more()));
            while let Some((place, end)) = backlog.last() {
                late.push((end, (backlog.attempts[place].0, worker)));
                backlog.attempts.truncate(place);
            }
        }
        idle.sort_by(f64::total_cmp);
        late.sort_by(|a, b| b.0.total_cmp(&a.0));
        let pays = |((here, _), there): &((f64, _), f64)| *here > (there * LEAST_SPEED_UP).max(there + least_gain);
        late.into_iter().zip(idle).take_while(pays).map(|((_, attempt), _)| attempt).collect()
    }

    fn backlogs(&self, shared: &Shared, stage: &StageState) -> BTreeMap<NodeId, Backlog> {
        let (profile, by_store) = (stage.tally().profile(), self.workload.waits_for_store(stage.id()));
        let mean_bytes = profile.metrics.store_bytes as f64 / f64::from(profile.tasks_finished);
        // A worker's link serves one attempt after another, and its cores one each.
        let new = |worker, done| {
            let width = if by_store { 1 } else { shared.fleet.placement.slots_of(worker).max(2) as usize };
            Backlog { done, attempts: Vec::new(), width }
        };
        let won = self.paces.won[&stage.id()].iter();
        let mut backlogs: BTreeMap<_, _> = won.map(|(&worker, &won)| (worker, new(worker, won.into()))).collect();
        let mut attempts: Vec<_> = self.attempts.iter().filter(|(id, _)| id.task.stage == stage.id()).collect();
        attempts.sort_by_key(|(id, _)| id.attempt);
        for (id, attempt) in attempts {
            let backlog = backlogs.entry(attempt.worker).or_insert_with(|| new(attempt.worker, 0.0));
            let done = if by_store { (attempt.metrics.store_bytes as f64 / mean_bytes.max(1.0)).min(1.0) } else { 0.0 };
            backlog.done += done;
            // A task is stolen once at most, so none can go round for ever.
            backlog.attempts.push((id, 1.0 - done, !attempt.rerun && done < 0.5 && self.is_alone(id, attempt)));
        }
        backlogs
    }
}
