//! One zero and one NaN.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use datafusion::common::Result;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility};

/// Gives floats that are equal the same bits.
pub fn plain_float() -> &'static Arc<ScalarUDF> {
    static FUNCTION: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| {
        let signature = Signature::uniform(1, vec![DataType::Float64, DataType::Float32], Volatility::Immutable);
        Arc::new(ScalarUDF::from(PlainFloat { signature }))
    });
    &FUNCTION
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct PlainFloat {
    signature: Signature,
}

impl ScalarUDFImpl for PlainFloat {
    fn name(&self) -> &str {
        "plain_float"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn is_strict(&self) -> bool {
        true
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let values = &ColumnarValue::values_to_arrays(&args.args)?[0];
        macro_rules! plain {
            ($type:ty, $nan:expr) => {
                Arc::new(values.as_primitive::<$type>().unary::<_, $type>(|x| if x.is_nan() { $nan } else { x + 0. }))
            };
        }
        let plain: ArrayRef = match values.data_type() {
            DataType::Float32 => plain!(Float32Type, f32::NAN),
            _ => plain!(Float64Type, f64::NAN),
        };
        Ok(ColumnarValue::Array(plain))
    }
}
