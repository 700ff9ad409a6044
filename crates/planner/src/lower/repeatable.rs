//! The allow-list of computations whose rows do not depend on the order of their input.
//!
//! To leave something off costs a write to the store. To put something on wrongly may cost an answer.

use datafusion::arrow::datatypes::{FieldRef, Schema};
use datafusion::logical_expr::WindowFrameUnits;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, SlidingAggregateWindowExpr};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::{ExecutionPlan, WindowExpr};
use holdfast_functions::{is_repeatable_aggregate, is_repeatable_window};
use holdfast_plan::inspect::{is_plain, window_function};

pub fn is_exact_aggregation(aggregate: &AggregateExec) -> bool {
    let (input, output) = (aggregate.input_schema(), aggregate.schema());
    has_plain_equality(&output.fields()[..aggregate.group_expr().expr().len()])
        && aggregate.aggr_expr().iter().all(|function| is_exact_aggregate(function, &input))
}

pub fn is_exact_window(function: &dyn WindowExpr, input: &Schema) -> bool {
    if let Some(call) = window_function(function) {
        return is_repeatable_window(call.fun().name());
    }
    let any = function.as_any();
    let plain = any.downcast_ref::<PlainAggregateWindowExpr>().map(|plain| plain.get_aggregate_expr());
    let sliding = any.downcast_ref::<SlidingAggregateWindowExpr>().map(|sliding| sliding.get_aggregate_expr());
    let frame = function.get_window_frame();
    let never_parts_peers =
        frame.units != WindowFrameUnits::Rows || (frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded());
    never_parts_peers && plain.or(sliding).is_some_and(|aggregate| is_exact_aggregate(aggregate, input))
}

fn is_exact_aggregate(function: &AggregateFunctionExpr, input: &Schema) -> bool {
    let types: Result<Vec<_>, _> = function.expressions().iter().map(|arg| arg.data_type(input)).collect();
    types.is_ok_and(|types| is_repeatable_aggregate(function.fun().name(), &types))
}

/// Whether values that are equal cannot be told apart, as 0.0 and -0.0 can, so that it is no matter which is kept.
pub fn has_plain_equality(fields: &[FieldRef]) -> bool {
    fields.iter().all(|field| is_plain(field.data_type()))
}
