//! What people get to see of a query: its counts and its timeline.

use std::time::Duration;

use holdfast_protocol::{
    AttemptEnd, AttemptId, AttemptSpan, Mark, MarkKind, NodeId, Profile, QueryLog, QueryStats, StageProfile,
    TaskMetrics, Waits,
};

use super::attempts::{Attempts, Running};
use crate::{Skew, Time};

/// Of ordinary attempts, and again of the others, and of marks.
const TIMELINE_LIMIT: usize = 2000;

#[derive(Debug)]
pub(super) struct ProfileRecorder {
    accepted: Time,
    since_acceptance: Stopwatch,
    since_admission: Option<Stopwatch>,
    /// What earlier owners recorded, and what is counted nowhere else.
    base: QueryStats,
    ordinary: Vec<AttemptSpan>,
    /// One ordinary attempt in this many is kept.
    stride: u32,
    unusual: Vec<AttemptSpan>,
    marks: Vec<Mark>,
}

/// For the time limits. It counts only time that has surely passed, whatever the ledger's clock has done.
#[derive(Debug)]
struct Stopwatch {
    started: Time,
    hurried: Duration,
}

impl Stopwatch {
    fn since(date: Time, now: Time, skew: Skew) -> Self {
        Self { started: (date + skew.lease).min(now), hurried: skew.hurried }
    }

    fn read(&self, now: Time, skew: Skew) -> Duration {
        (now - self.started).saturating_sub(skew.hurried.saturating_sub(self.hurried))
    }
}

impl ProfileRecorder {
    pub fn new(log: &QueryLog, now: Time, skew: Skew, is_taken_over: bool) -> Self {
        let accepted = (Time::from_micros(log.acceptance.context.ledger_time_us.max(0) as u64) + skew.lead).min(now);
        let admitted = log.stats.admitted_ms.map(|ms| accepted + Duration::from_millis(ms));
        Self {
            accepted,
            since_acceptance: Stopwatch::since(if is_taken_over { accepted } else { now }, now, skew),
            since_admission: admitted.map(|admitted| Stopwatch::since(admitted, now, skew)),
            base: log.stats,
            ordinary: Vec::new(),
            stride: 1,
            unusual: Vec::new(),
            marks: Vec::new(),
        }
    }

    pub fn accepted(&self) -> Time {
        self.accepted
    }

    pub fn age(&self, now: Time) -> Duration {
        now - self.accepted
    }

    pub fn age_ms(&self, now: Time) -> u64 {
        self.age(now).as_millis() as u64
    }

    pub fn run_time(&self, now: Time, skew: Skew) -> Duration {
        self.since_acceptance.read(now, skew)
    }

    pub fn execution_time(&self, now: Time, skew: Skew) -> Duration {
        self.since_admission.as_ref().map_or(Duration::ZERO, |it| it.read(now, skew))
    }

    pub fn base(&self) -> &QueryStats {
        &self.base
    }

    /// Only its first admission counts, under whichever owner.
    pub fn admit(&mut self, now: Time, skew: Skew) {
        self.since_admission.get_or_insert(Stopwatch::since(now, now, skew));
        self.base.admitted_ms = self.base.admitted_ms.or(Some(self.age_ms(now)));
    }

    pub fn took_over(&mut self, now: Time, me: NodeId) {
        self.base.takeovers += 1;
        self.mark(now, MarkKind::Takeover, Some(me));
    }

    /// For those that cannot be put down to any stage, because all trace of the attempt before was lost with an owner.
    pub fn count_reruns(&mut self, reruns: u64) {
        self.base.tasks_rerun += reruns;
        self.base.recovery_attempts += reruns;
    }

    pub fn count_recovery(&mut self) {
        self.base.recovery_attempts += 1;
    }

    pub fn bill(&mut self, used: TaskMetrics, is_on_demand: bool) {
        self.base.billed_cpu_us += used.cpu_us;
        self.base.on_demand_cpu_us += if is_on_demand { used.cpu_us } else { 0 };
        self.base.store_gets += used.store_gets;
        self.base.store_puts += used.store_puts;
        self.base.cross_zone_bytes += used.cross_zone_bytes;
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
        // A stolen attempt has spent its time waiting for its turn.
        if end != AttemptEnd::Won && !attempt.stolen {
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

    /// A long timeline has only a sample of the winners.
    pub fn shows_win_of(&self, id: AttemptId) -> bool {
        self.ordinary.iter().chain(&self.unusual).any(|span| span.id == id && span.end == AttemptEnd::Won)
    }

    pub fn profile(
        &self,
        now: Time,
        stats: QueryStats,
        waits: Waits,
        stages: Vec<StageProfile>,
        attempts: &Attempts,
    ) -> Profile {
        let running = attempts.iter().map(|(id, attempt)| self.span(now, id, attempt, AttemptEnd::Running));
        let ended = self.ordinary.iter().chain(&self.unusual).copied();
        let attempts = ended.chain(running.take(TIMELINE_LIMIT)).collect();
        Profile { stats, waits, stages, attempts, marks: self.marks.clone() }
    }

    fn span(&self, now: Time, id: AttemptId, attempt: &Running, end: AttemptEnd) -> AttemptSpan {
        let (started_ms, ended_ms) = (self.age_ms(attempt.started), self.age_ms(now));
        AttemptSpan {
            id,
            piece: attempt.piece,
            worker: attempt.worker,
            rerun: attempt.rerun,
            started_ms,
            ended_ms,
            end,
        }
    }
}
