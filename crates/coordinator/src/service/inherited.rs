//! The queries that were live when this coordinator started.
//!
//! Nothing tells a restart from a ledger that was restored together with its store. So such a write may have been committed
//! since the backup, and its catalog is asked before it is taken over or ended. While the catalog cannot be asked, the
//! write is not taken over, and a cancel is too late, as for any write that may have been committed.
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

use super::QueryService;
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

impl QueryService {
    /// Asks each peer, in the background, which queries it has inherited. It vouches for all others.
    pub fn ask_peers_about_inherited(self: &Arc<Self>) {
        for peer in self.membership.active_peers() {
            self.commits.inherited.awaited_peers.lock().insert(peer.id);
            let (service, mut pauses) = (self.clone(), BACKOFF.pauses());
            tokio::spawn(async move {
                let is_alive = |member: &Member| member.id == peer.id && member.state != NodeState::Gone;
                while service.membership.members().iter().any(is_alive) {
                    match service.membership.call(peer.id, calls::INHERITED, &service.id).await {
                        Some(Some(queries)) => return service.commits.inherited.intersect(peer.id, &queries),
                        _ => sleep(pauses.draw()).await,
                    }
                }
            });
        }
    }

    /// Answers that question. A coordinator of a copy of this cluster is told nothing, since it has other logs.
    pub async fn inherited_for_peer(&self, peer: NodeId) -> Option<HashSet<QueryId>> {
        if self.shares_ledger_with(peer).await { self.commits.inherited.queries.lock().clone() } else { None }
    }

    /// Whether a peer that may vouch for inherited queries is alive, by its heartbeat, and has not answered.
    fn awaits_live_peer(&self) -> bool {
        let (peers, awaited) = (self.membership.members(), self.commits.inherited.awaited_peers.lock());
        peers.iter().any(|peer| peer.state != NodeState::Gone && awaited.contains(&peer.id))
    }

    /// For a cancel. Whoever takes the write over has asked already, and would go on to prepare it meanwhile.
    /// Fails if neither the catalog nor a peer tells in time.
    pub(super) async fn completion_while_orphaned(&self, log: &QueryLog) -> Result<Option<Vec<Entry>>, QueryError> {
        let has_grown = |found| matches!(found, Found::Query(it) if it.log.next_position > log.next_position);
        let moves_on = async {
            loop {
                sleep(POLL_INTERVAL).await;
                if !self.commits.inherited.may_contain(&log.id)
                    || self.logs.read_at_least_outline(&log.id).await.is_ok_and(has_grown)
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
    pub async fn completion_from_catalog(
        &self,
        log: &QueryLog,
        patience: Duration,
    ) -> Result<Option<Vec<Entry>>, QueryError> {
        if !log.can_be_cancelled() || !self.commits.inherited.may_contain(&log.id) {
            return Ok(None);
        }
        let silent = |_| QueryError::new(ErrorCode::CatalogUnavailable, "it did not answer");
        let found = match tokio::time::timeout(patience, self.commits.find(log)).await.map_err(silent).flatten() {
            // A peer has vouched for the log meanwhile.
            Err(_) if !self.commits.inherited.may_contain(&log.id) => None,
            Err(error) if error.code == ErrorCode::CommitUnknown && self.awaits_live_peer() => {
                return Err(ask_elsewhere());
            }
            Err(error) if error.code == ErrorCode::CommitUnknown => {
                return Ok(Some(vec![Entry::Ended(self.ending(log, Outcome::Failed(error)))]));
            }
            found => found?,
        };
        Ok(found.map(|count| {
            tracing::warn!(query = %log.id, "the catalog has this write already, so the ledger was restored or copied");
            vec![Entry::Published(vec![count]), Entry::Ended(self.ending(log, Outcome::Complete))]
        }))
    }

    /// The entries that end a write without an owner, whose catalog could not be asked whether it has it.
    pub fn unknown_ending(&self, log: &QueryLog, cause: &QueryError) -> Vec<Entry> {
        let message = format!(
            "the write has lost its coordinator, and its catalog cannot be asked whether it took effect: {}",
            cause.message
        );
        vec![Entry::Ended(self.ending(log, Outcome::Failed(QueryError::new(ErrorCode::CommitUnknown, message))))]
    }
}

fn ask_elsewhere() -> QueryError {
    let message = "this coordinator can learn the write's fate neither from its catalog nor from a peer; ask another";
    QueryError::new(ErrorCode::CatalogUnavailable, message)
}
