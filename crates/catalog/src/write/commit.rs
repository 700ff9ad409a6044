//! One try at carrying out an intent, and how sure its outcome is.

use std::sync::Arc;

use async_trait::async_trait;
use holdfast_plan::write::WrittenFile;
use holdfast_protocol::{ErrorCode, QueryError, QueryId};
use holdfast_tables::error::Result;
use tokio::sync::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::{Intent, Operation};
use crate::Catalog;

pub struct Commit<'a> {
    pub query: &'a QueryId,
    pub intent: &'a Intent,
    /// An error counts only once it is known that no earlier try has succeeded.
    pub files: Result<Arc<[WrittenFile]>>,
    /// Whether an earlier try may have reached the catalog, or may yet.
    pub in_doubt: bool,
    pub fence: &'a dyn Fence,
}

#[async_trait]
pub trait Fence: Sync {
    /// Fails unless the query, as the ledger has it now, is still waiting for this coordinator's commit.
    async fn check(&self) -> Result<()>;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Applied,
    /// There was nothing to do, which the statement allows.
    Skipped,
    Refused(QueryError),
}

#[derive(Debug)]
pub struct Settled {
    pub verdict: Verdict,
    /// False if a request that is still on its way could prove a refusal wrong, in which case the files must stay.
    pub is_certain: bool,
}

#[derive(Debug)]
pub enum Unsettled {
    NotSent(QueryError),
    InDoubt(QueryError),
}

impl From<QueryError> for Unsettled {
    fn from(error: QueryError) -> Self {
        Self::NotSent(error)
    }
}

/// Whether a later try of the same commit may well get past this error.
pub(crate) fn will_pass(error: &QueryError) -> bool {
    error.code.retryable()
        && !matches!(error.code, ErrorCode::CommitConflict | ErrorCode::OutputLost | ErrorCode::Internal)
}

impl Intent {
    /// For when another writer has done first what the statement asks for.
    pub(crate) fn forestalled(&self, error: QueryError) -> Verdict {
        if self.is_lenient { Verdict::Skipped } else { Verdict::Refused(error) }
    }
}

/// Commits to one table from one coordinator take turns, since all but one would have to start again.
#[derive(Clone, Debug, Default)]
pub(crate) struct Turns(Arc<[Mutex<()>; 32]>);

impl Catalog {
    pub async fn commit(&self, commit: &Commit<'_>) -> Result<Settled, Unsettled> {
        let intent = commit.intent;
        if matches!(intent.operation, Operation::Nothing) {
            return Ok(Settled { verdict: Verdict::Skipped, is_certain: true });
        }
        let turns = &self.turns.0;
        let _turn = turns[xxh3_64(intent.to_string().as_bytes()) as usize % turns.len()].lock().await;
        self.writable(&intent.catalog)?.commit(commit, &self.readers.storage).await
    }
}
