//! The memory for what is read and decoded beside a task, on threads where the task's own scope does not count it.

use std::fmt::{self, Display};
use std::sync::Arc;

use datafusion::common::human_readable_size;
use holdfast_interrupt::{Budget, Interrupted, Scope};
use holdfast_protocol::{ErrorCode, QueryError};

use crate::error::{Result, internal};

#[derive(Clone)]
pub struct ReadMemory {
    budget: Arc<Budget>,
    /// What needs more than this will not fit at another time either.
    limit_bytes: usize,
}

/// One piece of work on a file. It stops when this is dropped.
pub struct Reading {
    scope: Arc<Scope>,
    limit_bytes: usize,
    file: String,
}

impl ReadMemory {
    pub fn new(budget: Arc<Budget>, limit_bytes: usize) -> Self {
        Self { budget, limit_bytes }
    }

    pub fn reading(&self, file: impl Display) -> Reading {
        Reading {
            scope: Arc::new(Scope::new(self.budget.clone())),
            limit_bytes: self.limit_bytes,
            file: file.to_string(),
        }
    }
}

/// Without a limit.
impl Default for ReadMemory {
    fn default() -> Self {
        Self::new(Budget::new(|_| true), usize::MAX)
    }
}

impl fmt::Debug for ReadMemory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ReadMemory({} bytes)", self.limit_bytes)
    }
}

impl Reading {
    /// Runs a step on a thread that may block. What earlier steps allocated counts against it too.
    pub async fn run<T: Send + 'static>(&self, step: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let scope = self.scope.clone();
        let outcome = tokio::task::spawn_blocking(move || scope.run(step)).await.map_err(internal)?;
        outcome.unwrap_or_else(|why| Err(self.failure(why)))
    }

    fn failure(&self, why: Interrupted) -> QueryError {
        let Interrupted::OutOfMemory(demand) = why else { return internal("a read outlived its reader") };
        let (file, needed) = (&self.file, human_readable_size(demand.own_bytes));
        let code =
            if demand.own_bytes > self.limit_bytes { ErrorCode::MemoryLimitExceeded } else { ErrorCode::OutOfMemory };
        QueryError::new(code, format!("reading {file} takes at least {needed}, which is beyond the worker's --memory"))
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        self.scope.cancel();
    }
}
