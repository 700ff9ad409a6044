//! The files of a scan: a list of splits if they are few, and otherwise the manifests that name them.
//!
//! Workers read those manifests in a stage of their own. Each row of its output is a *run*: splits that are neighbours in
//! one manifest, and so mostly share their partition and their delete files.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use holdfast_tables::file::{PinnedFile, Version};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::split::{Split, Splits};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Files {
    /// One split for each file that the scan's filters could not rule out.
    Listed(Splits),
    Manifests(Arc<ManifestScan>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ManifestScan {
    pub source: ManifestSource,
    /// The manifests of data files that the scan's filters could not rule out. There is at least one.
    pub manifests: Vec<ManifestRef>,
    /// A guess at the stored size of a row.
    pub row_bytes: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ManifestSource {
    /// With the table's schemas, partition specs and manifests of deletes, as the crate `holdfast_iceberg` encodes them.
    Iceberg(Bytes),
    /// A [listing](crate::listing) of a folder or a Hive table.
    Listing,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ManifestRef {
    /// The manifest, or for a part of a listing its first file.
    pub file: PinnedFile,
    /// Its record in the manifest list, as the crate `holdfast_iceberg` encodes it, or else the packed files.
    pub listed: Bytes,
    /// The number of its data files. Like `rows`, it is a guess if the manifest list has no counts.
    pub files: u64,
    pub rows: u64,
}

/// A coordinator lists at most this many files for a scan. It is an extension of the session that plans the scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct MostListedFiles(pub u64);

impl Files {
    pub fn listed(&self) -> Option<&[Split]> {
        match self {
            Self::Listed(splits) => Some(splits),
            Self::Manifests(_) => None,
        }
    }

    /// Whether two reads may give different rows, because they come from a source that pins no snapshot.
    pub fn are_volatile(&self) -> bool {
        self.listed().into_iter().flatten().any(|split| split.file.pinned.version == Version::Source(None))
    }

    /// An estimate, before filters and deletes.
    pub fn rows(&self) -> u64 {
        match self {
            Self::Listed(splits) => splits.iter().map(Split::rows).sum(),
            Self::Manifests(scan) => total(&scan.manifests, |it| it.rows),
        }
    }

    /// The size of all columns. It is a guess until the files are listed.
    pub fn stored_bytes(&self) -> u64 {
        match self {
            Self::Listed(splits) => splits.iter().map(Split::bytes).sum(),
            Self::Manifests(scan) => scan.stored_bytes(&scan.manifests),
        }
    }

    /// A guess at how many files are opened, delete files included.
    pub fn opened_files(&self) -> u64 {
        match self {
            Self::Listed(splits) => splits.iter().map(Split::opened_files).sum(),
            Self::Manifests(scan) => total(&scan.manifests, |it| it.files),
        }
    }

    /// Whether they come over a link.
    pub fn are_remote(&self) -> bool {
        let first = match self {
            Self::Listed(splits) => splits.first().map(|split| &split.file.pinned),
            Self::Manifests(scan) => scan.manifests.first().map(|manifest| &manifest.file),
        };
        first.is_some_and(|file| !file.url.starts_with("file:"))
    }
}

impl fmt::Display for Files {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Listed(splits) => write!(f, "files={}, bytes={}", splits.len(), self.stored_bytes()),
            Self::Manifests(scan) => {
                write!(f, "manifests={}, files<={}", scan.manifests.len(), self.opened_files())
            }
        }
    }
}

impl ManifestScan {
    /// A guess at the size of the data files in some of its manifests.
    pub fn stored_bytes(&self, manifests: &[ManifestRef]) -> u64 {
        ((total(manifests, |it| it.rows) as f64 * self.row_bytes) as u64).min(MOST_IN_TOTAL)
    }
}

impl ManifestRef {
    /// Identifies the manifest in every snapshot that has it.
    pub fn key(&self) -> u64 {
        xxh3_64(self.file.url.as_bytes())
    }

    /// Which of so many partitions gets the manifest's run with this number.
    ///
    /// Steps of the golden ratio spread the runs evenly over any equal ranges of partitions. The result does not depend on
    /// the query's other manifests, so a run meets the same worker's cache after an append, or under another filter.
    pub fn partitioner(&self, partitions: u32) -> impl Fn(u64) -> u32 + use<> {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        let first = self.key();
        move |run| (((first.wrapping_add(run.wrapping_mul(GOLDEN_RATIO)) >> 32) * u64::from(partitions)) >> 32) as u32
    }
}

/// A manifest list may claim any counts. Their totals are capped, so that no sum or product of them overflows.
const MOST_IN_TOTAL: u64 = 1 << 56;

pub fn total(manifests: &[ManifestRef], count: impl Fn(&ManifestRef) -> u64) -> u64 {
    manifests.iter().map(count).fold(0, u64::saturating_add).min(MOST_IN_TOTAL)
}
