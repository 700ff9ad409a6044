//! Removes the table files of attempts that lost and of writes that failed, those of dropped tables and expired
//! snapshots, and what a commit has left in its catalog.
//!
//! Each write puts a note in the store before it is accepted, so that whichever coordinator collects can find its folder.
//! What is garbage follows from the query's log alone, once that has ended. A worker that was paused may finish a file
//! later still, so the folder is looked at again, ever more seldom, until the query expires. If every attempt
//! has won, there is no such worker, and the looks end after a few minutes. It is looked
//! at once in any case: the ledger keeps a write's verdict until then, and for as long as a lease or
//! [the deletion delay](holdfast_catalog::Catalog::deletion_delay) keeps its files.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use holdfast_catalog::{Catalog, Collected, Ended, Intent};
use holdfast_ledger::Found;
use holdfast_protocol::{Change, ErrorCode, QueryError, QueryId, QueryLog, QueryState, QueryStats, keys};
use holdfast_store::Hedging;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};

use crate::collector::notes::Notes;
use crate::collector::sweep_each;
use crate::collector::visits::{Moment, Visits};
use crate::context::NodeContext;
use crate::in_use::LiveQueries;
use crate::outdated_metadata::OutdatedMetadata;
use crate::schema_room::SchemaRoom;

/// If it still cannot be told who else needs some files this long after they were due, they stay for good.
const PURGE_PATIENCE: Duration = Duration::from_hours(24);
/// For so long, or a quarter of the retention, a `DROP` is looked at again, however short the deletion delay is. A late
/// request of it may hide a table, which only its note leads to.
const WATCH_FOR_LATE_REQUESTS: Duration = Duration::from_hours(1);

/// For so long a write is looked at again, though nothing can be left of it. Later looks would be most of the collector's work.
const WATCH_OF_UNEVENTFUL_WRITE: Duration = Duration::from_mins(3);

/// What is left to do for a write after a look at it. Times are on the ledger's clock.
enum Next {
    /// Its garbage is gone. If more may appear, this is when to look again.
    Collected(Option<i64>),
    /// Its garbage, or the table that it dropped, has to stay for now, so its verdict is needed again at this time.
    Deferred(i64),
}

impl Next {
    /// For a write of which nothing more can appear.
    fn ending_watch(self, node: &NodeContext, ended_at_us: i64) -> Self {
        let Self::Collected(Some(again_us)) = self else { return self };
        let retention = Duration::from_secs(node.settings.retention_seconds);
        Self::Collected(Some(next_look_at_uneventful(ended_at_us, again_us, retention)))
    }
}

pub struct Leftovers {
    store: Arc<dyn ObjectStore>,
    notes: Notes,
    visits: Visits,
    /// Not that of the commits, which must not wait for a sweep.
    schema_room: SchemaRoom,
    outdated: OutdatedMetadata,
}

/// Leaves the note of a write that is about to be accepted. Returns the intent to accept instead, if the write has to do without its ticket.
pub async fn expect(node: &NodeContext, query: &QueryId, change: &Change) -> Result<Option<Intent>, QueryError> {
    let intent = Intent::decode(&change.intent)?;
    if intent.changes_anything() {
        let note = keys::write(query, &change.token).into();
        // A copy that comes too late is a note that no query owns, which is collected.
        let put = node.store.put(&note, encode_note(&intent, &change.intent).into());
        Hedging::Writes.scope(put).await.map_err(unavailable)?;
    }
    let Some(catalog) = node.catalogs.get(&intent.catalog) else { return Ok(None) };
    if change.has_rows {
        catalog.make_landmark(&intent).await?;
    }
    catalog.issue_ticket(intent).await
}

