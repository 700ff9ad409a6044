//! Moves retired queries from the ledger to the archive.
//!
//! A round keeps no state. It looks each retired query up in the archive: one that is there is purged from the ledger,
//! and the others make the next batch. So peers have the time between two rounds to fetch a new run's filter.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_protocol::{QueryId, QueryLog};
use object_store::ObjectStoreExt;

use super::manifest::{Manifest, RunInfo};
use super::objects::{self, Place};
use super::run_writer::RunWriter;
use super::{Entry, View};
use crate::kv::{MAX_WRITES, Read, Write};
use crate::log::mark_in;
use crate::retire::Remains;
use crate::stored::{Stored, Unpacked, pack_inline};
use crate::{Digest, Ledger, LedgerError, Unaudited, format, keys};

/// So many queries are worth a batch at once. It takes five objects.
const FULL_BATCH: usize = 500;
const KEYS_AT_ONCE: usize = 8192;
/// A batch ends when its results and texts come to this.
const BATCH_BYTES: usize = 32 << 20;
const REQUESTS_AT_ONCE: usize = 4;

/// What is kept of a query after its result has expired.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    /// With the whole of its text.
    pub query: Unaudited,
    /// Whether it has pages or records that are objects of their own.
    pub has_objects: bool,
    /// As it was when the query was archived. It is read only if the run that has it is lost.
    pub acknowledged: Option<u64>,
}

#[derive(Default)]
pub(super) struct Batch {
    pub results: Vec<u8>,
    summaries: Vec<Summary>,
    pub entries: Vec<Entry>,
    bytes: usize,
}

/// A retired query as the ledger has it.
pub(super) struct Retired {
    pub id: QueryId,
    pub value: Bytes,
    pub acknowledged: Option<u64>,
}

pub(super) enum Contents {
    Log {
        log: Box<QueryLog>,
        has_records: bool,
    },
    Tombstone {
        user: String,
    },
    /// It stays in the ledger, and holds up no other.
    Damaged,
}

impl Contents {
    pub fn is_log(&self) -> bool {
        matches!(self, Self::Log { .. })
    }
}

impl Batch {
    pub fn add(&mut self, Retired { id, value, acknowledged }: Retired, contents: Contents, now_us: i64) {
        let entry = Entry { key: keys::ended(&id), ..Entry::default() };
        let (log, has_records) = match contents {
            Contents::Log { log, has_records } => (log, has_records),
            // A tombstone has no date, so its id is kept as long as that of a query which ends now.
            Contents::Tombstone { user } => return self.entries.push(Entry { user, ended_at_us: now_us, ..entry }),
            Contents::Damaged => return,
        };
        let (user, digest) = (log.acceptance.context.user.clone(), format::encode(&Digest::of(&log)));
        let entry = Entry { ended_at_us: log.ended_at_us().unwrap_or(now_us), ..entry };
        let listings = keys::digests(&id, &user, entry.ended_at_us);
        self.entries.extend(listings.map(|key| Entry { key, digest: digest.clone(), ..entry.clone() }));
        self.entries.push(Entry {
            user,
            acknowledged,
            remains: Some(Place::append(&mut self.results, &value)),
            ..entry
        });
        let has_objects = has_records || log.segments.iter().any(|(_, it)| it.pages > 0 && it.inline.is_none());
        self.summaries.push(Summary { query: Unaudited::whole(&log), has_objects, acknowledged });
        self.bytes += value.len() + log.acceptance.sql.len();
    }
}

impl Ledger {
    /// Does one round. Queries too few for a full batch wait until the last batch is `patience` old.
    ///
    /// `audit` is given each batch before that is published, so it sees every query at least once.
    pub async fn archive<F>(&self, patience: Duration, audit: impl Fn(Vec<Summary>) -> F) -> Result<(), LedgerError>
    where
        F: Future<Output = Result<(), LedgerError>>,
    {
        match self.archive_round(patience, &audit).await {
            Err(error) if error.is_full() && self.may_defer().await? => {
                self.defer(self.write_all_waiting(&audit).await?).await?;
                self.archive_round(Duration::MAX, &audit).await
            }
            outcome => outcome,
        }
    }

    async fn archive_round<F>(&self, patience: Duration, audit: &impl Fn(Vec<Summary>) -> F) -> Result<(), LedgerError>
    where
        F: Future<Output = Result<(), LedgerError>>,
    {
        let view = self.latest_view().await?;
        let newest_us = view.runs.iter().filter_map(|run| objects::time_of(&run.info.name)).max().unwrap_or(0);
        let mut is_due = self.clock.now_us().abs_diff(newest_us) >= patience.as_micros() as u64;
        let mut from = Some(keys::ENDED.to_owned());
        while let Some(start) = from {
            let retired;
            (retired, from) = self.queries_in(keys::ENDED, start).await?;
            let (archived, waiting) = self.sort_out(&view, retired).await?;
            self.purge(&view, archived.iter().flat_map(purge_of).collect()).await?;
            is_due |= waiting.len() >= FULL_BATCH;
            if is_due {
                self.write_batches(&waiting, audit, |run| self.publish_run(run)).await?;
            }
        }
        if is_due { self.archive_acknowledgements(&view).await } else { Ok(()) }
    }

