//! Keeps a result from getting far ahead of its reader.
//!
//! Each attempt of the result stage is allowed so many bytes, and pauses when it has written them. More are granted
//! while all that is unread stays within the query's limit. A task's pages can be read only once it has finished, so
//! while the reader waits for a page that is not there yet, the first task goes on in any case.
//!
//! A worker hands back the paused attempts that it has no room for. Their tasks run again only for a reader that waits,
//! and may then get twice as far, so that they end however seldom that reader comes.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{Acceptance, AttemptId, NodeId, TaskId};

use super::attempts::{Attempts, Running};
use super::graph::{Graph, StageState};
use crate::Time;
use crate::owner::Shared;

/// A reader that waits says so every second.
pub(in crate::owner) const READER_GONE_AFTER: Duration = Duration::from_secs(3);
const LEAST_GRANT_BYTES: u64 = 1 << 20;

/// Says how far a worker's attempt may get, in bytes.
pub(super) type Grant = (AttemptId, NodeId, u64);

pub(super) struct View<'a> {
    now: Time,
    slots: u32,
    limit_bytes: Option<u64>,
    result: Option<&'a StageState>,
    attempts: &'a Attempts,
}

impl<'a> View<'a> {
    pub fn new(shared: &Shared, acceptance: &Acceptance, graph: &'a Graph, attempts: &'a Attempts) -> Self {
        let (slots, limit_bytes) = (shared.fleet.placement.slots(), acceptance.context.limits.unread_bytes);
        Self { now: shared.now, slots, limit_bytes, result: graph.result(), attempts }
    }

    /// Written by finished and running attempts, but for what earlier owners have published.
    pub fn result_bytes(&self) -> u64 {
        self.result.map_or(0, |result| result.tally().profile().bytes) + self.attempts.counted().result_bytes
    }

    fn result_attempts(&self) -> impl Iterator<Item = (AttemptId, &Running)> {
        self.result.into_iter().flat_map(|result| self.attempts.of_stage(result.id()))
    }
}

#[derive(Debug, Default)]
pub(super) struct Flow {
    published_pages: u64,
    /// For each segment that has not been read to its end: its pages and bytes, by
    /// the number of the page after it.
    unread: BTreeMap<u64, (u64, u64)>,
    read_bytes: u64,
    /// Of this owner's segments.
    published_bytes: u64,
    /// Of earlier owners' segments.
    inherited_bytes: u64,
    /// The pages before this one have been read.
    read_pages: u64,
    /// The latest request for a page that could not be served, and when it came.
    awaited: Option<(u64, Time)>,
    /// An attempt was handed back from a full result, and no task has finished since. What it wrote no longer counts as
    /// unread, but to write it again would only fill the result once more.
    is_shelved: bool,
    /// By task, the most that an attempt had written when it was handed back.
    shelved_bytes: BTreeMap<u32, u64>,
    allowed_bytes: BTreeMap<AttemptId, u64>,
}

impl Flow {
    /// Takes what earlier owners have published for one segment, which is unread until its reader says how far it has got.
    pub fn inherited(pages: u64, bytes: u64) -> Self {
        let unread = BTreeMap::from_iter((pages > 0).then_some((pages, (pages, bytes))));
        Self { published_pages: pages, inherited_bytes: if pages > 0 { bytes } else { 0 }, unread, ..Self::default() }
    }

    pub fn note_published(&mut self, pages: u32, bytes: u64) {
        self.published_pages += u64::from(pages);
        self.published_bytes += bytes;
        if pages > 0 {
            self.unread.insert(self.published_pages, (pages.into(), bytes));
        }
    }

    pub fn published_bytes(&self) -> u64 {
        self.published_bytes
    }

    pub fn note_finished(&mut self, index: u32) {
        self.is_shelved = false;
        self.shelved_bytes.remove(&index);
    }

    pub fn note_launch(&mut self, id: AttemptId, allowed_bytes: u64) {
        if allowed_bytes < u64::MAX {
            self.allowed_bytes.insert(id, allowed_bytes);
        }
    }

    /// To ask for a page is to have done with those before it.
    pub fn note_asked(&mut self, now: Time, page: u64) {
        if !self.can_serve(page) {
            self.awaited = Some((page, now));
        }
        self.read_pages = self.read_pages.max(page.min(self.published_pages));
        while let Some(segment) = self.unread.first_entry().filter(|segment| *segment.key() <= page) {
            self.read_bytes += segment.remove().1;
        }
    }

    fn read_bytes(&self) -> u64 {
        let of_next = self
            .unread
            .first_key_value()
            .map(|(end, (pages, bytes))| bytes / pages * (self.read_pages + pages).saturating_sub(*end).min(*pages));
        self.read_bytes + of_next.unwrap_or(0)
    }

