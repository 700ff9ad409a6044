//! Numbers distinct strings, and keeps one copy of each.
//!
//! Finding a known string reads its slot, its view and its text. In a large table each is a cache miss, so each is done
//! for many rows before the next begins.

use std::hint::black_box;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, ByteView, MAX_INLINE_VIEW_LEN, StringViewArray};
use datafusion::arrow::buffer::{Buffer, NullBuffer};
use datafusion::common::{Result, resources_err};
use xxhash_rust::xxh3::xxh3_64;

use super::{BLOCK, Keys};

/// Numbers stay below it.
pub const MOST_STRINGS: u32 = 1 << 31;
const CACHED_STRINGS: usize = 1 << 13;
/// Each buffer of text is twice the one before, up to this.
const BUFFER_BYTES: usize = 4 << 20;
const NUMBER_BITS: u64 = 0xffff_ffff;

#[derive(Default)]
pub struct Strings {
    /// The high half of a string's hash, over its number plus one. Zero if free.
    slots: Vec<u64>,
    /// By number.
    views: Vec<u128>,
    buffers: Vec<Vec<u8>>,
    text_bytes: usize,
    null: Option<u32>,
}

impl Strings {
    /// New strings, and NULL, take the next numbers.
    pub fn numbers(&mut self, column: &StringViewArray) -> Result<Vec<u32>> {
        if self.views.len() + column.len() >= MOST_STRINGS as usize {
            return resources_err!("one task has over two billion strings");
        }
        let (mut places, novel) = without_repeats(column);
        let mut numbers = Vec::with_capacity(novel.len());
        for rows in novel.chunks(BLOCK) {
            if 2 * (self.views.len() + BLOCK) > self.slots.len() {
                self.grow();
            }
            self.find(column, rows, &mut numbers);
        }
        places.iter_mut().for_each(|place| *place = numbers[*place as usize]);
        Ok(places)
    }

    /// For a string of up to 12 bytes, that will never be looked for.
    pub fn add_inlined(&mut self, view: u128) -> u32 {
        self.views.push(view);
        self.views.len() as u32 - 1
    }

    /// By number.
    pub fn into_array(self) -> Result<StringViewArray> {
        let nulls = self.null.map(|null| NullBuffer::from_iter((0..self.views.len() as u32).map(|at| at != null)));
        let buffers: Vec<_> = self.buffers.into_iter().map(Buffer::from_vec).collect();
        Ok(StringViewArray::try_new(self.views.into(), buffers, nulls)?)
    }

    /// From the high bits, so that growing the table writes it from front to back.
    fn home(slots: &[u64], hash: u64) -> usize {
        (hash >> (u64::BITS - slots.len().trailing_zeros())) as usize
    }

    fn grow(&mut self) {
        let factor = if self.slots.len() < 1 << 20 { 4 } else { 2 };
        let mut slots = vec![0; (self.slots.len() * factor).max(4 * BLOCK)];
        let last = slots.len() - 1;
        for slot in self.slots.iter().filter(|slot| **slot != 0) {
            let mut index = Self::home(&slots, *slot);
            while slots[index] != 0 {
                index = (index + 1) & last;
            }
            slots[index] = *slot;
        }
        self.slots = slots;
    }

