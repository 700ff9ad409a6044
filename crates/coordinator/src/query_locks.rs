//! The queries that a task of this node is working on outside the scheduler: accepting, retiring or examining them.
//!
//! One task has a query at a time. So a round of failure detection does not mistake a query that is being accepted for an orphan, and a
//! client that repeats a slow submission does not have it planned twice.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use holdfast_protocol::QueryId;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

#[derive(Clone, Default)]
pub struct QueryLocks(Arc<Mutex<HashMap<QueryId, CancellationToken>>>);

/// Lets go of the query when it is dropped.
pub struct QueryGuard {
    locks: QueryLocks,
    query: QueryId,
}

impl QueryLocks {
    pub async fn lock(&self, query: &QueryId) -> QueryGuard {
        loop {
            match self.lock_or_watch(query) {
                Ok(guard) => return guard,
                Err(released) => released.cancelled().await,
            }
        }
    }

    pub fn try_lock(&self, query: &QueryId) -> Option<QueryGuard> {
        self.lock_or_watch(query).ok()
    }

    fn lock_or_watch(&self, query: &QueryId) -> Result<QueryGuard, CancellationToken> {
        match self.0.lock().entry(query.clone()) {
            Entry::Occupied(held) => return Err(held.get().clone()),
            Entry::Vacant(free) => free.insert(CancellationToken::new()),
        };
        Ok(QueryGuard { locks: self.clone(), query: query.clone() })
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }
}

impl Drop for QueryGuard {
    fn drop(&mut self) {
        if let Some(released) = self.locks.0.lock().remove(&self.query) {
            released.cancel();
        }
    }
}
