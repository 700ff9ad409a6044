//! What a table and its folder show of a write, whatever the ledger says of it.
//!
//! A ledger that was restored in place has another history than its catalogs. By it, a write that was committed may be
//! running or have failed, and one whose files were collected may be ready to commit.

use std::collections::HashSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use holdfast_plan::write::WrittenFile;
use holdfast_protocol::ErrorCode;
use holdfast_store::Volume;
use holdfast_tables::error::{Result, decoding};
use holdfast_tables::storage::Storage;

use super::lease::is_marker;
use super::{Base, Files, Intent, TableWrite};
use crate::iceberg::{ManifestList, Snapshot, TableMetadata, for_each_path};
use crate::off_thread::off_thread;

/// The tokens of the latest writes. A snapshot can be expired by anybody, at any moment, and this outlives it.
pub(super) const TOKENS: &str = "holdfast.latest-writes";
const LOOKS_AT_ONCE: usize = 32;

/// What a catalog knows of the table that a write means, under any name.
pub(crate) enum Whereabouts {
    Here(Box<TableMetadata>),
    Nowhere,
    /// Another catalog may have it, or a part of this one that is hidden from us.
    Unknown,
}

/// What a table's folder of metadata has. Without a manifest, no table there can name a file.
pub(crate) struct Remains {
    pub has_metadata: bool,
    pub has_manifests: bool,
}

impl Intent {
    pub(crate) fn is_in(&self, table: &TableMetadata) -> bool {
        table.snapshot_by_id(self.snapshot_id()).is_some()
            || table.property(TOKENS).is_some_and(|tokens| tokens.contains(self.short_token()))
    }
}

impl TableWrite {
    pub(crate) fn files<'a>(&'a self, storage: &'a Storage) -> Files<'a> {
        Files { storage, grant: self.grant.as_ref() }
    }

