//! That queries are spread as they should be, and not merely answered.

use holdfast_local::Runner;
use holdfast_protocol::Sink;
use tokio::runtime::Builder;

use crate::harness::{World, broadcast, partitioned, single};

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_reads_little_is_one_task() {
    let sql =
        "select d.g, sum(amount) from facts f join dims d using (k) where f.id > (select min(k) from dims) group by 1";
    let stages = World::new().await.run(&single(), sql).await.stages;
    assert_eq!(stages.iter().map(|stage| stage.tasks.len()).collect::<Vec<_>>(), [1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_broadcast_leaves_the_large_side_where_it_is() {
    let stages = World::new().await.run(&broadcast(), "select f.id from dims d join facts f using (k)").await.stages;
    assert_eq!(stages.last().unwrap().label, "scan facts, join");
}

#[tokio::test(flavor = "multi_thread")]
async fn grouping_by_the_join_key_needs_no_second_shuffle() {
    let sql = "select f.id, count(*) from dims d full join facts f using (id) group by f.id";
    let world = World::new().await;
    assert_eq!(world.run(&partitioned(), sql).await.stages.last().unwrap().label, "aggregate");
    let sql = sql.replace("full join", "join");
    assert_eq!(world.run(&partitioned(), &sql).await.stages.last().unwrap().label, "join, aggregate");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_sort_or_export_never_passes_through_one_task() {
    let world = World::new().await;
    for (sql, ordered) in [("select * from facts order by id desc", true), ("select * from facts", false)] {
        let answer = world.run(&partitioned(), sql).await;
        assert_eq!(answer.stages.last().unwrap().sink, Sink::Result { ordered });
        assert!(answer.stages.iter().all(|stage| stage.tasks.len() > 1 || stage.label == "choose ranges"));
        assert!(answer.batches.iter().all(|batch| batch.num_rows() <= 500));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cte_is_computed_once() {
    let sql = "with t as (select k, count(*) n from facts group by k) select * from t a full join t b on a.n = b.k";
    let stages = World::new().await.run(&partitioned(), sql).await.stages;
    assert_eq!(stages.iter().filter(|stage| stage.label.contains("scan facts")).count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cte_with_a_dynamic_filter_is_computed_once_too() {
    for cte in ["select max(id) id from facts", "select id from facts order by k limit 3"] {
        let sql = format!("with t as ({cte}) select * from t a full join t b on a.id = b.id");
        let stages = World::new().await.run(&partitioned(), &sql).await.stages;
        assert_eq!(stages.iter().filter(|stage| stage.label.contains("scan facts")).count(), 1, "{cte}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_runtime_filter_keeps_doomed_rows_out_of_the_shuffle() {
    let sql = "explain analyze select n from (select id from dims where id % 50 = 1) d
        join (select id, count(*) n from facts group by id) f using (id)";
    let account = World::new().await.rows(&partitioned(), sql).await;
    let scan = account.iter().find(|line| line.contains("scan facts")).unwrap();
    assert!(scan.contains("makes 4 rows"), "{account:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_side_too_large_for_a_filter_still_gives_its_keys() {
    let sql = "explain analyze select n, s, k, g from (select * from dims where id % 50 = 1) d
        join (select id, count(*) n from facts group by id) f using (id)";
    let mut runner = partitioned();
    runner.settings.filter_bytes = 4 * 8;
    let account = World::new().await.rows(&runner, sql).await;
    assert!(account.iter().any(|line| line.contains("keys of a filter")), "{account:#?}");
    assert!(account.iter().any(|line| line.contains("scan facts") && line.contains("makes 4 rows")), "{account:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn null_keys_and_low_ranks_are_kept_out_of_the_shuffle() {
    let world = World::new().await;
    for (sql, most_rows) in [
        ("select f.id from dims d left join facts f on d.s = f.s", 2800),
        ("select id from (select id, rank() over (partition by g order by id) r from facts) where r <= 2", 500),
    ] {
        let mut runner = partitioned();
        runner.settings.filter_bytes = 0;
        let account = world.rows(&runner, &format!("explain analyze {sql}")).await;
        let scan = account.iter().find(|line| line.contains("(scan facts")).unwrap();
        let rows: u32 = scan.split("makes ").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap();
        assert!(rows <= most_rows, "{account:#?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_shuffle_serves_two_groupings_unless_a_key_is_hot() {
    let world = World::new().await;
    for (sql, labels) in [
        (
            "select k, rank() over (partition by k order by count(*)) from facts group by k, s",
            vec!["aggregate, window"],
        ),
        ("select k, count(distinct s) from facts group by k", vec!["aggregate"]),
        ("select k, count(distinct id % 2999) from facts group by k", vec!["exchange", "aggregate", "aggregate"]),
    ] {
        world.check(sql).await;
        let mut runner = partitioned();
        runner.fleet.slots = 2;
        runner.settings.partition_bytes = if labels.len() > 1 { 2000 } else { 20_000 };
        let stages = world.run(&runner, sql).await.stages;
        assert_eq!(stages[1..].iter().map(|stage| stage.label.as_str()).collect::<Vec<_>>(), labels, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hot_key_is_divided_among_tasks() {
    let sql = "select f.id, f.s, d.id from facts f left join dims d using (k)";
    let world = World::new().await;
    world.check(sql).await;
    let stages = world.run(&partitioned(), sql).await.stages;
    let reads = stages.last().unwrap().tasks.iter().flat_map(|task| &task.reads);
    assert!(reads.filter(|read| read.producers.start > 0).count() > 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limit_stops_a_scan_early_unless_its_row_count_could_change() {
    let world = World::new().await;
    for (filter, waves) in [("id % 2 = 0", 1), ("id % 100 = 0", 2), ("id % 1000 = 0", 3), ("random() < 2", 1)] {
        let answer = world.run(&partitioned(), &format!("select id from facts where {filter} limit 10")).await;
        assert_eq!(answer.stages.len() - 1, waves, "{filter}");
        let reads_it_all = answer.stages[0].tasks.len() >= 6;
        assert_eq!(reads_it_all, filter.contains("random"), "{filter}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn explain_guesses_and_explain_analyze_measures() {
    let world = World::new().await;
    let guessed = world.run(&partitioned(), "explain select g, count(*) from facts group by g").await;
    assert_eq!(guessed.stages.len(), 1, "nothing is scanned");
    let guessed = crate::harness::printed(&guessed.batches).join("\n");
    assert!(guessed.contains("Stage 0 (scan facts, aggregate)") && guessed.contains("by hash of g"), "{guessed}");
    let measured = world.rows(&partitioned(), "explain analyze select g, count(*) from facts group by g").await;
    assert!(measured[0].contains("makes 5 rows"), "{measured:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_of_a_subplan_are_one_although_their_scalar_subqueries_have_other_numbers() {
    let world = World::new().await;
    let copy = |[low, high]: [&str; 2]| {
        format!(
            "(select k, count(*) from facts where id > (select {low}(id) from dims) and id < 9 * (select {high}(id) from dims) group by k)"
        )
    };
    for (other, scans) in [(["min", "max"], 1), (["max", "min"], 2)] {
        let sql = format!("select * from {} a full join {} b using (k)", copy(["min", "max"]), copy(other));
        let stages = world.run(&partitioned(), &sql).await.stages;
        assert_eq!(stages.iter().filter(|stage| stage.label.contains("scan facts")).count(), scans, "{sql}");
        world.check(&sql).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_materialized_cte_makes_only_the_rows_that_some_reader_wants() {
    let world = World::new().await;
    let query = |of_b| {
        format!(
            "with t as (select id, g, stddev(amount) s from facts group by id, g)
            select a.id, b.id from t a join t b on a.id + 1 = b.id where a.g = 1 and a.s is null and {of_b}"
        )
    };
    for (of_b, is_pushed, rows) in [("b.g = 2", true, 600), ("b.id < 9", false, 2), ("6 / (b.g + 1) = 2", false, 600)] {
        let plan = world.rows(&partitioned(), &format!("explain {}", query(of_b))).await;
        let scans: Vec<_> = plan.iter().filter(|line| line.contains("table=facts")).collect();
        assert!(matches!(scans[..], [scan] if scan.contains("filters=") == is_pushed), "{plan:#?}");
        assert_eq!(world.rows(&partitioned(), &query(of_b)).await.len(), rows, "{of_b}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_in_that_only_a_filter_reads_is_one_join() {
    let sql = "explain select id from facts where g = 1 or k in (select k from dims)";
    let plan = World::new().await.rows(&partitioned(), sql).await;
    assert_eq!(plan.iter().filter(|line| line.contains("JoinExec")).count(), 1, "{plan:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_in_beside_other_conditions_meets_each_key_once_and_no_join_lacks_keys() {
    let sql = "explain analyze select id from dims where g = 1 or k not in (select k from facts)";
    let plan = World::new().await.rows(&partitioned(), sql).await;
    assert!(!plan.iter().any(|line| line.contains("NestedLoop") || line.contains("makes 3000 rows")), "{plan:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slight_table_is_scanned_beside_a_large_one_unless_its_keys_could_prune_it() {
    let world = World::new().await;
    for (key, waits) in [("g", false), ("id", true)] {
        let sql =
            format!("select n, d.g from (select g, count(*) n from lines group by g) l join dims d on l.g = d.{key}");
        let stages = world.run(&partitioned(), &sql).await.stages;
        let scan = stages.iter().find(|stage| stage.label.contains("scan dims")).unwrap();
        assert_eq!(!scan.inputs.is_empty(), waits, "{sql}");
        world.check(&sql).await;
        world.check(&sql.replace(" join ", " left join ")).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_join_on_either_of_two_keys_hashes_both_and_has_each_pair_once() {
    let world = World::new().await;
    for right in ["facts", "(select * from facts order by id limit 2900)"] {
        let query =
            |on: &str| format!("select count(*), sum(a.id * b.g) from facts a join {right} b on {on} and a.id <> 9");
        let either = "(a.k = b.id or (b.k = a.id % 90 and a.g < b.g) or a.id = b.id)";
        let plan = world.rows(&partitioned(), &format!("explain {}", query(either))).await;
        assert!(!plan.iter().any(|line| line.contains("NestedLoop")), "{plan:#?}");
        let by_pairs = query(&format!("if({either}, a.g, -1) >= 0"));
        assert!(world.rows(&single(), &format!("explain {by_pairs}")).await.concat().contains("NestedLoop"));
        assert_eq!(world.rows(&partitioned(), &query(either)).await, world.rows(&single(), &by_pairs).await);
    }
}

#[test]
fn a_long_chain_of_outer_joins_is_planned_in_no_time() {
    on_large_stacks(async || {
        let joins = String::from_iter((0..40).map(|n| format!(" left join dims d{n} on d{n}.id = f.k")));
        let counts = String::from_iter((0..40).map(|n| format!(", count(d{n}.g)")));
        let sql = format!("select count(*){counts} from facts f{joins}");
        let world = World::new().await;
        assert_eq!(world.rows(&Runner { rerun: false, ..broadcast() }, &sql).await, world.rows(&single(), &sql).await);
    });
}

/// A large window reads its input twice, so these are a chain of shared nodes. Values read no table, and would be
/// written out in one task.
#[test]
fn a_long_chain_of_large_windows_is_planned_in_no_time() {
    on_large_stacks(async || {
        let totals = Vec::from_iter((0..32).map(|n| format!("sum(id) over (partition by c{n}) as w{n}"))).join(", ");
        let keys = String::from_iter((0..32).map(|n| format!(", id < {n} as c{n}")));
        let world = World::new().await;
        let values = format!("(values {})", Vec::from_iter((0..200).map(|n| format!("({n}, {})", n % 3))).join(", "));
        let of_values = format!("(select a.id, a.g from {values} a(id, g), {values} b, {values} c)");
        for rows in ["(select a.id, a.g from facts a, facts b)", &of_values] {
            let sql = format!("explain select {totals} from (select id, g{keys} from {rows})");
            let mut runner = partitioned();
            runner.fleet.slots = 64;
            let account = world.rows(&runner, &sql).await;
            assert!(account.iter().filter(|line| line.contains("JoinExec")).count() >= 32, "{rows}");
        }
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn guesses_at_joins_without_keys_do_not_multiply_into_millions_of_partitions() {
    let joins = String::from_iter((0..6).map(|n| format!(" join dims d{n} on f.id between d{n}.id and d{n}.id + 0")));
    let sql =
        format!("select (d0.g + d1.g + d2.g + d3.g + d4.g + d5.g) % 100, count(*) from facts f{joins} group by 1");
    let (world, mut runner) = (World::new().await, broadcast());
    runner.settings.partition_bytes = 64 << 20;
    let few = |sink: Sink| !matches!(sink, Sink::Shuffle { partitions: 1025.. });
    assert!(world.run(&runner, &sql).await.stages.iter().all(|stage| few(stage.sink)));
    world.run(&runner, &format!("explain {sql}")).await;
}

/// As the threads of a real node have.
fn on_large_stacks(test: impl AsyncFnOnce() + Send + 'static) {
    const STACK_BYTES: usize = 64 << 20;
    let runtime = Builder::new_multi_thread().thread_stack_size(STACK_BYTES).enable_all().build().unwrap();
    let thread = std::thread::Builder::new().stack_size(STACK_BYTES).spawn(move || runtime.block_on(test()));
    thread.unwrap().join().unwrap();
}
