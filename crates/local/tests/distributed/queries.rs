//! Each kind of operator, under every way of spreading it.

use crate::harness::{World, mixed, single};

async fn check_all(queries: &[&str]) {
    let world = World::new().await;
    for sql in queries {
        world.check(sql).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn joins_of_every_type_with_either_side_the_larger() {
    let world = World::new().await;
    let conditions = [
        "a.k = b.k",
        "a.k = b.k and a.id % 3 < b.id % 4",
        "a.k + 1 = b.id",
        "a.k = b.k and a.id % 2 = b.id % 2",
        "a.k * 1000003 = b.k * 1000003",
        "cast(a.k as varchar) = cast(b.k as varchar)",
        "a.id < b.id - 190 and a.id + b.id < 220",
    ];
    for (a, b) in [("facts", "dims"), ("dims", "facts"), ("dims", "nothing"), ("nothing", "dims")] {
        for on in conditions {
            for join in ["inner", "left", "right", "full"] {
                world.check(&format!("select a.id, a.k, b.id from {a} a {join} join {b} b on {on}")).await;
            }
            for test in ["exists", "not exists", "a.id = 1 or exists"] {
                world.check(&format!("select a.id from {a} a where {test} (select 1 from {b} b where {on})")).await;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn joins_under_and_over_other_operators() {
    check_all(&[
        "select f.id, d.id from facts f join dims d on f.k = d.k and f.g = d.g and f.s = d.s",
        "select f.id, d.id from facts f join dims d on f.g = d.id where d.s = 'é'",
        "select count(*) from facts f, dims d where d.id < 3",
        "select f.id, d.id from facts f join dims d on f.k is not distinct from d.k where f.id < 300",
        "select d.k, count(*) from facts f left join dims d on f.k = d.k group by d.k",
        "select f.k, count(*) from facts f full join dims d on f.k = d.k group by f.k",
        "select f.k, count(*) from facts f join dims d on f.k = d.k group by f.k",
        "select f.id, e.id from facts f left join dims d on f.k = d.k left join dims e on d.k = e.k",
        "select f.id, e.id from facts f left join dims d on f.k = d.k join dims e on d.k is not distinct from e.k",
        "select d.id, t.n from dims d join (select k, count(*) n from facts group by k) t on d.k = t.k where d.g = 1",
        "select d.id, t.id from dims d join (select id, k from facts order by id limit 50) t on d.k = t.k where d.g = 1",
        "select d.id, t.r from dims d join (select id, rank() over (order by id) r from facts) t using (id) where g = 1",
        "select count(*) from dims d join (select k from facts union all select id from dims) t on d.k = t.k where g = 1",
        "select id from facts a where amount > (select avg(amount) from facts b where b.k = a.k)",
        "select id, (select count(*) from facts a where a.k = d.k) from dims d",
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn aggregates() {
    check_all(&[
        "select count(*), count(k), sum(amount), min(s), max(id), avg(id) from facts",
        "select k, count(*), sum(amount), min(s) from facts group by k",
        "select s, g, count(distinct k), sum(id) filter (where k > 9) from facts group by s, g having count(*) > 30",
        "select count(distinct k), count(distinct s), sum(distinct g) from facts",
        "select distinct s, k % 3 from facts",
        "select g, median(id), array_agg(id order by id desc), first_value(s order by id) from facts group by g",
        "select first_value(id order by id desc), last_value(id order by id), string_agg(s, ',' order by id) from dims",
        "select k, g, count(*), grouping(k, g) from facts group by cube (k, g)",
        "select k, sum(n) from (select k, g, count(*) n from facts group by k, g) group by rollup (k)",
        "select n, count(*) from (select k, count(*) n from facts group by k) group by n",
        "select distinct on (k) k, id from facts order by k, id desc",
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn group_keys_of_every_width_with_nulls_beside_zeros_and_empty_strings() {
    check_all(&[
        "select k, g, s, amount, count(*) from facts group by 1, 2, 3, 4",
        "select nullif(g, 1), cast(k % 3 as tinyint), cast(-k as smallint), s, s || 'x', count(*) from facts group by 1, 2, 3, 4, 5",
        "select cast(k as decimal(38, 0)) * 100000000000000000000, -amount, count(*) from facts group by 1, 2",
        "select date '1970-01-01' + k, to_timestamp(g), k > 9, count(*) from facts group by 1, 2, 3",
        "select s, g, sum(100 / g) filter (where g > 0) from facts group by grouping sets ((s), (g), (s), (), (s, g))",
    ])
    .await;
}

/// Partial tables are emptied when keys come in runs, and given up when keys do not come back.
#[tokio::test(flavor = "multi_thread")]
async fn many_groups() {
    let world = World::new().await;
    let rows = "(select id * 500 + n as i, g, s from (select id, g, s, unnest(range(500)) n from facts))";
    for keys in ["i / 4", "i * 7919 % 1000003", "i % 50000, g", "rollup (g, s, i / 2)"] {
        let groups =
            format!("select count(*) n, sum(i) total, max(s) filter (where g = 1) last from {rows} group by {keys}");
        let sql = format!("select n, count(*), sum(total % 1000), count(last) from ({groups}) group by n");
        world.check_with([("mixed", mixed()), ("single", single())], &sql).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn windows() {
    check_all(&[
        "select id, rank() over (partition by k order by g), sum(amount) over (partition by k) from facts",
        "select id, row_number() over (order by id desc), lag(id) over (partition by s order by id) from facts",
        "select id, sum(id) over (partition by k % 3, g order by id rows between 2 preceding and 1 following) from facts",
        "select id, count(*) over (partition by k % 3), max(id) over () from facts",
        "select k, g, sum(count(*)) over (partition by k order by g) from facts group by k, g",
        "select * from (select id, row_number() over (partition by k order by id) r from facts) where r <= 2",
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn running_and_whole_aggregates_over_windows() {
    let functions = "count(s) over w, sum(k) over w, sum(amount) over w, min(s) over w, max(k) over w";
    let world = World::new().await;
    for window in [
        "partition by g order by k",
        "partition by k order by id desc rows unbounded preceding",
        "partition by s, g",
        "partition by k order by s groups unbounded preceding",
    ] {
        world.check(&format!("select id, {functions} from facts window w as ({window})")).await;
    }
    let huge = "cast(g as decimal(38, 0)) * 10000000000000000000000000000000000";
    world.check(&format!("select id, sum({huge}) over (partition by g order by id) from facts")).await;
    let overflowing = "select sum(id * 3000000000000000) over (partition by g order by id) from facts";
    assert!(single().run(overflowing, &world.catalog).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_rows_of_each_partition() {
    let world = World::new().await;
    for partition in ["", "partition by g", "partition by s", "partition by k, s"] {
        for order in ["amount desc", "k nulls first, s", "s desc nulls last, k", "k desc nulls first", "id"] {
            let ranked = format!("select id, rank() over ({partition} order by {order}) r from facts");
            world.check(&format!("select * from ({ranked}) where r <= 3 and id % 2 = 0")).await;
        }
    }
    let ranked = "with t as (select id, row_number() over (partition by g order by k desc, id) r from facts)";
    world.check(&format!("{ranked} select * from t where r = 2 union all select * from t where r < 40")).await;
    world.check(&format!("{ranked} select id from t where r < 9 union all select r from t where r < 9")).await;
}

/// Partitions of one row, and partitions that span several batches.
#[tokio::test(flavor = "multi_thread")]
async fn ranks_and_shifts_across_batches() {
    let world = World::new().await;
    let rows = "(select id * 20 + n as i, k, g, s from (select id, k, g, s, unnest(range(20)) n from facts))";
    for keys in ["k", "s, g", "i / 2", "i % 2"] {
        let sql = format!(
            "select i, rank() over p, dense_rank() over p, row_number() over t, lag(s) over t, lead(k, 3) over t
            from {rows} window p as (partition by {keys} order by s desc, g), t as (partition by {keys} order by -i)"
        );
        world.check_with([("mixed", mixed()), ("single", single())], &sql).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn set_operations_and_literal_rows() {
    check_all(&[
        "select k from facts union all select id from dims union all select 1 union all select count(*) from facts",
        "select k, s from facts union select k, s from dims",
        "select k from facts intersect select k from dims",
        "select k, s from dims except select k, s from facts",
        "select * from (values (1, 'a'), (2, null)) t(x, y) join dims on x = id",
        "select sum(value) from generate_series(1, 1000)",
        "select id, unnest([k, g]) from dims",
        "select [id], named_struct('k', k) from dims union all select [k, 1], named_struct('k', 1) from facts",
        "select 1",
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sorts() {
    check_all(&[
        "select id, k from facts order by k desc nulls first, id",
        "select id from facts order by s nulls last, f desc, id",
        "select id + 1 from facts order by id % 7, -id",
        "select g from facts order by g",
        "select k, count(*) n from facts group by k order by n, k",
        "select id from facts where id + k < 0 order by id",
        "select id - (select min(k) from dims) from facts order by id",
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_expression_survives_the_wire() {
    World::new().await.check(&format!("select id{} from dims", " + k".repeat(80))).await;
}
