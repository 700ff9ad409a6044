//! One execution of a scan: a pipeline from splits to batches, with its reads started ahead of their use.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::SchemaRef;
use datafusion::error::Result;
use datafusion::physical_plan::metrics::{Count, MetricBuilder};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};

use super::ScanExec;
use super::fetch::Chunks;
use super::row_group::OpenFile;
use crate::error::external;
use crate::footer::{Footer, RowGroup};
use crate::prune::Pruner;
use crate::schema::schema_of;
use crate::split::Split;

const FOOTERS_AHEAD: usize = 8;
const ROW_GROUPS_AHEAD: usize = 2;

pub struct Scan {
    exec: ScanExec,
    /// Of the columns that are read.
    schema: SchemaRef,
    batch_rows: usize,
    output_rows: Count,
    pruned_row_groups: Count,
    scanned_bytes: Count,
}

impl Scan {
    pub fn new(exec: ScanExec, batch_rows: usize) -> Arc<Self> {
        let output_rows = MetricBuilder::new(&exec.metrics).output_rows(0);
        let pruned_row_groups = MetricBuilder::new(&exec.metrics).counter("pruned_row_groups", 0);
        let scanned_bytes = MetricBuilder::new(&exec.metrics).counter("scanned_bytes", 0);
        let schema = schema_of(&exec.spec.columns);
        Arc::new(Self { schema, exec, batch_rows, output_rows, pruned_row_groups, scanned_bytes })
    }

    pub fn into_stream(self: Arc<Self>) -> BoxStream<'static, Result<RecordBatch>> {
        let [a, b, c, d] = [(); 4].map(|()| self.clone());
        stream::iter(0..self.exec.splits.len())
            .map(move |split| a.footer(split).map_ok(move |footer| (split, footer)))
            .buffered(FOOTERS_AHEAD)
            .map_ok(move |(split, footer)| stream::iter(b.row_groups(&b.exec.splits[split], footer)).map(Ok))
            .try_flatten()
            .map_ok(move |(file, row_group)| c.fetch(file, row_group))
            .try_buffered(ROW_GROUPS_AHEAD)
            .map_ok(move |(file, row_group, chunks)| stream::iter(d.clone().batches(&file, row_group, chunks)))
            .try_flatten()
            .boxed()
    }

    fn footer(&self, split: usize) -> impl Future<Output = Result<Arc<Footer>>> + use<> {
        let (footers, file) = (self.exec.reader.footers.clone(), self.exec.splits[split].file.clone());
        self.exec.reader.start(async move { footers.get(&file.pinned).await }).map_err(external)
    }

    /// Those of the split that the filters and hints, as they stand, cannot rule out.
    fn row_groups(&self, split: &Split, footer: Arc<Footer>) -> Vec<(Arc<OpenFile>, RowGroup)> {
        let file = Arc::new(OpenFile::new(self.exec.spec.clone(), &split.file, footer));
        let pruner = Pruner::new(&self.schema, self.exec.filters.iter().chain(&self.exec.hints));
        let keep = pruner.keep(&file.footer.row_counts(), |column| file.bounds(column));
        let in_split =
            file.footer.row_groups.iter().zip(keep).filter(|(group, _)| split.holds_row_group_at(group.offset));
        let (kept, pruned): (Vec<_>, Vec<_>) = in_split.partition(|(_, keep)| *keep);
        self.pruned_row_groups.add(pruned.len());
        kept.into_iter().map(|(row_group, _)| (file.clone(), *row_group)).collect()
    }

    fn fetch(
        &self,
        file: Arc<OpenFile>,
        row_group: RowGroup,
    ) -> impl Future<Output = Result<(Arc<OpenFile>, RowGroup, Chunks)>> + use<> {
        let footers = self.exec.reader.footers.clone();
        let fetch = async move {
            let chunks = Chunks::fetch(&footers, &file.footer, &row_group, file.stored_fields()).await?;
            Ok((file, row_group, chunks))
        };
        self.exec.reader.start(fetch).map_err(external)
    }

    fn batches(
        self: Arc<Self>,
        file: &Arc<OpenFile>,
        row_group: RowGroup,
        chunks: Chunks,
    ) -> impl Iterator<Item = Result<RecordBatch>> + use<> {
        self.scanned_bytes.add(chunks.bytes());
        let decoded = file.clone().decode(row_group, chunks, self.schema.clone(), self.batch_rows);
        let filtered = decoded.map(move |batch| self.filter(batch.map_err(external)?));
        filtered.filter(|batch| !matches!(batch, Ok(batch) if batch.num_rows() == 0))
    }

    fn filter(&self, mut batch: RecordBatch) -> Result<RecordBatch> {
        for filter in &self.exec.filters {
            let passed = filter.evaluate(&batch)?.cast_to(&arrow::datatypes::DataType::Boolean, None)?;
            batch = filter_record_batch(&batch, passed.into_array(batch.num_rows())?.as_boolean())?;
        }
        self.output_rows.add(batch.num_rows());
        Ok(batch.project(&self.exec.spec.output)?)
    }
}
