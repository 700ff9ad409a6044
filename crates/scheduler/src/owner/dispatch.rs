//! Which queries launch tasks, and how many.
//!
//! The rule is that of a worker's places, for the whole fleet. Each lane has a window of attempts, and each user an
//! equal part of it. A query launches while those that go before it leave room in that part, however many attempts
//! others have out. What is left of the window goes to whoever can use it.
//!
//! With more users than the window has attempts, equal parts would start everybody's query and finish nobody's, and all
//! would hold their outputs meanwhile. So users then take turns: only so many have started queries of one magnitude at once.
//! A small query therefore waits for no large one. A user's oldest query in the cluster waits only a few seconds for a
//! turn. The long lane has no turns, as one could last for hours.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_protocol::{Lane, QueryId};
use holdfast_sharing::{OLDEST_PARTS, Priority, User};

use super::owned::Owned;
use super::query::Query;
use super::{Scheduler, Shared};
use crate::Time;
use crate::policy::window_per_slot;

/// So many users have their turn at once on a coordinator, however small its share of the window.
const FEWEST_TURNS: usize = 4;
/// How often the whole line of users is searched for those who may pass. In between, only its head is looked at.
const SEARCH_EVERY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Listing {
    pub priority: Priority,
    pub has_started: bool,
}

/// The queries that compete for workers.
#[derive(Debug, Default)]
pub(super) struct RunQueue {
    lanes: [BTreeMap<User, Queries>; 3],
    listed: BTreeMap<QueryId, Listing>,
    tickets: u64,
    searched: [Time; 3],
}

type Ranked = BTreeSet<((u8, i64), QueryId)>;

#[derive(Debug, Default)]
struct Queries {
    by_rank: Ranked,
    by_age: BTreeSet<(i64, QueryId)>,
    started: Ranked,
    /// The user's place in the line for turns. It is drawn on arrival, and again whenever a query starts.
    ticket: u64,
}

impl RunQueue {
    pub fn contains(&self, id: &QueryId) -> bool {
        self.listed.contains_key(id)
    }

    /// `None` takes the query out of the queue.
    pub fn set(&mut self, id: &QueryId, listing: Option<Listing>) {
        if self.listed.get(id) == listing.as_ref() {
            return;
        }
        let before = self.listed.remove(id);
        if let Some(Listing { priority, .. }) = before {
            let users = &mut self.lanes[priority.lane as usize];
            let queries = users.get_mut(&priority.user).expect("it was listed");
            queries.by_rank.remove(&(priority.rank(), id.clone()));
            queries.started.remove(&(priority.rank(), id.clone()));
            queries.by_age.remove(&(priority.accepted_us, id.clone()));
            if queries.by_age.is_empty() && listing.is_none_or(|it| it.priority.lane != priority.lane) {
                users.remove(&priority.user);
            }
        }
        if let Some(listing @ Listing { priority, has_started }) = listing {
            let queries = self.lanes[priority.lane as usize].entry(priority.user).or_default();
            queries.by_rank.insert((priority.rank(), id.clone()));
            queries.by_age.insert((priority.accepted_us, id.clone()));
            queries.started.extend(has_started.then(|| (priority.rank(), id.clone())));
            if queries.ticket == 0 || (has_started && before.is_none_or(|it| !it.has_started)) {
                self.tickets += 1;
                queries.ticket = self.tickets;
            }
            self.listed.insert(id.clone(), listing);
        }
    }
}

