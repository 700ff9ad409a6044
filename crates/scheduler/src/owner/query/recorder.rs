//! What people get to see of a query: its counts, its timeline, and why it waited.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_protocol::{
    AttemptEnd, AttemptId, AttemptSpan, Mark, MarkKind, NodeId, Profile, QueryLog, QueryState, QueryStats, Waits,
};

use super::attempts::Running;
use super::{Phase, Query};
use crate::Time;
use crate::owner::{QueryView, Shared};

/// Of ordinary attempts, and again of the others, and of marks.
const TIMELINE_LIMIT: usize = 2000;

#[derive(Clone, Copy, Debug)]
enum Wait {
    Admission,
    Slots,
    Planning,
    Ledger,
    Takeover,
}

#[derive(Debug)]
pub(super) struct ProfileRecorder {
    accepted: Time,
    /// What earlier owners recorded, and what is counted nowhere else.
    base: QueryStats,
    waits: Waits,
    waiting: Option<(Wait, Time)>,
    ordinary: Vec<AttemptSpan>,
    /// One ordinary attempt in this many is kept.
    stride: u32,
    unusual: Vec<AttemptSpan>,
    marks: Vec<Mark>,
}

impl ProfileRecorder {
    pub fn new(log: &QueryLog, now: Time) -> Self {
        Self {
            accepted: Time::from_micros(log.acceptance.context.ledger_time_us.max(0) as u64).min(now),
            base: log.stats,
            waits: Waits::default(),
            waiting: None,
            ordinary: Vec::new(),
            stride: 1,
            unusual: Vec::new(),
            marks: Vec::new(),
        }
    }

    pub fn age(&self, now: Time) -> Duration {
        now - self.accepted
    }

    pub fn age_ms(&self, now: Time) -> u64 {
        self.age(now).as_millis() as u64
    }

    pub fn took_over(&mut self) {
        self.base.takeovers += 1;
    }

    pub fn wasted(&mut self, time: Duration) {
        self.base.wasted_ms += time.as_millis() as u64;
    }

    pub fn mark(&mut self, now: Time, kind: MarkKind, node: Option<NodeId>) {
        if self.marks.len() < TIMELINE_LIMIT {
            self.marks.push(Mark { at_ms: self.age_ms(now), kind, node });
        }
    }

    pub fn attempt_ended(&mut self, now: Time, id: AttemptId, attempt: &Running, end: AttemptEnd) {
        let span = self.span(now, id, attempt, end);
        if end != AttemptEnd::Won {
            self.wasted(now - attempt.started);
        }
        if end != AttemptEnd::Won || attempt.rerun {
            if self.unusual.len() < TIMELINE_LIMIT {
                self.unusual.push(span);
            }
        } else if id.attempt.number.is_multiple_of(self.stride) {
            self.ordinary.push(span);
            if self.ordinary.len() > TIMELINE_LIMIT {
                self.stride = self.stride.saturating_mul(2);
                self.ordinary.retain(|span| span.id.attempt.number.is_multiple_of(self.stride));
            }
        }
    }

    fn span(&self, now: Time, id: AttemptId, attempt: &Running, end: AttemptEnd) -> AttemptSpan {
        let (started_ms, ended_ms) = (self.age_ms(attempt.started), self.age_ms(now));
        AttemptSpan { id, worker: attempt.worker, rerun: attempt.rerun, started_ms, ended_ms, end }
    }

    fn wait(&mut self, now: Time, cause: Option<Wait>) {
        if let Some((before, since)) = std::mem::replace(&mut self.waiting, cause.map(|cause| (cause, now))) {
            let waited_ms = self.age_ms(now) - self.age_ms(since);
            *match before {
                Wait::Admission => &mut self.waits.admission_ms,
                Wait::Slots => &mut self.waits.slots_ms,
                Wait::Planning => &mut self.waits.planning_ms,
                Wait::Ledger => &mut self.waits.ledger_ms,
                Wait::Takeover => &mut self.waits.takeover_ms,
            } += waited_ms;
        }
    }
}

impl Query {
    pub(super) fn note_wait(&mut self, now: Time) {
        let cause = match self.phase {
            _ if !self.running.is_empty() => None,
            Phase::Claiming | Phase::Adopting { .. } => Some(Wait::Takeover),
            _ if !self.admitted => Some(Wait::Admission),
            _ if self.planning.is_under_way() => Some(Wait::Planning),
            _ if !self.writer.is_idle() => Some(Wait::Ledger),
            _ => Some(Wait::Slots),
        };
        self.recorder.wait(now, cause);
    }

    pub(super) fn tasks_rerun(&self) -> u64 {
        self.recorder.base.tasks_rerun + self.stages.iter().map(|it| u64::from(it.profile.tasks_rerun)).sum::<u64>()
    }

    pub(super) fn stats(&self) -> QueryStats {
        let base = self.recorder.base;
        let sum = |of: fn(&holdfast_protocol::StageProfile) -> u64| -> u64 {
            self.stages.iter().map(|stage| of(&stage.profile)).sum()
        };
        // A successor counts adopted outputs again and knows nothing of released ones, so it takes the larger figure.
        QueryStats {
            tasks: sum(|stage| stage.tasks.into()),
            tasks_finished: sum(|stage| stage.tasks_finished.into()).max(base.tasks_finished),
            tasks_rerun: self.tasks_rerun(),
            cpu_ms: (sum(|stage| stage.metrics.cpu_us) / 1000).max(base.cpu_ms),
            scanned_bytes: sum(|stage| stage.metrics.scanned_bytes).max(base.scanned_bytes),
            shuffled_bytes: sum(|stage| stage.metrics.fetched_bytes).max(base.shuffled_bytes),
            ..base
        }
    }

    /// There is none until the ledger has confirmed that the query is ours.
    pub fn view(&self, shared: &Shared) -> Option<QueryView> {
        if self.phase == Phase::Claiming || !self.writer.is_sure_of_ownership() {
            return None;
        }
        let started = self.attempts_launched > 0 || self.was_taken_over();
        let holders = self.stages.iter().flat_map(|stage| stage.winners()).filter_map(|winner| winner.holder);
        let workers: BTreeSet<_> = self.running.values().map(|attempt| attempt.worker).chain(holders).collect();
        Some(QueryView {
            state: if started { QueryState::Running } else { QueryState::Queued },
            stats: self.stats(),
            workers: workers.into_iter().filter(|&worker| !shared.fleet.is_suspect(worker)).collect(),
        })
    }

    pub fn profile(&self, now: Time) -> Profile {
        let recorder = &self.recorder;
        let running = self.running.iter().map(|(&id, attempt)| recorder.span(now, id, attempt, AttemptEnd::Running));
        let ended = recorder.ordinary.iter().chain(&recorder.unusual).copied();
        Profile {
            stats: self.stats(),
            waits: recorder.waits,
            stages: self.stages.iter().map(|stage| stage.profile.clone()).collect(),
            attempts: ended.chain(running.take(TIMELINE_LIMIT)).collect(),
            marks: recorder.marks.clone(),
        }
    }
}
