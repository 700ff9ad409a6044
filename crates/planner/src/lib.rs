//! From SQL to stages, and from a stage to a running task.
//!
//! - [`plan`] has DataFusion make a plan for one partition, and *lowers* it to a graph of plain data that says of each
//!   operator which rows must meet, where its columns come from, and whether it is repeatable.
//! - [`advance`] cuts that graph into stages, as far as the sizes known so far allow. It touches no DataFusion type.
//! - [`build_task`] puts a stage's operators together again on a worker, over one task's splits and reads.
//!
//! The crate knows nothing of workers, attempts or the ledger. docs/planning.md tells the whole story.

mod body;
mod explain;
mod graph;
pub mod local;
mod lower;
mod settings;
mod stages;
mod task;
mod template;

use bytes::Bytes;
use datafusion::arrow::datatypes::SchemaRef;
use holdfast_protocol::{ErrorCode, PlanStep, QueryContext, QueryError, StageSizes, codec};
use holdfast_sql::{Mode, Tables};

pub use settings::{Fleet, PlannerSettings};
pub use task::{Input, SharedBuilds, TaskCounters, TaskEnv, TaskPlan, build_task};

use graph::Graph;
use stages::{Progress, Sizing};

/// A query that is ready to be accepted.
#[derive(Clone, Debug)]
pub struct Planned {
    /// The schema of every page.
    pub schema: SchemaRef,
    /// What [`advance`] needs, pinned snapshots included.
    pub plan: Bytes,
    pub first: PlanStep,
}

/// Pins the tables that `sql` reads, plans it and defines its first stages.
pub async fn plan(
    sql: &str,
    tables: &dyn Tables,
    context: &QueryContext,
    settings: &PlannerSettings,
    fleet: Fleet,
) -> Result<Planned, QueryError> {
    let analyzed = holdfast_sql::analyze(sql, tables, context).await?;
    let (graph, schema) = lower::lower(&analyzed).await.map_err(|error| holdfast_sql::classify(&error))?;
    let sizing = Sizing::new(settings, fleet);
    let (schema, first) = match analyzed.mode {
        Mode::Run => (schema, stages::step(&graph, Progress::default(), sizing)),
        Mode::ExplainAnalyze => (explain::schema(), stages::step(&graph, Progress::default(), sizing)),
        Mode::Explain { .. } => {
            return Ok(Planned {
                schema: explain::schema(),
                plan: Bytes::new(),
                first: stages::rehearse(&graph, sizing),
            });
        }
    };
    Ok(Planned { schema, plan: codec::encode(&graph), first })
}

/// Defines the stages that have become decidable now that those in `finished` have their sizes.
pub fn advance(
    plan: &Bytes,
    progress: &Bytes,
    finished: &[StageSizes],
    settings: &PlannerSettings,
    fleet: Fleet,
) -> Result<PlanStep, QueryError> {
    let unreadable = |error| QueryError::new(ErrorCode::Internal, format!("the recorded plan is unreadable: {error}"));
    let graph: Graph = codec::decode(plan).map_err(unreadable)?;
    let mut progress: Progress =
        if progress.is_empty() { Progress::default() } else { codec::decode(progress).map_err(unreadable)? };
    progress.learn(finished);
    Ok(stages::step(&graph, progress, Sizing::new(settings, fleet)))
}
