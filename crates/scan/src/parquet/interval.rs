//! Parquet's `INTERVAL` holds months, days and milliseconds. Arrow's decoder drops the months without a word.

use std::sync::Arc;

use arrow::datatypes::{DataType, IntervalUnit};
use holdfast_tables::error::{Result, decoding, unsupported};
use holdfast_tables::footer::{Footer, RowGroup};
use parquet::basic::ConvertedType;
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::FixedLenByteArrayType;
use parquet::errors::ParquetError;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::serialized_reader::SerializedPageReader;

use crate::parquet::chunks::Chunks;

/// Fails if decoding this field of the row group would change a value.
pub fn refuse_months(footer: &Footer, row_group: &RowGroup, field: usize, chunks: &Chunks) -> Result<()> {
    // The file's own Arrow schema asks for the months, and then there is nothing else.
    if footer.fields()[field].data_type() == &DataType::Interval(IntervalUnit::YearMonth) {
        return Ok(());
    }
    let is_interval = |chunk: &&ColumnChunkMetaData| chunk.column_descr().converted_type() == ConvertedType::INTERVAL;
    for chunk in footer.chunks(row_group, field).iter().filter(is_interval) {
        if decoding(&footer.file, || has_months(chunk, chunks, row_group.rows as usize))? {
            let (column, file) = (chunk.column_path(), &footer.file);
            return Err(unsupported(format!("the intervals in {column} of {file} have months, which cannot be read")));
        }
    }
    Ok(())
}

fn has_months(chunk: &ColumnChunkMetaData, chunks: &Chunks, rows: usize) -> Result<bool, ParquetError> {
    let pages = SerializedPageReader::new(Arc::new(chunks.clone()), chunk, rows, None)?;
    let mut reader = ColumnReaderImpl::<FixedLenByteArrayType>::new(chunk.column_descr_ptr(), Box::new(pages));
    loop {
        let mut values = Vec::new();
        let (.., levels) = reader.read_records(8192, Some(&mut Vec::new()), Some(&mut Vec::new()), &mut values)?;
        if values.iter().any(|value| !value.data().starts_with(&[0; 4])) {
            return Ok(true);
        }
        if levels == 0 {
            return Ok(false);
        }
    }
}
