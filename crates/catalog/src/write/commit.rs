//! One try at carrying out an intent, and how sure its outcome is.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
pub(crate) use holdfast_commit::will_pass;
pub use holdfast_commit::{Settled, Unsettled, Verdict};
use holdfast_plan::write::WrittenFile;
use holdfast_protocol::{ErrorCode, Lock, NodeId, QueryError, QueryId};
use holdfast_tables::error::Result;
use tokio::sync::Mutex;

use super::gate::{InUse, Queries};
use super::summary::changed_rows;
use super::{Intent, Operation, Relation, Whereabouts};
use crate::Catalog;

/// For finding out which files may go. The statement cannot be cancelled, and nothing is in doubt if it gives up.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Commit<'a> {
    pub query: &'a QueryId,
    pub intent: &'a Intent,
    /// The coordinator that makes this try, for which its manifest lists are named.
    pub owner: NodeId,
    /// An error counts only once it is known that no earlier try has succeeded.
    pub files: Result<Arc<[WrittenFile]>>,
    /// Whether an earlier try may have reached the catalog, or may yet.
    pub in_doubt: bool,
    /// Whether the ledger may have been restored from a backup, and so not know of every try.
    pub may_be_restored: bool,
    /// How long it has been tried, as far as its owner knows.
    pub lasted: Duration,
    /// It has been tried for so long that a catalog which keeps failing at it is taken to refuse it.
    pub is_overdue: bool,
    /// The latest that any try has given to [`Fence::note`]. Empty if there is none.
    pub note: Bytes,
    pub fence: &'a dyn Fence,
}

#[async_trait]
pub trait Fence: Sync {
    /// Fails unless the query, as the ledger has it now, is still waiting for this coordinator's commit.
    async fn check(&self) -> Result<()>;

    /// Returns once the query's log has it, which is also a check. After an error it may yet get there.
    async fn note(&self, note: Bytes) -> Result<()>;

    /// Returns once the query has them, and it keeps them until it has ended. After an error it keeps its place in the queue.
    async fn lock(&self, token: &str, locks: &[Lock]) -> Result<()>;

    /// The last note of each write that has ended with `COMMIT_UNKNOWN` within this time, and how much of the time is left.
    async fn unknown_commits(&self, _within: Duration) -> Result<Vec<(Bytes, Duration)>> {
        Ok(Vec::new())
    }

    /// Takes the write with this token out of those.
    async fn forget_unknown_commit(&self, _token: &str) -> Result<()> {
        Ok(())
    }

    /// What the cluster's other queries need of the intent's table. It covers all that were submitted before the call.
    async fn in_use(&self, _intent: &Intent) -> Result<InUse> {
        Err(QueryError::new(ErrorCode::Internal, "only a coordinator knows what is in use"))
    }

    /// See [`Queries::running_drops`].
    async fn running_drops(&self) -> Result<Vec<Intent>> {
        Ok(Vec::new())
    }

    /// See [`Queries::completed_drops`].
    async fn completed_drops(&self) -> Result<Vec<Intent>> {
        Ok(Vec::new())
    }

    /// Whether a peer is waiting to try, so that a service which is silent is not worth a long wait.
    fn may_pass_on(&self) -> bool {
        false
    }

    /// Whether a denial may pass, or be meant for this coordinator alone, as when it has a stale key.
    async fn doubts_denial(&self) -> bool {
        false
    }

    /// Whether [`Catalog::can_write`] holds on another coordinator.
    async fn can_peer_write(&self, _catalog: &str) -> bool {
        false
    }
}

impl Commit<'_> {
    /// Whether no earlier try can have asked the catalog for a change.
    pub(crate) fn is_unsent(&self) -> bool {
        !self.in_doubt && !self.may_be_restored && self.note.is_empty()
    }

    /// The outcome of a try that has failed to find out which files may go, and has changed nothing in the catalog.
    pub(crate) async fn retry_or_refuse(&self, error: QueryError) -> Result<Settled, Unsettled> {
        let is_patient = !self.is_overdue && self.lasted < PATIENCE;
        let error = if is_patient { self.unless_only_ours(error).await } else { error };
        match is_patient && will_pass(&error) {
            true => Err(Unsettled::NotSent(error)),
            false => Ok(Verdict::Refused(error).into()),
        }
    }

    /// For a procedure that deletes files, which any peer may be able to do though none can show that beforehand.
    pub(crate) async fn unless_peers_remain(&self, error: QueryError) -> QueryError {
        let may_pass = error.code == ErrorCode::PermissionDenied && !self.is_overdue && self.lasted < PATIENCE;
        match may_pass && self.fence.doubts_denial().await {
            true => QueryError { code: ErrorCode::StoreUnavailable, ..error },
            false => error,
        }
    }

    /// Makes a denial retryable if it may be meant for this coordinator alone, so that a peer gets to try.
    pub(crate) async fn unless_only_ours(&self, error: QueryError) -> QueryError {
        let is_only_ours = error.code == ErrorCode::PermissionDenied
            && self.fence.can_peer_write(&self.intent.catalog).await
            && self.fence.doubts_denial().await;
        if is_only_ours { QueryError { code: ErrorCode::StoreUnavailable, ..error } } else { error }
    }
}

