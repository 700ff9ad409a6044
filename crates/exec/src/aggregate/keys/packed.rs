//! Packs a row's keys into a few words, each string as a number of its own.
//!
//! Finding its group then takes one hash and one comparison, however many columns there are. Where all have small
//! ranges, their [`Digits`] spare most rows even that.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayData, ArrayRef, AsArray, UInt8Array, UInt32Array, make_array};
use datafusion::arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, FieldRef, UInt32Type};
use datafusion::common::{Result, resources_err};
use holdfast_columns::{coded, gather, plain};
use holdfast_interrupt::processor::{Vectors, prefetch};
use holdfast_protocol::Optimization;

use super::by_code::CodeNumbers;
use super::digits::Digits;
use super::index::{Hash, Index, Store, hash_words};
use super::strings::Strings;
use super::{Keys, set_groups};

const MOST_GROUPS: usize = 1 << 31;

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
    /// If so, it is packed as the string's number. NULL has one too.
    strings: Option<(Strings, CodeNumbers)>,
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
        let strings = (field.data_type() == &DataType::Utf8View).then(Default::default);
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
    /// The column as numbers of the lane's width.
    fn numbers(&mut self, column: &ArrayRef) -> Result<ArrayRef> {
        if let Some((strings, codes)) = &mut self.strings {
            let mut number = |columns: &[ArrayRef]| strings.numbers(columns[0].as_string_view());
            let numbers = codes.numbers(std::slice::from_ref(column), &mut number)?;
            return Ok(Arc::new(UInt32Array::from(numbers.map_or_else(|| number(&[plain(column)?]), Ok)?)));
        }
        let column = plain(column)?;
        Ok(match column.as_boolean_opt() {
            Some(flags) => {
                Arc::new(UInt8Array::new(flags.values().iter().map(u8::from).collect(), flags.nulls().cloned()))
            }
            None => column,
        })
    }

    fn pack(&mut self, numbers: &ArrayRef, keys: &mut [Vec<u64>], vectors: Vectors) {
        let data = numbers.to_data();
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
        let Some((strings, _)) = self.strings else { return Ok(column) };
        Ok(coded(column.as_primitive::<UInt32Type>().values().clone(), Arc::new(strings.into_array())))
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
    digits: Digits,
    table: Table<WORDS>,
}

struct Table<const WORDS: usize> {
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
        Self { digits: Digits::default(), table: Table { lanes, index: Index::default(), keys, vectors } }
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

impl<const WORDS: usize> Table<WORDS> {
    /// Sets `groups` to the group of each row, given the numbers of each lane.
    fn intern(&mut self, columns: &[ArrayRef], rows: usize, groups: &mut Vec<usize>) {
        let Self { lanes, index, keys, vectors } = self;
        for words in &mut keys.of_rows {
            words.clear();
            words.resize(rows, 0);
        }
        lanes.iter_mut().zip(columns).for_each(|(lane, column)| lane.pack(column, &mut keys.of_rows, *vectors));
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
            set_groups(groups, &index.numbers(&hashes, keys));
        }
    }
}

impl<const WORDS: usize> Keys for Packed<WORDS> {
    fn intern(&mut self, columns: &[ArrayRef], rows: usize, groups: &mut Vec<usize>) -> Result<()> {
        if self.len() + rows >= MOST_GROUPS {
            return resources_err!("one task has over two billion groups");
        }
        let Self { digits, table } = self;
        let columns = table.lanes.iter_mut().zip(columns).map(|(lane, column)| lane.numbers(column));
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let is_enabled = Optimization::SmallRangeGroups.is_enabled();
        let Some((slots, places)) = is_enabled.then(|| digits.places(&columns, rows, table.vectors)).flatten() else {
            table.intern(&columns, rows, groups);
            return Ok(());
        };
        Optimization::SmallRangeGroups.record(1);
        *groups = slots.numbers(&places, |firsts| {
            let firsts = firsts.into();
            let columns = columns.iter().map(|column| gather(column, &firsts)).collect::<Result<Vec<_>, _>>()?;
            table.intern(&columns, firsts.len(), groups);
            Ok(std::mem::take(groups))
        })?;
        Ok(())
    }

    fn len(&self) -> usize {
        self.table.keys.of_groups.len()
    }

    fn bytes(&self) -> usize {
        let Table { lanes, index, keys, .. } = &self.table;
        let strings =
            lanes.iter().flat_map(|lane| &lane.strings).map(|(strings, codes)| strings.bytes() + codes.bytes());
        // The index and the array are dropped before the keys are unpacked.
        let unpacked = self.len() * lanes.iter().map(|lane| lane.width).sum::<usize>();
        let packed = keys.of_groups.capacity() * size_of::<[u64; WORDS]>();
        (index.bytes() + self.digits.bytes()).max(unpacked) + packed + strings.sum::<usize>()
    }

    fn finish(self: Box<Self>) -> Result<Vec<ArrayRef>> {
        let Self { digits, table: Table { lanes, index, keys, .. } } = *self;
        drop((digits, index));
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
