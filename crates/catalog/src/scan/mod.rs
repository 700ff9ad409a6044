//! Reading splits on a worker, one row group at a time: prune, fetch, decode, filter.

mod conform;
mod deletes;
mod exec;
mod fetch;
mod row_group;
mod stream;

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use futures::FutureExt;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use self::deletes::DeleteFiles;
pub use self::exec::ScanExec;
use crate::error::{self, internal};
use crate::footer::Footers;
use crate::plan::{ScanSpec, TableScanExec};
use crate::split::Split;
use crate::storage::Storage;

/// What the scans of one worker share: connections and caches. Clones share them too.
#[derive(Clone, Debug)]
pub struct ScanReader {
    footers: Footers,
    deletes: DeleteFiles,
    io: Handle,
}

impl ScanReader {
    /// Reads will run on the current tokio runtime, so that they proceed while a task's own thread decodes.
    pub fn new(cache_bytes: u64) -> Self {
        let footers = Footers::new(Storage::new(holdfast_store::RETRY_FOR), cache_bytes / 8);
        Self { deletes: DeleteFiles::new(footers.clone(), cache_bytes / 8), footers, io: Handle::current() }
    }

    /// `context` supplies the functions that the spec's filters call.
    pub fn scan(&self, spec: &ScanSpec, splits: Vec<Split>, context: &TaskContext) -> Result<ScanExec> {
        Ok(ScanExec::new(self.clone(), spec.clone(), splits, spec.decode_filters(context)?))
    }

    /// Makes a whole plan runnable in this process.
    pub fn bind(&self, plan: Arc<dyn ExecutionPlan>, context: &TaskContext) -> Result<Arc<dyn ExecutionPlan>> {
        let bind = |node: Arc<dyn ExecutionPlan>| match node.downcast_ref::<TableScanExec>() {
            Some(scan) => Ok(Transformed::yes(Arc::new(self.scan(scan.spec(), scan.splits().to_vec(), context)?) as _)),
            None => Ok(Transformed::no(node)),
        };
        plan.transform_up(bind).data()
    }

    /// Starts `read` at once, and abandons it if the returned future is dropped.
    fn start<T, F>(&self, read: F) -> impl Future<Output = error::Result<T>> + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = error::Result<T>> + Send + 'static,
    {
        AbortOnDropHandle::new(self.io.spawn(read)).map(|joined| joined.map_err(internal)?)
    }
}
