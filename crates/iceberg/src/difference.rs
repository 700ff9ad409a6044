//! The files by which two snapshots of a table differ.
//!
//! It reads only the manifests that they do not share, and compares their live entries. So it does not depend on the
//! snapshots in between, or on what their writers have said of themselves.

use std::collections::HashSet;
use std::sync::Arc;

use futures::TryStreamExt;
use holdfast_tables::error::Result;
use iceberg::spec::{ManifestContentType, ManifestFile};

use crate::{DeleteFiles, DeleteIndex, Entry, Manifest, Manifests, Metadata};

/// A manifest that one snapshot has and the other lacks.
pub struct Unshared<'a> {
    pub listed: &'a ManifestFile,
    pub manifest: Arc<Manifest>,
    /// For each entry, whether the other snapshot lacks its file too.
    pub differs: Vec<bool>,
}

/// Of either the data files or the delete files.
pub struct Difference<'a> {
    pub removed: Vec<Unshared<'a>>,
    pub added: Vec<Unshared<'a>>,
}

type Read<'a> = Vec<(&'a ManifestFile, Arc<Manifest>)>;

impl<'a> Difference<'a> {
    pub async fn between(
        before: &'a Metadata,
        after: &'a Metadata,
        content: ManifestContentType,
        reader: &'a Manifests,
    ) -> Result<Self> {
        let old = unshared(before, after, content, reader).await?;
        let new = unshared(after, before, content, reader).await?;
        Ok(Self { removed: compare(&old, &new), added: compare(&new, &old) })
    }

    /// The delete files that have come or gone.
    pub fn delete_index(&self, table: &Metadata) -> Result<DeleteIndex> {
        let mut deletes = DeleteFiles::default();
        for unshared in self.removed.iter().chain(&self.added) {
            let spec = table.spec(unshared.listed)?;
            unshared.entries().try_for_each(|entry| deletes.add(table, spec, entry))?;
        }
        Ok(deletes.into_index())
    }
}

impl Unshared<'_> {
    /// Those that differ.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.manifest.entries.iter().zip(&self.differs).filter_map(|(entry, differs)| differs.then_some(entry))
    }
}

async fn unshared<'a>(
    own: &'a Metadata,
    other: &Metadata,
    content: ManifestContentType,
    reader: &'a Manifests,
) -> Result<Read<'a>> {
    let shared = HashSet::<_>::from_iter(other.listed.iter().map(|it| (it.manifest_path.as_str(), it.sequence_number)));
    own.manifests(reader, content, |it| !shared.contains(&(&it.manifest_path, it.sequence_number))).try_collect().await
}

fn compare<'a>(own: &Read<'a>, other: &Read) -> Vec<Unshared<'a>> {
    let known = HashSet::<_>::from_iter(other.iter().flat_map(|(_, manifest)| &manifest.entries).map(Entry::identity));
    let mark = |(listed, manifest): &(&'a ManifestFile, Arc<Manifest>)| {
        let differs = manifest.entries.iter().map(|entry| !known.contains(&entry.identity())).collect();
        Unshared { listed, manifest: manifest.clone(), differs }
    };
    own.iter().map(mark).collect()
}
