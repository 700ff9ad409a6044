//! Copy-on-write: the rows that a data file keeps go to a new file, and the old one leaves the table.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};
use arrow::compute::filter_record_batch;
use arrow::datatypes::Int64Type;
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use futures::TryStreamExt;
use holdfast_iceberg::{Entry, Metadata};
use holdfast_plan::scan::{ColumnEstimate, ScanSpec};
use holdfast_plan::split::Split;
use holdfast_protocol::QueryError;
use holdfast_tables::error::internal;
use holdfast_tables::file::{DataFile, Format};
use holdfast_tables::invalid_text::bytes_column;
use holdfast_tables::schema::MetadataColumn;
use roaring::RoaringTreemap;

use crate::as_stored;
use crate::file::Files;

/// Runs a scan.
pub type ReadRows = Arc<dyn Fn(&ScanSpec, Split) -> Result<SendableRecordBatchStream> + Send + Sync>;

/// A scan of all of a file's rows, with the position of each last.
pub fn scan_of(table: &Metadata, entry: &Entry) -> Result<(ScanSpec, Split), QueryError> {
    let columns = Vec::from_iter(table.columns.iter().map(bytes_column).chain([MetadataColumn::Position.column()]));
    let (estimates, output) = (vec![ColumnEstimate { distinct: 1.0, ends: None }; columns.len()], 0..columns.len());
    let spec = ScanSpec::new("", columns, estimates, output.collect(), &[]).map_err(internal)?;
    let file = Arc::new(DataFile::new(entry.pin(&table.locator)?, Format::Parquet));
    Ok((spec, Split { file, extents: entry.extents() }))
}

pub async fn without(deleted: &RoaringTreemap, (spec, split): (ScanSpec, Split), files: &mut Files) -> Result<()> {
    let (mut rows, schema, first) = ((files.destination.read_rows)(&spec, split)?, files.schema(), files.written.len());
    while let Some(batch) = rows.try_next().await? {
        let positions = batch.column(schema.fields().len()).as_primitive::<Int64Type>();
        let kept = BooleanArray::from_unary(positions, |position| !deleted.contains(position as u64));
        files.append(&[], &as_stored(&filter_record_batch(&batch, &kept)?, &schema)?).await?;
        tokio::task::coop::consume_budget().await;
    }
    files.close_all().await?;
    files.written[first..].iter_mut().for_each(|file| file.is_copy = true);
    Ok(())
}
