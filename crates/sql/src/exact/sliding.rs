//! `sum` and `avg` of doubles over a frame that moves.
//!
//! DataFusion subtracts each value that leaves the frame. A large one has rounded the small ones away by then, and an
//! infinity leaves NaN behind for good. Here a frame's total is only ever made from the values that are in it.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::Float64Type;
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::Accumulator;

use super::aggregate::Kind;

/// A queue made of two stacks.
#[derive(Debug)]
pub struct SlidingDoubles {
    kind: Kind,
    /// For each of the older values, the oldest last, the total of itself and those before it here.
    older_totals: Vec<f64>,
    newer: Vec<f64>,
    newer_total: f64,
}

impl SlidingDoubles {
    pub fn new(kind: Kind) -> Self {
        Self { kind, older_totals: Vec::new(), newer: Vec::new(), newer_total: 0. }
    }

    fn drop_oldest(&mut self) {
        if self.older_totals.is_empty() {
            let mut total = 0.;
            for value in self.newer.drain(..).rev() {
                total += value;
                self.older_totals.push(total);
            }
            self.newer_total = 0.;
        }
        self.older_totals.pop();
    }
}

impl Accumulator for SlidingDoubles {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for value in values[0].as_primitive::<Float64Type>().iter().flatten() {
            self.newer.push(value);
            self.newer_total += value;
        }
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        (values[0].null_count()..values[0].len()).for_each(|_| self.drop_oldest());
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let count = self.older_totals.len() + self.newer.len();
        let total = self.older_totals.last().unwrap_or(&0.) + self.newer_total;
        let result = if self.kind == Kind::Avg { total / count as f64 } else { total };
        Ok(ScalarValue::Float64((count > 0).then_some(result)))
    }

    fn size(&self) -> usize {
        size_of::<Self>() + size_of::<f64>() * (self.older_totals.capacity() + self.newer.capacity())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a window's frame has no partial state")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a window's frame has no partial state")
    }
}
