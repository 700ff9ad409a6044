//! Variance and standard deviation over a frame that moves.
//!
//! DataFusion takes each value that leaves the frame back out of its moments, and a large one leaves its rounding error
//! behind for good. As in `sliding`, a frame's moments are made only from the values that are in it.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, Float64Type};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::functions_aggregate::stddev::{stddev_pop_udaf, stddev_udaf};
use datafusion::functions_aggregate::variance::{var_pop_udaf, var_samp_udaf};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, GroupsAccumulator, Signature};

pub fn spread_functions() -> [Arc<AggregateUDF>; 4] {
    let functions = [
        (var_samp_udaf(), Measure { of_sample: true, is_root: false }),
        (var_pop_udaf(), Measure { of_sample: false, is_root: false }),
        (stddev_udaf(), Measure { of_sample: true, is_root: true }),
        (stddev_pop_udaf(), Measure { of_sample: false, is_root: true }),
    ];
    functions.map(|(usual, measure)| Arc::new(AggregateUDF::from(Spread { usual, measure })))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Measure {
    of_sample: bool,
    is_root: bool,
}

/// DataFusion's function in all but moving frames.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Spread {
    usual: Arc<AggregateUDF>,
    measure: Measure,
}

impl AggregateUDFImpl for Spread {
    fn name(&self) -> &str {
        self.usual.name()
    }

    fn aliases(&self) -> &[String] {
        self.usual.aliases()
    }

    fn signature(&self) -> &Signature {
        self.usual.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.usual.return_type(types)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.usual.state_fields(args)
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.usual.accumulator(args)
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if args.is_distinct {
            return self.usual.create_sliding_accumulator(args);
        }
        let (older, newer, newer_moments) = Default::default();
        Ok(Box::new(SlidingSpread { measure: self.measure, older, newer, newer_moments }))
    }

    fn groups_accumulator_supported(&self, args: AccumulatorArgs) -> bool {
        self.usual.groups_accumulator_supported(args)
    }

    fn create_groups_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        self.usual.create_groups_accumulator(args)
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        self.usual.order_sensitivity()
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Moments {
    count: f64,
    mean: f64,
    /// Of the distances from the mean.
    squares: f64,
}

impl Moments {
    fn of(value: f64) -> Self {
        Self { count: 1., mean: value, squares: if value.is_finite() { 0. } else { f64::NAN } }
    }

    fn with(self, other: Self) -> Self {
        if self.count == 0. || other.count == 0. {
            return if self.count == 0. { other } else { self };
        }
        let (count, apart) = (self.count + other.count, other.mean - self.mean);
        let share = other.count / count;
        let squares = self.squares + other.squares + apart * apart * self.count * share;
        Self { count, mean: self.mean + apart * share, squares }
    }
}

/// A queue made of two stacks.
#[derive(Debug)]
struct SlidingSpread {
    measure: Measure,
    /// For each of the older values, the oldest last, the moments of itself and those before it here.
    older: Vec<Moments>,
    newer: Vec<f64>,
    newer_moments: Moments,
}

impl SlidingSpread {
    fn drop_oldest(&mut self) {
        if self.older.is_empty() {
            let mut moments = Moments::default();
            for value in self.newer.drain(..).rev() {
                moments = moments.with(Moments::of(value));
                self.older.push(moments);
            }
            self.newer_moments = Moments::default();
        }
        self.older.pop();
    }
}

impl Accumulator for SlidingSpread {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for value in cast(&values[0], &DataType::Float64)?.as_primitive::<Float64Type>().iter().flatten() {
            self.newer.push(value);
            self.newer_moments = self.newer_moments.with(Moments::of(value));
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
        let moments = self.older.last().copied().unwrap_or_default().with(self.newer_moments);
        let freedom = moments.count - f64::from(u8::from(self.measure.of_sample));
        let variance = (freedom > 0.).then(|| moments.squares / freedom);
        Ok(ScalarValue::Float64(if self.measure.is_root { variance.map(f64::sqrt) } else { variance }))
    }

    fn size(&self) -> usize {
        size_of::<Self>() + size_of::<Moments>() * self.older.capacity() + size_of::<f64>() * self.newer.capacity()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a window's frame has no partial state")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a window's frame has no partial state")
    }
}
