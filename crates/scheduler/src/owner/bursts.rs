//! Foresees a burst of dashboards from the one that came an hour before, so that its workers are there when it comes.
//!
//! One burst is enough to expect another. A wrong guess costs its workers for a few minutes, and a missed one costs
//! every dashboard the time that a machine takes to start.

use std::collections::VecDeque;
use std::time::Duration;

use super::Settings;
use crate::Time;

/// Work that comes within so many seconds is taken to come evenly over them.
const SPREAD_OVER_SECONDS: usize = 5;
/// What each second counts for in the usual load, which so follows a lasting change within minutes.
const USUAL_STEP: f64 = 0.01;
/// A burst is at least this many times the usual load,
const TIMES_USUAL: f64 = 3.0;
/// and at least this much work each second. So a lone small tile keeps no worker waiting.
const LEAST_BURST: f64 = 0.02;

#[derive(Debug, Default)]
pub(super) struct Bursts {
    /// The work that came in each of the latest seconds.
    latest: VecDeque<f64>,
    usual: f64,
    /// The seconds of the last period that were part of a burst, with the work beyond the usual.
    seen: VecDeque<(Time, f64)>,
    foreseen: f64,
}

impl Bursts {
    /// Call once a second, with the work that has come in it.
    pub fn observe(&mut self, now: Time, work: f64, settings: &Settings) {
        self.latest.push_front(work);
        self.latest.truncate(SPREAD_OVER_SECONDS);
        let load = self.latest.iter().sum::<f64>() / SPREAD_OVER_SECONDS as f64;
        if load > LEAST_BURST.max(self.usual * TIMES_USUAL) && settings.burst_period > Duration::ZERO {
            self.seen.push_back((now, load - self.usual));
        }
        self.usual += (load - self.usual) * USUAL_STEP;
        // An autoscaler needs time to notice, and the burst may be a little early or late.
        let (lead, lag) = (settings.worker_start * 2, settings.worker_start / 2);
        while self.seen.pop_front_if(|(at, _)| now - *at > settings.burst_period + lag).is_some() {}
        let due = self.seen.iter().take_while(|(at, _)| now - *at + lead >= settings.burst_period);
        self.foreseen = due.map(|&(_, work)| work).fold(0.0, f64::max);
    }

    /// The work each second that a burst is about to add.
    pub fn foreseen(&self) -> f64 {
        self.foreseen
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds of three hours in which a burst is foreseen.
    fn foreseen(work_at: impl Fn(u64) -> f64) -> Vec<u64> {
        let mut bursts = Bursts::default();
        let is_foreseen = |&second: &u64| {
            bursts.observe(Duration::from_secs(second).into(), work_at(second), &Settings::default());
            bursts.foreseen() > 0.0
        };
        (0..3 * 3600).filter(is_foreseen).collect()
    }

    #[test]
    fn a_burst_is_expected_once_more_from_three_minutes_ahead() {
        let seconds = foreseen(|second| if (1000..1010).contains(&second) { 100.0 } else { 0.01 });
        assert_eq!(seconds, Vec::from_iter(4420..=4657));
    }

    #[test]
    fn a_steady_load_is_no_burst_once_it_has_begun() {
        assert!(foreseen(|second| if second < 3600 { 100.0 } else { 0.0 }).iter().all(|&second| second < 3700));
    }
}
