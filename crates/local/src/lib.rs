//! Runs a query's stages in this process, with no scheduler and no network, for tests.
//!
//! Plans go through their wire format and rows through the real partition hash, so all that the planner does is
//! exercised. With `rerun`, so are its claims about repeatability.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, UInt32Array};
use datafusion::arrow::compute::take_record_batch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::runtime_env::RuntimeEnv;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_exec::{Batches, Input, SharedBuilds, TaskEnv, TaskPlan, build_task};
use holdfast_partials::Cache;
use holdfast_planner::{Fleet, PlannerSettings, advance, plan};
use holdfast_protocol::{
    Attempt, AttemptId, Class, Column, Durability, Epoch, ErrorCode, Generation, Launch, OptimizationScope, Piece,
    QueryContext, QueryError, Read, Repeatability, Saving, Sink, Stage, StageId, StageSizes, TaskId, TaskMetrics,
};
use holdfast_scan::ScanReader;
use holdfast_shuffle::{Route, Routed, hash_rows};
use holdfast_sql::Tables;

const OVERESTIMATE: u64 = 3;

/// By partition.
pub type Output = Vec<Vec<RecordBatch>>;

#[derive(Clone)]
pub struct Runner {
    pub context: QueryContext,
    pub settings: PlannerSettings,
    pub fleet: Fleet,
    /// Runs each task of a repeatable stage a second time, on its rows in another order, and in pieces if it can be cut.
    /// Readers then get alternate partitions from each attempt, and the two attempts of an `Exact` stage must agree.
    /// The planner also gets a wrong estimate of each stage's rows before it gets the real sizes.
    pub rerun: bool,
    pub scans: Arc<ScanReader>,
    pub runtime: Arc<RuntimeEnv>,
    /// It is used only if the context has a scope of reuse.
    pub partials: Arc<Cache>,
}

pub struct Answer {
    pub schema: SchemaRef,
    pub columns: Vec<Column>,
    pub batches: Vec<RecordBatch>,
    pub stages: Vec<Arc<Stage>>,
    /// The stored bytes of tables that its tasks read, and those for which they found kept rows.
    pub scanned_bytes: u64,
    pub reused_bytes: u64,
}

impl Runner {
    /// Must be called within a tokio runtime.
    pub fn new(settings: PlannerSettings) -> Self {
        let fleet = Fleet { workers: 2, slots: 4, slot_memory_bytes: 1 << 30, ..Fleet::default() };
        let scans = Arc::new(ScanReader::new(holdfast_scan::ScanSettings::with_cache(1 << 30), None));
        let context = QueryContext {
            user: "local".to_owned(),
            class: Class::Adhoc,
            durability: Durability::Lineage,
            page_rows: 10_000,
            accepted_at_us: 1_700_000_000_000_000,
            ..Default::default()
        };
        Self {
            context,
            settings,
            fleet,
            rerun: false,
            scans,
            runtime: Arc::default(),
            partials: Arc::new(Cache::new(1 << 30)),
        }
    }

    /// What the tasks of one query share.
    pub fn task_env(&self) -> TaskEnv {
        let shared = Arc::new(SharedBuilds::new(Arc::clone(&self.runtime.memory_pool)));
        let (scans, runtime) = (Arc::clone(&self.scans), Arc::clone(&self.runtime));
        TaskEnv { scans, runtime, spill_folder: std::env::temp_dir(), shared, partials: self.partials.clone() }
    }

