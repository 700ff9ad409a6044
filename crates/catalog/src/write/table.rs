//! A table's next metadata: what it has now, and one more snapshot.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Instant;

use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_plan::write::WrittenFile;
use holdfast_tables::error::{Result, decoding, unsupported};
use holdfast_tables::storage::Storage;
use iceberg::spec::{FormatVersion, MAIN_BRANCH, ManifestFile, PartitionSpec};
use itertools::Itertools;

use super::alter::ALTERED;
use super::fingerprint::FINGERPRINT;
use super::gate::FileId;
use super::lease::{Lease, list_stem};
use super::merging::{Merger, Merging};
use super::removal::{Remover, may_show_deleted_rows};
use super::rows::RowCommitter;
use super::summary::{QUERY_ID, Summary};
use super::traces::TOKENS;
use super::upkeep::{Compactor, Upkeep};
use super::{Base, Commit, Files, Intent, TableWrite, manifest_list, manifests};
use crate::iceberg::{ManifestList, Snapshot, TableMetadata, Update, count_entries};
use crate::off_thread::off_thread;

const TOKENS_KEPT: usize = 64;
const COUNTS_AT_ONCE: usize = 8;

/// The short tokens of Holdfast's latest writes to a table, newest first.
pub(crate) fn latest_writes(table: &TableMetadata) -> impl Iterator<Item = &str> {
    table.property(TOKENS).into_iter().flat_map(|tokens| tokens.split(',')).filter(|token| !token.is_empty())
}

/// The update that puts the tokens of these writes, which come newest first, before the table's.
pub(super) fn record_tokens<'t>(table: &'t TableMetadata, writes: impl IntoIterator<Item = &'t Intent>) -> Update {
    let tokens = writes.into_iter().map(Intent::short_token).chain(latest_writes(table)).take(TOKENS_KEPT).join(",");
    Update::SetProperties { updates: [(TOKENS.to_owned(), tokens)].into() }
}

pub(super) fn advance_main(table: &TableMetadata, snapshot: Snapshot) -> [Update; 2] {
    let reference = table.main_at(snapshot.snapshot_id);
    [Update::AddSnapshot { snapshot }, Update::SetSnapshotRef { ref_name: MAIN_BRANCH.into(), reference }]
}

/// The numbers with which a table's next snapshot begins, as far as its format has them.
#[derive(Clone, Copy)]
pub(super) struct Counters {
    sequence_number: Option<i64>,
    row_id: Option<u64>,
}

impl Counters {
    pub fn of(table: &TableMetadata) -> Self {
        Self { sequence_number: table.next_sequence_number(), row_id: table.next_row_id() }
    }

    pub fn after(snapshot: &Snapshot) -> Self {
        let row_id = snapshot.first_row_id.zip(snapshot.added_rows).map(|(first, added)| first + added);
        Self { sequence_number: snapshot.sequence_number.map(|number| number + 1), row_id }
    }
}

/// Lasts for all the rounds of one try, of which there are several if other writers commit in between.
pub(crate) struct TableCommitter<'a> {
    storage: Files<'a>,
    commit: &'a Commit<'a>,
    write: &'a TableWrite,
    snapshot_id: i64,
    /// Makes the second snapshot of a compaction. See [`Self::erase_deleted_entries`].
    eraser: Option<Box<Self>>,
    /// With the partition spec and the format that they were written for.
    manifests: Option<((PartitionSpec, FormatVersion), Vec<ManifestFile>)>,
    rows: RowCommitter<'a>,
    compactor: Option<Compactor<'a>>,
    remover: Remover<'a>,
    merger: Merger<'a>,
    /// The manifests that earlier rounds have written, and that no later one can use.
    outdated: Vec<String>,
    /// The manifests of this write that each list names.
    named_by: HashMap<String, Vec<String>>,
    /// The manifest list of each round.
    lists: Vec<String>,
    /// The lease that the first of them has taken on the data files.
    lease: Option<Lease>,
    /// Leases go by the times of manifest lists, so a list is hedged only in a store that is known to refuse a second copy.
    is_in_warehouse: bool,
}

