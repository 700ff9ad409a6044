//! The record of one worker's health.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use holdfast_protocol::{NodeId, Sickness, Symptom};
use holdfast_retry::Backoff;

use super::slowness::needs_comparison;
use super::speeds::{Gauges, Medians, Speed};
use crate::Time;

/// The least time for which a worker is set aside. It doubles with each relapse.
const REST: Backoff = Backoff::from_millis(5_000, 320_000);
/// A worker that has been well for this long starts afresh.
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);
/// A worker that is slow or set aside is examined this often.
const FOLLOW_UP: Duration = Duration::from_secs(3);
/// A worker whose speed was found in order is not examined for it again sooner, since that takes its cores for a moment.
const SPEED_TRUSTED_FOR: Duration = Duration::from_secs(5);
/// That trust ends when its work shows a resource under this share of the speed that it showed then.
const TRUST_ENDS_UNDER: f64 = 0.5;
/// Failures that are further apart are not one illness.
const FAILURE_MEMORY: Duration = Duration::from_secs(60);
/// Files that no task has failed on for this long may be of a table that nobody reads any more.
const SAMPLE_KEPT_FOR: Duration = Duration::from_secs(600);
/// Files that nobody can read show nothing, so a few other samples wait behind the first.
const MOST_SAMPLES: usize = 4;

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
    /// Its cores and its link. Either can make the other seem slow, so both are probed.
    Speed,
    Peer(NodeId),
}

/// How the next examination measures a worker's speed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SpeedCheck {
    #[default]
    None,
    /// It is compared with what the last panel had. That costs the others little, and most concerns end there.
    Alone,
    /// A panel is measured beside it. Only this can find it slow, or well again.
    Compared,
}

#[derive(Debug, Default)]
pub struct Health {
    pub gauges: Gauges,
    /// Why it is set aside, if it is.
    pub sickness: Option<Sickness>,
    /// Its speeds by the last examination, for as long as those find it slow.
    pub(super) slow: Option<Speed>,
    /// The bytes a second that its link sent when it was last probed.
    pub(super) probed_sending: u64,
    /// Its pool is drying up, or it has had an early warning.
    pub is_at_risk: bool,
    /// It has lately answered late, and is the last choice for a task until then.
    pub lags_until: Option<Time>,
    /// If its last report was late: when the first of those in a row came.
    pub(super) late_since: Option<Time>,

    // What the next examination is to look into.
    is_awaited: bool,
    pub(super) speed_check: SpeedCheck,
    speed_trusted_until: Time,
    /// What its work showed when its speed was last found in order.
    trusted_speed: Speed,
    pub(super) doubted_peers: BTreeSet<NodeId>,
    pub(super) samples: VecDeque<Sample>,

    // What examinations have found.
    examined: Time,
    /// The examinations in a row that have found a symptom which others did not have.
    pub(super) strikes: u8,
    /// When the last examination began in which it could use its disk and the store.
    pub(super) cleared: Option<Time>,
    /// When the last ended in which it could not.
    pub(super) failed_probe: Option<Time>,
    /// The probes of the store and of the tables that it has failed, and not passed since.
    unanswered: BTreeSet<Symptom>,
    /// When it last passed one of those, without having been set aside for it.
    pub(super) answered_again: Option<Time>,

    // What its tasks have shown.
    /// When a file that it was refused last proved usable to another.
    pub(super) contradicted: Option<Time>,
    /// When an attempt was first ended while it hung there, since the worker last finished a scan.
    first_short_hang: Option<Time>,
    /// How often in a row a task has failed here and then succeeded elsewhere, and when last.
    failures: (u32, Time),

    /// How often it has been set aside, and when it may, or did, return.
    stays: u32,
    rested: Time,
}

impl Health {
    pub fn speed(&self, usual: &Medians) -> Speed {
        let measured = self.gauges.speed(usual);
        self.slow.map_or(measured, |found| measured.at_most(found))
    }

    /// Returns the share of its slots that it is given tasks for, unless it is set aside.
    pub fn capacity(&self) -> f64 {
        self.slow.map_or(1.0, |found| found.cpu)
    }

    /// Whether it is slow, or has lately answered late.
    pub fn is_last_choice(&self) -> bool {
        self.slow.is_some() || self.lags_until.is_some()
    }

    /// Returns its bytes a second, if examinations have found that it sends much less than other workers can.
    pub fn slow_sending(&self) -> Option<f64> {
        self.slow.filter(|found| found.sending < 1.0).map(|_| self.probed_sending.max(1) as f64)
    }

