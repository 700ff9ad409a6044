//! Makes the values at some positions of an array.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, PrimitiveArray, UInt32Array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, ScalarBuffer};
use arrow::compute::take;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Decimal64Type};
use arrow::downcast_primitive_array;
use arrow::error::ArrowError;
use holdfast_interrupt::processor::Vectors;

/// Like Arrow's `take`, but quicker at NULLs and booleans.
pub fn gather(array: &ArrayRef, positions: &ScalarBuffer<u32>) -> Result<ArrayRef, ArrowError> {
    fn of_numbers<T: ArrowPrimitiveType>(array: &PrimitiveArray<T>, positions: &[u32]) -> ArrayRef {
        let values = values_at(array.values(), positions, |value| value);
        Arc::new(PrimitiveArray::<T>::new(values, nulls_at(array, positions)).with_data_type(array.data_type().clone()))
    }
    let array = array.as_ref();
    downcast_primitive_array! {
        array => Ok(of_numbers(array, positions)),
        DataType::Boolean => {
            Ok(Arc::new(BooleanArray::new(bits_at(array.as_boolean().values(), positions), nulls_at(array, positions))))
        }
        _ => take(array, &UInt32Array::new(positions.clone(), None), None),
    }
}

/// The same, but it widens narrow decimals in the same pass.
pub fn gather_plain(array: &ArrayRef, positions: &ScalarBuffer<u32>) -> Result<ArrayRef, ArrowError> {
    let &DataType::Decimal64(precision, scale) = array.data_type() else { return gather(array, positions) };
    let values = values_at(array.as_primitive::<Decimal64Type>().values(), positions, i128::from);
    let wide = Decimal128Array::new(values, nulls_at(array, positions));
    Ok(Arc::new(wide.with_data_type(DataType::Decimal128(precision, scale))))
}

fn values_at<T: Copy, U>(values: &[T], positions: &[u32], convert: impl Fn(T) -> U) -> ScalarBuffer<U>
where
    U: arrow::datatypes::ArrowNativeType,
{
    Vec::from_iter(positions.iter().map(|position| convert(values[*position as usize]))).into()
}

fn nulls_at(array: &dyn Array, positions: &[u32]) -> Option<NullBuffer> {
    let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0)?;
    let last = nulls.len() - 1;
    // That is where a scan's dictionary has its only NULL.
    let valid = match nulls.null_count() == 1 && nulls.is_null(last) {
        true => bits_where(positions, move |position| position != last as u32),
        false => bits_at(nulls.inner(), positions),
    };
    Some(NullBuffer::new(valid)).filter(|nulls| nulls.null_count() > 0)
}

fn bits_at(bits: &BooleanBuffer, positions: &[u32]) -> BooleanBuffer {
    if bits.len() > positions.len() / 4 {
        return bits_where(positions, |position| bits.value(position as usize));
    }
    let flags = Vec::from_iter(bits);
    bits_where(positions, |position| flags[position as usize])
}

#[inline(always)]
fn bits_where(positions: &[u32], test: impl Fn(u32) -> bool) -> BooleanBuffer {
    let mut flags = vec![0; positions.len()];
    Vectors::widest().run(
        #[inline(always)]
        || {
            for (flag, position) in flags.iter_mut().zip(positions) {
                *flag = u8::from(test(*position));
            }
        },
    );
    packed(&flags)
}

pub fn nulls_of(are_valid: impl Iterator<Item = bool>) -> NullBuffer {
    NullBuffer::new(packed(&Vec::from_iter(are_valid.map(u8::from))))
}

fn packed(flags: &[u8]) -> BooleanBuffer {
    BooleanBuffer::new(Buffer::from_vec(to_bits(flags).collect()), 0, flags.len())
}

/// Packs bytes that are each 0 or 1 into words of bits.
#[inline]
pub fn to_bits(flags: &[u8]) -> impl Iterator<Item = u64> {
    // The product has the lowest bit of each of the eight bytes side by side in its top byte.
    let gather = |eight: &[u8; 8]| u64::from_le_bytes(*eight).wrapping_mul(0x0102_0408_1020_4080) >> 56;
    let word =
        move |flags: &[u8; 64]| flags.as_chunks().0.iter().rev().fold(0, |word, eight| word << 8 | gather(eight));
    let (whole, rest) = flags.as_chunks();
    let last = rest.iter().rev().fold(0, |word, flag| word << 1 | u64::from(*flag));
    whole.iter().map(word).chain([last])
}
