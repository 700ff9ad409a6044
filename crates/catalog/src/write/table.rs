//! A table's next metadata: what it has now, and one more snapshot.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use futures::{StreamExt, TryStreamExt, stream};
use holdfast_plan::write::WrittenFile;
use holdfast_tables::error::{Result, decoding, unsupported};
use holdfast_tables::storage::Storage;
use iceberg::spec::{FormatVersion, MAIN_BRANCH, ManifestFile, PartitionSpec, Transform};
use itertools::Itertools;

use super::clones::list_stem;
use super::traces::TOKENS;
use super::{Base, Commit, Files, TableWrite, manifest_list, manifests, replace};
use crate::iceberg::{ManifestList, Snapshot, TableMetadata, Update, count_entries};
use crate::off_thread::off_thread;

const TOKENS_KEPT: usize = 64;
const COUNTS_AT_ONCE: usize = 8;

/// The short tokens of Holdfast's latest writes to a table, newest first.
pub(crate) fn latest_writes(table: &TableMetadata) -> impl Iterator<Item = &str> {
    table.property(TOKENS).into_iter().flat_map(|tokens| tokens.split(',')).filter(|token| !token.is_empty())
}

/// Lasts for all the rounds of one try, of which there are several if other writers commit in between.
pub(crate) struct TableCommitter<'a> {
    storage: Files<'a>,
    commit: &'a Commit<'a>,
    write: &'a TableWrite,
    /// With the partition spec and the format that they were written for.
    manifests: Option<((PartitionSpec, FormatVersion), Vec<ManifestFile>)>,
    /// The manifest list of each round.
    lists: Vec<String>,
    has_files: bool,
}

impl<'a> TableCommitter<'a> {
    pub fn new(storage: &'a Storage, commit: &'a Commit<'a>, write: &'a TableWrite) -> Self {
        Self { storage: write.files(storage), commit, write, manifests: None, lists: Vec::new(), has_files: false }
    }

    pub fn snapshot_id(&self) -> i64 {
        self.commit.intent.snapshot_id()
    }

    /// Writes the manifests that the updates name. `current` is the table that the write means, or the staged one.
    ///
    /// The caller must first have looked for the write's receipt in `current`, or it may conflict with its own commit.
    pub async fn next(&mut self, current: &TableMetadata) -> Result<Vec<Update>> {
        let files = self.commit.files.clone()?;
        self.check_fit(current)?;
        if self.write.base.is_outdated_by(current) {
            return Err(self.commit.intent.conflict("had its rows changed by another writer"));
        }
        let mut updates = self.reshaping(current)?;
        let shaped =
            if updates.is_empty() { Cow::Borrowed(current) } else { Cow::Owned(current.updated(&updates, None)?) };
        let parent = current.current_snapshot().filter(|_| matches!(self.write.base, Base::Append));
        let kept = match parent {
            Some(parent) => self.manifests_of(current, parent).await?,
            None => Vec::new(),
        };
        let sequence_number = current.next_sequence_number().unwrap_or(0);
        let added = self.manifests(&shaped, &files).await?.into_iter();
        let added = added.map(|it| ManifestFile { sequence_number, min_sequence_number: sequence_number, ..it });
        let mut listed = Vec::from_iter(added.chain(kept));

        let mut snapshot = Snapshot {
            snapshot_id: self.snapshot_id(),
            parent_snapshot_id: parent.map(|parent| parent.snapshot_id),
            sequence_number: current.next_sequence_number(),
            timestamp_ms: 0,
            manifest_list: manifests::path(&shaped, &list_stem(self.snapshot_id(), self.commit.prepared_by)),
            summary: self.summary(&files, parent.map(Arc::as_ref), &listed),
            schema_id: Some(shaped.current_schema_id()),
            first_row_id: current.next_row_id(),
            added_rows: current.next_row_id().map(|first| manifest_list::number_rows(&mut listed, first)),
            key_id: None,
        };
        let (version, header) = (current.format_version(), snapshot.clone());
        let (list, began) =
            (off_thread(move || manifest_list::encode(version, &header, &listed)).await?, Instant::now());
        self.lists.push(snapshot.manifest_list.clone());
        self.storage.put(&snapshot.manifest_list, list).await?;
        // Time travel needs a table's times to rise, whatever the clocks of its other writers say.
        let earliest = if matches!(self.write.base, Base::New(_)) { 0 } else { current.last_updated_ms() + 1 };
        snapshot.timestamp_ms = self.storage.time_ms(&snapshot.manifest_list, began).await?.max(earliest);
        self.check_files(&files).await?;

        let earlier = latest_writes(current);
        let tokens = [self.commit.intent.short_token()].into_iter().chain(earlier).take(TOKENS_KEPT).join(",");
        updates.extend([
            Update::AddSnapshot { snapshot },
            Update::SetSnapshotRef { ref_name: MAIN_BRANCH.into(), reference: current.main_at(self.snapshot_id()) },
            Update::SetProperties { updates: [(TOKENS.to_owned(), tokens)].into() },
        ]);
        Ok(updates)
    }

