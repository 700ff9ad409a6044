//! Runs one attempt: from a launch and its inputs to an output or pages.

use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use holdfast_exec::{SharedBuilds, TaskEnv, TaskPlan, build_task, spill_to};
use holdfast_functions::escaped_text::shown;
use holdfast_net::Listener;
use holdfast_plan::write::{WriteSpec, WrittenFile};
use holdfast_protocol::{
    ErrorCode, Failure, Launch, NodeId, OptimizationScope, Output, QueryId, Repeatability, Saving, Sink, TaskMetrics,
};
use holdfast_retry::SilentPeers;
use holdfast_scan::{DiskCache, ScanReader, ScanSettings, Stash};
use holdfast_sharing::Ticket;
use holdfast_shuffle::{
    Fetcher, HeldOutput, Input, OutputWriter, Outputs, PageLimits, PageWriter, Route, Routed, StoreAccess, Throttle,
    UploadWindow, WriterSettings,
};
use holdfast_tables::storage::Storage;
use holdfast_write::Destination;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::allowance::Allowance;
use crate::compression::Policy;
use crate::compute::{self, Compute};
use crate::data_dir::DataDir;
use crate::failure::{self, wrap};
use crate::memory::{Budget, Ceiling, TaskMemory, TaskPool};
use crate::partials::KeptPartials;
use crate::peers::LinkSpeed;
use crate::peers::cache::PeerCacheClient;
use crate::{Settings, StartError, peers};

/// What a coordinator must hold to serve one page.
const PAGE_BYTES: usize = 8 << 20;
/// Making blocks of staged rows is one step, in which the task cannot give way.
const MOST_STAGED_BYTES: usize = 128 << 20;
/// After a save has failed, attempts report without one for this long. Each would otherwise sit out the store's retries.
const SAVE_NO_MORE_FOR: Duration = Duration::from_secs(30);

/// What all attempts on this worker share.
pub struct Runner {
    pub outputs: Arc<Outputs>,
    pub fetcher: Arc<Fetcher>,
    pub store: StoreAccess,
    pub uploads: UploadWindow,
    pub memory: Arc<TaskMemory>,
    pub ceiling: Arc<Ceiling>,
    pub compute: Compute,
    pub link: Arc<LinkSpeed>,
    pub scans: Arc<ScanReader>,
    pub peer_cache: Arc<PeerCacheClient>,
    pub partials: Arc<KeptPartials>,
    /// For the files that a write makes, and for probes.
    pub tables: Storage,
    pub sabotage: Option<holdfast_scheduler::Sabotage>,
    runtime: RuntimeEnv,
    spill_folder: std::path::PathBuf,
    budget: Budget,
    save_failed_at: Mutex<Option<Instant>>,
    giving_way: Arc<Semaphore>,
    compression: Policy,
}

pub struct Job {
    pub query: QueryId,
    pub launch: Launch,
    pub ticket: Ticket,
    pub allowance: Arc<Allowance>,
    pub inputs: Vec<Input>,
    pub pool: Arc<TaskPool>,
    pub shared: Arc<SharedBuilds>,
    pub stash: Arc<Stash>,
    /// It is in its convoy from the start, however long the attempt waits for its first turn.
    pub scans: ScanReader,
}

pub struct Finished {
    pub report: Output,
    /// Absent for pages, which the worker does not keep.
    pub held: Option<HeldOutput>,
}

