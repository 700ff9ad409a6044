//! An entry, and the one rule for when a query may use it.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use holdfast_protocol::sabotage::is_left_out;
use holdfast_protocol::{ReuseKey, codec};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Shard, Shards};

/// An entry must fit in the body of one request.
pub const MOST_ENTRY_BYTES: usize = 3 << 20;

/// A hash of all that decides which rows an extent has: its file's version, partition values and deletes, and its range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ExtentId(pub [u8; 16]);

impl ExtentId {
    /// Takes the hash of the extent and that of its file. The name's first two bytes are the file's.
    pub fn new(mut extent: [u8; 16], file: [u8; 16]) -> Self {
        extent[..2].copy_from_slice(&file[..2]);
        Self(extent)
    }

    pub(crate) fn file_hash(self) -> u64 {
        u16::from_le_bytes([self.0[0], self.0[1]]).into()
    }
}

/// The point at which a comparison such as `day >= DATE '2027-01-01'` changes its answer. Values are encoded so that they
/// sort as their bytes do, and a comparison tells those below its threshold from the rest.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Threshold(pub Vec<u8>);

impl Threshold {
    /// The least threshold that is greater than this one.
    #[must_use]
    pub fn next(mut self) -> Self {
        self.0.push(0);
        self
    }
}

/// The thresholds with which a comparison gives the same answers for some rows. The default has all thresholds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Validity {
    least: Threshold,
    greatest: Option<Threshold>,
}

impl Validity {
    /// For rows that were compared with `threshold`, and whose values are NULL or within `bounds`, if those are known.
    pub fn of(threshold: &Threshold, bounds: Option<(Threshold, Threshold)>) -> Self {
        match bounds.filter(|(min, max)| min <= max) {
            Some((min, _)) if *threshold <= min => Self { least: Threshold::default(), greatest: Some(min) },
            Some((_, max)) if *threshold > max => Self { least: max.next(), greatest: None },
            _ => Self { least: threshold.clone(), greatest: Some(threshold.clone()) },
        }
    }

    /// Narrows it to what also holds for the rows of `other`.
    pub fn intersect(&mut self, other: Self) {
        self.least = other.least.max(std::mem::take(&mut self.least));
        self.greatest = self.greatest.take().into_iter().chain(other.greatest).min();
    }

    /// Whether some of the rows may be below the threshold, and whether some may be at or above it.
    pub fn sides(&self) -> [bool; 2] {
        [!self.least.0.is_empty(), self.greatest.is_some()]
    }

    fn contains(&self, threshold: &Threshold) -> bool {
        self.least <= *threshold && self.greatest.as_ref().is_none_or(|greatest| threshold <= greatest)
    }
}

/// What a subplan made of some extents.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contents {
    pub key: ReuseKey,
    /// The number of its shard, in the scan that made it.
    pub shard: u8,
    /// There is at least one, and no two are equal.
    pub extents: Vec<ExtentId>,
    /// One for each of the subplan's thresholds.
    pub validity: Vec<Validity>,
    /// The rows, in blocks of the shuffle's format, each with its number of rows.
    pub blocks: Vec<(u32, Bytes)>,
    /// The stored bytes of the table that were read to make it.
    pub scanned_bytes: u64,
    /// What it took to make, in the unit of [`Lookup::work`].
    pub work: u64,
    /// For how long it stays without being used, if it is cheap to make. The older its files, the longer.
    pub idle_minutes: u8,
}

/// Contents with the checksum that they got from the task that made them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub contents: Contents,
    checksum: u64,
}

impl Entry {
    pub fn seal(contents: Contents) -> Self {
        Self { checksum: xxh3_64(&codec::encode(&contents)), contents }
    }

    pub fn shard(&self) -> Shard {
        Shard { key: self.contents.key, number: self.contents.shard }
    }

    pub(crate) fn outline(&self) -> Outline {
        Outline { extents: self.contents.extents.clone(), checksum: self.checksum, entry_bytes: self.bytes() as u64 }
    }

    fn is_intact(&self) -> bool {
        self.checksum == xxh3_64(&codec::encode(&self.contents))
    }

    /// An estimate of the memory that it takes in a cache.
    pub fn bytes(&self) -> usize {
        const ALLOCATION_BYTES: usize = 64;
        let Contents { extents, validity, blocks, .. } = &self.contents;
        let thresholds = validity.iter().map(|it| it.least.0.len() + it.greatest.as_ref().map_or(0, |it| it.0.len()));
        let parts = blocks.iter().map(|(_, block)| block.len()).chain(thresholds);
        4 * size_of::<Self>() + size_of_val(&extents[..]) + parts.map(|it| it + ALLOCATION_BYTES).sum::<usize>()
    }
}

/// Asks for what a subplan makes of some extents.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lookup {
    /// Names the subplan and all that its rows depend on, but for its thresholds and the files of its main table.
    pub key: ReuseKey,
    pub shards: Shards,
    pub thresholds: Vec<Threshold>,
    /// No two are equal.
    pub extents: Vec<ExtentId>,
    /// What it would take to scan them all. The unit is the work of scanning one row.
    pub work: u64,
}

/// An entry that serves a lookup.
pub struct Hit {
    pub entry: Arc<Entry>,
    /// The positions of its extents in [`Lookup::extents`].
    pub positions: Vec<u32>,
}

/// An entry without its rows.
#[derive(Serialize, Deserialize)]
pub(crate) struct Outline {
    extents: Vec<ExtentId>,
    checksum: u64,
    entry_bytes: u64,
}

