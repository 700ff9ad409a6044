//! Runs the planner on threads of its own, so that a huge query stalls neither the scheduler nor the network.

use holdfast_net::MAX_BODY_BYTES;
use holdfast_protocol::{ErrorCode, QueryError};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Semaphore;

/// Plans are walked, and dropped, recursively. Only the pages that a deep plan touches cost memory.
const STACK_BYTES: usize = 256 << 20;
/// Long SQL takes several permits of the queue, so that the queue's memory is bounded too.
const SQL_BYTES_PER_PERMIT: usize = 256 << 10;

pub struct Planning {
    /// Only its pool of blocking threads is used.
    threads: Option<Runtime>,
    permits: Semaphore,
}

impl Planning {
    pub fn new(threads: usize, queue: usize) -> std::io::Result<Self> {
        let pool = Builder::new_current_thread()
            .max_blocking_threads(threads)
            .thread_stack_size(STACK_BYTES)
            .thread_name("planning")
            .build()?;
        Ok(Self {
            threads: Some(pool),
            permits: Semaphore::new(threads + queue.max(MAX_BODY_BYTES / SQL_BYTES_PER_PERMIT)),
        })
    }

    /// Runs `work` on one thread from start to end. Its I/O is driven by the caller's runtime.
    pub async fn run<T: Send + 'static>(
        &self,
        sql_bytes: usize,
        work: impl Future<Output = Result<T, QueryError>> + Send + 'static,
    ) -> Result<T, QueryError> {
        let permits = 1 + (sql_bytes / SQL_BYTES_PER_PERMIT) as u32;
        let Ok(_permit) = self.permits.try_acquire_many(permits) else {
            return Err(QueryError::new(ErrorCode::Overloaded, "too many queries are waiting to be planned"));
        };
        let caller = Handle::current();
        self.run_accepted(move || caller.block_on(work)).await
    }

    /// For a query that has been accepted, and so is never refused.
    pub async fn run_accepted<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, QueryError> + Send + 'static,
    ) -> Result<T, QueryError> {
        let threads = self.threads.as_ref().expect("only a drop takes them");
        threads.spawn_blocking(work).await.unwrap_or_else(|panic| Err(crashed(&panic))).map_err(for_good)
    }
}

impl Drop for Planning {
    fn drop(&mut self) {
        // A plain drop would wait for the threads, which an async task may not do.
        if let Some(threads) = self.threads.take() {
            threads.shutdown_background();
        }
    }
}

pub fn crashed(panic: &tokio::task::JoinError) -> QueryError {
    QueryError::new(ErrorCode::Internal, panic.to_string())
}

/// The same text would meet the same bug again, so a client must not be told to repeat it.
fn for_good(error: QueryError) -> QueryError {
    match error.code {
        ErrorCode::Internal => QueryError { code: ErrorCode::PlanningFailed, ..error },
        _ => error,
    }
}
