//! The fleet's records of its workers' health, and what follows from comparing them: speeds, laggards and risk.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use holdfast_protocol::{Measurements, NodeId, Sickness};

use super::{Fleet, Member};
use crate::owner::health::{Concern, Gauges, Health, Speed};
use crate::owner::losses::Losses;
use crate::{Counters, Event, Time};

/// A dashboard takes milliseconds, so for it a worker is as good as gone long before anybody may suspect it. A laggard is
/// merely the last choice for a task, and only for this long, so the evidence may be slight.
const LAGS_FOR: Duration = Duration::from_secs(2);
/// If more than one in so many seem to lag, it is likelier that this coordinator does.
const LAGGARD_PARTS: usize = 4;
/// How long a notice or a death counts against its pool.
const POOL_MEMORY: Duration = Duration::from_secs(60);
/// A pool is drying up if it has lately lost this many workers, as fewer may be chance, and they are a quarter of it.
const DRYING_LOSSES: usize = 3;
const DRYING_PARTS: usize = 4;
/// Where losses are common, so are clusters of them. They must be that many beyond this multiple of the usual number.
const CHANCE_FACTOR: f64 = 3.0;

impl Fleet {
    /// The record of a worker that is unknown, or has gone, is blank.
    pub fn health(&self, id: NodeId) -> &Health {
        static BLANK: LazyLock<Health> = LazyLock::new(Health::default);
        self.members.get(&id).map_or(&BLANK, |member| &member.health)
    }

    pub fn healths(&self) -> impl Iterator<Item = (NodeId, &Health)> {
        self.members.iter().map(|(&id, member)| (id, &member.health))
    }

    /// Returns the record of a worker that has not gone, for a change that placement need not know of.
    pub fn health_mut(&mut self, id: NodeId) -> Option<&mut Health> {
        self.members.get_mut(&id).filter(|member| member.gone_since.is_none()).map(|member| &mut member.health)
    }

    pub fn update_health(&mut self, id: NodeId, change: impl FnOnce(&mut Health)) {
        self.health_mut(id).map(change);
        self.reindex(id);
    }

    pub fn sickness(&self, id: NodeId) -> Option<&Sickness> {
        self.health(id).sickness.as_ref()
    }

    pub fn sends_slowly(&self, id: NodeId) -> bool {
        self.slow_senders.contains(&id)
    }

    /// Returns the workers that have been found to send slowly, each with its bytes a second.
    pub fn slow_senders(&self) -> impl Iterator<Item = (NodeId, f64)> {
        self.slow_senders.iter().filter_map(|&id| Some((id, self.health(id).slow_sending()?)))
    }

    pub fn take_back(&mut self, counters: &mut Counters, id: NodeId) {
        if self.sickness(id).is_some() {
            counters.count(Event::WorkerTakenBack);
            self.update_health(id, Health::take_back);
        }
    }

    /// Has the worker examined.
    pub fn doubt(&mut self, now: Time, id: NodeId, concern: Concern) {
        self.health_mut(id).into_iter().for_each(|health| health.note_concern(now, concern));
    }

    /// Has the worker examined, on the files of a task that has failed or hangs there.
    pub fn doubt_files(&mut self, now: Time, id: NodeId, splits: &Bytes) {
        self.health_mut(id).into_iter().for_each(|health| health.note_doubted_files(now, splits));
    }

    /// Whether it may be sent a task that others were refused: it takes tasks, or has lately had its disk, the store and its peers.
    pub fn is_worth_asking(&self, id: NodeId) -> bool {
        self.is_active(id) || (self.sickness(id).is_some() && self.can_examine(id) && self.health(id).can_run_tasks())
    }

    pub fn note_lag(&mut self, now: Time, counters: &mut Counters, id: NodeId) {
        if self.laggards.len() < self.placement.workers().div_ceil(LAGGARD_PARTS) && self.laggards.insert(id) {
            counters.count(Event::WorkerLagged);
        }
        if self.laggards.contains(&id) {
            self.update_health(id, |health| health.lags_until = Some(now + LAGS_FOR));
        }
    }

