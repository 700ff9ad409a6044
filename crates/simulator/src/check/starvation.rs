//! No query is passed over for ever. Each user's oldest has a share of the cores and of the store whatever else comes, so
//! on a sound fleet it is never long without either. Every query that does not end becomes its user's oldest.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::Class;
use holdfast_scheduler::Time;

use super::Promise::NoStarvation;
use super::Violation;
use super::rework::has_cut_off_owner;
use crate::client::Query;
use crate::world::{QueryIndex, World};

/// The least share is a few percent, of turns that each take a fraction of a second.
const LONGEST_WAIT: Duration = Duration::from_secs(20);
/// For an owner that is cut off to try a write and offer it, and for a peer to claim it on a slow ledger.
const HANDOVER: Duration = Duration::from_secs(20);
/// After a fault: for deaths to be declared, tasks that dawdle to begin, and pauses between retries to end.
const RECOVERY: Duration = Duration::from_secs(45);

#[derive(Debug, Default)]
pub struct Oldest(BTreeMap<QueryIndex, (Served, Time)>);

/// Only a change matters.
type Served = (usize, u64, usize, bool);

/// The queries that wait for admission while a limit on queries at once is full.
pub fn queued(world: &World) -> Vec<QueryIndex> {
    let begun: Vec<_> = world.ledger.live().filter(|&(it, _)| world.queries[it].has_begun()).collect();
    let is_adhoc = |query: QueryIndex| world.queries[query].shape.class == Class::Adhoc;
    let is_kept = |&(query, owner): &(QueryIndex, _)| {
        let others = || begun.iter().filter(|(other, _)| *other != query);
        let beside = others().filter(|&&(other, its)| its == owner && is_adhoc(other));
        world.settings.queries_at_once.is_some_and(|most| others().count() >= most as usize)
            || (is_adhoc(query) && beside.count() >= world.settings.owner.max_running_adhoc)
    };
    world.ledger.live().filter(is_kept).map(|(query, _)| query).filter(|&query| !is_admitted(world, query)).collect()
}

/// A limit may fill up after a query has passed it, and before its first task starts. It is no excuse for that one.
fn is_admitted(world: &World, query: QueryIndex) -> bool {
    let schedulers = world.live_coordinators().filter_map(|index| world.coordinators[index].scheduler.as_ref());
    let told =
        schedulers.filter_map(|scheduler| scheduler.profile(world.now, &world.queries[query].id)).map(|it| it.stats);
    told.chain(world.ledger.log(query).map(|log| log.stats)).any(|stats| stats.admitted_ms.is_some())
}

/// Whether its result has got as far as it may without a reader.
fn waits_for_reader(world: &World, query: &Query) -> bool {
    let last = query.shape.stages.len() - 1;
    let made_bytes = u64::from(query.executions.progress(last).finished) * query.shape.stages[last].work.output_bytes;
    !query.is_read && (query.has_paused || world.settings.unread_bytes.is_some_and(|most| made_bytes >= most))
}

/// Call once a second.
pub fn of_oldest_queries(world: &World, oldest: &mut Oldest) -> Result<(), Violation> {
    let before = std::mem::take(&mut oldest.0);
    if world.now < world.mischief.disturbed_until + RECOVERY || world.live_workers().next().is_none() {
        return Ok(());
    }
    let open = || world.queries.iter().enumerate().filter(|(_, it)| it.acknowledged && it.ended.is_none());
    let accepted = |query| world.ledger.log(query).map(|log| log.acceptance.context.ledger_time_us);
    let mut first = BTreeMap::new();
    // Behind one that is queued or waits for its reader, the next is judged. A write that is committing wants only its
    // tries, and is judged beside that one.
    let is_committing = |index| world.ledger.log(QueryIndex(index)).is_some_and(|log| log.is_committing());
    let wants_cores = |query: &Query| query.queued_until < world.now && !waits_for_reader(world, query);
    for (index, query) in open().filter(|&(index, query)| wants_cores(query) && !is_committing(index)) {
        let this = (accepted(QueryIndex(index)), QueryIndex(index));
        first.entry((query.shape.user, query.is_read)).and_modify(|first| *first = this.min(*first)).or_insert(this);
    }
    // One that nobody reads yet has its share only if it is the oldest of all.
    let firsts = first.clone();
    first.retain(|&(user, is_read), this| is_read || firsts.get(&(user, true)).is_none_or(|read| *this < *read));
    let committing = open().filter(|&(index, _)| is_committing(index)).map(|(index, _)| QueryIndex(index));
    let mut used: BTreeMap<_, u64> = first.values().map(|it| it.1).chain(committing).map(|query| (query, 0)).collect();
    for (&(query, _), run) in world.live_workers().flat_map(|worker| &world.workers[worker].runs) {
        used.entry(query).and_modify(|used| *used += run.used());
    }
    let cut_off = world.live_coordinators().filter(|&index| world.is_cut_off(index)).count() as u32;
    for (index, used) in used {
        let query = &world.queries[index];
        // A write may have to go round every coordinator that is cut off, once.
        let goes_round = world.settings.writes && has_cut_off_owner(world, index);
        let longest = LONGEST_WAIT + if goes_round { HANDOVER * cut_off } else { Duration::ZERO };
        let finished = query.executions.all().filter(|it| it.finished.is_some()).count();
        let served = (finished, used, query.catalog.truth.tries, goes_round);
        let since = before.get(&index).filter(|(then, _)| *then == served).map_or(world.now, |(_, since)| *since);
        NoStarvation.requires(world.now - since < longest, || {
            format!("{} of user {} has had nothing for {:.0?}", query.id, query.shape.user, world.now - since)
        })?;
        oldest.0.insert(index, (served, since));
    }
    Ok(())
}
