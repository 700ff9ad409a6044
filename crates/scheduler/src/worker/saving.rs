//! Which outputs are saved to the store, and when.
//!
//! Most outputs are read within a second and never saved. One that is still needed after a few seconds belongs to a
//! query with something to lose, and is saved in the background if `insurance` finds that worth its price. An operator
//! can also set a cap on what is unsaved, at which tasks wait for uploads. `bundling` says which outputs go together.
//!
//! Pages are durable from the start, and their owner records them. A worker that drains without an owner saves their
//! reports too, or nobody would ever hear of them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{AttemptId, Durability, QueryId, Save, ToCoordinator};

use super::insurance::Insurance;
use super::local_query::{Held, LocalQuery};
use super::{Action, Settings, Worker};
use crate::budget::Pacer;
use crate::policy::upload_part_bytes;
use crate::{Event, Sabotage, Time};

const UPLOADS_AT_ONCE: usize = 4;
const UPLOADS_AT_ONCE_IN_A_HURRY: usize = 32;
/// Uploads from the disk pass through memory. Together they begin no more than this many parts' worth,
const PARTS_AT_ONCE: u64 = 8;
/// of which one upload has this many in hand at most.
const PARTS_PER_UPLOAD: u64 = 3;
/// While a drain gives way to readers, an upload begins only if less than this is under way.
const YIELDING_BYTES: u64 = 4 << 20;
/// A worker counts as being read for this long after a request.
const READ_LASTS: Duration = Duration::from_millis(700);
const REVIEW_EVERY: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// With no upload finishing for this long, the store is in trouble, and tasks no longer wait for it.
const STORE_PATIENCE: Duration = Duration::from_secs(5);
/// An owner is heard from every second, so after this long it may well be gone.
pub(super) const OWNER_SILENCE: Duration = Duration::from_secs(2);

/// From three quarters of the cap on, all that is needed is saved, so that tasks are seldom held back by the cap itself.
fn near_cap_bytes(settings: &Settings) -> u64 {
    settings.unsaved_cap_bytes / 4 * 3
}

/// Why an output is saved, most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reason {
    Requested,
    Drain,
    /// Nobody needs it now, but without it the next loss could cascade.
    DrainSpare,
    WriteBehind,
    /// Only as far as the premium goes.
    Bargain,
}

impl Reason {
    pub fn is_urgent(self) -> bool {
        self < Self::WriteBehind
    }
}

#[derive(Debug)]
pub(super) struct Saver {
    /// The outputs that are on their way, each with the number of its upload.
    uploading: BTreeMap<(QueryId, AttemptId), (Reason, u64)>,
    /// The memory that each upload may take, by its number.
    uploads: BTreeMap<u64, u64>,
    /// When each query's latest upload began.
    pub last_requests: BTreeMap<QueryId, Time>,
    /// The most pressing last.
    pub backlog: Vec<(Reason, QueryId, AttemptId)>,
    review_at: Time,
    pub insurance: Insurance,
    pacer: Pacer,
    bytes_per_s: u64,
    /// That rate is from before a notice, and a drain is about to get a larger share.
    rate_is_stale: bool,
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
            uploads: BTreeMap::new(),
            last_requests: BTreeMap::new(),
            backlog: Vec::new(),
            review_at: now,
            insurance: Insurance::new(now),
            pacer: Pacer::default(),
            bytes_per_s: u64::MAX,
            rate_is_stale: false,
            unsaved_bytes: 0,
            saved_bytes: 0,
            last_success: now,
            failing: false,
            held_back: Vec::new(),
        }
    }

    pub fn set_rate(&mut self, bytes_per_s: u64) {
        self.bytes_per_s = bytes_per_s;
        if std::mem::take(&mut self.rate_is_stale) {
            self.review();
        }
    }

    pub fn note_notice(&mut self) {
        self.rate_is_stale = true;
        self.review();
    }

    pub fn unsaved_bytes(&self) -> u64 {
        self.unsaved_bytes
    }

    pub fn saved_bytes(&self) -> u64 {
        self.saved_bytes
    }

    /// Whether the last upload to end has failed.
    pub fn is_failing(&self) -> bool {
        self.failing
    }

    pub fn uploading(&self) -> impl Iterator<Item = &(QueryId, AttemptId)> {
        self.uploading.keys()
    }

    /// At the rate that the store has been giving, within this worker's share of the budget.
    pub fn bytes_within(&self, time: Duration) -> u64 {
        let share = if self.rate_is_stale { u64::MAX } else { (time.as_secs_f64() * self.bytes_per_s as f64) as u64 };
        self.insurance.bytes_within(time).min(share)
    }

    pub fn is_dear_to_make(&self, held: &Held) -> bool {
        self.insurance.is_dear_to_make(held)
    }

    pub fn holds_back(&self, query: &QueryId) -> bool {
        self.held_back.contains(query)
    }

    /// Asks for the backlog to be worked out again at the next poll.
    pub fn review(&mut self) {
        self.review_at = Time::default();
    }

    pub fn note_output(&mut self, held: &Held, draining: bool, settings: &Settings) {
        self.insurance.note_work(held);
        self.unsaved_bytes += held.output.stored_bytes;
        if draining || self.unsaved_bytes > near_cap_bytes(settings) {
            self.review();
        }
    }

    /// The output, or all of the query's, is gone, so no answer about its upload is waited for.
    pub fn forget(&mut self, query: &QueryId, output: Option<AttemptId>) {
        self.uploading.retain(|(of, id), _| of != query || output.is_some_and(|output| output != *id));
        self.close_uploads();
        if output.is_none() {
            self.last_requests.remove(query);
        }
        if !self.held_back.is_empty() {
            self.review();
        }
    }

    /// Stops counting the uploads of which no output is waited for any more.
    fn close_uploads(&mut self) {
        self.uploads.retain(|number, _| self.uploading.values().any(|(_, upload)| upload == number));
    }
}

