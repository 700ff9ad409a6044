//! Predicts how long a stage's attempts take on each worker.
//!
//! A task's work is counted in seconds on a usual worker. The fleet's health record says how much slower or faster each
//! worker is, and learns from these attempts what only their stage can show.
//!
//! A worker has two resources. Its link serves attempts one after another, and each of its cores serves one at a time.
//! An attempt ends when it has both its bytes and its CPU time:
//!
//! ```text
//! link    |-- a --|---- b ----|---- c ----|
//! core 1  |----- a -----|----- c -----|   ^ c ends here
//! core 2  |------- b -------|
//! ```

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{NodeId, StageId, TaskMetrics};

use crate::Time;
use crate::owner::fleet::Fleet;
use crate::owner::health::Speed;
use crate::owner::query::graph::StageState;

/// An attempt that has outgrown the mean task is taken to need this share more. Its real size is unknown.
const OVERRUN_SHARE: f64 = 0.25;
/// What one task is taken to get from the store, until its stage has shown that.
const GUESSED_BYTES_PER_S: f64 = 100e6;

/// The rate at which each stage's bytes come from the store. It depends on the size of the stage's requests.
#[derive(Debug, Default)]
pub(super) struct StoreRates {
    /// The bytes that all links have carried, and the seconds for which they were waited for.
    stages: BTreeMap<StageId, (f64, f64)>,
    /// A worker's attempts wait side by side, and their time up to here is already counted.
    counted_until: BTreeMap<NodeId, Time>,
}

impl StoreRates {
    /// Adds what an attempt has done since its last report, and tells the worker's record how that compares.
    pub fn note(&mut self, fleet: &mut Fleet, now: Time, stage: StageId, worker: NodeId, more: TaskMetrics) {
        if more.store_bytes == 0 && more.store_wait_us == 0 {
            return;
        }
        let counted_until = self.counted_until.entry(worker).or_default();
        let from = (*counted_until).max(Time::from_micros(now.as_micros().saturating_sub(more.run_us)));
        let waited = Duration::from_micros(more.store_wait_us).min(now - from);
        *counted_until = from + waited;
        let (bytes, seconds) = self.stages.entry(stage).or_default();
        (*bytes, *seconds) = (*bytes + more.store_bytes as f64, *seconds + waited.as_secs_f64());
        // A stage that has only waited for what other queries fetch has no rate, beside which that wait could be long.
        if *bytes > 0.0 {
            let usual = Duration::from_secs_f64(more.store_bytes as f64 * self.s_per_byte(stage));
            fleet.note_store_wait(worker, usual, waited);
        }
    }

    fn s_per_byte(&self, stage: StageId) -> f64 {
        self.stages.get(&stage).map_or(0.0, |(bytes, seconds)| seconds / bytes.max(1.0))
    }

    pub fn estimator<'a>(&self, fleet: &'a Fleet, stage: &StageState) -> Estimator<'a> {
        let profile = stage.tally().profile();
        let scan_s = stage.definition().scan_bytes as f64 / f64::from(profile.tasks) / GUESSED_BYTES_PER_S;
        let mut estimator = Estimator { fleet, store_s_per_byte: self.s_per_byte(stage.id()), scan_s, mean: None };
        let all = estimator.work(profile.metrics, Speed::default());
        estimator.mean = (profile.tasks_finished > 0).then(|| all.times(1.0 / f64::from(profile.tasks_finished)));
        estimator
    }
}

/// The seconds for which a usual worker's link and one of its cores are needed.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Work {
    link_s: f64,
    cpu_s: f64,
}

impl Work {
    pub fn seconds(self) -> f64 {
        self.link_s + self.cpu_s
    }

    /// Returns how many times as long as usual it takes at this speed.
    pub fn slowdown(self, speed: Speed) -> f64 {
        (self.link_s / speed.receiving + self.cpu_s / speed.cpu) / self.seconds()
    }

    fn times(self, factor: f64) -> Self {
        Self { link_s: self.link_s * factor, cpu_s: self.cpu_s * factor }
    }

    fn zip(self, other: Self, combine: fn(f64, f64) -> f64) -> Self {
        Self { link_s: combine(self.link_s, other.link_s), cpu_s: combine(self.cpu_s, other.cpu_s) }
    }
}

/// The work of one attempt.
#[derive(Clone, Copy, Debug)]
pub(super) struct Size {
    pub whole: Work,
    pub left: Work,
}

