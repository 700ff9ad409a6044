//! Rewrites of the syntax tree: Trino's spellings become DataFusion's, and clauses that DataFusion would parse and
//! then ignore are refused.

mod counts;
mod like;
mod lists;
mod literals;
mod positions;
mod rows;
mod shorthand;
mod totals;

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::common::{DataFusionError, Result, not_impl_err, plan_err};
use datafusion::sql::sqlparser::ast::{
    DataType, Expr, FunctionArguments, GroupByExpr, LimitClause, Query, Select, SelectItem, SetExpr, Statement,
    TableFactor, TypedString, Value, VisitMut, VisitorMut,
};
use itertools::Itertools;
pub use positions::position;
pub use shorthand::fill;

use crate::{CATALOG, SCHEMA, session};

pub fn rewrite(statement: &mut Statement, user: &str) -> Result<()> {
    statement.visit(&mut Rewriter { user }).break_value().map_or(Ok(()), Err)
}

struct Rewriter<'a> {
    user: &'a str,
}

impl VisitorMut for Rewriter<'_> {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        query.order_by.iter_mut().for_each(positions::rewrite_order);
        flow(check_query(query).and_then(|()| fetch_to_limit(query)))
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        totals::rewrite(select);
        flow(check_select(select).and_then(|()| positions::rewrite_select(select)))
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Self::Break> {
        flow(check_table(table))
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        flow(check_call(expr))
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        literals::rewrite(expr);
        like::rewrite(expr);
        shorthand::rewrite(expr);
        lists::rewrite(expr);
        counts::rewrite(expr);
        if let Some(value) = self.session_value(expr) {
            *expr = Expr::value(Value::SingleQuotedString(value.to_owned()));
        }
        exponent_to_double(expr);
        flow(rows::rewrite(expr))
    }
}

impl Rewriter<'_> {
    fn session_value(&self, expr: &Expr) -> Option<&str> {
        let name = match expr {
            Expr::Identifier(name) if name.quote_style.is_none() => name,
            Expr::Function(function) if function.args == FunctionArguments::None => {
                function.name.0.last()?.as_ident()?
            }
            _ => return None,
        };
        let values = [("current_user", self.user), ("current_catalog", CATALOG), ("current_schema", SCHEMA)];
        values.into_iter().find(|(keyword, _)| name.value.eq_ignore_ascii_case(keyword)).map(|(_, value)| value)
    }
}

/// `1.5` is a decimal and `1.5e0` a double, as the standard has it.
fn exponent_to_double(expr: &mut Expr) {
    if let Expr::Value(literal) = expr
        && let Value::Number(digits, _) = &literal.value
        && digits.contains(['e', 'E'])
    {
        let value = Value::SingleQuotedString(digits.clone()).with_span(literal.span);
        let data_type = DataType::DoublePrecision;
        *expr = Expr::TypedString(TypedString { data_type, value, uses_odbc_syntax: false });
    }
}

