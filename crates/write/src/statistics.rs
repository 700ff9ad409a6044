//! What a manifest says of a file, from the file's own footer.

use std::collections::BTreeMap;

use bytes::Bytes;
use holdfast_plan::write::{Metrics, WrittenColumn, WrittenColumns, WrittenFile};
use parquet::basic::ConvertedType;
use parquet::file::metadata::ParquetMetaData;
use parquet::file::statistics::{Statistics, ValueStatistics};

use crate::values::decimal;

pub fn describe(
    name: String,
    bytes: u64,
    partition: Vec<Option<Bytes>>,
    footer: &ParquetMetaData,
    metrics: &BTreeMap<i32, Metrics>,
) -> WrittenFile {
    let leaves = footer.file_metadata().schema_descr().num_columns();
    let columns = Vec::from_iter((0..leaves).filter_map(|leaf| column(footer, leaf, metrics)));
    WrittenFile {
        name,
        bytes,
        rows: footer.file_metadata().num_rows() as u64,
        partition,
        row_group_offsets: footer.row_groups().iter().map(|group| group.column(0).byte_range().0 as i64).collect(),
        columns: WrittenColumns::encode(&columns),
        deletes: None,
    }
}

fn column(footer: &ParquetMetaData, leaf: usize, metrics: &BTreeMap<i32, Metrics>) -> Option<WrittenColumn> {
    let descriptor = footer.file_metadata().schema_descr().column(leaf);
    let chunks = || footer.row_groups().iter().map(|group| group.column(leaf));
    let id = descriptor.self_type().get_basic_info().id();
    let mode = *metrics.get(&id).filter(|mode| **mode != Metrics::None)?;
    let sized = WrittenColumn {
        id,
        bytes: chunks().map(|chunk| chunk.compressed_size() as u64).sum(),
        ..WrittenColumn::default()
    };
    if descriptor.max_rep_level() > 0 {
        return Some(sized);
    }
    let is_decimal = descriptor.converted_type() == ConvertedType::DECIMAL;
    let has_values = |chunk: &&parquet::file::metadata::ColumnChunkMetaData| {
        chunk.statistics().and_then(Statistics::null_count_opt) != Some(chunk.num_values() as u64)
    };
    let ranges: Option<Vec<[Value; 2]>> =
        chunks().filter(has_values).map(|chunk| range(chunk.statistics()?, is_decimal)).collect();
    let widest = ranges.into_iter().flatten().reduce(|[low, high], [other_low, other_high]| {
        [if other_low < low { other_low } else { low }, if other_high > high { other_high } else { high }]
    });
    let is_exact = |statistics: &Statistics| statistics.min_is_exact() && statistics.max_is_exact();
    let is_text = descriptor.converted_type() == ConvertedType::UTF8;
    // Iceberg's Java library fails at a bound that is not UTF-8.
    let is_legible = |bound: &Value| !is_text || matches!(bound, Value::Bytes(text) if str::from_utf8(text).is_ok());
    let bounds = widest.filter(|range| range.iter().all(is_legible)).and_then(|range| match (mode, range) {
        (Metrics::Truncate(most), [Value::Bytes(low), Value::Bytes(high)]) => {
            let range = if is_text { cut_text(&low, &high, most) } else { cut_bytes(&low, &high, most) };
            range.map(|range| range.map(Value::Bytes))
        }
        (Metrics::Truncate(_), range) => Some(range),
        (Metrics::Full, range) => {
            chunks().filter(has_values).all(|it| it.statistics().is_some_and(is_exact)).then_some(range)
        }
        (Metrics::Counts | Metrics::None, _) => None,
    });
    Some(WrittenColumn {
        nulls: chunks().map(|chunk| chunk.statistics()?.null_count_opt()).sum(),
        nans: chunks().map(|chunk| chunk.statistics()?.nan_count_opt()).sum(),
        bounds: bounds.map(|range| range.map(Value::into_bytes)),
        ..sized
    })
}

