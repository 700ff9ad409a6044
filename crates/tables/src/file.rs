//! One version of one file of a table, and what its table says about it.

use std::fmt;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use datafusion::scalar::ScalarValue;
use holdfast_store::Address;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::error::{Result, internal};
use crate::schema::TableColumn;
use crate::storage::parse_address;
use crate::text::TextFormat;

static STORE: OnceLock<Address> = OnceLock::new();

/// Says where this process finds the cluster's store, which may have moved since one of its files was pinned.
pub fn locate_store(store: Address) {
    STORE.get_or_init(|| store);
}

/// What tells the pinned contents of a file from any others under the same name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Version {
    /// With the time of writing in milliseconds since 1970. In S3 the same bytes get the same ETag whenever they are written.
    ETag(String, i64),
    /// Stands for the Iceberg table and snapshot that added the file. The format forbids changing it, and has no ETag.
    Commit(i64, Metrics),
    /// Of a [handle](Format::Handle): the source's own name for the state that it reads, or `None` if it pins none.
    Source(Option<String>),
}

/// What an Iceberg manifest records of a file's contents. It identifies a file whose recorded size is wrong.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Metrics {
    pub rows: u64,
    pub column_sizes: ColumnSizes,
}

/// The total stored size of some of a file's columns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnSizes {
    pub columns: u32,
    pub bytes: i64,
}

impl ColumnSizes {
    /// Counts one more column.
    pub fn add(&mut self, bytes: i64) {
        self.columns = self.columns.saturating_add(1);
        self.bytes = self.bytes.wrapping_add(bytes);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PinnedFile {
    pub url: String,
    pub size: u64,
    pub version: Version,
    /// As in its [`Address`], or a slash and its key if it is in the cluster's store. No table's metadata can set this.
    pub grant: Option<Arc<str>>,
}

impl PinnedFile {
    /// The ETag and the time of writing of a file that was pinned by a listing.
    pub fn listed_version(&self) -> Result<(&str, i64)> {
        match &self.version {
            Version::ETag(e_tag, written_ms) => Ok((e_tag, *written_ms)),
            Version::Commit(..) | Version::Source(_) => Err(internal(format!("{self} has no ETag to read it by"))),
        }
    }

    /// One of the engine's own files, which has this key in the store.
    pub fn in_store(store: &Address, key: &Path, size: u64, version: Version) -> Self {
        Self { url: below(store, key).to_string(), size, version, grant: Some(format!("/{key}").into()) }
    }

    pub fn address(&self) -> Result<Address> {
        match (self.grant.as_deref().and_then(|grant| grant.strip_prefix('/')), STORE.get()) {
            (Some(key), Some(store)) => Ok(below(store, &key.into())),
            (Some(_), None) => parse_address(&self.url),
            (None, _) => Ok(Address { grant: self.grant.clone(), ..parse_address(&self.url)? }),
        }
    }
}

fn below(store: &Address, key: &Path) -> Address {
    store.at(key.parts().fold(store.path.clone(), Path::join))
}

impl fmt::Display for PinnedFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.url)
    }
}

/// A column with one value throughout a file, known without reading it: a partition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Constant {
    /// The column's key.
    pub column: i32,
    #[serde(with = "crate::wire")]
    pub value: ScalarValue,
}

/// How a data file stores its rows. A scan chooses its reader by this.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Format {
    Parquet,
    /// One row that stands for data files, and is not stored anywhere. Its values are the constants.
    SummaryRow,
    /// No file, but rows that some other source gives, such as a database. The URL is that source's name, a colon, and
    /// text that only its reader understands.
    Handle,
    /// CSV, JSON or Hive's delimited text.
    Text(Arc<TextFormat>),
}

/// Identifies a data file within one Iceberg snapshot, in far fewer bytes than its path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EntryId {
    /// A hash of the path of the manifest that lists the file.
    pub manifest: u64,
    /// The file's position among the live entries of that manifest.
    pub number: u32,
}

impl EntryId {
    /// Twelve bytes, which an Arrow view holds without a buffer.
    pub fn to_bytes(self) -> Vec<u8> {
        [&self.manifest.to_le_bytes()[..], &self.number.to_le_bytes()].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (manifest, number) = bytes.split_first_chunk()?;
        Some(Self { manifest: u64::from_le_bytes(*manifest), number: u32::from_le_bytes(number.try_into().ok()?) })
    }
}

/// What a statement that changes a file's rows needs of its manifest entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestEntry {
    pub id: EntryId,
    /// The row id of the file's first row, in a table that has row lineage.
    pub first_row_id: Option<i64>,
}

/// The smallest part of a file that a task reads. It stands for the row groups, or their like, that start within `bytes`,
/// so extents that do not overlap never share a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub bytes: Range<u64>,
    pub rows: u64,
}

impl Extent {
    /// Cuts a file of `size` bytes every `step`, for want of better places. `row_bytes` is a guess at the size of a row.
    pub fn cut(size: u64, step: u64, row_bytes: f64) -> Vec<Self> {
        let extent = |start: u64| {
            let end = size.min(start + step);
            Self { bytes: start..end, rows: ((end - start) as f64 / row_bytes).ceil() as u64 }
        };
        (0..size).step_by(step as usize).map(extent).collect()
    }
}

#[derive(Debug, PartialEq)]
pub struct DataFile {
    pub pinned: PinnedFile,
    pub format: Format,
    /// The path in the table's metadata, if that differs from the URL by which the file is read.
    pub listed_path: Option<String>,
    /// Present for the files of an Iceberg table.
    pub entry: Option<ManifestEntry>,
    pub constants: Vec<Constant>,
    pub deletes: Vec<Deletes>,
}

impl DataFile {
    /// A file without partition values or deletes.
    pub fn new(pinned: PinnedFile, format: Format) -> Self {
        Self { pinned, format, listed_path: None, entry: None, constants: Vec::new(), deletes: Vec::new() }
    }

    /// The file's path as its table spells it, which is how a position delete must name it.
    pub fn path(&self) -> &str {
        self.listed_path.as_deref().unwrap_or(&self.pinned.url)
    }

    pub fn constant(&self, column: &TableColumn) -> Option<&ScalarValue> {
        self.constants.iter().find(|constant| constant.column == column.key).map(|constant| &constant.value)
    }
}

/// Some of the Iceberg delete files that apply to a data file: those at the end of a list, which it shares with other
/// data files. Naming each for each would take as long as there are pairs.
#[derive(Clone, Debug, PartialEq)]
pub struct Deletes {
    pub list: Arc<DeleteList>,
    pub first: usize,
    /// How delete files spell the data file.
    pub path: Arc<str>,
}

impl Deletes {
    pub fn files(&self) -> &[Arc<PinnedFile>] {
        &self.list.files[self.first..]
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct DeleteList {
    pub kind: DeleteKind,
    /// In the order of their commits.
    pub files: Vec<Arc<PinnedFile>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DeleteKind {
    /// Each file lists row numbers by data file.
    Positions,
    /// These bytes of a Puffin file are a bitmap of so many row numbers.
    Vector { bytes: Range<u64>, rows: u64 },
    /// Each file lists values of these columns. Every row that has them is deleted.
    /// For a field within structs, the column has only the path to that field, and its `key` is the id of that field.
    Equality(Arc<[TableColumn]>),
}
