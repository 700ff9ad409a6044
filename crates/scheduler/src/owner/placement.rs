//! Which worker gets a task.
//!
//! Coordinators push, but never far: each fills only the slots that it believes to be free, and may keep one attempt
//! waiting on a worker that others have filled. The worker alone decides the order in which its queue runs. Each
//! class has a lane of its own, so that a dashboard never waits for a long query's task to end.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_protocol::{Class, Load, NodeId};

use crate::hash;
use crate::policy::attempts_per_slot;

/// Points on the hash ring for each worker. More would even out the shares, and cost more at each join and leave.
const RING_POINTS: u64 = 64;
/// How far down the list of the least busy workers to look for one that has room.
const SEARCH_LIMIT: usize = 32;
/// A scan goes to one of the first three homes of its data if it can, so two besides its own may well have it.
const OTHER_HOMES: usize = 2;
/// The load of a worker with an attempt in every slot. It is fine enough to compare workers of different sizes.
const FULL_LOAD: u32 = 64;
/// A scan on a cold worker takes longer than one that shares a core, so such a worker counts as nearly full.
const COLD_LOAD: u32 = FULL_LOAD - 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Occupancy {
    /// This coordinator's attempts, by class.
    pub mine: [u32; 2],
    pub reported: Load,
    /// Its pool is drying up.
    pub at_risk: bool,
}

impl Occupancy {
    pub fn total(&self) -> u32 {
        self.mine[0] + self.mine[1] + self.reported.others
    }

    fn others(&self, class: Class) -> u32 {
        match class {
            Class::Dashboard => self.reported.others_dashboard,
            Class::Adhoc => self.reported.others.saturating_sub(self.reported.others_dashboard),
        }
    }
}

/// How eagerly a task is given to a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Urgency {
    Ordinary,
    /// Many more follow, so one may wait on the worker to start the moment a slot is free.
    Backlog,
    /// Readers may be waiting for it in the very slots that it needs, so their slots count as free.
    Rebuild,
    /// Every slot is taken, but by other queries, so it may share a core with one of their tasks.
    Sharing,
}

const URGENCIES: [Urgency; 4] = [Urgency::Ordinary, Urgency::Backlog, Urgency::Rebuild, Urgency::Sharing];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Candidate {
    slots: u32,
    occupancy: Occupancy,
}

/// Sorts the better choice first.
type Rank = (bool, u32, u32, u64, NodeId);

impl Candidate {
    fn has_room(&self, class: Class, urgency: Urgency) -> bool {
        let mine = self.occupancy.mine[class as usize];
        let share = self.slots.saturating_sub(self.occupancy.others(class)).max(1);
        match urgency {
            Urgency::Ordinary => mine < share,
            Urgency::Backlog => mine <= share,
            Urgency::Rebuild => mine.saturating_sub(self.occupancy.reported.blocked) <= self.slots,
            Urgency::Sharing => self.lane_load(class) < self.slots * attempts_per_slot(class),
        }
    }

    fn lane_load(&self, class: Class) -> u32 {
        self.occupancy.mine[class as usize] + self.occupancy.others(class)
    }

    fn rank(&self, class: Class, id: NodeId, salt: u64) -> Rank {
        let cold = if self.occupancy.reported.warming { COLD_LOAD } else { 0 };
        let per_slot = |load: u32| load.saturating_mul(FULL_LOAD) / self.slots + cold;
        let (lane, all) = (per_slot(self.lane_load(class)), per_slot(self.occupancy.total()));
        // The salt keeps coordinators from all breaking ties in favour of the same worker.
        (self.occupancy.at_risk, lane, all, hash::mix(salt, id.number()), id)
    }
}

/// The workers that take tasks.
#[derive(Debug)]
pub(super) struct Placement {
    salt: u64,
    candidates: BTreeMap<NodeId, Candidate>,
    /// Those with room, by class and urgency.
    with_room: [[BTreeSet<Rank>; URGENCIES.len()]; 2],
    ring: BTreeMap<u64, NodeId>,
    slots: u32,
    safe_workers: usize,
}

