//! A split: some extents of one version of one file, or a handle to rows that are in no file.

use std::borrow::Cow;
use std::collections::HashMap;
use std::ops::{Deref, Range};
use std::sync::Arc;

use arrow::array::{AsArray, BinaryViewArray, RecordBatch, StringViewArray, UInt32Array, UInt64Array};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, UInt32Type};
use datafusion::common::{Result, internal_datafusion_err};
use holdfast_protocol::codec;
pub use holdfast_tables::file::Extent;
use holdfast_tables::file::{
    Constant, DataFile, DeleteKind, DeleteList, Deletes, Format, ManifestEntry, PinnedFile, Version,
};
use holdfast_tables::prune::{Bounds, Pruner};
use holdfast_tables::schema::{MetadataColumn, TableColumn};
use indexmap::IndexSet;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Opening a file takes a task about as long as scanning this many stored bytes.
pub const OPEN_COST_BYTES: u64 = 256 << 10;

#[derive(Clone, Debug, PartialEq)]
pub struct Split {
    pub file: Arc<DataFile>,
    /// At least one, in the order of the file.
    pub extents: Vec<Extent>,
}

impl Split {
    /// Rows that the workers' reader of `source`, a name without a colon, gives for `handle`. The sizes are guesses.
    ///
    /// With a `snapshot`, equal splits must give the same rows on every attempt and in every query, or fail. Without one,
    /// the scan is volatile, and nothing is reused. A handle is kept in the query's log, so it must hold no secret.
    pub fn of_handle(source: &str, handle: &str, snapshot: Option<String>, rows: u64, bytes: u64) -> Self {
        let (url, version) = (format!("{source}:{handle}"), Version::Source(snapshot));
        let file = DataFile::new(PinnedFile { url, size: bytes, version, grant: None }, Format::Handle);
        Self { file: Arc::new(file), extents: vec![Extent { bytes: 0..bytes, rows }] }
    }

    /// Its source and its handle, if it is no file.
    pub fn handle(&self) -> Option<(&str, &str)> {
        (self.file.format == Format::Handle).then(|| self.file.pinned.url.split_once(':'))?
    }

    /// The stored size of all columns, whichever a query reads, so that every query groups a table into the same tasks.
    pub fn bytes(&self) -> u64 {
        self.extents.iter().map(|extent| extent.bytes.end - extent.bytes.start).sum()
    }

    /// How many files are opened for it alone: its own, and one for each list of position deletes.
    pub fn opened_files(&self) -> u64 {
        let by_position = self.file.deletes.iter().filter(|it| !matches!(it.list.kind, DeleteKind::Equality(_)));
        u64::from(self.file.format != Format::SummaryRow) + by_position.count() as u64
    }

    /// An estimate, before filters and deletes.
    pub fn rows(&self) -> u64 {
        self.extents.iter().map(|extent| extent.rows).sum()
    }

    fn start(&self) -> u64 {
        self.extents.first().map_or(0, |first| first.bytes.start)
    }

    /// Equal for splits that start at the same data, which a worker may have cached.
    pub fn affinity(&self) -> u64 {
        xxh3_64_with_seed(self.file.pinned.url.as_bytes(), self.start())
    }

    /// Like `affinity`, but equal for all that start in one long part of a file.
    pub fn neighbourhood(&self) -> u64 {
        const NEIGHBOURHOOD_BYTES: u64 = 128 << 20;
        xxh3_64_with_seed(self.file.pinned.url.as_bytes(), self.start() / NEIGHBOURHOOD_BYTES)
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
        // A manifest may understate the size. The last extent then holds the row groups beyond it.
        let offset = offset.min(self.file.pinned.size.saturating_sub(1));
        let candidate = self.extents.partition_point(|extent| extent.bytes.end <= offset);
        self.extents.get(candidate).is_some_and(|extent| extent.bytes.contains(&offset))
    }
}

/// For each split, whether its path may pass the filters. `columns` are those of the pruner's schema.
pub fn keep_by_path(splits: &[Split], columns: &[TableColumn], pruner: &Pruner) -> Vec<bool> {
    let Some(column) = columns.iter().position(|column| column.metadata == Some(MetadataColumn::Path)) else {
        return vec![true; splits.len()];
    };
    let paths = Arc::new(StringViewArray::from_iter_values(splits.iter().map(|split| split.file.path())));
    let bounds = Bounds { min: paths.clone(), max: paths, nulls: UInt64Array::from_value(0, splits.len()) };
    pruner.keep_by_column(&UInt64Array::new_null(splits.len()), column, &bounds)
}

