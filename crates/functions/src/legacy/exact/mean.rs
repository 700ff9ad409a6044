//! The last step of an `avg` that the optimizer has split into a `sum` and a `count`.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, AsArray, Float64Array};
use arrow::compute::binary;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility};

/// One division, of numbers that are exact as long as they can be: the mean of 0.1, 0.1 and 0.1 is the double 0.1.
pub fn mean_of(unscaled_total: i128, scale: i8, count: i64) -> f64 {
    unscaled_total as f64 / (count as f64 * 10_f64.powi(scale.into()))
}

pub fn mean() -> Arc<ScalarUDF> {
    static MEAN: LazyLock<Arc<ScalarUDF>> =
        LazyLock::new(|| Arc::new(Mean(Signature::any(2, Volatility::Immutable)).into()));
    Arc::clone(&MEAN)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Mean(Signature);

impl ScalarUDFImpl for Mean {
    fn name(&self) -> &str {
        "mean_of_total"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _types: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arrays = ColumnarValue::values_to_arrays(&args.args)?;
        let means: Float64Array = match (arrays[0].data_type(), arrays[1].as_primitive_opt::<Int64Type>()) {
            (DataType::Decimal128(_, scale), Some(counts)) => {
                binary(arrays[0].as_primitive::<Decimal128Type>(), counts, |total, count| {
                    mean_of(total, *scale, count)
                })?
            }
            (DataType::Float64, Some(counts)) => {
                binary(arrays[0].as_primitive::<Float64Type>(), counts, |total, count| total / count as f64)?
            }
            _ => return exec_err!("{} takes a decimal or a double, and a bigint", self.name()),
        };
        Ok(ColumnarValue::Array(Arc::new(means)))
    }
}
