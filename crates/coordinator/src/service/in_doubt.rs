//! The submissions that a coordinator has sent on, to the ledger or a peer, without learning what became of them.
//!
//! Their acceptance may still land. Until it can no longer, a repeat of one must not be told 429, "not accepted". Peers
//! tell each other of them, in case they are lost, and ask each other before a 429. A write does not depend on that: see `forestall`.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use holdfast_protocol::{ErrorCode, QueryError, QueryId};
use moka::policy::EvictionPolicy;
use moka::sync::Cache;

use super::QueryService;
use super::submit::{Request, Submitted, unsettled};

/// Far longer than a peer or the ledger's client keeps trying.
const REMEMBERED_FOR: Duration = Duration::from_secs(120);
const MOST_REMEMBERED: u64 = 100_000;

pub struct InDoubt(Cache<QueryId, ()>);

impl Default for InDoubt {
    fn default() -> Self {
        let cache = Cache::builder().max_capacity(MOST_REMEMBERED).eviction_policy(EvictionPolicy::lru());
        Self(cache.time_to_live(REMEMBERED_FOR).build())
    }
}

impl InDoubt {
    pub fn note(&self, query: &QueryId) {
        self.0.insert(query.clone(), ());
    }

    pub fn contains(&self, query: &QueryId) -> bool {
        self.0.contains_key(query)
    }
}

impl QueryService {
    pub(super) async fn submit_read(self: &Arc<Self>, request: &Request) -> Result<Submitted, QueryError> {
        let refusal = match self.place(request).await {
            Err(refusal) if refusal.code == ErrorCode::Overloaded => refusal,
            submitted => return submitted,
        };
        let heartbeats = self.ledger.last_heartbeats().await?;
        let peers = heartbeats.iter().filter(|peer| peer.id != self.id);
        let answers: FuturesUnordered<_> = peers.map(|peer| self.membership.may_accept(peer, &request.query)).collect();
        let may_be_accepted = answers.any(std::future::ready).await;
        // A peer that has just accepted it has no doubt any more.
        self.find(request, if may_be_accepted { unsettled() } else { refusal }).await
    }

    /// Whether this node is accepting the query, or has tried to and cannot tell what came of it.
    pub fn may_accept(&self, query: &QueryId) -> bool {
        self.locks.try_lock(query).is_none() || self.in_doubt.contains(query)
    }
}
