//! When a file that every known worker has refused fails its query. Such an error may be final, so any doubt that these are all
//! the workers puts it off. The task goes on round the fleet meanwhile, and a doubt that lasts ends in a retryable error.
//! The log says since when, so that a new owner does not begin to wait afresh.

use std::time::Duration;

use holdfast_protocol::{AttemptId, Entry, ErrorCode, NodeId, QueryError, Reprieve, TaskId};

use super::graph::StageState;
use super::waits::MANY_TAKEOVERS;
use super::{Phase, Query};
use crate::owner::Shared;

impl Query {
    /// Returns the error to fail with, unless the verdict is put off.
    pub(super) fn judge_file(
        &mut self,
        shared: &mut Shared,
        attempt: AttemptId,
        error: QueryError,
    ) -> Option<QueryError> {
        let TaskId { stage, index } = attempt.task;
        // A cluster may keep changing for ever, so that is reason enough only for a while.
        let is_changing = shared.expects_replacements() || self.adoption.may_lack_inventories(shared);
        let is_denial = error.code == ErrorCode::PermissionDenied;
        // A replacement would see another version too, unless all these workers have the wrong endpoint.
        let may_be_misled = self.graph[stage].retries(index).has_only_contradicted_witnesses(shared);
        let is_in_doubt = !shared.is_discovered()
            || shared.peers_reach_others()
            || (is_denial && self.graph[stage].retries(index).lacks_credible_witnesses(shared))
            || (is_changing
                && (!error.is_superseded() || may_be_misled)
                && self.reprieved_for(shared) < shared.patience_with_replacements());
        if is_in_doubt { self.put_off_verdict(shared, attempt, &error) } else { self.appeal(shared, attempt, error) }
    }

    /// Returns the error to fail with, if it has been put off for as long as a query may stall.
    pub(super) fn put_off_verdict(
        &mut self,
        shared: &Shared,
        attempt: AttemptId,
        error: &QueryError,
    ) -> Option<QueryError> {
        if self.reprieved_for(shared) >= shared.settings.stall_timeout {
            return Some(unconfirmed(error));
        }
        if self.reprieve.is_none() && self.phase != Phase::Ending {
            let age_ms = self.recorder.age_ms(shared.now);
            self.writer.push(Entry::Reprieved(*self.reprieve.insert(Reprieve { attempt, age_ms })));
        }
        self.graph[attempt.task.stage].end_canvass(attempt.task.index);
        None
    }

    fn reprieved_for(&self, shared: &Shared) -> Duration {
        let age_ms = self.recorder.age_ms(shared.now);
        Duration::from_millis(self.reprieve.map_or(0, |it| age_ms.saturating_sub(it.age_ms)))
    }

    /// Returns a pending task that has been refused a file, and the workers that it is to go to together. Witnesses are
    /// otherwise asked in turn, which may take longer than any of this query's owners lasts.
    pub(super) fn to_ask_at_once(&self, shared: &Shared, stage: &StageState) -> Option<(u32, Vec<NodeId>)> {
        stage.to_canvass().or_else(|| {
            (self.epoch().takeovers() >= MANY_TAKEOVERS).then(|| stage.next_round_of_witnesses(&shared.fleet))?
        })
    }

    pub(super) fn acquit(&mut self, task: TaskId) {
        self.appeal.take_if(|it| it.attempt.task == task);
        if self.reprieve.take_if(|it| it.attempt.task == task).is_some() && self.phase != Phase::Ending {
            self.writer.push(Entry::Acquitted);
        }
    }
}

/// Until sound workers agree, nothing is known against the query.
pub(super) fn unconfirmed(error: &QueryError) -> QueryError {
    let code = if error.code.retryable() { error.code } else { ErrorCode::StoreUnavailable };
    QueryError { code, ..error.clone() }
}
