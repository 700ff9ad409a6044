//! What the tasks of one query on one worker make once, and all use: broadcast rows, hash tables and key sets.

use std::any::Any;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use futures::{StreamExt, TryStreamExt};
use holdfast_plan::body::KeySource;
use holdfast_plan::graph::NodeIndex;
use holdfast_plan::template::Exec;
use holdfast_protocol::{Generation, StageId};
use parking_lot::Mutex;

use super::hash_join::Table;
use super::runtime_filter::bloom::Combined;
use super::runtime_filter::key_set::KeySet;
use super::spill::Hoard;

/// A task waits for another's build without a core. If the builder is blocked on a lost input, the worker counts those that
/// wait as blocked too, since they have the same read. If the builder is stopped, one of them takes over. So this limit is
/// only for a builder whose thread has crashed, and will never let go.
const PATIENCE: Duration = Duration::from_secs(60);

/// What no task holds is kept this long for the next task of its stage.
const LINGER: Duration = Duration::from_millis(500);

/// All of a stage's rows. Under one history they are the same for every reader, since no join reads a stage that is
/// merely `Equivalent`.
pub struct Broadcast {
    pub producer: (StageId, Generation),
    pub plan: Exec,
    pub context: Arc<TaskContext>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Product {
    Rows,
    KeySet(KeySource),
    Table { join: NodeIndex },
}

type Made = Arc<dyn Any + Send + Sync>;

struct Slot {
    made: Arc<tokio::sync::Mutex<Option<Made>>>,
    wanted_at: Instant,
}

pub struct SharedBuilds {
    pool: Arc<dyn MemoryPool>,
    slots: Mutex<HashMap<(StageId, Generation, Product), Slot>>,
}

/// Charged to the pool for as long as anyone holds it.
#[derive(Debug)]
pub struct Charged<T> {
    pub value: T,
    pub reservation: MemoryReservation,
}

impl SharedBuilds {
    pub fn new(pool: Arc<dyn MemoryPool>) -> Self {
        Self { pool, slots: Mutex::default() }
    }

    pub(crate) async fn rows(&self, broadcast: &Broadcast) -> Result<Arc<Charged<RecordBatch>>> {
        self.once(broadcast, Product::Rows, collect(&broadcast.plan, &broadcast.context, &self.pool)).await
    }

    pub(crate) async fn key_set(&self, broadcast: &Broadcast, source: KeySource) -> Result<Arc<KeySet>> {
        let build = async {
            Ok(Arc::new(match source {
                KeySource::Column(column) => KeySet::new(&self.keys(broadcast, column).await?)?,
                KeySource::Bloom { words } => self.combine_parts(broadcast, words as usize).await?,
            }))
        };
        self.once(broadcast, Product::KeySet(source), build).await
    }

    async fn keys(&self, broadcast: &Broadcast, column: usize) -> Result<Vec<ArrayRef>> {
        let key = |batch: &RecordBatch| Arc::clone(batch.column(column));
        let (stage, history) = broadcast.producer;
        let wanted_whole = self.slots.lock().contains_key(&(stage, history, Product::Rows));
        if wanted_whole && let Some(whole) = unless_too_large(self.rows(broadcast).await)? {
            return Ok(vec![key(&whole.value)]);
        }
        broadcast.plan.execute(0, Arc::clone(&broadcast.context))?.map_ok(|batch| key(&batch)).try_collect().await
    }

    async fn combine_parts(&self, parts: &Broadcast, words: usize) -> Result<KeySet> {
        // Every attempt must drop the same rows, so the filter cannot be refused its memory. Other operators spill instead.
        let reservation = MemoryConsumer::new("runtime filter").register(&self.pool);
        reservation.grow(words * 8);
        let (mut combined, mut batches) = (Combined::new(words), parts.plan.execute(0, Arc::clone(&parts.context))?);
        while let Some(rows) = batches.try_next().await? {
            combined.add(&rows)?;
        }
        Ok(KeySet::of_parts(combined, Some(reservation)))
    }

    pub(crate) async fn table(
        &self,
        broadcast: &Broadcast,
        join: NodeIndex,
        keys: &[usize],
        nulls_match: bool,
    ) -> Result<Arc<Table>> {
        let build = async {
            let reservation = MemoryConsumer::new("broadcast join").register(&self.pool);
            Ok(Arc::new(Table::build(self.rows(broadcast).await?, keys, nulls_match, reservation)?))
        };
        self.once(broadcast, Product::Table { join }, build).await
    }

    /// Drops what no task has wanted lately. A task that still uses it has it from its own reference.
    pub(crate) fn release_idle(&self) {
        self.slots.lock().retain(|_, slot| slot.wanted_at.elapsed() < LINGER || slot.is_in_use());
    }

    async fn once<T: Any + Send + Sync>(
        &self,
        broadcast: &Broadcast,
        product: Product,
        make: impl Future<Output = Result<Arc<T>>>,
    ) -> Result<Arc<T>> {
        let slot = {
            let mut slots = self.slots.lock();
            let empty = || Slot { made: Arc::default(), wanted_at: Instant::now() };
            let slot = slots.entry((broadcast.producer.0, broadcast.producer.1, product)).or_insert_with(empty);
            slot.wanted_at = Instant::now();
            Arc::clone(&slot.made)
        };
        let Ok(mut slot) = tokio::time::timeout(PATIENCE, slot.lock()).await else {
            return make.await;
        };
        let made = match &*slot {
            Some(made) => Arc::clone(made),
            None => Arc::clone(slot.insert(make.await?)),
        };
        made.downcast().map_err(|_| internal_datafusion_err!("two shared builds have one name"))
    }
}

/// `None` if memory was refused.
pub fn unless_too_large<T>(made: Result<T>) -> Result<Option<T>> {
    match made {
        Err(error) if matches!(error.find_root(), DataFusionError::ResourcesExhausted(_)) => Ok(None),
        other => other.map(Some),
    }
}

/// All of a plan's rows as one batch.
async fn collect(
    plan: &Exec,
    context: &Arc<TaskContext>,
    pool: &Arc<dyn MemoryPool>,
) -> Result<Arc<Charged<RecordBatch>>> {
    let mut hoard = Hoard::of_join_side(plan.schema(), pool);
    hoard.fill(&mut plan.execute(0, Arc::clone(context))?.boxed()).await??;
    hoard.into_rows()
}

impl Slot {
    fn is_in_use(&self) -> bool {
        self.made.try_lock().map_or(true, |made| made.as_ref().is_some_and(|made| Arc::strong_count(made) > 1))
    }
}
