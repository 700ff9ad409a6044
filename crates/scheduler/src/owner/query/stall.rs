//! When a query that gets nowhere is given up. Churn uses up no retry budget: a query fails only when the fleet has had
//! no worker for long, or when it has been tried for long, with trouble and without progress.
//!
//! Progress is a task that finishes for the first time. But the repair of a large loss may take longer than a query may stall,
//! so each step of it counts too: once, and after that only if it leaves fewer tasks missing than any before. A query that
//! loses its repairs as fast as it makes them therefore ends.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_protocol::{ErrorCode, Piece, QueryError, TaskId, Waited};

use super::attempts::{Attempts, Running};
use super::graph::Graph;
use crate::Time;
use crate::owner::Shared;

/// A longer gap between two ticks is a pause of the coordinator, or its takeover, and no fault of the query.
pub(super) const LONGEST_TICK: Duration = Duration::from_secs(1);
/// A new owner has this long to hear from the workers, however long its query has waited before.
const TAKEOVER_GRACE: Duration = Duration::from_secs(2);

const LONGEST_PATIENCE: Duration = Duration::from_secs(10);
const PATIENCE_PARTS_OF_LIMIT: u32 = 3;

/// How long an attempt may get nothing from the store before another way is tried. That needs time to work before the
/// query is given up.
pub fn patience_with_store(shared: &Shared) -> Duration {
    (shared.settings.stall_timeout / PATIENCE_PARTS_OF_LIMIT).min(LONGEST_PATIENCE)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Circumstance {
    NoWorkers,
    /// For admission, a slot, a core or the ledger. Whatever went wrong before, nothing is going wrong now.
    Waiting,
    /// An attempt has all its inputs, or is about to be launched.
    BeingTried,
    /// None has, so only recovery can help it on.
    Blocked,
}

/// A step towards having a lost output again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Repair {
    Made(TaskId, Piece),
    Restored(TaskId),
    /// The store is waited for no longer.
    GaveUp(TaskId),
}

/// An attempt that has all its inputs and has outlived the trouble around it is a long task, not a stall. Unless
/// it has been getting nowhere it
pub(super) fn has_long_runner(shared: &Shared, attempts: &Attempts, graph: &Graph) -> bool {
    let is_old = |started| shared.now - started >= shared.settings.stall_timeout / 2;
    // One that was adopted has run for longer than this owner knows of it.
    let has_run_long = |it: &Running| {
        let run = Duration::from_micros(it.metrics.run_us.saturating_sub(it.metrics.blocked_us));
        run >= shared.settings.stall_timeout / 2 && it.hung_since.is_none()
    };
    let is_long = |it: &Running| {
        (is_old(it.started) || has_run_long(it)) && !it.blocked_since.or(it.hung_since).is_some_and(is_old)
    };
    attempts.iter().any(|(id, attempt)| is_long(attempt) && graph.has_all_inputs(id.task.stage))
}

#[derive(Debug)]
pub(super) struct Stall {
    /// Since a task last finished for the first time.
    repairs: BTreeSet<Repair>,
    /// The fewest tasks that a repeated repair has left missing, since the last that was no repeat.
    fewest_missing: u32,
    last_tick: Time,
    /// The length of the present gap in the fleet. One that has closed counts for nothing.
    without_workers: Duration,
    /// The latest thing to go wrong since the last progress.
    trouble: Option<QueryError>,
    /// From the first trouble on, so that a long task is not blamed for a loss near its end.
    tried_for: Duration,
    /// Of that, the present spell of being blocked.
    blocked_for: Duration,
    /// Whether that trouble has come since the query was last judged.
    is_news: bool,
}

impl Stall {
    pub fn new(now: Time) -> Self {
        Self {
            repairs: BTreeSet::new(),
            fewest_missing: u32::MAX,
            last_tick: now,
            without_workers: Duration::ZERO,
            trouble: None,
            tried_for: Duration::ZERO,
            blocked_for: Duration::ZERO,
            is_news: false,
        }
    }

