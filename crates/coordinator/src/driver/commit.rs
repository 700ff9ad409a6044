//! Offers a prepared write to its catalog, from nothing but the query's log.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{Int64Array, RecordBatch};
use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_catalog::{
    Catalog, Catalogs, Clearance, Commit, Committed, Fence, InUse, Intent, Queries, Settled, TableName, Unsettled,
    Verdict,
};
use holdfast_ledger::{Found, Ledger};
use holdfast_plan::write::{WrittenFile, count_schema};
use holdfast_protocol::{
    Attempt, AttemptId, Change, Epoch, ErrorCode, Lock, QueryError, QueryId, QueryLog, Segment, StageId, TaskId, keys,
};
use holdfast_retry::Backoff;
use holdfast_scheduler::owner::{CommitOutcome, CommitProgress};
use holdfast_shuffle::{PageLimits, PageObject, PageWriter, StoreAccess, Throttle};
use moka::sync::Cache;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::sync::{Semaphore, SemaphorePermit, broadcast};

use super::{Effects, Event, crash};
use crate::commit_memory::{Allowance, CommitMemory, too_large};
use crate::in_use::LiveQueries;
use crate::membership::calls;
use crate::recovery::Inherited;
use crate::schema_room::SchemaRoom;

const READS_AT_ONCE: usize = 32;
/// The scheduler prepares no write of more than half of this.
const MEBIBYTES_AT_ONCE: usize = 256;
/// Between two reads of the ledger that wait for a note or a lock.
const BACKOFF: Backoff = Backoff::from_millis(2, 200);
const LONGEST_WAIT_FOR_NOTE: Duration = Duration::from_secs(30);
/// Of one try, which has room that the holder of the locks may need.
const LONGEST_WAIT_FOR_LOCKS: Duration = Duration::from_secs(5);
/// A try fails if the store has not taken the ledger's sequence number after this long.
const LONGEST_WAIT_FOR_WITNESS: Duration = Duration::from_secs(30);
/// The same, if a peer can have a go, and the ledger answers within [`PROMPT_LEDGER`].
const BRIEF_WAIT_FOR_WITNESS: Duration = Duration::from_secs(3);
const PROMPT_LEDGER: Duration = Duration::from_millis(500);
/// Far longer than the pause between two tries.
const FORGET_AFTER: Duration = Duration::from_secs(600);
/// A write with so many files begins with the large allowance, to save it writing its manifests twice.
const MANY_FILES: usize = 10_000;
const NEW_NAMES_KEPT: usize = 1024;

#[derive(Clone)]
pub struct Commits {
    pub catalogs: Catalogs,
    pub store: Arc<dyn ObjectStore>,
    /// For descriptions of files, in whole MiB. So a write of up to a thousand files or so never waits.
    room: Arc<Semaphore>,
    schema_room: SchemaRoom,
    pub inherited: Arc<Inherited>,
    pub memory: Arc<CommitMemory>,
    /// The largest allowance that a try has outgrown, by its write's token.
    outgrown: Cache<String, Allowance>,
    /// The tokens of the unsettled writes that have been cleared to commit.
    cleared: Cache<String, ()>,
    /// Tells of each name that a commit here has given to a table or a view.
    pub new_names: broadcast::Sender<TableName>,
    /// Likewise the tables and views that each commit has dropped.
    pub drops: broadcast::Sender<Vec<(TableName, holdfast_catalog::Found)>>,
    /// Likewise each table that was changed, and whose upkeep may be on. The collector tells of it again.
    pub tended: broadcast::Sender<TableName>,
}

pub struct Try<'a> {
    pub log: &'a QueryLog,
    pub intent: Intent,
    pub files: Result<Arc<[WrittenFile]>, QueryError>,
    pub progress: CommitProgress,
    pub fence: &'a dyn Fence,
}

/// One owner's right to commit one query.
struct Turn<'a> {
    effects: &'a Effects,
    query: &'a QueryId,
    epoch: Epoch,
    progress: CommitProgress,
}

