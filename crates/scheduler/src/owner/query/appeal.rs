//! The owner's own look at a task's files, before the workers' word against them fails the query.
//!
//! Two verdicts can be wrong although every worker that has answered agrees. Workers with the wrong endpoint all find another
//! version of a file. And the only worker with access to a table may be too sick to answer. If the owner can read the files as they
//! were pinned, the fault may be the workers', and the query waits for a sound one. A denied write leaves no file to try, so it
//! waits too.

use holdfast_protocol::{AttemptId, ErrorCode, QueryError, TaskId};

use super::{Phase, Query};
use crate::owner::{Action, Shared};

/// A verdict that waits for the owner's look.
#[derive(Debug)]
pub(super) struct Appeal {
    pub attempt: AttemptId,
    error: QueryError,
}

impl Query {
    /// Returns the error to fail with, unless the files are to be looked at first.
    pub(super) fn appeal(&mut self, shared: &mut Shared, attempt: AttemptId, error: QueryError) -> Option<QueryError> {
        let TaskId { stage, index } = attempt.task;
        let is_unheard = || self.graph[stage].retries(index).lacks_a_sick_witness(shared);
        if !(error.is_superseded() || (error.code == ErrorCode::PermissionDenied && is_unheard())) {
            return Some(error);
        }
        if self.appeal.is_none() {
            let splits = self.graph[stage].definition().tasks[index as usize].splits.clone();
            shared.act(Action::TryFiles { query: self.id().clone(), attempt, splits });
            self.appeal = Some(Appeal { attempt, error });
        }
        None
    }

    pub fn handle_files_tried(&mut self, shared: &Shared, attempt: AttemptId, are_readable: bool) {
        let Some(Appeal { error, .. }) = self.appeal.take_if(|it| it.attempt == attempt) else { return };
        if self.phase == Phase::Running
            && let Some(error) = if are_readable { self.put_off_verdict(shared, attempt, &error) } else { Some(error) }
        {
            self.fail(shared, error);
        }
    }
}
