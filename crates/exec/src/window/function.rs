//! Recognizes the calls that we can compute.

use std::cmp::Ordering;
use std::sync::Arc;

use super::framed::AnyFrame;
use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{CaseExpr, Literal};
use datafusion::physical_expr::window::{AggregateWindowExpr, PlainAggregateWindowExpr, SlidingAggregateWindowExpr};
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::windows::WindowUDFExpr;
use holdfast_functions::aggregate::moving_frames;
use holdfast_functions::window::Framed;
use holdfast_plan::inspect::window_function;
use holdfast_plan::template::Expr;

use super::chunk::Chunk;
use super::cutter::{Needs, Together};
use super::distinct::FirstRows;
use super::frame::Frame;
use super::picks::{Choice, Pick, Shift};
use super::ranks::{Rank, Ranking, Tiles};
use super::totals::{Arguments, Count, Moving, OfPartition, Total};

pub trait Function: Send {
    fn needs(&self) -> Needs;

    /// A value for each of the chunk's own rows. It is given every chunk, in order.
    fn evaluate(&mut self, chunk: &Chunk) -> Result<ArrayRef>;

    /// What it can make do with, if the rows that it needs together are too many to hold.
    fn summary(&self) -> Option<Summary> {
        None
    }

    /// It is given those rows part by part, unless their count will do. For [`Summary::OneValue`] it gives that after
    /// the last.
    fn sum_up(&mut self, part: &Chunk, is_last: bool) -> Result<Option<ArrayRef>> {
        let values = self.evaluate(part)?;
        Ok(is_last.then(|| values.slice(values.len() - 1, 1)))
    }

    /// Unless they all get one value: the rows of the partition that comes next, or `None` once that is over. In
    /// between it needs less.
    fn expect_rows(&mut self, _: Option<usize>, _: &TaskContext) -> Result<()> {
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Summary {
    /// They all get the same value.
    OneValue,
    /// How many they are.
    Count,
    /// A copy of its own, on the disk.
    Pages,
}

pub fn of(call: &dyn WindowExpr, input: &Schema, firsts: &mut FirstRows) -> Option<Box<dyn Function>> {
    let frame = Frame::of(call, input);
    if let Some(function) = window_function(call) {
        if let Some(framed) = Framed::of(function.fun()) {
            return Some(Box::new(AnyFrame::new(framed.clone(), function.args().to_vec())));
        }
        let general = |frame, order: &_| {
            Framed::of_window_function(function.fun().name(), function.ignore_nulls(), frame, order)
                .filter(|_| !function.is_reversed())
        };
        let arguments = Arguments { values: function.args().to_vec(), filter: None };
        return either(
            of_window_function(function, frame, input),
            AnyFrame::of_constant_frame(call, general, arguments, input),
        );
    }
    let (function, filter) = match call.as_any().downcast_ref::<PlainAggregateWindowExpr>() {
        Some(plain) => (plain.get_aggregate_expr(), plain.filter_expr()),
        None => {
            let sliding = call.as_any().downcast_ref::<SlidingAggregateWindowExpr>()?;
            (sliding.get_aggregate_expr(), sliding.filter_expr())
        }
    };
    let plain = firsts.without_distinct(function, filter, call.get_window_frame(), input);
    let (function, filter) = plain.as_ref().map_or((function, filter), |(function, filter)| (function, Some(filter)));
    let general =
        |frame, order: &_| Some(Framed::of_aggregate(function.fun().name(), function.is_distinct(), frame, order));
    let arguments = || Arguments { values: function.expressions(), filter: filter.cloned() };
    let special =
        frame.filter(|_| !function.is_distinct()).and_then(|it| of_aggregate(function, arguments(), it, input));
    either(special, AnyFrame::of_constant_frame(call, general, arguments(), input))
}

/// The general way is slower, and takes only what the special one has no memory for.
fn either(special: Option<Box<dyn Function>>, general: Option<AnyFrame>) -> Option<Box<dyn Function>> {
    match (special, general) {
        (Some(special), _) if special.needs().together != Together::Partitions || special.summary().is_some() => {
            Some(special)
        }
        (special, Some(general)) => Some(Box::new(general.unless_it_fits(special))),
        (special, None) => special,
    }
}

fn of_window_function(call: &WindowUDFExpr, frame: Option<Frame>, input: &Schema) -> Option<Box<dyn Function>> {
    let pick = |value: &Expr, choice| {
        is_flat(&value.data_type(input).ok()?).then_some(Box::new(Pick::new(value.clone(), frame?, choice)))
    };
    Some(match (call.fun().name(), call.args()) {
        _ if call.is_reversed() => return None,
        ("first_value", [value]) if call.ignore_nulls() => pick(value, Choice::FirstNotNull)?,
        ("last_value", [value]) if call.ignore_nulls() => pick(value, Choice::LastNotNull)?,
        _ if call.ignore_nulls() => return None,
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

fn of_aggregate(
    function: &AggregateFunctionExpr,
    arguments: Arguments,
    frame: Frame,
    input: &Schema,
) -> Option<Box<dyn Function>> {
    if frame.is_whole_partition() && function.groups_accumulator_supported() {
        return Some(Box::new(OfPartition::new(function.clone(), arguments)));
    }
    let types = arguments.values.iter().map(|value| value.data_type(input).ok()).collect::<Option<_>>()?;
    if let Some(moving) = moving_frames(function, types) {
        return Some(Box::new(Moving::new(moving, arguments, frame)));
    }
    let [mut value] = <[Expr; 1]>::try_from(arguments.values).ok()?;
    if let Some(filter) = arguments.filter {
        // The others pass over NULLs.
        value = Arc::new(CaseExpr::try_new(None, vec![(filter, value)], None).ok()?);
    }
    Some(match (function.fun().name(), value.data_type(input).ok()?) {
        ("count", _) => Box::new(Count::new(value, frame)),
        ("sum" | "avg", DataType::Int64 | DataType::Decimal128(..)) => {
            Box::new(Total::new(function.clone(), value, frame))
        }
        ("min" | "max", values) if !is_flat(&values) => return None,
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
