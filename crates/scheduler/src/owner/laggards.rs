//! Workers that answer late. A dashboard takes milliseconds, so for it a worker is as good as gone long before anybody
//! may suspect it, or set it aside.
//!
//! A laggard is merely the last choice for a task, and only for a while. So the evidence may be slight.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::NodeId;

use super::fleet::Fleet;
use crate::{Counters, Event, Time};

/// A launch and its report are late if they spend this many times the usual on their way, and more than `LEAST_LATE`.
const LATE_FACTOR: u32 = 8;
const LEAST_LATE: Duration = Duration::from_millis(25);
const AVOID_FOR: Duration = Duration::from_secs(2);
/// If more than one in so many seem to lag, it is likelier that this coordinator does.
const MOST_PARTS: usize = 4;

#[derive(Debug, Default)]
pub(super) struct Laggards {
    /// It moves by a fixed part towards each new delay, and so follows their median.
    usual_delay: Duration,
    /// For those whose last report was late: when the first of those in a row came.
    late_since: BTreeMap<NodeId, Time>,
    avoided_until: BTreeMap<NodeId, Time>,
}

impl Laggards {
    /// An attempt has been reported that spent `delay` neither queued nor running. Returns whether its worker lags. One
    /// pause delays all the attempts that are out, so it takes another that was launched afterwards.
    pub fn note_report(&mut self, now: Time, worker: NodeId, launched: Time, delay: Duration) -> bool {
        let is_late = delay > LEAST_LATE.max(self.usual_delay * LATE_FACTOR);
        let step = (self.usual_delay / 16).max(Duration::from_micros(100));
        self.usual_delay = delay.clamp(self.usual_delay.saturating_sub(step), self.usual_delay + step);
        if !is_late {
            self.late_since.remove(&worker);
        }
        is_late && launched >= *self.late_since.entry(worker).or_insert(now)
    }

    pub fn avoid(&mut self, now: Time, worker: NodeId, fleet: &mut Fleet, counters: &mut Counters) {
        let is_new = !self.avoided_until.contains_key(&worker);
        if is_new && self.avoided_until.len() >= fleet.placement.workers().div_ceil(MOST_PARTS) {
            return;
        }
        self.avoided_until.insert(worker, now + AVOID_FOR);
        if is_new {
            counters.count(Event::WorkerLagged);
            fleet.set_lagging(worker, true);
        }
    }

    pub fn handle_tick(&mut self, now: Time, fleet: &mut Fleet) {
        for (worker, _) in self.avoided_until.extract_if(.., |_, until| *until <= now) {
            fleet.set_lagging(worker, false);
        }
        self.late_since.retain(|&worker, _| !fleet.is_gone(worker));
    }
}

#[cfg(test)]
mod tests {
    use holdfast_protocol::Role;

    use super::*;

    #[test]
    fn one_pause_does_not_make_a_laggard_and_nor_does_a_delay_that_all_workers_have() {
        let (mut laggards, worker) = (Laggards::default(), NodeId::new(Role::Worker, 1));
        let mut report = |launched_ms: u64, delay_ms: u64| {
            let (launched, delay) = (Time::from_micros(launched_ms * 1000), Duration::from_millis(delay_ms));
            laggards.note_report(launched + delay, worker, launched, delay)
        };
        let verdicts = [(0, 90), (5, 86), (100, 1), (200, 90), (300, 90)].map(|(at, delay)| report(at, delay));
        assert_eq!(verdicts, [false, false, false, false, true]);
        let on_a_slow_network: Vec<_> = (4..200).map(|number| report(number * 100, 90)).collect();
        assert_eq!(on_a_slow_network.last(), Some(&false));
    }
}
