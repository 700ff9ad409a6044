//! The commit of `optimize`: it swaps the files that were read, its *targets*, for files with the same rows.
//!
//! The new files get the sequence number of the snapshot that was read, and not that of the commit. So an equality delete
//! that came in between applies to them as it did to the targets, and a stream of upserts is no conflict. These are:
//!
//! | since the snapshot that was read | without the check |
//! |---|---|
//! | A target was removed | Its rows return, or are there twice |
//! | A target got position deletes | They name the old file, so the deleted rows return |
//! | A target lost deletes, as in a rollback | Rows that are live again are left out |
//! | An equality delete came that would treat the new files otherwise | Deleted rows return, or live ones go |
//! | A file was added to which an obsolete delete file applies | Its deleted rows return |
//!
//! An automatic compaction [gives up only the partitions](partial) that a conflict touches.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use futures::TryStreamExt;
use holdfast_iceberg::{DeleteFiles, DeleteIndex, Difference, Entry, Metadata, Target, manifest_id};
use holdfast_plan::write::WrittenFile;
use holdfast_protocol::ErrorCode;
use holdfast_tables::error::{Result, corrupt, unsupported};
use holdfast_tables::file::EntryId;
use iceberg::spec::ManifestContentType::{Data, Deletes};
use iceberg::spec::{DataContentType, FormatVersion, ManifestFile, PartitionSpec};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Switches;
use super::partial::{self, GivenUp};
use super::selection::{Rule, Selection};
use crate::iceberg::TableMetadata;
use crate::write::removal::{EMPTIED, Remover};
use crate::write::rows::{Validator, may_apply};
use crate::write::summary::Summary;
use crate::write::{Files, Intent, TableWrite};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Compaction {
    pub(super) format_version: FormatVersion,
    file_size_threshold: u64,
    /// The snapshot that was read.
    pub(super) snapshot: Option<i64>,
    /// Its sequence number, which the new files get.
    pub sequence_number: i64,
    targets: Entries,
    /// The delete files that apply to no other file.
    obsolete: Entries,
    /// Whether any target has deletes, so that the new files may have fewer rows.
    has_deletes: bool,
    #[serde(default)]
    pub(super) is_automatic: bool,
    /// For an automatic one, the live writes that must not fail for it. Each try finds them anew.
    #[serde(skip)]
    pub(super) rivals: Vec<Intent>,
    /// Likewise, the options of its catalog.
    #[serde(skip)]
    pub(super) switches: Option<Switches>,
}

/// [`EntryId`]s, grouped by their manifests to keep the intent small.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Entries(Vec<(u64, Vec<u32>)>);

impl Entries {
    fn new(ids: impl Iterator<Item = EntryId>) -> Self {
        Self(ids.map(|id| (id.manifest, id.number)).into_group_map().into_iter().sorted().collect())
    }

    fn ids(&self) -> impl Iterator<Item = EntryId> {
        self.0
            .iter()
            .flat_map(|&(manifest, ref numbers)| numbers.iter().map(move |&number| EntryId { manifest, number }))
    }
}

impl Compaction {
    pub(super) fn new(
        table: &TableMetadata,
        Rule { threshold_bytes: file_size_threshold, is_automatic }: Rule,
    ) -> Self {
        let (snapshot, sequence_number, targets, obsolete, has_deletes, rivals) = Default::default();
        let format_version = table.format_version();
        Self {
            format_version,
            file_size_threshold,
            snapshot,
            sequence_number,
            targets,
            obsolete,
            has_deletes,
            is_automatic,
            rivals,
            switches: None,
        }
    }

    pub(super) fn rule(&self) -> Rule {
        Rule { threshold_bytes: self.file_size_threshold, is_automatic: self.is_automatic }
    }

    pub(super) fn record(&mut self, table: &TableMetadata, selection: &Selection) {
        let mut files = selection.partitions.iter().flatten();
        self.snapshot = table.current_snapshot_id();
        self.sequence_number = table.current_snapshot().and_then(|it| it.sequence_number).unwrap_or(0);
        self.targets = Entries::new(files.clone().map(|file| file.id));
        self.obsolete = Entries::new(selection.obsolete.iter().copied());
        self.has_deletes = files.any(|file| !file.split.file.deletes.is_empty());
    }
}

/// Lasts for all the rounds of one try.
pub struct Compactor<'a> {
    intent: &'a Intent,
    write: &'a TableWrite,
    validator: Validator<'a>,
    replaced: Option<Replaced>,
    given_up: GivenUp,
}

