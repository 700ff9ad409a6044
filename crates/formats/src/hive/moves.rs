//! Notices that a managed table in a bucket is being moved, which goes file by file and reaches the metastore last.
//!
//! A partition that has been moved has fewer files than the metastore has counted. But so has one that Spark has overwritten,
//! for good. So the table's folder is watched for a moment: a move goes in the order of the names, and empties its start.

use std::collections::HashSet;
use std::time::Duration;

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Volume;
use holdfast_tables::error::Result;
use holdfast_tables::storage::{OBJECTS_IN_PAGE, Storage, parse_address};
use moka::sync::Cache;

use super::{Description, Folder};

const WATCH_FOR: Duration = Duration::from_secs(2);
const REMEMBERED_PARTITIONS: u64 = 100_000;

#[derive(Clone, Debug)]
pub struct Moves {
    /// The partitions whose counts have proved stale, each with the number of its files.
    stale: Cache<(String, usize), ()>,
}

impl Moves {
    pub fn new() -> Self {
        Self { stale: Cache::new(REMEMBERED_PARTITIONS) }
    }

    /// `listed` are partitions, each with the number of its files. The caller asks the metastore again afterwards.
    pub async fn check(&self, storage: &Storage, table: &Description, listed: Vec<(&Folder, usize)>) -> Result<()> {
        let short = listed.into_iter().filter(|(folder, found)| folder.counted_files > Some(*found));
        let short = short.map(|(folder, found)| (folder.location.clone(), found));
        let unexplained =
            Vec::from_iter(short.filter(|it| it.0.starts_with(&table.folder.location) && !self.stale.contains_key(it)));
        let root = parse_address(&table.folder.location).ok().filter(|root| root.volume != Volume::Disk);
        let Some(root) = root.filter(|_| table.kind == "MANAGED_TABLE" && !unexplained.is_empty()) else {
            return Ok(());
        };

        let before = storage.first_descendants(&root).await?;
        tokio::time::sleep(WATCH_FOR).await;
        let after = storage.first_descendants(&root).await?;
        let left = HashSet::<_>::from_iter(after.iter().map(|file| &file.location));
        // Writers delete their staged files all the time, and new files push the last ones out of a full page.
        let is_data = |path: &str| !path[root.path.as_ref().len()..].split('/').any(|it| it.starts_with(['.', '_']));
        let is_in_page =
            |path| after.len() < OBJECTS_IN_PAGE || after.last().is_some_and(|last| path <= &last.location);
        if before
            .iter()
            .map(|file| &file.location)
            .any(|it| is_data(it.as_ref()) && is_in_page(it) && !left.contains(it))
        {
            let message = format!("{} is losing files, as if it were being moved", table.name);
            return Err(QueryError::new(ErrorCode::SnapshotGone, message));
        }
        unexplained.into_iter().for_each(|partition| self.stale.insert(partition, ()));
        Ok(())
    }
}
