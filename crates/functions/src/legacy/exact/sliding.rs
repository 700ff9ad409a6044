//! Aggregates of doubles over a frame that moves.
//!
//! DataFusion subtracts each value that leaves the frame. A large one has rounded the small ones away by then, and an
//! infinity leaves NaN behind for good. Here a frame's result is only ever made from the values that are in it.

use std::fmt::Debug;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::Accumulator;

/// What an aggregate needs to know of some rows. The default is that of none.
pub trait Summary: Copy + Debug + Default + Send + Sync + 'static {
    /// Of one row, from its first and its last argument, which may be the same.
    fn of(first: f64, last: f64) -> Self;

    fn with(self, other: Self) -> Self;
}

/// A queue made of two stacks.
#[derive(Debug)]
pub struct Sliding<S> {
    finish: fn(S) -> Option<f64>,
    /// For each of the older rows, the oldest last, the summary of itself and those before it here.
    older: Vec<S>,
    newer: Vec<S>,
    all_newer: S,
}

impl<S: Summary> Sliding<S> {
    pub fn boxed(finish: fn(S) -> Option<f64>) -> Box<dyn Accumulator> {
        Box::new(Self { finish, older: Vec::new(), newer: Vec::new(), all_newer: S::default() })
    }

    fn drop_oldest(&mut self) {
        if self.older.is_empty() {
            let mut summary = S::default();
            for row in self.newer.drain(..).rev() {
                summary = summary.with(row);
                self.older.push(summary);
            }
            self.all_newer = S::default();
        }
        self.older.pop();
    }
}

/// Leaves out the rows with a NULL.
fn for_each_row(arguments: &[ArrayRef], mut visit: impl FnMut(f64, f64)) -> Result<()> {
    let doubles = |values: &ArrayRef| match values.as_primitive_opt::<Float64Type>() {
        Some(doubles) => Ok(doubles.clone()),
        None => cast(values, &DataType::Float64).map(|doubles| doubles.as_primitive().clone()),
    };
    let (first, last) = (doubles(&arguments[0])?, doubles(&arguments[arguments.len() - 1])?);
    first.iter().zip(&last).filter_map(|(first, last)| first.zip(last)).for_each(|(first, last)| visit(first, last));
    Ok(())
}

impl<S: Summary> Accumulator for Sliding<S> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for_each_row(values, |first, last| {
            let row = S::of(first, last);
            self.newer.push(row);
            self.all_newer = self.all_newer.with(row);
        })
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for_each_row(values, |_, _| self.drop_oldest())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let frame = self.older.last().copied().unwrap_or_default().with(self.all_newer);
        Ok(ScalarValue::Float64((self.finish)(frame)))
    }

    fn size(&self) -> usize {
        size_of::<Self>() + size_of::<S>() * (self.older.capacity() + self.newer.capacity())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a window's frame has no partial state")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a window's frame has no partial state")
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Doubles {
    count: f64,
    total: f64,
}

impl Doubles {
    pub fn sum(self) -> Option<f64> {
        (self.count > 0.).then_some(self.total)
    }

    pub fn avg(self) -> Option<f64> {
        Some(self.sum()? / self.count)
    }
}

impl Summary for Doubles {
    fn of(value: f64, _: f64) -> Self {
        Self { count: 1., total: value }
    }

    fn with(self, other: Self) -> Self {
        Self { count: self.count + other.count, total: self.total + other.total }
    }
}
