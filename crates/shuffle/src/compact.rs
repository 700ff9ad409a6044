//! Cuts an array loose from the buffers that it shares with rows that are not its own.
//!
//! A slice of views or of a dictionary still refers to every string of the original, and Arrow IPC writes them all.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array, make_array};
use arrow::compute::take;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use arrow_select::dictionary::garbage_collect_any_dictionary;

pub fn compact(array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    match array.data_type() {
        DataType::Utf8View => Ok(Arc::new(array.as_string_view().gc())),
        DataType::BinaryView => Ok(Arc::new(array.as_binary_view().gc())),
        DataType::Dictionary(..) => compact_children(&garbage_collect_any_dictionary(array.as_any_dictionary())?),
        nested if nested.is_nested() => {
            compact_children(&take(array, &UInt32Array::from_iter_values(0..array.len() as u32), None)?)
        }
        _ => Ok(array.clone()),
    }
}

fn compact_children(array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let data = array.to_data();
    let children = data.child_data().iter().map(|child| Ok(compact(&make_array(child.clone()))?.to_data()));
    let children = children.collect::<Result<_, ArrowError>>()?;
    Ok(make_array(data.into_builder().child_data(children).build()?))
}
