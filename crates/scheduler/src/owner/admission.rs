//! Which accepted queries run and which wait, and when a new one is refused.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use holdfast_protocol::QueryId;

/// Beyond its limit a queue has a quarter more for users who have little waiting, so that a flood refuses only its own.
const RESERVE_PARTS: usize = 4;
/// Little is less than this part of the limit: 16 queries by default, which is one dashboard's worth.
const LITTLE_PARTS: usize = 256;

/// One user leaves this part of the limit on running queries to the others.
const LEFT_PARTS: usize = 8;

/// The queries of one class. The next to run belongs to the user who has the fewest running.
#[derive(Debug, Default)]
pub(super) struct Admission {
    users: BTreeMap<String, UserQueries>,
    running: BTreeSet<QueryId>,
    waiting: usize,
    arrivals: u64,
}

#[derive(Debug, Default)]
struct UserQueries {
    running: usize,
    waiting: VecDeque<(u64, QueryId)>,
}

impl Admission {
    pub fn enqueue(&mut self, user: &str, query: QueryId) {
        self.arrivals += 1;
        self.waiting += 1;
        self.users.entry(user.to_owned()).or_default().waiting.push_back((self.arrivals, query));
    }

    /// For a query that was taken over with work under way, which is cheaper to finish than to hold.
    pub fn admit_at_once(&mut self, user: &str, query: QueryId) {
        self.remove(user, &query);
        self.users.entry(user.to_owned()).or_default().running += 1;
        self.running.insert(query);
    }

    pub fn admit_next(&mut self, limit: usize) -> Option<QueryId> {
        if self.waiting == 0 || self.running.len() >= limit {
            return None;
        }
        let with_waiting = self
            .users
            .values_mut()
            .filter(|user| !user.waiting.is_empty() && user.running < limit - limit / LEFT_PARTS);
        let user = with_waiting.min_by_key(|user| (user.running, user.waiting[0].0))?;
        let (_, query) = user.waiting.pop_front()?;
        user.running += 1;
        self.waiting -= 1;
        self.running.insert(query.clone());
        Some(query)
    }

    pub fn remove(&mut self, name: &str, query: &QueryId) {
        let Some(user) = self.users.get_mut(name) else { return };
        if self.running.remove(query) {
            user.running -= 1;
        } else if let Some(at) = user.waiting.iter().position(|(_, waiting)| waiting == query) {
            user.waiting.remove(at);
            self.waiting -= 1;
        }
        if user.running == 0 && user.waiting.is_empty() {
            self.users.remove(name);
        }
    }

    pub fn running(&self) -> &BTreeSet<QueryId> {
        &self.running
    }

    pub fn waiting(&self) -> usize {
        self.waiting
    }

    pub fn has_room_for(&self, user: &str, limit: usize) -> bool {
        let own = self.users.get(user).map_or(0, |user| user.waiting.len());
        let fits_reserve = self.waiting < limit + limit.div_ceil(RESERVE_PARTS) && own < limit.div_ceil(LITTLE_PARTS);
        self.waiting < limit || fits_reserve
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_users_flood_does_not_hold_up_another() {
        let mut admission = Admission::default();
        for (user, query) in [("ann", "a1"), ("ann", "a2"), ("ann", "a3"), ("bob", "b1")] {
            admission.enqueue(user, query.parse().unwrap());
        }
        let order: Vec<_> = std::iter::from_fn(|| admission.admit_next(3)).map(|id| id.to_string()).collect();
        assert_eq!(order, ["a1", "b1", "a2"]);
        assert_eq!(admission.waiting(), 1);
    }

    #[test]
    fn a_full_queue_has_a_little_room_for_other_users() {
        let mut admission = Admission::default();
        let mut offer = |user: &str, query: usize| {
            let has_room = admission.has_room_for(user, 8);
            if has_room {
                admission.enqueue(user, format!("{user}{query}").parse().unwrap());
            }
            has_room
        };
        let taken = ["ann", "bob", "cat", "dan"].map(|user| (0..20).filter(|query| offer(user, *query)).count());
        assert_eq!(taken, [8, 1, 1, 0]);
    }
}
