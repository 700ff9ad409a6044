//! Partial results that are kept between queries must never change an answer, and must spare the files that they stand for.

use std::fs::{self, File};
use std::ops::Range;
use std::sync::Arc;

use datafusion::parquet::arrow::ArrowWriter;
use datafusion::parquet::file::properties::WriterProperties;
use datafusion::prelude::SessionContext;
use holdfast_catalog::{CatalogUrl, Catalogs};
use holdfast_local::{Answer, Runner};
use holdfast_planner::PlannerSettings;
use tempfile::TempDir;

use crate::harness::{printed, single};
use crate::spilling::with_little_memory;

/// Each has a window of days from `$day` on.
const TILES: [&str; 13] = [
    "select cents, depot from events where day >= $day and customer = 7 order by 1 desc, 2 limit 5",
    "select status, count(*), sum(cents), avg(half) from events where day >= $day group by 1",
    "select day, status, sum(half) from events where day > $day and day <= $day + interval '900' day group by 1, 2",
    "select count(*), approx_distinct(customer), max(status) from events where day >= $day and cents > 10",
    "select status, sum(cents) from events where cast(happened as date) >= $day group by rollup (status)",
    "select date_trunc('month', day), sum(cents) from events where happened >= $day group by 1",
    "select status, count(distinct lane % 3) from events where day >= $day group by 1",
    "select lane, sum(cents) from events where day >= $day group by 1 order by 2 desc, 1 limit 3",
    "select region, sum(cents) from events join lanes on lane = lane_id where day >= $day group by 1",
    "select status, sum(cents) from events join lanes on lane = lane_id where day >= $day and region = 'r1' group by 1",
    "select region, sum(cents) from events left join lanes on lane = lane_id where day >= $day group by 1",
    "select sum(cents) from events where day >= $day and lane < (select avg(lane_id) from lanes)",
    "select kind, sum(cents) from events join depots on depot = depot_id where day >= $day and customer = 7 group by 1",
];

/// Kept rows would be wrong for these, or for some plans of them.
const TRAPS: [&str; 8] = [
    "select lane_id, count(cents) from lanes left join events on lane = lane_id and day >= $day group by 1",
    "select count(*) from lanes where lane_id not in (select lane from events where day >= $day)",
    "select region, sum(n) from lanes join (select lane, count(*) n from events where day >= $day group by 1)
        on lane = lane_id where region = 'r' || cast(day($day) % 3 as varchar) group by 1",
    "select max(cents + id), min(id) from events where day >= $day",
    "select max(id) from events where day >= $day and status like '%1'",
    "select region, count(*) from events join lanes on lane < lane_id where day >= $day group by 1",
    "select count(*) from events join lanes on lane = lane_id where day >= $day and region like '%none'",
    "select count(*) from events a join events b on a.id = b.id + 100 where a.day >= $day",
];

struct Lake(TempDir);

impl Lake {
    async fn new() -> Self {
        let lake = Self(tempfile::tempdir().unwrap());
        lake.append(0..160).await;
        lake.write("lanes/0", "select value as lane_id, 'r' || (value % 3) as region from range(2, 30)").await;
        lake.write("depots/0", "select value as depot_id, 'k' || (value % 4) as kind from range(2000)").await;
        lake
    }

    async fn append(&self, days: Range<u32>) {
        for day in days {
            self.write_day(day, 100).await;
        }
    }

    async fn write_day(&self, day: u32, rows: u32) {
        let sql = format!(
            "select value as id, cast({day} as date) as day, cast(cast({day} as date) as timestamp(6)) as happened,
                value * 7 % 499 as customer, value % 20 as lane, value * 31 % 2000 as depot, value % 97 as cents,
                case when value % 9 > 0 then 's' || (value % 4) end as status, value % 8 / 2e0 as half
            from range({day} * 100, {day} * 100 + {rows})"
        );
        self.write(&format!("events/{day:03}"), &sql).await;
    }

    async fn write(&self, name: &str, sql: &str) {
        let frame = SessionContext::new().sql(sql).await.unwrap();
        let path = self.0.path().join(format!("{name}.parquet"));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        let properties = WriterProperties::builder().set_max_row_group_row_count(Some(60)).build();
        let schema = Arc::clone(frame.schema().inner());
        let mut writer = ArrowWriter::try_new(File::create(path).unwrap(), schema, Some(properties)).unwrap();
        frame.collect().await.unwrap().iter().for_each(|batch| writer.write(batch).unwrap());
        writer.close().unwrap();
    }

