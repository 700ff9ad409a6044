//! Bit-packing: integers in as few bits as their range within a block needs.
//!
//! ```text
//! packed = each value less the least, in `bits` bits | the least (8 bytes) | bits (1 byte)
//! ```
//!
//! Most of what is shuffled is keys, dates and decimals that fill a fraction of their type, and LZ4 finds little in
//! them. Values are packed only if that is shorter, so the length tells which form a buffer has.

use arrow::buffer::Buffer;
use arrow::datatypes::{ArrowNativeType, ToByteSlice};

use super::buffers;
use crate::Corrupt;

/// Wherever a value starts within a byte, one load of eight bytes holds all of it.
const MOST_BITS: usize = 56;
/// It comes last, and so is also the room that those loads need at the end.
const TRAILER_BYTES: usize = 9;

/// Any fixed-width value, seen as a signed integer of its size.
pub(super) trait Word: ArrowNativeType + Ord {
    fn truncate(self) -> i64;
    fn extend(value: i64) -> Self;
    /// The least and the greatest, unless there are none or they do not fit.
    fn range(words: &[Self]) -> Option<(i64, i64)> {
        let first = *words.first()?;
        let (least, most) = words.iter().fold((first, first), |(least, most), it| (least.min(*it), most.max(*it)));
        let fitted = |word: Self| Some(word.truncate()).filter(|value| Self::extend(*value) == word);
        fitted(least).zip(fitted(most))
    }
}

macro_rules! words {
    ($($word:ty),*) => {$(
        impl Word for $word {
            fn truncate(self) -> i64 {
                self as i64
            }

            fn extend(value: i64) -> Self {
                value as Self
            }
        }
    )*};
}

words!(i8, i16, i32, i64, i128);

fn packed_bytes(rows: usize, bits: usize) -> usize {
    rows.saturating_mul(bits).div_ceil(8) + TRAILER_BYTES
}

pub(super) fn put<W: Word>(out: &mut Vec<u8>, words: &[W]) {
    // At least one bit, so that a buffer's length bounds the rows that it can claim.
    let frame = W::range(words).map(|(least, most)| (least, (most.abs_diff(least) | 1).ilog2() as usize + 1));
    match frame.filter(|(_, bits)| *bits <= MOST_BITS && packed_bytes(words.len(), *bits) < size_of_val(words)) {
        Some((least, bits)) => pack(buffers::put_zeros(out, packed_bytes(words.len(), bits)), words, least, bits),
        None => buffers::put(out, words.to_byte_slice()),
    }
}

fn pack<W: Word>(out: &mut [u8], words: &[W], least: i64, bits: usize) {
    let (mut at, mut pending, mut pending_bits) = (0, 0_u64, 0);
    for word in words {
        pending |= (word.truncate().wrapping_sub(least) as u64) << pending_bits;
        pending_bits += bits;
        out[at..at + 8].copy_from_slice(&pending.to_le_bytes());
        at += pending_bits / 8;
        pending >>= pending_bits & !7;
        pending_bits %= 8;
    }
    let trailer = out.last_chunk_mut::<TRAILER_BYTES>().expect("sized by packed_bytes");
    trailer[..8].copy_from_slice(&least.to_le_bytes());
    trailer[8] = bits as u8;
}

/// Copies nothing if the words were not packed.
pub(super) fn widen<W: Word>(stored: Buffer, rows: usize) -> Result<Buffer, Corrupt> {
    if rows.checked_mul(size_of::<W>()) == Some(stored.len()) {
        return Ok(if stored.as_ptr().cast::<W>().is_aligned() { stored } else { Buffer::from(stored.as_slice()) });
    }
    let misfit = Corrupt("a column does not have one value for each row");
    let [least @ .., bits] = *stored.last_chunk::<TRAILER_BYTES>().ok_or(misfit)?;
    let (packed, least, bits) = (stored.as_slice(), i64::from_le_bytes(least), usize::from(bits));
    if !(1..=MOST_BITS).contains(&bits) || packed_bytes(rows, bits) != packed.len() {
        return Err(misfit);
    }
    let mask = (1 << bits) - 1;
    let value = |row: usize| {
        let bytes = packed[row * bits / 8..].first_chunk().expect("the trailer follows");
        W::extend(least.wrapping_add(((u64::from_le_bytes(*bytes) >> (row * bits % 8)) & mask) as i64))
    };
    Ok((0..rows).map(value).collect::<Vec<W>>().into())
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    fn stored_bytes<W: Word>(words: &[W]) -> usize {
        let mut out = Vec::new();
        put(&mut out, words);
        let stored = buffers::take(&mut Bytes::from(out)).unwrap();
        assert_eq!(widen::<W>(stored.clone(), words.len()).unwrap().typed_data::<W>(), words);
        stored.len()
    }

    #[test]
    fn values_take_the_bits_of_their_range() {
        for bits in 1..=MOST_BITS {
            let words: Vec<i128> = [-77, -77 + (1 << bits) - 1].repeat(40);
            assert_eq!(stored_bytes(&words), 10 * bits + TRAILER_BYTES);
        }
        assert_eq!(stored_bytes(&[0, 1_i64 << MOST_BITS].repeat(40)), 80 * 8);
    }

    #[test]
    fn every_range_comes_back_at_every_length_from_every_corner_of_its_type() {
        let corners = [0, -1, i128::from(i64::MAX), i128::from(i64::MIN), i128::from(i32::MAX), i128::MAX, i128::MIN];
        let shapes = (0..70).flat_map(|bits| (1..20).chain([100, 101]).map(move |rows| (bits, rows)));
        for (corner, (bits, rows)) in shapes.flat_map(|shape| corners.map(|corner| (corner, shape))) {
            let mask = (1_i128 << bits) - 1;
            let offset = |row: i128| row.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835_u128 as i128) & mask;
            let below = (0..rows).map(|row| corner.wrapping_sub(offset(row)));
            for words in [below.collect::<Vec<_>>(), (0..rows).map(|row| corner.wrapping_add(offset(row))).collect()] {
                stored_bytes(&words);
                stored_bytes(&words.iter().map(|word| *word as i64).collect::<Vec<_>>());
                stored_bytes(&words.iter().map(|word| *word as i32).collect::<Vec<_>>());
                stored_bytes(&words.iter().map(|word| *word as i16).collect::<Vec<_>>());
                stored_bytes(&words.iter().map(|word| *word as i8).collect::<Vec<_>>());
            }
        }
    }
}
