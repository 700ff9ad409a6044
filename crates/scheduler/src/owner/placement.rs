//! Which worker gets a task.
//!
//! Coordinators push: `dispatch` says how far, and the worker alone decides what runs first. Here it is only a matter
//! of spreading each lane evenly, and of finding the caches that have a task's data. While an autoscaler is about to shrink
//! the fleet, light load is packed on the workers that can stay. The others are *surplus*, and fall idle.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use holdfast_protocol::{Lane, Load, NodeId, Role, WorkerInfo};

use super::health::Health;
use crate::hash;

/// Points on the hash ring for each worker. More would even out the shares, and cost more at each join and leave.
const RING_POINTS: u64 = 64;
/// How far down the list of the least busy workers to look for one that has room.
const SEARCH_LIMIT: usize = 32;
/// So many workers are compared by their speeds. The least busy alone would leave out the fast, which have been given most.
const FEW: usize = 64;
/// A scan goes to one of the first three homes of its data if it can, so two besides its own may well have it.
const OTHER_HOMES: usize = 2;
/// The load of a worker with an attempt in every slot. It is fine enough to compare workers of different sizes.
const FULL_LOAD: u32 = 64;
/// A scan on a cold worker takes longer than one that shares a core, so such a worker counts as nearly full.
const COLD_LOAD: u32 = FULL_LOAD - 1;
/// A surplus worker counts as at least so full. It is still chosen before a task would wait, or crowd a worker's link.
const SURPLUS_LOAD: u32 = FULL_LOAD / 2;
/// Workers that are at risk are shunned only while one in so many is safe. Fewer would keep the whole fleet waiting.
const SAFE_PARTS: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Occupancy {
    /// This coordinator's attempts, by lane.
    pub mine: [u32; 3],
    /// Its riders besides. They need nothing of the store, which is what is short when there are any.
    pub riders: u32,
    pub reported: Load,
}

