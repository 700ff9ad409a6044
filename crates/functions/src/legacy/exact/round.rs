//! `round` of a double to so many places.
//!
//! DataFusion scales the double and rounds the product, which has been rounded once already. So it takes 0.975 up and
//! 0.285 down, although both doubles lie just below their halves.

use std::sync::{Arc, LazyLock};

use arrow::array::{AsArray, Float64Array};
use arrow::compute::binary;
use arrow::datatypes::{DataType, Float64Type, Int32Type};
use datafusion::common::Result;
use datafusion::logical_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};

pub const ARGUMENT_TYPES: [DataType; 2] = [DataType::Float64, DataType::Int32];

pub fn function() -> Arc<ScalarUDF> {
    static ROUND: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| {
        let types = ARGUMENT_TYPES.to_vec();
        Arc::new(create_udf("round_double", types, DataType::Float64, Volatility::Immutable, Arc::new(invoke)))
    });
    Arc::clone(&ROUND)
}

fn invoke(args: &[ColumnarValue]) -> Result<ColumnarValue> {
    let arrays = ColumnarValue::values_to_arrays(args)?;
    let (values, places) = (arrays[0].as_primitive::<Float64Type>(), arrays[1].as_primitive::<Int32Type>());
    let rounded: Float64Array = binary(values, places, round)?;
    Ok(ColumnarValue::Array(Arc::new(rounded)))
}

/// The nearest multiple, and of two the one further from zero.
fn round(value: f64, places: i32) -> f64 {
    /// From here on, a double has no fraction.
    const WHOLE: f64 = (1_u64 << 52) as f64;
    let factor = 10_f64.powi(places.saturating_abs().min(f64::MAX_10_EXP));
    if places < 0 {
        return (value / factor).round() * factor;
    }
    let scaled = value.abs() * factor;
    if scaled >= WHOLE {
        return value;
    }
    let only_seems_half = scaled.fract() == 0.5 && value.abs().mul_add(factor, -scaled) < 0.;
    (if only_seems_half { scaled.floor() } else { scaled.round() } / factor).copysign(value)
}