    /// Whether an examination since `time` has found its disk and its way to the store in order.
    pub fn has_cleared(&self, time: Time) -> bool {
        self.cleared >= Some(time)
    }

    /// Whether an examination since `time` has found either of them out of order.
    pub fn has_faulted(&self, time: Time) -> bool {
        self.failed_probe >= Some(time)
    }

    /// Whether it had its disk, the store and its peers when it was last examined.
    pub fn can_run_tasks(&self) -> bool {
        self.cleared >= self.failed_probe && !(self.has(Symptom::Peers) && self.strikes > 0)
    }

    /// Whether it is set aside for something that may keep its attempts from ever ending. Those that are going to fail will
    /// say so themselves, and the end of those on a slow link can be predicted.
    pub fn may_hang(&self) -> bool {
        self.sickness.as_ref().is_some_and(|it| !matches!(it.symptom, Symptom::Tasks | Symptom::Link))
    }

    pub fn has(&self, symptom: Symptom) -> bool {
        self.sickness.as_ref().is_some_and(|it| it.symptom == symptom)
    }

    pub fn note_concern(&mut self, now: Time, concern: Concern) {
        match concern {
            Concern::Own => {}
            Concern::Speed if self.slow.is_some() || now < self.speed_trusted_until => return,
            Concern::Speed => self.speed_check = self.speed_check.max(SpeedCheck::Alone),
            Concern::Peer(peer) => drop(self.doubted_peers.insert(peer)),
        }
        self.is_awaited = true;
    }

    /// Has the worker examined if its work shows it to be much slower than others, unless a probe has just explained that.
    pub fn review_gauges(&mut self, now: Time, usual: &Medians) {
        if !self.gauges.seem_slow(usual) {
            return;
        }
        let (measured, then) = (self.gauges.speed(usual), self.trusted_speed);
        let pairs = [(measured.cpu, then.cpu), (measured.sending, then.sending), (measured.receiving, then.receiving)];
        if pairs.iter().any(|&(measured, then)| measured < then.min(1.0) * TRUST_ENDS_UNDER) {
            self.speed_trusted_until = now;
        }
        self.note_concern(now, Concern::Speed);
    }

    /// A task with these splits has failed on the worker for a file, or hangs there.
    pub fn note_doubted_files(&mut self, now: Time, splits: &Bytes) {
        self.is_awaited = true;
        if !splits.is_empty() && self.samples.iter().all(|it| it.splits != splits) {
            // A copy, which does not keep the whole of a plan's record alive.
            let sample = Sample { splits: Bytes::copy_from_slice(splits), taken: now, tried: Time::default() };
            self.samples.insert(self.samples.len().min(1), sample);
            self.samples.truncate(MOST_SAMPLES);
        }
    }

    /// Another worker has used the files of a task that this one was refused. When it was examined, there may have been
    /// nobody who could read them.
    pub fn note_contradiction(&mut self, now: Time, splits: &Bytes) {
        self.contradicted = Some(now);
        self.note_doubted_files(now, splits);
    }

    /// An attempt was ended while it hung. Returns whether another had been before it `started`, with no scan since.
    pub fn note_short_hang(&mut self, now: Time, started: Time) -> bool {
        *self.first_short_hang.get_or_insert(now) <= started
    }

    /// The worker has finished a task that read a table from the store.
    pub fn note_scan(&mut self) {
        self.first_short_hang = None;
    }

    /// Lower goes first. `None` if it needs no examination now.
    pub(super) fn urgency(&self, now: Time) -> Option<(bool, Time)> {
        let (has_strike, is_follow_up_due) = (self.strikes > 0, now - self.examined >= FOLLOW_UP);
        let is_due = match (&self.sickness, self.slow) {
            _ if self.speed_check == SpeedCheck::Compared => true,
            (Some(_), _) => is_follow_up_due,
            (None, Some(_)) => is_follow_up_due || self.is_awaited,
            (None, None) => has_strike || self.is_awaited,
        };
        is_due.then_some((self.sickness.is_some() || !has_strike, self.examined))
    }

    /// Returns how its speed is to be measured.
    pub(super) fn begin_examination(&mut self, now: Time) -> SpeedCheck {
        (self.is_awaited, self.examined) = (false, now);
        self.samples.retain(|sample| now - sample.taken < SAMPLE_KEPT_FOR);
        let follow_up = if self.slow.is_some() { SpeedCheck::Alone } else { SpeedCheck::None };
        std::mem::take(&mut self.speed_check).max(follow_up)
    }

