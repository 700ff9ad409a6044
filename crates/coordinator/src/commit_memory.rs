//! Bounds the memory in which commits and the collector read tables' metadata.
//!
//! A tiny write may meet metadata of any size, and only reading it tells how large it is. So work begins with a small
//! allowance, beside any other. If it outgrows that, it is stopped, and runs again alone with a large one.

use std::pin::pin;
use std::task::Poll;

use holdfast_interrupt::{Budget, Scope};
use holdfast_protocol::{ErrorCode, QueryError};
use tokio::sync::Mutex;

/// A catalog runs so many commits at once, so their small allowances add up to one large one.
const SMALL_PARTS: usize = 32;
const LEAST_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Allowance {
    Small,
    Large,
}

pub struct CommitMemory {
    large_bytes: usize,
    /// Held by the one piece of work that has the large allowance.
    large: Mutex<()>,
}

impl CommitMemory {
    pub fn new(large_bytes: usize) -> Self {
        Self { large_bytes, large: Mutex::default() }
    }

    /// Runs `work`, and stops it wherever it is if it outgrows its allowance. The result is then `None`.
    pub async fn run<T>(&self, allowance: Allowance, work: impl Future<Output = T>) -> Option<T> {
        let (bytes, _alone) = match allowance {
            Allowance::Small => (self.large_bytes / SMALL_PARTS, None),
            Allowance::Large => (self.large_bytes, Some(self.large.lock().await)),
        };
        let (scope, mut work) = (Scope::shared(Budget::fixed(0, bytes.max(LEAST_BYTES), usize::MAX)), pin!(work));
        let step = |context: &mut std::task::Context<'_>| match scope.run(|| work.as_mut().poll(context)) {
            Ok(poll) => poll.map(Some),
            Err(_) => Poll::Ready(None),
        };
        std::future::poll_fn(step).await
    }

    /// Runs work that can safely begin again, with whichever allowance it needs.
    pub async fn run_repeatable<T, F>(&self, work: impl Fn() -> F) -> Result<T, QueryError>
    where
        F: Future<Output = Result<T, QueryError>>,
    {
        match self.run(Allowance::Small, work()).await {
            Some(outcome) => outcome,
            None => self.run(Allowance::Large, work()).await.unwrap_or_else(|| Err(too_large())),
        }
    }
}

pub fn too_large() -> QueryError {
    QueryError::new(ErrorCode::OutOfMemory, "the table's metadata takes more than --planning-memory")
}
