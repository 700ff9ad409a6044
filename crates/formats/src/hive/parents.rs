//! The folders above a table's partitions, on a disk.
//!
//! Partitions are listed one by one, and by several scans. If a folder above them is swapped meanwhile, which the metastore
//! does not see, they are of two versions of the table.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Volume;
use holdfast_store::disk::FolderVersion;
use holdfast_tables::error::{Result, internal};
use holdfast_tables::storage::parse_address;
use object_store::path::Path;

use super::Description;

const LOOKS: usize = 3;

/// Each as it was when its partitions were listed.
#[derive(Default)]
pub struct Parents(BTreeMap<Path, FolderVersion>);

fn on_disk(location: &str) -> Option<Path> {
    parse_address(location).ok().filter(|it| it.volume == Volume::Disk).map(|it| it.path)
}

impl Parents {
    /// Calls `list`, which looks at these partitions, until it has seen one version: that of the earlier calls.
    pub async fn of_one_version<T, F: Future<Output = Result<T>>>(
        &mut self,
        table: &Description,
        partitions: &[String],
        list: impl Fn() -> F,
    ) -> Result<T> {
        let (own, mut folders) = (on_disk(&table.folder.location), BTreeSet::from_iter(self.0.keys().cloned()));
        let is_within = |folder: &Path| own.as_ref().is_some_and(|own| folder.prefix_matches(own));
        for partition in partitions.iter().filter_map(|it| on_disk(it)).filter(|it| Some(it) != own.as_ref()) {
            let mut above = std::iter::successors(partition.parent(), Path::parent);
            folders.extend(above.next().into_iter().chain(above.take_while(is_within)));
        }
        if folders.is_empty() || partitions.is_empty() {
            return list().await;
        }
        let versions = || FolderVersion::of_each(folders.iter().cloned().collect());
        for _ in 0..LOOKS {
            let (before, found) = (versions().await.map_err(internal)?, list().await);
            if versions().await.map_err(internal)? != before {
                continue;
            }
            let (found, now) = (found?, BTreeMap::from_iter(folders.iter().cloned().zip(before)));
            let is_missing = own.as_ref().and_then(|own| now.get(own)).is_some_and(|it| !it.exists());
            if is_missing || self.0.iter().any(|(folder, earlier)| !earlier.is_same_folder(&now[folder])) {
                break;
            }
            self.0 = now;
            return Ok(found);
        }
        let message = format!("the folder of {} is missing, or was replaced as the query was planned", table.name);
        Err(QueryError::new(ErrorCode::SnapshotGone, message))
    }
}
