//! Which pending task of a stage goes to which worker.

use std::collections::BTreeSet;

use holdfast_protocol::{Lane, NodeId};

use super::attempts::Attempts;
use super::graph::StageState;
use super::homes::{self, StageHomes};
use super::speculation::Estimator;
use crate::hash;
use crate::owner::placement::{Placement, ZoneId};
use crate::policy::WAITING_TASKS_PER_SLOT;

/// How far past the first pending task to look for one whose data is cached on a free worker.
const AFFINITY_WINDOW: u32 = 64;
/// A scan's data is likely to be in the caches of so many of its homes, since it spills over to them when one is busy.
const WARM_HOMES: usize = 3;
/// A query that has used no more workers than this stays on them where it can: the fewer it touches, the less likely
/// it is to meet a reclaim.
const FEW_WORKERS: usize = 4;
/// How many more tasks to try if no worker suits the first. Few are particular, and each try is a search.
const OTHERS_TRIED: usize = 4;

/// A prediction that rests on other attempts ending first is less sure, and counts this many times.
const QUEUEING_PENALTY: f64 = 1.5;

/// After failing on so many, a task goes to workers that are drawn at random. The least busy may be so for being sick.
const DRAW_AFTER: usize = 8;
const MOST_DRAWS: usize = 256;

pub(super) struct Placing<'a> {
    pub placement: &'a Placement,
    /// It has a pending task.
    pub stage: &'a StageState,
    pub homes: &'a StageHomes,
    pub attempts: &'a Attempts,
    pub estimator: Estimator<'a>,
    /// The worker that the first pending task was stolen for, if any.
    pub thief: Option<NodeId>,
    /// The workers that the query has used.
    pub used: &'a BTreeSet<NodeId>,
    /// The workers that run the stage already, if it is congested.
    pub reserved: &'a BTreeSet<NodeId>,
    /// The zone that the stage keeps to, if any.
    pub zone: Option<ZoneId>,
    pub lane: Lane,
    /// Readers may be waiting for it.
    pub rebuild: bool,
    /// An input of the stage is still being made, so it gets only the cores that nobody else wants.
    pub is_early: bool,
    /// Some of its inputs are being made again. Those attempts will have ended before this one does most of its work.
    pub lacks_inputs: bool,
    pub waits_for_store: bool,
    /// What a task would lose by running away from its home, if the stage has been finding its data in the caches.
    pub miss_us: u64,
    /// Many more follow, so one may wait on each worker to start the moment that another ends.
    pub has_backlog: bool,
}

