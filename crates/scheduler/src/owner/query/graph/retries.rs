//! What a task's failures mean for its next attempt.

use holdfast_protocol::{ErrorCode, Failure, NodeId, QueryError};
use holdfast_retry::Backoff;

use crate::Time;
use crate::owner::Shared;

/// A file counts as unreadable once so many workers that are not sick have found it so.
const WITNESSES: usize = 2;
/// A task remembers its first failure on each of so many workers.
const MOST_MISHAPS: usize = 8;
/// A panic may be the machine's fault once or twice. The third time it is the query's.
const MAX_CRASHES: u8 = 3;
/// Each level halves the size at which operators spill. Below an eighth, spilling sooner frees next to nothing.
const MAX_SPILL_LEVEL: u8 = 3;
/// A failed task waits about three seconds at most: long enough to spare a service in trouble.
const FAILED_BACKOFF: Backoff = Backoff::from_millis(50, 3200);
/// A task that was handed back waits 0.4 s at most, which only keeps it from bouncing between full workers.
const RETURNED_BACKOFF: Backoff = Backoff::from_millis(50, 400);
/// A notice or a full queue is no fault of the task, so it is handed back this often before it waits at all.
const FREE_RETURNS: u8 = 2;

/// A failure that may have been the worker's fault, and that no probe has explained.
#[derive(Clone, Copy, Debug)]
pub struct Mishap {
    pub worker: NodeId,
    pub at: Time,
    pub code: ErrorCode,
}

#[derive(Debug, Default)]
pub struct Retries {
    crashes: u8,
    spill_level: u8,
    setbacks: u8,
    not_before: Time,
    failed_on: Option<NodeId>,
    mishaps: Vec<Mishap>,
    /// Since the task was last launched.
    pub(super) lost_attempt: bool,
}

impl Retries {
    pub fn spill_level(&self) -> u8 {
        self.spill_level
    }

    pub fn not_before(&self) -> Time {
        self.not_before
    }

    pub fn failed_on(&self) -> Option<NodeId> {
        self.failed_on
    }

    pub(super) fn take_mishaps(&mut self) -> Vec<Mishap> {
        std::mem::take(&mut self.mishaps)
    }

    /// Returns the error if the task is not to be tried again.
    pub(super) fn note(&mut self, shared: &Shared, worker: NodeId, failure: &Failure) -> Result<(), QueryError> {
        let now = shared.now;
        self.mishaps.retain(|mishap| !shared.triage.has_faulted(mishap.worker, mishap.at));
        if let Failure::Transient(error) | Failure::Unreadable(error) | Failure::Crashed(error) = failure
            && !self.mishaps.iter().any(|mishap| (mishap.worker, mishap.code) == (worker, error.code))
        {
            self.mishaps.insert(0, Mishap { worker, at: now, code: error.code });
            self.mishaps.truncate(MOST_MISHAPS);
        }
        let returned = *failure == Failure::Returned;
        self.failed_on = Some(worker);
        self.setbacks = self.setbacks.saturating_add(1);
        if !returned || self.setbacks > FREE_RETURNS {
            let backoff = if returned { RETURNED_BACKOFF } else { FAILED_BACKOFF };
            self.not_before = now + backoff.ceiling(u32::from(self.setbacks - 1));
        }
        match failure {
            Failure::Returned | Failure::Transient(_) | Failure::KilledWorker(_) => {}
            Failure::Unreadable(error) if !self.is_confirmed(shared, error.code) => {}
            Failure::OutOfMemory(_) if self.spill_level < MAX_SPILL_LEVEL => self.spill_level += 1,
            Failure::Crashed(_) if self.crashes + 1 < MAX_CRASHES => self.crashes += 1,
            Failure::OutOfMemory(error)
            | Failure::Crashed(error)
            | Failure::Unreadable(error)
            | Failure::Fatal(error) => return Err(error.clone()),
        }
        Ok(())
    }

    fn is_confirmed(&self, shared: &Shared, code: ErrorCode) -> bool {
        let is_witness = |mishap: &&Mishap| mishap.code == code && shared.triage.has_cleared(mishap.worker, mishap.at);
        self.mishaps.iter().filter(is_witness).count() >= shared.fleet.placement.workers().clamp(1, WITNESSES)
    }
}
