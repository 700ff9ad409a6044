//! Where SQL is parsed, bound and optimized, and how much time and memory that may take.
//!
//! A short text can still ask for much: constants are folded, and some rules take quadratic time.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use holdfast_interrupt::{Budget, Interrupted, Scope};
use holdfast_protocol::{ErrorCode, QueryError};
use tokio::runtime::{Builder, Runtime};

/// They cost only address space until used, and fit the deepest tree that `limits` lets the parser build.
const STACK_BYTES: usize = 256 << 20;
const MAX_THREADS: usize = 32;

const BYTES_OF_ONE: usize = 512 << 20;
const BYTES_OF_ALL: usize = 768 << 20;
/// Ample for an ordinary query, which is never refused for what others hold.
const FLOOR_BYTES: usize = 16 << 20;
/// Counted second by second, so that a pause of the process uses up only one.
const MAX_SECONDS: u32 = 30;

static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.thread_name("sql").thread_stack_size(STACK_BYTES).max_blocking_threads(MAX_THREADS);
    builder.build().expect("a runtime without drivers needs no resources")
});

static MEMORY: LazyLock<Arc<Budget>> = LazyLock::new(|| Budget::fixed(FLOOR_BYTES, BYTES_OF_ONE, BYTES_OF_ALL));

struct CancelOnDrop(Arc<Scope>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

/// Dropping the future stops the work.
pub async fn on_planning_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, QueryError> + Send + 'static,
) -> Result<T, QueryError> {
    let scope = Arc::new(Scope::new(MEMORY.clone()));
    let _until_given_up = CancelOnDrop(scope.clone());
    let mut planning = THREADS.spawn_blocking(move || scope.run(work));
    for _ in 0..MAX_SECONDS {
        match tokio::time::timeout(Duration::from_secs(1), &mut planning).await {
            Ok(Ok(outcome)) => return outcome.unwrap_or_else(|why| Err(refusal(why))),
            Ok(Err(panic)) => return Err(QueryError::new(ErrorCode::PlanningFailed, format!("a bug: {panic}"))),
            Err(_) => {}
        }
    }
    Err(refusal(Interrupted::Cancelled))
}

fn refusal(why: Interrupted) -> QueryError {
    let limit = match why {
        Interrupted::Cancelled => format!("{MAX_SECONDS} s"),
        Interrupted::OutOfMemory(demand) if demand.own_bytes > BYTES_OF_ONE => format!("{} MiB", BYTES_OF_ONE >> 20),
        Interrupted::OutOfMemory(_) => {
            return QueryError::new(ErrorCode::Overloaded, "too many large queries are being planned");
        }
    };
    QueryError::new(ErrorCode::QueryTooComplex, format!("the query takes more than {limit} to plan"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_panic_is_an_error_that_no_client_repeats() {
        let error = on_planning_thread::<()>(|| panic!("a defect")).await.unwrap_err();
        assert!(error.code == ErrorCode::PlanningFailed && !error.code.retryable());
    }

    #[tokio::test]
    async fn work_that_is_given_up_stops() {
        let (alive, stopped) = tokio::sync::oneshot::channel::<()>();
        let endless = move || {
            let _alive = alive;
            loop {
                holdfast_interrupt::check();
            }
        };
        tokio::time::timeout(Duration::from_millis(50), on_planning_thread::<()>(endless)).await.unwrap_err();
        stopped.await.unwrap_err();
    }
}
