//! Nothing is deleted while its query runs that a loss of nodes could make anybody need.

use holdfast_protocol::{AttemptId, Durability};

use super::Promise::SafeDeletion;
use super::Violation;
use super::rework::has_cut_off_owner;
use crate::world::{QueryIndex, World};

/// Only trouble with the store excuses making a deleted output again: it lost one, or was too slow to say what it has.
pub fn finish(world: &World, query: QueryIndex, id: AttemptId) -> Result<(), Violation> {
    let state = &world.queries[query];
    let Some(again) = state.executions.get(id) else { return Ok(()) };
    let is_excused = state.history.store_lost_output
        || state.searches.iter().any(|search| search.contains(&again.launched))
        || has_cut_off_owner(world, query)
        || !world.store.is_well_since(state.planned_for)
        || world.settings.durability == Durability::Restart
        || world.ledger.log(query).is_none_or(|log| log.has_released(id) || log.epoch != id.attempt.epoch);
    let deleted = state.executions.substitute(id.task, again, |first| first.deleted && first.basis == again.basis);
    SafeDeletion.requires(is_excused || deleted.is_none(), || format!("{} needs {id}, and had deleted it", query.id()))
}
