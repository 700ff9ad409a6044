//! What a query has used, with each task counted once under however many owners.
//!
//! A successor counts the tasks that it adopts or runs. But it never sees those whose pages are published, nor those of a
//! stage that nobody needs any more. So the log has the sum of the former, and of each stage that has finished.
//!
//! No stage waits for that record. Until it is written, the launches of later stages carry the sums, and so do their outputs.
//! A successor thus has them with whatever output spares it the stage.

use std::collections::{BTreeMap, BTreeSet};
use std::slice;

use holdfast_protocol::{Entry, QueryLog, StageId, TaskId, TaskMetrics, Usage};

use super::attempts::Attempts;
use super::graph::{Graph, StageState};
use super::writer::Writer;

#[derive(Debug)]
pub(super) struct Usages {
    inherited: BTreeMap<StageId, TaskMetrics>,
    /// The tasks that earlier owners published.
    inherited_published_tasks: u32,
    /// The finished stages that are in the log or on their way there, each with a position by which it is written.
    recorded: BTreeMap<StageId, u32>,
    /// The stages that had readers before they had finished. Those readers' outputs cannot carry their sums.
    read_early: BTreeSet<StageId>,
    /// The most CPU time that one attempt of each stage has spent on shared builds. Every worker that comes makes them
    /// again, so only that much counts.
    shared_builds_us: BTreeMap<StageId, u64>,
    /// Of the tasks that this owner has published.
    published: TaskMetrics,
    /// The most memory that attempts have been seen to hold at once, in all and on one worker.
    pub peak_memory_bytes: u64,
    pub peak_worker_memory_bytes: u64,
}

impl Usages {
    pub fn new(log: &QueryLog) -> Self {
        Self {
            inherited: log.used.values().map(|usage| (usage.stage, metrics_of(usage))).collect(),
            inherited_published_tasks: log.segments.len() as u32,
            recorded: log.used.keys().map(|&stage| (stage, 0)).collect(),
            read_early: BTreeSet::new(),
            shared_builds_us: BTreeMap::new(),
            published: TaskMetrics::default(),
            peak_memory_bytes: 0,
            peak_worker_memory_bytes: 0,
        }
    }

    pub fn note_published(&mut self, metrics: TaskMetrics) {
        self.published = self.published.plus(metrics);
    }

    pub fn note_shared_build(&mut self, stage: StageId, metrics: TaskMetrics) {
        let most_us = self.shared_builds_us.entry(stage).or_default();
        *most_us = metrics.shared_cpu_us.max(*most_us);
    }

    /// Returns a sum of the stage's tasks with its shared builds counted once.
    fn with_one_build(&self, stage: &StageState, sum: TaskMetrics) -> TaskMetrics {
        let once_us = self.shared_builds_us.get(&stage.id()).copied().unwrap_or(0);
        let sum = without_builds(sum);
        // Tasks that an earlier owner has published have had theirs.
        let is_inherited = self.inherited.contains_key(&stage.id());
        TaskMetrics { cpu_us: sum.cpu_us + if is_inherited { 0 } else { once_us }, ..sum }
    }

    fn tallied(&self, stage: &StageState) -> TaskMetrics {
        self.with_one_build(stage, stage.tally().profile().metrics)
    }

    fn is_settled(&self, stage: &StageState) -> bool {
        !stage.is_result() && self.inherited.contains_key(&stage.id())
    }

    /// Returns the sum of a stage that has finished, under whichever owner. The result has none.
    fn of_finished(&self, stage: &StageState) -> Option<Usage> {
        match self.is_settled(stage) {
            true => Some(usage(stage, self.inherited(stage))),
            false => (stage.tally().has_finished() && !stage.is_result()).then(|| usage(stage, self.tallied(stage))),
        }
    }

    fn inherited(&self, stage: &StageState) -> TaskMetrics {
        self.inherited.get(&stage.id()).copied().unwrap_or_default()
    }

    /// Only the figures of a [`Usage`] are whole.
    pub fn sum(&self, graph: &Graph, attempts: &Attempts) -> TaskMetrics {
        graph.stages().iter().fold(without_builds(attempts.counted()), |sum, stage| {
            let sum = sum.plus(self.inherited(stage));
            if self.is_settled(stage) { sum } else { sum.plus(self.tallied(stage)) }
        })
    }

    pub fn tasks_finished(&self, graph: &Graph) -> u64 {
        let finished = |stage: &StageState| match stage.tally().profile() {
            profile if self.is_settled(stage) => profile.tasks,
            profile if stage.is_result() => profile.tasks_finished + self.inherited_published_tasks,
            profile => profile.tasks_finished,
        };
        graph.stages().iter().map(|stage| u64::from(finished(stage))).sum()
    }

