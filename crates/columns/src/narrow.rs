//! Decimals in 64 bits, where the plan has 128.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal64Array};
use arrow::datatypes::{DataType, Decimal64Type, Decimal128Type};

/// The narrow form of a plan's type, if it has one.
pub fn narrow_type(data_type: &DataType) -> Option<DataType> {
    let &DataType::Decimal128(precision, scale) = data_type else { return None };
    Some(DataType::Decimal64(precision, scale))
}

/// The narrow form of plain decimals. `None` for other columns, and if a value does not fit, even one beneath a NULL.
pub fn narrowed(column: &ArrayRef) -> Option<ArrayRef> {
    let (wide, mut lost) = (column.as_primitive_opt::<Decimal128Type>()?, 0);
    let narrow = |value: &i128| {
        lost |= (*value >> 64) as i64 ^ *value as i64 >> 63;
        *value as i64
    };
    let narrow = Decimal64Array::new(Vec::from_iter(wide.values().iter().map(narrow)).into(), wide.nulls().cloned());
    (lost == 0).then_some(Arc::new(narrow.with_data_type(narrow_type(column.data_type())?)))
}

pub(crate) fn widened(column: &ArrayRef) -> ArrayRef {
    let &DataType::Decimal64(precision, scale) = column.data_type() else { return Arc::clone(column) };
    let wide = column.as_primitive::<Decimal64Type>().unary::<_, Decimal128Type>(i128::from);
    Arc::new(wide.with_data_type(DataType::Decimal128(precision, scale)))
}
