//! Chooses whether a query beneath a row filter uses the partial results of all viewers, or only its own viewer's.
//!
//! The first plan aggregates every viewer's rows, and then picks its own groups. It is far cheaper than the second while
//! its entries are there, and a few times dearer while they are not.

use std::time::Instant;

use datafusion::arrow::datatypes::SchemaRef;
use holdfast_partials::{Demand, Survey};
use holdfast_plan::graph::{Graph, Kind};
use holdfast_plan::reuse::work_of_extents;
use holdfast_protocol::QueryContext;
use holdfast_sql::Analyzed;

use crate::stages::{Covered, coverage};
use crate::{PlannerSettings, graph_of};

/// To aggregate all rows of a file takes about so many times as long as to aggregate one viewer's.
const COST_OF_ALL_ROWS: u64 = 4;

/// The graph that filters late, with the entries that were found for it. `None` if the usual one is better.
pub async fn graph_for_all_viewers(
    analyzed: &Analyzed,
    context: &QueryContext,
    settings: &PlannerSettings,
    kept: &dyn Survey,
    demand: &Demand,
) -> Option<(Graph, SchemaRef, Covered)> {
    let late = analyzed.with_late_filter()?;
    let (graph, schema) = graph_of(&late.analyzed, context, settings).await.ok()?;
    // The new barrier comes last, and its plan has only that one partial aggregate.
    let barrier = graph.nodes.iter().rposition(|node| matches!(node.kind, Kind::Barrier))?;
    let mut beneath = std::iter::successors(Some(barrier), |index| graph.nodes[*index].inputs.last().copied());
    let top = beneath.find(|index| matches!(graph.nodes[*index].kind, Kind::Partial(..)))?;
    let reusable = graph.reusable.iter().find(|reusable| reusable.top == top)?;
    let Kind::Scan(scan) = &graph.nodes[reusable.scan].kind else { return None };

    // Where the filter prunes files, each viewer reads other ones, and there is little to share.
    let mut columns = scan.spec.output.iter().zip(&scan.columns);
    if columns.any(|(at, column)| column.seems_clustered && late.columns.contains(scan.spec.columns[*at].field.name()))
    {
        return None;
    }

    let splits = scan.files.listed()?;
    let found = coverage(reusable, splits, kept).await?;
    let work = Vec::from_iter(splits.iter().flat_map(work_of_extents));
    let all: u64 = work.iter().sum();
    let covered: u64 = found.iter().flat_map(|it| &it.positions).map(|position| work[*position as usize]).sum();
    if all - covered <= all / COST_OF_ALL_ROWS {
        demand.note_hit(reusable.key);
    } else {
        // Work for others must not make a query pass its limits.
        let limits = &context.limits;
        let is_limited = [limits.scan_bytes, limits.cpu_ms].iter().any(Option::is_some);
        if is_limited || !demand.should_make(reusable.key, &context.user, late.adds_no_key, Instant::now()) {
            return None;
        }
    }
    let covered = Covered::from([(reusable.scan, found)]);
    Some((graph, schema, covered))
}
