//! Makes the tables of a restored warehouse readable. A backup that was copied while a table was written has its records and
//! its files from different moments.

use std::collections::{HashMap, HashSet};

use holdfast_protocol::ErrorCode;
use holdfast_tables::error::{Result, decoding};
use holdfast_tables::storage::{Storage, parse_address};
use itertools::Itertools;

use super::record::Pointer;
use crate::iceberg::{ManifestList, Snapshot, TableMetadata, for_each_path, metadata_version, read_metadata};

/// A table, and the files in its folder.
pub struct RestoredTable<'a> {
    storage: &'a Storage,
    pointer: &'a Pointer,
    files: HashSet<String>,
    /// For each manifest that has been read, whether all its files are there.
    manifests: HashMap<String, bool>,
}

impl<'a> RestoredTable<'a> {
    pub async fn list(storage: &'a Storage, pointer: &'a Pointer) -> Result<Self> {
        let folder = parse_address(&pointer.identity.location)?;
        let files = storage.descendants(&folder).await?.into_iter().map(|it| folder.at(it.location).to_string());
        Ok(Self { storage, pointer, files: files.collect(), manifests: HashMap::new() })
    }

    /// A file outside its folder is not looked for.
    fn has(&self, file: &str) -> bool {
        self.files.contains(file) || !file.starts_with(&self.pointer.identity.location)
    }

    /// The metadata file that it points to, or else the readable one whose version is nearest. A version that two files have
    /// is passed over, since one of them is of a commit that lost.
    pub async fn nearest_version(&self) -> Result<Option<(String, TableMetadata)>> {
        let version = |file: &str| metadata_version(file.rsplit('/').next()?);
        let by_version = self.files.iter().filter_map(|file| Some((version(file)?, file))).into_group_map();
        let wanted = version(&self.pointer.metadata).unwrap_or(u64::MAX);
        let others = by_version.iter().filter(|it| it.1.len() == 1).sorted_by_key(|it| (it.0.abs_diff(wanted), it.0));
        for file in [&self.pointer.metadata].into_iter().chain(others.map(|(_, files)| files[0])).collect_vec() {
            match read_metadata(self.storage, &parse_address(file)?).await {
                Err(error) if matches!(error.code, ErrorCode::SnapshotGone | ErrorCode::CorruptFile) => {}
                read => return Ok(Some((file.clone(), read?))),
            }
        }
        Ok(None)
    }

    /// The id of the current snapshot if all its files are there, or else that of its latest ancestor that has them.
    pub async fn latest_whole_snapshot(&mut self, table: &TableMetadata) -> Result<Option<i64>> {
        for snapshot in table.current_snapshot_id().into_iter().flat_map(|id| table.ancestors(id)).collect_vec() {
            if self.is_whole(snapshot).await? {
                return Ok(Some(snapshot.snapshot_id));
            }
        }
        Ok(None)
    }

    async fn is_whole(&mut self, snapshot: &Snapshot) -> Result<bool> {
        if !self.has(&snapshot.manifest_list) {
            return Ok(false);
        }
        let list = self.storage.read(&parse_address(&snapshot.manifest_list)?).await?;
        for listed in ManifestList::parse(&list, snapshot, &snapshot.manifest_list)?.manifests {
            let path = &listed.manifest_path;
            if self.has(path) && !self.manifests.contains_key(path) {
                let (bytes, mut has_all) = (self.storage.read(&parse_address(path)?).await?, true);
                decoding(path, || {
                    for_each_path(&bytes, &listed, |file, is_live| has_all &= !is_live || self.has(file))
                })?;
                self.manifests.insert(path.clone(), has_all);
            }
            if self.manifests.get(path) != Some(&true) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
