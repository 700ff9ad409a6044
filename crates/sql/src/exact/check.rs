//! The rewrite that puts checked arithmetic into a plan.

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, lit};
use datafusion::optimizer::AnalyzerRule;

use super::arithmetic::Operation;

/// Replaces integer and decimal `+`, `-`, `*` and negation with functions that fail on overflow. It runs after type
/// coercion, when operand types are known, and before constant folding, which would wrap around too.
#[derive(Debug)]
pub struct CheckArithmetic;

impl AnalyzerRule for CheckArithmetic {
    fn name(&self) -> &str {
        "check_arithmetic"
    }

    fn analyze(&self, plan: LogicalPlan, _config: &ConfigOptions) -> Result<LogicalPlan> {
        plan.transform_up_with_subqueries(check_operator).data()
    }
}

fn check_operator(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let schema = merge_schema(&plan.inputs());
    let names = NamePreserver::new(&plan);
    plan.map_expressions(|expr| {
        let is_arithmetic = |expr: &Expr| match expr {
            Expr::BinaryExpr(binary) => Ok(Operation::of(binary.op).is_some()),
            other => Ok(matches!(other, Expr::Negative(_))),
        };
        if !expr.exists(is_arithmetic)? {
            return Ok(Transformed::no(expr));
        }
        let name = names.save(&expr);
        Ok(expr.transform_up(|expr| check_expr(expr, &schema))?.update_data(|expr| name.restore(expr)))
    })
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
        other => Ok(Transformed::no(other)),
    }
}
