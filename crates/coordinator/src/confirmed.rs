//! The queries that the last round of failure detection found to be this node's.
//!
//! One read of the ledger thus serves all the clients that wait for them. Were each to ask for itself, a full queue
//! would load the ledger most just when it is needed to empty it.

use std::collections::HashSet;
use std::time::Duration;

use holdfast_protocol::QueryId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Sooner than a silent owner loses its queries.
const GOOD_FOR: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct Confirmed(Mutex<Option<(Instant, HashSet<QueryId>)>>);

impl Confirmed {
    pub fn replace(&self, as_of: Instant, queries: HashSet<QueryId>) {
        *self.0.lock() = Some((as_of, queries));
    }

    /// Only says how long to keep waiting. Nothing that must be right depends on it.
    pub fn contains(&self, query: &QueryId) -> bool {
        self.0.lock().as_ref().is_some_and(|(as_of, queries)| as_of.elapsed() < GOOD_FOR && queries.contains(query))
    }
}
