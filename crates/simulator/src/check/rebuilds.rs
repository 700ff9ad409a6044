//! No task runs again while an earlier execution would do.
//!
//! Pauses, cuts and lossy links can make a sound worker look lost, so work that starts during or soon after them is
//! excused. Notices, kills, vanishings and takeovers excuse nothing.

use std::time::Duration;

use holdfast_protocol::{AttemptId, Durability};

use super::Promise::NoNeedlessRebuilds;
use super::Violation;
use crate::model::data::Execution;
use crate::world::{QueryIndex, World};

/// Enough for late messages to arrive and silent links to be dialled again.
const CONFUSION_LINGERS: Duration = Duration::from_secs(30);
/// A speculative attempt beside one that is merely slow comes after this at the earliest.
const STRAGGLER_SLACK: Duration = Duration::from_secs(5);

/// It is judged as it finishes, by when any order to drop the earlier one has long arrived.
pub fn finish(world: &World, query: QueryIndex, id: AttemptId) -> Result<(), Violation> {
    let executions = &world.queries[query].executions;
    let Some(again) = executions.get(id) else { return Ok(()) };
    let is_current = world.ledger.log(query).is_some_and(|log| log.epoch == id.attempt.epoch && log.ending.is_none());
    if !is_current || again.launched < world.mischief.confusing_until + CONFUSION_LINGERS {
        return Ok(());
    }
    let would_do = |first: &&Execution| {
        let long_before = |at| again.launched - at > STRAGGLER_SLACK;
        let is_young = |end| end - first.launched < STRAGGLER_SLACK;
        let saved_winner =
            first.read && first.attempt.epoch == id.attempt.epoch && first.stored.is_some_and(long_before);
        first.attempt < id.attempt
            && first.basis == again.basis
            && match first.finished {
                None => first.running && is_young(again.launched),
                Some(_) if first.held && world.workers[first.worker].noticed => false,
                Some(at) if first.held => is_young(at) || long_before(at),
                Some(_) => saved_winner && world.settings.durability != Durability::Restart,
            }
    };
    let first = executions.of(id.task).iter().find(would_do);
    NoNeedlessRebuilds.requires(first.is_none(), || format!("{} ran {id} in spite of {first:?}", query.id()))
}
