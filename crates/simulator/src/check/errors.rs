//! A query fails only for a reason that is true, and only its own fault makes the error one that cannot be retried.
//! Losing nodes, however many, is no such reason, unless for as long as a query may stall none lasts for one of its tasks.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_commit::Change;
use holdfast_protocol::{ErrorCode, Failure, QueryContext, QueryLog, TaskId};
use holdfast_scheduler::Time;

use super::Promise::JustifiedErrors;
use super::{Violation, writes};
use crate::client::Query;
use crate::model::data::Execution;
use crate::model::planner::Flaw;

/// What has befallen a query that could excuse a failure.
#[derive(Debug, Default)]
pub struct History {
    pub cancelled: bool,
    /// The store was down, or the fleet had no worker, for as long as a query may stall.
    pub long_outage: bool,
    pub long_without_workers: bool,
    /// For as long, each attempt of one task went with its worker, and no task finished for the first time.
    pub has_endless_task: bool,
    /// When each task first lost an attempt, since any last finished for the first time.
    pub lost_since: BTreeMap<TaskId, Time>,
    /// For as long, no coordinator reached the catalog.
    pub long_cut_off: bool,
    /// The catalog has failed a coordinator that is not cut off, too, and by then that was as long ago.
    pub catalog_given_up_from: Option<Time>,
    /// Its last try was such a failure.
    pub catalog_failed_last_try: bool,
    pub store_lost_output: bool,
    /// A part of the store was down for longer than a query waits for it.
    pub long_partial_outage: bool,
    pub workers_killed: u32,
    pub crashes: BTreeMap<TaskId, u32>,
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
fn outgrew_a_commit(query: &Query) -> bool {
    let size = |it: &Execution| it.report.as_ref().map_or(0, |report| report.bytes + report.rows * 256);
    let tasks = query.executions.by_task(query.shape.stages.len() - 1);
    tasks.filter_map(|executions| executions.iter().map(size).max()).sum::<u64>() > 128 << 20
}

/// The time that it waited behind a limit on queries at once is part of its run, and not of its execution.
fn ran_out_of_time(log: &QueryLog, query: &Query) -> bool {
    let QueryContext { limits, ledger_time_us, .. } = &*log.acceptance.context;
    let accepted = Time::from_micros(*ledger_time_us as u64);
    let has_passed = |limit_ms: Option<u64>, since: Time| {
        limit_ms.zip(query.concluded).is_some_and(|(limit_ms, ended)| ended - since >= Duration::from_millis(limit_ms))
    };
    has_passed(limits.run_ms, accepted) || has_passed(limits.execution_ms, accepted.max(query.first_queued_until))
}

/// Whether the catalog has been out of reach, or failing, for as long as a query may stall.
fn lost_its_catalog(Query { history, concluded, .. }: &Query) -> bool {
    let is_long_ago = history.catalog_given_up_from.is_some_and(|from| Some(from) <= *concluded);
    history.long_cut_off || (history.catalog_failed_last_try && is_long_ago)
}

pub fn ending(log: &QueryLog, query: &Query) -> Result<(), Violation> {
    let Query { shape, history, catalog, .. } = query;
    let Some(error) = log.error() else { return Ok(()) };
    let has_flaw = |flaw| shape.stages.iter().any(|stage| stage.work.flaw == Some(flaw));
    let adds_snapshot = matches!(catalog.statement.change, Change::Snapshot { .. });
    let justified = match error.code {
        ErrorCode::Cancelled => history.cancelled,
        ErrorCode::DivisionByZero => has_flaw(Flaw::DividesByZero),
        ErrorCode::QueryCrashesWorkers => history.workers_killed >= 3,
        ErrorCode::PermissionDenied => has_flaw(Flaw::Forbidden) || catalog.truth.was_denied,
        ErrorCode::ExceededResultLimit => {
            log.acceptance.change.is_some() && outgrew_a_commit(query) && error.message.contains("one commit")
        }
        ErrorCode::CommitConflict => catalog.truth.was_moved || catalog.may_conflict(),
        ErrorCode::TableNotFound => catalog.truth.was_moved && !adds_snapshot,
        ErrorCode::AlreadyExists | ErrorCode::SchemaNotFound | ErrorCode::SchemaNotEmpty => {
            catalog.truth.was_disturbed && !adds_snapshot
        }
        ErrorCode::CommitUnknown => {
            log.acceptance.change.is_some()
                && writes::may_have_asked(log, catalog)
                && (writes::cannot_be_told(log, catalog) || lost_its_catalog(query))
        }
        ErrorCode::ExceededTimeLimit => ran_out_of_time(log, query),
        code if !code.retryable() => false,
        ErrorCode::NotRepeatable => has_flaw(Flaw::SecretlyVolatile),
        ErrorCode::OutputLost => history.store_lost_output && !log.segments.is_empty(),
        ErrorCode::Internal => history.crashes.values().any(|&crashes| crashes >= 3),
        ErrorCode::OutOfMemory => history.out_of_memory.values().any(|&times| times >= 4),
        ErrorCode::NoProgress => history.long_outage || history.long_without_workers || history.has_endless_task,
        ErrorCode::StoreUnavailable => history.long_outage,
        ErrorCode::CatalogUnavailable => log.acceptance.change.is_some() && lost_its_catalog(query),
        _ => false,
    };
    JustifiedErrors.requires(justified, || format!("{} failed with {error}", log.id))
}
