//! Which outputs are saved to the store, and when.
//!
//! Most outputs are read within a second and never saved. One that is still needed after a few seconds belongs to a
//! query with something to lose, and is saved in the background. That keeps what a drain has to upload small, and a
//! cap makes sure of it.
//!
//! Pages are durable from the start, and their owner records them. A worker that drains without an owner saves their
//! reports too, or nobody would ever hear of them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{AttemptId, Durability, QueryId, ToCoordinator};

use super::local_query::Held;
use super::{Action, Settings, Worker};
use crate::budget::Pacer;
use crate::policy::UPLOAD_BYTES_PER_US;
use crate::{Event, Time};

const UPLOADS_AT_ONCE: usize = 4;
const UPLOADS_AT_ONCE_IN_A_HURRY: usize = 32;
const REVIEW_EVERY: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// With no upload finishing for this long, the store is in trouble, and tasks no longer wait for it.
const STORE_PATIENCE: Duration = Duration::from_secs(5);
/// An owner is heard from every second, so after this long it may well be gone.
const OWNER_SILENCE: Duration = Duration::from_secs(2);
/// An output that costs as much to upload as to make again is saved once it has been needed for this long. That is
/// much shorter than a worker's life, because a loss also holds up every reader.
const LOSS_HORIZON: Duration = Duration::from_secs(100);
/// However cheap to make again, a needed output is saved at this multiple of the least age: its readers would wait.
const LATEST_WRITE_BEHIND: u32 = 15;

/// From three quarters of the cap on, all that is needed is saved, so that tasks are seldom held back by the cap itself.
fn near_cap_bytes(settings: &Settings) -> u64 {
    settings.unsaved_cap_bytes / 4 * 3
}

/// Why an output is saved, most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    Requested,
    Drain,
    /// Nobody needs it now, but without it the next loss could cascade.
    DrainSpare,
    WriteBehind,
}

#[derive(Debug)]
pub(super) struct Saver {
    uploading: BTreeMap<(QueryId, AttemptId), Reason>,
    /// The most pressing last.
    backlog: Vec<(Reason, QueryId, AttemptId)>,
    review_at: Time,
    pacer: Pacer,
    bytes_per_s: u64,
    /// Needed, unsaved, and of queries that use write-behind.
    unsaved_bytes: u64,
    saved_bytes: u64,
    /// When an upload last succeeded, or the first one started after a rest.
    last_success: Time,
    failing: bool,
    /// While the worker is over its cap: the queries with more than their share of it.
    held_back: Vec<QueryId>,
}

impl Saver {
    pub fn new(now: Time) -> Self {
        Self {
            uploading: BTreeMap::new(),
            backlog: Vec::new(),
            review_at: now,
            pacer: Pacer::default(),
            bytes_per_s: u64::MAX,
            unsaved_bytes: 0,
            saved_bytes: 0,
            last_success: now,
            failing: false,
            held_back: Vec::new(),
        }
    }

    pub fn set_rate(&mut self, bytes_per_s: u64) {
        self.bytes_per_s = bytes_per_s;
    }

    pub fn unsaved_bytes(&self) -> u64 {
        self.unsaved_bytes
    }

    pub fn saved_bytes(&self) -> u64 {
        self.saved_bytes
    }

    pub fn holds_back(&self, query: &QueryId) -> bool {
        self.held_back.contains(query)
    }

    /// Asks for the backlog to be worked out again at the next poll.
    pub fn review(&mut self) {
        self.review_at = Time::default();
    }

    pub fn note_output(&mut self, bytes: u64, draining: bool, settings: &Settings) {
        self.unsaved_bytes += bytes;
        if draining || self.unsaved_bytes > near_cap_bytes(settings) {
            self.review();
        }
    }

    /// The output, or all of the query's, is gone, so no answer about its upload is waited for.
    pub fn forget(&mut self, query: &QueryId, output: Option<AttemptId>) {
        self.uploading.retain(|(of, id), _| of != query || output.is_some_and(|output| output != *id));
        if !self.held_back.is_empty() {
            self.review();
        }
    }
}

impl Held {
    /// Microseconds to make a mebibyte of it again, guessing that each stage upstream would cost as much once more.
    fn worth(&self) -> u64 {
        (self.cost_us() << 20) / self.upload_bytes().max(1)
    }

    fn upload_bytes(&self) -> u64 {
        if self.output.pages.is_some() { 0 } else { self.output.stored_bytes }
    }

    fn cost_us(&self) -> u64 {
        let metrics = &self.output.metrics;
        // Not the time that it ran: that grows on a congested fleet, which has least room for more uploads.
        let own = metrics.cpu_us + (metrics.scanned_bytes + metrics.fetched_bytes) / UPLOAD_BYTES_PER_US;
        (own * u64::from(1 + self.depth)).clamp(1, 1 << 40)
    }

    /// The longer an output has been kept, the longer it probably will be, and so the likelier it is to be lost.
    /// One that is only kept in case its readers' outputs are lost is saved too, but only if that is cheap.
    fn is_ripe(&self, now: Time, needed: bool, settings: &Settings) -> bool {
        let upload_us = self.output.stored_bytes / UPLOAD_BYTES_PER_US;
        let break_even = LOSS_HORIZON.mul_f64(upload_us as f64 / self.cost_us() as f64);
        let latest = if needed { settings.write_behind_after * LATEST_WRITE_BEHIND } else { Duration::MAX };
        now - self.since >= break_even.clamp(settings.write_behind_after, latest)
    }

    pub fn is_saved_by_drain(&self) -> bool {
        !matches!(self.durability, Durability::Restart | Durability::Lineage)
    }
}