impl Runner {
    pub fn new(
        me: NodeId,
        settings: &Settings,
        data_dir: &DataDir,
        listener: &Listener,
        sending: Throttle,
        vendor: Arc<dyn holdfast_scan::Vendor>,
        partials: Arc<KeptPartials>,
    ) -> Result<Self, StartError> {
        let budget = Budget::new(settings);
        let outputs = Outputs::new(data_dir.outputs(), budget.output_bytes);
        let part_bytes = holdfast_scheduler::upload_part_bytes(settings.memory) as usize;
        let store = StoreAccess {
            store: holdfast_store::open(&settings.store)?,
            io: Handle::current(),
            sending,
            turn: None,
            part_bytes,
        };
        let link = Arc::new(LinkSpeed::default());
        let (http, receiving) = (
            peers::Http::new(listener.client(), link.clone(), budget.lasting_peers),
            Throttle::new(settings.bandwidth),
        );
        let peer_cache = Arc::new(PeerCacheClient::new(http.clone(), settings.peer_cache, receiving.clone()));
        let fetcher = Fetcher {
            me,
            outputs: outputs.clone(),
            transport: Box::new(http),
            silent: SilentPeers::new(Fetcher::AVOID_SILENT_FOR),
            reply_times: Default::default(),
            links: Default::default(),
            relays: Default::default(),
            store: store.store.clone(),
            io: Handle::current(),
            receiving,
            piece_bytes: budget.piece_bytes,
        };
        let disk_cache = (settings.cache_disk > 0).then(|| DiskCache::new(data_dir.cache(), settings.cache_disk));
        let Budget { cache_bytes, prefetch_bytes, stash_bytes, .. } = budget;
        let scanning = ScanSettings {
            cache_bytes,
            prefetch_bytes,
            stash_bytes,
            round_trip_bytes: settings.round_trip_bytes,
            shares: settings.shares,
        };
        let runtime = RuntimeEnvBuilder::new().with_disk_manager_builder(spill_to(data_dir.spill()));
        let ceiling = Ceiling::new(settings, &budget);
        let scans = ScanReader::for_worker(scanning, ceiling.reads(), disk_cache, vendor.clone());
        let compute = Compute::start(settings.cores.get() as usize, settings.shares).map_err(StartError::Threads)?;
        Ok(Self {
            outputs,
            spill_folder: data_dir.spill(),
            fetcher: Arc::new(fetcher),
            store,
            uploads: UploadWindow::new(settings.shares),
            save_failed_at: Mutex::default(),
            memory: TaskMemory::new(
                budget.operator_bytes,
                settings.cores.get(),
                settings.spill_bytes,
                ceiling.allocations(),
            ),
            ceiling,
            scans: Arc::new(scans.with_idle_cores(compute.idle_cores())),
            compute,
            runtime: runtime.build().map_err(|error| StartError::DataDir(error.into()))?,
            peer_cache,
            partials,
            tables: Storage::new(holdfast_store::RETRY_FOR).vended_by(vendor),
            sabotage: settings.machine().sabotage,
            budget,
            giving_way: Arc::new(Semaphore::new(1)),
            compression: Policy::new(settings, listener.is_on_loopback()),
            link,
        })
    }

    /// See `memory::Guard`.
    pub fn set_squeezed(&self, squeezed: bool) {
        self.scans.set_squeezed(squeezed);
        self.memory.set_squeezed(squeezed);
        self.outputs.set_squeezed(squeezed);
        if squeezed && let Ok(alone) = self.giving_way.clone().try_acquire_owned() {
            let (outputs, scans) = (self.outputs.clone(), self.scans.clone());
            self.store.io.spawn_blocking(move || {
                if outputs.give_way() {
                    scans.clear_cache();
                }
                drop(alone);
            });
        }
    }

    /// Belongs on `compute`. Dropping the future stops the attempt and frees all that it has.
    pub async fn run(&self, job: Job) -> Result<Finished, Failure> {
        let (pool, query, saving) = (job.pool.clone(), job.query.clone(), job.launch.saving);
        let (started, ticket) = (Instant::now(), job.ticket.clone());
        let optimizations = OptimizationScope::without(job.launch.context.disabled_optimizations);
        let mut finished = supervise(optimizations.around(self.execute(job)), &pool).await?;
        finished.report.optimizations = optimizations.take_counts();
        if let (Some(held), Saving::BeforeReport) = (&finished.held, saving)
            && self.save_failed_at.lock().is_none_or(|at| at.elapsed() > SAVE_NO_MORE_FOR)
        {
            // For a successor that finds the report in the store.
            let metrics = &mut finished.report.metrics;
            (metrics.run_us, metrics.cpu_us) = (started.elapsed().as_micros() as u64, ticket.cpu_us());
            let save = async { held.save(self.store_for(&ticket), &query, &finished.report).await.map_err(wrap) };
            match supervise(save, &pool).await {
                Ok(()) => finished.report.saved = true,
                // It is only insurance, and lineage covers an output that has none.
                Err(Failure::Transient(error)) if error.code == ErrorCode::StoreUnavailable => {
                    tracing::warn!(%query, %error, "an output is reported without being saved");
                    *self.save_failed_at.lock() = Some(Instant::now());
                }
                Err(failure) => return Err(failure),
            }
        }
        Ok(finished)
    }