impl Leftovers {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self {
            store,
            notes: Notes::default(),
            visits: Visits::default(),
            schema_room: SchemaRoom::default(),
            outdated: OutdatedMetadata::default(),
        }
    }

    /// A note that is older than `stray_before`, by the store's clock, and that no query owns, will never have one.
    pub async fn sweep(
        &self,
        node: &NodeContext,
        period: Duration,
        unswept: Duration,
        store_time: SystemTime,
        stray_before: SystemTime,
    ) -> Result<(), QueryError> {
        // A note is written before its verdict, so it is listed after it.
        let verdicts = HashSet::<_>::from_iter(node.ledger.verdicts().await?);
        // A listing that fails holds up no write that has a verdict.
        let listed = self.notes.refresh(&*self.store).await.map_err(unavailable);
        let notes = self.notes.find(&*self.store, &verdicts).await.map_err(unavailable)?;
        let noted: HashSet<_> = notes.iter().filter_map(write_of).collect();
        let retention = Duration::from_secs(node.settings.retention_seconds);
        let now = &Moment { ledger_us: node.ledger.clock().earliest_us(), store_time, period, unswept, retention };
        let (verdicts, began) = (&verdicts, Instant::now());
        let notes = self.visits.due(notes, now, |note| write_of(note).is_some_and(|write| verdicts.contains(&write)));
        let visited = sweep_each(notes, |note| async move {
            let Some(write) = write_of(&note) else { return Ok(()) };
            let has_verdict = verdicts.contains(&write);
            // The next sweep, and so the garbage of new writes, waits for this one.
            if began.elapsed() > period {
                self.visits.put_off(&note, now);
                return Ok(());
            }
            let visit = self.visit(node, &note, &write, has_verdict, stray_before).await;
            if !matches!(visit, Ok(Some(_))) {
                self.notes.forget(&note);
            }
            self.visits.plan(&note, visit.clone().unwrap_or(Some(now.ledger_us)));
            visit
                .map(drop)
                .map_err(|error| QueryError::new(error.code, format!("{}: {}", note.location, error.message)))
        });
        let needless = Vec::from_iter(verdicts.difference(&noted).cloned());
        let removed =
            sweep_each(needless, |(query, token)| async move { node.ledger.remove_verdict(&query, &token).await });
        let outcome = visited.await.and(removed.await.map_err(Into::into));
        Box::pin(self.outdated.sweep(node)).await;
        outcome.and(listed).and(node.catalogs.note_mounts().await)
    }

    async fn visit(
        &self,
        node: &NodeContext,
        note: &ObjectMeta,
        (query, token): &(QueryId, String),
        has_verdict: bool,
        stray_before: SystemTime,
    ) -> Result<Option<i64>, QueryError> {
        let is_its = |log: &QueryLog| log.acceptance.change.as_ref().is_some_and(|change| change.token == *token);
        let found = node.ledger.read(query, node.logs.cached(query)).await?;
        // It may have been retired since the verdicts were listed. Once its id is forgotten, it is given up.
        let verdict = match &found {
            Found::Query(_) if !has_verdict => None,
            Found::Query(_) | Found::Expired { .. } => node.ledger.verdict(query, token).await?,
            Found::Nothing => None,
        };
        if let Some(log) = verdict {
            let due_us = match self.collect(node, note, (&log, true), stray_before).await? {
                Next::Collected(due_us) => due_us,
                Next::Deferred(due_us) => return Ok(Some(due_us)),
            };
            node.ledger.remove_verdict(query, token).await?;
            if matches!(found, Found::Query(_)) || due_us.is_none() {
                return Ok(due_us);
            }
        }
        match found {
            Found::Query(reading) if is_its(&reading.log) => {
                return Ok(match self.collect(node, note, (&reading.log, false), stray_before).await? {
                    Next::Collected(due_us) => due_us,
                    Next::Deferred(due_us) => Some(due_us),
                });
            }
            Found::Nothing if SystemTime::from(note.last_modified) >= stray_before => return Ok(None),
            // It was never accepted, or has ended long ago. An expired id does not tell which.
            Found::Expired { .. } | Found::Nothing | Found::Query(_) => {
                let _room = self.schema_room.take(note.size as usize).await;
                if let Ok(intent) = self.read(note).await
                    && let Some(catalog) = node.catalogs.get(&intent.catalog)
                {
                    catalog.remove_ticket(&intent).await;
                    catalog.remove_landmark(&intent).await;
                }
            }
        }
        self.remove(note).await.map(|_| None)
    }

    async fn read(&self, note: &ObjectMeta) -> Result<Intent, QueryError> {
        decode_note(&async { self.store.get(&note.location).await?.bytes().await }.await.map_err(unavailable)?)
    }

    async fn collect(
        &self,
        node: &NodeContext,
        note: &ObjectMeta,
        (log, has_verdict): (&QueryLog, bool),
        stray_before: SystemTime,
    ) -> Result<Next, QueryError> {
        let Some(ended_at_us) = log.ended_at_us() else { return Ok(Next::Collected(None)) };
        let (is_foreign, now_us) = (node.ledger.is_foreign_write(log)?, node.ledger.clock().earliest_us());
        let again_us = now_us.saturating_add((now_us - ended_at_us) / 2);
        // Collecting would make the original's write fail, so it is given all the time that it can take.
        let age = stray_before.duration_since(note.last_modified.into());
        if is_foreign && !age.is_ok_and(|age| age.as_secs() >= node.settings.time_limit_seconds) {
            tracing::info!(query = %log.id, "a write's files are kept for now, as the original may commit them");
            return Ok(Next::Deferred(again_us));
        }
        let _room = self.schema_room.take(note.size as usize).await;
        let intent = self.read(note).await?;
        // Only the original's ledger can tell what became of a statement that leaves no snapshot.
        if is_foreign && !intent.writes_table() {
            return self.remove(note).await;
        }
        let catalog = node.catalogs.of(&intent).ok_or_else(|| missing_catalog(&intent))?;
        let is_applied = log.state() == QueryState::Complete && !log.withdrawn;
        let is_settled = is_foreign || (log.prepared.is_some() && (is_applied || log.withdrawn));
        // Anybody may end a write that is not prepared, but only its owner gives up the files of one that is.
        let by = (log.prepared.is_some() && !is_foreign).then_some(log.owner);
        let (memory, queries) = (&node.commits.memory, &LiveQueries::of(node));
        let delay = catalog.deletion_delay(&intent);
        let purge_at_us =
            ended_at_us.saturating_add(delay.unwrap_or_default().as_micros().try_into().unwrap_or(i64::MAX));
        let (is_due, is_overdue) = (now_us >= purge_at_us, now_us - purge_at_us > PURGE_PATIENCE.as_micros() as i64);
        let is_unknown = !is_foreign && log.error().is_some_and(|it| it.code == ErrorCode::CommitUnknown);
        if has_verdict && log.state() != QueryState::Complete && !is_unknown && !is_foreign {
            catalog.record_giving_up(&intent).await;
        }
        let ended =
            Ended { query: &log.id, is_applied, is_unknown, by, note: &log.note, is_foreign, is_overdue, is_due };
        // A drop that ended unknown may have hidden a relation. Its own is then purged, and any other is put back.
        let ended = Ended { is_applied: is_applied || (is_unknown && intent.drops()), ..ended };
        let (mut next, mut is_tidy) = (Next::Collected(Some(again_us)), true);
        if (is_settled || is_unknown)
            && let Err(error) = memory.run_repeatable(|| catalog.tidy(&intent, ended, queries)).await
        {
            tracing::warn!(%error, target = %intent, "what a commit left in its catalog was not collected");
            is_tidy = false;
            // A table may be waiting to be put back, which only the note leads to.
            if intent.drops() {
                return Ok(if is_overdue { next } else { Next::Deferred(again_us) });
            }
            if error.code.retryable() && !is_applied {
                next = Next::Deferred(again_us);
            }
        }
        if is_applied && !is_foreign {
            self.note_commit(node, &intent, has_verdict);
        }
        if !intent.drops() && !collect_attempts(node, catalog, &intent, log, ended).await? {
            next = Next::Deferred(again_us);
        }
        if delay.is_none() {
            let is_over = is_tidy && is_applied && !is_foreign && intent.writes_existing_table();
            return Ok(if is_over && is_uneventful(&log.stats) { next.ending_watch(node, ended_at_us) } else { next });
        }
        if !is_due {
            let due_us = purge_at_us.min(again_us);
            let needs_verdict = is_applied || is_unknown || (!intent.drops() && matches!(next, Next::Deferred(_)));
            return Ok(if needs_verdict { Next::Deferred(due_us) } else { Next::Collected(Some(due_us)) });
        }
        // An expiry that has met a damaged snapshot ends unknown, and has listed the files of the others.
        let has_freed_files = !is_foreign && (is_applied || (is_unknown && !intent.drops()));
        if has_freed_files && !purge(node, catalog, &intent, is_overdue).await {
            return Ok(Next::Deferred(again_us));
        }
        let watch = WATCH_FOR_LATE_REQUESTS.min(Duration::from_secs(node.settings.retention_seconds / 4));
        match intent.drops().then_some(ended_at_us.saturating_add(watch.as_micros() as i64)) {
            None => Ok(next),
            Some(until_us) if now_us < until_us => Ok(Next::Collected(Some(until_us.min(again_us)))),
            Some(_) => self.remove(note).await,
        }
    }

    /// Its table may need upkeep, and whoever committed it may have died before it could see to that.
    fn note_commit(&self, node: &NodeContext, intent: &Intent, is_new: bool) {
        self.outdated.note(node, intent, is_new);
        if is_new {
            node.commits.note_if_tended(intent);
        }
    }

    async fn remove(&self, note: &ObjectMeta) -> Result<Next, QueryError> {
        self.store.delete(&note.location).await.map(|()| Next::Collected(None)).map_err(unavailable)
    }
}

