//! Chooses whether a query beneath a row filter uses the partial results of all viewers, or only its own viewer's.
//!
//! The first plan aggregates every viewer's rows, and then picks its own groups. It is far cheaper than the second while
//! its entries are there, and a few times dearer while they are not.
//!
//! A query's own `customer = 7` gets the same choice only on a table of many small files. Most of the work there is to
//! open them, so the first plan costs little more to make, and the second cannot help a customer's first query.

use std::time::Instant;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::DFSchema;
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use holdfast_partials::{Demand, Survey};
use holdfast_plan::graph::{Graph, Kind};
use holdfast_plan::reuse::work_of_extents;
use holdfast_plan::split::Split;
use holdfast_protocol::{QueryContext, QueryError};
use holdfast_sql::{Analyzed, Mode};
use holdfast_tables::file::Format;

use crate::stages::{Covered, coverage};
use crate::{PlannerSettings, graph_of};

/// To aggregate all rows of a file takes about so many times as long as to aggregate one viewer's.
const COST_OF_ALL_ROWS: u64 = 4;

/// With fewer files than this, or larger ones, a query's own filter stays where it is.
const MANY_FILES: usize = 32;
const SMALL_FILE_ROWS: u64 = 16 << 10;

/// A query's graph, the schema of its rows, and the entries that have been found for it.
type Chosen = (Graph, SchemaRef, Covered);

/// Without a `demand`, no filter is moved.
pub async fn best_graph(
    analyzed: &Analyzed,
    context: &QueryContext,
    settings: &PlannerSettings,
    kept: &dyn Survey,
    demand: Option<&Demand>,
) -> Result<Chosen, QueryError> {
    let demand = demand.filter(|_| analyzed.may_reuse && matches!(analyzed.mode, Mode::Run));
    let late = async |most_files| for_all_viewers(analyzed, context, settings, kept, demand?, most_files).await;
    if analyzed.access.has_barrier
        && let Some(chosen) = late(usize::MAX).await
    {
        return Ok(chosen);
    }
    let (graph, schema) = graph_of(analyzed, context, settings).await?;
    if !analyzed.access.has_barrier
        && let Some(files) = many_small_files(&graph)
        && let Some(chosen) = late(2 * files).await
    {
        return Ok(chosen);
    }
    Ok((graph, schema, Covered::new()))
}

/// How many files a reusable scan has, if they are many and small.
fn many_small_files(graph: &Graph) -> Option<usize> {
    graph.reusable.iter().find_map(|reusable| {
        let Kind::Scan(scan) = &graph.nodes[reusable.scan].kind else { return None };
        let files = scan.files.listed()?.len();
        (files >= MANY_FILES && scan.files.rows() <= files as u64 * SMALL_FILE_ROWS).then_some(files)
    })
}

/// The graph that filters late, if that is the better one and scans at most so many files.
async fn for_all_viewers(
    analyzed: &Analyzed,
    context: &QueryContext,
    settings: &PlannerSettings,
    kept: &dyn Survey,
    demand: &Demand,
    most_files: usize,
) -> Option<Chosen> {
    let late = analyzed.with_late_filter()?;
    let (mut graph, schema) = graph_of(&late.analyzed, context, settings).await.ok()?;
    // The new barrier comes last, and its plan has only that one partial aggregate.
    let barrier = graph.nodes.iter().rposition(|node| matches!(node.kind, Kind::Barrier))?;
    let mut beneath = std::iter::successors(Some(barrier), |index| graph.nodes[*index].inputs.last().copied());
    let top = beneath.find(|index| matches!(graph.nodes[*index].kind, Kind::Partial(..)))?;
    let has_join = beneath.any(|index| matches!(graph.nodes[index].kind, Kind::Join(_)));
    let reusable = graph.reusable.iter_mut().find(|reusable| reusable.top == top)?;
    let Kind::Scan(scan) = &graph.nodes[reusable.scan].kind else { return None };

    // Where the filter prunes files, each viewer reads other ones, and there is little to share.
    let mut columns = scan.spec.output.iter().zip(&scan.columns);
    if columns.any(|(at, column)| column.seems_clustered && late.columns.contains(scan.spec.columns[*at].field.name()))
    {
        return None;
    }

    // A summary row stands for rows that are alike only to the filters that its scan has.
    let is_stored = |split: &Split| split.file.format == Format::Parquet;
    let splits = scan.files.listed().filter(|splits| splits.len() <= most_files && splits.iter().all(is_stored))?;
    let found = coverage(reusable, splits, kept).await?;
    let work = Vec::from_iter(splits.iter().flat_map(work_of_extents));
    let all: u64 = work.iter().sum();
    let covered: u64 = found.iter().flat_map(|it| &it.positions).map(|position| work[*position as usize]).sum();
    if all - covered <= all / COST_OF_ALL_ROWS {
        demand.note_hit(reusable.key);
    } else {
        let is_urgent = late.adds_no_key && analyzed.access.has_barrier;
        if !demand.should_make(reusable.key, &late.filter.to_string(), is_urgent, Instant::now()) {
            return None;
        }
    }
    // No statistic bounds the rows that a joined table has for one key. So the scan keeps its filter, unless a task lifts it.
    if has_join && let Kind::Scan(scan) = &mut graph.nodes[reusable.scan].kind {
        let read = DFSchema::try_from(scan.spec.read_schema()).ok()?;
        let filter = holdfast_functions::session().create_physical_expr(unnormalize_col(late.filter), &read).ok()?;
        (scan.spec, reusable.has_viewers_filter) = (scan.spec.clone().and_filter(filter).ok()?, true);
    }
    let covered = Covered::from([(reusable.scan, found)]);
    Some((graph, schema, covered))
}
