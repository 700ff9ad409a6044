//! The queries that were live when this coordinator started.
//!
//! Nothing tells a restart from a ledger that was restored together with its store. So such a write may have been committed
//! since the backup, and its catalog is asked before it is taken over or ended. While the catalog cannot be asked, the
//! write is not taken over, and the only ending that it can get is `COMMIT_UNKNOWN`.

use std::collections::HashSet;
use std::sync::OnceLock;
use std::time::Duration;

use holdfast_ledger::{Found, LiveQuery};
use holdfast_protocol::{Entry, ErrorCode, Outcome, QueryError, QueryId, QueryLog};

use super::QueryService;

/// A cancel must stop the work while a catalog is down.
pub const BRIEF_LOOK: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Inherited(OnceLock<HashSet<QueryId>>);

impl Inherited {
    /// Only the first census counts.
    pub fn note(&self, live: &[LiveQuery]) {
        self.0.get_or_init(|| live.iter().map(|query| query.id.clone()).collect());
    }

    pub fn may_contain(&self, query: &QueryId) -> bool {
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
            completion = self.completion_from_catalog(log, BRIEF_LOOK) => {
                completion.unwrap_or_else(|error| Some(self.unknown_ending(log, &error)))
            }
            none = moves_on => none,
        }
    }

    /// The entries that complete a write, if another history of its log has committed it. Fails if the catalog cannot tell.
    pub async fn completion_from_catalog(
        &self,
        log: &QueryLog,
        patience: Duration,
    ) -> Result<Option<Vec<Entry>>, QueryError> {
        if !log.can_be_cancelled() || !self.commits.inherited.may_contain(&log.id) {
            return Ok(None);
        }
        let silent = |_| QueryError::new(ErrorCode::CatalogUnavailable, "it did not answer");
        let found = tokio::time::timeout(patience, self.commits.find(log)).await.map_err(silent)??;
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
