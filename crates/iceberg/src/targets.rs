//! Finds the data files whose rows a statement changes, from the [`EntryId`]s that its scan gave those rows.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_plan::write::TargetSnapshot;
use holdfast_tables::error::{Result, corrupt, decoding, internal, unsupported};
use holdfast_tables::file::{Deletes, EntryId};
use holdfast_tables::off_thread::off_thread;
use holdfast_tables::storage::Storage;
use iceberg::spec::{DataContentType, ManifestContentType, ManifestFile, PartitionSpec};
use itertools::Itertools;
use serde_json::json;
use tokio::sync::Semaphore;

use crate::{DeleteFiles, Entry, ListSource, Manifest, ManifestList, Manifests, Metadata, Snapshot, manifest_id};

const MANIFESTS_AT_ONCE: usize = 8;
const PARSERS: usize = 2;

/// A data file from which a statement deletes rows.
#[derive(Debug)]
pub struct Target {
    pub spec: Arc<PartitionSpec>,
    pub entry: Entry,
}

impl Metadata {
    /// What a worker needs to [open](Self::of_target) this snapshot, which must be the table's current one.
    pub fn as_target(&self) -> Result<TargetSnapshot> {
        let snapshot = json!(self.iceberg.current_snapshot()).to_string();
        Ok(TargetSnapshot { table: self.encode(&[])?, snapshot, manifests: self.listed.len() })
    }

    pub async fn of_target(target: Arc<TargetSnapshot>, storage: &Storage) -> Result<Self> {
        let Self { file, iceberg, schema, locator, .. } = Self::decode(&target.table, &[])?;
        let snapshot: Snapshot = serde_json::from_str(&target.snapshot).map_err(internal)?;
        if let ListSource::Inline(paths) = snapshot.list() {
            let list =
                ManifestList::of_inline(storage, paths, snapshot.snapshot_id, &|path| locator.address(path)).await?;
            return Self::new(file, iceberg, schema, locator, list.manifests);
        }
        let list = storage.read(&locator.address(&snapshot.manifest_list)?).await?;
        off_thread(move || {
            let listed = decoding(&snapshot.manifest_list, || ManifestList::decode(&list, &snapshot))?.manifests;
            if listed.len() != target.manifests {
                return Err(corrupt(&snapshot.manifest_list, "it has changed since the statement was planned"));
            }
            Self::new(file, iceberg, schema, locator, listed)
        })
        .await
    }

    /// Reads those of its manifests of one kind that are `wanted` and may have a live entry, in order.
    pub fn manifests<'a>(
        &'a self,
        reader: &'a Manifests,
        content: ManifestContentType,
        wanted: impl Fn(&ManifestFile) -> bool,
    ) -> BoxStream<'a, Result<(&'a ManifestFile, Arc<Manifest>)>> {
        let is_empty = |it: &ManifestFile| !it.has_added_files() && !it.has_existing_files();
        let chosen = self.listed.iter().positions(|it| it.content == content && !is_empty(it) && wanted(it));
        let parsers = Arc::new(Semaphore::new(PARSERS));
        let read = move |position: usize| {
            let (listed, parsers) = (&self.listed[position], parsers.clone());
            async move { Ok((listed, reader.get(listed, self, &parsers).await?)) }
        };
        stream::iter(chosen.collect_vec()).map(read).buffered(MANIFESTS_AT_ONCE).boxed()
    }

    /// Reads only the manifests that list these files.
    pub async fn targets(&self, reader: &Manifests, ids: &[EntryId]) -> Result<BTreeMap<EntryId, Target>> {
        let by_manifest = ids.iter().into_group_map_by(|id| id.manifest);
        let mut manifests =
            self.manifests(reader, ManifestContentType::Data, |it| by_manifest.contains_key(&manifest_id(it)));
        let mut found = Vec::new();
        while let Some((listed, manifest)) = manifests.try_next().await? {
            let spec = Arc::new(self.spec(listed)?.clone());
            for id in &by_manifest[&manifest_id(listed)] {
                let entry = manifest.entries.get(id.number as usize).cloned();
                found.extend(entry.map(|entry| (**id, Target { spec: spec.clone(), entry })));
            }
        }
        // Deletes name a file by its path, so they could not tell the two apart.
        if let Some(path) = found.iter().map(|(_, target)| &target.entry.path).duplicates().next() {
            return Err(unsupported(format!(
                "the table lists {path} twice, so the rows of that file cannot be changed"
            )));
        }
        match found.len() == ids.len() {
            true => Ok(found.into_iter().collect()),
            false => Err(internal("a changed row names no one file of its snapshot")),
        }
    }

    /// The position deletes and deletion vectors that each of these files has already.
    pub async fn position_deletes(&self, reader: &Manifests, targets: &[&Target]) -> Result<Vec<Vec<Deletes>>> {
        let paths = HashSet::<_>::from_iter(targets.iter().map(|target| &target.entry.path));
        let may_apply = |entry: &&Entry| {
            entry.content == DataContentType::PositionDeletes
                && entry.target.as_ref().is_none_or(|it| paths.contains(it))
        };
        let (mut manifests, mut deletes) =
            (self.manifests(reader, ManifestContentType::Deletes, |_| true), DeleteFiles::default());
        while let Some((listed, manifest)) = manifests.try_next().await? {
            let spec = self.spec(listed)?;
            manifest.entries.iter().filter(may_apply).try_for_each(|entry| deletes.add(self, spec, entry))?;
        }
        let index = deletes.into_index();
        targets.iter().map(|target| index.applying_to(&target.spec, &target.entry)).collect()
    }
}
