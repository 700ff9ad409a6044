//! What the tasks of one query on one worker make once, and all use.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use futures::TryStreamExt;
use holdfast_protocol::{Generation, StageId};
use parking_lot::Mutex;

use crate::graph::NodeIndex;
use crate::template::Exec;

/// The task that is fetching may be waiting for a rebuild. The worker knows that of it, and lends its slot out, but
/// cannot know it of a task that waits here. So that one soon fetches for itself.
const PATIENCE: Duration = Duration::from_secs(1);

type Key = ((StageId, Generation), NodeIndex);

pub struct SharedBuilds {
    pool: Arc<dyn MemoryPool>,
    slots: Mutex<HashMap<Key, Arc<tokio::sync::Mutex<Weak<Rows>>>>>,
}

/// Rows in memory, charged to a pool for as long as anyone holds them.
pub struct Rows {
    pub schema: SchemaRef,
    pub batches: Vec<RecordBatch>,
    _reservation: MemoryReservation,
}

impl SharedBuilds {
    pub fn new(pool: Arc<dyn MemoryPool>) -> Self {
        Self { pool, slots: Mutex::default() }
    }

    /// The rows of `plan`, which must be the same for every task that asks with this key.
    pub(super) async fn rows(&self, key: Key, plan: &Exec, context: &Arc<TaskContext>) -> Result<Arc<Rows>> {
        let slot = Arc::clone(self.slots.lock().entry(key).or_default());
        let Ok(mut slot) = tokio::time::timeout(PATIENCE, slot.lock()).await else {
            return self.collect(plan, context).await;
        };
        if let Some(rows) = slot.upgrade() {
            return Ok(rows);
        }
        let rows = self.collect(plan, context).await?;
        *slot = Arc::downgrade(&rows);
        Ok(rows)
    }

    async fn collect(&self, plan: &Exec, context: &Arc<TaskContext>) -> Result<Arc<Rows>> {
        let reservation = MemoryConsumer::new("broadcast").register(&self.pool);
        let (mut stream, mut batches) = (plan.execute(0, Arc::clone(context))?, Vec::new());
        while let Some(batch) = stream.try_next().await? {
            reservation.try_grow(get_record_batch_memory_size(&batch))?;
            batches.push(batch);
        }
        Ok(Arc::new(Rows { schema: plan.schema(), batches, _reservation: reservation }))
    }
}