/// A hit without its rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Coverage {
    pub positions: Vec<u32>,
    pub entry_bytes: u64,
}

impl Lookup {
    /// The shards that may have an entry for it.
    pub fn shard_numbers(&self) -> Vec<u8> {
        self.extents.iter().map(|&extent| self.shards.of(extent)).unique().collect()
    }

    pub(crate) fn with_extents(&self, extents: Vec<ExtentId>) -> Self {
        Self { thresholds: self.thresholds.clone(), extents, ..*self }
    }

    /// Checks entries that came from elsewhere, and returns those that are to be used.
    pub fn verify(&self, entries: Vec<Arc<Entry>>) -> Vec<Hit> {
        self.choose(entries.iter().filter(|entry| entry.is_intact()))
    }

    /// Chooses among the entries that hold for these thresholds.
    pub(crate) fn choose<'a>(&self, entries: impl Iterator<Item = &'a Arc<Entry>>) -> Vec<Hit> {
        let entries = entries.filter(|entry| self.accepts(&entry.contents)).collect();
        let chosen = self.disjoint(entries, |entry| (&entry.contents.extents, entry.checksum));
        chosen.into_iter().map(|(entry, positions)| Hit { entry: entry.clone(), positions }).collect()
    }

    /// Makes the choice that a task would, from the outlines of entries that hold for these thresholds.
    pub(crate) fn cover(&self, outlines: Vec<Outline>) -> Vec<Coverage> {
        let chosen = self.disjoint(outlines, |outline| (&outline.extents, outline.checksum));
        chosen.into_iter().map(|(Outline { entry_bytes, .. }, positions)| Coverage { positions, entry_bytes }).collect()
    }

    /// Chooses entries that have only extents that are wanted, and returns each with the positions of those. No two of them
    /// share an extent. The larger are preferred, and the choice does not depend on the order of `entries`.
    fn disjoint<T>(&self, mut entries: Vec<T>, describe: fn(&T) -> (&Vec<ExtentId>, u64)) -> Vec<(T, Vec<u32>)> {
        if entries.is_empty() {
            return Vec::new();
        }
        entries.sort_unstable_by_key(|entry| {
            let (extents, checksum) = describe(entry);
            (Reverse(extents.len()), checksum)
        });
        let mut wanted: HashMap<ExtentId, u32> = self.extents.iter().copied().zip(0..).collect();
        let take = |entry: T| {
            let (extents, _) = describe(&entry);
            let positions = extents.iter().map(|extent| wanted.get(extent).copied()).collect::<Option<_>>()?;
            extents.iter().for_each(|extent| _ = wanted.remove(extent));
            Some((entry, positions))
        };
        entries.into_iter().filter_map(take).collect()
    }

    pub(crate) fn accepts(&self, Contents { key, validity, .. }: &Contents) -> bool {
        let holds = || validity.iter().zip(&self.thresholds).all(|(validity, threshold)| validity.contains(threshold));
        *key == self.key && validity.len() == self.thresholds.len() && (holds() || is_left_out("thresholds"))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub const MOST_IDLE_MINUTES: u8 = 10;

    fn ids(extents: &[u8]) -> Vec<ExtentId> {
        extents.iter().map(|extent| ExtentId([*extent; 16])).collect()
    }

    pub fn entry(extents: &[u8], bytes: usize, work: u64) -> Entry {
        let (key, extents, blocks) = (ReuseKey([1; 32]), ids(extents), vec![(1, vec![0; bytes].into())]);
        Entry::seal(Contents {
            key,
            shard: 0,
            extents,
            validity: vec![],
            blocks,
            scanned_bytes: 0,
            work,
            idle_minutes: MOST_IDLE_MINUTES,
        })
    }

    pub fn lookup(extents: &[u8]) -> Lookup {
        Lookup {
            key: ReuseKey([1; 32]),
            shards: Shards::for_rows(0),
            thresholds: vec![],
            extents: ids(extents),
            work: 0,
        }
    }

    #[test]
    fn hits_are_intact_share_no_extent_and_have_none_that_is_not_wanted() {
        let mut entries = [&[1, 2][..], &[2, 3, 4], &[5, 9], &[1], &[6], &[7]].map(|extents| entry(extents, 8, 1));
        entries[4].contents.blocks[0].0 += 1;
        entries[5] = Entry::seal(Contents { key: ReuseKey([2; 32]), ..entries[5].contents.clone() });
        let hits = lookup(&[7, 6, 5, 4, 3, 2, 1]).verify(entries.map(Arc::new).into());
        assert_eq!(Vec::from_iter(hits.into_iter().map(|hit| hit.positions)), [vec![5, 4, 3], vec![6]]);
    }

    #[test]
    fn an_entry_holds_for_just_those_thresholds_that_must_divide_its_rows_alike() {
        let at = |value: u8| Threshold(vec![value]);
        let thresholds = || (0..8).flat_map(|value| [at(value), at(value).next()]);
        for (made_with, asked_with) in itertools::iproduct!(thresholds(), thresholds()) {
            let mut validity = Validity::of(&made_with, Some((at(1), at(2))));
            validity.intersect(Validity::of(&made_with, Some((at(5), at(6)))));
            let below = |threshold: &Threshold| [1, 2, 5, 6].iter().filter(|value| at(**value) < *threshold).count();
            let is_between_files = below(&made_with) == below(&asked_with) && below(&made_with) % 2 == 0;
            assert_eq!(validity.contains(&asked_with), is_between_files || made_with == asked_with);
        }
    }
}
