//! Finds the order of rows by sorting plain numbers.
//!
//! Each round packs as many digits as fit beside a row's number, each in the bits that its range needs. Only rows that
//! are still tied go on to the next round, and most sorts need just one.

use std::iter::Peekable;
use std::ops::Range;

use datafusion::arrow::compute::{LexicographicalComparator, SortColumn};
use datafusion::common::Result;
use holdfast_interrupt::processor::Vectors;
use holdfast_protocol::Optimization;

use super::normalized_keys::{self, Digit};
use super::pieces::Dealing;
use super::radix::{self, Entry};

/// What a round needs besides the rows themselves.
pub const BYTES_PER_ROW: usize = 40;

/// An entry of 128 bits has room for so many of a key.
const MOST_KEY_BITS: u32 = u128::BITS - u32::BITS;

pub struct Order {
    /// The places of the rows, in their order. Without a dealing, a row's place is its number.
    pub places: Vec<u32>,
    pub dealing: Option<Dealing>,
}

/// Rows with equal keys keep their order.
pub fn of(keys: &[SortColumn], rows: usize) -> Result<Order> {
    let (digits, complete) = normalized_keys::of(keys);
    let mut digits = digits.into_iter().peekable();
    let mut order = Order { places: (0..rows as u32).collect(), dealing: None };
    let mut ties = Vec::from_iter((rows > 1).then_some(0..rows));
    let mut is_first = true;
    while !ties.is_empty() && digits.peek().is_some() {
        let (packed, bits) = match is_first {
            true => pack(&mut digits, &order.places),
            false => pack(&mut digits, &Vec::from_iter(order.tied(&ties).map(|place| order.row_at(place)))),
        };
        let deals = std::mem::take(&mut is_first) && Dealing::pays(rows) && Optimization::SortInPieces.fires();
        let round = Round { bits, ties, deals, is_last: complete && digits.peek().is_none() };
        ties = match packed {
            Packed::Narrow(keys) if bits <= u32::BITS => order.break_ties::<u64>(keys, round),
            Packed::Narrow(keys) => order.break_ties::<u128>(keys, round),
            Packed::Wide(keys) => order.break_ties::<u128>(keys, round),
        };
    }
    if !complete {
        let (comparator, mut places) = (LexicographicalComparator::try_new(keys)?, std::mem::take(&mut order.places));
        ties.into_iter().for_each(|tie| {
            places[tie].sort_by(|a, b| {
                holdfast_interrupt::check();
                comparator.compare(order.row_at(*a) as usize, order.row_at(*b) as usize)
            })
        });
        order.places = places;
    }
    Ok(order)
}

/// A key for each of some rows.
enum Packed {
    Narrow(Vec<u64>),
    Wide(Vec<u128>),
}

/// Takes at least one digit. Also gives the bits that are in use.
fn pack<'a>(digits: &mut Peekable<impl Iterator<Item = Digit<'a>>>, rows: &[u32]) -> (Packed, u32) {
    let (mut packed, mut used, mut last_bits) = (Packed::Narrow(Vec::new()), 0, 0);
    while let Some(digit) = digits.peek() {
        holdfast_interrupt::check();
        // After a wide digit, another of a text would not fit, and would have been worked out in vain.
        let room = MOST_KEY_BITS - used;
        if room == 0 || (digit.is_of_text && 2 * last_bits > MOST_KEY_BITS) {
            break;
        }
        let mut words = (digit.words)(rows);
        let (mut least, greatest) = bounds(&words);
        let mut bits = u64::BITS - (greatest - least).leading_zeros();
        // The highest bits of a digit leave few rows tied. The next round takes all of it.
        let is_partial = bits > room;
        if is_partial {
            words.iter_mut().for_each(|word| *word = (*word - least) >> (bits - room));
            (least, bits) = (0, room);
        }
        let append = |(key, word): (u128, &u64)| key << bits | u128::from(word - least);
        packed = match packed {
            _ if used == 0 => Packed::Narrow(words.into_iter().map(|word| word - least).collect()),
            Packed::Narrow(keys) if used + bits <= u64::BITS => {
                Packed::Narrow(keys.into_iter().zip(&words).map(|(key, word)| key << bits | (word - least)).collect())
            }
            Packed::Narrow(keys) => Packed::Wide(keys.into_iter().map(u128::from).zip(&words).map(append).collect()),
            Packed::Wide(keys) => Packed::Wide(keys.into_iter().zip(&words).map(append).collect()),
        };
        (used, last_bits) = (used + bits, bits);
        digits.next_if(|_| !is_partial);
    }
    (packed, used)
}

