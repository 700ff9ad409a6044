//! A whole number stands for a column of the result. DataFusion reads it so only at the top of `GROUP BY` and
//! `ORDER BY`, and takes it for a constant in `ROLLUP (1, 2)`, `DISTINCT ON (1)` and `ORDER BY (1)`.

use std::ops::ControlFlow;

use datafusion::common::{Result, not_impl_err, plan_datafusion_err};
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, GroupByExpr, OrderBy, OrderByKind, Select, SelectItem, Value, visit_expressions,
};

/// Each position becomes a copy of an expression, after the size of the query was checked.
const MAX_POSITIONS: usize = 256;

pub fn rewrite_select(select: &mut Select) -> Result<()> {
    if let Some(Distinct::On(keys)) = &mut select.distinct {
        for key in keys {
            if let Some(position) = position(key) {
                *key = reference(item_at(&select.projection, position)?)?;
            }
        }
    }
    let GroupByExpr::Expressions(keys, _) = &mut select.group_by else { return Ok(()) };
    let numbered = keys.iter_mut().flat_map(members).filter_map(|key| Some((position(key)?, key)));
    for (count, (position, key)) in numbered.enumerate() {
        if count == MAX_POSITIONS {
            return not_impl_err!("more than {MAX_POSITIONS} positions in grouping sets are not supported");
        }
        *key = copy(item_at(&select.projection, position)?)?;
    }
    Ok(())
}

pub fn rewrite_order(order: &mut OrderBy) {
    let OrderByKind::Expressions(keys) = &mut order.kind else { return };
    for key in keys {
        if let Some(position) = position(&key.expr) {
            key.expr = Expr::value(Value::Number(position.to_string(), false));
        }
    }
}

pub fn position(key: &Expr) -> Option<usize> {
    match key {
        Expr::Nested(inner) => position(inner),
        Expr::Value(literal) if let Value::Number(digits, _) = &literal.value => digits.parse().ok(),
        _ => None,
    }
}

fn members(key: &mut Expr) -> Vec<&mut Expr> {
    match key {
        Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => sets.iter_mut().flatten().collect(),
        _ => Vec::new(),
    }
}

fn item_at(items: &[SelectItem], position: usize) -> Result<&SelectItem> {
    let is_wildcard = |item: &SelectItem| matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
    if items.iter().take(position).any(is_wildcard) {
        return not_impl_err!("a position cannot be counted past * here; name the column");
    }
    let item = position.checked_sub(1).and_then(|index| items.get(index));
    item.ok_or_else(|| plan_datafusion_err!("the result has no column number {position}"))
}

/// In `DISTINCT ON`, an alias goes before a column of the same name.
fn reference(item: &SelectItem) -> Result<Expr> {
    match item {
        SelectItem::ExprWithAlias { alias, .. } => Ok(Expr::Identifier(alias.clone())),
        _ => copy(item),
    }
}

/// Copies of subqueries that make copies themselves would multiply.
fn copy(item: &SelectItem) -> Result<Expr> {
    let find_subquery = |expr: &Expr| match expr {
        Expr::Subquery(_) | Expr::InSubquery { .. } | Expr::Exists { .. } => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }
            if visit_expressions(expr, find_subquery).is_continue() =>
        {
            Ok(expr.clone())
        }
        _ => not_impl_err!("a position cannot stand for {item} here; compute it in a subquery"),
    }
}