impl Scheduler {
    pub(super) fn dispatch(&mut self, lane: Lane) {
        let Self { run_queue, queries, shared, .. } = self;
        let mut users = Vec::from_iter(run_queue.lanes[lane as usize].values());
        let window = shared.fleet.placement.slots() as usize * window_per_slot(lane);
        let share = if lane == Lane::Long { usize::MAX } else { own_share(shared, lane, window).max(FEWEST_TURNS) };
        let (part, take_turns) = (window.div_ceil(users.len().clamp(1, share)), users.len() > share);
        let mut turns = Turns::default();
        if take_turns {
            if shared.now - run_queue.searched[lane as usize] >= SEARCH_EVERY {
                run_queue.searched[lane as usize] = shared.now;
            } else {
                let last = users.select_nth_unstable_by_key(share, |user| user.ticket).1.ticket;
                users.retain(|user| user.ticket <= last || !user.started.is_empty());
            }
            users.sort_unstable_by_key(|user| user.ticket);
            users.iter().for_each(|user| turns.count_user(ids(&user.started).map(|id| &queries[id])));
        }
        let mut round = Round { queries, shared, started: Vec::new() };
        for user in &users {
            let earlier = round.started.len();
            let may_start = |query: &Query, shared: &Shared| {
                turns.taken(query) < share || shared.pressure.is_overdue(shared.now, lane, query.context())
            };
            round.fill(ids(&user.by_rank), part, may_start);
            round.fill(user.by_age.iter().map(|(_, id)| id), part.div_ceil(OLDEST_PARTS), may_start);
            if take_turns {
                round.fill(ids(&user.started), part, may_start);
                turns.count_user(round.started[earlier..].iter().map(|id| &round.queries[id]));
            }
        }
        if users.len() > 1 {
            // Further queries start only if those that have started cannot fill this coordinator's share.
            round.fill_lane(users.iter().flat_map(|user| ids(&user.started)), lane, window);
            round.fill_lane(users.iter().flat_map(|user| ids(&user.by_rank)), lane, window.min(share));
        }
        for id in round.started {
            run_queue.set(&id, queries[&id].listing(shared));
        }
    }
}

/// Returns what the peers leave of the window, or an equal part if that is more.
fn own_share(shared: &Shared, lane: Lane, window: usize) -> usize {
    let peers = shared.pressure.peers.iter().map(|peer| peer.lanes[lane as usize].attempts).filter(|&it| it > 0);
    window.saturating_sub(peers.clone().sum()).max(window.div_ceil(peers.count() + 1))
}

fn ids(ranked: &Ranked) -> impl Iterator<Item = &QueryId> {
    ranked.iter().map(|(_, id)| id)
}

/// How many users have started queries of each magnitude.
#[derive(Default)]
struct Turns(BTreeMap<usize, usize>);

impl Turns {
    fn count_user<'a>(&mut self, started: impl Iterator<Item = &'a Query>) {
        for magnitude in BTreeSet::from_iter(started.map(Query::magnitude)) {
            *self.0.entry(magnitude).or_default() += 1;
        }
    }

    fn taken(&self, query: &Query) -> usize {
        self.0.get(&query.magnitude()).copied().unwrap_or(0)
    }
}

/// One pass over a lane.
struct Round<'a> {
    queries: &'a mut Owned,
    shared: &'a mut Shared,
    /// The queries that have launched their first task in it.
    started: Vec<QueryId>,
}

impl Round<'_> {
    /// Launches from each query in turn, until it and those before it have `room` attempts, or one may not start.
    fn fill<'a>(
        &mut self,
        in_order: impl Iterator<Item = &'a QueryId>,
        mut room: usize,
        may_start: impl Fn(&Query, &Shared) -> bool,
    ) {
        for id in in_order {
            if room == 0 || !(self.queries[id].has_started() || may_start(&self.queries[id], self.shared)) {
                return;
            }
            // The attempts that fill the room may be waiting for the very rebuild.
            self.launch_while(id, |query, shared| query.has_room(shared, room) || query.is_rebuilding());
            room = room.saturating_sub(self.queries[id].attempts(self.shared));
        }
    }

    /// Launches from each query in turn, until the lane has `room` attempts.
    fn fill_lane<'a>(&mut self, mut in_order: impl Iterator<Item = &'a QueryId>, lane: Lane, room: usize) {
        let has_room = |shared: &Shared| shared.fleet.attempts_in(lane) < room;
        while has_room(self.shared)
            && let Some(id) = in_order.next()
        {
            self.launch_while(id, |_, shared| has_room(shared));
        }
    }

    fn launch_while(&mut self, id: &QueryId, has_room: impl Fn(&Query, &Shared) -> bool) {
        let query = self.queries.get_mut(id).expect("only owned queries are listed");
        let had_started = query.has_started();
        while has_room(query, self.shared) && query.launch_one(self.shared) {}
        self.started.extend((query.has_started() && !had_started).then(|| id.clone()));
    }
}
