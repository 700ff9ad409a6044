//! Bit-packing: integers in as few bits as their range within a block needs.
//!
//! ```text
//! words = bits (1 byte) | the least, as a varint | each value less the least, in that many bits
//!       | 255 | the values as they are
//! ```
//!
//! Most of what is shuffled is keys, dates and decimals that fill a fraction of their type, and LZ4 finds little in
//! them.

use arrow::datatypes::{ArrowNativeType, ToByteSlice};

use super::take;
use crate::Corrupt;

/// Wherever a value starts within a byte, one load of eight bytes holds all of it.
pub(super) const MOST_BITS: usize = 56;
/// The room that such a load needs after the last value. Every body ends with it.
pub(super) const SLACK: [u8; 8] = [0; 8];
const UNPACKED: u8 = 255;

/// Any fixed-width value, seen as a signed integer of its size.
pub(super) trait Word: ArrowNativeType + Ord {
    fn truncate(self) -> i64;
    fn extend(value: i64) -> Self;
    fn read_all(bytes: &[u8], out: &mut Vec<Self>);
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

            fn read_all(bytes: &[u8], out: &mut Vec<Self>) {
                out.extend(bytes.as_chunks().0.iter().map(|word| Self::from_le_bytes(*word)));
            }
        }
    )*};
}

words!(i8, i16, i32, i64, i128);

/// What is packed can be read as words of any width that holds it.
pub(super) fn put<W: Word>(out: &mut Vec<u8>, words: &[W]) {
    let frame = W::range(words).map(|(least, most)| (least, 64 - most.abs_diff(least).leading_zeros() as usize));
    let Some((least, bits)) = frame.filter(|(_, bits)| *bits <= MOST_BITS && *bits < 8 * size_of::<W>()) else {
        out.push(UNPACKED);
        return out.extend_from_slice(words.to_byte_slice());
    };
    out.push(bits as u8);
    put_varint(out, least);
    if bits > 0 {
        let (start, length) = (out.len(), (words.len() * bits).div_ceil(8));
        out.resize(start + length + SLACK.len(), 0);
        pack(&mut out[start..], words, least, bits);
        out.truncate(start + length);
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
}

pub(super) fn take_into<W: Word>(from: &mut &[u8], rows: usize, out: &mut Vec<W>) -> Result<(), Corrupt> {
    let bits = take(from, 1)?[0];
    if bits == UNPACKED {
        return take(from, rows * size_of::<W>()).map(|bytes| W::read_all(bytes, out));
    }
    let (least, bits) = (take_varint(from)?, usize::from(bits));
    let (packed, length) = (*from, (rows * bits).div_ceil(8));
    if bits > MOST_BITS || packed.len() < length + SLACK.len() {
        return Err(Corrupt("a column does not have one value for each row"));
    }
    let mask = (1 << bits) - 1;
    out.extend((0..rows).map(|row| {
        let bytes = packed[row * bits / 8..].first_chunk().expect("the slack follows");
        W::extend(least.wrapping_add(((u64::from_le_bytes(*bytes) >> (row * bits % 8)) & mask) as i64))
    }));
    *from = &packed[length..];
    Ok(())
}

/// Seven bits a byte, with the sign in the lowest.
fn put_varint(out: &mut Vec<u8>, value: i64) {
    let mut rest = ((value << 1) ^ (value >> 63)) as u64;
    while rest >= 0x80 {
        out.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    out.push(rest as u8);
}

fn take_varint(from: &mut &[u8]) -> Result<i64, Corrupt> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = take(from, 1)?[0];
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok((value >> 1) as i64 ^ -((value & 1) as i64));
        }
    }
    Err(Corrupt("a number has no end"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stored_bytes<W: Word>(words: &[W]) -> usize {
        let (mut out, mut back) = (Vec::new(), Vec::new());
        put(&mut out, words);
        out.extend(SLACK);
        let mut rest = &out[..];
        take_into::<W>(&mut rest, words.len(), &mut back).unwrap();
        assert_eq!((&back[..], rest), (words, &SLACK[..]));
        out.len() - SLACK.len()
    }

    #[test]
    fn values_take_the_bits_of_their_range() {
        for bits in 0..=MOST_BITS {
            let words: Vec<i128> = [-7, -7 + (1 << bits) - 1].repeat(40);
            assert_eq!(stored_bytes(&words), 10 * bits + 2);
        }
        assert_eq!(stored_bytes(&[0, 1_i64 << MOST_BITS].repeat(40)), 80 * 8 + 1);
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
