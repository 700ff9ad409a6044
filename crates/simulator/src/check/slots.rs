//! Once a query has ended and the faults have stopped, its slots come free, whatever became of its owner.

use std::time::Duration;

use super::Promise::SlotsComeFree;
use super::Violation;
use crate::world::World;

/// For silent links to be closed and dialled again, and for the ledger's round trips besides.
const GRACE: Duration = Duration::from_secs(15);
const ROUND_TRIPS: u32 = 10;

pub fn of_ended_queries(world: &World) -> Result<(), Violation> {
    let grace = GRACE + world.settings.ledger_delay * ROUND_TRIPS;
    if world.now < world.mischief.disturbed_until + grace {
        return Ok(());
    }
    for (index, worker) in world.workers.iter().enumerate() {
        for &(query, id) in worker.runs.keys() {
            let ended_for = world.queries[query].ended.map_or(Duration::ZERO, |ended| world.now - ended);
            SlotsComeFree.requires(ended_for < grace, || {
                format!("worker {index} still runs {id} of {}, which ended {ended_for:.0?} ago", query.id())
            })?;
        }
    }
    Ok(())
}
