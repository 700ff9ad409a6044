//! A query that may be what kills the workers.
//!
//! A task that crashes is reported by its worker, if need be in its last words, and in the store too, since the query may
//! have no owner just then. Each report goes into the log, and the third fails the query.
//! A plain panic harms no worker, so only a task's third fails the query. Those go into the log too, and a worker repeats its own to each new owner.
//! A worker that is killed outright says nothing, and looks like a machine that vanished, for which
//! no query may be failed. But one that loses wave after wave of attempts, and gets no further, launches ever more rarely.
//! That ends when an attempt has shown itself harmless, by finishing or by far outliving the last one that was lost.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_protocol::{AttemptId, QueryLog, TaskId};
use holdfast_retry::Backoff;

use crate::Time;

/// A crash may be the machine's fault once or twice.
const MAX_CRASHES: usize = 3;
/// So many waves may be bad luck, as when a pool dries up under a rebuild.
const FREE_STRIKES: u32 = 4;
const BACKOFF: Backoff = Backoff::from_millis(500, 32_000);
/// An attempt has done no harm once it is twice as old as the last that was lost, and this besides.
const LEAST_TRIAL: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct PoisonBackoff {
    crashes: BTreeSet<AttemptId>,
    panics: BTreeSet<AttemptId>,
    strikes: u32,
    last_strike: Time,
    /// The age of the attempt that it cost.
    lost_at_age: Duration,
    /// Of tasks that have yet to finish, and of rebuilds. That an input can be made again says nothing of its readers.
    trials: [Trial; 2],
}

#[derive(Clone, Copy, Debug, Default)]
struct Trial {
    last_launch: Time,
    /// From when launches are free again, unless another strike comes first.
    passed_at: Option<Time>,
}

impl PoisonBackoff {
    /// With the crashes that earlier owners have recorded.
    pub fn new(log: &QueryLog) -> Self {
        let [crashes, panics] = [&log.crashes, &log.panics].map(|all| all.iter().copied().collect());
        Self { crashes, panics, ..Self::default() }
    }

    /// A worker went without a notice while it ran an attempt that had been launched at `launched`.
    pub fn note_loss(&mut self, now: Time, launched: Time) {
        if launched >= self.last_strike {
            (self.strikes, self.last_strike, self.lost_at_age) = (self.strikes + 1, now, now - launched);
            self.trials.iter_mut().for_each(|trial| trial.passed_at = None);
        }
    }

    /// Returns whether that is news.
    pub fn note_crash(&mut self, id: AttemptId) -> bool {
        self.crashes.insert(id)
    }

    /// Returns whether that is news.
    pub fn note_panic(&mut self, id: AttemptId) -> bool {
        self.panics.insert(id)
    }

    pub fn has_too_many_panics(&self, task: TaskId) -> bool {
        self.panics.iter().filter(|id| id.task == task).count() >= MAX_CRASHES
    }

    pub fn too_many_crashes(&self) -> Option<usize> {
        Some(self.crashes.len()).filter(|&crashes| crashes >= MAX_CRASHES)
    }

    /// A task has finished for the first time.
    pub fn note_progress(&mut self) {
        let Self { crashes, panics, .. } = std::mem::take(self);
        *self = Self { crashes, panics, ..Self::default() };
    }

    /// It clears no strike, since each loss brings another rebuild. But the other rebuilds need not wait.
    pub fn note_rebuilt(&mut self) {
        self.trials[usize::from(true)].passed_at = Some(self.last_strike);
    }

    pub fn note_launch(&mut self, now: Time, is_rebuild: bool) {
        let trial = &mut self.trials[usize::from(is_rebuild)];
        trial.last_launch = now;
        trial.passed_at.get_or_insert(now + self.lost_at_age * 2 + LEAST_TRIAL);
    }

    pub fn allows_launch(&self, now: Time, is_rebuild: bool) -> bool {
        let Some(doublings) = self.strikes.checked_sub(FREE_STRIKES + 1) else { return true };
        let Trial { last_launch, passed_at } = self.trials[usize::from(is_rebuild)];
        passed_at.is_some_and(|at| at <= now) || now - last_launch >= BACKOFF.ceiling(doublings)
    }
}
