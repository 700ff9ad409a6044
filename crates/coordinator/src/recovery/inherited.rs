//! The queries that were live when this coordinator started.
//!
//! Nothing tells a restart from a ledger that was restored together with its store. So such a write may have been committed
//! since the backup, and its ticket or its catalog is asked before it is taken over or ended. While neither can tell, the
//! write is not taken over. A cancel is then recorded, and ends the write in place of the takeover.
//!
//! No coordinator outlives a restore, however. So a peer that has been running since before a query was accepted proves
//! that the query's log is whole, and the query then no longer counts as inherited.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use holdfast_ledger::{Found, LiveQuery};
use holdfast_protocol::{Entry, ErrorCode, NodeId, Outcome, QueryError, QueryId, QueryLog};
use holdfast_retry::Backoff;
use holdfast_scheduler::owner::NodeState;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::Recovery;
use crate::membership::{Member, calls};

/// A cancel must stop the work while a catalog is down.
pub const BRIEF_LOOK: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The pauses between two calls to a peer or a catalog that has not answered.
const BACKOFF: Backoff = Backoff::from_millis(100, 30_000);

/// The queries whose logs may have lost records to a restore. Until the first census, that is any query.
#[derive(Default)]
pub struct Inherited {
    queries: Mutex<Option<HashSet<QueryId>>>,
    /// The peers that have been asked which of them they vouch for, and have not answered.
    awaited_peers: Mutex<HashSet<NodeId>>,
}

/// An inherited write whose catalog cannot be asked whether it has it.
pub struct Untold {
    pub cause: QueryError,
    /// Whether another history is known to have got as far as its commit.
    pub has_begun: bool,
}

impl Inherited {
    /// Only the first census counts.
    pub fn note(&self, live: &[LiveQuery]) {
        self.queries.lock().get_or_insert_with(|| live.iter().map(|query| query.id.clone()).collect());
    }

    pub fn may_contain(&self, query: &QueryId) -> bool {
        self.queries.lock().as_ref().is_none_or(|queries| queries.contains(query))
    }

    fn intersect(&self, peer: NodeId, of_peer: &HashSet<QueryId>) {
        if let Some(queries) = self.queries.lock().as_mut() {
            queries.retain(|query| of_peer.contains(query));
        }
        self.awaited_peers.lock().remove(&peer);
    }
}

impl Recovery {
    /// Asks each peer, in the background, which queries it has inherited. It vouches for all others.
    pub fn ask_peers_about_inherited(self: &Arc<Self>) {
        for peer in self.node.membership.active_peers() {
            self.node.commits.inherited.awaited_peers.lock().insert(peer.id);
            let (recovery, mut pauses) = (self.clone(), BACKOFF.pauses());
            tokio::spawn(async move {
                let is_alive = |member: &Member| member.id == peer.id && member.state != NodeState::Gone;
                while recovery.node.membership.members().iter().any(is_alive) {
                    match recovery.node.membership.call(peer.id, calls::INHERITED, &recovery.node.id).await {
                        Some(Some(queries)) => return recovery.node.commits.inherited.intersect(peer.id, &queries),
                        _ => sleep(pauses.draw()).await,
                    }
                }
            });
        }
    }

    /// Answers that question. A coordinator of a copy of this cluster is told nothing, since it has other logs.
    pub async fn inherited_for_peer(&self, peer: NodeId) -> Option<HashSet<QueryId>> {
        if self.node.shares_ledger_with(peer).await { self.node.commits.inherited.queries.lock().clone() } else { None }
    }

    /// Whether a peer that may vouch for inherited queries is alive, by its heartbeat, and has not answered.
    fn awaits_live_peer(&self) -> bool {
        let (peers, awaited) = (self.node.membership.members(), self.node.commits.inherited.awaited_peers.lock());
        peers.iter().any(|peer| peer.state != NodeState::Gone && awaited.contains(&peer.id))
    }

    /// For a cancel: the entries that end the write otherwise, because of what another history of its log has done.
    pub async fn ending_by_another_history(
        &self,
        log: &QueryLog,
        has_owner: bool,
    ) -> Result<Option<Vec<Entry>>, Untold> {
        if !self.node.commits.inherited.may_contain(&log.id) {
            return Ok(None);
        }
        let has_begun = match tokio::time::timeout(BRIEF_LOOK, self.node.commits.has_begun(log)).await.ok().flatten() {
            Some(false) if has_owner => return Ok(None),
            // Its owner has asked the catalog already, but this may be a clone whose original has made it since.
            None if has_owner => return Ok(self.completion_in_warehouse(log).await),
            known => known == Some(true),
        };
        let completion = self.completion_while_orphaned(log).await.map_err(|cause| Untold { cause, has_begun })?;
        let is_in_doubt = has_begun && self.node.commits.inherited.may_contain(&log.id);
        Ok(completion.or_else(|| is_in_doubt.then(|| self.ending_while_another_commits(log))))
    }

