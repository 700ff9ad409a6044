//! Runtime filters that a stage builds in parts. Every task runs twice, on its rows in another order, and must give the same bits.

use holdfast_local::Runner;

use crate::harness::{World, partitioned};

/// The keys themselves are too large for this limit, but their bits are not.
fn in_parts() -> Runner {
    let mut runner = partitioned();
    (runner.settings.filter_bytes, runner.settings.partition_bytes) = (128, 300);
    runner
}

#[tokio::test(flavor = "multi_thread")]
async fn no_matching_row_is_dropped_whatever_the_key_or_the_join() {
    let world = World::new().await;
    let few = "(select * from facts where id % 23 = 1)";
    for sql in [
        format!("select a.s, b.g from {few} a join facts b on a.id + 1 = b.id"),
        format!("select a.s, b.g from {few} a left join lines b on a.id + 1 = b.maybe"),
        format!("select a.s, b.g from {few} a join lines b on nullif(a.id, 24) is not distinct from b.maybe"),
        format!("select a.s, b.g from {few} a join lines b on a.id + 1 = b.id and a.g = b.g"),
        format!("select a.s, n from {few} a join (select id, count(*) n from lines group by 1) b on a.id + 1 = b.id"),
        format!(
            "select a.s from {few} a join (select id from lines union all select id from facts) b on a.id + 1 = b.id"
        ),
        "select a.id, b.id from (select * from facts where id < 20) a join facts b using (amount)".to_owned(),
        "select a.*, b.id from (select * from facts where id < 6) a join facts b using (s)".to_owned(),
    ] {
        world.check_with([("in parts", in_parts())], &sql).await;
        let stages = world.run(&in_parts(), &sql).await.stages;
        assert!(stages.iter().any(|stage| stage.label == "build a filter" && stage.tasks.len() > 1), "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_keys_are_shuffled_again_only_if_the_join_partitions_by_more_than_them() {
    let world = World::new().await;
    for (more, is_shuffled) in [("", false), ("and a.g = b.g", true)] {
        let sql = format!(
            "explain analyze select a.s, b.s from (select * from facts where id % 30 = 1) a
            left join facts b on a.id + 1 = b.id {more}"
        );
        let account = world.rows(&in_parts(), &sql).await;
        assert_eq!(account.iter().any(|line| line.contains("keys of a filter")), is_shuffled, "{account:#?}");
        let scan = account.iter().find(|line| line.contains("(scan facts")).unwrap();
        let rows: u32 = scan.split("makes ").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap();
        assert!((100..250).contains(&rows), "{account:#?}");
    }
}
