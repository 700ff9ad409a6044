//! The queries that were live when this coordinator started.
//!
//! Nothing tells a restart from a ledger that was restored together with its store. So such a write may have been committed
//! since the backup, and its catalog is asked before it is taken over or ended.

use std::collections::HashSet;
use std::sync::OnceLock;
use std::time::Duration;

use holdfast_ledger::{Found, LiveQuery};
use holdfast_protocol::{Entry, Outcome, QueryId, QueryLog};

use super::QueryService;

/// A cancel must win, and limits must hold, while a catalog is down.
const LONGEST_LOOK: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Inherited(OnceLock<HashSet<QueryId>>);

impl Inherited {
    /// Only the first census counts.
    pub fn note(&self, live: &[LiveQuery]) {
        self.0.get_or_init(|| live.iter().map(|query| query.id.clone()).collect());
    }

    fn may_contain(&self, query: &QueryId) -> bool {
        self.0.get().is_none_or(|queries| queries.contains(query))
    }
}

impl QueryService {
    /// For a cancel. Whoever takes the write over has asked already, and would go on to prepare it meanwhile.
    pub(super) async fn completion_while_orphaned(&self, log: &QueryLog) -> Option<Vec<Entry>> {
        let has_grown = |found| matches!(found, Found::Query(it) if it.log.next_position > log.next_position);
        let moves_on = async {
            loop {
                tokio::time::sleep(POLL_INTERVAL).await;
                if self.logs.read_at_least_outline(&log.id).await.is_ok_and(has_grown) {
                    return None;
                }
            }
        };
        tokio::select! {
            completion = self.completion_from_catalog(log) => completion,
            none = moves_on => none,
        }
    }

    /// The entries that complete a write, if another history of its log has committed it.
    pub async fn completion_from_catalog(&self, log: &QueryLog) -> Option<Vec<Entry>> {
        if !log.can_be_cancelled() || !self.inherited.may_contain(&log.id) {
            return None;
        }
        let count = match tokio::time::timeout(LONGEST_LOOK, self.commits.find(log)).await {
            Ok(Ok(count)) => count?,
            failure => {
                tracing::warn!(query = %log.id, ?failure, "a write's catalog was not asked whether it has it");
                return None;
            }
        };
        tracing::warn!(query = %log.id, "the catalog has this write already, so the ledger was restored or copied");
        Some(vec![Entry::Published(vec![count]), Entry::Ended(self.ending(log, Outcome::Complete))])
    }
}
