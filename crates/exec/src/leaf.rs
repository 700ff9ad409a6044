//! Leaves for a task's plan.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_plan::template::Exec;
use parking_lot::Mutex;

use super::Batches;
use super::broadcast::Charged;
use super::spill::Spilled;

/// Calls `open` at the first poll of each execution. A join executes both its inputs at once, and the second should
/// not start to fetch until it is wanted.
pub fn from_fn(
    schema: SchemaRef,
    open: impl Fn(Arc<TaskContext>) -> Result<Batches> + Send + Sync + 'static,
) -> Result<Exec> {
    let opener = Arc::new(Opener { schema: Arc::clone(&schema), open: Arc::new(open) });
    Ok(Arc::new(StreamingTableExec::try_new(schema, vec![opener], None, [], false, None)?))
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

struct Opener {
    schema: SchemaRef,
    open: Arc<dyn Fn(Arc<TaskContext>) -> Result<Batches> + Send + Sync>,
}

impl fmt::Debug for Opener {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Opener").field("schema", &self.schema).finish_non_exhaustive()
    }
}

impl PartitionStream for Opener {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, context: Arc<TaskContext>) -> SendableRecordBatchStream {
        let open = Arc::clone(&self.open);
        let batches = stream::once(async move { open(context) }).try_flatten();
        Box::pin(RecordBatchStreamAdapter::new(Arc::clone(&self.schema), batches))
    }
}