    fn catalog(&self) -> Catalogs {
        Catalogs::open(&[CatalogUrl::of_tables(self.0.path().to_str().unwrap())], None).unwrap()
    }
}

fn reusing(mut runner: Runner) -> Runner {
    runner.context.reuse_scope = Some("ann".into());
    runner
}

fn spread() -> Runner {
    reusing(Runner::new(PlannerSettings { single_task_bytes: 100_000, ..PlannerSettings::default() }))
}

fn sorted(answer: &Answer) -> Vec<String> {
    let mut rows = printed(&answer.batches);
    rows.sort();
    rows
}

/// Runs the query on each runner, and checks the answers against one without reuse.
async fn compare(catalog: &Catalogs, runners: &[Runner], sql: &str, day: u32) -> Vec<Answer> {
    let sql = sql.replace("$day", &format!("(date '1970-01-01' + interval '{day}' day)"));
    let run = async |runner: &Runner| runner.run(&sql, catalog).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
    let (expected, mut answers) = (sorted(&run(&single()).await), Vec::new());
    for (number, runner) in runners.iter().enumerate() {
        answers.push(run(runner).await);
        assert_eq!(sorted(&answers[number]), expected, "runner {number}: {sql}");
    }
    answers
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tile_scans_little_after_an_append_a_rewrite_and_a_slide() {
    let (lake, runners) = (Lake::new().await, [reusing(single()), spread()]);
    let catalog = lake.catalog();
    for sql in TILES {
        assert!(compare(&catalog, &runners, sql, 3).await.iter().all(|answer| answer.reused_bytes == 0), "{sql}");
    }
    lake.append(160..163).await;
    lake.write_day(5, 90).await;
    let catalog = lake.catalog();
    for sql in TILES {
        for Answer { scanned_bytes, reused_bytes, .. } in compare(&catalog, &runners, sql, 4).await {
            assert!(reused_bytes > 2 * scanned_bytes, "{sql}: reused {reused_bytes}, scanned {scanned_bytes}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_stay_right_while_tables_change() {
    let in_pieces = Runner { rerun: true, ..spread() };
    let (lake, runners) = (Lake::new().await, [reusing(with_little_memory(single())), in_pieces]);
    for (step, day) in [0, 1, 1, 50].into_iter().enumerate() {
        match step {
            1 => fs::remove_file(lake.0.path().join("events/159.parquet")).unwrap(),
            2 => {
                lake.write("lanes/0", "select value / 2 as lane_id, 'r' || (value % 4) as region from range(24)").await
            }
            3 => lake.write_day(100, 7).await,
            _ => {}
        }
        let catalog = lake.catalog();
        for sql in TILES.iter().chain(&TRAPS) {
            compare(&catalog, &runners, sql, day).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_that_has_entries_needs_one_task_and_does_without_them_if_they_are_lost() {
    let (lake, runners) = (Lake::new().await, [spread()]);
    let catalog = lake.catalog();
    let tasks = |answer: &Answer| answer.stages.iter().map(|stage| stage.tasks.len()).sum::<usize>();
    let first = compare(&catalog, &runners, TILES[7], 0).await.remove(0);
    let second = compare(&catalog, &runners, TILES[7], 0).await.remove(0);
    assert!(tasks(&first) > 4 && tasks(&second) == 1, "{} and {}", tasks(&first), tasks(&second));
    let empty = spread();
    let output = empty.run_stage(&second.stages[0], &Default::default(), &empty.task_env()).await.unwrap();
    assert_eq!(sorted(&Answer { batches: output[0][0].clone(), ..second }), sorted(&first));
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_reused_in_another_scope_or_of_random_rows() {
    let (lake, ann) = (Lake::new().await, reusing(single()));
    let (catalog, mut bob, mut off) = (lake.catalog(), ann.clone(), ann.clone());
    (bob.context.reuse_scope, off.context.reuse_scope) = (Some("bob".into()), None);
    let runners = [off.clone(), ann.clone(), bob, off, ann];
    let random = "select status, sum(cents) from events where random() < cents + 1 group by 1";
    for (sql, last_reuses) in [(TILES[0], true), (random, false)] {
        let reuses = Vec::from_iter(compare(&catalog, &runners, sql, 0).await.iter().map(|it| it.reused_bytes > 0));
        assert_eq!(reuses, [false, false, false, false, last_reuses], "{sql}");
    }
}
