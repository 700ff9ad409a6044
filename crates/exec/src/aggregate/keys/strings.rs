//! Numbers distinct strings, and keeps one copy of each.
//!
//! Finding a known string reads its bucket, its view and its text. In a large table each is a cache miss, so each is
//! prefetched for many rows before the next is needed.

use std::ops::Deref;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, ByteView, MAX_INLINE_VIEW_LEN, StringViewArray};
use datafusion::arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use datafusion::common::{Result, resources_err};
use holdfast_columns::plain;
use holdfast_interrupt::processor::{prefetch, prefetch_text};
use xxhash_rust::xxh3::xxh3_64;

use super::Keys;
use super::index::{BLOCK, Index, Store, hash_words, shortened};

/// Numbers stay below it.
const MOST_STRINGS: u32 = 1 << 31;
/// Each buffer of text is twice the one before, up to this.
const BUFFER_BYTES: usize = 4 << 20;
/// The view that stands for NULL. No string has it, since it has bytes but no length.
const NULL: u128 = u128::MAX << 32;

#[derive(Default)]
pub struct Strings {
    index: Index,
    kept: Kept,
}

/// Each view is `NULL`, an inlined string, or the place in `buffers` of a copy of a whole string.
#[derive(Default)]
struct Kept {
    /// By number.
    views: Vec<u128>,
    buffers: Vec<Vec<u8>>,
    text_bytes: usize,
    null: Option<usize>,
}

/// The strings of some rows, beside those that have numbers.
struct Lookup<'a> {
    kept: &'a mut Kept,
    views: &'a [u128],
    buffers: &'a [Buffer],
}

impl Strings {
    /// New strings, and NULL, take the next numbers.
    pub fn numbers(&mut self, column: &StringViewArray) -> Result<Vec<u32>> {
        if self.len() + column.len() >= MOST_STRINGS as usize {
            return resources_err!("one task has over two billion strings");
        }
        let ((mut places, views), buffers) = (without_repeats(column), &column.data_buffers()[..]);
        let hash = |&view: &u128| match is_inlined(view) {
            true => hash_words([view as u64, (view >> 64) as u64]),
            false => shortened(xxh3_64(text(buffers, view))),
        };
        let hashes = Vec::from_iter(views.iter().map(hash));
        let numbers = self.index.numbers(&hashes, &mut Lookup { kept: &mut self.kept, views: &views, buffers });
        places.iter_mut().for_each(|place| *place = numbers[*place as usize]);
        Ok(places)
    }

    /// By number.
    #[allow(unsafe_code, reason = "checking UTF-8 again costs more than finding the groups, unless it is ASCII")]
    pub fn into_array(self) -> StringViewArray {
        let Kept { mut views, buffers, null, .. } = self.kept;
        let nulls = null.map(|null| {
            views[null] = 0;
            NullBuffer::new(BooleanBuffer::collect_bool(views.len(), |number| number != null))
        });
        let buffers: Arc<[Buffer]> = buffers.into_iter().map(Buffer::from_vec).collect();
        // SAFETY: Every view is that of a string of a valid array, or zero. One that is not inlined has been pointed
        // at a whole copy of its text by `Kept::copy`, and buffers are only appended to. `nulls` has a bit for each.
        let array = unsafe { StringViewArray::new_unchecked(views.into(), buffers, nulls) };
        debug_assert!(array.to_data().validate_full().is_ok());
        array
    }
}

impl Kept {
    /// Gives the view of the copy.
    fn copy(&mut self, view: u128, text: &[u8]) -> u128 {
        if self.buffers.last().is_none_or(|last| last.capacity() - last.len() < text.len()) {
            let capacity = self.text_bytes.clamp(256, BUFFER_BYTES).max(text.len());
            self.buffers.push(Vec::with_capacity(capacity));
            self.text_bytes += capacity;
        }
        let number = self.buffers.len() - 1;
        let offset = self.buffers[number].len();
        self.buffers[number].extend_from_slice(text);
        ByteView::from(view).with_buffer_index(number as u32).with_offset(offset as u32).into()
    }
}