    /// Carries on from what the log says. A stall that is under way goes on with the next trouble.
    pub fn inherited(shared: &Shared, waited: Waited) -> Self {
        let longest = shared.settings.stall_timeout.saturating_sub(TAKEOVER_GRACE);
        let [tried_for, without_workers] =
            [waited.stalled_ms, waited.without_workers_ms].map(|ms| Duration::from_millis(ms).min(longest));
        Self { tried_for, without_workers, ..Self::new(shared.now) }
    }

    pub fn waited(&self) -> Waited {
        let [stalled_ms, without_workers_ms] = [self.tried_for, self.without_workers].map(|it| it.as_millis() as u64);
        Waited { stalled_ms, without_workers_ms, ..Waited::default() }
    }

    pub fn note_progress(&mut self, now: Time) {
        *self = Self::new(now);
    }

    pub fn note_repair(&mut self, now: Time, repair: Repair, missing: u32) {
        let is_first = self.repairs.insert(repair);
        if is_first || missing < self.fewest_missing {
            let fewest_missing = if is_first { u32::MAX } else { missing };
            *self = Self { repairs: std::mem::take(&mut self.repairs), fewest_missing, ..Self::new(now) };
        }
    }

    pub fn trouble(&self) -> Option<&QueryError> {
        self.trouble.as_ref()
    }

    pub fn note_trouble(&mut self, error: QueryError) {
        (self.trouble, self.is_news) = (Some(error), true);
    }

    /// Returns the error to fail with, once the stall has lasted for `limit`.
    pub fn handle_tick(&mut self, now: Time, circumstance: Circumstance, limit: Duration) -> Option<QueryError> {
        let passed = (now - std::mem::replace(&mut self.last_tick, now)).min(LONGEST_TICK);
        self.without_workers =
            if circumstance == Circumstance::NoWorkers { self.without_workers + passed } else { Duration::ZERO };
        self.blocked_for = match circumstance {
            Circumstance::Blocked if self.trouble.is_some() => self.blocked_for + passed,
            // A blocked query still writes its checkpoints.
            Circumstance::Waiting => self.blocked_for,
            _ => Duration::ZERO,
        };
        let (stalled, code, why) = match (circumstance, &self.trouble) {
            (Circumstance::NoWorkers, _) => (self.without_workers, ErrorCode::NoProgress, "no worker was available"),
            (Circumstance::BeingTried | Circumstance::Blocked, Some(trouble)) => {
                self.tried_for += passed;
                // A long task that was lost near its start may be doing well since. It takes another loss to give up.
                let is_news = std::mem::take(&mut self.is_news);
                if trouble.code == ErrorCode::NoProgress && !is_news && self.blocked_for < limit {
                    return None;
                }
                (self.tried_for, trouble.code, trouble.message.as_str())
            }
            _ => return None,
        };
        (stalled >= limit)
            .then(|| QueryError::new(code, format!("no task finished for {} s: {why}", stalled.as_secs())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_early_loss_does_not_fail_a_long_task_but_a_late_one_after_it_does() {
        let (limit, lost) = (Duration::from_secs(30), || QueryError::new(ErrorCode::NoProgress, "lost"));
        let mut stall = Stall::new(Time::default());
        let tick = |stall: &mut Stall, second| {
            stall.handle_tick(Time::default() + Duration::from_secs(second), Circumstance::BeingTried, limit)
        };
        stall.note_trouble(lost());
        assert!((1..100).all(|second| tick(&mut stall, second).is_none()));
        stall.note_trouble(lost());
        assert!(tick(&mut stall, 100).is_some());
    }

    #[test]
    fn one_loss_fails_a_query_that_then_has_nothing_running_for_the_whole_limit() {
        let mut stall = Stall::new(Time::default());
        stall.note_trouble(QueryError::new(ErrorCode::NoProgress, "lost"));
        let failed_at = (1..200).find(|&second| {
            let circumstance =
                if (29..100).contains(&second) { Circumstance::BeingTried } else { Circumstance::Blocked };
            stall
                .handle_tick(Time::default() + Duration::from_secs(second), circumstance, Duration::from_secs(30))
                .is_some()
        });
        assert_eq!(failed_at, Some(129));
    }
}
