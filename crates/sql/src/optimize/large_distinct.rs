//! `DISTINCT` aggregates with many values in each group, beside other aggregates.
//!
//! All of a group's values would meet in one task. So each such value gets two groupings of its own, as it does in
//! `single_distinct` when it is alone, and their results are joined by their keys.
//!
//! Statistics tell only of the mean group. Where that is small and the largest may not be, this is the aggregate's skew plan.

use std::collections::{HashMap, HashSet};

use datafusion::common::{Column, Result, internal_err};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, when};
use holdfast_functions::Type;
use holdfast_functions::aggregate::function;
use holdfast_protocol::Optimization;
use itertools::Itertools;

use super::Estimate;
use super::cardinality::Values;
use super::large_windows::attach;
use super::stacked_distinct::count_stacked;
use crate::optimize::ExactExpr;
use crate::plan::{Materializer, build, reads_work_table};

/// One task gets through fewer distinct values in less time than more stages take.
const MANY_VALUES: f64 = 2e5;
/// Groups with fewer are spread well enough by their keys, and would be many to join.
const VALUES_PER_GROUP: f64 = 100.;
/// One group's values cannot spill. So where there may be so many, the estimate of their number is not trusted.
const TOO_MANY_VALUES: f64 = 1e6;
/// Among more, a grouping spills by its keys.
const FEW_GROUPS: f64 = 1000.;
/// Each costs two groupings and a join, which is too much to spend on a doubt for a wide pivot. More counts are stacked.
const MAX_DOUBTED_AGGREGATES: usize = 8;

/// Gives `None` if no group can have many values.
pub fn rewrite(aggregate: &Aggregate, with: &mut Materializer) -> Result<Option<LogicalPlan>> {
    if !aggregate.aggr_expr.iter().any(|call| distinct_call(call).is_some()) || reads_work_table(&aggregate.input) {
        return Ok(None);
    }
    let (rows, groups) =
        (Estimate::of(&aggregate.input), Estimate::of(&LogicalPlan::Aggregate(aggregate.clone())).rows);
    if let Some(large) = large_values(aggregate, &rows, groups) {
        Optimization::LargeDistinct.record(large.single.len());
        Optimization::StackedDistinct.record(large.stacked.len());
        return join_of_groupings(aggregate, &large, with).map(Some);
    }
    // A hot key is like a single group.
    let may_be_hot = rows.rows >= MANY_VALUES && Optimization::SkewedGrouping.is_enabled();
    let large = may_be_hot.then(|| large_values(aggregate, &rows, 1.)).flatten();
    let Some(large) = large.filter(|it| it.single.len() <= MAX_DOUBTED_AGGREGATES) else { return Ok(None) };
    let spread = |operator: LogicalPlan, with: &mut Materializer| match &operator {
        LogicalPlan::Aggregate(aggregate) => join_of_groupings(aggregate, &large, with),
        _ => internal_err!("an aggregate has turned into another operator"),
    };
    // One group's values cannot spill, so this is worth any price.
    with.with_skew_plan(LogicalPlan::Aggregate(aggregate.clone()), 0, spread).map(Some)
}

/// The name of the function without `DISTINCT`, and a value that is NULL where the `FILTER` fails.
fn distinct_call(expr: &Expr) -> Option<(&str, Expr)> {
    let AggregateFunction { func, params } = match expr {
        Expr::Alias(alias) => return distinct_call(&alias.expr),
        Expr::AggregateFunction(call) if call.params.distinct => call,
        _ => return None,
    };
    let name = match func.name() {
        "count_distinct" => "count",
        name @ ("count" | "sum" | "avg") => name,
        _ => return None,
    };
    match (&params.args[..], &params.filter) {
        ([value], None) => Some((name, value.clone())),
        ([value], Some(filter)) => Some((name, when(filter.as_ref().clone(), value.clone()).end().ok()?)),
        _ => None,
    }
}

/// The values that must not meet in one task.
#[derive(Default)]
struct LargeValues {
    /// Each gets groupings of its own.
    single: Vec<Expr>,
    /// Those of one type share theirs. They are only counted.
    stacked: Vec<(Type, Expr)>,
}

