//! Functions that make long arrays from little. Trino limits each value, and we also limit the batch.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use datafusion::common::Result;

use super::lists::{Lists, Picks, Shape};
use crate::error::invalid_value;
use crate::kernel::check_size;
use crate::{Invocation, Registry};

const MAX_SEQUENCE: usize = 10_000;
const MAX_REPEATS: i64 = 10_000;
const MAX_COMBINATION_SIZE: i64 = 5;
const MAX_COMBINED_ELEMENTS: u128 = 100_000;

pub fn register(registry: &mut Registry) {
    registry
        .scalar("sequence", "The values from a start to a stop, by a step.")
        .kernel("bigint, bigint -> array(bigint)", sequence)
        .expansive()
        .kernel("bigint, bigint, bigint -> array(bigint)", sequence)
        .expansive();
    registry
        .scalar("repeat", "An array of so many copies of a value.")
        .kernel("T, bigint -> array(T)", repeat)
        .called_on_null()
        .expansive();
    registry
        .scalar("ngrams", "Every run of so many neighbouring elements.")
        .kernel("array(T), integer -> array(array(T))", ngrams)
        .expansive();
    registry
        .scalar("combinations", "Every choice of so many elements, at most 5.")
        .kernel("array(T), integer -> array(array(T))", combinations)
        .expansive();
}

/// Evenly spaced integers.
#[derive(Clone, Copy)]
pub(super) struct Series {
    start: i64,
    step: i64,
    length: usize,
}

impl Series {
    /// Up to and including `stop`. Empty if the step leads away from it.
    pub fn new(start: i64, stop: i128, step: i64) -> Result<Self> {
        if step == 0 {
            return Err(invalid_value("the step of a sequence must not be zero"));
        }
        let distance = (stop - i128::from(start)) * i128::from(step.signum());
        let length = if distance < 0 { 0 } else { distance / i128::from(step).abs() + 1 };
        Ok(Self { start, step, length: usize::try_from(length).unwrap_or(usize::MAX) })
    }

    pub fn collect(rows: usize, series: impl Fn(usize) -> Option<Result<Self>>) -> Result<ArrayRef> {
        let all = (0..rows).map(|row| series(row).transpose()).collect::<Result<Vec<_>>>()?;
        let shape = Shape::new(all.iter().map(|series| series.map(|series| series.length)))?;
        let mut values = Vec::with_capacity(shape.total());
        for Self { start, step, length } in all.into_iter().flatten() {
            values.extend((0..length as i64).map(|n| start.wrapping_add(n.wrapping_mul(step))));
        }
        shape.list(Arc::new(Int64Array::from(values)))
    }
}

fn sequence(call: &Invocation) -> Result<ArrayRef> {
    let (starts, stops) = (call.column::<i64>(0)?, call.column::<i64>(1)?);
    let steps = (call.arg_count() > 2).then(|| call.column::<i64>(2)).transpose()?;
    Series::collect(call.rows(), |row| {
        let (start, stop) = (starts.get(row)?, stops.get(row)?);
        let step = steps.as_ref().map_or(Some(if start <= stop { 1 } else { -1 }), |steps| steps.get(row))?;
        Some(Series::new(start, stop.into(), step).and_then(|series| match series.length {
            0 => Err(invalid_value(format!("a sequence from {start} never reaches {stop} by steps of {step}"))),
            1..=MAX_SEQUENCE => Ok(series),
            _ => Err(invalid_value(format!("a sequence must not have more than {MAX_SEQUENCE} elements"))),
        }))
    })
}

pub(super) fn repeat(call: &Invocation) -> Result<ArrayRef> {
    let (values, counts) = (call.raw(0), call.column::<i64>(1)?);
    let picks = Picks::collect(
        call.rows(),
        |row| Some((row, counts.get(row)?)),
        |(row, count), indices| {
            if !(0..=MAX_REPEATS).contains(&count) {
                return Err(invalid_value(format!("the count of repeat must be from 0 to {MAX_REPEATS}, not {count}")));
            }
            indices.resize(indices.len() + count as usize, row.min(values.len() - 1) as u32);
            Ok(())
        },
    )?;
    picks.list(values)
}

fn ngrams(call: &Invocation) -> Result<ArrayRef> {
    groups(call, |range, size, indices| {
        if size <= 0 {
            return Err(invalid_value(format!("the size of an n-gram must be positive, not {size}")));
        }
        let size = range.len().min(size as usize);
        let count = range.len() - size + 1;
        check_size((indices.len() + count * size) * size_of::<u64>())?;
        indices.extend((range.start..).take(count).flat_map(|start| start..start + size as u32));
        Ok((count, size))
    })
}

fn combinations(call: &Invocation) -> Result<ArrayRef> {
    groups(call, |range, size, indices| {
        if !(0..=MAX_COMBINATION_SIZE).contains(&size) {
            return Err(invalid_value(format!("the size of a combination must be from 0 to {MAX_COMBINATION_SIZE}")));
        }
        let factor = |chosen: u128| (range.len() as u128).saturating_sub(chosen);
        let count = (0..size as u128).fold(1u128, |count, chosen| count.saturating_mul(factor(chosen)) / (chosen + 1));
        if count.saturating_mul(size as u128) > MAX_COMBINED_ELEMENTS {
            return Err(invalid_value(format!("the combinations have more than {MAX_COMBINED_ELEMENTS} elements")));
        }
        check_size(indices.len() * size_of::<u64>())?;
        choose(range, &mut [0; MAX_COMBINATION_SIZE as usize][..size as usize], size as usize, indices);
        Ok((count as usize, size as usize))
    })
}

/// Fills the first `open` places of `chosen` in every way, from the last one down, which gives Trino's order.
fn choose(range: Range<u32>, chosen: &mut [u32], open: usize, indices: &mut Vec<u32>) {
    if open == 0 {
        return indices.extend_from_slice(chosen);
    }
    for last in range.clone() {
        chosen[open - 1] = last;
        choose(range.start..last, chosen, open - 1, indices);
    }
}

/// Arrays of arrays. `pick` appends a row's elements, and says how many groups of what size they make.
fn groups(
    call: &Invocation,
    pick: impl Fn(Range<u32>, i64, &mut Vec<u32>) -> Result<(usize, usize)>,
) -> Result<ArrayRef> {
    let (lists, sizes, mut indices) = (Lists::arg(call, 0)?, call.column::<i32>(1)?, Vec::new());
    let row = |row| lists.get(row).zip(sizes.get(row)).map(|(range, size)| pick(range, size.into(), &mut indices));
    let groups = (0..call.rows()).map(row).map(Option::transpose).collect::<Result<Vec<_>>>()?;
    let outer = Shape::new(groups.iter().map(|groups| groups.map(|(count, _)| count)))?;
    let shape = Shape::new(groups.iter().flatten().flat_map(|&(count, size)| std::iter::repeat_n(Some(size), count)))?;
    outer.list(Picks { shape, indices }.list(&lists.values)?)
}
