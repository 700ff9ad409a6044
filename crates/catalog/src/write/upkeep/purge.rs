//! One try at `expire_snapshots`: the commit, and then the deletion of the files that only its snapshots had.
//!
//! Nothing is deleted before the table is seen to lack those snapshots. As a rule the files are then only listed as a
//! [`PendingDeletion`], which the collector finishes. If they go at once, they go before the manifests that name them, and
//! those before their lists, so the next try can finish the work of one that was cut short.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use holdfast_iceberg::ListSource;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::{Result, internal, unsupported};
use itertools::Itertools;

use super::expiry::{Candidate, Expiry};
use super::lost_references::LostReferences;
use super::{HistoryChange, Upkeep, check_owns_files};
use crate::Catalog;
use crate::iceberg::TableMetadata;
use crate::write::gate::{Gate, PendingDeletion, Reachable, Subject, check_disks, despite_expiry, placeholders};
use crate::write::{
    Base, Commit, Files, Intent, Operation, Settled, TableWrite, Unsettled, Verdict, Whereabouts, will_pass,
};

/// Of commits that give lost references back. Each may lose a race with another writer.
const MOST_RESTORATIONS: usize = 8;
/// For a table that has lost its name since the commit.
const LONGEST_SEARCH: Duration = Duration::from_secs(20);
/// Of another table, after the commit.
const LONGEST_DENIAL: Duration = Duration::from_secs(60);

impl Catalog {
    pub(super) async fn expire_and_purge(
        &self,
        commit: &Commit<'_>,
        write: &TableWrite,
        expiry: &Expiry,
    ) -> Result<Settled, Unsettled> {
        let mut files = commit.files.clone();
        if let Err(error) = self.check_can_purge(commit, write, expiry).await {
            let outcome = self.gate(commit).retry_or_refuse(commit, error).await;
            if commit.is_unsent() {
                return outcome;
            }
            // An earlier try may have been made, or may yet be. Given an error for files, the commit settles that, and sends no expiry.
            files = Err(match outcome {
                Err(unsettled) => unsettled.into_error(),
                // The code of an outage would have it wait.
                Ok(Settled { verdict: Verdict::Refused(error), .. }) if will_pass(&error) => {
                    QueryError { code: ErrorCode::CommitConflict, ..error }
                }
                Ok(Settled { verdict: Verdict::Refused(error), .. }) => error,
                Ok(_) => internal("a check that has failed is tried again or refused"),
            });
        }
        let mut intent = commit.intent.clone();
        if let Operation::Write(write) = &mut intent.operation
            && let Base::Upkeep(Upkeep::History { change: HistoryChange::Expiry(expiry), .. }) = &mut write.base
        {
            expiry.in_use = Some(Arc::new(commit.fence.in_use(commit.intent).await?));
        }
        let sparing = Commit { intent: &intent, files, note: commit.note.clone(), ..*commit };
        let settled = self.commit_to_metastore(&sparing).await?;
        if settled.verdict != Verdict::Applied {
            return Ok(settled);
        }
        // An error in place of the files says that the last try had too little memory.
        let purge = async {
            commit.files.clone().map(|_| despite_expiry(|| self.purge_expired(&sparing, write, expiry)))?.await
        };
        let purged = match purge.await {
            Err(error) if error.code == ErrorCode::TableNotFound => {
                self.check_went_with_table(commit, write, expiry).await
            }
            Err(error) if !commit.is_overdue => {
                Err(commit.unless_only_ours(commit.unless_peers_remain(error).await).await)
            }
            purged => purged,
        };
        match purged {
            Ok(files) => {
                tracing::info!(target = %intent, files, "the files of expired snapshots were deleted, or listed for that")
            }
            Err(error) if will_pass(&error) && !commit.is_overdue => return Err(Unsettled::InDoubt(error)),
            // The snapshots are gone, and only this code says of a statement that it failed and yet may have changed something.
            Err(error) => {
                let message = format!(
                    "the snapshots of '{intent}' were expired, but their files stay until remove_orphan_files deletes them: {}",
                    error.message
                );
                return Ok(Verdict::Refused(QueryError::new(ErrorCode::CommitUnknown, message)).into());
            }
        }
        Ok(settled)
    }

