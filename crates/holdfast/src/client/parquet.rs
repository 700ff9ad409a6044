//! A result as one Parquet file, on standard output.

use std::io::{Write, stdout};
use std::sync::Arc;

use anyhow::Context;
use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{Field, Schema, SchemaRef};
use arrow::ipc::reader::StreamReader;
use holdfast_protocol::QueryId;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;

use super::api::Api;
use super::format::distinct_names;
use super::parquet_types::{ColumnTypes, parquet_schema};

/// A row group is held in memory until it is written.
const ROW_GROUP_BYTES: usize = 128 << 20;

/// Writes the pages from `first` on, and returns the number of their rows.
///
/// A file without its footer is of no use, so no page is acknowledged before the end. After a kill, `attach` then writes
/// the whole file again.
pub async fn write(api: &Api, id: &QueryId, first: u64) -> anyhow::Result<usize> {
    let (mut page, mut is_last) = api.arrow_page(id, first).await?;
    let columns = api.status(id).await?.columns.unwrap_or_default();
    let (types, sent) = (ColumnTypes::of(&columns)?, StreamReader::try_new(&page[..], None)?.schema());
    let schema = with_distinct_names(&sent, &types.convert(&RecordBatch::new_empty(sent.clone()))?);
    let properties = WriterProperties::builder().set_compression(Compression::ZSTD(Default::default())).build();
    let stored = parquet_schema(&schema).context("Parquet has no type for one of the columns; cast it to varchar")?;
    let options = ArrowWriterOptions::new().with_properties(properties).with_parquet_schema(stored);
    let mut writer = ArrowWriter::try_new_with_options(stdout(), schema.clone(), options)?;
    let (mut number, mut rows) = (first, 0);
    loop {
        for batch in StreamReader::try_new(&page[..], None)? {
            let batch = RecordBatch::try_new(schema.clone(), types.convert(&batch?)?)?;
            rows += batch.num_rows();
            writer.write(&batch)?;
        }
        if is_last {
            break;
        }
        if writer.in_progress_size() > ROW_GROUP_BYTES {
            writer.flush()?;
        }
        number += 1;
        (page, is_last) = api.arrow_page(id, number).await?;
    }
    writer.into_inner()?.flush()?;
    api.acknowledge(id, number).await?;
    Ok(rows)
}

/// The fields get the types of `converted`.
fn with_distinct_names(schema: &Schema, converted: &[ArrayRef]) -> SchemaRef {
    let names = distinct_names(schema.fields().iter().map(|field| field.name()));
    let fields = schema.fields().iter().zip(names).zip(converted);
    let fields =
        fields.map(|((field, name), values)| Field::new(name, values.data_type().clone(), field.is_nullable()));
    Arc::new(Schema::new(Vec::from_iter(fields)))
}
