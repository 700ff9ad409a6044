//! The memory for what is read and decoded beside a task, on threads where the task's own scope does not count it.

use std::fmt::{self, Display};
use std::sync::Arc;

use datafusion::common::human_readable_size;
use holdfast_interrupt::{Budget, Charge, Demand, Interrupted, Scope};
use holdfast_protocol::{ErrorCode, QueryError};

use crate::error::{Result, corrupt, internal};

#[derive(Clone)]
pub struct ReadMemory {
    allows: Arc<dyn Fn(Demand) -> bool + Send + Sync>,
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
    /// `allows` is as for a [`Budget`].
    pub fn new(allows: impl Fn(Demand) -> bool + Send + Sync + 'static, limit_bytes: usize) -> Self {
        let allows = Arc::new(allows);
        Self { allows: allows.clone(), budget: Budget::new(move |demand| allows(demand)), limit_bytes }
    }

    /// Runs a decoder on this thread. A file that makes it take more than `most_bytes` is damaged or hostile.
    /// While a query is planned, what it makes is charged to that.
    pub fn decode<T>(&self, file: impl Display, most_bytes: usize, decode: impl FnOnce() -> Result<T>) -> Result<T> {
        let (allows, charge) = (self.allows.clone(), Charge::here());
        let charged = charge.clone();
        // What it makes is kept, beside any number of others.
        let scope = Scope::new(Budget::new(move |demand| {
            demand.own_bytes <= most_bytes
                && charged.set(demand.own_bytes)
                && allows(Demand { all_bytes: usize::MAX, ..demand })
        }));
        let outcome = scope.run(decode);
        if !charge.set(scope.held_bytes()) {
            // Others who wait for this file must not get an error that is one plan's.
            holdfast_interrupt::check();
        }
        charge.keep();
        outcome.unwrap_or_else(|why| match why {
            Interrupted::OutOfMemory(demand) if demand.own_bytes > most_bytes => {
                Err(corrupt(file, format!("it takes more than {} to decode", human_readable_size(most_bytes))))
            }
            why => Err(failure(file, why, self.limit_bytes)),
        })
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
        Self::new(|_| true, usize::MAX)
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
        outcome.unwrap_or_else(|why| Err(failure(&self.file, why, self.limit_bytes)))
    }
}

fn failure(file: impl Display, why: Interrupted, limit_bytes: usize) -> QueryError {
    let Interrupted::OutOfMemory(demand) = why else { return internal("a read outlived its reader") };
    let needed = human_readable_size(demand.own_bytes);
    let code = if demand.own_bytes > limit_bytes { ErrorCode::MemoryLimitExceeded } else { ErrorCode::OutOfMemory };
    QueryError::new(code, format!("reading {file} takes at least {needed}, which is beyond the worker's --memory"))
}

impl Drop for Reading {
    fn drop(&mut self) {
        self.scope.cancel();
    }
}
