//! Reading splits on a worker, one row group at a time: prune, fetch, decode, filter.
//!
//! A [`ScanReader`] turns any share of a scan's splits into rows, reading exactly the pinned versions or failing. The
//! crate knows nothing of table names, snapshots, stages or SQL text.

mod cache;
mod deletes;
mod exec;
mod filter;
mod parquet;
mod prefetch;

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

pub use crate::cache::disk::DiskCache;
use crate::cache::memory::ColumnCache;
use crate::cache::peer::SERVING_BYTES;
pub use crate::cache::peer::{CachePeer, CachePeers};
pub use crate::cache::warm_up::HotColumns;
use crate::deletes::DeleteFiles;
pub use crate::exec::ScanExec;
use holdfast_plan::scan::{ScanSpec, TableScanExec};
use holdfast_plan::split::Split;
use holdfast_tables::error::{self, internal};
use holdfast_tables::footer::Footers;
use holdfast_tables::storage::Storage;

/// What the scans of one worker share: connections and caches. Clones share them too.
#[derive(Clone, Debug)]
pub struct ScanReader {
    footers: Footers,
    deletes: DeleteFiles,
    columns: ColumnCache,
    /// How much one scan may fetch before it is needed.
    prefetch_bytes: u32,
    serving: Arc<Semaphore>,
    io: Handle,
}

impl ScanReader {
    /// Reads will run on the current tokio runtime, so that they proceed while a task's own thread decodes.
    pub fn new(cache_bytes: u64, disk: Option<DiskCache>) -> Self {
        let sixteenth = cache_bytes / 16;
        let footers = Footers::new(Storage::new(holdfast_store::RETRY_FOR), sixteenth);
        let columns = ColumnCache::new(14 * sixteenth, disk);
        let deletes = DeleteFiles::new(footers.clone(), columns.clone(), sixteenth);
        Self {
            footers,
            deletes,
            columns,
            prefetch_bytes: sixteenth.clamp(4 << 20, 64 << 20) as u32,
            serving: Arc::new(Semaphore::new(SERVING_BYTES)),
            io: Handle::current(),
        }
    }

    pub fn disk_cache_bytes(&self) -> u64 {
        self.columns.disk().map_or(0, |disk| disk.bytes())
    }

    /// `context` supplies the functions that the spec's filters call.
    pub fn scan(&self, spec: &ScanSpec, splits: Vec<Split>, context: &TaskContext) -> Result<ScanExec> {
        Ok(ScanExec::new(self.clone(), spec.clone(), splits, spec.decode_filters(context)?))
    }

    /// For when the process needs the memory.
    pub fn clear_cache(&self) {
        self.columns.clear();
    }

    /// Makes a whole plan runnable in this process.
    pub fn bind(&self, plan: Arc<dyn ExecutionPlan>, context: &TaskContext) -> Result<Arc<dyn ExecutionPlan>> {
        let bind = |node: Arc<dyn ExecutionPlan>| match node.downcast_ref::<TableScanExec>() {
            Some(scan) => Ok(Transformed::yes(Arc::new(self.scan(scan.spec(), scan.splits().to_vec(), context)?) as _)),
            None => Ok(Transformed::no(node)),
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
