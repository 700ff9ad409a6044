//! How much work a query is, and whether it is long.
//!
//! Three things tell, each better than the last: the bytes that the planner expects it to read, what queries of its
//! shape have needed, and what its own attempts use. Only CPU time and bytes count, never time spent waiting, which
//! would count against a query just when the fleet is busy.

use holdfast_protocol::{Acceptance, Class, JOB_USER, Lane, StageId, Standing, TaskMetrics};

use super::graph::{Graph, StageState};
use crate::owner::Shared;
use crate::owner::history::{Need, Shape};

/// A guess at what one core decodes, filters and aggregates.
const SCAN_BYTES_PER_CPU_US: u64 = 200;
/// And at what it does when the bytes must come over its share of a link first.
const MISSED_BYTES_PER_US: u64 = 50;

#[derive(Debug)]
pub(super) struct Workload {
    shape: Shape,
    class: Class,
    /// Its shape had no history when this owner got it.
    is_new: bool,
    /// The lane that it has unless it is long.
    short_lane: Lane,
    /// By stage.
    stages: Vec<Seen>,
    measured: Need,
    expected: Need,
    /// The work that the history foretells.
    usual_us: Option<u64>,
    /// The part of the work that it has done, as far as its shape foretold that.
    foreseen_done_us: u64,
    lane: Lane,
    served: TaskMetrics,
    /// The part of the CPU time in `served` that counts against quotas.
    uncharged_cpu_us: u64,
}

/// Of all attempts of a stage, lost ones too.
#[derive(Clone, Copy, Debug, Default)]
struct Seen {
    sum: TaskMetrics,
    most_cpu_us: u64,
    most_store_bytes: u64,
}

/// Of one stage, done and to do.
struct Estimate {
    all: TaskMetrics,
    /// With all the cores that it can use.
    computing_us: u64,
}

impl Workload {
    pub fn new(shared: &Shared, acceptance: &Acceptance) -> Self {
        let shape = Shape::of(acceptance);
        let short_lane = if acceptance.context.user == JOB_USER { Lane::Long } else { acceptance.context.class.into() };
        Self {
            shape,
            class: acceptance.context.class,
            is_new: shared.history.of(shape).is_none(),
            short_lane,
            stages: Vec::new(),
            measured: Need { scan_bytes: acceptance.scan_bytes, ..Need::default() },
            expected: Need::default(),
            usual_us: None,
            foreseen_done_us: 0,
            lane: short_lane,
            served: TaskMetrics::default(),
            uncharged_cpu_us: 0,
        }
    }

    pub fn lane(&self) -> Lane {
        self.lane
    }

    pub fn work_us(&self) -> u64 {
        self.expected.work_us
    }

    /// The work that it is taken for before it has run. Bytes are only a last resort, as they overstate a cached scan.
    pub fn forecast_us(&self) -> u64 {
        self.usual_us.unwrap_or(self.expected.work_us)
    }

    /// What other new queries of its size need, if its own shape has no history.
    pub fn presumed_us(&self, shared: &Shared) -> Option<u64> {
        let kin = shared.history.of(self.kin()).filter(|_| shared.history.of(self.shape).is_none())?;
        Some(kin.scaled_to(self.measured.scan_bytes).work_us)
    }

    fn kin(&self) -> Shape {
        Shape::of_any_new(self.class, self.measured.scan_bytes)
    }

    /// The work by which it is ranked: what is left of it. Work that its shape did not foretell stays counted when it is
    /// done, since a query that has gone on for so long is likely to have as much again in stages that are not defined yet.
    pub fn ranked_work_us(&self) -> u64 {
        self.expected.work_us - self.foreseen_done_us
    }

    /// An attempt has got from `before` to `now`.
    pub fn note(&mut self, stage: StageId, before: TaskMetrics, now: TaskMetrics) {
        if self.stages.len() <= stage.index() {
            self.stages.resize(stage.index() + 1, Seen::default());
        }
        self.served = self.served.plus(now.minus(before));
        let seen = &mut self.stages[stage.index()];
        seen.sum = seen.sum.plus(now.minus(before));
        seen.most_cpu_us = seen.most_cpu_us.max(now.cpu_us);
        seen.most_store_bytes = seen.most_store_bytes.max(now.store_bytes);
    }

    pub fn take_served(&mut self) -> TaskMetrics {
        std::mem::take(&mut self.served)
    }

    pub fn note_charge(&mut self, cpu_us: u64) {
        self.uncharged_cpu_us += cpu_us;
    }

    pub fn take_uncharged_cpu_us(&mut self) -> u64 {
        std::mem::take(&mut self.uncharged_cpu_us)
    }

    pub fn waits_for_store(&self, stage: StageId) -> bool {
        let TaskMetrics { store_wait_us, cpu_us, .. } = self.seen(stage).sum;
        store_wait_us > cpu_us / 4
    }