    pub async fn run(&self, sql: &str, tables: &dyn Tables) -> Result<Answer, QueryError> {
        let planned =
            plan(sql, tables, &self.context, Default::default(), &self.settings, self.fleet, &*self.partials).await?;
        let env = self.task_env();
        let mut answer = Answer {
            schema: planned.schema,
            columns: planned.columns,
            batches: Vec::new(),
            stages: Vec::new(),
            scanned_bytes: 0,
            reused_bytes: 0,
        };
        let mut outputs: HashMap<StageId, Arc<[Output]>> = HashMap::new();
        let mut reported = Vec::<StageSizes>::new();
        let no_commits = || QueryError::new(ErrorCode::NotSupported, "a write needs a coordinator to commit it");
        let mut step = planned.first.filter(|_| planned.change.is_none()).ok_or_else(no_commits)?;
        loop {
            for stage in &step.stages {
                let (made, metrics) = self.run_and_measure(stage, &outputs, &env).await?;
                answer.scanned_bytes += metrics.scanned_bytes;
                answer.reused_bytes += metrics.reused_bytes;
                if matches!(stage.sink, Sink::Result { .. }) {
                    answer.batches = made.iter().flatten().flatten().cloned().collect();
                }
                outputs.insert(stage.id, made);
                answer.stages.push(Arc::clone(stage));
            }
            // One at a time, as the least that a scheduler may tell.
            let Some(next) = step.awaited.last() else { return Ok(answer) };
            outputs.retain(|stage, _| step.open.contains(stage));
            for estimate in reported.iter_mut().filter(|it| it.is_estimate && outputs.contains_key(&it.stage)) {
                *estimate = sizes(estimate.stage, &outputs[&estimate.stage]);
            }
            let mut sizes = sizes(*next, &outputs[next]);
            if self.rerun && reported.iter().all(|it| it.stage != *next) {
                (sizes.rows, sizes.is_estimate) = (sizes.rows * OVERESTIMATE, true);
            }
            reported.push(sizes);
            step = advance(&planned.plan, &step.progress, &reported, &self.settings, self.fleet)?;
        }
    }

    /// Gives the output of each of the stage's tasks. `outputs` has those of the stages that it reads.
    pub async fn run_stage(
        &self,
        stage: &Stage,
        outputs: &HashMap<StageId, Arc<[Output]>>,
        env: &TaskEnv,
    ) -> Result<Arc<[Output]>, QueryError> {
        Ok(self.run_and_measure(stage, outputs, env).await?.0)
    }

    async fn run_and_measure(
        &self,
        stage: &Stage,
        outputs: &HashMap<StageId, Arc<[Output]>>,
        env: &TaskEnv,
    ) -> Result<(Arc<[Output]>, TaskMetrics), QueryError> {
        let run_all = async |reversed| {
            let pieces = |index: usize| match stage.tasks[index].division.pieces {
                count if count > 0 && reversed => (0..count).map(|piece| (index, Some(piece))).collect(),
                _ => vec![(index, None)],
            };
            let pieces: Vec<(usize, Piece)> = (0..stage.tasks.len()).flat_map(pieces).collect();
            let tasks: Vec<_> = pieces.iter().map(|&piece| self.prepare(stage, piece, outputs, reversed)).collect();
            let running =
                stream::iter(tasks).map(|(launch, inputs)| tokio::spawn(run_task(launch, inputs, env.clone())));
            let finished = running.buffered(self.fleet.slots.max(1) as usize).map(|joined| match joined {
                Ok(output) => output.map_err(|error| holdfast_functions::classify(&error)),
                Err(panic) => Err(QueryError::new(ErrorCode::Internal, panic.to_string())),
            });
            let (mut made, mut total) = (Vec::<Output>::new(), TaskMetrics::default());
            for ((output, metrics), (index, _)) in finished.try_collect::<Vec<_>>().await?.into_iter().zip(pieces) {
                total = total.plus(metrics);
                match made.get_mut(index) {
                    Some(earlier) => earlier.iter_mut().zip(output).for_each(|(all, more)| all.extend(more)),
                    None => made.push(output),
                }
            }
            Ok::<_, QueryError>((made, total))
        };
        let (mut made, metrics) = run_all(false).await?;
        if self.rerun && stage.repeatability != Repeatability::Volatile {
            for (first, second) in made.iter_mut().zip(run_all(true).await?.0) {
                for (partition, (first, second)) in first.iter_mut().zip(second).enumerate() {
                    if stage.repeatability == Repeatability::Exact && digest(first) != digest(&second) {
                        return Err(QueryError::new(ErrorCode::NotRepeatable, stage.label.clone()));
                    }
                    if partition % 2 == 1 {
                        *first = second;
                    }
                }
            }
        }
        Ok((made.into(), metrics))
    }

