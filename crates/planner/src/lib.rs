//! From SQL to stages.
//!
//! - [`plan`] has DataFusion make a plan for one partition, and *lowers* it to a graph of plain data that says of each
//!   operator which rows must meet, where its columns come from, and whether it is repeatable.
//! - [`advance`] cuts that graph into stages, as far as the sizes known so far allow. It touches no DataFusion type.
//!
//! The crate knows nothing of workers, attempts or the ledger. docs/internals/planning.md tells the whole story.

mod explain;
mod lower;
mod result_key;
mod reuse;
mod settings;
mod stages;

use std::num::NonZero;

use bytes::Bytes;
use datafusion::arrow::datatypes::SchemaRef;
use holdfast_functions::Locale;
use holdfast_partials::{Demand, Survey};
use holdfast_plan::body::text_schema;
use holdfast_plan::graph::Graph;
use holdfast_plan::graph::Kind;
use holdfast_plan::write::count_schema;
use holdfast_protocol::{
    Access, Change, Column, ErrorCode, Forecast, Optimization, OptimizationScope, PlanStep, QueryContext, QueryError,
    Stage, StageSizes, codec,
};
use holdfast_sql::{Analyzed, Capacity, Mode, Pinned, Tables};

pub use lower::row_bytes;
pub use result_key::ResultKey;
pub use settings::{Fleet, PlannerSettings};

use stages::{Progress, Sizing};

/// Half of what a link carries in one message.
const MAX_MESSAGE_BYTES: usize = 128 << 20;

/// A query that is ready to be accepted.
#[derive(Clone, Debug)]
pub struct Planned {
    /// The schema of every page.
    pub schema: SchemaRef,
    /// Its columns as SQL knows them.
    pub columns: Vec<Column>,
    /// What [`advance`] needs, pinned snapshots included.
    pub plan: Bytes,
    /// A guess at the table data that the whole plan scans.
    pub scan_bytes: u64,
    /// Absent for a change that has no rows to write, and so can be committed at once.
    pub first: Option<PlanStep>,
    pub change: Option<Change>,
    pub access: Access,
    /// Whether the statement or one of its views calls `current_groups()`.
    pub reads_groups: bool,
    /// See [`holdfast_sql::Analyzed::may_reuse`]. It is also false if a scan is volatile.
    pub may_reuse: bool,
    /// See [`holdfast_sql::Analyzed::reads_clock`].
    pub reads_clock: bool,
    /// Present if the result of another query with this key will do for it.
    pub result_key: Option<ResultKey>,
    /// The scans that `first` leaves for later, in the order in which they will be wanted.
    pub forecasts: Vec<Forecast>,
}

/// Pins the tables that `sql` reads, plans it and defines its first stages.
pub async fn plan(
    sql: &str,
    tables: &dyn Tables,
    context: &QueryContext,
    locale: Locale,
    settings: &PlannerSettings,
    fleet: Fleet,
    kept: &dyn Survey,
) -> Result<Planned, QueryError> {
    plan_pinned(
        holdfast_sql::pin_statement(sql, tables, context, locale).await?,
        tables,
        context,
        settings,
        fleet,
        kept,
        None,
    )
    .await
}

/// Like [`plan`], for a statement whose tables are pinned already. With a `demand`, queries under different filters
/// may share partial results.
pub async fn plan_pinned(
    pinned: Pinned,
    tables: &dyn Tables,
    context: &QueryContext,
    settings: &PlannerSettings,
    fleet: Fleet,
    kept: &dyn Survey,
    demand: Option<&Demand>,
) -> Result<Planned, QueryError> {
    let planning = Box::pin(plan_in_scope(pinned, tables, context, settings, fleet, kept, demand));
    OptimizationScope::without(context.disabled_optimizations).around(planning).await
}

