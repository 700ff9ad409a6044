//! What to do with a live query that seems to have no owner, once its log has been read.

use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use holdfast_catalog::{Fence, Unsettled};
use holdfast_catalog::{InUse, Intent};
use holdfast_ledger::{Appended, Found, LedgerError};
use holdfast_protocol::{
    ENGINE_VERSION, Entry, Epoch, ErrorCode, Lock, NodeId, Outcome, QueryError, QueryId, QueryLog, Record,
};
use holdfast_scheduler::owner::{CommitProgress, NodeState};
use moka::sync::Cache;
use tokio::sync::Mutex;

use super::{BRIEF_LOOK, Recovery};
use crate::context::NodeContext;
use crate::driver::{Try, lock};
use crate::in_use::LiveQueries;
use crate::live_memory::Size;
use crate::membership::Member;
use crate::service::record_lost;

/// Only an owner's own word counts, that it is crashing or short of memory. So the reclaim of a healthy one never does.
const MOST_CRASHED_OWNERS: u32 = 3;
/// How often the log of an orphan is read while there is no room for it. It may have been cancelled.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(5);
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// The orphans for which this coordinator has had no room.
pub struct TooLarge(Cache<QueryId, Refused>);

#[derive(Clone)]
struct Refused {
    user: String,
    size: Size,
    /// Of the owner that has gone.
    epoch: Epoch,
    first: Instant,
    last: Instant,
}

impl Default for TooLarge {
    fn default() -> Self {
        Self(Cache::builder().time_to_idle(FORGET_AFTER).build())
    }
}

/// For each orphaned write whose catalog gives no answer, when this coordinator first found that.
pub struct UnsettledSince(Cache<(QueryId, NodeId), Instant>);

impl Default for UnsettledSince {
    fn default() -> Self {
        // One try at a catalog that hangs takes minutes.
        Self(Cache::builder().time_to_idle(10 * FORGET_AFTER).build())
    }
}

/// `hint` is the owner that the live index names. `unseen_for` says how long an engine version has had no coordinator.
/// Returns the log of a query that has ended, which is then to be retired.
pub async fn settle(
    recovery: &Recovery,
    query: &QueryId,
    hint: Option<NodeId>,
    uptime: Duration,
    unseen_for: impl Fn(u32) -> Duration,
) -> Result<Option<Arc<QueryLog>>, LedgerError> {
    let (ledger, patience) = (&recovery.node.ledger, Duration::from_secs(recovery.node.settings.stall_seconds));
    let refused = recovery.too_large.0.get(query).filter(|it| it.last.elapsed() < LOOK_AGAIN_AFTER.min(patience));
    if refused.is_some_and(|it| recovery.node.live_memory.adopt(&it.user, it.size).is_none()) {
        return Ok(None);
    }
    let found = match recovery.node.logs.read(query).await {
        Err(LedgerError::Unreadable(_)) if recovery.node.logs.unreadable_for(query) > patience => {
            ledger.read_outline(query).await?
        }
        found => found?,
    };
    let log = match found {
        Found::Query(reading) => reading.log,
        Found::Expired { .. } => return ledger.unlist_expired(query).await.map(|()| None),
        Found::Nothing => return Ok(None),
    };
    let version = log.acceptance.engine_version;
    if log.ending.is_some() {
        recovery.node.driver.stop_everywhere(query).await;
        return Ok(Some(log));
    } else if hint != Some(log.owner) {
        // Most likely another coordinator has just taken it. The next round of failure detection judges the real owner.
        ledger.correct_owner(&log).await?;
    } else if ledger.is_foreign_write(&log)? {
        end_foreign_write(recovery, &log, uptime > patience).await?;
    } else if log.has_gap {
        fail(recovery, &log, record_lost()).await?;
    } else if log.crashed_owners >= MOST_CRASHED_OWNERS {
        let message = format!("the query has crashed {} coordinators; please report it", log.crashed_owners);
        fail(recovery, &log, QueryError::new(ErrorCode::QueryCrashesCoordinators, message)).await?;
    } else if has_exhausted_its_owners(recovery, &log).await {
        // It may only have shared its owners with the query that is at fault, so the error is retryable.
        let message =
            format!("{MOST_CRASHED_OWNERS} coordinators in turn have run out of memory while they had this query");
        fail(recovery, &log, QueryError::new(ErrorCode::OutOfMemory, message)).await?;
    } else if version == ENGINE_VERSION {
        take_over(recovery, log, patience).await?;
    } else if log.owner == recovery.node.id
        || unseen_for(version) > Duration::from_secs(recovery.node.settings.version_wait_seconds)
    {
        let message = format!("no coordinator of engine version {version} is left; submit the query under a new id");
        fail(recovery, &log, QueryError::new(ErrorCode::VersionGone, message)).await?;
    }
    Ok(None)
}

