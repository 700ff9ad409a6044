//! The common window functions, for many partitions at a time.
//!
//! DataFusion keeps a state for each partition and steps through its rows one by one, which costs microseconds where
//! partitions are small. It still runs the other functions, and every attempt after one that ran out of memory.

mod aggregates;

use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, UInt64Array};
use datafusion::arrow::compute::{concat_batches, partition, take};
use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::utils::memory::RecordBatchMemoryCounter;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{InputOrderMode, WindowExpr};
use futures::{StreamExt, TryStreamExt, stream};

use super::batches::{Batches, sliced};
use super::stand_in::Run;
use crate::lower::{is_plain, window_function};
use crate::template::{Exec, Expr};
use aggregates::Aggregate;

enum Function {
    RowNumber,
    Rank,
    DenseRank,
    /// The value so many rows later in the partition, or NULL.
    Shift(Expr, i64),
    Aggregate(Box<Aggregate>),
}

struct Window {
    partition_keys: Vec<Expr>,
    order_keys: Vec<Expr>,
    functions: Vec<Function>,
    schema: SchemaRef,
}

pub fn stand_in(operator: &Exec) -> Option<Run> {
    let functions = match operator.downcast_ref::<BoundedWindowAggExec>() {
        Some(exec) => (exec.input_order_mode == InputOrderMode::Sorted).then(|| exec.window_expr())?,
        None => operator.downcast_ref::<WindowAggExec>()?.window_expr(),
    };
    let window = Arc::new(Window::of(functions, &operator.children()[0].schema(), operator.schema())?);
    Some(Arc::new(move |operator, context| {
        let batch_rows = context.session_config().batch_size();
        let reservation = MemoryConsumer::new("window").register(context.memory_pool());
        let input = operator.children()[0].execute(0, context)?.fuse().boxed();
        let whole = WholePartitions { input, pending: Vec::new(), counter: Default::default(), reservation };
        let made = stream::try_unfold((whole, Arc::clone(&window)), async |(mut whole, window)| -> Result<_> {
            let Some(rows) = whole.next(&window.partition_keys).await? else { return Ok(None) };
            Ok(Some((window.apply(&rows)?, (whole, window))))
        });
        Ok(made.map_ok(move |rows| stream::iter(sliced(rows, batch_rows)).map(Ok)).try_flatten().boxed())
    }))
}

impl Window {
    fn of(all: &[Arc<dyn WindowExpr>], input: &Schema, schema: SchemaRef) -> Option<Self> {
        let (partition_keys, order) = (all.first()?.partition_by().to_vec(), all.first()?.order_by());
        let order_keys: Vec<Expr> = order.iter().map(|key| Arc::clone(&key.expr)).collect();
        // One partition would have to be held whole, where DataFusion streams it.
        let suits = !partition_keys.is_empty()
            && all.iter().all(|function| function.partition_by() == partition_keys && function.order_by() == order)
            && partition_keys.iter().chain(&order_keys).all(|key| key.data_type(input).is_ok_and(|t| is_plain(&t)));
        let functions = all.iter().map(|function| Function::of(function, input)).collect::<Option<_>>()?;
        suits.then(|| Self { partition_keys, order_keys, functions, schema })
    }

