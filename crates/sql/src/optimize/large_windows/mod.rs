//! Windows whose partitions are too large for one task, as that of a window without `PARTITION BY` is.
//!
//! Each becomes operators that can be spread: an aggregate and a join for a total over the partition (`totals`), a window
//! over small ranges of the order with what precedes each range added in (`running`), and a window over overlapping
//! blocks of rows for a function that looks at a row's neighbours (`neighbours`). Since those are ordinary operators,
//! stages, retries and lineage need know nothing of this.
//!
//! Statistics tell only of the mean partition. Where that is small and the largest may not be, this is the window's skew plan.

mod call;
mod neighbours;
mod running;
mod totals;

use std::sync::Arc;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, NullEquality, Result, internal_err};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, Filter, Join, JoinConstraint, JoinType, LogicalPlan, Operator, SortExpr, Window};
use holdfast_functions::Context;
use holdfast_protocol::Optimization;
use itertools::Itertools;

use super::Capacity;
use super::cardinality::{Estimate, column_index, position};
use super::eager_aggregation::Partials;
use crate::plan::{Materializer, build, reads_work_table};
pub(super) use call::window;
use call::{Call, Needs};

/// One task gets through fewer rows in less time than more stages take.
const LARGE_ROWS: f64 = 1e6;
/// An ordered window takes several times the CPU when it is spread, so each partition must keep this many tasks busy.
const LEAST_TASKS: f64 = 8.;
/// A total needs no sort at all, so it pays as soon as the totals are few beside the rows.
const ROWS_PER_TOTAL: f64 = 1e3;
/// Up to this rank, the planner drops the other rows before they reach the window.
const TOP_ROWS: f64 = 1e4;

/// Gives `None` if the window is best left as it is, whatever its keys are.
pub fn rewrite(window: &Window, with: &mut Materializer, capacity: Capacity) -> Result<Option<LogicalPlan>> {
    let Some(large) = Large::of(window) else { return Ok(None) };
    if large.pays(capacity) {
        return large.spread(window, with).map(Some);
    }
    let Some(cost) = large.cost_at_any_skew(window).filter(|_| Optimization::SkewedGrouping.is_enabled()) else {
        return Ok(None);
    };
    let spread = |operator: LogicalPlan, with: &mut Materializer| match &operator {
        LogicalPlan::Window(window) => large.spread(window, with),
        _ => internal_err!("a window has turned into another operator"),
    };
    with.with_skew_plan(LogicalPlan::Window(window.clone()), cost, spread).map(Some)
}

/// The calls of the windows of which only the first few ranks are wanted.
pub fn top_ranks_in(plan: &LogicalPlan) -> Result<Vec<Vec<Expr>>> {
    let mut kept = Vec::new();
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::Filter(filter) = node {
            kept.extend(top_ranks(filter));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(kept)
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

/// A window of many rows that can be spread.
struct Large {
    keys: Vec<Column>,
    order: Vec<SortExpr>,
    calls: Vec<Call>,
    // Estimates.
    rows: f64,
    bytes: f64,
    partitions: f64,
}

impl Large {
    fn of(window: &Window) -> Option<Self> {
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
        let partitions = keys.iter().map(|key| estimate.values(key, input).distinct).product();
        let has_plain_keys =
            keys.iter().chain(order.iter().map(|key| &key.expr)).all(|key| running::as_key(key, input).is_some());
        let keys = keys.iter().map(|key| key.try_as_col().cloned()).collect::<Option<_>>()?;
        let (rows, bytes) = (estimate.rows, estimate.rows * estimate.row_bytes());
        has_plain_keys.then(|| Self { keys, order: order.clone(), calls, rows, bytes, partitions })
    }

    /// Whether even the mean partition is worth spreading. If so, that is counted.
    fn pays(&self, capacity: Capacity) -> bool {
        if !self.is_ordered() {
            return self.rows >= ROWS_PER_TOTAL * self.partitions && Optimization::LargeWindowTotal.fires();
        }
        // Neighbours take a second shuffle and sort. The others pay once a partition is too much for one task.
        let bytes = self.bytes * if self.has_neighbours() { 1. } else { LEAST_TASKS };
        capacity.tasks(bytes) >= LEAST_TASKS * self.partitions && Optimization::LargeOrderedWindow.fires()
    }

    /// How many times the window's work it takes when it is spread, with a margin for its stages (journal/skew.md). `None` if
    /// a hot key would be no better off, as in a total that keeps all its values.
    fn cost_at_any_skew(&self, window: &Window) -> Option<u8> {
        let totals = self.calls(|needs| needs == Needs::Partition).filter_map(Call::as_aggregate).collect_vec();
        let shrinks = totals.is_empty() || Partials::of(&totals, window.input.schema()).is_some();
        (shrinks && !self.keys.is_empty()).then_some(match (self.is_ordered(), self.has_neighbours()) {
            (false, _) => 1,
            (true, false) => 5,
            (true, true) => 8,
        })
    }

    fn is_ordered(&self) -> bool {
        self.calls.iter().any(|call| call.needs != Needs::Partition)
    }

    fn spread(mut self, window: &Window, materializer: &mut Materializer) -> Result<LogicalPlan> {
        let mut rows = window.input.as_ref().clone();
        let is_ordered = self.is_ordered();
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
