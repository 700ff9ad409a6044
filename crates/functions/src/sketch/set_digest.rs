//! A set digest: a HyperLogLog for the size of a set, and its least hashes (MinHash) for how it overlaps another.

use std::collections::BTreeMap;

use datafusion::common::Result;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::bytes::{Stored, next, next_many};
use super::hyperloglog::HyperLogLog;

const FORMAT: u8 = 1;
const MAX_HASHES: usize = 8192;
const REGISTER_BITS: u8 = 11;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetDigest {
    size: HyperLogLog,
    /// With how often each came.
    pub hashes: BTreeMap<i64, i16>,
}

impl Default for SetDigest {
    fn default() -> Self {
        Self { size: HyperLogLog::new(REGISTER_BITS), hashes: BTreeMap::new() }
    }
}

impl SetDigest {
    pub fn insert(&mut self, hash: u64) {
        self.size.insert(hash);
        self.count(hash as i64, 1);
    }

    fn count(&mut self, hash: i64, times: i16) {
        self.hashes.entry(hash).and_modify(|count| *count = count.saturating_add(times)).or_insert(times);
        if self.hashes.len() > MAX_HASHES {
            self.hashes.pop_last();
        }
    }

    pub fn absorb(&mut self, other: &Self) -> Result<()> {
        other.hashes.iter().for_each(|(hash, times)| self.count(*hash, *times));
        self.size.absorb(&other.size)
    }

    fn is_exact(&self) -> bool {
        self.hashes.len() < MAX_HASHES
    }

    pub fn estimate(&self) -> i64 {
        if self.is_exact() { self.hashes.len() as i64 } else { self.size.estimate() }
    }

    /// The share of the union's least hashes that both have, from as many as the smaller digest holds.
    pub fn jaccard_index(&self, other: &Self) -> f64 {
        let sample = self.hashes.len().min(other.hashes.len());
        let least = self.hashes.keys().merge_join_by(other.hashes.keys(), Ord::cmp).take(sample);
        least.filter(|hash| hash.is_both()).count() as f64 / sample as f64
    }

    pub fn intersection(mut self, other: &Self) -> Result<i64> {
        if self.is_exact() && other.is_exact() {
            return Ok(self.hashes.keys().filter(|hash| other.hashes.contains_key(hash)).count() as i64);
        }
        let (share, most) = (self.jaccard_index(other), self.estimate().min(other.estimate()));
        self.absorb(other)?;
        Ok(most.min((share * self.estimate() as f64).round() as i64))
    }

    /// A tree's nodes are half full at worst.
    pub fn heap_bytes(&self) -> usize {
        self.size.heap_bytes() + 2 * self.hashes.len().max(6) * size_of::<(i64, i16)>()
    }
}

impl Stored for SetDigest {
    fn write(&self, bytes: &mut Vec<u8>) {
        let (size, word) = (self.size.to_bytes(), |length: usize| (length as u32).to_le_bytes());
        bytes.extend([&[FORMAT][..], &word(size.len()), &size, &word(MAX_HASHES), &word(self.hashes.len())].concat());
        bytes.extend(self.hashes.keys().flat_map(|hash| hash.to_le_bytes()));
        bytes.extend(self.hashes.values().flat_map(|count| count.to_le_bytes()));
    }

    fn parse(bytes: &mut &[u8]) -> Option<Self> {
        let word = |bytes: &mut &[u8]| next(bytes, u32::from_le_bytes).map(|word| word as usize);
        next(bytes, u8::from_le_bytes).filter(|format| *format == FORMAT)?;
        let length = word(bytes)?;
        let size = HyperLogLog::from_bytes(bytes.split_off(..length)?).ok()?;
        let count = word(bytes).filter(|most| *most == MAX_HASHES).and_then(|_| word(bytes))?;
        let hashes = next_many(bytes, count, i64::from_le_bytes)?;
        Some(Self { size, hashes: hashes.into_iter().zip(next_many(bytes, count, i16::from_le_bytes)?).collect() })
    }
}
