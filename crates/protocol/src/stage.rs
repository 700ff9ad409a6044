//! The shape of a plan, as far as scheduling needs to know it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Division, OperatorProfile, OptimizationCounts, StageId, TaskMetrics};

/// What two attempts of a task have in common, given the same inputs in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Repeatability {
    /// Each partition holds the same rows, so a rebuilt output must match the digest of the first.
    Exact,
    /// Each partition means the same to its consumer, though the rows may differ, as partial counts do.
    Equivalent,
    /// Nothing: `random()`, LIMIT over ties, float sums. Attempts must never be mixed.
    Volatile,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sink {
    /// Outputs for later stages.
    Shuffle { partitions: u32 },
    /// Pages for the client. If `ordered`, they are published in the order of the tasks.
    Result { ordered: bool },
}

/// The rectangle of an input stage's outputs that one task reads. Ranges keep a shuffle's description linear in the
/// number of tasks, and express broadcast, merged small partitions and split hot ones alike.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub producers: Range<u32>,
    pub partitions: Range<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Task {
    /// The task's share of the table files, and whatever else sets it apart, in the planner's encoding.
    pub splits: Bytes,
    /// One for each of the stage's inputs. Either range may be empty.
    pub reads: Vec<Read>,
    /// Tasks with equal keys read the same table data, and so prefer the same worker's cache.
    pub affinity: Option<u64>,
    /// Tasks with equal keys read the same columns of the same row groups, or nearly. Side by side, they fetch them once.
    pub scan_key: Option<u64>,
    pub division: Division,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stage {
    pub id: StageId,
    /// A few words for people, such as "scan lineitem, join, aggregate".
    pub label: String,
    /// The operators, in the planner's encoding.
    pub body: Bytes,
    /// Earlier stages. The same stage may be read twice.
    pub inputs: Vec<StageId>,
    /// At least one.
    pub tasks: Vec<Task>,
    /// A guess at the stored bytes of tables that the tasks read, all together.
    pub scan_bytes: u64,
    pub repeatability: Repeatability,
    pub sink: Sink,
    /// Whether each output is saved before it is reported, because what it was made from may not last.
    pub always_saved: bool,
    /// Those that planning has applied, for the profile.
    pub optimizations: OptimizationCounts,
}

/// A scan whose stage has to wait for others, as the planner expects to cut it. It only says what is worth fetching early,
/// so it is not logged, and nothing depends on its coming true.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forecast {
    /// What is read of each split, in the planner's encoding.
    pub spec: Bytes,
    pub tasks: Vec<ExpectedTask>,
    /// A guess at the stored bytes that one of them reads.
    pub task_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpectedTask {
    pub affinity: u64,
    /// In the planner's encoding.
    pub splits: Bytes,
    /// As in a launch. The owner fills them in.
    pub cache_peers: Vec<Arc<str>>,
}

impl ExpectedTask {
    pub fn new(affinity: u64, splits: Bytes) -> Self {
        Self { affinity, splits, cache_peers: Vec::new() }
    }
}

/// The stages that the planner could define from what it knew. The last step of a plan ends with the result stage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanStep {
    pub stages: Vec<Arc<Stage>>,
    /// Every stage, of this step or an earlier one, that a stage yet to be defined may read. Their outputs are kept.
    pub open: Vec<StageId>,
    /// The open stages whose sizes the planner waits for. It is asked for the next step once any of them has
    /// finished. Empty exactly when the result stage has been defined.
    pub awaited: Vec<StageId>,
    /// How far the planner has got, in its own encoding, so that any coordinator can take the next step.
    pub progress: Bytes,
}

impl PlanStep {
    /// An estimate, which counts what can be large.
    pub fn memory_bytes(&self) -> usize {
        let of_task = |task: &Task| size_of_val(task) + task.splits.len() + size_of_val(&task.reads[..]);
        let of_stage = |stage: &Arc<Stage>| stage.body.len() + stage.tasks.iter().map(of_task).sum::<usize>();
        self.progress.len() + self.stages.iter().map(of_stage).sum::<usize>()
    }
}

/// How large a finished stage turned out to be. Sizes steer choices between correct plans; they must never decide
/// whether something is read, because a stage that is not `Exact` may be rebuilt with other sizes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageSizes {
    pub stage: StageId,
    pub tasks: u32,
    pub rows: u64,
    pub bytes: u64,
    /// Estimated from a sample of the tasks when there are many.
    pub partition_bytes: Vec<u64>,
    /// Some tasks are still running, so the sizes are those of the others, scaled up.
    pub is_estimate: bool,
    pub effort: Effort,
}

/// What a stage took. It is only ever shown, by EXPLAIN ANALYZE.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effort {
    pub elapsed_ms: u64,
    pub metrics: TaskMetrics,
    pub slowest_task_us: u64,
    pub tasks_rerun: u32,
    /// In billionths of the operator's currency. The coordinator fills it in, since the scheduler knows no prices.
    pub price_billionths: u64,
    /// The planner keeps the sizes of every query in the ledger. These it turns into text at once, or does not need.
    #[serde(skip)]
    pub operators: Vec<OperatorProfile>,
    #[serde(skip)]
    pub optimizations: OptimizationCounts,
}
