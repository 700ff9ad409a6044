//! Deletes what the ledger says is garbage.
//!
//! Every sweep lists the store first and asks the ledger afterwards, and deletes only on facts that can never be
//! undone: a stage was released; a query has ended, was retired, has expired. So any coordinator may sweep at any time, even a zombie. What
//! a zombie writes later is found by a later sweep.
//!
//! It deletes only objects with names of the engine's own making, and judges no age by this machine's wall clock: a
//! query's by the ledger's clock, and an object's by the store's.

mod archive;
mod duties;
pub mod notes;
pub mod visits;
mod walk;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};
use holdfast_ledger::{Found, LedgerError, RECORDS, Reading, names_a_record};
use holdfast_net::LoginId;
use holdfast_protocol::keys::{
    self, CLOCK, FOOTERS, LOGINS, OUTPUTS, PAGES, STATEMENTS, names_a_statement, names_a_table, names_an_attempt,
};
use holdfast_protocol::{Attempt, AttemptId, QueryError, QueryId, QueryLog, QueryState};
use holdfast_store::UnfinishedUploads;
use moka::sync::Cache;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use self::duties::Duty;
use self::walk::Walk;
use crate::audit::{transfer_ended_queries, transfer_refusals};
use crate::context::NodeContext;
use crate::held;
use crate::history::History;
use crate::leftovers::Leftovers;

/// An object that the ledger knows nothing of may belong to an acceptance that is still being written.
const STRAY_LIFETIME: Duration = Duration::from_secs(3600);
/// Nothing says that a table has gone, so its footers are dropped by age. If it has not, one query packs them again.
const FOOTERS_LIFETIME: Duration = Duration::from_secs(30 * 86_400);
const LONGEST_WAIT_FOR_STORE_TIME: Duration = Duration::from_secs(2);
const QUERIES_AT_ONCE: usize = 32;
const MOST_KNOWN_NEEDED: u64 = 100_000;
/// For the directories of bundles: how many outputs they may name in all, and how long an unused one is kept.
const MOST_KNOWN_BUNDLED: u64 = 1_000_000;
const FORGET_BUNDLE_AFTER: Duration = Duration::from_mins(10);
/// How many of the `Emptied` folders a quick sweep looks into again.
const REVISITS: usize = 32;

pub struct Collector {
    node: Arc<NodeContext>,
    store: Arc<dyn ObjectStore>,
    leftovers: Leftovers,
    /// Objects that were found to be needed, and when their query ended. Until it is due to expire, the ledger is not
    /// asked about them again.
    known_needed: Cache<Path, i64>,
    /// These find the pages and records that no batch of the archive leads to, such as a zombie's.
    pages: Walk,
    records: Walk,
    emptied: Mutex<Emptied>,
    /// For the folders of live queries, the latest release that has been swept.
    released: Mutex<HashMap<Path, Attempt>>,
    /// The outputs in each bundle of a live query, so that neither a later release nor a failed sweep reads it again.
    /// The key has the time of writing, since a query's id can be used again.
    bundled: Cache<(Path, SystemTime), Arc<[AttemptId]>>,
    /// The time by the store's own clock, when that was last asked.
    store_time: Mutex<SystemTime>,
    store_time_asked: tokio::sync::Mutex<Option<Instant>>,
}

/// Folders of outputs that have been swept and are still listed, and when that was. Either a zombie has written to one
/// since, or the store is of a kind that lists empty folders, which can then number thousands.
#[derive(Default)]
struct Emptied(HashMap<Path, Instant>);

impl Emptied {
    /// Of the folders that are listed now: all the others, and the few of these that were swept longest ago.
    fn due(&mut self, listed: Vec<Path>) -> Vec<Path> {
        let mut before = std::mem::take(&mut self.0);
        let (mut known, mut due) = (Vec::new(), Vec::new());
        for folder in listed {
            match before.remove(&folder) {
                Some(at) => known.push((folder, at)),
                None => due.push(folder),
            }
        }
        known.sort_by_key(|(_, at)| *at);
        due.extend(known.drain(..REVISITS.min(known.len())).map(|(folder, _)| folder));
        self.0.extend(known);
        due
    }
}

impl Collector {
    pub fn new(node: Arc<NodeContext>) -> Self {
        let (store, leftovers) = (node.store.clone(), Leftovers::new(node.store.clone()));
        let (pages, records, emptied, released, store_time_asked) = Default::default();
        let (known_needed, store_time) = (Cache::new(MOST_KNOWN_NEEDED), SystemTime::UNIX_EPOCH.into());
        // A key takes about as much memory as sixteen outputs.
        let weigh = |_: &_, outputs: &Arc<[AttemptId]>| 16 + outputs.len() as u32;
        let bundled =
            Cache::builder().max_capacity(MOST_KNOWN_BUNDLED).weigher(weigh).time_to_idle(FORGET_BUNDLE_AFTER).build();
        Self {
            node,
            store,
            leftovers,
            known_needed,
            pages,
            records,
            emptied,
            released,
            bundled,
            store_time,
            store_time_asked,
        }
    }

