//! Which rows a scan shows to each of its filters.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{AsArray, BooleanArray};
use arrow::datatypes::{DataType, Int64Type, Schema};
use datafusion::logical_expr::{ColumnarValue, Volatility, create_udf};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_plan::collect;
use holdfast_plan::scan::TableScanExec;

use crate::fixture::Fixture;

const ROWS: usize = 100_000;

/// A filter that passes the multiples of `step`, and its count of the rows that it has seen.
fn multiples_of(step: i64, schema: &Schema) -> (Arc<dyn PhysicalExpr>, Arc<AtomicUsize>) {
    let seen = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&seen);
    let test = move |args: &[ColumnarValue]| {
        let values = args[0].to_array(1)?;
        counter.fetch_add(values.len(), Relaxed);
        let passed = BooleanArray::from_unary(values.as_primitive::<Int64Type>(), |value| value % step == 0);
        Ok(ColumnarValue::Array(Arc::new(passed)))
    };
    let function = create_udf("test", vec![DataType::Int64], DataType::Boolean, Volatility::Immutable, Arc::new(test));
    let call =
        ScalarFunctionExpr::try_new(function.into(), vec![Arc::new(Column::new("n", 0))], schema, Arc::default());
    (Arc::new(call.unwrap()), seen)
}

/// A filter that drops nothing ranks a million times worse than its time, so a busy machine does not change the order.
#[tokio::test]
async fn a_filter_that_drops_nothing_goes_last_unless_it_may_fail() {
    let fixture = Fixture::new();
    fixture.write_groups("t/a.parquet", &format!("SELECT value AS n FROM range({ROWS})"), ROWS).await;
    let plan = fixture.plan("SELECT n FROM t").await.unwrap();
    let planned = plan.downcast_ref::<TableScanExec>().or_else(|| plan.children()[0].downcast_ref()).unwrap();
    for may_fail in [false, true] {
        let scan = fixture
            .reader
            .scan(planned.spec(), planned.files().listed().unwrap().to_vec(), &Default::default())
            .unwrap();
        let ((useless, seen), (selective, _)) = (multiples_of(1, &plan.schema()), multiples_of(100, &plan.schema()));
        let scan = if may_fail { scan.with_filter(useless) } else { scan.with_runtime_filter(useless, 1.) };
        let scan = scan.unwrap().with_runtime_filter(selective, 1.).unwrap();
        let batches = collect(Arc::new(scan), Arc::default()).await.unwrap();
        assert_eq!(batches.iter().map(|batch| batch.num_rows()).sum::<usize>(), ROWS / 100);
        assert!(if may_fail { seen.load(Relaxed) == ROWS } else { seen.load(Relaxed) < ROWS / 20 }, "{seen:?}");
    }
}
