//! Runs the planner on threads of its own, so that a huge query stalls neither the scheduler nor the network.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use holdfast_net::MAX_BODY_BYTES;
use holdfast_protocol::{ErrorCode, QueryError};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Plans are walked, and dropped, recursively. Only the pages that a deep plan touches cost memory.
const STACK_BYTES: usize = 256 << 20;
/// Long SQL takes several permits of the queue, so that the queue's memory is bounded too.
const SQL_BYTES_PER_PERMIT: usize = 256 << 10;
const PERMITS_OF_LONGEST: usize = 1 + MAX_BODY_BYTES / SQL_BYTES_PER_PERMIT;

pub struct Planning {
    /// Only its pool of blocking threads is used.
    threads: Option<Runtime>,
    all: Places,
    /// The threads and the permits that one user may have.
    share: (usize, usize),
    users: Mutex<HashMap<String, Weak<Account>>>,
}

struct Places {
    threads: Arc<Semaphore>,
    /// For those that are being planned too.
    queue: Arc<Semaphore>,
}

/// Of one user.
struct Account {
    own: Places,
    /// Held by the one of the user's statements that waits among other users', so that users take turns.
    turn: tokio::sync::Mutex<()>,
}

impl Places {
    fn new((threads, permits): (usize, usize)) -> Self {
        Self { threads: Arc::new(Semaphore::new(threads)), queue: Arc::new(Semaphore::new(permits)) }
    }

    fn join(&self, permits: u32) -> Result<OwnedSemaphorePermit, QueryError> {
        let full = |_| QueryError::new(ErrorCode::Overloaded, "too many queries are waiting to be planned");
        self.queue.clone().try_acquire_many_owned(permits).map_err(full)
    }

    async fn thread(&self) -> OwnedSemaphorePermit {
        self.threads.clone().acquire_owned().await.expect("it is never closed")
    }
}

impl Planning {
    pub fn new(threads: usize, queue: usize) -> std::io::Result<Self> {
        let pool = Builder::new_current_thread()
            .max_blocking_threads(threads)
            .thread_stack_size(STACK_BYTES)
            .thread_name("planning")
            .build()?;
        let permits = threads + queue.max(PERMITS_OF_LONGEST);
        let share = ((threads * 3 / 4).max(1), (permits * 3 / 4).max(PERMITS_OF_LONGEST));
        Ok(Self { threads: Some(pool), all: Places::new((threads, permits)), share, users: Mutex::default() })
    }

    /// Runs `work` on one thread from start to end. Its I/O is driven by the caller's runtime.
    pub async fn run<T: Send + 'static>(
        &self,
        user: &str,
        sql_bytes: usize,
        work: impl Future<Output = Result<T, QueryError>> + Send + 'static,
    ) -> Result<T, QueryError> {
        let (account, permits) = (self.account(user), 1 + (sql_bytes / SQL_BYTES_PER_PERMIT) as u32);
        let _queued = (account.own.join(permits)?, self.all.join(permits)?);
        let threads = {
            let _turn = account.turn.lock().await;
            (account.own.thread().await, self.all.thread().await)
        };
        let caller = Handle::current();
        self.run_accepted(move || {
            // Work that has been given up keeps its user's place for as long as it keeps the thread.
            let _until_the_end = (threads, account);
            caller.block_on(work)
        })
        .await
    }

    fn account(&self, user: &str) -> Arc<Account> {
        let mut users = self.users.lock();
        users.get(user).and_then(Weak::upgrade).unwrap_or_else(|| {
            let account = Arc::new(Account { own: Places::new(self.share), turn: Default::default() });
            users.retain(|_, account| account.strong_count() > 0);
            users.insert(user.to_owned(), Arc::downgrade(&account));
            account
        })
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