/// Whether the owner that has gone ran out of memory, and is one crashed owner too many.
async fn has_exhausted_its_owners(recovery: &Recovery, log: &QueryLog) -> bool {
    let owner = log.owner;
    log.crashed_owners + 1 >= MOST_CRASHED_OWNERS
        && recovery.node.driver.inspect(move |scheduler, _| scheduler.has_run_out_of_memory(owner)).await
}

/// While its catalog cannot be asked, the write is left for the next round of failure detection, until it is overdue.
async fn end_foreign_write(recovery: &Recovery, log: &QueryLog, is_overdue: bool) -> Result<(), LedgerError> {
    let entries = match recovery.end_of_foreign_write(log).await {
        Ok(entries) => entries,
        Err(error) if error.code.retryable() && !is_overdue => {
            tracing::warn!(query = %log.id, %error, "cannot ask yet whether the original cluster has committed a write");
            return Ok(());
        }
        Err(_) => recovery.unknown_end_of_foreign_write(log),
    };
    Executor { recovery, log: Mutex::new(log.clone()) }.append(entries).await.map(drop)
}

/// Asks the catalog whether it has the orphan's write already. The first look is brief, so that a catalog which hangs
/// holds up no other orphan. Later ones take longer and longer, or one that is only slow would never be heard.
async fn completion(recovery: &Recovery, log: &QueryLog) -> Result<Option<Vec<Entry>>, QueryError> {
    let failing_for = recovery.unsettled.0.get(&(log.id.clone(), log.owner)).map(|since| since.elapsed());
    let stall = Duration::from_secs(recovery.node.settings.stall_seconds);
    let extra = failing_for.map_or(Duration::ZERO, |it| (BRIEF_LOOK + it).min(stall.saturating_sub(it)));
    recovery.ending_of_orphan(log, BRIEF_LOOK + extra).await
}

/// An orphan that does not fit is left to the peers, or until it does. It fails only at its time limit. But a
/// statement without rows that is committing is settled after `patience`, since others may wait for its names.
async fn take_over(recovery: &Recovery, log: Arc<QueryLog>, patience: Duration) -> Result<(), LedgerError> {
    if let Some(ending) = completion(recovery, &log).await.transpose() {
        return Executor { recovery, log: Mutex::new(QueryLog::clone(&log)) }.end(ending).await;
    }
    let (query, user, size) = (&log.id, &log.acceptance.context.user, Size::of(&log, &[]));
    let refused = recovery.too_large.0.remove(query).filter(|refused| refused.epoch == log.epoch);
    if let Some(room) = recovery.node.live_memory.adopt(user, size) {
        tracing::info!(%query, from = %log.owner, "taking over");
        recovery.node.quota.charge(user, query, 0);
        recovery.node.driver.take_over(log, room).await;
        return Ok(());
    }
    if refused.is_none() {
        tracing::warn!(%query, user, "no room for an orphan in --live-query-memory");
    }
    let first = refused.map_or_else(Instant::now, |refused| refused.first);
    let refused = Refused { user: user.clone(), size, epoch: log.epoch, first, last: Instant::now() };
    recovery.too_large.0.insert(query.clone(), refused);
    let is_over = match log.acceptance.change.as_ref().filter(|_| log.is_committing()) {
        Some(change) => first.elapsed() > patience && (!change.has_rows || has_passed_time_limit(recovery, &log)),
        None => has_passed_time_limit(recovery, &log),
    };
    if is_over && !is_still_run(recovery, &log) {
        // No limit applies to a write that is committing.
        let code = if log.is_committing() { ErrorCode::OutOfMemory } else { ErrorCode::ExceededTimeLimit };
        let message = "the query's coordinator has gone, and in the time that it may take no other has had room for it in --live-query-memory";
        fail(recovery, &log, QueryError::new(code, message)).await?;
    }
    Ok(())
}

