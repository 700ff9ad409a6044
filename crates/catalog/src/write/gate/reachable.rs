//! Follows manifest lists to their manifests, and those to the data files and delete files.
//!
//! A file that is missing leads nowhere. One that is there and cannot be read may lead anywhere, so that is an error.

use std::collections::HashSet;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use holdfast_iceberg::ListSource;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::{Result, decoding, unsupported};
use iceberg::spec::ManifestFile;

use super::FileId;
use crate::iceberg::{ManifestList, Snapshot, TableMetadata, for_each_path};
use crate::off_thread::off_thread_for_a_while;
use crate::write::Files;

const LISTS_AT_ONCE: usize = 16;
const MANIFESTS_AT_ONCE: usize = 8;

/// A set of the files in one table's folders that something leads to.
pub struct Reachable {
    pub(super) folders: Vec<FileId>,
    /// Hashes of [`FileId`]s.
    hashes: HashSet<u64>,
    /// The paths of the lists and manifests whose files have been added.
    followed: HashSet<String>,
    pub(super) purpose: Purpose,
}

/// What the other tables are asked for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    AnyFiles,
    /// No manifest leads to those.
    MetadataFiles,
    /// Only to learn whether some table cannot be checked, for which one load of each is enough.
    Trial,
}

/// A file that a manifest names.
pub struct Named {
    pub path: String,
    pub id: FileId,
    /// False if the entry only says that the file has left the table.
    pub is_live: bool,
}

/// The paths that some manifest lists lead to.
#[derive(Default)]
pub struct Beyond {
    pub manifests: Vec<String>,
    /// Data files and delete files.
    pub contents: Vec<String>,
    /// The error of a damaged list or manifest, whose files are missing here.
    pub damage: Option<QueryError>,
}

impl Reachable {
    pub(super) fn new(folders: Vec<FileId>) -> Self {
        Self { folders, hashes: HashSet::new(), followed: HashSet::new(), purpose: Purpose::AnyFiles }
    }

    pub fn contains(&self, file: &FileId) -> bool {
        self.hashes.contains(&file.hash()) || self.hashes.contains(&file.suffix_hash())
    }

    /// A path that seems to lie outside the folders may lead into them in a way that we cannot see, as through a second mount.
    pub fn add(&mut self, file: &FileId) {
        self.hashes.insert(if file.is_in_any(&self.folders) { file.hash() } else { file.suffix_hash() });
    }

    pub(super) fn add_hashes(&mut self, hashes: &HashSet<u64>) {
        self.hashes.extend(hashes);
    }

    pub(super) fn has_followed(&self, path: &str) -> bool {
        self.followed.contains(path)
    }

    /// Adds all that the table's metadata leads to. It fails unless every list and manifest is there and whole.
    pub(super) async fn add_table(&mut self, files: Files<'_>, table: &TableMetadata) -> Result<()> {
        if table.snapshots().any(|snapshot| snapshot.key_id.is_some()) {
            return Err(unsupported("deleting the files of an encrypted table is not supported"));
        }
        self.add_metadata(table);
        self.followed.extend(table.snapshots().filter_map(|it| Some(it.list_file()?.to_owned())));
        let locate = |file: &str| files.address(file);
        let reads = table.snapshots().map(|it| ManifestList::read_briefly(files.storage, table, it, locate));
        let (mut lists, mut manifests) = (stream::iter(Vec::from_iter(reads)).buffered(LISTS_AT_ONCE), Vec::new());
        while let Some(list) = lists.try_next().await? {
            manifests.extend(list.manifests.into_iter().filter(|it| is_new(&mut self.followed, &it.manifest_path)));
        }
        self.add_manifests(files, manifests, |read| read).await
    }

    /// Adds the files that the metadata itself names.
    pub fn add_metadata(&mut self, table: &TableMetadata) {
        named_by_metadata(table).for_each(|path| self.add(&FileId::parse(path)));
    }

    /// Adds all that these lists lead to. Their snapshots are not in the table, so some of their files may be gone already.
    pub async fn add_lists(&mut self, files: Files<'_>, mut lists: Vec<ListSource>) -> Result<()> {
        lists.retain(|list| list.file().is_none_or(|path| is_new(&mut self.followed, path)));
        lists.iter().filter_map(ListSource::file).for_each(|path| self.add(&FileId::parse(path)));
        let (mut reads, mut manifests) = (read_lists(files, lists), Vec::new());
        while let Some(read) = reads.next().await {
            let listed = empty_if_missing(read)?.into_iter();
            manifests.extend(listed.filter(|it| is_new(&mut self.followed, &it.manifest_path)));
        }
        self.add_manifests(files, manifests, empty_if_missing).await
    }

    async fn add_manifests(
        &mut self,
        files: Files<'_>,
        manifests: Vec<ManifestFile>,
        judge: fn(Result<Vec<Named>>) -> Result<Vec<Named>>,
    ) -> Result<()> {
        let mut reads = read_manifests(files, manifests);
        while let Some((listed, read)) = reads.next().await {
            self.add(&FileId::parse(&listed.manifest_path));
            judge(read)?.iter().filter(|file| file.is_live).for_each(|file| self.add(&file.id));
        }
        Ok(())
    }

