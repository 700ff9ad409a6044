//! A scan that says where each extent begins, so that its reader can keep what it makes of some of them.
//!
//! It prefetches across extents and files like any other scan.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::error::Result;
use futures::future::OptionFuture;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use holdfast_partials::Validity;
use holdfast_plan::reuse::Comparison;
use holdfast_tables::footer::RowGroup;

use crate::ScanExec;
use crate::parquet::row_group::OpenFile;
use crate::prefetch::{PREFETCH_ROW_GROUPS, Scan};

pub enum ScanEvent {
    /// The next extent begins. Each extent of the scan's splits does so once, in order, even if it has no rows.
    Extent(ExtentFacts),
    Rows(RecordBatch),
}

pub struct ExtentFacts {
    /// For each comparison, the thresholds with which the extent would give the same rows.
    pub validity: Vec<Validity>,
    /// The stored size of what is read of it.
    pub scanned_bytes: u64,
    /// Its rows that are not read, because their bounds rule them out.
    pub pruned_rows: u64,
    /// When its file was written, in milliseconds since 1970, if that is known.
    pub modified_ms: Option<i64>,
}

/// The extents that begin before a row group, and that row group unless the file ends first.
type Step = (Vec<ExtentFacts>, Option<(Arc<OpenFile>, RowGroup)>);

impl ScanExec {
    /// Executes the scan. `comparisons` are among its filters.
    pub fn by_extent(&self, comparisons: &[Comparison], batch_rows: usize) -> BoxStream<'static, Result<ScanEvent>> {
        let comparisons: Arc<[Comparison]> = comparisons.into();
        self.read_runs(|reader, scan| reader.read_by_extent(scan, comparisons.clone(), batch_rows))
    }
}

pub(crate) fn of_parquet(scan: Arc<Scan>, comparisons: Arc<[Comparison]>) -> BoxStream<'static, Result<ScanEvent>> {
    scan.take_over_head_start();
    let fetcher = scan.clone();
    let start = move |(extents, row_group): Step| {
        let fetch = OptionFuture::from(row_group.map(|(file, row_group)| fetcher.start_fetch(file, row_group)));
        async move {
            let batches = fetch.await.transpose()?.flatten().into_iter().flatten();
            let extents = extents.into_iter().map(|facts| Ok(ScanEvent::Extent(facts)));
            Result::<_>::Ok(stream::iter(extents.chain(batches.map(|batch| batch.map(ScanEvent::Rows)))))
        }
    };
    let files = scan.clone().files();
    let steps = files.map_ok(move |(split, file)| stream::iter(steps(&scan, split, &file, &comparisons)).map(Ok));
    steps.try_flatten().map_ok(start).try_buffered(PREFETCH_ROW_GROUPS).try_flatten().boxed()
}

fn steps(scan: &Scan, split: usize, file: &Arc<OpenFile>, comparisons: &[Comparison]) -> Vec<Step> {
    let split = &scan.exec.splits[split];
    let wanted = Vec::from_iter(scan.row_groups(split, file.clone()).into_iter().map(|(_, it)| it.index));
    // A file's bounds of text are those of its bytes, which need not be UTF-8.
    let bounds_of = |&Comparison { column, .. }: &Comparison| {
        let is_stored_text = file.field(column).is_some() && file.columns[column].field.data_type().is_string();
        (!is_stored_text).then(|| file.bounds(column))
    };
    let bounds = Vec::from_iter(comparisons.iter().map(bounds_of));
    let (mut steps, mut begun) = (Vec::new(), Vec::new());
    for extent in split.extents() {
        let validity = vec![Validity::default(); comparisons.len()];
        let modified_ms = Some(file.footer.modified_ms);
        let (mut facts, mut read) =
            (ExtentFacts { validity, scanned_bytes: 0, pruned_rows: 0, modified_ms }, Vec::new());
        let own = file.footer.row_groups.iter().enumerate().filter(|(_, it)| extent.holds_row_group_at(it.offset));
        for (position, row_group) in own {
            for ((validity, comparison), bounds) in facts.validity.iter_mut().zip(comparisons).zip(&bounds) {
                validity.intersect(comparison.validity(bounds.as_ref(), position));
            }
            if wanted.contains(&row_group.index) {
                let fields = (0..file.columns.len()).filter_map(|column| file.field(column));
                let chunks = fields.flat_map(|field| file.footer.chunks(row_group, field));
                facts.scanned_bytes += chunks.map(|chunk| chunk.compressed_size() as u64).sum::<u64>();
                read.push((file.clone(), *row_group));
            } else {
                facts.pruned_rows += row_group.rows;
            }
        }
        begun.push(facts);
        steps.extend(read.into_iter().map(|row_group| (std::mem::take(&mut begun), Some(row_group))));
    }
    steps.extend((!begun.is_empty()).then_some((begun, None)));
    steps
}
