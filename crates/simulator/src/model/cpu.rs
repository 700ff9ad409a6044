//! A worker's cores, shared evenly when there is more to run than there are cores.

use std::time::Duration;

use holdfast_scheduler::Time;

#[derive(Debug)]
pub struct Cpu<K> {
    cores: f64,
    updated: Time,
    /// With the microseconds that each still needs.
    jobs: Vec<(K, f64)>,
}

impl<K: Copy + PartialEq> Cpu<K> {
    pub fn new(cores: u32) -> Self {
        Self { cores: cores.into(), updated: Time::default(), jobs: Vec::new() }
    }

    pub fn start(&mut self, now: Time, job: K, work: Duration) {
        self.advance(now);
        self.jobs.push((job, work.as_micros() as f64));
    }

    /// Returns the work that was left undone.
    pub fn stop(&mut self, now: Time, job: K) -> Duration {
        self.advance(now);
        let left_us: f64 = self.jobs.extract_if(.., |(it, _)| *it == job).map(|(_, left)| left.max(0.0)).sum();
        Duration::from_micros(left_us as u64)
    }

    pub fn pause(&mut self, now: Time, until: Time) {
        self.advance(now);
        self.updated = self.updated.max(until);
    }

    pub fn take_finished(&mut self, now: Time) -> Vec<K> {
        self.advance(now);
        self.jobs.extract_if(.., |(_, left)| *left < 1.0).map(|(job, _)| job).collect()
    }

    pub fn next_finish(&self) -> Option<Time> {
        let least = self.jobs.iter().map(|(_, left)| *left).min_by(f64::total_cmp)?;
        Some(self.updated + Duration::from_micros((least / self.speed()).ceil() as u64))
    }

    fn speed(&self) -> f64 {
        (self.cores / self.jobs.len() as f64).min(1.0)
    }

    fn advance(&mut self, now: Time) {
        let done_us = (now - self.updated).as_micros() as f64 * self.speed();
        self.jobs.iter_mut().for_each(|(_, left)| *left -= done_us);
        self.updated = self.updated.max(now);
    }
}
