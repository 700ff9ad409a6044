//! What the store can give the whole fleet. Nobody says, so it is the most that the store has been seen to give.

/// Each second the estimate falls this part of the way to a lower rate that is a limit too. So a lull between two
/// stages counts for little, and a store that has slowed is noticed within half a minute.
const FALL_PARTS: u64 = 16;
/// A store that was the limit so many seconds ago is likely to be so again as soon as a few queries come.
const LIMIT_REMEMBERED_S: u32 = 60;

#[derive(Debug, Default)]
pub(super) struct StoreRate {
    peak_bytes_per_s: u64,
    /// `None` if it has never been the limit.
    seconds_since_limit: Option<u32>,
}

impl StoreRate {
    /// Call once a second.
    pub fn observe(&mut self, (bytes_per_s, is_limit): (u64, bool)) {
        let fall = if is_limit { self.peak_bytes_per_s.saturating_sub(bytes_per_s) / FALL_PARTS } else { 0 };
        self.peak_bytes_per_s = (self.peak_bytes_per_s - fall).max(bytes_per_s);
        self.seconds_since_limit = is_limit.then_some(0).or(self.seconds_since_limit.map(|it| it.saturating_add(1)));
    }

    pub fn was_limit_lately(&self) -> bool {
        self.seconds_since_limit.is_some_and(|seconds| seconds < LIMIT_REMEMBERED_S)
    }

    /// What so many bytes would take. That is nothing as long as the store has kept up with the fleet.
    pub fn time_us(&self, bytes: u64) -> u64 {
        let time_us = bytes.saturating_mul(1_000_000).checked_div(self.peak_bytes_per_s);
        time_us.filter(|_| self.seconds_since_limit.is_some()).unwrap_or(0)
    }
}
