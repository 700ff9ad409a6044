//! Questions about expressions and types that the planner and the operators must answer alike.

use datafusion::arrow::datatypes::DataType;
use datafusion::physical_expr::window::{StandardWindowExpr, WindowExpr};
use datafusion::physical_plan::windows::WindowUDFExpr;

/// `None` for an aggregate.
pub fn window_function(function: &dyn WindowExpr) -> Option<&WindowUDFExpr> {
    function.as_any().downcast_ref::<StandardWindowExpr>()?.get_standard_func_expr().as_any().downcast_ref()
}

/// Whether equal values of the type cannot be told apart, as 0.0 and -0.0 can.
pub fn is_plain(data_type: &DataType) -> bool {
    match data_type {
        DataType::Dictionary(_, values) => is_plain(values),
        other => !other.is_floating() && !other.is_nested(),
    }
}
