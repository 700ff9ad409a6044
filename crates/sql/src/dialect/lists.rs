//! `x = ANY (list)` is NULL if nothing matches and the list holds a NULL. DataFusion's is false, but its `ALL` is right.

use datafusion::sql::sqlparser::ast::BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr};

use super::shorthand::fill;

const OPPOSITES: [(BinaryOperator, &str); 6] =
    [(Eq, "<>"), (NotEq, "="), (Lt, ">="), (LtEq, ">"), (Gt, "<="), (GtEq, "<")];

pub fn rewrite(expr: &mut Expr) {
    let Expr::AnyOp { left, compare_op, right, .. } = expr else { return };
    let Some((_, opposite)) = OPPOSITES.into_iter().find(|(operator, _)| operator == compare_op) else { return };
    *expr = match &**right {
        Expr::Subquery(_) => return,
        Expr::Array(list) if *compare_op == Eq && !list.elem.is_empty() => {
            Expr::InList { expr: left.clone(), list: list.elem.clone(), negated: false }
        }
        _ => fill(&format!("NOT ($1 {opposite} ALL ($2))"), &[left, right]),
    };
}
