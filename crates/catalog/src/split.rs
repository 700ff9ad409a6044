//! A split: some row groups of one version of one file.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use datafusion::scalar::ScalarValue;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::schema::TableColumn;

/// What tells the pinned contents of a file from any others under the same name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Version {
    ETag(String),
    /// The Iceberg snapshot that added the file. The format forbids changing it afterwards, and records no ETag.
    Commit(i64),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct PinnedFile {
    pub url: String,
    pub size: u64,
    pub version: Version,
}

impl fmt::Display for PinnedFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.url)
    }
}

/// A column with one value throughout a file, known without reading it: a partition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Constant {
    /// The column's key.
    pub column: i32,
    #[serde(with = "crate::wire")]
    pub value: ScalarValue,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DataFile {
    pub pinned: PinnedFile,
    pub constants: Vec<Constant>,
    pub deletes: Vec<Delete>,
}

impl DataFile {
    pub fn constant(&self, column: &TableColumn) -> Option<&ScalarValue> {
        self.constants.iter().find(|constant| constant.column == column.key).map(|constant| &constant.value)
    }
}

/// An Iceberg delete file that applies to a data file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Delete {
    /// Lists row numbers by data file. `path` is how it spells this one.
    Positions { file: Arc<PinnedFile>, path: Arc<str> },
    /// Lists values of `columns`. Every row that has them is deleted.
    Equality { file: Arc<PinnedFile>, columns: Arc<[TableColumn]> },
}

/// Stands for the row groups that start within `bytes`, so extents that do not overlap never share a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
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
    pub(crate) file: Arc<DataFile>,
    /// At least one, in the order of the file.
    pub(crate) extents: Vec<Extent>,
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

    /// Cuts between row groups into pieces of similar size, about `max_bytes` at most. A row group is never cut.
    pub fn cut(&self, max_bytes: u64) -> Vec<Self> {
        let total = self.bytes().max(1);
        let piece_bytes = total.div_ceil(total.div_ceil(max_bytes.max(1)));
        let mut pieces: Vec<Self> = Vec::new();
        let (mut before, mut current) = (0, None);
        for extent in &self.extents {
            let piece = Some((before + extent.len() / 2) / piece_bytes);
            before += extent.len();
            match pieces.last_mut() {
                Some(last) if piece == current => last.extents.push(extent.clone()),
                _ => pieces.push(Self { file: self.file.clone(), extents: vec![extent.clone()] }),
            }
            current = piece;
        }
        pieces
    }

    pub(crate) fn holds_row_group_at(&self, offset: u64) -> bool {
        let candidate = self.extents.partition_point(|extent| extent.bytes.end <= offset);
        self.extents.get(candidate).is_some_and(|extent| extent.bytes.contains(&offset))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_share_out_every_row_group_once() {
        let pinned = PinnedFile { url: "file:///t/a".into(), size: 1000, version: Version::Commit(1) };
        let starts = [4, 100, 110, 500, 900, 1000];
        let extents = starts.windows(2).map(|pair| Extent { bytes: pair[0]..pair[1], rows: 1 }).collect();
        let split = Split { file: Arc::new(DataFile { pinned, constants: vec![], deletes: vec![] }), extents };
        for max_bytes in [0, 1, 150, 500, 996, u64::MAX] {
            let pieces = split.cut(max_bytes);
            for start in &starts[..5] {
                assert_eq!(pieces.iter().filter(|piece| piece.holds_row_group_at(*start)).count(), 1);
            }
        }
        assert_eq!([1, 500, 996].map(|max_bytes| split.cut(max_bytes).len()), [5, 2, 1]);
    }
}