impl Turn<'_> {
    fn queries(&self) -> LiveQueries<'_> {
        let Effects { ledger, logs, membership, being_planned, commits, .. } = self.effects;
        LiveQueries { ledger, logs, membership, being_planned, commits }
    }

    /// An owner that is committing may write nothing, so this is also how it learns that it has been deposed.
    async fn log(&self) -> Result<Arc<QueryLog>, QueryError> {
        match self.effects.logs.read(self.query).await? {
            Found::Query(reading) if reading.log.is_committing() && reading.log.epoch == self.epoch => Ok(reading.log),
            found => {
                self.effects.driver.log_read(self.query, found).await;
                Err(QueryError::new(ErrorCode::LedgerUnavailable, "the query has ended, or has another owner"))
            }
        }
    }

    /// Returns once the store has had its time to take the witness. A slow ledger holds that up too, and would be no faster
    /// for a peer, so a small read must show that it is not to blame.
    async fn await_silence_of_store(&self) -> QueryError {
        loop {
            tokio::time::sleep(BRIEF_WAIT_FOR_WITNESS).await;
            if let Ok(Ok(_)) = tokio::time::timeout(PROMPT_LEDGER, self.effects.ledger.sweeps()).await {
                return QueryError::new(ErrorCode::StoreUnavailable, "the store is silent");
            }
        }
    }

    async fn try_once(&self) -> Result<CommitOutcome, Unsettled> {
        let progress = self.progress;
        // A ledger that is restored to before this write must be refused, or the write's repeat would be made again.
        let witnessed = tokio::select! {
            biased;
            witnessed = self.effects.ledger.witness_now(LONGEST_WAIT_FOR_WITNESS) => witnessed,
            error = self.await_silence_of_store(), if progress.may_pass_on => return Err(error.into()),
        };
        let (commits, log) = (&self.effects.commits, self.log().await?);
        // An earlier try has seen to that if it got as far as a note or the commit. A full store must not hide those.
        if let Err(error) = witnessed
            && log.note.is_empty()
            && !(progress.in_doubt && commits.find(&log).await?.is_some())
        {
            return Err(error.into());
        }
        let change = log.acceptance.change.as_ref().ok_or_else(|| internal("a query that only reads is prepared"))?;
        let _room = commits.schema_room.take(change.intent.len()).await;
        // An owner can do without a record that the store has lost, but this reading of its log cannot.
        let intent = commits.intent(&log.id, change).await?.ok_or_else(crate::service::record_lost)?;
        let read = commits.files(&log).await;
        let files = read.as_ref().map(|(files, _room)| files.clone()).map_err(Clone::clone);
        let (result, withdrawn) = commits.offer(Try { log: &log, intent, files, progress, fence: self }).await?;
        Ok(CommitOutcome::Settled { result, withdrawn })
    }
}

#[async_trait]
impl Fence for Turn<'_> {
    async fn check(&self) -> Result<(), QueryError> {
        self.log().await.map(drop)
    }

    async fn note(&self, note: Bytes) -> Result<(), QueryError> {
        let (query, epoch) = (self.query.clone(), self.epoch);
        self.effects.driver.post(Event::Noted { query, epoch, note: note.clone() }).await;
        let written = async {
            for pause in BACKOFF.pauses() {
                tokio::time::sleep(pause).await;
                if self.log().await?.note == note {
                    break;
                }
            }
            Ok(())
        };
        let too_slow = |_| QueryError::new(ErrorCode::LedgerUnavailable, "the ledger has not taken a commit's note");
        tokio::time::timeout(LONGEST_WAIT_FOR_NOTE, written).await.map_err(too_slow)?
    }

    async fn lock(&self, token: &str, locks: &[Lock]) -> Result<(), QueryError> {
        lock(&self.effects.ledger, self.query, token, locks, LONGEST_WAIT_FOR_LOCKS).await
    }

    async fn unknown_commits(&self, within: Duration) -> Result<Vec<(Bytes, Duration)>, QueryError> {
        Ok(self.effects.ledger.unknown_commits(within).await?)
    }

    async fn forget_unknown_commit(&self, token: &str) -> Result<(), QueryError> {
        Ok(self.effects.ledger.forget_unknown_commit(token).await?)
    }

    async fn in_use(&self, intent: &Intent) -> Result<InUse, QueryError> {
        self.queries().in_use(intent).await
    }

    async fn running_drops(&self) -> Result<Vec<Intent>, QueryError> {
        self.queries().running_drops().await
    }

    async fn completed_drops(&self) -> Result<Vec<Intent>, QueryError> {
        self.queries().completed_drops().await
    }

    fn may_pass_on(&self) -> bool {
        self.progress.may_pass_on
    }

    async fn doubts_denial(&self) -> bool {
        !self.progress.is_last_to_try || self.effects.ledger.is_refused_by_store().await
    }

    async fn can_peer_write(&self, catalog: &str) -> bool {
        self.effects.membership.any_peer(calls::CAN_WRITE, &catalog).await
    }
}

