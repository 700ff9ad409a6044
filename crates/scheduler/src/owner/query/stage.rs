//! The owner's record of one stage and its tasks. Its size is linear in the number of tasks and partitions.

use std::collections::VecDeque;
use std::sync::Arc;

use holdfast_protocol::{
    AttemptId, Choice, Effort, Generation, Hold, NodeId, Output, Repeatability, Sink, Stage, StageId, StageProfile,
    StageSizes, TaskId, TaskMetrics,
};

use super::locations::Readers;
use crate::Time;
use crate::owner::fleet::Fleet;

/// A large stage asks only about this many tasks for their partition sizes, or the reports would grow as the product
/// of producers and partitions.
const SIZE_SAMPLE: u32 = 512;

#[derive(Debug)]
pub(super) struct Winner {
    pub output: Output,
    pub holder: Option<NodeId>,
    /// Workers that were leaving or silent when another took their place. They keep their copies.
    pub former_holders: Vec<NodeId>,
    /// The ledger knows that it is saved.
    pub recorded: bool,
    /// When a reader first complained that a live holder did not answer.
    pub doubted_since: Option<Time>,
    pub restore_failed: Option<Time>,
}

impl Winner {
    pub fn new(output: Output, holder: Option<NodeId>) -> Self {
        Self { output, holder, former_holders: Vec::new(), recorded: false, doubted_since: None, restore_failed: None }
    }

    /// Every worker that has a copy.
    pub fn copies(&self) -> impl Iterator<Item = NodeId> {
        self.holder.into_iter().chain(self.former_holders.iter().copied())
    }

    pub fn hand_to(&mut self, worker: NodeId) {
        self.former_holders.extend(self.holder.replace(worker));
        self.former_holders.retain(|&former| former != worker);
    }

    pub fn forget_copy_on(&mut self, worker: NodeId) {
        self.former_holders.retain(|&former| former != worker);
        if self.holder == Some(worker) {
            self.holder = self.former_holders.pop();
        }
    }

    pub fn forget_copies(&mut self) {
        (self.holder, self.former_holders) = (None, Vec::new());
    }

    pub fn is_available(&self, fleet: &Fleet) -> bool {
        self.output.saved || self.holder.is_some_and(|holder| !fleet.is_suspect(holder))
    }
}

#[derive(Debug, Default)]
pub(super) struct TaskState {
    pub winner: Option<Winner>,
    /// Of the first winner on this basis. It outlives the output, to check a rebuild against.
    pub digest: Option<u64>,
    /// Somebody needs its output, and none is available.
    pub missing: bool,
    pub launched: bool,
    /// It has had a winner, and counts towards the stage's sizes.
    pub finished: bool,
    pub published: bool,
    pub crashes: u8,
    pub spill_level: u8,
    pub setbacks: u8,
    pub not_before: Time,
    /// Where it failed last.
    pub avoid: Option<NodeId>,
}

impl TaskState {
    pub fn is_saved(&self) -> bool {
        self.published || self.winner.as_ref().is_some_and(|winner| winner.output.saved)
    }

    pub fn is_available(&self, fleet: &Fleet) -> bool {
        self.published || self.winner.as_ref().is_some_and(|winner| winner.is_available(fleet))
    }
}

#[derive(Debug)]
pub(super) struct StageState {
    pub definition: Arc<Stage>,
    /// The log position that must be written before any of its tasks may start.
    pub defined_at: u32,
    pub depth: u32,
    /// Later stages read it, and its attempts must not be mixed.
    pub volatile: bool,
    /// With the log position that records it.
    pub choice: Option<(Choice, u32)>,
    /// Unknown while a volatile stage upstream has no choice.
    pub basis: Option<Generation>,
    pub tasks: Vec<TaskState>,
    /// Missing tasks that have no attempt to rely on.
    pub pending: VecDeque<u32>,
    pub missing: u32,
    pub wanted: bool,
    /// How many tasks have yet to read an average output. Until they are defined, one is assumed for each partition.
    pub readers_per_output: u32,
    /// Those are so many that they wait for a saved output to be restored, rather than each go to the store.
    pub restores: bool,
    pub to_restore: Vec<AttemptId>,
    /// Its consumers have been let go. From then on they start even while some of it is being rebuilt.
    pub opened: bool,
    /// Readers could not reach a live holder, so new outputs go through the store.
    pub save_first: bool,
    pub hold: Hold,
    pub readers: Readers,
    pub profile: StageProfile,
    sampled_tasks: u32,
    sampled_partition_bytes: Vec<u64>,
}

