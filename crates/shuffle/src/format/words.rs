//! Integers in as few bytes as the widest of a block needs.
//!
//! Most of what is shuffled is keys, dates and decimals that fill a quarter of their type or less. Dropping the unused
//! bytes costs less than copying them once, and they would be copied, checksummed and sent several times.

use arrow::buffer::Buffer;
use arrow::datatypes::{ArrowNativeType, ToByteSlice};

use super::buffers;
use crate::Corrupt;

/// Any fixed-width value, seen as a signed integer of its size.
pub(super) trait Word: ArrowNativeType {
    /// The fewest bytes, a power of two, that hold each of `words`.
    fn width(words: &[Self]) -> usize;
    fn narrow<const WIDTH: usize>(self) -> [u8; WIDTH];
    fn widen(value: i64) -> Self;
}

macro_rules! words {
    ($($word:ty),*) => {$(
        impl Word for $word {
            fn width(words: &[Self]) -> usize {
                // Has its highest bit wherever a value's own highest bit differs from its sign.
                let significant = words.iter().fold(0, |bits, word| bits | (word ^ (word << 1)));
                (Self::BITS - significant.leading_zeros()).div_ceil(8).next_power_of_two() as usize
            }

            fn narrow<const WIDTH: usize>(self) -> [u8; WIDTH] {
                let bytes = (self as i64).to_le_bytes();
                std::array::from_fn(|at| bytes[at])
            }

            fn widen(value: i64) -> Self {
                value as Self
            }
        }
    )*};
}

words!(i8, i16, i32, i64, i128);

/// The width is not recorded: it follows from the buffer's length and the number of rows.
pub(super) fn put<W: Word>(out: &mut Vec<u8>, words: &[W]) {
    fn narrowed<W: Word, const WIDTH: usize>(out: &mut Vec<u8>, words: &[W]) {
        let slots = buffers::put_zeros(out, words.len() * WIDTH).as_chunks_mut::<WIDTH>().0;
        slots.iter_mut().zip(words).for_each(|(slot, word)| *slot = word.narrow());
    }
    match W::width(words) {
        whole if whole == size_of::<W>() => buffers::put(out, words.to_byte_slice()),
        1 => narrowed::<W, 1>(out, words),
        2 => narrowed::<W, 2>(out, words),
        4 => narrowed::<W, 4>(out, words),
        _ => narrowed::<W, 8>(out, words),
    }
}

/// Copies nothing if the words were not narrowed.
pub(super) fn widen<W: Word>(stored: Buffer, rows: usize) -> Result<Buffer, Corrupt> {
    fn widened<W: Word, const WIDTH: usize>(stored: &[u8], value: impl Fn([u8; WIDTH]) -> i64) -> Buffer {
        stored.as_chunks().0.iter().map(|bytes| W::widen(value(*bytes))).collect::<Vec<W>>().into()
    }
    match stored.len().checked_div(rows).filter(|width| width * rows == stored.len() && *width <= size_of::<W>()) {
        Some(whole) if whole == size_of::<W>() && stored.as_ptr().cast::<W>().is_aligned() => Ok(stored),
        Some(whole) if whole == size_of::<W>() => Ok(Buffer::from(stored.as_slice())),
        Some(1) => Ok(widened::<W, 1>(&stored, |bytes| i8::from_le_bytes(bytes).into())),
        Some(2) => Ok(widened::<W, 2>(&stored, |bytes| i16::from_le_bytes(bytes).into())),
        Some(4) => Ok(widened::<W, 4>(&stored, |bytes| i32::from_le_bytes(bytes).into())),
        Some(8) => Ok(widened::<W, 8>(&stored, i64::from_le_bytes)),
        _ => Err(Corrupt("a column does not have one value for each row")),
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    fn stored_width<W: Word>(words: &[W]) -> usize {
        let mut out = Vec::new();
        put(&mut out, words);
        let stored = buffers::take(&mut Bytes::from(out)).unwrap();
        assert_eq!(widen::<W>(stored.clone(), words.len()).unwrap().typed_data::<W>(), words);
        stored.len() / words.len()
    }

    #[test]
    fn values_on_either_side_of_each_boundary_come_back() {
        for (bits, width) in [(7, 1), (15, 2), (31, 4), (63, 8)] {
            let limit = 1_i128 << bits;
            assert_eq!(stored_width(&[0, limit - 1, -limit]), width);
            assert_eq!([stored_width(&[0, limit]), stored_width(&[-limit - 1, 0])], [2 * width; 2]);
        }
        for shift in 0..64 {
            stored_width(&[1_i64 << shift, 0]);
            stored_width(&[-1_i64 << shift]);
            stored_width(&[(1_i64 << shift) as i32, -1]);
            stored_width(&[(1_i64 << shift) as i16]);
            stored_width(&[(1_i64 << shift) as i8]);
            stored_width(&[i128::MIN >> shift, i128::MAX >> shift]);
        }
    }
}
