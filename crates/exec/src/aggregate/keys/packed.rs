//! Packs a row's keys into a few words, each string as a number of its own.
//!
//! Finding its group then takes one look at one slot, however many columns there are.

use std::hint::black_box;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use datafusion::arrow::compute::{concat, take};
use datafusion::arrow::datatypes::{DataType, FieldRef, UInt32Type};
use datafusion::common::{Result, resources_err};

use super::strings::{MOST_STRINGS, Strings};
use super::{BLOCK, Keys};

/// Where one column goes in a packed key.
pub struct Lane {
    word: usize,
    shift: u32,
    strings: Option<Strings>,
}

/// Also gives the number of words that they take. None if a column cannot be packed, as floats cannot: their bits
/// differ where their values are equal.
pub fn lanes(fields: &[FieldRef]) -> Option<(Vec<Lane>, usize)> {
    let (mut lanes, mut words, mut half_full) = (Vec::new(), 0, None);
    for field in fields {
        let is_string = field.data_type() == &DataType::Utf8View;
        let width = if is_string { Some(4) } else { field.data_type().primitive_width() };
        let by_bits = !field.data_type().is_floating() && !matches!(field.data_type(), DataType::Interval(_));
        let width = width.filter(|width| *width <= 16 && by_bits)?;
        let (word, shift) = match half_full.take_if(|_| width <= 4) {
            Some(word) => (word, 32),
            None => {
                half_full = if width <= 4 { Some(words) } else { half_full };
                words += width.div_ceil(8);
                (words - width.div_ceil(8), 0)
            }
        };
        lanes.push(Lane { word, shift, strings: is_string.then(Strings::default) });
    }
    Some((lanes, words))
}

/// A key's last word has a bit in its high half for each column that is NULL. In a slot, the low half is the group's
/// number plus one, or zero if the slot is free.
pub struct Packed<const WORDS: usize> {
    lanes: Vec<Lane>,
    slots: Vec<[u64; WORDS]>,
    groups: usize,
    /// By column, the keys of the groups that each batch added. Strings are there as their numbers.
    firsts: Vec<Vec<ArrayRef>>,
    firsts_bytes: usize,
    packed: Vec<[u64; WORDS]>,
}

const SHORT: u32 = MOST_STRINGS;
const GROUP_BITS: u64 = 0xffff_ffff;

impl<const WORDS: usize> Packed<WORDS> {
    const CACHED_BYTES: usize = 1 << 20;

    pub fn new(lanes: Vec<Lane>) -> Self {
        let firsts = vec![Vec::new(); lanes.len()];
        Self { lanes, slots: vec![[0; WORDS]; 4 * BLOCK], groups: 0, firsts, firsts_bytes: 0, packed: Vec::new() }
    }

    fn pack(&mut self, columns: &[ArrayRef], rows: usize) {
        self.packed.clear();
        self.packed.resize(rows, [0; WORDS]);
        for (index, (lane, column)) in self.lanes.iter().zip(columns).enumerate() {
            let (data, keys, word, shift) = (column.to_data(), &mut self.packed[..], lane.word, lane.shift);
            let width = column.data_type().primitive_width().expect("strings are numbers by now");
            match width {
                1 => pack_column(keys, word, shift, data.buffer::<u8>(0).iter().map(|value| u64::from(*value))),
                2 => pack_column(keys, word, shift, data.buffer::<u16>(0).iter().map(|value| u64::from(*value))),
                4 => pack_column(keys, word, shift, data.buffer::<u32>(0).iter().map(|value| u64::from(*value))),
                8 => pack_column(keys, word, 0, data.buffer::<u64>(0).iter().copied()),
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
        let numbers = |(lane, column): (&mut Lane, &ArrayRef)| match &mut lane.strings {
            Some(strings) => as_numbers(strings, column),
            None => Ok(Arc::clone(column)),
        };
        let columns = self.lanes.iter_mut().zip(columns).map(numbers).collect::<Result<Vec<_>>>()?;
        self.pack(&columns, rows);
        groups.resize(rows, 0);
        let mut firsts = Vec::new();
        for (block, groups) in groups.chunks_mut(BLOCK).enumerate() {
            if 2 * (self.groups + BLOCK) > self.slots.len() {
                self.grow();
            }
            self.find(block * BLOCK, groups, &mut firsts);
        }
        if !firsts.is_empty() {
            let firsts = UInt32Array::from(firsts);
            for (column, kept) in columns.iter().zip(&mut self.firsts) {
                let keys = take(column, &firsts, None)?;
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
        let strings: usize = self.lanes.iter().flat_map(|lane| &lane.strings).map(Strings::bytes).sum();
        size_of_val(&self.slots[..]) + self.firsts_bytes + strings
    }

    fn finish(self: Box<Self>) -> Result<Vec<ArrayRef>> {
        let Self { lanes, firsts, slots, .. } = *self;
        drop(slots);
        let whole = |(lane, parts): (Lane, Vec<ArrayRef>)| {
            let keys = concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?;
            lane.strings.map_or(Ok(Arc::clone(&keys)), |strings| as_strings(strings, &keys))
        };
        lanes.into_iter().zip(firsts).map(whole).collect()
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

fn as_numbers(strings: &mut Strings, column: &ArrayRef) -> Result<ArrayRef> {
    let column = column.as_string_view();
    let views = column.views();
    let numbers: Vec<u32> = if views.iter().fold(0, |lengths, view| lengths | *view as u32) < 4 {
        views.iter().map(|view| short_number(*view).unwrap_or(0)).collect()
    } else {
        let numbers = strings.numbers(column)?.into_iter().zip(views);
        numbers.map(|(number, view)| short_number(*view).unwrap_or(number)).collect()
    };
    Ok(Arc::new(UInt32Array::new(numbers.into(), column.nulls().cloned())))
}

fn as_strings(mut strings: Strings, numbers: &ArrayRef) -> Result<ArrayRef> {
    let place = |number: Option<u32>| match number? {
        number @ ..SHORT => Some(number),
        short => Some(strings.add_inlined(u128::from(short & 0xff_ffff) << 32 | u128::from(short >> 24 & 3))),
    };
    let places: UInt32Array = numbers.as_primitive::<UInt32Type>().iter().map(place).collect();
    Ok(take(&strings.into_array()?, &places, None)?)
}
