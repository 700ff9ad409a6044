//! What may pass from a reader into a view that leaves out rows which the reader may not see.
//!
//! Such a view is optimized alone, and its reader knows it only as a table. Whatever gets in meets the hidden rows, and
//! would tell of them if it failed. So that is only what calls nothing: a stored column, compared with literals.

use datafusion::common::Column;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator};
use holdfast_functions::failure::is_infallible;

use super::SharedTable;
use crate::plan::subquery::MarkJoin;

/// `condition` is on the column at `position` of the `view`, which has been optimized.
pub fn may_cross(condition: &Expr, view: &LogicalPlan, position: usize) -> bool {
    only_compares(condition) && is_copied(view, position)
}

/// Whether the view may fail on a row that it then leaves out. Nothing may pass into such a view, since a condition that
/// kept it from that row would tell of the row's values.
pub fn fails_on_hidden_rows(view: &LogicalPlan) -> bool {
    use LogicalPlan::*;
    match view {
        Projection(_) | Aggregate(_) | Window(_) | Union(_) => view.inputs().into_iter().any(fails_on_hidden_rows),
        Sort(sort) if sort.fetch.is_none() => fails_on_hidden_rows(&sort.input),
        _ if SharedTable::of(view).is_some_and(|table| table.is_barrier) => false,
        _ => may_fail(view),
    }
}

pub fn may_fail(plan: &LogicalPlan) -> bool {
    let mut found = false;
    let walked = plan.apply_with_subqueries(|node| {
        found |= !is_total_operator(node) || !node.expressions().iter().all(is_infallible);
        Ok(TreeNodeRecursion::Continue)
    });
    found || walked.is_err()
}

/// Whether it fails on no rows, if its expressions do not.
fn is_total_operator(node: &LogicalPlan) -> bool {
    use LogicalPlan::*;
    match node {
        TableScan(_) => SharedTable::of(node).is_none_or(|table| !table.may_fail),
        Projection(_) | Filter(_) | Join(_) | Aggregate(_) | Window(_) | Sort(_) | Limit(_) | Union(_) => true,
        Values(_) | EmptyRelation(_) | Subquery(_) | SubqueryAlias(_) => true,
        _ => MarkJoin::of(node).is_some(),
    }
}

fn only_compares(condition: &Expr) -> bool {
    use Operator::*;
    let is_plain = |operand: &Expr| match operand {
        Expr::Literal(value, _) => !value.data_type().is_nested(),
        other => matches!(other, Expr::Column(_)),
    };
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: And | Or, right }) => only_compares(left) && only_compares(right),
        Expr::BinaryExpr(BinaryExpr { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }) => {
            is_plain(left) && is_plain(right) && [left, right].iter().any(|it| it.as_literal().is_some())
        }
        Expr::InList(test) => is_plain(&test.expr) && test.list.iter().all(|it| is_plain(it) && !it.any_column_refs()),
        Expr::IsNull(operand) | Expr::IsNotNull(operand) => is_plain(operand),
        Expr::Not(inner) => only_compares(inner),
        other => matches!(other, Expr::Column(_)),
    }
}

/// In the view's own plan. A cast there only widens, or gives a stored column its layout: any other is a call.
fn copied_column(expr: &Expr) -> Option<&Column> {
    match expr {
        Expr::Column(column) => Some(column),
        Expr::Alias(alias) => copied_column(&alias.expr),
        Expr::Cast(cast) => copied_column(&cast.expr),
        _ => None,
    }
}

/// Whether a condition on the column stays one on a column, however far it sinks. Otherwise it would take one of the
/// view's own expressions down with it, to rows for which the view does not compute that.
fn is_copied(plan: &LogicalPlan, position: usize) -> bool {
    let is_copy_of = |input: &LogicalPlan, expr: &Expr| {
        let position = copied_column(expr).and_then(|column| input.schema().maybe_index_of_column(column));
        expr.clone().unalias().as_literal().is_some() || position.is_some_and(|position| is_copied(input, position))
    };
    let column = Column::from(plan.schema().qualified_field(position));
    // What an operator makes itself, such as a rank, keeps a condition above it.
    let is_copied_within = |input: &&LogicalPlan| {
        input.schema().maybe_index_of_column(&column).is_none_or(|position| is_copied(input, position))
    };
    match plan {
        LogicalPlan::TableScan(_) => SharedTable::of(plan).is_none_or(|table| {
            table.is_barrier || table.schema.index_of(&column.name).is_ok_and(|at| is_copied(&table.plan, at))
        }),
        LogicalPlan::Projection(projection) => is_copy_of(&projection.input, &projection.expr[position]),
        LogicalPlan::Aggregate(it) => grouping_set_to_exprlist(&it.group_expr)
            .is_ok_and(|keys| keys.get(position).is_none_or(|key| is_copy_of(&it.input, key))),
        LogicalPlan::Union(union) => union.inputs.iter().all(|input| is_copied(input, position)),
        LogicalPlan::Join(join) => {
            // A condition on one key is one on the other too.
            let mut keys =
                join.on.iter().filter(|(left, right)| [left, right].map(copied_column).contains(&Some(&column)));
            match keys.clone().next() {
                Some(_) => keys.all(|(left, right)| is_copy_of(&join.left, left) && is_copy_of(&join.right, right)),
                None => plan.inputs().iter().all(is_copied_within),
            }
        }
        LogicalPlan::Filter(_) | LogicalPlan::Sort(_) | LogicalPlan::Window(_) | LogicalPlan::Unnest(_) => {
            plan.inputs().iter().all(is_copied_within)
        }
        _ => false,
    }
}
