//! Which worker is meant to run each task of a scan, because it has the task's data or can be fetching it already.
//!
//! The hash ring alone gives some workers twice the tasks of others, and where the surplus then runs is a matter of
//! chance, so that no cache keeps it. Homes are the ring with bounded loads instead: a task passes over workers that
//! have their share. Every coordinator finds the same homes for the same cut of a table, with no memory of earlier queries.
//! Within one query, data that has gone to another worker has its home there from then on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use holdfast_protocol::{Forecast, NodeId, StageId};

use super::graph::StageState;
use crate::owner::placement::{Placement, ZoneId};

/// A task of this size keeps a link busy for longer than a miss in the cache costs, so it is not put beside another while
/// some worker has none. Smaller ones fill a worker's slots first, and so keep their homes in more of the ways to cut a table.
const LINK_FILLING_BYTES: u64 = 8 << 20;

/// Tasks are launched in order but for this many, so that each worker has a choice of its own.
pub(super) fn window(placement: &Placement) -> u32 {
    (4 * placement.slots()).max(64)
}

#[derive(Debug, Default)]
pub(super) struct Homes {
    /// Until the first launch.
    forecasts: Vec<Forecast>,
    /// By affinity: the worker that was last given such a task, or told to expect one.
    places: BTreeMap<u64, Place>,
    stages: BTreeMap<StageId, StageHomes>,
}

#[derive(Clone, Copy, Debug)]
struct Place {
    worker: NodeId,
    reads_ahead: bool,
}

#[derive(Debug, Default)]
pub(super) struct StageHomes {
    by_task: Vec<Option<NodeId>>,
    /// Each worker's tasks that have never been launched, in order. None is empty.
    queues: BTreeMap<NodeId, VecDeque<u32>>,
    /// The length of each queue. The longest is asked for with each launch.
    lengths: BTreeSet<(usize, NodeId)>,
}

impl Homes {
    pub fn expect(&mut self, forecasts: Vec<Forecast>) {
        self.forecasts = forecasts;
    }

    /// Deals the forecasts out, once. A worker with no slot to spare has no idle link either, and may never get the tasks.
    pub fn take_forecasts(&mut self, placement: &Placement, zone: Option<ZoneId>) -> BTreeMap<NodeId, Vec<Forecast>> {
        let mut dealt = BTreeMap::<NodeId, Vec<Forecast>>::new();
        for Forecast { spec, tasks, task_bytes } in std::mem::take(&mut self.forecasts) {
            let keys: Vec<_> = tasks.iter().map(|task| Some(task.affinity)).collect();
            let mut own = BTreeMap::<NodeId, Vec<_>>::new();
            for (task, home) in tasks.into_iter().zip(self.assign(placement, zone, &keys, task_bytes)) {
                if let Some(worker) = home.filter(|&home| placement.has_spare_slot(home)) {
                    self.places.insert(task.affinity, Place { worker, reads_ahead: true });
                    own.entry(worker).or_default().push(task);
                }
            }
            for (worker, tasks) in own {
                dealt.entry(worker).or_default().push(Forecast { spec: spec.clone(), tasks, task_bytes });
            }
        }
        dealt
    }

    /// They are found when a stage is first asked about, and stay as they are when workers come and go.
    pub fn of(&mut self, placement: &Placement, zone: Option<ZoneId>, stage: &StageState) -> &StageHomes {
        if !self.stages.contains_key(&stage.id()) {
            let definition = stage.definition();
            let keys: Vec<_> = definition.tasks.iter().map(|task| task.affinity).collect();
            let by_task = self.assign(placement, zone, &keys, definition.scan_bytes / keys.len() as u64);
            let mut queues = BTreeMap::<_, VecDeque<_>>::new();
            // Pages are published in the order of their tasks, so those of a result start in that order.
            let queued =
                (0..).zip(&by_task).filter(|&(index, _)| !stage.is_result() && !stage.task(index).was_launched());
            for (index, home) in queued.filter_map(|(index, home)| Some((index, (*home)?))) {
                queues.entry(home).or_default().push_back(index);
            }
            let lengths = queues.iter().map(|(&worker, queue)| (queue.len(), worker)).collect();
            self.stages.insert(stage.id(), StageHomes { by_task, queues, lengths });
        }
        &self.stages[&stage.id()]
    }

    /// Returns the task's affinity and another worker, if that one is reading ahead for it in vain.
    pub fn note_launch(&mut self, stage: &StageState, index: u32, worker: NodeId) -> Option<(u64, NodeId)> {
        self.stages.entry(stage.id()).and_modify(|homes| homes.dequeue(index));
        let key = stage.definition().tasks[index as usize].affinity?;
        let place = self.places.entry(key).or_insert(Place { worker, reads_ahead: false });
        if place.worker == worker {
            return None;
        }
        let before = std::mem::replace(place, Place { worker, reads_ahead: false });
        before.reads_ahead.then_some((key, before.worker))
    }

    fn assign(
        &self,
        placement: &Placement,
        zone: Option<ZoneId>,
        keys: &[Option<u64>],
        task_bytes: u64,
    ) -> Vec<Option<NodeId>> {
        // A scan leaves the surplus workers alone if the others can start all its tasks at once, and as fast.
        let fits = |&(workers, slots): &(u32, u32)| {
            keys.len() <= if task_bytes < LINK_FILLING_BYTES { slots } else { workers } as usize
        };
        let kept_slots = placement.kept(zone).filter(fits).map(|(_, slots)| slots);
        let all_slots = kept_slots.unwrap_or(zone.map_or(placement.slots(), |zone| placement.slots_in(zone))).max(1);
        let mut homes = Vec::with_capacity(keys.len());
        for keys in keys.chunks(window(placement) as usize) {
            let mut counts = BTreeMap::<NodeId, u64>::new();
            let share = |worker| {
                let is_left_alone = kept_slots.is_some() && placement.is_surplus(worker);
                let slots = if is_left_alone { 0 } else { u64::from(placement.slots_of(worker)) };
                let even = (keys.len() as u64 * slots).div_ceil(all_slots.into());
                if task_bytes < LINK_FILLING_BYTES { even.max(slots) } else { even }
            };
            for &key in keys {
                let known = key.and_then(|key| self.places.get(&key)).map(|place| place.worker);
                let has_room = |worker: &NodeId| counts.get(worker).copied().unwrap_or(0) < share(*worker);
                let home = known.filter(|&worker| placement.slots_of(worker) > 0 && placement.is_in(worker, zone));
                let home = home.or_else(|| placement.homes(key?, zone).find(has_room));
                counts.extend(home.map(|home| (home, counts.get(&home).map_or(1, |count| count + 1))));
                homes.push(home);
            }
        }
        homes
    }
}

impl StageHomes {
    pub fn of(&self, index: u32) -> Option<NodeId> {
        self.by_task[index as usize]
    }

    pub fn next_of(&self, worker: NodeId) -> Option<u32> {
        self.queues.get(&worker)?.front().copied()
    }

    /// The worker that has most left to do, with its tasks.
    pub fn longest_queue(&self) -> Option<(NodeId, &VecDeque<u32>)> {
        self.lengths.last().map(|(_, worker)| (*worker, &self.queues[worker]))
    }

    fn dequeue(&mut self, index: u32) {
        if let Some(home) = self.of(index)
            && let Some(queue) = self.queues.get_mut(&home)
            && let Ok(at) = queue.binary_search(&index)
        {
            self.lengths.remove(&(queue.len(), home));
            queue.remove(at);
            if queue.is_empty() {
                self.queues.remove(&home);
            } else {
                self.lengths.insert((queue.len(), home));
            }
        }
    }
}
