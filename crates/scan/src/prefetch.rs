//! One execution of a scan of Parquet files: a pipeline from splits to batches, which prefetches footers and row groups.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::SchemaRef;
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::metrics::{Count, MetricBuilder};
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt};
use holdfast_plan::reuse::Comparison;
use holdfast_plan::split::Split;
use holdfast_protocol::Optimization;
use holdfast_sharing::{Priority, Shares};
use holdfast_tables::error::{external, internal};
use holdfast_tables::file::Format;
use holdfast_tables::footer::RowGroup;
use holdfast_tables::prune::Pruner;
use holdfast_tables::schema::schema_of;
use parking_lot::Mutex;

use crate::exec::is_dynamic;
use crate::filter::{Filters, Selection};
use crate::head_start::Early;
use crate::idle_cores::Backlog;
use crate::parquet::row_group::{OpenFile, RowGroupReader, Wanted};
use crate::skipping::strategy::{Strategist, Strategy};
use crate::{ScanEvent, ScanExec, SplitReader, by_extent};
use holdfast_store::gate::{Gate, Permit};

/// A store takes longer to answer than a row group takes to decode, so many requests must be on their way at once.
pub(crate) const PREFETCH_FOOTERS: usize = 16;
pub(crate) const PREFETCH_ROW_GROUPS: usize = 32;
/// A scan may have this much, or else one row group, whatever other scans have taken of the worker's memory.
const OWN_BYTES: u64 = 4 << 20;

#[derive(Debug)]
pub struct Parquet;

impl SplitReader for Parquet {
    fn read(&self, scan: ScanExec, batch_rows: usize) -> BoxStream<'static, Result<RecordBatch>> {
        Scan::new(scan, batch_rows).into_stream()
    }

    fn read_by_extent(
        &self,
        scan: ScanExec,
        comparisons: Arc<[Comparison]>,
        batch_rows: usize,
    ) -> BoxStream<'static, Result<ScanEvent>> {
        by_extent::of_parquet(Scan::new(scan, batch_rows), comparisons)
    }
}

pub struct Scan {
    pub(crate) exec: ScanExec,
    output: SchemaRef,
    pub(crate) filters: Filters,
    read: SchemaRef,
    pub(crate) strategist: Strategist,
    dynamic: Vec<Arc<dyn PhysicalExpr>>,
    own_room: Arc<Gate>,
    /// What a head start has opened and begun to fetch.
    early: Mutex<Early>,
    backlog: Arc<Backlog>,
    batch_rows: usize,
    output_rows: Count,
    pruned_row_groups: Count,
    scanned_bytes: Count,
    fetched_bytes: Count,
}

impl Scan {
    pub fn new(exec: ScanExec, batch_rows: usize) -> Arc<Self> {
        let read = schema_of(exec.spec.columns.iter());
        let counter = |name| MetricBuilder::new(&exec.metrics).counter(name, 0);
        let (dynamic, fixed): (Vec<_>, Vec<_>) = exec.hints.iter().cloned().partition(is_dynamic);
        Arc::new(Self {
            output: exec.spec.schema(),
            filters: Filters::new(&exec.filters, &exec.may_fail, &dynamic, &read),
            strategist: Strategist::new(&exec, &read, Pruner::new(&read, exec.filters.iter().chain(&fixed))),
            read,
            dynamic,
            own_room: Gate::new(OWN_BYTES, Shares::default()),
            early: Mutex::default(),
            backlog: Backlog::new(exec.reader.ahead.clone()),
            batch_rows,
            output_rows: MetricBuilder::new(&exec.metrics).output_rows(0),
            pruned_row_groups: counter("pruned_row_groups"),
            scanned_bytes: counter("scanned_bytes"),
            fetched_bytes: counter("fetched_bytes"),
            exec,
        })
    }

