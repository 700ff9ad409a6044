//! Expressions that no row can make fail. Only those may be computed for rows that the query would have dropped first.

use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};
use holdfast_functions::ops::cannot_fail;

pub fn is_infallible(expr: &Expr, schema: &DFSchema) -> bool {
    expr.exists(|part| Ok(!is_infallible_step(part, schema)?)).is_ok_and(|has_risk| !has_risk)
}

fn is_infallible_step(expr: &Expr, schema: &DFSchema) -> Result<bool> {
    use Operator::*;
    Ok(match expr {
        Expr::Column(_) | Expr::Literal(..) | Expr::Alias(_) | Expr::Case(_) | Expr::InList(_) => true,
        Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::Not(_) => true,
        Expr::Like(like) => like.pattern.as_literal().is_some(),
        Expr::BinaryExpr(binary) => {
            matches!(binary.op, Eq | NotEq | Lt | LtEq | Gt | GtEq | And | Or) || expr.get_type(schema)?.is_floating()
        }
        // The binder makes one only of a conversion that every value survives.
        Expr::Cast(_) | Expr::Negative(_) => true,
        Expr::ScalarFunction(call) => cannot_fail(call),
        _ => false,
    })
}
