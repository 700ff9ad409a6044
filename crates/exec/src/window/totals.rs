//! Aggregates of frames that move along with their rows, and of a whole partition.

use std::iter::{once, repeat_n};
use std::ops::{AddAssign, Range, Sub};
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Int64Array, UInt64Array};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::cast;
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use holdfast_functions::aggregate::MovingFrames;
use holdfast_plan::template::Expr;

use super::chunk::{Chunk, Piece};
use super::cutter::{Needs, Together};
use super::frame::Frame;
use super::function::{Function, Summary};

/// Terms whose magnitudes add up to less cannot overflow 128 bits, in whatever order they come and go.
const SAFE_MAGNITUDE: u128 = 10_u128.pow(37);

pub struct Arguments {
    pub values: Vec<Expr>,
    pub filter: Option<Expr>,
}

impl Arguments {
    /// Their values in some of the chunk's rows, and which of those are wanted.
    fn of(&self, chunk: &Chunk, rows: Range<usize>) -> Result<(Vec<ArrayRef>, Option<BooleanArray>)> {
        let values = |value: &Expr| Ok(chunk.values(value)?.slice(rows.start, rows.len()));
        let wanted = self.filter.as_ref().map(values).transpose()?.map(|wanted| wanted.as_boolean().clone());
        Ok((self.values.iter().map(values).collect::<Result<_>>()?, wanted))
    }
}

pub struct OfPartition {
    function: AggregateFunctionExpr,
    arguments: Arguments,
    /// Of a partition that is being summed up.
    so_far: Option<Box<dyn GroupsAccumulator>>,
}

impl OfPartition {
    pub fn new(function: AggregateFunctionExpr, arguments: Arguments) -> Self {
        Self { function, arguments, so_far: None }
    }
}

impl Function for OfPartition {
    fn needs(&self) -> Needs {
        Needs::whole(Together::Partitions)
    }

    fn summary(&self) -> Option<Summary> {
        Some(Summary::OneValue)
    }

    fn sum_up(&mut self, part: &Chunk, is_last: bool) -> Result<Option<ArrayRef>> {
        let mut accumulator = self.so_far.take().map_or_else(|| self.function.create_groups_accumulator(), Ok)?;
        let (values, wanted) = self.arguments.of(part, part.own.clone())?;
        accumulator.update_batch(&values, &vec![0; part.own.len()], wanted.as_ref(), 1)?;
        if is_last {
            return accumulator.evaluate(EmitTo::All).map(Some);
        }
        self.so_far = Some(accumulator);
        Ok(None)
    }

    fn evaluate(&mut self, chunk: &Chunk) -> Result<ArrayRef> {
        let (values, wanted) = self.arguments.of(chunk, chunk.own.clone())?;
        let mut groups = Vec::with_capacity(chunk.own.len());
        (0..).zip(&chunk.pieces).for_each(|(group, piece)| groups.extend(repeat_n(group, piece.own.len())));
        let mut accumulator = self.function.create_groups_accumulator()?;
        accumulator.update_batch(&values, &groups, wanted.as_ref(), chunk.pieces.len())?;
        let groups = UInt64Array::from_iter_values(groups.into_iter().map(|group| group as u64));
        Ok(take(&accumulator.evaluate(EmitTo::All)?, &groups, None)?)
    }
}

/// Any aggregate of our own, and the totals of doubles.
pub struct Moving {
    function: Box<dyn MovingFrames>,
    arguments: Arguments,
    frame: Frame,
}

impl Moving {
    pub fn new(function: Box<dyn MovingFrames>, arguments: Arguments, frame: Frame) -> Self {
        Self { function, arguments, frame }
    }
}

impl Function for Moving {
    fn needs(&self) -> Needs {
        self.frame.needs()
    }

    fn summary(&self) -> Option<Summary> {
        self.frame.summary()
    }

    fn evaluate(&mut self, chunk: &Chunk) -> Result<ArrayRef> {
        let frames = self.frame.ranges(chunk)?;
        let (values, wanted) = self.arguments.of(chunk, 0..frames[frames.len() - 1].end)?;
        self.function.results(&values, wanted.as_ref(), &frames, carried_rows(&self.frame, chunk))
    }
}

pub struct Count {
    value: Expr,
    frame: Frame,
    /// What the last row of the chunk before was given.
    last: i64,
}

