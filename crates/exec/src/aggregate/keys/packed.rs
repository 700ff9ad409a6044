//! Packs a row's keys into a few words, each string as a number of its own.
//!
//! Finding its group then takes one look at one slot, however many columns there are.

use std::hint::black_box;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use datafusion::arrow::compute::{concat, take};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, resources_err};
use datafusion::physical_plan::aggregates::group_values::GroupValues;

use super::Keys;
use super::general::general;

/// Where one column goes in a packed key.
pub struct Lane {
    word: usize,
    shift: u32,
    strings: Option<Box<dyn GroupValues>>,
}

/// Also gives the number of words that they take. None if a column cannot be packed, as floats cannot: their bits
/// differ where their values are equal.
pub fn lanes(fields: &[FieldRef]) -> Result<Option<(Vec<Lane>, usize)>> {
    let (mut lanes, mut words, mut half_full) = (Vec::new(), 0, None);
    for field in fields {
        let is_string = field.data_type() == &DataType::Utf8View;
        let width = if is_string { Some(4) } else { field.data_type().primitive_width() };
        let by_bits = !field.data_type().is_floating() && !matches!(field.data_type(), DataType::Interval(_));
        let Some(width) = width.filter(|width| *width <= 16 && by_bits) else { return Ok(None) };
        let (word, shift) = match half_full.take_if(|_| width <= 4) {
            Some(word) => (word, 32),
            None => {
                half_full = if width <= 4 { Some(words) } else { half_full };
                words += width.div_ceil(8);
                (words - width.div_ceil(8), 0)
            }
        };
        let strings = is_string.then(|| general(vec![Arc::new(Field::new("", DataType::Utf8View, true))]));
        lanes.push(Lane { word, shift, strings: strings.transpose()? });
    }
    Ok(Some((lanes, words)))
}

/// A key's last word has a bit in its high half for each column that is NULL. In a slot, the low half is the group's
/// number plus one, or zero if the slot is free.
pub struct Packed<const WORDS: usize> {
    lanes: Vec<Lane>,
    slots: Vec<[u64; WORDS]>,
    groups: usize,
    /// By column, the keys of the groups that each batch added.
    firsts: Vec<Vec<ArrayRef>>,
    firsts_bytes: usize,
    packed: Vec<[u64; WORDS]>,
}

const SHORT: u32 = 1 << 31;
const GROUP_BITS: u64 = 0xffff_ffff;

impl<const WORDS: usize> Packed<WORDS> {
    /// Rows are looked up this many at a time, and the table has room for that many more at the start of each.
    const BLOCK: usize = 256;
    const CACHED_BYTES: usize = 1 << 20;

    pub fn new(lanes: Vec<Lane>) -> Self {
        let firsts = vec![Vec::new(); lanes.len()];
        Self { lanes, slots: vec![[0; WORDS]; 4 * Self::BLOCK], groups: 0, firsts, firsts_bytes: 0, packed: Vec::new() }
    }

