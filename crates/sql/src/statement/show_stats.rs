//! `SHOW STATS` and `ANALYZE`. Statistics come from a table's metadata and footers, so neither reads a row.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{ColumnStatistics, Result, ScalarValue};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{Join, JoinType, LogicalPlan};
use holdfast_functions::Type;
use holdfast_protocol::{Column, ErrorCode, QueryError};
use itertools::Itertools;

use super::show::quote;
use crate::bind::Bound;
use crate::optimize::{Estimate, column_index, position, push_down};

/// One row for each column of the query, and a last one with the number of its rows.
pub fn query(bound: &Bound) -> Result<String> {
    let plan = bound.plans.clone().optimize(push_down)?.root;
    let estimate = Estimate::of(&plan);
    let rows = expected_rows(&plan, &estimate);
    let row = |(index, column): (usize, &Column)| {
        let (values, ty) = (estimate.columns[index], Type::parse(&column.sql_type).unwrap_or(Type::Unknown));
        let figures = match stored_column(&plan, index).filter(|_| !ty.is_nested()) {
            _ if rows == 0. => "0e0, 0e0, 1e0, NULL, NULL, NULL".to_owned(),
            None => ["NULL"; 6].join(", "),
            Some(stored) => {
                let has_size = matches!(ty, Type::Varchar(_) | Type::Char(_) | Type::Varbinary);
                let size = has_size.then_some(values.bytes * rows * (1. - values.null_share));
                let distinct = stored.distinct_count.get_value().map(|all| values.distinct.min(*all as f64));
                let nulls = stored.null_count.get_value().map(|_| values.null_share);
                let [size, distinct, nulls] =
                    [size, distinct, nulls].map(|it| it.map_or("NULL".into(), |it| format!("{it:e}")));
                let (low, high) = values.range.unzip();
                let [low, high] = [(stored.min_value, low), (stored.max_value, high)]
                    .map(|(bound, end)| bound.get_value().and_then(|it| bound_text(it, end)).unwrap_or("NULL".into()));
                format!("{size}, {distinct}, {nulls}, NULL, {low}, {high}")
            }
        };
        format!("({index}, {}, {figures})", quote(&column.name))
    };
    let (columns, last) = (bound.columns.iter().enumerate().map(row).join(", "), bound.columns.len());
    Ok(format!(
        "SELECT CAST(name AS varchar) column_name, CAST(size AS double) data_size,
            CAST(distinct_values AS double) distinct_values_count, CAST(null_share AS double) nulls_fraction, row_count,
            CAST(low AS varchar) low_value, CAST(high AS varchar) high_value
        FROM (VALUES {columns}, ({last}, NULL, NULL, NULL, NULL, {rows:e}, NULL, NULL))
            t(position, name, size, distinct_values, null_share, row_count, low, high)
        ORDER BY position"
    ))
}

/// The answer to `ANALYZE`. Pinning the table has brought its statistics up to date, and none are stored.
pub fn analysis(named: &[String], columns: &[Column]) -> Result<String, QueryError> {
    match named.iter().find(|name| columns.iter().all(|column| column.name != name.to_lowercase())) {
        Some(name) => Err(QueryError::new(ErrorCode::ColumnNotFound, format!("column '{name}' does not exist"))),
        None => Ok(r#"SELECT CAST(NULL AS bigint) "rows""#.to_owned()),
    }
}

/// The planner never expects less than one row, but people should be told of a table that is empty.
pub(super) fn expected_rows(plan: &LogicalPlan, estimate: &Estimate) -> f64 {
    if is_empty(plan) { 0. } else { estimate.rows.min(f64::MAX) }
}

fn is_empty(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::EmptyRelation(empty) => !empty.produce_one_row,
        LogicalPlan::TableScan(scan) => {
            let statistics = source_as_provider(&scan.source).ok().and_then(|table| table.statistics());
            statistics.is_some_and(|it| it.num_rows.get_value() == Some(&0))
        }
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => is_empty(plan.inputs()[0]),
        _ => false,
    }
}

/// The statistics of the table's column of which a plan's column has some or all of the values. `None` if it is computed.
fn stored_column(plan: &LogicalPlan, index: usize) -> Option<ColumnStatistics> {
    use LogicalPlan::{Filter, Limit, Projection, Sort, SubqueryAlias, TableScan};
    match plan {
        TableScan(scan) => {
            let index = scan.projection.as_ref().map_or(index, |columns| columns[index]);
            source_as_provider(&scan.source).ok()?.statistics()?.column_statistics.into_iter().nth(index)
        }
        Projection(it) => stored_column(&it.input, column_index(&it.expr[index], it.input.schema())?),
        LogicalPlan::Aggregate(it) => {
            stored_column(&it.input, column_index(it.group_expr.get(index)?, it.input.schema())?)
        }
        LogicalPlan::Join(Join { left, right, join_type: JoinType::Inner, .. }) => {
            match index.checked_sub(left.schema().fields().len()) {
                None => stored_column(left, index),
                Some(index) => stored_column(right, index),
            }
        }
        Filter(_) | Limit(_) | Sort(_) | SubqueryAlias(_) => stored_column(plan.inputs()[0], index),
        _ => None,
    }
}

/// SQL for the text of a column's least or greatest value. `stored` is the table's, and `end` is the [`position`] to which
/// the query's filters have moved that. As in Trino, only numbers, dates, timestamps and booleans have one.
fn bound_text(stored: &ScalarValue, end: Option<f64>) -> Option<String> {
    const DAY_US: f64 = 86_400e6;
    let data_type = stored.data_type();
    let text = |value: ScalarValue| value.cast_to(&DataType::Utf8).ok().map(|it| it.to_string());
    let moved = end.filter(|_| end != position(stored));
    // Java writes any other number with an exponent, as our cast does.
    let is_plain = end.is_some_and(|end| end == 0. || (1e-3..1e7).contains(&end.abs()));
    let value = match &data_type {
        DataType::Boolean => stored.to_string(),
        DataType::Float32 if is_plain => format!("'{:?}'", end? as f32),
        DataType::Float32 => format!("REAL '{:e}'", end?),
        DataType::Date32 => quote(&text(ScalarValue::Date32(Some(end?.round() as i32)))?),
        DataType::Timestamp(_, zone) => {
            let exact = stored.cast_to(&DataType::Timestamp(TimeUnit::Microsecond, None)).ok()?;
            let time = moved
                .map_or(exact, |days| ScalarValue::TimestampMicrosecond(Some((days * DAY_US).round() as i64), None));
            let time = text(time)?.replace('T', " ");
            match zone {
                None => format!("TRY_CAST('{time}' AS timestamp(6))"),
                Some(_) => format!("TRY_CAST('{time} UTC' AS timestamp(3) with time zone)"),
            }
        }
        _ if data_type.is_integer() => quote(&moved.map_or(stored.to_string(), |end| format!("{end:.0}"))),
        _ if is_plain => format!("'{:?}'", end?),
        _ => format!("{:e}", end?),
    };
    Some(format!("CAST({value} AS varchar)"))
}
