//! The submissions that a coordinator has sent on, to the ledger or a peer, without learning what became of them.
//!
//! Their acceptance may still land. Until it can no longer, a repeat of one must not be told 429, "not accepted". Peers
//! tell each other of them if they can. A write does not depend on that: see `forestall`.

use std::time::Duration;

use holdfast_protocol::QueryId;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;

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
