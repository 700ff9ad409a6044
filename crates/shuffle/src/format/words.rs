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
use holdfast_interrupt::processor::Vectors;

use super::take;
use crate::Corrupt;

/// Wherever a value starts within a byte, one load of eight bytes holds all of it.
pub(super) const MOST_BITS: usize = 56;
/// The room that such a load needs after the last value. Every body ends with it.
pub(super) const SLACK: [u8; 8] = [0; 8];
const UNPACKED: u8 = 255;

/// Eight values take a whole number of bytes, so where each lies in those is known when a loop is compiled.
type Group = [u64; 8];
/// The most bytes that are touched for one group.
const GROUP_ROOM: usize = MOST_BITS + SLACK.len();
/// So many groups are widened or narrowed at a time, and stay in the nearest cache.
const STEP_GROUPS: usize = 32;

/// Gives the instance of a function for a number of bits from 1 to `MOST_BITS`.
macro_rules! for_bits {
    ($function:ident, $bits:expr) => {
        for_bits!($function, $bits; 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28
            29 30 31 32 33 34 35 36 37 38 39 40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56)
    };
    ($function:ident, $bits:expr; $($each:literal)*) => {
        match $bits {
            $($each => $function::<$each>,)*
            _ => unreachable!("the callers check the number of bits"),
        }
    };
}

/// Any fixed-width value, seen as a signed integer of its size.
pub(super) trait Word: ArrowNativeType + Ord {
    fn truncate(self) -> i64;
    fn extend(value: i64) -> Self;
    fn read_all(bytes: &[u8], out: &mut Vec<Self>);
    /// The least and the greatest, unless there are none or they do not fit.
    fn range(words: &[Self]) -> Option<(i64, i64)> {
        let first = *words.first()?;
        let (least, most) = Vectors::widest().run(
            #[inline(always)]
            || {
                let (mut least, mut most) = (first, first);
                for word in words {
                    (least, most) = (least.min(*word), most.max(*word));
                }
                (least, most)
            },
        );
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
        out.resize(start + length + GROUP_ROOM, 0);
        pack(&mut out[start..], words, least, bits);
        out.truncate(start + length);
    }
}

fn pack<W: Word>(out: &mut [u8], words: &[W], least: i64, bits: usize) {
    let (pack_groups, mut groups) = (for_bits!(pack_groups, bits), [[0; 8]; STEP_GROUPS]);
    for (step, words) in words.chunks(8 * STEP_GROUPS).enumerate() {
        let groups = &mut groups[..words.len().div_ceil(8)];
        groups[groups.len() - 1] = [0; 8];
        for (value, word) in groups.as_flattened_mut().iter_mut().zip(words) {
            *value = word.truncate().wrapping_sub(least) as u64;
        }
        pack_groups(groups, &mut out[step * STEP_GROUPS * bits..]);
    }
}

fn pack_groups<const BITS: usize>(groups: &[Group], out: &mut [u8]) {
    for (number, group) in groups.iter().enumerate() {
        let mut packed = [0_u64; 8];
        for (n, value) in group.iter().enumerate() {
            let (word, shift) = (n * BITS / 64, n * BITS % 64);
            packed[word] |= value << shift;
            if shift + BITS > 64 {
                packed[word + 1] = value >> (64 - shift);
            }
        }
        let places = out[number * BITS..][..GROUP_ROOM].as_chunks_mut().0;
        (0..BITS.div_ceil(8)).for_each(|word| places[word] = packed[word].to_le_bytes());
    }
}

fn unpack_groups<const BITS: usize>(packed: &[u8], groups: &mut [Group]) {
    for (number, group) in groups.iter_mut().enumerate() {
        let bytes = &packed[number * BITS..][..BITS + SLACK.len()];
        *group = std::array::from_fn(|row| value_at(bytes, row, BITS));
    }
}

#[inline(always)]
fn value_at(packed: &[u8], row: usize, bits: usize) -> u64 {
    let bytes = packed[row * bits / 8..].first_chunk().expect("the slack follows");
    u64::from_le_bytes(*bytes) >> (row * bits % 8) & ((1 << bits) - 1)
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
    let word = |value: u64| W::extend(least.wrapping_add(value as i64));
    let (whole_groups, mut groups) = (if bits > 0 { rows / 8 } else { 0 }, [[0; 8]; STEP_GROUPS]);
    for first in (0..whole_groups).step_by(STEP_GROUPS) {
        let groups = &mut groups[..STEP_GROUPS.min(whole_groups - first)];
        for_bits!(unpack_groups, bits)(&packed[first * bits..], groups);
        out.extend(groups.as_flattened().iter().map(|value| word(*value)));
    }
    out.extend((8 * whole_groups..rows).map(|row| word(value_at(packed, row, bits))));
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
    fn values_are_packed_as_they_would_be_bit_by_bit() {
        for (bits, rows) in (1..=MOST_BITS).flat_map(|bits| [7, 8, 256, 257, 701].map(|rows| (bits, rows))) {
            let value = |row: usize| ((row as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - bits)) as i64;
            let (words, mut expected) = (Vec::from_iter((0..rows).map(value)), vec![0; rows * bits / 8 + GROUP_ROOM]);
            let mut packed = expected.clone();
            for bit in 0..rows * bits {
                expected[bit / 8] |= (words[bit / bits] >> (bit % bits) & 1) as u8 * (1 << (bit % 8));
            }
            pack(&mut packed, &words, 0, bits);
            assert_eq!(packed, expected, "{rows} values of {bits} bits");
            stored_bytes(&words);
        }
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
