//! What a query has used, with each task counted once under however many owners.
//!
//! A successor counts the tasks that it adopts or runs. But it never sees those whose pages are published, nor those of a
//! stage that nobody needs any more. So the log has the sum of the former, and of each stage that has finished.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_protocol::{Entry, NodeId, QueryLog, StageId, TaskId, TaskMetrics, Usage};

use super::Query;
use super::graph::StageState;

#[derive(Debug)]
pub(super) struct Usages {
    inherited: BTreeMap<StageId, TaskMetrics>,
    /// The tasks that earlier owners published.
    inherited_published_tasks: u32,
    /// The finished stages that this owner has put in the log.
    recorded: BTreeSet<StageId>,
    /// Of the tasks that this owner has published.
    published: TaskMetrics,
    /// The most memory that attempts have been seen to hold at once, in all and on one worker.
    pub peak_memory_bytes: u64,
    pub peak_worker_memory_bytes: u64,
}

impl Usages {
    pub fn new(log: &QueryLog) -> Self {
        let metrics = |&Usage { stage, cpu_us, scanned_bytes, reused_bytes, fetched_bytes }| {
            (stage, TaskMetrics { cpu_us, scanned_bytes, reused_bytes, fetched_bytes, ..TaskMetrics::default() })
        };
        let inherited = log.used.values().map(metrics).collect();
        Self {
            inherited,
            inherited_published_tasks: log.segments.len() as u32,
            recorded: BTreeSet::new(),
            published: TaskMetrics::default(),
            peak_memory_bytes: 0,
            peak_worker_memory_bytes: 0,
        }
    }

    pub fn note_published(&mut self, metrics: TaskMetrics) {
        self.published = self.published.plus(metrics);
    }

    fn is_settled(&self, stage: &StageState) -> bool {
        !stage.is_result() && self.inherited.contains_key(&stage.id())
    }

    fn inherited(&self, stage: &StageState) -> TaskMetrics {
        self.inherited.get(&stage.id()).copied().unwrap_or_default()
    }
}

impl Query {
    /// Only the figures of a [`Usage`] are whole.
    pub(super) fn used(&self) -> TaskMetrics {
        self.graph.stages().iter().fold(self.attempts.counted(), |sum, stage| {
            let sum = sum.plus(self.usages.inherited(stage));
            if self.usages.is_settled(stage) { sum } else { sum.plus(stage.tally().profile().metrics) }
        })
    }

    pub(super) fn tasks_finished(&self) -> u64 {
        let finished = |stage: &StageState| match stage.tally().profile() {
            profile if self.usages.is_settled(stage) => profile.tasks,
            profile if stage.is_result() => profile.tasks_finished + self.usages.inherited_published_tasks,
            profile => profile.tasks_finished,
        };
        self.graph.stages().iter().map(|stage| u64::from(finished(stage))).sum()
    }

    /// Call it with each report, since an attempt's memory no longer counts once it has ended.
    pub(super) fn note_memory(&mut self, worker: NodeId) {
        self.usages.peak_memory_bytes = self.usages.peak_memory_bytes.max(self.attempts.counted().peak_memory_bytes);
        if self.context().limits.worker_memory_bytes.is_some() {
            self.usages.peak_worker_memory_bytes =
                self.usages.peak_worker_memory_bytes.max(self.attempts.memory_on(worker));
        }
    }

    /// Whether the task has been counted already, so that a further attempt adds nothing.
    pub(super) fn is_counted(&self, task: TaskId) -> bool {
        let stage = &self.graph[task.stage];
        stage.task(task.index).has_finished() || self.usages.is_settled(stage)
    }

    pub(super) fn record_finished_stages(&mut self) {
        let usages = &mut self.usages;
        let finished = self.graph.stages().iter().filter(|stage| stage.tally().has_finished() && !stage.is_result());
        let new = finished.filter(|stage| !usages.is_settled(stage) && usages.recorded.insert(stage.id()));
        let used: Vec<_> = new.map(|stage| usage(stage, stage.tally().profile().metrics)).collect();
        if !used.is_empty() {
            self.writer.push(Entry::Used(used));
        }
    }

    pub(super) fn record_published_usage(&mut self) {
        let Some(result) = self.graph.result() else { return };
        let published = self.usages.inherited(result).plus(self.usages.published);
        self.writer.push(Entry::Used(vec![usage(result, published)]));
    }
}

fn usage(
    stage: &StageState,
    TaskMetrics { cpu_us, scanned_bytes, reused_bytes, fetched_bytes, .. }: TaskMetrics,
) -> Usage {
    Usage { stage: stage.id(), cpu_us, scanned_bytes, reused_bytes, fetched_bytes }
}
