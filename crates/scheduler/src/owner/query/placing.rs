//! Which pending task of a stage goes to which worker.

use std::collections::BTreeSet;

use holdfast_protocol::{Lane, NodeId};

use super::attempts::Attempts;
use super::graph::StageState;
use crate::owner::placement::{Placement, ZoneId};
use crate::policy::WAITING_TASKS_PER_SLOT;

/// How far past the first pending task to look for one whose data is cached on a free worker.
pub(super) const AFFINITY_WINDOW: u32 = 64;
/// A scan's data is likely to be in the caches of so many of its homes, since it spills over to them when one is busy.
const WARM_HOMES: usize = 3;
/// A query that has used no more workers than this stays on them where it can: the fewer it touches, the less likely
/// it is to meet a reclaim.
const FEW_WORKERS: usize = 4;
/// How many more tasks to try if no worker suits the first. Few are particular, and each try is a search.
const OTHERS_TRIED: usize = 4;

pub(super) struct Placing<'a> {
    pub placement: &'a Placement,
    /// It has a pending task.
    pub stage: &'a StageState,
    pub attempts: &'a Attempts,
    /// The workers that the query has used.
    pub used: &'a BTreeSet<NodeId>,
    /// The zone that the stage keeps to, if any.
    pub zone: Option<ZoneId>,
    pub lane: Lane,
    /// Readers may be waiting for it.
    pub rebuild: bool,
    pub waits_for_store: bool,
    /// Many more follow, so one may wait on each worker to start the moment that another ends.
    pub has_backlog: bool,
}

impl Placing<'_> {
    /// Returns the task's index, and its worker.
    pub fn place(&self) -> Option<(u32, NodeId)> {
        let pending = self.stage.need().pending();
        let first = pending[0];
        let Some(fallback) = self.least_busy(first) else {
            // The first task may be particular about its worker, which must not hold up the others.
            let mut others = pending.iter().skip(1).take(OTHERS_TRIED);
            return others.find_map(|&index| Some((index, self.least_busy(index)?)));
        };
        // The stage's end may be waiting for it, which matters more than a warm cache.
        if self.stage.task(first).was_launched() && !self.stage.task(first).has_finished() {
            return Some((first, fallback));
        }
        self.at_home(first, fallback).or_else(|| Some((first, self.familiar(first).unwrap_or(fallback))))
    }

    fn least_busy(&self, index: u32) -> Option<NodeId> {
        let within =
            |zone| self.placement.least_busy(zone, self.lane, self.rebuild, |worker| self.suits(index, worker));
        // A task that shuns a worker may leave the zone, which may have no other.
        let rivals = self.attempts.of(self.stage.task_id(index)).map(|(_, attempt)| attempt.worker);
        let mut shunned = rivals.chain(self.stage.retries(index).failed_on());
        within(self.zone).or_else(|| shunned.any(|worker| self.placement.slots_of(worker) > 0).then(|| within(None))?)
    }

    /// A task near the front whose first home is free, or hardly busier than the worker that would get it otherwise.
    fn at_home(&self, first: u32, fallback: NodeId) -> Option<(u32, NodeId)> {
        let window = self.stage.need().pending().iter().take_while(|index| index.abs_diff(first) < AFFINITY_WINDOW);
        window.map_while(|&index| Some((index, self.homes(index).next()?))).find(|&(index, home)| {
            let will_do = home == fallback
                || self.placement.is_free(home, self.lane)
                || self.placement.is_hardly_busier(home, fallback, self.lane);
            will_do && self.suits(index, home)
        })
    }

    /// A free worker that may have the task's data, or that the query is on already.
    fn familiar(&self, index: u32) -> Option<NodeId> {
        let used = (self.used.len() <= FEW_WORKERS).then_some(self.used).into_iter().flatten().copied();
        self.homes(index).take(WARM_HOMES).chain(used).find(|&worker| self.is_ideal(index, worker))
    }

    fn homes(&self, index: u32) -> impl Iterator<Item = NodeId> {
        self.stage.definition().tasks[index as usize]
            .affinity
            .into_iter()
            .flat_map(|key| self.placement.homes(key, self.zone))
    }

    fn is_ideal(&self, index: u32, worker: NodeId) -> bool {
        self.placement.is_in(worker, self.zone)
            && self.placement.is_free(worker, self.lane)
            && self.suits(index, worker)
    }

    fn has_room(&self, worker: NodeId) -> bool {
        let slots = self.placement.slots_of(worker);
        let room =
            if self.waits_for_store { slots * WAITING_TASKS_PER_SLOT } else { slots + u32::from(self.has_backlog) };
        let paused = || self.attempts.iter().filter(|(_, it)| it.paused && it.worker == worker).count() as u32;
        let count = self.attempts.count_on(worker, self.stage.id());
        count < room || (self.rebuild && self.stage.is_result() && count - paused() < room)
    }

    /// Not beside another attempt of the same task, nor where it failed last if there is a choice.
    fn suits(&self, index: u32, worker: NodeId) -> bool {
        self.has_room(worker)
            && self.attempts.of(self.stage.task_id(index)).all(|(_, attempt)| attempt.worker != worker)
            && (self.stage.retries(index).failed_on() != Some(worker) || self.placement.workers() == 1)
    }
}
