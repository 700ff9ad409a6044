//! One task's failures that no probe has explained, and what they show. A worker that has refused the task for a file is a witness.

use std::collections::BTreeSet;

use holdfast_protocol::{ErrorCode, NodeId, QueryError};

use crate::Time;
use crate::owner::Shared;
use crate::owner::fleet::Fleet;
use crate::owner::query::patience_with_store;

/// So many workers are asked one after the other, and the rest at once.
pub const MOST_WITNESSES: usize = 32;
/// So many of those must have refused the file twice, with a clean probe after each time. Once may have been a passing fault.
const FIRM_WITNESSES: usize = 2;
const MOST_REMEMBERED: usize = 64;

/// A task's failures on one worker with one code.
#[derive(Clone, Copy, Debug)]
pub struct TaskFailure {
    pub worker: NodeId,
    pub code: ErrorCode,
    pub is_refusal: bool,
    pub first: Time,
    /// When it first failed in the same way after an examination had cleared the worker.
    repeated: Option<Time>,
    latest: Time,
}

#[derive(Debug, Default)]
pub struct Failures(Vec<TaskFailure>);

impl Failures {
    /// A worker that has since failed a probe was at fault itself.
    pub fn forget_explained(&mut self, fleet: &Fleet) {
        self.0.retain(|it| !fleet.health(it.worker).has_faulted(it.first));
    }

    pub fn note(&mut self, Shared { fleet, now, .. }: &Shared, worker: NodeId, code: ErrorCode, is_refusal: bool) {
        if let Some(earlier) = self.0.iter_mut().find(|it| (it.worker, it.code) == (worker, code)) {
            earlier.latest = *now;
            earlier.repeated = earlier.repeated.or(fleet.health(worker).has_cleared(earlier.first).then_some(*now));
        } else {
            self.0.insert(0, TaskFailure { worker, code, is_refusal, first: *now, repeated: None, latest: *now });
            self.0.truncate(MOST_REMEMBERED);
        }
    }

    /// The task has succeeded, so these may be put down to their workers.
    pub fn take(&mut self) -> Vec<TaskFailure> {
        std::mem::take(&mut self.0)
    }

    /// Whether a worker has failed the task and then passed its probes. In an outage none does.
    pub fn are_unexplained(&self, fleet: &Fleet) -> bool {
        self.0.iter().any(|it| fleet.health(it.worker).has_cleared(it.first))
    }

    pub fn witnesses(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(|it| it.is_refusal).map(|it| it.worker)
    }

    /// Whether the worker has long failed the task for its disk, and so will not get as far as the file. It is waited for all
    /// the same while no witness takes tasks: they are set aside once a probe shows that it can read what they cannot.
    pub fn rule_out(&self, shared: &Shared, worker: NodeId) -> bool {
        let is_lasting = |it: &TaskFailure| {
            (it.worker == worker && is_disk_fault(it.code))
                && it.repeated.is_some()
                && it.latest - it.first >= patience_with_store(shared)
        };
        self.0.iter().any(is_lasting)
            && self.witnesses().all(|it| it != worker)
            && self.witnesses().any(|it| shared.fleet.is_active(it))
    }

    /// Whether a worker is too sick to answer.
    pub(super) fn lack_a_witness(&self, shared: &Shared) -> bool {
        let is_unheard = |worker| shared.fleet.sickness(worker).is_some() && self.witnesses().all(|it| it != worker);
        shared.fleet.members().any(|it| shared.fleet.is_staying(it) && (is_unheard(it) || self.rule_out(shared, it)))
    }

    /// Whether enough sound workers have had this error for the rest of the fleet to be asked at once.
    pub(super) fn speak_against_file(&self, shared: &Shared, error: &QueryError) -> bool {
        // No probe is needed to rule out a passing fault.
        if error.is_superseded() && self.witnesses().count() >= FIRM_WITNESSES {
            return true;
        }
        let fleet = &shared.fleet;
        let sound =
            || self.0.iter().filter(|it| it.code == error.code && fleet.health(it.worker).has_cleared(it.first));
        let firm = sound().filter(|it| it.repeated.is_some_and(|at| fleet.health(it.worker).has_cleared(at)));
        let unable = self.0.iter().map(|it| it.worker).filter(|&it| fleet.is_active(it) && self.rule_out(shared, it));
        let workers = fleet.placement.workers() - BTreeSet::from_iter(unable).len();
        // A worker that is only silent may be back in a moment.
        firm.count() >= (workers + fleet.suspects()).clamp(1, FIRM_WITNESSES)
            && (sound().count() >= MOST_WITNESSES
                || sound().filter(|it| fleet.is_active(it.worker)).count() >= workers.max(1))
    }
}

pub fn is_disk_fault(code: ErrorCode) -> bool {
    matches!(code, ErrorCode::DiskFull | ErrorCode::DiskFailed)
}
