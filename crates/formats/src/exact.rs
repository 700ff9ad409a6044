//! Statistics that are certain, so that a query may be answered from them. Those in `statistics` are only estimates.

use arrow::array::{Array, ArrayRef, UInt64Array};
use datafusion::functions_aggregate::min_max::{MaxAccumulator, MinAccumulator};
use datafusion::logical_expr::Accumulator;
use datafusion::scalar::ScalarValue;
use holdfast_connector::ExactStatistic;
use holdfast_tables::description::FileDescription;
use holdfast_tables::prune::{Bounds, has_exact_bounds};

/// Computes a statistic from the row counts of all extents of `files`, and each column's bounds in them.
pub fn from_descriptions<'a>(
    statistic: ExactStatistic,
    mut files: impl Iterator<Item = &'a dyn FileDescription> + Clone,
    rows: &UInt64Array,
    bounds: &[Bounds],
) -> Option<ScalarValue> {
    if !files.clone().all(FileDescription::has_exact_rows) {
        return None;
    }
    let mut of_column = |column: usize| {
        let bounds = bounds.get(column).filter(|_| files.all(FileDescription::has_exact_bounds))?;
        let non_nulls = rows.values().iter().zip(&bounds.nulls).map(|(rows, nulls)| rows.checked_sub(nulls?));
        Some((bounds, non_nulls))
    };
    match statistic {
        ExactStatistic::Rows => total(rows.iter()),
        ExactStatistic::NonNulls(column) => total(of_column(column)?.1),
        ExactStatistic::Min(column) => {
            let (Bounds { min, .. }, non_nulls) = of_column(column)?;
            extreme(MinAccumulator::try_new(min.data_type()).ok()?, min, non_nulls)
        }
        ExactStatistic::Max(column) => {
            let (Bounds { max, .. }, non_nulls) = of_column(column)?;
            extreme(MaxAccumulator::try_new(max.data_type()).ok()?, max, non_nulls)
        }
    }
}

fn total(mut counts: impl Iterator<Item = Option<u64>>) -> Option<ScalarValue> {
    counts.try_fold(0_i64, |sum, count| sum.checked_add_unsigned(count?)).map(ScalarValue::from)
}

fn extreme(
    mut accumulator: impl Accumulator,
    bounds: &ArrayRef,
    non_nulls: impl Iterator<Item = Option<u64>>,
) -> Option<ScalarValue> {
    // An extent without a bound may hold any value, unless all its rows are NULL.
    let is_complete = non_nulls.enumerate().all(|(group, count)| bounds.is_valid(group) || count == Some(0));
    if !(has_exact_bounds(bounds.data_type()) && is_complete) {
        return None;
    }
    accumulator.update_batch(std::slice::from_ref(bounds)).ok()?;
    accumulator.evaluate().ok()
}
