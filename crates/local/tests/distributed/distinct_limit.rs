//! `DISTINCT ... LIMIT` stops early, and still gives as many different rows of the whole answer as it should.

use std::collections::HashSet;

use holdfast_protocol::{ErrorCode, Repeatability, Sink};

use crate::harness::{World, every_runner, mixed, partitioned, single};

#[tokio::test(flavor = "multi_thread")]
async fn the_rows_are_some_of_those_without_the_limit() {
    let world = World::new().await;
    let queries = [
        "select distinct k from facts",
        "select distinct s, g from facts",
        "select id / 500 from facts group by 1",
        "select distinct id from facts where id % 700 = 699",
        "select id + 1 from lines group by id",
        "select distinct f + 1, amount from facts",
        "select distinct array[k, g], to_utf8(s), array[f + 1] from facts",
        "select distinct from_unixtime(k, 'Europe/Athens') from facts",
        "select distinct f.g, d.s from facts f join dims d on f.k = d.k",
        "select k from facts union select id from lines",
        "select k from facts group by rollup (k)",
        "select distinct k from nothing",
        // These need all rows of a group, or all groups.
        "select k, count(*) from facts group by k",
        "select g, arbitrary(if(id >= 2995, g)) from facts group by g",
        "select k from facts group by k having count(*) > 19",
    ];
    for sql in queries {
        let all = world.rows(&single(), sql).await;
        for (offset, limit) in [(0, 1), (2, 3), (0, 60), (90, 1000)] {
            for (name, runner) in every_runner() {
                let rows = world.rows(&runner, &format!("{sql} offset {offset} limit {limit}")).await;
                assert_eq!(rows.len(), all.len().saturating_sub(offset).min(limit), "{name}: {sql}: {limit}");
                let mut left = all.clone();
                for row in rows {
                    let position = left.iter().position(|it| *it == row);
                    left.swap_remove(position.unwrap_or_else(|| panic!("{name}: {sql}: {row} is wrong or repeated")));
                }
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_same_grouping_without_a_limit_keeps_all_its_groups() {
    let count = |limit| format!("(select count(*) from (select distinct k from facts {limit}))");
    World::new().await.check(&format!("select {}, {}, {}", count("limit 3"), count(""), count("limit 50"))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn waves_end_when_there_are_enough_different_rows() {
    let world = World::new().await;
    // Each of the six files has 500 ids, and all five values of `g`.
    for (key, limit, scans) in [("id", 10, 1), ("id / 500", 2, 2), ("id / 500", 5, 3), ("g + 1", 6, 3), ("g", 6, 1)] {
        let answer = world.run(&partitioned(), &format!("select distinct {key} from facts limit {limit}")).await;
        let stages = Vec::from_iter(answer.stages.iter().filter(|stage| stage.label.contains("scan")));
        assert_eq!(stages.len(), scans, "{key}");
        assert_eq!(stages[0].tasks.len() >= 6, key == "g", "{key}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_task_stops_reading_at_enough_groups_and_fails_on_a_row_that_it_needs() {
    let world = World::new().await;
    let rows = "unnest(sequence(1, 100)) a(x), unnest(sequence(x, x + 999)) b(y)";
    let sql = |limit| format!("select distinct y + 0 / (100 - x) from {rows} limit {limit}");
    assert_eq!(HashSet::<_>::from_iter(world.rows(&single(), &sql(10)).await).len(), 10);
    let error = single().run(&sql(2000), &world.catalog).await.err().unwrap();
    assert_eq!(error.code, ErrorCode::DivisionByZero);
}

#[tokio::test(flavor = "multi_thread")]
async fn attempts_that_stop_early_are_never_mixed_by_partition() {
    let world = World::new().await;
    for (runner, is_partitioned, expected) in
        [(partitioned(), true, Repeatability::Volatile), (mixed(), false, Repeatability::Equivalent)]
    {
        let stages = world.run(&runner, "select k from facts union select id from lines limit 50").await.stages;
        assert_eq!(stages[0].sink != Sink::Shuffle { partitions: 1 }, is_partitioned);
        assert_eq!(stages[0].repeatability, expected);
        assert_eq!(stages[1].repeatability, Repeatability::Volatile);
    }
}