/// The files that leave the table, as the snapshot that was read lists them.
pub(super) struct Replaced {
    pub targets: BTreeMap<EntryId, Target>,
    pub obsolete: Vec<Entry>,
    obsolete_index: DeleteIndex,
}

impl<'a> Compactor<'a> {
    pub fn new(storage: Files<'a>, intent: &'a Intent, write: &'a TableWrite) -> Self {
        Self { intent, write, validator: Validator::new(storage), replaced: None, given_up: GivenUp::default() }
    }

    pub fn partitions_given_up(&self) -> usize {
        self.given_up.len()
    }

    /// Returns the manifests of `current`, without the replaced files. `files` are those that [`Self::validate`] has left.
    pub async fn apply(
        &self,
        compaction: &Compaction,
        current: Arc<Metadata>,
        files: &[WrittenFile],
        remover: &mut Remover<'_>,
        summary: &mut Summary,
    ) -> Result<Vec<ManifestFile>> {
        let (intent, spec) = (self.intent, &self.write.spec);
        let replaced = self.replaced.as_ref().expect("it has been validated");
        let targets = replaced.targets.values().map(|target| &target.entry);
        let [had, has]: [u64; 2] = [targets.clone().map(|it| it.rows).sum(), files.iter().map(|it| it.rows).sum()];
        if has > had || (has < had && !compaction.has_deletes) {
            return Err(corrupt(intent, format!("its manifests promise {had} rows to compact, but {has} were found")));
        }

        if !spec.is_unpartitioned() {
            let before: HashSet<_> = targets.clone().map(|it| &it.partition).collect();
            let after = files.iter().map(|it| &it.partition).unique().count();
            // Rows of an earlier partitioning go to new partitions, so the counts do not tell which have stayed.
            let is_mixed = current.listed.iter().any(|it| it.partition_spec_id != spec.spec_id());
            let emptied = if has < had { before.len().saturating_sub(if is_mixed { 0 } else { after }) } else { 0 };
            let of_deletes = replaced.obsolete.iter().map(|it| &it.partition).filter(|it| !before.contains(it));
            let doubtful = emptied + of_deletes.unique().count();
            summary.add((doubtful > 0).then_some((EMPTIED, doubtful as u64)));
        }

        let leaving: HashSet<_> = targets.chain(&replaced.obsolete).map(Entry::identity).collect();
        // If another writer has rewritten a file's manifest, any may list it now.
        let were_in: HashSet<_> = compaction.targets.0.iter().chain(&compaction.obsolete.0).map(|it| it.0).collect();
        let have_moved = !were_in.is_subset(&current.listed.iter().map(manifest_id).collect());
        let may_list = |listed: &ManifestFile| have_moved || were_in.contains(&manifest_id(listed));
        remover.erase_deleted_rows();
        let kept = remover.remove(&current, &may_list, &|entry| leaving.contains(&entry.identity()), summary).await?;
        match summary.count("deleted-data-files") == replaced.targets.len() as u64 {
            true => Ok(kept),
            false => Err(unsupported(format!("'{intent}' lists a file twice, so that file cannot be compacted"))),
        }
    }

    /// Fails if the compaction conflicts. Otherwise it returns those of its files that can be committed on top of `current`.
    pub async fn validate(
        &mut self,
        compaction: &Compaction,
        current: &Arc<Metadata>,
        files: Arc<[WrittenFile]>,
    ) -> Result<Arc<[WrittenFile]>> {
        self.settle_conflicts(compaction, current, &files).await.map_err(|error| match error.code {
            ErrorCode::SnapshotGone => self.intent.conflict("had the snapshot that was read expired"),
            _ => error,
        })?;
        Ok(if self.given_up.is_empty() { files } else { partial::without(&files, &self.given_up).into() })
    }

    async fn settle_conflicts(
        &mut self,
        compaction: &Compaction,
        current: &Arc<Metadata>,
        files: &[WrittenFile],
    ) -> Result<()> {
        if current.iceberg.format_version() != compaction.format_version {
            return Err(self.intent.conflict("got another format version"));
        }
        if compaction.switches.is_some_and(|it| !it.is_on(&current.iceberg)) {
            return Err(self.intent.conflict("had its automatic upkeep turned off"));
        }
        let read = self.validator.snapshot(current, compaction.snapshot).await?;
        if self.replaced.is_none() {
            self.replaced = Some(self.look_up(compaction, &read).await?);
        }
        let replaced = self.replaced.as_ref().expect("they have been looked up");
        let mut conflicts = self.find_conflicts(compaction, replaced, &read, current).await?;
        let wanted = partial::wanted_by(&compaction.rivals, replaced, &read, &self.validator.reader).await?;
        conflicts.extend(wanted.into_iter().map(|id| (id, "began to be changed by a statement that goes first")));
        let Some(&(_, what)) = conflicts.first() else { return Ok(()) };
        let (replaced, touched) = (self.replaced.as_mut().expect("it was just used"), conflicts.iter().map(|it| it.0));
        let left = partial::without(files, &self.given_up);
        let more = compaction.is_automatic.then(|| partial::give_up(self.write, replaced, &left, touched)).flatten();
        self.given_up.extend(more.ok_or_else(|| self.intent.conflict(what))?);
        Ok(())
    }

