//! A split: some row groups of one version of one file.

use std::ops::Range;
use std::sync::Arc;

use holdfast_tables::file::DataFile;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Stands for the row groups that start within `bytes`, so extents that do not overlap never share a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub bytes: Range<u64>,
    pub rows: u64,
}

impl Extent {
    fn len(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Split {
    pub file: Arc<DataFile>,
    /// At least one, in the order of the file.
    pub extents: Vec<Extent>,
}

impl Split {
    /// The stored size of all columns, whichever a query reads, so that every query groups a table into the same tasks.
    pub fn bytes(&self) -> u64 {
        self.extents.iter().map(Extent::len).sum()
    }

    /// An estimate, before filters and deletes.
    pub fn rows(&self) -> u64 {
        self.extents.iter().map(|extent| extent.rows).sum()
    }

    /// Equal for splits that start at the same data, which a worker may have cached.
    pub fn affinity(&self) -> u64 {
        xxh3_64_with_seed(self.file.pinned.url.as_bytes(), self.extents.first().map_or(0, |first| first.bytes.start))
    }

    /// Like `affinity`, but equal for all that start in one long part of a file.
    pub fn neighbourhood(&self) -> u64 {
        const NEIGHBOURHOOD_BYTES: u64 = 128 << 20;
        let start = self.extents.first().map_or(0, |first| first.bytes.start);
        xxh3_64_with_seed(self.file.pinned.url.as_bytes(), start / NEIGHBOURHOOD_BYTES)
    }

    /// Its smallest parts, which are row groups where those are known.
    pub fn extents(&self) -> impl Iterator<Item = Self> {
        self.extents.iter().map(|extent| Self { file: self.file.clone(), extents: vec![extent.clone()] })
    }

    /// The same extents in as few splits as their order allows.
    pub fn joined<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Vec<Self> {
        let mut splits: Vec<Self> = Vec::new();
        for part in parts {
            match splits.last_mut() {
                Some(last) if last.comes_before(part) => last.extents.extend_from_slice(&part.extents),
                _ => splits.push(part.clone()),
            }
        }
        splits
    }

    fn comes_before(&self, other: &Self) -> bool {
        let ends = self.extents.last().zip(other.extents.first());
        Arc::ptr_eq(&self.file, &other.file) && ends.is_some_and(|(last, first)| last.bytes.end <= first.bytes.start)
    }

    pub fn holds_row_group_at(&self, offset: u64) -> bool {
        let candidate = self.extents.partition_point(|extent| extent.bytes.end <= offset);
        self.extents.get(candidate).is_some_and(|extent| extent.bytes.contains(&offset))
    }
}

#[cfg(test)]
mod tests {
    use holdfast_tables::file::{PinnedFile, Version};

    use super::*;

    #[test]
    fn pieces_share_out_every_row_group_once() {
        let pinned = PinnedFile { url: "file:///t/a".into(), size: 1000, version: Version::Commit(1), grant: None };
        let starts = [4, 100, 110, 500, 900, 1000];
        let extents = starts.windows(2).map(|pair| Extent { bytes: pair[0]..pair[1], rows: 1 }).collect();
        let split = Split { file: Arc::new(DataFile { pinned, constants: vec![], deletes: vec![] }), extents };
        let parts: Vec<Split> = split.extents().collect();
        for (order, count) in [([0, 1, 2, 3, 4], 1), ([0, 2, 4, 1, 3], 2), ([4, 3, 2, 1, 0], 5)] {
            let pieces = Split::joined(order.map(|part| &parts[part]));
            assert_eq!(pieces.len(), count);
            for start in &starts[..5] {
                assert_eq!(pieces.iter().filter(|piece| piece.holds_row_group_at(*start)).count(), 1);
            }
        }
    }
}
