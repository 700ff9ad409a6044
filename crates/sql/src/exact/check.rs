//! The rewrite that puts checked arithmetic into a plan.

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, lit};
use datafusion::optimizer::AnalyzerRule;
use holdfast_functions::legacy::rewrite::rewrite_expressions;

use super::Operation;
use super::round;

/// Replaces integer and decimal `+`, `-`, `*`, shifts and negation with functions that fail on overflow, and `round` of a
/// double with ours. It runs after type coercion, when operand types are known, and before constant folding,
/// which would wrap around too.
#[derive(Debug)]
pub struct CheckArithmetic;

impl AnalyzerRule for CheckArithmetic {
    fn name(&self) -> &str {
        "check_arithmetic"
    }

    fn analyze(&self, plan: LogicalPlan, _config: &ConfigOptions) -> Result<LogicalPlan> {
        rewrite_expressions(plan, check_expr)
    }
}

fn check_expr(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match Operation::of(op) {
            Some(operation) if Operation::checks(&left.get_type(schema)?, &right.get_type(schema)?) => {
                Ok(Transformed::yes(operation.function().call(vec![*left, *right])))
            }
            _ => Ok(Transformed::no(Expr::BinaryExpr(BinaryExpr { left, op, right }))),
        },
        Expr::Negative(value) if value.get_type(schema)?.is_integer() => {
            let zero = lit(ScalarValue::new_zero(&value.get_type(schema)?)?);
            Ok(Transformed::yes(Operation::Subtract.function().call(vec![zero, *value])))
        }
        Expr::ScalarFunction(call)
            if call.name() == "round"
                && call.args.iter().flat_map(|arg| arg.get_type(schema)).eq(round::ARGUMENT_TYPES) =>
        {
            Ok(Transformed::yes(round::function().call(call.args)))
        }
        other => Ok(Transformed::no(other)),
    }
}
