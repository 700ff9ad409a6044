//! The partition hash: a function of logical values alone, the same on every machine.
//!
//! DataFusion's own hash may change between versions and platforms, and tells a `Utf8View` from the equal `Utf8`.
//! Here, values that compare equal hash alike however they are encoded. A change to any result of this file needs a
//! new `ENGINE_VERSION`; the golden tests say when.

#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, GenericByteViewArray, MAX_INLINE_VIEW_LEN, UInt64Array, UnionArray, make_view,
};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::cast;
use arrow::datatypes::*;
use arrow::error::ArrowError;
use holdfast_interrupt::processor::Vectors;
use xxhash_rust::xxh3::xxh3_64;

const SEED: u64 = 0x243f_6a88_85a3_08d3;
const NULL: u64 = 0x1319_8a2e_0370_7344;

/// Hashes each of `rows` rows. Every bit of the result depends on every column.
pub fn hash_rows(columns: &[ArrayRef], rows: usize) -> Result<Vec<u64>, ArrowError> {
    let mut hashes = vec![SEED; rows];
    for column in columns {
        if column.len() != rows {
            return Err(ArrowError::InvalidArgumentError(format!("a column has {} of {rows} rows", column.len())));
        }
        absorb_column(column, &mut hashes)?;
    }
    Vectors::widest().run(
        #[inline(always)]
        || {
            for hash in &mut hashes {
                *hash = absorb(*hash, 0);
            }
        },
    );
    Ok(hashes)
}

/// Numbers that [`hash_rows`] takes exactly as it would these texts. So a dictionary's texts need be read only once.
pub fn words_of_texts(texts: &ArrayRef) -> Option<ArrayRef> {
    let words = words_of_views(texts.as_string_view_opt()?);
    Some(Arc::new(UInt64Array::new(words.into(), texts.nulls().cloned())))
}

/// A bijection in either argument, so two rows that differ in one word never collide.
#[inline(always)]
pub(crate) fn absorb(state: u64, word: u64) -> u64 {
    let product = (state ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ (product >> 29)
}

/// Reduces each value to one word, and absorbs that into its row's state.
fn absorb_column(array: &dyn Array, states: &mut [u64]) -> Result<(), ArrowError> {
    let nulls = array.logical_nulls().filter(|nulls| nulls.null_count() > 0);
    let rows = Rows { states, nulls };
    match array.data_type() {
        DataType::Null => rows.absorb(std::iter::repeat(NULL)),
        DataType::Boolean => rows.absorb(array.as_boolean().values().iter().map(u64::from)),
        DataType::UInt8 => rows.absorb_natives(array, |value: u8| value.into()),
        DataType::UInt16 => rows.absorb_natives(array, |value: u16| value.into()),
        DataType::UInt32 => rows.absorb_natives(array, |value: u32| value.into()),
        DataType::Float16 => {
            rows.absorb(array.as_primitive::<Float16Type>().values().iter().map(|value| float(value.to_f64())));
        }
        DataType::Float32 => rows.absorb_natives(array, |value: f32| float(value.into())),
        DataType::Float64 => rows.absorb_natives(array, float),
        DataType::Interval(IntervalUnit::DayTime) => rows.absorb_natives(array, |value: IntervalDayTime| {
            interval(0, value.days, i64::from(value.milliseconds) * 1_000_000)
        }),
        DataType::Interval(IntervalUnit::MonthDayNano) => rows
            .absorb_natives(array, |value: IntervalMonthDayNano| interval(value.months, value.days, value.nanoseconds)),
        DataType::Utf8 => rows.absorb_bytes(|row| array.as_string::<i32>().value(row).as_bytes()),
        DataType::LargeUtf8 => rows.absorb_bytes(|row| array.as_string::<i64>().value(row).as_bytes()),
        DataType::Binary => rows.absorb_bytes(|row| array.as_binary::<i32>().value(row)),
        DataType::LargeBinary => rows.absorb_bytes(|row| array.as_binary::<i64>().value(row)),
        DataType::FixedSizeBinary(_) => rows.absorb_bytes(|row| array.as_fixed_size_binary().value(row)),
        DataType::Utf8View => rows.absorb_words(&words_of_views(array.as_string_view()), |word| word),
        DataType::BinaryView => rows.absorb_words(&words_of_views(array.as_binary_view()), |word| word),
        DataType::Dictionary(_, values) => return absorb_column(&cast(array, values)?, rows.states),
        DataType::RunEndEncoded(_, values) => return absorb_column(&cast(array, values.data_type())?, rows.states),
        other => match other.primitive_width() {
            Some(1) => rows.absorb_natives(array, |value: i8| value as u64),
            Some(2) => rows.absorb_natives(array, |value: i16| value as u64),
            Some(4) => rows.absorb_natives(array, |value: i32| value as u64),
            Some(8) => rows.absorb_natives(array, |value: u64| value),
            Some(16) => rows.absorb_natives(array, wide),
            Some(_) => rows.absorb_natives(array, widest),
            None => rows.absorb(nested(array)?.into_iter()),
        },
    }
    Ok(())
}

struct Rows<'a> {
    states: &'a mut [u64],
    nulls: Option<NullBuffer>,
}

