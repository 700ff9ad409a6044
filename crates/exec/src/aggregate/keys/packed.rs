//! Packs a row's keys into a few words, each string as a number of its own.
//!
//! Finding its group then takes one hash and one comparison, however many columns there are.

use std::hint::select_unpredictable;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayData, ArrayRef, AsArray, UInt8Array, UInt32Array, make_array};
use datafusion::arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use datafusion::arrow::compute::{cast, take};
use datafusion::arrow::datatypes::{DataType, FieldRef, UInt32Type};
use datafusion::common::{Result, resources_err};
use holdfast_interrupt::processor::{Vectors, prefetch};

use super::Keys;
use super::index::{Hash, Index, Store, hash_words};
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
    /// If so, it is packed as a byte.
    is_boolean: bool,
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
        let (data_type, is_boolean) = match field.data_type() {
            DataType::Utf8View => (DataType::UInt32, false),
            DataType::Boolean => (DataType::UInt8, true),
            other => (other.clone(), false),
        };
        let by_bits = !data_type.is_floating() && !matches!(data_type, DataType::Interval(_));
        let width = data_type.primitive_width().filter(|width| *width <= 16 && by_bits)?;
        let value = place(8 * width);
        lanes.push(Lane { width, value, is_null: value, has_nulls: false, data_type, strings, is_boolean });
    }
    // The bits for NULL go in the gaps that the values leave.
    lanes.iter_mut().for_each(|lane| lane.is_null = place(1));
    Some((lanes, used_bits.len()))
}

impl Lane {
    fn pack(&mut self, column: &ArrayRef, keys: &mut [Vec<u64>], vectors: Vectors) -> Result<()> {
        let data = match &mut self.strings {
            Some(strings) => as_numbers(strings, column, vectors)?.to_data(),
            None if self.is_boolean => {
                let bytes = column.as_boolean().values().iter().map(u8::from).collect();
                UInt8Array::new(bytes, column.nulls().cloned()).into_data()
            }
            None => column.to_data(),
        };
        let Place { word, shift } = self.value;
        let words = &mut keys[word];
        match self.width {
            1 => pack_column(vectors, words, data.buffer::<u8>(0), move |value| u64::from(value) << shift),
            2 => pack_column(vectors, words, data.buffer::<u16>(0), move |value| u64::from(value) << shift),
            4 => pack_column(vectors, words, data.buffer::<u32>(0), move |value| u64::from(value) << shift),
            8 => pack_column(vectors, words, data.buffer::<u64>(0), |value| value),
            _ => {
                pack_column(vectors, words, data.buffer::<i128>(0), |value| value as u64);
                pack_column(vectors, &mut keys[word + 1], data.buffer::<i128>(0), |value| (value >> 64) as u64);
            }
        }
        if let Some(nulls) = data.nulls().filter(|nulls| nulls.null_count() > 0) {
            self.has_nulls = true;
            let own_bits = u64::MAX >> (64 - 8 * self.width.min(8)) << shift;
            for row in (!nulls.inner()).set_indices() {
                keys[word..word + self.width.div_ceil(8)].iter_mut().for_each(|words| words[row] &= !own_bits);
                keys[self.is_null.word][row] |= 1 << self.is_null.shift;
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
        if self.is_boolean {
            return Ok(cast(&column, &DataType::Boolean)?);
        }
        self.strings.map_or(Ok(Arc::clone(&column)), |strings| as_strings(strings, &column))
    }
}

fn pack_column<T: Copy>(vectors: Vectors, words: &mut [u64], values: &[T], bits: impl Fn(T) -> u64) {
    vectors.run(
        #[inline(always)]
        move || {
            for (word, value) in words.iter_mut().zip(values) {
                *word |= bits(*value);
            }
        },
    );
}

pub struct Packed<const WORDS: usize> {
    lanes: Vec<Lane>,
    index: Index,
    keys: PackedKeys<WORDS>,
    vectors: Vectors,
}

struct PackedKeys<const WORDS: usize> {
    of_groups: Vec<[u64; WORDS]>,
    /// By word and then by row, as vector instructions need them.
    of_rows: [Vec<u64>; WORDS],
}

impl<const WORDS: usize> Packed<WORDS> {
    pub fn new(lanes: Vec<Lane>, vectors: Vectors) -> Self {
        let keys = PackedKeys { of_groups: Vec::new(), of_rows: [const { Vec::new() }; WORDS] };
        Self { lanes, index: Index::default(), keys, vectors }
    }
}

impl<const WORDS: usize> PackedKeys<WORDS> {
    /// The words of some rows, cut to one length so that a loop over them needs no bounds checks.
    #[inline(always)]
    fn words(of_rows: &[Vec<u64>; WORDS], start: usize, rows: usize) -> [&[u64]; WORDS] {
        let mut words = [&[][..]; WORDS];
        for word in 0..WORDS {
            words[word] = &of_rows[word][start..][..rows];
        }
        words
    }

    #[inline(always)]
    fn key(words: [&[u64]; WORDS], row: usize) -> [u64; WORDS] {
        let mut key = [0; WORDS];
        for word in 0..WORDS {
            key[word] = words[word][row];
        }
        key
    }

    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "the compiler vectorizes this form")]
    fn hash_rows(&self, hashes: &mut [Hash]) {
        let words = Self::words(&self.of_rows, 0, hashes.len());
        for row in 0..hashes.len() {
            hashes[row] = hash_words(Self::key(words, row));
        }
    }

