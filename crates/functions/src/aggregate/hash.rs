//! A hash of any value that is the same in every process, for checksums and sketches.
//!
//! It is xxHash64 of the value as Trino stores it, so that a `checksum` can be compared between the two engines.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Float32Type, Float64Type, Int64Type, IntervalYearMonthType};
use datafusion::common::Result;
use itertools::Itertools;
use xxhash_rust::xxh64::xxh64;

use super::values::type_of;
use crate::ops;

/// The first two of xxHash's.
pub const PRIMES: [u64; 2] = [0x9e37_79b1_85eb_ca87, 0xc2b2_ae3d_27d4_eb4f];

/// `None` for NULL.
pub fn hashes(values: &ArrayRef) -> Result<Vec<Option<u64>>> {
    of_keys(&ops::key_array(values, &type_of(values.data_type())?)?, |word| xxh64(&word.to_le_bytes(), 0))
}

/// Inside a row, a word goes through only one round of the hash.
fn one_round(word: i64) -> u64 {
    (word as u64).wrapping_mul(PRIMES[1]).rotate_left(31).wrapping_mul(PRIMES[0])
}

fn of_keys(keys: &ArrayRef, of_word: fn(i64) -> u64) -> Result<Vec<Option<u64>>> {
    let words = |scale: i64| -> Result<_> {
        let words = cast(keys, &DataType::Int64)?;
        Ok(words.as_primitive::<Int64Type>().iter().map(|word| Some(of_word(word?.wrapping_mul(scale)))).collect())
    };
    let valid =
        |hash: &dyn Fn(usize) -> u64| (0..keys.len()).map(|row| keys.is_valid(row).then(|| hash(row))).collect();
    let chained = |parts: &mut dyn Iterator<Item = Option<u64>>, first: u64| {
        parts.fold(first, |all, part| all.wrapping_mul(31).wrapping_add(part.unwrap_or(0)))
    };
    Ok(match keys.data_type() {
        DataType::Null => vec![None; keys.len()],
        DataType::Timestamp(arrow::datatypes::TimeUnit::Millisecond, None) => words(1000)?,
        DataType::Time64(_) => words(1000)?,
        DataType::Boolean | DataType::Date32 | DataType::Timestamp(..) | DataType::Duration(_) => words(1)?,
        integer if integer.is_integer() => words(1)?,
        DataType::Interval(_) => valid(&|row| of_word(keys.as_primitive::<IntervalYearMonthType>().value(row).into())),
        DataType::Float32 => {
            valid(&|row| of_word((keys.as_primitive::<Float32Type>().value(row).to_bits() as i32).into()))
        }
        DataType::Float64 => valid(&|row| of_word(keys.as_primitive::<Float64Type>().value(row).to_bits() as i64)),
        DataType::Decimal128(precision, _) => valid(&|row| {
            let value = keys.as_primitive::<Decimal128Type>().value(row);
            of_word(value as i64) ^ if *precision > 18 { of_word((value >> 64) as i64) } else { 0 }
        }),
        DataType::Utf8View => valid(&|row| xxh64(keys.as_string_view().value(row).as_bytes(), 0)),
        DataType::BinaryView => valid(&|row| xxh64(keys.as_binary_view().value(row), 0)),
        DataType::List(_) => {
            let lists = keys.as_list::<i32>();
            let elements = of_keys(lists.values(), of_word)?;
            valid(&|row| chained(&mut span(lists.value_offsets(), row).map(|at| elements[at]), 0))
        }
        DataType::Map(..) => {
            let maps = keys.as_map();
            let (keys, values) = (of_keys(maps.keys(), of_word)?, of_keys(maps.values(), of_word)?);
            let entry = |at: usize| keys[at].unwrap_or(0) ^ values[at].unwrap_or(0);
            valid(&|row| span(maps.value_offsets(), row).map(entry).fold(0, u64::wrapping_add))
        }
        DataType::Struct(_) => {
            let fields: Vec<_> = keys.as_struct().columns().iter().map(|it| of_keys(it, one_round)).try_collect()?;
            valid(&|row| chained(&mut fields.iter().map(|field| field[row]), 1))
        }
        _ => valid(&|row| xxh64(keys.as_fixed_size_binary().value(row), 0)),
    })
}

fn span(offsets: &[i32], row: usize) -> std::ops::Range<usize> {
    offsets[row] as usize..offsets[row + 1] as usize
}
