//! An `ASOF` join whose right side need not fit in memory.
//!
//! Both sides come in one order, and a left row's match is the last right row before it, or the last that is not after
//! it. DataFusion's operator holds all the right rows. Here it is run for one piece of them at a time, with the left rows
//! that come before that piece's last.

use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, UInt32Array, make_comparator};
use datafusion::arrow::compute::{SortColumn, take_record_batch};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_plan::joins::AsOfJoinExec;
use futures::{StreamExt, TryStreamExt, future, stream};
use holdfast_plan::template::Exec;
use holdfast_shuffle::without_slack;
use itertools::Itertools;

use crate::batches::{Batches, first_not};
use crate::leaf;
use crate::spill::joined;
use crate::stand_in::{Run, with_inputs};

pub fn stand_in(operator: &Exec) -> Option<Run> {
    operator.downcast_ref::<AsOfJoinExec>()?;
    Some(Arc::new(|operator, context| {
        let (left, right) = (Side::open(operator, 0, &context)?, Side::open(operator, 1, &context)?);
        let joining = Joining { operator: Arc::clone(operator), context, left, right };
        Ok(stream::try_unfold(joining, Joining::step).try_flatten().boxed())
    }))
}

struct Joining {
    operator: Exec,
    context: Arc<TaskContext>,
    left: Side,
    right: Side,
}

struct Side {
    /// Never gives an empty batch. `None` once it has ended.
    input: Option<Batches>,
    order: LexOrdering,
    /// Of the left side, those that have yet to be joined. Of the right, those that they may match so far.
    rows: RecordBatch,
    keys: Vec<SortColumn>,
}

impl Joining {
    async fn step(mut self) -> Result<Option<(Batches, Self)>> {
        if self.left.rows.num_rows() == 0 {
            let Some(rows) = self.left.read().await? else { return Ok(None) };
            self.left.hold(rows)?;
        }
        let count = loop {
            match self.settled_rows()? {
                0 => self.read_right().await?,
                count => break count,
            }
        };
        let (settled, rest) = (self.left.rows.slice(0, count), self.left.rows.num_rows() - count);
        self.left.hold(self.left.rows.slice(count, rest))?;
        let sides = vec![leaf::from_batch(settled)?, leaf::from_batch(self.right.rows.clone())?];
        let rows = with_inputs(Arc::clone(&self.operator), sides)?.execute(0, Arc::clone(&self.context))?;
        Ok(Some((rows.boxed(), self)))
    }

    /// How many of the left rows no further right row can match.
    fn settled_rows(&self) -> Result<usize> {
        match self.right.rows.num_rows().checked_sub(1) {
            _ if self.right.input.is_none() => Ok(self.left.rows.num_rows()),
            Some(last) => rows_before(&self.left.keys, &self.right.keys, last),
            None => Ok(0),
        }
    }

    /// No left row is now before the last right one. So only that one can still be a match, or the last before its peers.
    async fn read_right(&mut self) -> Result<()> {
        let Some(further) = self.right.read().await? else { return Ok(()) };
        let Side { rows, keys, .. } = &self.right;
        let last = rows.num_rows().checked_sub(1);
        let before = last.map(|last| rows_before(keys, keys, last)).transpose()?.and_then(|rows| rows.checked_sub(1));
        let kept = UInt32Array::from_iter_values(before.into_iter().chain(last).map(|row| row as u32));
        let rows = joined(rows.schema(), [take_record_batch(rows, &kept)?, further].into_iter())?;
        self.right.hold(without_slack(&rows)?.0)
    }
}

impl Side {
    fn open(operator: &Exec, side: usize, context: &Arc<TaskContext>) -> Result<Self> {
        let (input, order) = (operator.children()[side], operator.required_input_ordering().swap_remove(side));
        let order = order.ok_or_else(|| internal_datafusion_err!("an ASOF join needs no order"))?.into_single();
        let batches = input.execute(0, Arc::clone(context))?.try_filter(|batch| future::ready(batch.num_rows() > 0));
        let rows = RecordBatch::new_empty(input.schema());
        Ok(Self { input: Some(batches.boxed()), order: order.into(), rows, keys: Vec::new() })
    }

    async fn read(&mut self) -> Result<Option<RecordBatch>> {
        let Some(input) = &mut self.input else { return Ok(None) };
        let rows = input.try_next().await?;
        self.input.take_if(|_| rows.is_none());
        Ok(rows)
    }

    fn hold(&mut self, rows: RecordBatch) -> Result<()> {
        self.keys = self.order.iter().map(|key| key.evaluate_to_sort_column(&rows)).try_collect()?;
        self.rows = rows;
        Ok(())
    }
}

/// How many of some sorted rows come before one row of `others`. Both are given by their keys.
fn rows_before(rows: &[SortColumn], others: &[SortColumn], other: usize) -> Result<usize> {
    let comparator = |(own, other): (&SortColumn, &SortColumn)| {
        make_comparator(&own.values, &other.values, own.options.unwrap_or_default())
    };
    let comparators: Vec<_> = rows.iter().zip(others).map(comparator).try_collect()?;
    let order = |row| comparators.iter().map(|compare| compare(row, other)).find(|order| order.is_ne());
    Ok(first_not(0..rows[0].values.len(), |row| order(row).is_some_and(|order| order.is_lt())))
}
