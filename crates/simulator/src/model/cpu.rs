//! A worker's cores, dealt out by the production queue. A turn is much longer than a real step, to keep runs short.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_scheduler::Time;
use holdfast_sharing::{CORE_CREDIT_US, FairQueue, Shares, Ticket, Turn};

const TURN: Duration = Duration::from_millis(100);

#[derive(Debug)]
struct Job<K> {
    key: K,
    ticket: Ticket,
    left: Duration,
    /// While it has a core.
    turn: Option<Turn>,
}

#[derive(Debug)]
pub struct Cpu<K> {
    cores: usize,
    updated: Time,
    jobs: Vec<Job<K>>,
    /// For a core, until the key is stopped.
    waited: BTreeMap<K, Duration>,
    /// Empty between calls: only its accounts last.
    queue: FairQueue<usize>,
}

impl<K: Copy + Ord> Cpu<K> {
    pub fn new(cores: u32, shares: Shares) -> Self {
        let queue = FairQueue::new(shares, CORE_CREDIT_US * u64::from(cores));
        Self { cores: cores as usize, updated: Time::default(), jobs: Vec::new(), waited: BTreeMap::new(), queue }
    }

    pub fn start(&mut self, now: Time, key: K, work: Duration, ticket: Ticket) {
        self.advance(now);
        self.jobs.push(Job { key, ticket, left: work, turn: None });
        self.deal();
    }

    /// Returns the work that was left undone.
    pub fn stop(&mut self, now: Time, key: K) -> Duration {
        self.advance(now);
        self.waited.remove(&key);
        let left = self.jobs.extract_if(.., |job| job.key == key).map(|job| job.left).sum();
        self.deal();
        left
    }

    pub fn waited(&self, key: K) -> Duration {
        self.waited.get(&key).copied().unwrap_or_default()
    }

    pub fn pause(&mut self, now: Time, until: Time) {
        self.advance(now);
        self.updated = self.updated.max(until);
    }

    pub fn take_finished(&mut self, now: Time) -> Vec<K> {
        self.advance(now);
        let finished = self.jobs.extract_if(.., |job| job.left.as_micros() == 0).map(|job| job.key).collect();
        self.deal();
        finished
    }

    /// When a job finishes, or a turn ends.
    pub fn next_change(&self) -> Option<Time> {
        let soonest = self.jobs.iter().filter(|job| job.turn.is_some()).map(|job| job.left).min()?;
        Some(self.updated + if self.jobs.len() > self.cores { soonest.min(TURN) } else { soonest })
    }

    pub fn advance(&mut self, now: Time) {
        for job in &mut self.jobs {
            let Some(turn) = job.turn else {
                *self.waited.entry(job.key).or_default() += now - self.updated;
                continue;
            };
            let used = (now - self.updated).min(job.left);
            job.left -= used;
            job.ticket.add_cpu(used.as_micros() as u64);
            self.queue.charge(turn, used.as_micros() as u64);
        }
        self.updated = self.updated.max(now);
    }

    fn deal(&mut self) {
        let keys: Vec<_> =
            self.jobs.iter().enumerate().map(|(index, job)| self.queue.push(job.ticket.priority(), index)).collect();
        self.jobs.iter_mut().for_each(|job| job.turn = None);
        for (turn, index) in std::iter::from_fn(|| self.queue.pop()).take(self.cores) {
            self.jobs[index].turn = Some(turn);
        }
        for key in keys {
            self.queue.remove(key);
        }
    }
}