impl<'a> TableCommitter<'a> {
    pub fn new(storage: &'a Storage, commit: &'a Commit<'a>, write: &'a TableWrite) -> Self {
        Self::of_snapshot(storage, commit, write, commit.intent.snapshot_id())
    }

    pub fn in_warehouse(self) -> Self {
        Self { is_in_warehouse: true, ..self }
    }

    fn of_snapshot(storage: &'a Storage, commit: &'a Commit<'a>, write: &'a TableWrite, snapshot_id: i64) -> Self {
        Self {
            snapshot_id,
            eraser: None,
            is_in_warehouse: false,
            rows: RowCommitter::new(storage, commit.intent, write),
            compactor: None,
            remover: Remover::new(write.files(storage), snapshot_id),
            merger: Merger::new(write.files(storage), snapshot_id),
            outdated: Vec::new(),
            named_by: HashMap::new(),
            storage: write.files(storage),
            commit,
            write,
            manifests: None,
            lists: Vec::new(),
            lease: None,
        }
    }

    pub fn snapshot_id(&self) -> i64 {
        self.snapshot_id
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
        let mut updates = self.write.transition(self.storage, self.commit.intent, current).await?;
        let shaped =
            if updates.is_empty() { Cow::Borrowed(current) } else { Cow::Owned(current.updated(&updates, None)?) };
        updates.extend(self.write.base.history_updates(self.storage, self.commit.intent, current).await?);
        let receipt = record_tokens(current, [self.commit.intent]);
        if !self.write.base.adds_snapshot() {
            updates.push(receipt);
            return Ok(updates);
        }
        let parent = self.write.base.restored_snapshot().or(current.current_snapshot_id());
        let parent = parent.and_then(|id| current.snapshot_by_id(id)).filter(|_| self.write.base.has_parent());
        let of_parent = OptionFuture::from(parent.map(|parent| manifests_of(self.storage, current, parent)));
        let of_parent = of_parent.await.transpose()?.unwrap_or_default();
        let files = self.files_that_hold(current, &of_parent, files).await?;
        let mut summary = Summary::of_added(&files);
        let kept = self.kept_manifests(current, of_parent, &files, &mut summary).await?;
        let merges_all = matches!(self.write.base, Base::Upkeep(Upkeep::MergeManifests));
        let kept = self.merger.merge(&shaped, kept, if merges_all { Merging::All } else { Merging::WhenMany }).await?;
        let mut listed = Vec::from_iter(self.manifests(&shaped, &files).await?.into_iter().chain(kept));
        let mut snapshot = self.compose(&shaped, parent.map(Arc::as_ref), Counters::of(&shaped), &mut listed, &summary);
        if matches!(self.write.base, Base::Alter(_)) {
            snapshot.summary.insert(ALTERED.to_owned(), true.to_string());
        }
        if self.write.base.only_rearranges() {
            snapshot.summary.insert("operation".to_owned(), "replace".to_owned());
        }
        let drops_rows = summary.count("deleted-records") > summary.count("added-records");
        let compacted = (self.compactor.is_some() && (drops_rows || summary.count("removed-delete-files") > 0))
            .then(|| listed.clone());
        updates.extend(advance_main(current, self.store(&shaped, snapshot, listed, &files).await?));
        if let Some(listed) = compacted {
            let table = Arc::new(current.updated(&updates, None)?);
            updates.extend(Box::pin(self.erase_deleted_entries(table, listed)).await?.into_iter().flatten());
        }
        updates.push(receipt);
        Ok(updates)
    }

