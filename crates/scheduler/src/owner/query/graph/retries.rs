//! What a task's failures mean for its next attempt.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_protocol::{ErrorCode, Failure, NodeId, QueryError};
use holdfast_retry::Backoff;

use crate::Time;
use crate::owner::Shared;
use crate::owner::query::stall::patience_with_store;
use crate::policy::MAX_SPILL_LEVEL;

/// A file counts as unreadable once every worker has found it so, since any number of them may lack a role or a mount. So
/// many are asked one after the other, and the rest in a canvass.
pub(super) const MOST_WITNESSES: usize = 32;
/// So many of those must have found it so twice, with a clean probe after each time. Once may have been a passing fault.
const FIRM_WITNESSES: usize = 2;
/// A task that keeps failing goes round the workers, or this many of them.
const LONGEST_ROUND: usize = 40;
/// So many rounds are enough to find a file unreadable.
const ROUNDS_TO_CONFIRM: u8 = 2;
/// It remembers its failures on so many.
const MOST_MISHAPS: usize = 64;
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

/// A failure that may have been the worker's fault, and that no probe has explained.
#[derive(Clone, Copy, Debug)]
pub struct Mishap {
    pub worker: NodeId,
    pub at: Time,
    pub code: ErrorCode,
    pub is_refusal: bool,
    /// When it first failed in the same way after an examination had cleared the worker.
    repeated: Option<Time>,
    latest: Time,
}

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
    mishaps: Vec<Mishap>,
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

    /// In an outage there are none, since no probe passes.
    pub(in crate::owner::query) fn is_gathering_witnesses(&self, shared: &Shared) -> bool {
        self.rounds < ROUNDS_TO_CONFIRM && self.has_unexplained_mishap(shared)
    }

    fn is_searching(&self, shared: &Shared) -> bool {
        self.setbacks as usize <= SEARCH_TRIES_PER_WORKER * shared.fleet.placement.workers()
            && self.has_unexplained_mishap(shared)
    }

    fn has_unexplained_mishap(&self, shared: &Shared) -> bool {
        self.mishaps.iter().any(|it| shared.triage.has_cleared(it.worker, it.at))
    }

    /// The workers that have refused it for a file.
    pub(super) fn witnesses(&self) -> impl Iterator<Item = NodeId> {
        self.mishaps.iter().filter(|it| it.is_refusal).map(|it| it.worker)
    }

    /// Whether the worker has long failed the task for its disk, and so will not get as far as the file. It is waited for all
    /// the same while no witness takes tasks: they are set aside once a probe shows that it can read what they cannot.
    pub(super) fn cannot_witness(&self, shared: &Shared, worker: NodeId) -> bool {
        let is_lasting = |it: &Mishap| {
            it.worker == worker
                && is_disk_fault(it.code)
                && it.repeated.is_some()
                && it.latest - it.at >= patience_with_store(shared)
        };
        self.mishaps.iter().any(is_lasting)
            && self.witnesses().all(|it| it != worker)
            && self.witnesses().any(|it| shared.fleet.is_active(it))
    }

    /// Whether those that speak against the file have all lately been wrong about one.
    pub(in crate::owner::query) fn has_only_contradicted_witnesses(&self, shared: &Shared) -> bool {
        self.witnesses().all(|it| shared.triage.was_contradicted(shared.now, it))
    }

    /// Whether a worker is too sick to answer, while those that speak against the file have all lately been wrong about one.
    pub(in crate::owner::query) fn lacks_credible_witnesses(&self, shared: &Shared) -> bool {
        self.has_only_contradicted_witnesses(shared) && self.lacks_a_sick_witness(shared)
    }

    /// Whether a worker is too sick to answer.
    pub(in crate::owner::query) fn lacks_a_sick_witness(&self, shared: &Shared) -> bool {
        let fleet = &shared.fleet;
        let is_too_sick = |worker| {
            let is_unheard = fleet.sickness(worker).is_some() && self.witnesses().all(|it| it != worker);
            fleet.is_staying(worker) && (is_unheard || self.cannot_witness(shared, worker))
        };
        fleet.members().any(is_too_sick)
    }

    pub(super) fn take_mishaps(&mut self) -> Vec<Mishap> {
        std::mem::take(&mut self.mishaps)
    }

    /// Returns the error if the task is not to be tried again.
    pub(super) fn note(&mut self, shared: &Shared, worker: NodeId, failure: &Failure) -> Result<(), QueryError> {
        let now = shared.now;
        self.mishaps.retain(|mishap| !shared.triage.has_faulted(mishap.worker, mishap.at));
        if let Failure::Transient(error) | Failure::Unreadable(error) | Failure::Crashed(error) = failure {
            self.note_mishap(shared, worker, error.code, matches!(failure, Failure::Unreadable(_)));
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
            Failure::Transient(error) if is_disk_fault(error.code) && self.witnesses().next().is_some() => {
                now + REFUSED_BACKOFF.ceiling(self.rounds.into())
            }
            _ => now + FAILED_BACKOFF.ceiling(self.setbacks - 1),
        };
        match failure {
            Failure::Returned | Failure::Transient(_) | Failure::Crashed(_) | Failure::KilledWorker(_) => {}
            Failure::Unreadable(error) if !self.is_confirmed(shared, error) => {}
            Failure::OutOfMemory(_) if self.spill_level < MAX_SPILL_LEVEL => {
                (self.spill_level, self.spill_level_raised) = (self.spill_level + 1, now);
            }
            Failure::OutOfMemory(error) if self.was_crowded_out => {
                return Err(QueryError { code: ErrorCode::OutOfMemory, ..error.clone() });
            }
            Failure::OutOfMemory(error) | Failure::Unreadable(error) | Failure::Fatal(error) => {
                return Err(error.clone());
            }
        }
        Ok(())
    }

    fn note_mishap(&mut self, shared: &Shared, worker: NodeId, code: ErrorCode, is_refusal: bool) {
        match self.mishaps.iter_mut().find(|mishap| (mishap.worker, mishap.code) == (worker, code)) {
            Some(first) => {
                first.latest = shared.now;
                if shared.triage.has_cleared(worker, first.at) {
                    first.repeated = first.repeated.or(Some(shared.now));
                }
            }
            None => {
                let at = shared.now;
                self.mishaps.insert(0, Mishap { worker, at, code, is_refusal, repeated: None, latest: at });
                self.mishaps.truncate(MOST_MISHAPS);
            }
        }
    }

    fn note_tried(&mut self, worker: NodeId) {
        if self.tried.contains(&worker) || self.tried.len() >= LONGEST_ROUND {
            self.tried.clear();
            self.rounds = self.rounds.saturating_add(1);
        }
        self.tried.push(worker);
    }

    /// Whether the rest of the fleet is now to be asked at once.
    fn is_confirmed(&self, shared: &Shared, error: &QueryError) -> bool {
        let (Shared { fleet, triage, .. }, code) = (shared, error.code);
        // No probe is needed to rule out a passing fault.
        if error.is_superseded() && self.witnesses().count() >= FIRM_WITNESSES {
            return true;
        }
        let witnesses = || self.mishaps.iter().filter(|it| it.code == code && triage.has_cleared(it.worker, it.at));
        let firm = witnesses().filter(|it| it.repeated.is_some_and(|at| triage.has_cleared(it.worker, at)));
        let unable = self.mishaps.iter().map(|it| it.worker).filter(|&it| self.cannot_witness(shared, it));
        let workers = fleet.placement.workers() - BTreeSet::from_iter(unable.filter(|&it| fleet.is_active(it))).len();
        // A worker that is only silent may be back in a moment.
        firm.count() >= (workers + fleet.suspects()).clamp(1, FIRM_WITNESSES)
            && (witnesses().count() >= MOST_WITNESSES
                || witnesses().filter(|it| fleet.is_active(it.worker)).count() >= workers.max(1))
    }
}

fn is_disk_fault(code: ErrorCode) -> bool {
    matches!(code, ErrorCode::DiskFull | ErrorCode::DiskFailed)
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
