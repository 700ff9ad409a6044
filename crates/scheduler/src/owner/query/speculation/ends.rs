//! Predicts when each attempt of a stage will end.
//!
//! | an attempt | ends |
//! |---|---|
//! | on a worker that is set aside, or of a dashboard on one that has missed a heartbeat | never |
//! | that has had nothing from the store for long | never |
//! | that cannot be cut and whose worker has a notice, or that has taken far longer than its work explains | perhaps never |
//! | that is among the last of its stage, and at its own pace has long to wait for peers | perhaps never |
//! | any other | when its worker has got through what is left of it and of those before it |
//!
//! Waiting for an input does not make an attempt late while another would wait for it too. The input's producer is then
//! what is late, and the same rule applies to it.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{AttemptId, Lane, NodeId, TaskMetrics};

use super::estimates::{Backlog, Size};
use super::{LEAST_SPEED_UP, View};
use crate::Time;
use crate::owner::query::attempts::Running;
use crate::owner::query::stall::patience_with_store;
use crate::policy::STRAGGLER_SLACK;

/// An attempt may never end once it has taken this many times as long as its stage's tasks do, and the slack besides.
pub(in crate::owner::query) const STUCK_FACTOR: u32 = 4;
/// A longer wait for an input may never end, as when the readers are cut off from its holder.
const MOST_EXCUSED: Duration = Duration::from_secs(30);
/// Once only one in so many of a stage's tasks is left, the others no longer crowd the links.
const LAST_PARTS: u32 = 20;

#[derive(Clone, Copy, Debug)]
pub(super) struct Prediction<'a> {
    pub id: AttemptId,
    pub attempt: &'a Running,
    pub size: Size,
    /// The seconds from now until it ends. They are infinite if it may never.
    pub end_s: f64,
}