    /// Whether one of the files is gone, or is about to go. If their folder may not be listed, each is asked for.
    pub(crate) async fn lacks_any(&self, storage: &Storage, files: &[WrittenFile]) -> Result<bool> {
        // A new table without files can still be about to be purged.
        if !files.iter().any(WrittenFile::is_stored) && !matches!(self.base, Base::New(_)) {
            return Ok(false);
        }
        let folder = self.files(storage).address(&self.folder)?;
        // A marker goes after the files, so it must be looked for before them. Only a bucket lists in that order.
        for _ in 0..if folder.volume == Volume::Disk { 2 } else { 1 } {
            let found = match storage.descendants(&folder).await {
                Err(error) if error.code == ErrorCode::PermissionDenied => {
                    return self.lacks_any_by_name(storage, files).await;
                }
                found => found?,
            };
            let names = HashSet::<_>::from_iter(found.iter().filter_map(|file| file.location.filename()));
            if found.iter().any(|file| is_marker(&file.location))
                || files.iter().any(|file| file.is_stored() && !names.contains(file.name.as_str()))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn lacks_any_by_name(&self, storage: &Storage, files: &[WrittenFile]) -> Result<bool> {
        let paths =
            Vec::from_iter(files.iter().filter(|it| it.is_stored()).map(|it| format!("{}/{}", self.folder, it.name)));
        let looks = Vec::from_iter(paths.iter().map(|path| self.files(storage).written_at(path)));
        match stream::iter(looks).buffer_unordered(LOOKS_AT_ONCE).try_collect::<Vec<_>>().await {
            Err(error) if error.code == ErrorCode::SnapshotGone => Ok(true),
            found => found.map(|_| false),
        }
    }

    /// Of a table that was there before the write, the folder is known only if its files are in their usual place.
    fn metadata_folder(&self) -> Option<String> {
        match &self.base {
            Base::New(staged) => Some(super::manifests::folder(staged)),
            _ => self.folder.rsplit_once("/data/").map(|(location, _)| format!("{location}/metadata")),
        }
    }

    /// Whether a metadata file of the table is still there, and every other in its folder has a lower number.
    pub(crate) async fn is_last_version(&self, storage: &Storage, file: &str) -> Result<bool> {
        // Such a write may send the table's next metadata file to another folder.
        let may_move = self.base.replacement().is_some() || matches!(self.base, Base::Alter(_));
        let Some((folder, name)) = file.rsplit_once('/').filter(|_| !may_move) else { return Ok(false) };
        let found = storage.descendants(&self.files(storage).address(folder)?).await?;
        let number_in = |name: &str| name.trim_start_matches('v').split(['-', '.']).next()?.parse::<u64>().ok();
        let is_earlier = |other: &str| number_in(other).zip(number_in(name)).is_some_and(|(its, ours)| its < ours);
        let names = found.iter().filter_map(|file| file.location.filename());
        Ok(names.filter(|it| it.trim_end_matches(".gz").ends_with(".metadata.json") && !is_earlier(it)).eq([name]))
    }

    pub(crate) async fn remains(&self, storage: &Storage) -> Result<Remains> {
        let Some(folder) = self.metadata_folder() else {
            return Ok(Remains { has_metadata: true, has_manifests: true });
        };
        let found = storage.descendants(&self.files(storage).address(&folder)?).await?;
        let mut names = found.iter().filter_map(|file| file.location.filename());
        Ok(Remains {
            has_metadata: names.clone().any(|name| name.contains(".metadata.json")),
            // An older table may keep them elsewhere.
            has_manifests: !matches!(self.base, Base::New(_))
                || names.any(|name| name.ends_with(".avro") && !name.starts_with("snap-")),
        })
    }

    /// Those that came after the write was planned, and may have files from a snapshot that has been expired. Their
    /// summaries cannot rule that out, since some writers count their totals from zero.
    fn heirs<'a>(&self, table: &'a TableMetadata) -> Vec<&'a Arc<Snapshot>> {
        let is_heir = |it: &&Arc<Snapshot>| {
            it.parent_snapshot_id.and_then(|parent| table.snapshot_by_id(parent)).is_none()
                && self.sequence_number.zip(it.sequence_number).is_none_or(|(earliest, its)| its >= earliest)
        };
        table.snapshots().filter(is_heir).collect()
    }

    /// Whether the table's history is whole since the write was planned, and lacks it.
    pub(super) fn was_never_in(&self, intent: &Intent, table: &TableMetadata) -> bool {
        !intent.is_in(table) && self.heirs(table).is_empty()
    }

    /// The names in the write's folder that any snapshot has. `own` is the id of the one that its commit makes.
    pub(crate) async fn named_in(&self, storage: &Storage, table: &TableMetadata, own: i64) -> Result<HashSet<String>> {
        let snapshots = table.snapshot_by_id(own).map_or_else(|| self.heirs(table), |snapshot| vec![snapshot]);
        let token = self.folder.rsplit('/').next().unwrap_or_default();
        let (storage, mut seen, mut names) = (self.files(storage), HashSet::new(), HashSet::new());
        for snapshot in snapshots {
            let is_own = snapshot.snapshot_id == own;
            let list = ManifestList::read(storage.storage, table, snapshot, |file| storage.address(file)).await?;
            for listed in list.manifests {
                let may_be_merged = !is_own && listed.existing_files_count != Some(0);
                if !(listed.added_snapshot_id == own || may_be_merged) || !seen.insert(listed.manifest_path.clone()) {
                    continue;
                }
                let (bytes, within) = (storage.read(&listed.manifest_path).await?, format!("/{token}/"));
                let read = move || {
                    let mut names = Vec::new();
                    let keep = |path: &str, _| names.extend(path.rsplit_once(&within).map(|(_, name)| name.to_owned()));
                    decoding(&listed.manifest_path, || for_each_path(&bytes, &listed, keep)).map(|()| names)
                };
                names.extend(off_thread(read).await?);
            }
        }
        Ok(names)
    }
}
