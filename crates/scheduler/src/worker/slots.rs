//! Which queued attempt runs next.
//!
//! Each class has a lane with all the worker's slots, and the lanes share the cores. An attempt that waits for a lost
//! input gives up its slot, so it can never starve the rebuild that it waits for.
//!
//! The attempts of a long ad hoc query run in the background, which has places of its own. Nobody knows beforehand
//! which queries are long, so an attempt can get there while it runs.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{AttemptId, Class, Failure, Launch, Output, QueryId, ToCoordinator};

use super::tenant::{Held, Job};
use super::{Action, Worker};
use crate::Time;

/// Coordinators send little more than there is room for, so this is reached only if there are very many of them.
const QUEUED_PER_SLOT: usize = 32;

/// Tasks of different queries may share a slot. They spend much of their time waiting for the store and for peers, and
/// a short query should not have to wait for a long one's task to end.
const TASKS_PER_SLOT: u32 = 2;

/// The foreground and the background together. This bounds the memory that a lane's tasks can take.
pub fn places_per_slot(class: Class) -> u32 {
    match class {
        Class::Dashboard => TASKS_PER_SLOT,
        Class::Adhoc => 2 * TASKS_PER_SLOT,
    }
}

/// Rebuilds come first; then, of ad hoc queries, the one that has had the least; then the oldest query.
type Priority = (bool, u64, i64, QueryId, AttemptId);

#[derive(Debug, Default)]
struct Lane {
    queue: BTreeMap<Priority, Box<Launch>>,
    /// Running and not blocked.
    active: u32,
}

#[derive(Debug, Default)]
pub(super) struct Slots {
    /// By class.
    lanes: [Lane; 2],
}

impl Slots {
    pub fn release(&mut self, query: &QueryId, id: AttemptId, job: &Job) {
        let lane = &mut self.lanes[job.class as usize];
        match job.started {
            None => lane.queue.retain(|(.., queued_query, queued), _| !(*queued == id && queued_query == query)),
            Some(_) => lane.active -= u32::from(!job.blocked),
        }
    }
}

impl Worker {
    pub(super) fn enqueue(&mut self, query: QueryId, launch: Launch) {
        let (id, context) = (launch.id, &launch.context);
        let Some(tenant) = self.tenants.get_mut(&query) else { return };
        if tenant.jobs.contains_key(&id) || tenant.outputs.contains_key(&id) {
            return;
        }
        let lane = &mut self.slots.lanes[context.class as usize];
        if self.drain.is_some() || lane.queue.len() >= QUEUED_PER_SLOT * self.info.slots as usize {
            return self.report(&query, |query| ToCoordinator::Failed {
                query,
                attempt: id,
                failure: Failure::Returned,
            });
        }
        let job = Job {
            basis: launch.basis,
            class: context.class,
            durability: context.durability,
            depth: launch.depth,
            expected_ms: launch.expected_ms,
            frugal: launch.frugality > 0,
            foreground: launch.foreground_ms.map(|ms| Duration::from_millis(ms.into())),
            started: None,
            blocked: false,
        };
        tenant.jobs.insert(id, job);
        tenant.spare.remove(&id.task.stage);
        // Coarse steps, and time spent in the queue counts too, so that a long query is slowed but never starved.
        let handicap_ms =
            if context.class == Class::Adhoc { u64::from((launch.service_ms + 1).ilog2()) * 200 } else { 0 };
        let turn = if context.class == Class::Adhoc { self.now.as_micros() / 1000 + handicap_ms } else { 0 };
        lane.queue.insert((!launch.rebuild, turn, context.accepted_at_us, query, id), Box::new(launch));
    }