fn cut_bytes(low: &[u8], high: &[u8], most: usize) -> Option<[Vec<u8>; 2]> {
    cut(low, high, most, |byte| byte.checked_add(1))
}

fn cut_text(low: &[u8], high: &[u8], most: usize) -> Option<[Vec<u8>; 2]> {
    let letters = |text| str::from_utf8(text).ok().map(|text| Vec::from_iter(text.chars()));
    let range = cut(&letters(low)?, &letters(high)?, most, |letter| char::from_u32(u32::from(letter) + 1))?;
    Some(range.map(|letters| String::from_iter(letters).into_bytes()))
}

/// An upper bound that is cut must be raised, which is not always possible.
fn cut<T: Copy>(low: &[T], high: &[T], most: usize, next: impl Fn(T) -> Option<T>) -> Option<[Vec<T>; 2]> {
    let raised = || (0..most).rev().find_map(|last| Some([&high[..last], &[next(high[last])?]].concat()));
    Some([low[..low.len().min(most)].to_vec(), if high.len() <= most { high.to_vec() } else { raised()? }])
}

/// Those of one column compare as Iceberg compares them.
#[derive(PartialEq, PartialOrd)]
enum Value {
    Boolean(bool),
    Int(i32),
    Long(i64),
    Float(f32),
    Double(f64),
    Decimal(i128),
    Bytes(Vec<u8>),
}

/// Long texts come cut short, in such a way that they are still bounds. A zero stands for both zeros.
fn range(statistics: &Statistics, is_decimal: bool) -> Option<[Value; 2]> {
    fn both<T>(of: &ValueStatistics<T>, value: impl Fn(&T) -> Value) -> Option<[Value; 2]> {
        Some([value(of.min_opt()?), value(of.max_opt()?)])
    }
    let range = match statistics {
        Statistics::Boolean(of) => both(of, |it| Value::Boolean(*it)),
        Statistics::Int32(of) if is_decimal => both(of, |it| Value::Decimal((*it).into())),
        Statistics::Int64(of) if is_decimal => both(of, |it| Value::Decimal((*it).into())),
        Statistics::Int32(of) => both(of, |it| Value::Int(*it)),
        Statistics::Int64(of) => both(of, |it| Value::Long(*it)),
        Statistics::Float(of) => both(of, |it| Value::Float(*it)),
        Statistics::Double(of) => both(of, |it| Value::Double(*it)),
        Statistics::ByteArray(of) => both(of, |it| Value::Bytes(it.data().to_vec())),
        Statistics::FixedLenByteArray(of) if is_decimal => both(of, |it| Value::Decimal(signed(it.data()))),
        // Iceberg's libraries disagree about the order of UUIDs.
        Statistics::FixedLenByteArray(_) | Statistics::Int96(_) => None,
    };
    let [low, high] = range.filter(|[low, high]| low <= high)?;
    Some([low.with_zero_as(-0.0), high.with_zero_as(0.0)])
}

fn signed(big_endian: &[u8]) -> i128 {
    let sign = if big_endian.first().is_some_and(|byte| *byte >= 0x80) { -1 } else { 0 };
    big_endian.iter().fold(sign, |number, byte| (number << 8) | i128::from(*byte))
}

impl Value {
    fn with_zero_as(self, zero: f32) -> Self {
        match self {
            Self::Float(0.0) => Self::Float(zero),
            Self::Double(0.0) => Self::Double(zero.into()),
            other => other,
        }
    }

    fn into_bytes(self) -> Bytes {
        Bytes::from(match self {
            Self::Boolean(truth) => vec![u8::from(truth)],
            Self::Int(number) => number.to_le_bytes().into(),
            Self::Long(number) => number.to_le_bytes().into(),
            Self::Float(number) => number.to_le_bytes().into(),
            Self::Double(number) => number.to_le_bytes().into(),
            Self::Decimal(unscaled) => decimal(unscaled),
            Self::Bytes(bytes) => bytes,
        })
    }
}