    pub fn into_stream(self: Arc<Self>) -> BoxStream<'static, Result<RecordBatch>> {
        let take_over = async move {
            self.take_over_head_start();
            self.clone().files_and_row_groups().map_ok(move |(file, row_group)| self.start_fetch(file, row_group))
        };
        take_over
            .flatten_stream()
            .try_buffered(PREFETCH_ROW_GROUPS)
            .map_ok(|batches| stream::iter(batches.into_iter().flatten()))
            .try_flatten()
            .boxed()
    }

    pub(crate) fn take_over_head_start(&self) {
        *self.early.lock() = self.exec.head_start.take();
    }

    /// Opens the file of each split, and gives it with the split's number, in order.
    pub(crate) fn files(self: Arc<Self>) -> impl Stream<Item = Result<(usize, Arc<OpenFile>)>> + Send {
        let opener = self.clone();
        stream::iter(0..self.exec.splits.len())
            .map(move |split| opener.open(split).map_ok(move |file| (split, file)))
            .buffered(PREFETCH_FOOTERS)
    }

    /// All that has to be read, in order.
    pub fn files_and_row_groups(self: Arc<Self>) -> impl Stream<Item = Result<(Arc<OpenFile>, RowGroup)>> + Send {
        self.clone()
            .files()
            .map_ok(move |(split, file)| stream::iter(self.row_groups(&self.exec.splits[split], file)).map(Ok))
            .try_flatten()
    }

    pub(crate) fn open(&self, split: usize) -> impl Future<Output = Result<Arc<OpenFile>>> + use<> {
        let (footers, spec) = (self.exec.reader.footers.clone(), self.exec.spec.clone());
        let data = self.exec.splits[split].file.clone();
        let stashed = || self.exec.reader.columns.stash().footer(&data.pinned);
        let known = self.early.lock().footer(&data.pinned).or_else(stashed);
        let is_cached = known.is_some() || footers.has(&data.pinned);
        let waiting = (!is_cached).then(|| self.exec.reader.columns.ticket().awaits_store());
        let accepted = self.exec.reader.accepted;
        let open = async move {
            // Head starts and reading ahead also come here, without the choice of a reader in `split_reader`.
            if data.format != Format::Parquet {
                return Err(internal("only a Parquet file can be opened ahead of its scan"));
            }
            let (footer, whole) = match known {
                Some(footer) => (footer, Default::default()),
                None => footers.open(&data.pinned).await?,
            };
            drop(waiting);
            footer.written.iter().try_for_each(|written| written.check(accepted))?;
            spec.schema_check.iter().try_for_each(|check| check.apply(&data, &*footer))?;
            let footer = if spec.ignores_statistics { Arc::new(footer.without_statistics()) } else { footer };
            OpenFile::keeping(spec.columns.clone(), data, (footer, whole))
        };
        self.exec.reader.start(is_cached, open).map_err(external)
    }

    /// Those of the split that the filters and hints, as they stand, cannot rule out.
    pub(crate) fn row_groups(&self, split: &Split, file: Arc<OpenFile>) -> Vec<(Arc<OpenFile>, RowGroup)> {
        let keep = |pruner: &Pruner| pruner.for_footers().keep(&file.footer.row_counts(), |column| file.bounds(column));
        let keep = keep(&self.strategist.pruner)
            .into_iter()
            .zip(keep(&Pruner::new(&self.read, &self.dynamic)))
            .map(|(a, b)| (a && b) || !Optimization::RowGroupPruning.is_enabled());
        let in_split =
            file.footer.row_groups.iter().zip(keep).filter(|(group, _)| split.holds_row_group_at(group.offset));
        let (kept, pruned): (Vec<_>, Vec<_>) = in_split.partition(|(_, keep)| *keep);
        self.pruned_row_groups.add(pruned.len());
        Optimization::RowGroupPruning.record(pruned.len());
        kept.into_iter().map(|(row_group, _)| (file.clone(), *row_group)).collect()
    }

    /// The fetch runs by itself, whatever the task is doing, as soon as there is memory for it.
    pub(crate) fn start_fetch(
        self: &Arc<Self>,
        file: Arc<OpenFile>,
        row_group: RowGroup,
    ) -> BoxFuture<'static, Result<Option<Batches>>> {
        let reader = self.exec.reader.clone();
        let wanted = Wanted::new(file.clone(), row_group, &reader.columns);
        wanted.note_read(&self.exec.spec.readers);
        let (bytes, missing_bytes) = wanted.bytes();
        self.scanned_bytes.add(bytes as usize);
        let is_cached = missing_bytes == 0 && file.data.deletes.is_empty();
        let early = self.early.lock().take(&file, row_group);
        // Each list of deletes takes a bit for each row.
        let room_bytes = missing_bytes + file.data.deletes.len() as u64 * (row_group.rows / 8);
        let room = (early.is_none() && room_bytes > 0).then(|| self.ask_for_room(room_bytes));
        let strategy = if early.is_some() { Strategy::default() } else { self.strategist.choose(&wanted) };
        if strategy != Strategy::default() {
            let scan = self.clone();
            let read = async move {
                let waiting = reader.columns.ticket().awaits_store();
                let room = OptionFuture::from(room).await;
                drop(waiting);
                let read = scan.read_in_steps(wanted, strategy).await?;
                reader.columns.ticket().add_scanned(bytes);
                Ok(read.map(|(reader, rows)| Batches { scan, reader, rows, selected: None, _room: room }))
            };
            return read.boxed();
        }
        self.fetched_bytes.add(missing_bytes as usize);
        let waiting = (!is_cached).then(|| reader.columns.ticket().awaits_store());
        let backlog = self.backlog.clone();
        let fetch = async move {
            let (ticket, _waiting) = (reader.columns.ticket(), waiting);
            let room = OptionFuture::from(room).await;
            let (mut columns, live) = tokio::try_join!(wanted.fetch(), reader.deletes.live_rows(&file, row_group))?;
            ticket.add_scanned(bytes);
            backlog.add(&mut columns);
            Ok((columns, live.map_or(Candidates::All, Candidates::Only), room.or(early.map(|early| early.room))))
        };
        let (fetch, scan) = (self.exec.reader.start(is_cached, fetch).map_err(external), self.clone());
        fetch.map_ok(|(reader, rows, _room)| Some(Batches { scan, reader, rows, selected: None, _room })).boxed()
    }

    fn select(&self, reader: &mut RowGroupReader, candidates: &Candidates) -> Result<Selection> {
        let block = reader.current();
        if let Some(cores) = &self.exec.reader.idle_cores
            && self.reads_most_pages()
        {
            self.backlog.offer(cores.as_ref(), self.exec.reader.columns.ticket());
        }
        let selection = match candidates {
            Candidates::Passing(rows) => return Ok(Selection::from_bits(&rows.slice(block.start, block.len()))),
            Candidates::Only(rows) => self.filters.select(reader, Some(rows))?,
            Candidates::All => self.filters.select(reader, None)?,
        };
        self.strategist.observe(block.len(), selection.len());
        Ok(selection)
    }

    /// Where hardly any row passes, the pages of the columns that no predicate looks at are mostly stepped over.
    fn reads_most_pages(&self) -> bool {
        const LEAST_SHARE: f64 = 1e-4;
        self.read.fields().len() == 1 || self.strategist.observed_share().is_none_or(|share| share >= LEAST_SHARE)
    }

    pub(crate) fn count_fetched(&self, wanted: &Wanted) {
        self.fetched_bytes.add(wanted.fetched_bytes as usize);
    }

    /// Row groups get the scan's own room in the order in which they will be used, so the next one always gets some.
    fn ask_for_room(&self, bytes: u64) -> impl Future<Output = Permit> + use<> {
        let reader = &self.exec.reader;
        let own = self.own_room.acquire(Priority::default(), bytes);
        let shared = reader.ahead.acquire(reader.columns.ticket().priority(), bytes);
        async move {
            tokio::select! {
                biased;
                room = own => room,
                room = shared => room,
            }
        }
    }
}

