//! Which accepted queries run and which wait, and when a new one is refused.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{Concurrency, QueryContext, QueryId};
use serde::{Deserialize, Serialize};

use super::pressure::Demand;
use super::quotas::Quotas;
use crate::Time;

/// Beyond its limit a queue has a quarter more for users who have little waiting, so that a flood refuses only its own.
const RESERVE_PARTS: usize = 4;
/// Little is less than this part of the limit: 16 queries by default, which is one dashboard's worth.
const LITTLE_PARTS: usize = 256;

/// One user leaves this part of the limit on running queries to the others.
const LEFT_PARTS: usize = 8;

/// A query that another coordinator has taken still counts here for this long, until that one's heartbeat tells of it.
const HANDOVER: Duration = Duration::from_secs(2);

/// What one coordinator has of a user's or a group's queries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Running {
    queries: u32,
    /// When the first of those that wait was accepted.
    waiting_since_us: Option<i64>,
    /// When the newest of those that have run was accepted, and with what limit.
    newest: (i64, u32),
}

impl Running {
    /// Of a coordinator that has gone. Its queries run on, and it will start no more.
    pub fn orphaned(self) -> Self {
        Self { waiting_since_us: None, ..self }
    }
}

/// How many queries run of each account that has a limit on that.
#[derive(Debug, Default)]
pub(super) struct Accounts {
    running: BTreeMap<String, Running>,
    handed_over: VecDeque<(Time, Arc<QueryContext>)>,
}

impl Accounts {
    fn count(&mut self, context: &QueryContext, change: i32) {
        for limit in &context.limits.concurrency {
            let running = self.running.entry(limit.account.clone()).or_default();
            running.queries = running.queries.saturating_add_signed(change);
            running.newest = running.newest.max((context.ledger_time_us, limit.queries));
            if running.queries == 0 {
                self.running.remove(&limit.account);
            }
        }
    }

    pub fn note_handover(&mut self, now: Time, context: &Arc<QueryContext>) {
        self.count(context, 1);
        self.handed_over.push_back((now, context.clone()));
    }

    pub fn handle_tick(&mut self, now: Time) {
        while let Some((_, context)) = self.handed_over.pop_front_if(|(at, _)| now - *at >= HANDOVER) {
            self.count(&context, -1);
        }
    }

    fn here(&self, limit: &Concurrency) -> u32 {
        self.running.get(&limit.account).map_or(0, |running| running.queries)
    }

    /// Once a limit has been raised, newer queries could keep the count above the old one for ever. So it gives way to theirs.
    fn places(&self, context: &QueryContext, limit: &Concurrency, peers: &[Demand]) -> u32 {
        let all = peers.iter().map(|peer| &peer.running).chain([&self.running]);
        let newest = all.filter_map(|running| running.get(&limit.account)).map(|running| running.newest);
        let newer = newest.filter(|&(accepted_us, _)| accepted_us > context.ledger_time_us);
        newer.map(|(_, queries)| queries).fold(limit.queries, u32::max)
    }

    fn has_place(&self, context: &QueryContext, limit: &Concurrency, peers: &[Demand]) -> bool {
        let elsewhere = peers.iter().filter_map(|peer| peer.running.get(&limit.account)).map(|peer| peer.queries);
        self.here(limit) + elsewhere.sum::<u32>() < self.places(context, limit, peers)
    }

    /// What peers run is known a second late, so a limit can be passed for that long. While several coordinators have
    /// queries waiting, each keeps to an equal part. Only the oldest query may take any place that is free.
    fn allow(&self, context: &QueryContext, peers: &[Demand]) -> bool {
        context.limits.concurrency.iter().all(|limit| {
            let rivals = peers.iter().filter_map(|peer| peer.running.get(&limit.account)?.waiting_since_us);
            let part = self.places(context, limit, peers) / (rivals.clone().count() as u32 + 1);
            let is_oldest = rivals.min().is_none_or(|since| context.ledger_time_us <= since);
            self.has_place(context, limit, peers) && (self.here(limit) < part || is_oldest)
        })
    }

    pub fn summary(&self, classes: &[Admission], peers: &[Demand], quotas: &Quotas) -> BTreeMap<String, Running> {
        let mut summary = self.running.clone();
        for (_, first) in classes.iter().flat_map(|class| class.users.values()).filter_map(|user| user.waiting.front())
        {
            let limits = &first.limits.concurrency;
            // One that could not start for another limit has no claim on a place.
            let is_else_free =
                |limit: &&Concurrency| limits.iter().all(|it| it == *limit || self.has_place(first, it, peers));
            for limit in limits.iter().filter(is_else_free).filter(|_| !quotas.is_exhausted(first)) {
                let since = &mut summary.entry(limit.account.clone()).or_default().waiting_since_us;
                *since = Some(since.unwrap_or(i64::MAX).min(first.ledger_time_us));
            }
        }
        summary
    }
}

/// The queries of one class. The next to run belongs to the user who has the fewest running.
#[derive(Debug, Default)]
pub(super) struct Admission {
    users: BTreeMap<String, UserQueries>,
    running: BTreeSet<QueryId>,
    waiting: usize,
    /// They expect the results of equal queries. They take room in the queue, but have no turn in it.
    followers: BTreeSet<QueryId>,
}

#[derive(Debug, Default)]
struct UserQueries {
    running: usize,
    followers: usize,
    waiting: VecDeque<(QueryId, Arc<QueryContext>)>,
}