    /// Checks that the data files exist, which they may not if the ledger was restored or cloned. One check is enough,
    /// because collectors spare them from the first manifest list on.
    async fn check_files(&mut self, files: &[WrittenFile]) -> Result<()> {
        if self.has_files {
            return Ok(());
        }
        let error = match self.write.lacks_any(self.storage.storage, files).await {
            Ok(false) => {
                self.has_files = true;
                return Ok(());
            }
            Ok(true) => self.commit.intent.conflict("lost some of its new files"),
            Err(error) => error,
        };
        self.withdraw().await;
        Err(error)
    }

    /// All that its list says of each, and any counts that it lacks.
    async fn manifests_of(&self, table: &TableMetadata, parent: &Snapshot) -> Result<Vec<ManifestFile>> {
        let (storage, url) = (self.storage, &parent.manifest_list);
        if parent.key_id.is_some() {
            return Err(unsupported("writing to an encrypted table is not supported"));
        }
        let list = ManifestList::read(storage.storage, table, parent, |file| storage.address(file)).await?;
        if list.has_unknown_values {
            return Err(unsupported(format!("{url} has fields that are not Iceberg's, which adding rows would erase")));
        }
        let counted = |mut listed: ManifestFile| async move {
            let files = [listed.added_files_count, listed.existing_files_count, listed.deleted_files_count];
            let rows = [listed.added_rows_count, listed.existing_rows_count, listed.deleted_rows_count];
            if !files.contains(&None) && !rows.contains(&None) {
                return Ok(listed);
            }
            let bytes = storage.read(&listed.manifest_path).await?;
            let count =
                move || decoding(listed.manifest_path.clone(), || count_entries(&bytes, &mut listed)).map(|()| listed);
            off_thread(count).await
        };
        stream::iter(list.manifests).map(counted).buffered(COUNTS_AT_ONCE).try_collect().await
    }

    /// The files have field ids, which must still mean what they did when the write was planned.
    fn check_fit(&self, current: &TableMetadata) -> Result<()> {
        let (ours, theirs) = (&self.write.schema, current.current_schema());
        let is_there = |id: i32| {
            ours.field_by_id(id)
                .zip(theirs.field_by_id(id))
                .is_some_and(|(ours, theirs)| ours.name == theirs.name && ours.field_type == theirs.field_type)
        };
        let fits = match &self.write.base {
            Base::New(_) => true,
            Base::Append => {
                let is_filled = |id| ours.field_by_id(id).is_some_and(|field| field.required);
                ours.as_struct().fields().iter().all(|field| is_there(field.id))
                    && theirs.as_struct().fields().iter().all(|field| !field.required || is_filled(field.id))
                    && current.partition_spec_by_id(self.write.spec.spec_id()).is_some_and(|it| *it == self.write.spec)
            }
            Base::Replace(replacement) | Base::Rewrite { replacement, .. } => {
                let is_taken = |id: &&i32| (replacement.last_column_id + 1..=current.last_column_id()).contains(*id);
                ours.field_id_to_fields().keys().filter(is_taken).all(|id| is_there(*id))
            }
        };
        fits.then_some(()).ok_or_else(|| self.commit.intent.conflict("got other columns"))
    }