/// For each file, whether its partition values may pass the filters. `columns` are those of the pruner's schema.
pub fn keep_by_constants(files: &[Arc<DataFile>], columns: &[TableColumn], pruner: &Pruner) -> Vec<bool> {
    let partitions = Vec::from_iter(files.chunk_by(|a, b| a.constants == b.constants));
    // Each partition is judged once, as if it had one row.
    let keep = pruner.keep(&UInt64Array::from_value(1, partitions.len()), |position| {
        let column = &columns[position];
        let is_plain = column.parents.is_empty() && column.metadata.is_none();
        let values = partitions.iter().map(|files| files[0].constant(column).filter(|_| is_plain));
        let ranges = values.map(|value| (value.cloned(), value.cloned(), value.map(|it| it.is_null().into())));
        Bounds::from_scalars(column.field.data_type(), ranges.collect())
    });
    partitions.iter().zip(keep).flat_map(|(files, keep)| std::iter::repeat_n(keep, files.len())).collect()
}

/// The form in which splits travel. It names each format and delete file once, however many of their files it applies to.
#[derive(Clone, Debug, PartialEq)]
pub struct Splits(pub Vec<Split>);

#[derive(Serialize, Deserialize)]
struct EncodedSplit<'a> {
    pinned: Cow<'a, PinnedFile>,
    /// A position in the list of formats.
    format: usize,
    listed_path: Option<Cow<'a, str>>,
    entry: Option<ManifestEntry>,
    constants: Cow<'a, [Constant]>,
    /// The number of a list, how many of its last files apply, and how those spell this one.
    deletes: Vec<(usize, usize, Arc<str>)>,
    extents: Cow<'a, [Extent]>,
}

impl Splits {
    /// Divides the extents, in their order, into `of` even runs, and keeps those that `runs` numbers.
    #[must_use]
    pub fn share(&self, runs: Range<u32>, of: u32) -> Self {
        let extents: Vec<Split> = self.iter().flat_map(Split::extents).collect();
        let edge = |run: u32| extents.len() * run as usize / of as usize;
        Self(Split::joined(&extents[edge(runs.start)..edge(runs.end)]))
    }

    /// The schema of a stage's output that holds splits. Each row is one encoded list.
    pub fn schema() -> SchemaRef {
        let lists = Field::new("splits", DataType::BinaryView, false);
        Arc::new(Schema::new(vec![lists, Field::new("partition", DataType::UInt32, false)]))
    }

    /// Encodes each list, with its partition, as one row.
    pub fn to_rows(lists: impl IntoIterator<Item = (u32, Self)>) -> RecordBatch {
        let (partitions, lists): (Vec<_>, Vec<_>) = lists.into_iter().unzip();
        let encoded = BinaryViewArray::from_iter_values(lists.iter().map(codec::encode));
        RecordBatch::try_new(Self::schema(), vec![Arc::new(encoded), Arc::new(UInt32Array::from(partitions))])
            .expect("the columns are those of the schema")
    }

    /// The partition of its stage's output that each of these rows goes to.
    pub fn partitions_of(rows: &RecordBatch) -> Vec<u32> {
        rows.column(1).as_primitive::<UInt32Type>().values().to_vec()
    }

    /// Decodes the lists of all rows.
    ///
    /// The splits are sorted by file and offset. The rows of a read arrive in any order, and every attempt of a task must
    /// scan in the same one.
    pub fn from_rows(rows: &RecordBatch) -> Result<Self> {
        let lists = rows.columns().first().and_then(|column| column.as_binary_view_opt());
        let mut splits = Vec::new();
        for encoded in lists.ok_or_else(|| internal_datafusion_err!("a scan's input has no column of splits"))? {
            let list = codec::decode::<Self>(encoded.unwrap_or_default());
            splits.extend(list.map_err(|error| internal_datafusion_err!("a scan's splits are malformed: {error}"))?.0);
        }
        splits.sort_by(|a, b| (&a.file.pinned.url, a.start()).cmp(&(&b.file.pinned.url, b.start())));
        Ok(Self(splits))
    }
}

