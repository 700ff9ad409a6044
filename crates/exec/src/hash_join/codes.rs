//! Turns the keys of each row into one word.

use datafusion::arrow::array::{Array, ArrayRef};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::common::Result;
use holdfast_shuffle::hash_rows;

use crate::integers::Integers;

/// The code of a row that can match nothing.
pub const NO_MATCH: u64 = u64::MAX;

#[derive(Debug)]
pub enum Coder {
    /// Each key is a digit of the code, counted from its least value in the table. Equal codes mean equal keys.
    Digits(Vec<Digit>),
    /// Rows with equal codes must still be compared.
    Hash { nulls_match: bool },
}

#[derive(Debug)]
pub struct Digit {
    least: i64,
    values: u64,
}

impl Coder {
    pub fn for_table(keys: &[ArrayRef], nulls_match: bool) -> Self {
        let digit = |keys: &ArrayRef| {
            let (least, greatest) = Integers::of(keys)?.bounds().unwrap_or((0, 0));
            let values = greatest.abs_diff(least).checked_add(1)?;
            (!nulls_match || keys.null_count() == 0).then_some(Digit { least, values })
        };
        match keys.iter().map(digit).collect::<Option<Vec<_>>>().map(Self::Digits) {
            Some(digits) if digits.range().is_some() => digits,
            _ => Self::Hash { nulls_match },
        }
    }

    /// If codes are exact, a number that all are below, but for `NO_MATCH`.
    pub fn range(&self) -> Option<u64> {
        let Self::Digits(digits) = self else { return None };
        digits.iter().try_fold(1_u64, |range, digit| range.checked_mul(digit.values))
    }

    pub fn codes(&self, keys: &[ArrayRef], rows: usize) -> Result<Vec<u64>> {
        let mut codes = match self {
            Self::Digits(digits) => {
                let mut codes = vec![0; rows];
                for (keys, &Digit { least, values }) in keys.iter().zip(digits) {
                    let keys = Integers::of(keys).expect("both sides' keys have one type");
                    keys.zip_into(&mut codes, move |code, key| {
                        let digit = key.wrapping_sub(least) as u64;
                        let possible = (digit < values) & (*code != NO_MATCH);
                        *code = if possible { code.wrapping_mul(values).wrapping_add(digit) } else { NO_MATCH };
                    });
                }
                codes
            }
            Self::Hash { .. } => hash_rows(keys, rows)?.into_iter().map(|hash| hash >> 1).collect(),
        };
        if !matches!(self, Self::Hash { nulls_match: true }) {
            let valid = keys.iter().fold(None, |all, keys| NullBuffer::union(all.as_ref(), keys.nulls()));
            if let Some(valid) = valid {
                (!valid.inner()).set_indices().for_each(|row| codes[row] = NO_MATCH);
            }
        }
        Ok(codes)
    }
}
