//! When a worker was last heard, and from when its silence counts.
//!
//! A worker that has nothing of this coordinator's queries may *rest*: it says that its next heartbeat will take longer.
//! Nothing waits for such a worker, so its loss may be noticed late. Any order ends the rest. The worker's heartbeat is
//! then due at once, so a task that is sent to a worker that has gone waits no longer than if that had not rested.

use std::time::Duration;

use holdfast_protocol::Rest;

use crate::Time;

#[derive(Debug, Default)]
pub(super) struct Pulse {
    last_heard: Time,
    /// When the heartbeat that is awaited is due, if a rest has put that off.
    due: Option<Time>,
    /// The time between the heartbeats of a worker that does not rest.
    period: Duration,
    /// The time between the worker's heartbeats while it rests, and otherwise zero.
    rest: Duration,
    /// How many of the session's messages the worker must have had, to have had every order.
    ordered: u64,
}

impl Pulse {
    pub fn new(now: Time) -> Self {
        Self { last_heard: now, ..Self::default() }
    }

    pub fn last_heard(&self) -> Time {
        self.last_heard
    }

    pub fn rest(&self) -> Duration {
        self.rest
    }

    /// How long the worker has been silent, as if it had sent a heartbeat every `period` during its rest.
    pub fn silence(&self, now: Time) -> Duration {
        let heard_ago = now - self.last_heard;
        self.due.map_or(heard_ago, |due| heard_ago.min(now + self.period - due))
    }

    pub fn note_message(&mut self, now: Time) {
        self.last_heard = now;
    }

    /// Follows `note_message`. A rest does not count if an order has crossed it, since that order ends it.
    pub fn note_heartbeat(&mut self, rest: Option<Rest>) {
        let rest = rest.filter(|rest| rest.received >= self.ordered).map(|rest| Duration::from_millis(rest.ms.into()));
        (self.rest, self.due) = (rest.unwrap_or_default(), rest.map(|rest| self.last_heard + rest));
    }

    /// An order has been sent with this sequence number.
    pub fn note_order(&mut self, sequence: u64) {
        (self.rest, self.ordered) = (Duration::ZERO, sequence + 1);
    }

    /// Makes the heartbeat due if an order has ended the rest since the last tick.
    pub fn handle_tick(&mut self, now: Time, period: Duration) {
        self.period = period;
        if self.rest.is_zero() {
            self.due = self.due.map(|due| due.min(now));
        }
    }

    /// This coordinator has been paused for so long.
    pub fn excuse(&mut self, pause: Duration, now: Time) {
        (self.last_heard, self.due) = ((self.last_heard + pause).min(now), self.due.map(|due| due + pause));
    }
}
