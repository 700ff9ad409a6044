//! In `SELECT sum(i) AS i ... ORDER BY sum(i)` and `SELECT -i AS i ... ORDER BY t.i`, the sort needs a column that
//! an alias hides. DataFusion fails on both. So the key is computed in the `SELECT` list, and dropped after the sort.

use std::collections::HashSet;

use datafusion::sql::sqlparser::ast::{
    ExcludeSelectItem, Expr, Function, GroupByExpr, Ident, ObjectName, OrderBy, OrderByKind, PipeOperator, Query,
    Select, SelectItem, SetExpr, WildcardAdditionalOptions,
};

use super::{for_own_parts, is_aggregate};
use crate::names::{normalize, quoted};

pub fn sort_by_hidden_columns(query: &mut Query) {
    let SetExpr::Select(select) = &mut *query.body else { return };
    let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &mut query.order_by else { return };
    let aliases: HashSet<String> = select.projection.iter().filter_map(aliased).map(|it| normalize(it.1)).collect();
    let mut added = Vec::new();
    for key in keys {
        // Under `GROUP BY ALL`, a column that is added would be grouped by.
        if !matches!(select.group_by, GroupByExpr::All(_)) && reaches_past_alias(&mut key.expr, &aliases) {
            compute_in(select, &mut key.expr, &mut added);
        }
        // A window goes first, and takes the aggregates inside it along.
        for is_wanted in [|call: &Function| call.over.is_some(), is_aggregate] {
            for_own_parts(&mut key.expr, |part| {
                if matches!(part, Expr::Function(call) if is_wanted(call))
                    && (names_alias(part, &aliases) || is_impersonated(part, select))
                {
                    compute_in(select, part, &mut added);
                }
            });
        }
    }
    if !added.is_empty() {
        let opt_exclude = Some(ExcludeSelectItem::Multiple(added));
        let rest = SelectItem::Wildcard(WildcardAdditionalOptions { opt_exclude, ..Default::default() });
        query.pipe_operators.insert(0, PipeOperator::Select { exprs: vec![rest] });
    }
}

fn aliased(item: &SelectItem) -> Option<(&Expr, &Ident)> {
    let SelectItem::ExprWithAlias { expr, alias } = item else { return None };
    Some((expr, alias))
}

/// Whether the key has a qualified column with an alias's name, and nothing that could mean an alias itself.
fn reaches_past_alias(key: &mut Expr, aliases: &HashSet<String>) -> bool {
    let mut is_hidden = false;
    for_own_parts(key, |part| {
        is_hidden |= matches!(part, Expr::CompoundIdentifier(path) if is_among(path.last(), aliases));
    });
    is_hidden && !names_alias(key, aliases)
}

fn names_alias(expr: &mut Expr, aliases: &HashSet<String>) -> bool {
    let mut found = false;
    for_own_parts(expr, |part| match part {
        Expr::Identifier(name) => found |= is_among(Some(name), aliases),
        Expr::CompoundIdentifier(path) => found |= is_among(path.first(), aliases),
        _ => {}
    });
    found
}

/// In `SELECT max(i) AS "min(t.i)" ... ORDER BY min(i)`, the alias is DataFusion's name for the key.
fn is_impersonated(key: &Expr, select: &Select) -> bool {
    let Expr::Function(call) = key else { return false };
    let start = format!("{}(", call.name).to_ascii_lowercase();
    let mut items = select.projection.iter().filter_map(aliased);
    items.any(|(item, alias)| alias.value.starts_with(&start) && alias.value != item.to_string())
}

fn is_among(name: Option<&Ident>, aliases: &HashSet<String>) -> bool {
    name.is_some_and(|name| aliases.contains(&normalize(name)))
}

/// Replaces `expr` with the name of a column that computes it. Under `DISTINCT`, no column can be added.
fn compute_in(select: &mut Select, expr: &mut Expr, added: &mut Vec<ObjectName>) {
    if let Some((_, alias)) = select.projection.iter().filter_map(aliased).find(|(item, _)| *item == expr) {
        *expr = Expr::Identifier(alias.clone());
    } else if select.distinct.is_none() {
        let alias = quoted(format!("__sort_key_{}", added.len()));
        added.push(ObjectName::from(vec![alias.clone()]));
        let expr = std::mem::replace(expr, Expr::Identifier(alias.clone()));
        select.projection.push(SelectItem::ExprWithAlias { expr, alias });
    }
}