    fn apply(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let partitions = runs(&self.partition_keys, rows)?;
        let peers = || runs(self.partition_keys.iter().chain(&self.order_keys), rows);
        let mut columns = rows.columns().to_vec();
        for function in &self.functions {
            columns.push(match function {
                Function::RowNumber => {
                    let numbers: Vec<u64> = partitions.iter().flat_map(|run| 1..run.len() as u64 + 1).collect();
                    Arc::new(UInt64Array::from(numbers))
                }
                Function::Rank => ranks(&partitions, &peers()?, Range::len),
                Function::DenseRank => ranks(&partitions, &peers()?, |_| 1),
                Function::Aggregate(aggregate) if aggregate.includes_peers => {
                    let last_peers = peers()?.into_iter().flat_map(|run| repeat_n(run.end as u64 - 1, run.len()));
                    take(&aggregate.evaluate(rows, &partitions)?, &UInt64Array::from_iter_values(last_peers), None)?
                }
                Function::Aggregate(aggregate) => aggregate.evaluate(rows, &partitions)?,
                Function::Shift(value, offset) => {
                    let shift = |run: &Range<usize>| {
                        let run = run.start as u64..run.end as u64;
                        run.clone().map(move |row| row.checked_add_signed(*offset).filter(|other| run.contains(other)))
                    };
                    let others: UInt64Array = partitions.iter().flat_map(shift).collect();
                    take(&value.evaluate(rows)?.into_array(rows.num_rows())?, &others, None)?
                }
            });
        }
        Ok(RecordBatch::try_new(Arc::clone(&self.schema), columns)?)
    }
}

impl Function {
    fn of(function: &Arc<dyn WindowExpr>, input: &Schema) -> Option<Self> {
        let Some(call) = window_function(function.as_ref()) else {
            return Some(Self::Aggregate(Box::new(Aggregate::of(function, input)?)));
        };
        let rows = |offset: &Expr| match offset.downcast_ref::<Literal>()?.value() {
            ScalarValue::Int64(Some(rows @ 0..)) => Some(*rows),
            _ => None,
        };
        let direction = match call.fun().name() {
            _ if call.is_reversed() || call.ignore_nulls() => return None,
            "row_number" => return Some(Self::RowNumber),
            "rank" => return Some(Self::Rank),
            "dense_rank" => return Some(Self::DenseRank),
            "lag" => -1,
            "lead" => 1,
            _ => return None,
        };
        match call.args() {
            [value] => Some(Self::Shift(Arc::clone(value), direction)),
            [value, offset] => Some(Self::Shift(Arc::clone(value), direction * rows(offset)?)),
            _ => None,
        }
    }
}

/// `gap` says how far the rank moves on after some peers.
fn ranks(partitions: &[Range<usize>], peers: &[Range<usize>], gap: impl Fn(&Range<usize>) -> usize) -> ArrayRef {
    let (mut partitions, mut ranks, mut rank) = (partitions.iter().peekable(), Vec::new(), 1);
    for run in peers {
        if partitions.next_if(|partition| partition.start == run.start).is_some() {
            rank = 1;
        }
        ranks.resize(run.end, rank as u64);
        rank += gap(run);
    }
    Arc::new(UInt64Array::from(ranks))
}

/// The stretches of rows with equal keys.
fn runs<'a>(keys: impl IntoIterator<Item = &'a Expr>, rows: &RecordBatch) -> Result<Vec<Range<usize>>> {
    let keys = keys.into_iter().map(|key| key.evaluate(rows)?.into_array(rows.num_rows()));
    Ok(partition(&keys.collect::<Result<Vec<_>>>()?)?.ranges())
}

/// Cuts sorted rows only between partitions.
struct WholePartitions {
    input: Batches,
    pending: Vec<RecordBatch>,
    counter: RecordBatchMemoryCounter,
    reservation: MemoryReservation,
}

impl WholePartitions {
    async fn next(&mut self, keys: &[Expr]) -> Result<Option<RecordBatch>> {
        let mut rest = None;
        while let Some(batch) = self.input.try_next().await? {
            let Some(last) = runs(keys, &batch)?.pop() else { continue };
            if last.start > 0 {
                self.pending.push(batch.slice(0, last.start));
                rest = Some(batch.slice(last.start, last.len()));
                break;
            }
            self.reservation.try_grow(self.counter.count_batch(&batch))?;
            self.pending.push(batch);
        }
        let whole = std::mem::replace(&mut self.pending, Vec::from_iter(rest));
        self.counter = RecordBatchMemoryCounter::new();
        self.reservation.free();
        Ok(whole.first().map(|first| concat_batches(first.schema_ref(), &whole)).transpose()?)
    }
}
