//! What an attempt does next, given its inputs, its flaws and its worker's illnesses.

use std::time::Duration;

use holdfast_protocol::{ErrorCode, Failure, QueryError, Sink};
use holdfast_scheduler::Time;

use super::{Doing, Run, RunId, store_unavailable};
use crate::model::planner::Flaw;
use crate::node::fetch::Fetch;
use crate::node::illness::{Bout, Illness};
use crate::world::{QueryIndex, World};

pub(super) enum Step {
    Compute { cpu: Duration, input_arrives: Time },
    Wait { until: Option<Time>, blocked: bool },
    Hang { until: Time },
    Pause,
    Finish,
    Fail(Failure),
}

impl World {
    pub(super) fn step(&mut self, worker: usize, id: RunId) {
        let Some(mut run) = self.workers[worker].runs.remove(&id) else { return };
        let next = self.choose_step(worker, id.0, &mut run);
        let blocked = matches!(next, Step::Wait { blocked: true, .. });
        self.report_reading(worker, id, &mut run, blocked);
        run.doing = match next {
            Step::Compute { cpu, input_arrives } => {
                let slowdown = self.feel_slow_cores(worker);
                let node = &mut self.workers[worker];
                let held = cpu.mul_f64(node.slowdown * slowdown);
                node.meter.note_step(held, cpu.mul_f64(node.slowdown));
                node.cpu.start(self.now, id, held, run.ticket.clone());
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
            return self.read_input(worker, query, run, at);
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
        let (stage, is_held) = (run.launch.id.task.stage, matches!(run.launch.sink, Sink::Shuffle { .. }));
        match run.work.flaw.filter(|_| run.launch.id.task.index == 0) {
            Some(Flaw::DividesByZero) => Step::Fail(Failure::Fatal(error(ErrorCode::DivisionByZero))),
            Some(Flaw::KillsWorker) => Step::Fail(Failure::KilledWorker(error(ErrorCode::QueryCrashesWorkers))),
            Some(Flaw::Panics) => Step::Fail(Failure::Crashed(error(ErrorCode::Internal))),
            Some(Flaw::Hungry) if run.launch.spill_level == 0 => {
                Step::Fail(Failure::OutOfMemory(error(ErrorCode::OutOfMemory)))
            }
            Some(Flaw::Huge) if self.workers[worker].runs.keys().any(|(_, it)| it.task.stage > stage) => {
                Step::Fail(Failure::OutOfMemory(error(ErrorCode::MemoryLimitExceeded)))
            }
            Some(Flaw::Forbidden) => Step::Fail(refused()),
            _ if self.has(worker, Illness::RefusedWrites) => Step::Fail(refused()),
            _ if is_held && !self.has_room_on_disk(worker, run.work.output_bytes) => {
                Step::Fail(Failure::Transient(QueryError::new(ErrorCode::DiskFull, "no room for the output")))
            }
            _ if run.work.output_bytes > run.launch.allowed_result_bytes => {
                run.metrics.result_bytes = run.launch.allowed_result_bytes;
                self.queries[query].has_paused = true;
                Step::Pause
            }
            Some(Flaw::Hungry | Flaw::Huge | Flaw::SecretlyVolatile) | None => Step::Finish,
        }
    }
}

fn refused() -> Failure {
    Failure::Unreadable(QueryError::new(ErrorCode::PermissionDenied, "the store refuses"))
}

fn not_found() -> Failure {
    Failure::Unreadable(QueryError::new(ErrorCode::SnapshotGone, "there is no such file"))
}
