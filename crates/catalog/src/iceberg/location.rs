//! Finds a table's current metadata without a catalog, and its files from the paths that the metadata gives.

use std::io::Read;
use std::sync::Arc;

use holdfast_store::{Address, Volume};
use holdfast_tables::error::{Result, decoding, unsupported};
use holdfast_tables::storage::{Storage, parse_address};
use iceberg::spec::TableMetadata;
use object_store::{ListResult, ObjectMeta};

use super::{off_thread, parse};

/// The metadata file with the highest version. A `version-hint.text` can only lag behind it, so it is not read.
pub async fn current_metadata(
    storage: &Storage,
    folder: &Address,
    children: &ListResult,
) -> Result<Option<ObjectMeta>> {
    let Some(metadata) = children.common_prefixes.iter().find(|child| child.filename() == Some("metadata")) else {
        return Ok(None);
    };
    let files = storage.children(&folder.at(metadata.clone())).await?.objects;
    let mut versions: Vec<_> =
        files.into_iter().filter_map(|file| Some((version(file.location.filename()?)?, file))).collect();
    versions.sort_by_key(|(version, _)| *version);
    let Some((highest, current)) = versions.pop() else { return Ok(None) };

    let ambiguous = |other: &ObjectMeta| {
        let (a, b) = (&current.location, &other.location);
        unsupported(format!("only its catalog knows whether {a} or {b} is the current metadata of {folder}"))
    };
    // Two writers raced for one version, and the loser left its file behind.
    if let Some((_, rival)) = versions.last().filter(|(version, _)| *version == highest) {
        return Err(ambiguous(rival));
    }
    // A later file with a lower version is from a copy, or from a new table in the folder of a dropped one.
    let newest = versions.iter().map(|(_, file)| file).max_by_key(|file| file.last_modified);
    if let Some(newest) = newest.filter(|newest| newest.last_modified > current.last_modified) {
        let uuid =
            async |file: &ObjectMeta| read_metadata(storage, &folder.at(file.location.clone())).await.map(|m| m.uuid());
        if uuid(newest).await? != uuid(&current).await? {
            return Err(ambiguous(newest));
        }
    }
    Ok(Some(current))
}

/// Of `v7.metadata.json` or `00007-<uuid>.metadata.json`, compressed or not.
fn version(name: &str) -> Option<u64> {
    let stem = name.strip_suffix(".gz").unwrap_or(name).strip_suffix(".metadata.json")?;
    let stem = stem.strip_suffix(".gz").unwrap_or(stem);
    const UUID_LENGTH: usize = 36;
    match stem.strip_prefix('v') {
        Some(number) => number.parse().ok(),
        None => stem.split_once('-').filter(|(_, uuid)| uuid.len() == UUID_LENGTH)?.0.parse().ok(),
    }
}

pub async fn read_metadata(storage: &Storage, file: &Address) -> Result<TableMetadata> {
    const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
    let (mut bytes, file) = (storage.read(file).await?, file.clone());
    off_thread(move || {
        if bytes.starts_with(&GZIP_MAGIC) {
            let mut json = Vec::new();
            decoding(&file, || flate2::read::GzDecoder::new(bytes.as_ref()).read_to_end(&mut json))?;
            bytes = json.into();
        }
        decoding(&file, || parse::with_any_types(&bytes))
    })
    .await
}

/// Turns the absolute paths in a table's metadata into places to read.
#[derive(Clone, Debug)]
pub struct Locator {
    /// Where the table was written and where it is now, if it was moved or copied as a whole.
    moved: Option<(String, String)>,
    on_disk: bool,
    pub grant: Option<Arc<str>>,
}

impl Locator {
    pub fn found_at(folder: &Address, metadata: &TableMetadata) -> Self {
        let written = format!("{}/", metadata.location().trim_end_matches('/'));
        let own_metadata = format!("{written}metadata/");
        let whole =
            metadata.current_snapshot().is_some_and(|current| current.manifest_list().starts_with(&own_metadata));
        Self {
            moved: whole.then(|| (written, format!("{folder}/"))),
            on_disk: folder.volume == Volume::Disk,
            grant: None,
        }
    }

    pub fn catalogued_at(metadata_location: &str, grant: Option<Arc<str>>) -> Result<Self> {
        Ok(Self { moved: None, on_disk: parse_address(metadata_location)?.volume == Volume::Disk, grant })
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
    fn only_committed_metadata_has_a_version() {
        let uuid = "12345678-e89b-12d3-a456-426614174000";
        for (name, expected) in [
            ("v12.metadata.json", Some(12)),
            ("v3.gz.metadata.json", Some(3)),
            (&format!("00007-{uuid}.metadata.json.gz"), Some(7)),
            (&format!("{uuid}.metadata.json"), None),
            ("version-hint.text", None),
        ] {
            assert_eq!(version(name), expected, "{name}");
        }
    }

    #[test]
    fn a_table_in_a_bucket_reaches_no_disk() {
        let locator = Locator::catalogued_at("s3://bucket/t/metadata/v1.metadata.json", None).unwrap();
        assert!(locator.url("s3://other/a.parquet").is_ok());
        assert!(locator.url("/etc/a.parquet").is_err() && locator.url("file:///etc/a.parquet").is_err());
    }
}
