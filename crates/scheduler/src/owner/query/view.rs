//! What a query shows of itself: its status, its counts and its profile.

use std::collections::BTreeSet;

use holdfast_protocol::{
    ErrorCode, Profile, QueryError, QueryState, QueryStats, StageId, StageProfile, TaskMetrics, Wait,
};

use super::graph::StageState;
use super::latency::Activity;
use super::limits::{self, Used};
use super::{Phase, Query, flow};
use crate::Time;
use crate::owner::{QueryView, Shared};

impl Query {
    pub(super) fn note_wait(&mut self, shared: &Shared) {
        let activity = match self.phase {
            Phase::Ending => Activity::Over,
            Phase::Committing => Activity::Waiting(Wait::Store),
            Phase::Claiming | Phase::Adopting { .. } => Activity::Waiting(Wait::Takeover),
            Phase::Running if self.is_paused(shared) => Activity::Waiting(Wait::Reader),
            Phase::Running if self.attempts.is_empty() => Activity::Waiting(self.why_idle(shared)),
            Phase::Running => {
                let pending = self.next_stage().map_or(0, |stage| stage.need().pending().len());
                let usable = (self.attempts.len() + pending).min(shared.fleet.placement.slots() as usize);
                Activity::Running { held_back: 1.0 - (self.attempts.len() as f64 / usable as f64).min(1.0) }
            }
        };
        self.latency.turn_to(shared.now, activity);
    }

    fn why_idle(&self, shared: &Shared) -> Wait {
        match () {
            () if !self.is_admitted => Wait::Admission,
            () if self.planning.is_under_way() => Wait::Planning,
            () if !self.writer.is_idle() => Wait::Ledger,
            () if shared.fleet.placement.workers() == 0 => Wait::Workers,
            () if self.stall.trouble().is_some_and(|error| error.code == ErrorCode::StoreUnavailable) => Wait::Store,
            () if self.may_launch(shared.now) => Wait::Slots,
            () => Wait::Recovery,
        }
    }

    /// What an attempt has waited for, as people are to see it. One that started early has not been waiting for a recovery.
    pub(super) fn as_shown(&self, stage: StageId, started: Time, metrics: TaskMetrics) -> TaskMetrics {
        let started_ms = self.recorder.age_ms(started);
        let was_unfinished = |input: &StageState| input.tally().profile().finished_ms.is_none_or(|ms| ms > started_ms);
        let started_early = !self.was_taken_over() && self.graph.inputs(stage).any(was_unfinished);
        if started_early { TaskMetrics { blocked_us: 0, ..metrics } } else { metrics }
    }

    /// Over all stages.
    pub(super) fn sum(&self, of: fn(&StageProfile) -> u64) -> u64 {
        self.graph.stages().iter().map(|stage| of(stage.tally().profile())).sum()
    }

    pub(super) fn tasks_rerun(&self) -> u64 {
        self.recorder.base().tasks_rerun + self.sum(|stage| stage.tasks_rerun.into())
    }

    /// A successor cannot tell of every task whether it has run before. But attempts that outnumber the tasks are
    /// re-runs, whichever they were, so the count is right by the time that every task has been launched.
    pub(super) fn reconcile_reruns(&mut self) {
        let at_least = self.attempts.total().saturating_sub(self.sum(|stage| stage.tasks.into()));
        self.recorder.count_reruns(at_least.saturating_sub(self.tasks_rerun()));
    }

    pub(super) fn stats(&self) -> QueryStats {
        let (base, used) = (*self.recorder.base(), self.usages.sum(&self.graph, &self.attempts));
        // A successor may have yet to see again what earlier owners had counted, so it takes the larger figure.
        QueryStats {
            tasks: self.sum(|stage| stage.tasks.into()),
            tasks_finished: self.usages.tasks_finished(&self.graph).max(base.tasks_finished),
            tasks_rerun: self.tasks_rerun(),
            attempts: self.attempts.total(),
            cpu_ms: (used.cpu_us / 1000).max(base.cpu_ms),
            scanned_bytes: used.scanned_bytes.max(base.scanned_bytes),
            reused_bytes: used.reused_bytes.max(base.reused_bytes),
            shuffled_bytes: used
                .fetched_bytes
                .saturating_sub(self.attempts.counted().fetched_bytes)
                .max(base.shuffled_bytes),
            published_bytes: base.published_bytes + self.flow.published_bytes(),
            // What an earlier owner billed after its last record is lost with it. But `used` has the tasks that were adopted.
            billed_cpu_us: base.billed_cpu_us.max(used.cpu_us),
            store_gets: base.store_gets.max(used.store_gets),
            store_puts: base.store_puts.max(used.store_puts),
            cross_zone_bytes: base.cross_zone_bytes.max(used.cross_zone_bytes),
            ..base
        }
    }

    pub(super) fn passed_limit(&self, shared: &Shared) -> Option<QueryError> {
        let (stats, sum) = (self.stats(), self.usages.sum(&self.graph, &self.attempts));
        let used = Used {
            run_ms: self.recorder.run_time(shared.now, shared.skew).as_millis() as u64,
            execution_ms: self.recorder.execution_time(shared.now, shared.skew).as_millis() as u64,
            cpu_ms: stats.cpu_ms,
            // Kept partial results count as the scans that made them. The two figures of `stats` may be of different owners.
            scan_bytes: stats.scanned_bytes.max(sum.scanned_bytes + sum.reused_bytes),
            result_bytes: self.recorder.base().published_bytes + self.flow_view(shared).result_bytes(),
            memory_bytes: self.usages.peak_memory_bytes,
            worker_memory_bytes: self.usages.peak_worker_memory_bytes,
        };
        limits::check(&self.context().limits, &shared.settings, &used)
            .or_else(|| limits::check_commit(self.graph.result().filter(|_| self.writes())?.tally().profile()))
    }

    /// Whether only the reader can get the query going again.
    pub(super) fn is_paused(&self, shared: &Shared) -> bool {
        self.graph.result().is_some_and(|result| self.next_stage().is_none_or(|next| next.id() == result.id()))
            && self.flow.waits_for_reader(&self.flow_view(shared))
    }

    pub(super) fn flow_view(&self, shared: &Shared) -> flow::View<'_> {
        flow::View::new(shared, &self.acceptance, &self.graph, &self.attempts)
    }

    /// There is none until the ledger has confirmed that the query is ours.
    pub fn view(&self, shared: &Shared) -> Option<QueryView> {
        if self.phase == Phase::Claiming || !self.writer.is_sure_of_ownership() {
            return None;
        }
        let started = self.attempts.total() > 0 || self.was_taken_over() || self.commit.is_some();
        let holders = self.graph.winners().filter_map(|winner| winner.holder());
        let workers: BTreeSet<_> = self.workers_of_attempts().chain(holders).collect();
        Some(QueryView {
            state: if started { QueryState::Running } else { QueryState::Queued },
            stats: self.stats(),
            lane: self.lane(),
            waiting_for: self.latency.cause(),
            waits: self.latency.waits(shared.now),
            workers: workers.into_iter().filter(|&worker| !shared.fleet.is_suspect(worker)).collect(),
        })
    }

    pub fn profile(&self, now: Time) -> Profile {
        let stages = self.graph.stages().iter().map(|stage| stage.tally().profile().clone()).collect();
        self.recorder.profile(now, self.stats(), self.latency.waits(now), stages, &self.attempts)
    }
}
