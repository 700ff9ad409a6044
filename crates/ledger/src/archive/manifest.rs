//! The manifest, which names the archive's runs. It is changed by creating the ledger's key for its next version.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use prost::Message;

use super::run::Run;
use super::{IS_FROZEN, RUNS_AT_ONCE, objects};
use crate::kv::{Condition, Create, Created, MAX_WRITES, Read, Write, numbered};
use crate::log::mark_in;
use crate::{Ledger, LedgerError, keys};

/// The version of an archive that has just begun. It is empty, and has no key.
const FIRST_VERSION: u64 = 1;

#[derive(Clone, PartialEq, Message)]
pub struct Manifest {
    #[prost(message, repeated, tag = "1")]
    pub runs: Vec<RunInfo>,
    /// The ids of queries that ended by then are free again.
    #[prost(int64, tag = "2")]
    pub forgotten_by_us: i64,
    /// A run that was begun before then is never added, since it may have been deleted as garbage.
    #[prost(int64, tag = "3")]
    pub closed_before_us: i64,
    /// When garbage was last looked for, and the runs that the manifest had then.
    #[prost(int64, tag = "4")]
    pub checkpoint_us: i64,
    #[prost(string, repeated, tag = "5")]
    pub checkpoint_runs: Vec<String>,
}

#[derive(Clone, PartialEq, Message)]
pub struct RunInfo {
    #[prost(string, tag = "1")]
    pub name: String,
    /// How many merges its entries have been through.
    #[prost(uint32, tag = "2")]
    pub level: u32,
    /// The first manifest that had any of its entries.
    #[prost(uint64, tag = "3")]
    pub first_version: u64,
    #[prost(int64, tag = "4")]
    pub last_ended_at_us: i64,
}

impl Manifest {
    pub fn unpack(version: u64, packed: &[u8]) -> Result<Self, LedgerError> {
        objects::unpack(&key(version).into(), packed).map_err(|_| LedgerError::Damaged(key(version)))
    }

    /// `None` if the run comes too late.
    pub fn with_run(mut self, run: RunInfo) -> Option<Self> {
        let is_in_time = objects::time_of(&run.name)? >= self.closed_before_us;
        self.runs.push(run);
        is_in_time.then_some(self)
    }
}

/// One version of the manifest, with its runs. Version 0 is that of a node which has read none yet.
#[derive(Default)]
pub struct View {
    pub version: u64,
    pub(super) manifest: Manifest,
    pub(super) runs: Vec<Arc<Run>>,
}

impl View {
    /// When the last of the archived queries ended.
    pub fn last_ended_at_us(&self) -> i64 {
        self.runs.iter().map(|run| run.info.last_ended_at_us).max().unwrap_or(0)
    }

    /// The view of a later manifest. It shares what has been read of the runs that both have.
    fn followed_by(&self, version: u64, packed: &[u8]) -> Result<Arc<Self>, LedgerError> {
        let manifest = Manifest::unpack(version, packed)?;
        let run = |it: &RunInfo| self.run(&it.name).cloned().unwrap_or_else(|| Run::new(it.clone()).into());
        Ok(Arc::new(Self { version, runs: manifest.runs.iter().map(run).collect(), manifest }))
    }

    fn run(&self, name: &str) -> Option<&Arc<Run>> {
        self.runs.iter().find(|run| run.info.name == name)
    }
}

pub(super) fn key(version: u64) -> String {
    numbered(keys::MANIFEST, version as u32)
}

impl Ledger {
    /// Gives a ledger that has no manifest its first, and makes `also` with that. It may be repeated or raced, and needs
    /// no open gate.
    pub(crate) async fn begin_archive(&self, also: Write) -> Result<(), LedgerError> {
        let (back_end, key) = (&self.gate.back_end, key(FIRST_VERSION + 1));
        let [found, purged] =
            back_end.read_each([Read::Keys(keys::MANIFEST.into()), Read::Mark(keys::PURGED.into())]).await?;
        if !found.is_empty() || mark_in(purged)? > Some(FIRST_VERSION) {
            return Ok(());
        }
        back_end.write(vec![Write::Raise(keys::PURGED.into(), FIRST_VERSION), also]).await?;
        // The previous release archives nothing until it finds a manifest.
        let condition = Some(Condition::MarkAtMost(keys::PURGED.into(), FIRST_VERSION));
        let value = objects::pack(&Manifest::default()).into();
        back_end.create(Create { key, value, condition, ..Create::default() }).await.map(drop)
    }

    /// Takes up the latest manifest once its filters have been fetched. Call about twice a second: a query that finds
    /// this node's manifest out of date has to wait for the store.
    pub async fn follow_archive(&self) -> Result<(), LedgerError> {
        let (known, (view, is_frozen)) = (self.archive.view(), self.read_view_and_state().await?);
        let new = view.runs.iter().filter(|run| known.run(&run.info.name).is_none());
        let fetches = Vec::from_iter(new.map(|run| self.archive.reader.prefetch(run)));
        stream::iter(fetches).buffer_unordered(RUNS_AT_ONCE).try_collect::<()>().await?;
        self.install(&view).await;
        if is_frozen { self.publish_deferred().await } else { Ok(()) }
    }

