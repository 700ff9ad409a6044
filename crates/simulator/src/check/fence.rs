//! Only a query's owner writes its log, and nothing runs that the log does not have first.

use holdfast_protocol::{Entry, Generation, Launch, QueryLog};

use super::Promise::Fencing;
use super::Violation;
use crate::model::ledger::{Append, Purpose};
use crate::world::{QueryIndex, World};

/// `log` is as it was before the append.
pub fn append(log: Option<&QueryLog>, append: &Append) -> Result<(), Violation> {
    let Some(log) = log else { return Ok(()) };
    let writer = append.record.writer;
    let claims = |entry: &Entry| matches!(entry, Entry::Claimed { epoch, .. } if *epoch == log.epoch.next());
    let entitled = writer == log.owner || append.purpose == Purpose::Cancel || append.record.entries.iter().any(claims);
    Fencing.requires(entitled, || format!("{writer} wrote to the log of {}, which {} owns", log.id, log.owner))?;
    Fencing.requires(append.position == log.next_position, || format!("{writer} left a gap in the log of {}", log.id))
}

pub fn start(world: &World, query: QueryIndex, launch: &Launch) -> Result<(), Violation> {
    let (id, name) = (launch.id, &world.queries[query].id);
    let is_new = world.queries[query].executions.get(id).is_none();
    Fencing.requires(is_new, || format!("two attempts of {name} are called {id}"))?;
    let is_recorded = world.ledger.log(query).is_some_and(|log| {
        let stage = log.steps.iter().flat_map(|step| &step.stages).find(|stage| stage.id == id.task.stage);
        let newest_choice = log.choices.values().map(|choice| choice.generation).max();
        stage.is_some_and(|stage| stage.body == launch.body)
            && id.attempt.epoch <= log.epoch
            && launch.basis <= newest_choice.unwrap_or(Generation(0))
    });
    Fencing.requires(is_recorded, || format!("{id} of {name} runs on a decision that is not in the ledger"))
}
