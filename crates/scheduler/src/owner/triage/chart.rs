//! What is known of one worker's health.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use holdfast_protocol::{NodeId, Sickness, Symptom};
use holdfast_retry::Backoff;

use crate::Time;

/// The least time for which a worker is set aside. It doubles with each relapse.
const REST: Backoff = Backoff::from_millis(5_000, 320_000);
/// A worker that has been well for this long starts afresh.
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);
/// A worker that is set aside is examined this often.
const FOLLOW_UP: Duration = Duration::from_secs(3);
/// Failures that are further apart are not one illness.
const FAILURE_MEMORY: Duration = Duration::from_secs(60);

/// The files of a sample that no task has failed on for this long may be of a table that nobody reads any more.
const SAMPLE_KEPT_FOR: Duration = Duration::from_secs(600);
/// Files that nobody can read show nothing, so a few others wait behind them.
const MOST_LATER_SAMPLES: usize = 3;

/// The splits of a task that has failed or hung on the worker, until a round has shown that it is not alone in that.
#[derive(Clone, Debug)]
pub struct Sample {
    pub splits: Bytes,
    pub taken: Time,
    pub tried: Time,
}

/// Why a worker should be examined.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Concern {
    /// Its disk or its way to the store, which every examination probes.
    Own,
    Speed,
    Peer(NodeId),
}

#[derive(Debug, Default)]
pub struct Chart {
    is_awaited: bool,
    examined: Time,
    pub doubts_speed: bool,
    /// It is set aside, and has been found slow since it was last well.
    pub was_slow: bool,
    /// It seems so no longer, by a speed that the others had earlier. The next round has them measured beside it.
    pub awaits_comparison: bool,
    pub doubted_peers: BTreeSet<NodeId>,
    pub sample: Option<Sample>,
    later_samples: VecDeque<Sample>,
    /// The examinations in a row that have found a symptom which others did not have.
    pub strikes: u8,
    /// When the last examination began in which it could use its disk and the store, and the last ended in which not.
    pub cleared: Option<Time>,
    pub failed_probe: Option<Time>,
    /// The probes of the store and of the tables that it has failed, and not passed since.
    unanswered: BTreeSet<Symptom>,
    /// When it last passed one of those, without having been set aside for it.
    pub answered_again: Option<Time>,
    /// When a file that it was refused last proved usable to another.
    pub contradicted: Option<Time>,
    /// When an attempt was first ended while it hung there, since the worker last finished a scan.
    pub first_short_hang: Option<Time>,
    /// How often in a row a task has failed here and then succeeded elsewhere, and when last.
    failures: (u32, Time),
    stays: u32,
    /// When it may, or did, return.
    rested: Time,
}

impl Chart {
    pub fn note_concern(&mut self, concern: Concern) {
        self.is_awaited = true;
        match concern {
            Concern::Own => {}
            Concern::Speed => self.doubts_speed = true,
            Concern::Peer(peer) => drop(self.doubted_peers.insert(peer)),
        }
    }

    pub fn note_doubted_files(&mut self, now: Time, splits: &Bytes) {
        self.note_concern(Concern::Own);
        if splits.is_empty() || self.sample.iter().chain(&self.later_samples).any(|it| it.splits == splits) {
            return;
        }
        // A copy, which does not keep the whole of a plan's record alive.
        let sample = Sample { splits: Bytes::copy_from_slice(splits), taken: now, tried: Time::default() };
        if self.sample.is_none() {
            self.sample = Some(sample);
        } else {
            self.later_samples.push_front(sample);
            self.later_samples.truncate(MOST_LATER_SAMPLES);
        }
    }

    /// The round that began then has found no sample that others could read and it could not.
    pub fn note_no_failed_sample(&mut self, began: Time) {
        if self.sample.as_ref().is_none_or(|sample| sample.tried >= began) {
            self.sample = self.later_samples.pop_front();
            self.is_awaited |= self.sample.is_some();
        }
    }

    /// Lower goes first. `None` if it needs no examination now.
    pub fn urgency(&self, now: Time, is_set_aside: bool) -> Option<(bool, Time)> {
        let is_due = if is_set_aside { now - self.examined >= FOLLOW_UP } else { self.is_awaited || self.strikes > 0 };
        (is_due || self.awaits_comparison).then_some((is_set_aside || self.strikes == 0, self.examined))
    }

    pub fn begin_examination(&mut self, now: Time) {
        (self.is_awaited, self.awaits_comparison, self.examined) = (false, false, now);
        self.sample.take_if(|sample| now - sample.taken >= SAMPLE_KEPT_FOR);
        self.later_samples.retain(|sample| now - sample.taken < SAMPLE_KEPT_FOR);
    }

    pub fn note_findings(&mut self, sickness: Option<&Sickness>, cut_from: BTreeSet<NodeId>) {
        self.strikes = if sickness.is_some() { self.strikes.saturating_add(1) } else { 0 };
        // What has been raised since the round began is for the next.
        if !self.is_awaited {
            self.doubted_peers.clear();
            self.doubts_speed = false;
        }
        self.doubts_speed |= sickness.is_some_and(|sickness| sickness.symptom == Symptom::Slow);
        self.doubted_peers.extend(cut_from);
    }

    /// Takes what a round has shown of the worker's way to the store or to the tables, which may be neither.
    pub fn note_answer(&mut self, now: Time, probe: Symptom, has_failed: bool, has_passed: bool) {
        if has_failed {
            self.unanswered.insert(probe);
        } else if has_passed && self.unanswered.remove(&probe) {
            self.answered_again = Some(now);
        }
    }

    /// An outage fails many tasks at once, so only a failure counts that came after the last one had been made good.
    pub fn note_lone_failure(&mut self, now: Time, failed: Time, weight: u32) {
        if failed >= self.failures.1 {
            self.failures = (self.lone_failures(now) + weight, now);
        }
    }

    pub fn lone_failures(&self, now: Time) -> u32 {
        if now - self.failures.1 < FAILURE_MEMORY { self.failures.0 } else { 0 }
    }

    pub fn begin_rest(&mut self, now: Time) {
        if now - self.rested >= FORGIVEN_AFTER {
            self.stays = 0;
        }
        self.later_samples.clear();
        self.unanswered.clear();
        (self.rested, self.stays, self.failures) = (now + REST.ceiling(self.stays), self.stays + 1, (0, now));
    }

    pub fn has_rested(&self, now: Time) -> bool {
        now >= self.rested
    }
}
