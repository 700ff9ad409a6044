//! Dictionary encoding, for a column of string views that has few values, such as a status or a country.
//!
//! ```text
//! strings = 0 | lengths, as words | bytes
//!         | the number of values (1 byte) | their lengths (1 byte each) | their bytes | a code for each row, as words
//! ```
//!
//! The values are found once for all staged rows, and then only codes are moved. Each block repeats the dictionary, so that
//! it can be read alone. A reader's views share the dictionary's bytes, and no string is copied for a row.

use std::ops::Range;

use arrow::array::{ArrayData, ByteView, MAX_INLINE_VIEW_LEN, make_view};
use arrow::error::ArrowError;

use super::values::{Span, Values};
use super::{take, words};
use crate::Corrupt;

/// Leads a block's strings if they have no dictionary.
pub(super) const PLAIN: u8 = 0;
const MOST_VALUES: usize = 64;
const MOST_VALUE_BYTES: usize = 64;
/// The hash table is sparse, so that nearly every value is found at the first try.
const SLOT_BITS: u32 = 12;
const RECENT_BITS: u32 = 8;

pub(super) struct Encoded {
    values: Vec<Vec<u8>>,
    /// The dictionary as a block stores it.
    stored: Vec<u8>,
    /// In the order of the partitions.
    codes: Vec<i8>,
}

impl Encoded {
    /// `None` if there are too many values or too long a one, which usually shows within the first hundred rows.
    pub fn scatter(parts: &[(Range<usize>, ArrayData)], places: &[u32]) -> Option<Self> {
        let (mut table, mut codes) =
            (Table { slots: [-1; 1 << SLOT_BITS], entries: Vec::new() }, vec![0; places.len()]);
        for (rows, part) in parts {
            let buffers: Vec<&[u8]> = part.buffers()[1..].iter().map(|buffer| buffer.as_slice()).collect();
            // Rows from a file's dictionary repeat the very same views, whose texts need not be read again.
            // No view has all its bits set.
            let mut recent = [(u128::MAX, 0); 1 << RECENT_BITS];
            for (place, &view) in places[rows.clone()].iter().zip(part.buffer::<u128>(0)) {
                let known = &mut recent[slot_of(view as u64, (view >> 64) as u64, RECENT_BITS)];
                if known.0 != view {
                    *known = (view, table.code_of(view, &buffers)?);
                }
                codes[*place as usize] = known.1;
            }
        }
        let values: Vec<_> = table.entries.into_iter().map(|(_, value)| value).collect();
        let mut stored = vec![values.len() as u8];
        stored.extend(values.iter().map(|value| value.len() as u8));
        stored.extend(values.iter().flatten());
        Some(Self { values, stored, codes })
    }
}

fn slot_of(low: u64, high: u64, bits: u32) -> usize {
    ((low ^ high.rotate_left(7)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - bits)) as usize
}

struct Table {
    /// Codes, or -1.
    slots: [i8; 1 << SLOT_BITS],
    /// Each value with its key: its view if that holds all of it, and otherwise its length and its first and last bytes.
    entries: Vec<(u128, Vec<u8>)>,
}

impl Table {
    fn code_of(&mut self, view: u128, buffers: &[&[u8]]) -> Option<i8> {
        let ByteView { length, buffer_index, offset, .. } = view.into();
        let long = (length > MAX_INLINE_VIEW_LEN)
            .then(|| &buffers[buffer_index as usize][offset as usize..][..length as usize]);
        let last = long.and_then(<[u8]>::last_chunk).map_or((view >> 64) as u64, |last| u64::from_le_bytes(*last));
        let key = u128::from(last) << 64 | u128::from(view as u64);
        let mut slot = slot_of(view as u64, last, SLOT_BITS);
        while let Some((own_key, value)) = self.entries.get(self.slots[slot] as usize) {
            if *own_key == key && long.is_none_or(|long| long == value) {
                return Some(self.slots[slot]);
            }
            slot = (slot + 1) % self.slots.len();
        }
        if self.entries.len() == MOST_VALUES || length as usize > MOST_VALUE_BYTES {
            return None;
        }
        self.slots[slot] = self.entries.len() as i8;
        self.entries.push((key, long.map_or_else(|| view.to_le_bytes()[4..][..length as usize].to_vec(), Vec::from)));
        Some(self.slots[slot])
    }
}

impl Values for Encoded {
    fn bytes(&self, rows: &Range<usize>) -> usize {
        rows.len() * (size_of::<u128>() + self.stored.len() / self.values.len())
    }

    fn put(&self, span: &Span, out: &mut Vec<u8>) -> Result<usize, ArrowError> {
        let codes = &self.codes[span.rows.clone()];
        let values = codes.iter().map(|code| &self.values[*code as usize]);
        let (bytes, long_bytes) = values.clone().map(Vec::len).fold((0, 0), |(all, long), length| {
            (all + length, long + length * usize::from(length > MAX_INLINE_VIEW_LEN as usize))
        });
        if self.stored.len() < bytes {
            out.extend_from_slice(&self.stored);
            words::put(out, codes);
        } else {
            out.push(PLAIN);
            words::put(out, &Vec::from_iter(values.clone().map(|value| value.len() as i32)));
            values.for_each(|value| out.extend_from_slice(value));
        }
        // Whoever keeps some of these rows will copy each one's string.
        Ok(codes.len() * size_of::<u128>() + long_bytes)
    }
}

/// The views of several blocks, of which some have a dictionary.
#[derive(Default)]
pub(super) struct Decoded {
    pub views: Vec<u128>,
    /// The strings that the views refer to or repeat, one after another.
    pub data: Vec<u8>,
    pub lengths: Vec<i32>,
    codes: Vec<i8>,
}

impl Decoded {
    /// Takes one block's strings off `from`.
    pub fn append(&mut self, from: &mut &[u8], rows: usize) -> Result<(), Corrupt> {
        let (count, first) = (take(from, 1)?[0], self.lengths.len());
        match count {
            PLAIN => words::take_into(from, rows, &mut self.lengths)?,
            _ => self.lengths.extend(take(from, count.into())?.iter().map(|length| i32::from(*length))),
        }
        let first_view = self.views.len();
        for length in &self.lengths[first..] {
            let value = take(from, *length as u32 as usize)?;
            self.views.push(make_view(value, 0, self.data.len() as u32));
            self.data.extend_from_slice(value);
        }
        if self.data.len() > i32::MAX as usize {
            return Err(Corrupt("strings are too long for one batch"));
        }
        if count != PLAIN {
            let dictionary = self.views.split_off(first_view);
            self.codes.clear();
            words::take_into(from, rows, &mut self.codes)?;
            if self.codes.iter().any(|code| *code as u8 >= count) {
                return Err(Corrupt("a code is not in its dictionary"));
            }
            self.views.extend(self.codes.iter().map(|code| dictionary[usize::from(*code as u8)]));
        }
        Ok(())
    }
}