    /// For a table that is not found. It may have been dropped, or be under a name that cannot be loaded just now.
    async fn check_went_with_table(&self, commit: &Commit<'_>, write: &TableWrite, expiry: &Expiry) -> Result<usize> {
        let (intent, files) = (commit.intent, write.files(&self.readers.storage));
        // What becomes of a dropped table's files is for its drop to decide.
        if let Whereabouts::Nowhere = self.writable(&intent.catalog)?.whereabouts(intent, write, files.storage).await? {
            return Ok(0);
        }
        for list in expiry.candidates.iter().map(Candidate::list) {
            if let Some(file) = list.file()
                && files.storage.is_file(&files.address(file)?).await?
            {
                let code = if commit.lasted < LONGEST_SEARCH {
                    ErrorCode::CatalogUnavailable
                } else {
                    ErrorCode::TableNotFound
                };
                return Err(QueryError::new(code, "the table is no longer found in its catalog"));
            }
        }
        Ok(0)
    }

    /// Looks for what would stop the purge, while the statement can still fail without having changed anything.
    async fn check_can_purge(&self, commit: &Commit<'_>, write: &TableWrite, expiry: &Expiry) -> Result<()> {
        let (intent, storage) = (commit.intent, &self.readers.storage);
        commit.files.clone()?;
        if let Whereabouts::Here(table) = self.writable(&intent.catalog)?.whereabouts(intent, write, storage).await?
            && !intent.is_in(&table)
        {
            let table = Arc::<TableMetadata>::from(table);
            if !self.leaves_check_to_collector(intent, expiry) {
                self.gate(commit).check_neighbours(write.files(storage), table.clone()).await?;
            }
            write.files(storage).check_deletable(&table).await?;
            check_disks(write.files(storage), &table, expiry.candidates.iter().map(Candidate::list).collect()).await?;
        }
        Ok(())
    }

    /// Only the collector's check of the other tables decides what is deleted. The earlier ones tell a user of an obstacle, and
    /// cost a load of every table, so a job does without them.
    fn leaves_check_to_collector(&self, intent: &Intent, expiry: &Expiry) -> bool {
        expiry.is_automatic() && self.deletion_delay(intent).is_some_and(|it| !it.is_zero())
    }

    async fn purge_expired(&self, commit: &Commit<'_>, write: &TableWrite, expiry: &Expiry) -> Result<usize> {
        let (intent, files) = (commit.intent, write.files(&self.readers.storage));
        // No threshold is how rows are erased, so what earlier expiries have left waiting goes too.
        let waiting = match expiry.retention.is_zero() && !expiry.location.is_empty() {
            true => PendingDeletion::of_expiries(files, &expiry.location).await?,
            false => Vec::new(),
        };
        let mut own = self.gate(commit).survey_own(intent, files, self.load_with_references(intent, write)).await?;
        let table = &own.table().cloned().ok_or_else(|| internal("a live table has metadata"))?;
        let expired = expiry.candidates.iter().filter(|it| table.snapshot_by_id(it.id).is_none()).collect_vec();
        let pending = PendingDeletion::of(intent, files, &expiry.location);
        if self.leaves_check_to_collector(intent, expiry) {
            let (in_order, damage) = freed_by(&expired, files, table, own.reachable()).await?;
            let paths = own.unspared(&in_order.concat()).await;
            return match paths.is_empty() || pending.record(table, &paths).await? {
                true => damage.map_or(Ok(0), Err),
                false => Err(unsupported("the table's storage has refused the list of the files that wait")),
            };
        }
        // Every table could be read before the commit, so a denial is likely to pass.
        let mut survey = self.gate(commit).complete(own).await.map_err(|error| match error.code {
            ErrorCode::PermissionDenied if commit.lasted < LONGEST_DENIAL => {
                QueryError { code: ErrorCode::StoreUnavailable, ..error }
            }
            _ => error,
        })?;
        let (in_order, damage) = freed_by(&expired, files, table, survey.reachable()).await?;
        if self.deletion_delay(intent).is_some_and(|it| !it.is_zero()) && !expiry.location.is_empty() {
            let garbage = survey.sift_paths(&in_order.concat()).await;
            if garbage.is_empty() || pending.record(table, &garbage.paths()).await? {
                return damage.map_or(Ok(0), Err);
            }
        }
        let (placeholders, mut count) = (placeholders(files, table, &intent.token).await, 0);
        for file in &placeholders {
            // A full disk must not keep an expiry from making room.
            let _ = files.put(file, Bytes::new()).await;
        }
        for paths in in_order {
            count += survey.sift_paths(&paths).await.delete(files.storage).await?;
        }
        for pending in waiting {
            count += pending.finish_by(&survey).await?;
        }
        join_all(placeholders.iter().map(|file| files.remove(file))).await;
        damage.map_or(Ok(count), Err)
    }

