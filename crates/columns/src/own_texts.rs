//! Copies the texts of some rows out of their pages, so that whoever keeps the rows does not keep the pages.
//!
//! Arrow's `gc` makes one copy for each text. Neighbouring rows of a page lie only a length apart, so here they share one.

use std::ops::Range;

use arrow::array::{Array, ByteView, MAX_INLINE_VIEW_LEN, StringViewArray};
use arrow::buffer::ScalarBuffer;
use holdfast_interrupt::processor::{PREFETCH_ROWS, Vectors, prefetch};

/// The length that precedes each text of a page. A gap of up to this size is copied too.
const GAP_BYTES: usize = 4;
const CACHE_LINE_BYTES: usize = 64;

/// The total length of the texts that do not fit their views, with a text that rows share counted for each.
pub fn long_text_bytes(views: &ScalarBuffer<u128>) -> usize {
    let (views, _) = views.inner().typed_data::<u32>().as_chunks::<4>();
    Vectors::widest().run(
        #[inline(always)]
        || {
            let mut total = 0;
            for &[length, ..] in views {
                total += if length > MAX_INLINE_VIEW_LEN { length as usize } else { 0 };
            }
            total
        },
    )
}

#[allow(unsafe_code, reason = "Arrow would check each text again")]
pub fn own_texts(texts: &StringViewArray) -> StringViewArray {
    let (rows, text_bytes) = (long_rows(texts.views()), long_text_bytes(texts.views()));
    let most_bytes = text_bytes + rows.len() * GAP_BYTES;
    if most_bytes == 0 || most_bytes > i32::MAX as usize {
        return texts.gc();
    }
    let (buffers, mut views, mut bytes) =
        (texts.data_buffers(), texts.views().to_vec(), Vec::with_capacity(most_bytes));
    // To copy a short text costs less than a branch that cannot tell whether it has a neighbour.
    let joins_neighbours = text_bytes > rows.len() * CACHE_LINE_BYTES / 2;
    // The part of one buffer that is to be copied next.
    let (mut buffer, mut run) = (0, 0..0);
    for (number, row) in rows.iter().enumerate() {
        // The texts that a join or a sort has gathered lie anywhere.
        if let Some(ahead) = rows.get(number + PREFETCH_ROWS).map(|row| ByteView::from(views[*row])) {
            let (buffer, start) = (&buffers[ahead.buffer_index as usize], ahead.offset as usize);
            prefetch(buffer, start);
            prefetch(buffer, start + CACHE_LINE_BYTES - 1);
        }
        let long = ByteView::from(views[*row]);
        let start = long.offset as usize;
        let is_near = || long.buffer_index as usize == buffer && start.wrapping_sub(run.end) <= GAP_BYTES;
        // Functions have a quick path for buffers that are all ASCII, which a length in a gap must not spoil.
        if !joins_neighbours || !is_near() || !long.length.to_le_bytes().is_ascii() {
            append(&mut bytes, &buffers[buffer], run);
            (buffer, run) = (long.buffer_index as usize, start..start);
        }
        run.end = start + long.length as usize;
        views[*row] = long.with_buffer_index(0).with_offset((bytes.len() + start - run.start) as u32).into();
    }
    append(&mut bytes, &buffers[buffer], run);
    // SAFETY: The views are those of a valid array. Each that is not inlined now points to its text's place in the copy of
    // its run, and every run has been copied.
    unsafe { StringViewArray::new_unchecked(views.into(), [bytes.into()].into(), texts.nulls().cloned()) }
}

/// The rows whose texts do not fit their views. No branch depends on a row.
fn long_rows(views: &[u128]) -> Vec<usize> {
    let (mut rows, mut count) = (vec![0; views.len()], 0);
    for (row, view) in views.iter().enumerate() {
        rows[count] = row;
        count += usize::from(*view as u32 > MAX_INLINE_VIEW_LEN);
    }
    rows.truncate(count);
    rows
}

/// A short run is copied with whatever follows it, since a copy of a fixed size has no branch.
#[inline(always)]
fn append(bytes: &mut Vec<u8>, buffer: &[u8], run: Range<usize>) {
    match buffer[run.start..].first_chunk::<CACHE_LINE_BYTES>() {
        Some(line) if run.len() <= line.len() && line.len() <= bytes.capacity() - bytes.len() => {
            let end = bytes.len() + run.len();
            bytes.extend_from_slice(line);
            bytes.truncate(end);
        }
        _ => bytes.extend_from_slice(&buffer[run]),
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::StringViewBuilder;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn the_lengths_in_a_page_do_not_make_ascii_look_otherwise() {
        let (lengths, mut texts, mut end) = ([20_u32, 200, 30, 400, 13], StringViewBuilder::new(), 0);
        let stored = |length: u32| [&length.to_le_bytes()[..], &vec![b'a'; length as usize]].concat();
        texts.append_block(lengths.map(stored).concat().into());
        for length in lengths {
            texts.try_append_view(0, end + 4, length).unwrap();
            end += 4 + length;
        }
        assert!(own_texts(&texts.finish()).data_buffers()[0].is_ascii());
    }

    #[test]
    fn long_neighbours_are_copied_together_and_short_ones_apart() {
        for (length, gaps) in [(20, 0), (70, 99)] {
            let mut texts = StringViewBuilder::new();
            texts.append_block(Vec::from_iter((0..10_000).map(|byte| (byte % 127) as u8)).into());
            (0..100).for_each(|row| texts.try_append_view(0, row * (length + 4), length).unwrap());
            let texts = texts.finish();
            let owned = own_texts(&texts);
            assert_eq!((&owned, owned.data_buffers()[0].len()), (&texts, 100 * length as usize + 4 * gaps));
        }
    }

    #[test]
    fn texts_stay_the_same_however_they_lie_in_their_buffers() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for rows in 0..300 {
            let (mut texts, mut buffer, mut end) = (StringViewBuilder::new(), 0, 0);
            for _ in 0..2 {
                texts.append_block(Vec::from_iter((0..20_000).map(|_| random.random_range(0..128_u8))).into());
            }
            for _ in 0..rows {
                match random.random_range(0..10) {
                    0 => texts.append_null(),
                    1 => buffer = 1 - buffer,
                    2 => end = random.random_range(0..=end),
                    _ => {}
                }
                let (start, length) = (end + random.random_range(0..7), random.random_range(0..50));
                texts.try_append_view(buffer, start, length).unwrap();
                end = start + length;
            }
            let texts = texts.finish();
            let owned = own_texts(&texts);
            owned.to_data().validate_full().unwrap();
            assert_eq!(owned, texts);
            let kept: usize = owned.data_buffers().iter().map(|buffer| buffer.capacity()).sum();
            assert!(kept <= texts.total_buffer_bytes_used() + GAP_BYTES * rows);
        }
    }
}
