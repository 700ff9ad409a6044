//! The submissions that a coordinator has sent on, to the ledger or a peer, without learning what became of them.
//!
//! Their acceptance may still land. Until it can no longer, a repeat of one must not be told 429, "not accepted". Peers
//! tell each other of them, in case they are lost, and ask each other before a 429. A write does not depend on that: see `forestall`.
//!
//! Proving a 429 true thus takes the ledger and every peer, which a flood of refusals would overload. So those proofs
//! take turns, and a flood waits for its answers. Only when no proof succeeds any more does it get 503, which needs none.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use holdfast_protocol::{ErrorCode, QueryError, QueryId};
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

use super::submit::unsettled;
use super::{Request, Submissions, Submitted};

/// Far longer than a peer or the ledger's client keeps trying.
const REMEMBERED_FOR: Duration = Duration::from_secs(120);
const MOST_REMEMBERED: u64 = 100_000;
/// Their reads fill about one request to etcd, so that is the most by which they delay an accepted query's.
const PROOFS_AT_ONCE: usize = 24;
/// A refusal waits for its turn until no proof has succeeded for this long.
const LONGEST_STALL: Duration = Duration::from_secs(10);

/// Who chose a query's id, and so whether another coordinator can have been sent the same query.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum IdSource {
    Client,
    ThisNode,
}

pub struct InDoubt {
    sent_on: Cache<QueryId, ()>,
    /// For those of them that were sent on with an alias.
    aliases: Cache<QueryId, QueryId>,
    /// The reads that got a 503, for whatever reason. They are kept apart, so that a flood of them evicts no real doubt.
    unanswered: Cache<QueryId, ()>,
    /// Those that wait are bounded by the port's allowance for bodies, which each keeps until it is answered.
    proofs: Semaphore,
    proved_at: Mutex<Instant>,
}

impl Default for InDoubt {
    fn default() -> Self {
        fn cache<V: Clone + Send + Sync + 'static>() -> Cache<QueryId, V> {
            let cache = Cache::builder().max_capacity(MOST_REMEMBERED).eviction_policy(EvictionPolicy::lru());
            cache.time_to_live(REMEMBERED_FOR).build()
        }

        let (proofs, proved_at) = (Semaphore::new(PROOFS_AT_ONCE), Mutex::new(Instant::now()));
        Self { sent_on: cache(), aliases: cache(), unanswered: cache(), proofs, proved_at }
    }
}

impl InDoubt {
    pub fn note(&self, query: &QueryId) {
        self.sent_on.insert(query.clone(), ());
    }

    pub fn contains(&self, query: &QueryId) -> bool {
        self.sent_on.contains_key(query)
    }

    async fn turn_to_prove(&self) -> Option<SemaphorePermit<'_>> {
        let (mut turn, mut deadline) = (pin!(self.proofs.acquire()), Instant::now() + LONGEST_STALL);
        while Instant::now() < deadline {
            if let Ok(turn) = timeout_at(deadline, &mut turn).await {
                return turn.ok();
            }
            deadline = *self.proved_at.lock() + LONGEST_STALL;
        }
        None
    }
}

impl Submissions {
    pub(super) async fn submit_read(
        self: &Arc<Self>,
        request: &Request,
        source: IdSource,
    ) -> Result<Submitted, QueryError> {
        if source == IdSource::ThisNode {
            return self.place_once(request).await;
        }
        let submitted = match self.place(request).await {
            Err(refusal) if refusal.code == ErrorCode::Overloaded => self.prove(request, refusal).await,
            submitted => submitted,
        };
        if submitted.as_ref().is_err_and(|error| error.code.retryable() && error.code != ErrorCode::Overloaded) {
            self.in_doubt.unanswered.insert(request.query.clone(), ());
        }
        submitted
    }

    /// Like `place`, unless an earlier try turns out to have been accepted under its alias.
    async fn place_once(self: &Arc<Self>, request: &Request) -> Result<Submitted, QueryError> {
        let earlier = self.in_doubt.aliases.get(&request.query);
        if let Some(accepted) = self.settle_alias(request, earlier.as_ref()).await? {
            return Ok(accepted);
        }
        let submitted = self.place(request).await;
        if let Some(alias) = &request.alias
            && submitted.is_err()
            && self.in_doubt.contains(&request.query)
        {
            self.in_doubt.aliases.insert(request.query.clone(), alias.clone());
        }
        submitted
    }

    /// The refusal, if no coordinator has accepted the request's id or may yet.
    async fn prove(&self, request: &Request, refusal: QueryError) -> Result<Submitted, QueryError> {
        let Some(_turn) = self.in_doubt.turn_to_prove().await else {
            let message = format!("{}. Too busy to look for an earlier request with this id", refusal.message);
            return Err(QueryError::new(ErrorCode::LedgerUnavailable, message));
        };
        let heartbeats = self.node.ledger.last_heartbeats().await?;
        let peers = heartbeats.iter().filter(|peer| peer.id != self.node.id);
        let answers: FuturesUnordered<_> =
            peers.map(|peer| self.node.membership.may_accept(&self.node.ledger, peer, &request.query)).collect();
        let may_be_accepted =
            self.in_doubt.unanswered.contains_key(&request.query) || answers.any(std::future::ready).await;
        // A peer that has just accepted it has no doubt any more.
        let answer = self.find(request, if may_be_accepted { unsettled() } else { refusal }).await;
        if !answer.as_ref().is_err_and(|error| error.code == ErrorCode::LedgerUnavailable) {
            *self.in_doubt.proved_at.lock() = Instant::now();
        }
        answer
    }

    /// Whether this node is accepting the query, or has said that it cannot tell what came of it.
    pub fn may_accept(&self, query: &QueryId) -> bool {
        self.node.locks.try_lock(query).is_none()
            || self.in_doubt.contains(query)
            || self.in_doubt.unanswered.contains_key(query)
    }
}