impl Held {
    pub fn is_saved_by_drain(&self) -> bool {
        !matches!(self.durability, Durability::Restart | Durability::Lineage)
    }
}

impl Worker {
    /// A reader has asked for one of this worker's outputs since the last tick.
    pub fn handle_read(&mut self, now: Time) {
        self.last_read = Some(now);
    }

    fn is_being_read(&self) -> bool {
        self.last_read.is_some_and(|at| self.now - at < READ_LASTS)
    }

    pub(super) fn request_saves(&mut self, query: &QueryId, outputs: Vec<AttemptId>) {
        for output in outputs {
            match self.queries.get_mut(query).and_then(|local| local.outputs.get_mut(&output)) {
                Some(held) if held.output.saved => {
                    let outputs = vec![Save { id: output, bundled: held.output.bundled }];
                    self.report(query, |query| ToCoordinator::Saved { query, outputs });
                }
                Some(held) => held.requested = true,
                None => self.report(query, |query| ToCoordinator::Dropped { query, output }),
            }
        }
        self.saver.review();
    }

    pub(super) fn save_again(&mut self, query: &QueryId, output: AttemptId) {
        if let Some(held) = self.queries.get_mut(query).and_then(|local| local.outputs.get_mut(&output)) {
            (held.output.saved, held.output.bundled, held.findable, held.was_saved) = (false, None, false, true);
        }
        self.request_saves(query, vec![output]);
    }

    pub(super) fn start_saves(&mut self) {
        if self.saver.review_at <= self.now {
            self.review_backlog();
            self.give_up_saves();
        }
        let saver = &mut self.saver;
        saver.insurance.advance(self.now, !saver.uploading.is_empty());
        saver.pacer.advance(self.now, saver.bytes_per_s);
        let part_bytes = upload_part_bytes(self.info.memory_bytes);
        let yields = self.drain.is_some() && self.is_being_read();
        while let Some(&(reason, ref query, output)) = self.saver.backlog.last() {
            let (saver, bytes) = (&self.saver, self.held(query, output).map_or(0, Held::upload_bytes));
            let at_once = if reason.is_urgent() { UPLOADS_AT_ONCE_IN_A_HURRY } else { UPLOADS_AT_ONCE };
            let is_covered = reason != Reason::Bargain || saver.insurance.covers(0, bytes);
            let in_hand_bytes: u64 = saver.uploads.values().sum();
            let is_dear = || self.held(query, output).is_some_and(|held| saver.is_dear_to_make(held));
            let gives_way = yields && reason != Reason::Requested && !is_dear();
            let most_bytes = if gives_way { YIELDING_BYTES } else { PARTS_AT_ONCE * part_bytes };
            let has_room = saver.uploads.len() < at_once && in_hand_bytes < most_bytes;
            if !has_room || !is_covered || !saver.pacer.allows(saver.bytes_per_s) {
                break;
            }
            if let Some((query, bundle)) = self.take_bundle(at_once - saver.uploads.len()) {
                self.start_upload(query, bundle);
            }
        }
    }