impl View<'_> {
    /// Whether the attempt is not to be counted on at all, so that its task needs another sooner or later.
    pub(super) fn never_ends(&self, id: AttemptId, attempt: &Running) -> bool {
        let (now, fleet, settings) = (self.shared.now, &self.shared.fleet, &self.shared.settings);
        let is_sick =
            fleet.health(attempt.worker).may_hang() && !self.stage.inquiry.is_asking(id.task.index, attempt.worker);
        // A second attempt costs a dashboard less than the wait to learn whether its worker has gone.
        let is_short = self.attempts.lane() == Lane::Dashboard;
        let is_silent = || fleet.silence(now, attempt.worker) >= settings.overdue_after();
        // The store may hang for all, so a task waits twice as long before each further attempt.
        let hangs = attempt.hung_since.is_some_and(|since| {
            let attempts = self.attempts.rivals(id.task, attempt.piece).count();
            now - since >= patience_with_store(self.shared).saturating_mul(2u32.saturating_pow(attempts as u32 - 1))
                && attempts < fleet.placement.workers()
        });
        is_sick || hangs || (is_short && is_silent() && !fleet.is_suspect(attempt.worker))
    }

    /// Returns a prediction for each attempt, and the backlog of each worker that has any.
    pub(super) fn predict_ends(&self, lacked_inputs: Time) -> (Vec<Prediction<'_>>, BTreeMap<NodeId, Backlog>) {
        let mut attempts: Vec<_> = self.attempts.of_stage(self.stage.id()).collect();
        // Each worker serves its own in this order.
        attempts.sort_unstable_by_key(|(id, attempt)| (attempt.worker, id.attempt));
        let by_worker = || attempts.chunk_by(|(_, a), (_, b)| a.worker == b.worker);
        let are_many_blocked =
            by_worker().filter(|own| own.iter().any(|(_, it)| it.metrics.blocked_us > 0)).count() > 1;
        let (mut predictions, mut backlogs) = (Vec::new(), BTreeMap::new());
        for own in by_worker() {
            let worker = own[0].1.worker;
            let mut backlog = self.estimator.backlog(worker, 0, self.core_share(worker, own));
            for &(id, attempt @ &Running { started, metrics, .. }) in own {
                let share = attempt.piece.map_or(1.0, |_| 1.0 / f64::from(self.stage.pieces_of(id.task.index)));
                let size = self.estimator.size(metrics, backlog.speed, share);
                // It may be queued behind other queries, of which nothing else is known here.
                let start_s = if metrics.run_us == 0 { metrics.queued_us as f64 / 2e6 } else { 0.0 };
                let reported = started + Duration::from_micros(metrics.queued_us + metrics.run_us);
                let end_s = backlog.push(start_s, size.left) - (self.shared.now - reported).as_secs_f64();
                // Its worker may hand it back late. Pieces soon make up for that, but a task that cannot be cut starts afresh.
                let is_going = self.shared.fleet.is_draining(worker) && self.stage.pieces_of(id.task.index) == 0;
                let is_doubtful = is_going
                    || self.is_stuck(attempt, started.max(lacked_inputs), share, are_many_blocked)
                    || self.rest_of_input_s(metrics, share) > size.whole.seconds() * LEAST_SPEED_UP;
                predictions.push(Prediction {
                    id,
                    attempt,
                    size,
                    end_s: if is_doubtful { f64::INFINITY } else { end_s },
                });
            }
            backlogs.insert(worker, backlog);
        }
        (predictions, backlogs)
    }

    /// Returns how long one of the stage's last attempts needs for the rest of its input at its own pace, or else 0. A worker's
    /// record has only its rate, and a reader of thousands of holders may be slow for round trips, or for having left its mergers.
    fn rest_of_input_s(&self, metrics: TaskMetrics, share: f64) -> f64 {
        let (profile, waited) = (self.stage.tally().profile(), Duration::from_micros(metrics.peer_wait_us()));
        if waited < STRAGGLER_SLACK
            || !(1..=profile.tasks / LAST_PARTS).contains(&(profile.tasks - profile.tasks_finished))
        {
            return 0.0;
        }
        let usual_bytes = profile.metrics.fetched_bytes as f64 / f64::from(profile.tasks_finished) * share;
        waited.as_secs_f64() * (usual_bytes / metrics.fetched_bytes.max(1) as f64 - 1.0).max(0.0)
    }

    /// Returns the share of a core that the stage's attempts on a worker have lately had beside other queries.
    fn core_share(&self, worker: NodeId, own: &[(AttemptId, &Running)]) -> f64 {
        let placement = &self.shared.fleet.placement;
        let (slots, count) = (placement.slots_of(worker).max(1), own.len() as u32);
        let had = own.iter().map(|(_, it)| f64::from(it.core_share)).sum::<f64>() / f64::from(slots.min(count));
        // A report is out of date once the attempts that it waited for have ended.
        let others = placement.attempts_on(worker).saturating_sub(count);
        had.max(f64::from(slots) / f64::from(slots.min(count) + others)).min(1.0)
    }

    /// A worker can be alive and still get nowhere, in a way that no measurement shows.
    fn is_stuck(&self, attempt: &Running, since: Time, share: f64, are_many_blocked: bool) -> bool {
        let (metrics, profile) = (attempt.metrics, self.stage.tally().profile());
        let do_most_wait = !self.stage.definition().inputs.is_empty() && 2 * profile.tasks_finished < profile.tasks;
        let shared_wait_us = if do_most_wait { metrics.peer_wait_us() } else { 0 }
            + if are_many_blocked { metrics.blocked_us } else { 0 };
        let excused =
            Duration::from_micros(shared_wait_us).min(MOST_EXCUSED) + Duration::from_micros(metrics.paused_us);
        self.stage.tally().mean_run_us().map(Duration::from_micros).is_some_and(|mean| {
            let expected = mean.mul_f64(share * self.estimator.skew(metrics));
            self.shared.now - since > expected * STUCK_FACTOR + STRAGGLER_SLACK + excused
        })
    }
}
