//! DataFusion names an aggregate, a window or a key of `GROUP BY` by its text, without parentheses, casts and
//! subqueries. Two that differ only in those are refused, or `ORDER BY` takes one for the other.
//!
//! So all but the first of them get a mark that shows in the name, and that the optimizer removes again.

use std::collections::HashMap;

use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, GroupByExpr, OrderBy, Select, SelectItem, Value,
    WindowType,
};
use itertools::Itertools;

use super::{for_own_parts, is_aggregate};
use crate::dialect::{fill, position};
use crate::names::{normalize, quoted};

pub fn mark(select: &mut Select, order: &mut Option<OrderBy>) {
    let keys = Numbers::of(group_keys(select));
    if !keys.0.is_empty() {
        for_clauses(select, order, |part| keys.mark(part, |key| Some(key)));
    }
    let mut calls = Vec::new();
    for_clauses(select, order, |part| calls.extend(is_named_call(part).then(|| shape(part))));
    let calls = Numbers::of(calls);
    if !calls.0.is_empty() {
        for_clauses(select, order, |part| {
            if is_named_call(part) {
                calls.mark(part, first_operand);
            }
        });
    }
}

/// The shapes that need a mark, each with a number of its own.
struct Numbers(HashMap<Expr, usize>);

impl Numbers {
    /// A bare column or a position comes first, since a mark would change its name or its meaning.
    fn of(shapes: Vec<Expr>) -> Self {
        let shapes =
            shapes.into_iter().unique().sorted_by_key(|shape| !matches!(shape, Expr::Identifier(_) | Expr::Value(_)));
        let groups = shapes.into_group_map_by(look).into_values();
        Self(groups.flat_map(|group| group.into_iter().zip(0..).skip(1)).collect())
    }

    fn mark(&self, expr: &mut Expr, place: fn(&mut Expr) -> Option<&mut Expr>) {
        if !matches!(expr, Expr::Nested(_))
            && let Some(number) = self.0.get(&shape(expr))
            && let Some(place) = place(expr)
        {
            *place = fill(&format!("CASE WHEN {number} > 0 THEN $1 END"), &[place]);
        }
    }
}

/// Equal for the several ways to write one expression. The tree still shows what the parentheses did.
fn shape(expr: &Expr) -> Expr {
    let mut shape = expr.clone();
    for_own_parts(&mut shape, |part| match part {
        Expr::Nested(inner) => *part = std::mem::replace(inner, Expr::value(Value::Null)),
        Expr::Identifier(name) => *name = quoted(normalize(name)),
        Expr::CompoundIdentifier(path) if let Some(name) = path.last() => {
            *part = Expr::Identifier(quoted(normalize(name)));
        }
        _ => {}
    });
    shape
}

/// Equal for shapes to which DataFusion may give one name.
fn look(shape: &Expr) -> String {
    let mut look = shape.clone();
    for_own_parts(&mut look, |part| match part {
        Expr::Cast { expr, .. } | Expr::AtTimeZone { timestamp: expr, .. } => {
            *part = std::mem::replace(expr, Expr::value(Value::Null))
        }
        Expr::TypedString(literal) => *part = Expr::Value(literal.value.clone()),
        Expr::Subquery(_) | Expr::InSubquery { .. } | Expr::Exists { .. } => *part = Expr::value(Value::Null),
        _ => {}
    });
    look.to_string().to_ascii_lowercase()
}

/// Their shapes, with those of the columns that a position or an alias may stand for.
fn group_keys(select: &Select) -> Vec<Expr> {
    let items = select.projection.iter().map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } => Some((expr, Some(normalize(alias)))),
        SelectItem::UnnamedExpr(expr) => Some((expr, None)),
        _ => None,
    });
    let items = items.flatten().collect_vec();
    let GroupByExpr::Expressions(keys, _) = &select.group_by else {
        return items.iter().map(|(expr, _)| shape(expr)).collect();
    };
    let keys = keys.iter().flat_map(|key| match key {
        Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => sets.iter().flatten().collect(),
        key => vec![key],
    });
    let meant_by = |key: &Expr| match key {
        Expr::Identifier(name) => items.iter().find(|(_, alias)| *alias == Some(normalize(name))),
        _ => items.get(position(key)?.checked_sub(1)?),
    };
    keys.unique().flat_map(|key| [Some(key), meant_by(key).map(|(expr, _)| *expr)]).flatten().map(shape).collect()
}

/// Those that are computed from the groups.
fn for_clauses(select: &mut Select, order: &mut Option<OrderBy>, mut visit: impl FnMut(&mut Expr)) {
    for_own_parts(&mut select.distinct, &mut visit);
    for_own_parts(&mut select.projection, &mut visit);
    for_own_parts(&mut select.group_by, &mut visit);
    for_own_parts(&mut select.having, &mut visit);
    for_own_parts(&mut select.named_window, &mut visit);
    for_own_parts(&mut select.qualify, &mut visit);
    for_own_parts(order, &mut visit);
}

/// The arguments of `grouping` must stay as the keys are.
fn is_named_call(expr: &Expr) -> bool {
    let Expr::Function(call) = expr else { return false };
    (call.over.is_some() || is_aggregate(call)) && !call.name.to_string().eq_ignore_ascii_case("grouping")
}

fn first_operand(call: &mut Expr) -> Option<&mut Expr> {
    let Expr::Function(Function { args, filter, over, .. }) = call else { return None };
    if let FunctionArguments::List(list) = args
        && let Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))) = list.args.first_mut()
    {
        return Some(argument);
    }
    filter.as_deref_mut().or_else(|| {
        let Some(WindowType::WindowSpec(window)) = over else { return None };
        window.partition_by.first_mut().or(window.order_by.first_mut().map(|key| &mut key.expr))
    })
}
