//! Takes files out of a table, by rewriting the manifests that list them.

use std::collections::HashMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use holdfast_iceberg::{Entry, Locator, Manifest, Manifests, Metadata, Rewrite};
use holdfast_tables::error::{Result, decoding};
use iceberg::spec::{FormatVersion, ManifestContentType, ManifestFile};

use super::summary::Summary;
use super::{Files, manifests};
use crate::iceberg::TableMetadata;
use crate::off_thread::off_thread_for_a_while;

const REWRITES_AT_ONCE: usize = 4;

/// Lasts for all the rounds of one try, and looks at each manifest only once. So every round must remove the same files.
pub struct Remover<'a> {
    storage: Files<'a>,
    snapshot_id: i64,
    /// For each manifest that has been read. `None` if it stays as it is.
    seen: HashMap<Key, Option<(ManifestFile, Summary)>>,
}

/// A manifest's path and first row id. One from before version 3 gets that id from the next commit, which may be another's.
pub type Key = (String, Option<u64>);

pub fn key(listed: &ManifestFile) -> Key {
    (listed.manifest_path.clone(), listed.first_row_id)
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
        Self { storage, snapshot_id, seen: HashMap::new() }
    }

    /// Returns the manifests of the next snapshot. It reads only those that `may_list` a file to remove.
    pub async fn remove(
        &mut self,
        table: &Metadata,
        may_list: &(dyn Fn(&ManifestFile) -> bool + Sync),
        is_removed: &(dyn Fn(&Entry) -> bool + Sync),
        summary: &mut Summary,
    ) -> Result<Vec<ManifestFile>> {
        let (storage, reader) = (self.storage, Manifests::with_capacity(self.storage.storage.clone(), 0));
        let how = Rewrite { version: table.iceberg.format_version(), snapshot_id: self.snapshot_id };
        for content in [ManifestContentType::Data, ManifestContentType::Deletes] {
            let read = table.manifests(&reader, content, |it| may_list(it) && !self.seen.contains_key(&key(it)));
            let rewrites = read.map_ok(|(listed, manifest)| {
                let removed = manifest.entries.iter().map(is_removed).collect();
                rewrite(storage, table, how, listed.clone(), manifest, removed)
            });
            let mut rewrites = rewrites.try_buffered(REWRITES_AT_ONCE).boxed();
            while let Some((old, rewritten)) = rewrites.try_next().await? {
                self.seen.insert(old, rewritten);
            }
        }
        let mut kept = Vec::new();
        for listed in &table.listed {
            match self.seen.get(&key(listed)).cloned().flatten() {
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
        match table.iceberg.format_version() {
            // No delete file can name a file of such a table, so nobody needs to be told which have gone.
            FormatVersion::V1 => Ok(Vec::new()),
            _ => self.remove(table, &|_| true, &|_| true, summary).await,
        }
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
) -> Result<(Key, Option<(ManifestFile, Summary)>)> {
    let (old, mut summary) = (key(&listed), Summary::default());
    if !removed.contains(&true) {
        return Ok((old, None));
    }
    manifest.entries.iter().zip(&removed).filter(|it| *it.1).for_each(|(entry, _)| summary.count_removed(entry));
    let file = storage.read(&listed.manifest_path).await?;
    let work = move || decoding(&listed.manifest_path, || how.without(&file, &listed, &manifest, &removed));
    let ((rewritten, bytes), _charge) = off_thread_for_a_while(work).await?;
    let manifest_path = manifests::path(&table.iceberg, "manifest");
    storage.put(&manifest_path, bytes).await?;
    Ok((old, Some((ManifestFile { manifest_path, ..rewritten }, summary))))
}
