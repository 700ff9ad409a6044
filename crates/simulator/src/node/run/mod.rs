//! One attempt on one worker. It goes in steps, each of which fetches some input and computes at the same time.

mod ending;
mod inputs;
mod steps;

use std::time::Duration;

use holdfast_protocol::{AttemptId, ErrorCode, Failure, Launch, QueryError, TaskMetrics};
use holdfast_scheduler::Time;
use holdfast_sharing::{Priority, Ticket};

use super::illness::Illness;
use super::reader::Reader;
use super::worker::Event;
use crate::check;
use crate::model::data::Execution;
use crate::model::planner::{self, Work};
use crate::random::{factor_of, mix};
use crate::world::{QueryIndex, World};

/// The memory of every attempt.
const HELD_BYTES: u64 = 2 << 30;
const ABSURD_CPU_US: u64 = 1 << 60;

pub type RunId = (QueryIndex, AttemptId);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Doing {
    /// Until the step's work is done, and its input has arrived.
    Computing {
        input_arrives: Time,
    },
    /// The step's work is done, but pieces of its table data have yet to come.
    Fetching {
        since: Time,
    },
    /// Its pages are ahead of their reader.
    Paused {
        since: Time,
    },
    Resting,
    WaitingForInput,
    Uploading,
}

#[derive(Debug)]
pub struct Run {
    launch: Launch,
    pub(super) ticket: Ticket,
    work: Work,
    started: Time,
    cpu: Duration,
    /// The steps of work besides reading that are still to do: the scan, if there is one.
    own_steps: u32,
    pieces_to_come: u64,
    readers: Vec<Reader>,
    doing: Doing,
    alarm: u32,
    blocked_since: Option<Time>,
    /// Its read of a file that others can read gets no answer.
    pub(super) hung_since: Option<Time>,
    next_report: Time,
    has_wrong_clock: bool,
    metrics: TaskMetrics,
}

impl Run {
    pub fn is_rebuild(&self) -> bool {
        self.launch.rebuild
    }

    /// Of cores and of the store, in no particular unit.
    pub fn used(&self) -> u64 {
        self.ticket.cpu_us() + self.ticket.store_bytes() + self.metrics.fetched_bytes + self.pieces_to_come
    }

    pub fn is_blocked(&self) -> bool {
        self.blocked_since.is_some() || self.is_paused()
    }

    pub fn is_paused(&self) -> bool {
        matches!(self.doing, Doing::Paused { .. })
    }

    fn metrics(&self, now: Time) -> TaskMetrics {
        let run_us = (now - self.started).as_micros() as u64;
        let cpu_us = if self.has_wrong_clock { ABSURD_CPU_US } else { self.ticket.cpu_us() };
        let blocked_us = self.metrics.blocked_us + self.blocked_since.map_or(0, |it| (now - it).as_micros() as u64);
        let fetching = if let Doing::Fetching { since } = self.doing { now - since } else { Duration::ZERO };
        let store_wait_us = self.metrics.store_wait_us + fetching.as_micros() as u64;
        let paused = if let Doing::Paused { since } = self.doing { now - since } else { Duration::ZERO };
        let paused_us = self.metrics.paused_us + paused.as_micros() as u64;
        TaskMetrics {
            run_us,
            cpu_us,
            store_wait_us,
            blocked_us,
            paused_us,
            store_bytes: self.ticket.store_bytes(),
            ..self.metrics
        }
    }

    /// A scan counts for as much as all the reads together.
    fn cpu_for(&self, pieces: u32) -> Duration {
        let all: u32 = self.readers.iter().map(|reader| reader.pieces).sum();
        let reads = if all == 0 {
            0.0
        } else if self.work.scan_bytes > 0 {
            0.5
        } else {
            1.0
        };
        self.cpu.mul_f64(if pieces == 0 { 1.0 - reads } else { reads * f64::from(pieces) / f64::from(all) })
    }
}

