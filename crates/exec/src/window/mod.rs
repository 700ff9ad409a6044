//! Window functions, for many rows and many partitions at a time, and for partitions of any size.
//!
//! DataFusion keeps a state for each partition and steps through its rows one by one, which costs a microsecond or more
//! for each. It also holds a whole partition, and tells no pool.

mod chunk;
mod cutter;
mod days;
mod distinct;
mod frame;
mod framed;
mod function;
mod picks;
mod ranks;
mod run;
mod totals;

use std::sync::Arc;

use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{InputOrderMode, WindowExpr};
use holdfast_plan::template::Exec;

use super::stand_in::Run;
use chunk::Keys;
use distinct::FirstRows;
use function::Function;

struct Window {
    keys: Keys,
    functions: Vec<Box<dyn Function>>,
    firsts: FirstRows,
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
        run::Run::start(operator.children()[0], fresh().expect("it was made once before"), context)
    }))
}

impl Window {
    fn of(all: &[Arc<dyn WindowExpr>], input: &Schema, schema: SchemaRef) -> Option<Self> {
        let (partition, order) = (all.first()?.partition_by(), all.first()?.order_by());
        // The binder has given keys the same bits where they are equal.
        let keys = Keys { partition: partition.to_vec(), order: order.iter().map(|key| key.expr.clone()).collect() };
        let mut firsts = FirstRows::default();
        let functions =
            all.iter().map(|call| function::of(call.as_ref(), input, &mut firsts)).collect::<Option<_>>()?;
        let has_one_order = all.iter().all(|call| call.partition_by() == partition && call.order_by() == order);
        has_one_order.then_some(Self { keys, functions, firsts, schema })
    }
}
