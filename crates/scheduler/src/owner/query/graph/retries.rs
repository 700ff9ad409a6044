//! What a task's failures mean for its next attempt.

use std::time::Duration;

use holdfast_protocol::{ErrorCode, Failure, NodeId, QueryError};
use holdfast_retry::Backoff;

use crate::Time;
use crate::owner::Shared;
use crate::owner::attribution::{Failures, is_disk_fault};
use crate::policy::MAX_SPILL_LEVEL;

/// A task that keeps failing goes round the workers, or this many of them.
const LONGEST_ROUND: usize = 40;
/// So many rounds are enough to find a file unreadable.
const ROUNDS_TO_CONFIRM: u8 = 2;
/// A failed task waits about three seconds at most: long enough to spare a service in trouble.
const FAILED_BACKOFF: Backoff = Backoff::from_millis(50, 3200);
/// But while probes show no trouble, it looks for a sound worker with short pauses,
const SEARCH_PAUSE: Duration = Duration::from_millis(100);
/// for so many tries for each worker. In a large fleet they are drawn at random.
const SEARCH_TRIES_PER_WORKER: usize = 4;
/// A task that was refused a file waits less, since the verdict on the file needs many tries, one after another.
const REFUSED_BACKOFF: Backoff = Backoff::from_millis(50, 800);
/// A task that was handed back waits 0.4 s at most, which only keeps it from bouncing between full workers.
const RETURNED_BACKOFF: Backoff = Backoff::from_millis(50, 400);
/// A notice or a full queue is no fault of the task, so it is handed back this often before it waits at all.
const FREE_RETURNS: u32 = 2;

#[derive(Debug, Default)]
pub struct Retries {
    spill_level: u8,
    spill_level_raised: Time,
    setbacks: u32,
    not_before: Time,
    failed_on: Option<NodeId>,
    /// The workers that it has failed on in this round. It goes back to none of them while there is another.
    tried: Vec<NodeId>,
    rounds: u8,
    /// It has run out of memory for what other queries held.
    was_crowded_out: bool,
    pub(super) failures: Failures,
    /// Since the task was last launched.
    pub(super) lost_attempt: bool,
    /// In all.
    pub(super) lost_attempts: u32,
}

impl Retries {
    pub fn spill_level(&self) -> u8 {
        self.spill_level
    }

    /// Whether the spill level has risen since an attempt was launched. If that runs out of memory too, it shows nothing new.
    pub fn has_raised_spill_level(&self, since: Time) -> bool {
        self.spill_level_raised > since
    }

    pub fn not_before(&self) -> Time {
        self.not_before
    }

    pub fn failed_on(&self) -> Option<NodeId> {
        self.failed_on
    }

    pub fn tried(&self) -> &[NodeId] {
        &self.tried
    }

    /// Whether each further refusal brings the decision on its files nearer.
    pub(in crate::owner::query) fn is_gathering_witnesses(&self, shared: &Shared) -> bool {
        self.rounds < ROUNDS_TO_CONFIRM && self.failures.are_unexplained(&shared.fleet)
    }

    fn is_searching(&self, shared: &Shared) -> bool {
        self.setbacks as usize <= SEARCH_TRIES_PER_WORKER * shared.fleet.placement.workers()
            && self.failures.are_unexplained(&shared.fleet)
    }

    /// Returns the error if the task is not to be tried again.
    pub(super) fn note(&mut self, shared: &Shared, worker: NodeId, failure: &Failure) -> Result<(), QueryError> {
        let now = shared.now;
        self.failures.forget_explained(&shared.fleet);
        if let Failure::Transient(error) | Failure::Unreadable(error) | Failure::Crashed(error) = failure {
            self.failures.note(shared, worker, error.code, matches!(failure, Failure::Unreadable(_)));
        }
        self.was_crowded_out |= matches!(failure, Failure::OutOfMemory(error) if error.code.retryable());
        self.failed_on = Some(worker);
        self.setbacks = self.setbacks.saturating_add(1);
        if *failure != Failure::Returned {
            self.note_tried(worker);
        }
        self.not_before = match failure {
            Failure::Returned if self.setbacks <= FREE_RETURNS => self.not_before,
            Failure::Returned => now + RETURNED_BACKOFF.ceiling(self.setbacks - 1),
            // The store has answered, and a bad file should not take minutes to fail its query.
            Failure::Unreadable(_) => now + REFUSED_BACKOFF.ceiling(self.rounds.into()),
            Failure::Transient(_) if self.is_searching(shared) => now + SEARCH_PAUSE,
            Failure::Transient(error) if is_disk_fault(error.code) && self.failures.witnesses().next().is_some() => {
                now + REFUSED_BACKOFF.ceiling(self.rounds.into())
            }
            _ => now + FAILED_BACKOFF.ceiling(self.setbacks - 1),
        };
        match failure {
            Failure::Returned | Failure::Transient(_) | Failure::Crashed(_) | Failure::KilledWorker(_) => {}
            // Its stage's inquiry decides.
            Failure::Unreadable(_) => {}
            Failure::OutOfMemory(_) if self.spill_level < MAX_SPILL_LEVEL => {
                (self.spill_level, self.spill_level_raised) = (self.spill_level + 1, now);
            }
            Failure::OutOfMemory(error) if self.was_crowded_out => {
                return Err(QueryError { code: ErrorCode::OutOfMemory, ..error.clone() });
            }
            Failure::OutOfMemory(error) | Failure::Fatal(error) => {
                return Err(error.clone());
            }
        }
        Ok(())
    }

    fn note_tried(&mut self, worker: NodeId) {
        if self.tried.contains(&worker) || self.tried.len() >= LONGEST_ROUND {
            self.tried.clear();
            self.rounds = self.rounds.saturating_add(1);
        }
        self.tried.push(worker);
    }
}

#[cfg(test)]
mod tests {
    use holdfast_protocol::Role;

    use super::*;
    use crate::owner::{Scheduler, Settings};

    #[test]
    fn a_task_that_was_once_crowded_out_may_be_tried_again() {
        use ErrorCode::{MemoryLimitExceeded as Alone, OutOfMemory as Crowded};
        let scheduler = Scheduler::new(NodeId::new(Role::Coordinator, 1), Settings::default(), Time::default());
        let verdict = |codes: [ErrorCode; 4]| {
            let (mut retries, worker) = (Retries::default(), NodeId::new(Role::Worker, 1));
            let fail = |code| retries.note(&scheduler.shared, worker, &Failure::OutOfMemory(QueryError::new(code, "")));
            codes.into_iter().try_for_each(fail).map_err(|error| error.code)
        };
        assert_eq!(verdict([Alone; 4]), Err(Alone));
        assert_eq!(verdict([Crowded, Crowded, Crowded, Alone]), Err(Crowded));
    }
}
