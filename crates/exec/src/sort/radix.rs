//! Sorts rows by their packed keys, with a radix sort that starts at the most significant bits.

use std::ops::Range;

/// Insertion is quicker than another pass for this many.
const FEW_ROWS: usize = 24;
/// A pass has a bucket for each row, up to this many bits. Their counts then still fit the fastest cache.
const BUCKET_BITS: u32 = 13;
/// A pass over more rows than this leaves the core's own cache, and is better off writing to few places at once.
const CACHED_ROWS: usize = 1 << 16;
const UNCACHED_BUCKET_BITS: u32 = 8;

/// A row's packed key, and in the lowest 32 bits its number.
pub trait Entry: Copy + Default + Ord + Into<u128> {
    fn new(key: u128, row: u32) -> Self;

    /// How far its key is above that of `least`, without the lowest `shift` bits.
    fn bucket(self, least: Self, shift: u32) -> usize;

    fn key(self) -> u128 {
        self.into() >> u32::BITS
    }

    fn row(self) -> u32 {
        self.into() as u32
    }
}

macro_rules! entries {
    ($($word:ty),*) => {$(
        impl Entry for $word {
            #[inline(always)]
            fn new(key: u128, row: u32) -> Self {
                (key as Self) << u32::BITS | Self::from(row)
            }

            #[inline(always)]
            fn bucket(self, least: Self, shift: u32) -> usize {
                (((self >> u32::BITS) - (least >> u32::BITS)) >> shift) as usize
            }
        }
    )*};
}

entries!(u64, u128);

/// Entries with equal keys must come in the order of their rows. `scratch` grows to as many entries.
pub fn sort<E: Entry>(entries: &mut [E], scratch: &mut Vec<E>) {
    if entries.len() > FEW_ROWS {
        for bucket in distribute(entries, scratch) {
            sort(&mut entries[bucket], scratch);
        }
    }
    insert_each(entries);
}

/// Puts the entries in the order of the highest bits in which their keys differ. Gives the buckets that need another pass.
fn distribute<E: Entry>(entries: &mut [E], scratch: &mut Vec<E>) -> Vec<Range<usize>> {
    holdfast_interrupt::check();
    if entries.is_sorted() {
        return Vec::new();
    }
    let (least, greatest) = entries.iter().fold((entries[0], entries[0]), |(a, b), it| (a.min(*it), b.max(*it)));
    let bits = if entries.len() > CACHED_ROWS { UNCACHED_BUCKET_BITS } else { BUCKET_BITS };
    let key_bits = u128::BITS - (greatest.key() - least.key()).leading_zeros();
    let shift = key_bits.saturating_sub(bits.min(entries.len().ilog2() + 1));
    let mut next = vec![0_u32; greatest.bucket(least, shift) + 1];
    entries.iter().for_each(|entry| next[entry.bucket(least, shift)] += 1);
    let (mut large, mut start) = (Vec::new(), 0);
    for slot in &mut next {
        let count = std::mem::replace(slot, start as u32) as usize;
        if count > FEW_ROWS && shift > 0 {
            large.push(start..start + count);
        }
        start += count;
    }
    scratch.clear();
    scratch.extend_from_slice(entries);
    for entry in scratch {
        let place = &mut next[entry.bucket(least, shift)];
        entries[*place as usize] = *entry;
        *place += 1;
    }
    large
}

/// An insertion sort, for entries that are each near their place.
fn insert_each<E: Entry>(entries: &mut [E]) {
    for end in 1..entries.len() {
        let (entry, mut place) = (entries[end], end);
        while place > 0 && entries[place - 1] > entry {
            entries[place] = entries[place - 1];
            place -= 1;
        }
        entries[place] = entry;
    }
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn check<E: Entry + std::fmt::Debug>(key_bits: u32) {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for (rows, bits, is_skewed) in iproduct!([0, 1, 25, 1000, 70_000], [1, 9, key_bits], [false, true]) {
            let mut key = || {
                let unused = if is_skewed { random.random_range(0..bits) } else { 0 };
                random.random::<u128>() >> (u128::BITS - bits + unused)
            };
            let mut entries = Vec::from_iter((0..rows).map(|row| E::new(key(), row)));
            let mut expected = entries.clone();
            expected.sort_unstable();
            sort(&mut entries, &mut Vec::new());
            assert_eq!(entries, expected);
        }
    }

    #[test]
    fn keys_of_any_width_and_spread_are_sorted() {
        check::<u64>(32);
        check::<u128>(96);
    }
}