/// Makes the predictions for one stage.
#[derive(Clone, Copy, Debug)]
pub(in crate::owner::query) struct Estimator<'a> {
    fleet: &'a Fleet,
    store_s_per_byte: f64,
    /// The planner's guess at how long a task's table data takes to fetch.
    scan_s: f64,
    /// The work of a mean task, once one has finished.
    mean: Option<Work>,
}

impl Estimator<'_> {
    fn work(&self, metrics: TaskMetrics, speed: Speed) -> Work {
        let link_s = metrics.store_bytes as f64 * self.store_s_per_byte
            + metrics.fetched_bytes as f64 / self.fleet.usual_bytes_per_s();
        // A slow processor stretches the CPU time. A quota stretches only the time that no figure accounts for.
        let cpu_us = (metrics.cpu_us as f64).min((metrics.cpu_us + metrics.peer_wait_us()) as f64 * speed.cpu);
        Work { link_s, cpu_s: cpu_us / 1e6 }
    }

    /// Returns the size of an attempt that makes `share` of a task. Until a task has finished, each is taken to be half done at most.
    pub(super) fn size(&self, metrics: TaskMetrics, speed: Speed, share: f64) -> Size {
        let had = self.work(metrics, speed);
        let guess = had.times(2.0).zip(Work { link_s: self.scan_s * share, cpu_s: 0.0 }, f64::max);
        let expected = self.mean.map_or(guess, |mean| mean.times(share));
        let whole =
            had.zip(expected, |had, expected| if had < expected { expected } else { had * (1.0 + OVERRUN_SHARE) });
        Size { whole, left: whole.zip(had, |whole, had| whole - had) }
    }

    /// Returns how many mean tasks' bytes an attempt has read, if that is more than one.
    pub(super) fn skew(&self, metrics: TaskMetrics) -> f64 {
        let mean_s = self.mean.map(|mean| mean.link_s).filter(|&it| it > 0.0);
        mean_s.map_or(1.0, |mean_s| (self.work(metrics, Speed::default()).link_s / mean_s).max(1.0))
    }

    /// Returns the CPU time that a task which has read so much usually takes.
    pub(super) fn usual_cpu(&self, metrics: TaskMetrics) -> Option<Duration> {
        self.mean.map(|mean| Duration::from_secs_f64(mean.cpu_s * self.skew(metrics)))
    }

    /// Returns the backlog of a worker that has so many mean tasks ahead of it, and gets that share of each core.
    pub(super) fn backlog(&self, worker: NodeId, ahead: u32, core_share: f64) -> Backlog {
        let (speed, slots) = (self.fleet.speed(worker), self.fleet.info(worker).map_or(1, |info| info.slots.max(1)));
        let mut backlog = Backlog { speed, core_share, link_free_s: 0.0, cores_free_s: vec![0.0; slots as usize] };
        for _ in 0..ahead {
            backlog.push(0.0, self.mean.unwrap_or_default());
        }
        backlog
    }

    /// Returns in how many seconds a worker would end a mean task behind so many others.
    pub fn end_behind(&self, worker: NodeId, ahead: u32) -> f64 {
        self.backlog(worker, ahead, 1.0).end_of(self.mean.unwrap_or_default())
    }
}

/// The work that one worker has ahead of it in a stage. Times are seconds from its last reports.
#[derive(Debug)]
pub(super) struct Backlog {
    pub speed: Speed,
    /// The share of a core that an attempt gets beside other queries.
    core_share: f64,
    link_free_s: f64,
    cores_free_s: Vec<f64>,
}

impl Backlog {
    /// Adds work behind what was added before, to begin no sooner than `start_s`. Returns when it would end.
    pub fn push(&mut self, start_s: f64, work: Work) -> f64 {
        let Work { link_s, cpu_s } = self.time_for(work);
        let core = self.cores_free_s.iter_mut().min_by(|a, b| a.total_cmp(b)).expect("a worker has a slot");
        *core = core.max(start_s) + cpu_s;
        self.link_free_s += link_s;
        core.max(self.link_free_s)
    }

    /// Returns when the work would end if it were added.
    pub fn end_of(&self, work: Work) -> f64 {
        let Work { link_s, cpu_s } = self.time_for(work);
        (self.cores_free_s.iter().copied().fold(f64::INFINITY, f64::min) + cpu_s).max(self.link_free_s + link_s)
    }

    fn time_for(&self, work: Work) -> Work {
        Work { link_s: work.link_s / self.speed.receiving, cpu_s: work.cpu_s / (self.speed.cpu * self.core_share) }
    }
}