fn flow(outcome: Result<()>) -> ControlFlow<DataFusionError> {
    outcome.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

fn refuse_any(clauses: &[(bool, &str)]) -> Result<()> {
    match clauses.iter().find(|(present, _)| *present) {
        Some((_, name)) => not_impl_err!("{name} is not supported"),
        None => Ok(()),
    }
}

fn check_query(query: &Query) -> Result<()> {
    let writes =
        matches!(*query.body, SetExpr::Insert(_) | SetExpr::Update(_) | SetExpr::Delete(_) | SetExpr::Merge(_));
    refuse_any(&[
        (writes, "writing to a table"),
        (rounds_text(&query.body), "a column of VALUES that mixes decimals with text"),
        (!query.locks.is_empty(), "locking rows"),
        (query.for_clause.is_some(), "a FOR clause"),
        (query.settings.is_some(), "SETTINGS"),
        (query.format_clause.is_some(), "FORMAT"),
    ])
}

/// The text of `VALUES (0.5), ('0.25')` would be rounded to one place.
fn rounds_text(body: &SetExpr) -> bool {
    let SetExpr::Values(values) = body else { return false };
    let columns_where = |is_wanted: fn(&Value) -> bool| -> HashSet<usize> {
        let is_wanted = |cell: &Expr| matches!(cell, Expr::Value(literal) if is_wanted(&literal.value));
        values.rows.iter().flat_map(|row| row.iter().positions(is_wanted)).collect()
    };
    let decimals = columns_where(|value| matches!(value, Value::Number(digits, _) if digits.contains('.')));
    !decimals.is_disjoint(&columns_where(|value| matches!(value, Value::SingleQuotedString(it) if it.contains('.'))))
}

fn check_select(select: &Select) -> Result<()> {
    let (GroupByExpr::All(modifiers) | GroupByExpr::Expressions(_, modifiers)) = &select.group_by;
    let filters_names = |item: &SelectItem| matches!(item, SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) if options.opt_ilike.is_some());
    refuse_any(&[
        (!modifiers.is_empty(), "WITH ROLLUP, CUBE or TOTALS after GROUP BY"),
        (select.projection.iter().any(filters_names), "* ILIKE"),
        (select.projection.iter().any(is_split_number), "an underscore in a number"),
        (select.into.is_some(), "SELECT INTO"),
        (select.prewhere.is_some(), "PREWHERE"),
        (!select.connect_by.is_empty(), "CONNECT BY"),
        (!select.distribute_by.is_empty(), "DISTRIBUTE BY"),
    ])
}

/// `1_000` is parsed as `1 AS _000`.
fn is_split_number(item: &SelectItem) -> bool {
    let SelectItem::ExprWithAlias { expr, alias } = item else { return false };
    let is_digits = alias.value.starts_with('_') && alias.value.chars().all(|c| c == '_' || c.is_ascii_digit());
    is_digits
        && alias.quote_style.is_none()
        && expr.to_string().ends_with(|c: char| c.is_ascii_digit())
        && alias.value.len() > 3
}

/// In `round(sum(x)) OVER w`, the window was meant for the sum.
fn check_call(expr: &Expr) -> Result<()> {
    let Expr::Function(call) = expr else { return Ok(()) };
    if call.over.is_none() && call.filter.is_none() {
        return Ok(());
    }
    let name = call.name.to_string().to_ascii_lowercase();
    match session().scalar_functions().contains_key(&name) {
        true => plan_err!("{name} is no aggregate or window function, so it takes neither OVER nor FILTER"),
        false => Ok(()),
    }
}

fn check_table(table: &TableFactor) -> Result<()> {
    match table {
        TableFactor::Table { sample, version, partitions, with_ordinality, .. } => refuse_any(&[
            (sample.is_some(), "TABLESAMPLE"),
            (version.is_some(), "reading an earlier version of a table"),
            (!partitions.is_empty(), "a PARTITION clause"),
            (*with_ordinality, "WITH ORDINALITY"),
        ]),
        TableFactor::Derived { sample, .. } => refuse_any(&[(sample.is_some(), "TABLESAMPLE")]),
        _ => Ok(()),
    }
}

fn fetch_to_limit(query: &mut Query) -> Result<()> {
    let Some(fetch) = query.fetch.take() else { return Ok(()) };
    refuse_any(&[(fetch.with_ties, "FETCH WITH TIES"), (fetch.percent, "FETCH PERCENT")])?;
    let rows = fetch.quantity.unwrap_or_else(|| Expr::value(Value::Number("1".to_owned(), false)));
    let no_limit = LimitClause::LimitOffset { limit: None, offset: None, limit_by: Vec::new() };
    match query.limit_clause.get_or_insert(no_limit) {
        LimitClause::LimitOffset { limit: limit @ None, .. } => *limit = Some(rows),
        _ => return not_impl_err!("FETCH together with LIMIT is not supported"),
    }
    Ok(())
}
