//! Our window operator against DataFusion's, over enough rows that batches cut partitions, peers and frames.

use holdfast_protocol::ErrorCode;

use crate::harness::{World, single};
use crate::spilling::with_little_memory;

/// 30,000 rows. `late` is NULL for more than a batch. Sums of `x` are exact in any order.
const ROWS: &str = "(
    select id * 10 + n as i, k, g, s, f, amount - 12 as amount, case when id >= 1000 then k - 70 end as late,
        cast(nullif((id * 37 + n) % 101, 3) as double) / 8 as x
    from (select *, unnest(range(10)) n from facts))";

/// One partition, some that span batches and end with one, many with NULL keys, and ones of one to three rows.
const PARTITIONS: [&str; 4] = ["", "partition by i / 16384", "partition by s, g", "partition by i / 3, i / 7"];

const AGGREGATES: &str = "count(*) over w, count(late) over w, sum(late) over w, sum(amount) over w, avg(late) over w,
    avg(amount) over w, min(s) over w, max(late) over w, min(i) over w, max(i % 9001) over w";

async fn check(functions: &str, windows: &[&str]) {
    let world = World::new().await;
    for partition in PARTITIONS {
        for window in windows {
            let sql = format!("select i, {functions} from {ROWS} window w as ({partition} {window})");
            world.check_with([("single", single()), ("spilling", with_little_memory(single()))], &sql).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn ranks() {
    let orders =
        ["order by i", "order by k desc, s", "order by f", "order by late nulls first", "order by i / 4096", ""];
    check("rank() over w, dense_rank() over w", &orders).await;
    check("percent_rank() over w, cume_dist() over w", &orders).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn numbers_tiles_and_shifts() {
    let orders = ["order by i", "order by f desc, i"];
    check("row_number() over w", &orders).await;
    check("ntile(1) over w, ntile(2) over w, ntile(7) over w, ntile(100000) over w", &orders).await;
    check("lag(s) over w, lead(k, 3) over w, lag(i, 0) over w, lag(amount, 2, 0) over w", &orders).await;
    check("lead(s, 1024, 'none') over w, lag(late, 1024, null) over w, rank() over w", &orders).await;
    check("lead(i, 9000) over w, lag(i, 9000, -1) over w", &orders).await;
    check("lag(k) ignore nulls over w, first_value(late) ignore nulls over w", &orders).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn frames_of_peers() {
    let windows = [
        "",
        "order by i",
        "order by late nulls first",
        "order by f, s desc groups unbounded preceding",
        "order by k range between current row and current row",
        "order by k range between current row and unbounded following",
    ];
    check(AGGREGATES, &windows).await;
    check("first_value(k) over w, last_value(k) over w", &["order by k desc", "order by k range current row"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn frames_of_rows() {
    let windows = [
        "order by i rows unbounded preceding",
        "order by k, i desc rows 6 preceding",
        "order by i rows current row",
        "order by i rows between 2 preceding and 1024 following",
        "order by i rows between 9000 preceding and 1 following",
        "order by i rows between unbounded preceding and 2 following",
        "order by i rows between 1 preceding and unbounded following",
        "order by i rows between 3 preceding and 1 preceding",
    ];
    let others = "first_value(s) over w, first_value(late) over w, last_value(f) over w, sum(x) over w, avg(x) over w";
    check(&format!("{AGGREGATES}, {others}"), &windows).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn frames_of_days() {
    let day = "date '1970-01-01' + late";
    let windows = [
        format!("order by {day} range interval '3' day preceding"),
        format!("order by {day} desc range between interval '1' week preceding and interval '1' day following"),
        format!("order by {day} nulls first range between current row and interval '2' day following"),
        format!("order by {day} desc nulls last range interval '0' day preceding"),
        format!("order by {day} range interval '1' month preceding"),
    ];
    let functions = format!("{AGGREGATES}, first_value(late) over w, last_value(late) over w");
    check(&functions, &windows.each_ref().map(String::as_str)).await;
    let far = "date '1970-01-01' + case when i % 997 = 0 then 2147483647 else late end";
    let window = format!("order by {far} range between interval '2' day preceding and interval '2' day following");
    let error =
        single().run(&format!("select count(*) over ({window}) from {ROWS}"), &World::new().await.catalog).await;
    assert_eq!(error.err().map(|error| error.code), Some(ErrorCode::NumericOverflow));
}

/// Aggregates that keep a state of their own, and those with a `FILTER`.
const STATEFUL: &str = "sum(x) over w, round(var_pop(x) over w + 1e-7, 3), bool_or(k > 140) over w,
    max_by(s, i * 7 % 30011) over w, bitwise_xor_agg(late) over w, min(x) over w, max(nullif(f, 0)) over w,
    count(*) filter (where k > 70) over w, sum(amount) filter (where late > 0) over w,
    avg(x) filter (where g = 1) over w, min(s) filter (where g > 2) over w";

#[tokio::test(flavor = "multi_thread")]
async fn frames_of_any_aggregate() {
    let windows = [
        "",
        "order by late",
        "order by i rows unbounded preceding",
        "order by i rows between 6 preceding and 2 following",
        "order by i rows between 2 preceding and unbounded following",
        "order by k range between current row and current row",
    ];
    check(STATEFUL, &windows).await;
    let growing = "array_agg(k) over w, approx_distinct(s) over w, listagg(s, ',') filter (where g > 0) over w";
    check(growing, &["order by i rows 3 preceding", "order by i rows between 1 following and 3 following"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn frames_of_any_kind() {
    let windows = [
        "order by i rows between 9000 following and 26000 following",
        "order by i rows between unbounded preceding and 1 preceding",
        "order by k groups between 2 preceding and 1 following",
        "order by late desc, g groups between 3 following and unbounded following",
        "order by i range between 20000 preceding and 7 preceding",
        "order by late desc nulls last range between 2 preceding and 40 following",
        "order by amount nulls first range between 0.25 following and 3 following",
        "order by f range between 1 preceding and current row",
    ];
    let picks = "first_value(late) over w, last_value(s) over w, nth_value(i, 3) over w,
        first_value(late) ignore nulls over w, last_value(k) ignore nulls over w, nth_value(s, 9000) ignore nulls over w";
    check(&format!("{AGGREGATES}, sum(x) over w, bool_and(k < 149) over w"), &windows).await;
    check(picks, &[windows[0], windows[1], windows[4]]).await;
}

/// DataFusion computes these from a whole partition in memory.
#[tokio::test(flavor = "multi_thread")]
async fn frames_of_computed_offsets_and_exclusions() {
    let windows = [
        "order by i rows between unbounded preceding and unbounded following exclude current row",
        "order by i rows between i * 7919 % 20000 preceding and g following",
        "order by k range between g preceding and g * 9 following exclude ties",
        "order by late, s groups between g preceding and 1 following exclude group",
    ];
    check(&format!("{AGGREGATES}, sum(x) over w, max_by(s, i) over w, rank() over w"), &windows).await;
    let picks = "first_value(late) ignore nulls over w, last_value(s) over w, nth_value(k, g + 1) ignore nulls over w";
    check(picks, &windows[..2]).await;
    check("array_agg(i order by k, i) over w", &["order by i rows between 2 preceding and 1 following"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_that_are_reals_arrays_or_rows() {
    let functions = "rank() over w, cume_dist() over w, count(late) over w, max(s) over w";
    let windows = [
        "order by cast(f as real) desc nulls first range between current row and unbounded following",
        "order by cast(x as real) range between 1.5 preceding and 0.25 following",
        "order by cast(f as real) nulls first range between 1 following and 3 following",
        "order by if(g > 0, array[f, k]) groups between 1 preceding and 1 following",
        "order by row(s, cast(f as real)) desc",
    ];
    check(functions, &windows).await;
    let world = World::new().await;
    for key in ["cast(f as real)", "array[f, null]", "if(g > 0, row(s, f))", "map(array[g], array[f])", "null"] {
        let sql = format!("select i, {functions} from {ROWS} window w as (partition by {key} order by k)");
        world.check_with([("single", single()), ("spilling", with_little_memory(single()))], &sql).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn shifts_and_tiles_of_any_arguments() {
    let computed = "lag(s, g) over w, lead(k, i * 7919 % 20000, i) over w, lag(late, 1, k) over w,
        lead(array[s], 2) over w, lag(row(k, s), 9000, row(1, s)) over w, lead(null, g) over w,
        lead(i, 9223372036854775807) over w, ntile(nullif(g, 0) * 3) over w, ntile(i + 1) over w";
    check(computed, &["order by i", "order by f desc, i rows 1 preceding"]).await;
    let skipping = "lag(late) ignore nulls over w, lead(late, 9000, -1) ignore nulls over w,
        lead(s, g, 'none') ignore nulls over w, lag(k, i * 7919 % 20000, i) ignore nulls over w";
    check(skipping, &["order by i", "order by k, i desc"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn distinct_values() {
    let calls = "count(distinct f) over w, count(distinct i / 3) filter (where k > 70) over w, row_number() over w,
        count(distinct s, g) over w, sum(distinct late) over w, avg(distinct amount) over w, max(distinct x) over w";
    let windows = [
        "order by i desc",
        "order by k, i rows between unbounded preceding and 2 preceding",
        "order by i rows between 1 following and unbounded following",
        "order by i rows between 9000 preceding and 2 following",
        "order by i rows between 3 following and 4 following",
    ];
    check(calls, &windows).await;
    // DataFusion goes through all the values of a frame for each of its rows.
    let others = "count(distinct k) over w, sum(distinct x) over w, bitwise_xor_agg(distinct late) over w,
        count(distinct null) over w, cardinality(array_agg(distinct g) filter (where k > 70) over w)";
    let world = World::new().await;
    for window in
        ["", "order by late groups between current row and unbounded following", "order by k range 2 preceding"]
    {
        let sql = format!("select i, {others} from {ROWS} where i % 7 = 0 window w as (partition by i / 999 {window})");
        world.check_with([("single", single()), ("spilling", with_little_memory(single()))], &sql).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_rows_and_no_columns() {
    let world = World::new().await;
    world.check("select sum(k) over (order by id), lead(k) over (order by id) from nothing").await;
    world.check("select ntile(2) over (partition by k order by id) from nothing").await;
    world.check(&format!("select row_number() over () from {ROWS}")).await;
}

/// The large terms lie in the middle, so that chunks with and without them take over from each other.
#[tokio::test(flavor = "multi_thread")]
async fn sums_near_overflowing() {
    let large = format!("cast('8{}' as decimal(38, 0))", "0".repeat(37));
    let term = format!("case i when 12000 then {large} when 16382 then -{large} else cast(i as decimal(38, 0)) end");
    let windows = ["order by i", "order by i / 7", "order by i rows between 5 preceding and 3 following"];
    check(&format!("sum({term}) over w, avg({term}) over w"), &windows).await;

    let world = World::new().await;
    let sum = |term: &str, window: &str| format!("select i, sum({term}) over ({window}) from {ROWS}");
    // Only the total of all peers has to fit.
    let cancelling = "(1 - i / 2 % 2 * 2) * 9000000000000000000";
    world.check_with([("single", single())], &sum(cancelling, "order by i / 4")).await;
    for sql in [
        sum(cancelling, "order by i"),
        sum(cancelling, "order by i rows 1 preceding"),
        sum("i * 30000000000", "order by i"),
        sum(&format!("case when i in (5, 29000) then {large} end"), "order by i"),
        // Wrapped around in 128 bits, these four would seem to fit.
        sum(&format!("case when i / 4 = 3000 then {large} end"), "partition by i / 100 order by i / 4"),
    ] {
        let error = single().run(&sql, &world.catalog).await.err();
        assert_eq!(error.map(|error| error.code), Some(ErrorCode::NumericOverflow), "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn first_and_last_values_that_are_not_null() {
    let windows = [
        "order by i",
        "order by i desc rows between 2 preceding and 1 following",
        "order by i desc rows between unbounded preceding and unbounded following",
    ];
    check("first_value(late) ignore nulls over w, last_value(late) ignore nulls over w, last_value(s) ignore nulls over w", &windows).await;
}
