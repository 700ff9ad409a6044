//! One pass over another table's lists and manifests, for the files that they name in the folders that were asked about.
//!
//! Lists and manifests never change, and nearly all are *self-contained*: they lead only to their own table's folders.
//! That is remembered, so each is read once.

use std::collections::{HashMap, HashSet};

use futures::StreamExt;
use holdfast_iceberg::{ListSource, Locator};
use holdfast_protocol::ErrorCode;
use holdfast_tables::error::Result;
use iceberg::spec::ManifestFile;
use xxhash_rust::xxh3::xxh3_128;

use super::reachable::{Purpose, Reachable, empty_if_missing, is_missing, read_lists, read_manifests};
use super::self_contained::SelfContained;
use super::{FileId, snapshot_of_list};
use crate::iceberg::{ManifestList, Snapshot};
use crate::write::Files;

const LISTS_IN_A_STEP: usize = 64;

pub(super) struct Walk<'a> {
    /// By [`Self::key`].
    self_contained: &'a SelfContained,
    files: Files<'a>,
    known: &'a Reachable,
    /// The table's own.
    folders: Vec<FileId>,
    /// For a table that was moved or copied.
    locator: Option<Locator>,
    /// Whether the entries of files that have left the table count too.
    counts_deleted: bool,
    /// Whether each manifest that it has read is self-contained.
    verdicts: HashMap<String, bool>,
    /// Hashes of the [`FileId`]s that it has come to in the folders that were asked about.
    pub found: HashSet<u64>,
    pub missing: Vec<String>,
    /// Whether all that it has come to is known to lie in the table's own folders.
    pub is_contained: bool,
}

impl<'a> Walk<'a> {
    pub fn new(
        self_contained: &'a SelfContained,
        files: Files<'a>,
        known: &'a Reachable,
        folders: Vec<FileId>,
        locator: Option<Locator>,
    ) -> Self {
        let (verdicts, found, missing) = Default::default();
        Self {
            self_contained,
            files,
            known,
            folders,
            locator,
            counts_deleted: false,
            verdicts,
            found,
            missing,
            is_contained: true,
        }
    }

    /// Notes a file, as metadata spells it. Returns whether it lies in its own table's folders.
    pub fn visit(&mut self, path: &str) -> bool {
        self.visit_id(&FileId::parse(&self.locate(path)))
    }

    fn visit_id(&mut self, file: &FileId) -> bool {
        if file.is_in_any(&self.known.folders) {
            self.found.insert(file.hash());
        }
        let is_own = file.is_in_any(&self.folders);
        self.is_contained &= is_own;
        is_own
    }

    fn locate(&self, path: &str) -> String {
        self.locator.as_ref().and_then(|it| it.url(path).ok()).unwrap_or_else(|| path.to_owned())
    }

    /// A table that is made again may use the same paths, but has other snapshot ids.
    fn key(&self, path: &str, snapshot_id: i64) -> u128 {
        xxh3_128(format!("{:?} {path} {snapshot_id} {}", self.folders, self.counts_deleted).as_bytes())
    }

    /// Whether a list or a manifest is known to lead to no file in the folders that were asked about.
    fn leads_elsewhere(&self, path: &str, snapshot_id: i64) -> bool {
        (self.known.purpose == Purpose::Trial || !self.folders.iter().any(|it| it.overlaps(&self.known.folders)))
            && self.self_contained.contains(self.key(path, snapshot_id))
    }

    fn unless_missing<T>(&mut self, path: &str, read: Result<T>) -> Result<Option<T>> {
        self.missing.extend(is_missing(&read).then(|| path.to_owned()));
        if is_missing(&read) { Ok(None) } else { read.map(Some) }
    }

    pub async fn follow_snapshots(&mut self, snapshots: Vec<&Snapshot>) -> Result<()> {
        let mut ids = HashMap::new();
        for snapshot in snapshots {
            match snapshot.list() {
                ListSource::File(path) => _ = ids.insert(self.locate(&path), snapshot.snapshot_id),
                ListSource::Inline(paths) => {
                    let unlisted = paths.into_iter().map(|path| ManifestList::unlisted(path, snapshot.snapshot_id));
                    self.follow_manifests(unlisted.collect()).await?;
                }
            }
        }
        self.follow_lists(ids, false).await
    }

