//! One execution of a scan: a pipeline from splits to batches, with its reads started ahead of their use.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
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
use crate::footer::RowGroup;
use crate::prune::Pruner;
use crate::schema::schema_of;
use crate::split::Split;

const FOOTERS_AHEAD: usize = 8;
const ROW_GROUPS_AHEAD: usize = 2;

struct Fetched {
    file: Arc<OpenFile>,
    row_group: RowGroup,
    chunks: Chunks,
    /// The rows that are not deleted, if any may be.
    live: Option<BooleanBuffer>,
}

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
        let schema = schema_of(exec.spec.columns.iter());
        Arc::new(Self { schema, exec, batch_rows, output_rows, pruned_row_groups, scanned_bytes })
    }

    pub fn into_stream(self: Arc<Self>) -> BoxStream<'static, Result<RecordBatch>> {
        let [a, b, c, d] = [(); 4].map(|()| self.clone());
        stream::iter(0..self.exec.splits.len())
            .map(move |split| a.open(split).map_ok(move |file| (split, file)))
            .buffered(FOOTERS_AHEAD)
            .map_ok(move |(split, file)| stream::iter(b.row_groups(&b.exec.splits[split], file)).map(Ok))
            .try_flatten()
            .map_ok(move |(file, row_group)| c.fetch(file, row_group))
            .try_buffered(ROW_GROUPS_AHEAD)
            .map_ok(move |fetched| stream::iter(d.clone().batches(fetched)))
            .try_flatten()
            .boxed()
    }

    fn open(&self, split: usize) -> impl Future<Output = Result<Arc<OpenFile>>> + use<> {
        let (footers, columns) = (self.exec.reader.footers.clone(), self.exec.spec.columns.clone());
        let data = self.exec.splits[split].file.clone();
        let open = async move { OpenFile::new(columns, data.clone(), footers.get(&data.pinned).await?) };
        self.exec.reader.start(open).map_err(external)
    }

    /// Those of the split that the filters and hints, as they stand, cannot rule out.
    fn row_groups(&self, split: &Split, file: Arc<OpenFile>) -> Vec<(Arc<OpenFile>, RowGroup)> {
        let pruner = Pruner::new(&self.schema, self.exec.filters.iter().chain(&self.exec.hints));
        let keep = pruner.keep(&file.footer.row_counts(), |column| file.bounds(column));
        let in_split =
            file.footer.row_groups.iter().zip(keep).filter(|(group, _)| split.holds_row_group_at(group.offset));
        let (kept, pruned): (Vec<_>, Vec<_>) = in_split.partition(|(_, keep)| *keep);
        self.pruned_row_groups.add(pruned.len());
        kept.into_iter().map(|(row_group, _)| (file.clone(), *row_group)).collect()
    }

    fn fetch(&self, file: Arc<OpenFile>, row_group: RowGroup) -> impl Future<Output = Result<Fetched>> + use<> {
        let reader = self.exec.reader.clone();
        let fetch = async move {
            let chunks = Chunks::fetch(&reader.footers, &file.footer, &row_group, file.stored_fields());
            let (chunks, live) = tokio::try_join!(chunks, reader.deletes.live_rows(&file, row_group))?;
            Ok(Fetched { file, row_group, chunks, live })
        };
        self.exec.reader.start(fetch).map_err(external)
    }

    fn batches(self: Arc<Self>, fetched: Fetched) -> impl Iterator<Item = Result<RecordBatch>> {
        let Fetched { file, row_group, chunks, live } = fetched;
        self.scanned_bytes.add(chunks.bytes());
        let filtered = file.decode(row_group, chunks, self.batch_rows).enumerate().map(move |(number, batch)| {
            let mut batch = batch.map_err(external)?;
            if let Some(live) = &live {
                batch = filter_record_batch(&batch, &live.slice(number * self.batch_rows, batch.num_rows()).into())?;
            }
            self.filter(batch)
        });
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