impl Rows<'_> {
    fn absorb(self, words: impl Iterator<Item = u64>) {
        let pairs = self.states.iter_mut().zip(words);
        match &self.nulls {
            None => pairs.for_each(|(state, word)| *state = absorb(*state, word)),
            Some(nulls) => {
                for ((state, word), valid) in pairs.zip(nulls) {
                    *state = absorb(*state, if valid { word } else { NULL });
                }
            }
        }
    }

    fn absorb_natives<T: ArrowNativeType>(self, array: &dyn Array, word: impl Fn(T) -> u64) {
        let data = array.to_data();
        self.absorb_words(&data.buffer::<T>(0)[..array.len()], word);
    }

    fn absorb_words<T: Copy>(self, values: &[T], word: impl Fn(T) -> u64) {
        Vectors::widest().run(
            #[inline(always)]
            || {
                let Some(nulls) = &self.nulls else {
                    for (state, value) in self.states.iter_mut().zip(values) {
                        *state = absorb(*state, word(*value));
                    }
                    return;
                };
                let chunks = self.states.chunks_mut(64).zip(values.chunks(64));
                for ((states, values), valid) in chunks.zip(nulls.inner().bit_chunks().iter_padded()) {
                    for (row, (state, value)) in states.iter_mut().zip(values).enumerate() {
                        let word = word(*value);
                        *state = absorb(*state, if valid >> row & 1 == 1 { word } else { NULL });
                    }
                }
            },
        );
    }

    fn absorb_bytes<'a>(self, value: impl Fn(usize) -> &'a [u8]) {
        let rows = self.states.len();
        self.absorb((0..rows).map(|row| word_of_bytes(value(row))));
    }
}

/// Bytes that fit a view are hashed as that view, which takes no branch on their length.
fn word_of_bytes(bytes: &[u8]) -> u64 {
    if bytes.len() > MAX_INLINE_VIEW_LEN as usize {
        return xxh3_64(bytes);
    }
    let view = make_view(bytes, 0, 0);
    word_of_inlined([view as u64, (view >> 64) as u64])
}

#[inline(always)]
fn word_of_inlined([low, high]: [u64; 2]) -> u64 {
    absorb(absorb(absorb(SEED, low), 0), high)
}

fn words_of_views<T: ByteViewType>(array: &GenericByteViewArray<T>) -> Vec<u64> {
    let (views, mut words) = (array.views().inner().typed_data::<u64>().as_chunks().0, vec![0; array.len()]);
    let has_long = Vectors::widest().run(
        #[inline(always)]
        || {
            let mut long = 0;
            for (word, view) in words.iter_mut().zip(views) {
                *word = word_of_inlined(*view);
                long |= u64::from(view[0] as u32 > MAX_INLINE_VIEW_LEN);
            }
            long != 0
        },
    );
    if has_long {
        let long = BooleanBuffer::collect_bool(views.len(), |row| views[row][0] as u32 > MAX_INLINE_VIEW_LEN);
        long.set_indices().for_each(|row| words[row] = xxh3_64(array.value(row).as_ref()));
    }
    words
}