pub async fn lock(
    ledger: &Ledger,
    query: &QueryId,
    token: &str,
    locks: &[Lock],
    patience: Duration,
) -> Result<(), QueryError> {
    let (started, mut pauses) = (Instant::now(), BACKOFF.pauses());
    while !ledger.try_lock(query, token, locks).await? {
        if started.elapsed() >= patience {
            let message = "an earlier statement is still changing the same names in the catalog";
            return Err(QueryError::new(ErrorCode::CatalogUnavailable, message));
        }
        tokio::time::sleep(pauses.draw()).await;
    }
    Ok(())
}

impl Effects {
    pub(super) async fn commit(self: Arc<Self>, query: QueryId, epoch: Epoch, progress: CommitProgress) {
        let (effects, id) = (self.clone(), query.clone());
        let turn = async move {
            #[cfg(feature = "sabotage")]
            crash::provoke("committing");
            Turn { effects: &effects, query: &id, epoch, progress }.try_once().await
        };
        let turn = crash::poll_for(query.clone(), turn);
        let outcome = match tokio::spawn(turn).await.unwrap_or_else(|panic| Err(Unsettled::InDoubt(internal(panic)))) {
            Ok(outcome) => outcome,
            Err(Unsettled::NotSent(error)) => {
                tracing::warn!(%query, %error, "could not commit yet");
                CommitOutcome::NotSent(error)
            }
            Err(Unsettled::NeverSent(error)) => {
                tracing::warn!(%query, %error, "could not commit yet");
                CommitOutcome::NeverSent(error)
            }
            Err(Unsettled::InDoubt(error)) => {
                tracing::warn!(%query, %error, "a commit has an unknown outcome");
                CommitOutcome::Unknown(error)
            }
        };
        self.driver.post(Event::Committed { query, epoch, outcome }).await;
    }
}

impl Commits {
    pub fn new(catalogs: Catalogs, store: Arc<dyn ObjectStore>, memory_bytes: usize) -> Self {
        Self {
            catalogs,
            store,
            room: Arc::new(Semaphore::new(MEBIBYTES_AT_ONCE)),
            schema_room: SchemaRoom::default(),
            inherited: Arc::default(),
            memory: Arc::new(CommitMemory::new(memory_bytes)),
            cleared: Cache::builder().time_to_idle(FORGET_AFTER).build(),
            outgrown: Cache::builder().time_to_idle(FORGET_AFTER).build(),
            new_names: broadcast::Sender::new(NEW_NAMES_KEPT),
            drops: broadcast::Sender::new(NEW_NAMES_KEPT),
            tended: broadcast::Sender::new(NEW_NAMES_KEPT),
        }
    }

    pub fn note_if_tended(&self, intent: &Intent) {
        if let Some(name) = intent.tended_table() {
            let _ = self.tended.send(name);
        }
    }

