//! Packs a row's keys into a few words, each string as a number of its own.
//!
//! Finding its group then takes one hash and one comparison, however many columns there are.

use std::hint::select_unpredictable;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayData, ArrayRef, AsArray, UInt32Array, make_array};
use datafusion::arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::{DataType, FieldRef, UInt32Type};
use datafusion::common::{Result, resources_err};
use holdfast_functions::processor::prefetch;

use super::Keys;
use super::index::{Index, Store, hash_words};
use super::strings::{MOST_STRINGS, Strings};

/// The numbers of strings of up to three bytes start here.
const SHORT: u32 = MOST_STRINGS;

/// Where some bits start in a packed key.
#[derive(Clone, Copy)]
struct Place {
    word: usize,
    shift: usize,
}

/// One column of a packed key.
pub struct Lane {
    /// In bytes.
    width: usize,
    /// Its bits are zero if it is NULL.
    value: Place,
    is_null: Place,
    has_nulls: bool,
    data_type: DataType,
    strings: Option<Strings>,
}

/// Also gives the number of words that they take. None if a column cannot be packed, as floats cannot: their bits
/// differ where their values are equal.
pub fn lanes(fields: &[FieldRef]) -> Option<(Vec<Lane>, usize)> {
    let (mut lanes, mut used_bits) = (Vec::new(), Vec::new());
    let mut place = |bits: usize| {
        let word = used_bits.iter().position(|used| used + bits <= 64).unwrap_or(used_bits.len());
        used_bits.resize(used_bits.len().max(word + bits.div_ceil(64)), 0);
        let shift = used_bits[word];
        used_bits[word..word + bits.div_ceil(64)].fill(64.min(shift + bits));
        Place { word, shift }
    };
    for field in fields {
        let strings = (field.data_type() == &DataType::Utf8View).then(Strings::default);
        let data_type = if strings.is_some() { DataType::UInt32 } else { field.data_type().clone() };
        let by_bits = !data_type.is_floating() && !matches!(data_type, DataType::Interval(_));
        let width = data_type.primitive_width().filter(|width| *width <= 16 && by_bits)?;
        let value = place(8 * width);
        lanes.push(Lane { width, value, is_null: value, has_nulls: false, data_type, strings });
    }
    // The bits for NULL go in the gaps that the values leave.
    lanes.iter_mut().for_each(|lane| lane.is_null = place(1));
    Some((lanes, used_bits.len()))
}

impl Lane {
    fn pack<const WORDS: usize>(&mut self, column: &ArrayRef, keys: &mut [[u64; WORDS]]) -> Result<()> {
        let data = match &mut self.strings {
            Some(strings) => as_numbers(strings, column)?.to_data(),
            None => column.to_data(),
        };
        let Place { word, shift } = self.value;
        match self.width {
            1 => pack_column(keys, self.value, data.buffer::<u8>(0).iter().map(|value| u64::from(*value))),
            2 => pack_column(keys, self.value, data.buffer::<u16>(0).iter().map(|value| u64::from(*value))),
            4 => pack_column(keys, self.value, data.buffer::<u32>(0).iter().map(|value| u64::from(*value))),
            8 => pack_column(keys, self.value, data.buffer::<u64>(0).iter().copied()),
            _ => {
                let values = data.buffer::<i128>(0).iter();
                pack_column(keys, self.value, values.clone().map(|value| *value as u64));
                pack_column(keys, Place { word: word + 1, shift }, values.map(|value| (value >> 64) as u64));
            }
        }
        if let Some(nulls) = data.nulls().filter(|nulls| nulls.null_count() > 0) {
            self.has_nulls = true;
            let own_bits = u64::MAX >> (64 - 8 * self.width.min(8)) << shift;
            for row in (!nulls.inner()).set_indices() {
                keys[row][word..word + self.width.div_ceil(8)].iter_mut().for_each(|word| *word &= !own_bits);
                keys[row][self.is_null.word] |= 1 << self.is_null.shift;
            }
        }
        Ok(())
    }

    fn unpack<const WORDS: usize>(self, keys: &[[u64; WORDS]]) -> Result<ArrayRef> {
        holdfast_interrupt::check();
        let Place { word, shift } = self.value;
        let values = keys.iter().map(|key| key[word] >> shift);
        let wide = |key: &[u64; WORDS]| i128::from(key[word]) | i128::from(key[word + 1]) << 64;
        let values = match self.width {
            1 => Buffer::from_vec(values.map(|value| value as u8).collect()),
            2 => Buffer::from_vec(values.map(|value| value as u16).collect()),
            4 => Buffer::from_vec(values.map(|value| value as u32).collect()),
            8 => Buffer::from_vec(values.collect()),
            _ => Buffer::from_vec(keys.iter().map(wide).collect()),
        };
        let is_valid = |group: usize| keys[group][self.is_null.word] >> self.is_null.shift & 1 == 0;
        let nulls = self.has_nulls.then(|| NullBuffer::new(BooleanBuffer::collect_bool(keys.len(), is_valid)));
        let column = ArrayData::builder(self.data_type).len(keys.len()).add_buffer(values).nulls(nulls);
        let column = make_array(column.build()?);
        self.strings.map_or(Ok(Arc::clone(&column)), |strings| as_strings(strings, &column))
    }
}

