//! Reads and writes the history's Parquet files, which are small enough to be held whole.

use arrow::array::AsArray;
use arrow::datatypes::{Int64Type, TimestampMicrosecondType};
use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::arrow::{ArrowWriter, ProjectionMask};
use parquet::basic::{Compression, Encoding};
use parquet::errors::Result;
use parquet::file::properties::WriterProperties;

use super::row::{self, Row};

const ROW_GROUP_ROWS: usize = 64 << 10;
/// Few, because the text of one statement may have a megabyte.
const BATCH_ROWS: usize = 128;

/// Makes a file of the rows of the `merged` files, followed by `rows`.
pub fn write(merged: Vec<Bytes>, rows: &[Row]) -> Result<Vec<u8>> {
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_max_row_group_row_count(Some(ROW_GROUP_ROWS));
    for time in ["created", "end"] {
        properties = properties
            .set_column_dictionary_enabled(time.into(), false)
            .set_column_encoding(time.into(), Encoding::DELTA_BINARY_PACKED);
    }
    let mut writer = ArrowWriter::try_new(Vec::new(), row::schema(), Some(properties.build()))?;
    for file in merged {
        for batch in ParquetRecordBatchReaderBuilder::try_new(file)?.with_batch_size(BATCH_ROWS).build()? {
            writer.write(&batch?)?;
        }
    }
    for some in rows.chunks(BATCH_ROWS) {
        writer.write(&row::to_batch(some))?;
    }
    writer.into_inner()
}

/// Calls `visit` with the [`Row::identity`] of each row of a file.
pub fn for_each_identity(file: Bytes, mut visit: impl FnMut((i64, i64))) -> Result<()> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(file)?;
    let columns = ProjectionMask::columns(reader.parquet_schema(), ["end", "_key"]);
    for batch in reader.with_projection(columns).build()? {
        let batch = batch?;
        let ends = batch.column(0).as_primitive::<TimestampMicrosecondType>().values();
        let keys = batch.column(1).as_primitive::<Int64Type>().values();
        ends.iter().copied().zip(keys.iter().copied()).for_each(&mut visit);
    }
    Ok(())
}
