//! Merges small manifests, so that a table of many commits is still read from a few.
//!
//! Manifests are tiered by their number of files, as the runs of a log-structured merge tree are. A commit merges a tier
//! once it has [`FAN_IN`] manifests. So an entry is copied at most three times, and most commits merge nothing.
//!
//! Only manifests of earlier snapshots are merged, and each entry keeps its snapshot id, sequence numbers and row ids. So
//! the same deletes apply to it, and other engines see no file come or go. See journal/many-commits.md.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_iceberg::{Manifest, Metadata, Original, Rewrite};
use holdfast_tables::error::{Result, decoding};
use iceberg::spec::ManifestFile;
use itertools::Itertools;

use super::Files;
use super::manifests::{self, BYTES_IN_A_MANIFEST, FILES_IN_A_MANIFEST};
use super::partitions::PartitionColumn;
use super::removal::{Key, key};
use crate::iceberg::TableMetadata;

const FAN_IN: usize = 16;
const READS_AT_ONCE: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Merging {
    /// What every commit does. It writes one manifest at most, and leaves the rest to later commits.
    WhenMany,
    /// Merges all small manifests, whatever the table's properties say.
    All,
}

/// Lasts for all the rounds of one try, and does not merge the same manifests twice.
pub struct Merger<'a> {
    storage: Files<'a>,
    snapshot_id: i64,
    /// Each manifest that it has written, with those that this stands for.
    merged: Vec<(ManifestFile, HashSet<Key>)>,
}

impl<'a> Merger<'a> {
    pub fn new(storage: Files<'a>, snapshot_id: i64) -> Self {
        Self { storage, snapshot_id, merged: Vec::new() }
    }

    /// Returns manifests that list the same live files as `listed`, each of which must have all its counts.
    pub async fn merge(
        &mut self,
        table: &TableMetadata,
        listed: Vec<ManifestFile>,
        how: Merging,
    ) -> Result<Vec<ManifestFile>> {
        let listed = self.substitute(table, listed);
        let bins = self.choose(table, &listed, how);
        if bins.is_empty() {
            return Ok(listed);
        }
        let snapshot = self.storage.snapshot(Arc::new(table.clone()), Vec::new())?;
        for bin in bins {
            match self.merge_bin(&snapshot, bin).await {
                Err(error) if how == Merging::WhenMany => tracing::warn!(%error, "a commit has not merged manifests"),
                outcome => outcome?,
            }
        }
        Ok(self.substitute(table, listed))
    }

    /// Forgets the manifests that it has written, and returns them.
    pub fn take_manifests(&mut self) -> Vec<ManifestFile> {
        self.merged.drain(..).map(|(merged, _)| merged).collect()
    }

    /// Puts each merged manifest in the place of its originals, if no other writer has touched any of them.
    fn substitute(&self, table: &TableMetadata, mut listed: Vec<ManifestFile>) -> Vec<ManifestFile> {
        let key = |it: &ManifestFile| key(it, table.format_version());
        for (merged, originals) in &self.merged {
            let found = listed.iter().positions(|it| originals.contains(&key(it))).collect_vec();
            if found.len() == originals.len() && found.iter().map(|at| &listed[*at].manifest_path).all_unique() {
                listed[found[0]] = merged.clone();
                listed.retain(|it| !originals.contains(&key(it)));
            }
        }
        listed
    }

