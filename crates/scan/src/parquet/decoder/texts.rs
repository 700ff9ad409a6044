//! Texts and bytes, as views into their pages. Nothing is copied, and UTF-8 is checked for many values at once.

#![allow(unsafe_code, reason = "Arrow would check each view again, one by one")]

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryViewArray, MAX_INLINE_VIEW_LEN, StringViewArray, make_view};
use arrow::buffer::Buffer;
use arrow::datatypes::DataType;
use bytes::Bytes;
use holdfast_interrupt::processor::prefetch;

use super::cursor::{Cursor, Stored};
use crate::parquet::block::NEGLIGIBLE_BYTES;
use crate::vector::spread;

const PREFETCH_BYTES: usize = 2048;

/// Values that have been read. Each view is within its buffer, and the dictionary's buffer comes first.
pub struct Views {
    views: Vec<u128>,
    buffers: Vec<Buffer>,
    are_utf8: bool,
}

/// Gives bytes in place of text that is not UTF-8. `None` if the cursor cannot read a page.
///
/// `entries` keeps the dictionary from one call to the next.
pub fn read(
    cursor: &mut Cursor,
    rows: Range<usize>,
    data_type: &DataType,
    entries: &mut Option<Views>,
) -> Option<ArrayRef> {
    let mut all = Views { views: Vec::with_capacity(rows.len()), buffers: vec![Buffer::default()], are_utf8: true };
    let nulls = cursor.read(rows, |cursor, count| match cursor.values_and_dictionary()? {
        (Stored::Plain(bytes), _) => all.append_plain(bytes, count),
        (Stored::Indices(indices), dictionary) => {
            if entries.is_none() {
                let mut read = Views { views: Vec::new(), buffers: Vec::new(), are_utf8: true };
                read.append_plain(&mut dictionary?.bytes.clone(), dictionary?.entries)?;
                *entries = Some(read);
            }
            let entries = entries.as_ref()?;
            (all.buffers[0], all.are_utf8) = (entries.buffers[0].clone(), all.are_utf8 && entries.are_utf8);
            indices.look_up(count, &entries.views, |view| *view, &mut all.views)
        }
    })?;
    let views = if let Some(nulls) = &nulls { spread(&all.views, nulls.inner(), 0) } else { all.views };
    // SAFETY: There is a view for each row, which is empty or was made by `append_plain`. That function has checked that it
    // lies within its buffer, and has cleared `are_utf8` unless its bytes are UTF-8.
    Some(unsafe {
        match data_type.is_string() && all.are_utf8 {
            true => Arc::new(StringViewArray::new_unchecked(views.into(), all.buffers.into(), nulls)),
            false => Arc::new(BinaryViewArray::new_unchecked(views.into(), all.buffers.into(), nulls)),
        }
    })
}

impl Views {
    /// Takes so many values in the `PLAIN` encoding off `bytes`, as one more buffer. `None` if there are not so many.
    fn append_plain(&mut self, bytes: &mut Bytes, count: usize) -> Option<()> {
        let (stored, buffer) = (&bytes[..], u32::try_from(self.buffers.len()).ok()?);
        let (mut end, mut unchecked) = (0, 0);
        for _ in 0..count {
            // Each length says where the next is, so a cache miss would stop the whole loop.
            prefetch(stored, end + PREFETCH_BYTES);
            let (length, rest) = stored[end..].split_first_chunk()?;
            let (length, start) = (u32::from_le_bytes(*length), end + 4);
            let (value, offset) = (rest.get(..length as usize)?, u32::try_from(start).ok()?);
            self.views.push(match stored[end..].first_chunk() {
                Some(head) => view_of(u128::from_le_bytes(*head), buffer, offset),
                None => make_view(value, buffer, offset),
            });
            // A length whose bytes are all ASCII can be checked together with the values around it.
            if length & 0x8080_8080 != 0 {
                self.check_utf8(&stored[unchecked..end]);
                unchecked = start;
            }
            end = start + value.len();
        }
        self.check_utf8(&stored[unchecked..end]);
        let values = bytes.split_to(end);
        // A small buffer may leave the scan with its rows, and must not keep a large page in memory.
        self.buffers.push(if end <= NEGLIGIBLE_BYTES { Buffer::from(&values[..]) } else { Buffer::from(values) });
        Some(())
    }

    fn check_utf8(&mut self, bytes: &[u8]) {
        self.are_utf8 = self.are_utf8 && simdutf8::basic::from_utf8(bytes).is_ok();
    }
}

/// `head` is the first 16 bytes from a value's length on. A view starts as those do, and this makes it without a branch.
fn view_of(head: u128, buffer: u32, offset: u32) -> u128 {
    let length = head as u32;
    let inline = head & u128::MAX >> (8 * MAX_INLINE_VIEW_LEN.saturating_sub(length));
    let pointing = u128::from(head as u64) | u128::from(buffer) << 64 | u128::from(offset) << 96;
    std::hint::select_unpredictable(length <= MAX_INLINE_VIEW_LEN, inline, pointing)
}
