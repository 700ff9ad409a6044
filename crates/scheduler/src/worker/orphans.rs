//! What a worker does with a query that has no owner. None of it depends on any particular coordinator being alive.
//!
//! | without an owner for | the worker |
//! |---|---|
//! | a few seconds | asks the coordinators in turn whether the query has ended |
//! | half a minute | stops its attempts, and keeps its outputs |
//! | `orphan_timeout` | drops those too |
//!
//! Attempts also stop when the query's time limit has passed, whether it has an owner or not.

use std::time::Duration;

use holdfast_protocol::{QueryId, ToCoordinator};

use super::Worker;
use super::local_query::LocalQuery;
use crate::{Event, Sabotage};

/// By then an ordinary takeover is over, so that asking adds nothing to the ledger's load when it is busiest.
pub const ASK_AFTER: Duration = Duration::from_secs(5);
/// Ten times an ordinary takeover. Whatever holds this one up may last, and other queries need the slots.
const STOP_AFTER: Duration = Duration::from_secs(30);

impl Worker {
    /// How long it has been since the query's owner was last heard from as its owner.
    pub(super) fn unowned_for(&self, local: &LocalQuery) -> Duration {
        let orphaned = local.orphaned_since.map(|since| self.now - since);
        orphaned.max(self.silence_of(local.owner)).unwrap_or_default()
    }

    pub(super) fn look_after_orphans(&mut self) {
        if !Sabotage::Orphans.is_on(self.settings.sabotage) {
            self.ask_about_orphans();
            self.stop_abandoned_attempts();
        }
        self.ended.retain(|_, at| self.now - *at < self.settings.orphan_timeout);
        for query in self.select(|local| self.is_orphan_for(local, self.settings.orphan_timeout)) {
            if !self.queries[&query].is_empty() {
                self.counters.count(Event::OrphanDropped);
            }
            self.forget(&query);
            self.queries.remove(&query);
        }
    }

    fn ask_about_orphans(&mut self) {
        let queries = self.select(|local| !local.is_empty() && self.unowned_for(local) >= ASK_AFTER);
        let mut heard = self.coordinators();
        heard.retain(|&coordinator| self.silence_of(coordinator) < Some(ASK_AFTER));
        if !queries.is_empty() && !heard.is_empty() {
            self.inquiries += 1;
            self.send(heard[self.inquiries % heard.len()], ToCoordinator::Orphans(queries));
        }
    }

    fn stop_abandoned_attempts(&mut self) {
        let is_late = |local: &LocalQuery| local.deadline.is_some_and(|deadline| deadline <= self.now);
        let abandoned = self.select(|local| is_late(local) || self.is_orphan_for(local, STOP_AFTER));
        self.hand_back_all(Event::AbandonedAttemptStopped, |query, _, _| abandoned.binary_search(query).is_ok());
    }

    fn is_orphan_for(&self, local: &LocalQuery, at_least: Duration) -> bool {
        local.orphaned_since.is_some_and(|since| self.now - since >= at_least)
    }

    fn select(&self, pick: impl Fn(&LocalQuery) -> bool) -> Vec<QueryId> {
        self.queries.iter().filter(|(_, local)| pick(local)).map(|(id, _)| id.clone()).collect()
    }
}