    /// From the log, or else from the store, where the collector has it. `None` if both are lost.
    pub async fn intent(&self, query: &QueryId, change: &Change) -> Result<Option<Intent>, QueryError> {
        if !change.intent.is_empty() {
            return Intent::decode(&change.intent).map(Some);
        }
        match async { self.store.get(&keys::write(query, &change.token).into()).await?.bytes().await }.await {
            Ok(bytes) => crate::leftovers::decode_note(&bytes).map(Some),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(crate::leftovers::unavailable(error)),
        }
    }

    /// Returns the page with the count, or the refusal, and whether the write's files are certain to be garbage.
    pub async fn offer(&self, at: Try<'_>) -> Result<(Result<Segment, QueryError>, bool), Unsettled> {
        let Try { log, intent, files, progress: CommitProgress { in_doubt, lasted, is_overdue, .. }, fence } = at;
        let catalog = self.catalog(&intent)?;
        let commit = Commit {
            query: &log.id,
            intent: &intent,
            owner: log.owner,
            may_be_restored: !log.epoch.is_first() && self.inherited.may_contain(&log.id),
            files,
            in_doubt,
            lasted,
            is_overdue,
            note: log.note.clone(),
            fence,
        };
        let is_cleared = self.cleared.get(&intent.token).is_some();
        let begin = || async { Ok(catalog.begin_commit(&commit, is_cleared).await) };
        let mut witnessed_rows = None;
        let Settled { verdict, is_certain } = match self.memory.run_repeatable(begin).await?? {
            Clearance::Commit => {
                self.cleared.insert(intent.token.clone(), ());
                self.commit_within_memory(catalog, &commit).await?
            }
            Clearance::OnlyLook(error) => {
                let look = Commit { files: commit.files.clone().and(Err(error)), note: commit.note.clone(), ..commit };
                self.commit_within_memory(catalog, &look).await?
            }
            Clearance::Committed(Committed { rows }) => {
                witnessed_rows = Some(rows);
                Verdict::Applied.into()
            }
            Clearance::Skipped => Verdict::Skipped.into(),
            Clearance::Refused(error) => Verdict::Refused(error).into(),
        };
        tracing::info!(query = %log.id, target = %intent, ?verdict, "committed");
        if let Some(name) = intent.new_name().filter(|_| verdict == Verdict::Applied) {
            let _ = self.new_names.send(name);
        }
        if let Some(dropped) = Some(intent.dropped()).filter(|it| verdict == Verdict::Applied && !it.is_empty()) {
            let _ = self.drops.send(dropped);
        }
        self.note_if_tended(&intent);
        self.cleared.invalidate(&intent.token);
        let is_skipped = verdict == Verdict::Skipped;
        let withdrawn = is_certain && verdict != Verdict::Applied;
        let rows = match (verdict, &commit.files) {
            (Verdict::Refused(error), _) => return Ok((Err(error), withdrawn)),
            _ if let Some(rows) = witnessed_rows => rows,
            (Verdict::Skipped, _) => Some(intent.earlier_count.unwrap_or(0)),
            (Verdict::Applied, Ok(files)) => Some(files.iter().map(WrittenFile::changed_rows).sum()),
            (Verdict::Applied, Err(error)) => match self.memory.run_repeatable(|| catalog.rows_added(&intent)).await {
                Ok(Some(rows)) => Some(rows),
                // The write is known to be made, which matters more than its count.
                _ if is_overdue => None,
                Err(error) if matches!(error.code, ErrorCode::CatalogUnavailable | ErrorCode::StoreUnavailable) => {
                    return Err(Unsettled::InDoubt(error));
                }
                _ if error.code == ErrorCode::StoreUnavailable => return Err(Unsettled::InDoubt(error.clone())),
                _ => None,
            },
        };
        catalog.end_commit(&intent, &Committed { rows }, is_skipped).await;
        let count = self.count(log, rows.map(|rows| rows as i64)).await.map_err(Unsettled::InDoubt)?;
        Ok((Ok(count), withdrawn))
    }