    /// `ids` has the snapshot of each list. Of lists that `may_be_strays`, a damaged one is passed over: a writer that crashes
    /// leaves such a file, and each list that a snapshot is known to have is followed for that snapshot too.
    async fn follow_lists(&mut self, mut ids: HashMap<String, i64>, may_be_strays: bool) -> Result<()> {
        self.is_contained &= !ids.keys().any(|path| self.known.has_followed(path));
        ids.retain(|path, _| !self.known.has_followed(path));
        let mut lists = ids.into_iter();
        while lists.len() > 0 {
            // Each is looked up only when its turn comes, since a checkpoint may have told of it by then.
            let unknown = lists.by_ref().filter(|(path, id)| !self.leads_elsewhere(path, *id));
            self.follow_unknown_lists(unknown.take(LISTS_IN_A_STEP).collect(), may_be_strays).await?;
        }
        Ok(())
    }

    async fn follow_unknown_lists(&mut self, lists: Vec<(String, i64)>, may_be_strays: bool) -> Result<()> {
        let mut reads = read_lists(self.files, lists.iter().map(|it| ListSource::File(it.0.clone())).collect());
        for (path, id) in lists {
            let read = reads.next().await.expect("each list is read");
            if may_be_strays && read.as_ref().is_err_and(|error| error.code == ErrorCode::CorruptFile) {
                continue;
            }
            if let Some(manifests) = self.unless_missing(&path, read)?
                && self.follow_manifests(manifests).await?
            {
                self.self_contained.insert(self.key(&path, id));
            }
        }
        Ok(())
    }

    /// For a table whose metadata is not whole: follows every list and manifest that lies in `folder`. A file that only a lost manifest
    /// had is still named, as deleted, by the manifest of the commit that removed it.
    pub async fn follow_folder(&mut self, folder: &str) -> Result<()> {
        let (folder, mut manifests) = (self.files.address(&self.locate(folder))?, Vec::new());
        let mut lists = HashMap::new();
        for file in empty_if_missing(self.files.storage.descendants(&folder).await)? {
            let name = file.location.filename().unwrap_or_default();
            if let Some(id) = snapshot_of_list(name).filter(|_| name.ends_with(".avro")) {
                lists.insert(folder.at(file.location).to_string(), id);
            } else if name.ends_with(".avro") && file.size > 0 {
                // An empty one is a probe.
                let version = file.last_modified.timestamp_millis();
                manifests.push(ManifestList::unlisted(folder.at(file.location).to_string(), version));
            }
        }
        self.counts_deleted = true;
        self.verdicts.clear();
        self.follow_manifests(manifests).await?;
        self.follow_lists(lists, true).await
    }

    /// Returns whether all are known to be self-contained.
    async fn follow_manifests(&mut self, all: Vec<ManifestFile>) -> Result<bool> {
        let (mut unread, mut are_contained) = (Vec::new(), true);
        for listed in all {
            let path = self.locate(&listed.manifest_path);
            match self.verdicts.get(&path) {
                Some(is_contained) => are_contained &= is_contained,
                None if self.known.has_followed(&path) => {
                    self.visit_id(&FileId::parse(&path));
                    (are_contained, self.is_contained) = (false, false);
                }
                None if self.leads_elsewhere(&path, listed.added_snapshot_id) => {}
                None => unread.push(ManifestFile { manifest_path: path, ..listed }),
            }
        }
        let (mut reads, counts_deleted) = (read_manifests(self.files, unread), self.counts_deleted);
        while let Some((listed, read)) = reads.next().await {
            let named = self.unless_missing(&listed.manifest_path, read)?;
            let mut is_contained = self.visit_id(&FileId::parse(&listed.manifest_path)) && named.is_some();
            for file in named.iter().flatten().filter(|file| file.is_live || counts_deleted) {
                is_contained &= if self.locator.is_some() { self.visit(&file.path) } else { self.visit_id(&file.id) };
            }
            if is_contained {
                self.self_contained.insert(self.key(&listed.manifest_path, listed.added_snapshot_id));
            }
            are_contained &= is_contained;
            self.verdicts.insert(listed.manifest_path, is_contained);
        }
        Ok(are_contained)
    }
}
