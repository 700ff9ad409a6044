//! Reads splits of CSV, JSON and Hive's text. `holdfast_text` decodes them; this fetches their bytes and makes the scan's
//! columns. No cache keeps text.

mod chunks;
mod columns;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::physical_plan::metrics::{Count, MetricBuilder};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future};
use holdfast_plan::reuse::Comparison;
use holdfast_protocol::QueryError;
use holdfast_tables::error::{external, internal};
use holdfast_tables::file::{DataFile, Format};
use holdfast_tables::text::TextFormat;
use holdfast_text::{LineError, RangeReader, Step, count_lines};
use itertools::Itertools;

use self::chunks::Chunks;
use self::columns::Columns;
use crate::{ExtentFacts, ScanEvent, ScanExec, SplitReader};

/// To name a line, those before the task's first are counted. Beyond this offset an error names a byte instead.
const MOST_COUNTED_BYTES: u64 = 1 << 30;

#[derive(Debug)]
pub struct Text;

impl SplitReader for Text {
    fn read(&self, scan: ScanExec, batch_rows: usize) -> BoxStream<'static, Result<RecordBatch>> {
        let rows = |event| future::ok(if let ScanEvent::Rows(rows) = event { Some(rows) } else { None });
        events(scan, None, batch_rows).try_filter_map(rows).boxed()
    }

    fn read_by_extent(
        &self,
        scan: ScanExec,
        comparisons: Arc<[Comparison]>,
        batch_rows: usize,
    ) -> BoxStream<'static, Result<ScanEvent>> {
        events(scan, Some(comparisons), batch_rows)
    }
}

/// Extents of one file that follow each other, and are read as one.
struct Run {
    file: Arc<DataFile>,
    format: Arc<TextFormat>,
    bytes: Range<u64>,
}

struct Scan {
    exec: ScanExec,
    /// Present if each extent is a run of its own, and is announced.
    comparisons: Option<Arc<[Comparison]>>,
    batch_rows: usize,
    runs: VecDeque<Run>,
    chunks: Chunks,
    current: Option<(Run, Columns, RangeReader)>,
    output_rows: Count,
    scanned_bytes: Count,
}

fn events(
    exec: ScanExec,
    comparisons: Option<Arc<[Comparison]>>,
    batch_rows: usize,
) -> BoxStream<'static, Result<ScanEvent>> {
    let mut runs = VecDeque::new();
    for split in exec.splits.iter() {
        let Format::Text(format) = &split.file.format else {
            return stream::iter([Err(external(internal("a split of text has another format")))]).boxed();
        };
        let join = |a: Range<u64>, b: Range<u64>| match a.end == b.start && comparisons.is_none() {
            true => Ok(a.start..b.end),
            false => Err((a, b)),
        };
        let ranges = split.extents.iter().map(|extent| extent.bytes.clone()).coalesce(join);
        runs.extend(ranges.map(|bytes| Run { file: split.file.clone(), format: format.clone(), bytes }));
    }
    let planned =
        |run: &Run| (run.file.clone(), RangeReader::stored_range(&run.format, run.file.pinned.size, &run.bytes));
    let scan = Scan {
        chunks: Chunks::new(&exec, runs.iter().map(planned)),
        output_rows: MetricBuilder::new(&exec.metrics).output_rows(0),
        scanned_bytes: MetricBuilder::new(&exec.metrics).counter("scanned_bytes", 0),
        current: None,
        exec,
        comparisons,
        batch_rows,
        runs,
    };
    let next = async |mut scan: Scan| Result::<_>::Ok(scan.next().await?.map(|events| (events, scan)));
    stream::try_unfold(scan, next).map_ok(|events| stream::iter(events).map(Ok)).try_flatten().boxed()
}

impl Scan {
    /// Takes one step, which may give no events. `None` at the end.
    async fn next(&mut self) -> Result<Option<Vec<ScanEvent>>> {
        let Some((run, columns, reader)) = &mut self.current else {
            return self.runs.pop_front().map(|run| self.begin(run)).transpose();
        };
        match reader.step() {
            Ok(Step::Rows(count, arrays)) if count > 0 => {
                let rows = self.exec.filter_and_project(columns.assemble(count, &arrays)?)?;
                let (count, most) = (rows.num_rows(), self.batch_rows);
                self.output_rows.add(count);
                // Where few rows pass, no operator above gets a chance to give way.
                tokio::task::coop::consume_budget().await;
                let batches = (0..count).step_by(most).map(|start| rows.slice(start, most.min(count - start)));
                return Ok(Some(batches.map(ScanEvent::Rows).collect()));
            }
            Ok(Step::Rows(..)) => {}
            Ok(Step::Fetch(offset)) => reader.push(self.chunks.get(&run.file, offset).await.map_err(external)?),
            Ok(Step::Done) => {
                let bytes = run.bytes.end - run.bytes.start;
                self.scanned_bytes.add(bytes as usize);
                self.exec.reader.columns.ticket().add_scanned(bytes);
                self.chunks.end_run();
                self.current = None;
            }
            Err(error) => return Err(external(describe(error, run, reader.first_byte(), &mut self.chunks).await)),
        }
        Ok(Some(Vec::new()))
    }

    fn begin(&mut self, run: Run) -> Result<Vec<ScanEvent>> {
        let columns = Columns::new(&self.exec.spec.columns, &run.file, &run.format).map_err(external)?;
        let reader = RangeReader::new(run.format.clone(), &columns.wanted, run.file.pinned.size, run.bytes.clone());
        let reader = reader.map_err(|error| external(error.in_file(&run.file.pinned, None)))?;
        let announcement = self.comparisons.as_ref().map(|comparisons| {
            let validity = comparisons.iter().map(|comparison| comparison.validity(None, 0)).collect();
            ScanEvent::Extent(ExtentFacts {
                validity,
                scanned_bytes: run.bytes.end - run.bytes.start,
                pruned_rows: 0,
                modified_ms: None,
            })
        });
        self.current = Some((run, columns, reader));
        Ok(announcement.into_iter().collect())
    }
}

async fn describe(error: LineError, run: &Run, first_byte: u64, chunks: &mut Chunks) -> QueryError {
    let count = async {
        let (mut offset, mut lines) = (0, 0);
        (first_byte <= MOST_COUNTED_BYTES).then_some(())?;
        while offset < first_byte {
            let bytes = chunks.get(&run.file, offset).await.ok()?;
            lines += count_lines(&run.format, &bytes[..bytes.len().min((first_byte - offset) as usize)]);
            offset += bytes.len() as u64;
        }
        Some(lines)
    };
    error.in_file(&run.file.pinned, count.await)
}
