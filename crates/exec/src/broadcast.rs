//! What the tasks of one query on one worker make once, and all use: broadcast rows, hash tables and key sets.

use std::any::Any;
use std::cell::Cell;
use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::pin;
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
use nix::time::ClockId;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::hash_join::Table;
use super::runtime_filter::bloom::Combined;
use super::runtime_filter::key_set::KeySet;
use super::spill::Hoard;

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
    abandoned: Notify,
}

/// Charged to the pool for as long as anyone holds it.
#[derive(Debug)]
pub struct Charged<T> {
    pub value: T,
    pub reservation: MemoryReservation,
}

impl SharedBuilds {
    pub fn new(pool: Arc<dyn MemoryPool>) -> Self {
        Self { pool, slots: Mutex::default(), abandoned: Notify::new() }
    }

    pub(crate) async fn rows(&self, broadcast: &Broadcast) -> Result<Arc<Charged<RecordBatch>>> {
        self.once(broadcast.producer, Product::Rows, collect(&broadcast.plan, &broadcast.context, &self.pool)).await
    }

    pub(crate) async fn key_set(&self, broadcast: &Broadcast, source: KeySource) -> Result<Arc<KeySet>> {
        let build = async {
            Ok(Arc::new(match source {
                KeySource::Column(column) => KeySet::new(&self.keys(broadcast, column).await?)?,
                KeySource::Bloom { words } => self.combine_parts(broadcast, words as usize).await?,
            }))
        };
        self.once(broadcast.producer, Product::KeySet(source), build).await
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
        self.once(broadcast.producer, Product::Table { join }, build).await
    }

    /// Drops what no task has wanted lately. A task that still uses it has it from its own reference.
    pub(crate) fn release_idle(&self) {
        self.slots.lock().retain(|_, slot| slot.wanted_at.elapsed() < LINGER || slot.is_in_use());
    }

    /// Has the builds that are under way begun anew by tasks that wait for them. It is for when a thread has crashed, since
    /// that never lets go of what it was building.
    pub fn abandon_unfinished(&self) {
        self.slots.lock().retain(|_, slot| slot.made.try_lock().is_ok());
        self.abandoned.notify_waiters();
    }

    /// A task waits for another's build without a core, and for however long that takes. If the builder is blocked on a lost
    /// input, the worker counts those that wait as blocked too, since they have the same read. If the builder is stopped, one
    /// of them takes over.
    async fn once<T: Any + Send + Sync>(
        &self,
        (stage, history): (StageId, Generation),
        product: Product,
        make: impl Future<Output = Result<Arc<T>>>,
    ) -> Result<Arc<T>> {
        let mut slot = loop {
            let abandoned = self.abandoned.notified();
            let slot = {
                let mut slots = self.slots.lock();
                let empty = || Slot { made: Arc::default(), wanted_at: Instant::now() };
                let slot = slots.entry((stage, history, product)).or_insert_with(empty);
                slot.wanted_at = Instant::now();
                Arc::clone(&slot.made)
            };
            tokio::select! {
                slot = slot.lock_owned() => break slot,
                () = abandoned => {}
            }
        };
        let made = match &*slot {
            Some(made) => Arc::clone(made),
            None => Arc::clone(slot.insert(timed(make).await?)),
        };
        made.downcast().map_err(|_| internal_datafusion_err!("two shared builds have one name"))
    }
}

thread_local! {
    static BUILD_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Returns the CPU time that this thread has spent on shared builds since it last asked.
pub fn take_shared_build_time() -> Duration {
    BUILD_TIME.take()
}

/// Adds the build's CPU time to this thread's. One build within another counts once.
async fn timed<T>(build: impl Future<Output = T>) -> T {
    let cpu_time = || ClockId::CLOCK_THREAD_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from);
    let mut build = pin!(build);
    poll_fn(|context| {
        let (before, started) = (BUILD_TIME.get(), cpu_time());
        let step = build.as_mut().poll(context);
        BUILD_TIME.set(before + cpu_time().saturating_sub(started));
        step
    })
    .await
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

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use datafusion::execution::memory_pool::UnboundedMemoryPool;
    use futures::FutureExt;
    use futures::future::try_join_all;

    use super::*;

    /// It runs without a runtime, so a wait that had a time limit would panic.
    #[test]
    fn waiters_never_copy_a_blocked_build_and_one_takes_over_a_crashed_one() {
        let builds = SharedBuilds::new(Arc::new(UnboundedMemoryPool::default()));
        let producer = (StageId(0), Generation::default());
        let mut stuck = pin!(builds.once::<u8>(producer, Product::Rows, pending()));
        let wait = |waiter: u8| builds.once(producer, Product::Rows, ready(Ok(Arc::new(waiter))));
        let mut waiters = pin!(try_join_all((0..8).map(wait)));
        assert!(stuck.as_mut().now_or_never().is_none() && waiters.as_mut().now_or_never().is_none());

        builds.abandon_unfinished();
        let made = waiters.now_or_never().unwrap().unwrap();
        assert!(made.iter().all(|it| Arc::ptr_eq(it, &made[0])));
    }
}
