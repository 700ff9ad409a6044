//! A cache that keeps what saves the most work for its size, by the GreedyDual-Size rule.
//!
//! An entry's rank is its work for each byte, plus the rank of the last entry to be evicted when it was last used. So the
//! ranks of new entries rise, and one that is never used again goes in the end, however much it once cost.

use std::collections::{BTreeSet, HashMap};
use std::hash::Hash;

pub struct RankedCache<K, V> {
    capacity_bytes: usize,
    used_bytes: usize,
    last_evicted_rank: u64,
    entries: HashMap<K, Entry<V>>,
    by_rank: BTreeSet<(Rank, K)>,
    uses: u64,
}

/// Of two entries with the same first number, the one that was used longer ago goes first.
type Rank = (u64, u64);

struct Entry<V> {
    value: V,
    bytes: usize,
    worth: u64,
    rank: Rank,
}

impl<K: Copy + Ord + Hash, V> RankedCache<K, V> {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            capacity_bytes,
            used_bytes: 0,
            last_evicted_rank: 0,
            entries: HashMap::new(),
            by_rank: BTreeSet::new(),
            uses: 0,
        }
    }

    pub fn get(&mut self, key: K) -> Option<&V> {
        let entry = self.entries.get_mut(&key)?;
        self.by_rank.remove(&(entry.rank, key));
        self.uses += 1;
        entry.rank = (self.last_evicted_rank.saturating_add(entry.worth), self.uses);
        self.by_rank.insert((entry.rank, key));
        Some(&entry.value)
    }

    pub fn insert(&mut self, key: K, value: V, bytes: usize, work_us: u64) {
        self.remove(key);
        let worth = 1 + work_us.saturating_mul(1000) / bytes.max(1) as u64;
        self.uses += 1;
        let rank = (self.last_evicted_rank.saturating_add(worth), self.uses);
        self.entries.insert(key, Entry { value, bytes, worth, rank });
        self.by_rank.insert((rank, key));
        self.used_bytes += bytes;
        while self.used_bytes > self.capacity_bytes
            && let Some(&((rank, _), key)) = self.by_rank.first()
        {
            self.last_evicted_rank = rank;
            self.remove(key);
        }
    }

    pub fn remove(&mut self, key: K) {
        if let Some(entry) = self.entries.remove(&key) {
            self.by_rank.remove(&(entry.rank, key));
            self.used_bytes -= entry.bytes;
        }
    }

    pub fn best_first(&self) -> impl Iterator<Item = (K, &V)> {
        self.by_rank.iter().rev().map(|(_, key)| (*key, &self.entries[key].value))
    }
}

#[test]
fn dear_work_outlasts_a_flood_of_cheap_work_but_not_for_ever() {
    let mut cache = RankedCache::new(1000);
    let [dear, popular] = [0, 1];
    cache.insert(dear, (), 100, 1000);
    cache.insert(popular, (), 100, 10);
    let mut flood = |keys: std::ops::Range<u32>| {
        for key in keys {
            cache.insert(key, (), 100, 10);
            assert!(cache.get(popular).is_some());
        }
        Vec::from_iter(cache.best_first().map(|(key, _)| key))
    };
    assert_eq!(flood(2..300)[0], dear);
    let kept = flood(300..2000);
    assert!(kept.len() == 10 && !kept.contains(&dear));
}
