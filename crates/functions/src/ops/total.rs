//! Expressions that no row can make fail. Security rests on this, so whatever is not named here may fail.
//!
//! [`super::is_risky`] errs on the other side, and only orders conditions.

use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, Operator};

use crate::Type;
use crate::kernel::BoundKernel;

/// They take any flat values.
#[rustfmt::skip]
const TOTAL: &[&str] = &[
    "$equal", "$not_equal", "$less", "$less_or_equal", "$greater", "$greater_or_equal", "$between", "$in", "$key",
    "$low_key", "$nan_first", "$nan_last", "$coalesce", "$select", "$unpadded", "$try_cast", "lower", "upper", "length",
    "starts_with",
];

/// They fail only in the ways that `try` catches.
const CAUGHT: &[&str] =
    &["$add", "$subtract", "$multiply", "$divide", "$modulus", "$negate", "$cast", "$subscript", "split"];

/// It does not look into the plan of a subquery.
pub fn is_total(expr: &Expr) -> bool {
    has_only_total_steps(expr, false)
}

fn has_only_total_steps(expr: &Expr, is_tried: bool) -> bool {
    expr.exists(|step| Ok(!is_total_step(step, is_tried))).is_ok_and(|has_other| !has_other)
}

fn is_total_step(expr: &Expr, is_tried: bool) -> bool {
    use Operator::*;
    match expr {
        Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::Literal(..) | Expr::Alias(_) | Expr::Case(_) => true,
        Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::Not(_) | Expr::InList(_) => true,
        Expr::IsTrue(_) | Expr::IsNotTrue(_) | Expr::IsFalse(_) | Expr::IsNotFalse(_) => true,
        // The binder makes one only of a conversion that every value survives.
        Expr::Cast(_) => true,
        Expr::Like(like) => like.pattern.as_literal().is_some(),
        Expr::BinaryExpr(binary) => {
            matches!(binary.op, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom | And | Or)
        }
        Expr::ScalarSubquery(query) => query.subquery.max_rows().is_some_and(|rows| rows <= 1),
        Expr::AggregateFunction(call) => call.func.name() == "count",
        Expr::WindowFunction(call) => matches!(call.fun.name(), "row_number" | "rank" | "dense_rank"),
        Expr::ScalarFunction(call) => is_total_call(call, is_tried),
        _ => false,
    }
}

fn is_total_call(call: &ScalarFunction, is_tried: bool) -> bool {
    let Some(binding) = BoundKernel::of(&call.func).map(BoundKernel::binding) else { return false };
    match call.name() {
        // A time that nanoseconds cannot hold is a limit of ours, which `try` does not catch.
        "$cast" | "$try_cast" | "$add" | "$subtract" if binding.returns.contains(&has_nanoseconds) => false,
        "$field" | "$import" => true,
        "try" => binding.closures.iter().all(|it| it.body().is_ok_and(|body| has_only_total_steps(&body, true))),
        name => {
            TOTAL.contains(&name) && !binding.args.iter().any(Type::is_nested) || is_tried && CAUGHT.contains(&name)
        }
    }
}

pub(super) fn has_nanoseconds(ty: &Type) -> bool {
    matches!(ty, Type::Timestamp(precision) | Type::TimestampTz { precision, .. } if *precision > 6)
}