impl Worker {
    pub(super) fn request_saves(&mut self, query: &QueryId, outputs: Vec<AttemptId>) {
        for output in outputs {
            match self.queries.get_mut(query).and_then(|local| local.outputs.get_mut(&output)) {
                Some(held) if held.output.saved => self.report(query, |query| ToCoordinator::Saved { query, output }),
                Some(held) => held.requested = true,
                None => self.report(query, |query| ToCoordinator::Dropped { query, output }),
            }
        }
        self.saver.review();
    }

    pub(super) fn start_saves(&mut self) {
        if self.saver.review_at <= self.now {
            self.review_backlog();
        }
        let saver = &mut self.saver;
        saver.pacer.advance(self.now, saver.bytes_per_s);
        while let Some(&(reason, ..)) = saver.backlog.last() {
            let at_once = if reason == Reason::WriteBehind { UPLOADS_AT_ONCE } else { UPLOADS_AT_ONCE_IN_A_HURRY };
            if saver.uploading.len() >= at_once || !saver.pacer.allows(saver.bytes_per_s) {
                break;
            }
            let Some((_, query, output)) = saver.backlog.pop() else { break };
            let Some(held) = self.queries.get(&query).and_then(|local| local.outputs.get(&output)) else { continue };
            if saver.uploading.is_empty() {
                saver.last_success = self.now;
            }
            saver.pacer.spend(held.upload_bytes());
            saver.uploading.insert((query.clone(), output), reason);
            self.actions.push(Action::Save { query, output: Box::new(held.output.clone()) });
        }
    }

    fn review_backlog(&mut self) {
        let all = self.queries.iter().flat_map(|(query, it)| it.outputs.values().map(move |held| (query, it, held)));
        let unsaved = all.filter(|(.., held)| !held.findable);
        let mut by_query = BTreeMap::<&QueryId, u64>::new();
        for (query, _, held) in unsaved
            .clone()
            .filter(|(.., held)| !held.output.saved)
            .filter(|(_, it, held)| it.is_needed(held.output.id) && held.durability == Durability::Adaptive)
        {
            *by_query.entry(query).or_default() += held.output.stored_bytes;
        }
        let unsaved_bytes = by_query.values().sum();
        let near_cap = unsaved_bytes > near_cap_bytes(&self.settings);

        let mut backlog = Vec::new();
        for (query, local, held) in unsaved.filter(|(.., held)| held.not_before <= self.now) {
            let (id, needed) = (held.output.id, local.is_needed(held.output.id));
            let reason = match held {
                _ if held.output.saved && (self.drain.is_none() || self.unowned_for(local) < OWNER_SILENCE) => continue,
                _ if held.requested => Reason::Requested,
                _ if self.drain.is_some() && held.is_saved_by_drain() && needed => Reason::Drain,
                _ if self.drain.is_some() && held.is_saved_by_drain() => Reason::DrainSpare,
                _ if held.durability != Durability::Adaptive => continue,
                _ if (needed && near_cap) || held.is_ripe(self.now, needed, &self.settings) => Reason::WriteBehind,
                _ => continue,
            };
            if !self.saver.uploading.contains_key(&(query.clone(), id)) {
                backlog.push((Reverse(reason), held.worth(), query.clone(), id));
            }
        }
        backlog.sort_unstable();

        let saver = &mut self.saver;
        saver.backlog = backlog.into_iter().map(|(Reverse(reason), _, query, id)| (reason, query, id)).collect();
        (saver.unsaved_bytes, saver.review_at) = (unsaved_bytes, self.now + REVIEW_EVERY);
        // Outputs can be made again, so a store in trouble is no reason to stop working.
        let store_is_well =
            !saver.failing && (saver.uploading.is_empty() || self.now - saver.last_success < STORE_PATIENCE);
        let over_cap = unsaved_bytes > self.settings.unsaved_cap_bytes && store_is_well;
        if over_cap && saver.held_back.is_empty() {
            self.counters.count(Event::UnsavedCapReached);
        }
        let share = self.settings.unsaved_cap_bytes / by_query.len().max(1) as u64;
        let heavy = by_query.into_iter().filter(|&(_, bytes)| over_cap && bytes > share);
        saver.held_back = heavy.map(|(query, _)| query.clone()).collect();
    }

    pub fn handle_saved(&mut self, now: Time, query: &QueryId, output: AttemptId) {
        self.set_time(now);
        let Some(reason) = self.saver.uploading.remove(&(query.clone(), output)) else { return };
        let Some(held) = self.queries.get_mut(query).and_then(|local| local.outputs.get_mut(&output)) else { return };
        (held.output.saved, held.findable) = (true, true);
        self.counters.count(match reason {
            Reason::Requested => Event::SavedOnRequest,
            Reason::Drain | Reason::DrainSpare => Event::SavedByDrain,
            Reason::WriteBehind => Event::SavedBehind,
        });
        self.saver.saved_bytes += held.upload_bytes();
        (self.saver.last_success, self.saver.failing) = (now, false);
        if !self.saver.held_back.is_empty() {
            self.saver.review();
        }
        self.report(query, |query| ToCoordinator::Saved { query, output });
    }

    pub fn handle_save_failed(&mut self, now: Time, query: &QueryId, output: AttemptId) {
        self.set_time(now);
        if self.saver.uploading.remove(&(query.clone(), output)).is_none() {
            return;
        }
        self.counters.count(Event::SaveFailed);
        self.saver.failing = true;
        if let Some(held) = self.queries.get_mut(query).and_then(|local| local.outputs.get_mut(&output)) {
            held.not_before = now + RETRY_AFTER;
        }
    }
}
