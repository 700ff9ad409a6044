//! The forms for AVX2 and AVX-512. One that returns a count has done only so many, and leaves the rest to the portable form.
//!
//! The loops are plain ones, because the compiler does not inline a closure with these instructions into an iterator's
//! adapter.

use std::arch::x86_64::*;
use std::iter::zip;
use std::mem::transmute;

use arrow::buffer::BooleanBuffer;
use arrow::datatypes::ArrowNativeType;

/// A wider value may lie in five bytes.
const MOST_BITS: usize = 25;

/// For each width: which four bytes hold each of eight values, and by how much to shift them. The bytes of the last four
/// values count from the one in which the fifth starts, because a shuffle works on each half of a vector by itself.
static LANES: [[__m256i; 2]; MOST_BITS + 1] = {
    let mut lanes = [[[0_u32; 8]; 2]; MOST_BITS + 1];
    let mut n = 0;
    while n < 8 * lanes.len() {
        let (bits, value) = (n / 8, n % 8);
        lanes[bits][0][value] = (value * bits / 8 - value / 4 * (bits / 2)) as u32 * 0x0101_0101 + 0x0302_0100;
        lanes[bits][1][value] = (value * bits % 8) as u32;
        n += 1;
    }
    // SAFETY: Any 32 bytes are a vector.
    unsafe { transmute(lanes) }
};

#[target_feature(enable = "avx2")]
pub fn unpack(bits: usize, bytes: &[u8], groups: &mut [[u32; 8]]) -> usize {
    let Some(&[places, shifts]) = LANES.get(bits).filter(|_| bits > 0) else { return 0 };
    let mut count = groups.len();
    while count > 0 && count * bits + 16 > bytes.len() {
        count -= 1;
    }
    let mask = _mm256_set1_epi32((1 << bits) - 1);
    for (number, group) in groups[..count].iter_mut().enumerate() {
        // SAFETY: Both loads start within the group, and at least 16 bytes follow that. A group has the size of a vector.
        unsafe {
            let start = bytes.as_ptr().add(number * bits);
            let words = _mm256_shuffle_epi8(_mm256_loadu2_m128i(start.add(bits / 2).cast(), start.cast()), places);
            _mm256_storeu_si256(group.as_mut_ptr().cast(), _mm256_and_si256(_mm256_srlv_epi32(words, shifts), mask));
        }
    }
    count
}

#[target_feature(enable = "avx2")]
pub fn append_narrowed<C>(values: &[u32], narrow: impl Fn(u32) -> C, out: &mut Vec<C>) -> u32 {
    super::append_narrowed_portably(values, narrow, out)
}

/// Holds `wanted` in pairs of vectors, and looks 32 codes up in each pair at once.
#[target_feature(enable = "avx512f,avx512bw")]
pub fn keep_wanted<C: Copy + Into<u32>>(codes: &[C], wanted: &BooleanBuffer, flags: &mut [u8]) -> usize {
    const PAIR_BITS: usize = 1024;
    const MOST_PAIRS: usize = 8;
    if wanted.len() > MOST_PAIRS * PAIR_BITS {
        return 0;
    }
    let mut words = [0; MOST_PAIRS * PAIR_BITS / 64];
    for (word, bits) in zip(&mut words, wanted.bit_chunks().iter_padded()) {
        *word = bits;
    }
    // SAFETY: Any 64 bytes are a vector.
    let pairs: [[__m512i; 2]; MOST_PAIRS] = unsafe { transmute(words) };
    let pairs = &pairs[..wanted.len().div_ceil(PAIR_BITS)];
    for (codes, flags) in zip(codes.as_chunks::<32>().0, flags.as_chunks_mut::<32>().0) {
        let mut narrow = [0; 32];
        for lane in 0..32 {
            narrow[lane] = codes[lane].into() as u16;
        }
        // SAFETY: Any 64 bytes are a vector.
        let codes: __m512i = unsafe { transmute(narrow) };
        let (places, mut pairs_ahead) = (_mm512_srli_epi16::<4>(codes), _mm512_srli_epi16::<10>(codes));
        let (one, mut found) = (_mm512_set1_epi16(1), _mm512_setzero_si512());
        for &[low, high] in pairs {
            let is_here = _mm512_testn_epi16_mask(pairs_ahead, pairs_ahead);
            found = _mm512_mask_mov_epi16(found, is_here, _mm512_permutex2var_epi16(low, places, high));
            pairs_ahead = _mm512_sub_epi16(pairs_ahead, one);
        }
        let bits = _mm512_srlv_epi16(found, _mm512_and_si512(codes, _mm512_set1_epi16(15)));
        // SAFETY: A vector is any 32 bytes.
        let are_wanted: [u8; 32] = unsafe { transmute(_mm512_cvtepi16_epi8(_mm512_and_si512(bits, one))) };
        for lane in 0..32 {
            flags[lane] &= are_wanted[lane];
        }
    }
    codes.len() / 32 * 32
}