    pub(super) fn start_queued(&mut self) {
        for class in [Class::Dashboard, Class::Adhoc] {
            while let Some(next) = self.next_to_start(class) {
                let lane = &mut self.slots.lanes[class as usize];
                let Some(((.., query, id), launch)) = lane.queue.remove_entry(&next) else { break };
                lane.active += 1;
                let job = self.tenants.get_mut(&query).and_then(|tenant| tenant.jobs.get_mut(&id));
                job.expect("a queued attempt has a job").started = Some(self.now);
                self.actions.push(Action::Start { query, launch });
            }
        }
    }

    fn next_to_start(&self, class: Class) -> Option<Priority> {
        let (lane, slots) = (&self.slots.lanes[class as usize], self.info.slots);
        let is_held_back = |query: &QueryId| class == Class::Adhoc && self.saver.holds_back(query);
        let active = |query: &QueryId| self.tenants[query].jobs.values().filter(|job| job.is_active()).count();
        let all_active = || self.tenants.values().flat_map(|it| it.jobs.values()).filter(|job| job.is_active());
        let in_background = LazyCell::new(|| all_active().filter(|job| job.is_in_background(self.now)).count() as u32);
        let fits = |launch: &Launch, extra: u32| {
            let alike = match (class, launch.foreground_ms) {
                (Class::Dashboard, _) => lane.active,
                (Class::Adhoc, Some(0)) => *in_background,
                (Class::Adhoc, _) => lane.active - *in_background,
            };
            alike < slots * TASKS_PER_SLOT + extra && lane.active < slots * places_per_slot(class) + extra
        };
        // An attempt that ran out of memory before gets a slot to itself.
        let has_frugal = || all_active().any(|job| job.frugal);
        let may_start = |query: &QueryId, launch: &Launch| match launch {
            // One more than there is room for, in case the readers have yet to notice that they are blocked.
            Launch { rebuild: true, .. } if fits(launch, 1) && active(query) <= slots as usize => true,
            _ if is_held_back(query) || !fits(launch, 0) => false,
            _ => lane.active < slots || (launch.frugality == 0 && active(query) < slots as usize && !has_frugal()),
        };
        lane.queue.iter().find(|((.., query, _), launch)| may_start(query, launch)).map(|(next, _)| next.clone())
    }

    pub fn handle_finished(&mut self, now: Time, query: &QueryId, mut output: Output) {
        self.set_time(now);
        output.saved |= output.pages.is_some();
        let Some(job) = self.take_job(query, output.id) else {
            return self.actions.push(Action::Discard { query: query.clone(), attempt: output.id });
        };
        let (since, Job { durability, depth, .. }) = (job.started.unwrap_or(now), job);
        let held = Held { output: output.clone(), since, durability, depth, requested: false, not_before: now };
        self.tenants.get_mut(query).expect("it had a job").outputs.insert(output.id, held);
        self.saver.note_output(output.stored_bytes, self.drain.is_some(), &self.settings);
        self.report(query, |query| ToCoordinator::Finished { query, output });
    }

    pub fn handle_failed(&mut self, now: Time, query: &QueryId, attempt: AttemptId, failure: Failure) {
        self.set_time(now);
        if self.take_job(query, attempt).is_some() {
            self.report(query, |query| ToCoordinator::Failed { query, attempt, failure });
        }
    }

    /// The attempt can do nothing but wait for a lost input, or can go on again.
    pub fn handle_blocked(&mut self, now: Time, query: &QueryId, attempt: AttemptId, blocked: bool) {
        self.set_time(now);
        let job = self.tenants.get_mut(query).and_then(|tenant| tenant.jobs.get_mut(&attempt));
        if let Some(job) = job.filter(|job| job.started.is_some() && job.blocked != blocked) {
            job.blocked = blocked;
            let active = &mut self.slots.lanes[job.class as usize].active;
            *active = if blocked { *active - 1 } else { *active + 1 };
        }
    }

    pub(super) fn take_job(&mut self, query: &QueryId, id: AttemptId) -> Option<Job> {
        let job = self.tenants.get_mut(query)?.jobs.remove(&id)?;
        self.slots.release(query, id, &job);
        Some(job)
    }
}