    fn pack(&mut self, columns: &[ArrayRef], rows: usize) -> Result<()> {
        self.packed.clear();
        self.packed.resize(rows, [0; WORDS]);
        for (index, (lane, column)) in self.lanes.iter_mut().zip(columns).enumerate() {
            let (data, keys, word, shift) = (column.to_data(), &mut self.packed[..], lane.word, lane.shift);
            let width = column.data_type().primitive_width().unwrap_or(4);
            match (&mut lane.strings, width) {
                (Some(strings), _) => pack_column(
                    keys,
                    word,
                    shift,
                    number_strings(strings.as_mut(), column)?.iter().map(|n| u64::from(*n)),
                ),
                (_, 1) => pack_column(keys, word, shift, data.buffer::<u8>(0).iter().map(|value| u64::from(*value))),
                (_, 2) => pack_column(keys, word, shift, data.buffer::<u16>(0).iter().map(|value| u64::from(*value))),
                (_, 4) => pack_column(keys, word, shift, data.buffer::<u32>(0).iter().map(|value| u64::from(*value))),

                (_, 8) => pack_column(keys, word, 0, data.buffer::<u64>(0).iter().copied()),
                _ => {
                    let halves = &data.buffers()[0].typed_data::<u64>()[2 * data.offset()..];
                    pack_column(keys, word, 0, halves.iter().copied().step_by(2));
                    pack_column(keys, word + 1, 0, halves.iter().copied().skip(1).step_by(2));
                }
            }
            let own_bits = if width <= 4 { GROUP_BITS << shift } else { u64::MAX };
            for row in column.nulls().map(|nulls| !nulls.inner()).iter().flat_map(|null| null.set_indices()) {
                keys[row][word..word + width.div_ceil(8)].iter_mut().for_each(|word| *word &= !own_bits);
                keys[row][WORDS - 1] |= 1 << (32 + index);
            }
        }
        Ok(())
    }

    fn hash(key: &[u64; WORDS]) -> usize {
        let fold = |a: u64, b: u64| {
            let product = u128::from(a) * u128::from(b);
            product as u64 ^ (product >> 64) as u64
        };
        let seed = 0x2545_f491_4f6c_dd1d ^ (key[WORDS - 1] & !GROUP_BITS);
        let state = key[..WORDS - 1].iter().fold(seed, |state, word| fold(state ^ word, 0x9e37_79b9_7f4a_7c15));
        state.wrapping_mul(0xd6e8_feb8_6659_fd93) as usize
    }

    /// From the high bits of the hash, so that growing the table writes it from front to back.
    fn home(slots: usize, key: &[u64; WORDS]) -> usize {
        Self::hash(key) >> (usize::BITS - slots.trailing_zeros())
    }

    fn grow(&mut self) {
        let factor = if size_of_val(&self.slots[..]) < 16 * Self::CACHED_BYTES { 4 } else { 2 };
        let mut slots = vec![[0; WORDS]; self.slots.len() * factor];
        for slot in self.slots.iter().filter(|slot| slot[WORDS - 1] & GROUP_BITS != 0) {
            let mut index = Self::home(slots.len(), slot);
            while slots[index][WORDS - 1] & GROUP_BITS != 0 {
                index = (index + 1) & (slots.len() - 1);
            }
            slots[index] = *slot;
        }
        self.slots = slots;
    }

    fn find(&mut self, start: usize, groups: &mut [usize], firsts: &mut Vec<u32>) {
        let (keys, slots) = (&self.packed[start..start + groups.len()], &mut self.slots[..]);
        let (size, mut count) = (slots.len(), self.groups);
        keys.iter().zip(&mut *groups).for_each(|(key, home)| *home = Self::home(size, key));
        if size_of_val(slots) > Self::CACHED_BYTES {
            // These loads do not depend on one another, so their cache misses overlap.
            black_box(groups.iter().fold(0, |any, home| any | slots[*home][WORDS - 1]));
        }
        for (row, (key, group)) in keys.iter().zip(groups).enumerate() {
            let mut index = *group;
            *group = loop {
                let slot = &mut slots[index];
                let difference =
                    (0..WORDS - 1).fold((slot[WORDS - 1] ^ key[WORDS - 1]) >> 32, |d, w| d | (slot[w] ^ key[w]));
                match slot[WORDS - 1] & GROUP_BITS {
                    0 => {
                        count += 1;
                        *slot = *key;
                        slot[WORDS - 1] |= count as u64;
                        firsts.push((start + row) as u32);
                        break count - 1;
                    }
                    number if difference == 0 => break number as usize - 1,
                    _ => index = (index + 1) & (size - 1),
                }
            };
        }
        self.groups = count;
    }
}

