//! How many workers the fleet should have. Every coordinator arrives at about the same figure.

use super::Scheduler;

/// The rest is room for recovery and for the next burst.
const BUSY_SHARE: f64 = 0.6;
/// Queued work is to be cleared in about the time that a new machine takes to arrive.
const CLEAR_WITHIN_S: f64 = 60.0;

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

impl Facts {
    fn wanted_workers(self) -> u32 {
        if self.workers == 0 {
            return self.has_queries.into();
        }
        // While a slot is free, what is left of a query is waiting for its own earlier stages and not for a worker.
        let queued_s = if self.attempts >= self.slots { self.backlog_s } else { 0.0 };
        let cores = self.served_per_s / BUSY_SHARE + queued_s / CLEAR_WITHIN_S;
        let wanted =
            ((cores * f64::from(self.workers) / f64::from(self.slots)).ceil() as u32).max(self.has_queries.into());
        // More workers would only wait for the store, and fewer might not keep it busy.
        if self.store_is_limit { self.workers } else { wanted }
    }
}

impl Scheduler {
    /// It is of this second, so whoever follows it should be slow to shrink.
    pub fn wanted_workers(&self) -> u32 {
        let (fleet, (served_us_per_s, backlog_us)) = (&self.shared.fleet, self.shared.pressure.totals());
        let active = fleet.views().filter(|worker| fleet.placement.slots_of(worker.info.id) > 0);
        let facts = Facts {
            workers: fleet.placement.workers() as u32,
            slots: fleet.placement.slots(),
            attempts: active.map(|worker| worker.attempts).sum(),
            served_per_s: served_us_per_s as f64 / 1e6,
            backlog_s: backlog_us as f64 / 1e6,
            store_is_limit: fleet.store_use().1,
            has_queries: backlog_us > 0 || !self.queries.is_empty(),
        };
        facts.wanted_workers()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_queued_work_unless_more_workers_would_not_help() {
        let idle = Facts { workers: 10, slots: 40, ..Facts::default() };
        let steady = Facts { attempts: 24, served_per_s: 23.9, backlog_s: 2400.0, has_queries: true, ..idle };
        let full = Facts { attempts: 80, served_per_s: 39.0, ..steady };
        let gone = Facts { has_queries: true, ..Facts::default() };
        let wanted = [idle, steady, full, Facts { store_is_limit: true, ..full }, gone].map(Facts::wanted_workers);
        assert_eq!(wanted, [0, 10, 27, 10, 1]);
    }
}
