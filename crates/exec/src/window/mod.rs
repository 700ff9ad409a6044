//! The common window functions, for many rows and many partitions at a time.
//!
//! DataFusion keeps a state for each partition and steps through its rows one by one, which costs a microsecond or more
//! for each. It still runs the other functions, and every attempt after one that ran out of memory.

mod chunk;
mod cutter;
mod days;
mod frame;
mod function;
mod picks;
mod ranks;
mod totals;

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{InputOrderMode, WindowExpr};
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_plan::inspect::is_plain;
use holdfast_plan::template::Exec;

use super::batches::sliced;
use super::stand_in::Run;
use chunk::{Chunk, Keys};
use cutter::{Cutter, Needs, Together};
use function::Function;

struct Window {
    keys: Keys,
    needs: Needs,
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
        let window = fresh().expect("it was made once before");
        let batch_rows = context.session_config().batch_size();
        let reservation = MemoryConsumer::new("window").register(context.memory_pool());
        let input = operator.children()[0].execute(0, context)?.boxed();
        let cutter = Cutter::new(input, window.keys.clone(), window.needs, reservation);
        let made = stream::try_unfold((cutter, window), async |(mut cutter, mut window)| -> Result<_> {
            let Some(chunk) = cutter.next().await? else { return Ok(None) };
            Ok(Some((window.apply(&chunk)?, (cutter, window))))
        });
        Ok(made.map_ok(move |rows| stream::iter(sliced(rows, batch_rows)).map(Ok)).try_flatten().boxed())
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
        let holds_all_rows = needs.together != Together::Nothing && keys.of(needs.together).is_empty();
        (suits && !holds_all_rows).then_some(Self { keys, needs, functions, schema })
    }

    fn apply(&mut self, chunk: &Chunk) -> Result<RecordBatch> {
        let mut columns = chunk.own_rows().columns().to_vec();
        for function in &mut self.functions {
            columns.push(function.evaluate(chunk)?);
        }
        Ok(RecordBatch::try_new(Arc::clone(&self.schema), columns)?)
    }
}
