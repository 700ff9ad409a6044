//! Functions that can make gigabytes from a few bytes of arguments, such as `repeat` and `range`.
//!
//! No memory pool sees what a function allocates, so each of these is asked beforehand how much it will make.

use std::sync::Arc;

use arrow::array::{Array, AsArray};
use arrow::compute::kernels::length::length;
use arrow::compute::{cast, max, sum};
use arrow::datatypes::{DataType, FieldRef, Float64Type, TimeUnit};
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

/// For one batch of rows, on a worker.
const MAX_BYTES: f64 = (256 << 20) as f64;
/// A larger constant is not computed while planning, to be copied into the plan and the ledger.
const MAX_FOLDED_BYTES: f64 = 1024.;
const LARGE_VALUE_BYTES: f64 = (256 << 10) as f64;
const ELEMENT_BYTES: f64 = 8.;

/// Gives a function a bound if it needs one.
pub fn bound(function: Arc<ScalarUDF>) -> Arc<ScalarUDF> {
    let growth = match function.name() {
        "repeat" | "array_repeat" => Growth::Repeat,
        "lpad" | "rpad" => Growth::Pad,
        "array_resize" => Growth::Resize,
        "replace" | "regexp_replace" => Growth::Replace,
        "encode" | "to_char" => Growth::Spell,
        "array_to_string" => Growth::JoinArray,
        "concat_ws" => Growth::JoinArguments,
        "range" | "generate_series" => Growth::Series,
        _ => return function,
    };
    Arc::new(ScalarUDF::from(Bounded { function, growth }))
}

#[derive(Debug, PartialEq, Eq, Hash)]
enum Growth {
    Repeat,
    Pad,
    Resize,
    Replace,
    Spell,
    JoinArray,
    JoinArguments,
    Series,
}

impl Growth {
    /// About the most that `rows` rows can grow by.
    fn bytes(&self, args: &[ColumnarValue], rows: usize) -> Result<f64> {
        let per_row = match (self, args) {
            (Self::Repeat, [value, count]) => mean_bytes(value)? * largest(count)?,
            (Self::Pad, [_, width, ..]) => largest(width)?,
            (Self::Resize, [_, count, ..]) => ELEMENT_BYTES * largest(count)?,
            (Self::Replace, [text, pattern, replacement, ..]) => {
                scaled(mean_bytes(text)?, mean_bytes(replacement)? / mean_bytes(pattern)?.clamp(1., 8.))
            }
            (Self::Spell, [value, format]) => scaled(mean_bytes(value)?.max(mean_bytes(format)?), 4.),
            (Self::JoinArray, [array, separators @ ..]) => {
                mean_bytes(array)? / ELEMENT_BYTES * separators.iter().map(mean_bytes).sum::<Result<f64>>()?
            }
            (Self::JoinArguments, [separator, parts @ ..]) => mean_bytes(separator)? * parts.len() as f64,
            (Self::Series, _) => return Ok(ELEMENT_BYTES * series_length(args, rows)?),
            _ => 0.,
        };
        Ok(per_row * rows as f64)
    }
}

/// A small factor counts only on a large value. That is where calls nested in each other lead, and ordinary ones do not.
fn scaled(bytes: f64, factor: f64) -> f64 {
    if factor > 16. || (factor > 1. && bytes > LARGE_VALUE_BYTES) { bytes * factor } else { 0. }
}

fn largest(numbers: &ColumnarValue) -> Result<f64> {
    let numbers = cast(&numbers.to_array(stored_rows(numbers))?, &DataType::Float64)?;
    Ok(max(numbers.as_primitive::<Float64Type>()).unwrap_or(0.))
}

fn mean_bytes(values: &ColumnarValue) -> Result<f64> {
    let values = values.to_array(stored_rows(values))?;
    let bytes = match values.data_type() {
        text if text.is_string() => sum(cast(&length(&values)?, &DataType::Float64)?.as_primitive::<Float64Type>()),
        _ => Some(values.to_data().get_slice_memory_size()? as f64),
    };
    Ok(bytes.unwrap_or(0.) / values.len().max(1) as f64)
}

fn stored_rows(values: &ColumnarValue) -> usize {
    match values {
        ColumnarValue::Array(array) => array.len(),
        ColumnarValue::Scalar(_) => 1,
    }
}

/// The elements of all rows' series together.
fn series_length(args: &[ColumnarValue], rows: usize) -> Result<f64> {
    let arrays = ColumnarValue::values_to_arrays(args)?;
    let computed_rows = arrays.first().map_or(0, Array::len);
    let mut elements = 0.;
    for row in 0..computed_rows {
        let values = arrays.iter().map(|array| magnitude(&ScalarValue::try_from_array(array, row).ok()?));
        elements += match values.collect::<Option<Vec<f64>>>().as_deref() {
            Some([stop]) => stop.max(0.),
            Some([start, stop]) => (stop - start).max(0.),
            Some([start, stop, step]) if *step != 0. => ((stop - start) / step).max(0.),
            _ => 0.,
        };
    }
    Ok(elements * rows as f64 / computed_rows.max(1) as f64)
}

/// A number as it is; a date, timestamp or interval in microseconds.
fn magnitude(value: &ScalarValue) -> Option<f64> {
    const DAY_US: f64 = 86_400e6;
    let number = match value {
        ScalarValue::IntervalMonthDayNano(step) => {
            let days = f64::from((*step)?.months) * 28. + f64::from((*step)?.days);
            return Some(days * DAY_US + (*step)?.nanoseconds as f64 / 1e3);
        }
        _ if value.data_type().is_temporal() => {
            value.cast_to(&DataType::Timestamp(TimeUnit::Microsecond, None)).ok()?.cast_to(&DataType::Int64).ok()?
        }
        _ => value.clone(),
    };
    f64::try_from(number.cast_to(&DataType::Float64).ok()?).ok()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Bounded {
    function: Arc<ScalarUDF>,
    growth: Growth,
}

impl ScalarUDFImpl for Bounded {
    fn name(&self) -> &str {
        self.function.name()
    }

    fn aliases(&self) -> &[String] {
        self.function.aliases()
    }

    fn signature(&self) -> &Signature {
        self.function.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.function.coerce_types(types)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.function.return_type(types)
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        self.function.return_field_from_args(args)
    }

    fn should_evaluate_const(&self, args: &[&ScalarValue]) -> bool {
        let is_small = args.iter().all(|arg| arg.size() as f64 <= MAX_FOLDED_BYTES);
        let args: Vec<_> = args.iter().map(|&arg| ColumnarValue::Scalar(arg.clone())).collect();
        is_small && self.growth.bytes(&args, 1).is_ok_and(|bytes| bytes <= MAX_FOLDED_BYTES)
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if self.growth.bytes(&args.args, args.number_rows)? > MAX_BYTES {
            return exec_err!("{} would make more than {} MiB at once", self.name(), MAX_BYTES as u64 >> 20);
        }
        self.function.invoke_with_args(args)
    }
}
