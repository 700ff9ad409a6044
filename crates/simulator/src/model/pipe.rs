//! Anything with a limited rate: a network card, or a store's allowance of bytes or requests.

use std::time::Duration;

use holdfast_scheduler::Time;

/// Transfers of one size are served in turn. One that is smaller than those ahead of it gets its share of the rate
/// instead of waiting for them, as it would over TCP, and delays those that come later.
#[derive(Clone, Copy, Debug)]
pub struct Pipe {
    us_per_unit: f64,
    free_at_us: f64,
    /// What recent transfers took on average, from which follows how many the backlog holds.
    typical_us: f64,
    /// For the time being it is no faster than this.
    least_us_per_unit: f64,
}

impl Pipe {
    pub fn new(units_per_s: f64) -> Self {
        Self { us_per_unit: 1e6 / units_per_s, free_at_us: 0.0, typical_us: 0.0, least_us_per_unit: 0.0 }
    }

    /// Lowers its rate, or with `None` gives it its own again.
    pub fn cap(&mut self, units_per_s: Option<f64>) {
        self.least_us_per_unit = units_per_s.map_or(0.0, |rate| 1e6 / rate);
    }

    /// Returns its units a second.
    pub fn rate(&self) -> f64 {
        1e6 / self.us_for(1)
    }

    /// The same, whatever caps it for the time being.
    pub fn uncapped_rate(&self) -> f64 {
        1e6 / self.us_per_unit
    }

    fn us_for(&self, units: u64) -> f64 {
        units as f64 * self.us_per_unit.max(self.least_us_per_unit)
    }

    /// How long so many units would take behind all that is there.
    pub fn time_for(&self, now: Time, units: u64) -> Duration {
        let backlog_us = (self.free_at_us - now.as_micros() as f64).max(0.0);
        Duration::from_micros((backlog_us + self.us_for(units)) as u64)
    }

    /// Returns the units a second that one more transfer would get beside those that are there.
    pub fn spare_rate(&self, now: Time) -> f64 {
        let backlog_us = (self.free_at_us - now.as_micros() as f64).max(0.0);
        self.rate() / (1.0 + backlog_us / self.typical_us.max(1.0))
    }

    /// Returns when the last unit is through.
    pub fn pass(&mut self, now: Time, units: u64) -> Time {
        let (now_us, own_us) = (now.as_micros() as f64, self.us_for(units));
        let backlog_us = (self.free_at_us - now_us).max(0.0);
        let wait_us = if own_us < self.typical_us { backlog_us * own_us / self.typical_us } else { backlog_us };
        self.free_at_us = now_us + backlog_us + own_us;
        self.typical_us += (own_us - self.typical_us) * if backlog_us > 0.0 { 0.125 } else { 1.0 };
        Time::from_micros((now_us + wait_us + own_us) as u64)
    }
}
