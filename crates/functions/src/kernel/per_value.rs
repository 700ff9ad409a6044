//! Runs a kernel once for each distinct row of a batch, where that has proved quicker than running it for every row.
//!
//! Nothing declares what a kernel costs or how often values repeat. Each call in a plan times both strategies on its own
//! batches. Both give the same values and the same first error, because the distinct rows are rows of the batch, in order.

use std::time::Instant;

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::take;
use datafusion::common::Result;
use datafusion::logical_expr::ColumnarValue;
use parking_lot::Mutex;

use super::{Distinct, bytes_of_rows, check_size};

/// A smaller batch takes too little time to measure, or to save.
const LEAST_ROWS: usize = 256;
/// About the least that finding the distinct rows and expanding their results can cost, in nanoseconds a row.
const LEAST_OVERHEAD: f32 = 4.;
/// The share of a call's time that may be lost on trying the slower strategy again, in case the data has changed.
const RETRY_SHARE: f32 = 1. / 64.;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Strategy {
    EachRow,
    EachValue,
}

/// What one strategy takes, in nanoseconds a row.
struct Cost {
    /// In its last batch. It is infinite before the first.
    measured: f32,
    /// That, less a little for each batch of the other strategy since. So the worse it was, the later it is tried again.
    assumed: f32,
}

struct Costs {
    each_row: Cost,
    each_value: Cost,
}

impl Costs {
    fn choose(&self) -> Strategy {
        if self.each_value.assumed < self.each_row.assumed { Strategy::EachValue } else { Strategy::EachRow }
    }

    fn record(&mut self, strategy: Strategy, nanos_per_row: f32) {
        let (used, other) = match strategy {
            Strategy::EachRow => (&mut self.each_row, &mut self.each_value),
            Strategy::EachValue => (&mut self.each_value, &mut self.each_row),
        };
        // One batch that compiled a pattern, or lost its core for a while, must not rule out the better strategy. So the
        // lesser of the last two counts, and the first alone does not.
        let previous = std::mem::replace(&mut used.measured, nanos_per_row);
        if previous.is_finite() {
            used.assumed = nanos_per_row.min(previous);
            other.assumed -= used.assumed * RETRY_SHARE;
        }
    }
}

/// Chooses the strategy for each batch of one call.
pub struct PerValue(Mutex<Costs>);

impl Default for PerValue {
    fn default() -> Self {
        let untried = |assumed| Cost { measured: f32::INFINITY, assumed };
        Self(Mutex::new(Costs { each_row: untried(0.), each_value: untried(LEAST_OVERHEAD) }))
    }
}

impl PerValue {
    /// Gives what `kernel` gives for the arguments and their number of rows. It must not be volatile.
    pub fn run(
        &self,
        args: Vec<ColumnarValue>,
        rows: usize,
        kernel: impl Fn(Vec<ColumnarValue>, usize) -> Result<ArrayRef>,
    ) -> Result<ArrayRef> {
        if rows < LEAST_ROWS || columns(&args).any(|column| column.data_type().is_nested()) {
            return kernel(args, rows);
        }
        let (strategy, start) = (self.0.lock().choose(), Instant::now());
        let result = match strategy {
            Strategy::EachRow => kernel(args, rows)?,
            Strategy::EachValue => for_each_value(args, rows, kernel)?,
        };
        self.0.lock().record(strategy, start.elapsed().as_nanos() as f32 / rows as f32);
        Ok(result)
    }
}

fn columns(args: &[ColumnarValue]) -> impl Iterator<Item = &ArrayRef> {
    args.iter().filter_map(|arg| if let ColumnarValue::Array(column) = arg { Some(column) } else { None })
}