    /// Call it with each report, since an attempt's memory no longer counts once it has ended. `on_worker` is what the
    /// attempts that count hold on its worker.
    pub fn note_report(
        &mut self,
        graph: &Graph,
        attempts: &Attempts,
        task: TaskId,
        metrics: TaskMetrics,
        on_worker: u64,
    ) {
        self.note_shared_build(task.stage, metrics);
        let alone = if self.is_counted(graph, task) { 0 } else { metrics.peak_memory_bytes };
        self.peak_memory_bytes = self.peak_memory_bytes.max(attempts.counted().peak_memory_bytes).max(alone);
        self.peak_worker_memory_bytes = self.peak_worker_memory_bytes.max(on_worker).max(alone);
    }

    /// Whether the task has been counted already, so that a further attempt adds nothing.
    pub fn is_counted(&self, graph: &Graph, task: TaskId) -> bool {
        graph[task.stage].task(task.index).has_finished() || self.is_settled(&graph[task.stage])
    }

    pub fn record_finished_stages(&mut self, graph: &Graph, writer: &mut Writer) {
        let new = graph.stages().iter().filter(|stage| !self.recorded.contains_key(&stage.id()));
        let used: Vec<_> = new.filter_map(|stage| self.of_finished(stage)).collect();
        if !used.is_empty() {
            let position = writer.push(Entry::Used(used.clone()));
            self.recorded.extend(used.iter().map(|usage| (usage.stage, position)));
        }
    }

    /// Returns the sums of those stages that have finished, unless the log has them.
    pub fn unlogged(&self, stages: &[StageState], writer: &Writer) -> Vec<Usage> {
        let is_logged = |stage: &StageState| self.recorded.get(&stage.id()).is_some_and(|&at| writer.is_written(at));
        stages.iter().filter(|stage| !is_logged(stage)).filter_map(|stage| self.of_finished(stage)).collect()
    }

    /// Takes the sums that an earlier owner's output carries.
    pub fn inherit(&mut self, graph: &Graph, attempts: &mut Attempts, used: &[Usage]) {
        for usage in used {
            if graph.stages().get(usage.stage.index()).is_some_and(|stage| self.of_finished(stage).is_none()) {
                self.inherited.insert(usage.stage, metrics_of(usage));
                for id in attempts.select(|id, _| id.task.stage == usage.stage) {
                    attempts.mark_counted(id.task);
                }
            }
        }
    }

    /// An attempt of this stage has been launched or adopted.
    pub fn note_reader(&mut self, graph: &Graph, stage: StageId) {
        self.read_early.extend(graph.inputs(stage).filter(|input| !input.tally().has_finished()).map(StageState::id));
    }

    /// Returns whether the stage's readers must wait for its sum to be logged, and sees to it that it is. Those that began
    /// early could otherwise finish without it.
    pub fn holds_back_readers(&mut self, graph: &Graph, stage: StageId, writer: &mut Writer) -> bool {
        let holds =
            self.read_early.contains(&stage) && !self.unlogged(slice::from_ref(&graph[stage]), writer).is_empty();
        if holds {
            self.record_finished_stages(graph, writer);
        }
        holds
    }

    pub fn record_published(&mut self, graph: &Graph, writer: &mut Writer) {
        self.record_finished_stages(graph, writer);
        let Some(result) = graph.result() else { return };
        let published = self.inherited(result).plus(self.with_one_build(result, self.published));
        writer.push(Entry::Used(vec![usage(result, published)]));
    }
}

fn without_builds(metrics: TaskMetrics) -> TaskMetrics {
    TaskMetrics { cpu_us: metrics.cpu_us.saturating_sub(metrics.shared_cpu_us), shared_cpu_us: 0, ..metrics }
}

fn metrics_of(&Usage { cpu_us, scanned_bytes, reused_bytes, fetched_bytes, .. }: &Usage) -> TaskMetrics {
    TaskMetrics { cpu_us, scanned_bytes, reused_bytes, fetched_bytes, ..TaskMetrics::default() }
}

fn usage(
    stage: &StageState,
    TaskMetrics { cpu_us, scanned_bytes, reused_bytes, fetched_bytes, .. }: TaskMetrics,
) -> Usage {
    Usage { stage: stage.id(), cpu_us, scanned_bytes, reused_bytes, fetched_bytes }
}
