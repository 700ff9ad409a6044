//! The ways in which distributed engines on DataFusion are known to have gone wrong, as listed in docs/internals/planning.md.

use std::collections::HashSet;

use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use holdfast_local::Runner;
use holdfast_protocol::ErrorCode;

use crate::harness::{World, every_runner, partitioned, single, spilling};

#[tokio::test(flavor = "multi_thread")]
async fn a_task_reads_only_its_own_splits_even_through_a_union() {
    let world = World::new().await;
    let sql = "select count(*), count(distinct id) from (select id from facts union all select id + 3000 from facts)";
    assert_eq!(world.rows(&partitioned(), sql).await, ["6000|6000"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn dynamic_filters_stay_within_their_task() {
    let world = World::new().await;
    world.check("select f.id from dims a join dims b on a.id = b.k join facts f on b.id = f.id where a.g = 2").await;
    world.check("select id from facts order by id desc limit 3").await;
    world.check("select min(id), max(id) from facts").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_null_anywhere_in_a_not_in_list_is_seen_by_every_row() {
    let world = World::new().await;
    world.check("select id from facts where id not in (select k from dims)").await;
    world.check("select id from facts where k not in (select k from dims where k is not null)").await;
    world.check("select id from facts where k not in (select k from nothing)").await;
}

/// Either side is larger than the task's memory, so an answer means that the loop has spilled.
#[tokio::test(flavor = "multi_thread")]
async fn a_nested_loop_that_spills_keeps_each_unmatched_row_once() {
    let world = World::new().await;
    let runtime = RuntimeEnvBuilder::new().with_memory_limit(200_000, 1.0).build_arc().unwrap();
    let wide = "(select id, rpad('', 100, 'x') || id as text from facts)";
    for join in ["left", "right", "full"] {
        let sql = format!("select a.text, b.text from {wide} a {join} join {wide} b on a.id > b.id + 2990");
        let runners = [("single", single()), ("spilling", spilling())];
        world.check_with(runners.map(|(name, it)| (name, Runner { runtime: runtime.clone(), ..it })), &sql).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scalar_subquery_is_one_value_for_all_tasks_or_an_error() {
    let world = World::new().await;
    world
        .check("select id from facts where id > (select max(id) from dims where k > (select avg(g) from facts))")
        .await;
    world.check("select id, (select id from nothing) n from dims").await;
    world.check("select sum(id + (select max(k) from dims)) from facts group by g").await;
    world
        .check("select f.id from facts f left join dims d on f.k = d.k and f.id < d.id + (select max(g) from dims)")
        .await;
    for (name, runner) in every_runner() {
        let drawn = world.rows(&runner, "select distinct (select random() + count(*) from dims) from facts").await;
        assert_eq!(drawn.len(), 1, "{name}");
        let error = runner.run("select id + (select id from dims where id % 100 = 0) from facts", &world.catalog).await;
        assert_eq!(error.err().map(|error| error.code), Some(ErrorCode::InvalidValue), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limit_is_neither_lost_nor_applied_per_task() {
    let world = World::new().await;
    world.check("select id from facts order by k, id limit 7 offset 1200").await;
    world.check("select id from facts order by id desc offset 2990").await;
    world.check("select count(*) from (select id from facts limit 700 offset 2500)").await;
    world.check("select count(*) from (select id from facts where id % 100 = 99 limit 29)").await;
    world.check("select count(*) from (select id from dims limit 5) d, facts").await;
    world.check("select count(*) from (select distinct k from facts limit 20)").await;
    world.check("select count(*) from (select 1 from facts f left join dims d on f.k = d.k limit 11)").await;
    let rows = world.rows(&partitioned(), "select id from facts limit 1000").await;
    assert_eq!((rows.len(), rows.iter().collect::<HashSet<_>>().len()), (1000, 1000));
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_keys_meet_whatever_their_type_or_their_bits() {
    let world = World::new().await;
    world.check("select count(*) from facts group by f").await;
    world.check("select count(*) from facts f join dims d on f.f = d.g").await;
    world.check("select count(*) from facts f join dims d on f.amount = d.id").await;
    world.check("select count(*) from facts f join dims d on f.s = d.coded").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_task_has_the_same_now() {
    let rows =
        World::new().await.rows(&partitioned(), "select distinct case when id >= 0 then now() end from facts").await;
    assert_eq!(rows, ["2023-11-14T22:13:20Z"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recursive_cte_runs_in_one_task() {
    let world = World::new().await;
    world
        .check("with recursive r(n, m) as (select 1, 5 union all select n + 1, 6 from r where n < 9) select * from r")
        .await;
    let reach =
        "with recursive r(n) as (select id from dims where id = 1 union select d.k from r join dims d on d.id = n)";
    world.check(&format!("{reach} select f.id from r join facts f on f.k = n")).await;
}

/// A copy of a hash join shares its table with the original, and a round that used the last one's would be wrong.
#[tokio::test(flavor = "multi_thread")]
async fn each_round_of_a_recursion_builds_its_own_table() {
    let world = World::new().await;
    let steps = [
        "select n + 1 from r where n < 5 and n in (select id from facts)",
        "select id + 1 from dims where id < 5 and id in (select n from r)",
        "select n + 1 from r where n < 5 and not exists (select 1 from facts where id = n + 2996)",
    ];
    for step in steps {
        world.check(&format!("with recursive r(n) as (select cast(1 as bigint) union {step}) select * from r")).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn both_mentions_of_a_cte_see_one_float_sum() {
    let world = World::new().await;
    let sql = "with t as (select g, sum(1e0 / cast(id + 1 as double)) total from facts group by g)
        select g from t where total = (select max(total) from t)";
    for (name, runner) in every_runner() {
        assert_eq!(world.rows(&runner, sql).await, ["0"], "{name}");
    }
    world.check("with t as (select k, count(*) n from facts group by k) select * from t a join t b on a.n = b.k").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_input_still_has_its_totals() {
    let world = World::new().await;
    for input in ["nothing", "facts where id + k < 0", "facts where id < 0"] {
        world.check(&format!("select count(*), sum(id) from {input}")).await;
        world.check(&format!("select k, count(*) from {input} group by rollup (k)")).await;
        world.check(&format!("select count(*) from {input} union all select id from dims")).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_brings_one_random_value_to_all_its_frames() {
    let rows = "(select id * 20 + n as i from facts, unnest(sequence(0, 19)) t(n))";
    let totals = format!("select i, sum(random(1000)) over (order by i rows 1000 preceding) as total from {rows}");
    let steps = format!("select total - lag(total) over (order by i) as step from ({totals})");
    assert_eq!(
        World::new().await.rows(&single(), &format!("select count_if(abs(step) > 999) from ({steps})")).await,
        ["0"]
    );
}
