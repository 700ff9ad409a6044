//! Reading splits on a worker, one row group at a time: prune, fetch, decode, filter.
//!
//! A [`ScanReader`] turns any share of a scan's splits into rows, reading exactly the pinned versions or failing. The
//! crate knows nothing of table names, snapshots, stages or SQL text.

mod by_extent;
mod cache;
mod deleted_keys;
mod deletes;
mod deletion_vector;
mod equality_keys;
mod exec;
mod fetch;
mod filter;
mod head_start;
mod idle_cores;
mod manifests;
mod parquet;
mod prefetch;
mod read_ahead;
mod skipping;
mod split_reader;
mod summary_rows;
mod text;
mod vector;

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use futures::FutureExt;
use futures::future::BoxFuture;
use holdfast_sharing::{Shares, Ticket};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

pub use crate::by_extent::{ExtentFacts, ScanEvent};
pub use crate::cache::disk::DiskCache;
use crate::cache::memory::ColumnCache;
use crate::cache::peer::SERVING_BYTES;
pub use crate::cache::peer::{CachePeer, CachePeers};
pub use crate::cache::stash::Stash;
use crate::cache::stash::StashMemory;
pub use crate::cache::warm_up::HotColumns;
use crate::deletes::DeleteFiles;
pub use crate::exec::ScanExec;
use crate::fetch::Fetcher;
use crate::fetch::convoys::Convoys;
pub use crate::idle_cores::{IdleCores, SpareWork};
pub use crate::read_ahead::{ExpectedScan, ReadAhead};
use crate::skipping::indexes::IndexCache;
pub use crate::split_reader::SplitReader;
pub use crate::vector::append_set_bits;
use holdfast_plan::scan::{ScanSpec, TableScanExec};
use holdfast_plan::split::Split;
use holdfast_store::gate::Gate;
pub use holdfast_store::gate::Pressure;
use holdfast_tables::error::{self, internal};
use holdfast_tables::file::Deletes;
use holdfast_tables::footer::Footers;
pub use holdfast_tables::memory::ReadMemory;
use holdfast_tables::overwrites::Accepted;
use holdfast_tables::storage::Storage;
pub use holdfast_tables::storage::resumed_reads;
pub use holdfast_tables::vended::{Vended, Vendor, Wanted};

/// What the scans of one worker share: connections and caches. Clones share them too.
#[derive(Clone, Debug)]
pub struct ScanReader {
    footers: Footers,
    deletes: DeleteFiles,
    columns: ColumnCache,
    indexes: IndexCache,
    round_trip_bytes: u64,
    /// For what has been asked for and not yet used.
    ahead: Arc<Gate>,
    stashes: Arc<StashMemory>,
    convoys: Arc<Convoys>,
    serving: Arc<Semaphore>,
    io: Handle,
    idle_cores: Option<Arc<dyn IdleCores>>,
    accepted: Accepted,
    /// The readers of handles, by the names of their sources.
    sources: Arc<HashMap<String, Arc<dyn SplitReader>>>,
}

#[derive(Clone, Copy, Debug)]
pub struct ScanSettings {
    /// Table data and footers that are kept for later queries.
    pub cache_bytes: u64,
    /// Table data that all scans together may fetch before they need it.
    pub prefetch_bytes: u64,
    /// Table data that all queries together may keep for their later tasks.
    pub stash_bytes: u64,
    /// Skipping part of a row group must save this many bytes, to be worth one more request.
    pub round_trip_bytes: u64,
    pub shares: Shares,
}

impl ScanSettings {
    /// For a process that shares its store with nobody.
    pub fn with_cache(cache_bytes: u64) -> Self {
        Self {
            cache_bytes,
            prefetch_bytes: cache_bytes / 4,
            stash_bytes: 0,
            round_trip_bytes: 0,
            shares: Shares::default(),
        }
    }
}

impl ScanReader {
    /// Reads will run on the current tokio runtime, so that they proceed while a task's own thread decodes.
    pub fn new(settings: ScanSettings, disk: Option<DiskCache>) -> Self {
        Self::on(Storage::new(holdfast_store::RETRY_FOR), settings, ReadMemory::default(), disk)
    }

    /// One that keeps within a worker's memory, and can read the tables whose catalogs vend their credentials.
    pub fn for_worker(
        settings: ScanSettings,
        memory: ReadMemory,
        disk: Option<DiskCache>,
        vendor: Arc<dyn Vendor>,
    ) -> Self {
        Self::on(Storage::new(holdfast_store::RETRY_FOR).vended_by(vendor), settings, memory, disk)
    }

    fn on(storage: Storage, settings: ScanSettings, memory: ReadMemory, disk: Option<DiskCache>) -> Self {
        let ScanSettings { cache_bytes, prefetch_bytes, stash_bytes, round_trip_bytes, shares } = settings;
        let sixteenth = cache_bytes / 16;
        let footers = Footers::new(storage, sixteenth).decoding_within(memory.clone());
        let columns =
            ColumnCache::new(14 * sixteenth, disk, Arc::new(Fetcher::new(footers.clone(), memory.clone(), shares)));
        let deletes = DeleteFiles::new(footers.clone(), columns.clone(), memory, sixteenth * 3 / 4);
        Self {
            footers,
            deletes,
            columns,
            indexes: IndexCache::new(sixteenth / 4),
            round_trip_bytes,
            ahead: Gate::new(prefetch_bytes, shares),
            stashes: StashMemory::new(stash_bytes),
            convoys: Arc::default(),
            serving: Arc::new(Semaphore::new(SERVING_BYTES)),
            io: Handle::current(),
            idle_cores: None,
            accepted: Accepted::default(),
            sources: Arc::default(),
        }
    }