    fn start_upload(&mut self, query: QueryId, bundle: Vec<(Reason, AttemptId)>) {
        let held = || bundle.iter().filter_map(|&(_, id)| self.held(&query, id));
        let (outputs, bytes) = (held().map(|held| held.output.clone()).collect(), held().map(Held::upload_bytes).sum());
        let saver = &mut self.saver;
        if saver.uploading.is_empty() {
            saver.last_success = self.now;
        }
        saver.pacer.spend(bytes);
        saver.insurance.spend(bytes);
        saver.last_requests.insert(query.clone(), self.now);
        let number = saver.uploads.last_key_value().map_or(0, |(last, _)| last + 1);
        saver.uploads.insert(number, bytes.min(PARTS_PER_UPLOAD * upload_part_bytes(self.info.memory_bytes)));
        saver.uploading.extend(bundle.into_iter().map(|(reason, id)| ((query.clone(), id), (reason, number))));
        self.actions.push(Action::Save { query, outputs });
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
        let (insurance, least_age) = (&self.saver.insurance, self.settings.write_behind_after);
        let life = self.risks().map(|risk| insurance.life(risk, unsaved_bytes)).min().unwrap_or_default();

        // What a blocked attempt waits for is being made, quite likely from outputs that leave through this worker's link.
        // While nobody reads those, the link is idle, and the next loss is best met with more saved.
        let is_read = self.is_being_read();
        let is_recovering = |local: &LocalQuery| is_read && local.jobs.values().any(|job| job.blocked_since.is_some());

        let mut backlog = Vec::new();
        for (query, local, held) in unsaved.filter(|(.., held)| held.not_before <= self.now) {
            let (id, needed, age) = (held.output.id, local.is_needed(held.output.id), self.now - held.since);
            let reason = match held {
                _ if held.output.saved && (self.drain.is_none() || self.unowned_for(local) < OWNER_SILENCE) => continue,
                _ if held.requested => Reason::Requested,
                _ if self.drain.is_some() && held.is_saved_by_drain() && needed => Reason::Drain,
                _ if self.drain.is_some() && held.is_saved_by_drain() => Reason::DrainSpare,
                _ if held.durability != Durability::Adaptive => continue,
                _ if needed && near_cap => Reason::WriteBehind,
                _ if age < least_age => continue,
                // A slow store raises the price, but is also why a drain might not finish.
                _ if needed && self.warned => Reason::WriteBehind,
                _ if is_recovering(local) => continue,
                _ if insurance.pays(held, age, life) => Reason::WriteBehind,
                _ if insurance.is_bargain(held, age, needed, least_age) => Reason::Bargain,
                _ => continue,
            };
            if !self.saver.uploading.contains_key(&(query.clone(), id)) {
                // At the cap, each query waits for its own uploads, so the oldest goes first and none waits for ever.
                let waited = (near_cap && reason == Reason::WriteBehind).then_some(age);
                backlog.push((Reverse(reason), (waited, held.worth()), query.clone(), id));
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
        if !near_cap {
            self.put_off_small_saves(life);
        }
    }

    /// The outputs of one upload are in the store.
    pub fn handle_saved(&mut self, now: Time, query: &QueryId, mut saves: Vec<Save>) {
        self.set_time(now);
        self.saver.insurance.advance(self.now, !self.saver.uploading.is_empty());
        if let Some(&Save { bundled, .. }) = saves.first().filter(|_| Sabotage::Bundle.is_on(self.settings.sabotage)) {
            saves.iter_mut().for_each(|save| save.bundled = bundled);
        }
        let (mut outputs, mut bytes) = (Vec::new(), 0);
        for save in saves {
            let Some((reason, _)) = self.saver.uploading.remove(&(query.clone(), save.id)) else { continue };
            let Some(held) = self.queries.get_mut(query).and_then(|it| it.outputs.get_mut(&save.id)) else { continue };
            (held.output.saved, held.output.bundled, held.findable) = (true, save.bundled, true);
            self.counters.count(match reason {
                Reason::Requested => Event::SavedOnRequest,
                Reason::Drain | Reason::DrainSpare => Event::SavedByDrain,
                Reason::WriteBehind => Event::SavedBehind,
                Reason::Bargain => Event::SavedForPremium,
            });
            if save.bundled.is_some() {
                self.counters.count(Event::SavedInBundle);
            }
            bytes += held.upload_bytes();
            outputs.push(save);
        }
        self.saver.close_uploads();
        if outputs.is_empty() {
            return;
        }
        self.saver.insurance.note_uploaded(bytes);
        self.saver.saved_bytes += bytes;
        (self.saver.last_success, self.saver.failing) = (now, false);
        if !self.saver.held_back.is_empty() {
            self.saver.review();
        }
        let awaits_eviction = |id: &AttemptId| self.held(query, *id).is_some_and(|held| held.awaits_eviction);
        let to_evict: Vec<_> = outputs.iter().map(|save| save.id).filter(awaits_eviction).collect();
        self.report(query, |query| ToCoordinator::Saved { query, outputs });
        to_evict.into_iter().for_each(|id| self.evict_output(query, id));
    }

    pub fn handle_save_failed(&mut self, now: Time, query: &QueryId, outputs: &[AttemptId]) {
        self.set_time(now);
        for &output in outputs {
            if self.saver.uploading.remove(&(query.clone(), output)).is_none() {
                continue;
            }
            self.counters.count(Event::SaveFailed);
            self.saver.failing = true;
            if let Some(held) = self.queries.get_mut(query).and_then(|local| local.outputs.get_mut(&output)) {
                held.not_before = now + RETRY_AFTER;
            }
        }
        self.saver.close_uploads();
    }
}
