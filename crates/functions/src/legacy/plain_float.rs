//! One zero and one NaN.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray, make_array};
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use datafusion::common::Result;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility};

/// Gives floats that are equal the same bits, inside lists and rows too.
pub fn plain_float() -> &'static Arc<ScalarUDF> {
    static FUNCTION: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| {
        let signature = Signature::any(1, Volatility::Immutable);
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
        plain(&ColumnarValue::values_to_arrays(&args.args)?[0]).map(ColumnarValue::Array)
    }
}

fn plain(values: &ArrayRef) -> Result<ArrayRef> {
    macro_rules! plain {
        ($type:ty, $nan:expr) => {
            Arc::new(values.as_primitive::<$type>().unary::<_, $type>(|x| if x.is_nan() { $nan } else { x + 0. }))
        };
    }
    Ok(match values.data_type() {
        DataType::Float32 => plain!(Float32Type, f32::NAN),
        DataType::Float64 => plain!(Float64Type, f64::NAN),
        other if other.is_nested() => {
            let data = values.to_data();
            let children = data.child_data().iter().map(|child| Ok(plain(&make_array(child.clone()))?.to_data()));
            let children = children.collect::<Result<_>>()?;
            make_array(data.into_builder().child_data(children).build()?)
        }
        _ => Arc::clone(values),
    })
}
