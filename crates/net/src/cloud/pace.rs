//! How often a metadata service is asked, and when it counts as failing.
//!
//! Azure answers five requests a second for a whole machine, and the nodes there do not know of each other. So each slows
//! down when it is throttled and speeds up gradually, as senders on one network link do. Many nodes all end up at the
//! longest period, where each keeps the gap that it has found between the others' requests.

use std::time::Duration;

use rand::Rng;

const SLOWER_WHEN_THROTTLED: f64 = 1.25;
const FASTER_WHEN_ANSWERED: f64 = 0.995;
/// Of a notice of 30 s, no more than this should go unheard.
const LONGEST_PERIOD: Duration = Duration::from_secs(5);
/// A node stays at the longest period until it has had so many answers in a row. To leave it sooner would unsettle the others.
const ANSWERS_AT_LONGEST_PERIOD: u32 = 120;
/// After so many failures in a row, the service is reported as failing.
const FAILURES_REPORTED: u32 = 3;
/// To be throttled now and then is normal, so this many count as one failure.
const THROTTLES_PER_FAILURE: u32 = 5;

pub struct Pace {
    shortest: Duration,
    period: Duration,
    /// Since the last answer.
    failures: u32,
    /// Since the last answer.
    throttles: u32,
    /// Since it was last throttled.
    answers: u32,
}

impl Pace {
    pub fn new(shortest: Duration) -> Self {
        Self { shortest, period: shortest, failures: 0, throttles: 0, answers: 0 }
    }

    pub fn note_answer(&mut self) {
        (self.failures, self.throttles) = (0, 0);
        self.answers = self.answers.saturating_add(1);
        if self.period < LONGEST_PERIOD || self.answers > ANSWERS_AT_LONGEST_PERIOD {
            self.period = self.period.mul_f64(FASTER_WHEN_ANSWERED).max(self.shortest);
        }
    }

    pub fn note_failure(&mut self, is_throttled: bool) {
        if !is_throttled {
            self.failures = self.failures.saturating_add(1);
            return;
        }
        self.period = self.period.mul_f64(SLOWER_WHEN_THROTTLED).min(LONGEST_PERIOD);
        (self.throttles, self.answers) = (self.throttles.saturating_add(1), 0);
    }

    pub fn is_failing(&self) -> bool {
        self.failures.saturating_add(self.throttles / THROTTLES_PER_FAILURE) >= FAILURES_REPORTED
    }

    /// Short periods are random, since five nodes that asked exactly once a second would shut a sixth out for good.
    pub fn pause(&self, random: &mut impl Rng) -> Duration {
        match self.throttles {
            0 if self.period == LONGEST_PERIOD => self.period,
            0 => self.period.mul_f64(random.random_range(1.0..1.2)),
            _ => self.shortest.mul_f64(random.random_range(0.3..1.0)),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    /// Plays an hour of a machine that answers five requests in any second. Returns the throttled requests for each
    /// answered one, and the longest that any node went without an answer.
    fn play(nodes: usize, seed: u64) -> (f64, Duration) {
        let (second, mut random) = (Duration::from_secs(1), StdRng::seed_from_u64(seed));
        // Each has the time of its next request, and of its last answer.
        let mut nodes = Vec::from_iter((0..nodes).map(|_| (Duration::ZERO, Duration::ZERO, Pace::new(second))));
        let (mut answered, mut throttled, mut longest) = (Vec::<Duration>::new(), 0, Duration::ZERO);
        while let Some((now, last, pace)) = nodes.iter_mut().min_by_key(|it| it.0).filter(|it| it.0 < second * 3600) {
            longest = longest.max(*now - *last);
            if answered.iter().nth_back(4).is_some_and(|at| *now - *at < second) {
                throttled += 1;
                pace.note_failure(true);
            } else {
                answered.push(*now);
                *last = *now;
                pace.note_answer();
            }
            // The request itself takes up to 20 ms.
            *now += pace.pause(&mut random) + Duration::from_micros(random.random_range(0..20_000));
        }
        (f64::from(throttled) / answered.len() as f64, longest)
    }

    #[test]
    fn the_nodes_of_a_machine_share_its_rate_and_each_hears_of_an_eviction_in_time() {
        for (nodes, most_throttled) in [(5, 0.0), (6, 0.05), (8, 0.05), (16, 0.05)] {
            for (throttled, longest) in (0..20).map(|seed| play(nodes, seed)) {
                assert!(
                    throttled <= most_throttled && longest.as_secs() < 20,
                    "{nodes} nodes: {throttled}, {longest:?}"
                );
            }
        }
    }

    #[test]
    fn lasting_throttling_is_a_failure_too() {
        let mut pace = Pace::new(Duration::from_secs(1));
        for _ in 0..FAILURES_REPORTED * THROTTLES_PER_FAILURE {
            assert!(!pace.is_failing());
            pace.note_failure(true);
        }
        assert!(pace.is_failing());
    }
}