    /// Writes runs for all the retired queries that the archive lacks, and publishes none.
    async fn write_all_waiting<F>(&self, audit: &impl Fn(Vec<Summary>) -> F) -> Result<Vec<RunInfo>, LedgerError>
    where
        F: Future<Output = Result<(), LedgerError>>,
    {
        let (view, mut from, mut runs) = (self.latest_view().await?, Some(keys::ENDED.to_owned()), Vec::new());
        while let Some(start) = from {
            let retired;
            (retired, from) = self.queries_in(keys::ENDED, start).await?;
            let keep = |run| {
                runs.push(run);
                std::future::ready(Ok(()))
            };
            self.write_batches(&self.sort_out(&view, retired).await?.1, audit, keep).await?;
        }
        Ok(runs)
    }

    /// Some queries that have a key in `table`, from one key on; and where to go on.
    async fn queries_in(&self, table: &str, from: String) -> Result<(Vec<QueryId>, Option<String>), LedgerError> {
        let some = Read::KeyRange { prefix: table.into(), from, limit: KEYS_AT_ONCE };
        // In a folder, a retirement is not finished until the live key has gone.
        let live = (!self.kv.is_atomic()).then(|| Read::Keys(keys::LIVE.into()));
        let mut answers = self.kv.read([some].into_iter().chain(live).collect()).await?.into_iter();
        let (found, live) = (answers.next().unwrap_or_default(), answers.next().unwrap_or_default());
        let live: BTreeSet<QueryId> = live.iter().filter_map(|pair| keys::id_in(&pair.key, keys::LIVE)).collect();
        let ids = found.iter().filter_map(|pair| pair.key[table.len()..].parse().ok()).filter(|id| !live.contains(id));
        Ok((ids.collect(), found.get(KEYS_AT_ONCE - 1).map(|last| format!("{}\0", last.key))))
    }

