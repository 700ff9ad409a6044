//! `count(DISTINCT ...)` for many groups at once.
//!
//! Unless the values are integers, DataFusion keeps an object for each group, which costs over ten microseconds a row.
//! Ours keeps only a group's bytes.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan};
use holdfast_functions::aggregate::function;
use holdfast_protocol::Optimization;

use super::cardinality::Estimate;

/// For groups that are neither many nor small, DataFusion's objects are as fast or faster, and take less memory.
const MANY_GROUPS: f64 = 2000.;
const SMALL_GROUP_ROWS: f64 = 1000.;

pub fn rewrite(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |plan| match plan {
        LogicalPlan::Aggregate(aggregate) => with_our_counts(aggregate),
        other => Ok(Transformed::no(other)),
    };
    plan.transform_up_with_subqueries(rewrite).data()
}

fn with_our_counts(aggregate: Aggregate) -> Result<Transformed<LogicalPlan>> {
    let replace = |mut expr: Expr| {
        if let Expr::AggregateFunction(call) = &mut expr
            && let ("count", true, [value]) = (call.func.name(), call.params.distinct, &call.params.args[..])
            && is_slow(&value.get_type(aggregate.input.schema())?, &aggregate)
            && Optimization::CompactCountDistinct.fires()
        {
            call.func = function("count_distinct");
            return Ok(Transformed::yes(expr));
        }
        Ok(Transformed::no(expr))
    };
    let mut calls = aggregate.aggr_expr.clone();
    for call in &mut calls {
        let replaced = call.clone().transform_down(replace)?;
        if replaced.transformed {
            let name = call.schema_name().to_string();
            *call = replaced.data.unalias().alias(name);
        }
    }
    if calls == aggregate.aggr_expr {
        return Ok(Transformed::no(LogicalPlan::Aggregate(aggregate)));
    }
    Ok(Transformed::yes(LogicalPlan::Aggregate(Aggregate::try_new(aggregate.input, aggregate.group_expr, calls)?)))
}

fn is_slow(counted: &DataType, aggregate: &Aggregate) -> bool {
    let has_few_large_groups = || {
        let groups = Estimate::of(&LogicalPlan::Aggregate(aggregate.clone())).rows;
        groups < MANY_GROUPS && Estimate::of(&aggregate.input).rows > groups * SMALL_GROUP_ROWS
    };
    // DataFusion keeps each row or array as an object of its own, which may hold on to its whole batch.
    counted.is_nested() || (!counted.is_integer() && !aggregate.group_expr.is_empty() && !has_few_large_groups())
}