    /// The same reader, which has `reader` read the [handles](Split::of_handle) of this source.
    pub fn with_source(mut self, source: &str, reader: Arc<dyn SplitReader>) -> Self {
        Arc::make_mut(&mut self.sources).insert(source.to_owned(), reader);
        self
    }

    /// The same reader, which takes its turns at the store by this attempt's priority, and notes there what it has read.
    pub fn with_ticket(&self, ticket: Ticket) -> Self {
        Self { columns: self.columns.with_ticket(ticket), ..self.clone() }
    }

    /// The same reader, whose scans have these cores decompress their pages.
    pub fn with_idle_cores(self, cores: Arc<dyn IdleCores>) -> Self {
        Self { idle_cores: Some(cores), ..self }
    }

    /// The same reader, for a query that was accepted at this time. It refuses Iceberg files that were written later.
    pub fn accepted_at(self, at_us: i64) -> Self {
        Self { accepted: Accepted { at_us, store_clock: None }, ..self }
    }

    /// For one query, for as long as that has anything on this worker.
    pub fn new_stash(&self) -> Arc<Stash> {
        self.stashes.new_stash()
    }

    /// The same reader, for the query that has this stash.
    pub fn with_stash(&self, stash: Arc<Stash>) -> Self {
        Self { columns: self.columns.with_stash(stash), ..self.clone() }
    }

    pub fn stashed_bytes(&self) -> u64 {
        self.stashes.bytes()
    }

    /// Whether the process is short of memory. Stashes are the first to go.
    pub fn set_squeezed(&self, is_squeezed: bool) {
        self.stashes.set_squeezed(is_squeezed);
    }

    /// The same reader, for an attempt whose task has this key. What it fetches is kept while others with the key run.
    pub fn in_convoy(&self, scan_key: Option<u64>) -> Self {
        let Some(key) = scan_key else { return self.clone() };
        Self { columns: self.columns.in_convoy(self.convoys.join(key, &self.ahead)), ..self.clone() }
    }

    /// Of the window of bytes on their way from the store. Whenever some are waiting, the link or the store is full.
    pub fn fetch_pressure(&self) -> Pressure {
        self.columns.fetcher().pressure()
    }

    pub fn disk_cache_bytes(&self) -> u64 {
        self.columns.disk().map_or(0, |disk| disk.bytes())
    }

    /// `context` supplies the functions that the spec's filters call.
    pub fn scan(&self, spec: &ScanSpec, splits: Vec<Split>, context: &TaskContext) -> Result<ScanExec> {
        // Reading ahead is for no query's result, so it has no time of acceptance.
        let accepted = Accepted { store_clock: spec.store_clock.filter(|_| self.accepted.at_us > 0), ..self.accepted };
        let reader = Self { accepted, deletes: self.deletes.clone().accepted(accepted), ..self.clone() };
        Ok(ScanExec::new(reader, spec.clone(), splits, spec.decode_filters(context)?))
    }

    /// The rows that these position deletes or deletion vectors delete from their data file.
    pub async fn deleted_positions(&self, deletes: &[Deletes]) -> error::Result<roaring::RoaringTreemap> {
        self.deletes.positions(deletes).await
    }

    /// For when the process needs the memory.
    pub fn clear_cache(&self) {
        self.columns.clear();
    }

    /// Makes a whole plan runnable in this process.
    pub fn bind(&self, plan: Arc<dyn ExecutionPlan>, context: &TaskContext) -> Result<Arc<dyn ExecutionPlan>> {
        let bind = |node: Arc<dyn ExecutionPlan>| match node.downcast_ref::<TableScanExec>() {
            Some(scan) if let Some(splits) = scan.files().listed() => {
                Ok(Transformed::yes(Arc::new(self.scan(scan.spec(), splits.to_vec(), context)?) as _))
            }
            _ => Ok(Transformed::no(node)),
        };
        plan.transform_up(bind).data()
    }

    /// Starts `read` at once, and abandons it if the returned future is dropped. One that the caches can answer is not
    /// worth another thread, and only moves there if it has to wait after all.
    fn start<T: Send + 'static>(
        &self,
        is_cached: bool,
        read: impl Future<Output = error::Result<T>> + Send + 'static,
    ) -> BoxFuture<'static, error::Result<T>> {
        let _io = self.io.enter();
        let mut read = read.boxed();
        match is_cached.then(|| (&mut read).now_or_never()).flatten() {
            Some(result) => std::future::ready(result).boxed(),
            None => AbortOnDropHandle::new(self.io.spawn(read)).map(|joined| joined.map_err(internal)?).boxed(),
        }
    }
}