impl Admission {
    pub fn enqueue(&mut self, query: QueryId, context: Arc<QueryContext>) {
        self.waiting += 1;
        // One that is taken over keeps its place.
        let waiting = &mut self.users.entry(context.user.clone()).or_default().waiting;
        let place = waiting.partition_point(|(_, earlier)| earlier.ledger_time_us <= context.ledger_time_us);
        waiting.insert(place, (query, context));
    }

    pub fn follow(&mut self, query: QueryId, context: &QueryContext, accounts: &mut Accounts) {
        self.remove(&query, context, accounts);
        self.users.entry(context.user.clone()).or_default().followers += 1;
        self.followers.insert(query);
    }

    pub fn unfollow(&mut self, query: &QueryId, context: &Arc<QueryContext>) {
        if self.followers.remove(query) {
            self.users.entry(context.user.clone()).or_default().followers -= 1;
            self.enqueue(query.clone(), context.clone());
        }
    }

    pub fn is_follower(&self, query: &QueryId) -> bool {
        self.followers.contains(query)
    }

    /// For a query that was running when it was taken over, and has been counted all along.
    pub fn admit_at_once(&mut self, query: QueryId, context: &QueryContext, accounts: &mut Accounts) {
        self.remove(&query, context, accounts);
        self.users.entry(context.user.clone()).or_default().running += 1;
        self.running.insert(query);
        accounts.count(context, 1);
    }

    pub fn admit_next(
        &mut self,
        limit: usize,
        accounts: &mut Accounts,
        peers: &[Demand],
        quotas: &Quotas,
    ) -> Option<QueryId> {
        if self.waiting == 0 || self.running.len() >= limit {
            return None;
        }
        let may_run = |user: &&mut UserQueries| {
            user.running < limit - limit / LEFT_PARTS
                && user.waiting.front().is_some_and(|(_, it)| !quotas.is_exhausted(it) && accounts.allow(it, peers))
        };
        let user =
            self.users.values_mut().filter(may_run).min_by_key(|it| (it.running, it.waiting[0].1.ledger_time_us))?;
        let (query, context) = user.waiting.pop_front()?;
        user.running += 1;
        self.waiting -= 1;
        self.running.insert(query.clone());
        accounts.count(&context, 1);
        Some(query)
    }

    pub fn remove(&mut self, query: &QueryId, context: &QueryContext, accounts: &mut Accounts) {
        let Some(user) = self.users.get_mut(&context.user) else { return };
        if self.running.remove(query) {
            user.running -= 1;
            accounts.count(context, -1);
        } else if self.followers.remove(query) {
            user.followers -= 1;
        } else if let Some(at) = user.waiting.iter().position(|(waiting, _)| waiting == query) {
            user.waiting.remove(at);
            self.waiting -= 1;
        }
        if user.running + user.followers == 0 && user.waiting.is_empty() {
            self.users.remove(&context.user);
        }
    }

    pub fn is_running(&self, query: &QueryId) -> bool {
        self.running.contains(query)
    }

    /// Returns the queries that wait for a place.
    pub fn queue(&self) -> impl Iterator<Item = &QueryId> {
        self.users.values().flat_map(|user| &user.waiting).map(|(query, _)| query)
    }

    pub fn running(&self) -> usize {
        self.running.len()
    }

    pub fn waiting(&self) -> usize {
        self.waiting + self.followers.len()
    }

    pub fn has_room_for(&self, user: &str, limit: usize) -> bool {
        let own = self.users.get(user).map_or(0, |user| user.waiting.len() + user.followers);
        let fits_reserve = self.waiting() < limit + limit.div_ceil(RESERVE_PARTS) && own < limit.div_ceil(LITTLE_PARTS);
        self.waiting() < limit || fits_reserve
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(user: &str) -> Arc<QueryContext> {
        Arc::new(QueryContext { user: user.into(), ..QueryContext::default() })
    }

    #[test]
    fn one_users_flood_does_not_hold_up_another() {
        let mut admission = Admission::default();
        for (user, query) in [("ann", "a1"), ("ann", "a2"), ("ann", "a3"), ("bob", "b1")] {
            admission.enqueue(query.parse().unwrap(), of(user));
        }
        let order: Vec<_> =
            std::iter::from_fn(|| admission.admit_next(3, &mut Accounts::default(), &[], &Quotas::default()))
                .map(|id| id.to_string())
                .collect();
        assert_eq!(order, ["a1", "b1", "a2"]);
        assert_eq!(admission.waiting(), 1);
    }

    #[test]
    fn a_query_that_is_taken_over_goes_before_those_that_were_accepted_later() {
        let mut admission = Admission::default();
        for (ledger_time_us, query) in [(2, "second"), (3, "third"), (1, "first")] {
            admission.enqueue(query.parse().unwrap(), Arc::new(QueryContext { ledger_time_us, ..Default::default() }));
        }
        assert_eq!(
            admission.admit_next(1, &mut Accounts::default(), &[], &Quotas::default()).unwrap().as_str(),
            "first"
        );
    }

    #[test]
    fn a_full_queue_has_a_little_room_for_other_users() {
        let mut admission = Admission::default();
        let mut offer = |user: &str, query: usize| {
            let has_room = admission.has_room_for(user, 8);
            if has_room {
                admission.enqueue(format!("{user}{query}").parse().unwrap(), of(user));
            }
            has_room
        };
        let taken = ["ann", "bob", "cat", "dan"].map(|user| (0..20).filter(|query| offer(user, *query)).count());
        assert_eq!(taken, [8, 1, 1, 0]);
    }
}
