//! Moves each value of an array to a place of its own.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanBufferBuilder, PrimitiveArray, StringViewArray};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::{ArrowNativeType, ArrowPrimitiveType, DataType};
use arrow::downcast_primitive_array;

/// The array with each row at its place. `places` has each row's number once. `None` unless it has numbers or texts.
pub fn scatter(array: &ArrayRef, places: &[u32]) -> Option<ArrayRef> {
    fn of_numbers<T: ArrowPrimitiveType>(array: &PrimitiveArray<T>, places: &[u32]) -> ArrayRef {
        let moved = PrimitiveArray::<T>::new(values_to(array.values(), places), nulls_to(array, places));
        Arc::new(moved.with_data_type(array.data_type().clone()))
    }
    assert_eq!(array.len(), places.len());
    let array = array.as_ref();
    downcast_primitive_array! {
        array => Some(of_numbers(array, places)),
        DataType::Utf8View => Some(of_texts(array.as_string_view(), places)),
        _ => None,
    }
}

#[allow(unsafe_code, reason = "Arrow would check each text again")]
fn of_texts(texts: &StringViewArray, places: &[u32]) -> ArrayRef {
    let (views, nulls) = (values_to(texts.views(), places), nulls_to(texts, places));
    // SAFETY: Each view is one of a valid array with these buffers, or zero, which is the empty text. `nulls` has a bit for each.
    Arc::new(unsafe { StringViewArray::new_unchecked(views, Arc::clone(texts.data_buffers()), nulls) })
}

fn values_to<T: ArrowNativeType>(values: &[T], places: &[u32]) -> ScalarBuffer<T> {
    let mut moved = vec![T::default(); values.len()];
    for (place, value) in places.iter().zip(values) {
        moved[*place as usize] = *value;
    }
    moved.into()
}

fn nulls_to(array: &dyn Array, places: &[u32]) -> Option<NullBuffer> {
    let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0)?;
    let mut valid = BooleanBufferBuilder::new(places.len());
    valid.append_n(places.len(), true);
    (!nulls.inner()).set_indices().for_each(|row| valid.set_bit(places[row] as usize, false));
    Some(valid.finish().into())
}