    /// A compaction must list the files that it removes, with their partitions, since other engines find conflicts by them.
    /// If those may be values of deleted rows, a second snapshot leaves them out, so that an expiry can erase the first.
    async fn erase_deleted_entries(
        &mut self,
        table: Arc<TableMetadata>,
        listed: Vec<ManifestFile>,
    ) -> Result<Option<[Update; 2]>> {
        if !listed.iter().any(|it| may_show_deleted_rows(&table, it)) {
            return Ok(None);
        }
        let Self { storage, commit, write, snapshot_id, .. } = *self;
        let new = || Box::new(Self::of_snapshot(storage.storage, commit, write, snapshot_id ^ 1));
        let (eraser, mut summary) = (self.eraser.get_or_insert_with(new), Summary::default());
        eraser.remover.erase_deleted_rows();
        let compacted = storage.snapshot(table.clone(), listed)?;
        let mut kept = eraser.remover.remove(&compacted, &|_| false, &|_| false, &mut summary).await?;
        let parent = table.current_snapshot().map(Arc::as_ref);
        let mut snapshot = eraser.compose(&table, parent, Counters::of(&table), &mut kept, &summary);
        snapshot.summary.insert("operation".to_owned(), "replace".to_owned());
        // A statement's id shows how often it has taken effect.
        snapshot.summary.remove(QUERY_ID);
        Ok(Some(advance_main(&table, eraser.store(&table, snapshot, kept, &[]).await?)))
    }

    /// Writes the manifests of an append while it reads those that the table has, and returns both.
    pub(super) async fn manifests_after_append(
        &mut self,
        table: &TableMetadata,
        files: &Arc<[WrittenFile]>,
    ) -> Result<Vec<ManifestFile>> {
        let storage = self.storage;
        let kept = OptionFuture::from(table.current_snapshot().map(|parent| manifests_of(storage, table, parent)));
        let (added, kept) = tokio::join!(self.manifests(table, files), kept);
        Ok([added?, self.merger.merge(table, kept.transpose()?.unwrap_or_default(), Merging::WhenMany).await?].concat())
    }

    /// Describes the write's snapshot, but for its time, and numbers the new manifests among `listed`.
    pub(super) fn compose(
        &mut self,
        table: &TableMetadata,
        parent: Option<&Snapshot>,
        Counters { sequence_number, row_id }: Counters,
        listed: &mut [ManifestFile],
        summary: &Summary,
    ) -> Snapshot {
        let manifest_list = manifests::path(table, &list_stem(self.snapshot_id(), self.commit.owner));
        let mut own = Vec::new();
        for manifest in listed.iter_mut().filter(|it| it.added_snapshot_id == self.snapshot_id()) {
            manifest.sequence_number = sequence_number.unwrap_or(0);
            manifest.min_sequence_number = manifest.min_sequence_number.min(manifest.sequence_number);
            own.push(manifest.manifest_path.clone());
        }
        self.named_by.insert(manifest_list.clone(), own);
        let mut summary = summary.finish(self.commit.query, parent, listed);
        summary.extend(self.commit.intent.fingerprint.clone().map(|it| (FINGERPRINT.to_owned(), it)));
        Snapshot {
            snapshot_id: self.snapshot_id(),
            parent_snapshot_id: parent.map(|parent| parent.snapshot_id),
            sequence_number,
            timestamp_ms: 0,
            manifest_list,
            manifests: None,
            summary,
            schema_id: Some(table.current_schema_id()),
            first_row_id: row_id,
            added_rows: row_id.map(|first| manifest_list::number_rows(listed, first)),
            key_id: None,
        }
    }

    /// Writes the snapshot's manifest list, which takes the lease on its files and gives the snapshot its time.
    pub(super) async fn store(
        &mut self,
        table: &TableMetadata,
        snapshot: Snapshot,
        listed: Vec<ManifestFile>,
        files: &[WrittenFile],
    ) -> Result<Snapshot> {
        let (storage, version, header) = (self.storage, table.format_version(), snapshot.clone());
        let list = off_thread(move || manifest_list::encode(version, &header, &listed)).await?;
        let (began, lease) = (Instant::now(), Lease::begin());
        self.lists.push(snapshot.manifest_list.clone());
        match self.is_in_warehouse {
            true => storage.create_new(&snapshot.manifest_list, list).await?,
            false => storage.put(&snapshot.manifest_list, list).await?,
        }
        let (time_ms, checked) =
            tokio::join!(storage.time_ms(&snapshot.manifest_list, began), self.check_files(files, lease));
        // Time travel needs a table's times to rise, whatever the clocks of its other writers say.
        let earliest = if matches!(self.write.base, Base::New(_)) { 0 } else { table.last_updated_ms() + 1 };
        Ok(Snapshot { timestamp_ms: checked.and(time_ms)?.max(earliest), ..snapshot })
    }