impl StageState {
    pub fn new(definition: Arc<Stage>, defined_at: u32, depth: u32, volatile: bool) -> Self {
        let profile = StageProfile {
            id: definition.id,
            label: definition.label.clone(),
            inputs: definition.inputs.clone(),
            repeatability: definition.repeatability,
            tasks: definition.tasks.len() as u32,
            tasks_finished: 0,
            tasks_rerun: 0,
            rows: 0,
            bytes: 0,
            metrics: TaskMetrics::default(),
            slowest_task_us: 0,
            started_ms: None,
            finished_ms: None,
        };
        Self {
            tasks: definition.tasks.iter().map(|_| TaskState::default()).collect(),
            definition,
            defined_at,
            depth,
            volatile,
            choice: None,
            basis: None,
            pending: VecDeque::new(),
            missing: 0,
            wanted: false,
            readers_per_output: 0,
            restores: false,
            to_restore: Vec::new(),
            opened: false,
            save_first: false,
            hold: Hold::Needed,
            readers: Readers::default(),
            profile,
            sampled_tasks: 0,
            sampled_partition_bytes: Vec::new(),
        }
    }

    pub fn id(&self) -> StageId {
        self.definition.id
    }

    pub fn task_id(&self, index: u32) -> TaskId {
        TaskId { stage: self.id(), index }
    }

    pub fn is_result(&self) -> bool {
        matches!(self.definition.sink, Sink::Result { .. })
    }

    pub fn partitions(&self) -> u32 {
        match self.definition.sink {
            Sink::Shuffle { partitions } => partitions.max(1),
            Sink::Result { .. } => 1,
        }
    }

    pub fn is_exact(&self) -> bool {
        self.definition.repeatability == Repeatability::Exact
    }

    /// What its readers are told to read: its own choice if it is volatile, and otherwise its basis.
    pub fn history(&self) -> Option<Generation> {
        if self.volatile { self.choice.as_ref().map(|(choice, _)| choice.generation) } else { self.basis }
    }

    /// Whether an attempt on this basis belongs to the stage's present history.
    pub fn accepts(&self, id: AttemptId, basis: Generation) -> bool {
        let chosen = |(choice, _): &(Choice, u32)| choice.winners.get(id.task.index as usize) == Some(&id.attempt);
        self.basis == Some(basis) && self.choice.as_ref().is_none_or(chosen)
    }

    pub fn winners(&self) -> impl Iterator<Item = &Winner> {
        self.tasks.iter().filter_map(|task| task.winner.as_ref())
    }

    pub fn is_saved(&self) -> bool {
        self.tasks.iter().all(TaskState::is_saved)
    }

    pub fn has_finished(&self) -> bool {
        self.profile.tasks_finished == self.profile.tasks
    }

    pub fn mean_run_us(&self) -> Option<u64> {
        let metrics = &self.profile.metrics;
        metrics.run_us.saturating_sub(metrics.blocked_us).checked_div(self.profile.tasks_finished.into())
    }

    pub fn mean_bytes(&self) -> u64 {
        self.profile.bytes / u64::from(self.profile.tasks_finished.max(1))
    }

    pub fn is_sampled(&self, index: u32) -> bool {
        !self.is_result() && index.is_multiple_of(self.profile.tasks.div_ceil(SIZE_SAMPLE))
    }

    /// Adds a task's first winner to the stage's sizes.
    pub fn count(&mut self, output: &Output, at_ms: u64) {
        let profile = &mut self.profile;
        profile.tasks_finished += 1;
        profile.rows += output.rows;
        profile.bytes += output.bytes;
        profile.slowest_task_us = profile.slowest_task_us.max(output.metrics.run_us);
        profile.finished_ms = (profile.tasks_finished == profile.tasks).then_some(at_ms);
        let (sum, task) = (&mut profile.metrics, &output.metrics);
        sum.run_us += task.run_us;
        sum.cpu_us += task.cpu_us;
        sum.blocked_us += task.blocked_us;
        sum.scanned_bytes += task.scanned_bytes;
        sum.fetched_bytes += task.fetched_bytes;
        sum.spilled_bytes += task.spilled_bytes;
        if !output.partition_bytes.is_empty() {
            self.sampled_tasks += 1;
            self.sampled_partition_bytes.resize(output.partition_bytes.len(), 0);
            self.sampled_partition_bytes.iter_mut().zip(&output.partition_bytes).for_each(|(sum, bytes)| *sum += bytes);
        }
    }

    pub fn sizes(&self) -> StageSizes {
        let StageProfile { tasks, rows, bytes, .. } = self.profile;
        let partitions = self.partitions();
        let partition_bytes = match self.sampled_tasks {
            0 => vec![bytes / u64::from(partitions); partitions as usize],
            sampled => {
                self.sampled_partition_bytes.iter().map(|sum| sum * u64::from(tasks) / u64::from(sampled)).collect()
            }
        };
        let StageProfile { metrics, slowest_task_us, tasks_rerun, started_ms, finished_ms, .. } = self.profile;
        let elapsed_ms = finished_ms.zip(started_ms).map_or(0, |(finished, started)| finished.saturating_sub(started));
        let effort = Effort { elapsed_ms, metrics, slowest_task_us, tasks_rerun };
        StageSizes { stage: self.id(), tasks, rows, bytes, partition_bytes, effort }
    }
}
