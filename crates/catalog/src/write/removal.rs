//! Takes files out of a table, by rewriting the manifests that list them.

use std::collections::HashMap;
use std::iter::successors;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use holdfast_iceberg::{Entry, Locator, Manifest, Manifests, Metadata, Rewrite};
use holdfast_tables::error::{Result, decoding};
use iceberg::spec::{FormatVersion, ManifestContentType, ManifestFile};

use super::partitions::PartitionColumn;
use super::summary::Summary;
use super::{Files, manifests};
use crate::iceberg::{Snapshot, TableMetadata};
use crate::off_thread::off_thread_for_a_while;

const REWRITES_AT_ONCE: usize = 4;
/// In the summary of a compaction that has left no bounds of deleted files in the manifests.
const ERASED: &str = "holdfast.erased-bounds";
/// In that of a compaction which may have left no live row in so many of its files' partitions.
pub(super) const EMPTIED: &str = "holdfast.emptied-partitions";

/// Lasts for all the rounds of one try, and looks at each manifest only once. So every round must remove the same files.
pub struct Remover<'a> {
    storage: Files<'a>,
    snapshot_id: i64,
    /// For each manifest that has been read. `None` if it stays as it is.
    seen: HashMap<Key, Option<(ManifestFile, Summary)>>,
    erases: bool,
}

/// All that a rewritten manifest depends on, and that another writer's commit can change between two rounds: the original's
/// path, its first row id, which one from before version 3 gets from the next commit, and the table's format version.
pub type Key = (String, Option<u64>, u8);

pub fn key(listed: &ManifestFile, version: FormatVersion) -> Key {
    (listed.manifest_path.clone(), listed.first_row_id, version as u8)
}

/// Whether a manifest has `DELETED` entries whose bounds or partitions may be values of deleted rows.
///
/// Those that our own compaction leaves have no bounds, and their partitions live on in its new files. That does not hold if
/// it has changed the partitioning or emptied a partition, or if rows were deleted since. One of an earlier release does not
/// say whether it has emptied any, which equality deletes can do.
pub fn may_show_deleted_rows(table: &TableMetadata, listed: &ManifestFile) -> bool {
    let is_harmless = |it: &Arc<Snapshot>| {
        it.count(ERASED).is_some()
            && listed.partition_spec_id == table.default_partition_spec_id()
            && it.count(EMPTIED).is_none()
            && it.count("removed-equality-delete-files").is_none()
            && has_kept_all_rows_since(table, it.snapshot_id)
    };
    listed.deleted_files_count > Some(0) && !table.snapshot_by_id(listed.added_snapshot_id).is_some_and(is_harmless)
}

/// False also if the history that would tell has expired.
fn has_kept_all_rows_since(table: &TableMetadata, snapshot_id: i64) -> bool {
    let keeps_rows = |it: &Snapshot| it.summary.get("operation").is_some_and(|it| it == "append" || it == "replace");
    let parent = |id: &i64| table.snapshot_by_id(*id).filter(|it| keeps_rows(it))?.parent_snapshot_id;
    successors(table.current_snapshot_id(), parent).take(table.snapshots().count()).any(|id| id == snapshot_id)
}

impl Files<'_> {
    /// The snapshot of `table` that has these manifests, read by the table's current schema.
    pub fn snapshot(self, table: Arc<TableMetadata>, listed: Vec<ManifestFile>) -> Result<Arc<Metadata>> {
        let locator = Locator::catalogued_at(&self.address(table.location())?, table.uuid());
        let (name, schema) = (table.location().to_owned(), table.current_schema().clone());
        Metadata::new(name, table, schema, locator, listed).map(Arc::new)
    }
}

impl<'a> Remover<'a> {
    pub fn new(storage: Files<'a>, snapshot_id: i64) -> Self {
        Self { storage, snapshot_id, seen: HashMap::new(), erases: false }
    }

    /// Makes it also rewrite the manifests that [may show deleted rows](may_show_deleted_rows).
    pub fn erase_deleted_rows(&mut self) {
        self.erases = true;
    }