fn missing_catalog(intent: &Intent) -> QueryError {
    QueryError::new(ErrorCode::CatalogUnavailable, format!("this coordinator has no catalog {}", intent.catalog))
}

/// Whether one owner ran it, and each task once. Then no attempt is left that could write a file.
fn is_uneventful(stats: &QueryStats) -> bool {
    stats.takeovers == 0 && stats.tasks_rerun == 0 && stats.attempts <= stats.tasks_finished
}

/// Once its watch is over, only its note remains to be removed, when the query has expired.
fn next_look_at_uneventful(ended_at_us: i64, again_us: i64, retention: Duration) -> i64 {
    let after = |age: Duration| ended_at_us.saturating_add(age.as_micros().try_into().unwrap_or(i64::MAX));
    let expired_us = after(retention.saturating_add(retention / 8));
    if again_us <= after(WATCH_OF_UNEVENTFUL_WRITE) { again_us } else { again_us.max(expired_us) }
}

/// Removes the files of the attempts that have lost. Returns false if they have to stay for now.
async fn collect_attempts(
    node: &NodeContext,
    catalog: &Catalog,
    intent: &Intent,
    log: &QueryLog,
    ended: Ended<'_>,
) -> Result<bool, QueryError> {
    let is_garbage = |attempt| ended.is_foreign || log.has_given_up_files_of(attempt);
    let queries = &LiveQueries::of(node);
    let collected = node.commits.memory.run_repeatable(|| catalog.collect(intent, ended, is_garbage, queries)).await?;
    match collected {
        Collected::Files(removed) => (0..removed).for_each(|_| node.metrics.object_collected()),
        Collected::NotYet => {
            tracing::info!(query = %log.id, "a write's files are kept for now, as a clone may commit them")
        }
    }
    Ok(matches!(collected, Collected::Files(_)))
}