fn has_passed_time_limit(recovery: &Recovery, log: &QueryLog) -> bool {
    let context = &log.acceptance.context;
    let executed_by_ms = log.stats.admitted_ms.zip(context.limits.execution_ms).map(|(at, ms)| at.saturating_add(ms));
    let own = context.limits.run_ms.into_iter().chain(executed_by_ms).map(Duration::from_millis);
    let limit = own.fold(Duration::from_secs(recovery.node.settings.time_limit_seconds), Duration::min);
    context.ledger_time_us < recovery.node.ledger.clock().us_before(limit)
}

/// Whether the query's owner is only leaving, or has only offered it, and so still runs it.
fn is_still_run(recovery: &Recovery, log: &QueryLog) -> bool {
    let runs_it =
        |member: &Member| member.id == log.owner && member.id != recovery.node.id && member.state != NodeState::Gone;
    recovery.node.membership.members().iter().any(runs_it)
}

pub async fn retire(node: &NodeContext, log: &QueryLog) -> Result<(), LedgerError> {
    let expired_by_us = node.ledger.clock().us_before(Duration::from_secs(node.settings.retention_seconds));
    match log.ended_at_us() <= Some(expired_by_us) {
        true => node.ledger.retire_expired(log).await,
        false => node.ledger.retire(log, None, node.quota.footprint(&log.acceptance.context.user)).await,
    }
}

/// If the log has grown since it was read, nothing is written, and the next round of failure detection looks again.
async fn fail(recovery: &Recovery, log: &QueryLog, error: QueryError) -> Result<(), LedgerError> {
    tracing::warn!(query = %log.id, %error, "an orphan cannot be taken over");
    let executor = Executor { recovery, log: Mutex::new(log.clone()) };
    let entries = match log.is_committing() {
        true => executor.settle_write(error).await,
        false => {
            let completion = completion(recovery, log).await;
            completion
                .map(|it| it.unwrap_or_else(|| vec![Entry::Ended(recovery.node.ending(log, Outcome::Failed(error)))]))
        }
    };
    executor.end(entries).await
}

/// Writes the rest of an orphan's log, without a scheduler.
struct Executor<'a> {
    recovery: &'a Recovery,
    log: Mutex<QueryLog>,
}

