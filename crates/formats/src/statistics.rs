//! Estimates of what a table holds, for choosing between correct plans. They come from footers alone.

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::common::ColumnStatistics;
use datafusion::common::stats::Precision::{self, Absent, Inexact};
use datafusion::functions_aggregate::min_max::{MaxAccumulator, MinAccumulator};
use datafusion::logical_expr::Accumulator;
use datafusion::scalar::ScalarValue;
use holdfast_connector::statistics::MANY_VALUES;
pub use holdfast_connector::statistics::of_table;
use holdfast_tables::footer::{Footer, is_dictionary_encoded};
use holdfast_tables::prune::Bounds;
use holdfast_tables::schema::TableColumn;
use parquet::basic::Type;
use parquet::file::metadata::ColumnChunkMetaData;

/// How many files are looked at for the estimates that need more than bounds.
const SAMPLED_FILES: usize = 16;

/// For a table of `rows` rows, of which `bounds` describe `bounded_rows`, and `footers` are some or all of the files.
pub fn of_column(
    column: &TableColumn,
    rows: u64,
    bounds: &Bounds,
    bounded_rows: u64,
    footers: &[&Footer],
) -> ColumnStatistics {
    let data_type = column.field.data_type();
    let min = extreme(MinAccumulator::try_new(data_type), &bounds.min);
    let max = extreme(MaxAccumulator::try_new(data_type), &bounds.max);
    let nulls = bounds.nulls.iter().flatten().fold(0., |sum, nulls| sum + nulls as f64) / bounded_rows.max(1) as f64;
    let values = rows as f64 * (1. - nulls).max(0.);

    let sample = sample_chunks(column, footers);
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

/// The chunks of the first row group of some files, each with its number of rows.
fn sample_chunks<'a>(column: &TableColumn, footers: &[&'a Footer]) -> Vec<(&'a [ColumnChunkMetaData], f64)> {
    let first_chunks = |footer: &&'a Footer| {
        let row_group = footer.row_groups.first()?;
        Some((footer.chunks(row_group, column.identity.find(footer.fields())?), row_group.rows as f64))
    };
    footers.iter().step_by(footers.len().div_ceil(SAMPLED_FILES).max(1)).filter_map(first_chunks).collect()
}

/// The bytes that one value takes in memory.
fn width(data_type: &DataType, sample: &[(&[ColumnChunkMetaData], f64)]) -> f64 {
    const VIEW_BYTES: f64 = 16.;
    const INLINED_BYTES: f64 = 12.;
    let plain_bytes = |chunk: &ColumnChunkMetaData| {
        chunk.unencoded_byte_array_data_bytes().unwrap_or(chunk.uncompressed_size()) as f64
    };
    let bytes: f64 = sample.iter().flat_map(|(chunks, _)| chunks.iter().map(plain_bytes)).sum();
    let average = bytes / sample.iter().map(|(_, rows)| rows).sum::<f64>().max(1.);
    match data_type.primitive_width() {
        Some(width) => width as f64,
        None if *data_type == DataType::Boolean => 1.,
        None => VIEW_BYTES + if average > INLINED_BYTES { average } else { 0. },
    }
}

/// Extends the number of distinct values in the largest sampled chunk to a table of `values` values.
fn distinct_in_sample(sample: &[(&[ColumnChunkMetaData], f64)], values: f64) -> Option<f64> {
    let ([chunk], rows) = sample.iter().max_by(|a, b| a.1.total_cmp(&b.1))? else { return None };
    let drawn = rows - chunk.statistics().and_then(|statistics| statistics.null_count_opt()).unwrap_or(0) as f64;
    let seen = distinct_in_chunk(chunk, drawn)?.min(drawn);
    // Drawing n times from d equally likely values shows about d(1 - e^(-n/d)) of them. Solve that for d.
    let shown_by = |distinct: f64| distinct * -(-drawn / distinct).exp_m1();
    let (mut low, mut high) = (seen.max(1.), values.max(1.));
    for _ in 0..32 {
        let middle = (low * high).sqrt();
        *(if shown_by(middle) < seen { &mut low } else { &mut high }) = middle;
    }
    Some(high.round())
}

fn distinct_in_chunk(chunk: &ColumnChunkMetaData, values: f64) -> Option<f64> {
    if let Some(distinct) = chunk.statistics().and_then(|statistics| statistics.distinct_count_opt()) {
        return Some(distinct as f64);
    }
    let Some(dictionary_offset) = chunk.dictionary_page_offset().filter(|_| is_dictionary_encoded(chunk)) else {
        return (chunk.column_type() == Type::BYTE_ARRAY).then_some(values);
    };
    let entry_bytes = match chunk.column_type() {
        Type::INT32 | Type::FLOAT => 4.,
        Type::INT64 | Type::DOUBLE => 8.,
        Type::FIXED_LEN_BYTE_ARRAY => f64::from(chunk.column_descr().type_length()),
        _ => 4. + chunk.unencoded_byte_array_data_bytes().map_or(12., |bytes| bytes as f64 / values.max(1.)),
    };
    // The pages of indices hardly compress, so what compression saved was saved on the dictionary. Indices that go
    // round in a cycle are the exception, so the saving is capped at what a dictionary of this size could yield.
    const PAGE_HEADER_BYTES: i64 = 14;
    let stored = (chunk.data_page_offset() - dictionary_offset - PAGE_HEADER_BYTES).max(1) as f64;
    let saved =
        ((chunk.uncompressed_size() - chunk.compressed_size()) as f64).clamp(0., stored * (stored / 256.).min(8.));
    Some(((stored + saved) / entry_bytes).max(1.))
}