impl Placing<'_> {
    /// Returns the task's index, and its worker.
    pub fn place(&self) -> Option<(u32, NodeId)> {
        let pending = self.stage.need().pending();
        let first = pending[0];
        let thief = self.thief.filter(|&thief| self.placement.is_sound(thief) && self.suits(first, thief));
        if let Some(worker) = thief.or_else(|| self.drawn(first)) {
            return Some((first, worker));
        }
        let Some(fallback) = self.least_busy(first) else {
            // The first task may be particular about its worker, which must not hold up the others.
            let may_differ = |&&index: &&u32| self.is_particular(first) || self.is_particular(index);
            let mut others = pending.iter().skip(1).take(OTHERS_TRIED).filter(may_differ);
            return others.find_map(|&index| Some((index, self.least_busy(index)?)));
        };
        if self.stage.task(first).has_finished() || self.stage.task(first).is_cut() {
            return Some((first, self.soonest(first).unwrap_or(fallback)));
        }
        // The stage's end may be waiting for it, which matters more than a warm cache.
        if self.stage.task(first).was_launched() && !self.stage.task(first).has_finished() {
            return Some((first, fallback));
        }
        let own = self.homes.next_of(fallback).filter(|&index| self.is_due(index) && self.suits(index, fallback));
        let at_home = own.map(|index| (index, fallback)).or_else(|| self.at_home(first, fallback));
        at_home.or_else(|| self.behind_others_at_home()).or_else(|| {
            let index = self.least_missed().filter(|&index| self.suits(index, fallback)).unwrap_or(first);
            let worker = self.familiar(index).unwrap_or(fallback);
            (!self.would_crowd(index, worker)).then_some((index, worker))
        })
    }

    /// Behind a wide stage, the first worker to come free would get all the tasks of a narrow one, and fetch for them all
    /// over its one link. It keeps to its share while the task's home is only finishing the earlier stage.
    fn would_crowd(&self, index: u32, worker: NodeId) -> bool {
        let share = self.stage.tasks().len().div_ceil(self.placement.workers()) as u32;
        let is_coming = |home| {
            self.placement.slots_of(home) > 0
                && self.attempts.count_of(home, self.stage.id()) == 0
                && !self.has_room(home)
        };
        self.attempts.count_of(worker, self.stage.id()) >= share && self.homes.of(index).is_some_and(is_coming)
    }

    fn is_due(&self, index: u32) -> bool {
        let pending = self.stage.need().pending();
        pending.binary_search(&index).is_ok() && index - pending[0] < homes::window(self.placement)
    }

    /// The next task of the worker that has most left, if even the last of them is better off waiting for its cache.
    fn behind_others_at_home(&self) -> Option<(u32, NodeId)> {
        let mean_us = self.stage.tally().mean_run_us().filter(|_| self.miss_us > 0)?;
        let (home, queue) = self.homes.longest_queue().filter(|&(home, _)| self.placement.is_in(home, self.zone))?;
        // Those that are running are half done.
        let wait_us = (self.placement.rounds_ahead_of(home, queue.len() as u32)? * mean_us).saturating_sub(mean_us / 2);
        let next = queue[0];
        (wait_us < self.miss_us && self.is_due(next) && self.is_allowed(next, home)).then_some((next, home))
    }

    /// The task that its home would come to last, and so is least likely to have fetched anything for.
    fn least_missed(&self) -> Option<u32> {
        // Until the stage's end is in sight, the first task is the one that holds up the others.
        self.stage.need().pending().back().filter(|&&last| self.is_due(last))?;
        self.homes.longest_queue()?.1.back().copied().filter(|&index| self.is_due(index))
    }

    /// Returns the worker that would end a rebuild first, since every reader waits for the last of them. Attempts of later
    /// stages do not count, as they are among those that wait. A piece may wait its turn on a full worker, if that is much the
    /// sooner.
    fn soonest(&self, index: u32) -> Option<NodeId> {
        let is_piece = self.stage.task(index).is_cut();
        let ahead = |worker| match self.lacks_inputs {
            true => self.attempts.count_of(worker, self.stage.id()),
            false => self.attempts.count_on(worker, self.stage.id()),
        };
        let is_half_free = |worker| 2 * ahead(worker) < self.placement.slots_of(worker);
        let has_room = |worker| self.has_room(worker) || (self.lacks_inputs && is_half_free(worker));
        let will_do = |&worker: &NodeId| self.is_allowed(index, worker) && (is_piece || has_room(worker));
        let rank = |&worker: &NodeId| {
            let ahead = ahead(worker);
            let end_s = self.estimator.end_behind(worker, ahead);
            let end_s = if has_room(worker) { end_s } else { end_s * QUEUEING_PENALTY };
            (!self.placement.is_sound(worker), (end_s * 1e3) as u64, ahead)
        };
        self.placement.least_busy_few(self.zone, self.lane).filter(will_do).min_by_key(rank)
    }

    fn least_busy(&self, index: u32) -> Option<NodeId> {
        self.drawn(index).or_else(|| self.least_busy_near(index))
    }

    /// With room or not: under load, only the sick have any.
    fn drawn(&self, index: u32) -> Option<NodeId> {
        let first = self.stage.retries(index).tried().get(..DRAW_AFTER)?[0];
        let mut draws = self.placement.homes(hash::mix(first.number(), index.into()), None).take(MOST_DRAWS);
        draws.find(|&worker| self.is_allowed(index, worker))
    }

    fn least_busy_near(&self, index: u32) -> Option<NodeId> {
        let within =
            |zone, shuns_risk| self.placement.least_busy(zone, self.lane, shuns_risk, |it| self.suits(index, it));
        // A task that shuns a worker may leave the zone, or go to one that is at risk. There may be no other.
        let retries = self.stage.retries(index);
        let mut shunned = self.rivals(index).chain(retries.failed_on()).chain(retries.tried().iter().copied());
        within(self.zone, self.rebuild).or_else(|| {
            shunned.find(|&worker| self.placement.slots_of(worker) > 0)?;
            within(None, self.rebuild).or_else(|| within(None, false))
        })
    }

    /// A task near the front whose home is free, or hardly busier than the worker that would get it otherwise.
    fn at_home(&self, first: u32, fallback: NodeId) -> Option<(u32, NodeId)> {
        let window = self.stage.need().pending().iter().take_while(|index| index.abs_diff(first) < AFFINITY_WINDOW);
        // Pieces come after the whole tasks, so that they even out the workers.
        let whole = window.filter(|&&index| !self.stage.task(index).is_cut());
        whole.map_while(|&index| Some((index, self.homes.of(index)?))).find(|&(index, home)| {
            let will_do = home == fallback
                || self.placement.is_free(home, self.lane)
                || self.placement.is_hardly_busier(home, fallback, self.lane);
            will_do && self.placement.is_in(home, self.zone) && self.suits(index, home)
        })
    }

    /// A free worker that may have the task's data, or that the query is on already.
    fn familiar(&self, index: u32) -> Option<NodeId> {
        let used = (self.used.len() <= FEW_WORKERS).then_some(self.used).into_iter().flatten().copied();
        self.ring(index).take(WARM_HOMES).chain(used).find(|&worker| self.is_ideal(index, worker))
    }

    fn ring(&self, index: u32) -> impl Iterator<Item = NodeId> {
        self.stage.definition().tasks[index as usize]
            .affinity
            .into_iter()
            .flat_map(|key| self.placement.homes(key, self.zone))
    }

    fn is_ideal(&self, index: u32, worker: NodeId) -> bool {
        self.placement.is_in(worker, self.zone)
            && self.placement.is_free(worker, self.lane)
            && !self.placement.is_surplus(worker)
            && self.suits(index, worker)
    }

    fn has_room(&self, worker: NodeId) -> bool {
        let slots = self.placement.slots_of(worker);
        if self.reserved.contains(&worker) {
            return false;
        } else if self.is_early {
            return self.placement.attempts_on(worker) < slots;
        }
        let room =
            if self.waits_for_store { slots * WAITING_TASKS_PER_SLOT } else { slots + u32::from(self.has_backlog) };
        let paused = || self.attempts.iter().filter(|(_, it)| it.paused && it.worker == worker).count() as u32;
        let count = self.attempts.count_on(worker, self.stage.id());
        count < room || (self.rebuild && self.stage.is_result() && count - paused() < room)
    }

    fn suits(&self, index: u32, worker: NodeId) -> bool {
        self.has_room(worker) && self.is_allowed(index, worker)
    }

    /// The workers that are already making what the task's next attempt would.
    fn rivals(&self, index: u32) -> impl Iterator<Item = NodeId> {
        self.attempts.rivals(self.stage.task_id(index), self.stage.need().next_piece(index)).map(|it| it.worker)
    }

    fn is_particular(&self, index: u32) -> bool {
        let retries = self.stage.retries(index);
        retries.failed_on().is_some() || !retries.tried().is_empty() || self.rivals(index).next().is_some()
    }

    /// Not beside another attempt of the same task, nor where it has failed if there is a choice.
    fn is_allowed(&self, index: u32, worker: NodeId) -> bool {
        let retries = self.stage.retries(index);
        let rivals = || self.rivals(index);
        let last = retries.failed_on();
        let shuns = |earlier: &[NodeId]| {
            let shunned = || earlier.iter().copied().chain(last);
            let excluded = || rivals().chain(shunned()).filter(|&it| self.placement.slots_of(it) > 0);
            shunned().any(|it| it == worker) && BTreeSet::from_iter(excluded()).len() < self.placement.workers()
        };
        rivals().all(|rival| rival != worker) && !shuns(retries.tried()) && !shuns(&[])
    }
}
