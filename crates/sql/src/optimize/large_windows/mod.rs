//! Windows whose partitions are too large for one task, as that of a window without `PARTITION BY` is.
//!
//! Each becomes operators that can be spread: an aggregate and a join for a total over the partition (`totals`), a window
//! over small ranges of the order with what precedes each range added in (`running`), and a window over overlapping
//! blocks of rows for a function that looks at a row's neighbours (`neighbours`). Since those are ordinary operators,
//! stages, retries and lineage need know nothing of this.

mod call;
mod neighbours;
mod running;
mod totals;

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Column, NullEquality, Result};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, Filter, Join, JoinConstraint, JoinType, LogicalPlan, Operator, SortExpr, Window};
use holdfast_functions::Context;
use holdfast_protocol::Optimization;
use itertools::Itertools;

use super::cardinality::{Estimate, column_index, position};
use super::{Capacity, prune_columns};
use crate::plan::{Materializer, build, reads_work_table};
use call::{Call, Needs};

/// One task gets through fewer rows in less time than more stages take.
const LARGE_ROWS: f64 = 1e6;
/// An ordered window takes several times the CPU when it is spread, so each partition must keep this many tasks busy.
const LEAST_TASKS: f64 = 8.;
/// A total needs no sort at all, so it pays as soon as the totals are few beside the rows.
const ROWS_PER_TOTAL: f64 = 1e3;
/// Up to this rank, the planner drops the other rows before they reach the window.
const TOP_ROWS: f64 = 1e4;