    /// Returns the CPU percent that its attempts have lately got, if that shows its cores to be well.
    ///
    /// Most doubts are about a link, and a probe of the cores costs more CPU time than most queries do. A worker that has
    /// been found slow is always probed: it gets little work, which may well run at full speed.
    /// On a fleet that `seems_crowded`, it is enough to get about as much as the others.
    pub(super) fn cores_shown_well(&self, lacks_cpu: bool, seems_crowded: bool) -> Option<u8> {
        let has_clean_record = self.slow.is_none() && self.strikes == 0 && !lacks_cpu;
        self.gauges.cpu_percent().filter(|percent| has_clean_record && (seems_crowded || !needs_comparison(*percent)))
    }

    pub(super) fn note_findings(&mut self, has_symptom: bool, cut_from: impl Iterator<Item = NodeId>) {
        self.strikes = if has_symptom { self.strikes.saturating_add(1) } else { 0 };
        // What has been raised since the round began is for the next.
        if !self.is_awaited {
            self.doubted_peers.clear();
        }
        self.doubted_peers.extend(cut_from);
    }

    /// Takes what the round that `began` then has shown: a sample that others could read and it could not, or none.
    pub(super) fn note_failed_sample(&mut self, began: Time, failed: Option<&Sample>) {
        match failed {
            Some(failed) => {
                self.samples.pop_front();
                self.samples.push_front(Sample { tried: began, ..failed.clone() });
            }
            None if self.samples.pop_front_if(|it| it.tried >= began).is_some() => {
                self.is_awaited |= !self.samples.is_empty();
            }
            None => {}
        }
    }

    /// Its speed has been found in order, so what its work has `measured` had another cause.
    pub(super) fn trust_speed(&mut self, now: Time, measured: Speed) {
        (self.slow, self.speed_check, self.trusted_speed) = (None, SpeedCheck::None, measured);
        self.speed_trusted_until = now + SPEED_TRUSTED_FOR;
    }

    /// Takes what a round has shown of the worker's way to the store or to the tables, which may be neither.
    pub(super) fn note_answer(&mut self, now: Time, probe: Symptom, has_failed: bool, has_passed: bool) {
        if has_failed {
            self.unanswered.insert(probe);
        } else if has_passed && self.unanswered.remove(&probe) {
            self.answered_again = Some(now);
        }
    }

    /// An outage fails many tasks at once, so only a failure counts that came after the last one had been made good.
    pub(super) fn note_lone_failure(&mut self, now: Time, failed: Time, weight: u32) {
        if failed >= self.failures.1 {
            self.failures = (self.lone_failures(now) + weight, now);
        }
    }

    pub(super) fn lone_failures(&self, now: Time) -> u32 {
        if now - self.failures.1 < FAILURE_MEMORY { self.failures.0 } else { 0 }
    }

    pub(super) fn set_aside(&mut self, now: Time, sickness: Sickness) {
        if now - self.rested >= FORGIVEN_AFTER {
            self.stays = 0;
        }
        self.sickness = Some(sickness);
        self.samples.truncate(1);
        self.unanswered.clear();
        (self.rested, self.stays, self.failures) = (now + REST.ceiling(self.stays), self.stays + 1, (0, now));
    }

    pub fn take_back(&mut self) {
        (self.sickness, self.strikes) = (None, 0);
    }

    pub(super) fn has_rested(&self, now: Time) -> bool {
        now >= self.rested
    }
}

#[cfg(test)]
mod tests {
    use holdfast_protocol::Measurements;

    use super::*;

    #[test]
    fn only_enough_work_at_a_good_pace_stands_in_for_a_probe_of_the_cores() {
        let after = |held_ms: u64, cpu_ms: u64| {
            let mut health = Health::default();
            health.gauges.note_own(&Measurements {
                held_us: held_ms * 1000,
                cpu_us: cpu_ms * 1000,
                ..Default::default()
            });
            health
        };
        assert_eq!(after(1000, 1000).cores_shown_well(false, false), Some(100));
        assert_eq!(after(1000, 1000).cores_shown_well(true, false), None);
        assert_eq!(after(1000, 300).cores_shown_well(false, false), None);
        assert_eq!(after(1000, 300).cores_shown_well(false, true), Some(30));
        assert_eq!(after(1000, 100).cores_shown_well(true, true), None);
        assert_eq!(after(50, 50).cores_shown_well(false, false), None);
        assert_eq!(Health { strikes: 1, ..after(1000, 1000) }.cores_shown_well(false, false), None);
        assert_eq!(Health { slow: Some(Speed::default()), ..after(1000, 1000) }.cores_shown_well(false, false), None);
    }
}