/// Which rows of a row group may be given.
pub(crate) enum Candidates {
    All,
    /// Those that are neither deleted nor ruled out by an index.
    Only(BooleanBuffer),
    /// These have passed the filters already.
    Passing(BooleanBuffer),
}

/// The rows of one row group that pass the filters.
pub(crate) struct Batches {
    scan: Arc<Scan>,
    reader: RowGroupReader,
    rows: Candidates,
    /// In the current block, with how many of them have been given.
    selected: Option<(Selection, usize)>,
    _room: Option<Permit>,
}

impl Batches {
    fn try_next(&mut self) -> Result<Option<RecordBatch>> {
        let scan = &self.scan;
        while !self.reader.current().is_empty() {
            let (selection, given) = match &mut self.selected {
                Some(selected) => selected,
                None => self.selected.insert((scan.select(&mut self.reader, &self.rows)?, 0)),
            };
            if *given < selection.len() {
                self.reader.decode(&scan.exec.spec.output, &selection.rows()).map_err(external)?;
                let rows = selection.window(*given, scan.batch_rows);
                *given += rows.len();
                scan.output_rows.add(rows.len());
                let batch = match scan.exec.may_encode {
                    true => self.reader.encoded_batch(&scan.exec.spec.output, &rows, selection.len()),
                    false => self.reader.batch(&scan.exec.spec.output, &scan.output, &rows),
                };
                return batch.map(Some).map_err(external);
            }
            self.selected = None;
            self.reader.advance();
        }
        Ok(None)
    }
}

impl Iterator for Batches {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        self.try_next().transpose()
    }
}
