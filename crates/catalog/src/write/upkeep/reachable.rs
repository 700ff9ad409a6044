//! The files that some snapshots lead to, and which therefore must not be deleted.
//!
//! A file is known by its name alone. Writers spell one folder in several ways, such as `s3://` and `s3a://`, and a
//! comparison of paths would take a live file for garbage. A namesake of a live file is kept instead.

use std::collections::HashSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use holdfast_iceberg::Manifests;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::{Result, unsupported};
use iceberg::spec::{ManifestContentType, ManifestFile};
use xxhash_rust::xxh3::xxh3_64;

use crate::iceberg::{ManifestList, Snapshot, TableMetadata};
use crate::off_thread::off_thread_for_a_while;
use crate::write::Files;

const LISTS_AT_ONCE: usize = 16;

pub struct Reachable<'a> {
    files: Files<'a>,
    table: Arc<TableMetadata>,
    /// Hashes of the names.
    names: HashSet<u64>,
    /// The paths of the manifests that have been read.
    manifests: HashSet<String>,
}

/// The paths that some manifest lists lead to, and that were not reachable before.
#[derive(Default)]
pub struct Beyond {
    pub manifests: Vec<String>,
    /// Data files and delete files.
    pub contents: Vec<String>,
}

fn name_of(path: &str) -> u64 {
    xxh3_64(path.rsplit('/').next().unwrap_or(path).as_bytes())
}

impl<'a> Reachable<'a> {
    /// All that the table's metadata leads to. It fails unless every list and manifest is whole.
    pub async fn of_table(files: Files<'a>, table: Arc<TableMetadata>) -> Result<Self> {
        if table.snapshots().any(|snapshot| snapshot.key_id.is_some()) {
            return Err(unsupported("deleting the files of an encrypted table is not supported"));
        }
        let mut reachable = Self { files, table: table.clone(), names: HashSet::new(), manifests: HashSet::new() };
        reachable.add_metadata(&table);
        let locate = |file: &str| files.address(file);
        let reads = table.snapshots().map(|it| ManifestList::read_briefly(files.storage, &table, it, locate));
        let (mut lists, mut manifests) = (stream::iter(Vec::from_iter(reads)).buffered(LISTS_AT_ONCE), Vec::new());
        while let Some(list) = lists.try_next().await? {
            manifests.extend(list.manifests.into_iter().filter(|it| reachable.is_unread(it)));
        }
        reachable.add_manifests(table.clone(), manifests, None).await?;
        Ok(reachable)
    }

    pub fn contains(&self, path: &str) -> bool {
        self.names.contains(&name_of(path))
    }

    /// Returns whether the file is new.
    pub fn add(&mut self, path: &str) -> bool {
        self.names.insert(name_of(path))
    }

    /// Adds the files that the metadata itself names.
    pub fn add_metadata(&mut self, table: &TableMetadata) {
        let lists = table.snapshots().map(|snapshot| snapshot.manifest_list.as_str());
        let earlier = table.metadata_log().iter().map(|entry| entry.metadata_file.as_str());
        self.names.extend(lists.chain(earlier).chain(table.statistics_files().map(|it| it.1)).map(name_of));
    }

    /// Adds all that these manifest lists lead to, by the partition specs of `table` or else its own table's. Their snapshots
    /// are not in its own table, so some of their files may be gone already.
    pub async fn add_lists(&mut self, lists: &[&str], table: Option<Arc<TableMetadata>>) -> Result<Beyond> {
        let reads = Vec::from_iter(lists.iter().map(|path| read_stray_list(self.files, path)));
        let (mut reads, mut manifests) = (stream::iter(reads).buffered(LISTS_AT_ONCE), Vec::new());
        while let Some(read) = reads.next().await {
            let listed = unless_lost(read)?.into_iter().flat_map(|list| list.manifests);
            manifests.extend(listed.filter(|it| self.is_unread(it)));
        }
        self.names.extend(lists.iter().map(|path| name_of(path)));
        let mut beyond = Beyond::default();
        self.add_manifests(table.unwrap_or_else(|| self.table.clone()), manifests, Some(&mut beyond)).await?;
        Ok(beyond)
    }

    fn is_unread(&mut self, listed: &ManifestFile) -> bool {
        !self.manifests.contains(&listed.manifest_path) && self.manifests.insert(listed.manifest_path.clone())
    }

    /// With `beyond`, it passes over manifests that are lost, and notes there what is new.
    async fn add_manifests(
        &mut self,
        table: Arc<TableMetadata>,
        mut manifests: Vec<ManifestFile>,
        mut beyond: Option<&mut Beyond>,
    ) -> Result<()> {
        for listed in &mut manifests {
            // A scan reads even a manifest that its list says has no live file, so this must too.
            listed.added_files_count.take_if(|count| *count == 0);
            if let (true, Some(beyond)) = (self.add(&listed.manifest_path), &mut beyond) {
                beyond.manifests.push(listed.manifest_path.clone());
            }
        }
        let all = self.files.snapshot(table, manifests)?;
        let reader = Manifests::with_capacity(self.files.storage.clone(), 0);
        for content in [ManifestContentType::Data, ManifestContentType::Deletes] {
            let mut reads = all.manifests(&reader, content, |_| true);
            while let Some(read) = reads.next().await {
                let read = if beyond.is_some() { unless_lost(read)? } else { Some(read?) };
                for entry in read.iter().flat_map(|(_, manifest)| &manifest.entries) {
                    if let (true, Some(beyond)) = (self.add(&entry.path), &mut beyond) {
                        beyond.contents.push(entry.path.clone());
                    }
                }
            }
        }
        Ok(())
    }
}

async fn read_stray_list(files: Files<'_>, path: &str) -> Result<ManifestList> {
    let (bytes, path) = (files.read(path).await?, path.to_owned());
    Ok(off_thread_for_a_while(move || ManifestList::parse(&bytes, &Snapshot::default(), &path)).await?.0)
}

/// `None` for a file that is missing or damaged.
pub fn unless_lost<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(QueryError { code: ErrorCode::SnapshotGone | ErrorCode::CorruptFile, .. }) => Ok(None),
        read => read.map(Some),
    }
}

/// Runs `work` again if a file that it needs is missing, since another expiry may just have removed that with its snapshot.
/// If that keeps happening, the table is damaged.
pub async fn despite_expiry<T, F: Future<Output = Result<T>>>(work: impl Fn() -> F) -> Result<T> {
    const MOST_RUNS: usize = 4;
    let mut runs = 1;
    loop {
        match work().await {
            Err(error) if error.code == ErrorCode::SnapshotGone && runs < MOST_RUNS => runs += 1,
            Err(error) if error.code == ErrorCode::SnapshotGone => {
                return Err(QueryError { code: ErrorCode::CorruptFile, ..error });
            }
            outcome => return outcome,
        }
    }
}
