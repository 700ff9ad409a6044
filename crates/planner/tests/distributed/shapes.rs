//! That queries are spread as they should be, and not merely answered.

use holdfast_protocol::Sink;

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
async fn explain_guesses_and_explain_analyze_measures() {
    let world = World::new().await;
    let guessed = world.run(&partitioned(), "explain select g, count(*) from facts group by g").await;
    assert_eq!(guessed.stages.len(), 1, "nothing is scanned");
    let guessed = crate::harness::printed(&guessed.batches).join("\n");
    assert!(guessed.contains("Stage 0 (scan facts, aggregate)") && guessed.contains("by hash of g"), "{guessed}");
    let measured = world.rows(&partitioned(), "explain analyze select g, count(*) from facts group by g").await;
    assert!(measured[0].contains("makes 5 rows"), "{measured:?}");
}