    fn store_for(&self, ticket: &Ticket) -> StoreAccess {
        StoreAccess { turn: Some((self.uploads.clone(), ticket.clone())), ..self.store.clone() }
    }

    async fn execute(&self, job: Job) -> Result<Finished> {
        let Job { query, launch, allowance, inputs, pool, shared, stash, ticket, scans } = job;
        // Every panic that SQL is known to cause gets mended, so a test of what one does needs this.
        #[cfg(feature = "sabotage")]
        assert_ne!(query.as_str(), "panic", "asked to");
        #[cfg(feature = "sabotage")]
        crate::crash::provoke(query.as_str(), launch.id.task.index);
        let runtime = Arc::new(RuntimeEnv { memory_pool: pool, ..self.runtime.clone() });
        let staged = MemoryConsumer::new("rows of an output").with_can_spill(true).register(&runtime.memory_pool);
        let store = self.store_for(&ticket);
        let inputs = inputs.into_iter().map(|input| Arc::new(PlanInput(input)) as _).collect();
        let cache_peers = self.peer_cache.cache_peers(launch.context.class, &launch.cache_peers);
        let scans = scans.with_cache_peers(cache_peers).with_stash(stash).with_ticket(ticket);
        let scans = Arc::new(scans.accepted_at(launch.context.accepted_at_us));
        let (spill_folder, partials) = (self.spill_folder.clone(), self.partials.clone());
        let mut plan = build_task(&launch, inputs, &TaskEnv { scans, runtime, spill_folder, shared, partials })?;
        let profiler = plan.metrics.profiler().clone();
        let write = async {
            match launch.sink {
                Sink::Shuffle { partitions } => self.write_output(&query, &launch, partitions, &mut plan, staged).await,
                Sink::Result { .. } if let Some(spec) = plan.write.take() => {
                    self.write_files(store.clone(), &launch, spec, &mut plan, staged).await?;
                    self.write_pages(store, &query, &launch, &allowance, &mut plan).await
                }
                Sink::Result { .. } => self.write_pages(store, &query, &launch, &allowance, &mut plan).await,
            }
        };
        let mut finished = profiler.measure("Setup and output", write).await?;
        finished.report.operators = profiler.operators();
        finished.report.metrics.scanned_bytes = plan.metrics.scanned_bytes();
        finished.report.metrics.reused_bytes = plan.metrics.reused_bytes();
        finished.report.metrics.spilled_bytes += plan.metrics.spilled_bytes();
        Ok(finished)
    }

    async fn write_output(
        &self,
        query: &QueryId,
        launch: &Launch,
        partitions: u32,
        plan: &mut TaskPlan,
        staged: MemoryReservation,
    ) -> Result<Finished> {
        let settings = WriterSettings {
            partitions,
            digest: launch.repeatability == Repeatability::Exact,
            compression: self.compression.choose(launch.saving, self.link.bytes_per_s()),
        };
        let mut writer = OutputWriter::new(self.outputs.clone(), query, launch.id, settings);
        while let Some(routed) = plan.batches.try_next().await? {
            writer.write(&routed).map_err(wrap)?;
            // The more rows wait, the larger their blocks. Beyond a minimum they take what the operators have left.
            let beyond = writer.staged_bytes().saturating_sub(self.budget.staging_bytes as usize);
            if beyond > MOST_STAGED_BYTES || staged.try_resize(beyond).is_err() {
                writer.flush().map_err(wrap)?;
                staged.free();
            }
            tokio::task::coop::consume_budget().await;
        }
        let written = writer.finish().map_err(wrap)?;
        let report = Output {
            bytes: written.partition_bytes.iter().sum(),
            stored_bytes: written.output.stored_bytes(),
            digest: written.digest,
            partition_bytes: if launch.report_partition_bytes { written.partition_bytes } else { Vec::new() },
            metrics: TaskMetrics { spilled_bytes: written.spilled_bytes, ..TaskMetrics::default() },
            ..report(launch, written.rows)
        };
        Ok(Finished { report, held: Some(written.output) })
    }