    /// Compares each row with every group, of which there are at most `GROUPS`. Gives false if some row's key is new.
    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "the compiler vectorizes this form")]
    fn find_among_few<const GROUPS: usize>(&self, groups: &mut [usize]) -> bool {
        let (words, mut any_bits) = (Self::words(&self.of_rows, 0, groups.len()), 0);
        // The last key stands in for those that are missing, and the first of equal ones wins.
        let known: [_; GROUPS] = std::array::from_fn(|group| self.of_groups[group.min(self.of_groups.len() - 1)]);
        for row in 0..groups.len() {
            let (key, mut found) = (Self::key(words, row), usize::MAX);
            for group in (0..GROUPS).rev() {
                let mut is_equal = true;
                for word in 0..WORDS {
                    is_equal &= key[word] == known[group][word];
                }
                found = if is_equal { group } else { found };
            }
            groups[row] = found;
            any_bits |= found;
        }
        any_bits != usize::MAX
    }
}

impl<const WORDS: usize> Keys for Packed<WORDS> {
    fn intern(&mut self, columns: &[ArrayRef], rows: usize, groups: &mut Vec<usize>) -> Result<()> {
        if self.len() + rows >= SHORT as usize {
            return resources_err!("one task has over two billion groups");
        }
        let Self { lanes, index, keys, vectors } = self;
        for words in &mut keys.of_rows {
            words.clear();
            words.resize(rows, 0);
        }
        lanes.iter_mut().zip(columns).try_for_each(|(lane, column)| lane.pack(column, &mut keys.of_rows, *vectors))?;
        groups.resize(rows, 0);
        let are_all_found = match (keys.of_groups.len(), vectors.lanes(), WORDS) {
            (1..=4, 4.., ..=2) => vectors.run(
                #[inline(always)]
                || keys.find_among_few::<4>(groups),
            ),
            (1..=12, 8.., ..=2) => vectors.run(
                #[inline(always)]
                || keys.find_among_few::<12>(groups),
            ),
            _ => false,
        };
        if !are_all_found {
            let mut hashes = vec![Hash::MAX; rows];
            vectors.run(
                #[inline(always)]
                || keys.hash_rows(&mut hashes),
            );
            groups.iter_mut().zip(index.numbers(&hashes, keys)).for_each(|(group, number)| *group = number as usize);
        }
        Ok(())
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
        let Self { lanes, index, keys, .. } = *self;
        drop(index);
        lanes.into_iter().map(|lane| lane.unpack(&keys.of_groups)).collect()
    }
}

impl<const WORDS: usize> Store for PackedKeys<WORDS> {
    fn prefetch(&self, number: u32) {
        prefetch(&self.of_groups, number as usize);
    }

    fn is_equal(&self, row: usize, number: u32) -> bool {
        self.of_rows.each_ref().map(|words| words[row]) == self.of_groups[number as usize]
    }

    fn push(&mut self, row: usize) {
        self.of_groups.push(self.of_rows.each_ref().map(|words| words[row]));
    }

    fn confirm(&mut self, start: usize, numbers: &[u32], firsts: &[u32]) -> bool {
        let (known, mut difference) = (self.of_groups.len(), 0);
        let words = Self::words(&self.of_rows, start, numbers.len());
        self.of_groups.extend(firsts.iter().map(|row| Self::key(words, *row as usize - start)));
        for (row, number) in numbers.iter().enumerate() {
            let (key, kept) = (Self::key(words, row), &self.of_groups[*number as usize]);
            (0..WORDS).for_each(|word| difference |= kept[word] ^ key[word]);
        }
        if difference != 0 {
            self.of_groups.truncate(known);
        }
        difference == 0
    }
}

/// Flags and codes of up to three bytes are their own numbers, from the upper half of the range.
#[inline(always)]
fn short_number(low_half_of_view: u64) -> u32 {
    let (length, bytes) = (low_half_of_view as u32, (low_half_of_view >> 32) as u32);
    SHORT | length << 24 | bytes & 0xff_ffff
}

/// Gives false as soon as it finds that not all the strings are so short.
#[inline(always)]
fn fill_with_short_numbers(views: &[[u64; 2]], numbers: &mut [u32]) -> bool {
    const STEP_ROWS: usize = 1024;
    for (views, numbers) in views.chunks(STEP_ROWS).zip(numbers.chunks_mut(STEP_ROWS)) {
        let mut lengths = 0;
        for (view, number) in views.iter().zip(numbers) {
            lengths |= view[0];
            *number = short_number(view[0]);
        }
        if lengths as u32 >= 4 {
            return false;
        }
    }
    true
}

fn as_numbers(strings: &mut Strings, column: &ArrayRef, vectors: Vectors) -> Result<ArrayRef> {
    let column = column.as_string_view();
    let (views, mut numbers) = (column.views().inner().typed_data::<u64>().as_chunks().0, vec![0; column.len()]);
    let are_all_short = vectors.run(
        #[inline(always)]
        || fill_with_short_numbers(views, &mut numbers),
    );
    if !are_all_short {
        numbers = strings.numbers(column)?;
        for (number, [view, _]) in numbers.iter_mut().zip(views) {
            *number = select_unpredictable((*view as u32) < 4, short_number(*view), *number);
        }
    }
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
