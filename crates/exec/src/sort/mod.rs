//! Sorts by packed keys: in memory while that lasts, and otherwise in runs on the disk that are then merged.

mod merge;
pub mod normalized_keys;
mod order;
mod pieces;
mod radix;
mod text_ranks;

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::buffer::ScalarBuffer;
use datafusion::arrow::compute::{SortColumn, SortOptions};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_plan::template::{Exec, Expr};
use holdfast_shuffle::{Route, without_slack};

use self::order::Order;
use self::pieces::Dealt;
use super::batches::{BATCH_ROWS, Batches, sliced};
use super::spill::{self, Hoard, Spilled, Spiller};
use super::stand_in::Run;

/// Runs are written in blocks of about this size, since a merge holds two blocks of each.
const BLOCK_BYTES: usize = 256 << 10;
/// With the buffers of its file, and the copies that a round makes.
const BYTES_PER_MERGED_RUN: usize = 6 * BLOCK_BYTES;
const MOST_MERGED_RUNS: usize = 128;

pub fn stand_in(operator: &Exec) -> Option<Run> {
    operator.downcast_ref::<SortExec>().filter(|sort| sort.fetch().is_none())?;
    Some(Arc::new(|operator, context| Ok(stream::once(sorted(Arc::clone(operator), context)).try_flatten().boxed())))
}

/// A top-k cannot spill, and its heap is slower than a sort once it is large.
pub fn without_large_heap(operator: Exec, context: &TaskContext) -> Transformed<Exec> {
    /// Generous, since the heap holds on to whole batches for a while.
    const BYTES_PER_ROW: usize = 2 << 10;
    match (operator.downcast_ref::<SortExec>(), operator.fetch()) {
        (Some(top), Some(rows)) if rows > (spill::share_bytes(context) / BYTES_PER_ROW).min(100_000) => {
            let sort = Arc::new(SortExec::new(top.expr().clone(), Arc::clone(top.input())));
            Transformed::yes(Arc::new(GlobalLimitExec::new(sort, 0, Some(rows))))
        }
        _ => Transformed::no(operator),
    }
}

/// The columns to sort by.
#[derive(Clone)]
struct Keys(Vec<(usize, SortOptions)>);

impl Keys {
    /// Also gives the input with a further column for each key that is not one, so that no key is computed twice.
    fn of(sort: &SortExec) -> Result<(Self, Exec)> {
        let (input, schema) = (Arc::clone(sort.input()), sort.input().schema());
        let own = |(at, name): (usize, &String)| (Arc::new(Column::new(name, at)) as Expr, name.clone());
        let mut columns: Vec<_> = schema.fields().iter().map(|field| field.name()).enumerate().map(own).collect();
        let keys = sort.expr().iter().map(|key| {
            let at = key.expr.downcast_ref::<Column>().map_or(columns.len(), Column::index);
            columns.extend((at == columns.len()).then(|| (Arc::clone(&key.expr), format!("key {at}"))));
            (at, key.options)
        });
        let keys = Self(keys.collect());
        let is_same = columns.len() == schema.fields().len();
        Ok((keys, if is_same { input } else { Arc::new(ProjectionExec::try_new(columns, input)?) }))
    }

    /// `held` is dropped with the rows.
    fn in_order(&self, rows: RecordBatch, held: impl Send + 'static) -> Result<Batches> {
        let key = |&(at, options): &_| SortColumn { values: Arc::clone(rows.column(at)), options: Some(options) };
        let Order { places, dealing } = order::of(&Vec::from_iter(self.0.iter().map(key)), rows.num_rows())?;
        let (rows, places) = (Dealt::new(rows, dealing), ScalarBuffer::from(places));
        let starts = (0..places.len()).step_by(BATCH_ROWS);
        let batch = move |start: usize| {
            let _until_the_end = &held;
            rows.at(&places.slice(start, BATCH_ROWS.min(places.len() - start)))
        };
        Ok(stream::iter(starts).map(batch).boxed())
    }
}

async fn sorted(operator: Exec, context: Arc<TaskContext>) -> Result<Batches> {
    let (keys, input) = Keys::of(operator.downcast_ref().expect("it stands in only for a sort"))?;
    let rows = sort(input.execute(0, Arc::clone(&context))?.fuse().boxed(), input.schema(), keys, &context).await?;
    let wanted = Vec::from_iter(0..operator.schema().fields().len());
    Ok(rows.map(move |batch| Ok(batch?.project(&wanted)?)).boxed())
}

async fn sort(mut input: Batches, schema: SchemaRef, keys: Keys, context: &Arc<TaskContext>) -> Result<Batches> {
    let fan_in = (spill::share_bytes(context) / 2 / BYTES_PER_MERGED_RUN).clamp(4, MOST_MERGED_RUNS);
    // Each with how often its rows have been merged. Runs are merged as soon as there are enough, to keep files few.
    let mut runs: Vec<(u32, Spilled)> = Vec::new();
    loop {
        let needs = |_, rows| rows * order::BYTES_PER_ROW;
        let mut hoard = Hoard::new(Arc::clone(&schema), spill::reservation("sort", context), needs);
        let is_last = hoard.fill(&mut input).await?.is_ok();
        if hoard.is_empty() {
            break;
        }
        let rows = hoard.joined()?;
        let rows = keys.in_order(rows.value, rows.reservation)?;
        if is_last && runs.is_empty() {
            return Ok(rows);
        }
        runs.push((0, write_run(rows, &schema, context).await?));
        while let Some(from) = runs.len().checked_sub(fan_in).filter(|from| runs[*from].0 == runs[runs.len() - 1].0) {
            merge_from(&mut runs, from, &keys, context).await?;
        }
    }
    while runs.len() > fan_in {
        let from = (runs.len() - fan_in).max(fan_in - 1);
        merge_from(&mut runs, from, &keys, context).await?;
    }
    Ok(merge::merged(runs.into_iter().map(|(_, run)| run).collect(), keys))
}

async fn merge_from(
    runs: &mut Vec<(u32, Spilled)>,
    from: usize,
    keys: &Keys,
    context: &Arc<TaskContext>,
) -> Result<()> {
    let (merges, schema) = (runs[from].0 + 1, Arc::clone(&runs[from].1.schema));
    let rows = merge::merged(runs.drain(from..).map(|(_, run)| run).collect(), keys.clone());
    runs.push((merges, write_run(rows, &schema, context).await?));
    Ok(())
}

/// In small blocks, so that little is held when they are read back.
pub async fn write_run(mut rows: Batches, schema: &SchemaRef, context: &Arc<TaskContext>) -> Result<Spilled> {
    let mut spiller = Spiller::new(Arc::clone(schema), 1, context);
    while let Some(batch) = rows.try_next().await? {
        let (batch, bytes) = without_slack(&batch)?;
        let block_rows = batch.num_rows().div_ceil(bytes.div_ceil(BLOCK_BYTES).max(1)).max(1);
        for block in sliced(batch, block_rows) {
            spiller.write(block, Route::Partition(0))?;
            spiller.flush()?;
        }
        tokio::task::coop::consume_budget().await;
    }
    Ok(spiller.finish()?.remove(0))
}