    /// The ids of the queries that ended by this time have been freed, under whatever settings.
    pub async fn forgotten_by_us(&self) -> Result<i64, LedgerError> {
        Ok(self.read_view().await?.manifest.forgotten_by_us)
    }

    /// Has every manifest that was published before the call.
    pub(crate) async fn latest_view(&self) -> Result<Arc<View>, LedgerError> {
        let view = self.read_view().await?;
        self.install(&view).await;
        Ok(view)
    }

    async fn install(&self, view: &Arc<View>) {
        let replaced = {
            let mut current = self.archive.view.lock();
            if current.version >= view.version {
                return;
            }
            std::mem::replace(&mut *current, view.clone())
        };
        for run in &replaced.runs {
            if view.run(&run.info.name).is_none() {
                self.archive.reader.evict(run).await;
            }
        }
    }

    async fn read_view(&self) -> Result<Arc<View>, LedgerError> {
        Ok(self.read_view_and_state().await?.0)
    }

    /// Also says whether the manifest is [frozen](super::deferred).
    async fn read_view_and_state(&self) -> Result<(Arc<View>, bool), LedgerError> {
        let known = self.archive.view();
        for _ in 0..3 {
            let later = Read::Range { prefix: keys::MANIFEST.into(), from: key(known.version + 1), limit: usize::MAX };
            let [later, purged] = self.kv.read_each([later, Read::Mark(keys::PURGED.into())]).await?;
            let latest = later.into_iter().rev().find_map(|it| Some((keys::id_in(&it.key, keys::MANIFEST)?, it.value)));
            // A listing of a folder can miss the latest key, and show one that a zombie has put in a freed place.
            // Such a key is below the mark, which is read afterwards.
            let purged = mark_in(purged)?;
            let view = match (latest, purged.unwrap_or(0)) {
                (Some((version, value)), purged) if version >= purged => known.followed_by(version, &value)?,
                (None, purged) if known.version >= purged => known.clone(),
                (None, FIRST_VERSION) => Arc::new(View { version: FIRST_VERSION, ..View::default() }),
                _ => continue,
            };
            if purged.is_some() || view.version == 0 {
                return Ok((view, false));
            }
            return match self.read_deferred(view.version + 1).await? {
                Some(value) => Ok((known.followed_by(view.version + 1, &value)?, true)),
                None => Ok((view, true)),
            };
        }
        Err(LedgerError::Unavailable("the archive's latest manifest was not found".into()))
    }

    /// Publishes what `change` makes of the latest manifest and the next version, unless that is `None`. Returns the
    /// view that was changed. If a peer gets there first, `change` is asked again.
    pub(super) async fn publish(
        &self,
        change: impl Fn(Manifest, u64) -> Option<Manifest>,
    ) -> Result<Option<Arc<View>>, LedgerError> {
        loop {
            let (view, is_frozen) = self.read_view_and_state().await?;
            if is_frozen {
                self.publish_deferred().await?;
                return Err(LedgerError::Unavailable(IS_FROZEN.into()));
            }
            let next = view.version + 1;
            let Some(manifest) = change(view.manifest.clone(), next) else {
                return Ok(None);
            };
            // The condition stops a zombie, for which the key is free because it has been used and deleted.
            let condition = Some(Condition::MarkAtMost(keys::PURGED.into(), view.version));
            let create =
                Create { key: key(next), value: objects::pack(&manifest).into(), condition, ..Create::default() };
            if self.kv.create(create).await? == Created::Yes {
                return Ok(Some(view));
            }
        }
    }

    /// Afterwards nobody relies on an earlier manifest, so the keys of the queries in this one may go.
    pub(super) async fn require_version(&self, version: u64) -> Result<(), LedgerError> {
        let reads = [Read::Keys(keys::MANIFEST.into()), Read::Mark(keys::PURGED.into())];
        let [mut manifests, purged] = self.kv.read_each(reads).await?;
        // A full etcd would refuse even a raise that changes nothing.
        if mark_in(purged)?.is_some_and(|purged| purged < version) {
            self.kv.write(vec![Write::RaiseIfSet(keys::PURGED.into(), version)]).await?;
        }
        // The ledger's latest stays, since `version` may be one that waits in the store.
        manifests.pop();
        let is_old = |key: &String| keys::id_in::<u64>(key, keys::MANIFEST).is_some_and(|it| it < version);
        let old = manifests.into_iter().map(|pair| pair.key).filter(is_old);
        self.kv.write(old.take(MAX_WRITES).map(Write::Delete).collect()).await
    }
}