    /// `unswept` is the time since any coordinator last did this duty.
    async fn sweep(self: &Arc<Self>, duty: Duty, unswept: Duration) -> Result<(), QueryError> {
        let NodeContext { ledger, audit, settings, .. } = &*self.node;
        if matches!(
            duty,
            Duty::LateOutputs | Duty::Pages | Duty::Records | Duty::Leftovers | Duty::Aged | Duty::Uploads
        ) {
            self.read_store_time().await;
        }
        let swept = match duty {
            Duty::Expiry => self.expire().await,
            Duty::Archive => self.archive().await,
            Duty::Merge => ledger.merge_archive().await,
            Duty::Batches => {
                let kept_for = settings.id_lifetime();
                let swept = self.sweep_expired_batches().await;
                swept.and(ledger.forget(ledger.clock().us_before(kept_for), STRAY_LIFETIME).await)
            }
            Duty::Outputs => self.sweep_all_outputs().await,
            Duty::LateOutputs => self.sweep_late_outputs().await,
            Duty::Pages => self.sweep_folders(PAGES, &self.pages).await,
            Duty::Records => self.sweep_folders(RECORDS, &self.records).await,
            Duty::Leftovers => {
                let [store_time, stray_before] =
                    [Duration::ZERO, STRAY_LIFETIME].map(|age| self.store_time_before(age));
                return self.leftovers.sweep(&self.node, self.period(duty), unswept, store_time, stray_before).await;
            }
            Duty::Audit => {
                let queries = transfer_ended_queries(ledger, &audit.files, &settings.prices).await;
                queries.and(transfer_refusals(ledger, &audit.files).await)
            }
            Duty::History => {
                let cutoff_us = ledger.clock().us_before(days(settings.history_days.into()));
                return History(self.store.clone()).maintain(|| ledger.clock().now_us(), cutoff_us).await;
            }
            Duty::Aged => {
                let footers = async { self.delete(self.older_than(FOOTERS, FOOTERS_LIFETIME).await?).await }.await;
                let logins = async { self.delete(self.older_than(LOGINS, STRAY_LIFETIME).await?).await }.await;
                footers.and(logins).and(self.sweep_statements().await).and(self.sweep_audit_log().await)
            }
            Duty::Uploads => self.sweep_uploads().await,
            Duty::Ledger => {
                let before = ledger.clock().us_before(self.retention().saturating_add(STRAY_LIFETIME));
                ledger.forget_announcements(before).await.and(ledger.tidy().await)
            }
        };
        Ok(swept?)
    }

    fn retention(&self) -> Duration {
        Duration::from_secs(self.node.settings.retention_seconds)
    }

    /// Once for the duties that begin together. A store that takes no writes must still be swept, so a failure only
    /// leaves the older time.
    async fn read_store_time(&self) {
        let mut asked = self.store_time_asked.lock().await;
        if asked.is_some_and(|at| at.elapsed() < self.period(Duty::Aged) / 2) {
            return;
        }
        let touch = async {
            self.store.put(&CLOCK.into(), "".into()).await?;
            self.store.head(&CLOCK.into()).await
        };
        if let Ok(Ok(touched)) = timeout(LONGEST_WAIT_FOR_STORE_TIME, touch).await {
            *self.store_time.lock() = touched.last_modified.into();
        }
        *asked = Some(Instant::now());
    }

    fn store_time_before(&self, age: Duration) -> SystemTime {
        self.store_time.lock().checked_sub(age).unwrap_or(SystemTime::UNIX_EPOCH).max(SystemTime::UNIX_EPOCH)
    }

    async fn sweep_all_outputs(&self) -> Result<(), LedgerError> {
        let folders = self.store.list_with_delimiter(Some(&OUTPUTS.into())).await?.common_prefixes;
        self.released.lock().retain(|folder, _| folders.contains(folder));
        let due = self.emptied.lock().due(folders);
        sweep_each(due, |folder| async {
            let emptied = self.sweep_outputs(folder).await?;
            self.emptied.lock().0.extend(emptied.map(|folder| (folder, Instant::now())));
            Ok(())
        })
        .await
    }

    /// This listing is longer than one of folders, but shows no empty ones.
    async fn sweep_late_outputs(&self) -> Result<(), LedgerError> {
        let queries =
            self.store.list(Some(&OUTPUTS.into())).try_filter_map(|it| std::future::ready(Ok(query_of(&it.location))));
        let queries: HashSet<QueryId> = queries.try_collect().await?;
        let folders = queries.iter().map(|query| Path::from_iter([OUTPUTS, query.as_str()])).collect();
        sweep_each(folders, |folder| async { self.sweep_outputs(folder).await.map(drop) }).await
    }

