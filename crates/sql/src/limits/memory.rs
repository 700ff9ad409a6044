//! How much memory one statement may take while it is parsed, bound and optimized, with all its views.
//!
//! A short text can still ask for much, since constants are folded. Time is the caller's to limit: the work stops when the
//! scope that it is in does.

use std::sync::{Arc, LazyLock, Mutex, PoisonError};

use holdfast_interrupt::{Budget, Charge, Interrupted, Scope};
use holdfast_protocol::{ErrorCode, QueryError};

/// It costs only address space until used, and fits the deepest tree that the parser builds.
const STACK_BYTES: usize = 192 << 20;
const BYTES_OF_ONE: usize = 512 << 20;
const BYTES_OF_ALL: usize = 768 << 20;
/// Ample for an ordinary query, which is never refused for what others hold.
const FLOOR_BYTES: usize = 16 << 20;

static BUDGET: LazyLock<Arc<Budget>> = LazyLock::new(|| Budget::fixed(FLOOR_BYTES, BYTES_OF_ONE, BYTES_OF_ALL));

/// Of one statement. What a step leaves behind counts against the next.
pub struct Memory {
    scope: Mutex<Scope>,
    /// This budget does not bound the sum of the floors, and thousands of statements may wait for a catalog with theirs.
    /// So the caller's scope is charged for it.
    floor: Arc<Charge>,
}

impl Memory {
    pub fn new() -> Self {
        Self { scope: Mutex::new(Scope::new(BUDGET.clone())), floor: Charge::here() }
    }

    pub fn run<T>(&self, step: impl FnOnce() -> Result<T, QueryError>) -> Result<T, QueryError> {
        let mut scope = self.scope.lock().unwrap_or_else(PoisonError::into_inner);
        let outcome = stacker::maybe_grow(STACK_BYTES, STACK_BYTES, || scope.run_nested(step));
        self.floor.set(scope.held_bytes().min(FLOOR_BYTES));
        outcome.unwrap_or_else(|why| Err(refusal(why)))
    }
}

fn refusal(why: Interrupted) -> QueryError {
    match why {
        Interrupted::Cancelled => QueryError::new(ErrorCode::Cancelled, "planning was stopped"),
        Interrupted::OutOfMemory(demand) if demand.own_bytes > BYTES_OF_ONE => {
            let message = format!("the query takes more than {} MiB to plan", BYTES_OF_ONE >> 20);
            QueryError::new(ErrorCode::QueryTooComplex, message)
        }
        Interrupted::OutOfMemory(_) => {
            QueryError::new(ErrorCode::Overloaded, "too many large queries are being planned")
        }
    }
}