    /// What one of the stage's tasks would need to fetch and decode its data, if they have been finding it on their workers.
    pub fn miss_us(&self, stage: &StageState) -> u64 {
        let profile = stage.tally().profile();
        let TaskMetrics { scanned_bytes, store_bytes, .. } = profile.metrics;
        // What was read ahead counts as from the store, but is not waited for.
        let is_at_hand = store_bytes < scanned_bytes / 4 || !self.waits_for_store(stage.id());
        if is_at_hand { scanned_bytes / MISSED_BYTES_PER_US / u64::from(profile.tasks_finished.max(1)) } else { 0 }
    }

    pub fn review(&mut self, shared: &mut Shared, graph: &Graph) {
        let (mut all, mut computing_us) = (TaskMetrics::default(), 0);
        for estimate in graph.stages().iter().map(|stage| self.estimate(shared, stage)) {
            (all, computing_us) = (all.plus(estimate.all), estimate.computing_us.saturating_add(computing_us));
        }
        let scan_bytes = self.measured.scan_bytes;
        let alone_us = computing_us.max(shared.store_rate.time_us(all.store_bytes));
        self.measured = Need { work_us: all.work_us(), alone_us, scan_bytes };
        // What other queries needed must not put this one in the long lane.
        let alike = || Some(Need { alone_us: 0, ..shared.history.of(Shape::of_new(self.class, Some(scan_bytes)))? });
        let usual = shared.history.of(self.shape).or_else(alike).map(|need| need.scaled_to(scan_bytes));
        self.usual_us = usual.map(|need| need.work_us);
        let usual = usual.unwrap_or_default();
        self.expected =
            Need { work_us: usual.work_us.max(all.work_us()), alone_us: usual.alone_us.max(alone_us), scan_bytes };
        let done_us = graph.stages().iter().map(|stage| stage.tally().profile().metrics.work_us()).sum();
        self.foreseen_done_us = usual.work_us.min(done_us);
        let long_after_us = shared.settings.long_after.as_micros() as u64;
        let lane = if self.expected.alone_us > long_after_us { Lane::Long } else { self.short_lane };
        // It may never end, and fifty more like it should not each have to prove the same.
        if usual.alone_us <= long_after_us && self.longest_attempt_us() > long_after_us {
            shared.history.set(self.shape, self.measured);
        }
        if self.is_new && shared.history.of(self.kin()).is_none_or(|kin| kin.work_us < self.measured.work_us) {
            shared.history.learn(self.kin(), self.measured);
        }
        self.lane = lane;
    }

    /// The query has completed, all of it under this owner.
    pub fn teach(&self, shared: &mut Shared) {
        shared.history.learn(self.shape, self.measured);
        if self.is_new {
            shared.history.learn(self.kin(), self.measured);
        }
        if self.is_new && self.lane != Lane::Long {
            for scan_bytes in [Some(self.measured.scan_bytes), None] {
                shared.history.learn(Shape::of_new(self.class, scan_bytes), self.measured);
            }
        }
    }

    pub fn standing(&self, shared: &Shared, stage: &StageState) -> Standing {
        let (tasks, width) = (stage.tasks().len() as u64, width(shared, stage));
        let elsewhere_us = self.measured.alone_us.saturating_sub(self.estimate(shared, stage).computing_us);
        let left_us = (shared.settings.long_after.as_micros() as u64).saturating_sub(elsewhere_us);
        Standing {
            lane: self.lane,
            work_us: self.ranked_work_us(),
            width: width as u32,
            long_after_us: left_us * width / tasks,
        }
    }

    /// Of a mean task of the stage.
    pub fn task_work_us(&self, shared: &Shared, stage: &StageState) -> u64 {
        self.estimate(shared, stage).all.work_us() / stage.tasks().len() as u64
    }

    fn longest_attempt_us(&self) -> u64 {
        self.stages.iter().map(|seen| seen.most_cpu_us).max().unwrap_or(0)
    }

    fn seen(&self, stage: StageId) -> Seen {
        self.stages.get(stage.index()).copied().unwrap_or_default()
    }

    fn estimate(&self, shared: &Shared, stage: &StageState) -> Estimate {
        let (seen, profile) = (self.seen(stage.id()), stage.tally().profile());
        let (tasks, finished) = (u64::from(profile.tasks), u64::from(profile.tasks_finished));
        let total = |done: u64, guess: u64, most: u64| match done.checked_div(finished) {
            Some(mean) if finished < tasks => done + mean * (tasks - finished - 1) + mean.max(most),
            Some(_) => done,
            None => guess.max(most.saturating_mul(tasks)),
        };
        let scan_bytes = stage.definition().scan_bytes;
        let cpu_us = total(profile.metrics.cpu_us, scan_bytes / SCAN_BYTES_PER_CPU_US, seen.most_cpu_us);
        let store_bytes = total(profile.metrics.store_bytes, scan_bytes, seen.most_store_bytes);
        Estimate {
            all: TaskMetrics { cpu_us, store_bytes, ..TaskMetrics::default() },
            computing_us: (cpu_us / width(shared, stage)).max(seen.most_cpu_us),
        }
    }
}

fn width(shared: &Shared, stage: &StageState) -> u64 {
    (stage.tasks().len() as u64).min(shared.fleet.placement.slots().into()).max(1)
}
