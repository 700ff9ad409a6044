//! Estimates of what a table holds, for choosing between correct plans. They come from the files' descriptions alone.

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::common::ColumnStatistics;
use datafusion::common::stats::Precision::{self, Absent, Inexact};
use datafusion::functions_aggregate::min_max::{MaxAccumulator, MinAccumulator};
use datafusion::logical_expr::Accumulator;
use datafusion::scalar::ScalarValue;
use holdfast_connector::statistics::MANY_VALUES;
pub use holdfast_connector::statistics::of_table;
use holdfast_tables::description::{ColumnSample, FileDescription};
use holdfast_tables::prune::Bounds;
use holdfast_tables::schema::TableColumn;

/// How many files are looked at for the estimates that need more than bounds.
const SAMPLED_FILES: usize = 16;

/// For a table of `rows` rows, of which `bounds` describe `bounded_rows`, and which has `files` among its own.
pub fn of_column(
    column: &TableColumn,
    rows: u64,
    bounds: &Bounds,
    bounded_rows: u64,
    files: &[&dyn FileDescription],
) -> ColumnStatistics {
    let data_type = column.field.data_type();
    let min = extreme(MinAccumulator::try_new(data_type), &bounds.min);
    let max = extreme(MaxAccumulator::try_new(data_type), &bounds.max);
    let nulls = bounds.nulls.iter().flatten().fold(0., |sum, nulls| sum + nulls as f64) / bounded_rows.max(1) as f64;
    let values = rows as f64 * (1. - nulls).max(0.);

    let sampled = files.iter().step_by(files.len().div_ceil(SAMPLED_FILES).max(1));
    let sample = Vec::from_iter(sampled.filter_map(|file| file.sample(column)));
    let by_range = min.get_value().zip(max.get_value()).and_then(|(min, max)| values_between(min, max));
    // Where rows are clustered by the column, each chunk holds only its own range of the values.
    let stretches = by_range.zip(typical_values_between(bounds)).map_or(1., |(all, one)| all / one);
    // A key that comes in runs, as a customer does on the lines of an order, looks in one chunk as if it had few
    // values. Keys are dense, so their range says more.
    let is_key = |distinct: f64| data_type.is_integer() && distinct > MANY_VALUES && stretches < 2.;
    let by_sample = distinct_in_sample(&sample, values).map(|distinct| match by_range {
        Some(range) if is_key(distinct) && range < values => distinct.max(range / 2.),
        _ => distinct * stretches,
    });
    let by_sample = by_sample.or_else(|| distinct_constants(bounds));
    let distinct = [by_range, by_sample].into_iter().flatten().reduce(f64::min);
    ColumnStatistics {
        null_count: Inexact((nulls * rows as f64) as usize),
        min_value: min,
        max_value: max,
        sum_value: Absent,
        distinct_count: distinct.map_or(Absent, |distinct| Inexact(distinct.min(values).ceil() as usize)),
        byte_size: Inexact((width(data_type, &sample) * rows as f64) as usize),
    }
}

fn extreme(accumulator: datafusion::error::Result<impl Accumulator>, bounds: &ArrayRef) -> Precision<ScalarValue> {
    let value = accumulator.and_then(|mut accumulator| {
        accumulator.update_batch(std::slice::from_ref(bounds))?;
        accumulator.evaluate()
    });
    value.ok().filter(|value| !value.is_null()).map_or(Absent, Inexact)
}

/// How many values a discrete type has from `min` to `max`.
fn values_between(min: &ScalarValue, max: &ScalarValue) -> Option<f64> {
    let ordinal = |value: &ScalarValue| match value {
        ScalarValue::Date32(days) => days.map(f64::from),
        ScalarValue::Decimal128(unscaled, ..) => unscaled.map(|unscaled| unscaled as f64),
        _ if value.data_type().is_integer() || value.data_type() == DataType::Boolean => {
            f64::try_from(value.cast_to(&DataType::Float64).ok()?).ok()
        }
        _ => None,
    };
    Some(ordinal(max)? - ordinal(min)? + 1.)
}

/// How many values the bounds of one container span, on average over some of them.
fn typical_values_between(bounds: &Bounds) -> Option<f64> {
    let value = |bounds: &ArrayRef, container| ScalarValue::try_from_array(bounds, container).ok();
    let sampled = (0..bounds.min.len()).step_by(bounds.min.len().div_ceil(SAMPLED_FILES).max(1));
    let spans: Vec<f64> =
        sampled.filter_map(|at| values_between(&value(&bounds.min, at)?, &value(&bounds.max, at)?)).collect();
    (!spans.is_empty()).then(|| spans.iter().sum::<f64>() / spans.len() as f64)
}

/// Counts the values of a column that has only one in each container, as a partition column does.
fn distinct_constants(bounds: &Bounds) -> Option<f64> {
    let value = |container| ScalarValue::try_from_array(&bounds.min, container).ok();
    let distinct = || (0..bounds.min.len()).filter_map(value).collect::<std::collections::HashSet<_>>().len() as f64;
    (bounds.min.null_count() == 0 && bounds.min.as_ref() == bounds.max.as_ref()).then(distinct)
}

/// The bytes that one value takes in memory.
fn width(data_type: &DataType, sample: &[ColumnSample]) -> f64 {
    const VIEW_BYTES: f64 = 16.;
    const INLINED_BYTES: f64 = 12.;
    let bytes: f64 = sample.iter().map(|it| it.plain_bytes).sum();
    let average = bytes / sample.iter().map(|it| it.rows).sum::<f64>().max(1.);
    match data_type.primitive_width() {
        Some(width) => width as f64,
        None if *data_type == DataType::Boolean => 1.,
        None => VIEW_BYTES + if average > INLINED_BYTES { average } else { 0. },
    }
}

/// Extends the number of distinct values in the largest sampled extent to a table of `values` values.
fn distinct_in_sample(sample: &[ColumnSample], values: f64) -> Option<f64> {
    let largest = sample.iter().max_by(|a, b| a.rows.total_cmp(&b.rows))?;
    let drawn = largest.values;
    let seen = largest.distinct?.min(drawn);
    // Drawing n times from d equally likely values shows about d(1 - e^(-n/d)) of them. Solve that for d.
    let shown_by = |distinct: f64| distinct * -(-drawn / distinct).exp_m1();
    let (mut low, mut high) = (seen.max(1.), values.max(1.));
    for _ in 0..32 {
        let middle = (low * high).sqrt();
        *(if shown_by(middle) < seen { &mut low } else { &mut high }) = middle;
    }
    Some(high.round())
}
