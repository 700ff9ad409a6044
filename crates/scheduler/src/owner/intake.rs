//! Taking queries in: which are refused, and when those that were accepted begin to run.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use holdfast_protocol::{Class, ENGINE_VERSION, Heartbeat, Lane, NodeId, QueryId, Wait, codec};

use super::capacity::Sample;
use super::history::Shape;
use super::pressure::{Demand, UserBacklog};
use super::query::Query;
use super::{Scheduler, Shared};
use crate::Time;
use crate::peers::{Company, Offered};

/// A dashboard that is admitted and has yet to launch costs nothing, and a small one must not queue behind large ones.
const MAX_RUNNING_DASHBOARDS: usize = 4096;
/// What a query is taken for until one like it has run.
const UNKNOWN_WORK_US: u64 = 100_000;
/// How stale the backlog may be by which a query is refused.
const BACKLOG_EVERY: Duration = Duration::from_millis(200);
/// In one heartbeat. The others follow as these are taken.
const MOST_OFFERS: usize = 256;
/// The queue is offered too if one in so many places is held by a query that is offered,
const STUCK_PARTS: usize = 4;
/// and for this long afterwards, since peers take those within a second or two.
const QUEUE_OFFERED_FOR: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// This coordinator holds as many waiting queries as it may.
    QueueFull,
    /// The fleet has more work in the lane than it can do within the lane's limit, and will have for `retry_after`.
    Backlog { lane: Lane, retry_after: Duration },
}

impl Scheduler {
    /// Whether there is room to accept another query of this class.
    pub fn admits(&self, class: Class) -> bool {
        self.admissions[class as usize].waiting() < self.shared.settings.max_queued
    }

    /// Like [`Self::refusal`], but a query that is refused counts as demand for workers. One that is not may still need none.
    pub fn handle_arrival(&mut self, id: &QueryId, class: Class, user: &str, shape: Shape) -> Option<Refusal> {
        self.shared.pressure.capacity.note_slots(self.shared.fleet.placement.slots());
        let (refusal, (lane, work_us)) = (self.refusal(class, user, shape)?, self.forecast(class, shape));
        self.shared.pressure.note_refused(lane, id, work_us);
        Some(refusal)
    }

    /// The same for a query that is known to need workers. Unless it is refused, it counts as backlog from now on.
    pub fn handle_submission(&mut self, id: &QueryId, class: Class, user: &str, shape: Shape) -> Option<Refusal> {
        let refusal = self.handle_arrival(id, class, user, shape);
        if refusal.is_none() {
            let (lane, work_us) = self.forecast(class, shape);
            self.shared.pressure.note_submitted(lane, user, work_us);
        }
        refusal
    }

    fn forecast(&self, class: Class, shape: Shape) -> (Lane, u64) {
        let Shared { history, settings, .. } = &self.shared;
        let is_long = history.of(shape).is_some_and(|need| u128::from(need.alone_us) > settings.long_after.as_micros());
        let usual = history.of(shape).or_else(|| history.of(Shape::of_new(class, None)));
        (if is_long { Lane::Long } else { class.into() }, usual.map_or(UNKNOWN_WORK_US, |need| need.work_us))
    }

    /// There may be room for this user when there is none for all.
    pub fn refusal(&self, class: Class, user: &str, shape: Shape) -> Option<Refusal> {
        let (shared, (lane, work_us)) = (&self.shared, self.forecast(class, shape));
        match shared.pressure.refusal(&shared.settings, lane, user, work_us) {
            Some(retry_after) => Some(Refusal::Backlog { lane, retry_after }),
            None if self.admissions[class as usize].has_room_for(user, shared.settings.max_queued) => None,
            None => Some(Refusal::QueueFull),
        }
    }

    /// Whether queries of this shape have completed before, and would take less than `time` on an idle fleet.
    pub fn is_quicker_than(&self, shape: Shape, time: Duration) -> bool {
        self.shared.history.of(shape).is_some_and(|need| u128::from(need.alone_us) < time.as_micros())
    }

    /// How long the work that all coordinators have accepted in this lane will take.
    pub fn backlog(&self, lane: Lane) -> Duration {
        self.shared.pressure.backlog(lane)
    }

    pub fn is_overloaded(&self, lane: Lane) -> bool {
        self.shared.pressure.is_full(lane, &self.shared.settings)
    }

    /// How many cores the fleet should have. Every coordinator arrives at about the same figure.
    pub fn wanted_cores(&self) -> u32 {
        let cores = self.shared.pressure.capacity.wanted_cores(&self.shared.settings);
        (cores.ceil() as u32).max((!self.queries.is_empty()).into())
    }

    pub fn wanted_workers(&self) -> u32 {
        (f64::from(self.wanted_cores()) / self.shared.pressure.capacity.slots_per_worker()).ceil() as u32
    }

    /// For this coordinator's heartbeat.
    pub fn demand(&self) -> Bytes {
        let (lanes, readers) = (self.shared.pressure.own().clone(), self.relay.readers());
        let running = self.accounts.summary(&self.admissions, &self.shared.pressure.peers, &self.shared.quotas);
        let stuck = self.queries.values().filter_map(|it| it.offer_to_peers(&self.shared));
        let queued =
            self.admissions[Class::Adhoc as usize].queue().take_while(|_| self.shared.now < self.offers_queue_until);
        let queued = queued.filter_map(|id| self.queries[id].offer_from_queue(&self.shared));
        let offers = stuck.chain(queued).take(MOST_OFFERS).collect();
        let foreseen_us = (self.shared.pressure.bursts.foreseen() * 1e6) as u64;
        let (census, quotas) = (self.shared.census(), self.shared.quotas.summary());
        codec::encode(&Demand { lanes, running, readers, offers, census, quotas, foreseen_us })
    }