    fn prepare(
        &self,
        stage: &Stage,
        (index, piece): (usize, Piece),
        outputs: &HashMap<StageId, Arc<[Output]>>,
        reversed: bool,
    ) -> (Launch, Vec<Arc<dyn Input>>) {
        let task = stage.tasks[index].clone().narrowed_to(piece);
        let inputs = stage.inputs.iter().zip(&task.reads).map(|(input, read)| {
            Arc::new(Rectangle { outputs: Arc::clone(&outputs[input]), read: read.clone(), reversed }) as Arc<dyn Input>
        });
        let inputs = inputs.collect();
        let attempt = Attempt { epoch: Epoch::FIRST, number: u32::from(reversed) };
        let launch = Launch {
            id: AttemptId { task: TaskId { stage: stage.id, index: index as u32 }, attempt },
            piece,
            basis: Generation::default(),
            context: Arc::new(self.context.clone()),
            body: stage.body.clone(),
            task,
            inputs: stage.inputs.iter().map(|input| (*input, Generation::default())).collect(),
            repeatability: stage.repeatability,
            sink: stage.sink,
            saving: Saving::Later,
            inline_limit_bytes: 0,
            allowed_result_bytes: u64::MAX,
            report_partition_bytes: true,
            rebuild: false,
            spill_level: 0,
            expected_ms: None,
            breadth: 1,
            depth: 0,
            standing: Default::default(),
            waits_for_store: false,
            time_left_ms: u64::MAX,
            cache_peers: Vec::new(),
            relays: Vec::new(),
            unlogged_usage: Vec::new(),
        };
        (launch, inputs)
    }
}

async fn run_task(launch: Launch, inputs: Vec<Arc<dyn Input>>, env: TaskEnv) -> Result<(Output, TaskMetrics)> {
    let partitions = if let Sink::Shuffle { partitions } = launch.sink { partitions } else { 1 };
    let mut output = vec![Vec::new(); partitions as usize];
    let TaskPlan { mut batches, metrics, .. } = build_task(&launch, inputs, &env)?;
    let optimizations = OptimizationScope::without(launch.context.disabled_optimizations);
    while let Some(Routed { batch, route }) = optimizations.around(batches.try_next()).await? {
        match route {
            Route::Partition(partition) => output[partition as usize].push(batch),
            Route::PerRow(partitions) => {
                let mut rows = vec![Vec::new(); output.len()];
                (0..).zip(partitions).for_each(|(row, partition)| rows[partition as usize].push(row));
                for (partition, rows) in output.iter_mut().zip(rows).filter(|(_, rows)| !rows.is_empty()) {
                    partition.push(take_record_batch(&batch, &UInt32Array::from(rows))?);
                }
            }
        }
    }
    let (scanned_bytes, reused_bytes) = (metrics.scanned_bytes(), metrics.reused_bytes());
    Ok((output, TaskMetrics { scanned_bytes, reused_bytes, ..TaskMetrics::default() }))
}

struct Rectangle {
    outputs: Arc<[Output]>,
    read: Read,
    reversed: bool,
}

impl Input for Rectangle {
    fn open(&self, _: SchemaRef) -> Batches {
        let partitions = self.read.partitions.start as usize..self.read.partitions.end as usize;
        let producers = self.read.producers.clone().map(|producer| &self.outputs[producer as usize]);
        let mut blocks: Vec<_> = producers.flat_map(|output| &output[partitions.clone()]).cloned().collect();
        if self.reversed {
            blocks.reverse();
        }
        stream::iter(blocks.into_iter().flatten().map(Ok)).boxed()
    }
}

fn sizes(stage: StageId, outputs: &[Output]) -> StageSizes {
    let mut sizes = StageSizes {
        is_estimate: false,
        stage,
        tasks: outputs.len() as u32,
        rows: 0,
        bytes: 0,
        partition_bytes: Vec::new(),
        effort: Default::default(),
    };
    for output in outputs {
        sizes.partition_bytes.resize(output.len(), 0);
        for (batches, partition_bytes) in output.iter().zip(&mut sizes.partition_bytes) {
            for batch in batches {
                sizes.rows += batch.num_rows() as u64;
                *partition_bytes +=
                    batch.num_rows() as u64 * u64::from(holdfast_planner::row_bytes(batch.schema_ref()));
            }
        }
    }
    sizes.bytes = sizes.partition_bytes.iter().sum();
    sizes
}

fn digest(batches: &[RecordBatch]) -> u64 {
    let hashes = batches.iter().flat_map(|batch| hash_rows(batch.columns(), batch.num_rows()).unwrap_or_default());
    hashes.fold(0, u64::wrapping_add)
}
