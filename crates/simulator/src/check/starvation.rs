//! No query is passed over for ever. Each user's oldest has a share of the cores and of the store whatever else comes, so
//! on a sound fleet it is never long without either. Every query that does not end becomes its user's oldest.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::Class;
use holdfast_scheduler::Time;

use super::Promise::NoStarvation;
use super::Violation;
use crate::world::{QueryIndex, World};

/// The least share is a few percent, of turns that each take a fraction of a second.
const LONGEST_WAIT: Duration = Duration::from_secs(20);
/// After a fault: for deaths to be declared, tasks that dawdle to begin, and pauses between retries to end.
const RECOVERY: Duration = Duration::from_secs(45);

#[derive(Debug, Default)]
pub struct Oldest(BTreeMap<QueryIndex, (Served, Time)>);

/// Only a change matters.
type Served = (usize, u64, usize);

/// Call once a second.
pub fn of_oldest_queries(world: &World, oldest: &mut Oldest) -> Result<(), Violation> {
    let open = || world.queries.iter().enumerate().filter(|(_, it)| it.acknowledged && it.ended.is_none());
    // The operator's limit on queries at once may keep any of them waiting.
    let is_limited =
        open().filter(|(_, it)| it.shape.class == Class::Adhoc).count() > world.settings.owner.max_running_adhoc;
    let is_limited = is_limited || world.settings.queries_at_once.is_some_and(|most| open().count() > most as usize);
    let is_troubled = world.now < world.mischief.disturbed_until + RECOVERY || world.live_workers().next().is_none();
    let before = std::mem::take(&mut oldest.0);
    if is_limited || is_troubled {
        return Ok(());
    }
    let accepted = |query| world.ledger.log(query).map(|log| log.acceptance.context.ledger_time_us);
    let mut first = BTreeMap::new();
    // A result that nobody reads wants no core, so the next query is judged. A write that is committing wants only its
    // tries, and is judged beside that one.
    let is_committing = |index| world.ledger.log(QueryIndex(index)).is_some_and(|log| log.is_committing());
    for (index, query) in open().filter(|&(index, query)| query.is_read && !is_committing(index)) {
        let this = (accepted(QueryIndex(index)), QueryIndex(index));
        first.entry(query.shape.user).and_modify(|first| *first = this.min(*first)).or_insert(this);
    }
    let committing = open().filter(|&(index, _)| is_committing(index)).map(|(index, _)| QueryIndex(index));
    let mut used: BTreeMap<_, u64> = first.values().map(|it| it.1).chain(committing).map(|query| (query, 0)).collect();
    for (&(query, _), run) in world.live_workers().flat_map(|worker| &world.workers[worker].runs) {
        used.entry(query).and_modify(|used| *used += run.used());
    }
    for (index, used) in used {
        let query = &world.queries[index];
        let served = (query.executions.all().filter(|it| it.finished.is_some()).count(), used, query.table.tries);
        let since = before.get(&index).filter(|(then, _)| *then == served).map_or(world.now, |(_, since)| *since);
        NoStarvation.requires(world.now - since < LONGEST_WAIT, || {
            format!("{} of user {} has had nothing for {:.0?}", query.id, query.shape.user, world.now - since)
        })?;
        oldest.0.insert(index, (served, since));
    }
    Ok(())
}
