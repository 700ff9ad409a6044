//! Whether an expression can fail for some row.
//!
//! Each kernel declares that once, by [`Kernel::fails`](crate::Kernel::fails) and one of the [`rules`]. One that
//! declares nothing may fail. An expression is as fallible as its worst part.
//!
//! The barriers of views rest on [`Fallibility::Never`], since a failure on a hidden row would tell of that row. So the
//! test of this module runs every kernel that claims it on edge values.

pub mod rules;
#[cfg(test)]
mod tests;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, Operator, ScalarUDF};
use datafusion::physical_expr::expressions as physical;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::scalar::ScalarValue;
use itertools::Itertools;
use rules::{CallSite, Failures};

use crate::kernel::BoundKernel;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fallibility {
    /// No row makes it fail, so it may be computed for any rows, in any order. A query can still run out of memory or
    /// time in it, or pass the limit on the size of a batch.
    Never,
    /// It may fail, but not for a value that a query would put it behind a condition for: only at the end of the
    /// calendar, for a huge result, for every row because of a bad constant, or for many rows together.
    Rare,
    /// It refuses some values, as a cast of text or a division does.
    Possible,
}

/// It does not look into the plan of a subquery.
pub fn fallibility(expr: &Expr) -> Fallibility {
    of_logical(expr).0.bare
}

/// Whether it may be computed for rows that the query would have dropped first, or that its user may not see.
pub fn is_infallible(expr: &Expr) -> bool {
    fallibility(expr) == Fallibility::Never
}

/// Whether it must be kept from the rows that a condition or a join drops.
pub fn is_risky(expr: &Expr) -> bool {
    fallibility(expr) == Fallibility::Possible
}

/// As [`fallibility`], for workers. An expression of another crate, such as a runtime filter, counts as `Possible`.
#[recursive::recursive]
pub fn physical_fallibility(expr: &dyn PhysicalExpr) -> Fallibility {
    let children = expr.children().into_iter().map(|child| physical_fallibility(child.as_ref()));
    children.fold(of_physical_node(expr).bare, Ord::max)
}

/// How the expression can fail, and whether it reads a column.
#[recursive::recursive]
fn of_logical(expr: &Expr) -> (Failures, bool) {
    let (mut failures, mut varies) =
        (Failures::NEVER, matches!(expr, Expr::Column(_) | Expr::OuterReferenceColumn(..)));
    let walk = expr.apply_children(|child| {
        let (of_child, child_varies) = of_logical(child);
        (failures, varies) = (failures.or(of_child), varies || child_varies);
        Ok(TreeNodeRecursion::Continue)
    });
    (walk.map_or(Failures::UNCAUGHT, |_| failures.or(of_logical_node(expr, varies))), varies)
}

fn of_logical_node(expr: &Expr, varies: bool) -> Failures {
    Failures::never_if(match expr {
        Expr::ScalarFunction(call) => {
            return of_call(&call.func, &call.args.iter().map(Expr::as_literal).collect_vec(), varies);
        }
        Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::Literal(..) | Expr::Alias(_) | Expr::Case(_) => true,
        Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::Not(_) | Expr::InList(_) => true,
        Expr::IsTrue(_) | Expr::IsNotTrue(_) | Expr::IsFalse(_) | Expr::IsNotFalse(_) => true,
        // The binder makes these only of a conversion that every value survives, and of a float.
        Expr::Cast(_) | Expr::Negative(_) => true,
        Expr::Like(like) => like.pattern.as_literal().is_some(),
        Expr::BinaryExpr(binary) => takes_any_values(binary.op),
        Expr::ScalarSubquery(query) => query.subquery.max_rows().is_some_and(|rows| rows <= 1),
        Expr::AggregateFunction(call) => call.func.name() == "count",
        Expr::WindowFunction(call) => matches!(call.fun.name(), "row_number" | "rank" | "dense_rank"),
        // Whatever refuses the value of a single row is a kernel.
        _ => false,
    })
}

fn of_physical_node(expr: &dyn PhysicalExpr) -> Failures {
    fn literal(expr: &dyn PhysicalExpr) -> Option<&ScalarValue> {
        expr.downcast_ref::<physical::Literal>().map(physical::Literal::value)
    }
    if let Some(call) = expr.downcast_ref::<ScalarFunctionExpr>() {
        return of_call(call.fun(), &call.args().iter().map(|arg| literal(arg.as_ref())).collect_vec(), true);
    }
    let is_known = expr.is::<physical::Column>()
        || expr.is::<physical::Literal>()
        || expr.is::<physical::CaseExpr>()
        || expr.is::<physical::IsNullExpr>()
        || expr.is::<physical::IsNotNullExpr>()
        || expr.is::<physical::NotExpr>()
        || expr.is::<physical::InListExpr>()
        || expr.is::<physical::CastExpr>()
        || expr.is::<physical::NegativeExpr>()
        || expr.downcast_ref::<physical::LikeExpr>().is_some_and(|like| literal(like.pattern().as_ref()).is_some())
        || expr.downcast_ref::<physical::BinaryExpr>().is_some_and(|binary| takes_any_values(*binary.op()));
    if is_known { Failures::NEVER } else { Failures::UNKNOWN }
}

fn takes_any_values(operator: Operator) -> bool {
    use Operator::*;
    // Plans have DataFusion's arithmetic only for floats, and for the numbers of rows that rules compute with.
    matches!(operator, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom | And | Or)
        || matches!(operator, Plus | Minus | Multiply | Divide | Modulo)
}

fn of_call(function: &ScalarUDF, literals: &[Option<&ScalarValue>], varies: bool) -> Failures {
    let Some(bound) = BoundKernel::of(function) else {
        // That is the one function of DataFusion's that SQL can call. The others are the planner's own.
        return Failures::never_if(function.name() == "starts_with");
    };
    CallSite { binding: bound.binding(), literals, varies }.judge(bound.kernel().fails)
}
