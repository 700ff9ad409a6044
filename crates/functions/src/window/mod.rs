//! Window functions.
//!
//! With constant counts they are DataFusion's, which tasks recognize and compute in a stream. Ours take a count from
//! each row. Tasks compute those as [`Framed`] calls, so the evaluator here, which sees a whole partition at once, is what
//! that is tested against.

mod forest;
mod frame;
mod framed;
mod pages;
mod partitions;
mod segment_tree;
mod sliding;

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, UInt64Array, new_null_array};
use arrow::compute::{interleave, take};
use arrow::datatypes::{DataType, Field, FieldRef, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_window::{cume_dist, lead_lag, nth_value, ntile, rank, row_number};
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{Expr, PartitionEvaluator, Signature, Volatility, WindowUDF, WindowUDFImpl, cast};
pub use frame::{Bound, Exclusion, Frame, Units};
pub use framed::{ComputedFrame, Framed};
pub use pages::PageStore;
pub use partitions::Partitions;

use crate::error::invalid_value;
use crate::{Call, Registry, Typed};

pub(crate) fn register(registry: &mut Registry) {
    registry.window_udfs.extend([ByRow::Lag, ByRow::Lead, ByRow::NthValue, ByRow::Ntile].map(ByRow::function));
    for (name, function, description) in [
        ("row_number", row_number::row_number_udwf(), "The row's number in its partition."),
        ("rank", rank::rank_udwf(), "One more than the number of rows before the row's peers."),
        ("dense_rank", rank::dense_rank_udwf(), "The number of the row's group of peers."),
    ] {
        registry
            .window(name, description)
            .lower("-> bigint", move |_| Ok(cast(function.call(vec![]), DataType::Int64)));
    }
    for (name, signature, function, description) in [
        (
            "percent_rank",
            "-> double",
            rank::percent_rank_udwf(),
            "The share of the other rows that come before the row.",
        ),
        ("cume_dist", "-> double", cume_dist::cume_dist_udwf(), "The share of the rows up to the row's last peer."),
        ("first_value", "T -> T", nth_value::first_value_udwf(), "The first value in the frame."),
        ("last_value", "T -> T", nth_value::last_value_udwf(), "The last value in the frame."),
    ] {
        registry.window(name, description).lower(signature, move |call| Ok(function.call(call.exprs())));
    }
    registry.window("nth_value", "The nth value in the frame.").lower("T, bigint -> T", |call| {
        let function = if is_count(&call.args[1]) { nth_value::nth_value_udwf() } else { ByRow::NthValue.function() };
        Ok(function.call(call.exprs()))
    });
    registry.window("ntile", "Which of n equal parts of its partition the row is in.").lower(
        "bigint -> bigint",
        |call| {
            Ok(match is_count(&call.args[0]) {
                true => cast(ntile::ntile_udwf().call(call.exprs()), DataType::Int64),
                false => ByRow::Ntile.function().call(call.exprs()),
            })
        },
    );
    for (name, by_row, description) in [
        ("lag", ByRow::Lag, "The value so many rows before, or the default if there is no such row."),
        ("lead", ByRow::Lead, "The value so many rows after, or the default if there is no such row."),
    ] {
        let shift = move |call: Call| Ok(shift(call, by_row));
        registry
            .window(name, description)
            .lower("T -> T", shift)
            .lower("T, bigint -> T", shift)
            .lower("T, bigint, T -> T", shift);
    }
}

/// Whether its result does not depend on the order in which peers arrive, by the name that it has in a plan.
pub fn is_repeatable_window(name: &str) -> bool {
    matches!(name, "rank" | "dense_rank" | "percent_rank" | "cume_dist")
}

/// A constant that DataFusion's functions read as Trino's do.
fn is_count(value: &Typed) -> bool {
    matches!(value.as_literal(), Some(ScalarValue::Int64(Some(count))) if (1..=i32::MAX.into()).contains(count))
}

fn shift(call: Call, by_row: ByRow) -> Expr {
    let has_plain_default = call.args.get(2).is_none_or(|default| default.as_literal().is_some());
    let is_flat = !call.returns.to_arrow().is_nested() && call.returns != crate::Type::Unknown;
    let function = match by_row {
        _ if !(call.args.get(1).is_none_or(is_count) && has_plain_default && is_flat) => by_row.function(),
        ByRow::Lag => lead_lag::lag_udwf(),
        _ => lead_lag::lead_udwf(),
    };
    function.call(call.exprs())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum ByRow {
    Lag,
    Lead,
    NthValue,
    Ntile,
}

impl ByRow {
    fn function(self) -> Arc<WindowUDF> {
        Arc::new(self.into())
    }
}

impl WindowUDFImpl for ByRow {
    fn name(&self) -> &str {
        ["lag_by_row", "lead_by_row", "nth_value_by_row", "ntile_by_row"][*self as usize]
    }

    fn signature(&self) -> &Signature {
        static ANY: LazyLock<Signature> = LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));
        &ANY
    }

    fn field(&self, args: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Arc::new(Field::new(args.name(), args.input_fields()[0].data_type().clone(), true)))
    }

    fn partition_evaluator(&self, args: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(Evaluator { function: *self, ignores_nulls: args.ignore_nulls() }))
    }
}

