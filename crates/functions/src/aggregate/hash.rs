//! A hash of any value that is the same in every process, for checksums and sketches.
//!
//! It is xxHash64 of the value as Trino stores it, so that a `checksum` can be compared between the two engines.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray, make_array};
use arrow::compute::cast;
use arrow::datatypes::{
    DataType, Decimal128Type, Float32Type, Float64Type, Int64Type, IntervalYearMonthType, TimeUnit,
};
use datafusion::common::Result;
use itertools::Itertools;
use xxhash_rust::xxh64::xxh64;

use super::values::type_of;
use crate::escaped_text::stored;
use crate::{Kernel, RowField, Type, ops};

/// The first two of xxHash's.
pub const PRIMES: [u64; 2] = [0x9e37_79b1_85eb_ca87, 0xc2b2_ae3d_27d4_eb4f];

/// The value with each `char` in it as Trino stores one: without its padding.
pub const AS_STORED: Kernel = Kernel::new("$as_stored", |call| unpadded(&call.array(0)?, call.arg_type(0)));

pub fn has_char(ty: &Type) -> bool {
    matches!(ty, Type::Char(_)) || ty.children().into_iter().any(has_char)
}

fn unpadded(values: &ArrayRef, ty: &Type) -> Result<ArrayRef> {
    let parts = match ty {
        _ if !has_char(ty) => return Ok(Arc::clone(values)),
        Type::Char(_) => {
            let texts = values.as_string_view().iter().map(|text| Some(text?.trim_end_matches(' ')));
            return Ok(Arc::new(texts.collect::<StringViewArray>()));
        }
        Type::Map(..) => {
            vec![Type::Row(ty.children().into_iter().map(|ty| RowField { name: None, ty: ty.clone() }).collect())]
        }
        _ => ty.children().into_iter().cloned().collect(),
    };
    let data = values.to_data();
    let children = data.child_data().iter().zip(&parts).map(|(child, ty)| unpadded(&make_array(child.clone()), ty));
    let children = children.map_ok(|child| child.to_data()).try_collect()?;
    Ok(make_array(data.into_builder().child_data(children).build()?))
}

/// `None` for NULL.
pub fn hashes(values: &ArrayRef) -> Result<Vec<Option<u64>>> {
    of_keys(&ops::key_array(values, &type_of(values.data_type())?)?, false)
}

fn whole(word: i64) -> u64 {
    xxh64(&word.to_le_bytes(), 0)
}

/// Inside a row, a word goes through only one round of the hash.
fn one_round(word: i64) -> u64 {
    (word as u64).wrapping_mul(PRIMES[1]).rotate_left(31).wrapping_mul(PRIMES[0])
}

/// Of a value of 128 bits.
fn of_halves(value: i128) -> u64 {
    whole(value as i64) ^ whole((value >> 64) as i64)
}

fn of_keys(keys: &ArrayRef, is_in_row: bool) -> Result<Vec<Option<u64>>> {
    let of_word = if is_in_row { one_round } else { whole };
    let words = |scale: i64| -> Result<_> {
        let words = cast(keys, &DataType::Int64)?;
        Ok(words.as_primitive::<Int64Type>().iter().map(|word| Some(of_word(word?.wrapping_mul(scale)))).collect())
    };
    let valid =
        |hash: &dyn Fn(usize) -> u64| (0..keys.len()).map(|row| keys.is_valid(row).then(|| hash(row))).collect();
    let chained = |parts: &mut dyn Iterator<Item = Option<u64>>, first: u64| {
        parts.fold(first, |all, part| all.wrapping_mul(31).wrapping_add(part.unwrap_or(0)))
    };
    // A long timestamp is a count of larger units, and the picoseconds beyond those.
    let in_two_words = |ticks_per_unit: i64, picos_per_tick: i64| -> Result<_> {
        let hash = |ticks: i64| {
            whole(ticks.div_euclid(ticks_per_unit)) ^ whole(ticks.rem_euclid(ticks_per_unit) * picos_per_tick)
        };
        Ok(cast(keys, &DataType::Int64)?.as_primitive::<Int64Type>().iter().map(|ticks| ticks.map(hash)).collect())
    };
    Ok(match keys.data_type() {
        DataType::Null => vec![None; keys.len()],
        DataType::Timestamp(TimeUnit::Millisecond, None) => words(1000)?,
        DataType::Timestamp(TimeUnit::Nanosecond, None) => in_two_words(1000, 1000)?,
        DataType::Timestamp(TimeUnit::Microsecond, Some(_)) => in_two_words(1000, 1_000_000)?,
        DataType::Timestamp(TimeUnit::Nanosecond, Some(_)) => in_two_words(1_000_000, 1000)?,
        DataType::Time64(_) => words(1000)?,
        DataType::Boolean => valid(&|row| whole(keys.as_boolean().value(row).into())),
        DataType::Date32 | DataType::Timestamp(..) | DataType::Duration(_) => words(1)?,
        integer if integer.is_integer() => words(1)?,
        DataType::Interval(_) => valid(&|row| of_word(keys.as_primitive::<IntervalYearMonthType>().value(row).into())),
        DataType::Float32 => {
            valid(&|row| of_word((keys.as_primitive::<Float32Type>().value(row).to_bits() as i32).into()))
        }
        DataType::Float64 => valid(&|row| of_word(keys.as_primitive::<Float64Type>().value(row).to_bits() as i64)),
        DataType::Decimal128(precision, _) => valid(&|row| {
            let value = keys.as_primitive::<Decimal128Type>().value(row);
            if *precision > 18 { of_halves(value) } else { of_word(value as i64) }
        }),
        DataType::Utf8View => valid(&|row| xxh64(&stored(keys.as_string_view().value(row)), 0)),
        DataType::BinaryView => valid(&|row| xxh64(keys.as_binary_view().value(row), 0)),
        DataType::List(_) => {
            let lists = keys.as_list::<i32>();
            let elements = of_keys(lists.values(), is_in_row)?;
            valid(&|row| chained(&mut span(lists.value_offsets(), row).map(|at| elements[at]), 0))
        }
        DataType::Map(..) => {
            let maps = keys.as_map();
            let (keys, values) = (of_keys(maps.keys(), is_in_row)?, of_keys(maps.values(), is_in_row)?);
            let entry = |at: usize| keys[at].unwrap_or(0) ^ values[at].unwrap_or(0);
            valid(&|row| span(maps.value_offsets(), row).map(entry).fold(0, u64::wrapping_add))
        }
        DataType::Struct(_) => {
            let fields: Vec<_> = keys.as_struct().columns().iter().map(|it| of_keys(it, true)).try_collect()?;
            valid(&|row| chained(&mut fields.iter().map(|field| field[row]), 1))
        }
        _ => valid(&|row| {
            let (words, _) = keys.as_fixed_size_binary().value(row).as_chunks();
            words.iter().fold(0, |all, word| all ^ whole(i64::from_le_bytes(*word)))
        }),
    })
}

fn span(offsets: &[i32], row: usize) -> std::ops::Range<usize> {
    offsets[row] as usize..offsets[row + 1] as usize
}
