//! Where a query stands among the others: its lane, its priority and the work that it has left.

use std::collections::BTreeSet;

use holdfast_protocol::{Lane, Wait};
use holdfast_sharing::Priority;

use super::Query;
use crate::owner::Shared;
use crate::owner::dispatch::Listing;

const PRESUMED_AFTER_MS: u64 = 3000;

impl Query {
    /// `None` unless it competes for workers.
    pub fn priority(&self, shared: &Shared) -> Option<Priority> {
        (self.is_admitted && !self.is_paused(shared))
            .then(|| Priority::of_query(self.context(), self.lane(), self.workload.ranked_work_us()))
    }

    pub fn listing(&self, shared: &Shared) -> Option<Listing> {
        self.priority(shared).map(|priority| Listing { priority, has_started: self.has_started() })
    }

    pub fn has_started(&self) -> bool {
        self.attempts.total() > 0
    }

    /// Queries of one magnitude are within a factor of four of each other's work.
    pub fn magnitude(&self) -> usize {
        self.workload.forecast_us().max(1).ilog(4) as usize
    }

    pub fn waits_for(&self, cause: Wait) -> bool {
        self.latency.cause() == Some(cause)
    }

    /// The work that it has yet to do, unless it is paused.
    pub fn backlog_us(&self, shared: &Shared) -> u64 {
        match () {
            () if !self.has_started() => self.workload.forecast_us(),
            () if self.is_paused(shared) => 0,
            () => self.work_left_us(),
        }
    }

    /// A guess at the work that it has left, from what queries like it are turning out to need. Its bytes say nothing of
    /// a join's stages that are not planned yet. It holds only for one that has waited, as the small ones have gone by then.
    pub fn presumed_work_us(&self, shared: &Shared) -> u64 {
        let has_waited = self.recorder.age_ms(shared.now) >= PRESUMED_AFTER_MS && !self.is_paused(shared);
        let presumed_us = has_waited.then(|| self.workload.presumed_us(shared)).flatten();
        presumed_us.map_or(0, |us| us.saturating_sub(self.workload.work_us() - self.work_left_us()))
    }

    /// Counts the work that it has done since the last call, as the fleet's and against its quotas.
    pub fn report_served(&mut self, shared: &mut Shared) {
        let served = self.workload.take_served();
        shared.pressure.note_served(self.lane(), served.work_us());
        let cpu_us = self.workload.take_uncharged_cpu_us();
        shared.quotas.charge(shared.now, self.context(), cpu_us);
    }

    pub(super) fn work_left_us(&self) -> u64 {
        let done_us = self.sum(|stage| stage.metrics.work_us()) + self.attempts.counted().work_us();
        self.workload.work_us().saturating_sub(done_us)
    }

    pub(super) fn review_standing(&mut self, shared: &mut Shared) {
        self.workload.review(shared, &self.graph);
        if self.workload.lane() == Lane::Long && self.lane() != Lane::Long {
            let workers: BTreeSet<_> = self.workers_of_attempts().collect();
            workers.into_iter().for_each(|worker| self.orders.demote(&mut shared.fleet, worker));
        }
        self.attempts.move_to(&mut shared.fleet, self.workload.lane());
    }
}
