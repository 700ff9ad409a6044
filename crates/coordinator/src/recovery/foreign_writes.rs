//! Ends the writes that were live when this cluster was copied, or backed up, from another.
//!
//! They belong to the original, which knows nothing of the copy and shares its catalogs and files. So the copy only
//! looks: a write is complete if its catalog shows it, and otherwise its outcome is unknown, since the original may yet commit it.

use std::time::Duration;

use holdfast_protocol::{Entry, ErrorCode, Outcome, QueryError, QueryLog};

use super::Recovery;

/// A cancel must be answered while the catalog is down.
const LONGEST_LOOK_FOR_CANCEL: Duration = Duration::from_secs(5);

impl Recovery {
    /// The entries that end a foreign write. Fails if its catalog cannot be asked.
    pub async fn end_of_foreign_write(&self, log: &QueryLog) -> Result<Vec<Entry>, QueryError> {
        Ok(match self.node.commits.find(log).await? {
            Some(count) => vec![Entry::Published(vec![count]), Entry::Ended(self.node.ending(log, Outcome::Complete))],
            None => self.unknown_end_of_foreign_write(log),
        })
    }

    /// The same for a cancel, which cannot stop the original and so never ends the write as cancelled.
    pub async fn prompt_end_of_foreign_write(&self, log: &QueryLog) -> Vec<Entry> {
        match tokio::time::timeout(LONGEST_LOOK_FOR_CANCEL, self.end_of_foreign_write(log)).await {
            Ok(Ok(entries)) => entries,
            _ => self.unknown_end_of_foreign_write(log),
        }
    }

    pub fn unknown_end_of_foreign_write(&self, log: &QueryLog) -> Vec<Entry> {
        let message = "the write was under way when this cluster was copied or backed up, and is left to the original; \
                       only its table can tell whether it took effect";
        vec![Entry::Ended(self.node.ending(log, Outcome::Failed(QueryError::new(ErrorCode::CommitUnknown, message))))]
    }
}
