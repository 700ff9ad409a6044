//! The work that is done again is bounded by what was really lost.
//!
//! Work is multiplied in two ways. One output that is taken for lost needs its inputs, and they need theirs; and a
//! rollback discards all that rests on a choice. So this checks where each begins: no successor makes again what was in
//! the store when it took over, and no choice is given up while all its outputs exist, unless the wait for them has
//! been about as long as the work at stake. Unlike in `rebuilds`, a pause excuses only what it is worth.

use std::time::Duration;

use holdfast_protocol::{AttemptId, Choice, Durability, Launch, Repeatability, TaskId};

use super::Promise::BoundedRework;
use super::Violation;
use crate::model::data::Execution;
use crate::world::{QueryIndex, World};

/// What a silence looks like to an owner beyond its own length: a link is dialled again, and an inventory comes.
const SILENCE_LINGERS: Duration = Duration::from_secs(2);
/// An owner's guess at the work at stake may be off by so much.
const ESTIMATE_ERROR: u32 = 2;
/// A fault longer ago than this has no part in a rollback.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);

/// It is judged as it finishes, since a query may start it while the store is still being searched.
pub fn finish(world: &World, query: QueryIndex, id: AttemptId) -> Result<(), Violation> {
    let state = &world.queries[query];
    let (stage, takeover) = (&state.shape.stages[id.task.stage.index()], state.takeover(id.attempt.epoch));
    let (Some(again), Some(takeover)) = (state.executions.get(id), takeover) else { return Ok(()) };
    let could_find = world.store.is_well_since(takeover.claimed)
        && !has_cut_off_owner(world, query)
        && !state.history.long_partial_outage
        && !state.searches.iter().any(|search| search.contains(&again.launched));
    if !could_find || !is_by_owner(world, query, id) {
        return Ok(());
    }
    // Any earlier one of a volatile stage has been given up for this one.
    let earlier = state.executions.of(id.task).iter().filter(|it| it.attempt.epoch < id.attempt.epoch);
    let last_chosen = earlier.filter(|it| it.chosen).map(|it| it.attempt).max();
    let would_do = |first: &&Execution| {
        first.attempt.epoch < id.attempt.epoch
            && first.basis == again.basis
            && first.find().is_some_and(|report| report.pages.is_none())
            && first.stored.is_some_and(|at| at < takeover.claimed)
            && ((first.read && Some(first.attempt) >= last_chosen) || stage.repeatability != Repeatability::Volatile)
    };
    let first = state.executions.substitute(id.task, again, would_do).map(|first| first.attempt);
    BoundedRework.requires(first.is_none(), || format!("{} ran {id}, and {first:?} was in the store", query.id()))
}

/// To run a task of a stage whose winners are chosen is to have given that choice up.
pub fn launch(world: &World, query: QueryIndex, launch: &Launch) -> Result<(), Violation> {
    let choice = world.ledger.log(query).and_then(|log| log.choices.get(&launch.id.task.stage));
    let Some(choice) = choice.filter(|choice| choice.basis == launch.basis) else { return Ok(()) };
    let long_ago = world.now - world.mischief.confusing_until >= FORGOTTEN_AFTER;
    let silence = SILENCE_LINGERS + if long_ago { Duration::ZERO } else { world.mischief.confusion() };
    let is_excused = silence >= world.settings.owner.dead_after
        || world.now - world.store.down_until.max(world.store.slow_until) < FORGOTTEN_AFTER
        || has_cut_off_owner(world, query)
        || !is_by_owner(world, query, launch.id)
        || !is_intact(world, query, choice);
    let at_stake = if is_excused { Duration::ZERO } else { resting_on(world, query, choice) };
    BoundedRework.requires(at_stake <= silence * ESTIMATE_ERROR, || {
        let (query, stage) = (query.id(), choice.stage.0);
        format!("{query} gave up {at_stake:.1?} of work on stage {stage}, none of which is lost, for {silence:.1?}")
    })
}

/// To that one, the store is down.
pub(super) fn has_cut_off_owner(world: &World, query: QueryIndex) -> bool {
    world.ledger.log(query).is_some_and(|log| world.is_cut_off(log.owner.number() as usize))
}

fn is_by_owner(world: &World, query: QueryIndex, id: AttemptId) -> bool {
    world.settings.durability != Durability::Restart
        && world.ledger.log(query).is_some_and(|log| log.epoch == id.attempt.epoch && log.ending.is_none())
}

fn is_intact(world: &World, query: QueryIndex, choice: &Choice) -> bool {
    (0..).zip(&choice.winners).all(|(index, &attempt)| {
        let id = AttemptId { task: TaskId { stage: choice.stage, index }, attempt };
        world.queries[query].executions.get(id).is_some_and(Execution::exists)
    })
}

/// How long the whole fleet would take to make again what rests on the choice and still exists.
fn resting_on(world: &World, query: QueryIndex, choice: &Choice) -> Duration {
    let state = &world.queries[query];
    let rests = |it: &&Execution| it.basis >= choice.generation && it.draws.has_any_of(choice.stage) && it.exists();
    let tasks = (choice.stage.index() + 1..state.shape.stages.len()).flat_map(|stage| state.executions.by_task(stage));
    let work: Duration = tasks.filter_map(|executions| executions.iter().rfind(rests)).map(|it| it.cpu).sum();
    work / (world.live_workers().count() as u32 * world.settings.slots).max(1)
}