    /// Returns the manifests of the next snapshot. It reads only those that `may_list` a file to remove.
    pub async fn remove(
        &mut self,
        table: &Metadata,
        may_list: &(dyn Fn(&ManifestFile) -> bool + Sync),
        is_removed: &(dyn Fn(&Entry) -> bool + Sync),
        summary: &mut Summary,
    ) -> Result<Vec<ManifestFile>> {
        let (storage, reader) = (self.storage, Manifests::for_commits(self.storage.storage.clone()));
        let how = Rewrite { version: table.iceberg.format_version(), snapshot_id: self.snapshot_id };
        let erases = self.erases;
        summary.add(erases.then_some((ERASED, 1)));
        let is_stale = |it: &ManifestFile| erases && may_show_deleted_rows(&table.iceberg, it);
        for content in [ManifestContentType::Data, ManifestContentType::Deletes] {
            let read = table.manifests(&reader, content, |it| {
                (may_list(it) || is_stale(it)) && !self.seen.contains_key(&key(it, how.version))
            });
            let rewrites = read.map_ok(|(listed, manifest)| {
                let removed = manifest.entries.iter().map(is_removed).collect();
                rewrite(storage, table, how, listed.clone(), manifest, removed, is_stale(listed))
            });
            let mut rewrites = rewrites.try_buffered(REWRITES_AT_ONCE).boxed();
            while let Some((old, rewritten)) = rewrites.try_next().await? {
                self.seen.insert(old, rewritten);
            }
        }
        let mut kept = Vec::new();
        for listed in &table.listed {
            match self.seen.get(&key(listed, how.version)).cloned().flatten() {
                Some((rewritten, removed)) => {
                    kept.push(rewritten);
                    summary.merge(removed);
                }
                // One that lists only what an earlier snapshot removed is of no use to this one.
                None => kept.extend((listed.has_added_files() || listed.has_existing_files()).then(|| listed.clone())),
            }
        }
        Ok(kept)
    }

    pub async fn remove_all(&mut self, table: &Metadata, summary: &mut Summary) -> Result<Vec<ManifestFile>> {
        self.remove(table, &|_| true, &|_| true, summary).await
    }

    /// Forgets the manifests that it has written, and returns them.
    pub fn take_manifests(&mut self) -> Vec<ManifestFile> {
        self.seen.drain().filter_map(|(_, rewritten)| Some(rewritten?.0)).collect()
    }
}

async fn rewrite(
    storage: Files<'_>,
    table: &Metadata,
    how: Rewrite,
    listed: ManifestFile,
    manifest: Arc<Manifest>,
    removed: Vec<bool>,
    is_stale: bool,
) -> Result<(Key, Option<(ManifestFile, Summary)>)> {
    let (old, mut summary) = (key(&listed, how.version), Summary::default());
    if !removed.contains(&true) && (!is_stale || removed.is_empty()) {
        return Ok((old, None));
    }
    manifest.entries.iter().zip(&removed).filter(|it| *it.1).for_each(|(entry, _)| summary.count_removed(entry));
    // The old summary may have the partition of a file that left earlier. DuckDB may list deletes without their spec's fields.
    let has_all_fields = |columns: &Vec<_>| listed.partitions.as_ref().is_some_and(|it| it.len() == columns.len());
    let partitions = match PartitionColumn::of_manifest(&table.iceberg, &listed).filter(has_all_fields) {
        Some(columns) => Some(PartitionColumn::summaries_of_entries(&columns, manifest.entries.iter())?),
        None => listed.partitions.clone(),
    };
    let file = storage.read(&listed.manifest_path).await?;
    let work = move || decoding(&listed.manifest_path, || how.without(&file, &listed, &manifest, &removed));
    let ((rewritten, bytes), _charge) = off_thread_for_a_while(work).await?;
    let manifest_path = manifests::path(&table.iceberg, "manifest");
    storage.put_new(&manifest_path, bytes).await?;
    Ok((old, Some((ManifestFile { manifest_path, partitions, ..rewritten }, summary))))
}