impl Count {
    pub fn new(value: Expr, frame: Frame) -> Self {
        Self { value, frame, last: 0 }
    }
}

impl Function for Count {
    fn needs(&self) -> Needs {
        self.frame.needs()
    }

    fn summary(&self) -> Option<Summary> {
        self.frame.summary()
    }

    fn evaluate(&mut self, chunk: &Chunk) -> Result<ArrayRef> {
        let mut counts = counts(&chunk.values(&self.value)?, &self.frame.ranges(chunk)?);
        counts[..carried_rows(&self.frame, chunk)].iter_mut().for_each(|count| *count += self.last);
        self.last = counts[counts.len() - 1];
        Ok(Arc::new(Int64Array::from(counts)))
    }
}

/// An exact `sum` or `avg`.
pub struct Total {
    function: AggregateFunctionExpr,
    value: Expr,
    frame: Frame,
    /// The frame of the last row of the chunk before.
    last: Option<LastFrame>,
}

struct LastFrame {
    accumulator: Box<dyn Accumulator>,
    /// How many of its rows lie before the cut and may yet leave it, and how many lie after.
    before: usize,
    after: usize,
}

impl Function for Total {
    fn needs(&self) -> Needs {
        self.frame.needs()
    }

    fn summary(&self) -> Option<Summary> {
        self.frame.summary()
    }

    fn evaluate(&mut self, chunk: &Chunk) -> Result<ArrayRef> {
        let (values, frames) = (chunk.values(&self.value)?, self.frame.ranges(chunk)?);
        match self.by_differences(&values, &frames, chunk)? {
            Some(results) => Ok(results),
            None => self.one_by_one(&values, &frames, chunk),
        }
    }
}

impl Total {
    pub fn new(function: AggregateFunctionExpr, value: Expr, frame: Frame) -> Self {
        Self { function, value, frame, last: None }
    }

    /// A frame's total is the difference of two running ones. `None` if one comes near overflowing.
    fn by_differences(
        &mut self,
        values: &ArrayRef,
        frames: &[Range<usize>],
        chunk: &Chunk,
    ) -> Result<Option<ArrayRef>> {
        let Some(terms) = exact_terms(values) else { return Ok(None) };
        let carried_rows = carried_rows(&self.frame, chunk);
        let (carried_total, carried_count) = match &mut self.last {
            Some(last) if carried_rows > 0 => total_and_count(last.accumulator.as_mut())?,
            _ => (0, 0),
        };
        let magnitude = terms.iter().fold(carried_total.unsigned_abs(), |all, x| all.saturating_add(x.unsigned_abs()));
        if magnitude >= SAFE_MAGNITUDE {
            return Ok(None);
        }
        let (mut totals, mut counts) = (within(terms.into_iter(), frames), counts(values, frames));
        totals[..carried_rows].iter_mut().for_each(|total| *total += carried_total);
        counts[..carried_rows].iter_mut().for_each(|count| *count += carried_count);
        self.skip_to_the_end(values, frames[frames.len() - 1].clone(), chunk)?;
        self.finish(totals, counts).map(Some)
    }

    /// The function takes them as its partial states, so it alone says what is out of range, and how a mean is rounded.
    fn finish(&self, totals: Vec<i128>, counts: Vec<i64>) -> Result<ArrayRef> {
        let rows = Vec::from_iter(0..totals.len());
        let nulls: NullBuffer = counts.iter().map(|count| *count > 0).collect();
        let fields = self.function.state_fields()?;
        let totals = Decimal128Array::new(totals.into(), Some(nulls)).with_data_type(DataType::Decimal128(38, 0));
        let states: [ArrayRef; 2] = [cast(&totals, fields[0].data_type())?, Arc::new(Int64Array::from(counts))];
        let mut accumulator = self.function.create_groups_accumulator()?;
        accumulator.merge_batch(&states[..fields.len()], &rows, rows.len())?;
        accumulator.evaluate(EmitTo::All)
    }

