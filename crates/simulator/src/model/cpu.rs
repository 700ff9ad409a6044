//! A worker's cores, shared by priority when there is more to run than there are cores.

use std::time::Duration;

use holdfast_scheduler::Time;

/// The weights that Linux gives the worker's three sets of threads: dashboards, ad hoc and the background.
const WEIGHTS: [f64; 3] = [1024.0, 110.0, 23.0];

#[derive(Debug)]
struct Job<K> {
    key: K,
    left_us: f64,
    /// The last of its work, which is done in the background. A dashboard has no such part.
    background_us: Option<f64>,
}

impl<K> Job<K> {
    fn tier(&self) -> usize {
        self.background_us.map_or(0, |background| if self.left_us >= background + 1.0 { 1 } else { 2 })
    }

    fn left_in_tier_us(&self) -> f64 {
        self.left_us - self.background_us.filter(|_| self.tier() == 1).unwrap_or(0.0)
    }
}

#[derive(Debug)]
pub struct Cpu<K> {
    cores: f64,
    updated: Time,
    jobs: Vec<Job<K>>,
}

impl<K: Copy + PartialEq> Cpu<K> {
    pub fn new(cores: u32) -> Self {
        Self { cores: cores.into(), updated: Time::default(), jobs: Vec::new() }
    }

    pub fn start(&mut self, now: Time, key: K, work: Duration, foreground: Option<Duration>) {
        self.advance(now);
        let background_us = foreground.map(|it| work.saturating_sub(it).as_micros() as f64);
        self.jobs.push(Job { key, left_us: work.as_micros() as f64, background_us });
    }

    /// Returns the work that was left undone.
    pub fn stop(&mut self, now: Time, key: K) -> Duration {
        self.advance(now);
        let left_us: f64 = self.jobs.extract_if(.., |job| job.key == key).map(|job| job.left_us.max(0.0)).sum();
        Duration::from_micros(left_us as u64)
    }

    pub fn pause(&mut self, now: Time, until: Time) {
        self.advance(now);
        self.updated = self.updated.max(until);
    }

    pub fn take_finished(&mut self, now: Time) -> Vec<K> {
        self.advance(now);
        self.jobs.extract_if(.., |job| job.left_us < 1.0).map(|job| job.key).collect()
    }

    /// When a job finishes, or moves to the background.
    pub fn next_change(&self) -> Option<Time> {
        let speeds = self.speeds();
        let soonest_us =
            self.jobs.iter().map(|job| job.left_in_tier_us() / speeds[job.tier()]).min_by(f64::total_cmp)?;
        Some(self.updated + Duration::from_micros(soonest_us.ceil() as u64))
    }

    /// Of one job of each tier. A tier has as many threads as there are cores, and no thread gets more than one core.
    fn speeds(&self) -> [f64; 3] {
        let mut jobs = [0.0; 3];
        self.jobs.iter().for_each(|job| jobs[job.tier()] += 1.0);
        let (threads, mut cores) = (jobs.map(|jobs: f64| jobs.min(self.cores)), self.cores);
        std::array::from_fn(|tier| {
            if jobs[tier] == 0.0 {
                return 0.0;
            }
            let weight: f64 = (tier..WEIGHTS.len()).map(|tier| threads[tier] * WEIGHTS[tier]).sum();
            let taken = threads[tier] * (cores * WEIGHTS[tier] / weight).min(1.0);
            cores -= taken;
            taken / jobs[tier]
        })
    }

    fn advance(&mut self, now: Time) {
        let (passed_us, speeds) = ((now - self.updated).as_micros() as f64, self.speeds());
        self.jobs.iter_mut().for_each(|job| job.left_us -= passed_us * speeds[job.tier()]);
        self.updated = self.updated.max(now);
    }
}
