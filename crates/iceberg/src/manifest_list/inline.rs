//! Snapshots of version 1 that name their manifests in the table's metadata, and have no manifest list.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_store::Address;
use holdfast_tables::error::{Parsed, Result, decoding};
use holdfast_tables::off_thread::off_thread_for_a_while;
use holdfast_tables::storage::Storage;
use iceberg::spec::{ManifestContentType, ManifestFile};

use super::ManifestList;
use crate::avro::Container;
use crate::count_entries;

const MANIFESTS_AT_ONCE: usize = 8;

/// Where a snapshot's manifests are named.
#[derive(Clone, Debug)]
pub enum ListSource {
    File(String),
    Inline(Vec<String>),
}

impl ListSource {
    /// From a snapshot's two fields. The list counts if it has both.
    pub fn of(manifest_list: &str, manifests: Option<&[String]>) -> Self {
        match manifests {
            Some(paths) if manifest_list.is_empty() => Self::Inline(paths.to_vec()),
            _ => Self::File(manifest_list.to_owned()),
        }
    }

    pub fn file(&self) -> Option<&str> {
        if let Self::File(path) = self { Some(path) } else { None }
    }
}

impl ManifestList {
    /// Stands for a manifest of which only the path is known. That is enough to read the paths of its files.
    pub fn unlisted(manifest_path: String, added_snapshot_id: i64) -> ManifestFile {
        ManifestFile {
            manifest_path,
            manifest_length: 0,
            partition_spec_id: 0,
            content: ManifestContentType::Data,
            sequence_number: 0,
            min_sequence_number: 0,
            added_snapshot_id,
            added_files_count: None,
            existing_files_count: None,
            deleted_files_count: None,
            added_rows_count: None,
            existing_rows_count: None,
            deleted_rows_count: None,
            partitions: None,
            key_metadata: None,
            first_row_id: None,
        }
    }

    /// Reads the manifests, for what a list would say of each.
    pub(crate) async fn of_inline(
        storage: &Storage,
        paths: Vec<String>,
        snapshot_id: i64,
        locate: &impl Fn(&str) -> Result<Address>,
    ) -> Result<Self> {
        let located: Vec<_> = paths.into_iter().map(|path| Ok((locate(&path)?, path))).collect::<Result<_>>()?;
        let read = |(address, path): (Address, String)| async move {
            let (file, listed) = (storage.read(&address).await?, Self::unlisted(path, snapshot_id));
            Result::Ok(off_thread_for_a_while(move || decoding(address, || describe(&file, listed))).await?.0)
        };
        let manifests = stream::iter(located).map(read).buffered(MANIFESTS_AT_ONCE).boxed().try_collect().await?;
        // The metadata file would not parse if this part of it were cut.
        Ok(Self { manifests, ends_in_final_block: true, ..Self::default() })
    }
}

fn describe(file: &Bytes, mut listed: ManifestFile) -> Parsed<ManifestFile> {
    if let Some(id) = Container::open(file, usize::MAX)?.properties.get("partition-spec-id") {
        listed.partition_spec_id = str::from_utf8(id)?.parse()?;
    }
    listed.manifest_length = file.len() as i64;
    count_entries(file, &mut listed).map(|()| listed)
}
