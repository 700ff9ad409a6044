//! The check that a scalar subquery gave at most one row.

use std::sync::{Arc, LazyLock};

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::Result;
use datafusion::common::utils::take_function_args;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use crate::Registry;
use crate::error::invalid_value;

static ONLY_ROW: LazyLock<Arc<ScalarUDF>> =
    LazyLock::new(|| Arc::new(ScalarUDF::from(OnlyRow(Signature::any(2, Volatility::Immutable)))));

pub fn register(registry: &mut Registry) {
    registry.scalar_udfs.push(Arc::clone(&ONLY_ROW));
}

/// `value`, or an error where `rows` is more than 1.
pub fn only_row(value: Expr, rows: Expr) -> Expr {
    ONLY_ROW.call(vec![value, rows])
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct OnlyRow(Signature);

impl ScalarUDFImpl for OnlyRow {
    fn name(&self) -> &str {
        "only_row"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let [value, rows] = take_function_args(self.name(), call.args)?;
        if arrow::compute::max(rows.into_array(call.number_rows)?.as_primitive::<Int64Type>()) > Some(1) {
            return Err(invalid_value("a scalar subquery gave more than one row"));
        }
        Ok(value)
    }
}
