//! Makes the values at some positions of an array.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, MutableArrayData, PrimitiveArray, UInt32Array, make_array,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, ScalarBuffer};
use arrow::compute::take;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Decimal64Type};
use arrow::downcast_primitive_array;
use arrow::error::ArrowError;
use holdfast_interrupt::processor::Vectors;

/// Like Arrow's `take`, but quicker at NULLs and booleans. Each position must be within the array.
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

/// The array in buffers of its own, but for the texts that views point to.
pub fn copy(array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let data = array.to_data();
    let mut copy = MutableArrayData::new(vec![&data], false, data.len());
    copy.try_extend(0, 0, data.len())?;
    Ok(make_array(copy.freeze()))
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
    // Words of their own can be read by vector instructions, and a few of them even stay in registers.
    let chunks = bits.bit_chunks();
    let words = || chunks.iter_padded();
    if bits.len() <= 128 {
        let mut words = words();
        let (low, high) = (words.next().unwrap_or(0), words.next().unwrap_or(0));
        bits_where(positions, move |position| (if position < 64 { low } else { high }) >> (position % 64) & 1 == 1)
    } else if bits.len() <= 16 * positions.len() {
        let words = Vec::from_iter(words());
        let (words, last) = (&words[..], words.len() - 1);
        bits_where(positions, move |position| words[(position as usize / 64).min(last)] >> (position % 64) & 1 == 1)
    } else {
        BooleanBuffer::collect_bool(positions.len(), |row| bits.value(positions[row] as usize))
    }
}

/// A bit for each number, which says whether it passes the test.
#[inline(always)]
pub fn bits_where(positions: &[u32], test: impl Fn(u32) -> bool) -> BooleanBuffer {
    #[inline(always)]
    fn word(positions: &[u32], test: &impl Fn(u32) -> bool) -> u64 {
        let mut word = 0;
        for (row, position) in positions.iter().enumerate() {
            word |= u64::from(test(*position)) << row;
        }
        word
    }
    let ((whole, rest), mut words) = (positions.as_chunks::<64>(), vec![0; positions.len() / 64 + 1]);
    Vectors::widest().run(
        #[inline(always)]
        || {
            for (own, positions) in words.iter_mut().zip(whole) {
                *own = word(positions, &test);
            }
        },
    );
    words[whole.len()] = word(rest, &test);
    BooleanBuffer::new(words.into(), 0, positions.len())
}

pub fn nulls_of(are_valid: impl Iterator<Item = bool>) -> NullBuffer {
    let flags = Vec::from_iter(are_valid.map(u8::from));
    NullBuffer::new(BooleanBuffer::new(Buffer::from_vec(to_bits(&flags).collect()), 0, flags.len()))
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