    /// Deletes the files that an expiry has left waiting.
    pub(in crate::write) async fn finish_expiry(
        &self,
        intent: &Intent,
        write: &TableWrite,
        expiry: &Expiry,
        gate: Gate<'_>,
    ) -> Result<usize> {
        if expiry.location.is_empty() {
            return Ok(0);
        }
        let (metastore, files) = (self.writable(&intent.catalog)?, write.files(&self.readers.storage));
        let load = |earlier| async move {
            match metastore.whereabouts(intent, write, files.storage).await? {
                Whereabouts::Here(table) => {
                    check_disks(files, &table, expiry.candidates.iter().map(Candidate::list).collect()).await?;
                    Ok(Subject::Live(table.into()))
                }
                // Another engine has purged it, and knew nothing of these files.
                Whereabouts::Nowhere if metastore.has_other_writers() => {
                    Ok(Subject::Dropped { location: expiry.location.clone(), last: Some(earlier) })
                }
                _ => Err(QueryError::new(ErrorCode::TableNotFound, "the table has since left its catalog")),
            }
        };
        match PendingDeletion::of(intent, files, &expiry.location).finish(gate, intent, load).await {
            // They go with the table, if they may.
            Err(error) if error.code == ErrorCode::TableNotFound => Ok(0),
            finished => finished,
        }
    }

    /// The table after the expiry's commit, with any reference that this has cost it. If that fails, so does the purge.
    async fn load_with_references(&self, intent: &Intent, write: &TableWrite) -> Result<Subject> {
        let (metastore, files) = (self.writable(&intent.catalog)?, write.files(&self.readers.storage));
        let (mut table, mut restorations) = (self.load_expired(intent, write).await?, 0);
        while metastore.has_other_writers()
            && let Some(lost) = LostReferences::find(&[intent], files, &table).await?
        {
            if restorations == MOST_RESTORATIONS {
                return Err(lost.error());
            }
            match async { metastore.amend(intent, &table, &lost.updates(files, &table).await?).await }.await {
                Err(error) if error.code == ErrorCode::StoreUnavailable => return Err(error),
                outcome => {
                    tracing::warn!(target = %intent, ?outcome, "giving back a tag or branch that an expiry removed")
                }
            }
            (table, restorations) = (self.load_expired(intent, write).await?, restorations + 1);
        }
        Ok(Subject::Live(Arc::from(table)))
    }

    async fn load_expired(&self, intent: &Intent, write: &TableWrite) -> Result<Box<TableMetadata>> {
        let (metastore, storage) = (self.writable(&intent.catalog)?, &self.readers.storage);
        let Whereabouts::Here(table) = metastore.whereabouts(intent, write, storage).await? else {
            return Err(QueryError::new(ErrorCode::TableNotFound, "the table has since left its catalog"));
        };
        check_owns_files(intent, &table)?;
        // A version from before the candidates were made lacks them too, and a cache in front of a server may give one.
        if write.base.adds_snapshot() && !intent.is_in(&table) {
            return Err(intent.cannot_tell("its catalog has since shown it without the expiry"));
        }
        Ok(table)
    }
}

/// The files of these expired snapshots that `needed` does not lead to, in the order of their deletion. The error is that of a
/// damaged list or manifest, whose files are missing from them.
async fn freed_by(
    expired: &[&Candidate],
    files: Files<'_>,
    table: &TableMetadata,
    needed: &Reachable,
) -> Result<([Vec<String>; 4], Option<QueryError>)> {
    let lists = expired.iter().map(|it| it.list()).collect_vec();
    let statistics = expired.iter().flat_map(|it| it.statistics.clone()).collect_vec();
    check_disks(files, table, lists.clone()).await?;
    let beyond = needed.beyond(files, lists.clone()).await?;
    let lists = lists.iter().filter_map(ListSource::file).map(str::to_owned).collect();
    Ok(([beyond.contents, beyond.manifests, statistics, lists], beyond.damage))
}
