//! Fits the archive to a store that was restored.
//!
//! A backup of a running cluster can miss any run, however old its queries: the runs that it has listed are merged and
//! deleted before it copies them. But a batch's results and summaries stay until they expire, and a run is only their
//! index. So the batches that no run leads to are indexed again.

use std::collections::{HashSet, VecDeque};

use futures::{StreamExt, TryStreamExt, stream};

use super::batch::{Batch, Retired};
use super::manifest::{Manifest, RunInfo};
use super::objects::{self, Place};
use super::run::Run;
use super::{Entry, Summary, merge};
use crate::kv::Read;
use crate::stored::unpack_inline;
use crate::{Ledger, LedgerError, format, keys};

/// A restored run with more entries than this is not merged again.
const LARGE_RUN_ENTRIES: u64 = 1 << 20;
/// Bounds the memory that a new run takes while it is sorted.
const NEW_RUN_ENTRIES: usize = 1 << 18;
const BATCHES_AT_ONCE: usize = 8;

/// A run that the store has whole.
struct WholeRun {
    info: RunInfo,
    /// The batches of which it has every query.
    batches: HashSet<String>,
}

impl Ledger {
    /// Refuses a store that lacks a part of any run that the manifest names.
    pub(crate) async fn check_store_has_archive(&self) -> Result<(), LedgerError> {
        for run in &self.latest_view().await?.manifest.runs {
            self.verify_run(&run.name).await?.ok_or(LedgerError::OldStore)?;
        }
        Ok(())
    }

    /// Makes the manifest lead to every query that the store has, and to nothing that it lacks. Returns the names of
    /// the runs that it lacks.
    pub(crate) async fn fit_archive_to_store(&self) -> Result<Vec<String>, LedgerError> {
        let view = self.latest_view().await?;
        let (mut runs, mut lost, mut indexed) = (Vec::new(), Vec::new(), HashSet::new());
        for run in &view.manifest.runs {
            match self.verify_run(&run.name).await? {
                Some(whole) => {
                    runs.push(run.clone());
                    indexed.extend(whole.batches);
                }
                None => lost.push(format!("{}/{}", objects::RUNS, run.name)),
            }
        }
        let mut unindexed = self.batches_since(view.manifest.forgotten_by_us).await?;
        unindexed.retain(|batch| !indexed.contains(batch));
        if lost.is_empty() && unindexed.is_empty() {
            return Ok(lost);
        }
        // These may be what a lost run was merged from. Only a run has late acknowledgements, and the ids of tombstones.
        for folder in self.store.list_with_delimiter(Some(&objects::RUNS.into())).await?.common_prefixes {
            let name = folder.filename().unwrap_or_default();
            if objects::time_of(name).is_some()
                && view.manifest.runs.iter().all(|run| run.name != name)
                && let Some(whole) = self.verify_run(name).await?
            {
                unindexed.retain(|batch| !whole.batches.contains(batch));
                runs.push(whole.info);
            }
        }
        runs.extend(self.index_again(&unindexed).await?);
        if view.version == 0 {
            // The ledger is older than its archive.
            self.migrate().await?;
        }
        self.publish(|manifest, _| Some(Manifest { runs: runs.clone(), ..manifest })).await?;
        self.latest_view().await.map(|_| lost)
    }

    async fn batches_since(&self, time_us: i64) -> Result<Vec<String>, LedgerError> {
        let listed: Vec<_> = self.store.list(Some(&objects::SUMMARIES.into())).try_collect().await?;
        let names = listed.iter().filter_map(|object| object.location.filename());
        Ok(names.filter(|name| objects::time_of(name).is_some_and(|at_us| at_us > time_us)).map(String::from).collect())
    }

    /// Writes runs for these batches. A query that the ledger still has is left to be archived, and audited, from there.
    async fn index_again(&self, batches: &[String]) -> Result<Vec<RunInfo>, LedgerError> {
        let [retired] = self.kv.read_each([Read::Keys(keys::ENDED.into())]).await?;
        let retired: HashSet<String> = retired.into_iter().map(|pair| pair.key).collect();
        let mut read = stream::iter(batches).map(|batch| self.entries_of(batch)).buffered(BATCHES_AT_ONCE);
        let (mut runs, mut entries) = (Vec::new(), Vec::new());
        while let Some(more) = read.try_next().await? {
            entries.extend(more.into_iter().filter(|entry| !retired.contains(&entry.key)));
            if entries.len() >= NEW_RUN_ENTRIES {
                runs.push(self.write_run(std::mem::take(&mut entries)).await?);
            }
        }
        if !entries.is_empty() {
            runs.push(self.write_run(entries).await?);
        }
        Ok(runs)
    }

    /// The entries that a batch had. Its summaries and its results have the queries in the same order.
    async fn entries_of(&self, name: &str) -> Result<Vec<Entry>, LedgerError> {
        let summaries =
            async { unpack_inline(objects::read_whole(&self.store, &objects::summaries(name)).await?).await };
        let summaries: Vec<Summary> = unless_lost(summaries.await)?.unwrap_or_default();
        let results = objects::read_whole(&self.store, &objects::results(name)).await;
        let values = unless_lost(results.and_then(format::split_values))?.filter(|it| it.len() == summaries.len());
        let (mut values, mut batch) = (VecDeque::from(values.unwrap_or_default()), Batch::default());
        let archived_at_us = objects::time_of(name).unwrap_or_default();
        for Summary { query, acknowledged, .. } in summaries {
            let (id, user, value) = (query.digest.id, query.digest.user, values.pop_front().unwrap_or_default());
            let (retired, contents) =
                self.open_retired(Retired { id: id.clone(), value: value.clone(), acknowledged }).await?;
            if contents.is_log() {
                batch.add(retired, contents, archived_at_us);
            } else {
                // Its result has expired or is lost. The id stays taken, so that a write is not made again.
                batch.results.extend_from_slice(&value);
                let (key, remains) = (keys::ended(&id), Some(Place::NOWHERE));
                batch.entries.push(Entry { key, user, remains, ended_at_us: archived_at_us, ..Entry::default() });
            }
        }
        Ok(batch.entries.into_iter().map(|entry| Entry { batch: name.into(), ..entry }).collect())
    }

    /// Reads all of a run. `None` if a part is missing or damaged.
    async fn verify_run(&self, name: &str) -> Result<Option<WholeRun>, LedgerError> {
        let run = Run::new(RunInfo { name: name.into(), ..RunInfo::default() });
        let read = async {
            let mut entries = self.archive.reader.entries(&run).await?.boxed();
            let (mut info, mut batches, mut count) = (run.info.clone(), HashSet::new(), 0);
            while let Some(entry) = entries.try_next().await? {
                (info.last_ended_at_us, count) = (info.last_ended_at_us.max(entry.ended_at_us), count + 1);
                // A late acknowledgement names its batch too, but only in the entry of its id.
                if entry.key.starts_with(keys::HISTORY) {
                    batches.insert(entry.batch);
                }
            }
            info.level = if count > LARGE_RUN_ENTRIES { merge::TOP_LEVEL } else { 0 };
            Ok(WholeRun { info, batches })
        };
        unless_lost(read.await)
    }
}

fn unless_lost<T>(read: Result<T, LedgerError>) -> Result<Option<T>, LedgerError> {
    match read {
        Err(LedgerError::ArchiveLost(_) | LedgerError::Damaged(_)) => Ok(None),
        read => read.map(Some),
    }
}