    /// The very steps that DataFusion's operator takes, so that it overflows alike.
    fn one_by_one(&mut self, values: &ArrayRef, frames: &[Range<usize>], chunk: &Chunk) -> Result<ArrayRef> {
        let mut results: Vec<ScalarValue> = Vec::with_capacity(frames.len());
        for (piece, frames) in chunk.pieces_with(frames) {
            let (mut accumulator, mut held) = self.resume(piece)?;
            for frame in frames {
                if frame.end > held.end {
                    accumulator.update_batch(&[values.slice(held.end, frame.end - held.end)])?;
                }
                if frame.start > held.start {
                    accumulator.retract_batch(&[values.slice(held.start, frame.start - held.start)])?;
                }
                held = frame.clone();
                results.push(accumulator.evaluate()?);
            }
            self.suspend(accumulator, held, piece);
        }
        ScalarValue::iter_to_array(results)
    }

    /// Leaves the state that `one_by_one` would have, as the next chunk may need that.
    fn skip_to_the_end(&mut self, values: &ArrayRef, frame: Range<usize>, chunk: &Chunk) -> Result<()> {
        let piece = &chunk.pieces[chunk.pieces.len() - 1];
        let mut accumulator = if self.frame.grows() { self.resume(piece)?.0 } else { self.accumulator()? };
        accumulator.update_batch(&[values.slice(frame.start, frame.len())])?;
        self.suspend(accumulator, frame, piece);
        Ok(())
    }

    /// The state before the piece's first row, and the rows of this chunk that are in it.
    fn resume(&mut self, piece: &Piece) -> Result<(Box<dyn Accumulator>, Range<usize>)> {
        let cut = piece.own.start;
        Ok(match self.last.take().filter(|_| piece.continues()) {
            Some(last) => (last.accumulator, cut - last.before..cut + last.after),
            None => (self.accumulator()?, cut..cut),
        })
    }

    fn suspend(&mut self, accumulator: Box<dyn Accumulator>, frame: Range<usize>, piece: &Piece) {
        let cut = piece.own.end;
        let before = if self.frame.grows() { 0 } else { cut - frame.start };
        self.last = Some(LastFrame { accumulator, before, after: frame.end - cut });
    }

    fn accumulator(&self) -> Result<Box<dyn Accumulator>> {
        if self.frame.grows() { self.function.create_accumulator() } else { self.function.create_sliding_accumulator() }
    }
}

/// How many of the first own rows have frames that also hold rows of earlier chunks.
fn carried_rows(frame: &Frame, chunk: &Chunk) -> usize {
    let first = &chunk.pieces[0];
    if frame.grows() && first.continues() { first.own.len() } else { 0 }
}

/// A sum's state has no count, as all that matters to it is whether there was any value.
fn total_and_count(accumulator: &mut dyn Accumulator) -> Result<(i128, i64)> {
    let state = accumulator.state()?;
    let total = match state[0] {
        ScalarValue::Decimal128(total, ..) => total,
        // One beyond 128 bits is only found to be too large for prefix sums.
        ScalarValue::Decimal256(total, ..) => total.map(|total| total.to_i128().unwrap_or(i128::MAX)),
        _ => return internal_err!("an exact sum has an unknown state"),
    };
    let count = if let Some(ScalarValue::Int64(Some(count))) = state.get(1) { *count } else { total.is_some().into() };
    Ok((total.unwrap_or(0), count))
}

/// Zero for NULL.
fn exact_terms(values: &ArrayRef) -> Option<Vec<i128>> {
    Some(match values.data_type() {
        DataType::Int64 => values.as_primitive::<Int64Type>().iter().map(|term| term.unwrap_or(0).into()).collect(),
        _ => values.as_primitive_opt::<Decimal128Type>()?.iter().map(|term| term.unwrap_or(0)).collect(),
    })
}

/// Of the values that are not NULL.
fn counts(values: &ArrayRef, frames: &[Range<usize>]) -> Vec<i64> {
    match values.logical_nulls() {
        Some(nulls) => within(nulls.iter().map(i64::from), frames),
        None => frames.iter().map(|frame| frame.len() as i64).collect(),
    }
}

/// The total of each frame's terms.
fn within<T>(terms: impl Iterator<Item = T>, frames: &[Range<usize>]) -> Vec<T>
where
    T: Copy + Default + AddAssign + Sub<Output = T>,
{
    let mut total = T::default();
    let add = |term| {
        total += term;
        total
    };
    let before: Vec<T> = once(T::default()).chain(terms).map(add).collect();
    frames.iter().map(|frame| before[frame.end] - before[frame.start]).collect()
}