impl Store for Lookup<'_> {
    fn prefetch(&self, number: u32) {
        prefetch(&self.kept.views, number as usize);
    }

    fn is_equal(&self, row: usize, number: u32) -> bool {
        let (view, known) = (self.views[row], self.kept.views[number as usize]);
        may_be_equal(view, known) && (is_inlined(view) || text(self.buffers, view) == text(&self.kept.buffers, known))
    }

    #[inline]
    fn push(&mut self, row: usize) {
        let view = self.views[row];
        if view == NULL {
            self.kept.null = Some(self.kept.views.len());
        }
        let view = if is_inlined(view) { view } else { self.kept.copy(view, text(self.buffers, view)) };
        self.kept.views.push(view);
    }

    fn confirm(&mut self, start: usize, numbers: &[u32], firsts: &[u32]) -> bool {
        // Until they are confirmed, the views of new strings point into the column's own buffers.
        let known = self.kept.views.len();
        self.kept.views.extend(firsts.iter().map(|row| self.views[*row as usize]));
        // The rows whose texts must be compared: those that are not inlined, nor the first of their number.
        let (mut long, mut count, mut next, mut all_equal) = ([0; BLOCK], 0, known as u32, true);
        for (row, (&view, &number)) in self.views[start..].iter().zip(numbers).enumerate() {
            all_equal &= may_be_equal(view, self.kept.views[number as usize]);
            long[count] = row;
            count += usize::from(!is_inlined(view) & (number != next));
            next += u32::from(number == next);
        }
        let text_of_number = |row: usize| match numbers[row] as usize {
            number if number < known => text(&self.kept.buffers, self.kept.views[number]),
            number => text(self.buffers, self.kept.views[number]),
        };
        if all_equal {
            long[..count].iter().for_each(|row| prefetch_text(text_of_number(*row)));
            all_equal =
                long[..count].iter().all(|row| text(self.buffers, self.views[start + row]) == text_of_number(*row));
        }
        self.kept.views.truncate(known);
        if all_equal {
            firsts.iter().for_each(|row| self.push(*row as usize));
        }
        all_equal
    }
}

/// Compares all that two views say of their strings: the whole if it is inlined, and else its length and first bytes.
fn may_be_equal(view: u128, other: u128) -> bool {
    let difference = view ^ other;
    (difference as u64 == 0) & (!is_inlined(view) | ((difference >> 64) as u64 == 0))
}

/// For a view that is not inlined.
fn text(buffers: &[impl Deref<Target = [u8]>], view: u128) -> &[u8] {
    let ByteView { length, buffer_index, offset, .. } = view.into();
    &buffers[buffer_index as usize][offset as usize..][..length as usize]
}

fn is_inlined(view: u128) -> bool {
    view as u32 <= MAX_INLINE_VIEW_LEN
}

/// Strings that come from a dictionary or a join repeat as the very same view, so most rows need no look at the text.
/// Gives for each row a place among the views that do, and those views.
fn without_repeats(column: &StringViewArray) -> (Vec<u32>, Vec<u128>) {
    const RECENT: usize = 1024;
    // No view has all its bits set: that string would not fit its buffer.
    let mut recent = [(u128::MAX, 0); RECENT];
    let (nulls, mut novel) = (column.nulls(), Vec::with_capacity(column.len()));
    let place = |(row, &view): (usize, &u128)| {
        let view = if nulls.is_some_and(|nulls| nulls.is_null(row)) { NULL } else { view };
        let hash = (view as u64 ^ ((view >> 64) as u64).rotate_left(7)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let entry = &mut recent[(hash >> (u64::BITS - RECENT.trailing_zeros())) as usize];
        if entry.0 != view {
            *entry = (view, novel.len() as u32);
            novel.push(view);
        }
        entry.1
    };
    (column.views().iter().enumerate().map(place).collect(), novel)
}

impl Keys for Strings {
    fn intern(&mut self, columns: &[ArrayRef], _: usize, groups: &mut Vec<usize>) -> Result<()> {
        super::set_groups(groups, &self.numbers(plain(&columns[0])?.as_string_view())?);
        Ok(())
    }

    fn len(&self) -> usize {
        self.kept.views.len()
    }

    fn bytes(&self) -> usize {
        self.index.bytes() + self.kept.views.capacity() * size_of::<u128>() + self.kept.text_bytes
    }

    fn finish(self: Box<Self>) -> Result<Vec<ArrayRef>> {
        Ok(vec![Arc::new(self.into_array())])
    }
}
