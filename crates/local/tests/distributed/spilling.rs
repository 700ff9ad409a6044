//! Joins, groupings, sorts and windows that spill from within. Every comparison has runners with little memory too; the
//! cases here go deeper, and make sure that something was really spilled.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryPool, MemoryReservation};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use holdfast_local::Runner;

use crate::harness::{World, broadcast, partitioned, single};

/// Ours. DataFusion's cannot work in as little.
const OPERATORS: [&str; 5] = ["groups", "join", "rows of a join", "sort", "window"];
const LITTLE_BYTES: usize = 4000;

/// 60,000 rows, in which `k` is 7 for a third.
const MANY: &str = "(select id * 20 + n as i, k, g, s, f, amount from facts, unnest(sequence(0, 19)) t(n))";

#[derive(Debug)]
struct Stingy {
    limit_bytes: usize,
    /// For each of `OPERATORS`.
    refusals: [AtomicUsize; 5],
}

impl fmt::Display for Stingy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl MemoryPool for Stingy {
    fn name(&self) -> &str {
        "stingy"
    }

    fn grow(&self, _: &MemoryReservation, _: usize) {}

    fn shrink(&self, _: &MemoryReservation, _: usize) {}

    fn try_grow(&self, reservation: &MemoryReservation, more: usize) -> Result<()> {
        let (consumer, is_over) = (reservation.consumer(), reservation.size() + more > self.limit_bytes);
        // The table of rows that were let in is not refused, as it is not by a worker.
        let is_table = consumer.name() == "join" && !consumer.can_spill();
        let Some(operator) = OPERATORS.iter().position(|name| *name == consumer.name() && is_over && !is_table) else {
            return Ok(());
        };
        self.refusals[operator].fetch_add(1, Relaxed);
        resources_err!("{} may not have more", consumer.name())
    }

    fn reserved(&self) -> usize {
        0
    }
}

fn with_pool(runner: Runner, limit_bytes: usize) -> (Runner, Arc<Stingy>) {
    let pool = Arc::new(Stingy { limit_bytes, refusals: Default::default() });
    let runtime = RuntimeEnvBuilder::new().with_memory_pool(Arc::clone(&pool) as _).build_arc().unwrap();
    (Runner { runtime, ..runner }, pool)
}

pub fn with_little_memory(runner: Runner) -> Runner {
    with_pool(runner, LITTLE_BYTES).0
}

