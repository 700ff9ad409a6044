//! Retired queries in the store: a log-structured merge tree whose memtable is the ledger's `ended/`.
//!
//! ```text
//! ledger   ended/<query> ──batch──▶  store   archive/results/<hour>/<name>     logs and small results, until they expire
//!          manifest/<version> ──┐            archive/summaries/<hour>/<name>   text, user and cost, until ids are forgotten
//!          cluster/purged       └─names──▶   archive/runs/<name>/              sorted ids and listings, merged as they grow
//! ```
//!
//! These invariants keep an id from running twice, and a deposed owner from reviving a log:
//!
//! 1. A query's keys are purged from the ledger only after a manifest has the query, and `cluster/purged` has been
//!    raised to that manifest's version, or [deleted](deferred).
//! 2. Whoever takes a missing `ended/<query>` to mean "not retired" reads `cluster/purged` afterwards, and looks the
//!    id up in a manifest of that version or a later one, or in the latest if the mark is missing. A write makes the version its condition.
//! 3. Objects never change, and all that they say is true. So any number of coordinators may archive or merge at once,
//!    and stop at any point. That only leaves duplicates and garbage.

mod batch;
mod bloom;
mod deferred;
mod garbage;
mod manifest;
mod merge;
mod objects;
mod restore;
mod results;
mod run;
mod run_writer;
#[cfg(test)]
mod simulation;

use std::cmp::Reverse;
use std::sync::Arc;

pub use batch::Summary;
use futures::{StreamExt, TryStreamExt, stream};
pub use garbage::ExpiredBatch;
use holdfast_protocol::QueryId;
use object_store::ObjectStore;
use parking_lot::Mutex;

pub(crate) use self::deferred::IS_FROZEN;
pub(crate) use self::manifest::View;
use self::results::ResultsReader;
pub(crate) use self::run::Entry;
use self::run::RunReader;
use crate::kv::Pair;
use crate::retire::Remains;
use crate::{Ledger, LedgerError, format, keys};

const RUNS_AT_ONCE: usize = 32;

pub(crate) struct Archive {
    /// The latest manifest that this node uses.
    view: Mutex<Arc<View>>,
    reader: RunReader,
    results: ResultsReader,
    emptied: garbage::Emptied,
}

impl Archive {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        let (reader, results) = (RunReader::new(store.clone()), ResultsReader::new(store));
        Self { view: Mutex::default(), reader, results, emptied: Default::default() }
    }

    pub fn view(&self) -> Arc<View> {
        self.view.lock().clone()
    }

    /// Looks in the runs that have queries which were archived by `version`.
    async fn find(&self, view: &View, version: u64, query: &QueryId) -> Result<Option<Entry>, LedgerError> {
        let key = keys::ended(query);
        let runs = view.runs.iter().filter(|run| run.info.first_version <= version && self.reader.may_have(run, &key));
        let lookups = Vec::from_iter(runs.map(|run| self.reader.get(run, &key)));
        let found: Vec<_> = stream::iter(lookups).buffer_unordered(RUNS_AT_ONCE).try_collect().await?;
        let remembered = found.into_iter().flatten().filter(|it| it.ended_at_us > view.manifest.forgotten_by_us);
        Ok(remembered.max_by_key(Entry::precedence))
    }
}

impl Ledger {
    /// Finds a query if it was archived by manifest `version`. A fresh id normally costs no request.
    pub(crate) async fn find_archived(&self, query: &QueryId, version: u64) -> Result<Option<Entry>, LedgerError> {
        let view = self.archive.view();
        if view.version >= version {
            match self.archive.find(&view, version, query).await {
                // A later manifest may have forgotten the id, or merged away a run that has since been deleted.
                Ok(Some(_)) | Err(LedgerError::ArchiveLost(_)) => {}
                other => return other,
            }
        }
        self.archive.find(&*self.latest_view().await?, version, query).await
    }

    /// Finds a query whose keys may have been purged, given what was read of `cluster/purged` after those.
    pub(crate) async fn find_purged(&self, query: &QueryId, purged: Option<u64>) -> Result<Option<Entry>, LedgerError> {
        match purged {
            Some(version) => self.find_archived(query, version).await,
            None => self.find_archived(query, self.latest_view().await?.version).await,
        }
    }

    /// The value that `ended/<query>` had.
    pub(crate) async fn archived_remains(&self, entry: Entry, expired_by_us: i64) -> Result<Remains, LedgerError> {
        let Some(place) = entry.remains.filter(|_| entry.ended_at_us > expired_by_us) else {
            return Ok(Remains::Tombstone { user: entry.user });
        };
        match self.archive.results.read(&entry.batch, place).await {
            Err(LedgerError::ArchiveLost(_)) if entry.ended_at_us <= self.expired_by_us().await? => {
                Ok(Remains::Tombstone { user: entry.user })
            }
            Err(LedgerError::ArchiveLost(object)) => Err(LedgerError::ResultsLost(object)),
            bytes => format::decode(&bytes?),
        }
    }

    /// The first `limit` archived listing keys with this prefix, of queries that ended after `since_us`.
    pub(crate) async fn archived_listing(
        &self,
        prefix: &str,
        since_us: i64,
        limit: usize,
    ) -> Result<Vec<Pair>, LedgerError> {
        let view = self.latest_view().await?;
        let mut runs = Vec::from_iter(view.runs.iter().filter(|run| run.info.last_ended_at_us > since_us));
        runs.sort_by_key(|run| Reverse(run.info.last_ended_at_us));
        let mut found: Vec<Entry> = Vec::new();
        for some in runs.chunks(4) {
            if found.get(limit - 1).is_some_and(|last| last.ended_at_us > some[0].info.last_ended_at_us) {
                break;
            }
            let scans = some.iter().map(|run| self.archive.reader.scan(run, prefix, limit));
            found.extend(futures::future::try_join_all(scans).await?.into_iter().flatten());
            found.retain(|entry| entry.ended_at_us > since_us);
            found.sort_by(|a, b| a.key.cmp(&b.key));
            found.dedup_by(|a, b| a.key == b.key);
            found.truncate(limit);
        }
        Ok(found.into_iter().map(|entry| Pair { key: entry.key, value: entry.digest }).collect())
    }
}