#[derive(Debug)]
struct Evaluator {
    function: ByRow,
    ignores_nulls: bool,
}

/// The rows that count.
fn candidates(values: &ArrayRef, ignores_nulls: bool) -> Vec<usize> {
    match values.logical_nulls().filter(|_| ignores_nulls) {
        Some(nulls) => nulls.valid_indices().collect(),
        None => (0..values.len()).collect(),
    }
}

impl Evaluator {
    fn shifted(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let (values, offsets) = (&arguments[0], arguments.get(1).map(AsArray::as_primitive::<Int64Type>));
        let defaults = arguments.get(2).cloned().unwrap_or_else(|| new_null_array(values.data_type(), values.len()));
        let candidates = candidates(values, self.ignores_nulls);
        let source = |row: usize| {
            let offset = offsets.map_or(Some(1), |offsets| offsets.is_valid(row).then(|| offsets.value(row)));
            let place = match distance(offset)? {
                0 => return Ok((0, row)),
                rows if self.function == ByRow::Lag => candidates.partition_point(|at| *at < row).checked_sub(rows),
                rows => Some(candidates.partition_point(|at| *at <= row) + rows - 1),
            };
            Ok(place.and_then(|place| candidates.get(place)).map_or((1, row), |at| (0, *at)))
        };
        Ok(interleave(&[values, &defaults], &(0..values.len()).map(source).collect::<Result<Vec<_>>>()?)?)
    }
}

fn distance(offset: Option<i64>) -> Result<usize> {
    let rows = offset.and_then(|offset| usize::try_from(offset).ok());
    rows.ok_or_else(|| invalid_value("the offset of lag or lead must be neither NULL nor negative"))
}

fn positive(count: i64, what: &str) -> Result<usize> {
    if count > 0 { Ok(count as usize) } else { Err(invalid_value(format!("{what} must be at least 1, not {count}"))) }
}

/// The first tiles have one row more, if the rows do not divide evenly.
fn tile(row: usize, rows: usize, tiles: usize) -> i64 {
    let (size, larger) = (rows / tiles, rows % tiles);
    1 + if row < (size + 1) * larger { row / (size + 1) } else { (row - larger) / size } as i64
}

/// `places` has each row's number in its partition, and the rows of that partition.
fn tiles(counts: &ArrayRef, places: impl Iterator<Item = (usize, usize)>) -> Result<ArrayRef> {
    let of_row = |(count, (row, rows)): (Option<i64>, _)| {
        count.map(|count| Ok(tile(row, rows, positive(count, "the number of tiles")?))).transpose()
    };
    Ok(Arc::new(counts.as_primitive::<Int64Type>().iter().zip(places).map(of_row).collect::<Result<Int64Array>>()?))
}

impl PartitionEvaluator for Evaluator {
    fn uses_window_frame(&self) -> bool {
        self.function == ByRow::NthValue
    }

    fn evaluate_all(&mut self, arguments: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        if self.function != ByRow::Ntile {
            return self.shifted(arguments);
        }
        tiles(&arguments[0], (0..rows).map(|row| (row, rows)))
    }

    fn evaluate_ranges(&mut self, arguments: &[ArrayRef], frames: &[Range<usize>]) -> Result<ArrayRef> {
        let candidates = candidates(&arguments[0], self.ignores_nulls);
        let source = |(frame, position): (&Range<usize>, Option<i64>)| {
            let Some(position) = position.filter(|_| !frame.is_empty()) else { return Ok(None) };
            let place = candidates.partition_point(|at| *at < frame.start) + positive(position, "a position")? - 1;
            Ok(candidates.get(place).filter(|at| **at < frame.end).map(|at| *at as u64))
        };
        let sources = frames.iter().zip(arguments[1].as_primitive::<Int64Type>()).map(source);
        Ok(take(&arguments[0], &sources.collect::<Result<UInt64Array>>()?, None)?)
    }
}