impl Occupancy {
    pub fn total(&self) -> u32 {
        self.mine.iter().chain(&self.reported.others).sum::<u32>() + self.riders
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Candidate {
    zone: ZoneId,
    slots: u32,
    /// The attempts of all coordinators, by lane.
    attempts: [u32; 3],
    warming: bool,
    at_risk: bool,
    is_surplus: bool,
}

/// Sorts the better choice first.
type Rank = (bool, u32, u32, u64, NodeId);

impl Candidate {
    fn load(&self, attempts: u32) -> u32 {
        let load = attempts.saturating_mul(FULL_LOAD) / self.slots + if self.warming { COLD_LOAD } else { 0 };
        load.max(if self.is_surplus { SURPLUS_LOAD } else { 0 })
    }

    fn rank(&self, lane: Lane, id: NodeId, salt: u64) -> Rank {
        let (alike, all) = (self.load(self.attempts[lane as usize]), self.load(self.attempts.iter().sum()));
        // The salt keeps coordinators from all breaking ties in favour of the same worker.
        (self.at_risk, alike, all, hash::mix(salt, id.number()), id)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ZoneId(usize);

/// Its workers that take tasks. Those that do not know their zones make up one without a name.
#[derive(Debug, Default)]
struct Zone {
    name: Arc<str>,
    /// By lane.
    ranked: [BTreeSet<Rank>; 3],
    slots: u32,
    attempts: u32,
    safe_workers: usize,
    /// The workers that are not surplus, and their slots, as of the last packing.
    kept: (u32, u32),
}

impl Zone {
    fn shuns_risk(&self) -> bool {
        self.safe_workers * SAFE_PARTS >= self.ranked[0].len()
    }
}

/// The workers that take tasks.
#[derive(Debug)]
pub(super) struct Placement {
    salt: u64,
    candidates: BTreeMap<NodeId, Candidate>,
    zones: Vec<Zone>,
    ring: BTreeMap<u64, NodeId>,
    is_packed: bool,
}

impl Placement {
    pub fn new(me: NodeId) -> Self {
        Self {
            salt: me.number(),
            candidates: BTreeMap::new(),
            zones: Vec::new(),
            ring: BTreeMap::new(),
            is_packed: false,
        }
    }

    /// A worker with slow cores counts as a smaller one. Any slow worker or laggard is passed over like a worker whose caches are cold.
    pub fn set(&mut self, info: &WorkerInfo, occupancy: Occupancy, health: &Health) {
        let (id, zone) = (info.id, self.zone_named(&info.zone));
        let slots = ((f64::from(info.slots) * health.capacity()).round() as u32).max(1);
        let attempts = std::array::from_fn(|lane| occupancy.mine[lane] + occupancy.reported.others[lane]);
        let warming = occupancy.reported.warming || health.is_last_choice();
        let is_surplus = self.is_surplus(id);
        let candidate = Candidate { zone, slots, attempts, warming, at_risk: health.is_at_risk, is_surplus };
        match self.candidates.insert(id, candidate) {
            Some(before) if before == candidate => return,
            Some(before) => self.unlist(id, before),
            None => self.ring.extend(ring_points(id).map(|point| (point, id))),
        }
        let zone = &mut self.zones[zone.0];
        zone.slots += slots;
        zone.attempts += attempts.iter().sum::<u32>();
        zone.safe_workers += usize::from(!health.is_at_risk);
        self.each_list(id, candidate, |list, rank| list.insert(rank));
    }

    pub fn remove(&mut self, id: NodeId) {
        if let Some(before) = self.candidates.remove(&id) {
            self.unlist(id, before);
            for point in ring_points(id) {
                self.ring.remove(&point);
            }
        }
    }

    /// Keeps this share of each zone's slots. Every coordinator keeps the same workers, those with the lowest ids.
    pub fn pack(&mut self, share: f64) {
        self.zones.iter_mut().for_each(|zone| zone.kept = (0, 0));
        self.is_packed = share < 1.0;
        let mut changed = Vec::new();
        for (&id, candidate) in &self.candidates {
            let Zone { kept: (workers, kept_slots), slots, .. } = &mut self.zones[candidate.zone.0];
            let is_surplus = f64::from(*kept_slots) >= share * f64::from(*slots);
            if !is_surplus {
                (*workers, *kept_slots) = (*workers + 1, *kept_slots + candidate.slots);
            }
            changed.extend((is_surplus != candidate.is_surplus).then_some((id, *candidate)));
        }
        for (id, before) in changed {
            let candidate = Candidate { is_surplus: !before.is_surplus, ..before };
            self.each_list(id, before, |list, rank| list.remove(&rank));
            self.each_list(id, candidate, |list, rank| list.insert(rank));
            self.candidates.insert(id, candidate);
        }
    }

    pub fn is_surplus(&self, id: NodeId) -> bool {
        self.candidates.get(&id).is_some_and(|it| it.is_surplus)
    }

    /// The workers and slots that are not surplus, of that zone or else of all. `None` if there is no surplus.
    pub fn kept(&self, zone: Option<ZoneId>) -> Option<(u32, u32)> {
        let zones = self.zone_or_all(zone);
        let kept = zones.iter().fold((0, 0), |(workers, slots), it| (workers + it.kept.0, slots + it.kept.1));
        self.is_packed.then_some(kept)
    }

    fn unlist(&mut self, id: NodeId, candidate: Candidate) {
        let zone = &mut self.zones[candidate.zone.0];
        zone.slots -= candidate.slots;
        zone.attempts -= candidate.attempts.iter().sum::<u32>();
        zone.safe_workers -= usize::from(!candidate.at_risk);
        self.each_list(id, candidate, |list, rank| list.remove(&rank));
    }

    fn each_list(&mut self, id: NodeId, candidate: Candidate, change: fn(&mut BTreeSet<Rank>, Rank) -> bool) {
        for lane in Lane::ALL {
            change(&mut self.zones[candidate.zone.0].ranked[lane as usize], candidate.rank(lane, id, self.salt));
        }
    }

    fn zone_named(&mut self, name: &Arc<str>) -> ZoneId {
        ZoneId(self.zones.iter().position(|zone| zone.name == *name).unwrap_or_else(|| {
            self.zones.push(Zone { name: name.clone(), ..Zone::default() });
            self.zones.len() - 1
        }))
    }

    /// All that have ever had a worker.
    pub fn zones(&self) -> impl Iterator<Item = ZoneId> + use<> {
        (0..self.zones.len()).map(ZoneId)
    }

    pub fn zone_of(&self, id: NodeId) -> Option<ZoneId> {
        self.candidates.get(&id).map(|candidate| candidate.zone)
    }

    pub fn is_in(&self, id: NodeId, zone: Option<ZoneId>) -> bool {
        zone.is_none() || self.zones.len() == 1 || self.zone_of(id) == zone
    }

    pub fn slots_in(&self, zone: ZoneId) -> u32 {
        self.zones[zone.0].slots
    }

    /// Attempts for each slot.
    pub fn load_in(&self, zone: ZoneId) -> f64 {
        f64::from(self.zones[zone.0].attempts) / f64::from(self.slots_in(zone).max(1))
    }

    pub fn slots(&self) -> u32 {
        self.zones.iter().map(|zone| zone.slots).sum()
    }

    pub fn workers(&self) -> usize {
        self.candidates.len()
    }

    pub fn slots_of(&self, id: NodeId) -> u32 {
        self.candidates.get(&id).map_or(0, |candidate| candidate.slots)
    }

    /// Whether a task sent to this worker would start at once, and as fast as anywhere.
    pub fn is_free(&self, id: NodeId, lane: Lane) -> bool {
        self.sound(id).is_some_and(|it| it.attempts[lane as usize] < it.slots)
    }

    /// Whether it has fewer attempts than slots, of all lanes together.
    pub fn has_spare_slot(&self, id: NodeId) -> bool {
        self.sound(id).is_some_and(|it| it.attempts.iter().sum::<u32>() < it.slots)
    }

    /// Whether neither is free, and `id` has at most one attempt more for each core. It is then worth going to for its cache.
    pub fn is_hardly_busier(&self, id: NodeId, than: NodeId, lane: Lane) -> bool {
        let load = |it: &Candidate| it.load(it.attempts[lane as usize]);
        let both = self.sound(id).map(load).zip(self.candidates.get(&than).map(load));
        both.is_some_and(|(own, other)| other >= FULL_LOAD && own <= other + FULL_LOAD)
    }

    /// How many times over its slots would be filled by its attempts and so many more, before the last of them starts.
    pub fn rounds_ahead_of(&self, id: NodeId, more: u32) -> Option<u64> {
        self.sound(id).map(|it| ((it.attempts.iter().sum::<u32>() + more).saturating_sub(1) / it.slots).into())
    }

    /// Whether it takes tasks, and is neither shunned for its risk nor slow to answer.
    pub fn is_sound(&self, id: NodeId) -> bool {
        self.sound(id).is_some()
    }

    /// Returns its attempts of all lanes and coordinators.
    pub fn attempts_on(&self, id: NodeId) -> u32 {
        self.candidates.get(&id).map_or(0, |it| it.attempts.iter().sum())
    }

    fn sound(&self, id: NodeId) -> Option<&Candidate> {
        self.candidates.get(&id).filter(|it| !self.is_shunned(it) && !it.warming)
    }

    fn is_shunned(&self, candidate: &Candidate) -> bool {
        candidate.at_risk && self.zones[candidate.zone.0].shuns_risk()
    }

    /// The workers whose caches should hold the data with this key, best first. A join or a leave moves few keys.
    pub fn homes(&self, affinity: u64, zone: Option<ZoneId>) -> impl Iterator<Item = NodeId> {
        let point = hash::mix(affinity, 0);
        let homes = self.ring.range(point..).chain(self.ring.range(..point)).map(|(_, &id)| id);
        homes.filter(move |&id| self.is_in(id, zone))
    }

    /// Those of the first `count` homes that are not shunned for their risk, if there are any. One may be named twice.
    pub fn safe_homes(&self, affinity: u64, zone: Option<ZoneId>, count: usize) -> Vec<NodeId> {
        let mut homes: Vec<_> = self.homes(affinity, zone.filter(|&it| self.slots_in(it) > 0)).take(count).collect();
        if homes.iter().any(|id| !self.is_shunned(&self.candidates[id])) {
            homes.retain(|id| !self.is_shunned(&self.candidates[id]));
        }
        homes
    }

    /// The first few `homes` in the zone of `worker`, but for itself. If that one is new, the first of them was the home before it came.
    pub fn other_homes(&self, affinity: u64, worker: NodeId) -> Vec<NodeId> {
        let mut others = Vec::new();
        for id in self.homes(affinity, self.zone_of(worker)).take(SEARCH_LIMIT) {
            if id != worker && !others.contains(&id) && !self.candidates[&id].warming {
                others.push(id);
            }
            if others.len() == OTHER_HOMES {
                break;
            }
        }
        others
    }

    /// Returns the least busy workers of that zone, or else of each, without those that are shunned for their risk.
    pub fn least_busy_few(&self, zone: Option<ZoneId>, lane: Lane) -> impl Iterator<Item = NodeId> {
        self.zone_or_all(zone).iter().flat_map(move |zone| {
            let ranks = zone.ranked[lane as usize].iter().take(FEW);
            ranks.filter(|&&(at_risk, ..)| !(at_risk && zone.shuns_risk())).map(|&(.., id)| id)
        })
    }

    fn zone_or_all(&self, zone: Option<ZoneId>) -> &[Zone] {
        zone.map_or(&self.zones[..], |zone| &self.zones[zone.0..=zone.0])
    }

    /// Of that zone, or else of all.
    pub fn least_busy(
        &self,
        zone: Option<ZoneId>,
        lane: Lane,
        shuns_risk: bool,
        allowed: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        // Those at risk come last, and in a large zone a search from the front would never reach them.
        let best = self.zone_or_all(zone).iter().filter_map(|zone| {
            let (ranked, shuns_risk) = (&zone.ranked[lane as usize], shuns_risk && zone.shuns_risk());
            let will_do = |&&(at_risk, .., id): &&Rank| !(at_risk && shuns_risk) && allowed(id);
            let first_at_risk = (true, 0, 0, 0, NodeId::new(Role::Worker, 0));
            let safe = ranked.range(..first_at_risk).take(SEARCH_LIMIT);
            safe.chain(ranked.range(first_at_risk..).take(SEARCH_LIMIT)).find(will_do)
        });
        best.min().map(|&(.., id)| id)
    }
}

fn ring_points(id: NodeId) -> impl Iterator<Item = u64> {
    (0..RING_POINTS).map(move |point| hash::mix(id.number(), point))
}
