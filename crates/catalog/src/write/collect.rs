//! Removing what writes leave behind.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use holdfast_commit::Note;
use holdfast_protocol::{AttemptId, ErrorCode, NodeId, QueryId, keys};
use holdfast_store::Address;
use holdfast_tables::error::Result;
use holdfast_tables::storage::parse_address;
use itertools::Itertools;
use object_store::path::Path;

use super::gate::{Garbage, Gate, PendingDeletion, Queries, Subject, despite_expiry};
use super::lease::{is_marker, list_stem};
use super::{Base, Files, Intent, Leases, Operation, TableWrite, Verdict, Whereabouts, will_pass};
use crate::Catalog;
use crate::iceberg::{TableMetadata, metadata_version, read_metadata};

/// Nobody watches an automatic expiry. If it has cost another engine a tag, somebody needs time to notice and recover the rows.
const DELAY_OF_JOBS_THROUGH_REST: Duration = Duration::from_hours(24);

/// What the ledger says of a write that has ended.
#[derive(Clone, Copy)]
pub struct Ended<'a> {
    pub query: &'a QueryId,
    pub is_applied: bool,
    /// Whether it ended with `COMMIT_UNKNOWN`, so that a request of it may have arrived, or may yet.
    pub is_unknown: bool,
    /// The owner that has ended its commit, and so holds no lease on its files any more.
    pub by: Option<NodeId>,
    /// The last note that its commit made.
    pub note: &'a [u8],
    /// Whether it was left to the cluster of which this one is a copy, so that the ledger cannot know its outcome.
    pub is_foreign: bool,
    /// Whether it ended so long ago that files which still cannot be shown to be garbage are left for good.
    pub is_overdue: bool,
    /// Whether its [deletion delay](Catalog::deletion_delay) has passed.
    pub is_due: bool,
}

/// The outcome of [`Catalog::collect`].
pub enum Collected {
    /// So many files were removed.
    Files(usize),
    /// Nothing can be removed yet, since a clone of the cluster may be committing the write, or a gateway replaying it.
    NotYet,
}

fn writer_of(path: &Path) -> Option<AttemptId> {
    keys::writer_of(path.filename()?)
}

impl Catalog {
    /// For a write that has ended. It looks only in the write's own folder, and only at names that the engine made.
    /// The ledger says which are garbage, and the table must agree.
    pub async fn collect(
        &self,
        intent: &Intent,
        ended: Ended<'_>,
        is_garbage: impl Fn(AttemptId) -> bool,
        queries: &dyn Queries,
    ) -> Result<Collected> {
        if let Operation::Unload(export) = &intent.operation {
            return export.collect(intent, &self.readers.storage).await.map(Collected::Files);
        }
        let Operation::Write(write) = &intent.operation else { return Ok(Collected::Files(0)) };
        self.remove_ticket(intent).await;
        let folder = write.files(&self.readers.storage).address(&write.folder)?;
        let files = self.readers.storage.descendants(&folder).await?.into_iter().map(|file| file.location);
        let (mut markers, mut garbage): (Vec<_>, Vec<_>) = files.partition(is_marker);
        garbage.retain(|path| writer_of(path).is_some_and(&is_garbage));
        let count = garbage.len();
        let unnamed = async {
            if !ended.is_applied && (count > 0 || !ended.is_foreign) {
                // It is ruled out even without files, since a clone could write some of its own.
                let verdict = self.writable(&intent.catalog)?.rule_out(intent, ended.query).await;
                if count > 0 && self.may_be_committed(intent, write, ended, verdict, &mut garbage, &mut markers).await?
                {
                    return Ok(None);
                }
            }
            let files = Vec::from_iter(garbage.into_iter().map(|path| folder.at(path)));
            despite_expiry(|| self.unnamed(intent, write, ended, files.clone(), self.gate(queries))).await.map(Some)
        };
        let removed = match unnamed.await {
            Err(error) if !will_pass(&error) => {
                tracing::warn!(%error, folder = write.folder, "files are kept, as their table cannot be read");
                // A denial may pass, or be meant for this coordinator alone.
                let may_pass = error.code == ErrorCode::PermissionDenied && !ended.is_overdue;
                return Ok(if may_pass { Collected::NotYet } else { Collected::Files(0) });
            }
            Err(error) => return Err(error),
            Ok(None) => return Ok(Collected::NotYet),
            Ok(Some(garbage)) => garbage.delete(&self.readers.storage).await?,
        };
        // Until the files are gone, another collector may be relying on a marker.
        if removed == count {
            Garbage::unpublished(markers.into_iter().map(|path| folder.at(path))).delete(&self.readers.storage).await?;
        } else {
            tracing::warn!(folder = write.folder, "files that the ledger has given up are kept: a table may have them");
        }
        self.remove_landmark(intent).await;
        // Not every service lists them, and credentials that were vended for the table are not used for this.
        let uploads = holdfast_store::UnfinishedUploads::find(&write.folder, SystemTime::now());
        if let Err(error) = async { uploads.await?.remove(|path| writer_of(path).is_some()).await }.await {
            tracing::debug!(%error, folder = write.folder, "unfinished uploads were not collected");
        }
        Ok(Collected::Files(removed))
    }