pub fn spread_large_windows(
    plan: LogicalPlan,
    materializer: &mut Materializer,
    capacity: Capacity,
) -> Result<LogicalPlan> {
    let mut kept = Vec::new();
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::Filter(filter) = node {
            kept.extend(top_ranks(filter));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let spread = plan.transform_up_with_subqueries(|node| match &node {
        LogicalPlan::Window(window)
            if !kept.contains(&window.window_expr)
                && let Some(large) = Large::of(window, capacity) =>
        {
            large.spread(window, materializer).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(node)),
    })?;
    if spread.transformed { prune_columns(spread.data) } else { Ok(spread.data) }
}

/// The call of the window beneath the filter, if it is a rank of which the filter keeps only the first few.
fn top_ranks(filter: &Filter) -> Option<Vec<Expr>> {
    let (beneath, outputs) = match filter.input.as_ref() {
        LogicalPlan::Projection(projection) => (&projection.input, Some(&projection.expr)),
        _ => (&filter.input, None),
    };
    let LogicalPlan::Window(window) = beneath.as_ref() else { return None };
    let [call] = &window.window_expr[..] else { return None };
    let is_rank = |value: &Expr| {
        let column = column_index(value, filter.input.schema());
        let column = outputs.map_or(column, |outputs| column_index(&outputs[column?], &window.schema));
        column == Some(window.input.schema().fields().len())
    };
    let is_limit = |condition: &Expr| {
        matches!(condition, Expr::BinaryExpr(test) if matches!(test.op, Operator::Eq | Operator::Lt | Operator::LtEq)
            && is_rank(&test.left)
            && test.right.as_literal().and_then(position).is_some_and(|rank| rank <= TOP_ROWS))
    };
    let is_ranking = matches!(call::function_of(call)?.fun.name(), "rank" | "row_number");
    (is_ranking && split_conjunction(&filter.predicate).into_iter().any(is_limit)).then(|| window.window_expr.clone())
}

/// A window that can be spread, and should be.
struct Large {
    keys: Vec<Column>,
    order: Vec<SortExpr>,
    calls: Vec<Call>,
    /// An estimate.
    rows: f64,
}

impl Large {
    fn of(window: &Window, capacity: Capacity) -> Option<Self> {
        let input = window.input.schema();
        let functions: Vec<_> = window.window_expr.iter().map(call::function_of).collect::<Option<_>>()?;
        let (keys, order) =
            functions.iter().map(|it| (&it.params.partition_by, &it.params.order_by)).all_equal_value().ok()?;
        let estimate = Estimate::of(&window.input);
        if estimate.rows < LARGE_ROWS || reads_work_table(&window.input) {
            return None;
        }
        let names = window.schema.columns().split_off(input.fields().len());
        let calls = names.into_iter().zip(functions).map(|(name, function)| Call::of(name, function, input));
        let calls: Vec<_> = calls.collect::<Option<_>>()?;
        let partitions: f64 = keys.iter().map(|key| estimate.values(key, input).distinct).product();
        let (pays, optimization) = match calls.iter().all(|call| call.needs == Needs::Partition) {
            true => (estimate.rows >= ROWS_PER_TOTAL * partitions, Optimization::LargeWindowTotal),
            false => {
                // Neighbours take a second shuffle and sort. The others pay once a partition is too much for one task.
                let is_cheap = calls.iter().all(|call| matches!(call.needs, Needs::Partition | Needs::Summary));
                let bytes = estimate.rows * estimate.row_bytes() * if is_cheap { LEAST_TASKS } else { 1. };
                (capacity.tasks(bytes) >= LEAST_TASKS * partitions, Optimization::LargeOrderedWindow)
            }
        };
        let has_plain_keys =
            keys.iter().chain(order.iter().map(|key| &key.expr)).all(|key| running::as_key(key, input).is_some());
        let keys = keys.iter().map(|key| key.try_as_col().cloned()).collect::<Option<_>>()?;
        (has_plain_keys && pays && optimization.fires()).then(|| Self {
            keys,
            order: order.clone(),
            calls,
            rows: estimate.rows,
        })
    }

    fn spread(mut self, window: &Window, materializer: &mut Materializer) -> Result<LogicalPlan> {
        let mut rows = window.input.as_ref().clone();
        let is_ordered = self.calls.iter().any(|call| call.needs != Needs::Partition);
        if is_ordered && self.order.is_empty() {
            // Any order will do for numbering them, and a random one divides evenly.
            let lot = materializer.ids.fresh("lot");
            rows = build::extend(rows, vec![(lot.clone(), random()?)])?;
            self.order.push(Expr::Column(lot).sort(true, false));
        }
        let rows = materializer.for_rereading(rows)?;
        let mut plan = rows.clone();
        if is_ordered {
            let number;
            (plan, number) = self.add_running(plan, materializer)?;
            plan = self.add_neighbours(plan, number, materializer)?;
        }
        plan = self.add_totals(plan, rows, materializer)?;
        build::project(plan, window.schema.columns(), Vec::new())
    }

    fn calls(&self, wanted: impl Fn(Needs) -> bool) -> impl Iterator<Item = &Call> {
        self.calls.iter().filter(move |call| wanted(call.needs))
    }
}

fn random() -> Result<Expr> {
    Ok(holdfast_functions::call("random", Vec::new(), &Context::default())?.expr)
}

/// Gives each row the other columns of the one summary that has its `keys`.
pub(super) fn attach(
    summaries: LogicalPlan,
    rows: LogicalPlan,
    keys: &[Column],
    with: &mut Materializer,
) -> Result<LogicalPlan> {
    let renamed = keys.iter().map(|key| (with.ids.fresh(&key.name), Expr::Column(key.clone()))).collect_vec();
    let on = renamed.iter().map(|(name, key)| (Expr::Column(name.clone()), key.clone())).collect();
    let others = summaries.schema().columns().into_iter().filter(|column| !keys.contains(column)).collect();
    let (left, right) = (Arc::new(build::project(summaries, others, renamed)?), Arc::new(rows));
    let nulls = if keys.is_empty() { NullEquality::NullEqualsNothing } else { NullEquality::NullEqualsNull };
    Join::try_new(left, right, on, None, JoinType::Inner, JoinConstraint::On, nulls, false).map(LogicalPlan::Join)
}
