//! The forms of which we know that Trino takes them, once their names and types are right.
//!
//! We take much that Trino rejects, in more small ways than can be listed. So the list is of what is certain, and whatever
//! it lacks is in doubt.

use std::collections::HashSet;

use holdfast_functions::registry::Kind;
use itertools::Itertools;

use super::call::{has_aggregate, kind_of};
use crate::syntax::ast::*;
use crate::syntax::{Node, names};

const MAX_ARGUMENTS: usize = 127;
/// They make at most 2,048 sets.
const MAX_PARTS_OF_SETS: usize = 11;
const FIELDS_OF_DATES: [&str; 12] = [
    "year",
    "quarter",
    "month",
    "week",
    "day",
    "day_of_month",
    "day_of_week",
    "dow",
    "day_of_year",
    "doy",
    "year_of_week",
    "yow",
];

/// Whether Trino might reject a query that uses none of the extensions that are marked as such.
pub fn is_in_doubt(query: &Query) -> bool {
    let mut waiting = vec![Node::Query(query)];
    while let Some(node) = waiting.pop() {
        let is_certain = match node {
            Node::Query(query) => {
                waiting.extend(query.ctes.iter().map(|cte| Node::Query(&cte.query)));
                !query.recursive && has_certain_order(query)
            }
            Node::Body(QueryBody::Select(select)) => is_certain_select(select),
            Node::Body(_) => true,
            Node::Relation(relation) => is_certain_relation(&relation.kind),
            Node::Expr(expr) => is_certain_expr(expr),
        };
        if !is_certain {
            return true;
        }
        waiting.extend(node.children());
    }
    // Trino takes the `t` of `t.k` for a column, if a nearer query has one of that name.
    let (bare, qualified): (Vec<_>, Vec<_>) = names(query).into_iter().partition(|name| name.0.len() == 1);
    let bare: HashSet<_> = bare.iter().map(|name| &name.last().name).collect();
    qualified.iter().any(|name| bare.contains(&name.0[0].name))
}

fn has_certain_order(query: &Query) -> bool {
    let is_simple = |key: &Expr| matches!(key.kind, ExprKind::Name(_) | ExprKind::Literal(_));
    let mut keys = query.order_by.iter().map(|key| &key.expr);
    let QueryBody::Select(select) = &query.body else { return keys.all(is_simple) };
    let name_of = |item: &SelectItem| match item {
        SelectItem::Expr { alias: Some(alias), .. } => Some(alias.name.clone()),
        SelectItem::Expr { expr: Expr { kind: ExprKind::Name(name), .. }, .. } => Some(name.last().name.clone()),
        _ => None,
    };
    let names = select.items.iter().filter_map(name_of).counts();
    let names_output = |key: &Expr, times: usize| {
        any_part(key, &|it| matches!(&it.kind, ExprKind::Name(name) if names.get(&name.last().name) >= Some(&times)))
    };
    let is_of_rows = |key: &Expr| has_aggregate(key) || any_part(key, &|it| matches!(it.kind, ExprKind::Grouping(_)));
    keys.all(|key| !names_output(key, if is_of_rows(key) { 1 } else { 2 }) && (is_simple(key) || !select.distinct))
}

fn is_certain_select(select: &Select) -> bool {
    let mut parts = Vec::new();
    for element in select.group_by.iter().flat_map(|by| &by.elements) {
        match element {
            GroupingElement::Keys(_) => {}
            GroupingElement::Rollup(sets) | GroupingElement::Cube(sets) | GroupingElement::Sets(sets) => {
                parts.extend(sets);
            }
            GroupingElement::Auto => return false,
        }
    }
    parts.len() <= MAX_PARTS_OF_SETS
        && parts.into_iter().flatten().all(is_name)
        && !select.items.iter().any(|item| matches!(item, SelectItem::Wildcard(Wildcard { of: Some(_), .. })))
}

fn is_certain_relation(relation: &RelationKind) -> bool {
    match relation {
        RelationKind::Table(_) | RelationKind::Subquery(_) | RelationKind::Aliased(..) => true,
        RelationKind::Unnest { .. } | RelationKind::Sampled { .. } => true,
        RelationKind::Join(join) => match &join.condition {
            JoinCondition::On(on) => join.kind == JoinKind::Inner || !any_part(on, &|it| it.subquery().is_some()),
            _ => true,
        },
        RelationKind::Lateral(_) | RelationKind::Function { .. } | RelationKind::JsonTable(_) => false,
    }
}

fn is_certain_expr(expr: &Expr) -> bool {
    use ExprKind::*;
    match &expr.kind {
        Parameter(_) | Name(_) | Field(..) | Subscript(..) | And(_) | Or(_) | Not(_) | Negate(_) | Compare(..) => true,
        IsNull(_) | IsDistinctFrom(..) | Between { .. } | InList(..) | Case { .. } | Array(_) | Row(_) => true,
        Cast { to, .. } => !to.text.contains("unknown"),
        Literal(literal) => is_certain_literal(literal),
        Binary(_, left, right) => !is_null(left) && !is_null(right),
        Like { pattern, .. } => matches!(pattern.kind, Literal(self::Literal::String(_))),
        Quantified { query, .. } | Exists(query) | Subquery(query) => is_certain_subquery(query),
        Lambda(_, body) => {
            !has_aggregate(body)
                && !any_part(body, &|it| {
                    it.subquery().is_some() || matches!(&it.kind, Call(call) if call.over.is_some())
                })
        }
        Grouping(keys) => keys.iter().all(is_name),
        Call(call) => is_certain_call(call),
        Positive(_) | Json(_) => false,
    }
}

fn is_certain_literal(literal: &Literal) -> bool {
    let Literal::Interval { text, to, .. } = literal else { return true };
    let digits = text.strip_prefix('-').unwrap_or(text);
    to.is_none() && digits.len() < 9 && digits.bytes().all(|digit| digit.is_ascii_digit())
}

/// Trino cannot make joins of the others, if they refer to an outer query.
fn is_certain_subquery(query: &Query) -> bool {
    let is_plain = match &query.body {
        QueryBody::Select(select) => select.group_by.is_none(),
        QueryBody::Values(_) => true,
        QueryBody::SetOperation(_) | QueryBody::Nested(_) => false,
    };
    is_plain && query.limit.is_none() && query.offset.is_none()
}

fn is_certain_call(call: &Call) -> bool {
    let has_certain_arguments = match call.name.name.as_str() {
        "coalesce" => call.args.len() > 1,
        "if" | "nullif" => true,
        "listagg" | "at_timezone" | "$at_time_zone" => false,
        name if let Some(field) = name.strip_prefix("$extract_") => FIELDS_OF_DATES.contains(&field),
        _ => !call.args.iter().any(is_null),
    };
    let has_certain_window = call.over.as_ref().is_none_or(|window| {
        let is_ordered = !window.order_by.is_empty() || !matches!(call.name.name.as_str(), "lag" | "lead");
        is_ordered && window.base.is_none() && (window.frame.is_none() || kind_of(&call.name) == Some(Kind::Aggregate))
    });
    has_certain_arguments && has_certain_window && call.args.len() <= MAX_ARGUMENTS && call.ignore_nulls.is_none()
}

fn any_part(expr: &Expr, is_wanted: &dyn Fn(&Expr) -> bool) -> bool {
    is_wanted(expr) || expr.children().into_iter().any(|part| any_part(part, is_wanted))
}

fn is_name(expr: &Expr) -> bool {
    matches!(expr.kind, ExprKind::Name(_))
}

fn is_null(expr: &Expr) -> bool {
    expr.kind == ExprKind::Literal(Literal::Null)
}
