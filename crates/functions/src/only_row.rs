//! The check that a scalar subquery gave at most one row.

use std::sync::{Arc, LazyLock};

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use datafusion::common::Result;
use datafusion::common::utils::take_function_args;
use datafusion::logical_expr::{ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF};

use crate::error::invalid_value;
use crate::{Registry, same_type};

static ONLY_ROW: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| same_type::function("only_row", 2, check_rows));

pub fn register(registry: &mut Registry) {
    registry.scalar_udfs.push(Arc::clone(&ONLY_ROW));
}

/// `value`, or an error where `rows` is more than 1.
pub fn only_row(value: Expr, rows: Expr) -> Expr {
    ONLY_ROW.call(vec![value, rows])
}

fn check_rows(call: ScalarFunctionArgs) -> Result<ColumnarValue> {
    let [value, rows] = take_function_args(ONLY_ROW.name(), call.args)?;
    if arrow::compute::max(rows.into_array(call.number_rows)?.as_primitive::<Int64Type>()) > Some(1) {
        return Err(invalid_value("a scalar subquery gave more than one row"));
    }
    Ok(value)
}
