//! What a worker does with a notice.
//!
//! It tells every coordinator, takes no more tasks, and hands back at once those that will not finish in time. It
//! saves its outputs, the costliest to make again first (see `saving`), or says that it cannot (`doomed`), and serves reads for as long as anybody may
//! want one. Then it says goodbye. Nothing depends on a drain finishing: one that is cut short is a loss like any other.
//!
//! Every reader of a shuffle waits for its slowest holder, so uploads that filled this worker's link would slow the whole
//! fleet. While it is being read it therefore saves only a little at a time, and what is left over is made again, on all links.

use std::time::Duration;

use holdfast_protocol::{NodeId, ToCoordinator};

use super::local_query::{Job, LocalQuery};
use super::{Action, Worker};
use crate::policy::STRAGGLER_SLACK;
use crate::{Event, Time};

/// The goodbye needs this long to get out before the machine goes.
const GOODBYE_LEAD: Duration = Duration::from_millis(250);
/// Even an idle worker stays this long, to hand back launches that crossed its announcement.
const SHORTEST_DRAIN: Duration = Duration::from_secs(1);
/// The last quarter of a notice, up to `LONGEST_RESERVE`, is kept for saving what the last tasks made.
const RESERVE_PARTS: u32 = 4;
const LONGEST_RESERVE: Duration = Duration::from_secs(5);
/// An attempt is expected to take a little longer than the mean of its stage, as half of them do.
const EXPECTED_PERCENT: u32 = 125;

#[derive(Clone, Copy, Debug)]
pub(super) struct Drain {
    noticed: Time,
    deadline: Time,
    over: bool,
}

impl Drain {
    pub fn time_left(&self, now: Time) -> Duration {
        (self.deadline - now).saturating_sub(GOODBYE_LEAD)
    }

    fn has_time_for(&self, now: Time, job: &Job) -> bool {
        let notice = self.deadline - self.noticed;
        let last_finish = self.noticed + (notice - (notice / RESERVE_PARTS).min(LONGEST_RESERVE));
        let Some(started) = job.started.filter(|_| job.blocked_since.is_none() && job.paused_since.is_none()) else {
            return false;
        };
        match job.expected_ms.map(|ms| started + Duration::from_millis(ms.into()) * EXPECTED_PERCENT / 100) {
            Some(expected_end) if now < expected_end => expected_end <= last_finish,
            // With no estimate to go by it gets half the notice, or all of it if it may have a speculative attempt.
            _ => now < self.noticed + notice / 2 || (now < last_finish && now - started >= STRAGGLER_SLACK),
        }
    }
}

impl Worker {
    /// A second notice can only bring the deadline forward.
    pub fn handle_notice(&mut self, now: Time, remaining: Duration) {
        self.set_time(now);
        if self.drain.is_some_and(|drain| drain.over || drain.deadline <= now + remaining) {
            return;
        }
        self.drain = Some(Drain { noticed: now, deadline: now + remaining, over: false });
        self.saver.note_notice();
        self.coordinators().into_iter().for_each(|coordinator| self.announce_drain(coordinator));
    }

    /// Zero if the worker has had no notice.
    pub fn notice_left(&self, now: Time) -> Duration {
        self.drain.map_or(Duration::ZERO, |drain| drain.time_left(now))
    }

    pub fn is_draining(&self) -> bool {
        self.drain.is_some()
    }

    pub(super) fn announce_drain(&mut self, coordinator: NodeId) {
        if let Some(drain) = self.drain {
            let remaining_ms = (drain.deadline - self.now).as_millis() as u64;
            self.send(coordinator, ToCoordinator::Draining { remaining_ms });
        }
    }

    pub(super) fn advance_drain(&mut self) {
        let Some(drain) = self.drain.filter(|drain| !drain.over) else { return };
        let now = self.now;
        self.hand_back_all(Event::HandedOff, |_, _, job| !drain.has_time_for(now, job));
        let is_done = self.now - drain.noticed >= SHORTEST_DRAIN && self.queries.values().all(has_no_use_for_us);
        if is_done || self.now + GOODBYE_LEAD >= drain.deadline {
            self.drain = Some(Drain { over: true, ..drain });
            self.coordinators().into_iter().for_each(|coordinator| self.send(coordinator, ToCoordinator::Goodbye));
            self.actions.push(Action::Exit);
        }
    }
}

/// A peer is quicker to read from than the store, so a worker stays while its outputs are needed, saved or not.
fn has_no_use_for_us(local: &LocalQuery) -> bool {
    local.jobs.is_empty() && local.outputs.iter().all(|(&id, held)| held.output.saved && !local.is_needed(id))
}
