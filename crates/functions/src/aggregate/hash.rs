//! A hash of any value that is the same in every process, for checksums and sketches.
//!
//! It is xxHash64 of the value as Trino stores it, so that a `checksum` can be compared between the two engines.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Float32Type, Float64Type, Int64Type, IntervalYearMonthType};
use datafusion::common::Result;
use itertools::Itertools;
use xxhash_rust::xxh64::xxh64;

use super::values::{Encoded, type_of};
use crate::ops;

fn of_word(word: i64) -> u64 {
    xxh64(&word.to_le_bytes(), 0)
}

/// `None` for NULL.
pub fn hashes(values: &ArrayRef) -> Result<Vec<Option<u64>>> {
    let ty = type_of(values.data_type())?;
    let keys = ops::key_array(values, &ty)?;
    let words = |scale: i64| -> Result<_> {
        let words = cast(&keys, &DataType::Int64)?;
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
            let (lists, elements) = (keys.as_list::<i32>(), hashes(keys.as_list::<i32>().values())?);
            let spans = lists.value_offsets().iter().map(|offset| *offset as usize).tuple_windows().collect_vec();
            valid(&|row| {
                let (start, end) = spans[row];
                chained(&mut elements[start..end].iter().copied(), 0)
            })
        }
        DataType::Struct(_) => {
            let fields: Vec<_> = keys.as_struct().columns().iter().map(hashes).try_collect()?;
            valid(&|row| chained(&mut fields.iter().map(|field| field[row]), 1))
        }
        _ => {
            let encoded = Encoded::values(std::slice::from_ref(&keys))?;
            valid(&|row| xxh64(encoded.at(row), 0))
        }
    })
}