    /// Returns the folder unless its query is live.
    async fn sweep_outputs(&self, folder: Path) -> Result<Option<Path>, LedgerError> {
        let Some(query) = folder.filename().and_then(|name| name.parse().ok()) else { return Ok(Some(folder)) };
        // A live query can have a great many outputs, so here the ledger is asked before the listing too.
        if let Found::Query(reading) = self.node.logs.read(&query).await?
            && reading.log.ending.is_none()
        {
            self.sweep_released(&folder, &reading.log).await?;
            return Ok(None);
        }
        self.sweep_folder(OUTPUTS, &query, self.store.list(Some(&folder)).try_collect().await?).await?;
        Ok(Some(folder))
    }

    /// Once for each release. What is saved after it goes with the next, or when the query ends.
    async fn sweep_released(&self, folder: &Path, log: &QueryLog) -> Result<(), LedgerError> {
        let latest = log.released.values().max().copied();
        if self.released.lock().get(folder).copied() != latest {
            let objects = self
                .store
                .list(Some(folder))
                .map_ok(async |object| Ok(self.is_released(&object, log).await.then_some(object)));
            let objects: Vec<_> = objects.try_buffer_unordered(QUERIES_AT_ONCE).try_collect().await?;
            self.delete(objects.into_iter().flatten().collect()).await?;
            self.released.lock().extend(latest.map(|latest| (folder.clone(), latest)));
        }
        Ok(())
    }

    /// A bundle is released once all of its outputs are. One that cannot be read is left for later.
    async fn is_released(&self, object: &ObjectMeta, log: &QueryLog) -> bool {
        let key = &object.location;
        let Some(name) = key.filename().filter(|_| is_ours(key)) else { return false };
        let Some(bundle) = keys::bundle_named(name) else { return name.parse().is_ok_and(|it| log.has_released(it)) };
        let version = (key.clone(), object.last_modified.into());
        let outputs = match self.bundled.get(&version) {
            Some(outputs) => outputs,
            None => match holdfast_shuffle::read_directory(&*self.store, &log.id, bundle).await {
                Ok(saves) if !saves.is_empty() => {
                    self.bundled.get_with(version, || saves.iter().map(|save| save.id).collect())
                }
                _ => return false,
            },
        };
        outputs.iter().all(|output| log.has_released(*output))
    }

    /// The oldest go first. They are the ones that have expired, so a sweep that is cut short has made headway.
    async fn sweep_folders(&self, root: &str, walk: &Walk) -> Result<(), LedgerError> {
        let expired_by_us = self.node.ledger.clock().us_before(self.retention());
        let mut folders = BTreeMap::<_, Vec<_>>::new();
        for object in walk.next_slice(&*self.store, root).await? {
            let is_needed =
                self.known_needed.get(&object.location).is_some_and(|ended_at_us| ended_at_us > expired_by_us);
            if let Some(query) = query_of(&object.location).filter(|_| !is_needed) {
                folders.entry(query).or_default().push(object);
            }
        }
        let mut folders = Vec::from_iter(folders);
        folders.sort_by_cached_key(|(_, objects)| objects.iter().map(|object| object.last_modified).max());
        sweep_each(folders, |(query, objects)| async move { self.sweep_folder(root, &query, objects).await }).await
    }

    async fn sweep_uploads(&self) -> Result<(), LedgerError> {
        let cutoff = self.store_time_before(STRAY_LIFETIME.min(self.retention().max(Duration::from_secs(30))));
        let uploads = UnfinishedUploads::find(&self.node.settings.store, cutoff).await?;
        let live: HashSet<QueryId> = self.node.ledger.live_queries().await?.into_iter().map(|it| it.id).collect();
        uploads.remove(|key| is_ours(key) && query_of(key).is_none_or(|query| !live.contains(&query))).await?;
        Ok(())
    }

    async fn sweep_audit_log(&self) -> Result<(), LedgerError> {
        let cutoff = self.store_time_before(days(self.node.settings.audit_days.into()));
        self.delete(self.node.audit.files.older_than(cutoff).await?).await
    }

    /// One that never became a query stays until it has its line in the audit log.
    async fn sweep_statements(&self) -> Result<(), LedgerError> {
        let audited = stream::iter(self.older_than(STATEMENTS, STRAY_LIFETIME).await?).map(async |object| {
            let may_go = held::release(&self.node, &query_of(&object.location)?, &object.location).await;
            may_go.inspect_err(|error| tracing::warn!(%error, "cannot audit a statement")).ok()?.then_some(object)
        });
        let batches = audited.buffer_unordered(QUERIES_AT_ONCE).filter_map(std::future::ready).chunks(256);
        batches.then(|batch| self.delete(batch)).try_collect().await
    }