    /// Puts the plan's rows into a table's files, and leaves it with rows that describe those.
    async fn write_files(
        &self,
        access: StoreAccess,
        launch: &Launch,
        spec: WriteSpec,
        plan: &mut TaskPlan,
        memory: MemoryReservation,
    ) -> Result<()> {
        let rows = plan.batches.by_ref().map_ok(|routed| routed.batch);
        let scans = self.scans.clone();
        let read_deletes: holdfast_write::ReadDeletes = Arc::new(move |deletes| {
            let scans = scans.clone();
            Box::pin(async move { scans.deleted_positions(&deletes).await })
        });
        let files = holdfast_write::write(
            rows,
            Destination { spec, storage: self.tables.clone(), access, attempt: launch.id, read_deletes },
            memory,
        )
        .await?;
        let described = WrittenFile::encode(&files).map(|batch| Routed { batch, route: Route::Partition(0) });
        (plan.schema, plan.batches) = (WrittenFile::schema(), futures::stream::iter([described]).boxed());
        Ok(())
    }

    async fn write_pages(
        &self,
        store: StoreAccess,
        query: &QueryId,
        launch: &Launch,
        allowance: &Allowance,
        plan: &mut TaskPlan,
    ) -> Result<Finished> {
        let page_rows = launch.context.page_rows.max(1) as usize;
        let limits = PageLimits { page_rows, page_bytes: PAGE_BYTES, inline_bytes: launch.inline_limit_bytes as usize };
        let mut writer = PageWriter::new(store, query, launch.id, plan.schema.clone(), limits);
        while let Some(routed) = plan.batches.try_next().await? {
            // Each page has the schema, so those of one batch may be far larger than it is.
            let (rows, batch) = (routed.batch.num_rows(), shown(routed.batch)?);
            for start in (0..rows).step_by(page_rows) {
                writer.write(&batch.slice(start, page_rows.min(rows - start))).await.map_err(wrap)?;
                allowance.pass(writer.written_bytes()).await;
            }
            tokio::task::coop::consume_budget().await;
        }
        let written = writer.finish().await.map_err(wrap)?;
        let report = Output {
            bytes: written.bytes,
            stored_bytes: written.bytes,
            pages: Some(written.pages),
            saved: true,
            ..report(launch, written.rows)
        };
        Ok(Finished { report, held: None })
    }
}

/// Runs `work` in the scope of `pool`, and turns its panic into a failure.
async fn supervise<T>(work: impl Future<Output = Result<T>>, pool: &TaskPool) -> Result<T, Failure> {
    let mut work = pin!(AssertUnwindSafe(work).catch_unwind());
    let outcome = std::future::poll_fn(|context| {
        compute::shorten_turn(context);
        match pool.scope.run(|| work.poll_unpin(context)) {
            Ok(step) => step.map_err(|panic| failure::from_panic(&*panic)),
            Err(why) => Poll::Ready(Err(failure::from_interrupt(why, pool.all().limit_bytes()))),
        }
    });
    outcome.await?.map_err(|error| failure::from_error(&error))
}

fn report(launch: &Launch, rows: u64) -> Output {
    Output {
        id: launch.id,
        piece: launch.piece,
        basis: launch.basis,
        rows,
        bytes: 0,
        stored_bytes: 0,
        digest: None,
        partition_bytes: Vec::new(),
        pages: None,
        saved: false,
        bundled: None,
        metrics: TaskMetrics::default(),
        operators: Vec::new(),
        optimizations: Default::default(),
        unlogged_usage: launch.unlogged_usage.clone(),
    }
}

struct PlanInput(Input);

impl holdfast_exec::Input for PlanInput {
    fn open(&self, schema: SchemaRef) -> BoxStream<'static, Result<RecordBatch>> {
        self.0.open(schema).map_err(wrap).boxed()
    }
}
