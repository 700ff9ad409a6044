//! Recognizes "the first few rows of each group": a filter on a rank, straight above its window.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator::{Eq, Lt, LtEq};
use datafusion::physical_expr::expressions::{BinaryExpr, CastExpr, Literal};
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::windows::BoundedWindowAggExec;
use holdfast_plan::graph::{SortKey, TopRows};
use holdfast_plan::inspect::{is_plain, window_function};
use holdfast_plan::template::{Exec, Expr, Template};

use super::columns::column_index;

/// With more, few rows would be dropped.
const MOST_ROWS: u64 = 10_000;

/// Gives the window under `operator`, and which of its input rows are all that `operator` can let through.
pub fn under(operator: &Exec) -> Option<(Exec, TopRows)> {
    let filter = operator.downcast_ref::<FilterExec>()?;
    let projection = filter.input().downcast_ref::<ProjectionExec>();
    let beneath = projection.map_or(filter.input(), ProjectionExec::input);
    let window = beneath.downcast_ref::<BoundedWindowAggExec>()?;
    // Any other function would miss the rows that are dropped.
    let [function] = window.window_expr() else { return None };
    window_function(function.as_ref()).filter(|call| matches!(call.fun().name(), "rank" | "row_number"))?;

    let input = window.input().schema();
    let is_rank = |column: usize| {
        projection.map_or(Some(column), |it| rank_index(&it.expr()[column].expr)) == Some(input.fields().len())
    };
    let limits = split_conjunction(filter.predicate()).into_iter().filter_map(upper_limit);
    let rows = limits.filter(|(column, _)| is_rank(*column)).map(|(_, rows)| rows).min()?;
    let plain = |key: &Expr| column_index(key).filter(|column| is_plain(input.field(*column).data_type()));
    let (first, keys) =
        (function.order_by().first()?, function.partition_by().iter().map(plain).collect::<Option<_>>()?);
    let (descending, nulls_first) = (first.options.descending, first.options.nulls_first);
    let order = SortKey { column: plain(&first.expr)?, descending, nulls_first };
    let above = [operator].into_iter().chain(projection.map(|_| filter.input()));
    let readers = above.map(|it| Some(Template::encode(it).ok()?.template)).collect::<Option<_>>()?;
    (1..=MOST_ROWS).contains(&rows).then(|| (Arc::clone(beneath), TopRows { keys, order, rows, readers }))
}

/// A column, and a value that it may not exceed.
fn upper_limit(condition: &Expr) -> Option<(usize, u64)> {
    let comparison = condition.downcast_ref::<BinaryExpr>().filter(|it| matches!(it.op(), Eq | Lt | LtEq))?;
    match comparison.right().downcast_ref::<Literal>()?.value() {
        ScalarValue::Int64(Some(limit)) => Some((rank_index(comparison.left())?, u64::try_from(*limit).ok()?)),
        _ => None,
    }
}

/// A window's ranks are unsigned, and are cast to `bigint` wherever they are used.
fn rank_index(rank: &Expr) -> Option<usize> {
    let cast = rank.downcast_ref::<CastExpr>().filter(|cast| cast.cast_type() == &DataType::Int64);
    column_index(cast.map_or(rank, CastExpr::expr))
}
