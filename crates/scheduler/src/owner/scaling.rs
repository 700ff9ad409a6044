//! How many workers the fleet should have. Every coordinator arrives at about the same figure.

use std::collections::VecDeque;

use super::Scheduler;

/// The rest is room for recovery and for the next burst.
const BUSY_SHARE: f64 = 0.6;
/// Queued work is to be cleared in about the time that a new machine takes to arrive.
const CLEAR_WITHIN_S: f64 = 60.0;
/// The work done is a mean of so many seconds, since that of one second swings widely at a steady load.
const MEAN_OF_SECONDS: usize = 30;
/// A queue counts once it has stood for so many seconds.
const STANDING_SECONDS: usize = 3;
/// What a worker is taken to have until this coordinator has seen one.
const USUAL_SLOTS: f64 = 8.0;

/// The state of the fleet in one second.
#[derive(Clone, Copy, Debug, Default)]
struct Facts {
    /// Those that take tasks, so not those with a notice.
    workers: u32,
    slots: u32,
    attempts: u32,
    /// Work done each second, and work that is left, both in seconds of one core.
    served_per_s: f64,
    backlog_s: f64,
    store_is_limit: bool,
    has_queries: bool,
}

#[derive(Debug, Default)]
pub(super) struct Scaling {
    /// The latest seconds, the newest first.
    recent: VecDeque<Facts>,
    /// When there last were workers.
    slots_per_worker: Option<f64>,
}

impl Facts {
    /// While a slot is free, what is left of a query is waiting for its own earlier stages and not for a worker.
    fn queued_s(&self) -> f64 {
        if self.attempts >= self.slots { self.backlog_s } else { 0.0 }
    }
}

impl Scaling {
    fn observe(&mut self, facts: Facts) {
        if facts.workers > 0 {
            self.slots_per_worker = Some(f64::from(facts.slots) / f64::from(facts.workers));
        } else if facts.has_queries {
            // Nothing is served in an outage, but the load has not gone away.
            return;
        }
        self.recent.push_front(facts);
        self.recent.truncate(MEAN_OF_SECONDS);
    }

    fn wanted_workers(&self, now: Facts) -> u32 {
        // More workers would only wait for the store, and fewer might not keep it busy.
        if now.store_is_limit && now.workers > 0 {
            return now.workers;
        }
        let served_per_s = self.recent.iter().map(|it| it.served_per_s).sum::<f64>() / MEAN_OF_SECONDS as f64;
        let earlier = self.recent.iter().take(if now.workers == 0 { 0 } else { STANDING_SECONDS });
        let queued_s = earlier.map(Facts::queued_s).fold(now.queued_s(), f64::min);
        let cores = served_per_s / BUSY_SHARE + queued_s / CLEAR_WITHIN_S;
        ((cores / self.slots_per_worker.unwrap_or(USUAL_SLOTS)).ceil() as u32).max(now.has_queries.into())
    }
}

impl Scheduler {
    /// It follows a queue within seconds, and the work that is done within half a minute.
    pub fn wanted_workers(&self) -> u32 {
        self.scaling.wanted_workers(self.facts())
    }

    /// Call once a second.
    pub(super) fn review_scaling(&mut self) {
        self.scaling.observe(self.facts());
    }

    fn facts(&self) -> Facts {
        let (fleet, (served_us_per_s, backlog_us)) = (&self.shared.fleet, self.shared.pressure.totals());
        let active = fleet.views().filter(|worker| fleet.placement.slots_of(worker.info.id) > 0);
        Facts {
            workers: fleet.placement.workers() as u32,
            slots: fleet.placement.slots(),
            attempts: active.map(|worker| worker.attempts).sum(),
            served_per_s: served_us_per_s as f64 / 1e6,
            backlog_s: backlog_us as f64 / 1e6,
            store_is_limit: fleet.store_use().1,
            has_queries: backlog_us > 0 || !self.queries.is_empty(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The signal after each of these seconds.
    fn signal(seconds: impl IntoIterator<Item = Facts>) -> Vec<u32> {
        let mut scaling = Scaling::default();
        let wanted = |facts| {
            scaling.observe(facts);
            scaling.wanted_workers(facts)
        };
        seconds.into_iter().map(wanted).collect()
    }

    fn steady() -> Facts {
        let (served_per_s, backlog_s) = (23.9, 2400.0);
        Facts { workers: 10, slots: 40, attempts: 24, served_per_s, backlog_s, has_queries: true, ..Facts::default() }
    }

    #[test]
    fn it_follows_queued_work_unless_more_workers_would_not_help() {
        let idle = Facts { workers: 10, slots: 40, ..Facts::default() };
        let full = Facts { attempts: 80, served_per_s: 39.0, ..steady() };
        let gone = Facts { has_queries: true, ..Facts::default() };
        let loads = [idle, steady(), full, Facts { store_is_limit: true, ..full }, gone];
        assert_eq!(loads.map(|facts| signal([facts; 30])[29]), [0, 10, 27, 10, 1]);
    }

    #[test]
    fn it_is_steady_when_only_single_seconds_differ_and_follows_a_queue_that_stands() {
        let full = Facts { attempts: 80, ..steady() };
        let lull = Facts { served_per_s: 0.0, ..steady() };
        let uneven = [lull, lull, Facts { served_per_s: 3.0 * 23.9, ..full }];
        assert_eq!(signal(uneven.repeat(20))[30..], [10; 30]);
        assert_eq!(signal([steady(); 30].into_iter().chain([full; 3]))[30..], [10, 10, 20]);
    }

    #[test]
    fn without_workers_it_asks_for_the_earlier_load_and_the_backlog() {
        let gone = Facts { backlog_s: 4800.0, has_queries: true, ..Facts::default() };
        assert_eq!(signal([steady(); 30].into_iter().chain([gone; 60]))[30..], [30; 60]);
        assert_eq!(signal([gone]), [10]);
    }
}
