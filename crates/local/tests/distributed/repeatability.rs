//! Which stages may be run again beneath a reader.

use holdfast_protocol::Repeatability::{self, Equivalent, Exact, Volatile};

use crate::harness::{World, partitioned};

/// The first stage's class, and the last one's.
async fn check(expected: [Repeatability; 2], queries: &[&str]) {
    let world = World::new().await;
    for sql in queries {
        let stages = world.run(&partitioned(), sql).await.stages;
        assert_eq!([stages[0].repeatability, stages[stages.len() - 1].repeatability], expected, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn scans_joins_and_windows_that_keep_peers_together_are_exact() {
    let queries = [
        "select id * 2, f + 1 from facts where s like 'é%'",
        "select f.id from facts f full join dims d on f.k = d.k",
        "select rank() over (partition by k order by g), sum(amount) over (partition by k order by g) from facts",
    ];
    check([Exact, Exact], &queries).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn any_partial_sums_of_whole_numbers_give_the_same_totals() {
    check([Equivalent, Exact], &["select k, count(*), sum(amount), avg(id), min(s) from facts group by k"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_depends_on_the_order_of_arrival_is_volatile_where_it_is_settled() {
    let aggregates = ["sum(f)", "avg(f)", "min(f)", "stddev(id)", "array_agg(id)", "first_value(id order by g)"];
    for aggregate in aggregates {
        check([Equivalent, Volatile], &[&format!("select k, {aggregate} from facts group by k")]).await;
    }
    let others =
        ["select distinct f from facts", "select id from facts limit 5", "select id from facts order by g limit 5"];
    check([Equivalent, Volatile], &others).await;
    for function in ["row_number() over w", "lag(id) over w", "sum(f) over w", "sum(id) over (w rows 1 preceding)"] {
        check([Exact, Volatile], &[&format!("select {function} from facts window w as (partition by k order by g)")])
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_volatile_function_makes_its_stage_volatile_wherever_it_hides() {
    let queries = [
        "select k, count(*) from facts where random() < 0.5 group by k",
        "select count(*) from facts group by uuid()",
        "select id from facts order by random()",
        "select k, count(*) filter (where random() < 0.5) from facts group by k",
    ];
    check([Volatile, Exact], &queries).await;
    check([Exact, Volatile], &["select f.id from facts f join dims d on f.k = d.k and f.id * random() < d.id"]).await;
}
