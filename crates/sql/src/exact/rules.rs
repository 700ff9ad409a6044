//! The rewrites that put exact arithmetic into a plan.

use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, cast, lit};
use datafusion::optimizer::AnalyzerRule;
use datafusion::sql::sqlparser::ast::BinaryOperator;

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

/// A quotient has no exact decimal form. DataFusion cuts it off four digits after the dividend's scale, so that
/// `1.0 / 300000` is zero; a double keeps fifteen significant digits at any magnitude.
#[derive(Debug)]
pub struct DivideDecimalsAsDoubles;

impl ExprPlanner for DivideDecimalsAsDoubles {
    fn plan_binary_op(&self, expr: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        if expr.op != BinaryOperator::Divide {
            return Ok(PlannerResult::Original(expr));
        }
        match (expr.left.get_type(schema), expr.right.get_type(schema)) {
            (Ok(left), Ok(right)) if (left.is_decimal() || right.is_decimal()) && left.is_numeric() => {
                let operands = [expr.left, expr.right].map(|operand| cast(operand, DataType::Float64));
                Ok(PlannerResult::Planned(Operation::Divide.function().call(operands.into())))
            }
            _ => Ok(PlannerResult::Original(expr)),
        }
    }
}