fn for_each_value(
    mut args: Vec<ColumnarValue>,
    rows: usize,
    kernel: impl Fn(Vec<ColumnarValue>, usize) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    let Some(distinct) = Distinct::of_columns(columns(&args)).filter(|distinct| distinct.firsts.len() < rows) else {
        return kernel(args, rows);
    };
    let firsts = UInt32Array::from(distinct.firsts.clone());
    for arg in &mut args {
        if let ColumnarValue::Array(column) = arg {
            *column = take(column, &firsts, None)?;
        }
    }
    let values = kernel(args, firsts.len())?;
    // Whoever takes the result may copy each row's text, so the limit is on what all rows would take.
    let sizes = bytes_of_rows(&values);
    if check_size(sizes.iter().max().map_or(0, |most| most * rows)).is_err() {
        check_size(distinct.codes.iter().map(|code| sizes[*code as usize]).sum())?;
    }
    distinct.expand(&values)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::Arc;

    use arrow::array::{AsArray, BooleanArray, Decimal128Array, Float64Array, Int16Array, StringViewArray};
    use arrow::compute::nullif;
    use arrow::util::display::{ArrayFormatter, FormatOptions};
    use itertools::Itertools;
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// A column with repeats, an offset, and perhaps NULLs that hide values.
    fn random_column(random: &mut ChaCha8Rng, rows: usize) -> ColumnarValue {
        let (values, null_share) = (random.random_range(1..40_i16), *[0., 0.3, 1.].choose(random).unwrap());
        let numbers = (0..=rows).map(|_| random.random_range(0..values)).collect_vec().into_iter();
        let column: ArrayRef = match random.random_range(0..5) {
            0 => Arc::new(Int16Array::from_iter_values(numbers)),
            1 => Arc::new(Float64Array::from_iter_values(numbers.map(|n| [0., -0., f64::NAN, 1.][n as usize % 4]))),
            2 => Arc::new(Decimal128Array::from_iter_values(numbers.map(|n| i128::from(n) << 64))),
            3 => Arc::new(BooleanArray::from(numbers.map(|n| n % 2 == 0).collect_vec())),
            _ => Arc::new(StringViewArray::from_iter_values(numbers.map(|n| format!("{n:é>0$}", n as usize % 9)))),
        };
        let nulls = BooleanArray::from((0..=rows).map(|_| random.random_bool(null_share)).collect_vec());
        ColumnarValue::Array(nullif(&column, &nulls).unwrap().slice(1, rows))
    }

    fn describe_rows(args: &[ColumnarValue], rows: usize) -> Vec<String> {
        let options = FormatOptions::new().with_null("NULL");
        let columns = columns(args).map(|column| ArrayFormatter::try_new(column, &options).unwrap()).collect_vec();
        (0..rows).map(|row| columns.iter().map(|column| column.value(row)).join("|")).collect()
    }

    #[test]
    fn the_kernel_sees_each_distinct_row_once_and_in_order() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for case in 0..500 {
            let rows = random.random_range(1..200);
            let args = (0..=case % 3).map(|_| random_column(&mut random, rows)).collect_vec();
            let (expected, seen) = (describe_rows(&args, rows), Cell::new(Vec::new()));
            let result = for_each_value(args, rows, |args, rows| {
                seen.set(describe_rows(&args, rows));
                Ok(Arc::new(StringViewArray::from(describe_rows(&args, rows))))
            });
            assert_eq!(result.unwrap().as_string_view().iter().flatten().collect_vec(), expected);
            assert_eq!(seen.take(), expected.into_iter().unique().collect_vec());
        }
    }

    #[test]
    fn the_limit_on_a_batch_counts_every_row() {
        let args = vec![ColumnarValue::Array(Arc::new(Int16Array::from(vec![1; 2000])))];
        let result = for_each_value(args, 2000, |_, _| Ok(Arc::new(StringViewArray::from(vec!["a".repeat(1 << 20)]))));
        assert!(result.is_err_and(|error| error.to_string().contains("1 GiB")));
    }

    /// The mean cost of 1,000 batches, if each strategy costs what is given.
    fn mean_cost(costs: &mut Costs, each_row: f32, each_value: f32) -> f32 {
        let batch = |_| {
            let strategy = costs.choose();
            let cost = if strategy == Strategy::EachRow { each_row } else { each_value };
            costs.record(strategy, cost);
            cost
        };
        (0..1000).map(batch).sum::<f32>() / 1000.
    }

    #[test]
    fn the_choice_costs_little_more_than_the_better_strategy() {
        for (each_row, each_value) in [(0.3, 9.), (5., 12.), (500., 530.), (100., 5.), (60., 50.)] {
            let mean = mean_cost(&mut PerValue::default().0.into_inner(), each_row, each_value);
            assert!(mean < 1.07 * f32::min(each_row, each_value), "{mean} for {each_row} and {each_value}");
        }
    }

    #[test]
    fn the_choice_follows_the_data_and_not_one_slow_batch() {
        let costs = &mut PerValue::default().0.into_inner();
        assert!(mean_cost(costs, 100., 120.) < 103.);
        assert!(mean_cost(costs, 100., 5.) < 7.);
        costs.record(Strategy::EachValue, 5000.);
        assert!(mean_cost(costs, 100., 5.) < 7.);
        assert!(mean_cost(costs, 100., 120.) < 103.);
    }
}