#[target_feature(enable = "avx512f,popcnt")]
pub fn append_set_bits(bits: &BooleanBuffer, first: u32, positions: &mut Vec<u32>) {
    let words: Vec<u64> = bits.bit_chunks().iter_padded().collect();
    positions.reserve(bits.count_set_bits() + 16);
    let lanes = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
    let (mut next, mut length) = (_mm512_add_epi32(lanes, _mm512_set1_epi32(first as i32)), positions.len());
    let start = positions.as_mut_ptr();
    for word in words {
        for quarter in 0..4 {
            let set = (word >> (16 * quarter)) as u16;
            // SAFETY: There is room for every position and one vector more.
            unsafe { _mm512_storeu_si512(start.add(length).cast(), _mm512_maskz_compress_epi32(set, next)) };
            (next, length) = (_mm512_add_epi32(next, _mm512_set1_epi32(16)), length + set.count_ones() as usize);
        }
    }
    // SAFETY: Each store began where the positions of the one before ended.
    unsafe { positions.set_len(length) };
}

/// Appends 64 rows at a time to `all`, and gives the values that are left.
#[target_feature(enable = "avx512f,avx512bw,avx512vbmi2,bmi2,popcnt")]
pub fn spread<'a, T: ArrowNativeType>(
    mut values: &'a [T],
    valid: &BooleanBuffer,
    null: T,
    all: &mut Vec<T>,
) -> &'a [T] {
    const { assert!(size_of::<T>().is_power_of_two() && size_of::<T>() <= 32) };
    // The instruction moves bytes, so each row's bit is repeated for each byte of a value.
    let (lanes, bytes_of_value) = (64 / size_of::<T>(), (1_u64 << size_of::<T>()) - 1);
    // SAFETY: The array has at least the size of a vector.
    let nulls = unsafe { _mm512_loadu_si512([null; 64].as_ptr().cast()) };
    for word in valid.bit_chunks().iter() {
        if values.len() < 64 {
            break;
        }
        let (rows, mut taken) = (&mut all.spare_capacity_mut()[..64], 0);
        for first in (0..size_of::<T>()).map(|step| step * lanes) {
            let own = _pdep_u64(word >> first, u64::MAX / bytes_of_value);
            // SAFETY: `taken` is at most `first`, so both vectors end within the first 64 of `values` and `rows`.
            unsafe {
                let next = _mm512_loadu_si512(values.as_ptr().add(taken).cast());
                let spread = _mm512_mask_expand_epi8(nulls, own * bytes_of_value, next);
                _mm512_storeu_si512(rows.as_mut_ptr().add(first).cast(), spread);
            }
            taken += own.count_ones() as usize;
        }
        // SAFETY: Each of the 64 rows has been given the bytes of a value.
        unsafe { all.set_len(all.len() + 64) };
        values = &values[taken..];
    }
    values
}
