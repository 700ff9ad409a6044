//! Measures how fast each worker runs a stage, and predicts from that when an attempt would end there.
//!
//! A worker has two resources. Its link serves attempts one after another, and each of its cores serves one at a time.
//! An attempt ends when it has both its bytes and its CPU time:
//!
//! ```text
//! link    |-- a --|---- b ----|---- c ----|
//! core 1  |----- a -----|----- c -----|   ^ c ends here
//! core 2  |------- b -------|
//! ```
//!
//! A link is measured only by waits for the store. A wait for a peer may be the peer's fault, and would be as long elsewhere.
//!
//! Predictions only choose where tasks run. No result depends on them.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{NodeId, StageId, TaskMetrics};

use super::graph::StageState;
use crate::Time;

/// A rate follows about this many seconds of waiting, so a link that stalls soon looks slow.
const MEMORY_S: f64 = 3.0;
/// A rate starts as the usual one, with the weight of this many seconds of measurement.
const PRIOR_S: f64 = 0.2;
/// Links that nobody has waited for are taken to cost no time.
const UNMEASURED_BYTES_PER_S: f64 = 1e12;
/// An attempt that has outgrown the mean task is taken to need this share more. Its real size is unknown.
const OVERRUN_SHARE: f64 = 0.25;

/// What a task needs of a worker, or has had.
#[derive(Clone, Copy, Debug)]
struct Work {
    bytes: f64,
    cpu_s: f64,
}

impl Work {
    fn times(self, share: f64) -> Self {
        Self { bytes: self.bytes * share, cpu_s: self.cpu_s * share }
    }
}

impl From<TaskMetrics> for Work {
    fn from(metrics: TaskMetrics) -> Self {
        Self { bytes: metrics.store_bytes as f64 + metrics.fetched_bytes as f64, cpu_s: metrics.cpu_us as f64 / 1e6 }
    }
}

/// How much a resource has lately delivered for each second in which any attempt waited for it.
#[derive(Clone, Copy, Debug, Default)]
struct Meter {
    amount: f64,
    seconds: f64,
    /// Attempts wait side by side, and the time up to here is already counted.
    counted_until: Time,
}

impl Meter {
    /// Adds a report that covers the last `span_us`. Returns the seconds of waiting that were new.
    fn note(&mut self, now: Time, span_us: u64, waited_us: u64, amount: f64) -> f64 {
        let from = self.counted_until.max(Time::from_micros(now.as_micros().saturating_sub(span_us)));
        let waited = Duration::from_micros(waited_us).min(now - from);
        let kept = MEMORY_S / (MEMORY_S + waited.as_secs_f64());
        self.amount = (self.amount + amount) * kept;
        self.seconds = (self.seconds + waited.as_secs_f64()) * kept;
        self.counted_until = from + waited;
        waited.as_secs_f64()
    }

    fn rate(&self, usual: f64) -> f64 {
        let prior_s = PRIOR_S * (1.0 - self.seconds / MEMORY_S);
        (self.amount + usual * prior_s) / (self.seconds + prior_s)
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct WorkerSpeed {
    link: Meter,
    cores: Meter,
    won: u32,
    won_cpu_s: f64,
}

#[derive(Debug, Default)]
struct StageSpeeds {
    workers: BTreeMap<NodeId, WorkerSpeed>,
    /// The bytes that all links have carried, and the seconds for which they were waited for.
    bytes: f64,
    link_s: f64,
}

/// The measurements of one query. Those of a finished stage are kept for its rebuilds.
#[derive(Debug, Default)]
pub(super) struct Speeds(BTreeMap<StageId, StageSpeeds>);

impl Speeds {
    /// `more` is what an attempt has added since its last report.
    pub fn note_progress(&mut self, now: Time, stage: StageId, worker: NodeId, more: TaskMetrics) {
        let (stage, store_bytes) = (self.0.entry(stage).or_default(), more.store_bytes as f64);
        let speed = stage.workers.entry(worker).or_default();
        stage.link_s += speed.link.note(now, more.run_us, more.store_wait_us, store_bytes);
        stage.bytes += store_bytes;
        speed.cores.note(now, more.run_us, more.core_wait_us, Work::from(more).cpu_s);
    }

    pub fn note_winner(&mut self, stage: StageId, worker: NodeId, metrics: TaskMetrics) {
        let speed = self.0.entry(stage).or_default().workers.entry(worker).or_default();
        speed.won += 1;
        speed.won_cpu_s += Work::from(metrics).cpu_s;
    }

    /// Returns `None` until a task of the stage has finished, since that shows what a task needs.
    pub fn estimator(&self, stage: &StageState) -> Option<Estimator<'_>> {
        let profile = stage.tally().profile();
        let speeds = self.0.get(&stage.id()).filter(|_| profile.tasks_finished > 0)?;
        let (all, tasks) = (Work::from(profile.metrics), f64::from(profile.tasks_finished));
        let best_measured = || self.0.values().max_by(|a, b| a.link_s.total_cmp(&b.link_s));
        let links = if stage.definition().scan_bytes > 0 { speeds } else { best_measured()? };
        Some(Estimator { speeds, links, mean: Work { bytes: all.bytes / tasks, cpu_s: all.cpu_s / tasks } })
    }
}

/// Makes the predictions for one stage.
#[derive(Clone, Copy, Debug)]
pub(super) struct Estimator<'a> {
    speeds: &'a StageSpeeds,
    /// The stage whose measurements of links apply: this one if it scans, and otherwise the one that waited longest.
    links: &'a StageSpeeds,
    mean: Work,
}