/// Removes the files that a `DROP` or an expiry has freed. Returns false if that is to be tried again.
async fn purge(node: &NodeContext, catalog: &Catalog, intent: &Intent, is_overdue: bool) -> bool {
    let queries = &LiveQueries::of(node);
    let Err(error) = node.commits.memory.run_repeatable(|| catalog.purge(intent, queries)).await else {
        return true;
    };
    tracing::warn!(%error, target = %intent, for_good = is_overdue, "the files that a statement has freed are kept");
    is_overdue
}

/// The query and the token that a note is for, unless it is a stranger's object.
fn write_of(note: &ObjectMeta) -> Option<(QueryId, String)> {
    let [_, query, token] = Vec::from_iter(note.location.as_ref().split('/'))[..] else { return None };
    Some((query.parse().ok().filter(|_| keys::names_a_table(token))?, token.into()))
}

/// A drop's intent is put in a JSON array. The collectors of 0.3 and before, which would purge its table without asking who
/// else has the files, cannot decode that. So during an upgrade they leave it for a later release.
fn encode_note(intent: &Intent, encoded: &[u8]) -> Vec<u8> {
    if intent.drops() { [b"[", encoded, b"]"].concat() } else { encoded.to_vec() }
}

pub fn decode_note(note: &[u8]) -> Result<Intent, QueryError> {
    Intent::decode(note.strip_prefix(b"[").and_then(|rest| rest.strip_suffix(b"]")).unwrap_or(note))
}

pub fn unavailable(error: object_store::Error) -> QueryError {
    QueryError::new(ErrorCode::StoreUnavailable, format!("cannot reach the store: {error}"))
}

#[test]
fn the_looks_at_an_uneventful_write_do_not_grow_with_its_age() {
    const MINUTE_US: i64 = 60_000_000;
    let next = |now_us: &i64| Some(next_look_at_uneventful(0, now_us + now_us / 2, Duration::from_hours(24)));
    let looks = std::iter::successors(Some(MINUTE_US), next).map(|at_us| at_us / MINUTE_US);
    assert_eq!(Vec::from_iter(looks.take(4)), [1, 1, 2, 27 * 60]);

    let calm = || QueryStats { tasks: 2, tasks_finished: 2, attempts: 2, ..QueryStats::default() };
    let others = [QueryStats { attempts: 3, ..calm() }, QueryStats { takeovers: 1, ..calm() }];
    assert!(is_uneventful(&calm()) && !others.iter().any(is_uneventful));
}

#[test]
fn only_a_collector_with_the_gate_can_decode_the_note_of_a_drop() {
    let encoded = br#"{"token": "", "catalog": "", "schema": "", "name": "", "position": 0, "is_lenient": false,
        "operation": {"DropSchemaCascade": {}}}"#;
    let note = encode_note(&decode_note(encoded).unwrap(), encoded);
    assert!(Intent::decode(&note).is_err() && decode_note(&note).unwrap().drops());
}
