//! What a run used, in total and second by second.

use std::time::{Duration, Instant};

use holdfast_protocol::{AttemptId, ShuffleLocations, ToWorker};
use holdfast_scheduler::owner::Scheduler;

use crate::world::{Event, QueryIndex, World};

/// The byte counts are totals since the start.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub workers: u32,
    pub draining: u32,
    pub running: u32,
    pub rebuilding: u32,
    pub blocked: u32,
    pub uploaded_bytes: u64,
    pub downloaded_bytes: u64,
    pub shuffled_bytes: u64,
    /// The outputs that the fullest worker has now.
    pub most_held_bytes: u64,
}

impl Sample {
    pub fn csv(samples: &[Self]) -> String {
        let row = |(second, sample): (usize, &Self)| {
            let Self { workers, draining, running, rebuilding, blocked, .. } = sample;
            let Self { uploaded_bytes, downloaded_bytes, shuffled_bytes, most_held_bytes, .. } = sample;
            format!(
                "{second},{workers},{draining},{running},{rebuilding},{blocked},\
                 {uploaded_bytes},{downloaded_bytes},{shuffled_bytes},{most_held_bytes}\n"
            )
        };
        let header = "second,workers,draining,running,rebuilding,blocked,\
                      uploaded_bytes,downloaded_bytes,shuffled_bytes,most_held_bytes\n";
        header.to_owned() + &samples.iter().enumerate().map(row).collect::<String>()
    }
}

/// The real time that a scheduler's own code takes. It is only reported, and never feeds back into the simulation.
#[derive(Debug, Default)]
pub struct Stopwatch {
    pub total: Duration,
    pub longest_round: Duration,
    round: Duration,
}

impl Stopwatch {
    #[expect(clippy::disallowed_methods, reason = "nothing that is simulated depends on it")]
    pub fn time<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let started = Instant::now();
        let result = work();
        self.round += started.elapsed();
        result
    }

    pub fn end_round(&mut self) {
        self.longest_round = self.longest_round.max(self.round);
        self.total += std::mem::take(&mut self.round);
    }
}

#[derive(Debug, Default)]
pub struct Measures {
    /// The most that any scheduler held when it died, with the plans that it shared with the ledger.
    pub scheduler_bytes: u64,
    pub cpu: Duration,
    /// Between workers.
    pub shuffled_bytes: u64,
    pub cross_zone_bytes: u64,
    pub peer_requests: u64,
    /// Of those requests and their connections, at both ends.
    pub request_cpu_us: u64,
    /// How often a reader has had its part of an output from a merger.
    pub merged_outputs: u64,
    /// From coordinators to workers.
    pub order_bytes: u64,
    /// How often a worker has spun its cores to measure them.
    pub probes_of_cores: u64,
    pub samples: Vec<Sample>,
}

impl Measures {
    pub fn note_order(&mut self, order: &ToWorker) {
        self.order_bytes += wire_bytes(order);
    }

    pub fn workers(&self) -> u64 {
        self.samples.last().map_or(0, |sample| sample.workers.into())
    }
}

/// About what the message takes when it is encoded, with a real plan and real addresses in it.
pub fn wire_bytes(order: &ToWorker) -> u64 {
    let payload = match order {
        ToWorker::Launch { .. } => 4000,
        ToWorker::Locations { locations, .. } => list_bytes(locations) as usize,
        ToWorker::AskInventory { queries, .. } => queries.len() * 40,
        _ => 0,
    };
    payload as u64 + 100
}

pub fn list_bytes(list: &ShuffleLocations) -> u64 {
    let plain = list.outputs.len() * 12 + list.holders.len() * 32;
    (if list.is_long() { plain / 2 } else { plain }) as u64
}

impl World {
    /// Drops a dead coordinator's scheduler, which is the one way to learn how much memory it had.
    pub(crate) fn weigh(&mut self, scheduler: Box<Scheduler>) {
        let logs = scheduler.owned().filter_map(|query| self.ledger.log(QueryIndex::of(query)));
        let tasks = logs.flat_map(|log| &log.steps).flat_map(|step| &step.stages).flat_map(|stage| &stage.tasks);
        let plans: usize = tasks.map(|task| size_of_val(task) + task.splits.len() + size_of_val(&*task.reads)).sum();
        let freed = allocation_counter::measure(|| drop(scheduler)).bytes_current.unsigned_abs();
        self.measures.scheduler_bytes = self.measures.scheduler_bytes.max(freed + plans as u64);
    }

    pub(crate) fn sample(&mut self) {
        let workers = || self.workers.iter().filter(|worker| worker.host.is_up());
        let runs = || workers().flat_map(|worker| worker.runs.values());
        let bytes =
            |&(query, id): &(QueryIndex, AttemptId)| self.queries[query].executions.get(id).map_or(0, |it| it.bytes);
        self.measures.samples.push(Sample {
            workers: workers().count() as u32,
            draining: workers().filter(|worker| worker.noticed).count() as u32,
            running: runs().filter(|run| !run.is_blocked()).count() as u32,
            rebuilding: runs().filter(|run| run.is_rebuild()).count() as u32,
            blocked: runs().filter(|run| run.is_blocked()).count() as u32,
            uploaded_bytes: self.store.usage.put_bytes,
            downloaded_bytes: self.store.usage.got_bytes,
            shuffled_bytes: self.measures.shuffled_bytes,
            most_held_bytes: workers().map(|worker| worker.outputs.iter().map(bytes).sum()).max().unwrap_or(0),
        });
        self.after(Duration::from_secs(1), Event::Sample);
    }
}
