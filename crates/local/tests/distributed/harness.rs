//! Small tables of many files, and the ways to spread a query over them.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::LogicalPlan;
use datafusion::parquet::arrow::ArrowWriter;
use datafusion::parquet::file::properties::WriterProperties;
use datafusion::physical_plan::{ExecutionPlan, collect};
use datafusion::physical_planner::{DefaultPhysicalPlanner, PhysicalPlanner};
use datafusion::prelude::SessionContext;
use holdfast_catalog::{CatalogUrl, Catalogs};
use holdfast_local::{Answer, Runner};
use holdfast_planner::PlannerSettings;
use holdfast_sql::{Capacity, SharedPlan, SharedScanExec};
use tempfile::TempDir;

use crate::spilling::with_little_memory;

/// Name, files, and the rows. A third of `facts` has one key, and keys are NULL or unmatched on both sides.
/// `facts` and `lines` lie in the order of their ids, which overlap in part.
const TABLES: [(&str, usize, &str); 4] = [
    (
        "facts",
        6,
        "select value as id,
            case when value % 3 = 0 then 7 when value % 11 = 0 then null else value % 150 end as k,
            cast(value % 5 as int) as g,
            case when value % 13 = 0 then null else repeat('é', value % 17) end as s,
            cast(value % 100 * 0.25 as decimal(9, 2)) as amount,
            case value % 4 when 0 then cast('-0' as double) when 1 then cast('NaN' as double)
                when 2 then cast(0 as double) else cast(value % 7 as double) end as f
        from range(3000)",
    ),
    (
        "dims",
        3,
        "select value as id, case when value % 20 = 0 then null else value % 170 + 5 end as k,
            cast(value % 7 as int) as g, repeat('é', value % 19) as s,
            arrow_cast(repeat('é', value % 19), 'Dictionary(Int32, Utf8)') as coded
        from range(200)",
    ),
    (
        "lines",
        5,
        "select value / 3 * 2 + 700 as id, case when value % 7 > 0 then value / 3 * 2 + 700 end as maybe,
            cast(value % 4 as int) as g
        from range(4800)",
    ),
    ("nothing", 1, "select value as id, value as k from range(0)"),
];

pub struct World {
    pub catalog: Catalogs,
    _folder: TempDir,
}

pub fn partitioned() -> Runner {
    let settings = PlannerSettings {
        split_bytes: 2000,
        partition_bytes: 2000,
        broadcast_bytes: 0,
        single_task_bytes: 0,
        ..PlannerSettings::default()
    };
    Runner { rerun: true, ..Runner::new(settings) }
}

pub fn broadcast() -> Runner {
    let mut runner = partitioned();
    runner.settings.broadcast_bytes = u64::MAX;
    runner
}

pub fn spilling() -> Runner {
    let mut runner = with_little_memory(partitioned());
    runner.settings.filter_bytes = 0;
    runner
}

/// Scans are spread, but most of what they make is small enough for one task.
pub fn mixed() -> Runner {
    let settings = PlannerSettings { split_bytes: 8000, single_task_bytes: 12_000, ..PlannerSettings::default() };
    Runner { rerun: true, ..Runner::new(settings) }
}

pub fn single() -> Runner {
    Runner::new(PlannerSettings::default())
}

