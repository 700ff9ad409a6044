//! The common window functions, for many rows and many partitions at a time.
//!
//! DataFusion keeps a state for each partition and steps through its rows one by one, which costs a microsecond or more
//! for each. It still runs the few other functions, such as aggregates with `DISTINCT`.

mod chunk;
mod cutter;
mod days;
mod frame;
mod framed;
mod function;
mod picks;
mod ranks;
mod run;
mod totals;

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{InputOrderMode, WindowExpr};
use holdfast_plan::inspect::is_plain;
use holdfast_plan::template::Exec;

use super::stand_in::Run;
use chunk::Keys;
use cutter::{Needs, Together};
use function::Function;

struct Window {
    keys: Keys,
    functions: Vec<Box<dyn Function>>,
    schema: SchemaRef,
}

pub fn stand_in(operator: &Exec) -> Option<Run> {
    let functions = match operator.downcast_ref::<BoundedWindowAggExec>() {
        Some(exec) => (exec.input_order_mode == InputOrderMode::Sorted).then(|| exec.window_expr())?,
        None => operator.downcast_ref::<WindowAggExec>()?.window_expr(),
    };
    let (functions, input, schema) = (functions.to_vec(), operator.children()[0].schema(), operator.schema());
    // Functions remember earlier rows, so each run has its own.
    let fresh = move || Window::of(&functions, &input, Arc::clone(&schema));
    fresh()?;
    Some(Arc::new(move |operator, context| {
        run::Run::start(Arc::clone(operator), fresh().expect("it was made once before"), context)
    }))
}

impl Window {
    fn of(all: &[Arc<dyn WindowExpr>], input: &Schema, schema: SchemaRef) -> Option<Self> {
        let (partition, order) = (all.first()?.partition_by(), all.first()?.order_by());
        let keys = Keys { partition: partition.to_vec(), order: order.iter().map(|key| key.expr.clone()).collect() };
        let functions: Vec<_> = all.iter().map(|call| function::of(call.as_ref(), input)).collect::<Option<_>>()?;
        let needs = functions.iter().map(|function| function.needs()).reduce(Needs::and)?;
        // Keys that are doubles have been given the same bits where they are equal.
        let is_comparable = |key: DataType| is_plain(&key) || key == DataType::Float64;
        let suits = all.iter().all(|call| call.partition_by() == partition && call.order_by() == order)
            && keys.partition.iter().chain(&keys.order).all(|key| key.data_type(input).is_ok_and(is_comparable));
        // DataFusion streams some of these, and is no slower at the rest.
        let holds_all_rows = needs.together != Together::Nothing
            && keys.of(needs.together).is_empty()
            && functions.iter().any(|it| it.needs().together == needs.together && it.summary().is_none());
        (suits && !holds_all_rows).then_some(Self { keys, functions, schema })
    }
}
