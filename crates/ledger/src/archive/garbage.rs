//! Deletes what the archive no longer needs, by whole batches and whole runs.

use std::collections::HashSet;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use holdfast_protocol::QueryId;
use object_store::path::Path;

use super::manifest::Manifest;
use super::{Summary, objects};
use crate::stored::unpack_inline;
use crate::{Ledger, LedgerError};

/// A batch whose queries have all expired.
pub struct ExpiredBatch(String);

/// For results and for summaries, the time before which this node has found none left. Some stores go on listing
/// empty folders.
#[derive(Default)]
pub struct Emptied([AtomicI64; 2]);

impl Ledger {
    /// The oldest of the batches whose results are garbage.
    pub async fn expired_batches(&self) -> Result<Vec<ExpiredBatch>, LedgerError> {
        let names = self.oldest_batches(objects::RESULTS, &self.archive.emptied.0[0], self.expired_by_us().await?);
        Ok(names.await?.into_iter().map(ExpiredBatch).collect())
    }

    /// The queries of a batch that have objects of their own, which should be deleted before it is.
    pub async fn queries_with_objects(&self, batch: &ExpiredBatch) -> Result<Vec<QueryId>, LedgerError> {
        let read =
            async { unpack_inline(objects::read_whole(&self.store, &objects::summaries(&batch.0)).await?).await };
        let summaries: Vec<Summary> = match read.await {
            Err(LedgerError::ArchiveLost(_) | LedgerError::Damaged(_)) => Vec::new(),
            summaries => summaries?,
        };
        Ok(summaries.into_iter().filter(|it| it.has_objects).map(|it| it.query.digest.id).collect())
    }

    pub async fn delete_results(&self, batch: ExpiredBatch) -> Result<(), LedgerError> {
        self.delete_objects(vec![objects::results(&batch.0)]).await
    }

    /// Frees the ids of the queries that ended by `cutoff_us`, and deletes their summaries and the runs that are not
    /// needed any more.
    ///
    /// Ids and runs are seen to once in each `grace`. A run that has been merged stays at least that long, for a
    /// backup that is under way, and one that is being written has that long to be published.
    pub async fn forget(&self, cutoff_us: i64, grace: Duration) -> Result<(), LedgerError> {
        let summaries = self.oldest_batches(objects::SUMMARIES, &self.archive.emptied.0[1], cutoff_us).await?;
        self.delete_objects(summaries.iter().map(|name| objects::summaries(name)).collect()).await?;

        let now_us = self.clock.earliest_us();
        let checkpoint = |mut manifest: Manifest, _| {
            let forgotten_by_us = manifest.forgotten_by_us.max(cutoff_us);
            manifest.runs.retain(|run| run.last_ended_at_us > forgotten_by_us);
            (now_us - manifest.checkpoint_us >= grace.as_micros() as i64).then(|| Manifest {
                forgotten_by_us,
                closed_before_us: manifest.checkpoint_us,
                checkpoint_us: now_us,
                checkpoint_runs: manifest.runs.iter().map(|run| run.name.clone()).collect(),
                runs: manifest.runs,
            })
        };
        let Some(before) = self.publish(checkpoint).await? else { return Ok(()) };
        self.require_version(before.version + 1).await?;

        let Manifest { runs, checkpoint_runs, checkpoint_us, .. } = &before.manifest;
        let kept: HashSet<&str> = runs.iter().map(|run| &run.name).chain(checkpoint_runs).map(String::as_str).collect();
        let is_garbage = |run: &str| !kept.contains(run) && objects::time_of(run).is_some_and(|at| at < *checkpoint_us);
        let listing = self.store.list(Some(&objects::RUNS.into())).map_ok(|object| object.location);
        let mut found: Vec<Path> = listing.try_collect().await?;
        found.retain(|object| object.parts().nth(2).is_some_and(|run| is_garbage(run.as_ref())));
        self.delete_objects(found).await
    }

    /// The batches up to `cutoff_us` in the first of the hourly folders that has any.
    async fn oldest_batches(
        &self,
        root: &str,
        emptied: &AtomicI64,
        cutoff_us: i64,
    ) -> Result<Vec<String>, LedgerError> {
        let folders = self.store.list_with_delimiter(Some(&root.into())).await?.common_prefixes;
        let dated = folders.into_iter().filter_map(|it| Some((objects::start_of_hour(it.filename()?)?, it)));
        let mut due =
            Vec::from_iter(dated.filter(|(start_us, _)| (emptied.load(Relaxed)..=cutoff_us).contains(start_us)));
        due.sort();
        for (start_us, folder) in due {
            emptied.fetch_max(start_us, Relaxed);
            let listed = self.store.list_with_delimiter(Some(&folder)).await?.objects;
            let names = listed.iter().filter_map(|object| object.location.filename());
            let names = names.filter(|name| objects::time_of(name).is_some_and(|at_us| at_us <= cutoff_us));
            let names = Vec::from_iter(names.map(String::from));
            if !names.is_empty() {
                return Ok(names);
            }
        }
        Ok(Vec::new())
    }

    async fn delete_objects(&self, objects: Vec<Path>) -> Result<(), LedgerError> {
        let mut deletions = self.store.delete_stream(stream::iter(objects).map(Ok).boxed());
        while let Some(deletion) = deletions.next().await {
            if !matches!(deletion, Err(object_store::Error::NotFound { .. })) {
                deletion?;
            }
        }
        Ok(())
    }
}