    /// Returns the queries that are archived, and those that are not.
    async fn sort_out(
        &self,
        view: &View,
        queries: Vec<QueryId>,
    ) -> Result<(Vec<(QueryId, Entry)>, Vec<QueryId>), LedgerError> {
        let (mut archived, mut waiting) = (Vec::new(), Vec::new());
        for query in queries {
            match self.archive.find(view, view.version, &query).await? {
                Some(entry) => archived.push((query, entry)),
                None => waiting.push(query),
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok((archived, waiting))
    }

    async fn purge(&self, view: &View, deletions: Vec<Write>) -> Result<(), LedgerError> {
        if !deletions.is_empty() {
            self.require_version(view.version).await?;
        }
        // An id that has just been forgotten may be a new query's.
        if deletions.is_empty() || self.latest_view().await?.manifest.forgotten_by_us != view.manifest.forgotten_by_us {
            return Ok(());
        }
        // A reader that finds `ended/<query>` looks for no acknowledgement in the archive, so those go last.
        let (last, first) = deletions.into_iter().partition(|write| matches!(write, Write::DeleteMark(..)));
        for writes in [first, last] as [Vec<Write>; 2] {
            let requests = Vec::from_iter(writes.chunks(MAX_WRITES).map(|some| self.kv.write(some.to_vec())));
            stream::iter(requests).buffer_unordered(REQUESTS_AT_ONCE).try_collect::<()>().await?;
        }
        Ok(())
    }

    async fn write_batches<F, G>(
        &self,
        queries: &[QueryId],
        audit: &impl Fn(Vec<Summary>) -> F,
        mut on_run: impl FnMut(RunInfo) -> G,
    ) -> Result<(), LedgerError>
    where
        F: Future<Output = Result<(), LedgerError>>,
        G: Future<Output = Result<(), LedgerError>>,
    {
        let reads = Vec::from_iter(queries.chunks(MAX_WRITES / 2).map(|some| self.read_retired(some)));
        let retired = stream::iter(reads).buffered(REQUESTS_AT_ONCE).map_ok(|some| stream::iter(some).map(Ok));
        let opened = retired.try_flatten().map_ok(|retired| self.open_retired(retired));
        let mut opened = opened.try_buffered(REQUESTS_AT_ONCE).boxed().fuse();
        loop {
            let mut batch = Batch::default();
            while batch.bytes < BATCH_BYTES
                && let Some((retired, contents)) = opened.try_next().await?
            {
                batch.add(retired, contents, self.clock.now_us());
            }
            let Batch { results, summaries, entries, .. } = batch;
            if entries.is_empty() {
                return Ok(());
            }
            // The objects go by their name's time, which a clock that lags must not put before any query's end.
            let batch = objects::new_name(entries.iter().fold(self.clock.now_us(), |at, it| at.max(it.ended_at_us)));
            if !summaries.is_empty() {
                let (paths, packed) = ([objects::results(&batch), objects::summaries(&batch)], pack_inline(&summaries));
                let packed = packed.await?;
                futures::try_join!(
                    self.store.put(&paths[0], results.into()),
                    self.store.put(&paths[1], packed.into())
                )?;
                audit(summaries).await?;
            }
            let entries = entries.into_iter().map(|it| Entry { batch: batch.clone(), ..it }).collect();
            on_run(self.write_run(entries).await?).await?;
        }
    }

    /// Leaves out those that a peer has purged meanwhile.
    async fn read_retired(&self, queries: &[QueryId]) -> Result<Vec<Retired>, LedgerError> {
        let reads = queries.iter().flat_map(|id| [Read::Mark(keys::ack(id)), Read::Get(keys::ended(id))]);
        let (mut answers, mut found) = (self.kv.read(reads.collect()).await?.into_iter(), Vec::new());
        for id in queries {
            let acknowledged = mark_in(answers.next().unwrap_or_default())?;
            let value = answers.next().into_iter().flatten().map(|pair| pair.value);
            found.extend(value.map(|value| Retired { id: id.clone(), value, acknowledged }));
        }
        Ok(found)
    }

    /// An outage of the store is waited out. A large log that it will not give is known by its outline.
    pub(super) async fn open_retired(&self, retired: Retired) -> Result<(Retired, Contents), LedgerError> {
        let (log, profile) = match format::decode(&retired.value) {
            Ok(Remains::Retired { log, profile }) => (log, profile),
            Ok(Remains::Tombstone { user }) => return Ok((retired, Contents::Tombstone { user })),
            Err(_) => return Ok((retired, Contents::Damaged)),
        };
        let has_records = profile.iter().chain([&log]).any(|stored| matches!(stored, Stored::Object { .. }));
        let unpacked = match self.unpack(&retired.id, log.clone()).await {
            Err(LedgerError::Unreadable(_)) => self.unpack_or_outline(&retired.id, log, true).await,
            unpacked => unpacked,
        };
        match unpacked {
            Ok(Unpacked::Whole(log) | Unpacked::Outline(log)) => {
                Ok((retired, Contents::Log { log: Box::new(log), has_records }))
            }
            Err(LedgerError::Damaged(_)) => Ok((retired, Contents::Damaged)),
            Err(error) => Err(error),
        }
    }

    pub(super) async fn write_run(&self, mut entries: Vec<Entry>) -> Result<RunInfo, LedgerError> {
        entries.sort_unstable_by(|a, b| (&a.key, b.precedence()).cmp(&(&b.key, a.precedence())));
        entries.dedup_by(|a, b| a.key == b.key);
        let name = objects::new_name(self.clock.now_us());
        let mut writer = RunWriter::new(&self.store, RunInfo { name, ..RunInfo::default() });
        for entry in entries {
            writer.push(entry).await?;
        }
        writer.finish().await
    }

    async fn publish_run(&self, run: RunInfo) -> Result<(), LedgerError> {
        let add = |manifest: Manifest, first_version| {
            let is_new = manifest.runs.iter().all(|other| other.name != run.name);
            manifest.with_run(RunInfo { first_version, ..run.clone() }).filter(|_| is_new)
        };
        self.publish(add).await.map(drop)
    }

    /// A page that is acknowledged after its query was archived gives the id a new entry.
    async fn archive_acknowledgements(&self, view: &View) -> Result<(), LedgerError> {
        let mut from = Some(keys::ACK.to_owned());
        while let Some(start) = from {
            let (retired, mut raised, mut deletions);
            ((retired, from), raised, deletions) = (self.queries_in(keys::ACK, start).await?, vec![], vec![]);
            for some in self.sort_out(view, retired).await?.0.chunks(MAX_WRITES) {
                let marks = self.kv.read(some.iter().map(|(id, _)| Read::Mark(keys::ack(id))).collect()).await?;
                for ((id, entry), mark) in some.iter().zip(marks) {
                    match mark_in(mark)? {
                        acknowledged if acknowledged > entry.acknowledged => {
                            raised.push(Entry { acknowledged, ..entry.clone() });
                        }
                        Some(_) => deletions.extend(purge_of(&(id.clone(), entry.clone()))),
                        None => {}
                    }
                }
            }
            self.purge(view, deletions).await?;
            if !raised.is_empty() {
                self.publish_run(self.write_run(raised).await?).await?;
            }
        }
        Ok(())
    }
}

/// Deletes all that the ledger has of an archived query.
fn purge_of((query, entry): &(QueryId, Entry)) -> Vec<Write> {
    let mut doomed = match entry.remains {
        Some(_) => keys::digests(query, &entry.user, entry.ended_at_us).into(),
        None => Vec::new(),
    };
    doomed.push(keys::ended(query));
    let acknowledgement = entry.acknowledged.map(|page| Write::DeleteMark(keys::ack(query), page));
    doomed.into_iter().map(Write::Delete).chain(acknowledgement).collect()
}
