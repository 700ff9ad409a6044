//! Looks at the scheduler once a second, and tallies what it shows.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use holdfast_protocol::{Lane, NodeId, Symptom};
use holdfast_scheduler::Event;
use holdfast_scheduler::owner::{NodeState, Scheduler, WorkerView};

use super::tally::{Counts, Levels, Tally};
use crate::driver::Driver;
use crate::metrics::Metrics;

const INTERVAL: Duration = Duration::from_secs(1);
/// A worker's first heartbeat tells of all that it saved before it met this coordinator, which is no traffic of now.
const SAMPLES_TO_SETTLE: u32 = 3;

pub async fn sample(driver: Driver, metrics: Arc<Metrics>) {
    let (mut sampler, mut sampled) = (Sampler::default(), Instant::now());
    loop {
        tokio::time::sleep(INTERVAL).await;
        let sample = driver.inspect(|scheduler, _| Sample::of(scheduler)).await;
        let seconds = std::mem::replace(&mut sampled, Instant::now()).elapsed().as_secs_f64();
        metrics.trends.add(&sampler.tally(seconds, sample));
    }
}

/// Only what must be read in the scheduler's own task. The sums over workers are made outside it.
struct Sample {
    workers: Vec<WorkerView>,
    levels: Levels,
    /// Since the process started.
    counts: Counts,
}

impl Sample {
    fn of(scheduler: &Scheduler) -> Self {
        let backlog_s = |lane| scheduler.backlog(lane).as_secs_f64();
        let (store_bytes_per_s, store_is_limit) = scheduler.store_use();
        let store_is_failing = scheduler.shared_faults().iter().any(|fault| fault.symptom == Symptom::Store);
        let levels = Levels {
            wanted_workers: scheduler.wanted_workers().into(),
            dashboard_backlog_s: backlog_s(Lane::Dashboard),
            adhoc_backlog_s: backlog_s(Lane::Adhoc),
            long_backlog_s: backlog_s(Lane::Long),
            store_bytes_per_s: store_bytes_per_s as f64,
            store_is_limit: store_is_limit.into(),
            store_is_failing: store_is_failing.into(),
            live_queries: scheduler.owned().len() as f64,
            ..Levels::default()
        };
        let counts = Counts {
            notices: scheduler.counters().get(Event::WorkerDraining),
            losses: scheduler.counters().get(Event::WorkerDeclaredDead),
            store_failures: holdfast_store::requests().failures,
            ..Counts::default()
        };
        Self { workers: scheduler.workers(), levels, counts }
    }
}

#[derive(Default)]
struct Sampler {
    counts: Counts,
    seen: HashMap<NodeId, Seen>,
}

#[derive(Clone, Copy, Default)]
struct Seen {
    samples: u32,
    saved_bytes: u64,
}

impl Sampler {
    fn tally(&mut self, seconds: f64, Sample { workers, mut levels, counts }: Sample) -> Tally {
        let before = std::mem::replace(&mut self.seen, HashMap::with_capacity(workers.len()));
        for worker in workers {
            let was = before.get(&worker.info.id).copied().unwrap_or_default();
            let saved_bytes = worker.saved_bytes.max(was.saved_bytes);
            self.seen.insert(worker.info.id, Seen { samples: was.samples.saturating_add(1), saved_bytes });
            let is_settled = was.samples >= SAMPLES_TO_SETTLE;
            let saved_bytes_per_s = if is_settled { (saved_bytes - was.saved_bytes) as f64 / seconds } else { 0.0 };
            add_worker(&mut levels, &worker, saved_bytes_per_s);
        }
        let mut tally = Tally::lasting(seconds, levels);
        tally.counts = counts.zip(std::mem::replace(&mut self.counts, counts), u64::saturating_sub);
        tally
    }
}

fn add_worker(levels: &mut Levels, worker: &WorkerView, saved_bytes_per_s: f64) {
    let (slots, attempts) = (f64::from(worker.info.slots), f64::from(worker.attempts));
    levels.saved_bytes_per_s += saved_bytes_per_s;
    if matches!(worker.state, NodeState::Draining | NodeState::Gone) {
        levels.drained_bytes_per_s += saved_bytes_per_s;
    }
    if worker.state != NodeState::Gone {
        levels.paid_slots += slots;
        levels.on_demand_slots += if worker.is_on_demand { slots } else { 0.0 };
        levels.unsaved_bytes += worker.unsaved_bytes as f64;
    }
    if worker.state == NodeState::Active {
        levels.workers += 1.0;
        levels.slots += slots;
        levels.busy_slots += attempts.min(slots);
        levels.waiting_tasks += (attempts - slots).max(0.0);
    }
}
