//! Finds a table's files from the paths that its metadata gives.

use std::sync::Arc;

use holdfast_store::{Address, Volume};
use holdfast_tables::error::{Result, unsupported};
use holdfast_tables::storage::parse_address;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{ListSource, TableMetadata};

/// Turns the absolute paths in a table's metadata into places to read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Locator {
    /// Where the table was written and where it is now, if it was moved or copied as a whole.
    moved: Option<(String, String)>,
    on_disk: bool,
    pub grant: Option<Arc<str>>,
    /// A hash of the table's UUID.
    table: u64,
}

impl Locator {
    pub fn found_at(folder: &Address, metadata: &TableMetadata) -> Self {
        let written = format!("{}/", metadata.location().trim_end_matches('/'));
        let own_metadata = format!("{written}metadata/");
        let whole = metadata.current_snapshot().is_some_and(|current| match current.list() {
            ListSource::File(path) => path.starts_with(&own_metadata),
            ListSource::Inline(paths) => paths.iter().all(|path| path.starts_with(&own_metadata)),
        });
        Self {
            moved: whole.then(|| (written, format!("{folder}/"))),
            on_disk: folder.volume == Volume::Disk,
            grant: None,
            table: xxh3_64(metadata.uuid().as_bytes()),
        }
    }

    pub fn catalogued_at(metadata_file: &Address, uuid: &str) -> Self {
        let (on_disk, grant) = (metadata_file.volume == Volume::Disk, metadata_file.grant.clone());
        Self { moved: None, on_disk, grant, table: xxh3_64(uuid.as_bytes()) }
    }

    /// Identifies the commit that added a file. A table that is made again may have the same paths and snapshot ids.
    pub fn commit(&self, added_by: i64) -> i64 {
        added_by ^ self.table as i64
    }

    pub fn address(&self, path: &str) -> Result<Address> {
        Ok(Address { grant: self.grant.clone(), ..parse_address(&self.url(path)?)? })
    }

    pub fn url(&self, path: &str) -> Result<String> {
        let moved =
            self.moved.as_ref().and_then(|(written, now)| Some(format!("{now}{}", path.strip_prefix(written)?)));
        let url = moved.unwrap_or_else(|| path.to_owned());
        // Whoever may write to a bucket must not thereby be able to read the disks of our nodes.
        if !self.on_disk && parse_address(&url)?.volume == Volume::Disk {
            return Err(unsupported(format!("an Iceberg table in a bucket may not refer to the local file {url}")));
        }
        Ok(url)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_in_a_bucket_reaches_no_disk() {
        let locator = Locator::catalogued_at(&parse_address("s3://bucket/t/metadata/v1.metadata.json").unwrap(), "");
        assert!(locator.url("s3://other/a.parquet").is_ok());
        assert!(locator.url("/etc/a.parquet").is_err() && locator.url("file:///etc/a.parquet").is_err());
    }
}