    /// The manifests of these lists that it has not followed, and all that those name. This finds candidates for deletion,
    /// so it is safe to go on past a damaged file.
    pub async fn beyond(&self, files: Files<'_>, lists: Vec<ListSource>) -> Result<Beyond> {
        let (mut beyond, mut seen) = (Beyond::default(), HashSet::new());
        let (mut reads, mut manifests) = (read_lists(files, lists), Vec::new());
        while let Some(read) = reads.next().await {
            let listed = beyond.despite_damage(read)?.into_iter().filter(|it| !self.has_followed(&it.manifest_path));
            manifests.extend(listed.filter(|it| is_new(&mut seen, &it.manifest_path)));
        }
        let (mut reads, mut seen) = (read_manifests(files, manifests), HashSet::new());
        while let Some((listed, read)) = reads.next().await {
            let named = beyond.despite_damage(read)?.into_iter();
            let unreachable = named.filter(|file| !self.contains(&file.id) && is_new(&mut seen, &file.path));
            beyond.contents.extend(unreachable.map(|file| file.path));
            beyond.manifests.push(listed.manifest_path);
        }
        Ok(beyond)
    }
}

impl Beyond {
    fn despite_damage<T>(&mut self, read: Result<Vec<T>>) -> Result<Vec<T>> {
        match empty_if_missing(read) {
            Err(error) if error.code == ErrorCode::CorruptFile => {
                self.damage = Some(error);
                Ok(Vec::new())
            }
            read => read,
        }
    }
}

/// Whether a snapshot with one of these lists has a file in `folder`.
pub(super) async fn leads_into(files: Files<'_>, lists: Vec<ListSource>, folder: &FileId) -> Result<bool> {
    let (mut reads, mut manifests, mut seen) = (read_lists(files, lists), Vec::new(), HashSet::new());
    while let Some(read) = reads.next().await {
        manifests.extend(empty_if_missing(read)?.into_iter().filter(|it| is_new(&mut seen, &it.manifest_path)));
    }
    let mut reads = read_manifests(files, manifests);
    while let Some((_, read)) = reads.next().await {
        if empty_if_missing(read)?.iter().any(|file| file.is_live && file.id.is_in(folder)) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn is_new(seen: &mut HashSet<String>, path: &str) -> bool {
    !seen.contains(path) && seen.insert(path.to_owned())
}

pub fn lists_of(table: &TableMetadata) -> Vec<ListSource> {
    table.snapshots().map(|snapshot| snapshot.list()).collect()
}

/// The manifest lists, the files of statistics, and the earlier metadata files.
pub fn named_by_metadata(table: &TableMetadata) -> impl Iterator<Item = &str> {
    let lists = table.snapshots().filter_map(|snapshot| snapshot.list_file());
    let earlier = table.metadata_log().iter().map(|entry| entry.metadata_file.as_str());
    lists.chain(table.statistics_files().map(|it| it.1)).chain(earlier)
}

/// Gives the manifests of each list, in order.
pub(super) fn read_lists(
    files: Files<'_>,
    lists: Vec<ListSource>,
) -> impl Stream<Item = Result<Vec<ManifestFile>>> + Unpin {
    stream::iter(lists).map(move |list| read_list(files, list)).buffered(LISTS_AT_ONCE).boxed()
}

async fn read_list(files: Files<'_>, list: ListSource) -> Result<Vec<ManifestFile>> {
    let path = match list {
        ListSource::File(path) => path,
        ListSource::Inline(paths) => {
            return Ok(paths.into_iter().map(|path| ManifestList::unlisted(path, 0)).collect());
        }
    };
    let bytes = files.read(&path).await?;
    Ok(off_thread_for_a_while(move || ManifestList::parse(&bytes, &Snapshot::default(), &path)).await?.0.manifests)
}

/// Gives each manifest with its files. A scan reads even one that its list says has no live file, so this does too.
pub(super) fn read_manifests(
    files: Files<'_>,
    manifests: Vec<ManifestFile>,
) -> impl Stream<Item = (ManifestFile, Result<Vec<Named>>)> + Unpin {
    let read = move |listed: ManifestFile| async move { (listed.clone(), read_manifest(files, listed).await) };
    stream::iter(manifests).map(read).buffered(MANIFESTS_AT_ONCE).boxed()
}

async fn read_manifest(files: Files<'_>, listed: ManifestFile) -> Result<Vec<Named>> {
    let bytes = files.read(&listed.manifest_path).await?;
    let decode = move || {
        let mut named = Vec::new();
        let keep = |path: &str, is_live| named.push(Named { path: path.to_owned(), id: FileId::parse(path), is_live });
        decoding(&listed.manifest_path, || for_each_path(&bytes, &listed, keep)).map(|()| named)
    };
    Ok(off_thread_for_a_while(decode).await?.0)
}

pub(super) fn is_missing<T>(read: &Result<T>) -> bool {
    matches!(read, Err(QueryError { code: ErrorCode::SnapshotGone, .. }))
}

pub(super) fn empty_if_missing<T>(read: Result<Vec<T>>) -> Result<Vec<T>> {
    if is_missing(&read) { Ok(Vec::new()) } else { read }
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
