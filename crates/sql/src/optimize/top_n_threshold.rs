//! Late materialization for `ORDER BY ... LIMIT n` over wide rows.
//!
//! A first scan reads only the sort key, and finds the `n`th value. The second is filtered by that, so it skips nearly
//! all of the other columns' row groups and pages.
//!
//! If the scan has conditions, many rows that fail them also reach that value, and the second scan would decode their
//! columns again. So it is joined to the first `n` keys themselves, where a runtime filter can test the key.
//!
//! ```text
//! Sort at, LIMIT 20                 Sort at, LIMIT 20
//!   Scan *, WHERE url LIKE ...  =>    Semi join on at
//!                                       Sort at, LIMIT 20
//!                                         Scan at, WHERE url LIKE ...
//!                                       Scan *, WHERE url LIKE ...
//! ```

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, JoinType, NullEquality, Result, Spans};
use datafusion::logical_expr::{
    Expr, ExprSchemable, Filter, LogicalPlan, LogicalPlanBuilder, Sort, SortExpr, Subquery, TableScan,
};
use holdfast_protocol::Optimization;

use super::{Estimate, prune_columns};
use crate::plan::SharedTable;

/// The second scan must be able to save this much, and so many times what both read.
const LEAST_WIDE_BYTES: f64 = (16 << 20) as f64;
const LEAST_WIDE_RATIO: f64 = 3.;
/// With fewer of the table's rows than this for each that is wanted, most pages hold one.
const LEAST_ROWS_PER_WANTED: f64 = 20_000.;
/// A key with fewer values than this leaves too many ties with the `n`th.
const LEAST_DISTINCT_KEYS: f64 = 100.;

const THRESHOLD: &str = "threshold";

pub fn rewrite(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |node: LogicalPlan| {
        let LogicalPlan::Sort(sort @ Sort { fetch: Some(rows @ 1..), .. }) = &node else {
            return Ok(Transformed::no(node));
        };
        Ok(match sort.expr.first().map(|key| filtered(&sort.input, key, *rows)).transpose()?.flatten() {
            Some(input) => Transformed::yes(LogicalPlan::Sort(Sort { input: Arc::new(input), ..sort.clone() })),
            None => Transformed::no(node),
        })
    };
    plan.transform_up(rewrite).data()
}

/// `plan` without most rows that cannot be among its first `rows`, if it is a scan beneath projections and that pays.
fn filtered(plan: &LogicalPlan, key: &SortExpr, rows: usize) -> Result<Option<LogicalPlan>> {
    match plan {
        LogicalPlan::Projection(projection) => {
            let defined = |part: Expr| {
                let position = part.try_as_col().and_then(|column| projection.schema.maybe_index_of_column(column));
                Ok(position.map_or(Transformed::no(part), |at| Transformed::yes(projection.expr[at].clone().unalias())))
            };
            let key = key.with_expr(key.expr.clone().transform_up(defined)?.data);
            let input = filtered(&projection.input, &key, rows)?;
            input.map(|input| crate::plan::build::with_first_input(plan.clone(), input)).transpose()
        }
        LogicalPlan::TableScan(scan) if is_plain(scan, &key.expr)? && pays(plan, scan, &key.expr, rows) => {
            if let Some(column) = key.expr.try_as_col().filter(|_| !scan.filters.is_empty())
                && ties_are_identical(&key.expr.get_type(plan.schema())?)
                && Optimization::TopNSemiJoin.fires()
            {
                return among_first_keys(plan, key, column, rows).map(Some);
            }
            if !Optimization::TopNThreshold.fires() {
                return Ok(None);
            }
            let predicate = reaches_threshold(plan, key, rows)?;
            Ok(Some(LogicalPlan::Filter(Filter::try_new(predicate, Arc::new(plan.clone()))?)))
        }
        _ => Ok(None),
    }
}

/// Both scans must see the same rows and keys, and a comparison must order those as the sort does.
fn is_plain(scan: &TableScan, key: &Expr) -> Result<bool> {
    let has_subquery = key.exists(|part| Ok(matches!(part, Expr::ScalarSubquery(_))))?;
    let is_flat = !key.get_type(scan.projected_schema.as_ref())?.is_nested();
    Ok(scan.fetch.is_none() && SharedTable::of_scan(scan).is_none() && is_flat && !has_subquery && !key.is_volatile())
}

fn pays(plan: &LogicalPlan, scan: &TableScan, key: &Expr, rows: usize) -> bool {
    let estimate = Estimate::of(plan);
    let tested: HashSet<&str> =
        scan.filters.iter().chain([key]).flat_map(Expr::column_refs).map(Column::name).collect();
    let widths = plan.schema().fields().iter().zip(&estimate.columns);
    let wide: f64 = widths.filter(|(field, _)| !tested.contains(field.name().as_str())).map(|(_, it)| it.bytes).sum();
    const TESTED_BYTES: f64 = 8.;
    wide >= LEAST_WIDE_RATIO * TESTED_BYTES * tested.len() as f64
        && wide * estimate.rows >= LEAST_WIDE_BYTES
        && estimate.unfiltered_rows >= LEAST_ROWS_PER_WANTED * rows as f64
        && estimate.values(key, plan.schema()).distinct >= LEAST_DISTINCT_KEYS
}

/// The join would lose a row that ties with the `n`th key but does not equal it, as a second NaN might.
fn ties_are_identical(key: &DataType) -> bool {
    key.is_integer() || matches!(key, DataType::Date32 | DataType::Timestamp(..) | DataType::Decimal128(..))
}

/// The keys of the first `rows`, as the column `THRESHOLD`.
fn first_keys(scan: &LogicalPlan, key: &SortExpr, rows: usize) -> Result<LogicalPlanBuilder> {
    let keys = LogicalPlanBuilder::new(scan.clone()).project([key.expr.clone().alias(THRESHOLD)])?;
    keys.sort_with_limit([key.with_expr(Expr::Column(Column::new_unqualified(THRESHOLD)))], Some(rows))
}

fn among_first_keys(scan: &LogicalPlan, key: &SortExpr, column: &Column, rows: usize) -> Result<LogicalPlan> {
    // The alias tells the keys from a column of the table that has their name.
    let keys = prune_columns(first_keys(scan, key, rows)?.alias("$first")?.build()?)?;
    let on = (keys.schema().columns(), vec![column.clone()]);
    LogicalPlanBuilder::new(keys)
        .join_detailed(scan.clone(), JoinType::RightSemi, on, None, NullEquality::NullEqualsNull)?
        .build()
}

fn reaches_threshold(scan: &LogicalPlan, key: &SortExpr, rows: usize) -> Result<Expr> {
    let last = first_keys(scan, key, rows)?.limit(rows - 1, Some(1))?;
    let subquery = Arc::new(prune_columns(last.build()?)?);
    // It is NULL if there are too few rows, and then all are kept.
    let threshold = Expr::ScalarSubquery(Subquery { subquery, outer_ref_columns: Vec::new(), spans: Spans::new() });
    let value = key.expr.clone();
    let reaches = if key.asc { value.clone().lt_eq(threshold.clone()) } else { value.clone().gt_eq(threshold.clone()) };
    let reaches = if key.nulls_first { reaches.or(value.is_null()) } else { reaches };
    Ok(reaches.or(threshold.is_null()))
}