impl World {
    pub(super) fn start_run(&mut self, worker: usize, query: QueryIndex, launch: Launch) {
        self.note(check::fence::start(self, query, &launch));
        let (id, work, shape) = (launch.id, Work::of(&launch.body), &self.queries[query].shape);
        // The same task takes the same time in every attempt and in every run of the same queries.
        let luck = mix(mix(query.0 as u64, id.task.stage.0.into()), id.task.index.into());
        let cpu_us = work.cpu_us as f64 * factor_of(luck, work.spread) / (work.spread * work.spread / 2.0).exp();
        let (work, cpu_us) = (work.of_piece(&launch), cpu_us * planner::share_of_piece(&launch));
        let readers = (launch.inputs.iter().zip(&launch.task.reads).enumerate())
            .map(|(port, (&input, read))| {
                let relays = launch.relays.get(port).cloned().flatten();
                Reader::new(input, read.clone(), relays, planner::partitions(shape.stages[input.0.index()].sink), luck)
            })
            .collect();
        let launched = self.queries[query].launches.remove(&id).unwrap_or(self.now);
        self.queries[query].executions.add(id.task, Execution::new(&launch, worker, launched));
        let run = Run {
            ticket: Ticket::new(Priority::of_attempt(&launch.context, launch.standing, id), launch.standing),
            launch,
            work,
            pieces_to_come: 0,
            started: self.now,
            cpu: Duration::from_micros(cpu_us as u64),
            own_steps: 1,
            readers,
            doing: Doing::Resting,
            alarm: 0,
            blocked_since: None,
            hung_since: None,
            next_report: self.now,
            has_wrong_clock: self.has(worker, Illness::WrongClock),
            metrics: TaskMetrics::default(),
        };
        self.workers[worker].runs.insert((query, id), Box::new(run));
        let overhead = self.settings.task_overhead + self.mischief.task_delay(self.now);
        self.set_alarm(worker, (query, id), self.now + overhead);
    }

    fn set_alarm(&mut self, worker: usize, id: RunId, at: Time) {
        let Some(run) = self.workers[worker].runs.get_mut(&id) else { return };
        run.alarm += 1;
        let alarm = run.alarm;
        self.tell_worker(worker, at, Event::Wake { run: id, alarm });
    }

    pub(super) fn wake(&mut self, worker: usize, id: RunId, alarm: u32) {
        if self.workers[worker].runs.get(&id).is_some_and(|run| run.alarm == alarm) {
            self.step(worker, id);
        }
    }

    pub(super) fn collect_cpu(&mut self, worker: usize) {
        let node = &mut self.workers[worker];
        if node.cpu_alarm.take_if(|at| *at <= self.now).is_none() {
            return;
        }
        for id in node.cpu.take_finished(self.now) {
            let Some(run) = self.workers[worker].runs.get_mut(&id) else { continue };
            match run.doing {
                _ if run.pieces_to_come > 0 => run.doing = Doing::Fetching { since: self.now },
                Doing::Computing { input_arrives } if input_arrives > self.now => {
                    let is_scan = run.own_steps == 0;
                    run.metrics.store_wait_us +=
                        if is_scan { (input_arrives - self.now).as_micros() as u64 } else { 0 };
                    self.set_alarm(worker, id, input_arrives);
                }
                _ => self.step(worker, id),
            }
        }
        self.watch_cpu(worker);
    }

    pub(super) fn take_table_piece(&mut self, worker: usize, id: RunId, bytes: u64) {
        let Some(run) = self.workers[worker].runs.get_mut(&id).filter(|run| run.pieces_to_come > 0) else { return };
        run.ticket.add_store_bytes(bytes);
        run.pieces_to_come -= 1;
        if let (0, Doing::Fetching { since }) = (run.pieces_to_come, run.doing) {
            run.metrics.store_wait_us += (self.now - since).as_micros() as u64;
            self.step(worker, id);
        }
    }

    pub(super) fn allow(&mut self, worker: usize, id: RunId, result_bytes: u64) {
        let Some(run) = self.workers[worker].runs.get_mut(&id) else { return };
        run.launch.allowed_result_bytes = run.launch.allowed_result_bytes.max(result_bytes);
        if let Doing::Paused { since } = run.doing {
            run.metrics.paused_us += (self.now - since).as_micros() as u64;
            run.doing = Doing::Resting;
            self.set_alarm(worker, id, self.now);
        }
    }

    pub(super) fn report_usage(&mut self, worker: usize) {
        let node = &mut self.workers[worker];
        let Some(machine) = node.machine.as_mut() else { return };
        node.cpu.advance(self.now);
        if std::mem::take(&mut node.was_read) {
            machine.handle_read(self.now);
        }
        for (&(query, attempt), run) in &node.runs {
            let core_wait_us = node.cpu.waited((query, attempt)).as_micros() as u64;
            let metrics = TaskMetrics { core_wait_us, ..run.metrics(self.now) };
            machine.handle_progress(&self.queries[query].id, attempt, metrics, HELD_BYTES);
        }
        if let Some((bytes_per_s, is_limit)) = node.fetcher.take_use(self.now) {
            machine.set_store_use(bytes_per_s, is_limit);
        }
    }

    fn watch_cpu(&mut self, worker: usize) {
        let node = &mut self.workers[worker];
        if let Some(at) = node.cpu.next_change().filter(|&at| node.cpu_alarm.is_none_or(|alarm| at < alarm)) {
            node.cpu_alarm = Some(at);
            self.tell_worker(worker, at.max(self.now), Event::CpuAlarm);
        }
    }
}

fn store_unavailable() -> Failure {
    Failure::Transient(QueryError::new(ErrorCode::StoreUnavailable, "the store does not answer"))
}
