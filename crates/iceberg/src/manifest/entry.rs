//! What a manifest says of one file, apart from the bounds of its columns.

use std::hash::{Hash, Hasher};
use std::ops::{Deref, Range};

use holdfast_plan::split::Extent;
use holdfast_tables::error::{Result, unsupported};
use holdfast_tables::file::{ColumnSizes, EntryId, Metrics, PinnedFile, Version};
use iceberg::spec::{DataContentType, DataFileFormat, PrimitiveLiteral};

use crate::Locator;

/// A value for each field of a partition spec.
///
/// Partitions are equal as Iceberg has it: floats by their bits, so that the two zeros differ, and whether or not a column's
/// type has been promoted.
#[derive(Clone, Debug, Default)]
pub struct Partition(pub Vec<Option<PrimitiveLiteral>>);

/// The form in which a value of a partition is compared.
#[derive(PartialEq, Eq, Hash)]
enum Comparable<'a> {
    Integer(i64),
    FloatBits(u64),
    Other(&'a Option<PrimitiveLiteral>),
}

impl Partition {
    fn comparable(&self) -> impl Iterator<Item = Comparable<'_>> {
        let bits = |number: f64| Comparable::FloatBits(if number.is_nan() { f64::NAN } else { number }.to_bits());
        self.0.iter().map(move |value| match value {
            Some(PrimitiveLiteral::Int(number)) => Comparable::Integer((*number).into()),
            Some(PrimitiveLiteral::Long(number)) => Comparable::Integer(*number),
            Some(PrimitiveLiteral::Float(number)) => bits(number.0.into()),
            Some(PrimitiveLiteral::Double(number)) => bits(number.0),
            other => Comparable::Other(other),
        })
    }
}

impl PartialEq for Partition {
    fn eq(&self, other: &Self) -> bool {
        self.comparable().eq(other.comparable())
    }
}

impl Eq for Partition {}

impl Hash for Partition {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.comparable().for_each(|value| value.hash(state));
    }
}

impl<'a> IntoIterator for &'a Partition {
    type Item = &'a Option<PrimitiveLiteral>;
    type IntoIter = std::slice::Iter<'a, Option<PrimitiveLiteral>>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.iter()
    }
}

impl Deref for Partition {
    type Target = [Option<PrimitiveLiteral>];

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

/// A live data file or delete file.
#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub path: String,
    pub content: DataContentType,
    pub partition: Partition,
    /// Whether a null in it may stand for any value. Java writes that when it merges manifests after the column is dropped.
    pub is_partition_lost: bool,
    pub sequence: i64,
    pub rows: u64,
    pub size: u64,
    pub split_offsets: Vec<i64>,
    pub equality_ids: Vec<i32>,
    /// The only data file that a position delete file speaks of, if that is known.
    pub target: Option<String>,
    /// Where in its Puffin file a deletion vector is.
    pub blob: Option<Range<u64>>,
    pub format: DataFileFormat,
    pub id: EntryId,
    /// The row id of a data file's first row, in a table that has row lineage.
    pub first_row_id: Option<u64>,
    pub(super) column_sizes: ColumnSizes,
    pub(super) encrypted: bool,
    pub(super) added_by: i64,
}

impl Entry {
    /// Fails for a file that we cannot read, rather than leave it out.
    pub fn pin(&self, locator: &Locator) -> Result<PinnedFile> {
        let refuse = |what| Err(unsupported(format!("{} is {what}, which is not supported", self.path)));
        match self.format {
            DataFileFormat::Puffin if self.blob.is_none() => refuse("a Puffin file that is no deletion vector"),
            DataFileFormat::Avro => refuse("an Iceberg file in the Avro format"),
            DataFileFormat::Orc => refuse("an Iceberg file in the ORC format"),
            _ if self.encrypted => refuse("an encrypted Iceberg file"),
            DataFileFormat::Parquet | DataFileFormat::Puffin => Ok(PinnedFile {
                url: locator.url(&self.path)?,
                size: self.size,
                version: Version::Commit(locator.commit(self.added_by), self.metrics()),
                grant: locator.grant.clone(),
            }),
        }
    }

    /// The extents cover the file from end to end, so offsets that are wrong or missing cost balance but never a row.
    pub fn extents(&self) -> Vec<Extent> {
        let inner = self.split_offsets.iter().skip(1).filter_map(|offset| u64::try_from(*offset).ok());
        let mut cuts: Vec<u64> = inner.filter(|offset| *offset < self.size).chain([0, self.size.max(1)]).collect();
        cuts.sort_unstable();
        cuts.dedup();
        let rows = self.rows.div_ceil(cuts.len() as u64 - 1);
        cuts.windows(2).map(|pair| Extent { bytes: pair[0]..pair[1], rows }).collect()
    }

    /// The path of the one data file that a delete file applies to, if it applies to no other.
    pub fn only_data_file(&self) -> Option<&str> {
        self.target.as_deref().filter(|_| self.content == DataContentType::PositionDeletes)
    }

    /// What tells it from the table's other entries, in any manifest. A file that is added again gets another sequence
    /// number, and so other deletes. A Puffin file holds many vectors.
    pub fn identity(&self) -> (&str, i64, Option<u64>) {
        (&self.path, self.sequence, self.blob.as_ref().map(|bytes| bytes.start))
    }

    fn metrics(&self) -> Metrics {
        // Spark's `rewrite_table_path` changes the paths within position delete files, and keeps their old sizes.
        let column_sizes = match self.content {
            DataContentType::PositionDeletes => ColumnSizes::default(),
            _ => self.column_sizes,
        };
        Metrics { rows: self.rows, column_sizes }
    }
}
