//! The list of the history's files, and its numbered versions in the store.

use std::sync::Arc;

use arrow::array::{ArrayRef, TimestampMicrosecondArray, UInt64Array};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_catalog::Bounds;
use object_store::path::Path;
use object_store::{Error, ObjectMeta, ObjectStoreExt, PutMode};
use serde::{Deserialize, Serialize};

use super::{History, MANIFESTS, PARQUET, Result, internal, unavailable};

/// A listing that is under way while a version is added may miss it, and must still find an earlier one.
const VERSIONS_KEPT: u64 = 8;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// The first that is stored is 1.
    pub version: u64,
    /// In the order in which they were written.
    pub files: Vec<File>,
    /// Files that have left the table, each with the ledger's time at which it did. Running queries may still read them.
    pub removed: Vec<(String, i64)>,
    /// The ledger's time at which garbage was last looked for.
    pub cleaned_at_us: i64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct File {
    pub name: String,
    pub rows: u64,
    pub bytes: u64,
    /// The size of the lines that it was made from, which bounds the memory that its rows take.
    pub line_bytes: u64,
    pub created: Period,
    pub end: Period,
    /// By the ledger's clock.
    pub written_at_us: i64,
}

/// The earliest and the latest of some times, in microseconds.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Period(pub i64, pub i64);

impl Period {
    pub fn of(times: impl Iterator<Item = i64>) -> Self {
        times.fold(Self(i64::MAX, i64::MIN), |all, time| Self(all.0.min(time), all.1.max(time)))
    }
}

impl File {
    pub fn path(&self) -> Path {
        Path::from(PARQUET).join(self.name.as_str())
    }
}

impl Manifest {
    /// Names a file for the next version to add.
    pub fn new_name(&self) -> String {
        format!("{:016x}-{:016x}.parquet", self.version + 1, rand::random::<u64>())
    }

    pub fn bounds(&self, period: fn(&File) -> Period) -> Bounds {
        let times = |side: fn(Period) -> i64| -> ArrayRef {
            let times = TimestampMicrosecondArray::from_iter_values(self.files.iter().map(period).map(side));
            Arc::new(times.with_timezone("UTC"))
        };
        Bounds { min: times(|it| it.0), max: times(|it| it.1), nulls: UInt64Array::from_value(0, self.files.len()) }
    }
}

/// The version that a manifest has, or that a file was written for.
pub fn version_in(object: &Path) -> Option<u64> {
    let (version, rest) = object.filename()?.split_at_checked(16)?;
    let is_ours = rest == ".json" || rest.strip_suffix(".parquet").is_some_and(|random| random.len() == 17);
    u64::from_str_radix(version, 16).ok().filter(|_| is_ours)
}

fn path_of(version: u64) -> Path {
    format!("{MANIFESTS}/{version:016x}.json").into()
}

impl History {
    pub(super) async fn latest_manifest(&self) -> Result<Manifest> {
        let mut missing = None;
        loop {
            let Some(version) = self.versions().await?.into_iter().max() else { return Ok(Manifest::default()) };
            match self.read(&path_of(version)).await? {
                Some(json) => return serde_json::from_slice(&json).map_err(internal),
                None if missing.replace(version) == Some(version) => return Err(internal("a manifest is lost")),
                // Later versions have displaced it since the listing.
                None => {}
            }
        }
    }

    /// Stores it as the next version. Returns whether it is known to have become the latest.
    pub(super) async fn commit(&self, manifest: &mut Manifest) -> Result<bool> {
        manifest.version += 1;
        let json = serde_json::to_vec(manifest).map_err(internal)?;
        match self.0.put_opts(&path_of(manifest.version), json.into(), PutMode::Create.into()).await {
            Err(Error::AlreadyExists { .. }) => return Ok(false),
            stored => stored.map_err(unavailable)?,
        };
        // A coordinator that was paused may have taken the place of a version that is long deleted.
        let versions = self.versions().await?;
        let outdated = versions.iter().filter(|version| *version + VERSIONS_KEPT <= manifest.version);
        self.delete(outdated.copied().map(path_of).collect()).await?;
        Ok(versions.iter().all(|version| *version <= manifest.version))
    }

    async fn versions(&self) -> Result<Vec<u64>> {
        let version = |object: &ObjectMeta| version_in(&object.location).filter(|it| path_of(*it) == object.location);
        Ok(self.list(MANIFESTS).await?.iter().filter_map(version).collect())
    }

    pub(super) async fn list(&self, folder: &str) -> Result<Vec<ObjectMeta>> {
        self.0.list(Some(&folder.into())).try_collect().await.map_err(unavailable)
    }

    /// Returns `None` if there is no such object.
    pub(super) async fn read(&self, object: &Path) -> Result<Option<Bytes>> {
        match async { self.0.get(object).await?.bytes().await }.await {
            Err(Error::NotFound { .. }) => Ok(None),
            bytes => bytes.map(Some).map_err(unavailable),
        }
    }

    pub(super) async fn delete(&self, objects: Vec<Path>) -> Result<()> {
        let mut deletions = self.0.delete_stream(stream::iter(objects).map(Ok).boxed());
        while let Some(deletion) = deletions.next().await {
            if !matches!(deletion, Err(Error::NotFound { .. })) {
                deletion.map_err(unavailable)?;
            }
        }
        Ok(())
    }
}