pub fn every_runner() -> [(&'static str, Runner); 7] {
    [
        ("partitioned", partitioned()),
        ("broadcast", broadcast()),
        ("spilling", spilling()),
        ("mixed", mixed()),
        ("single", single()),
        ("spilling broadcast", with_little_memory(broadcast())),
        ("spilling single", with_little_memory(single())),
    ]
}

impl World {
    pub async fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        for (name, files, sql) in TABLES {
            write_table(&folder.path().join(name), files, sql).await;
        }
        Self {
            catalog: Catalogs::open(&[CatalogUrl::of_tables(folder.path().to_str().unwrap())], None).unwrap(),
            _folder: folder,
        }
    }

    pub async fn run(&self, runner: &Runner, sql: &str) -> Answer {
        runner.run(sql, &self.catalog).await.unwrap_or_else(|error| panic!("{sql}: {error}"))
    }

    pub async fn rows(&self, runner: &Runner, sql: &str) -> Vec<String> {
        printed(&self.run(runner, sql).await.batches)
    }

    /// Every runner must give the rows that DataFusion gives alone, and in its order if the query ends by sorting.
    pub async fn check(&self, sql: &str) {
        self.check_with(every_runner(), sql).await;
    }

    pub async fn check_with(&self, runners: impl IntoIterator<Item = (&str, Runner)>, sql: &str) {
        let ordered = sql.rsplit(')').next().is_some_and(|tail| tail.contains("order by"));
        let comparable = |mut rows: Vec<String>| {
            if !ordered {
                rows.sort();
            }
            rows
        };
        let expected = comparable(self.single_node(sql).await);
        for (name, runner) in runners {
            let answer = runner.run(sql, &self.catalog).await.unwrap_or_else(|error| panic!("{name}: {sql}: {error}"));
            let rows = comparable(printed(&answer.batches));
            let first = (0..rows.len().max(expected.len())).find(|row| rows.get(*row) != expected.get(*row));
            let difference = first.map(|row| (row, rows.get(row), expected.get(row)));
            assert_eq!(difference, None, "{name}: {sql}: {} rows for {}", rows.len(), expected.len());
        }
    }

    async fn single_node(&self, sql: &str) -> Vec<String> {
        let one_task = Capacity { slots: None, task_bytes: u64::MAX };
        let analyzed = holdfast_sql::analyze(sql, &self.catalog, &single().context, Default::default(), one_task).await;
        let analyzed = analyzed.unwrap_or_else(|error| panic!("{sql}: {error}"));
        let config = holdfast_functions::session().config().clone().with_target_partitions(1);
        let config = config.set_bool("datafusion.optimizer.enable_dynamic_filter_pushdown", false);
        let state =
            SessionStateBuilder::new_from_existing(holdfast_functions::session().clone()).with_config(config).build();
        let mut shared = Vec::new();
        for subplan in &analyzed.shared {
            shared.push((subplan, run_alone(&subplan.plan, &shared, &state).await));
        }
        printed(&run_alone(&analyzed.plan, &shared, &state).await)
    }
}

/// `shared` has the rows of the subplans that it may read.
async fn run_alone(
    plan: &LogicalPlan,
    shared: &[(&SharedPlan, Vec<RecordBatch>)],
    state: &SessionState,
) -> Vec<RecordBatch> {
    let read_from_memory = |operator: Arc<dyn ExecutionPlan>| {
        let Some(mention) = operator.downcast_ref::<SharedScanExec>() else { return Ok(Transformed::no(operator)) };
        let (subplan, batches) = shared.iter().find(|(subplan, _)| subplan.id == mention.id).unwrap();
        let wanted: Vec<_> = mention.columns.iter().map(|it| subplan.columns.binary_search(it).unwrap()).collect();
        let renamed = |batch: &RecordBatch| {
            let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
            RecordBatch::try_new_with_options(
                operator.schema(),
                batch.project(&wanted).unwrap().columns().to_vec(),
                &options,
            )
            .unwrap()
        };
        let rows = MemorySourceConfig::try_new_exec(&[batches.iter().map(renamed).collect()], operator.schema(), None)?;
        Ok(Transformed::yes(rows as Arc<dyn ExecutionPlan>))
    };
    let plan = DefaultPhysicalPlanner::default().create_physical_plan(plan, state).await.unwrap();
    let plan = single().scans.bind(plan.transform_up(read_from_memory).unwrap().data, &state.task_ctx()).unwrap();
    collect(plan, state.task_ctx()).await.unwrap()
}

async fn write_table(folder: &Path, files: usize, sql: &str) {
    let frame = SessionContext::new().sql(sql).await.unwrap();
    let schema = Arc::clone(frame.schema().inner());
    let rows = datafusion::arrow::compute::concat_batches(&schema, &frame.collect().await.unwrap()).unwrap();
    fs::create_dir(folder).unwrap();
    for number in 0..files {
        let (start, end) = (number * rows.num_rows() / files, (number + 1) * rows.num_rows() / files);
        let properties = WriterProperties::builder().set_max_row_group_row_count(Some(250)).build();
        let file = File::create(folder.join(format!("{number}.parquet"))).unwrap();
        let mut writer = ArrowWriter::try_new(file, rows.schema(), Some(properties)).unwrap();
        writer.write(&rows.slice(start, end - start)).unwrap();
        writer.close().unwrap();
    }
}

pub fn printed(batches: &[RecordBatch]) -> Vec<String> {
    let options = FormatOptions::default().with_null("NULL");
    let mut rows = Vec::new();
    for batch in batches {
        let columns: Vec<_> = batch.columns().iter().map(|c| ArrayFormatter::try_new(c, &options).unwrap()).collect();
        let row = |row| columns.iter().map(|column| column.value(row).to_string()).collect::<Vec<_>>().join("|");
        rows.extend((0..batch.num_rows()).map(row));
    }
    rows
}
