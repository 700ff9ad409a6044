//! Aggregates over a frame that moves, row by row: for `DISTINCT`, and for DataFusion's operator. `moving` has the rest.
//!
//! DataFusion subtracts each value that leaves the frame. A large one has rounded the small ones away by then, and an
//! infinity leaves NaN behind for good. Here a frame's result is only ever made from the values that are in it.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::ArrayRef;
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::Accumulator;

use super::accumulators::OneGroup;
use super::function::Setup;
use super::state::{Finish, State};

/// A queue made of two stacks, which costs two merges a row however long the frame is.
#[derive(Debug)]
pub struct TwoStacks<S> {
    setup: Arc<Setup>,
    finish: Finish<S>,
    /// For each of the older rows, the oldest last, the state of itself and those before it here.
    older: Vec<S>,
    newer: Vec<S>,
    all_newer: S,
}

impl<S: State> TwoStacks<S> {
    pub fn new(setup: &Arc<Setup>, finish: Finish<S>) -> Self {
        Self { setup: Arc::clone(setup), finish, older: Vec::new(), newer: Vec::new(), all_newer: S::default() }
    }

    fn drop_oldest(&mut self) -> Result<()> {
        if self.older.is_empty() {
            for mut row in self.newer.drain(..).rev() {
                self.older.last().map_or(Ok(()), |later| row.merge(later))?;
                self.older.push(row);
            }
            self.all_newer = S::default();
        }
        self.older.pop();
        Ok(())
    }
}

impl<S: State> Accumulator for TwoStacks<S> {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        let batch = S::read(arguments, &self.setup)?;
        for row in 0..arguments[0].len() {
            let mut state = S::default();
            state.add(&batch, row)?;
            self.all_newer.merge(&state)?;
            self.newer.push(state);
        }
        Ok(())
    }

    fn retract_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        (0..arguments[0].len()).try_for_each(|_| self.drop_oldest())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut frame = self.older.last().cloned().unwrap_or_default();
        frame.merge(&self.all_newer)?;
        ScalarValue::try_from_array(&(self.finish)(&[frame], &self.setup)?, 0)
    }

    fn size(&self) -> usize {
        (size_of::<S>() + self.all_newer.heap_bytes()) * (self.older.capacity() + self.newer.capacity())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a window's frame has no partial state")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a window's frame has no partial state")
    }
}

/// For states that grow with their rows: the frame's rows are kept, and aggregated afresh for each result.
#[derive(Debug)]
pub struct Recomputed {
    setup: Arc<Setup>,
    batches: VecDeque<Vec<ArrayRef>>,
}

impl Recomputed {
    pub fn new(setup: &Arc<Setup>) -> Self {
        Self { setup: Arc::clone(setup), batches: VecDeque::new() }
    }
}

impl Accumulator for Recomputed {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        self.batches.push_back(arguments.to_vec());
        Ok(())
    }

    fn retract_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        let mut leaving = arguments[0].len();
        while let Some(oldest) = self.batches.pop_front() {
            let rows = oldest[0].len();
            if rows > leaving {
                self.batches.push_front(oldest.iter().map(|values| values.slice(leaving, rows - leaving)).collect());
                break;
            }
            leaving -= rows;
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        // Rows arrive one by one. Put together, they are read at the speed of a column.
        if self.batches.len() > 1 {
            let column = |index: usize| {
                arrow::compute::concat(&self.batches.iter().map(|batch| batch[index].as_ref()).collect::<Vec<_>>())
            };
            let all = (0..self.batches[0].len()).map(column).collect::<Result<_, _>>()?;
            self.batches = VecDeque::from([all]);
        }
        let mut frame = OneGroup::new(&self.setup);
        self.batches.iter().try_for_each(|arguments| frame.update_batch(arguments))?;
        frame.evaluate()
    }

    fn size(&self) -> usize {
        self.batches.iter().flatten().map(|values| values.to_data().get_slice_memory_size().unwrap_or_default()).sum()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a window's frame has no partial state")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a window's frame has no partial state")
    }
}
