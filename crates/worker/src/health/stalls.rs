//! When a worker whose attempts stand still probes the store.
//!
//! Requests cost money, and whatever stalls one worker often stalls them all. So the workers share a fixed number of
//! probes, by lot. One that waits for the store itself probes at once, and then ever less often while that lasts.

use std::time::Duration;

/// At each check, about so many of the stalled workers probe, whatever the size of the fleet.
const SHARED_PROBES: f64 = 32.;

/// The longest that any attempt has now gone without computing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standstill {
    pub of_any: Duration,
    /// Among those that wait for the store.
    pub on_store: Duration,
}

#[derive(Debug, Default)]
pub struct StoreProbes {
    /// The checks that have lately found an attempt stalled on the store, less those that have not.
    stalls: u8,
}

impl StoreProbes {
    /// Returns the chance that a worker which has a stalled attempt should probe at this check.
    pub fn chance(&mut self, awaits_store: bool, workers: u32) -> f64 {
        const MOST_STALLS: u8 = 10;
        let own = if awaits_store { 0.5_f64.powi(self.stalls.into()) } else { 0. };
        self.stalls = if awaits_store { (self.stalls + 1).min(MOST_STALLS) } else { self.stalls };
        own.max(SHARED_PROBES / f64::from(workers.max(1))).min(1.)
    }

    /// A check has found no attempt stalled on the store.
    pub fn note_calm(&mut self) {
        self.stalls = self.stalls.saturating_sub(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The probes to expect of a whole fleet that is stalled, at each of 30 checks.
    fn fleets_probes(awaits_store: bool, workers: u32) -> [u32; 30] {
        let mut probes = StoreProbes::default();
        std::array::from_fn(|_| (probes.chance(awaits_store, workers) * f64::from(workers)).round() as u32)
    }

    #[test]
    fn a_stalled_fleet_probes_the_store_as_often_whatever_its_size() {
        assert_eq!(fleets_probes(false, 8), [8; 30]);
        for workers in [400, 2500, 10_000] {
            assert_eq!(fleets_probes(false, workers), [32; 30]);
            let on_store = fleets_probes(true, workers);
            assert_eq!((on_store[0], on_store[1], on_store[10]), (workers, workers / 2, 32));
        }
    }

    #[test]
    fn after_a_calm_the_next_stall_on_the_store_is_probed_at_once() {
        let mut probes = StoreProbes::default();
        (0..100).for_each(|_| _ = probes.chance(true, 10_000));
        (0..10).for_each(|_| probes.note_calm());
        assert_eq!(probes.chance(true, 10_000), 1.);
    }
}
