//! From a launch to a running DataFusion plan.
//!
//! A task's plan has one partition, and its leaves hold that task's splits and reads and nothing else. So no operator
//! has a sibling to wait for, to share state with or to steal work from.

mod aggregate;
mod asof_join;
mod assemble;
mod band_join;
mod barrier;
mod batches;
mod broadcast;
mod changes;
mod encoded;
mod hash_join;
mod integers;
mod join;
mod leaf;
mod manifests;
mod profiler;
mod range_partition;
mod recursion;
mod reuse;
mod runtime_filter;
mod sort;
mod spill;
mod stand_in;
mod subquery_filter;
mod top_n;
mod union;
mod unnest;
mod window;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock};

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::physical_plan::metrics::MetricsSet;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use holdfast_columns::{encoded_batch, plain};
use holdfast_partials::Partials;
use holdfast_protocol::{ExpectedTask, Forecast, Launch, codec};
use holdfast_scan::{CachePeers, ExpectedScan, ReadAhead, ScanReader};
use holdfast_shuffle::{Route, Routed};
use parking_lot::Mutex;

pub use batches::Batches;
pub use broadcast::{SharedBuilds, take_shared_build_time};
pub use profiler::Profiler;
pub use spill::spill_to;

use assemble::Assembler;
use encoded::{Form, HashedTexts};
use holdfast_plan::body::{Assignment, Body, Routing};
use holdfast_plan::split::Splits;
use holdfast_plan::template::Exec;
use holdfast_plan::write::WriteSpec;
use profiler::WatchedPool;
use range_partition::Ranges;

/// The rows of one of a task's reads.
pub trait Input: Send + Sync {
    /// May be called never, or several times.
    fn open(&self, schema: SchemaRef) -> Batches;
}

/// What a worker provides to a task.
#[derive(Clone)]
pub struct TaskEnv {
    pub scans: Arc<ScanReader>,
    /// Holds the task's memory pool, and spills to `spill_folder`.
    pub runtime: Arc<RuntimeEnv>,
    pub spill_folder: PathBuf,
    pub shared: Arc<SharedBuilds>,
    pub partials: Arc<dyn Partials>,
}

pub struct TaskPlan {
    pub schema: SchemaRef,
    pub batches: BoxStream<'static, Result<Routed>>,
    pub metrics: TaskCounters,
    pub write: Option<WriteSpec>,
}

/// What a task's operators have counted so far.
#[derive(Clone, Default)]
pub struct TaskCounters(Arc<Counted>);

#[derive(Default)]
struct Counted {
    root: OnceLock<Exec>,
    /// Of plans that ran while the root was put together. They are not kept, since they may hold tables.
    earlier: Mutex<Vec<MetricsSet>>,
    /// By our own operators.
    spilled: Arc<spill::SpilledBytes>,
    reused_bytes: AtomicU64,
    profiler: Profiler,
}

impl TaskCounters {
    pub fn profiler(&self) -> &Profiler {
        &self.0.profiler
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.sum(MetricsSet::spilled_bytes) + self.0.spilled.0.load(Relaxed)
    }

    /// Of table files, as stored.
    pub fn scanned_bytes(&self) -> u64 {
        self.sum(|metrics| Some(metrics.sum_by_name("scanned_bytes")?.as_usize()))
    }

    /// What would have been scanned besides, but for the partial results of earlier queries.
    pub fn reused_bytes(&self) -> u64 {
        self.0.reused_bytes.load(Relaxed)
    }

    fn add_finished(&self, plan: &Exec) {
        self.0.earlier.lock().extend(metrics_of(plan));
    }

    fn sum(&self, metric: impl Fn(&MetricsSet) -> Option<usize>) -> u64 {
        let root = self.0.root.get().map(metrics_of).unwrap_or_default();
        root.iter().chain(self.0.earlier.lock().iter()).filter_map(metric).sum::<usize>() as u64
    }
}

fn metrics_of(plan: &Exec) -> Vec<MetricsSet> {
    plan.children().into_iter().flat_map(metrics_of).chain(plan.metrics()).collect()
}

/// Nothing is read until the batches are polled. `inputs` has one for each of the task's reads.
pub fn build_task(launch: &Launch, inputs: Vec<Arc<dyn Input>>, env: &TaskEnv) -> Result<TaskPlan> {
    let malformed = |error| internal_datafusion_err!("task {} is malformed: {error}", launch.id);
    let mut body: Body = codec::decode(&launch.body).map_err(malformed)?;
    let assignment: Assignment = codec::decode(&launch.task.splits).map_err(malformed)?;
    let counters = TaskCounters::default();
    let assembler = Assembler {
        context: task_context(env, &counters),
        env: env.clone(),
        producers: body.inputs.iter().copied().zip(launch.inputs.iter().copied()).collect(),
        inputs: body.inputs.iter().copied().zip(inputs).collect(),
        assignment,
        piece: (launch.task.division, launch.piece),
        scalars: HashMap::new(),
        held: HashMap::new(),
        started: HashMap::new(),
        reusing: None,
        accepted_at_us: launch.context.accepted_at_us,
        counters,
    };
    let (schema, metrics, write) = (body.schema.decode()?, assembler.counters.clone(), body.write.take());
    let batches = stream::once(start(body, Arc::clone(&schema), assembler)).try_flatten().boxed();
    Ok(TaskPlan { schema, batches, metrics, write })
}

