//! The one place where a scan chooses how to read a split.

use std::fmt::Debug;
use std::mem::discriminant;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::{Result, internal_err};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use holdfast_plan::reuse::Comparison;
use holdfast_plan::split::Split;
use holdfast_tables::file::Format;

use crate::prefetch::Parquet;
use crate::summary_rows::SummaryRows;
use crate::text::Text;
use crate::{ExtentFacts, ScanEvent, ScanExec};

/// Turns splits of one format, or of one source of handles, into rows.
///
/// Every attempt must give the same rows in the same order, or fail. Only a handle without a snapshot is exempt. The rows
/// of a split are those of its extents, one after the other, since a task may be cut between any two.
pub trait SplitReader: Debug + Send + Sync {
    /// The output columns of the rows in [`ScanExec::splits`] that pass the scan's filters. See [`ScanExec::filter_and_project`].
    fn read(&self, scan: ScanExec, batch_rows: usize) -> BoxStream<'static, Result<RecordBatch>>;

    /// The same rows, with word of where each extent begins. `comparisons` are among the scan's filters. A format that has
    /// bounds can say with which other thresholds the rows would be the same.
    fn read_by_extent(
        &self,
        scan: ScanExec,
        comparisons: Arc<[Comparison]>,
        batch_rows: usize,
    ) -> BoxStream<'static, Result<ScanEvent>> {
        let extents = stream::iter(Vec::from_iter(scan.splits.iter().flat_map(Split::extents)));
        let events = extents.flat_map(move |extent| {
            let validity = comparisons.iter().map(|comparison| comparison.validity(None, 0)).collect();
            let facts = ExtentFacts { validity, scanned_bytes: extent.bytes(), pruned_rows: 0, modified_ms: None };
            let rows = ScanExec { splits: [extent].into(), ..scan.clone() }.read(batch_rows);
            stream::iter([Ok(ScanEvent::Extent(facts))]).chain(rows.map_ok(ScanEvent::Rows))
        });
        events.boxed()
    }
}

impl ScanExec {
    pub(crate) fn read(&self, batch_rows: usize) -> BoxStream<'static, Result<RecordBatch>> {
        self.read_runs(|reader, scan| reader.read(scan, batch_rows))
    }

    /// Reads each run of splits that have one reader, in order.
    pub(crate) fn read_runs<T: Send + 'static>(
        &self,
        read: impl Fn(&dyn SplitReader, Self) -> BoxStream<'static, Result<T>>,
    ) -> BoxStream<'static, Result<T>> {
        let runs = self.splits.chunk_by(|a, b| {
            discriminant(&a.file.format) == discriminant(&b.file.format) && source_of(a) == source_of(b)
        });
        let streams = runs.map(|run| match self.reader_of(&run[0]) {
            Ok(reader) => read(reader, Self { splits: run.into(), ..self.clone() }),
            Err(error) => stream::iter([Err(error)]).boxed(),
        });
        stream::iter(Vec::from_iter(streams)).flatten().boxed()
    }

    fn reader_of(&self, split: &Split) -> Result<&dyn SplitReader> {
        match split.file.format {
            Format::Parquet => Ok(&Parquet),
            Format::SummaryRow => Ok(&SummaryRows),
            Format::Text(_) => Ok(&Text),
            Format::Handle => match source_of(split).and_then(|source| self.reader.sources.get(source)) {
                Some(reader) => Ok(reader.as_ref()),
                None => internal_err!("this worker has no reader for the table {}", self.table()),
            },
        }
    }
}

fn source_of(split: &Split) -> Option<&str> {
    split.handle().map(|(source, _)| source)
}
