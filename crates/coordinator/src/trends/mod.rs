//! The fleet's figures over the last day, as this coordinator has seen them.
//!
//! Everything is added to the present step of each period as it happens, so neither memory nor an answer grows with
//! the workers or the queries. It is all in memory, and starts empty with the process.

mod latencies;
mod sampler;
mod tally;

use std::collections::VecDeque;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use holdfast_protocol::{Class, QueryState};
pub use sampler::sample;
use serde::Serialize;
use tally::{Figures, Tally};

use crate::bill::Prices;

const STEPS: u64 = 120;
/// For periods of ten minutes, an hour and a day.
const STEP_SECONDS: [u64; 3] = [5, 30, 720];

pub struct Trends {
    started: Instant,
    series: Mutex<[Series; 3]>,
}

impl Default for Trends {
    fn default() -> Self {
        Self { started: Instant::now(), series: Mutex::new(STEP_SECONDS.map(Series::new)) }
    }
}

impl Trends {
    pub fn ended(&self, class: Class, state: QueryState, elapsed_ms: u64) {
        let mut tally = Tally::default();
        match state {
            QueryState::Complete => tally.latencies[class as usize].note(elapsed_ms),
            QueryState::Failed => tally.counts.failed = 1,
            QueryState::Queued | QueryState::Running | QueryState::Cancelled => return,
        }
        self.add(&tally);
    }

    pub fn refused(&self) {
        let mut tally = Tally::default();
        tally.counts.refused = 1;
        self.add(&tally);
    }

    pub fn periods(&self, prices: &Prices) -> [Period; 3] {
        let series = self.series.lock().unwrap_or_else(PoisonError::into_inner);
        series.each_ref().map(|series| series.period(self.started.elapsed(), prices))
    }

    fn add(&self, tally: &Tally) {
        let mut series = self.series.lock().unwrap_or_else(PoisonError::into_inner);
        series.iter_mut().for_each(|series| series.add(self.started.elapsed(), tally));
    }
}

#[derive(Debug, Serialize)]
pub struct Period {
    seconds: u64,
    step_seconds: u64,
    total: Figures,
    /// Oldest first. A step in which this coordinator was paused is missing.
    steps: Vec<Step>,
}

#[derive(Debug, Serialize)]
struct Step {
    /// The step that is under way has 0.
    steps_ago: u64,
    #[serde(flatten)]
    figures: Figures,
}

struct Series {
    step_seconds: u64,
    /// Each with its number, counted from the start of the process.
    steps: VecDeque<(u64, Tally)>,
}

impl Series {
    fn new(step_seconds: u64) -> Self {
        Self { step_seconds, steps: VecDeque::new() }
    }

    fn add(&mut self, uptime: Duration, tally: &Tally) {
        let present = uptime.as_secs() / self.step_seconds;
        match self.steps.back_mut() {
            Some((number, last)) if *number == present => last.add(tally),
            _ => {
                self.steps.retain(|(number, _)| present - number < STEPS);
                self.steps.push_back((present, tally.clone()));
            }
        }
    }

    fn period(&self, uptime: Duration, prices: &Prices) -> Period {
        let present = uptime.as_secs() / self.step_seconds;
        let (mut total, mut steps) = (Tally::default(), Vec::new());
        for (number, tally) in self.steps.iter().filter(|(number, _)| present - number < STEPS) {
            total.add(tally);
            steps.push(Step { steps_ago: present - number, figures: tally.figures(prices) });
        }
        let step_seconds = self.step_seconds;
        Period { seconds: STEPS * step_seconds, step_seconds, total: total.figures(prices), steps }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::tally::Levels;
    use super::*;

    const PRICES: Prices = Prices {
        price_per_core_hour: 0.25,
        price_per_core_hour_on_demand: 1.0,
        price_per_million_gets: 0.0,
        price_per_million_puts: 0.0,
        price_per_cross_zone_gb: 0.0,
    };

    #[test]
    fn two_days_of_a_large_fleet_leave_one_day_in_a_bounded_number_of_steps() {
        let mut series = Series::new(720);
        let levels = Levels { slots: 20_000.0, paid_slots: 20_000.0, ..Levels::default() };
        let end_s = 2 * 86_400 - 2;
        for second in (0..=end_s).step_by(2) {
            let mut tally = Tally::lasting(2.0, levels);
            tally.latencies[Class::Adhoc as usize].note(if second < 86_400 { 60_000 } else { 1 });
            series.add(Duration::from_secs(second), &tally);
        }
        assert_eq!(series.steps.len(), 120);
        let total = json!(series.period(Duration::from_secs(end_s), &PRICES).total);
        assert_eq!(total["adhoc"], json!({ "complete": 43_200, "p95_ms": 1 }));
        assert_eq!([&total["slots"], &total["cost"], &total["cost_on_demand"]], [20_000.0, 120_000.0, 480_000.0]);
    }

    #[test]
    fn a_pause_leaves_a_gap_and_each_sample_weighs_as_long_as_it_lasted() {
        let mut series = Series::new(5);
        for (at_s, seconds, busy_slots) in [(1, 1.0, 8.0), (4, 3.0, 0.0), (21, 1.0, 4.0)] {
            series.add(Duration::from_secs(at_s), &Tally::lasting(seconds, Levels { busy_slots, ..Levels::default() }));
        }
        let steps = |at_s| {
            let steps = series.period(Duration::from_secs(at_s), &PRICES).steps;
            json!(Vec::from_iter(steps.iter().map(|step| (step.steps_ago, json!(step)["busy_slots"].clone()))))
        };
        assert_eq!(steps(22), json!([[4, 2.0], [0, 4.0]]));
        assert_eq!(steps(600), json!([[116, 4.0]]));
    }
}
