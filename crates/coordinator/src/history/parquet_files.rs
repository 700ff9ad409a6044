//! Reads and writes the history's Parquet files, which are small enough to be held whole.

use arrow::array::{AsArray, BooleanArray, RecordBatch, new_null_array};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{Int64Type, TimestampMicrosecondType};
use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::arrow::{ArrowWriter, ProjectionMask};
use parquet::basic::{Compression, Encoding};
use parquet::errors::Result;
use parquet::file::properties::WriterProperties;

use super::manifest::{File, Period};
use super::row::{self, Row};

const ROW_GROUP_ROWS: usize = 64 << 10;
/// Few, because the text of one statement may have a megabyte.
const BATCH_ROWS: usize = 128;
/// A guess, for rows whose lines are gone.
const LINE_BYTES_BESIDE_SQL: u64 = 600;

fn writer() -> Result<ArrowWriter<Vec<u8>>> {
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_max_row_group_row_count(Some(ROW_GROUP_ROWS));
    for time in ["created", "end"] {
        properties = properties
            .set_column_dictionary_enabled(time.into(), false)
            .set_column_encoding(time.into(), Encoding::DELTA_BINARY_PACKED);
    }
    ArrowWriter::try_new(Vec::new(), row::schema(), Some(properties.build()))
}

/// Makes a file of the rows of the `merged` files, followed by `rows`.
pub fn write(merged: Vec<Bytes>, rows: &[Row]) -> Result<Vec<u8>> {
    let mut writer = writer()?;
    for file in merged {
        for batch in ParquetRecordBatchReaderBuilder::try_new(file)?.with_batch_size(BATCH_ROWS).build()? {
            writer.write(&with_all_columns(&batch?)?)?;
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

/// When the rows of a file were created.
pub fn created_in(file: Bytes) -> Result<Period> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(file)?;
    let (column, mut all) = (ProjectionMask::columns(reader.parquet_schema(), ["created"]), Vec::new());
    for batch in reader.with_projection(column).build()? {
        all.extend(times(&batch?, "created"));
    }
    Ok(Period::of(all.into_iter()))
}

/// Makes a file of the rows whose identity `is_wanted`, if there are any. Its description has no name or date yet.
pub fn copy_rows(file: Bytes, mut is_wanted: impl FnMut((i64, i64)) -> bool) -> Result<Option<(Vec<u8>, File)>> {
    let mut wanted = Vec::new();
    for_each_identity(file.clone(), |identity| wanted.push(Some(is_wanted(identity))))?;
    if !wanted.contains(&Some(true)) {
        return Ok(None);
    }
    let (mut wanted, mut writer) = (wanted.into_iter(), writer()?);
    let (mut created, mut ends, mut line_bytes) = (Vec::new(), Vec::new(), 0);
    for batch in ParquetRecordBatchReaderBuilder::try_new(file)?.with_batch_size(BATCH_ROWS).build()? {
        let batch = batch?;
        let batch = filter_record_batch(&batch, &BooleanArray::from_iter(wanted.by_ref().take(batch.num_rows())))?;
        created.extend(times(&batch, "created"));
        ends.extend(times(&batch, "end"));
        let texts = batch["query"].as_string_view().iter().flatten();
        line_bytes += texts.map(|sql| LINE_BYTES_BESIDE_SQL + sql.len() as u64).sum::<u64>();
        writer.write(&with_all_columns(&batch)?)?;
    }
    let (copy, rows) = (writer.into_inner()?, ends.len() as u64);
    let (created, end) = (Period::of(created.into_iter()), Period::of(ends.into_iter()));
    let file = File { name: String::new(), rows, bytes: copy.len() as u64, line_bytes, created, end, written_at_us: 0 };
    Ok(Some((copy, file)))
}

/// The columns that were added after a file was written are NULL.
fn with_all_columns(batch: &RecordBatch) -> Result<RecordBatch> {
    let schema = row::schema();
    let columns = schema.fields().iter().map(|field| {
        let stored = batch.column_by_name(field.name()).cloned();
        stored.unwrap_or_else(|| new_null_array(field.data_type(), batch.num_rows()))
    });
    Ok(RecordBatch::try_new(schema.clone(), columns.collect())?)
}

fn times(batch: &RecordBatch, column: &str) -> Vec<i64> {
    batch[column].as_primitive::<TimestampMicrosecondType>().values().to_vec()
}
