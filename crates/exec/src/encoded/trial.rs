//! A trial: one star join and its grouping in memory, by DataFusion's operators and by ours. Run it with `--ignored`.

use datafusion::arrow::array::{ArrayRef, Decimal128Array, Int32Array, StringViewArray};
use datafusion::arrow::compute::{cast, concat_batches};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::datasource::MemTable;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::collect;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::prelude::{SessionConfig, SessionContext};
use futures::executor::block_on;
use holdfast_protocol::OptimizationScope;
use nix::time::ClockId;
use rand::{Rng, SeedableRng};

use super::*;
use crate::broadcast::Charged;
use crate::hash_join::Table;

const ROWS: usize = 512 * 8192;
const SQL: &str = "SELECT d_number, d_text, i_text, s_text, count(*), sum(paid) FROM d JOIN (s JOIN (i \
    JOIN sales ON i_key = item) ON s_key = store) ON d_key = day GROUP BY 1, 2, 3, 4";

async fn plan(has_dictionaries: bool, is_ours: bool) -> Exec {
    let config = SessionConfig::new().with_target_partitions(1).set_bool("datafusion.optimizer.join_reordering", false);
    let session = SessionContext::new_with_config(config);
    session.remove_optimizer_rule("eliminate_cross_join");
    if is_ours {
        session.register_udaf((*holdfast_functions::aggregate::function("sum")).clone());
    }
    let register = |name: &str, batches: Vec<RecordBatch>| {
        session.register_table(name, Arc::new(MemTable::try_new(batches[0].schema(), vec![batches]).unwrap())).unwrap();
    };
    for (name, rows, values) in [("d", 1826, 7), ("i", 102_000, 10), ("s", 102, 6)] {
        let texts = StringViewArray::from_iter_values((0..rows).map(|row| format!("label {}", row % values)));
        let coded = DataType::Dictionary(DataType::UInt32.into(), DataType::Utf8.into());
        let texts = cast(&texts, if has_dictionaries { &coded } else { &DataType::Utf8View }).unwrap();
        let numbers =
            |number: fn(i32) -> i32| Arc::new(Int32Array::from_iter_values((0..rows).map(number))) as ArrayRef;
        let columns = [("key", numbers(|row| row)), ("number", numbers(|row| row / 366)), ("text", texts)];
        register(
            name,
            vec![RecordBatch::try_from_iter(columns.map(|(own, it)| (format!("{name}_{own}"), it))).unwrap()],
        );
    }
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let batch = |_| {
        let mut keys =
            |end| Arc::new(Int32Array::from_iter_values((0..8192).map(|_| random.random_range(0..end)))) as _;
        let paid: ArrayRef =
            Arc::new(Decimal128Array::from_iter_values(0..8192).with_precision_and_scale(7, 2).unwrap());
        RecordBatch::try_from_iter([("day", keys(1826)), ("item", keys(102_000)), ("store", keys(102)), ("paid", paid)])
            .unwrap()
    };
    register("sales", (0..ROWS / 8192).map(batch).collect());
    let plan = session.sql(SQL).await.unwrap().create_physical_plan().await.unwrap();
    let own_join = |operator: Exec| {
        let Some(join) = operator.downcast_ref::<HashJoinExec>() else { return Ok(Transformed::no(operator)) };
        let value = concat_batches(
            &join.left().schema(),
            &block_on(tokio::task::unconstrained(collect(join.left().clone(), session.task_ctx())))?,
        )?;
        assert!(value.num_rows() < ROWS);
        let reservation = || crate::spill::reservation("", &session.task_ctx());
        let [left, right] = [&join.on()[0].0, &join.on()[0].1].map(|key| key.downcast_ref::<Column>().unwrap().index());
        let table =
            Table::build(Arc::new(Charged { value, reservation: reservation() }), &[left], false, reservation())?;
        Ok(Transformed::yes(Arc::new(ProbeExec::new(join, 0, Arc::new(table), vec![right])) as Exec))
    };
    match is_ours {
        true => stand_in::take_over_in_any_form(plan.transform_up(own_join).unwrap().data, crate::aggregate::stand_in)
            .unwrap(),
        false => plan,
    }
}

#[tokio::test]
#[ignore = "it only prints timings"]
async fn star_by_texts() {
    let now = || std::time::Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap());
    let ways = [
        ("DataFusion, views", false, false, ""),
        ("DataFusion, dictionaries", true, false, ""),
        ("ours, plain", false, true, "encoded_columns, small_range_groups"),
        ("ours, small ranges", false, true, "encoded_columns"),
        ("ours, codes", false, true, "small_range_groups"),
        ("ours, both", false, true, ""),
    ];
    let mut times = ways.map(|way| (way.0, Vec::new()));
    for _ in 0..5 {
        for ((_, has_dictionaries, is_ours, disabled), (_, times)) in ways.into_iter().zip(&mut times) {
            let (plan, scope) =
                (plan(has_dictionaries, is_ours).await, OptimizationScope::without(disabled.parse().unwrap()));
            let start = now();
            let groups = scope.around(collect(plan, Arc::new(TaskContext::default()))).await.unwrap();
            times.push((now() - start).as_nanos() as usize * 10 / ROWS);
            assert_eq!(groups.iter().map(RecordBatch::num_rows).sum::<usize>(), 5 * 7 * 10 * 6);
        }
    }
    times.iter().for_each(|(way, times)| println!("{way}: {times:?} tenths of a ns a row"));
}
