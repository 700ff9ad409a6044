//! Joins of which only the right side lies in the order of the key.

use holdfast_local::Runner;

use crate::colocated;
use crate::harness::World;

/// Keys in no order: some NULL, some repeated, and some beyond either end of `lines`.
const SCATTERED: &str = "(select case when id % 9 > 0 then id * 7919 % 1100 * 4 - 100 end as j, g, k from facts)";

/// Nothing is broadcast, so a join in the stage of a scan was co-located or range-partitioned.
fn runners() -> [(&'static str, Runner); 2] {
    colocated::runners().map(|(name, mut runner)| {
        runner.settings.broadcast_bytes = 0;
        (name, runner)
    })
}

async fn check(world: &World, sql: &str, is_partitioned: bool) {
    world.check_with(runners(), sql).await;
    let stages = world.run(&runners()[0].1, sql).await.stages;
    let probing = stages.iter().find(|stage| stage.label.contains("scan lines") && stage.label.contains("join"));
    assert_eq!(
        probing.is_some(),
        is_partitioned,
        "{sql}: {:?}",
        Vec::from_iter(stages.iter().map(|stage| &stage.label))
    );
    for stage in probing.iter().filter(|stage| stage.inputs.len() == 1) {
        assert!(stage.tasks.len() > 2 && stage.tasks.iter().all(|task| task.reads[0].partitions.len() <= 2), "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_left_side_is_range_partitioned_unless_its_unmatched_rows_or_null_keys_matter() {
    let world = World::new().await;
    for (sql, is_partitioned) in [
        ("select j, k, l.g from @ s join lines l on j = l.id", true),
        ("select j, k, l.g from @ s join lines l on s.g = l.g and j = l.id", true),
        ("select j, k, l.g from @ s join lines l on j = l.maybe and s.g < l.g", true),
        ("select j, k, l.id from @ s right join lines l on j = l.id", true),
        ("select id from lines l where exists (select 1 from @ s where j = l.id and s.g <> l.g)", true),
        ("select id from lines l where not exists (select 1 from @ s where j = l.id and s.g <> l.g)", true),
        ("select j, k, l.id from @ s right join lines l on j = l.maybe", false),
        ("select j, k, l.id from @ s left join lines l on j = l.id", false),
        ("select j, k, l.id from @ s full join lines l on j = l.id", false),
        ("select count(*) from @ s join lines l on j is not distinct from l.maybe", false),
    ] {
        check(&world, &sql.replace('@', SCATTERED), is_partitioned).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn groups_and_further_joins_on_the_key_are_colocated() {
    let world = World::new().await;
    for sql in [
        "select l.id, count(*), sum(k) from @ s join lines l on j = l.id group by 1",
        "select j, rank() over (partition by j order by k, l.g) from @ s join lines l on j = l.id",
        "select j, k, n from @ s join (select id, g, count(*) n from lines group by id, g) l on j = l.id",
        "select j, a.g, a.maybe, b.g from @ s join lines a on j = a.id left join lines b on a.id = b.maybe",
        "select s.k, t.g from @ s join lines l on s.j = l.id join @ t on t.j = l.id and t.k = 7 and t.g = l.g",
    ] {
        check(&world, &sql.replace('@', SCATTERED), true).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_that_crowd_into_one_range_are_shuffled_instead() {
    check(&World::new().await, "select f.id, l.g from facts f join lines l on f.k + 700 = l.id", false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn on_a_wide_fleet_a_side_in_one_partition_is_shuffled_again_if_it_is_not_broadcast() {
    let (world, (_, mut runner)) = (World::new().await, colocated::runners()[0].clone());
    (runner.fleet.workers, runner.fleet.slots) = (32, 64);
    let sql = "select f.id, d.id from dims d join facts f using (k)";
    world.check_with([("wide", runner.clone())], sql).await;
    let stages = world.run(&runner, sql).await.stages;
    assert_eq!(stages[0].sink, holdfast_protocol::Sink::Shuffle { partitions: 1 });
    assert!(stages.iter().any(|stage| stage.label == "exchange"));
}