    /// The latest page is not served until it is known whether it is the last.
    fn can_serve(&self, page: u64) -> bool {
        page.saturating_add(1) < self.published_pages
    }

    fn is_awaited(&self, now: Time) -> bool {
        self.awaited.is_some_and(|(page, at)| !self.can_serve(page) && now - at < READER_GONE_AFTER)
    }

    /// For one that was adopted, it is at least what it has written.
    fn allowed(&self, id: AttemptId, attempt: &Running) -> u64 {
        self.allowed_bytes.get(&id).copied().unwrap_or(attempt.metrics.result_bytes)
    }

    /// The attempt has been handed back, and is still on the books.
    pub fn shelve_if_paused(&mut self, view: &View<'_>, id: AttemptId) {
        let Some((_, attempt)) = view.result_attempts().find(|(its, it)| *its == id && it.paused) else { return };
        self.is_shelved |= self.room_bytes(view) == Some(0);
        let most_bytes = self.shelved_bytes.entry(id.task.index).or_default();
        *most_bytes = attempt.metrics.result_bytes.max(*most_bytes);
    }

    fn room_bytes(&self, view: &View<'_>) -> Option<u64> {
        let unread = || (self.inherited_bytes + view.result_bytes()).saturating_sub(self.read_bytes());
        view.limit_bytes.map(|limit| if self.is_shelved { 0 } else { limit.saturating_sub(unread()) })
    }

    /// What an attempt of the task may write at first, unless it should not start.
    pub fn first_allowance(&self, view: &View<'_>, TaskId { stage, index }: TaskId) -> Option<u64> {
        let result = view.result.filter(|result| result.id() == stage);
        let Some((result, room)) = result.zip(self.room_bytes(view)) else { return Some(u64::MAX) };
        let at_once = (result.tasks().len() as u64).min(view.slots.into()).max(1);
        let is_awaited = self.is_awaited(view.now) && view.result_attempts().all(|(id, _)| id.task.index >= index);
        let shelved_bytes = self.shelved_bytes.get(&index).copied().filter(|_| is_awaited).unwrap_or(0);
        (room > 0 || is_awaited)
            .then(|| (room / at_once / 2).max(LEAST_GRANT_BYTES).max(shelved_bytes.saturating_mul(2)))
    }

    /// Whether nothing of the result can go on until its reader comes.
    pub fn waits_for_reader(&self, view: &View<'_>) -> bool {
        view.attempts.iter().all(|(_, attempt)| attempt.paused)
            && !self.is_awaited(view.now)
            && self.room_bytes(view).is_some_and(|room| room == 0 || !view.attempts.is_empty())
    }

    pub fn grant(&mut self, view: &View<'_>) -> Vec<Grant> {
        let Some(limit) = view.limit_bytes.filter(|_| view.result.is_some()) else { return Vec::new() };
        self.allowed_bytes.retain(|&id, _| view.attempts.get(id).is_some());
        let left = |id, attempt: &Running| self.allowed(id, attempt).saturating_sub(attempt.metrics.result_bytes);
        let promised = view.result_attempts().map(|(id, attempt)| left(id, attempt)).fold(0, u64::saturating_add);
        let (mut spare, mut grants) = (self.room_bytes(view).unwrap_or(0).saturating_sub(promised), Vec::new());
        let awaited = view.result_attempts().next().map(|(id, _)| id.task).filter(|_| self.is_awaited(view.now));
        let lead = limit.max(LEAST_GRANT_BYTES);
        for (id, attempt) in view.result_attempts() {
            let (allowed, left) = (self.allowed(id, attempt), left(id, attempt));
            let more = match () {
                () if Some(id.task) == awaited && left < lead / 2 => lead - left,
                // It will soon have used it up.
                () if left <= allowed / 2 => allowed.max(LEAST_GRANT_BYTES).min(spare),
                () => 0,
            };
            spare = spare.saturating_sub(more);
            if more > 0 {
                grants.push((id, attempt.worker, allowed.max(attempt.metrics.result_bytes).saturating_add(more)));
            }
        }
        self.allowed_bytes.extend(grants.iter().map(|&(id, _, bytes)| (id, bytes)));
        grants
    }

    /// Returns the grants that paused attempts have not used. One may have been lost with a session, or have come too early.
    pub fn unused_grants(&self, view: &View<'_>) -> Vec<Grant> {
        let unused =
            view.result_attempts().filter(|&(id, it)| it.paused && self.allowed(id, it) > it.metrics.result_bytes);
        unused.map(|(id, attempt)| (id, attempt.worker, self.allowed(id, attempt))).collect()
    }
}
