//! Lets a scan beneath `count`, `min` and `max` give two summary rows for many files, in place of reading them.
//!
//! ```text
//! Aggregate by day: count(*), max(x)          Aggregate by day: sum($rows), max(x)
//!   Scan t: day, x                      =>      Scan t: day, x, $rows
//! ```
//!
//! `$rows` says how many rows each stands for, and is 1 for a row that was read. The scan decides file by file, so the
//! answer is right whichever files it summarizes. It would be wrong beneath `sum(x)`, which needs every value.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Projection, TableScan, TableScanBuilder, lit, when};
use holdfast_connector::with_summary_rows;
use holdfast_functions::aggregate;
use holdfast_protocol::Optimization;

use super::metadata_aggregates::LEAST_ROWS;
use crate::plan::build;

/// An expression may double in size with each projection that it is rewritten through.
const MOST_PROJECTIONS: usize = 3;

pub fn rewrite(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |node: LogicalPlan| match &node {
        LogicalPlan::Aggregate(aggregate)
            if Optimization::SummaryRows.is_enabled()
                && let Some(plan) = over_summary_rows(aggregate) =>
        {
            Ok(Transformed::yes(plan))
        }
        _ => Ok(Transformed::no(node)),
    };
    plan.transform_up_with_subqueries(rewrite).data()
}

/// What a call needs of the rows that two summary rows stand for.
enum Call<'a> {
    /// Their number, if this is not NULL.
    Count(&'a Expr),
    /// The least and the greatest value of a column.
    Extreme(&'a Expr),
    /// The one value that this has in all of them.
    Distinct(&'a Expr),
}

impl<'a> Call<'a> {
    fn of(call: &'a Expr) -> Option<Self> {
        let call = match call {
            Expr::Alias(alias) => return Self::of(&alias.expr),
            Expr::AggregateFunction(call) if call.params.filter.is_none() => call,
            _ => return None,
        };
        match (call.func.name(), &call.params.args[..]) {
            ("count", [argument]) if call.params.distinct => Some(Self::Distinct(argument)),
            ("count", [argument]) => Some(Self::Count(argument)),
            ("min" | "max", [argument]) => Some(Self::Extreme(argument)),
            _ => None,
        }
    }
}

fn over_summary_rows(original: &Aggregate) -> Option<LogicalPlan> {
    let calls: Vec<_> = original.aggr_expr.iter().map(Call::of).collect::<Option<_>>()?;
    let (mut alike, mut extremes) = (original.group_expr.clone(), Vec::new());
    for call in &calls {
        match *call {
            Call::Count(argument) => alike.push(argument.clone().is_null()),
            Call::Extreme(argument) => extremes.push(argument.clone()),
            Call::Distinct(argument) => alike.push(argument.clone()),
        }
    }
    let (input, rows) = with_rows_column(&original.input, alike, extremes, MOST_PROJECTIONS)?;
    let weighted = |(number, (call, unchanged)): (usize, (&Call, &Expr))| {
        let Call::Count(argument) = *call else { return Some(unchanged.clone()) };
        let counted = match argument.as_literal() {
            Some(value) if !value.is_null() => rows.clone().into(),
            _ => when(argument.clone().is_not_null(), rows.clone().into()).end().ok()?,
        };
        Some(aggregate::function("sum").call(vec![counted]).alias(format!("__rows_{number}")))
    };
    let functions = calls.iter().zip(&original.aggr_expr).enumerate().map(weighted).collect::<Option<_>>()?;
    let summed = Aggregate::try_new(Arc::new(input), original.group_expr.clone(), functions).ok()?;

    let mut values = Vec::from_iter(summed.schema.columns().into_iter().map(Expr::Column));
    for (value, call) in values.iter_mut().rev().zip(calls.iter().rev()) {
        if let Call::Count(_) = call {
            *value = when(value.clone().is_not_null(), value.clone()).otherwise(lit(0_i64)).ok()?;
        }
    }
    let columns = original.schema.columns().into_iter().zip(values).collect();
    build::project(LogicalPlan::Aggregate(summed), Vec::new(), columns).ok()
}

/// The same projections over a scan that may give summary rows, and the name of its column `$rows`. Rows that share a
/// summary are equal in `alike`. Only the least and the greatest value of each of `extremes` is wanted.
fn with_rows_column(
    plan: &LogicalPlan,
    mut alike: Vec<Expr>,
    extremes: Vec<Expr>,
    projections: usize,
) -> Option<(LogicalPlan, Column)> {
    match plan {
        LogicalPlan::Projection(projection) => {
            let beneath = |exprs: Vec<_>| exprs.into_iter().map(|it| over_input(it, projection)).collect::<Option<_>>();
            let (input, rows) =
                with_rows_column(&projection.input, beneath(alike)?, beneath(extremes)?, projections.checked_sub(1)?)?;
            let columns = projection.expr.iter().cloned().chain([rows.clone().into()]).collect();
            Some((LogicalPlan::Projection(Projection::try_new(columns, Arc::new(input)).ok()?), rows))
        }
        LogicalPlan::TableScan(scan @ TableScan { fetch: None, skip: None, .. }) => {
            let table = source_as_provider(&scan.source).ok()?;
            alike.extend(extremes.into_iter().filter(|extreme| extreme.try_as_col().is_none()));
            alike.extend(scan.filters.iter().cloned());
            let width = table.schema().fields().len();
            let mut columns = scan.projection.clone().unwrap_or_else(|| (0..width).collect());
            let table = with_summary_rows(&*table, &columns, alike)?;
            table.statistics()?.num_rows.get_value().filter(|rows| **rows >= LEAST_ROWS as usize)?;
            columns.push(width);
            let builder = TableScanBuilder::new(scan.table_name.clone(), provider_as_source(table));
            let scan = builder.with_projection(Some(columns)).with_filters(scan.filters.clone()).build().ok()?;
            let rows = scan.projected_schema.columns().pop()?;
            Some((LogicalPlan::TableScan(scan), rows))
        }
        _ => None,
    }
}

/// The same value as `expr`, which is over the projection's columns, from the columns of its input.
fn over_input(expr: Expr, projection: &Projection) -> Option<Expr> {
    let define = |part: Expr| match &part {
        Expr::Column(column) => {
            Ok(Transformed::yes(projection.expr[projection.schema.index_of_column(column)?].clone().unalias()))
        }
        _ => Ok(Transformed::no(part)),
    };
    expr.transform_up(define).data().ok()
}
