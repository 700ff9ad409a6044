//! An acknowledged query is never lost: it is in the ledger, and once the faults stop it ends.

use super::Promise::NeverLost;
use super::Violation;
use crate::world::{QueryIndex, World};

pub fn acknowledged(world: &World, query: QueryIndex) -> Result<(), Violation> {
    NeverLost.requires(world.ledger.log(query).is_some(), || format!("{} is not in the ledger", query.id()))
}

pub fn all_ended(world: &World) -> Result<(), Violation> {
    let Some(query) = world.queries.iter().find(|query| query.ended.is_none()) else { return Ok(()) };
    Err(NeverLost.broken(format!("{} has not ended after {:.0?}", query.id, world.now - query.planned_for)))
}
