//! Joins and groups over tables that lie in the order of their key.

use holdfast_local::Runner;
use holdfast_planner::PlannerSettings;

use crate::harness::World;
use crate::spilling::with_little_memory;

pub fn runners() -> [(&'static str, Runner); 2] {
    let settings = PlannerSettings { single_task_bytes: 0, ..PlannerSettings::default() };
    let colocated = Runner { rerun: true, ..Runner::new(settings) };
    [("co-located", colocated.clone()), ("spilling", with_little_memory(colocated))]
}

async fn check(world: &World, sql: &str, is_colocated: bool) {
    world.check_with(runners(), sql).await;
    let account = world.rows(&runners()[0].1, &format!("explain analyze {sql}")).await;
    assert_eq!(account.iter().any(|line| line.contains("KeyRange")), is_colocated, "{sql}: {account:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn joins_of_every_type_need_no_shuffle() {
    let world = World::new().await;
    for (a, b) in [("facts", "lines"), ("lines", "facts"), ("lines", "lines")] {
        for on in ["a.id = b.id", "a.g = b.g and a.id = b.id", "a.id = b.id and a.g < b.g", "a.id = b.id and b.g = 1"] {
            for join in ["inner", "left", "right", "full"] {
                check(&world, &format!("select a.id, a.g, b.id from {a} a {join} join {b} b on {on}"), true).await;
            }
            for test in ["exists", "not exists", "a.g = 1 or exists"] {
                check(&world, &format!("select a.id from {a} a where {test} (select 1 from {b} b where {on})"), true)
                    .await;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn null_keys_that_matter_rule_it_out() {
    let world = World::new().await;
    for (sql, is_colocated) in [
        ("select f.id, l.g from facts f join lines l on f.id = l.maybe", true),
        ("select f.id, l.g from facts f left join lines l on f.id = l.maybe", true),
        ("select f.id, l.g from facts f right join lines l on f.id = l.maybe", false),
        ("select count(*) from lines a join lines b on a.maybe is not distinct from b.maybe", false),
        ("select id from facts where id not in (select maybe from lines)", true),
        ("select maybe, count(*) from lines group by maybe", false),
        ("select n, s from facts join (select maybe, count(*) n from lines group by maybe) on id = maybe", true),
        ("select l.maybe, count(*) from facts f left join lines l on f.id = l.maybe group by 1", true),
    ] {
        check(&world, sql, is_colocated).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn groups_windows_and_broadcasts_between_the_joins() {
    let world = World::new().await;
    for sql in [
        "select id, g, count(*) from lines group by g, id",
        "select id, rank() over (partition by id order by g), sum(g) over (partition by id) from lines",
        "select f.id, sum(l.g) from facts f join lines l using (id) join dims d on d.id = f.k where d.g = 2 group by 1",
        "select f.id, n, l.g from facts f join (select id, count(*) n from lines group by id) t using (id)
            left join lines l on l.maybe = f.id where f.g > 1",
        "select f.id, 10 / (n - 1) from facts f join (select id, count(*) n from lines group by id) t using (id)
            where f.g = 3",
        "select count(*) from facts f join lines l using (id) where f.g + f.k < 0",
        "select a.id, c.g from facts a full join lines b on a.id = b.id join lines c on b.id = c.id",
    ] {
        check(&world, sql, true).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_is_joined_to_itself_is_cut_as_for_a_plain_scan() {
    let (world, (_, mut runner)) = (World::new().await, runners()[0].clone());
    runner.settings.split_bytes = 16_000;
    let places =
        async |sql| Vec::from_iter(world.run(&runner, sql).await.stages[0].tasks.iter().map(|task| task.affinity));
    let joined = places("select a.g, b.g, c.g from lines a join lines b using (id) join lines c using (id)").await;
    assert_eq!(joined, places("select g from lines").await);
}
