//! A join's key columns, and how two of them are compared.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray};
use datafusion::arrow::compute::kernels::cmp::not_distinct;
use datafusion::arrow::datatypes::{DataType, Float32Type, Float64Type, Int32Type, Int64Type};
use datafusion::common::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr_common::datum::compare_op_for_nested;
use holdfast_columns::plain;

/// Whether the table takes keys of this type.
pub fn is_key_type(data_type: &DataType) -> bool {
    !matches!(data_type, DataType::Null | DataType::Float16 | DataType::Dictionary(..) | DataType::RunEndEncoded(..))
}

/// These columns as plain ones, with each float as its bits and the two zeros as one.
///
/// The planner gives the NaNs of two sides equal bits only if they are to match. As floats they would still hash alike,
/// and every pair of them would be compared.
pub fn key_columns<'a>(columns: impl Iterator<Item = &'a ArrayRef>) -> Result<Vec<ArrayRef>> {
    let key = |column: &ArrayRef| -> ArrayRef {
        if let Some(floats) = column.as_primitive_opt::<Float64Type>() {
            Arc::new(floats.unary::<_, Int64Type>(|float| (float + 0.).to_bits().cast_signed()))
        } else if let Some(floats) = column.as_primitive_opt::<Float32Type>() {
            Arc::new(floats.unary::<_, Int32Type>(|float| (float + 0.).to_bits().cast_signed()))
        } else {
            Arc::clone(column)
        }
    };
    columns.map(|column| Ok(key(&plain(column)?))).collect()
}

/// Whether the keys are equal, row by row. NULL equals NULL.
pub fn are_equal(left: &ArrayRef, right: &ArrayRef) -> Result<BooleanArray> {
    match left.data_type().is_nested() {
        true => compare_op_for_nested(Operator::IsNotDistinctFrom, left, right),
        false => Ok(not_distinct(left, right)?),
    }
}
