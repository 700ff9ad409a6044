//! Rewrites of the syntax tree: Trino's spellings become DataFusion's, and clauses that DataFusion would parse and
//! then ignore are refused.

mod like;
mod literals;
mod shorthand;

use std::ops::ControlFlow;

use datafusion::common::{DataFusionError, Result, not_impl_err};
use datafusion::sql::sqlparser::ast::{
    DataType, Expr, FunctionArguments, LimitClause, Query, Select, SetExpr, Statement, TableFactor, TypedString, Value,
    VisitMut, VisitorMut,
};
pub use shorthand::fill;

use crate::{CATALOG, SCHEMA};

pub fn rewrite(statement: &mut Statement, user: &str) -> Result<()> {
    statement.visit(&mut Rewriter { user }).break_value().map_or(Ok(()), Err)
}

struct Rewriter<'a> {
    user: &'a str,
}

impl VisitorMut for Rewriter<'_> {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        flow(check_query(query).and_then(|()| fetch_to_limit(query)))
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        flow(check_select(select))
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Self::Break> {
        flow(check_table(table))
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        literals::rewrite(expr);
        like::rewrite(expr);
        shorthand::rewrite(expr);
        if let Some(value) = self.session_value(expr) {
            *expr = Expr::value(Value::SingleQuotedString(value.to_owned()));
        }
        exponent_to_double(expr);
        ControlFlow::Continue(())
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
        (!query.locks.is_empty(), "locking rows"),
        (query.for_clause.is_some(), "a FOR clause"),
        (query.settings.is_some(), "SETTINGS"),
        (query.format_clause.is_some(), "FORMAT"),
    ])
}

fn check_select(select: &Select) -> Result<()> {
    refuse_any(&[
        (select.into.is_some(), "SELECT INTO"),
        (select.prewhere.is_some(), "PREWHERE"),
        (!select.connect_by.is_empty(), "CONNECT BY"),
        (!select.distribute_by.is_empty(), "DISTRIBUTE BY"),
    ])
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
