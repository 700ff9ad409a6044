//! The allow-list of computations whose rows do not depend on the order of their input.
//!
//! To leave something off costs a write to the store. To put something on wrongly may cost an answer.

use datafusion::arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::logical_expr::WindowFrameUnits;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, SlidingAggregateWindowExpr};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::{ExecutionPlan, WindowExpr};
use holdfast_plan::inspect::{is_plain, window_function};

pub fn is_exact_aggregation(aggregate: &AggregateExec) -> bool {
    let (input, output) = (aggregate.input_schema(), aggregate.schema());
    has_plain_equality(&output.fields()[..aggregate.group_expr().expr().len()])
        && aggregate.aggr_expr().iter().all(|function| is_exact_aggregate(function, &input))
}

pub fn is_exact_window(function: &dyn WindowExpr, input: &Schema) -> bool {
    if let Some(call) = window_function(function) {
        // These give peers one value. `row_number`, `lag` and the rest tell peers apart by their order of arrival.
        return matches!(call.fun().name(), "rank" | "dense_rank" | "percent_rank" | "cume_dist");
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
    let arguments = function.expressions();
    let all = |test: fn(&DataType) -> bool| arguments.iter().all(|arg| arg.data_type(input).is_ok_and(|t| test(&t)));
    match function.fun().name() {
        "count" | "gathered_count" | "bool_and" | "bool_or" | "bit_and" | "bit_or" | "bit_xor" => true,
        "min" | "max" => all(is_plain),
        "sum" | "avg" => all(|data_type| data_type.is_integer() || data_type.is_decimal()),
        _ => false,
    }
}

/// Whether values that are equal cannot be told apart, as 0.0 and -0.0 can, so that it is no matter which is kept.
pub fn has_plain_equality(fields: &[FieldRef]) -> bool {
    fields.iter().all(|field| is_plain(field.data_type()))
}
