//! The submissions that a coordinator has sent on, to the ledger or a peer, without learning what became of them.
//!
//! Their acceptance may still land. Until it can no longer, a repeat of one must not be told 429, "not accepted". Peers
//! tell each other of them, in case they are lost, and ask each other before a 429. A write does not depend on that: see `forestall`.
//!
//! Proving a 429 true thus takes the ledger and every peer, which a flood of refusals would overload. So those proofs
//! come out of a budget, and beyond it the answer is 503, which claims nothing and needs no proof.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use holdfast_protocol::{ErrorCode, QueryError, QueryId};
use holdfast_retry::Budget;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;

use super::submit::unsettled;
use super::{QueryService, Request, Submitted};

/// Far longer than a peer or the ledger's client keeps trying.
const REMEMBERED_FOR: Duration = Duration::from_secs(120);
const MOST_REMEMBERED: u64 = 100_000;
const MOST_PROOFS_AT_ONCE: u32 = 1000;
const PROOFS_PER_SECOND: u32 = 100;

/// Who chose a query's id, and so whether another coordinator can have been sent the same query.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum IdSource {
    Client,
    ThisNode,
}

pub struct InDoubt {
    sent_on: Cache<QueryId, ()>,
    /// Those that got a 503 in place of a proof. They are kept apart, so that a flood of them evicts no real doubt.
    unproved: Cache<QueryId, ()>,
    proofs: Budget,
}

impl Default for InDoubt {
    fn default() -> Self {
        let cache = || {
            let cache = Cache::builder().max_capacity(MOST_REMEMBERED).eviction_policy(EvictionPolicy::lru());
            cache.time_to_live(REMEMBERED_FOR).build()
        };
        Self { sent_on: cache(), unproved: cache(), proofs: Budget::new(MOST_PROOFS_AT_ONCE, PROOFS_PER_SECOND) }
    }
}

impl InDoubt {
    pub fn note(&self, query: &QueryId) {
        self.sent_on.insert(query.clone(), ());
    }

    pub fn contains(&self, query: &QueryId) -> bool {
        self.sent_on.contains_key(query)
    }
}

impl QueryService {
    pub(super) async fn submit_read(
        self: &Arc<Self>,
        request: &Request,
        source: IdSource,
    ) -> Result<Submitted, QueryError> {
        let refusal = match self.place(request).await {
            Err(refusal) if refusal.code == ErrorCode::Overloaded => refusal,
            submitted => return submitted,
        };
        if source == IdSource::ThisNode {
            return Err(refusal);
        }
        let is_busy = self.acceptances.is_overloaded() || self.ledger.is_behind();
        if is_busy || !self.in_doubt.proofs.try_spend(Instant::now()) {
            self.in_doubt.unproved.insert(request.query.clone(), ());
            let message = format!("{}. Too busy to look for an earlier request with this id", refusal.message);
            return Err(QueryError::new(ErrorCode::LedgerUnavailable, message));
        }
        let heartbeats = self.ledger.last_heartbeats().await?;
        let peers = heartbeats.iter().filter(|peer| peer.id != self.id);
        let answers: FuturesUnordered<_> = peers.map(|peer| self.membership.may_accept(peer, &request.query)).collect();
        let may_be_accepted =
            self.in_doubt.unproved.contains_key(&request.query) || answers.any(std::future::ready).await;
        // A peer that has just accepted it has no doubt any more.
        self.find(request, if may_be_accepted { unsettled() } else { refusal }).await
    }

    /// Whether this node is accepting the query, or has said that it cannot tell what came of it.
    pub fn may_accept(&self, query: &QueryId) -> bool {
        self.locks.try_lock(query).is_none()
            || self.in_doubt.contains(query)
            || self.in_doubt.unproved.contains_key(query)
    }
}
