//! Which queries launch tasks, and how many.
//!
//! The rule is that of a worker's places, for the whole fleet. Each lane has a window of attempts, and each user an
//! equal part of it. A query launches while those that go before it leave room in that part, however many attempts
//! others have out. What is left of the window goes to whoever can use it.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_protocol::{Lane, QueryId};
use holdfast_sharing::{OLDEST_PARTS, Priority, User};

use super::owned::Owned;
use super::{Scheduler, Shared};
use crate::policy::window_per_slot;

/// The queries that compete for workers.
#[derive(Debug, Default)]
pub(super) struct RunQueue {
    lanes: [BTreeMap<User, Queries>; 3],
    listed: BTreeMap<QueryId, Priority>,
}

#[derive(Debug, Default)]
struct Queries {
    by_rank: BTreeSet<((u8, i64), QueryId)>,
    by_age: BTreeSet<(i64, QueryId)>,
}

impl RunQueue {
    /// `None` takes the query out of the queue.
    pub fn set(&mut self, id: &QueryId, priority: Option<Priority>) {
        if self.listed.get(id) == priority.as_ref() {
            return;
        }
        if let Some(before) = self.listed.remove(id) {
            let users = &mut self.lanes[before.lane as usize];
            let queries = users.get_mut(&before.user).expect("it was listed");
            queries.by_rank.remove(&(before.rank(), id.clone()));
            queries.by_age.remove(&(before.accepted_us, id.clone()));
            if queries.by_age.is_empty() {
                users.remove(&before.user);
            }
        }
        if let Some(priority) = priority {
            let queries = self.lanes[priority.lane as usize].entry(priority.user).or_default();
            queries.by_rank.insert((priority.rank(), id.clone()));
            queries.by_age.insert((priority.accepted_us, id.clone()));
            self.listed.insert(id.clone(), priority);
        }
    }
}

impl Scheduler {
    pub(super) fn dispatch(&mut self, lane: Lane) {
        let Self { run_queue, queries, shared, .. } = self;
        let users = &run_queue.lanes[lane as usize];
        let window = shared.fleet.placement.slots() as usize * window_per_slot(lane);
        let part = window.div_ceil(users.len().max(1));
        for user in users.values() {
            fill(queries, shared, user.by_rank.iter().map(|(_, id)| id), part);
            fill(queries, shared, user.by_age.iter().map(|(_, id)| id), part.div_ceil(OLDEST_PARTS));
        }
        if users.len() > 1 {
            let has_room = |shared: &Shared| shared.fleet.attempts_in(lane) < window;
            for (_, id) in users.values().flat_map(|user| &user.by_rank) {
                if !has_room(shared) {
                    break;
                }
                let query = queries.get_mut(id).expect("only owned queries are listed");
                while has_room(shared) && query.launch_one(shared) {}
            }
        }
    }
}

/// Launches from each query in turn, until it and those before it have `room` attempts.
fn fill<'a>(queries: &mut Owned, shared: &mut Shared, in_order: impl Iterator<Item = &'a QueryId>, mut room: usize) {
    for id in in_order {
        if room == 0 {
            return;
        }
        let query = queries.get_mut(id).expect("only owned queries are listed");
        // The attempts that fill the room may be waiting for the very rebuild.
        while (query.attempts(shared) < room || query.is_rebuilding()) && query.launch_one(shared) {}
        room = room.saturating_sub(query.attempts(shared));
    }
}
