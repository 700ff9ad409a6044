//! `(a, b) < (1, 2)` is NULL if a NULL comes before the first difference. DataFusion takes a NULL for the least value.

use datafusion::common::{Result, not_impl_err};
use datafusion::sql::sqlparser::ast::BinaryOperator::{Gt, GtEq, Lt, LtEq};
use datafusion::sql::sqlparser::ast::Expr;

use super::shorthand::fill;

/// Each pair nests the expression deeper.
const MOST_VALUES: usize = 16;

pub fn rewrite(expr: &mut Expr) -> Result<()> {
    let Expr::BinaryOp { left, op: op @ (Lt | LtEq | Gt | GtEq), right } = expr else { return Ok(()) };
    let (Expr::Tuple(left), Expr::Tuple(right)) = (&**left, &**right) else { return Ok(()) };
    if left.len() != right.len() || left.len() > MOST_VALUES || !left.iter().chain(right).all(is_simple) {
        return not_impl_err!("rows in {op} must have the same length, of at most {MOST_VALUES} columns or literals");
    }
    let mut pairs = left.iter().zip(right).rev();
    let Some((a, b)) = pairs.next() else { return Ok(()) };
    let step = format!("CASE WHEN $1 = $2 THEN $3 ELSE $1 {op} $2 END");
    *expr = pairs.fold(fill(&format!("$1 {op} $2"), &[a, b]), |rest, (a, b)| fill(&step, &[a, b, &rest]));
    Ok(())
}

/// Whether it can be named twice.
fn is_simple(value: &Expr) -> bool {
    match value {
        Expr::Cast { expr, .. } | Expr::UnaryOp { expr, .. } | Expr::Nested(expr) => is_simple(expr),
        _ => matches!(value, Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Value(_) | Expr::TypedString(_)),
    }
}