    /// Whether another cluster may be about to commit the write, or a gateway may replay its request. If not, none can
    /// commit what remains in `garbage` while the marker stands, which is added to `markers`.
    ///
    /// `verdict` is what ruling the write out has given. If that has failed, leases decide, since a warehouse whose disk is
    /// full may take an empty marker, but no record.
    async fn may_be_committed(
        &self,
        intent: &Intent,
        write: &TableWrite,
        ended: Ended<'_>,
        verdict: Result<Option<Verdict>>,
        garbage: &mut Vec<Path>,
        markers: &mut Vec<Path>,
    ) -> Result<bool> {
        let storage = &self.readers.storage;
        let table = match (self.whereabouts_of_ended(intent, write).await?, &write.base) {
            (Whereabouts::Unknown, _) => {
                tracing::warn!(folder = write.folder, "files are kept, as another catalog may have their table");
                garbage.clear();
                return Ok(false);
            }
            _ if matches!(verdict, Ok(Some(_))) => return Ok(false),
            (_, Base::New(staged)) => staged.clone(),
            (Whereabouts::Here(table), _) if !intent.is_in(&table) => table,
            _ => return Ok(false),
        };
        if Note::decode(ended.note)?.replayable_on.is_some_and(|it| it.main == table.current_snapshot_id()) {
            // The table may never change, and the ledger does not keep the write for ever. The files are then orphans.
            if ended.is_overdue {
                garbage.clear();
            }
            return Ok(!ended.is_overdue);
        }
        let marker = write.marker(garbage);
        let path = write.files(storage).address(&marker)?.path;
        if !markers.contains(&path) {
            markers.push(path);
        }
        match write.close_leases(storage, &marker, &table, intent.snapshot_id(), ended.by).await {
            Err(error) if !will_pass(&error) => {
                tracing::warn!(%error, folder = write.folder, "cannot rule out that a clone commits these files");
                Ok(true)
            }
            // No `main` stops a late commit of a new table, so it waits for its refusal if it can have one.
            Ok(Leases::Expired) => Ok(verdict.is_err() && matches!(write.base, Base::New(_))),
            leases => Ok(leases? == Leases::Held),
        }
    }

    /// Those of the files that no table has.
    ///
    /// A ledger that was restored may have given up a write that was committed, and whose files other tables share by now.
    /// So the gate decides, unless the table's history shows them to be unpublished, or the table was never created.
    async fn unnamed(
        &self,
        intent: &Intent,
        write: &TableWrite,
        ended: Ended<'_>,
        mut files: Vec<Address>,
        gate: Gate<'_>,
    ) -> Result<Garbage> {
        if files.is_empty() {
            return Ok(Garbage::default());
        }
        let storage = &self.readers.storage;
        let subject = match self.whereabouts_of_ended(intent, write).await? {
            Whereabouts::Here(table) if write.was_never_in(intent, &table) => return Ok(Garbage::unpublished(files)),
            Whereabouts::Here(ref table) if let Some(snapshot) = table.snapshot_by_id(intent.snapshot_id()) => {
                // A list of the very owner that ended this log has this log's winners, and no other file of the write.
                let is_of_this_log =
                    |owner| snapshot.manifest_list.contains(&format!("{}-", list_stem(snapshot.snapshot_id, owner)));
                let named = match write.named_in(storage, table, snapshot.snapshot_id).await {
                    Err(error) if !will_pass(&error) && ended.is_applied && ended.by.is_some_and(is_of_this_log) => {
                        Default::default()
                    }
                    named => named?,
                };
                files.retain(|file| file.path.filename().is_some_and(|name| !named.contains(name)));
                return Ok(Garbage::unpublished(files));
            }
            Whereabouts::Here(table) => Subject::Live(table.into()),
            Whereabouts::Nowhere if matches!(write.base, Base::New(_)) && !ended.is_foreign => {
                return Ok(Garbage::unpublished(files));
            }
            Whereabouts::Nowhere => {
                let location = write.folder.rsplit_once("/data/").map_or(&*write.folder, |it| it.0);
                let folder = write.files(storage).address(&format!("{location}/metadata"))?;
                let last = self.last_metadata(&self.files_in(&folder).await?).await?;
                Subject::Dropped { location: write.folder.clone(), last }
            }
            Whereabouts::Unknown => return Ok(Garbage::default()),
        };
        Ok(gate.survey(intent, write.files(storage), async { Ok(subject) }).await?.sift(files).await)
    }