    /// The sets of manifests to merge. Each has one content and one partition spec, and fits in one manifest.
    fn choose<'m>(
        &self,
        table: &TableMetadata,
        listed: &'m [ManifestFile],
        how: Merging,
    ) -> Vec<Vec<&'m ManifestFile>> {
        let is_off = table.property("commit.manifest-merge.enabled").is_some_and(|it| it.eq_ignore_ascii_case("false"));
        let least = match how {
            Merging::All => 2,
            Merging::WhenMany if is_off => return Vec::new(),
            Merging::WhenMany => {
                table.property("commit.manifest.min-count-to-merge").and_then(|it| it.parse().ok()).unwrap_or(FAN_IN)
            }
        };
        let tier = |it: &ManifestFile| if how == Merging::All { 0 } else { files_in(it).max(1).ilog(FAN_IN) };
        let small = listed.iter().filter(|it| it.added_snapshot_id != self.snapshot_id && is_mergeable(table, it));
        let tiers = small.into_group_map_by(|it| (tier(it), it.content as u8, it.partition_spec_id));
        let due = tiers
            .into_values()
            .filter(|tier| tier.len() >= least && PartitionColumn::of_manifest(table, tier[0]).is_some());
        let bins = due.flat_map(pack).filter(|bin| bin.len() > 1);
        if how == Merging::All { bins.collect() } else { Vec::from_iter(bins.max_by_key(Vec::len)) }
    }

    /// Entries are copied as bytes, so there is one new manifest for each encoding that several in the bin have.
    async fn merge_bin(&mut self, table: &Metadata, bin: Vec<&ManifestFile>) -> Result<()> {
        let Some(columns) = PartitionColumn::of_manifest(&table.iceberg, bin[0]) else { return Ok(()) };
        let (storage, how) =
            (self.storage, Rewrite { version: table.iceberg.format_version(), snapshot_id: self.snapshot_id });
        let reads = Vec::from_iter(bin.iter().map(|listed| read(storage, table, listed)));
        let read: Vec<_> = stream::iter(reads).buffered(READS_AT_ONCE).try_collect().await?;
        let mut alike = HashMap::<_, Vec<_>>::new();
        for (listed, (file, manifest)) in bin.into_iter().zip(&read) {
            let encoding = decoding(&listed.manifest_path, || how.encoding(file))?;
            alike.entry(encoding).or_default().push(Original { listed, file, manifest });
        }
        alike.retain(|_, originals| originals.len() > 1);
        for originals in alike.into_values() {
            let (merged, bytes) = decoding(&originals[0].listed.manifest_path, || how.merge(&originals))?;
            let (manifest_path, partitions) = (
                manifests::path(&table.iceberg, "manifest"),
                Some(PartitionColumn::summaries_of_entries(
                    &columns,
                    originals.iter().flat_map(|it| &it.manifest.entries),
                )?),
            );
            storage.put_new(&manifest_path, bytes).await?;
            let keys = originals.iter().map(|it| key(it.listed, how.version)).collect();
            self.merged.push((ManifestFile { manifest_path, partitions, ..merged }, keys));
        }
        Ok(())
    }
}

/// By how many manifests merging them all would shorten the list, if all have one encoding.
pub fn surplus_manifests(table: &TableMetadata, listed: &[ManifestFile]) -> usize {
    let small = listed.iter().filter(|it| is_mergeable(table, it) && PartitionColumn::of_manifest(table, it).is_some());
    let alike = small.into_group_map_by(|it| (it.content as u8, it.partition_spec_id));
    alike.into_values().flat_map(pack).map(|bin| bin.len() - 1).sum()
}

async fn read(storage: Files<'_>, table: &Metadata, listed: &ManifestFile) -> Result<(Bytes, Manifest)> {
    let file = storage.read(&listed.manifest_path).await?;
    Manifest::decode(&file, listed, table, &[]).await.map(|manifest| (file, manifest))
}

fn files_in(listed: &ManifestFile) -> usize {
    listed.added_files_count.unwrap_or(0) as usize + listed.existing_files_count.unwrap_or(0) as usize
}

/// Whether it is less than half full, and plain. DuckDB may list deletes under a spec whose fields they do not have.
fn is_mergeable(table: &TableMetadata, listed: &ManifestFile) -> bool {
    let fields = table.partition_spec_by_id(listed.partition_spec_id).map(|spec| spec.fields().len());
    files_in(listed) < FILES_IN_A_MANIFEST / 2
        && (listed.manifest_length as usize) < BYTES_IN_A_MANIFEST / 2
        && listed.key_metadata.as_ref().is_none_or(Vec::is_empty)
        && fields == Some(listed.partitions.as_ref().map_or(0, Vec::len))
}

/// Neighbours in the list share a bin, because they are near in time and so often in their partitions.
fn pack(manifests: Vec<&ManifestFile>) -> Vec<Vec<&ManifestFile>> {
    let (mut bins, mut files, mut bytes) = (Vec::<Vec<_>>::new(), 0, 0);
    for listed in manifests {
        (files, bytes) = (files + files_in(listed), bytes + listed.manifest_length as usize);
        match bins.last_mut() {
            Some(bin) if files <= FILES_IN_A_MANIFEST && bytes <= BYTES_IN_A_MANIFEST => bin.push(listed),
            _ => {
                bins.push(vec![listed]);
                (files, bytes) = (files_in(listed), listed.manifest_length as usize);
            }
        }
    }
    bins
}
