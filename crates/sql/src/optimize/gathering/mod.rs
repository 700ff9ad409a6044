//! `array_agg`, `string_agg` and `count` that sort, or drop repeats, for many groups at once.
//!
//! DataFusion keeps an object for each such group, which costs over ten microseconds a row. Its plain `array_agg` is
//! columnar. So the values are gathered by that, with their sort keys beside them, and each list is finished afterwards.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::functions::core::expr_fn::r#struct;
use datafusion::functions_aggregate::array_agg::array_agg_udaf;
use datafusion::logical_expr::expr::{AggregateFunction, AggregateFunctionParams};
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, Projection, cast, lit};
use functions::{joined, sorted};
use holdfast_functions::legacy::gathered_count::gathered_count;
use holdfast_functions::legacy::lists as functions;

use super::estimate::Estimate;

/// No memory pool sees the joining, so it must not add much to what was gathered.
const MAX_SEPARATOR_BYTES: usize = 16;
/// For groups that are neither many nor small, DataFusion's objects are as fast or faster, and take less memory.
const MANY_GROUPS: f64 = 2000.;
const SMALL_GROUP_ROWS: f64 = 1000.;

/// Only the optimizer may call such a function. It has no bound on what it makes, and takes only what it expects.
pub fn is_private(function: &str) -> bool {
    function.starts_with("gathered_")
}

pub fn rewrite(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |plan| match plan {
        LogicalPlan::Aggregate(aggregate) if !aggregate.group_expr.is_empty() => in_two_steps(aggregate),
        other => Ok(Transformed::no(other)),
    };
    plan.transform_up_with_subqueries(rewrite).data()
}

fn in_two_steps(aggregate: Aggregate) -> Result<Transformed<LogicalPlan>> {
    let mut outputs: Vec<Expr> = aggregate.schema.columns().into_iter().map(Expr::from).collect();
    let (first_call, mut calls) = (outputs.len() - aggregate.aggr_expr.len(), aggregate.aggr_expr.clone());
    for (index, call) in (first_call..).zip(&mut calls) {
        let Expr::AggregateFunction(original) = call.clone().unalias() else { continue };
        // Two calls that differ may gather the very same.
        let name = format!("__gathered_{index}");
        let gathered = Column::from_name(&name).into();
        if let Some((gather, finish)) = steps(original, gathered, aggregate.input.schema()) {
            let (table, field) = aggregate.schema.qualified_field(index);
            (*call, outputs[index]) = (gather.alias(name), finish.alias_qualified(table.cloned(), field.name()));
        }
    }
    if calls == aggregate.aggr_expr || has_few_large_groups(&aggregate) {
        return Ok(Transformed::no(LogicalPlan::Aggregate(aggregate)));
    }
    let gathering = LogicalPlan::Aggregate(Aggregate::try_new(aggregate.input, aggregate.group_expr, calls)?);
    Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(outputs, gathering.into())?)))
}

fn has_few_large_groups(aggregate: &Aggregate) -> bool {
    let groups = Estimate::of(&LogicalPlan::Aggregate(aggregate.clone())).rows;
    groups < MANY_GROUPS && Estimate::of(&aggregate.input).rows > groups * SMALL_GROUP_ROWS
}

/// What to call instead, and how to make the call's result from that, which is `gathered`.
fn steps(call: AggregateFunction, gathered: Expr, input: &DFSchema) -> Option<(Expr, Expr)> {
    let AggregateFunctionParams { args, distinct, filter, order_by, null_treatment: None } = call.params else {
        return None;
    };
    let (value, separator) = match (call.func.name(), &args[..]) {
        ("count", [value]) if distinct && value.get_type(input).is_ok_and(|it| is_counted_slowly(&it)) => {
            let count = AggregateFunction::new_udf(gathered_count(), args, distinct, filter, Vec::new(), None);
            return Some((Expr::AggregateFunction(count), gathered));
        }
        ("array_agg", [value]) if !distinct => (value.clone(), None),
        ("string_agg", [value, separator]) if is_short_text(separator) => {
            // Views of one string would hide from the memory pool how long the text will be.
            (cast(value.clone(), DataType::LargeUtf8), Some(separator.clone()))
        }
        _ => return None,
    };
    let columns: Vec<Expr> = [value].into_iter().chain(order_by.iter().map(|key| key.expr.clone())).collect();
    if !columns.iter().all(|column| column.get_type(input).is_ok_and(|it| is_flat(&it))) {
        return None;
    }
    let (argument, order_by, list) = match &order_by[..] {
        _ if distinct => (args[0].clone(), order_by, gathered),
        [] => return None,
        keys => {
            let directions = keys.iter().flat_map(|key| [lit(!key.asc), lit(key.nulls_first)]);
            (r#struct(columns), Vec::new(), sorted().call([gathered].into_iter().chain(directions).collect()))
        }
    };
    let gather = AggregateFunction::new_udf(array_agg_udaf(), vec![argument], distinct, filter, order_by, None);
    let finish = separator.into_iter().fold(list, |list, separator| joined().call(vec![list, separator]));
    Some((Expr::AggregateFunction(gather), finish))
}

fn is_short_text(expr: &Expr) -> bool {
    expr.as_literal().and_then(|value| value.try_as_str()?).is_some_and(|text| text.len() <= MAX_SEPARATOR_BYTES)
}

fn is_counted_slowly(data_type: &DataType) -> bool {
    data_type.is_string() || data_type.is_decimal() || matches!(data_type, DataType::Date32 | DataType::Timestamp(..))
}

fn is_flat(data_type: &DataType) -> bool {
    data_type.is_primitive() || data_type.is_string() || *data_type == DataType::Boolean
}
