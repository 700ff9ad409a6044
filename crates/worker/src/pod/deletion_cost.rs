//! When a pod's deletion cost is worth a write.
//!
//! Each write goes to Kubernetes' etcd and to all that watch pods, and the cost only has to rank workers roughly. So a
//! worker writes when it becomes busy or idle or its stake changes fourfold, and at most once in 15 s.

use std::collections::VecDeque;

/// The stake is the peak of so many samples, so that a worker does not seem idle between two short tasks.
const SAMPLES: usize = 10;
const SAMPLES_BETWEEN_WRITES: u32 = 15;
const TELLING_FACTOR: u64 = 4;
/// The annotation is an `int32`. Workers on demand have the negative half, so that they go before all others.
const MOST_STAKE: u64 = 999_999_999;

#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    stake: u64,
    is_on_demand: bool,
}

impl Cost {
    pub fn value(self) -> i64 {
        self.stake as i64 - if self.is_on_demand { MOST_STAKE as i64 + 1 } else { 0 }
    }

    fn is_far_from(self, other: Self) -> bool {
        let (low, high) = (self.stake.min(other.stake), self.stake.max(other.stake));
        self.is_on_demand != other.is_on_demand || high > 0 && high >= low * TELLING_FACTOR
    }
}

/// It begins with a written cost of 0.
#[derive(Default)]
pub struct DeletionCost {
    recent: VecDeque<u64>,
    written: Cost,
    samples_to_wait: u32,
}

impl DeletionCost {
    /// Takes a sample each second, and returns the cost to write now, if any.
    pub fn handle_sample(&mut self, stake: u64, is_on_demand: bool) -> Option<Cost> {
        self.recent.truncate(SAMPLES - 1);
        self.recent.push_front(stake.min(MOST_STAKE));
        self.samples_to_wait = self.samples_to_wait.saturating_sub(1);
        let cost = Cost { stake: self.recent.iter().copied().max()?, is_on_demand };
        (self.samples_to_wait == 0 && cost.is_far_from(self.written)).then_some(cost)
    }

    pub fn handle_written(&mut self, cost: Cost) {
        (self.written, self.samples_to_wait) = (cost, SAMPLES_BETWEEN_WRITES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second and the value of each write in an hour.
    fn writes(is_on_demand: bool, stake_at: impl Fn(u64) -> u64) -> Vec<(u64, i64)> {
        let mut cost = DeletionCost::default();
        let write = |second| {
            let due = cost.handle_sample(stake_at(second), is_on_demand)?;
            cost.handle_written(due);
            Some((second, due.value()))
        };
        (0..3600).filter_map(write).collect()
    }

    #[test]
    fn a_steady_worker_writes_next_to_nothing() {
        assert_eq!(writes(false, |_| 0), []);
        assert_eq!(writes(false, |second| u64::from(second % 7 == 0)), [(0, 1)]);
        assert_eq!(writes(false, |second| 100 + second * 37 % 200), [(0, 100)]);
        assert_eq!(writes(false, |second| second * 8).len(), 5);
    }

    #[test]
    fn a_change_shows_within_15_seconds_and_no_oftener() {
        assert_eq!(writes(false, |second| if second == 5 { 50 } else { 0 }), [(5, 50), (20, 0)]);
        assert_eq!(writes(false, |second| if second < 100 { 50 } else { 0 }), [(0, 50), (109, 0)]);
        let restless = writes(false, |second| second / 11 % 2 * 1000);
        assert!(restless.len() > 100 && restless.is_sorted_by(|earlier, later| later.0 - earlier.0 >= 15));
    }

    #[test]
    fn any_worker_on_demand_goes_before_an_idle_one_on_spot() {
        assert_eq!(writes(true, |_| u64::MAX), [(0, -1)]);
        assert_eq!(writes(true, |_| 0), [(0, -1_000_000_000)]);
    }
}
