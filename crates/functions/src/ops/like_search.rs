//! `LIKE` for the patterns that only look for parts in order, such as `'%word%'` and `'%one%two%'`.
//!
//! Starting a search costs more than searching a short text. The texts of a batch mostly lie one after another in a few
//! buffers, so each such run is searched as one, for the longest part. Only a row that has it is looked at by itself.

use std::ops::Range;

use arrow::array::{Array, BooleanArray, BooleanBufferBuilder, ByteView, MAX_INLINE_VIEW_LEN, StringViewArray};
use memchr::memmem::Finder;

/// Searching so many bytes between two texts costs about as much as starting again.
const MOST_GAP_BYTES: usize = 128;

pub struct Parts {
    parts: Vec<Finder<'static>>,
    longest: usize,
}

/// Rows whose texts are in one buffer, in order and close together.
#[derive(Default)]
struct Run {
    buffer: usize,
    /// Each row, and where its text is in the buffer.
    rows: Vec<(usize, Range<usize>)>,
}

impl Parts {
    /// `None` for a pattern of another form.
    pub fn of(pattern: &str) -> Option<Self> {
        let inner = pattern.strip_prefix('%')?.strip_suffix('%').filter(|inner| !inner.contains(['_', '\\']))?;
        let parts = inner.split('%').filter(|part| !part.is_empty());
        let parts: Vec<_> = parts.map(|part| Finder::new(part).into_owned()).collect();
        Some(Self { longest: (0..parts.len()).max_by_key(|part| parts[*part].needle().len())?, parts })
    }

    pub fn are_in_each(&self, texts: &StringViewArray) -> BooleanArray {
        let (mut found, mut run, mut end) = (BooleanBufferBuilder::new(texts.len()), Run::default(), 0);
        found.append_n(texts.len(), false);
        for (row, &view) in texts.views().iter().enumerate() {
            let ByteView { length, buffer_index, offset, .. } = view.into();
            if length <= MAX_INLINE_VIEW_LEN {
                if length as usize >= self.parts[self.longest].needle().len() {
                    found.set_bit(row, self.are_in(texts.value(row).as_bytes()));
                }
                continue;
            }
            let (buffer, start) = (buffer_index as usize, offset as usize);
            if buffer != run.buffer || start.wrapping_sub(end) > MOST_GAP_BYTES {
                self.search(&run, texts, &mut found);
                run.buffer = buffer;
                run.rows.clear();
            }
            end = start + length as usize;
            run.rows.push((row, start..end));
        }
        self.search(&run, texts, &mut found);
        BooleanArray::new(found.finish(), texts.nulls().cloned())
    }

    fn are_in(&self, text: &[u8]) -> bool {
        self.parts.iter().try_fold(text, |rest, part| Some(&rest[part.find(rest)? + part.needle().len()..])).is_some()
    }

    fn search(&self, run: &Run, texts: &StringViewArray, found: &mut BooleanBufferBuilder) {
        let (Some((_, first)), Some((_, last))) = (run.rows.first(), run.rows.last()) else { return };
        holdfast_interrupt::check();
        let (bytes, part) = (&texts.data_buffers()[run.buffer][..last.end], &self.parts[self.longest]);
        let find = |from: usize| part.find(&bytes[from..]).map(|at| from + at);
        let Some(mut next) = find(first.start) else { return };
        for (row, text) in &run.rows {
            if next < text.start {
                let Some(later) = find(text.start) else { return };
                next = later;
            }
            if next + part.needle().len() <= text.end && (self.parts.len() == 1 || self.are_in(&bytes[text.clone()])) {
                found.set_bit(*row, true);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{AsArray, UInt32Array};
    use arrow::compute::kernels::comparison::like;
    use arrow::compute::take;
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn it_agrees_with_arrow_however_the_texts_lie() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let word = |random: &mut ChaCha8Rng, letters: &[char], most: usize| -> String {
            (0..random.random_range(0..most)).map(|_| letters.choose(random).unwrap()).collect()
        };
        let all = StringViewArray::from_iter_values((0..1000).map(|_| word(random, &['a', 'b', 'é', '\n'], 40)));
        for case in 0..300 {
            let pattern = format!("%a{}%", word(random, &['a', 'b', 'é', '%'], 7));
            let mut rows: Vec<_> = (0..1000).filter(|_| random.random_bool([1., 0.5, 0.1][case % 3])).collect();
            if case % 4 == 0 {
                rows.extend_from_within(..);
                rows.shuffle(random);
            }
            let rows = UInt32Array::from_iter(rows.into_iter().map(|row| random.random_bool(0.9).then_some(row)));
            let texts = take(&all, &rows, None).unwrap();
            let expected = like(&texts, &StringViewArray::new_scalar(&pattern)).unwrap();
            assert_eq!(Parts::of(&pattern).unwrap().are_in_each(texts.as_string_view()), expected, "{pattern}");
        }
    }
}
