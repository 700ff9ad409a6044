//! Functions of numbers.

mod bitwise;
mod distributions;
mod elementary;
mod great_circle;
mod integers;
mod notation;
mod rounding;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{CastOptions, cast, cast_with_options};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::Result;

use crate::error::{invalid_value, overflow};
use crate::{Invocation, Registry};

const INTEGERS: [&str; 4] = ["bigint", "integer", "smallint", "tinyint"];

pub(crate) fn register(registry: &mut Registry) {
    bitwise::register(registry);
    distributions::register(registry);
    elementary::register(registry);
    great_circle::register(registry);
    integers::register(registry);
    notation::register(registry);
    rounding::register(registry);
}

fn require(holds: bool, otherwise: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(invalid_value(otherwise)) }
}

/// Computes on the first and the last argument as `bigint`s, whatever their widths. The function gives `None` if the
/// result does not fit one. `name` is for the error, then or if it does not fit the call's type.
fn as_bigints(call: &Invocation, name: &str, f: impl Fn(i64, i64) -> Result<Option<i64>>) -> Result<ArrayRef> {
    let widened = |position| -> Result<_> {
        Ok(cast(&call.array(position)?, &DataType::Int64)?.as_primitive::<Int64Type>().clone())
    };
    let (first, last, out_of_range) = (widened(0)?, widened(call.arg_count() - 1)?, || overflow(name, call.returns()));
    let results = first.iter().zip(&last).map(|(a, b)| a.zip(b).map(|(a, b)| f(a, b)?.ok_or_else(out_of_range)));
    let results = results.map(Option::transpose).collect::<Result<arrow::array::Int64Array>>()?;
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    cast_with_options(&results, &call.returns().to_arrow(), &strictly).map_err(|_| out_of_range())
}