/// Starts to fetch for the tasks of `forecasts`. `scans` has the query's stash.
pub fn read_ahead(
    scans: &ScanReader,
    forecasts: &[Forecast],
    cache_peers: impl Fn(&ExpectedTask) -> CachePeers,
) -> Result<ReadAhead> {
    let malformed = |error| internal_datafusion_err!("a forecast is malformed: {error}");
    let expected = |forecast: &Forecast| {
        let (mut splits, mut tasks) = (Vec::new(), Vec::new());
        for task in &forecast.tasks {
            splits.extend(codec::decode::<Splits>(&task.splits).map_err(malformed)?.0);
            tasks.resize(splits.len(), (task.affinity, cache_peers(task)));
        }
        let exec = scans.scan(&codec::decode(&forecast.spec).map_err(malformed)?, splits, &DECODING)?;
        Ok(ExpectedScan { exec, tasks })
    };
    Ok(ReadAhead::start(scans, forecasts.iter().map(expected).collect::<Result<_>>()?))
}

async fn start(body: Body, schema: SchemaRef, mut assembler: Assembler) -> Result<BoxStream<'static, Result<Routed>>> {
    assembler.give_head_starts(&body.root);
    let mut router = Router::new(body.routing, &mut assembler).await?;
    let plan = assembler.plan(&body.root).await?;
    assembler.env.shared.release_idle();
    // A shuffle copies the rows that it keeps, and joins small batches.
    let form = if matches!(router, Router::Hash { .. }) { Form::Encoded } else { Form::Plain };
    let batches = encoded::execute(assembler.counters.0.root.get_or_init(|| plan), assembler.context, form)?;
    let routed = batches.map(move |batch| {
        let encoded = batch?;
        let columns = encoded.columns().iter().map(plain).collect::<Result<_, _>>()?;
        let batch = batches::conform(encoded_batch(columns, encoded.num_rows())?, &schema)?;
        Ok(Routed { route: router.route(&batch, &encoded)?, batch })
    });
    Ok(routed.boxed())
}

enum Router {
    Single,
    Splits,
    Hash { keys: Vec<(usize, HashedTexts)>, partitions: u32 },
    Range(Ranges),
    KeyRanges { key: usize, boundaries: Vec<i64> },
    Changes { file: usize, keys: Vec<usize>, half: u32 },
}

impl Router {
    async fn new(routing: Routing, assembler: &mut Assembler) -> Result<Self> {
        Ok(match routing {
            Routing::Single => Self::Single,
            Routing::Splits => Self::Splits,
            Routing::Hash { keys, partitions } => {
                Self::Hash { keys: keys.into_iter().map(|key| (key, HashedTexts::default())).collect(), partitions }
            }
            Routing::KeyRanges { key, boundaries } => Self::KeyRanges { key, boundaries },
            Routing::Changes { file, keys, half } => Self::Changes { file, keys, half },
            Routing::Range { keys, bounds } => Self::Range(Ranges::new(keys, &assembler.collect(&bounds).await?)?),
        })
    }

    /// `encoded` has the same rows as `batch`, in any form.
    fn route(&mut self, batch: &RecordBatch, encoded: &RecordBatch) -> Result<Route> {
        Ok(match self {
            Self::Single => Route::Partition(0),
            Self::Splits => Route::PerRow(Splits::partitions_of(batch)),
            Self::Hash { keys, partitions } => {
                let key = |(key, texts): &mut (usize, HashedTexts)| {
                    Ok(texts.words(encoded.column(*key))?.unwrap_or_else(|| Arc::clone(batch.column(*key))))
                };
                let keys = keys.iter_mut().map(key).collect::<Result<Vec<_>>>()?;
                Route::by_hash(&keys, batch.num_rows(), 0..*partitions)?
            }
            Self::KeyRanges { key, boundaries } => {
                Route::PerRow(range_partition::key_ranges(batch.column(*key), boundaries)?)
            }
            Self::Changes { file, keys, half } => changes::route(batch, *file, keys, *half)?,
            Self::Range(ranges) => Route::PerRow(ranges.of(batch)?),
        })
    }
}

/// For decoding plans. It knows every function, and copying those would be a large part of a small task.
static DECODING: LazyLock<TaskContext> = LazyLock::new(|| {
    let mut config = holdfast_functions::session().config().clone().with_target_partitions(1);
    config.options_mut().execution.sort_spill_reservation_bytes = 2 << 20;
    TaskContext::from(holdfast_functions::session()).with_session_config(config)
});

/// For running plans, which looks up no function.
fn task_context(env: &TaskEnv, counters: &TaskCounters) -> Arc<TaskContext> {
    let (session, scalar, higher_order, aggregate, window) = Default::default();
    let config = DECODING.session_config().clone().with_extension(Arc::clone(&counters.0.spilled));
    let config = config.with_extension(Arc::new(spill::Folder(env.spill_folder.clone())));
    let memory_pool = Arc::new(WatchedPool::new(Arc::clone(&env.runtime.memory_pool)));
    let runtime = Arc::new(RuntimeEnv { memory_pool, ..RuntimeEnv::clone(&env.runtime) });
    Arc::new(TaskContext::new(None, session, config, scalar, higher_order, aggregate, window, runtime))
}