impl Estimator<'_> {
    pub fn measured_workers(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.speeds.workers.keys().copied()
    }

    /// Whether the worker has reported on any attempt of the stage.
    pub fn has_measured(&self, worker: NodeId) -> bool {
        self.speeds.workers.contains_key(&worker)
    }

    /// Returns the share of a mean task that an attempt has behind it.
    pub fn progress(&self, metrics: TaskMetrics) -> f64 {
        let seconds = |work: Work| work.bytes / self.usual_bytes_per_s() + work.cpu_s;
        seconds(metrics.into()) / seconds(self.mean)
    }

    fn usual_bytes_per_s(&self) -> f64 {
        if self.links.link_s > 0.0 { (self.links.bytes / self.links.link_s).max(1.0) } else { UNMEASURED_BYTES_PER_S }
    }

    fn bytes_per_s(&self, worker: NodeId) -> f64 {
        let link = self.links.workers.get(&worker).map(|it| it.link).unwrap_or_default();
        link.rate(self.usual_bytes_per_s()).max(1.0)
    }

    /// Returns an empty backlog. A worker that has not been measured is taken to have the usual speed.
    pub fn backlog(&self, worker: NodeId, slots: u32) -> Backlog {
        let (speed, slots) = (self.speeds.workers.get(&worker).copied().unwrap_or_default(), slots.max(1));
        // The stage's mean counts as one more task, so that a single large task does not make its worker look slow.
        let cpu_s = (speed.won_cpu_s + self.mean.cpu_s) / f64::from(speed.won + 1);
        Backlog {
            task: Work { cpu_s, ..self.mean },
            bytes_per_s: self.bytes_per_s(worker),
            core_share: (speed.cores.rate(slots.into()) / f64::from(slots)).clamp(1e-3, 1.0),
            link_free_s: 0.0,
            cores_free_s: vec![0.0; slots as usize],
        }
    }
}

/// The work that one worker has ahead of it in a stage. Times are seconds from its last reports.
#[derive(Clone, Debug)]
pub(super) struct Backlog {
    /// What a mean task needs on this worker.
    task: Work,
    bytes_per_s: f64,
    /// The share of a core that an attempt gets beside other queries.
    core_share: f64,
    link_free_s: f64,
    cores_free_s: Vec<f64>,
}

impl Backlog {
    /// Adds an attempt that is under way, behind those added before. Returns when it would end. `share` is 1 for a whole
    /// task, and less for a piece.
    pub fn push(&mut self, metrics: TaskMetrics, share: f64) -> f64 {
        let left = |had: f64, mean: f64| if had < mean { mean - had } else { had * OVERRUN_SHARE };
        let (had, task) = (Work::from(metrics), self.task.times(share));
        // It may be queued behind other queries, of which nothing else is known here.
        let start_s = if metrics.run_us == 0 { metrics.queued_us as f64 / 2e6 } else { 0.0 };
        self.serve(start_s, Work { bytes: left(had.bytes, task.bytes), cpu_s: left(had.cpu_s, task.cpu_s) })
    }

    /// Returns when one more attempt would end, if its task needs at least what `known` shows.
    pub fn end_of_one_more(&self, known: TaskMetrics, share: f64) -> f64 {
        let whole = |had: f64, mean: f64| if had < mean { mean } else { had * (1.0 + OVERRUN_SHARE) };
        let (had, task) = (Work::from(known), self.task.times(share));
        let work = Work { bytes: whole(had.bytes, task.bytes), cpu_s: whole(had.cpu_s, task.cpu_s) };
        self.clone().serve(0.0, work)
    }

    fn serve(&mut self, start_s: f64, work: Work) -> f64 {
        let core = self.cores_free_s.iter_mut().min_by(|a, b| a.total_cmp(b)).expect("a worker has a slot");
        *core = core.max(start_s) + work.cpu_s / self.core_share;
        self.link_free_s += work.bytes / self.bytes_per_s;
        core.max(self.link_free_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND_US: u64 = 1_000_000;

    fn report(meter: &mut Meter, seconds: std::ops::Range<u64>, attempts: usize, amount: f64) {
        for second in seconds.flat_map(|second| std::iter::repeat_n(second, attempts)) {
            meter.note(Time::from_micros(second * SECOND_US), SECOND_US, SECOND_US, amount);
        }
    }

    #[test]
    fn neither_idle_time_nor_waiting_side_by_side_makes_a_link_look_slow() {
        let mut meter = Meter::default();
        report(&mut meter, 1..10, 4, 25.0);
        report(&mut meter, 60..61, 1, 100.0);
        assert!((95.0..125.0).contains(&meter.rate(10.0)), "{}", meter.rate(10.0));
    }

    #[test]
    fn a_fast_link_that_stalls_soon_looks_slow() {
        let mut meter = Meter::default();
        report(&mut meter, 1..100, 1, 100.0);
        report(&mut meter, 100..105, 1, 0.0);
        assert!(meter.rate(100.0) < 25.0);
    }
}
