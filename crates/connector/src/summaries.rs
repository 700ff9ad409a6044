//! The keys by which a scan may give summary rows in place of a file's own.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use holdfast_functions::ascending_argument;

/// The largest parts of these expressions that only rise, or only fall, with one column. Rows that are equal in all the
/// parts are equal in the expressions.
pub fn keys<'a>(alike: impl IntoIterator<Item = &'a Expr>) -> Vec<Expr> {
    let mut keys = Vec::new();
    let mut visit = |part: &Expr| {
        let is_key = is_ascending(part) || is_null_test(part) || is_one_sided_comparison(part);
        keys.extend((is_key && !keys.contains(part)).then(|| part.clone()));
        Ok(if is_key { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
    };
    for expr in alike {
        expr.apply(&mut visit).expect("the visitor never fails");
    }
    keys
}

fn is_ascending(expr: &Expr) -> bool {
    matches!(expr, Expr::Column(_)) || ascending_argument(expr).is_some_and(is_ascending)
}

/// A file is summarized only if each column of a key is NULL in all its rows or in none.
pub fn is_null_test(expr: &Expr) -> bool {
    matches!(expr, Expr::IsNull(tested) | Expr::IsNotNull(tested) if matches!(**tested, Expr::Column(_)))
}

fn is_one_sided_comparison(expr: &Expr) -> bool {
    use Operator::{Gt, GtEq, Lt, LtEq};
    matches!(expr, Expr::BinaryExpr(BinaryExpr { left, op: Lt | LtEq | Gt | GtEq, right })
        if is_ascending(left) && right.as_literal().is_some())
}