    async fn older_than(&self, root: &str, lifetime: Duration) -> Result<Vec<ObjectMeta>, LedgerError> {
        let cutoff = self.store_time_before(lifetime);
        let mut objects: Vec<ObjectMeta> = self.store.list(Some(&root.into())).try_collect().await?;
        objects.retain(|object| is_ours(&object.location) && SystemTime::from(object.last_modified) < cutoff);
        Ok(objects)
    }

    async fn sweep_folder(&self, root: &str, query: &QueryId, mut objects: Vec<ObjectMeta>) -> Result<(), LedgerError> {
        match self.node.ledger.read(query, self.node.logs.cached(query)).await? {
            Found::Nothing => {
                let cutoff = self.store_time_before(STRAY_LIFETIME.max(self.retention()));
                objects.retain(|object| SystemTime::from(object.last_modified) < cutoff);
            }
            Found::Expired { .. } => {}
            Found::Query(reading) => {
                let Some((needed, ended_at_us)) = needed(root, &reading).zip(reading.log.ended_at_us()) else {
                    return Ok(());
                };
                for object in objects.extract_if(.., |object| needed.contains(&object.location)) {
                    self.known_needed.insert(object.location, ended_at_us);
                }
            }
        }
        objects.retain(|object| is_ours(&object.location));
        if !objects.is_empty() {
            tracing::debug!(%query, root, objects = objects.len(), "collecting");
            self.delete(objects).await?;
        }
        Ok(())
    }

    async fn delete(&self, objects: Vec<ObjectMeta>) -> Result<(), LedgerError> {
        let mut deletions = self.store.delete_stream(stream::iter(objects).map(|object| Ok(object.location)).boxed());
        while let Some(deletion) = deletions.next().await {
            match deletion {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => self.node.metrics.object_collected(),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}

/// One that fails keeps no other from being swept. Returns the first failure.
pub async fn sweep_each<T, E, F>(items: Vec<T>, sweep: impl Fn(T) -> F) -> Result<(), E>
where
    F: Future<Output = Result<(), E>>,
{
    let sweeps = stream::iter(items).map(sweep).buffer_unordered(QUERIES_AT_ONCE);
    sweeps.fold(Ok(()), |all, one| std::future::ready(all.and(one))).await
}

fn days(count: u64) -> Duration {
    Duration::from_secs(count * 86_400)
}

fn query_of(key: &Path) -> Option<QueryId> {
    key.parts().nth(1)?.as_ref().parse().ok()
}

/// Whether the engine could have made this key.
fn is_ours(key: &Path) -> bool {
    match key.as_ref().split('/').collect::<Vec<_>>()[..] {
        [OUTPUTS, query, name] if keys::crashed_attempt(name).is_some() || keys::bundle_named(name).is_some() => {
            query.parse::<QueryId>().is_ok()
        }
        [OUTPUTS | PAGES, query, name] => query.parse::<QueryId>().is_ok() && names_an_attempt(name),
        [RECORDS, query, name] => query.parse::<QueryId>().is_ok() && names_a_record(name),
        [STATEMENTS, query, name] => names_a_statement(query, name),
        [LOGINS, name] => name.parse::<LoginId>().is_ok(),
        [FOOTERS, name] => names_a_table(name),
        _ => false,
    }
}

/// All that a query will ever need under `root`, or `None` while that can still change.
fn needed(root: &str, reading: &Reading) -> Option<HashSet<Path>> {
    let log = &reading.log;
    log.ending.as_ref()?;
    match root {
        RECORDS => Some(reading.retired.clone()?.into_iter().collect()),
        PAGES if log.state() == QueryState::Complete && log.has_gap => None,
        PAGES if log.state() == QueryState::Complete => {
            Some(log.segments.iter().map(|(_, segment)| keys::pages(&log.id, segment.output).into()).collect())
        }
        _ => Some(HashSet::new()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn emptied_folders_are_revisited_a_few_at_a_time_and_in_turn() {
        let folder = |number: usize| Path::from(number.to_string());
        let folders = |numbers: std::ops::Range<usize>| numbers.map(folder).collect::<Vec<_>>();
        let start = Instant::now();
        let mut emptied = Emptied((0..1000).map(|n| (folder(n), start + Duration::from_secs(n as u64))).collect());
        assert_eq!(emptied.due(folders(0..1002)), [folders(1000..1002), folders(0..REVISITS)].concat());
        assert_eq!(emptied.due(folders(REVISITS..500)), folders(REVISITS..2 * REVISITS));
        assert_eq!(emptied.0.len(), 500 - 2 * REVISITS);
    }
}
