//! Keeps a result from getting far ahead of its reader.
//!
//! Each attempt of the result stage is allowed so many bytes, and pauses when it has written them. More are granted
//! while all that is unread stays within the query's limit. A task's pages can be read only once it has finished, so
//! while the reader waits for a page that is not there yet, the first task goes on in any case.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::AttemptId;

use super::Query;
use super::attempts::Running;
use crate::Time;
use crate::owner::Shared;

/// A reader that waits says so every second.
const READER_GONE_AFTER: Duration = Duration::from_secs(3);
const LEAST_GRANT_BYTES: u64 = 1 << 20;

#[derive(Debug, Default)]
pub(super) struct Flow {
    published_pages: u64,
    /// For each segment that this owner has published and that has not been read to its end: its pages and bytes, by
    /// the number of the page after it.
    unread: BTreeMap<u64, (u64, u64)>,
    read_bytes: u64,
    /// The highest page that has been asked for, and when that last was.
    asked: Option<(u64, Time)>,
    allowed_bytes: BTreeMap<AttemptId, u64>,
}

impl Flow {
    pub fn note_published(&mut self, pages: u32, bytes: u64) {
        self.published_pages += u64::from(pages);
        if pages > 0 {
            self.unread.insert(self.published_pages, (pages.into(), bytes));
        }
    }

    pub fn note_launch(&mut self, id: AttemptId, allowed_bytes: u64) {
        if allowed_bytes < u64::MAX {
            self.allowed_bytes.insert(id, allowed_bytes);
        }
    }

    /// To ask for a page is to have done with those before it.
    pub fn note_asked(&mut self, now: Time, page: u64) {
        if self.asked.is_none_or(|(before, _)| before <= page) {
            self.asked = Some((page, now));
        }
        while let Some(segment) = self.unread.first_entry().filter(|segment| *segment.key() <= page) {
            self.read_bytes += segment.remove().1;
        }
    }

    fn read_bytes(&self) -> u64 {
        let of_next =
            self.unread.first_key_value().zip(self.asked).map(|((end, (pages, bytes)), (page, _))| {
                bytes / pages * (page + pages).saturating_sub(*end).min(*pages)
            });
        self.read_bytes + of_next.unwrap_or(0)
    }

    /// The latest page is not served until it is known whether it is the last.
    fn is_awaited(&self, now: Time) -> bool {
        self.asked
            .is_some_and(|(page, at)| page.saturating_add(1) >= self.published_pages && now - at < READER_GONE_AFTER)
    }

    /// For one that was adopted, it is at least what it has written.
    fn allowed(&self, id: AttemptId, attempt: &Running) -> u64 {
        self.allowed_bytes.get(&id).copied().unwrap_or(attempt.metrics.result_bytes)
    }
}

impl Query {
    pub fn handle_reader(&mut self, shared: &Shared, page: u64) {
        self.flow.note_asked(shared.now, page);
    }

    /// Written by finished and running attempts.
    pub(super) fn result_bytes(&self) -> u64 {
        self.graph.result().map_or(0, |result| result.tally().profile().bytes) + self.attempts.used().result_bytes
    }

    fn room_bytes(&self) -> Option<u64> {
        Some(
            self.context()
                .limits
                .unread_bytes?
                .saturating_sub(self.result_bytes().saturating_sub(self.flow.read_bytes())),
        )
    }

    /// What an attempt of the result stage may write at first, unless it should not start.
    pub(super) fn first_allowance(&self, shared: &Shared, index: u32) -> Option<u64> {
        let (Some(room), Some(result)) = (self.room_bytes(), self.graph.result()) else { return Some(u64::MAX) };
        let at_once = (result.tasks().len() as u64).min(shared.fleet.placement.slots().into()).max(1);
        let is_first = || self.result_attempts().all(|(id, _)| id.task.index >= index);
        (room > 0 || (self.flow.is_awaited(shared.now) && is_first()))
            .then(|| (room / at_once / 2).max(LEAST_GRANT_BYTES))
    }

    /// Whether only the reader can get the query going again.
    pub(super) fn is_paused(&self, shared: &Shared) -> bool {
        let is_full = || self.room_bytes().is_some_and(|room| room == 0 || !self.attempts.is_empty());
        self.graph.result().is_some_and(|result| self.next_stage().is_none_or(|next| next.id() == result.id()))
            && self.attempts.iter().all(|(_, attempt)| attempt.paused)
            && !self.flow.is_awaited(shared.now)
            && is_full()
    }

    pub(super) fn grant_allowances(&mut self, shared: &mut Shared) {
        let Some(limit) = self.context().limits.unread_bytes.filter(|_| self.graph.result().is_some()) else { return };
        self.flow.allowed_bytes.retain(|&id, _| self.attempts.of(id.task).any(|(running, _)| *running == id));
        let left = |id, attempt: &Running| self.flow.allowed(id, attempt).saturating_sub(attempt.metrics.result_bytes);
        let promised: u64 = self.result_attempts().map(|(id, attempt)| left(id, attempt)).sum();
        let (mut spare, mut grants) = (self.room_bytes().unwrap_or(0).saturating_sub(promised), Vec::new());
        let first = self.result_attempts().next().map(|(id, _)| id.task);
        for (id, attempt) in self.result_attempts() {
            let (allowed, left) = (self.flow.allowed(id, attempt), left(id, attempt));
            let more = match () {
                () if Some(id.task) == first && self.flow.is_awaited(shared.now) && left < limit / 2 => limit - left,
                // It will soon have used it up.
                () if left <= allowed / 2 => allowed.max(LEAST_GRANT_BYTES).min(spare),
                () => 0,
            };
            spare = spare.saturating_sub(more);
            if more > 0 {
                grants.push((id, attempt.worker, allowed.max(attempt.metrics.result_bytes) + more));
            }
        }
        for (id, worker, bytes) in grants {
            self.flow.allowed_bytes.insert(id, bytes);
            self.orders.allow(&mut shared.fleet, worker, id, bytes);
        }
    }

    /// A grant may have been lost with a session, or have come before its attempt had started.
    pub(super) fn repeat_grants(&self, shared: &mut Shared) {
        for (id, attempt) in self.result_attempts().filter(|(_, attempt)| attempt.paused) {
            let allowed = self.flow.allowed(id, attempt);
            if allowed > attempt.metrics.result_bytes {
                self.orders.allow(&mut shared.fleet, attempt.worker, id, allowed);
            }
        }
    }

    fn result_attempts(&self) -> impl Iterator<Item = (AttemptId, &Running)> {
        let result = self.graph.result().map(|result| result.id());
        self.attempts.iter().filter(move |(id, _)| Some(id.task.stage) == result)
    }
}
