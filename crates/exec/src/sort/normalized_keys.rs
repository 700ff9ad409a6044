//! Normalized keys: each sort key as a sequence of unsigned words, its *digits*, so that rows compare as their words
//! do.

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::compute::{SortColumn, SortOptions};
use datafusion::arrow::datatypes::{ArrowNativeType, DataType, Decimal128Type};

use super::text_ranks;

/// A word holds this many bytes of a string, and then how many of them there are.
const STRING_BYTES: usize = 7;

/// Strings that still agree after so many digits are told apart by their ranks.
const MAX_STRING_DIGITS: usize = 4;

/// Gives one word for each of some rows.
type Words<'a> = Box<dyn Fn(&[u32]) -> Vec<u64> + 'a>;

pub struct Digit<'a> {
    pub words: Words<'a>,
    /// Such words cost far more to work out than a number's.
    pub is_of_text: bool,
}

pub fn is_supported(data_type: &DataType) -> bool {
    use DataType::*;
    matches!(
        data_type,
        Int8 | Int16 | Int32 | Int64 | UInt64 | Date32 | Timestamp(..) | Decimal128(..) | Float64 | Boolean | Utf8View
    )
}

/// The most significant first, and whether rows that agree in all of them have equal keys.
pub fn of(keys: &[SortColumn]) -> (Vec<Digit<'_>>, bool) {
    let mut all: Vec<Digit> = Vec::new();
    for SortColumn { values, options } in keys {
        let options = options.unwrap_or_default();
        let nulls = values.nulls().filter(|nulls| nulls.null_count() > 0);
        if let Some(nulls) = nulls {
            let words = each(move |row| u64::from(nulls.is_valid(row) == options.nulls_first));
            all.push(Digit { words, is_of_text: false });
        }
        let (mut digits, mut complete) = of_values(values);
        if let Some(texts) = values.as_string_view_opt().filter(|_| digits.len() > 2) {
            let has_repeats = text_ranks::has_repeats(texts);
            if has_repeats {
                digits.clear();
            }
            if has_repeats || !complete {
                digits.push(Box::new(|rows| text_ranks::of(texts, rows)));
            }
            complete = true;
        }
        for digit in digits {
            let words: Words = Box::new(move |rows| {
                let mut words = digit(rows);
                if options.descending {
                    words.iter_mut().for_each(|word| *word = !*word);
                }
                if let Some(nulls) = nulls {
                    // Any one word will do for all NULLs. One that occurs anyway keeps the range narrow.
                    let is_valid = |row: &u32| nulls.is_valid(*row as usize);
                    let filler = rows.iter().position(is_valid).map_or(0, |row| words[row]);
                    words
                        .iter_mut()
                        .zip(rows)
                        .for_each(|(word, row)| *word = if is_valid(row) { *word } else { filler });
                }
                words
            });
            all.push(Digit { words, is_of_text: values.data_type() == &DataType::Utf8View });
        }
        if !complete {
            return (all, false);
        }
    }
    (all, true)
}

/// A word for each value of a supported type, such that a smaller word means an earlier row, in whichever array.
pub fn coarse(values: &ArrayRef, options: SortOptions) -> Vec<u64> {
    let mut words = of_values(values).0[0](&Vec::from_iter(0..values.len() as u32));
    if options.descending {
        words.iter_mut().for_each(|word| *word = !*word);
    }
    if let Some(nulls) = values.nulls() {
        (!nulls.inner()).set_indices().for_each(|row| words[row] = if options.nulls_first { 0 } else { u64::MAX });
    }
    words
}

/// The first digit of a value does not depend on the others in the array.
fn of_values(values: &ArrayRef) -> (Vec<Words<'_>>, bool) {
    let fits = |value: &i128| i64::try_from(*value).is_ok();
    let digits = match values.data_type() {
        DataType::Int8 => vec![natives(values, |value: i8| signed(value.into()))],
        DataType::Int16 => vec![natives(values, |value: i16| signed(value.into()))],
        DataType::Int32 | DataType::Date32 => vec![natives(values, |value: i32| signed(value.into()))],
        DataType::Int64 | DataType::Timestamp(..) => vec![natives(values, signed)],
        DataType::UInt64 => vec![natives(values, |value: u64| value)],
        // Arrow's total order: a negative number has its other bits turned round.
        DataType::Float64 => vec![natives(values, |bits: i64| signed(bits ^ ((bits >> 63) as u64 >> 1) as i64))],
        DataType::Decimal128(..) if values.as_primitive::<Decimal128Type>().values().iter().all(fits) => {
            vec![natives(values, |value: i128| signed(value as i64))]
        }
        DataType::Decimal128(..) => {
            let clamped = |value: i128| signed(value.clamp(i64::MIN.into(), i64::MAX.into()) as i64);
            let (high, low) = (|value: i128| signed((value >> 64) as i64), |value: i128| value as u64);
            vec![natives(values, clamped), natives(values, high), natives(values, low)]
        }
        DataType::Boolean => vec![each(|row| values.as_boolean().value(row).into())],
        DataType::Utf8View => return of_strings(values),
        _ => return (Vec::new(), false),
    };
    (digits, true)
}

fn of_strings(values: &ArrayRef) -> (Vec<Words<'_>>, bool) {
    let strings = values.as_string_view();
    let needed = strings.lengths().max().map_or(0, |longest| (longest as usize).div_ceil(STRING_BYTES));
    let digit = |number: usize| {
        each(move |row| {
            let rest = strings.value(row).as_bytes().get(number * STRING_BYTES..).unwrap_or_default();
            match rest.first_chunk() {
                Some(eight) => u64::from_be_bytes(*eight) & !0xff | STRING_BYTES as u64,
                None => {
                    (0..).zip(rest).fold(rest.len() as u64, |word, (n, byte)| word | u64::from(*byte) << (56 - 8 * n))
                }
            }
        })
    };
    ((0..needed.clamp(1, MAX_STRING_DIGITS)).map(digit).collect(), needed <= MAX_STRING_DIGITS)
}

fn signed(value: i64) -> u64 {
    value as u64 ^ 1 << 63
}

fn natives<'a, T: ArrowNativeType>(values: &ArrayRef, word: impl Fn(T) -> u64 + 'a) -> Words<'a> {
    let data = values.to_data();
    Box::new(move |rows| {
        let values = data.buffer::<T>(0);
        rows.iter().map(|row| word(values[*row as usize])).collect()
    })
}

fn each<'a>(word: impl Fn(usize) -> u64 + 'a) -> Words<'a> {
    Box::new(move |rows| rows.iter().map(|row| word(*row as usize)).collect())
}
