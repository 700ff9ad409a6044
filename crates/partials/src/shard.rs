//! How the entries of a large scan are divided, so that they have many homes.
//!
//! An entry belongs to the shard of its first extent. A small scan has one shard, and so one request finds all its entries.

use holdfast_protocol::ReuseKey;
use serde::{Deserialize, Serialize};

use crate::ExtentId;

/// About what one home can take in from a whole fleet that scans at once, and serve to it.
const ROWS_PER_SHARD: u64 = 64 << 20;
/// A lookup may have to ask a home of each.
const MOST_SHARDS: u64 = 64;

/// The entries that share their homes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Shard {
    pub key: ReuseKey,
    pub number: u8,
}

/// How many shards the entries of a scan have. It does not depend on the fleet, which changes more often than a table's size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shards(u8);

impl Shards {
    pub fn for_rows(rows: u64) -> Self {
        Self((rows / ROWS_PER_SHARD).clamp(1, MOST_SHARDS) as u8)
    }

    /// The number of the extent's shard. It goes by the file, so that a task, which reads few files, asks few homes.
    ///
    /// This is jump consistent hashing: when a table grows by a shard, only the entries that move to that one are lost.
    pub fn of(self, extent: ExtentId) -> u8 {
        let (mut state, mut shard) = (extent.file_hash(), 0);
        loop {
            state = xxhash_rust::xxh3::xxh3_64(&state.to_le_bytes());
            let next = ((shard + 1) << 32) / ((state >> 32) + 1);
            if next >= self.0.into() {
                return shard as u8;
            }
            shard = next;
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn shards_are_even_and_growth_moves_entries_only_to_the_new_one() {
        let extents = || (0..20_000_u128).map(|file| ExtentId::new([7; 16], file.to_le_bytes()));
        for count in [1, 2, 9, 63] {
            let (before, after) = (Shards(count), Shards(count + 1));
            assert!(extents().all(|extent| [before.of(extent), count].contains(&after.of(extent))));
            let (sizes, mean) = (extents().map(|extent| after.of(extent)).counts(), 20_000 / usize::from(count + 1));
            assert_eq!(sizes.len(), usize::from(count + 1));
            assert!(sizes.values().all(|size| size.abs_diff(mean) < mean / 4), "{sizes:?}");
        }
    }
}
