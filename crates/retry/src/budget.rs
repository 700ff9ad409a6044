//! A retry budget: a token bucket that keeps repeated work to a small share of all work.

use std::time::Instant;

use parking_lot::Mutex;

/// Each first try earns this part of a repeat.
const EARNED_BY_FIRST_TRY: f64 = 0.1;

#[derive(Debug)]
pub struct Budget {
    capacity: f64,
    per_second: f64,
    balance: Mutex<Balance>,
}

#[derive(Debug)]
struct Balance {
    tokens: f64,
    refilled_at: Option<Instant>,
}

impl Budget {
    /// Starts full, and gains `per_second` tokens even when nothing is tried.
    pub fn new(capacity: u32, per_second: u32) -> Self {
        let balance = Mutex::new(Balance { tokens: capacity.into(), refilled_at: None });
        Self { capacity: capacity.into(), per_second: per_second.into(), balance }
    }

    pub fn note_first_try(&self) {
        let mut balance = self.balance.lock();
        balance.tokens = self.capacity.min(balance.tokens + EARNED_BY_FIRST_TRY);
    }

    /// Takes a token, if there is one.
    pub fn try_spend(&self, now: impl Into<Instant>) -> bool {
        let (mut balance, now) = (self.balance.lock(), now.into());
        let passed = now - balance.refilled_at.unwrap_or(now);
        balance.refilled_at = balance.refilled_at.max(Some(now));
        balance.tokens = self.capacity.min(balance.tokens + passed.as_secs_f64() * self.per_second);
        let can_pay = balance.tokens >= 1.0;
        balance.tokens -= f64::from(can_pay);
        can_pay
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn tokens_come_from_first_tries_and_from_time_up_to_the_capacity() {
        let (budget, start) = (Budget::new(20, 2), Instant::now());
        let spend_all = |second| (0..100).filter(|_| budget.try_spend(start + Duration::from_secs(second))).count();
        assert_eq!([spend_all(0), spend_all(0), spend_all(3)], [20, 0, 6]);
        (0..55).for_each(|_| budget.note_first_try());
        assert_eq!([spend_all(3), spend_all(1000)], [5, 20]);
    }
}
