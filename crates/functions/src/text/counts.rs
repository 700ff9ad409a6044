//! Counts the characters of all the texts of a column, without a branch on the length of each.

use arrow::array::{Array, ByteView, MAX_INLINE_VIEW_LEN, StringViewArray};
use holdfast_interrupt::processor::Vectors;

/// A text of up to this length is read together with whatever follows it.
const STRIDE: usize = 128;

/// For each row, NULL or not, how many of its bytes continue a character. So that is 0 if it is ASCII.
pub fn continuation_bytes(texts: &StringViewArray) -> Vec<u32> {
    const ONES: u128 = u128::MAX / 255;
    let (buffers, mut counts) = (texts.data_buffers(), vec![0; texts.len()]);
    Vectors::widest().run(
        #[inline(always)]
        || {
            for (row, (count, view)) in counts.iter_mut().zip(texts.views()).enumerate() {
                let ByteView { length, buffer_index, offset, .. } = (*view).into();
                *count = if length <= MAX_INLINE_VIEW_LEN {
                    (((view >> 7 & !view >> 6) >> 32) & ONES).count_ones()
                } else if length as usize <= STRIDE
                    && let Some(bytes) = buffers[buffer_index as usize][offset as usize..].first_chunk()
                {
                    among_first(bytes, length as u8)
                } else {
                    holdfast_interrupt::check();
                    length - super::char_count(texts.value(row)) as u32
                };
            }
        },
    );
    counts
}

#[inline(always)]
fn among_first(bytes: &[u8; STRIDE], length: u8) -> u32 {
    // From the right place on, this has a one for each byte that counts.
    static ARE_WITHIN: [[u8; STRIDE]; 2] = [[1; STRIDE], [0; STRIDE]];
    let mut count = 0_u8;
    for (byte, is_within) in bytes.iter().zip(&ARE_WITHIN.as_flattened()[STRIDE - usize::from(length)..][..STRIDE]) {
        count = count.wrapping_add(u8::from((*byte as i8) < -64) & is_within);
    }
    count.into()
}

#[cfg(test)]
#[test]
fn the_other_bytes_are_the_characters() {
    use rand::prelude::*;
    let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let text = |length| String::from_iter((0..length).map(|_| ['a', 'a', 'é', '語', '😀'].choose(random).unwrap()));
    let texts = StringViewArray::from_iter_values((0..140).cycle().take(3000).map(text));
    for (text, count) in texts.iter().flatten().zip(continuation_bytes(&texts)) {
        assert_eq!(text.len() - count as usize, text.chars().count(), "{text}");
    }
}