    async fn look_up(&self, compaction: &Compaction, read: &Metadata) -> Result<Replaced> {
        let (reader, ids) = (&self.validator.reader, HashSet::<_>::from_iter(compaction.obsolete.ids()));
        let targets = read.targets(reader, &Vec::from_iter(compaction.targets.ids())).await?;
        let listing: HashSet<_> = ids.iter().map(|id| id.manifest).collect();
        let (mut obsolete, mut index) = (Vec::new(), DeleteFiles::default());
        let mut manifests = read.manifests(reader, Deletes, |listed| listing.contains(&manifest_id(listed)));
        while let Some((listed, manifest)) = manifests.try_next().await? {
            for entry in manifest.entries.iter().filter(|entry| ids.contains(&entry.id)) {
                index.add(read, read.spec(listed)?, entry)?;
                obsolete.push(entry.clone());
            }
        }
        Ok(Replaced { targets, obsolete, obsolete_index: index.into_index() })
    }

    /// The targets that cannot be replaced any more, each with the reason. It fails at a conflict of the whole.
    async fn find_conflicts(
        &self,
        compaction: &Compaction,
        replaced: &Replaced,
        read: &Metadata,
        current: &Metadata,
    ) -> Result<Vec<(EntryId, &'static str)>> {
        let data = Difference::between(read, current, Data, &self.validator.reader).await?;
        let removed =
            data.removed.iter().flat_map(|it| it.entries()).filter(|it| replaced.targets.contains_key(&it.id));
        let mut conflicts =
            Vec::from_iter(removed.map(|it| (it.id, "had a file to compact removed or rewritten by another writer")));
        for added in &data.added {
            let spec = current.spec(added.listed)?;
            if added.entries().any(|entry| may_apply(&replaced.obsolete_index, spec, entry)) {
                return Err(self
                    .intent
                    .conflict(conflicts.first().map_or("got back a file that it had earlier", |it| it.1)));
            }
        }

        let deletes = Difference::between(read, current, Deletes, &self.validator.reader).await?;
        let keeps_partitions = replaced.targets.values().all(|it| it.spec.spec_id() == self.write.spec.spec_id());
        let carries_over = |spec: &PartitionSpec, entry: &Entry| {
            entry.content == DataContentType::EqualityDeletes
                && entry.sequence > compaction.sequence_number
                && (keeps_partitions || spec.is_unpartitioned())
                // A target may have a column that has been dropped, which the new files lack.
                && entry.equality_ids.iter().all(|id| self.write.schema.field_by_id(*id).is_some())
        };
        let mut changed = DeleteFiles::default();
        for (manifests, are_added) in [(&deletes.removed, false), (&deletes.added, true)] {
            for unshared in manifests {
                let spec = current.spec(unshared.listed)?;
                let mut entries = unshared.entries().filter(|entry| !(are_added && carries_over(spec, entry)));
                entries.try_for_each(|entry| changed.add(current, spec, entry))?;
            }
        }
        let changed = changed.into_index();
        // One under the new spec applies to no target, and yet may apply to a new file.
        let is_of_new_spec = |entry: &Entry, listed: &ManifestFile| {
            entry.content == DataContentType::EqualityDeletes && listed.partition_spec_id == self.write.spec.spec_id()
        };
        let may_hit_moved_rows = !keeps_partitions
            && !self.write.spec.is_unpartitioned()
            && deletes.added.iter().any(|it| it.entries().any(|entry| is_of_new_spec(entry, it.listed)));
        let hit =
            replaced.targets.iter().filter(|(_, it)| may_hit_moved_rows || may_apply(&changed, &it.spec, &it.entry));
        conflicts.extend(hit.map(|(id, _)| (*id, "had rows of a file to compact changed by another writer")));
        Ok(conflicts)
    }
}
