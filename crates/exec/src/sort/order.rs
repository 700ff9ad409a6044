//! Finds the order of rows by sorting plain numbers.
//!
//! Each round packs as many digits as fit beside a row's number, each in the bits that its range needs. Only rows that
//! are still tied go on to the next round, and most sorts need just one.

use std::iter::Peekable;
use std::ops::Range;

use datafusion::arrow::compute::{LexicographicalComparator, SortColumn};
use datafusion::common::Result;

use super::normalized_keys::{self, Digit};

/// What a round needs besides the rows themselves.
pub const BYTES_PER_ROW: usize = 32;

/// They are sorted in about a tenth of a second.
const PIECE_ROWS: usize = if cfg!(test) { 50 } else { 4 << 20 };

/// Rows with equal keys keep their order.
pub fn of(keys: &[SortColumn], rows: usize) -> Result<Vec<u32>> {
    let (digits, complete) = normalized_keys::of(keys);
    let mut digits = digits.into_iter().peekable();
    let mut order: Vec<u32> = (0..rows as u32).collect();
    let mut ties = Vec::from_iter((rows > 1).then_some(0..rows));
    while !ties.is_empty() && digits.peek().is_some() {
        let tied: Vec<u32> = ties.iter().flat_map(|tie| &order[tie.clone()]).copied().collect();
        let (packed, bits) = pack(&mut digits, &tied);
        let numbered = packed.into_iter().zip(tied).map(|(key, row)| key << u32::BITS | u128::from(row));
        let is_last = complete && digits.peek().is_none();
        ties = if bits + u32::BITS <= u64::BITS {
            break_ties(numbered.map(|key| key as u64).collect(), &ties, &mut order, is_last)
        } else {
            break_ties(numbered.collect(), &ties, &mut order, is_last)
        };
    }
    if !complete {
        let comparator = LexicographicalComparator::try_new(keys)?;
        ties.into_iter().for_each(|tie| {
            order[tie].sort_by(|a, b| {
                holdfast_interrupt::check();
                comparator.compare(*a as usize, *b as usize)
            })
        });
    }
    Ok(order)
}

/// Takes at least one digit. Also gives the bits that are in use.
fn pack<'a>(digits: &mut Peekable<impl Iterator<Item = Digit<'a>>>, rows: &[u32]) -> (Vec<u128>, u32) {
    let (mut packed, mut used) = (vec![0; rows.len()], 0);
    while let Some(digit) = digits.peek() {
        let words = digit(rows);
        let (least, greatest) = words.iter().fold((u64::MAX, 0), |(a, b), word| (a.min(*word), b.max(*word)));
        let bits = u64::BITS - (greatest - least).leading_zeros();
        if used + bits + u32::BITS > u128::BITS {
            break;
        }
        packed.iter_mut().zip(words).for_each(|(key, word)| *key = *key << bits | u128::from(word - least));
        used += bits;
        digits.next();
        // Another of its kind would not fit, and would have been worked out in vain.
        if 2 * bits + u32::BITS > u128::BITS {
            break;
        }
    }
    (packed, used)
}

/// `keys` has the rows of each tie in turn. Gives the ties that remain, unless nothing could break them.
fn break_ties<K: Ord + Copy + Into<u128>>(
    mut keys: Vec<K>,
    ties: &[Range<usize>],
    order: &mut [u32],
    is_last: bool,
) -> Vec<Range<usize>> {
    let (mut keys, mut remaining) = (&mut keys[..], Vec::new());
    for tie in ties {
        let own = keys.split_off_mut(..tie.len()).expect("each tied row has a key");
        sort_in_pieces(own);
        order[tie.clone()].iter_mut().zip(&*own).for_each(|(row, key)| *row = (*key).into() as u32);
        let mut start = tie.start;
        for equal in own.chunk_by(|a, b| (*a).into() >> u32::BITS == (*b).into() >> u32::BITS).take_while(|_| !is_last)
        {
            remaining.extend((equal.len() > 1).then_some(start..start + equal.len()));
            start += equal.len();
        }
    }
    remaining
}

/// A comparison of two numbers is too short to check for an interrupt in, and a sort of millions is too long not to.
pub fn sort_in_pieces<K: Ord>(keys: &mut [K]) {
    holdfast_interrupt::check();
    if keys.len() <= PIECE_ROWS {
        return keys.sort_unstable();
    }
    let (lesser, _, greater) = keys.select_nth_unstable(keys.len() / 2);
    sort_in_pieces(lesser);
    sort_in_pieces(greater);
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::arrow::array::*;
    use datafusion::arrow::compute::{SortOptions, take};
    use itertools::iproduct;

    use super::*;

    const ROWS: usize = 300;

    fn columns() -> Vec<ArrayRef> {
        let long = "long ".repeat(20);
        let words = ["", "\0", "a", "a\0", "abcdefg", "abcdefg\0", "abcdefgh", "abcdefghijklmn", "é"];
        vec![
            Arc::new(Int8Array::from(vec![i8::MIN, -1, 0, i8::MAX])),
            Arc::new(Date32Array::from(vec![-3, 7, 7000])),
            Arc::new(Int64Array::from(vec![i64::MIN, -1, 0, i64::MAX])),
            Arc::new(UInt64Array::from(vec![0, 1 << 63, u64::MAX])),
            Arc::new(Float64Array::from(vec![f64::NAN, -f64::NAN, f64::NEG_INFINITY, -2.0, -1.0, -0.0, 0.0, 1.5])),
            Arc::new(Decimal128Array::from(vec![-5, 0, 7])),
            Arc::new(Decimal128Array::from(vec![-(1 << 64), -1, 1 << 63, 1 << 64])),
            Arc::new(BooleanArray::from(vec![true, false])),
            Arc::new(StringViewArray::from_iter_values(words)),
            Arc::new(StringViewArray::from_iter_values(words.map(|word| format!("{long}{word}")))),
            Arc::new(Float32Array::from(vec![-1.0, 2.0])),
        ]
    }

    /// Each value many times over, and NULLs among them.
    fn key(values: &ArrayRef, salt: u64, options: SortOptions) -> SortColumn {
        let draw = |row: usize| xxhash_rust::xxh3::xxh3_64_with_seed(&row.to_le_bytes(), salt) as usize;
        let picks = (0..=ROWS).map(|row| Some((draw(row) % (values.len() + 1)) as u32));
        let picks: UInt32Array = picks.map(|pick| pick.filter(|pick| (*pick as usize) < values.len())).collect();
        SortColumn { values: take(values, &picks, None).unwrap().slice(1, ROWS), options: Some(options) }
    }

    #[test]
    fn the_order_is_that_of_a_stable_sort_with_arrows_comparisons() {
        for (first, second, descending, nulls_first) in iproduct!(columns(), columns(), [false, true], [false, true]) {
            let options = SortOptions { descending, nulls_first };
            let keys = [key(&first, 1, options), key(&second, 2, !options), key(&first, 3, options)];
            let (comparator, mut expected) =
                (LexicographicalComparator::try_new(&keys).unwrap(), Vec::from_iter(0..300));
            expected.sort_by(|a, b| comparator.compare(*a as usize, *b as usize));
            assert_eq!(of(&keys, ROWS).unwrap(), expected, "{} and {}", first.data_type(), second.data_type());
        }
    }
}
