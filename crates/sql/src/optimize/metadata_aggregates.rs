//! Answers `count`, `min` and `max` over a whole table from its metadata, where the catalog knows them exactly.
//!
//! ```text
//! Aggregate: count(*), max(day), sum(x)          Projection: 18000000, DATE '2026-03-31', sum(x)
//!   Scan t: day, x                         =>      Aggregate: sum(x)
//!                                                    Scan t: x
//! ```
//!
//! If no other aggregate is left, nothing is scanned. It would be wrong for a scan with a condition or a limit, and for
//! a call with a `FILTER`.

use datafusion::catalog::TableProvider;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, TableScan, lit};
use holdfast_connector::{ExactStatistic, exact_statistic};
use holdfast_protocol::Optimization;

use super::prune_columns;
use crate::plan::build;

/// One task scans a smaller table in about the time that any query takes, and that also checks its pages.
pub(super) const LEAST_ROWS: i64 = 100_000;

pub fn rewrite(plan: LogicalPlan) -> Result<LogicalPlan> {
    let answered = plan.transform_up_with_subqueries(|node| match &node {
        LogicalPlan::Aggregate(aggregate) if let Some(values) = known_values(aggregate) => {
            with_values(aggregate, values).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(node)),
    })?;
    if answered.transformed { prune_columns(answered.data) } else { Ok(answered.data) }
}

/// For each call its result, if that is known. `None` if none is.
fn known_values(aggregate: &Aggregate) -> Option<Vec<Option<ScalarValue>>> {
    let mut input = Some(aggregate.input.as_ref()).filter(|_| aggregate.group_expr.is_empty())?;
    while let LogicalPlan::Projection(projection) = input {
        input = &projection.input;
    }
    let LogicalPlan::TableScan(scan @ TableScan { fetch: None, skip: None, .. }) = input else { return None };
    let table = source_as_provider(&scan.source).ok().filter(|_| scan.filters.is_empty())?;
    exact_statistic(&*table, ExactStatistic::Rows).filter(|rows| *rows >= LEAST_ROWS.into())?;
    let calls = aggregate.aggr_expr.iter().zip(aggregate.schema.fields());
    let values = Vec::from_iter(calls.map(|(call, field)| {
        known_value(call, &aggregate.input, &*table).filter(|value| value.data_type() == *field.data_type())
    }));
    (values.iter().any(Option::is_some) && Optimization::MetadataAggregate.fires()).then_some(values)
}

fn known_value(call: &Expr, input: &LogicalPlan, table: &dyn TableProvider) -> Option<ScalarValue> {
    let call = match call {
        Expr::Alias(alias) => return known_value(&alias.expr, input, table),
        Expr::AggregateFunction(call) if call.params.filter.is_none() && !call.params.distinct => call,
        _ => return None,
    };
    let [argument] = &call.params.args[..] else { return None };
    let column = || stored_column(argument, input);
    let statistic = match call.func.name() {
        "count" if argument.as_literal().is_some_and(|value| !value.is_null()) => ExactStatistic::Rows,
        "count" => ExactStatistic::NonNulls(column()?),
        "min" => ExactStatistic::Min(column()?),
        "max" => ExactStatistic::Max(column()?),
        _ => return None,
    };
    exact_statistic(table, statistic)
}

/// The position in its table of the column that `expr` is a copy of. `expr` is over the output of `input`.
fn stored_column(expr: &Expr, input: &LogicalPlan) -> Option<usize> {
    match (expr, input) {
        (Expr::Alias(alias), _) => stored_column(&alias.expr, input),
        (Expr::Column(column), LogicalPlan::Projection(it)) => {
            stored_column(&it.expr[it.schema.maybe_index_of_column(column)?], &it.input)
        }
        (Expr::Column(column), LogicalPlan::TableScan(scan)) => scan.source.schema().index_of(&column.name).ok(),
        _ => None,
    }
}

fn with_values(aggregate: &Aggregate, values: Vec<Option<ScalarValue>>) -> Result<LogicalPlan> {
    let unknown = aggregate.aggr_expr.iter().zip(&values).filter(|(_, value)| value.is_none());
    let unknown = Vec::from_iter(unknown.map(|(call, _)| call.clone()));
    let row = match unknown.is_empty() {
        true => build::one_row(),
        false => build::aggregate(aggregate.input.as_ref().clone(), Vec::new(), unknown)?,
    };
    let columns = aggregate.schema.columns().into_iter().zip(values);
    let columns = columns.map(|(name, value)| (name.clone(), value.map_or(Expr::Column(name), lit)));
    build::project(row, Vec::new(), columns.collect())
}
