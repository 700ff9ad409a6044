//! The parts of values that Arrow's decoder drops without a word: the months of an `INTERVAL`, and the nanoseconds of an
//! `INT96` that is read in microseconds. Such a column is read once before that decoder gets it, to see whether it has any.

use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use holdfast_tables::error::{Result, decoding, unsupported};
use holdfast_tables::footer::{Footer, RowGroup};
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use parquet::basic::{ConvertedType, Type};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{FixedLenByteArrayType, Int96, Int96Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::serialized_reader::SerializedPageReader;

use crate::parquet::chunks::Chunks;

/// Whether `exact_reader` needs the whole of this column chunk.
pub fn may_have_any(chunk: &ColumnChunkMetaData) -> bool {
    chunk.column_type() == Type::INT96 || chunk.column_descr().converted_type() == ConvertedType::INTERVAL
}

/// Returns a reader that decodes this field of the row group without changing a value, or fails if there is none.
pub fn exact_reader(
    footer: &Footer,
    row_group: &RowGroup,
    field: usize,
    chunks: &Chunks,
) -> Result<ArrowReaderMetadata> {
    let (file, rows) = (&footer.file, row_group.rows as usize);
    let leaves = footer.chunks(row_group, field).iter().zip(footer.leaf_types(field));
    let mut in_nanoseconds = Vec::new();
    for ((chunk, decoded), number) in
        leaves.zip(footer.first_leaf(field)..).filter(|((chunk, _), _)| may_have_any(chunk))
    {
        let is_set = |bytes: Range<usize>| {
            decoding(file, || {
                any::<FixedLenByteArrayType>(chunk, chunks, rows, |it| {
                    it.data()[bytes.clone()].iter().any(|byte| *byte != 0)
                })
            })
        };
        let any_time = |test: fn(i128) -> bool| {
            decoding(file, || any::<Int96Type>(chunk, chunks, rows, |it| test(nanoseconds(it))))
        };
        let (values, parts) = match decoded {
            DataType::Interval(IntervalUnit::DayTime) if is_set(0..4)? => ("intervals", "months"),
            DataType::Interval(IntervalUnit::YearMonth) if is_set(4..12)? => ("intervals", "days beside their months"),
            DataType::Timestamp(TimeUnit::Microsecond, _) if any_time(|it| it % 1000 != 0)? => {
                if !any_time(|it| i64::try_from(it).is_err())? {
                    in_nanoseconds.push(number);
                    continue;
                }
                ("INT96 timestamps", "both nanoseconds and years outside 1678 to 2261")
            }
            _ => continue,
        };
        let column = chunk.column_path();
        return Err(unsupported(format!("the {values} in {column} of {file} have {parts}, which cannot be read")));
    }
    if in_nanoseconds.is_empty() {
        Ok(footer.narrow_reader().clone())
    } else {
        footer.nanosecond_reader(&in_nanoseconds)
    }
}

pub fn int96(bytes: [u8; 12]) -> Int96 {
    let (mut time, word) = (Int96::new(), |n: usize| u32::from_le_bytes(bytes.as_chunks().0[n]));
    time.set_data(word(0), word(1), word(2));
    time
}

/// Of `INT96` values in the `PLAIN` encoding, each of which starts with the nanoseconds of its day.
pub fn are_whole_microseconds(values: &[u8]) -> bool {
    values.as_chunks::<12>().0.iter().all(|time| i64::from_le_bytes(time.as_chunks().0[0]) % 1000 == 0)
}

/// The nanoseconds since 1970.
fn nanoseconds(time: &Int96) -> i128 {
    const JULIAN_DAY_OF_1970: i128 = 2_440_588;
    let of_day = i64::from(time.data()[1]) << 32 | i64::from(time.data()[0]);
    (i128::from(time.data()[2].cast_signed()) - JULIAN_DAY_OF_1970) * i128::from(NANOSECONDS_IN_DAY)
        + i128::from(of_day)
}

fn any<T: parquet::data_type::DataType>(
    chunk: &ColumnChunkMetaData,
    chunks: &Chunks,
    rows: usize,
    test: impl Fn(&T::T) -> bool,
) -> Result<bool, ParquetError> {
    let pages = SerializedPageReader::new(Arc::new(chunks.clone()), chunk, rows, None)?;
    let mut reader = ColumnReaderImpl::<T>::new(chunk.column_descr_ptr(), Box::new(pages));
    loop {
        let mut values = Vec::new();
        let (.., levels) = reader.read_records(8192, Some(&mut Vec::new()), Some(&mut Vec::new()), &mut values)?;
        if values.iter().any(&test) {
            return Ok(true);
        }
        if levels == 0 {
            return Ok(false);
        }
    }
}