    /// Makes one try. One that outgrows its allowance may have sent anything, so it ends in doubt, and the next gets more.
    /// After the large allowance, a last try only looks for the receipt, and fails the write if that is not there.
    async fn commit_within_memory(&self, catalog: &Catalog, commit: &Commit<'_>) -> Result<Settled, Unsettled> {
        let (token, is_many) = (&commit.intent.token, commit.files.as_ref().is_ok_and(|it| it.len() >= MANY_FILES));
        let outgrown = self.outgrown.get(token);
        let allowance = if outgrown.is_some() || is_many { Allowance::Large } else { Allowance::Small };
        let is_last = outgrown == Some(Allowance::Large);
        let files = if is_last { Err(too_large()) } else { commit.files.clone() };
        let commit = Commit { files, note: commit.note.clone(), ..*commit };
        match self.memory.run(allowance, catalog.commit(&commit)).await {
            Some(outcome) => outcome,
            None if is_last => Ok(commit.intent.unknown(&too_large().message)),
            None => {
                self.outgrown.insert(token.clone(), allowance);
                Err(Unsettled::InDoubt(QueryError::new(ErrorCode::OutOfMemory, "its commit needed more memory")))
            }
        }
    }

    /// The page with the count, if the catalog has the write though its log has not even prepared it.
    pub async fn find(&self, log: &QueryLog) -> Result<Option<Segment>, QueryError> {
        let Some(change) = &log.acceptance.change else { return Ok(None) };
        let Some(intent) = self.intent(&log.id, change).await? else { return Ok(None) };
        let catalog = self.catalog(&intent)?;
        let Some(Committed { rows }) = self.memory.run_repeatable(|| catalog.committed(&intent)).await? else {
            // It is to run on, and another history's collector may have removed its folder.
            if let Err(error) = catalog.make_landmark(&intent).await {
                tracing::warn!(query = %log.id, %error, "a write's folder was not made again");
            }
            return Ok(None);
        };
        self.count(log, rows.map(|rows| rows as i64)).await.map(Some)
    }

    /// Whether any history may have sent a request to commit the write, if that can be told without its catalog.
    pub async fn has_begun(&self, log: &QueryLog) -> Option<bool> {
        let intent = self.intent(&log.id, log.acceptance.change.as_ref()?).await.ok()??;
        self.catalog(&intent).ok()?.has_begun_commit(&intent).await
    }

    fn catalog(&self, intent: &Intent) -> Result<&Catalog, QueryError> {
        let missing = || format!("this coordinator has no catalog {}", intent.catalog);
        self.catalogs.of(intent).ok_or_else(|| QueryError::new(ErrorCode::CatalogUnavailable, missing()))
    }

    /// The descriptions of the write's files, and the room that they take.
    async fn files(&self, log: &QueryLog) -> Result<(Arc<[WrittenFile]>, SemaphorePermit<'_>), QueryError> {
        if log.has_gap {
            return Err(crate::service::record_lost());
        }
        let sizes = Vec::from_iter(log.prepared.iter().flatten().map(|segment| self.bytes_of(&log.id, segment)));
        let bytes: usize = stream::iter(sizes).buffered(READS_AT_ONCE).try_collect::<Vec<_>>().await?.iter().sum();
        let room = self.room.acquire_many((bytes >> 20).min(MEBIBYTES_AT_ONCE) as u32).await.map_err(internal)?;
        let reads = Vec::from_iter(log.prepared.iter().flatten().map(|segment| self.files_of(&log.id, segment)));
        Ok((stream::iter(reads).buffered(READS_AT_ONCE).try_concat().await?.into(), room))
    }

    async fn bytes_of(&self, query: &QueryId, segment: &Segment) -> Result<usize, QueryError> {
        let object = PageObject::open(self.store.clone(), query, segment).await?;
        let encoded_bytes: usize = (0..segment.pages).map(|number| object.page_bytes(number)).sum();
        Ok(encoded_bytes + segment.rows as usize * size_of::<WrittenFile>())
    }

    async fn files_of(&self, query: &QueryId, segment: &Segment) -> Result<Vec<WrittenFile>, QueryError> {
        let (object, mut files) = (PageObject::open(self.store.clone(), query, segment).await?, Vec::new());
        for number in 0..segment.pages {
            for batch in object.page(number).await?.batches().map_err(internal)? {
                files.extend(WrittenFile::decode(&batch).map_err(internal)?);
            }
        }
        Ok(files)
    }

