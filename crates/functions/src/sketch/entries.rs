//! The entries of a HyperLogLog that has no registers yet: for each prefix of a hash, the greatest entry with it.
//!
//! They are in a hash table, where an insert is one cache miss. A sorted list took a dozen, and a move of half the list.

use holdfast_interrupt::processor::prefetch;
use serde::{Deserialize, Serialize};

/// An entry is so many of a hash's first bits, and then how many zeros follow them.
pub const PREFIX_BITS: u32 = 26;
pub const ZEROS_BITS: u32 = u32::BITS - PREFIX_BITS;
/// No hash has so many zeros.
const FREE: u32 = u32::MAX;

/// It is serialized in order, so its bytes do not depend on the order of the inserts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<u32>", into = "Vec<u32>")]
pub struct Entries {
    /// An entry whose slot is taken goes to the next. If all are taken, it is a mere list, which the next insert hashes.
    slots: Box<[u32]>,
    len: usize,
}

impl Entries {
    fn with_slots(slots: usize, entries: impl IntoIterator<Item = u32>) -> Self {
        let mut all = Self { slots: vec![FREE; slots].into(), len: 0 };
        entries.into_iter().for_each(|entry| all.insert(entry));
        all
    }

    pub fn insert(&mut self, entry: u32) {
        if 2 * self.len >= self.slots.len() {
            *self = Self::with_slots((5 * self.len).max(4), self.iter());
        }
        let (entry, prefix) = (entry.min(FREE - 1), entry >> ZEROS_BITS);
        let mut at = self.home(prefix);
        while self.slots[at] != FREE && self.slots[at] >> ZEROS_BITS != prefix {
            at = if at + 1 == self.slots.len() { 0 } else { at + 1 };
        }
        let is_new = self.slots[at] == FREE;
        self.slots[at] = if is_new { entry } else { entry.max(self.slots[at]) };
        self.len += usize::from(is_new);
    }

    #[inline]
    fn home(&self, prefix: u32) -> usize {
        // The size is mixed in, or the entries of one table would come to another in the order of its slots, and pile up.
        let hash = (prefix ^ (self.slots.len() as u32).wrapping_mul(0x85eb_ca6b)).wrapping_mul(0x9e37_79b9);
        ((u64::from(hash) * self.slots.len() as u64) >> u32::BITS) as usize
    }

    #[inline]
    pub fn prefetch(&self, prefix: u32) {
        prefetch(&self.slots, self.home(prefix));
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = u32> {
        self.slots.iter().copied().filter(|slot| *slot != FREE)
    }

    pub fn sorted(&self) -> Vec<u32> {
        let mut all = Vec::from_iter(self.iter());
        all.sort_unstable();
        all
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.slots)
    }
}

impl From<Vec<u32>> for Entries {
    fn from(entries: Vec<u32>) -> Self {
        Self { len: entries.len(), slots: entries.into() }
    }
}

impl From<Entries> for Vec<u32> {
    fn from(entries: Entries) -> Self {
        entries.sorted()
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn the_greatest_entry_of_each_prefix_is_kept() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for count in (0..40).chain([700, 5000]) {
            let limit = *[300, 100_000, FREE].choose(random).unwrap();
            let (drawn, mut entries) =
                ((0..count).map(|_| random.random_range(0..limit)).collect_vec(), Entries::default());
            drawn.iter().for_each(|entry| entries.insert(*entry));
            let greatest = drawn.iter().copied().into_grouping_map_by(|entry| entry >> ZEROS_BITS).max();
            let expected = greatest.into_values().sorted().collect_vec();
            assert_eq!((entries.len(), entries.sorted()), (expected.len(), expected.clone()));
            let mut received = Entries::from(entries.sorted());
            drawn.iter().for_each(|entry| received.insert(*entry));
            assert_eq!(received.sorted(), expected);
        }
    }
}