impl Deref for Splits {
    type Target = [Split];

    fn deref(&self) -> &[Split] {
        &self.0
    }
}

impl Serialize for Splits {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // Of each list, the longest end that any of these files needs.
        let (mut numbers, mut longest) = (HashMap::new(), Vec::<&Deletes>::new());
        let (mut splits, mut formats) = (Vec::new(), IndexSet::new());
        for Split { file, extents } in &self.0 {
            let mut deletes = Vec::new();
            for own in &file.deletes {
                let number = *numbers.entry(Arc::as_ptr(&own.list)).or_insert(longest.len());
                match longest.get_mut(number) {
                    Some(known) => *known = std::cmp::min_by_key(*known, own, |it| it.first),
                    None => longest.push(own),
                }
                deletes.push((number, own.files().len(), own.path.clone()));
            }
            splits.push(EncodedSplit {
                pinned: Cow::Borrowed(&file.pinned),
                format: formats.insert_full(&file.format).0,
                listed_path: file.listed_path.as_deref().map(Cow::from),
                entry: file.entry,
                constants: Cow::from(&file.constants),
                deletes,
                extents: extents.into(),
            });
        }
        let list = |deletes: &Deletes| DeleteList { kind: deletes.list.kind.clone(), files: deletes.files().to_vec() };
        (Vec::from_iter(longest.into_iter().map(list)), Vec::from_iter(formats), splits).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Splits {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (lists, formats, splits): (Vec<Arc<DeleteList>>, Vec<Format>, Vec<EncodedSplit>) =
            Deserialize::deserialize(deserializer)?;
        let deletes = |(number, files, path): (usize, usize, Arc<str>)| {
            let list = Arc::clone(lists.get(number)?);
            Some(Deletes { first: list.files.len().checked_sub(files)?, list, path })
        };
        let split = |encoded: EncodedSplit| {
            let (pinned, constants) = (encoded.pinned.into_owned(), encoded.constants.into_owned());
            let deletes = encoded.deletes.into_iter().map(deletes).collect::<Option<_>>()?;
            let (listed_path, entry) = (encoded.listed_path.map(Cow::into_owned), encoded.entry);
            let format = formats.get(encoded.format)?.clone();
            Some(Split {
                file: Arc::new(DataFile { pinned, format, listed_path, entry, constants, deletes }),
                extents: encoded.extents.into_owned(),
            })
        };
        let splits = splits.into_iter().map(split).collect::<Option<_>>();
        splits
            .map(Self)
            .ok_or_else(|| serde::de::Error::custom("a split names a format or delete files that are not listed"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delete_file_travels_once_and_only_if_it_applies() {
        let pin = |n| PinnedFile {
            url: format!("file:///t/{n}"),
            size: 1,
            version: Version::Commit(1, Default::default()),
            grant: None,
        };
        let list =
            Arc::new(DeleteList { kind: DeleteKind::Positions, files: (0..2000).map(pin).map(Arc::new).collect() });
        let split = |first| {
            let deletes = vec![Deletes { list: list.clone(), first, path: "a".into() }];
            Split {
                file: Arc::new(DataFile { deletes, ..DataFile::new(pin(first), Format::Parquet) }),
                extents: vec![],
            }
        };
        let splits = Splits((1000..2000).rev().map(split).collect());
        let encoded = codec::encode(&splits);
        assert!(encoded.len() < 60_000, "{}", encoded.len());
        let decoded: Splits = codec::decode(&encoded).unwrap();
        let files = |splits: &Splits| Vec::from_iter(splits.iter().map(|split| split.file.deletes[0].files().to_vec()));
        assert!(files(&decoded) == files(&splits) && decoded[0].file.deletes[0].list.files.len() == 1000);
    }

    #[test]
    fn pieces_share_out_every_row_group_once() {
        let pinned = PinnedFile {
            url: "file:///t/a".into(),
            size: 1000,
            version: Version::Commit(1, Default::default()),
            grant: None,
        };
        let starts = [4, 100, 110, 500, 900, 1000];
        let extents = starts.windows(2).map(|pair| Extent { bytes: pair[0]..pair[1], rows: 1 }).collect();
        let split = Split { file: Arc::new(DataFile::new(pinned, Format::Parquet)), extents };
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
