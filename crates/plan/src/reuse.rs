//! A subplan whose partial results are kept between queries, and the names of the extents that they are made of.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use datafusion::common::ScalarValue;
use holdfast_partials::{ExtentId, Lookup, Shards, Threshold, Validity};
use holdfast_protocol::sabotage::is_left_out;
use holdfast_protocol::{ReuseKey, codec};
use holdfast_tables::file::{DataFile, DeleteKind, DeleteList, Deletes, Format};
use holdfast_tables::prune::Bounds;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::graph::NodeIndex;
use crate::split::Split;
use crate::template::EncodedSchema;

/// Opening a file takes a task about as long as scanning this many rows.
const OPEN_COST_ROWS: u64 = 4096;
/// Less work than scanning this many rows is not worth an entry, or a request to look for one.
pub const LEAST_WORK: u64 = 8 * OPEN_COST_ROWS;

/// A subplan that may be run on the extents of one scan in any groups, because its reader makes the same of its rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reusable {
    pub top: NodeIndex,
    pub scan: NodeIndex,
    pub key: ReuseKey,
    pub shards: Shards,
    /// The schema of the top's rows.
    pub schema: EncodedSchema,
    /// The comparisons in the scan's filters whose constants are not in the key.
    pub comparisons: Vec<Comparison>,
    /// A guess at the rows that it makes of any large group of extents, or 0.
    pub groups: u64,
    /// A guess at the rows that pass the scan's filters.
    pub passing_rows: u64,
    /// Whether the scan's last filter is a viewer's, which is not in the key and is applied again above the top. Entries are
    /// made without it, by a task that has seen that no join would multiply the other viewers' rows.
    pub has_viewers_filter: bool,
}

/// A test of whether a column is less or greater than a constant, such as either end of a sliding window.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Comparison {
    /// A position among the columns that the scan reads.
    pub column: usize,
    pub threshold: Threshold,
}

impl Comparison {
    /// The thresholds that would divide the rows of one container just as this one does.
    pub fn validity(&self, bounds: Option<&Bounds>, container: usize) -> Validity {
        let end = |ends| threshold_at(&ScalarValue::try_from_array(ends, container).ok()?);
        Validity::of(&self.threshold, bounds.and_then(|bounds| end(&bounds.min).zip(end(&bounds.max))))
    }
}

/// The threshold between a value and all lesser ones of its type. `None` for NULL, and for types without a simple order.
pub fn threshold_at(value: &ScalarValue) -> Option<Threshold> {
    use ScalarValue::*;
    let number: i128 = match *value {
        Int8(number) => number?.into(),
        Int16(number) => number?.into(),
        Int32(number) | Date32(number) => number?.into(),
        Int64(number) | TimestampSecond(number, _) | TimestampMillisecond(number, _) => number?.into(),
        TimestampMicrosecond(number, _) | TimestampNanosecond(number, _) => number?.into(),
        Utf8(ref text) | Utf8View(ref text) => return Some(Threshold(text.clone()?.into_bytes())),
        _ => return None,
    };
    Some(Threshold(((number - i128::from(i64::MIN)) as u64).to_be_bytes().into()))
}

impl Reusable {
    /// Asks for the extents of these splits, in their order.
    pub fn lookup(&self, splits: &[Split]) -> Lookup {
        Lookup {
            key: self.key,
            shards: self.shards,
            thresholds: self.comparisons.iter().map(|comparison| comparison.threshold.clone()).collect(),
            extents: extent_ids(splits),
            work: splits.iter().flat_map(work_of_extents).fold(0, u64::saturating_add),
        }
    }
}

/// The work of scanning each extent of the split, in rows.
pub fn work_of_extents(split: &Split) -> impl Iterator<Item = u64> {
    let opening = split.opened_files() * OPEN_COST_ROWS / split.extents.len().max(1) as u64;
    split.extents.iter().map(move |extent| extent.rows.saturating_add(opening))
}

/// Names each extent of the splits. A table may list one file twice, and each mention then gets its own name.
pub fn extent_ids(splits: &[Split]) -> Vec<ExtentId> {
    let (mut ids, mut taken, mut lists) = (Vec::new(), HashSet::new(), DeleteHashes::default());
    for Split { file, extents } in splits {
        // A file's place in its manifest changes when manifests are merged. A scan that shows it is never reusable.
        let DataFile { pinned, format, listed_path, entry: _, constants, deletes } = &**file;
        let deletes = Vec::from_iter(deletes.iter().filter_map(|it| Some((lists.of(it)?, &it.path))));
        let version = (!is_left_out("version")).then_some(pinned);
        let constants = (!is_left_out("constants")).then_some(constants);
        let url = version.is_none().then_some(&pinned.url);
        let file = hash(&(version, url, format, listed_path, constants, deletes));
        for extent in extents {
            // A manifest has a file's first extent start at 0, and a footer after Parquet's magic number. The rows are the same.
            let is_first = *format == Format::Parquet && extent.bytes.start == "PAR1".len() as u64;
            let bytes = (if is_first { 0 } else { extent.bytes.start }, extent.bytes.end);
            let mut id = hash(&(file, (!is_left_out("extent")).then_some(bytes)));
            while !taken.insert(id) {
                id = hash(&id);
            }
            ids.push(ExtentId::new(id, file));
        }
    }
    ids
}

/// A hash of every end of each list of delete files. Hashing them for each data file would take as long as there are pairs.
#[derive(Default)]
struct DeleteHashes(HashMap<*const DeleteList, Vec<[u8; 16]>>);

impl DeleteHashes {
    fn of(&mut self, deletes: &Deletes) -> Option<[u8; 16]> {
        let DeleteList { kind, files } = &*deletes.list;
        let by_length = self.0.entry(Arc::as_ptr(&deletes.list)).or_insert_with(|| {
            let mut hashes = vec![hash(kind)];
            files.iter().rev().for_each(|file| hashes.push(hash(&(hashes.last(), file))));
            hashes
        });
        let part = match kind {
            DeleteKind::Positions => "position-deletes",
            DeleteKind::Vector { .. } => "deletion-vectors",
            DeleteKind::Equality(_) => "equality-deletes",
        };
        (!is_left_out(part)).then(|| by_length[deletes.files().len()])
    }
}

fn hash(value: &impl Serialize) -> [u8; 16] {
    xxh3_128(&codec::encode(value)).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use holdfast_tables::file::{Constant, Format, PinnedFile, Version};

    use super::*;
    use crate::split::Extent;

    /// A Hive metastore can rename a partition and leave its files where they are.
    #[test]
    fn a_file_gets_a_new_name_when_only_its_partition_value_changes() {
        let ids_in = |day: i64| {
            let pinned =
                PinnedFile { url: "s3://lake/0".into(), size: 9, version: Version::ETag("a".into(), 0), grant: None };
            let constants = vec![Constant { column: 1, value: day.into() }];
            let file = Arc::new(DataFile { constants, ..DataFile::new(pinned, Format::Parquet) });
            extent_ids(&[Split { file, extents: vec![Extent { bytes: 0..9, rows: 1 }] }])
        };
        assert_eq!(ids_in(1), ids_in(1));
        assert_ne!(ids_in(1), ids_in(2));
    }
}
