//! Leaves for a task's plan.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_plan::template::{Exec, Expr};
use parking_lot::Mutex;

use super::Batches;
use super::batches::plain_properties;
use super::broadcast::Charged;
use super::spill::Spilled;
use super::stand_in::counted;

/// Calls `open` at the first poll of each execution. A join executes both its inputs at once, and the second should
/// not start to fetch until it is wanted.
pub fn from_fn(
    schema: SchemaRef,
    open: impl Fn(Arc<TaskContext>) -> Result<Batches> + Send + Sync + 'static,
) -> Result<Exec> {
    Ok(Arc::new(ReadExec { properties: plain_properties(schema), open: Arc::new(open) }))
}

/// It can be executed only once.
pub fn from_stream(schema: SchemaRef, batches: Batches) -> Result<Exec> {
    let batches = Mutex::new(Some(batches));
    from_fn(schema, move |_| batches.lock().take().ok_or_else(|| internal_datafusion_err!("a stream is read twice")))
}

pub fn from_spilled(rows: Spilled) -> Result<Exec> {
    from_fn(Arc::clone(&rows.schema), move |_| Ok(rows.read()))
}

pub fn from_batch(batch: RecordBatch) -> Result<Exec> {
    from_fn(batch.schema(), move |_| Ok(stream::iter([Ok(batch.clone())]).boxed()))
}

pub fn from_rows(rows: Arc<Charged<RecordBatch>>) -> Result<Exec> {
    from_fn(rows.value.schema(), move |_| Ok(stream::iter([Ok(rows.value.clone())]).boxed()))
}

/// DataFusion's leaf for a stream takes its part of the task's turn before it asks the stream. Ours may stand over a whole
/// plan, so it counts afterwards, as [`yielding`](super::stand_in::yielding) does.
struct ReadExec {
    properties: Arc<PlanProperties>,
    open: Arc<dyn Fn(Arc<TaskContext>) -> Result<Batches> + Send + Sync>,
}

impl fmt::Debug for ReadExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ReadExec").finish_non_exhaustive()
    }
}

impl DisplayAs for ReadExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for ReadExec {
    fn name(&self) -> &str {
        "ReadExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Exec> {
        Vec::new()
    }

    fn apply_expressions(&self, _: &mut dyn FnMut(&Expr) -> Result<TreeNodeRecursion>) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Exec>) -> Result<Exec> {
        Ok(self)
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let open = Arc::clone(&self.open);
        let batches = stream::once(async move { open(context) }).try_flatten();
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches.then(counted))))
    }
}