    /// The entries that end an orphan in place of its takeover: another history has ended it, or a cancel is waiting.
    pub async fn ending_of_orphan(&self, log: &QueryLog, patience: Duration) -> Result<Option<Vec<Entry>>, QueryError> {
        let Some(change) = log.acceptance.change.as_ref().filter(|_| log.can_be_cancelled()) else { return Ok(None) };
        let completion = self.completion_from_catalog(log, patience).await?;
        if completion.is_some() || !self.node.ledger.is_cancel_requested(&log.id, &change.token).await? {
            return Ok(completion);
        }
        Ok(Some(match self.node.commits.has_begun(log).await {
            Some(true) => self.ending_while_another_commits(log),
            _ => vec![Entry::Ended(self.node.ending(log, Outcome::Cancelled))],
        }))
    }

    fn ending_while_another_commits(&self, log: &QueryLog) -> Vec<Entry> {
        let message = "the write is stopped here, but a copy of this cluster, or this one before a restore, has begun to \
                       commit it; only its table can tell whether it took effect";
        vec![Entry::Ended(self.node.ending(log, Outcome::Failed(QueryError::new(ErrorCode::CommitUnknown, message))))]
    }

    /// The entries that complete the write, if a warehouse has it. No cancel of a running write waits for a server.
    async fn completion_in_warehouse(&self, log: &QueryLog) -> Option<Vec<Entry>> {
        let count_if_made = async {
            let intent = self.node.commits.intent(&log.id, log.acceptance.change.as_ref()?).await.ok()??;
            self.node.catalogs.of(&intent).filter(|catalog| !catalog.is_server())?;
            self.node.commits.find(log).await.ok()?
        };
        let count = tokio::time::timeout(BRIEF_LOOK, count_if_made).await.ok()??;
        Some(vec![Entry::Published(vec![count]), Entry::Ended(self.node.ending(log, Outcome::Complete))])
    }

    /// Asks the catalog, until the log moves on: whoever takes the write over has asked already, and would go on to
    /// prepare it meanwhile. Fails if neither the catalog nor a peer tells in time.
    async fn completion_while_orphaned(&self, log: &QueryLog) -> Result<Option<Vec<Entry>>, QueryError> {
        let has_grown = |found| matches!(found, Found::Query(it) if it.log.next_position > log.next_position);
        let moves_on = async {
            loop {
                sleep(POLL_INTERVAL).await;
                if !self.node.commits.inherited.may_contain(&log.id)
                    || self.node.logs.read_at_least_outline(&log.id).await.is_ok_and(has_grown)
                {
                    return Ok(None);
                }
            }
        };
        let asks_catalog = async {
            let (deadline, mut pauses) = (Instant::now() + BRIEF_LOOK, BACKOFF.pauses());
            loop {
                let pause = pauses.draw();
                match self.completion_from_catalog(log, deadline - Instant::now()).await {
                    Ok(completion) => return Ok(completion),
                    Err(error) if error.code.retryable() && Instant::now() + pause < deadline => sleep(pause).await,
                    Err(error) => return Err(error),
                }
            }
        };
        tokio::select! {
            completion = asks_catalog => completion,
            none = moves_on => none,
        }
    }

    /// The entries that complete a write, if another history of its log has committed it. They end it with
    /// `COMMIT_UNKNOWN` if its catalog has nothing left to tell by. Fails if the catalog cannot be asked.
    async fn completion_from_catalog(
        &self,
        log: &QueryLog,
        patience: Duration,
    ) -> Result<Option<Vec<Entry>>, QueryError> {
        if !log.can_be_cancelled() || !self.node.commits.inherited.may_contain(&log.id) {
            return Ok(None);
        }
        let silent = |_| QueryError::new(ErrorCode::CatalogUnavailable, "it did not answer");
        let found = match tokio::time::timeout(patience, self.node.commits.find(log)).await.map_err(silent).flatten() {
            // A peer has vouched for the log meanwhile.
            Err(_) if !self.node.commits.inherited.may_contain(&log.id) => None,
            Err(error) if error.code == ErrorCode::CommitUnknown && self.awaits_live_peer() => {
                return Err(ask_elsewhere());
            }
            Err(error) if error.code == ErrorCode::CommitUnknown => {
                return Ok(Some(vec![Entry::Ended(self.node.ending(log, Outcome::Failed(error)))]));
            }
            found => found?,
        };
        Ok(found.map(|count| {
            tracing::warn!(query = %log.id, "the catalog has this write already, so the ledger was restored or copied");
            vec![Entry::Published(vec![count]), Entry::Ended(self.node.ending(log, Outcome::Complete))]
        }))
    }

    /// The entries that end a write without an owner, whose catalog could not be asked whether it has it.
    pub fn unknown_ending(&self, log: &QueryLog, cause: &QueryError) -> Vec<Entry> {
        let message = format!(
            "the write has lost its coordinator, and its catalog cannot be asked whether it took effect: {}",
            cause.message
        );
        vec![Entry::Ended(self.node.ending(log, Outcome::Failed(QueryError::new(ErrorCode::CommitUnknown, message))))]
    }
}

fn ask_elsewhere() -> QueryError {
    let message = "this coordinator can learn the write's fate neither from its catalog nor from a peer; ask another";
    QueryError::new(ErrorCode::CatalogUnavailable, message)
}
