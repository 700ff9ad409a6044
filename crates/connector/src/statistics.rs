//! The figures that a snapshot gives of its table, and what a scan makes of them.

use datafusion::common::stats::Precision::{self, Inexact};
use datafusion::common::{ColumnStatistics, ScalarValue, Statistics};
use holdfast_plan::scan::ColumnEstimate;
use holdfast_tables::prune::Bounds;

/// How many distinct values a column is taken to have, if nothing says.
pub const MANY_VALUES: f64 = 1_000.;

/// A guess at the share of rows that pass one filter. The SQL layer, which orders joins, makes a better one.
const FILTER_SELECTIVITY: f64 = 0.5;

/// A figure of a whole table. Columns are given by their positions.
#[derive(Clone, Copy, Debug)]
pub enum ExactStatistic {
    Rows,
    NonNulls(usize),
    Min(usize),
    Max(usize),
}

pub fn of_table(rows: u64, columns: Vec<ColumnStatistics>) -> Statistics {
    let bytes = columns.iter().filter_map(|column| column.byte_size.get_value()).sum();
    Statistics { num_rows: Inexact(rows as usize), total_byte_size: Inexact(bytes), column_statistics: columns }
}

pub(crate) fn after_filters(table: Statistics, filters: usize, unpruned_rows: u64) -> Statistics {
    let all = table.num_rows.get_value().copied().unwrap_or(0).max(1) as f64;
    let rows = (unpruned_rows as f64).min(all * FILTER_SELECTIVITY.powi(filters.min(4) as i32)).ceil();
    let scale = |count: Precision<usize>| count.map(|count| (count as f64 * rows / all).ceil() as usize);
    let shrink = |column: ColumnStatistics| ColumnStatistics {
        null_count: scale(column.null_count),
        byte_size: scale(column.byte_size),
        distinct_count: column.distinct_count.map(|distinct| distinct.min(rows as usize)),
        ..column
    };
    of_table(rows as u64, table.column_statistics.into_iter().map(shrink).collect())
}

pub(crate) fn for_workers(column: &ColumnStatistics) -> ColumnEstimate {
    let ends = column.min_value.get_value().zip(column.max_value.get_value());
    let bounds = |(min, max): (&ScalarValue, &ScalarValue)| {
        Bounds::from_scalars(&min.data_type(), vec![(Some(min.clone()), Some(max.clone()), None)])
    };
    ColumnEstimate {
        distinct: column.distinct_count.get_value().map_or(MANY_VALUES, |distinct| *distinct as f64),
        ends: ends.and_then(|ends| bounds(ends).ends(0)),
    }
}