    /// A dropped table whose files are waiting looks like one that another catalog has taken over, but for their list.
    async fn whereabouts_of_ended(&self, intent: &Intent, write: &TableWrite) -> Result<Whereabouts> {
        let files = write.files(&self.readers.storage);
        let found = self.writable(&intent.catalog)?.whereabouts(intent, write, files.storage).await?;
        if let (Whereabouts::Unknown, Some((location, _))) = (&found, write.folder.rsplit_once("/data/"))
            && PendingDeletion::shows_dropped(files, location, &write.uuid).await?
        {
            return Ok(Whereabouts::Nowhere);
        }
        Ok(found)
    }

    /// For a write that has ended with a certain outcome.
    pub async fn tidy(&self, intent: &Intent, ended: Ended<'_>, queries: &dyn Queries) -> Result<()> {
        if self.metastore.external_tables().is_some() || intent.unloads() {
            return Ok(());
        }
        let gate = Gate { is_due: ended.is_due, ..self.gate(queries) };
        self.writable(&intent.catalog)?.tidy(intent, ended, &self.readers.storage, gate).await
    }

    /// How long after its end the files that a statement frees are deleted. `None` if it leaves none to [`Self::purge`].
    pub fn deletion_delay(&self, intent: &Intent) -> Option<Duration> {
        match intent.expiry() {
            Some((write, expiry)) if expiry.is_automatic() && write.base.adds_snapshot() => {
                Some(self.deletion_delay.max(DELAY_OF_JOBS_THROUGH_REST))
            }
            Some((_, expiry)) => (!expiry.retention.is_zero()).then(|| self.deletion_delay.min(expiry.retention)),
            None => intent.drops().then_some(self.deletion_delay),
        }
    }

    /// Removes the files of what the intent has expired or dropped, unless [`Self::tidy`] does that.
    pub async fn purge(&self, intent: &Intent, queries: &dyn Queries) -> Result<usize> {
        if let Some((write, expiry)) = intent.expiry() {
            let count = despite_expiry(|| self.finish_expiry(intent, write, expiry, self.gate(queries))).await?;
            if count > 0 && expiry.is_automatic() && !write.base.adds_snapshot() {
                self.collect_metadata_after_expiry(intent, expiry.retention, queries).await;
            }
            return Ok(count);
        }
        let dropped = match &intent.operation {
            Operation::Drop(relation) => vec![relation],
            Operation::DropSchemaCascade(members) => members.values().collect(),
            _ => Vec::new(),
        };
        let (storage, mut count) = (&self.readers.storage, 0);
        for relation in dropped {
            let abandoned = self.writable(&intent.catalog)?.abandoned_folder(intent, relation).await?;
            let Some((folder, last_file)) = abandoned else { continue };
            let (files, last_file) = (self.files_in(&folder).await?, parse_address(&last_file)?);
            // Another catalog may have taken the table over. Its later versions do not speak for the one that was dropped.
            let version = |file: &Address| metadata_version(file.path.filename()?);
            let versions = files.iter().filter(|file| version(file).is_some()).cloned();
            let (own, later): (Vec<_>, Vec<_>) =
                versions.partition(|it| *it == last_file || version(it) < version(&last_file));
            if files.is_empty() || (!later.is_empty() && !own.contains(&last_file)) {
                continue;
            }
            let location = relation.location.clone();
            let load = async { Ok(Subject::Dropped { location, last: self.last_metadata(&own).await? }) };
            let survey = self.gate(queries).survey(intent, Files { storage, grant: None }, load).await?;
            count += survey.sift_listing(files).await?.delete(storage).await?;
        }
        Ok(count)
    }

    async fn files_in(&self, folder: &Address) -> Result<Vec<Address>> {
        Ok(self.readers.storage.descendants(folder).await?.into_iter().map(|file| folder.at(file.location)).collect())
    }

    /// The latest metadata among the files of a dropped table. A view has none, and a table may be dropped for being damaged.
    async fn last_metadata(&self, files: &[Address]) -> Result<Option<Arc<TableMetadata>>> {
        let versions = files.iter().filter_map(|file| Some((metadata_version(file.path.filename()?)?, file)));
        for (_, file) in versions.sorted_by_key(|(version, _)| *version).rev() {
            match read_metadata(&self.readers.storage, file).await {
                Err(error) if error.code == ErrorCode::CorruptFile => {}
                read => return Ok(Some(Arc::new(read?))),
            }
        }
        Ok(None)
    }
}
