//! Replaces long texts by their ranks, so that rows are sorted by numbers.
//!
//! Equal texts are the costly ones to sort, since every byte of them must be compared again and again, and the keys of
//! a window's partitions are mostly equal. So a hash table finds the distinct texts, and only those are sorted.

use datafusion::arrow::array::{Array, StringViewArray};
use holdfast_interrupt::processor::{PREFETCH_ROWS, prefetch, prefetch_text};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use super::radix;
use crate::aggregate::keys::index::{Index, Store, shortened};
use crate::batches::BATCH_ROWS;

/// Each round sorts by this many bytes, beside a text's number.
const ROUND_BYTES: usize = 12;
/// Texts are compared whole once so few are tied, or once they agree in so many bytes.
const FEW_TEXTS: usize = 8;
const MOST_BYTES_IN_ROUNDS: usize = 20 * ROUND_BYTES;

/// Whether a sample finds that texts repeat. It may miss texts that are each there only a few times.
pub fn has_repeats(column: &StringViewArray) -> bool {
    let step = (column.len().isqrt() / 16).max(1);
    let sample = (0..column.len()).step_by(step).filter(|row| column.is_valid(*row)).map(|row| column.value(row));
    // So large a sample has about 128 pairs of equal texts for each further copy that a text has.
    sample.clone().count() - sample.unique().count() > 128
}

/// For each of these rows, how many distinct texts among them are less than its own.
pub fn of(column: &StringViewArray, rows: &[u32]) -> Vec<u64> {
    let (mut index, mut texts, mut numbers) = (Index::default(), Texts::default(), Vec::with_capacity(rows.len()));
    for rows in rows.chunks(BATCH_ROWS) {
        holdfast_interrupt::check();
        texts.of_rows = rows.iter().map(|row| column.value(*row as usize).as_bytes()).collect();
        let hashes = Vec::from_iter(texts.of_rows.iter().map(|text| shortened(xxh3_64(text))));
        numbers.extend(index.numbers(&hashes, &mut texts));
    }
    drop(index);
    let mut sorted = Vec::from_iter(0..texts.distinct.len() as u128);
    sort(&texts.distinct, &mut sorted, 0);
    drop(texts);
    let mut ranks = vec![0_u32; sorted.len()];
    (0..).zip(sorted).for_each(|(rank, key)| ranks[key as u32 as usize] = rank);
    numbers.into_iter().map(|number| ranks[number as usize].into()).collect()
}

/// The low 32 bits of each key are the number of a text. Those texts agree in `equal_bytes`, if padded with zeros.
fn sort(texts: &[&[u8]], keys: &mut [u128], equal_bytes: usize) {
    let text = |key: u128| texts[key as u32 as usize];
    if keys.len() <= FEW_TEXTS || equal_bytes >= MOST_BYTES_IN_ROUNDS {
        return keys.sort_unstable_by(|a, b| {
            holdfast_interrupt::check();
            text(*a).cmp(text(*b))
        });
    }
    for at in 0..keys.len() {
        keys.get(at + 2 * PREFETCH_ROWS).inspect(|key| prefetch(texts, **key as u32 as usize));
        keys.get(at + PREFETCH_ROWS).inspect(|key| prefetch(text(**key), equal_bytes));
        let rest = text(keys[at]).get(equal_bytes..).unwrap_or_default();
        let padded = || {
            let mut bytes = [0; 16];
            bytes[..rest.len()].copy_from_slice(rest);
            bytes
        };
        let bytes = u128::from_be_bytes(rest.first_chunk().copied().unwrap_or_else(padded));
        keys[at] = bytes >> u32::BITS << u32::BITS | u128::from(keys[at] as u32);
    }
    radix::sort(keys, &mut Vec::new());
    for tie in keys.chunk_by_mut(|a, b| a >> u32::BITS == b >> u32::BITS).filter(|tie| tie.len() > 1) {
        sort(texts, tie, equal_bytes + ROUND_BYTES);
    }
}

#[derive(Default)]
struct Texts<'a> {
    /// By number.
    distinct: Vec<&'a [u8]>,
    of_rows: Vec<&'a [u8]>,
}

impl Store for Texts<'_> {
    fn prefetch(&self, number: u32) {
        prefetch(&self.distinct, number as usize);
    }

    fn is_equal(&self, row: usize, number: u32) -> bool {
        let (text, known) = (self.of_rows[row], self.distinct[number as usize]);
        std::ptr::eq(text, known) || text == known
    }

    fn push(&mut self, row: usize) {
        self.distinct.push(self.of_rows[row]);
    }

    fn confirm(&mut self, start: usize, numbers: &[u32], firsts: &[u32]) -> bool {
        let known = self.distinct.len();
        firsts.iter().for_each(|row| self.push(*row as usize));
        numbers.iter().for_each(|number| prefetch_text(self.distinct[*number as usize]));
        let all_equal = (start..).zip(numbers).all(|(row, number)| self.is_equal(row, *number));
        if !all_equal {
            self.distinct.truncate(known);
        }
        all_equal
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn a_rank_is_the_place_among_the_sorted_distinct_texts() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let text = |_| {
            let (start, letters) = ("x".repeat(*[0, 9, 23, 238, 300].choose(&mut random).unwrap()), ['\0', 'a', 'é']);
            start + &String::from_iter((0..random.random_range(0..9)).map(|_| letters.choose(&mut random).unwrap()))
        };
        let texts = (0..30_000).map(text).collect_vec();
        let rows = (0..30_000).rev().step_by(2).collect_vec();
        let own = rows.iter().map(|row| &texts[*row as usize]);
        let sorted = own.clone().sorted().dedup().collect_vec();
        let expected = own.map(|text| sorted.binary_search(&text).unwrap() as u64).collect_vec();
        assert_eq!(of(&StringViewArray::from_iter_values(&texts), &rows), expected);
    }
}
