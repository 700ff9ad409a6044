//! Has workers examined on which attempts get nothing from the store.

use std::time::Duration;

use holdfast_protocol::{AttemptEnd, ErrorCode, NodeId, QueryError};

use super::attempts::{Attempts, Running};
use super::graph::{Graph, StageState};
use super::speculation::STUCK_FACTOR;
use super::stall::patience_with_store;
use crate::owner::Shared;

/// A worker is examined once an attempt there has had nothing from the store for this long.
const EXAMINE_AFTER: Duration = Duration::from_secs(2);

/// Looks at the attempts that hang now. A worker's way to the tables can hang where no probe looks, and a stage may have no
/// finished task to go by. Returns the trouble that the query is in, if any has hung for long.
pub(super) fn review(shared: &mut Shared, attempts: &Attempts, graph: &mut Graph) -> Option<QueryError> {
    let mut has_long_hang = false;
    for (id, attempt) in attempts.iter() {
        let Some(hung_for) = attempt.hung_since.map(|since| shared.now - since) else { continue };
        let (stage, is_long) = (&mut graph[id.task.stage], hung_for >= patience_with_store(shared));
        if hung_for >= EXAMINE_AFTER {
            doubt_files(shared, attempt.worker, stage, id.task.index);
        }
        if is_long && shared.fleet.sickness(attempt.worker).is_some() {
            stage.inquiry.give_up_on(id.task.index, attempt.worker);
        }
        has_long_hang |= is_long;
    }
    has_long_hang.then(|| QueryError::new(ErrorCode::StoreUnavailable, "a task's requests get no answer"))
}

/// An attempt has ended. A cancel or a time limit may end each hang before its worker is examined. But so short a wait may be a
/// bucket that is slow for all, which would fail probes by chance. So the worker is examined only if the stage's other tasks
/// were much quicker, or if it has finished no scan since it last hung.
pub(super) fn note_end(shared: &mut Shared, stage: &StageState, index: u32, attempt: &Running, end: AttemptEnd) {
    let Some(health) = shared.fleet.health_mut(attempt.worker) else { return };
    if end == AttemptEnd::Won {
        if attempt.metrics.scanned_bytes > 0 && attempt.metrics.store_bytes > 0 {
            health.note_scan();
        }
    } else if attempt.hung_since.is_some() {
        let mean = stage.tally().mean_run_us().map(Duration::from_micros);
        let stands_out = mean.is_some_and(|mean| shared.now - attempt.started > mean * STUCK_FACTOR);
        if health.note_short_hang(shared.now, attempt.started) || stands_out {
            doubt_files(shared, attempt.worker, stage, index);
        }
    }
}

/// Has the worker examined, on the files of this task.
pub(super) fn doubt_files(shared: &mut Shared, worker: NodeId, stage: &StageState, index: u32) {
    shared.fleet.doubt_files(shared.now, worker, &stage.definition().tasks[index as usize].splits);
}