async fn plan_in_scope(
    pinned: Pinned,
    tables: &dyn Tables,
    context: &QueryContext,
    settings: &PlannerSettings,
    fleet: Fleet,
    kept: &dyn Survey,
    demand: Option<&Demand>,
) -> Result<Planned, QueryError> {
    let capacity = Capacity { slots: NonZero::new(fleet.slots), task_bytes: settings.partition_bytes };
    let analyzed = holdfast_sql::analyze_pinned(pinned, tables, capacity).await?;
    let (graph, schema, covered) = reuse::best_graph(&analyzed, context, settings, kept, demand).await?;
    let sizing = Sizing::new(settings, fleet).for_tables_of(&graph);
    let (schema, columns) = match analyzed.mode {
        Mode::Run if analyzed.change.is_some() => {
            (count_schema(), vec![Column { name: "rows".to_owned(), sql_type: "bigint".to_owned() }])
        }
        Mode::Run => (schema, analyzed.columns),
        Mode::Explain { .. } | Mode::ExplainAnalyze => {
            (text_schema(), vec![Column { name: "Query Plan".to_owned(), sql_type: "varchar".to_owned() }])
        }
    };
    if analyzed.change.is_some() && analyzed.write.is_none() {
        return Ok(Planned {
            schema,
            columns,
            plan: Bytes::new(),
            scan_bytes: 0,
            first: None,
            forecasts: Vec::new(),
            change: analyzed.change,
            reads_groups: analyzed.reads_groups,
            may_reuse: false,
            reads_clock: analyzed.reads_clock,
            result_key: None,
            access: analyzed.access,
        });
    }
    let (plan, (first, forecasts)) = match analyzed.mode {
        Mode::Explain { .. } => (Bytes::new(), (stages::rehearse(&graph, sizing), Vec::new())),
        Mode::Run | Mode::ExplainAnalyze => {
            let covered = stages::survey(&graph, sizing, kept, covered).await;
            (codec::encode(&graph), stages::first_step(&graph, sizing, covered, context.accepted_at_us))
        }
    };
    Ok(Planned {
        schema,
        columns,
        plan,
        scan_bytes: if matches!(analyzed.mode, Mode::Explain { .. }) { 0 } else { graph.read_bytes() },
        first: Some(sendable(first)?),
        forecasts: sendable_forecasts(forecasts),
        change: analyzed.change,
        reads_groups: analyzed.reads_groups,
        may_reuse: graph.may_reuse,
        reads_clock: analyzed.reads_clock,
        result_key: (graph.may_reuse && analyzed.mode == Mode::Run).then(|| ResultKey::of(graph)),
        access: analyzed.access,
    })
}

/// With the schema of its rows.
async fn graph_of(
    analyzed: &Analyzed,
    context: &QueryContext,
    settings: &PlannerSettings,
) -> Result<(Graph, SchemaRef), QueryError> {
    let (mut graph, schema) = lower::lower(analyzed, settings)
        .await
        .map_err(|error| analyzed.access.conceal(holdfast_functions::classify(&error)))?;
    graph.disabled_optimizations = context.disabled_optimizations;
    graph.may_reuse &= !graph.nodes.iter().any(|node| matches!(node.kind, Kind::Scan(_)) && node.volatile);
    if let Some(scope) = &context.reuse_scope
        && Optimization::PartialResultReuse.is_enabled()
    {
        graph.reusable = reuse::find(&graph, scope);
    }
    Ok((graph, schema))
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
    let sizing = Sizing::new(settings, fleet).for_tables_of(&graph);
    sendable(OptimizationScope::without(graph.disabled_optimizations).run(|| stages::step(graph, progress, sizing)))
}

/// A task travels in one message, with its stage's body.
fn sendable(step: PlanStep) -> Result<PlanStep, QueryError> {
    let fits = |stage: &Stage| stage.tasks.iter().all(|task| stage.body.len() + task.splits.len() <= MAX_MESSAGE_BYTES);
    if !step.stages.iter().all(|stage| fits(stage)) {
        let message = format!("a task of the query takes more than {} MiB to describe", MAX_MESSAGE_BYTES >> 20);
        return Err(QueryError::new(ErrorCode::QueryTooComplex, message));
    }
    Ok(step)
}

/// One worker may be sent all of them in one message. Nothing depends on them.
fn sendable_forecasts(forecasts: Vec<Forecast>) -> Vec<Forecast> {
    let bytes = |it: &Forecast| it.spec.len() + it.tasks.iter().map(|task| task.splits.len()).sum::<usize>();
    if forecasts.iter().map(bytes).sum::<usize>() <= MAX_MESSAGE_BYTES { forecasts } else { Vec::new() }
}

#[cfg(test)]
mod tests {
    use holdfast_protocol::ExpectedTask;

    use super::*;

    #[test]
    fn forecasts_that_no_message_could_carry_are_left_out() {
        let task = ExpectedTask::new(0, vec![0; 1 << 20].into());
        let scan = Forecast { spec: Bytes::new(), tasks: vec![task; 60], task_bytes: 0 };
        assert_eq!([2, 3].map(|scans| sendable_forecasts(vec![scan.clone(); scans]).len()), [2, 0]);
    }
}