    /// The result's only page, which goes into the log itself.
    async fn count(&self, log: &QueryLog, rows: Option<i64>) -> Result<Segment, QueryError> {
        let (task, attempt) = (TaskId { stage: StageId::OF_COUNT, index: 0 }, Attempt { epoch: log.epoch, number: 0 });
        let (output, io) = (AttemptId { task, attempt }, tokio::runtime::Handle::current());
        let unused =
            StoreAccess { store: self.store.clone(), io, sending: Throttle::new(None), turn: None, part_bytes: 0 };
        let limits = PageLimits { page_rows: 1, page_bytes: usize::MAX, inline_bytes: usize::MAX };
        let mut writer = PageWriter::new(unused, &log.id, output, count_schema(), limits);
        let row =
            RecordBatch::try_new(count_schema(), vec![Arc::new(Int64Array::from(vec![rows]))]).map_err(internal)?;
        writer.write(&row).await.map_err(internal)?;
        let written = writer.finish().await.map_err(internal)?;
        Ok(Segment { output, pages: written.pages.count, rows: written.rows, inline: written.pages.inline })
    }
}

fn internal(reason: impl std::fmt::Display) -> QueryError {
    QueryError::new(ErrorCode::Internal, reason.to_string())
}

#[cfg(test)]
mod tests {
    use holdfast_protocol::{Acceptance, Entry, NodeId, Record, Role};
    use object_store::memory::InMemory;
    use tokio::time::timeout;

    use super::*;

    /// Each of its tasks has written one file, whose description takes so much.
    async fn prepared(commits: &Commits, query: &str, tasks: u32, bytes: usize) -> QueryLog {
        let (query, mut segments): (QueryId, _) = (query.parse().unwrap(), Vec::new());
        for index in 0..tasks {
            let attempt = Attempt { epoch: Epoch::FIRST, number: index };
            let output = AttemptId { task: TaskId { stage: StageId(0), index }, attempt };
            let (store, io) = (commits.store.clone(), tokio::runtime::Handle::current());
            let store = StoreAccess { store, io, sending: Throttle::new(None), turn: None, part_bytes: 64 << 20 };
            let limits = PageLimits { page_rows: 1000, page_bytes: 8 << 20, inline_bytes: 0 };
            let mut writer = PageWriter::new(store, &query, output, WrittenFile::schema(), limits);
            let file = WrittenFile { partition: vec![Some(vec![0; bytes].into())], ..WrittenFile::default() };
            writer.write(&WrittenFile::encode(&[file]).unwrap()).await.unwrap();
            segments.push(Segment { output, pages: writer.finish().await.unwrap().pages.count, rows: 1, inline: None });
        }
        let entries = vec![Entry::Accepted(Acceptance::default().into()), Entry::Prepared(segments)];
        QueryLog::new(query, &Record { writer: NodeId::new(Role::Coordinator, 1), entries }).unwrap()
    }

    #[tokio::test]
    async fn commits_share_their_memory_by_bytes_and_a_small_one_never_waits() {
        let commits = Commits::new(Catalogs::open(&[], None).unwrap(), Arc::new(InMemory::new()), 1 << 30);
        let (large, small) = (prepared(&commits, "large", 2, 50 << 20).await, prepared(&commits, "small", 40, 9).await);
        let (first, _second) = (commits.files(&large).await.unwrap(), commits.files(&large).await.unwrap());

        let mut third = Box::pin(commits.files(&large));
        assert!(futures::poll!(&mut third).is_pending());
        assert_eq!(timeout(Duration::from_secs(60), commits.files(&small)).await.unwrap().unwrap().0.len(), 40);
        assert!(timeout(Duration::from_millis(300), &mut third).await.is_err());

        drop(first);
        assert_eq!(third.await.unwrap().0.len(), 2);
    }
}
