//! Gives the summary rows that stand for data files. Their values are in their splits, so nothing is read.

use arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use holdfast_protocol::Optimization;
use holdfast_tables::schema::{TableColumn, schema_of};

use crate::{ScanExec, SplitReader};

#[derive(Debug)]
pub struct SummaryRows;

impl SplitReader for SummaryRows {
    fn read(&self, scan: ScanExec, _: usize) -> BoxStream<'static, Result<RecordBatch>> {
        stream::once(async move { rows(&scan) }).boxed()
    }
}

/// A row for each of the scan's splits that passes its filters.
fn rows(exec: &ScanExec) -> Result<RecordBatch> {
    Optimization::SummaryRows.record(exec.splits.len());
    let values = |column: &TableColumn| {
        let of_splits =
            exec.splits.iter().map(|split| split.file.constant(column).cloned()).collect::<Option<Vec<_>>>();
        ScalarValue::iter_to_array(of_splits.ok_or_else(|| internal_datafusion_err!("a summary row lacks a column"))?)
    };
    let columns = exec.spec.columns.iter().map(values).collect::<Result<_>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(exec.splits.len()));
    let rows = RecordBatch::try_new_with_options(schema_of(exec.spec.columns.iter()), columns, &options)?;
    exec.filter_and_project(rows)
}
