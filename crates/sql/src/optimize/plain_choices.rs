//! `CASE` among a few columns or constants, in aggregates and projections: the pivots and buckets of every dashboard.
//!
//! ```text
//! CASE WHEN x < 1 THEN 'a' WHEN x < 5 THEN 'b' ELSE 'c' END   =>   $select(x < 1, 'a', $select(x < 5, 'b', 'c'))
//! ```
//!
//! Every condition then sees every row. That would be wrong for `WHEN x = 0 THEN 0 WHEN 1 / x > 2`, so those after the first
//! must be plain comparisons.
//!
//! It comes last, since no other rule could look into the function that takes its place.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Aggregate, BinaryExpr, Case, Expr, ExprSchemable, LogicalPlan, Operator, Projection};
use holdfast_functions::Type;
use holdfast_functions::ops::{is_trivial, select};

/// Each branch costs a pass over all rows.
const MOST_BRANCHES: usize = 8;

pub fn rewrite(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |plan: LogicalPlan| {
        let (LogicalPlan::Aggregate(Aggregate { input, .. }) | LogicalPlan::Projection(Projection { input, .. })) =
            &plan
        else {
            return Ok(Transformed::no(plan));
        };
        let (input, names) = (input.schema().clone(), NamePreserver::new(&plan));
        plan.map_expressions(|expr| {
            let name = names.save(&expr);
            let replace = |part: Expr| Ok(as_select(&part, &input).map_or(Transformed::no(part), Transformed::yes));
            Ok(expr.transform_up(replace)?.update_data(|expr| name.restore(expr)))
        })
    };
    plan.transform_up_with_subqueries(rewrite).data()
}

fn as_select(expr: &Expr, input: &DFSchema) -> Option<Expr> {
    let Expr::Case(Case { expr: None, when_then_expr, else_expr: Some(otherwise) }) = expr else { return None };
    let data_type = otherwise.get_type(input).ok().filter(|it| it.is_primitive() || *it == DataType::Utf8View)?;
    let ty = Type::from_arrow(&data_type).filter(|ty| ty.to_arrow() == data_type)?;
    let values = || when_then_expr.iter().map(|(_, then)| then).chain([otherwise]);
    // With a NULL on one of two sides, DataFusion only masks the other.
    let is_mask = when_then_expr.len() == 1 && values().any(|it| it.as_literal().is_some_and(ScalarValue::is_null));
    let suits = !is_mask
        && when_then_expr.len() <= MOST_BRANCHES
        && values().all(|value| is_trivial(value) && value.get_type(input).is_ok_and(|own| own == data_type))
        && when_then_expr.iter().skip(1).all(|(condition, _)| is_plain(condition));
    let branches = when_then_expr.iter().cloned();
    suits.then(|| branches.rfold(*otherwise.clone(), |rest, (when, then)| select(*when, [*then, rest], ty.clone())))
}

/// Whether the condition only compares columns and constants, which is cheap and cannot fail.
fn is_plain(condition: &Expr) -> bool {
    use Operator::*;
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq | And | Or, right }) => {
            is_plain(left) && is_plain(right)
        }
        Expr::IsNull(value) | Expr::IsNotNull(value) | Expr::Not(value) => is_plain(value),
        other => matches!(other, Expr::Column(_) | Expr::Literal(..)),
    }
}