#[async_trait]
impl Queries for Commit<'_> {
    async fn in_use(&self, intent: &Intent) -> Result<InUse> {
        self.fence.in_use(intent).await
    }

    async fn running_drops(&self) -> Result<Vec<Intent>> {
        self.fence.running_drops().await
    }

    async fn completed_drops(&self) -> Result<Vec<Intent>> {
        self.fence.completed_drops().await
    }
}

impl Intent {
    pub(crate) fn cannot_tell(&self, why: &str) -> QueryError {
        QueryError::new(ErrorCode::CommitUnknown, format!("it cannot be told whether '{self}' was changed: {why}"))
    }

    /// The verdict `COMMIT_UNKNOWN`.
    pub fn unknown(&self, why: &str) -> Settled {
        Settled { verdict: Verdict::Refused(self.cannot_tell(why)), is_certain: false }
    }
}

/// Commits to one table from one coordinator take turns, since all but one would have to start again.
#[derive(Clone, Debug, Default)]
pub(crate) struct Turns(Arc<parking_lot::Mutex<HashMap<String, Weak<Mutex<()>>>>>);

impl Turns {
    /// A table's queue, which lasts while some commit is in it.
    fn of(&self, table: String) -> Arc<Mutex<()>> {
        let mut queues = self.0.lock();
        queues.get(&table).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::default();
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert(table, Arc::downgrade(&queue));
            queue
        })
    }
}

impl Catalog {
    pub async fn commit(&self, commit: &Commit<'_>) -> Result<Settled, Unsettled> {
        match self.commit_deleting(commit).await {
            Some(outcome) => outcome,
            None if commit.intent.is_automatic_compaction() => Box::pin(self.compact_beside_rivals(commit)).await,
            None => self.commit_to_metastore(commit).await,
        }
    }

    pub(super) async fn commit_to_metastore(&self, commit: &Commit<'_>) -> Result<Settled, Unsettled> {
        let intent = commit.intent;
        match &intent.operation {
            Operation::Nothing => return Ok(Verdict::Skipped.into()),
            Operation::External(change) => return Box::pin(self.commit_external(commit, change)).await,
            Operation::Unload(export) => return Box::pin(export.commit(commit, &self.readers.storage)).await,
            _ => {}
        }
        let metastore = self.writable(&intent.catalog)?;
        let locks = metastore.locks(intent).await?;
        if !locks.is_empty() {
            commit.fence.lock(&intent.token, &locks).await?;
        }
        let append = metastore.waiting_appends().and_then(|it| it.join(commit));
        let _turn = self.turns.of(intent.to_string()).lock_owned().await;
        if let Some(outcome) = append.and_then(|append| append.outcome()) {
            return outcome;
        }
        metastore.commit(commit, &self.readers.storage, self.gate(commit)).await
    }

    /// Whether it is a warehouse whose storage has just let this node write.
    pub async fn can_write(&self) -> bool {
        let Some(metastore) = self.writable.as_deref() else { return false };
        metastore.passes_probe().await
    }

    /// How many rows a commit that was applied has added or changed, if its table still tells.
    pub async fn rows_added(&self, intent: &Intent) -> Result<Option<u64>> {
        let Intent { catalog, schema, name, operation, .. } = intent;
        if let Operation::Unload(export) = operation {
            return export.published_rows(intent, &self.readers.storage).await;
        }
        let Operation::Write(write) = operation else { return Ok(Some(0)) };
        let metastore = self.writable(catalog)?;
        let table = match metastore.relation(schema, name).await? {
            Some(Relation::Table(table)) if intent.is_in(&table) => table,
            _ => match metastore.whereabouts(intent, write, &self.readers.storage).await {
                Ok(Whereabouts::Here(table)) => table,
                _ => return Ok(None),
            },
        };
        Ok(table.snapshot_by_id(intent.snapshot_id()).and_then(|it| changed_rows(it)))
    }
}
