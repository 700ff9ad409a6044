//! Encoded operators without the names of their columns.
//!
//! The binder numbers every column, so two copies of one subplan never have the same names. To be recognized as one,
//! they are compared without them. A name that is overlooked here costs only that recognition.

use datafusion_proto::protobuf::physical_expr_node::ExprType;
use datafusion_proto::protobuf::physical_plan_node::PhysicalPlanType;
use datafusion_proto::protobuf::{JoinFilter, PhysicalExprNode, PhysicalPlanNode, Schema};

/// A column is known by its position. It gets the name of whatever input it is decoded over.
pub fn strip_expression(expr: &mut PhysicalExprNode) {
    match &mut expr.expr_type {
        Some(ExprType::Column(column)) => column.name.clear(),
        Some(ExprType::Cast(cast)) => cast.target_field.iter_mut().for_each(|field| field.name.clear()),
        _ => {}
    }
}

/// The operator can no longer be decoded.
pub fn strip_operator(operator: &mut PhysicalPlanNode) {
    match &mut operator.physical_plan_type {
        Some(PhysicalPlanType::Projection(projection)) => {
            projection.expr_name.clear();
            strip_schema(&mut projection.schema);
        }
        Some(PhysicalPlanType::Aggregate(aggregate)) => {
            aggregate.group_expr_name.clear();
            aggregate.aggr_expr_name.clear();
            strip_schema(&mut aggregate.input_schema);
            strip_schema(&mut aggregate.schema);
            for call in &mut aggregate.aggr_expr {
                if let Some(ExprType::AggregateExpr(call)) = &mut call.expr_type {
                    call.human_display.clear();
                }
            }
        }
        Some(PhysicalPlanType::Window(window)) => window.window_expr.iter_mut().for_each(|call| call.name.clear()),
        Some(PhysicalPlanType::HashJoin(join)) => strip_filter(&mut join.filter),
        Some(PhysicalPlanType::NestedLoopJoin(join)) => strip_filter(&mut join.filter),
        _ => {}
    }
}

fn strip_filter(filter: &mut Option<JoinFilter>) {
    filter.iter_mut().for_each(|filter| strip_schema(&mut filter.schema));
}

fn strip_schema(schema: &mut Option<Schema>) {
    schema.iter_mut().flat_map(|schema| &mut schema.columns).for_each(|field| field.name.clear());
}
