//! One attempt on one worker. It goes in steps, each of which fetches some input and computes at the same time.

use std::ops::RangeInclusive;
use std::time::Duration;

use holdfast_protocol::{
    AttemptId, ErrorCode, Failure, Launch, Output, Pages, QueryError, Repeatability, Saving, ShuffleLocations, Sink,
    TaskMetrics, codec,
};
use holdfast_scheduler::Time;
use holdfast_sharing::{Priority, Ticket};

use super::TICK;
use super::fetch::Fetch;
use super::illness::{Bout, Illness, SLOWDOWN};
use super::reader::{Haul, Reader, Turn};
use super::worker::Event;
use crate::check;
use crate::client::PAGE_ROWS;
use crate::faults::{Fault, Harm, Victims};
use crate::model::data::{self, Draws, Execution};
use crate::model::network::Endpoint;
use crate::model::planner::{self, Flaw, Work};
use crate::model::store::Gets;
use crate::random::{factor_of, mix};
use crate::world::{QueryIndex, World};

/// More would follow a loss in mid-read more closely, and take longer to simulate.
const STEPS_PER_READ: u32 = 8;
/// A worker that has crashed.
const REPLACED_WITHIN: Duration = Duration::from_secs(5);
const REPORT_EVERY: Duration = Duration::from_secs(1);
/// As in the real reader, except that it asks more holders at once while their replies are small.
const HOLDER_REQUESTS: u64 = 3;
/// The more, the smaller the replies are.
const STORE_REQUESTS: RangeInclusive<u64> = 4..=64;
const REQUEST_BYTES: u64 = 2 << 20;
const KEPT_CONNECTIONS: u64 = 64;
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
        let readers = (launch.inputs.iter().zip(&launch.task.reads))
            .map(|(&input, read)| {
                Reader::new(input, read.clone(), planner::partitions(shape.stages[input.0.index()].sink), luck)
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

    pub(super) fn show_patch_to_runs(&mut self, worker: usize, query: QueryIndex, patch: &ShuffleLocations) {
        let node = &mut self.workers[worker];
        let (view, mut woken) = (&node.views[&(query, patch.stage, patch.history)], Vec::new());
        for (&id, run) in node.runs.iter_mut().filter(|(id, _)| id.0 == query) {
            let readers = run.readers.iter_mut().filter(|it| (it.stage, it.history) == (patch.stage, patch.history));
            let moved = readers.fold(false, |moved, reader| reader.follow(patch, view) | moved);
            woken.extend((moved && run.doing == Doing::WaitingForInput).then_some(id));
        }
        woken.into_iter().for_each(|id| self.set_alarm(worker, id, self.now));
    }

    fn step(&mut self, worker: usize, id: RunId) {
        let Some(mut run) = self.workers[worker].runs.remove(&id) else { return };
        let next = self.choose_step(worker, id.0, &mut run);
        let blocked = matches!(next, Step::Wait { blocked: true, .. });
        self.report_reading(worker, id, &mut run, blocked);
        run.doing = match next {
            Step::Compute { cpu, input_arrives } => {
                let slowdown = self.feel(worker, Illness::Slow).map_or(1, |_| SLOWDOWN);
                let node = &mut self.workers[worker];
                node.cpu.start(self.now, id, cpu.mul_f64(node.slowdown) * slowdown, run.ticket.clone());
                self.measures.cpu += cpu;
                self.watch_cpu(worker);
                Doing::Computing { input_arrives }
            }
            Step::Wait { .. } => Doing::WaitingForInput,
            Step::Hang { .. } => Doing::Fetching { since: self.now },
            Step::Pause => Doing::Paused { since: self.now },
            Step::Finish | Step::Fail(_) => Doing::Uploading,
        };
        // An alarm that is still set is for a wait that is over.
        run.alarm += 1;
        self.workers[worker].runs.insert(id, run);
        self.fetch_more(worker);
        match next {
            Step::Wait { until: Some(at), .. } | Step::Hang { until: at } => self.set_alarm(worker, id, at),
            Step::Finish => self.finish_run(worker, id),
            Step::Fail(failure) => self.fail_run(worker, id, failure),
            Step::Wait { .. } | Step::Compute { .. } | Step::Pause => {}
        }
    }

    fn choose_step(&mut self, worker: usize, query: QueryIndex, run: &mut Run) -> Step {
        run.hung_since = None;
        if let Some(failure) = self.mischief.task_failure(self.now) {
            return Step::Fail(failure);
        }
        if let Some(until) = self.feel(worker, Illness::HungDisk) {
            return Step::Wait { until: Some(until), blocked: false };
        }
        if let Some(at) = run.readers.iter().position(|reader| !reader.is_done()) {
            let reader = &mut run.readers[at];
            let key = (query, reader.stage, reader.history);
            let view = self.workers[worker].views.remove(&key).unwrap_or_default();
            let most = reader.pieces.div_ceil(STEPS_PER_READ);
            let haul = self.read_some(Turn { worker, query, locations: &view, reader, most, haul: Haul::default() });
            self.workers[worker].views.insert(key, view);
            let Ok(haul) = haul else { return Step::Fail(Failure::Returned) };
            if !haul.silences.is_empty() {
                let id = self.queries[query].id.clone();
                self.feed(worker, |machine, now| machine.handle_missing(now, &id, haul.silences.clone()));
            }
            let input_arrives = self.carry_haul(worker, query, reader.pieces, &haul);
            run.metrics.fetched_bytes += haul.peer_bytes + haul.store_bytes;
            run.metrics.cross_zone_bytes += haul.cross_zone_bytes;
            return match haul.pieces {
                0 if haul.has_half || haul.has_later_pieces => Step::Compute { cpu: Duration::ZERO, input_arrives },
                0 => {
                    let until = reader.next_retry().map(|at| at.min(self.now + REPORT_EVERY));
                    Step::Wait { until, blocked: reader.is_blocked() }
                }
                pieces => Step::Compute { cpu: run.cpu_for(pieces), input_arrives },
            };
        }
        if self.has(worker, Illness::SmallDisk) {
            self.lone_failures.note(self.now, query, run.launch.id.task, worker);
            return Step::Fail(Failure::Transient(QueryError::new(ErrorCode::DiskFull, "no room to spill")));
        }
        // A file that nobody may read tells no worker from another.
        let is_telling = run.work.flaw != Some(Flaw::Forbidden) || run.launch.id.task.index != 0;
        if run.own_steps > 0
            && run.work.scan_bytes > 0
            && let Some(Bout { illness: Illness::HungTables | Illness::HungWithinFiles, until, .. }) = self.bout(worker)
        {
            run.hung_since = is_telling.then_some(self.now);
            return Step::Hang { until };
        }
        if std::mem::take(&mut run.own_steps) == 0 {
            return self.last_step(worker, query, run);
        }
        let (bytes, mut input_arrives) = (run.work.scan_bytes, self.now);
        if bytes > 0
            && let Some(illness) = self.refusal(worker, bytes)
        {
            if is_telling || illness == Illness::RefusedByStore {
                self.feel(worker, illness);
            }
            return Step::Fail(if illness == Illness::RefusedSmallTables { not_found() } else { refused() });
        } else if bytes > 0 && !self.reaches_store(worker) {
            return Step::Fail(store_unavailable());
        } else if bytes > 0 {
            match self.fetch_table_data(worker, (query, run.launch.id), &run.ticket, run.launch.task.scan_key, bytes) {
                Fetch::ArrivesAt(at) => input_arrives = at,
                Fetch::Pieces(pieces) => run.pieces_to_come = pieces,
            }
            run.metrics.scanned_bytes = bytes;
        }
        Step::Compute { cpu: run.cpu_for(0), input_arrives }
    }

    fn last_step(&mut self, worker: usize, query: QueryIndex, run: &mut Run) -> Step {
        let error = |code| QueryError::new(code, "its flaw");
        match run.work.flaw.filter(|_| run.launch.id.task.index == 0) {
            Some(Flaw::DividesByZero) => Step::Fail(Failure::Fatal(error(ErrorCode::DivisionByZero))),
            Some(Flaw::KillsWorker) => Step::Fail(Failure::KilledWorker(error(ErrorCode::QueryCrashesWorkers))),
            Some(Flaw::Hungry) if run.launch.spill_level == 0 => {
                Step::Fail(Failure::OutOfMemory(error(ErrorCode::OutOfMemory)))
            }
            Some(Flaw::Forbidden) => Step::Fail(refused()),
            _ if self.has(worker, Illness::RefusedWrites) => Step::Fail(refused()),
            _ if run.work.output_bytes > run.launch.allowed_result_bytes => {
                run.metrics.result_bytes = run.launch.allowed_result_bytes;
                self.queries[query].has_paused = true;
                Step::Pause
            }
            Some(Flaw::Hungry | Flaw::SecretlyVolatile) | None => Step::Finish,
        }
    }

    /// Returns when all of it has arrived.
    fn carry_haul(&mut self, worker: usize, query: QueryIndex, pieces: u32, haul: &Haul) -> Time {
        self.measures.shuffled_bytes += haul.peer_bytes;
        self.measures.cross_zone_bytes += haul.cross_zone_bytes;
        // One request takes all that a holder has for the reader.
        let holders = haul.peer_pieces * u64::from(pieces).min(self.measures.workers()) / u64::from(pieces);
        let requests = holders.max(haul.peer_bytes.div_ceil(REQUEST_BYTES));
        // A request to any but a few peers opens a connection first, which takes a round trip of its own.
        let handshakes = requests - requests * KEPT_CONNECTIONS / self.measures.workers().max(KEPT_CONNECTIONS);
        let rounds = (requests + handshakes).div_ceil(HOLDER_REQUESTS);
        let asked = self.now + self.settings.network_delay * 2 * rounds as u32;
        let received = self.workers[worker].host.receiving.pass(self.now, haul.peer_bytes + haul.store_bytes);
        let from_peers = asked.max(received).max(haul.sent);
        if haul.store_requests == 0 {
            return from_peers;
        }
        let fit = (REQUEST_BYTES * haul.store_requests / 2).checked_div(haul.store_bytes).unwrap_or(0);
        let at_once = fit.clamp(*STORE_REQUESTS.start(), *STORE_REQUESTS.end());
        let gets = Gets { requests: haul.store_requests, bytes: haul.store_bytes, at_once };
        self.store.get(self.now, &mut self.random, &mut self.queries[query].prefix, gets).max(from_peers)
    }

    fn report_reading(&mut self, worker: usize, (query, attempt): RunId, run: &mut Run, blocked: bool) {
        let id = self.queries[query].id.clone();
        if blocked != run.blocked_since.is_some() {
            if let Some(since) = std::mem::replace(&mut run.blocked_since, blocked.then_some(self.now)) {
                run.metrics.blocked_us += (self.now - since).as_micros() as u64;
            }
            self.feed(worker, |machine, now| machine.handle_blocked(now, &id, attempt, blocked));
            self.tick_within(worker, TICK);
        }
        if run.next_report <= self.now {
            let misses: Vec<_> = run.readers.iter().flat_map(Reader::misses).collect();
            if !misses.is_empty() {
                run.next_report = self.now + REPORT_EVERY;
                self.feed(worker, |machine, now| machine.handle_missing(now, &id, misses));
            }
        }
    }

    fn finish_run(&mut self, worker: usize, id: RunId) {
        let (run, task) = (&self.workers[worker].runs[&id], id.1.task);
        let draw = run.work.is_volatile(run.launch.repeatability).then(|| self.random.number());
        let mut draws = Draws::default();
        run.readers.iter().for_each(|reader| draws.merge(&reader.draws));
        draw.inspect(|&draw| draws.add(task, draw));
        let execution = self.queries[id.0].executions.get_mut(id.1).expect("added at its start");
        let piece = (run.launch.task.division, run.launch.piece);
        execution.value = data::value(run.work.salt, task.index, piece, run.readers.iter().map(|it| it.sum), draw);
        (execution.draws, execution.bytes, execution.cpu) = (draws, run.work.output_bytes, run.cpu);
        let must_upload = match run.launch.sink {
            Sink::Result { .. } => data::page_count(execution.value) > 0 && !is_inline(run),
            Sink::Shuffle { .. } => run.launch.saving == Saving::BeforeReport,
        };
        if must_upload { self.upload(worker, id.0, vec![id.1]) } else { self.conclude_run(worker, id, true) }
    }

    /// The run has made its output and has uploaded it, or failed to, if it had to.
    pub(super) fn conclude_run(&mut self, worker: usize, id: RunId, uploaded: bool) {
        // Pages cannot do without the store, but an output is then reported unsaved.
        if !uploaded && matches!(self.workers[worker].runs[&id].launch.sink, Sink::Result { .. }) {
            return self.fail_run(worker, id, store_unavailable());
        }
        self.note(check::rebuilds::finish(self, id.0, id.1));
        self.note(check::deletion::finish(self, id.0, id.1));
        self.note(check::rework::finish(self, id.0, id.1));
        let blamed = check::blame::finish(self, id.0, id.1.task, worker);
        self.note(blamed);
        let core_wait_us = self.workers[worker].cpu.waited(id).as_micros() as u64;
        let Some(mut run) = self.end_run(worker, id) else { return };
        run.metrics.core_wait_us = core_wait_us;
        let query = &mut self.queries[id.0];
        let execution = query.executions.finish(self.now, id.1);
        let (output, query) = (describe(&run, execution, self.now), query.id.clone());
        execution.report = Some(Box::new(Output { partition_bytes: Vec::new(), ..output.clone() }));
        self.workers[worker].outputs.insert(id);
        self.feed(worker, |machine, now| machine.handle_finished(now, &query, output));
    }

    fn fail_run(&mut self, worker: usize, id: RunId, failure: Failure) {
        self.end_run(worker, id);
        self.queries[id.0].history.note_failure(id.1.task, &failure);
        if let Failure::KilledWorker(_) = failure {
            self.note(check::blame::crash(self, id.0));
            let (victims, replaced_after) = (Victims::Node(Endpoint::Worker(worker)), Some(TICK..REPLACED_WITHIN));
            self.plan_fault(Duration::from_micros(1), Fault::Harm { victims, harm: Harm::Kill, replaced_after });
        }
        let query = self.queries[id.0].id.clone();
        self.feed(worker, |machine, now| machine.handle_failed(now, &query, id.1, failure));
    }

    pub(super) fn end_run(&mut self, worker: usize, id: RunId) -> Option<Box<Run>> {
        let run = self.workers[worker].runs.remove(&id)?;
        self.workers[worker].fetcher.forget(id);
        self.measures.cpu = self.measures.cpu.saturating_sub(self.workers[worker].cpu.stop(self.now, id));
        self.watch_cpu(worker);
        self.tick_within(worker, TICK);
        self.queries[id.0].executions.get_mut(id.1)?.running = false;
        Some(run)
    }
}

enum Step {
    Compute { cpu: Duration, input_arrives: Time },
    Wait { until: Option<Time>, blocked: bool },
    Hang { until: Time },
    Pause,
    Finish,
    Fail(Failure),
}

fn is_inline(run: &Run) -> bool {
    run.work.output_bytes <= run.launch.inline_limit_bytes.into()
}

fn refused() -> Failure {
    Failure::Unreadable(QueryError::new(ErrorCode::PermissionDenied, "the store refuses"))
}

fn not_found() -> Failure {
    Failure::Unreadable(QueryError::new(ErrorCode::SnapshotGone, "there is no such file"))
}

fn store_unavailable() -> Failure {
    Failure::Transient(QueryError::new(ErrorCode::StoreUnavailable, "the store does not answer"))
}

fn describe(run: &Run, execution: &Execution, now: Time) -> Output {
    let (launch, bytes) = (&run.launch, execution.bytes);
    let pages = matches!(launch.sink, Sink::Result { .. }).then(|| Pages {
        count: data::page_count(execution.value),
        inline: is_inline(run).then(|| codec::encode(&execution.value)),
    });
    let partitions = if launch.report_partition_bytes { planner::partitions(launch.sink) } else { 0 };
    Output {
        operators: Vec::new(),
        id: launch.id,
        piece: launch.piece,
        basis: launch.basis,
        rows: pages.as_ref().map_or(bytes / 100, |pages| u64::from(pages.count * PAGE_ROWS)),
        bytes,
        stored_bytes: bytes,
        digest: (launch.repeatability == Repeatability::Exact && pages.is_none()).then_some(execution.value),
        partition_bytes: vec![bytes / u64::from(partitions.max(1)); partitions as usize],
        pages,
        saved: execution.stored.is_some(),
        bundled: None,
        metrics: run.metrics(now),
    }
}
