//! The queries that a task of this node is working on outside the scheduler: accepting, retiring or examining them.
//!
//! One task has a query at a time. So a survey does not mistake a query that is being accepted for an orphan, and a
//! client that repeats a slow submission does not have it planned twice.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use holdfast_protocol::QueryId;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

#[derive(Clone, Default)]
pub struct InHand(Arc<Mutex<HashMap<QueryId, CancellationToken>>>);

/// Lets go of the query when it is dropped.
pub struct Grip {
    in_hand: InHand,
    query: QueryId,
}

impl InHand {
    pub async fn take(&self, query: &QueryId) -> Grip {
        loop {
            match self.take_or_watch(query) {
                Ok(grip) => return grip,
                Err(released) => released.cancelled().await,
            }
        }
    }

    pub fn try_take(&self, query: &QueryId) -> Option<Grip> {
        self.take_or_watch(query).ok()
    }

    fn take_or_watch(&self, query: &QueryId) -> Result<Grip, CancellationToken> {
        match self.0.lock().entry(query.clone()) {
            Entry::Occupied(held) => return Err(held.get().clone()),
            Entry::Vacant(free) => free.insert(CancellationToken::new()),
        };
        Ok(Grip { in_hand: self.clone(), query: query.clone() })
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }
}

impl Drop for Grip {
    fn drop(&mut self) {
        if let Some(released) = self.in_hand.0.lock().remove(&self.query) {
            released.cancel();
        }
    }
}