/// `operator` must be refused at least `refusals` times.
async fn check(world: &World, runner: Runner, (operator, refusals): (&str, usize), sql: &str) {
    let (runner, pool) = with_pool(runner, 20_000);
    world.check_with([("spilling", runner)], sql).await;
    let refused = pool.refusals[OPERATORS.iter().position(|name| *name == operator).unwrap()].load(Relaxed);
    assert!(refused >= refusals, "{operator} was refused too seldom, of {OPERATORS:?} {:?}: {sql}", pool.refusals);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_join_is_divided_again_until_its_buckets_fit() {
    let world = World::new().await;
    for join in ["inner", "left", "right", "full"] {
        for on in ["a.i = b.i + 9000", "a.i = b.i and a.s = b.s and a.g < 3", "a.i * 1e0 = b.i * 2e0"] {
            let sql = format!("select a.i, a.s, b.i, b.amount from {MANY} a {join} join {MANY} b on {on}");
            check(&world, single(), ("join", 17), &sql).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_is_too_large_on_both_sides_is_joined_by_sorting() {
    let world = World::new().await;
    for join in ["inner", "left", "right", "full"] {
        let on = "a.k = b.k and a.id < b.id - 2900";
        let sql = format!("select a.id, a.s, b.id, b.s from facts a {join} join facts b on {on}");
        check(&world, single(), ("sort", 1), &sql).await;
    }
    for test in ["exists", "not exists", "g = 1 or exists"] {
        let sql = format!("select id from facts a where {test} (from facts b where a.k = b.k and a.id < b.id - 2000)");
        check(&world, single(), ("sort", 1), &sql).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_join_between_stages_spills_whether_it_is_partitioned_or_broadcast() {
    let world = World::new().await;
    for mut runner in [partitioned(), broadcast()] {
        (runner.settings.filter_bytes, runner.settings.partition_bytes, runner.fleet.slots) = (0, 1 << 20, 2);
        for join in ["inner", "left", "right", "full"] {
            let sql = format!("select a.i, b.s from {MANY} a {join} join facts b on a.i = b.id * 30");
            check(&world, runner.clone(), ("rows of a join", 1), &sql).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn groups_go_to_the_disk_as_states_and_are_merged() {
    let world = World::new().await;
    let calls = "count(*), sum(amount), avg(k), min(s), count(distinct g), max(f), sum(k) filter (where g = 1)";
    for keys in ["i % 25013", "i % 701, s", "f, i % 5003", "k"] {
        check(&world, single(), ("groups", 1), &format!("select {keys}, {calls} from {MANY} group by {keys}")).await;
        check(&world, single(), ("groups", 1), &format!("select distinct {keys}, i % 9 from {MANY}")).await;
    }
    let ordered = "array_agg(i order by -i), max_by(s, i), approx_distinct(g) > 0";
    let unusual = format!("select {ordered} from {MANY} group by array[i % 5003], cast(s as varbinary)");
    check(&world, single(), ("groups", 1), &unusual).await;
    let one_large_group = format!("select cardinality(array_agg(i)) from {MANY} group by i / 50000");
    check(&world, single(), ("groups", 1), &one_large_group).await;
}

/// One task gets all the partial groups, so its table grows many times before it spills.
#[tokio::test(flavor = "multi_thread")]
async fn many_groups_stay_in_memory_for_as_long_as_that_lasts() {
    let world = World::new().await;
    let rows = "(select nullif((id * 100 + n) % 170003, 5) * 1000003 as i, * from facts, unnest(sequence(0, 99)) t(n))";
    let mut runner = partitioned();
    (runner.settings.partition_bytes, runner.fleet.slots, runner.rerun) = (1 << 30, 1, false);
    for groups in [
        format!("i, sum(amount) a, avg(k) b, max(id) c from {rows} group by i"),
        format!("i, count(*) a, min(f) b, cast(i % 7 as double) c from {rows} group by i, 4"),
    ] {
        let sql = format!("select count(*), count(i), checksum(row(i, a, b, c)) from (select {groups})");
        let (tight, pool) = with_pool(runner.clone(), 4 << 20);
        world.check_with([("ample", runner.clone()), ("tight", tight)], &sql).await;
        assert!(pool.refusals[0].load(Relaxed) > 0, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn runs_are_merged_in_the_order_of_any_keys() {
    let world = World::new().await;
    let orders = ["i", "i desc", "k nulls first, s desc, i", "f, -i", "cast(k as real), i", "array[k, g] desc, i"];
    for order in orders {
        check(&world, single(), ("sort", 2), &format!("select i, s from {MANY} t order by {order}")).await;
    }
    check(&world, single(), ("sort", 2), &format!("select k from {MANY} t order by k")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_window_sums_up_a_partition_and_the_peers_in_it() {
    let world = World::new().await;
    let whole = "(w rows between unbounded preceding and unbounded following)";
    let functions = format!(
        "sum(amount) over w, max(s) over w, cume_dist() over w, percent_rank() over w, rank() over w,
        count(k) over {whole}, avg(amount) over {whole}, last_value(i / 17000) over {whole}"
    );
    for partition in ["", "partition by i / 41000", "partition by i / 8192", "partition by k"] {
        let sql = format!("select i, {functions} from {MANY} window w as ({partition} order by i / 17000)");
        check(&world, single(), ("window", 1), &sql).await;
    }
}

/// Other operators and tasks may hold nearly all of a worker's memory by the time that a window reads its pages back.
/// This pool stands for the little that they leave, which is less than one page.
#[tokio::test(flavor = "multi_thread")]
async fn a_window_goes_on_without_the_pages_that_it_has_no_memory_to_cache() {
    let world = World::new().await;
    let runtime = RuntimeEnvBuilder::new().with_memory_pool(Arc::new(GreedyMemoryPool::new(100_000)));
    let runner = Runner { runtime: runtime.build_arc().unwrap(), ..single() };
    let sql = format!(
        "select i, sum(amount) over (w range between unbounded preceding and 9 following exclude group),
            count(k) over (w groups between g following and unbounded following),
            count(*) over (w range 20000 preceding),
            max(s || ' is too long to be inlined') over (w range between current row and unbounded following),
            lag(s, 20000) over w
        from {MANY} window w as (order by i)"
    );
    world.check_with([("nearly no memory", runner)], &sql).await;
}

/// A top-N and an outer nested loop each give other rows when they are executed a second time.
#[tokio::test(flavor = "multi_thread")]
async fn a_band_join_that_is_refused_memory_executes_its_held_side_only_once() {
    let world = World::new().await;
    for inner in [
        "select id from dims order by id limit 3",
        "select a.id from dims a left join dims b on a.id + b.id = -5 where a.id < 3",
    ] {
        let held = format!("(select id + i as low, id + i + 1 as high from ({inner}), unnest(sequence(1, 2000)) n(i))");
        let sql = format!("select count(*), sum(low) from {held} join facts on id between low and high");
        check(&world, single(), ("rows of a join", 1), &sql).await;
    }
}

/// Few rows match, and those in one piece only. Some points and bounds are NULL.
#[tokio::test(flavor = "multi_thread")]
async fn a_band_join_takes_its_held_side_piece_by_piece() {
    let world = World::new().await;
    let points = format!("(select i as p, s, nullif(i * 7 % 50000, 14) as x from {MANY} where i % 3 = 0)");
    let bands = format!("(select i as b, nullif(i, 31) as low, i + i % 4 - 1 as high from {MANY} where i % 3 = 1)");
    for join in ["inner", "left", "right", "full"] {
        for (left, right) in [(&points, &bands), (&bands, &points)] {
            let sql = format!("select p, s, b from {left} {join} join {right} on x between low and high");
            check(&world, single(), ("rows of a join", 4), &sql).await;
        }
    }
}

/// Runs of peers, of NULLs and of rows without a match are longer than a batch. Peers have the same values.
#[tokio::test(flavor = "multi_thread")]
async fn an_asof_join_takes_its_right_side_piece_by_piece() {
    let world = World::new().await;
    let right = format!("(select *, i / 9000 as coarse, i / 3 * 2 as fine from {MANY})");
    for comparison in ["<", "<=", ">", ">="] {
        for (own, other, on) in [
            ("i", "fine", "true"),
            ("i / 7000", "coarse", "a.k = b.k"),
            ("k", "k", "a.s = b.s and a.g = b.g + 1"),
            ("f", "f", "a.g = b.g"),
            ("amount", "amount", "a.i = b.i + 30000"),
        ] {
            let join = format!("asof join {right} b match_condition (a.{own} {comparison} b.{other}) on {on}");
            check(&world, single(), ("sort", 2), &format!("select a.i, b.{other} + 0 from {MANY} a {join}")).await;
        }
    }
    for (left, right) in [("facts", "nothing"), ("nothing", "facts"), ("facts", "dims")] {
        let join = format!("{left} a asof join {right} b match_condition (a.id > b.id) on a.k = b.k");
        world.check(&format!("select a.id, b.id from {join}")).await;
        world.check(&format!("select count(*) from {join}")).await;
    }
}