    fn find(&mut self, column: &StringViewArray, rows: &[u32], numbers: &mut Vec<u32>) {
        let views = column.views();
        let text = |row: u32| column.value(row as usize).as_bytes();
        let mut hashes = [0; BLOCK];
        for (hash, &row) in hashes.iter_mut().zip(rows) {
            let view = views[row as usize];
            *hash = if is_inlined(view) { xxh3_64(&view.to_le_bytes()) } else { xxh3_64(text(row)) } & !NUMBER_BITS;
        }
        if self.views.len() > CACHED_STRINGS {
            self.touch(&hashes[..rows.len()]);
        }
        for (&row, hash) in rows.iter().zip(hashes) {
            if column.is_null(row as usize) {
                let null = self.null.unwrap_or_else(|| self.add_inlined(0));
                numbers.push(*self.null.insert(null));
                continue;
            }
            let (view, mut index) = (views[row as usize], Self::home(&self.slots, hash));
            // The low half of a view has the length and the first four bytes.
            let is_it = |known: u128| match is_inlined(view) {
                true => known == view,
                false => known as u64 == view as u64 && self.text(known) == text(row),
            };
            let number = |slot: u64| (slot & NUMBER_BITS) as u32 - 1;
            while let slot @ 1.. = self.slots[index]
                && !(slot & !NUMBER_BITS == hash && is_it(self.views[number(slot) as usize]))
            {
                index = (index + 1) & (self.slots.len() - 1);
            }
            if self.slots[index] == 0 {
                let view = if is_inlined(view) { view } else { self.keep(view, text(row)) };
                self.views.push(view);
                self.slots[index] = hash | self.views.len() as u64;
            }
            numbers.push(number(self.slots[index]));
        }
    }

    /// The loads of each pass do not depend on one another, so their cache misses overlap.
    fn touch(&self, hashes: &[u64]) {
        let (mut found, mut count) = ([0; BLOCK], 0);
        black_box(hashes.iter().fold(0, |any, hash| any | self.slots[Self::home(&self.slots, *hash)]));
        for hash in hashes {
            let slot = self.slots[Self::home(&self.slots, *hash)];
            found[count] = (slot & NUMBER_BITS).wrapping_sub(1) as usize;
            count += usize::from((slot & !NUMBER_BITS == *hash) & (slot != 0));
        }
        let views = found[..count].iter().map(|number| self.views[*number]);
        black_box(views.clone().fold(0, |any, view| any | view as u64));
        let texts = views.filter(|view| !is_inlined(*view)).map(|view| self.text(view));
        black_box(texts.fold(0, |any, text| any | text[0] | text[text.len() - 1]));
    }

    fn text(&self, view: u128) -> &[u8] {
        let ByteView { length, buffer_index, offset, .. } = view.into();
        &self.buffers[buffer_index as usize][offset as usize..][..length as usize]
    }

    /// Gives the view of the copy.
    fn keep(&mut self, view: u128, text: &[u8]) -> u128 {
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

fn is_inlined(view: u128) -> bool {
    view as u32 <= MAX_INLINE_VIEW_LEN
}

/// Strings that come from a dictionary or a join repeat as the very same view, so most rows need no look at the text.
/// Gives the rows that do, and for each row the place among those of one that it equals.
fn without_repeats(column: &StringViewArray) -> (Vec<u32>, Vec<u32>) {
    const RECENT: usize = 1024;
    // No view has all its bits set, or all but one: that string would not fit its buffer.
    const NULL: u128 = u128::MAX - 1;
    let mut recent = [(u128::MAX, 0); RECENT];
    let (nulls, mut novel) = (column.nulls(), Vec::new());
    let place = |(row, &view): (usize, &u128)| {
        let view = if nulls.is_some_and(|nulls| nulls.is_null(row)) { NULL } else { view };
        let hash = (view as u64 ^ ((view >> 64) as u64).rotate_left(7)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let entry = &mut recent[(hash >> (u64::BITS - RECENT.trailing_zeros())) as usize];
        if entry.0 != view {
            *entry = (view, novel.len() as u32);
            novel.push(row as u32);
        }
        entry.1
    };
    (column.views().iter().enumerate().map(place).collect(), novel)
}

impl Keys for Strings {
    fn intern(&mut self, columns: &[ArrayRef], _: usize, groups: &mut Vec<usize>) -> Result<()> {
        groups.clear();
        groups.extend(self.numbers(columns[0].as_string_view())?.into_iter().map(|number| number as usize));
        Ok(())
    }

    fn len(&self) -> usize {
        self.views.len()
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.slots[..]) + self.views.capacity() * size_of::<u128>() + self.text_bytes
    }

    fn finish(self: Box<Self>) -> Result<Vec<ArrayRef>> {
        Ok(vec![Arc::new(self.into_array()?)])
    }
}
