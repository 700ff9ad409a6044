//! One execution of a window operator, and what it does with a partition, or a run of peers, that does not fit in memory.
//!
//! Such rows go to the disk, and are read twice. The first pass tells each function that needs them all at once what it
//! needs of them: the one value that they all get, just their number, or pages to look things up in. In the second they
//! can be cut anywhere.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use datafusion::arrow::compute::take;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_plan::template::Exec;

use super::Window;
use super::chunk::Chunk;
use super::cutter::{Cut, Cutter, Needs, Together};
use super::function::Summary;
use crate::batches::{BATCH_ROWS, Batches, sliced};
use crate::spill::{Spilled, joined};

pub struct Run {
    context: Arc<TaskContext>,
    window: Window,
    cutter: Cutter,
    /// For each function, the value that it gives while the rows that it has summed up last.
    values: Vec<Option<ArrayRef>>,
    /// What has been summed up and has yet to come out: a partition, or peers, or a partition and then peers in it.
    summed_up: Vec<SummedUp>,
}

struct SummedUp {
    rows_left: usize,
    functions: Vec<usize>,
}

impl Run {
    pub fn start(input: &Exec, window: Window, context: Arc<TaskContext>) -> Result<Batches> {
        let input = window.firsts.add_to(input, &window.keys.partition)?.execute(0, Arc::clone(&context))?.boxed();
        let (cutter, values) = (Cutter::new(input, window.keys.clone(), &context), vec![None; window.functions.len()]);
        let run = Self { context, window, cutter, values, summed_up: Vec::new() };
        Ok(stream::try_unfold(run, Self::step).try_flatten().boxed())
    }

    async fn step(mut self) -> Result<Option<(Batches, Self)>> {
        loop {
            let needs = self.unsettled().map(|at| self.window.functions[at].needs()).fold(Needs::default(), Needs::and);
            let most_rows = self.summed_up.last().map_or(usize::MAX, |rows| rows.rows_left);
            match self.cutter.next(needs, most_rows).await? {
                Cut::End => return Ok(None),
                Cut::Chunk(chunk) => {
                    let rows = stream::iter(sliced(self.apply(&chunk)?, BATCH_ROWS)).map(Ok).boxed();
                    return Ok(Some((rows, self)));
                }
                Cut::TooLarge => {}
            }
            let all = &self.window.functions;
            let functions: Vec<_> = self.unsettled().filter(|at| all[*at].needs().together == needs.together).collect();
            if needs.together != Together::Nothing && functions.iter().all(|at| all[*at].summary().is_some()) {
                self.sum_up(needs.together, functions).await?;
            } else {
                self.cutter.insist()?;
            }
        }
    }

    fn unsettled(&self) -> impl Iterator<Item = usize> {
        (0..self.values.len()).filter(|at| self.values[*at].is_none())
    }

    fn apply(&mut self, chunk: &Chunk) -> Result<RecordBatch> {
        let mut columns = chunk.own_rows().columns()[..self.window.schema.fields().len() - self.values.len()].to_vec();
        for (function, value) in self.window.functions.iter_mut().zip(&self.values) {
            columns.push(match value {
                Some(value) => take(value, &UInt32Array::from(vec![0; chunk.own.len()]), None)?,
                None => function.evaluate(chunk)?,
            });
        }
        self.summed_up.iter_mut().for_each(|rows| rows.rows_left -= chunk.own.len());
        while let Some(ended) = self.summed_up.pop_if(|rows| rows.rows_left == 0) {
            for at in ended.functions {
                if self.values[at].take().is_none() {
                    self.window.functions[at].expect_rows(None, &self.context)?;
                }
            }
        }
        Ok(RecordBatch::try_new(Arc::clone(&self.window.schema), columns)?)
    }

    async fn sum_up(&mut self, together: Together, functions: Vec<usize>) -> Result<()> {
        let (before, rows) = self.cutter.spill_first_run(together).await?;
        let [with_values, with_counts] = [Summary::Count, Summary::OneValue].map(|but| {
            Vec::from_iter(functions.iter().copied().filter(|at| self.window.functions[*at].summary() != Some(but)))
        });
        for at in with_counts {
            self.window.functions[at].expect_rows(Some(rows.rows), &self.context)?;
        }
        if !with_values.is_empty() {
            self.find_values(before, &rows, &with_values).await?;
        }
        self.summed_up.push(SummedUp { rows_left: rows.rows, functions });
        Ok(())
    }

    /// `before` is the row before `rows`, if it is known.
    async fn find_values(
        &mut self,
        mut before: Option<RecordBatch>,
        rows: &Spilled,
        functions: &[usize],
    ) -> Result<()> {
        let (mut batches, mut rows_left) = (rows.read(), rows.rows);
        while let Some(batch) = batches.try_next().await? {
            rows_left -= batch.num_rows();
            let earlier = before.replace(batch.slice(batch.num_rows() - 1, 1));
            let own = usize::from(earlier.is_some());
            let visible = joined(batch.schema(), earlier.into_iter().chain([batch]))?;
            let chunk = Chunk::new(visible.clone(), own..visible.num_rows(), self.window.keys.clone())?;
            for at in functions {
                self.values[*at] = self.window.functions[*at].sum_up(&chunk, rows_left == 0)?;
            }
        }
        Ok(())
    }
}
