//! The parts of values that Arrow's decoder drops without a word: the months of an `INTERVAL`, and the nanoseconds of an
//! `INT96` that is read in microseconds. Such a column is read once before it is decoded, to see that it has none.

use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use holdfast_tables::error::{Result, decoding, unsupported};
use holdfast_tables::footer::{Footer, RowGroup};
use parquet::basic::{ConvertedType, Type};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{FixedLenByteArrayType, Int96, Int96Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::serialized_reader::SerializedPageReader;

use crate::parquet::chunks::Chunks;

/// Whether `refuse` needs the whole of this column chunk.
pub fn may_have_any(chunk: &ColumnChunkMetaData) -> bool {
    chunk.column_type() == Type::INT96 || chunk.column_descr().converted_type() == ConvertedType::INTERVAL
}

/// Fails if decoding this field of the row group would change a value.
pub fn refuse(footer: &Footer, row_group: &RowGroup, field: usize, chunks: &Chunks) -> Result<()> {
    let (file, rows) = (&footer.file, row_group.rows as usize);
    let leaves = footer.chunks(row_group, field).iter().zip(footer.leaf_types(field));
    for (chunk, decoded) in leaves.filter(|(chunk, _)| may_have_any(chunk)) {
        let is_set = |bytes: Range<usize>| {
            decoding(file, || {
                any::<FixedLenByteArrayType>(chunk, chunks, rows, |it| {
                    it.data()[bytes.clone()].iter().any(|byte| *byte != 0)
                })
            })
        };
        let has_nanoseconds = |it: &Int96| (i64::from(it.data()[1]) << 32 | i64::from(it.data()[0])) % 1000 != 0;
        let (values, parts) = match decoded {
            DataType::Interval(IntervalUnit::DayTime) if is_set(0..4)? => ("intervals", "months"),
            DataType::Interval(IntervalUnit::YearMonth) if is_set(4..12)? => ("intervals", "days beside their months"),
            DataType::Timestamp(TimeUnit::Microsecond, _)
                if decoding(file, || any::<Int96Type>(chunk, chunks, rows, has_nanoseconds))? =>
            {
                ("INT96 timestamps", "nanoseconds")
            }
            _ => continue,
        };
        let column = chunk.column_path();
        return Err(unsupported(format!("the {values} in {column} of {file} have {parts}, which cannot be read")));
    }
    Ok(())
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