impl<const WORDS: usize> Keys for Packed<WORDS> {
    fn intern(&mut self, columns: &[ArrayRef], rows: usize, groups: &mut Vec<usize>) -> Result<()> {
        if self.groups + rows >= SHORT as usize {
            return resources_err!("one task has over two billion groups");
        }
        self.pack(columns, rows)?;
        groups.resize(rows, 0);
        let mut firsts = Vec::new();
        for (block, groups) in groups.chunks_mut(Self::BLOCK).enumerate() {
            if 2 * (self.groups + Self::BLOCK) > self.slots.len() {
                self.grow();
            }
            self.find(block * Self::BLOCK, groups, &mut firsts);
        }
        if !firsts.is_empty() {
            let firsts = UInt32Array::from(firsts);
            for (column, kept) in columns.iter().zip(&mut self.firsts) {
                let keys = take(column, &firsts, None)?;
                // A few views would hold on to all of their batch's text.
                let keys = keys.as_string_view_opt().map_or(Arc::clone(&keys), |views| Arc::new(views.gc()));
                self.firsts_bytes += keys.get_buffer_memory_size();
                kept.push(keys);
            }
        }
        Ok(())
    }

    fn len(&self) -> usize {
        self.groups
    }

    fn bytes(&self) -> usize {
        let strings: usize = self.lanes.iter().flat_map(|lane| &lane.strings).map(|strings| strings.size()).sum();
        size_of_val(&self.slots[..]) + self.firsts_bytes + strings
    }

    fn finish(self: Box<Self>) -> Result<Vec<ArrayRef>> {
        let whole = |parts: &Vec<ArrayRef>| concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>());
        Ok(self.firsts.iter().map(whole).collect::<Result<_, _>>()?)
    }
}

fn pack_column<const WORDS: usize>(
    keys: &mut [[u64; WORDS]],
    word: usize,
    shift: u32,
    values: impl Iterator<Item = u64>,
) {
    keys.iter_mut().zip(values).for_each(|(key, value)| key[word] |= value << shift);
}

/// Flags and codes of up to three bytes are their own numbers, from the upper half of the range.
fn short_number(view: u128) -> Option<u32> {
    let (length, bytes) = (view as u32, (view >> 32) as u32);
    (length < 4).then_some(SHORT | length << 24 | bytes & 0xff_ffff)
}

/// Strings that come from a dictionary or a join repeat as the very same view, so most rows need no look at the text.
fn number_strings(strings: &mut dyn GroupValues, column: &ArrayRef) -> Result<Vec<u32>> {
    const RECENT: usize = 1024;
    let (views, nulls) = (column.as_string_view().views(), column.nulls());
    if views.iter().fold(0, |lengths, view| lengths | *view as u32) < 4 {
        return Ok(views.iter().map(|view| short_number(*view).unwrap_or(0)).collect());
    }
    // No view has all its bits set: that string would not fit its buffer.
    let mut recent = [(u128::MAX, 0); RECENT];
    let (mut numbers, mut novel) = (vec![0; views.len()], Vec::new());
    for (row, (&view, number)) in views.iter().zip(&mut numbers).enumerate() {
        if nulls.is_some_and(|nulls| nulls.is_null(row)) {
            continue;
        }
        let hash = (view as u64 ^ ((view >> 64) as u64).rotate_left(7)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let entry = &mut recent[(hash >> (u64::BITS - RECENT.trailing_zeros())) as usize];
        if entry.0 != view {
            *entry = (view, novel.len() as u32);
            novel.push(row as u32);
        }
        *number = entry.1;
    }

    if !novel.is_empty() {
        let (mut known, novel) = (Vec::new(), UInt32Array::from(novel));
        strings.intern(&[take(column, &novel, None)?], &mut known)?;
        let number = |(row, known): (&u32, usize)| short_number(views[*row as usize]).unwrap_or(known as u32);
        let known: Vec<u32> = novel.values().iter().zip(known).map(number).collect();
        numbers.iter_mut().for_each(|number| *number = known[*number as usize]);
    }
    Ok(numbers)
}
