//! Has workers examined on which attempts get nothing from the store.

use std::time::Duration;

use holdfast_protocol::{AttemptEnd, AttemptId, ErrorCode, QueryError};

use super::Query;
use super::attempts::Running;
use super::speculation::STUCK_FACTOR;
use super::stall::patience_with_store;
use crate::owner::Shared;

/// A worker is examined once an attempt there has had nothing from the store for this long.
const EXAMINE_AFTER: Duration = Duration::from_secs(2);

impl Query {
    /// A worker's way to the tables can hang where no probe looks, and a stage may have no finished task to go by.
    pub(super) fn find_hung_attempts(&mut self, shared: &mut Shared) {
        let (now, patience) = (shared.now, patience_with_store(shared));
        let hung_for = |attempt: &Running| attempt.hung_since.map_or(Duration::ZERO, |since| now - since);
        for (id, attempt) in self.attempts.iter().filter(|(_, attempt)| hung_for(attempt) >= EXAMINE_AFTER) {
            self.doubt_files(shared, attempt.worker, id.task);
        }
        if self.attempts.iter().any(|(_, attempt)| hung_for(attempt) >= patience) {
            self.stall.note_trouble(QueryError::new(ErrorCode::StoreUnavailable, "a task's requests get no answer"));
        }
        let is_given_up = |id: AttemptId, attempt: &Running| {
            hung_for(attempt) >= patience
                && shared.fleet.sickness(attempt.worker).is_some()
                && self.graph[id.task.stage].is_canvassing(id.task.index, attempt.worker)
        };
        for id in self.attempts.select(is_given_up) {
            let worker = self.attempts.get(id).expect("it was just selected").worker;
            self.graph[id.task.stage].stop_canvassing(id.task.index, worker);
        }
    }

    /// A cancel or a time limit may end each hang before its worker is examined. But so short a wait may be a bucket that is
    /// slow for all, which would fail probes by chance. So the worker is examined only if the stage's other tasks were much
    /// quicker, or if it has finished no scan since it last hung.
    pub(super) fn judge_short_hang(&self, shared: &mut Shared, id: AttemptId, attempt: &Running, end: AttemptEnd) {
        if end == AttemptEnd::Won {
            if attempt.metrics.scanned_bytes > 0 && attempt.metrics.store_bytes > 0 {
                shared.triage.note_scan(attempt.worker);
            }
        } else if attempt.hung_since.is_some() {
            let mean = self.graph[id.task.stage].tally().mean_run_us().map(Duration::from_micros);
            let stands_out = mean.is_some_and(|mean| shared.now - attempt.started > mean * STUCK_FACTOR);
            let is_repeated = shared.triage.note_short_hang(shared.now, attempt.worker, attempt.started);
            if stands_out || is_repeated {
                self.doubt_files(shared, attempt.worker, id.task);
            }
        }
    }
}
