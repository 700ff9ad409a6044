//! A query fails only for a reason that is true, and only its own fault makes the error one that cannot be retried.
//! Losing nodes, however many, is no such reason.

use std::collections::BTreeMap;

use holdfast_protocol::{ErrorCode, Failure, QueryLog, TaskId};

use super::Promise::JustifiedErrors;
use super::Violation;
use crate::client::PAGE_ROWS;
use crate::model::data::MOST_PAGES;
use crate::model::planner::{Flaw, Shape};

/// What has befallen a query that could excuse a failure.
#[derive(Debug, Default)]
pub struct History {
    pub cancelled: bool,
    /// The store was down, or the fleet had no worker, for as long as a query may stall.
    pub long_outage: bool,
    pub long_without_workers: bool,
    pub store_lost_output: bool,
    pub workers_killed: u32,
    pub table_was_dropped: bool,
    crashes: BTreeMap<TaskId, u32>,
    out_of_memory: BTreeMap<TaskId, u32>,
}

impl History {
    pub fn note_failure(&mut self, task: TaskId, failure: &Failure) {
        match failure {
            Failure::Crashed(_) => *self.crashes.entry(task).or_default() += 1,
            Failure::OutOfMemory(_) => *self.out_of_memory.entry(task).or_default() += 1,
            Failure::KilledWorker(_) => self.workers_killed += 1,
            Failure::Returned | Failure::Transient(_) | Failure::Unreadable(_) | Failure::Fatal(_) => {}
        }
    }
}

/// The rows of a write's result describe its files. A commit may have 128 MiB of those, counting 256 bytes beside each.
fn may_outgrow_a_commit(shape: &Shape) -> bool {
    let most_rows = u64::from(MOST_PAGES * PAGE_ROWS);
    shape.stages.last().is_some_and(|it| u64::from(it.tasks) * (it.work.output_bytes + most_rows * 256) > 128 << 20)
}

pub fn ending(log: &QueryLog, shape: &Shape, history: &History) -> Result<(), Violation> {
    let Some(error) = log.error() else { return Ok(()) };
    let has_flaw = |flaw| shape.stages.iter().any(|stage| stage.work.flaw == Some(flaw));
    let justified = match error.code {
        ErrorCode::Cancelled => history.cancelled,
        ErrorCode::DivisionByZero => has_flaw(Flaw::DividesByZero),
        ErrorCode::QueryCrashesWorkers => history.workers_killed >= 3,
        ErrorCode::PermissionDenied => has_flaw(Flaw::Forbidden),
        ErrorCode::ExceededResultLimit => {
            log.acceptance.change.is_some() && may_outgrow_a_commit(shape) && error.message.contains("one commit")
        }
        ErrorCode::CommitConflict => history.table_was_dropped,
        ErrorCode::ExceededTimeLimit => {
            let limits = &log.acceptance.context.limits;
            let (limit, ending) = (limits.run_ms.or(limits.execution_ms), log.ending.as_ref());
            limit.zip(ending).is_some_and(|(limit_ms, ending)| ending.elapsed_ms >= limit_ms)
        }
        code if !code.retryable() => false,
        ErrorCode::NotRepeatable => has_flaw(Flaw::SecretlyVolatile),
        ErrorCode::OutputLost => history.store_lost_output && !log.segments.is_empty(),
        ErrorCode::Internal => history.crashes.values().any(|&crashes| crashes >= 3),
        ErrorCode::OutOfMemory => history.out_of_memory.values().any(|&times| times >= 4),
        ErrorCode::NoProgress => history.long_outage || history.long_without_workers,
        ErrorCode::StoreUnavailable | ErrorCode::CatalogUnavailable => history.long_outage,
        _ => false,
    };
    JustifiedErrors.requires(justified, || format!("{} failed with {error}", log.id))
}