impl Placement {
    pub fn new(me: NodeId) -> Self {
        Self {
            salt: me.number(),
            candidates: BTreeMap::new(),
            with_room: Default::default(),
            ring: BTreeMap::new(),
            slots: 0,
            safe_workers: 0,
        }
    }

    pub fn set(&mut self, id: NodeId, slots: u32, mut occupancy: Occupancy) {
        // These change with every heartbeat and have no bearing on placement.
        (occupancy.reported.unsaved_bytes, occupancy.reported.saved_bytes) = (0, 0);
        let candidate = Candidate { slots, occupancy };
        match self.candidates.insert(id, candidate) {
            Some(before) if before == candidate => return,
            Some(before) => self.unlist(id, before),
            None => self.ring.extend(ring_points(id).map(|point| (point, id))),
        }
        self.slots += slots;
        self.safe_workers += usize::from(!occupancy.at_risk);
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

    fn unlist(&mut self, id: NodeId, candidate: Candidate) {
        self.slots -= candidate.slots;
        self.safe_workers -= usize::from(!candidate.occupancy.at_risk);
        self.each_list(id, candidate, |list, rank| list.remove(&rank));
    }

    fn each_list(&mut self, id: NodeId, candidate: Candidate, change: fn(&mut BTreeSet<Rank>, Rank) -> bool) {
        for class in [Class::Dashboard, Class::Adhoc] {
            let rank = candidate.rank(class, id, self.salt);
            for urgency in URGENCIES.into_iter().filter(|&urgency| candidate.has_room(class, urgency)) {
                change(&mut self.with_room[class as usize][urgency as usize], rank);
            }
        }
    }

    pub fn slots(&self) -> u32 {
        self.slots
    }

    pub fn workers(&self) -> usize {
        self.candidates.len()
    }

    pub fn has_any_room(&self, class: Class) -> bool {
        self.with_room[class as usize].iter().any(|workers| !workers.is_empty())
    }

    pub fn slots_of(&self, id: NodeId) -> u32 {
        self.candidates.get(&id).map_or(0, |candidate| candidate.slots)
    }

    /// Whether a task sent to this worker would start at once, and as fast as anywhere.
    pub fn is_free(&self, id: NodeId, class: Class) -> bool {
        let is_sound = |it: &&Candidate| !it.occupancy.at_risk && !it.occupancy.reported.warming;
        self.candidates.get(&id).filter(is_sound).is_some_and(|it| it.lane_load(class) < it.slots)
    }

    /// The workers whose caches should hold the data with this key, best first. A join or a leave moves few keys.
    pub fn homes(&self, affinity: u64) -> impl Iterator<Item = NodeId> {
        let point = hash::mix(affinity, 0);
        self.ring.range(point..).chain(self.ring.range(..point)).map(|(_, &id)| id)
    }

    /// The first of the `homes` whose pool is not drying up, if one is near.
    pub fn safe_home(&self, affinity: u64) -> Option<NodeId> {
        let safe = self.homes(affinity).take(SEARCH_LIMIT).find(|id| !self.candidates[id].occupancy.at_risk);
        safe.or_else(|| self.homes(affinity).next())
    }

    /// The first few `homes` but for `worker`. If that one is new, the first of them was the home before it came.
    pub fn other_homes(&self, affinity: u64, worker: NodeId) -> Vec<NodeId> {
        let mut others = Vec::new();
        for id in self.homes(affinity).take(SEARCH_LIMIT) {
            if id != worker && !others.contains(&id) && !self.candidates[&id].occupancy.reported.warming {
                others.push(id);
            }
            if others.len() == OTHER_HOMES {
                break;
            }
        }
        others
    }

    pub fn least_busy(&self, class: Class, urgency: Urgency, allowed: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let shuns_risk = urgency == Urgency::Rebuild && self.safe_workers > 0;
        (self.with_room[class as usize][urgency as usize].iter().take(SEARCH_LIMIT))
            .find(|&&(at_risk, .., id)| !(at_risk && shuns_risk) && allowed(id))
            .map(|&(.., id)| id)
    }
}

fn ring_points(id: NodeId) -> impl Iterator<Item = u64> {
    (0..RING_POINTS).map(move |point| hash::mix(id.number(), point))
}