/// Those of `groups` equal groups of these `rows`. `None` if there are none.
fn large_values(aggregate: &Aggregate, rows: &Estimate, groups: f64) -> Option<LargeValues> {
    let values = aggregate.aggr_expr.iter().filter_map(distinct_call).map(|(_, value)| value);
    let values = values.unique_by(|value| ExactExpr::of(value.clone())).collect_vec();
    let input = aggregate.input.schema();
    let is_flat = |expr: &Expr| expr.get_type(input).is_ok_and(|it| !it.is_nested() && !it.is_null());
    let is_plain = |key: &Expr| {
        !matches!(key, Expr::GroupingSet(_)) && is_flat(key) && key.get_type(input).is_ok_and(|it| !it.is_floating())
    };
    if values.is_empty() || !aggregate.group_expr.iter().all(is_plain) {
        return None;
    }
    let counted = aggregate.aggr_expr.iter().filter_map(distinct_call).filter(|(name, _)| *name == "count");
    let counted: HashSet<_> = counted.map(|(_, value)| ExactExpr::of(value)).collect();
    let (are_few, mut large) = (values.len() <= MAX_DOUBTED_AGGREGATES, LargeValues::default());
    for value in values.into_iter().filter(is_flat) {
        let Values { distinct, most, .. } = rows.values(&value, input);
        let is_large = is_plain(&value)
            && distinct.min(rows.rows / groups) >= VALUES_PER_GROUP
            && (distinct * groups).min(rows.rows) >= MANY_VALUES;
        let is_doubted = groups <= FEW_GROUPS && most.min(rows.most_rows) >= TOO_MANY_VALUES;
        if (is_large || (is_doubted && are_few)) && Optimization::LargeDistinct.is_enabled() {
            large.single.push(value);
        } else if is_doubted
            && counted.contains(&ExactExpr::of(value.clone()))
            && let Ok(data_type) = value.get_type(input)
            && let Some(ty) = Type::from_arrow(&data_type).filter(|it| it.to_arrow() == data_type)
            && Optimization::StackedDistinct.is_enabled()
        {
            large.stacked.push((ty, value));
        }
    }
    Some(large).filter(|it| !it.single.is_empty() || !it.stacked.is_empty())
}

fn join_of_groupings(aggregate: &Aggregate, large: &LargeValues, with: &mut Materializer) -> Result<LogicalPlan> {
    let mut define = |name, expr: &Expr| (with.ids.fresh(name), expr.clone().unalias());
    let keys = aggregate.group_expr.iter().map(|key| define("key", key)).collect_vec();
    let values = large.single.iter().chain(large.stacked.iter().map(|(_, value)| value));
    let mut values = values.map(|value| (define("value", value).0, value.clone())).collect_vec();
    let rows = build::extend(aggregate.input.as_ref().clone(), [&keys[..], &values].concat())?;
    let keys = keys.into_iter().map(|(name, _)| name).collect_vec();

    let mut key_names = aggregate.schema.columns();
    let mut calls = aggregate.aggr_expr.iter().zip(key_names.split_off(keys.len())).collect_vec();
    let stacked = large.stacked.iter().map(|(ty, _)| ty).zip(values.split_off(large.single.len()));
    let stacked: HashMap<_, _> = stacked.map(|(ty, (column, value))| (ExactExpr::of(value), (ty, column))).collect();
    let mut stacks: Vec<(Type, Vec<_>)> = Vec::new();
    calls.retain(|(call, name)| {
        let counted = distinct_call(call).filter(|(function, _)| *function == "count");
        let Some((ty, column)) = counted.and_then(|(_, value)| stacked.get(&ExactExpr::of(value))) else { return true };
        match stacks.iter_mut().find(|(its, _)| its == *ty) {
            Some((_, counts)) => counts.push((name.clone(), column.clone())),
            None => stacks.push(((*ty).clone(), vec![(name.clone(), column.clone())])),
        }
        false
    });
    let rows = if stacks.len() == 1 && calls.is_empty() {
        rows
    } else if Estimate::of(&rows).rows < MANY_VALUES {
        // A few rows are cheaper to keep than to find again.
        with.materialize(rows)?
    } else {
        with.for_rereading(rows)?
    };
    let mut groupings: Vec<_> =
        stacks.into_iter().map(|stack| count_stacked(rows.clone(), &keys, stack, with.ids)).try_collect()?;
    for (column, value) in values {
        let value = ExactExpr::of(value);
        let own =
            calls.extract_if(.., |(call, _)| distinct_call(call).is_some_and(|(_, its)| ExactExpr::of(its) == value));
        let plain = |(call, name): (&Expr, Column)| {
            Some(build::named(function(distinct_call(call)?.0).call(vec![column.clone().into()]), name))
        };
        let once_each =
            build::aggregate(rows.clone(), [&keys[..], std::slice::from_ref(&column)].concat(), Vec::new())?;
        groupings.push(build::aggregate(once_each, keys.clone(), own.filter_map(plain).collect())?);
    }
    if !calls.is_empty() {
        let others = calls.into_iter().map(|(call, name)| build::named(call.clone().unalias(), name));
        groupings.push(build::aggregate(rows, keys.clone(), others.collect())?);
    }
    // All have the same groups.
    let first = groupings.remove(0);
    let joined = groupings.into_iter().try_fold(first, |all, next| attach(next, all, &keys, with))?;
    let renamed = build::extend(joined, key_names.into_iter().zip(keys.into_iter().map(Expr::Column)).collect())?;
    build::project(renamed, aggregate.schema.columns(), Vec::new())
}