fn bounds(words: &[u64]) -> (u64, u64) {
    Vectors::widest().run(
        #[inline(always)]
        || {
            let (mut least, mut greatest) = (u64::MAX, 0);
            for word in words {
                (least, greatest) = (least.min(*word), greatest.max(*word));
            }
            (least, greatest)
        },
    )
}

struct Round {
    /// Of its keys.
    bits: u32,
    ties: Vec<Range<usize>>,
    /// Whether it deals the rows into pieces, as only the first round can.
    deals: bool,
    /// Whether nothing could break the ties that it leaves.
    is_last: bool,
}

impl Order {
    fn row_at(&self, place: u32) -> u32 {
        self.dealing.as_ref().map_or(place, |dealing| dealing.rows[place as usize])
    }

    fn tied<'a>(&'a self, ties: &'a [Range<usize>]) -> impl Iterator<Item = u32> + 'a {
        ties.iter().flat_map(|tie| &self.places[tie.clone()]).copied()
    }

    /// `keys` has the rows of each tie in turn. Gives the ties that remain.
    fn break_ties<E: Entry>(&mut self, keys: Vec<impl Copy + Into<u128>>, round: Round) -> Vec<Range<usize>> {
        let (mut entries, ties): (Vec<E>, _) = if round.deals {
            let (dealing, entries, pieces) = Dealing::new(&keys, round.bits);
            self.dealing = Some(dealing);
            (entries, pieces)
        } else {
            let entry = |(key, place): (u128, u32)| E::new(key, place);
            (keys.iter().map(|key| (*key).into()).zip(self.tied(&round.ties)).map(entry).collect(), round.ties)
        };
        drop(keys);
        let (mut entries, mut scratch, mut remaining) = (&mut entries[..], Vec::new(), Vec::new());
        for tie in ties {
            let own = entries.split_off_mut(..tie.len()).expect("each tied row has a key");
            radix::sort(own, &mut scratch);
            self.places[tie.clone()].iter_mut().zip(&*own).for_each(|(place, entry)| *place = entry.row());
            let mut start = tie.start;
            for equal in own.chunk_by(|a, b| a.key() == b.key()).take_while(|_| !round.is_last) {
                remaining.extend((equal.len() > 1).then_some(start..start + equal.len()));
                start += equal.len();
            }
        }
        remaining
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::arrow::array::*;
    use datafusion::arrow::compute::{SortOptions, take, take_record_batch};
    use itertools::iproduct;

    use super::*;
    use crate::sort::pieces::Dealt;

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
                (LexicographicalComparator::try_new(&keys).unwrap(), Vec::from_iter(0..300_u32));
            expected.sort_by(|a, b| comparator.compare(*a as usize, *b as usize));
            let Order { places, dealing } = of(&keys, ROWS).unwrap();
            let numbers = Arc::new(UInt32Array::from_iter_values(0..ROWS as u32)) as ArrayRef;
            let columns = [("", numbers), ("", Arc::clone(&keys[0].values)), ("", Arc::clone(&keys[1].values))];
            let rows = RecordBatch::try_from_iter(columns).unwrap();
            let expected = take_record_batch(&rows, &UInt32Array::from(expected)).unwrap();
            let sorted = Dealt::new(rows, dealing).at(&places.into()).unwrap();
            assert_eq!(sorted, expected, "{} and {}", first.data_type(), second.data_type());
        }
    }
}