    pub fn offered(&self) -> Offered {
        self.shared.pressure.offers().map(|it| ((it.query.clone(), it.owner), it.round.clone())).collect()
    }

    pub fn handle_peers(&mut self, now: Time, Company { alive, leaving_orphans, out_of_memory }: &Company) {
        self.set_time(now);
        let me = self.shared.me;
        let demand = |peer: &Heartbeat| {
            let is_comparable = peer.id != me && peer.engine_version == ENGINE_VERSION;
            is_comparable.then(|| codec::decode::<Demand>(&peer.demand).ok())?
        };
        let orphaned = leaving_orphans.iter().filter_map(demand).map(Demand::orphaned);
        let living: Vec<_> = alive.iter().filter_map(|peer| Some((peer.id, demand(peer)?))).collect();
        self.shared.quotas.merge(now, living.iter().map(|(id, demand)| (*id, &demand.quotas)));
        let mut peers: Vec<_> = living.into_iter().map(|(_, demand)| demand).chain(orphaned).collect();
        for (id, page) in peers.iter_mut().flat_map(|peer| std::mem::take(&mut peer.readers)) {
            self.queries.get_mut(&id).into_iter().for_each(|query| query.handle_reader(&self.shared, page));
        }
        let (pressure, noticed) = (&mut self.shared.pressure, leaving_orphans.iter().filter(|it| it.draining));
        pressure.peers = peers;
        pressure.peers_out_of_memory.clone_from(out_of_memory);
        pressure.accounted_for = alive.iter().chain(noticed).map(|it| it.id).collect();
    }

    /// If so, a claim of one of that coordinator's queries counts it as a crashed owner.
    pub fn has_run_out_of_memory(&self, peer: NodeId) -> bool {
        self.shared.pressure.peers_out_of_memory.contains(&peer)
    }

    /// Call once a second.
    pub(super) fn review_pressure(&mut self, passed: Duration) {
        self.shared.quotas.drain(self.shared.now, passed);
        self.queries.values_mut().for_each(|query| query.report_served(&mut self.shared));
        self.review_backlog();
        let (fleet, (store_bytes_per_s, store_is_limit)) = (&self.shared.fleet, self.shared.fleet.store_use());
        let sample = Sample {
            workers: fleet.placement.workers() as u32,
            slots: fleet.placement.slots(),
            attempts: fleet.members().map(|worker| fleet.placement.attempts_on(worker)).sum(),
            store_is_limit,
            store_is_silent: store_bytes_per_s == 0 && self.queries.values().any(|it| it.waits_for(Wait::Store)),
            ..Sample::default()
        };
        let Shared { now, pressure, settings, fleet, .. } = &mut self.shared;
        pressure.review(*now, passed, sample, settings);
        fleet.placement.pack(pressure.capacity.kept_share(settings));
    }

    fn review_backlog(&mut self) {
        self.backlog_reviewed = self.shared.now;
        let mut backlogs: [BTreeMap<&str, UserBacklog>; 3] = Default::default();
        let is_follower = |id: &_| self.admissions.iter().any(|admission| admission.is_follower(id));
        let is_capped = |it: &Query| !it.has_started() && self.shared.quotas.is_exhausted(it.context());
        for query in self.queries.values().filter(|query| !is_follower(query.id()) && !is_capped(query)) {
            let (context, work_us) = (query.context(), query.backlog_us(&self.shared));
            let user = backlogs[query.lane() as usize].entry(&context.user).or_default();
            user.work_us += work_us;
            user.working += if self.run_queue.contains(query.id()) { query.attempts(&self.shared) } else { 0 };
            let likely_us = work_us.max(query.presumed_work_us(&self.shared));
            user.urgent_us += self.shared.pressure.capacity.urgent_us(likely_us, &self.shared.settings);
            if self.run_queue.contains(query.id()) && (work_us > 0 || !query.has_started()) {
                user.oldest_us = Some(user.oldest_us.unwrap_or(i64::MAX).min(context.ledger_time_us));
            }
        }
        for (lane, backlog) in Lane::ALL.into_iter().zip(backlogs) {
            self.shared.pressure.set_backlog(self.shared.now, lane, backlog, self.shared.fleet.attempts_in(lane));
        }
    }

    /// Call with each tick.
    pub(super) fn review_intake(&mut self) {
        if self.shared.now - self.backlog_reviewed >= BACKLOG_EVERY {
            self.review_backlog();
        }
        let (admission, places) = (&self.admissions[Class::Adhoc as usize], self.shared.settings.max_running_adhoc);
        let stuck = || self.queries.values().filter(|it| it.offer_to_peers(&self.shared).is_some()).count();
        if admission.running() >= places && stuck() * STUCK_PARTS >= places.max(1) {
            self.offers_queue_until = self.shared.now + QUEUE_OFFERED_FOR;
        }
    }

    pub(super) fn admit_waiting(&mut self) {
        let limits = [MAX_RUNNING_DASHBOARDS, self.shared.settings.max_running_adhoc];
        for (admission, limit) in self.admissions.iter_mut().zip(limits) {
            let Shared { pressure, quotas, .. } = &self.shared;
            while let Some(id) = admission.admit_next(limit, &mut self.accounts, &pressure.peers, quotas) {
                if let Some(query) = self.queries.get_mut(&id) {
                    query.admit(&self.shared);
                    self.run_queue.set(&id, query.listing(&self.shared));
                }
            }
        }
    }
}