impl Executor<'_> {
    /// Appends the entries that end the query. If its catalog gave none, it is left to a peer or to the next round of
    /// failure detection, and after `--stall-seconds` it ends with `COMMIT_UNKNOWN`.
    async fn end(&self, entries: Result<Vec<Entry>, QueryError>) -> Result<(), LedgerError> {
        let entries = match entries {
            Ok(entries) => entries,
            Err(error) => {
                let log = self.log.lock().await;
                tracing::warn!(query = %log.id, %error, "an orphaned write is not settled yet");
                let since = self.recovery.unsettled.0.get_with((log.id.clone(), log.owner), Instant::now);
                let is_overdue = since.elapsed().as_secs() >= self.recovery.node.settings.stall_seconds;
                if !is_overdue || error.code == ErrorCode::LedgerUnavailable || is_still_run(self.recovery, &log) {
                    return Ok(());
                }
                self.recovery.unknown_ending(&log, &error)
            }
        };
        self.append(entries).await.map(drop)
    }

    async fn append(&self, entries: Vec<Entry>) -> Result<bool, LedgerError> {
        let (mut log, record) = (self.log.lock().await, Record { writer: self.recovery.node.id, entries });
        let is_written =
            matches!(self.recovery.node.ledger.append(&log.id, log.next_position, &record).await?, Appended::Written);
        if is_written {
            log.apply(&record);
        }
        Ok(is_written)
    }

    async fn append_as_owner(&self, entry: Entry) -> Result<(), QueryError> {
        self.append(vec![entry]).await?.then_some(()).ok_or_else(deposed)
    }

    /// The entries that end a write which is committing. Its catalog's verdict needs no more than its intent: if the
    /// write was not made, it is shut out and fails with `lost`.
    async fn settle_write(&self, lost: QueryError) -> Result<Vec<Entry>, QueryError> {
        let (recovery, mut log) = (self.recovery, self.log.lock().await.clone());
        let Some(change) = log.acceptance.change.clone() else { return Err(lost) };
        let intent = match recovery.node.commits.intent(&log.id, &change).await {
            Err(error) if error.code == ErrorCode::StoreUnavailable => return Err(error),
            intent => intent.ok().flatten().filter(|intent| recovery.node.catalogs.of(intent).is_some()),
        };
        let Some(intent) = intent else {
            let message = format!(
                "the write was committing and cannot be taken over ({}); only its table can tell whether it took effect",
                lost.code.name()
            );
            let unknown = QueryError::new(ErrorCode::CommitUnknown, message);
            return Ok(vec![Entry::Ended(recovery.node.ending(&log, Outcome::Failed(unknown)))]);
        };
        if log.owner != recovery.node.id {
            self.append_as_owner(Entry::Claimed { epoch: log.epoch.next(), serial: rand::random() }).await?;
            log = self.log.lock().await.clone();
        }
        let files = if change.has_rows { Err(lost) } else { Ok(Default::default()) };
        let progress = CommitProgress {
            in_doubt: true,
            lasted: Duration::ZERO,
            is_overdue: true,
            is_last_to_try: true,
            may_pass_on: false,
        };
        let at = Try { log: &log, intent, files, progress, fence: self };
        let offered = recovery.node.commits.offer(at).await;
        let (result, withdrawn) = offered.map_err(Unsettled::into_error)?;
        let mut entries = Vec::from_iter(withdrawn.then_some(Entry::Withdrawn));
        entries.extend(result.clone().map(|count| Entry::Published(vec![count])));
        entries
            .push(Entry::Ended(recovery.node.ending(&log, result.map_or_else(Outcome::Failed, |_| Outcome::Complete))));
        Ok(entries)
    }
}

#[async_trait]
impl Fence for Executor<'_> {
    async fn check(&self) -> Result<(), QueryError> {
        let log = self.log.lock().await;
        match self.recovery.node.logs.read_at_least_outline(&log.id).await? {
            Found::Query(reading) if reading.log.next_position == log.next_position => Ok(()),
            _ => Err(deposed()),
        }
    }

    async fn note(&self, note: Bytes) -> Result<(), QueryError> {
        self.append_as_owner(Entry::Noted(note)).await
    }

    async fn unknown_commits(&self, within: Duration) -> Result<Vec<(Bytes, Duration)>, QueryError> {
        Ok(self.recovery.node.ledger.unknown_commits(within).await?)
    }

    async fn forget_unknown_commit(&self, token: &str) -> Result<(), QueryError> {
        Ok(self.recovery.node.ledger.forget_unknown_commit(token).await?)
    }

    async fn in_use(&self, intent: &Intent) -> Result<InUse, QueryError> {
        LiveQueries::of(&self.recovery.node).in_use(intent).await
    }

    /// The next round of failure detection tries again.
    async fn lock(&self, token: &str, locks: &[Lock]) -> Result<(), QueryError> {
        let query = self.log.lock().await.id.clone();
        lock(&self.recovery.node.ledger, &query, token, locks, Duration::ZERO).await
    }
}

fn deposed() -> QueryError {
    QueryError::new(ErrorCode::LedgerUnavailable, "the query has ended, or has another owner")
}
