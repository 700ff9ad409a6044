//! Internal functions that planning puts round a value of any Arrow type, and that give a value of that type.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility};

type Run = fn(ScalarFunctionArgs) -> Result<ColumnarValue>;

/// A function of `arity` arguments, whose result has the type of the first. Its name identifies it.
pub fn function(name: &'static str, arity: usize, run: Run) -> Arc<ScalarUDF> {
    Arc::new(ScalarUDF::from(SameType { name, signature: Signature::any(arity, Volatility::Immutable), run }))
}

#[derive(Debug)]
struct SameType {
    name: &'static str,
    signature: Signature,
    run: Run,
}

impl PartialEq for SameType {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for SameType {}

impl Hash for SameType {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl ScalarUDFImpl for SameType {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        (self.run)(call)
    }
}
