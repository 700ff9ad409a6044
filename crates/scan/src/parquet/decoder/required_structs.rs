//! Mends what Arrow's decoder makes of a required struct in a NULL element of a list or a map.
//!
//! It gives the struct's required fields a NULL there, but not the struct. Such an array is invalid, and kernels refuse it.

use arrow::array::{Array, ArrayData, ArrayRef, make_array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use itertools::Itertools;

/// The same values, with each struct NULL wherever a required field of it is.
pub fn masked(decoded: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let mended = if decoded.data_type().is_nested() { mend(&decoded.to_data())? } else { None };
    Ok(mended.map_or_else(|| decoded.clone(), make_array))
}

/// `None` if it needs no change.
fn mend(data: &ArrayData) -> Result<Option<ArrayData>, ArrowError> {
    let mended: Vec<_> = data.child_data().iter().map(mend).try_collect()?;
    let children = || mended.iter().zip(data.child_data()).map(|(mended, child)| mended.as_ref().unwrap_or(child));
    let nulls = match data.data_type() {
        DataType::Struct(fields) if data.nulls().is_none() => {
            let required = children().zip(fields).filter(|(_, field)| !field.is_nullable());
            required.fold(None, |all, (child, _)| NullBuffer::union(all.as_ref(), child.nulls()))
        }
        _ => None,
    };
    if nulls.is_none() && mended.iter().all(Option::is_none) {
        return Ok(None);
    }
    let nulls = nulls.or_else(|| data.nulls().cloned());
    data.clone().into_builder().child_data(children().cloned().collect()).nulls(nulls).build().map(Some)
}
