//! Bounds the acceptances that are under way, and says when to refuse more.
//!
//! A backlog is cheapest here. A query that is let in too early waits at the workers or the ledger instead, outlasts
//! its deferral, and then takes three writes in place of one. See journal/overload.md.
//!
//! A burst is queued whole. A queue that has stood for a while is an overload, and is kept short for as long as that
//! lasts, so that the queries which get in are still quick.

use std::collections::{BTreeMap, HashMap};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{ErrorCode, QueryError};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::planning::{Place, Places};

/// One user's share of these fills about two requests to etcd.
const AT_ONCE: usize = 160;
/// So many may always wait, which keeps the places in use while their successors are being planned.
const SHORT_QUEUE: usize = 128;
const OVERLOADED_AFTER: Duration = Duration::from_millis(500);
/// An overload has ended when nobody has been refused for this long.
const CALM_AFTER: Duration = Duration::from_secs(1);
/// As long as a call may wait for an etcd that is slow.
const LONGEST_WAIT: Duration = Duration::from_secs(8);

pub struct AcceptanceQueue {
    places: Arc<Places>,
    waiting: Mutex<Waiting>,
}

#[derive(Default)]
struct Waiting {
    arrivals: u64,
    /// By the order of their arrival.
    since: BTreeMap<u64, Instant>,
    by_user: HashMap<String, usize>,
    refused_at: Option<Instant>,
}

/// A query counts as waiting until this is dropped.
struct Waiter<'a> {
    waiting: &'a Mutex<Waiting>,
    number: u64,
    user: &'a str,
}

impl Default for AcceptanceQueue {
    fn default() -> Self {
        Self { places: Arc::new(Places::new(AT_ONCE, 1)), waiting: Mutex::default() }
    }
}

impl AcceptanceQueue {
    /// To be asked before a query is planned. An overload refuses only the users who have at least an equal part of the queue.
    pub fn check_room(&self, user: &str, now: Instant) -> Result<(), QueryError> {
        let mut waiting = self.waiting.lock();
        let (all, own) = (waiting.since.len(), waiting.by_user.get(user).copied().unwrap_or(0));
        let has_stood = waiting.since.values().next().is_some_and(|since| now - *since > OVERLOADED_AFTER);
        if all >= SHORT_QUEUE && own * waiting.by_user.len() >= all && (has_stood || waiting.is_overloaded(now)) {
            waiting.refused_at = Some(now);
            return Err(too_many());
        }
        Ok(())
    }

    pub fn is_overloaded(&self) -> bool {
        self.waiting.lock().is_overloaded(Instant::now())
    }

    /// Users take turns.
    pub async fn wait_for_place(&self, user: &str) -> Result<Place, QueryError> {
        let _waiter = self.enqueue(user, Instant::now());
        timeout(LONGEST_WAIT, self.places.clone().take(user, true)).await.map_err(|_| too_many())
    }

    /// For a query that has given its place up. It does not wait for another, but keeps the next free one from a new query.
    pub async fn reclaim_place_during<T>(&self, user: &str, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        tokio::select! {
            done = &mut work => done,
            place = self.places.clone().take(user, false) => (work.await, place).0,
        }
    }

    fn enqueue<'a>(&'a self, user: &'a str, now: Instant) -> Waiter<'a> {
        let Waiting { arrivals, since, by_user, .. } = &mut *self.waiting.lock();
        *arrivals += 1;
        since.insert(*arrivals, now);
        *by_user.entry(user.into()).or_default() += 1;
        Waiter { waiting: &self.waiting, number: *arrivals, user }
    }
}

impl Waiting {
    fn is_overloaded(&self, now: Instant) -> bool {
        self.refused_at.is_some_and(|at| now - at < CALM_AFTER)
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let mut waiting = self.waiting.lock();
        waiting.since.remove(&self.number);
        match waiting.by_user.get_mut(self.user) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(waiting.by_user.remove(self.user)),
        }
    }
}

fn too_many() -> QueryError {
    QueryError::new(ErrorCode::Overloaded, "queries arrive faster than they can be accepted; try again shortly")
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_burst_is_queued_whole_and_a_lasting_flood_keeps_a_short_queue_and_refuses_only_its_sender() {
        let (queue, start) = (AcceptanceQueue::default(), Instant::now());
        let send = |user, count, now| {
            Vec::from_iter(
                (0..count).filter_map(|_| queue.check_room(user, now).ok().map(|()| queue.enqueue(user, now))),
            )
        };
        let mut burst = send("bi", 1200, start);
        assert_eq!(burst.len(), 1200);

        let later = start + 2 * OVERLOADED_AFTER;
        assert_eq!((send("bi", 10, later).len(), send("ann", 10, later).len()), (0, 10));
        burst.clear();
        assert_eq!(send("bi", 1200, later).len(), SHORT_QUEUE);

        assert_eq!(send("bi", 1200, later + CALM_AFTER).len(), 1200);
        assert!(queue.waiting.lock().by_user.is_empty());
    }

    #[tokio::test]
    async fn one_user_leaves_places_for_the_others() {
        let queue = AcceptanceQueue::default();
        let take = |user| tokio::task::unconstrained(queue.wait_for_place(user)).now_or_never();
        let places = Vec::from_iter(std::iter::from_fn(|| take("bi")).take(AT_ONCE));
        assert!(places.len() < AT_ONCE && take("ann").is_some());
    }
}