    /// All the write's files, unless it is a compaction that gives up some partitions. Fails if a compaction conflicts.
    async fn files_that_hold(
        &mut self,
        current: &TableMetadata,
        of_parent: &[ManifestFile],
        files: Arc<[WrittenFile]>,
    ) -> Result<Arc<[WrittenFile]>> {
        let (storage, write) = (self.storage, self.write);
        let Base::Upkeep(Upkeep::Compaction(compaction)) = &write.base else { return Ok(files) };
        let compactor = self.compactor.get_or_insert_with(|| Compactor::new(storage, self.commit.intent, write));
        let current = storage.snapshot(Arc::new(current.clone()), of_parent.to_vec())?;
        let before = compactor.partitions_given_up();
        let files = compactor.validate(compaction, &current, files).await?;
        if compactor.partitions_given_up() > before {
            // What earlier rounds have written adds and removes other files.
            self.outdated = self.take_manifests();
        }
        Ok(files)
    }

    /// The parent's manifests, with the write's deletes and without the files that it removes. Fails if the write conflicts.
    async fn kept_manifests(
        &mut self,
        current: &TableMetadata,
        kept: Vec<ManifestFile>,
        files: &[WrittenFile],
        summary: &mut Summary,
    ) -> Result<Vec<ManifestFile>> {
        let (storage, write) = (self.storage, self.write);
        let table = |kept| storage.snapshot(Arc::new(current.clone()), kept);
        match &write.base {
            Base::ChangeRows(change) => self.rows.apply(change, table(kept)?, files, &mut self.remover, summary).await,
            Base::Truncate => self.remover.remove_all(&*table(kept)?, summary).await,
            Base::Upkeep(Upkeep::Compaction(compaction)) => {
                let compactor = self.compactor.as_ref().expect("it has been validated");
                compactor.apply(compaction, table(kept)?, files, &mut self.remover, summary).await
            }
            // One that lists only what an earlier snapshot removed is of no use any more.
            Base::Upkeep(_) => {
                Ok(kept.into_iter().filter(|it| it.has_added_files() || it.has_existing_files()).collect())
            }
            _ => Ok(kept),
        }
    }

    /// Fails if the files may no longer be safe from collectors. Call it just before a commit is sent.
    pub fn check_lease(&self) -> Result<()> {
        self.lease.map_or(Ok(()), Lease::check)
    }

    /// Checks that the data files exist, which they may not if the ledger was restored or cloned. One check is enough,
    /// because collectors spare them for as long as the lease lasts.
    async fn check_files(&mut self, files: &[WrittenFile], lease: Lease) -> Result<()> {
        if self.lease.is_some() {
            return Ok(());
        }
        let error = match self.write.lacks_any(self.storage.storage, files).await {
            Ok(false) => {
                self.lease = Some(lease);
                return Ok(());
            }
            Ok(true) => self.commit.intent.conflict("lost some of its new files"),
            Err(error) => error,
        };
        self.withdraw().await;
        Err(error)
    }

