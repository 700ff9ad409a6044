//! Gives a speculative attempt to a task whose attempt may never end: it is stuck, it hangs, or its worker has a notice.
//!
//! These rules need no measure of progress and no idle worker. `stealing` deals with attempts that are merely slow.

use std::time::Duration;

use holdfast_protocol::{AttemptEnd, AttemptId, ErrorCode, QueryError, Symptom};

use super::Query;
use super::attempts::Running;
use super::graph::StageState;
use super::stall::patience_with_store;
use crate::Event;
use crate::owner::Shared;
use crate::policy::STRAGGLER_SLACK;

/// An attempt is stuck once it has taken this many times its stage's mean, and the slack besides. Skew alone seldom
/// comes to that.
const STUCK_FACTOR: u32 = 4;
/// A longer wait for a broadcast may never end, as when the readers are cut off from its holder.
const MOST_EXCUSED: Duration = Duration::from_secs(30);
/// A worker is examined once an attempt there has had nothing from the store for this long.
const EXAMINE_AFTER: Duration = Duration::from_secs(2);

impl Query {
    /// A worker can be alive and still get nowhere, for instance when it alone is cut off from the store. And a long
    /// attempt on a worker with a notice may or may not make it, so it races a speculative one.
    pub(super) fn find_stuck_attempts(&mut self, shared: &mut Shared) {
        let is_stuck = |id: AttemptId, attempt: &Running| {
            let age = (shared.now - attempt.started).saturating_sub(Duration::from_micros(attempt.metrics.paused_us));
            let stage = &self.graph[id.task.stage];
            let mean = stage.tally().mean_run_us().map(Duration::from_micros);
            let excused = || self.shared_wait(id, attempt);
            let is_slow = mean.is_some_and(|mean| age > mean * STUCK_FACTOR + STRAGGLER_SLACK + excused());
            age >= STRAGGLER_SLACK
                && !attempt.paused
                && (is_slow || shared.fleet.is_draining(attempt.worker))
                && self.is_in_tail(stage)
                && self.is_alone(id, attempt)
        };
        for id in self.attempts.select(is_stuck) {
            self.race(shared, id);
        }
        // It may have been adopted there, or the worker's sickness may have changed, since that was set aside.
        let is_with_the_sick = |id: AttemptId, attempt: &Running| {
            !attempt.straggler
                && shared.fleet.sickness(attempt.worker).is_some_and(|it| it.symptom != Symptom::Tasks)
                && !self.graph[id.task.stage].is_canvassing(id.task.index, attempt.worker)
        };
        for id in self.attempts.select(is_with_the_sick) {
            self.attempts.mark_straggler(id);
        }
    }

    /// How long the attempt has waited for a broadcast that most of its stage is still waiting for. That does not make it
    /// stuck: another attempt would wait for the same peers, and add to their load.
    fn shared_wait(&self, id: AttemptId, attempt: &Running) -> Duration {
        let stage = &self.graph[id.task.stage];
        let (profile, task) = (stage.tally().profile(), &stage.definition().tasks[id.task.index as usize]);
        let is_shared = 2 * profile.tasks_finished < profile.tasks
            && self.graph.inputs(stage.id()).zip(&task.reads).any(|(input, read)| input.is_all_in(read));
        if is_shared { Duration::from_micros(attempt.metrics.peer_wait_us()).min(MOST_EXCUSED) } else { Duration::ZERO }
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
            let attempts = || self.attempts.rivals(id.task, attempt.piece).count();
            !attempt.straggler
                && hung_for(attempt) >= patience
                && hung_for(attempt) >= patience.saturating_mul(2u32.saturating_pow(attempts() as u32 - 1))
                && attempts() < shared.fleet.placement.workers()
        };
        for id in self.attempts.select(needs_rival) {
            self.race(shared, id);
        }
    }

    /// A cancel or a time limit may end each hang before its worker is examined. But so short a wait may be a bucket that is
    /// slow for all, which would fail probes by chance. So the worker is examined only if the stage's other tasks were much
    /// quicker, or if it has finished no scan since it last hung.
    pub(super) fn judge_short_hang(&self, shared: &mut Shared, id: AttemptId, attempt: &Running, end: AttemptEnd) {
        if end == AttemptEnd::Won {
            if attempt.metrics.scanned_bytes > 0 && attempt.metrics.store_bytes > 0 {
                shared.triage.note_scan(attempt.worker);
            }
        } else if attempt.hung_since.is_some() {
            let mean = self.graph[id.task.stage].tally().mean_run_us().map(Duration::from_micros);
            let stands_out = mean.is_some_and(|mean| shared.now - attempt.started > mean * STUCK_FACTOR);
            let is_repeated = shared.triage.note_short_hang(shared.now, attempt.worker, attempt.started);
            if stands_out || is_repeated {
                self.doubt_files(shared, attempt.worker, id.task);
            }
        }
    }

    /// Lets an attempt run on, and has its task launched once more.
    pub(super) fn race(&mut self, shared: &mut Shared, id: AttemptId) {
        shared.counters.count(Event::StragglerFound);
        self.attempts.mark_straggler(id);
    }

    pub(super) fn is_in_tail(&self, stage: &StageState) -> bool {
        stage.need().pending().is_empty() && self.graph.has_all_inputs(stage.id())
    }

    pub(super) fn is_alone(&self, id: AttemptId, attempt: &Running) -> bool {
        !attempt.straggler && self.attempts.of(id.task).filter(|(_, it)| it.piece == attempt.piece).count() == 1
    }
}
