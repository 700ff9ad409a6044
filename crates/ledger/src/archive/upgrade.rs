//! Begins the archive on a ledger that earlier releases may have used, and fits it to a store that was restored.
//!
//! An earlier release knows an id only by its key in the ledger, and would run an archived one again. So the archive
//! begins when the last such coordinator has gone, and shuts them out with the one thing that they all check, at start
//! and twice a second: the verdict that a ledger has gone back in time. What they have retired is then archived like
//! any other query.
//!
//! One that wakes from a pause may work for half a second before it sees the verdict. So a silent one is remembered and
//! waited for, and the store gets a sequence number that stops the commits of one that wakes later still.

use futures::{StreamExt, TryStreamExt};
use holdfast_protocol::{Heartbeat, QueryId};
use sha2::{Digest, Sha256};

use super::manifest::{FIRST_VERSION, Manifest, RunInfo};
use super::run::Run;
use super::{merge, objects};
use crate::condemnation::UNNAMED_VERDICT;
use crate::heartbeats::knows_archive;
use crate::kv::{Read, Write};
use crate::{Ledger, LedgerError, format, keys};

/// The queue in which earlier releases kept tombstones until they were forgotten.
const GRAVES: &str = "graves/";
/// A restored run with more entries than this is not merged again.
const LARGE_RUN_ENTRIES: u64 = 1 << 20;

/// The key by which earlier releases counted a tombstone against its user's share.
pub fn tombstone_counter(query: &QueryId, user: &str) -> String {
    format!("user-graves/{}.{query}", hex::encode(&Sha256::digest(user)[..8]))
}

impl Ledger {
    /// Whether earlier releases have been shut out, as far as this node has heard.
    pub fn has_archive(&self) -> bool {
        self.archive.view().version > FIRST_VERSION
    }

    /// The last heartbeats of coordinators that cannot read the archive.
    pub async fn heartbeats_of_earlier_releases(&self) -> Result<Vec<Heartbeat>, LedgerError> {
        let [pairs] = self.kv.read_each([Read::all(keys::HEARTBEAT)]).await?;
        let earlier = pairs.iter().filter(|pair| !knows_archive(&pair.value));
        Ok(earlier.filter_map(|pair| format::decode(&pair.value).ok()).collect())
    }

    /// Keeps a copy of a heartbeat that has stopped, dated now, since peers remove the original after a minute.
    pub async fn remember_silent(&self, last: Heartbeat) -> Result<(), LedgerError> {
        let copy = Heartbeat { ledger_time_us: self.clock.now_us(), ..last };
        self.kv.write(vec![Write::Put(format!("{}{}", keys::SILENT, copy.id), format::encode(&copy))]).await
    }

    /// The copies that [`Self::remember_silent`] has made.
    pub async fn silent_coordinators(&self) -> Result<Vec<Heartbeat>, LedgerError> {
        let [pairs] = self.kv.read_each([Read::all(keys::SILENT)]).await?;
        Ok(pairs.iter().filter_map(|pair| format::decode(&pair.value).ok()).collect())
    }

    /// Shuts earlier releases out for good. It may be repeated or raced.
    pub async fn begin_archive(&self) -> Result<(), LedgerError> {
        // The mark goes first, since it tells this release to ignore the verdict.
        let mark = Write::Raise(keys::PURGED.into(), FIRST_VERSION);
        let verdict = Write::Put(keys::REWOUND.into(), UNNAMED_VERDICT.into());
        let [graves, silent] = [GRAVES, keys::SILENT].map(|prefix| Write::DeletePrefix(prefix.into()));
        self.kv.write(vec![mark, verdict, graves, silent]).await?;
        self.stop_commits_of_earlier_releases().await?;
        self.publish(|manifest, version| (version == FIRST_VERSION + 1).then_some(manifest)).await?;
        self.latest_view().await.map(drop)
    }

    /// Refuses a store that lacks a part of any run that the manifest names.
    pub(crate) async fn check_store_has_archive(&self) -> Result<(), LedgerError> {
        for run in &self.latest_view().await?.manifest.runs {
            self.verify_run(run.name.clone()).await?.ok_or(LedgerError::OldStore)?;
        }
        Ok(())
    }

    /// Makes the manifest name only runs that the store has whole. If it lacks any, as an old copy does, all its other
    /// runs are named too, since they may be what a lost one was merged from. So they are if it `may_be_newer`.
    pub(crate) async fn fit_archive_to_store(&self, may_be_newer: bool) -> Result<(), LedgerError> {
        let (view, mut runs) = (self.latest_view().await?, Vec::new());
        for run in &view.manifest.runs {
            runs.extend(self.verify_run(run.name.clone()).await?.map(|_| run.clone()));
        }
        if runs.len() == view.runs.len() && !may_be_newer {
            return Ok(());
        }
        for folder in self.store.list_with_delimiter(Some(&objects::RUNS.into())).await?.common_prefixes {
            let name = folder.filename().unwrap_or_default();
            if objects::time_of(name).is_some() && view.manifest.runs.iter().all(|run| run.name != name) {
                runs.extend(self.verify_run(name.into()).await?);
            }
        }
        if !runs.is_empty() && !self.has_archive() {
            self.begin_archive().await?;
        }
        self.publish(|manifest, _| Some(Manifest { runs: runs.clone(), ..manifest })).await.map(drop)
    }

    /// Reads all of a run. `None` if a part is missing or damaged.
    async fn verify_run(&self, name: String) -> Result<Option<RunInfo>, LedgerError> {
        let run = Run::new(RunInfo { name, ..RunInfo::default() });
        let read = async {
            let (mut entries, mut info, mut count) =
                (self.archive.reader.entries(&run).await?.boxed(), run.info.clone(), 0);
            while let Some(entry) = entries.try_next().await? {
                (info.last_ended_at_us, count) = (info.last_ended_at_us.max(entry.ended_at_us), count + 1);
            }
            Ok(RunInfo { level: if count > LARGE_RUN_ENTRIES { merge::TOP_LEVEL } else { 0 }, ..info })
        };
        match read.await {
            Err(LedgerError::ArchiveLost(_)) => Ok(None),
            info => info.map(Some),
        }
    }
}
