//! Arithmetic that is exact or fails. DataFusion's wraps around, in `+`, `-`, `*`, `sum` and `avg` alike.
//!
//! The checks are functions in the plan, found again by name wherever the plan is decoded, so no rewrite, constant
//! folding or trip over the wire can drop them.

mod arithmetic;
pub mod round;

use std::sync::Arc;

use datafusion::common::DataFusionError;
use datafusion::logical_expr::ScalarUDF;
use holdfast_protocol::{ErrorCode, QueryError};

pub use arithmetic::{Operation, checked_functions};

/// The largest magnitude of 38 digits. An `i128` holds a little more, which a decimal must not.
const MAX_DECIMAL: u128 = 10_u128.pow(38) - 1;

pub fn scalar_functions() -> impl Iterator<Item = Arc<ScalarUDF>> {
    checked_functions().into_iter().chain([round::function()])
}

fn overflow(operation: &str, type_name: &str) -> DataFusionError {
    let message = format!("the result of {operation} is out of range for {type_name}");
    DataFusionError::External(Box::new(QueryError::new(ErrorCode::NumericOverflow, message)))
}
