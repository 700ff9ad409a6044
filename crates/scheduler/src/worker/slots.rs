//! An attempt's time on a worker, from its launch to its report. `places` says when it starts.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{
    AttemptId, ErrorCode, Failure, Lane, Launch, NodeId, Output, QueryId, Repeatability, TaskMetrics, ToCoordinator,
};
use holdfast_sharing::Priority;

use super::local_query::{Held, Job};
use super::{Action, Worker};
use crate::Time;
use crate::policy::MAX_SPILL_LEVEL;

/// An attempt's progress is reported with each heartbeat at first, when it says most about the size of its query.
const PROGRESS_PARTS_OF_AGE: u32 = 4;
const RAREST_PROGRESS: Duration = Duration::from_millis(900);

/// Of one query, the latest so many are kept for its next owner.
const MOST_PANICS: usize = 16;

impl Worker {
    pub(super) fn enqueue(&mut self, query: QueryId, launch: Launch) {
        let (id, context) = (launch.id, &launch.context);
        let Some(local) = self.queries.get_mut(&query) else { return };
        if local.jobs.contains_key(&id) || local.outputs.contains_key(&id) {
            return;
        }
        let priority = Priority::of_attempt(context, launch.standing, id);
        if self.drain.is_some() || self.queue.is_full(priority.lane, self.info.slots) {
            return self.report(&query, |query| ToCoordinator::Failed {
                query,
                attempt: id,
                failure: Failure::Returned,
            });
        }
        let job = Job {
            piece: launch.piece,
            basis: launch.basis,
            standing: launch.standing,
            priority,
            durability: context.durability,
            depth: launch.depth,
            breadth: launch.breadth,
            expected_ms: launch.expected_ms,
            waits_for_store: launch.waits_for_store,
            spilling: launch.spill_level > 0,
            is_last_try: launch.spill_level >= MAX_SPILL_LEVEL,
            is_volatile: launch.repeatability == Repeatability::Volatile,
            scan_key: launch.task.scan_key,
            rides: false,
            arrived: self.now,
            started: None,
            blocked_since: None,
            paused_since: None,
            parked: false,
            held_bytes: 0,
            metrics: TaskMetrics::default(),
            reported: self.now,
        };
        local.jobs.insert(id, job);
        local.deadline = Some(self.now + Duration::from_millis(launch.time_left_ms));
        local.spare.remove(&id.task.stage);
        self.queue.push(query, priority, launch);
    }

    pub(super) fn demote(&mut self, query: QueryId) {
        let Some(local) = self.queries.get_mut(&query) else { return };
        local.jobs.values_mut().for_each(|job| job.priority.lane = Lane::Long);
        self.queue.demote(&query);
        self.actions.push(Action::Demote { query });
    }

    /// What a running attempt has used and waited for so far, and the memory that it holds. Tell it with each tick.
    pub fn handle_progress(&mut self, query: &QueryId, attempt: AttemptId, metrics: TaskMetrics, held_bytes: u64) {
        if let Some(job) = self.queries.get_mut(query).and_then(|local| local.jobs.get_mut(&attempt)) {
            job.priority = job.priority.after(job.standing, metrics.cpu_us, metrics.store_bytes);
            job.note_pause(self.now, metrics);
            (job.metrics, job.held_bytes) = (metrics, held_bytes);
        }
    }

    pub(super) fn report_progress(&mut self) {
        let (now, mut reports) = (self.now, BTreeMap::<NodeId, Vec<_>>::new());
        for (query, local) in &mut self.queries {
            for (&id, job) in &mut local.jobs {
                let interval = ((now - job.arrived) / PROGRESS_PARTS_OF_AGE).min(RAREST_PROGRESS);
                if now - job.reported >= interval.max(self.settings.heartbeat) {
                    job.reported = now;
                    let metrics = TaskMetrics { queued_us: job.queued_us(now), ..job.metrics };
                    reports.entry(local.owner).or_default().push((query.clone(), id, metrics));
                }
            }
        }
        reports.into_iter().for_each(|(owner, progress)| self.send(owner, ToCoordinator::Progress(progress)));
    }

    pub fn handle_finished(&mut self, now: Time, query: &QueryId, mut output: Output) {
        self.set_time(now);
        output.saved |= output.pages.is_some();
        let Some(job) = self.take_job(query, output.id) else {
            return self.actions.push(Action::Discard { query: query.clone(), attempt: output.id });
        };
        output.metrics.queued_us = job.queued_us(now);
        let (since, Job { durability, depth, breadth, is_volatile, .. }) = (job.started.unwrap_or(now), job);
        let findable = output.saved && output.pages.is_none();
        let held =
            Held { findable, since, durability, depth, breadth, is_volatile, ..Held::saved(output.clone(), now) };
        self.saver.note_output(&held, self.drain.is_some(), &self.settings);
        self.queries.get_mut(query).expect("it had a job").outputs.insert(output.id, held);
        self.report(query, |query| ToCoordinator::Finished { query, output: Box::new(output) });
    }

    pub fn handle_failed(&mut self, now: Time, query: &QueryId, attempt: AttemptId, failure: Failure) {
        self.set_time(now);
        let is_disk_full = matches!(&failure, Failure::Transient(error) if error.code == ErrorCode::DiskFull);
        // Its next attempt should not find the memory or the disk taken by results that nobody reads.
        if is_disk_full || matches!(failure, Failure::OutOfMemory(_)) {
            self.shed_parked();
        }
        if let Some(job) = self.take_job(query, attempt) {
            if is_disk_full {
                self.make_room_for(query, job.started.unwrap_or(now));
            }
            if let Failure::KilledWorker(_) = failure {
                self.actions.push(Action::RecordCrash { query: query.clone(), attempt });
            }
            if let Some(local) = self.queries.get_mut(query).filter(|_| matches!(failure, Failure::Crashed(_))) {
                local.panics.truncate(MOST_PANICS - 1);
                local.panics.push_front((attempt, failure.clone()));
            }
            self.report(query, |query| ToCoordinator::Failed { query, attempt, failure });
        }
    }

    /// The attempt can do nothing but wait for a lost input, or can go on again.
    pub fn handle_blocked(&mut self, now: Time, query: &QueryId, attempt: AttemptId, blocked: bool) {
        self.set_time(now);
        let job = self.queries.get_mut(query).and_then(|local| local.jobs.get_mut(&attempt));
        if let Some(job) = job.filter(|job| job.started.is_some()) {
            job.blocked_since = blocked.then(|| job.blocked_since.unwrap_or(now));
        }
    }

    pub(super) fn take_job(&mut self, query: &QueryId, id: AttemptId) -> Option<Job> {
        let job = self.queries.get_mut(query)?.jobs.remove(&id)?;
        self.queue.remove(query, id, &job);
        Some(job)
    }
}
