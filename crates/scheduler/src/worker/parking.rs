//! Attempts whose pages are far ahead of their reader. They hold memory for as long as that likes, so there is a limit.
//!
//! A short pause is only the wait for the owner's next grant, and the attempt keeps its place. After a longer one it is
//! *parked*: it has no place, and is handed back when its memory or its room on the disk is wanted. Its owner runs it again for a reader.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{AttemptId, QueryId, TaskMetrics};

use super::Worker;
use super::local_query::Job;
use crate::{Event, Time};

/// An owner hears of a pause within a second, and repeats a grant every second.
const PARK_AFTER: Duration = Duration::from_secs(3);
/// Parked attempts may hold this part of the worker's memory.
const MEMORY_PARTS: u64 = 4;

impl Job {
    /// Before `metrics` replace its own.
    pub(super) fn note_pause(&mut self, now: Time, metrics: TaskMetrics) {
        let more = metrics.minus(self.metrics);
        if more.result_bytes > 0 || (more.paused_us == 0 && more.run_us > 0) {
            self.paused_since = None;
        }
        if more.paused_us > 0 {
            self.paused_since.get_or_insert(now);
        }
        self.parked = self.paused_since.is_some_and(|since| now - since >= PARK_AFTER);
    }
}

impl Worker {
    /// Hands back every parked attempt, but for those of a query that is the only one here. Returns whether there was any.
    pub fn shed_parked(&mut self) -> bool {
        self.keep_parked_within(0)
    }

    pub(super) fn limit_parked(&mut self) {
        self.keep_parked_within(if self.memory_is_short { 0 } else { self.info.memory_bytes / MEMORY_PARTS });
    }

    /// The user whose attempts hold most goes first, with the one that has waited longest.
    fn keep_parked_within(&mut self, limit_bytes: u64) -> bool {
        let mut any = false;
        while let Some((query, id)) = self.next_to_shed(limit_bytes) {
            self.counters.count(Event::ParkedAttemptShed);
            self.hand_back(&query, id);
            any = true;
        }
        any
    }

    fn next_to_shed(&self, limit_bytes: u64) -> Option<(QueryId, AttemptId)> {
        let parked = self.jobs().filter(|(.., job)| job.parked);
        let mut by_user = BTreeMap::<_, u64>::new();
        parked.clone().for_each(|(.., job)| *by_user.entry(job.priority.user).or_default() += job.held_bytes);
        let is_alone = || self.queries.values().filter(|local| !local.jobs.is_empty()).count() == 1;
        if by_user.values().sum::<u64>() <= limit_bytes || is_alone() {
            return None;
        }
        let (user, _) = by_user.into_iter().max_by_key(|&(_, bytes)| bytes)?;
        let own = parked.filter(|(.., job)| job.priority.user == user);
        own.min_by_key(|(.., job)| job.paused_since).map(|(query, id, _)| (query.clone(), id))
    }
}
