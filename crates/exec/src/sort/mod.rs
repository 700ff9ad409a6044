//! Sorts in memory by packed keys. DataFusion's operator, which can spill, takes over if memory runs short.

pub mod normalized_keys;
mod order;

use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions, UInt32Array};
use datafusion::arrow::compute::{concat_batches, take_record_batch};
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::common::utils::memory::RecordBatchMemoryCounter;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_plan::template::Exec;
use holdfast_shuffle::compact;

use super::batches::Batches;
use super::leaf;
use super::stand_in::{Run, over, with_inputs};

/// One sort does not yield, and its offsets into strings have 32 bits.
const MAX_BYTES: usize = 1 << 30;

pub fn stand_in(operator: &Exec) -> Option<Run> {
    let sort = operator.downcast_ref::<SortExec>().filter(|sort| sort.fetch().is_none())?;
    let first_key = sort.expr().first().expr.data_type(&sort.schema()).ok()?;
    let run: Run =
        Arc::new(|operator, context| Ok(stream::once(sorted(Arc::clone(operator), context)).try_flatten().boxed()));
    normalized_keys::is_supported(&first_key).then_some(run)
}

/// A top-k cannot spill, and its heap is slower than a sort once it is large.
pub fn without_large_heap(operator: Exec, spilling: bool) -> Transformed<Exec> {
    let most_rows = if spilling { 0 } else { 100_000 };
    match (operator.downcast_ref::<SortExec>(), operator.fetch()) {
        (Some(top), Some(rows)) if rows > most_rows => {
            let sort = Arc::new(SortExec::new(top.expr().clone(), Arc::clone(top.input())));
            Transformed::yes(Arc::new(GlobalLimitExec::new(sort, 0, Some(rows))))
        }
        _ => Transformed::no(operator),
    }
}

/// DataFusion's sort counts the strings that its batches share once, but once for each batch while it spills. So it
/// would run out of memory just when it tries to free some, however early that is.
pub fn with_compact_input(operator: Exec) -> Result<Transformed<Exec>> {
    let Some(sort) = operator.downcast_ref::<SortExec>().filter(|sort| sort.fetch().is_none()) else {
        return Ok(Transformed::no(operator));
    };
    let input = compacted(Arc::clone(sort.input()));
    with_inputs(operator, vec![input]).map(Transformed::yes)
}

fn compacted(input: Exec) -> Exec {
    let compact_all = |batch: Result<RecordBatch>| {
        let (schema, columns, rows) = batch?.into_parts();
        let columns = columns.iter().map(compact).collect::<Result<_, _>>()?;
        Ok(RecordBatch::try_new_with_options(schema, columns, &RecordBatchOptions::new().with_row_count(Some(rows)))?)
    };
    over(input, move |input, context| Ok(input.execute(0, context)?.map(compact_all).boxed()))
}

async fn sorted(operator: Exec, context: Arc<TaskContext>) -> Result<Batches> {
    let sort = operator.downcast_ref::<SortExec>().expect("it stands in only for a sort");
    let reservation = MemoryConsumer::new("sort").with_can_spill(true).register(context.memory_pool());
    let (mut input, mut batches) = (sort.input().execute(0, Arc::clone(&context))?, Vec::new());
    let mut counter = RecordBatchMemoryCounter::new();
    while let Some(batch) = input.try_next().await? {
        // For a moment the rows are there twice.
        let bytes = 2 * counter.count_batch(&batch) + order::BYTES_PER_ROW * batch.num_rows();
        batches.push(batch);
        if reservation.size() + bytes > MAX_BYTES || reservation.try_grow(bytes).is_err() {
            let all = leaf::from_stream(sort.schema(), stream::iter(batches).map(Ok).chain(input).boxed())?;
            return Ok(with_inputs(operator, vec![compacted(all)])?.execute(0, context)?.boxed());
        }
    }
    let rows = concat_batches(&sort.schema(), &std::mem::take(&mut batches))?;
    let keys = sort.expr().iter().map(|key| key.evaluate_to_sort_column(&rows)).collect::<Result<Vec<_>>>()?;
    let order = UInt32Array::from(order::of(&keys, rows.num_rows())?);
    reservation.shrink(reservation.size() / 2);
    Ok(in_order(rows, order, context.session_config().batch_size(), reservation))
}

fn in_order(rows: RecordBatch, order: UInt32Array, batch_rows: usize, reservation: MemoryReservation) -> Batches {
    let starts = (0..order.len()).step_by(batch_rows);
    let batch = move |start: usize| {
        let _held_until_the_end = &reservation;
        Ok(take_record_batch(&rows, &order.slice(start, batch_rows.min(order.len() - start)))?)
    };
    stream::iter(starts).map(batch).boxed()
}