    /// The files have field ids, which must still mean what they did when the write was planned.
    pub(super) fn check_fit(&self, current: &TableMetadata) -> Result<()> {
        let (ours, theirs) = (&self.write.schema, current.current_schema());
        let is_there = |id: i32| {
            ours.field_by_id(id)
                .zip(theirs.field_by_id(id))
                .is_some_and(|(ours, theirs)| ours.name == theirs.name && ours.field_type == theirs.field_type)
        };
        let fits = match &self.write.base {
            Base::New(_) | Base::Truncate | Base::Alter(_) => true,
            Base::Append | Base::ChangeRows(_) | Base::Upkeep(Upkeep::Compaction(_)) => {
                let is_filled = |id| ours.field_by_id(id).is_some_and(|field| field.required);
                ours.as_struct().fields().iter().all(|field| is_there(field.id))
                    && theirs.as_struct().fields().iter().all(|field| !field.required || is_filled(field.id))
                    && current.partition_spec_by_id(self.write.spec.spec_id()).is_some_and(|it| *it == self.write.spec)
            }
            Base::Upkeep(_) => true,
            Base::Replace(replacement) | Base::Rewrite { replacement, .. } => {
                let is_taken = |id: &&i32| (replacement.last_column_id + 1..=current.last_column_id()).contains(*id);
                ours.field_id_to_fields().keys().filter(is_taken).all(|id| is_there(*id))
            }
        };
        fits.then_some(()).ok_or_else(|| self.commit.intent.conflict("got other columns"))
    }

    pub(super) async fn manifests(
        &mut self,
        table: &TableMetadata,
        files: &Arc<[WrittenFile]>,
    ) -> Result<Vec<ManifestFile>> {
        if files.iter().all(|file| file.deletes.is_some()) {
            return Ok(Vec::new());
        }
        let spec = if self.write.base.has_parent() { &self.write.spec } else { table.default_partition_spec() };
        let key = (spec.clone(), table.format_version());
        if let Some((_, manifests)) = self.manifests.as_ref().filter(|(made_for, _)| *made_for == key) {
            return Ok(manifests.clone());
        }
        let written = manifests::write(self.storage, table, spec, self.snapshot_id(), self.write, files).await?;
        Ok(self.manifests.insert((key, written)).1.clone())
    }

    /// Forgets all the manifests that the rounds have written, and returns their paths.
    fn take_manifests(&mut self) -> Vec<String> {
        let of_data = self.manifests.take().into_iter().flat_map(|(_, all)| all);
        let all = of_data.chain(self.rows.take_manifests()).chain(self.remover.take_manifests());
        let paths = all.chain(self.merger.take_manifests()).map(|manifest| manifest.manifest_path);
        paths.chain(self.outdated.drain(..)).collect()
    }

    /// Forgets all the lists and manifests that the rounds have written, and returns their paths.
    pub(super) fn take_files(&mut self) -> Vec<String> {
        let of_eraser = self.eraser.take().map_or_else(Vec::new, |mut it| it.take_files());
        [std::mem::take(&mut self.lists), self.take_manifests(), of_eraser].concat()
    }

    /// For when the table is known to have the write, as `table` shows. Removes what the rounds that lost have made.
    pub async fn tidy_up(mut self, table: &TableMetadata) {
        if let Some(eraser) = self.eraser.take() {
            Box::pin(eraser.tidy_up(table)).await;
        }
        let Some(winner) = table.snapshot_by_id(self.snapshot_id()).map(|it| &it.manifest_list) else { return };
        // A server may spell the path in its own way.
        let winner = self.lists.iter().find(|it| FileId::parse(it) == FileId::parse(winner)).unwrap_or(winner).clone();
        let mut manifests = HashSet::<_>::from_iter(self.take_manifests());
        self.named_by.get(&winner).into_iter().flatten().for_each(|named| _ = manifests.remove(named));
        let lists = self.lists.iter().filter(|list| **list != winner);
        for file in lists.chain(&manifests).collect_vec() {
            self.storage.remove(file).await;
        }
    }

    /// For when it is certain that the table will never have what this try has made.
    pub async fn withdraw(&mut self) {
        for file in self.take_files() {
            self.storage.remove(&file).await;
        }
    }
}

/// All that its list says of each, and any counts that it lacks.
pub(super) async fn manifests_of(
    storage: Files<'_>,
    table: &TableMetadata,
    parent: &Snapshot,
) -> Result<Vec<ManifestFile>> {
    let url = &parent.manifest_list;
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