    pub fn review_laggards(&mut self, now: Time) {
        for id in self.laggards.clone() {
            if self.health(id).lags_until.is_none_or(|until| until <= now) {
                self.laggards.remove(&id);
                self.update_health(id, |health| health.lags_until = None);
            }
        }
    }

    /// Has the reporter, and the holders that it names, examined if they seem much slower than others.
    pub fn note_measurements(&mut self, now: Time, id: NodeId, measurements: &Measurements) {
        let medians = self.medians;
        let mut note = |id, change: &dyn Fn(&mut Gauges)| {
            let Some(health) = self.health_mut(id) else { return };
            change(&mut health.gauges);
            health.review_gauges(now, &medians);
        };
        note(id, &|gauges| gauges.note_own(measurements));
        measurements.fetched_from.iter().for_each(|&(holder, sent)| note(holder, &|gauges| gauges.note_sent(sent)));
    }

    pub fn review_speeds(&mut self, now: Time) {
        let passed = now - std::mem::replace(&mut self.speeds_reviewed, now);
        self.members.values_mut().for_each(|member| member.health.gauges.fade(passed));
        self.medians.update(self.members.values().map(|it| &it.health.gauges));
    }

    /// Marks the pools that are drying up: reclaims come by the pool.
    pub fn review_pools(&mut self, now: Time, losses: &Losses) {
        let mut pools = BTreeMap::<&str, (usize, usize)>::new();
        for member in self.members.values() {
            if member.gone_since.is_none_or(|since| now - since < POOL_MEMORY) {
                let (leaving, all) = pools.entry(&member.info.pool).or_default();
                *leaving += usize::from(member.draining || member.gone_since.is_some());
                *all += 1;
            }
        }
        let usual_share = losses.usual_share(POOL_MEMORY);
        let is_drying = |&(leaving, all): &(usize, usize)| {
            let by_chance = (CHANCE_FACTOR * usual_share * all as f64).round() as usize;
            pools.len() > 1 && leaving >= DRYING_LOSSES + by_chance && leaving * DRYING_PARTS >= all
        };
        let is_at_risk =
            |member: &Member| member.occupancy.reported.warned || pools.get(&*member.info.pool).is_some_and(is_drying);
        let changed: Vec<_> = (self.members.iter())
            .filter(|(_, member)| member.health.is_at_risk != is_at_risk(member))
            .map(|(&id, _)| id)
            .collect();
        for id in changed {
            self.update(id, |member| member.health.is_at_risk ^= true);
        }
    }

    pub fn speed(&self, id: NodeId) -> Speed {
        self.health(id).speed(&self.medians)
    }

    pub fn lacks_cpu(&self, id: NodeId) -> bool {
        self.health(id).gauges.lacks_cpu(&self.medians)
    }

    /// Returns the CPU time that most workers' attempts get on their cores, in percent.
    pub fn usual_cpu_percent(&self) -> u8 {
        self.medians.cpu_percent()
    }

    /// Returns the median rate of a link between workers.
    pub fn usual_bytes_per_s(&self) -> f64 {
        self.medians.sending
    }

    /// A task has taken so much CPU time on the worker, where those of its stage usually take `usual`.
    pub fn note_task_cpu(&mut self, id: NodeId, usual: Duration, took: Duration) {
        self.health_mut(id).into_iter().for_each(|health| health.gauges.note_task_cpu(usual, took));
    }

    /// The worker has waited so long for bytes from the store, which in their stage usually take `usual`.
    pub fn note_store_wait(&mut self, id: NodeId, usual: Duration, took: Duration) {
        self.health_mut(id).into_iter().for_each(|health| health.gauges.note_store_wait(usual, took));
    }
}