/// SQL has one zero and, for grouping, one NaN.
#[inline(always)]
fn float(value: f64) -> u64 {
    if value.is_nan() { 0x7ff8_0000_0000_0000 } else { (value + 0.0).to_bits() }
}

/// The same word as a narrower integer of the same value.
#[inline(always)]
fn wide(value: i128) -> u64 {
    let beyond_sign = (value >> 64) as u64 ^ ((value as i64) >> 63) as u64;
    value as u64 ^ absorb(0, beyond_sign)
}

fn widest(value: i256) -> u64 {
    let (low, high) = value.to_parts();
    wide(low as i128) ^ absorb(0, wide(high ^ ((low as i128) >> 127)).rotate_left(32))
}

fn interval(months: i32, days: i32, nanoseconds: i64) -> u64 {
    [months.into(), days.into(), nanoseconds].into_iter().fold(SEED, |state, part: i64| absorb(state, part as u64))
}

fn nested(array: &dyn Array) -> Result<Vec<u64>, ArrowError> {
    fn between<O: ArrowNativeType>(offsets: &[O]) -> impl Iterator<Item = Range<usize>> + Clone {
        offsets.windows(2).map(|pair| pair[0].as_usize()..pair[1].as_usize())
    }
    fn sized<O: ArrowNativeType>(offsets: &[O], sizes: &[O]) -> impl Iterator<Item = Range<usize>> + Clone {
        offsets.iter().zip(sizes).map(|(offset, size)| offset.as_usize()..offset.as_usize() + size.as_usize())
    }
    if let Some(list) = array.as_list_opt::<i32>() {
        lists(list.values(), between(list.value_offsets()))
    } else if let Some(list) = array.as_list_opt::<i64>() {
        lists(list.values(), between(list.value_offsets()))
    } else if let Some(list) = array.as_list_view_opt::<i32>() {
        lists(list.values(), sized(list.value_offsets(), list.value_sizes()))
    } else if let Some(list) = array.as_list_view_opt::<i64>() {
        lists(list.values(), sized(list.value_offsets(), list.value_sizes()))
    } else if let Some(list) = array.as_fixed_size_list_opt() {
        let size = list.value_length() as usize;
        lists(list.values(), (0..list.len()).map(move |row| row * size..(row + 1) * size))
    } else if let Some(map) = array.as_map_opt() {
        lists(map.entries(), between(map.value_offsets()))
    } else if let Some(fields) = array.as_struct_opt() {
        hash_rows(fields.columns(), fields.len())
    } else if let Some(union) = array.as_union_opt() {
        variants(union)
    } else {
        Err(ArrowError::NotYetImplemented(format!("hashing values of type {}", array.data_type())))
    }
}

fn lists(items: &dyn Array, rows: impl Iterator<Item = Range<usize>> + Clone) -> Result<Vec<u64>, ArrowError> {
    // A slice of a list keeps all of the original's items.
    let start = rows.clone().map(|row| row.start).min().unwrap_or(0);
    let end = rows.clone().map(|row| row.end).max().unwrap_or(0);
    let items = hash_rows(&[items.slice(start, end - start)], end - start)?;
    let list = |row: Range<usize>| items[row.start - start..row.end - start].iter().copied().fold(SEED, absorb);
    Ok(rows.map(list).collect())
}

fn variants(union: &UnionArray) -> Result<Vec<u64>, ArrowError> {
    let variant = |row| Ok(absorb(hash_rows(&[union.value(row)], 1)?[0], union.type_id(row) as u64));
    (0..union.len()).map(variant).collect()
}