fn pack_column<const WORDS: usize>(keys: &mut [[u64; WORDS]], place: Place, values: impl Iterator<Item = u64>) {
    keys.iter_mut().zip(values).for_each(|(key, value)| key[place.word] |= value << place.shift);
}

pub struct Packed<const WORDS: usize> {
    lanes: Vec<Lane>,
    index: Index,
    keys: PackedKeys<WORDS>,
}

#[derive(Default)]
struct PackedKeys<const WORDS: usize> {
    of_groups: Vec<[u64; WORDS]>,
    of_rows: Vec<[u64; WORDS]>,
}

impl<const WORDS: usize> Packed<WORDS> {
    pub fn new(lanes: Vec<Lane>) -> Self {
        Self { lanes, index: Index::default(), keys: PackedKeys::default() }
    }
}

impl<const WORDS: usize> Keys for Packed<WORDS> {
    fn intern(&mut self, columns: &[ArrayRef], rows: usize, groups: &mut Vec<usize>) -> Result<()> {
        if self.len() + rows >= SHORT as usize {
            return resources_err!("one task has over two billion groups");
        }
        self.keys.of_rows.clear();
        self.keys.of_rows.resize(rows, [0; WORDS]);
        self.lanes.iter_mut().zip(columns).try_for_each(|(lane, column)| lane.pack(column, &mut self.keys.of_rows))?;
        let hashes = Vec::from_iter(self.keys.of_rows.iter().map(hash_words));
        groups.clear();
        groups.extend(self.index.numbers(&hashes, &mut self.keys).into_iter().map(|number| number as usize));
        Ok(())
    }

    fn reserve(&mut self, groups: usize) {
        self.index.reserve(groups);
        self.keys.of_groups.reserve(groups);
    }

    fn len(&self) -> usize {
        self.keys.of_groups.len()
    }

    fn bytes(&self) -> usize {
        let strings: usize = self.lanes.iter().flat_map(|lane| &lane.strings).map(Strings::bytes).sum();
        // The index is dropped before the keys are unpacked.
        let unpacked = self.len() * self.lanes.iter().map(|lane| lane.width).sum::<usize>();
        self.index.bytes().max(unpacked) + self.keys.of_groups.capacity() * size_of::<[u64; WORDS]>() + strings
    }

    fn finish(self: Box<Self>) -> Result<Vec<ArrayRef>> {
        let Self { lanes, index, keys } = *self;
        drop(index);
        lanes.into_iter().map(|lane| lane.unpack(&keys.of_groups)).collect()
    }
}

impl<const WORDS: usize> Store for PackedKeys<WORDS> {
    fn prefetch(&self, number: u32) {
        prefetch(&self.of_groups, number as usize);
    }

    fn is_equal(&self, row: usize, number: u32) -> bool {
        self.of_rows[row] == self.of_groups[number as usize]
    }

    fn push(&mut self, row: usize) {
        self.of_groups.push(self.of_rows[row]);
    }

    fn confirm(&mut self, start: usize, numbers: &[u32], firsts: &[u32]) -> bool {
        let (known, mut difference) = (self.of_groups.len(), 0);
        self.of_groups.extend(firsts.iter().map(|row| self.of_rows[*row as usize]));
        for (key, number) in self.of_rows[start..].iter().zip(numbers) {
            let kept = &self.of_groups[*number as usize];
            (0..WORDS).for_each(|word| difference |= kept[word] ^ key[word]);
        }
        if difference != 0 {
            self.of_groups.truncate(known);
        }
        difference == 0
    }
}

/// Flags and codes of up to three bytes are their own numbers, from the upper half of the range.
fn short_number(view: u128) -> u32 {
    let (length, bytes) = (view as u32, (view >> 32) as u32);
    SHORT | length << 24 | bytes & 0xff_ffff
}

fn as_numbers(strings: &mut Strings, column: &ArrayRef) -> Result<ArrayRef> {
    let column = column.as_string_view();
    let views = column.views();
    let are_short = |views: &[u128]| views.iter().fold(0, |lengths, view| lengths | *view as u32) < 4;
    let numbers: Vec<u32> = if views.chunks(256).all(are_short) {
        views.iter().map(|view| short_number(*view)).collect()
    } else {
        let numbers = strings.numbers(column)?.into_iter().zip(views);
        numbers.map(|(number, view)| select_unpredictable((*view as u32) < 4, short_number(*view), number)).collect()
    };
    Ok(Arc::new(UInt32Array::new(numbers.into(), column.nulls().cloned())))
}

fn as_strings(mut strings: Strings, numbers: &ArrayRef) -> Result<ArrayRef> {
    let place = |number: Option<u32>| match number? {
        number @ ..SHORT => Some(number),
        short => Some(strings.add_inlined(u128::from(short & 0xff_ffff) << 32 | u128::from(short >> 24 & 3))),
    };
    let places: UInt32Array = numbers.as_primitive::<UInt32Type>().iter().map(place).collect();
    Ok(take(&strings.into_array(), &places, None)?)
}
