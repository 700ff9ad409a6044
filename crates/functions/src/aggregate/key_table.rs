//! A hash table for one group's keys, whose slots can be prefetched.
//!
//! With many groups, each row goes to another table that is not in the cache. The standard library's would wait for two
//! misses, one after the other. Here a key's hash alone says which cache line to ask for.

use std::hash::BuildHasher;
use std::num::NonZero;
use std::sync::LazyLock;

use foldhash::fast::RandomState;
use holdfast_interrupt::processor::prefetch;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::small_bytes::SmallBytes;

/// Of a key. It is the same for all tables of one process.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hash(NonZero<u64>);

impl Hash {
    pub fn of(key: &[u8]) -> Self {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
        Self(NonZero::<u64>::MIN | HASHER.hash_one(key))
    }
}

#[derive(Clone, Debug)]
struct Entry<V> {
    hash: Hash,
    key: SmallBytes,
    value: V,
}

#[derive(Clone, Debug)]
pub struct KeyTable<V> {
    /// An entry whose slot is taken goes to the next. Unless there are no slots at all, some are free.
    slots: Box<[Option<Entry<V>>]>,
    len: usize,
}

impl<V> Default for KeyTable<V> {
    fn default() -> Self {
        Self { slots: Box::default(), len: 0 }
    }
}

impl<V> KeyTable<V> {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Without what keys and values have on the heap themselves.
    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.slots)
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (&SmallBytes, &V)> {
        self.slots.iter().flatten().map(|entry| (&entry.key, &entry.value))
    }

    #[inline]
    pub fn prefetch(&self, hash: Hash) {
        // An entry may end in the cache line in which the next one starts.
        let home = self.home(hash);
        prefetch(&self.slots, home);
        prefetch(&self.slots, home + 1);
    }

    #[inline]
    pub fn get_mut(&mut self, hash: Hash, key: &[u8]) -> Option<&mut V> {
        let at = self.find(hash, |entry| entry.hash == hash && *entry.key == *key);
        Some(&mut self.slots.get_mut(at)?.as_mut()?.value)
    }

    /// For a key that it does not have.
    pub fn insert(&mut self, hash: Hash, key: SmallBytes, value: V) {
        if 4 * (self.len + 1) > 3 * self.slots.len() {
            self.rebuild(2 * self.len + 2, |_| true);
        }
        self.place(Entry { hash, key, value });
    }

    pub fn retain(&mut self, keep: impl FnMut(&mut V) -> bool) {
        self.rebuild(self.slots.len(), keep);
    }

    fn rebuild(&mut self, slots: usize, mut keep: impl FnMut(&mut V) -> bool) {
        let old = std::mem::replace(self, Self { slots: (0..slots).map(|_| None).collect(), len: 0 });
        for mut entry in old.slots.into_iter().flatten() {
            if keep(&mut entry.value) {
                self.place(entry);
            }
        }
    }

    fn place(&mut self, entry: Entry<V>) {
        let at = self.find(entry.hash, |_| false);
        (self.slots[at], self.len) = (Some(entry), self.len + 1);
    }

    /// The first slot from the hash's own on that is free, or has the wanted entry.
    #[inline]
    fn find(&self, hash: Hash, is_wanted: impl Fn(&Entry<V>) -> bool) -> usize {
        let mut at = self.home(hash);
        while self.slots.get(at).and_then(Option::as_ref).is_some_and(|entry| !is_wanted(entry)) {
            at = if at + 1 == self.slots.len() { 0 } else { at + 1 };
        }
        at
    }

    #[inline]
    fn home(&self, Hash(hash): Hash) -> usize {
        // The size is mixed in, or the entries of one table would come to another in the order of its slots, and pile up.
        let slots = self.slots.len() as u64;
        let mixed = (hash.get() ^ slots.wrapping_mul(0xc2b2_ae3d_27d4_eb4f)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((u128::from(mixed) * u128::from(slots)) >> u64::BITS) as usize
    }
}

/// The keys must differ.
impl<V> FromIterator<(SmallBytes, V)> for KeyTable<V> {
    fn from_iter<I: IntoIterator<Item = (SmallBytes, V)>>(entries: I) -> Self {
        let (entries, mut table) = (Vec::from_iter(entries), Self::default());
        table.rebuild((entries.len() * 4).div_ceil(3), |_| true);
        entries.into_iter().for_each(|(key, value)| table.place(Entry { hash: Hash::of(&key), key, value }));
        table
    }
}

impl<V: Serialize> Serialize for KeyTable<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.iter()).serialize(serializer)
    }
}

impl<'de, V: Deserialize<'de>> Deserialize<'de> for KeyTable<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn it_counts_as_a_sorted_map_does_through_growth_removal_and_serialization() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for keys in (1..20).chain([300, 5000]) {
            let (mut table, mut expected) = (KeyTable::<u32>::default(), BTreeMap::new());
            for _ in 0..3 * keys + 200 {
                let key = "7".repeat(random.random_range(0..2) * 20) + &random.random_range(0..keys).to_string();
                let key = SmallBytes::new(key.as_bytes());
                match table.get_mut(Hash::of(&key), &key) {
                    Some(count) => *count += 1,
                    None => table.insert(Hash::of(&key), key.clone(), 1),
                }
                *expected.entry(key).or_insert(0) += 1;
                match random.random_range(0..keys + 20) {
                    0 => table = postcard::from_bytes(&postcard::to_stdvec(&table).unwrap()).unwrap(),
                    1 => {
                        table.retain(|count| *count % 2 == 0);
                        expected.retain(|_, count| *count % 2 == 0);
                    }
                    _ => assert_eq!(table.len(), expected.len()),
                }
            }
            assert!(itertools::sorted(table.iter()).eq(&expected));
        }
    }
}