    fn reshaping(&self, current: &TableMetadata) -> Result<Vec<Update>> {
        let Some(new) = self.write.base.replacement() else { return Ok(Vec::new()) };
        let fields = self.write.spec.fields().iter().filter(|field| field.transform != Transform::Void);
        let partitioning = Vec::from_iter(fields.map(|field| field.clone().into_unbound()));
        replace::updates(current, &self.write.schema, &partitioning, &new.properties, new.has_other_writers)
            .map_err(|error| self.commit.intent.conflict(&format!("changed ({})", error.message)))
    }

    async fn manifests(&mut self, table: &TableMetadata, files: &Arc<[WrittenFile]>) -> Result<Vec<ManifestFile>> {
        let spec = match self.write.base {
            Base::Append => &self.write.spec,
            _ => table.default_partition_spec(),
        };
        let key = (spec.clone(), table.format_version());
        if let Some((_, manifests)) = self.manifests.as_ref().filter(|(made_for, _)| *made_for == key) {
            return Ok(manifests.clone());
        }
        let written = manifests::write(self.storage, table, spec, self.snapshot_id(), self.write, files).await?;
        Ok(self.manifests.insert((key, written)).1.clone())
    }

    /// The totals of files are the list's, as the parent's may be wrong. Any other is left out if the parent has none.
    fn summary(
        &self,
        files: &[WrittenFile],
        parent: Option<&Snapshot>,
        listed: &[ManifestFile],
    ) -> BTreeMap<String, String> {
        let sum = |of: fn(&WrittenFile) -> u64| files.iter().map(of).sum::<u64>();
        let added = [("data-files", sum(|_| 1)), ("records", sum(|it| it.rows)), ("files-size", sum(|it| it.bytes))];
        let unchanged = ["position-deletes", "equality-deletes"].map(|name| (name, 0));
        let mut properties = BTreeMap::from([
            ("operation".to_owned(), "append".to_owned()),
            ("engine-name".to_owned(), "holdfast".to_owned()),
            ("holdfast.query-id".to_owned(), self.commit.query.to_string()),
            ("changed-partition-count".to_owned(), files.iter().map(|it| &it.partition).unique().count().to_string()),
        ]);
        properties.extend(added.map(|(name, count)| (format!("added-{name}"), count.to_string())));
        for (name, count) in added.into_iter().chain(unchanged) {
            let total = format!("total-{name}");
            let before = parent.map_or(Some(0), |it| it.count(&total));
            properties.extend(before.map(|before| (total, (before + count).to_string())));
        }
        properties.extend(ManifestList::totals(listed).map(|(total, count)| (total.to_owned(), count.to_string())));
        properties
    }

    /// For when the table is known to have the write, as `table` shows. Removes what the rounds that lost have made.
    pub async fn tidy_up(self, table: &TableMetadata) {
        let Some(winner) = table.snapshot_by_id(self.snapshot_id()).map(|it| &it.manifest_list) else { return };
        let is_ours = self.lists.iter().any(|list| list == winner);
        let manifests = self.manifests.iter().filter(|_| !is_ours).flat_map(|(_, manifests)| manifests);
        let lists = self.lists.iter().filter(|list| *list != winner);
        for file in lists.chain(manifests.map(|manifest| &manifest.manifest_path)).collect_vec() {
            self.storage.remove(file).await;
        }
    }

    /// For when it is certain that the table will never have what this try has made.
    pub async fn withdraw(&mut self) {
        let manifests = self.manifests.take().into_iter().flat_map(|(_, all)| all).map(|it| it.manifest_path);
        for file in self.lists.drain(..).chain(manifests).collect_vec() {
            self.storage.remove(&file).await;
        }
    }
}
