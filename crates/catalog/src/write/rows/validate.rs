//! Answers the checks of [`holdfast_commit::validation`] from a table's manifests.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use futures::TryStreamExt;
use holdfast_commit::validation::{self, Check, Commit, Conflict};
use holdfast_iceberg::{DeleteIndex, Difference, Entry, Manifests, Metadata, Target};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::Result;
use holdfast_tables::file::EntryId;
use iceberg::spec::ManifestContentType::{Data, Deletes};
use iceberg::spec::PartitionSpec;

use super::RowChange;
use crate::iceberg::ManifestList;
use crate::write::Files;

/// Lasts for all the rounds of one try. It fails with `SNAPSHOT_GONE` if a snapshot that it needs has been expired.
pub struct Validator<'a> {
    storage: Files<'a>,
    pub reader: Manifests,
    snapshots: HashMap<Option<i64>, Arc<Metadata>>,
}

impl<'a> Validator<'a> {
    pub fn new(storage: Files<'a>) -> Self {
        Self { storage, reader: Manifests::for_commits(storage.storage.clone()), snapshots: HashMap::new() }
    }

    /// Another snapshot of the table, or with `None` the table before its first.
    pub async fn snapshot(&mut self, current: &Arc<Metadata>, id: Option<i64>) -> Result<Arc<Metadata>> {
        let (storage, table) = (self.storage, &current.iceberg);
        if let Some(known) = (id == table.current_snapshot_id()).then_some(current).or(self.snapshots.get(&id)) {
            return Ok(known.clone());
        }
        let listed = match id.map(|id| table.snapshot_by_id(id)) {
            None => Vec::new(),
            Some(None) => return Err(QueryError::new(ErrorCode::SnapshotGone, "the snapshot has been expired")),
            Some(Some(it)) => {
                ManifestList::read(storage.storage, table, it, |file| storage.address(file)).await?.manifests
            }
        };
        let snapshot = storage.snapshot(table.clone(), listed)?;
        Ok(self.snapshots.entry(id).or_insert(snapshot).clone())
    }

    /// The first reason why the change cannot be committed on top of `current`, if there is one.
    pub async fn find_conflict(
        &mut self,
        change: &RowChange,
        targets: &BTreeMap<EntryId, Target>,
        current: &Arc<Metadata>,
    ) -> Result<Option<Conflict>> {
        let reads = Vec::from_iter(change.reads.iter().map(|recorded| recorded.read));
        let found_in = change.snapshot.filter(|_| !targets.is_empty());
        for Check { from, to, conflict } in validation::checks(found_in, &reads, &ancestors(current), None) {
            let (before, after) = (self.snapshot(current, from).await?, self.snapshot(current, to).await?);
            if self.has_happened(conflict, change, targets, &before, &after).await? {
                return Ok(Some(conflict));
            }
        }
        Ok(None)
    }

    async fn has_happened(
        &self,
        conflict: Conflict,
        change: &RowChange,
        targets: &BTreeMap<EntryId, Target>,
        before: &Arc<Metadata>,
        after: &Arc<Metadata>,
    ) -> Result<bool> {
        let is_of_deletes = matches!(conflict, Conflict::TargetDeletesChanged | Conflict::DeletesChanged(_));
        let difference =
            Difference::between(before, after, if is_of_deletes { Deletes } else { Data }, &self.reader).await?;
        if difference.added.is_empty() && difference.removed.is_empty() {
            return Ok(false);
        }
        match conflict {
            Conflict::TargetRemoved => {
                let paths = HashSet::<_>::from_iter(targets.values().map(|target| &target.entry.path));
                Ok(difference.removed.iter().flat_map(|it| it.entries()).any(|entry| paths.contains(&entry.path)))
            }
            Conflict::TargetDeletesChanged => {
                let deletes = difference.delete_index(after)?;
                Ok(targets.values().any(|target| may_apply(&deletes, &target.spec, &target.entry)))
            }
            Conflict::Added(read) | Conflict::Removed(read) => {
                let is_added = conflict == Conflict::Added(read);
                let (table, manifests) =
                    if is_added { (after, difference.added) } else { (before, difference.removed) };
                let scan = change.reads[read].scan(table);
                for it in manifests {
                    if scan
                        .keep(it.listed, &it.manifest)?
                        .into_iter()
                        .zip(it.differs)
                        .any(|(keep, differs)| keep && differs)
                    {
                        return Ok(true);
                    }
                }
                Ok(false)
            }
            Conflict::DeletesChanged(read) => {
                let (scan, deletes) = (change.reads[read].scan(before), difference.delete_index(after)?);
                let keep = scan.scan.pruner.keep(&before.rows, |column| before.bounds[scan.scan.read[column]].clone());
                let kept: HashSet<_> =
                    before.listed.iter().zip(keep).filter(|it| it.1).map(|it| &it.0.manifest_path).collect();
                let mut manifests = before.manifests(&self.reader, Data, |it| kept.contains(&it.manifest_path));
                while let Some((listed, manifest)) = manifests.try_next().await? {
                    let spec = before.spec(listed)?;
                    let mut entries = manifest.entries.iter().zip(scan.keep(listed, &manifest)?);
                    if entries.any(|(entry, keep)| keep && may_apply(&deletes, spec, entry)) {
                        return Ok(true);
                    }
                }
                Ok(false)
            }
        }
    }
}

/// A delete file that we cannot read counts too.
pub fn may_apply(deletes: &DeleteIndex, spec: &PartitionSpec, data: &Entry) -> bool {
    !deletes.applying_to(spec, data).is_ok_and(|found| found.is_empty())
}

fn ancestors(current: &Metadata) -> Vec<Commit> {
    let table = &current.iceberg;
    let commits = table.current_snapshot_id().into_iter().flat_map(|id| table.ancestors(id)).map(|it| Commit {
        snapshot: it.snapshot_id,
        is_compaction: it.summary.get("operation").is_some_and(|operation| operation == "replace"),
    });
    commits.collect()
}
