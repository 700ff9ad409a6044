//! Recognizes the calls that we can compute.

use std::cmp::Ordering;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::{Result, ScalarValue};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::window::{AggregateWindowExpr, PlainAggregateWindowExpr, SlidingAggregateWindowExpr};
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::windows::WindowUDFExpr;
use holdfast_plan::inspect::{is_plain, window_function};
use holdfast_plan::template::Expr;

use super::chunk::Chunk;
use super::cutter::Needs;
use super::frame::Frame;
use super::picks::{Choice, Pick, Shift};
use super::ranks::{Rank, Ranking, Tiles};
use super::totals::{Count, OfPartition, Total};

pub trait Function: Send {
    fn needs(&self) -> Needs;

    /// A value for each of the chunk's own rows. It is given every chunk, in order.
    fn evaluate(&mut self, chunk: &Chunk) -> Result<ArrayRef>;

    /// What it can make do with, if the rows that it needs together are too many to hold.
    fn summary(&self) -> Option<Summary> {
        None
    }

    /// For [`Summary::OneValue`]. It is given those rows part by part, and gives their value after the last.
    fn sum_up(&mut self, part: &Chunk, is_last: bool) -> Result<Option<ArrayRef>> {
        let values = self.evaluate(part)?;
        Ok(is_last.then(|| values.slice(values.len() - 1, 1)))
    }

    /// For [`Summary::Count`]: the rows of the partition that comes next, or `None` once that is over. In between it
    /// needs less.
    fn expect_rows(&mut self, _: Option<usize>) {}
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Summary {
    /// They all get the same value.
    OneValue,
    /// How many they are.
    Count,
}

pub fn of(call: &dyn WindowExpr, input: &Schema) -> Option<Box<dyn Function>> {
    let frame = Frame::of(call, input);
    if let Some(call) = window_function(call) {
        return of_window_function(call, frame, input);
    }
    let (function, filter) = match call.as_any().downcast_ref::<PlainAggregateWindowExpr>() {
        Some(plain) => (plain.get_aggregate_expr(), plain.filter_expr()),
        None => {
            let sliding = call.as_any().downcast_ref::<SlidingAggregateWindowExpr>()?;
            (sliding.get_aggregate_expr(), sliding.filter_expr())
        }
    };
    if function.is_distinct() || filter.is_some() {
        return None;
    }
    of_aggregate(function, frame?, input)
}

fn of_window_function(call: &WindowUDFExpr, frame: Option<Frame>, input: &Schema) -> Option<Box<dyn Function>> {
    let pick = |value: &Expr, choice| {
        is_flat(&value.data_type(input).ok()?).then_some(Box::new(Pick::new(value.clone(), frame?, choice)))
    };
    Some(match (call.fun().name(), call.args()) {
        _ if call.is_reversed() || call.ignore_nulls() => return None,
        ("row_number", _) => Box::new(Ranking::new(Rank::RowNumber)),
        ("rank", _) => Box::new(Ranking::new(Rank::WithGaps)),
        ("dense_rank", _) => Box::new(Ranking::new(Rank::Dense)),
        ("percent_rank", _) => Box::new(Ranking::new(Rank::ShareBefore)),
        ("cume_dist", _) => Box::new(Ranking::new(Rank::ShareSoFar)),
        ("ntile", [tiles]) => Box::new(Tiles::new(count(tiles).filter(|tiles| *tiles > 0)? as usize)),
        ("lag", arguments) => Box::new(shift(arguments, -1, input)?),
        ("lead", arguments) => Box::new(shift(arguments, 1, input)?),
        ("first_value", [value]) => pick(value, Choice::First)?,
        ("last_value", [value]) => pick(value, Choice::Last)?,
        _ => return None,
    })
}

fn of_aggregate(function: &AggregateFunctionExpr, frame: Frame, input: &Schema) -> Option<Box<dyn Function>> {
    let [value] = <[Expr; 1]>::try_from(function.expressions()).ok()?;
    Some(match (function.fun().name(), value.data_type(input).ok()?) {
        _ if frame.is_whole_partition() && function.groups_accumulator_supported() => {
            Box::new(OfPartition::new(function.clone(), value))
        }
        ("count", _) => Box::new(Count::new(value, frame)),
        ("sum" | "avg", DataType::Int64 | DataType::Decimal128(..) | DataType::Float64) => {
            Box::new(Total::new(function.clone(), value, frame))
        }
        ("min" | "max", values) if !is_plain(&values) || !is_flat(&values) => return None,
        ("min", _) => Box::new(Pick::new(value, frame, Choice::Extreme(Ordering::Less))),
        ("max", _) => Box::new(Pick::new(value, frame, Choice::Extreme(Ordering::Greater))),
        _ => return None,
    })
}

fn shift(arguments: &[Expr], direction: isize, input: &Schema) -> Option<Shift> {
    let value = arguments.first()?.clone();
    let rows = arguments.get(1).map_or(Some(1), count)?;
    let default = match arguments.get(2) {
        Some(default) => Some(literal(default)?.cast_to(&value.data_type(input).ok().filter(is_flat)?).ok()?),
        None => None,
    };
    Some(Shift { value, offset: direction * rows as isize, default })
}

/// Whether a lone value of this type can be put beside others, and leave their type as it is.
fn is_flat(values: &DataType) -> bool {
    !values.is_nested() && !matches!(values, DataType::Null | DataType::Dictionary(..) | DataType::RunEndEncoded(..))
}

fn literal(argument: &Expr) -> Option<&ScalarValue> {
    Some(argument.downcast_ref::<Literal>()?.value())
}

fn count(argument: &Expr) -> Option<i64> {
    match literal(argument)? {
        ScalarValue::Int64(Some(count @ 0..)) => Some(*count),
        _ => None,
    }
}
