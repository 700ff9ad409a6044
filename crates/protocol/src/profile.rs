//! What happened to a query, for people to read. Nothing here affects an answer.

use serde::{Deserialize, Serialize};

use crate::{AttemptId, NodeId, OptimizationCounts, Piece, Repeatability, StageId, TaskMetrics};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryStats {
    pub tasks: u64,
    pub tasks_finished: u64,
    /// Every attempt after a task's first.
    pub tasks_rerun: u64,
    /// Those of them that make up for a loss: of a worker, with or without a notice, or of an output. Tasks that were
    /// stolen, raced a straggler or had failed are not among them.
    pub recovery_attempts: u64,
    /// Attempts that were launched, by all owners together.
    pub attempts: u64,
    pub takeovers: u32,
    /// Task time that churn wasted: attempts that were lost, and those that made a lost output again.
    pub wasted_ms: u64,
    pub cpu_ms: u64,
    pub scanned_bytes: u64,
    /// Table data that it did not scan, because it reused earlier work.
    pub reused_bytes: u64,
    /// Its pages are a copy of another query's, and it ran no task.
    pub reused_result: bool,
    pub shuffled_bytes: u64,
    /// What it is billed for. Unlike `cpu_ms`, these count every attempt of every owner, whatever came of it.
    pub billed_cpu_us: u64,
    /// The part of `billed_cpu_us` that was spent on machines that are paid for on demand.
    pub on_demand_cpu_us: u64,
    pub store_gets: u64,
    pub store_puts: u64,
    pub cross_zone_bytes: u64,
    /// Its age when it left the queue.
    pub admitted_ms: Option<u64>,
    /// Of the pages that have their numbers.
    pub published_bytes: u64,
}

/// Times are milliseconds since the query was accepted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub stats: QueryStats,
    pub waits: Waits,
    pub stages: Vec<StageProfile>,
    /// Those of the present owner. A large query keeps only a sample of its ordinary attempts.
    pub attempts: Vec<AttemptSpan>,
    pub marks: Vec<Mark>,
}

macro_rules! waits {
    ($($(#[$doc:meta])* $variant:ident => $field:ident,)*) => {
        /// What a query's time can go to.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum Wait {
            $($(#[$doc])* $variant,)*
        }

        /// The query's whole age, by [`Wait`]. While its attempts differ in what they do, each counts for its part.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct Waits {
            $(pub $field: u64,)*
        }

        impl Waits {
            pub fn of(&mut self, wait: Wait) -> &mut u64 {
                match wait { $(Wait::$variant => &mut self.$field,)* }
            }
        }
    };
}

waits! {
    /// In the queue, under a limit on queries at once.
    Admission => admission_ms,
    /// For a place on a worker or for a core, behind other queries.
    Slots => slots_ms,
    /// Its acceptance too.
    Planning => planning_ms,
    Ledger => ledger_ms,
    /// All the time before its present owner could carry on.
    Takeover => takeover_ms,
    /// No worker takes tasks.
    Workers => workers_ms,
    /// It waits for nothing.
    Computing => computing_ms,
    /// For table data, or to write pages.
    Store => store_ms,
    /// For the outputs of other stages to arrive.
    Stages => stages_ms,
    /// For what was lost or has failed, and in doing it again.
    Recovery => recovery_ms,
    /// The result is far ahead of its reader.
    Reader => reader_ms,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageProfile {
    pub id: StageId,
    pub label: String,
    pub inputs: Vec<StageId>,
    pub repeatability: Repeatability,
    pub tasks: u32,
    pub tasks_finished: u32,
    pub tasks_rerun: u32,
    pub rows: u64,
    pub bytes: u64,
    /// Summed over the first winner of each task.
    pub metrics: TaskMetrics,
    pub slowest_task_us: u64,
    pub started_ms: Option<u64>,
    pub finished_ms: Option<u64>,
    /// Of the first winner of each task too, in the order in which rows pass through them.
    pub operators: Vec<OperatorProfile>,
    /// Those that shaped the stage, and those that acted in the first winner of each task.
    pub optimizations: OptimizationCounts,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorProfile {
    pub name: String,
    /// That it gave.
    pub rows: u64,
    /// In its own code, by the clock: not in its inputs, and not in waiting for them.
    pub time_us: u64,
    /// The most that it reserved in any one task.
    pub peak_memory_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptSpan {
    pub id: AttemptId,
    pub piece: Piece,
    pub worker: NodeId,
    pub rerun: bool,
    pub started_ms: u64,
    pub ended_ms: u64,
    pub end: AttemptEnd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttemptEnd {
    Running,
    Won,
    /// Another attempt won, or nobody needs the output any more.
    Discarded,
    Returned,
    Failed,
    /// Its worker went away.
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub at_ms: u64,
    pub kind: MarkKind,
    pub node: Option<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MarkKind {
    Notice,
    /// A worker said goodbye.
    Drained,
    Suspected,
    Lost,
    /// A volatile output was lost, and everything made from it was discarded.
    Rollback,
    Restart,
    Takeover,
}
