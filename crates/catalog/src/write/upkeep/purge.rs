//! One try at `expire_snapshots`: the commit, and then the deletion of the files that only its snapshots had.
//!
//! Nothing is deleted before the table is seen to lack those snapshots. Files go before the manifests that name them, and
//! those before their lists, so the next try can finish the work of one that was cut short.

use std::sync::Arc;

use holdfast_tables::error::Result;
use itertools::Itertools;

use super::expiry::Expiry;
use super::reachable::{Reachable, despite_expiry};
use super::{HistoryChange, Upkeep, check_owns_files, folders_of};
use crate::Catalog;
use crate::write::{Base, Commit, Operation, Settled, TableWrite, Unsettled, Verdict, Whereabouts, will_pass};

impl Catalog {
    pub(super) async fn expire_and_purge(
        &self,
        commit: &Commit<'_>,
        write: &TableWrite,
        expiry: &Expiry,
    ) -> Result<Settled, Unsettled> {
        let mut intent = commit.intent.clone();
        if let Operation::Write(write) = &mut intent.operation
            && let Base::Upkeep(Upkeep::History { change: HistoryChange::Expiry(expiry), .. }) = &mut write.base
        {
            expiry.in_use = Arc::new(commit.fence.in_use(commit.intent).await?);
        }
        let sparing = Commit { intent: &intent, files: commit.files.clone(), note: commit.note.clone(), ..*commit };
        let settled = self.commit_to_metastore(&sparing).await?;
        if settled.verdict != Verdict::Applied {
            return Ok(settled);
        }
        // An error in place of the files says that the last try had too little memory.
        let purge =
            async { commit.files.clone().map(|_| despite_expiry(|| self.purge_expired(commit, write, expiry)))?.await };
        match purge.await {
            Ok(files) => tracing::info!(target = %intent, files, "the files of expired snapshots were deleted"),
            Err(error) if will_pass(&error) && !commit.is_overdue => return Err(Unsettled::InDoubt(error)),
            // The snapshots are gone, so the statement must not fail.
            Err(error) => tracing::warn!(%error, target = %intent, "expired snapshots have left orphan files"),
        }
        Ok(settled)
    }

    async fn purge_expired(&self, commit: &Commit<'_>, write: &TableWrite, expiry: &Expiry) -> Result<usize> {
        let (intent, storage) = (commit.intent, &self.readers.storage);
        let Whereabouts::Here(table) = self.writable(&intent.catalog)?.whereabouts(intent, write, storage).await?
        else {
            return Ok(0);
        };
        check_owns_files(intent, &table)?;
        // A version from before the candidates were made lacks them too, and a cache in front of a server may give one.
        if write.base.adds_snapshot() && !intent.is_in(&table) {
            return Err(intent.cannot_tell("its catalog has since shown it without the expiry"));
        }
        let (table, files) = (Arc::new(*table), write.files(storage));
        // A query may have asked for an old snapshot since the last look.
        let in_use = commit.fence.in_use(intent).await?;
        let removed = expiry.candidates.iter().filter(|it| table.snapshot_by_id(it.id).is_none());
        let (pinned, expired): (Vec<_>, Vec<_>) = removed.partition(|it| in_use.snapshots.contains(&it.id));
        if expired.is_empty() {
            return Ok(0);
        }

        let mut reachable = Reachable::of_table(files, table.clone()).await?;
        reachable.add_lists(&pinned.iter().map(|it| it.manifest_list.as_str()).collect_vec(), None).await?;
        let named = expired.iter().flat_map(|it| it.statistics.iter().chain([&it.manifest_list]));
        let named = named.filter(|path| !reachable.contains(path)).cloned().collect_vec();
        let garbage =
            reachable.add_lists(&expired.iter().map(|it| it.manifest_list.as_str()).collect_vec(), None).await?;

        // A manifest may name any file, such as one that was imported from another table.
        let folders = folders_of(table.location(), |name| table.property(name)).into_iter();
        let folders = folders.chain([table.location().into()]).filter_map(|it| files.address(&it).ok()).collect_vec();
        let mut count = 0;
        for paths in [garbage.contents, garbage.manifests, named] {
            let addresses = paths.iter().filter_map(|path| files.address(path).ok());
            let own =
                addresses.filter_map(|it| Some((folders.iter().position(|own| it.below(own).is_some())?, it.path)));
            for (folder, paths) in own.into_group_map() {
                count += self.delete(&folders[folder], paths).await?;
            }
        }
        Ok(count)
    }
}
