//! Anything with a limited rate: a network card, or a store's allowance of bytes or requests.

use holdfast_scheduler::Time;

/// First come, first served. That is not how flows share a link, but it never carries more than its rate.
#[derive(Clone, Copy, Debug)]
pub struct Pipe {
    us_per_unit: f64,
    free_at_us: f64,
}

impl Pipe {
    pub fn new(units_per_s: f64) -> Self {
        Self { us_per_unit: 1e6 / units_per_s, free_at_us: 0.0 }
    }

    /// Returns when the last unit is through.
    pub fn pass(&mut self, now: Time, units: u64) -> Time {
        self.free_at_us = self.free_at_us.max(now.as_micros() as f64) + units as f64 * self.us_per_unit;
        Time::from_micros(self.free_at_us as u64)
    }
}
