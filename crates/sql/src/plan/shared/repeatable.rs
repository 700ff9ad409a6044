//! The allow-list of logical operators that give the same rows however their input arrives.
//!
//! To leave something off costs a materialization. To put something on wrongly may cost an answer.

use arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, WindowFrameUnits, WindowFunctionDefinition};
use holdfast_functions::{is_repeatable_aggregate, is_repeatable_window};

use crate::plan::subquery::MarkJoin;

/// Of the operator alone, whatever is beneath it.
pub fn is_repeatable(node: &LogicalPlan) -> bool {
    let by_kind = match node {
        LogicalPlan::Aggregate(aggregate) => {
            aggregate.aggr_expr.iter().all(|call| is_repeatable_call(call, aggregate.input.schema()))
        }
        LogicalPlan::Window(window) => {
            window.window_expr.iter().all(|call| is_repeatable_call(call, window.input.schema()))
        }
        LogicalPlan::Sort(sort) => sort.fetch.is_none(),
        LogicalPlan::TableScan(scan) => scan.fetch.is_none(),
        LogicalPlan::Extension(_) => MarkJoin::of(node).is_some(),
        LogicalPlan::Projection(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::Join(_)
        | LogicalPlan::Union(_)
        | LogicalPlan::EmptyRelation(_)
        | LogicalPlan::Values(_)
        | LogicalPlan::Subquery(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Unnest(_)
        | LogicalPlan::RecursiveQuery(_) => true,
        _ => false,
    };
    by_kind && !node.expressions().iter().any(Expr::is_volatile)
}

fn is_repeatable_call(call: &Expr, input: &DFSchema) -> bool {
    let with_types = |args: &[Expr], test: &dyn Fn(&[DataType]) -> bool| {
        args.iter().map(|arg| arg.get_type(input)).collect::<Result<Vec<_>, _>>().is_ok_and(|types| test(&types))
    };
    match call {
        Expr::Alias(alias) => is_repeatable_call(&alias.expr, input),
        Expr::AggregateFunction(call) => {
            with_types(&call.params.args, &|types| is_repeatable_aggregate(call.func.name(), types))
        }
        Expr::WindowFunction(call) => match &call.fun {
            WindowFunctionDefinition::WindowUDF(function) => is_repeatable_window(function.name()),
            WindowFunctionDefinition::AggregateUDF(function) => {
                let frame = &call.params.window_frame;
                let never_parts_peers = frame.units != WindowFrameUnits::Rows
                    || (frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded());
                never_parts_peers
                    && with_types(&call.params.args, &|types| is_repeatable_aggregate(function.name(), types))
            }
        },
        _ => false,
    }
}
