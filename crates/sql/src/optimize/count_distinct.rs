//! `count(DISTINCT ...)` for many groups at once.
//!
//! The quickest way is one table of the pairs of a group and a value, which workers use where they can. Elsewhere DataFusion
//! keeps an object for each group, which costs over ten microseconds a row. The function here keeps only a group's bytes.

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
    let has_objects = !counted.is_integer() && !aggregate.group_expr.is_empty() && !counts_pairs(counted, aggregate);
    counted.is_nested() || (has_objects && !has_few_large_groups())
}

/// Whether workers are sure to take the table of pairs. `exec/aggregate/mod.rs` has their conditions.
fn counts_pairs(counted: &DataType, aggregate: &Aggregate) -> bool {
    let is_flat = |ty: &DataType| ty.is_primitive() || matches!(ty, DataType::Utf8View | DataType::Boolean);
    let is_for_datafusion = |expr: &Expr| {
        let Expr::AggregateFunction(call) = expr else { return Ok(false) };
        let is_flat_value = |value: &Expr| value.get_type(aggregate.input.schema()).is_ok_and(|ty| is_flat(&ty));
        let is_count = call.func.name() == "count" && matches!(&call.params.args[..], [value] if is_flat_value(value));
        Ok(!call.params.order_by.is_empty() || (call.params.distinct && !is_count))
    };
    !counted.is_floating()
        && aggregate.schema.fields().iter().all(|field| is_flat(field.data_type()))
        && aggregate.aggr_expr.iter().all(|call| matches!(call.exists(is_for_datafusion), Ok(false)))
}
