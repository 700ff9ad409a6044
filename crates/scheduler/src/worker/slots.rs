//! Which queued attempt runs next.
//!
//! Each class has a lane with all the worker's slots, and the lanes share the cores. An attempt that waits for a lost
//! input gives up its slot, so it can never starve the rebuild that it waits for.
//!
//! The attempts of a long ad hoc query run in the background, which has a limit of its own. Nobody knows beforehand
//! which queries are long, so an attempt can get there while it runs.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{AttemptId, Class, Failure, Launch, Output, QueryId, ToCoordinator};

use super::local_query::{Held, Job};
use super::{Action, Worker};
use crate::Time;
use crate::policy::{TASKS_PER_SLOT, attempts_per_slot};

/// Coordinators send little more than there is room for, so this is reached only if there are very many of them.
const QUEUED_PER_SLOT: usize = 32;

/// Each doubling of the task time that an ad hoc query has had counts as arriving this much later. So a short query
/// goes first, and a long one waits a few seconds at most.
const HANDICAP_PER_DOUBLING_MS: u64 = 200;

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
    pub fn check_invariants<'a>(&self, jobs: impl Iterator<Item = &'a Job>) {
        let mut counted = [(0, 0); 2];
        for job in jobs {
            let (queued, active) = &mut counted[job.class as usize];
            *queued += usize::from(job.started.is_none());
            *active += u32::from(job.is_active());
        }
        assert_eq!(self.lanes.each_ref().map(|lane| (lane.queue.len(), lane.active)), counted, "slots are miscounted");
    }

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
        let Some(local) = self.queries.get_mut(&query) else { return };
        if local.jobs.contains_key(&id) || local.outputs.contains_key(&id) {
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
            spilling: launch.spill_level > 0,
            foreground: launch.foreground_ms.map(|ms| Duration::from_millis(ms.into())),
            started: None,
            blocked: false,
        };
        local.jobs.insert(id, job);
        local.deadline = Some(self.now + Duration::from_millis(launch.time_left_ms));
        local.spare.remove(&id.task.stage);
        let turn = match context.class {
            Class::Dashboard => 0,
            Class::Adhoc => {
                self.now.as_micros() / 1000 + u64::from((launch.service_ms + 1).ilog2()) * HANDICAP_PER_DOUBLING_MS
            }
        };
        lane.queue.insert((!launch.rebuild, turn, context.ledger_time_us, query, id), Box::new(launch));
    }

    pub(super) fn start_queued(&mut self) {
        for class in [Class::Dashboard, Class::Adhoc] {
            while let Some(next) = self.next_to_start(class) {
                let lane = &mut self.slots.lanes[class as usize];
                let Some(((.., query, id), launch)) = lane.queue.remove_entry(&next) else { break };
                lane.active += 1;
                let job = self.queries.get_mut(&query).and_then(|local| local.jobs.get_mut(&id));
                job.expect("a queued attempt has a job").started = Some(self.now);
                self.actions.push(Action::Start { query, launch });
            }
        }
    }

    fn next_to_start(&self, class: Class) -> Option<Priority> {
        let (lane, slots) = (&self.slots.lanes[class as usize], self.info.slots);
        let is_held_back = |query: &QueryId| class == Class::Adhoc && self.saver.holds_back(query);
        let active = |query: &QueryId| self.queries[query].jobs.values().filter(|job| job.is_active()).count();
        let all_active = || self.queries.values().flat_map(|it| it.jobs.values()).filter(|job| job.is_active());
        let in_background = LazyCell::new(|| all_active().filter(|job| job.is_in_background(self.now)).count() as u32);
        let fits = |launch: &Launch, extra: u32| {
            let alike = match (class, launch.foreground_ms) {
                (Class::Dashboard, _) => lane.active,
                (Class::Adhoc, Some(0)) => *in_background,
                (Class::Adhoc, _) => lane.active - *in_background,
            };
            alike < slots * TASKS_PER_SLOT + extra && lane.active < slots * attempts_per_slot(class) + extra
        };
        // An attempt that ran out of memory before gets a slot to itself.
        let has_spilling = || all_active().any(|job| job.spilling);
        let may_start = |query: &QueryId, launch: &Launch| match launch {
            // One more than there is room for, in case the readers have yet to notice that they are blocked.
            Launch { rebuild: true, .. } if fits(launch, 1) && active(query) <= slots as usize => true,
            _ if is_held_back(query) || !fits(launch, 0) => false,
            _ => lane.active < slots || (launch.spill_level == 0 && active(query) < slots as usize && !has_spilling()),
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
        let findable = output.saved && output.pages.is_none();
        let held =
            Held { output: output.clone(), findable, since, durability, depth, requested: false, not_before: now };
        self.queries.get_mut(query).expect("it had a job").outputs.insert(output.id, held);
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
        let job = self.queries.get_mut(query).and_then(|local| local.jobs.get_mut(&attempt));
        if let Some(job) = job.filter(|job| job.started.is_some() && job.blocked != blocked) {
            job.blocked = blocked;
            let active = &mut self.slots.lanes[job.class as usize].active;
            *active = if blocked { *active - 1 } else { *active + 1 };
        }
    }

    pub(super) fn take_job(&mut self, query: &QueryId, id: AttemptId) -> Option<Job> {
        let job = self.queries.get_mut(query)?.jobs.remove(&id)?;
        self.slots.release(query, id, &job);
        Some(job)
    }
}
