//! `count(DISTINCT x)` as two groupings: one by the keys and `x`, and one by the keys.
//!
//! The first spreads the values of one group over many tasks, where a `DISTINCT` aggregate would hold them all in one.
//! DataFusion has such a rule, but it passes over aggregates that have a name, as all of ours do.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan};
use holdfast_functions::ops;
use itertools::Itertools;

use super::eager_aggregation::Partials;
use crate::optimize::ExactExpr;
use crate::plan::build;

const VALUE: &str = "__distinct_0";

pub fn rewrite(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |plan| match &plan {
        LogicalPlan::Aggregate(aggregate) if let Some(twice) = grouped_twice(aggregate)? => Ok(Transformed::yes(twice)),
        _ => Ok(Transformed::no(plan)),
    };
    plan.transform_up_with_subqueries(rewrite).data()
}

fn call_of(expr: &Expr) -> Option<&AggregateFunction> {
    match expr {
        Expr::Alias(alias) => call_of(&alias.expr),
        Expr::AggregateFunction(call) if call.params.filter.is_none() && call.params.order_by.is_empty() => Some(call),
        _ => None,
    }
}

fn grouped_twice(aggregate: &Aggregate) -> Result<Option<LogicalPlan>> {
    let (input, keys) = (aggregate.input.schema(), &aggregate.group_expr);
    let Some(calls) = aggregate.aggr_expr.iter().map(call_of).collect::<Option<Vec<_>>>() else { return Ok(None) };
    let (distinct, others): (Vec<_>, Vec<_>) = calls.iter().copied().partition(|call| call.params.distinct);
    let exactly = |args: &&[Expr]| args.iter().cloned().map(ExactExpr::of).collect_vec();
    let Ok([value]) = distinct.iter().map(|call| &call.params.args[..]).unique_by(exactly).exactly_one() else {
        return Ok(None);
    };
    // A grouping compares bits, but zeros are distinct by their value alone, and zoned times by their instants.
    let data_type = value.get_type(input)?;
    let is_given_keys = |call: &&AggregateFunction| matches!(call.func.name(), "count" | "sum" | "avg");
    let is_key = matches!(value, Expr::ScalarFunction(call) if ops::is_key(call));
    if (data_type.is_nested() || data_type.is_floating()) && !is_key && !distinct.iter().all(is_given_keys) {
        return Ok(None);
    }
    // Distinct integers are counted so fast that a second grouping does not pay for carrying a plain count along.
    let is_slow = !value.get_type(input)?.is_integer();
    let is_carried = |call: &&AggregateFunction| match call.func.name() {
        "sum" | "min" | "max" => true,
        name => name == "count" && is_slow,
    };
    if !others.iter().all(is_carried) || keys.iter().any(|key| matches!(key, Expr::GroupingSet(_))) {
        return Ok(None);
    }
    let others = others.into_iter().cloned().map(Expr::AggregateFunction).collect_vec();
    let Some(partials) = Partials::of(&others, input) else { return Ok(None) };

    let mut names = aggregate.schema.columns();
    let results = names.split_off(keys.len());
    let finer_keys = keys.iter().cloned().chain([value.clone().alias(VALUE)]).collect();
    let finer = partials.begin(Arc::clone(&aggregate.input), finer_keys)?;
    let (mut functions, mut outputs, mut finals) = (partials.merges(), Vec::new(), partials.finals.into_iter());
    for (call, name) in calls.into_iter().zip(results) {
        if call.params.distinct {
            let mut call = call.clone();
            (call.params.distinct, call.params.args) = (false, vec![Column::from_name(VALUE).into()]);
            functions.push(build::named(Expr::AggregateFunction(call), name.clone()));
            outputs.push((name.clone(), name.into()));
        } else {
            outputs.extend(finals.next().map(|value| (name, value)));
        }
    }
    build::project(build::aggregate(finer, names.clone(), functions)?, names, outputs).map(Some)
}

#[cfg(test)]
#[tokio::test]
async fn datafusion_still_passes_over_a_distinct_aggregate_that_has_a_name() {
    use datafusion::functions_aggregate::count::count_distinct;
    use datafusion::optimizer::single_distinct_to_groupby::SingleDistinctToGroupBy;
    use datafusion::optimizer::{OptimizerContext, OptimizerRule};
    let rows = super::patches::unpatched("SELECT 'a' AS x").await.into_unoptimized_plan();
    let is_rewritten = |call: Expr| {
        let plan = build::aggregate(rows.clone(), Vec::new(), vec![call]).unwrap();
        SingleDistinctToGroupBy::new().rewrite(plan, &OptimizerContext::new()).unwrap().transformed
    };
    let call = count_distinct(Column::from_name("x").into());
    assert!(is_rewritten(call.clone()) && !is_rewritten(call.alias("n")));
}
