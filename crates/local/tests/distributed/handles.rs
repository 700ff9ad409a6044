//! A source of rows that has no files. All of it is in this module: a snapshot that gives handles, and their reader.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use async_trait::async_trait;
use datafusion::arrow::array::{Int64Array, RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::{ColumnStatistics, Result, Statistics};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use holdfast_connector::snapshot::{Found, Origin, Pruned, Search, Snapshot};
use holdfast_connector::statistics::of_table;
use holdfast_connector::table::Table;
use holdfast_local::Runner;
use holdfast_plan::body::Assignment;
use holdfast_plan::reuse::LEAST_WORK;
use holdfast_plan::split::Split;
use holdfast_protocol::{ErrorCode, QueryError, Repeatability, codec};
use holdfast_scan::{ScanExec, SplitReader};
use holdfast_sql::MemoryTables;
use holdfast_tables::schema::{TableColumn, schema_of};

use crate::harness::{every_runner, partitioned, printed};

const SOURCE: &str = "numbers";
const SPLITS: u64 = 8;

/// The table of the numbers from 0, as `n`. A handle is the range of its numbers.
#[derive(Debug)]
struct Numbers {
    columns: [TableColumn; 1],
    statistics: Statistics,
    rows_in_split: u64,
    snapshot: Option<String>,
}

#[async_trait]
impl Snapshot for Numbers {
    fn columns(&self) -> &[TableColumn] {
        &self.columns
    }

    fn statistics(&self) -> &Statistics {
        &self.statistics
    }

    fn partition_columns(&self) -> Vec<usize> {
        Vec::new()
    }

    async fn files(&self, _: Search<'_>) -> Result<Found, QueryError> {
        let rows = self.rows_in_split;
        let split = |at| {
            Split::of_handle(
                SOURCE,
                &format!("{}..{}", at * rows, (at + 1) * rows),
                self.snapshot.clone(),
                rows,
                8 * rows,
            )
        };
        Ok(Found::Listed(Pruned { splits: (0..SPLITS).map(split).collect(), clusterings: Vec::new() }))
    }
}

struct Nowhere;

#[async_trait]
impl Origin for Nowhere {
    async fn is_current(&self, _: &Arc<dyn Snapshot>) -> bool {
        false
    }
}

#[derive(Debug, Default)]
struct Reader {
    /// Added to every number, as by an update of the source.
    added: AtomicI64,
}

impl SplitReader for Reader {
    fn read(&self, scan: ScanExec, _: usize) -> BoxStream<'static, Result<RecordBatch>> {
        let read = |split: &Split| {
            let (first, end) = split.handle().unwrap().1.split_once("..").unwrap();
            let [first, end] = [first, end].map(|it| it.parse::<i64>().unwrap() + self.added.load(Ordering::Relaxed));
            let numbers = Arc::new(Int64Array::from_iter_values(first..end));
            let (columns, rows) = (&scan.spec().columns, RecordBatchOptions::new().with_row_count(Some(numbers.len())));
            let values = columns.iter().map(|_| numbers.clone() as _).collect();
            scan.filter_and_project(RecordBatch::try_new_with_options(schema_of(columns.iter()), values, &rows)?)
        };
        stream::iter(Vec::from_iter(scan.splits().iter().map(read))).boxed()
    }
}

fn tables(snapshot: Option<&str>, rows_in_split: u64) -> MemoryTables {
    let numbers = Numbers {
        columns: [TableColumn::by_name(0, Field::new("n", DataType::Int64, false))],
        statistics: of_table(SPLITS * rows_in_split, vec![ColumnStatistics::new_unknown()]),
        rows_in_split,
        snapshot: snapshot.map(str::to_owned),
    };
    MemoryTables([("t".to_owned(), Arc::new(Table::new(Box::new(Nowhere), "t", Arc::new(numbers))) as _)].into())
}

fn with_reader(runner: Runner, reader: &Arc<Reader>) -> Runner {
    Runner { scans: Arc::new(runner.scans.as_ref().clone().with_source(SOURCE, reader.clone())), ..runner }
}

#[tokio::test(flavor = "multi_thread")]
async fn handles_are_filtered_counted_and_joined_like_files() {
    let queries = [
        ("select count(*) from t", "8000"),
        ("select sum(n) from t where n between 998 and 1001", "3998"),
        ("select count(*) from t a join t b on a.n = 2 * b.n where b.n < 100", "100"),
    ];
    for (name, runner) in every_runner() {
        let runner = with_reader(runner, &Arc::default());
        for snapshot in [Some("1"), None] {
            for (sql, expected) in queries {
                let answer = runner.run(sql, &tables(snapshot, 1000)).await.unwrap();
                assert_eq!(printed(&answer.batches), [expected], "{name}: {sql}");
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_stage_that_reads_handles_is_volatile_unless_they_have_a_snapshot() {
    let queries = ["select n % 7, count(*) from t group by 1", "select count(*) from t a join t b on a.n = 2 * b.n"];
    for (name, runner) in every_runner() {
        let runner = with_reader(runner, &Arc::default());
        for (sql, snapshot) in queries.into_iter().flat_map(|sql| [(sql, Some("1")), (sql, None)]) {
            let mut scans = 0;
            for stage in runner.run(sql, &tables(snapshot, 1000)).await.unwrap().stages {
                let assignment: Assignment = codec::decode(&stage.tasks[0].splits).unwrap();
                assert_eq!(assignment.files().count(), 0, "a handle must not be probed as a file");
                if !assignment.splits.is_empty() {
                    scans += 1;
                    assert_eq!(stage.repeatability == Repeatability::Volatile, snapshot.is_none(), "{name}: {sql}");
                }
            }
            assert!(scans > 0, "{name}: {sql}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn work_is_reused_only_within_one_snapshot() {
    let (sql, reader) = ("select sum(n) from t", Arc::<Reader>::default());
    let mut runner = with_reader(partitioned(), &reader);
    (runner.rerun, runner.context.reuse_scope) = (false, Some("ann".into()));
    let (context, settings) = (&runner.context, &runner.settings);
    for (snapshot, added, is_reused) in
        [(Some("1"), 0, false), (Some("1"), 0, true), (Some("2"), 5, false), (None, 6, false), (None, 7, false)]
    {
        reader.added.store(added, Ordering::Relaxed);
        let sum: i64 = (added..added + (SPLITS * LEAST_WORK) as i64).sum();
        let (tables, kept) = (tables(snapshot, LEAST_WORK), &*runner.partials);
        let answer = runner.run(sql, &tables).await.unwrap();
        assert_eq!((printed(&answer.batches), answer.reused_bytes > 0), (vec![sum.to_string()], is_reused));
        let planned = holdfast_planner::plan(sql, &tables, context, Default::default(), settings, runner.fleet, kept);
        assert_eq!(planned.await.unwrap().result_key.is_some(), snapshot.is_some());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_without_the_source_fails_the_scan() {
    let error = partitioned().run("select count(*) from t", &tables(None, 1000)).await.err().unwrap();
    assert!(error.code == ErrorCode::Internal && error.message.contains("no reader for the table t"), "{error}");
}
