//! How an attempt ends: its output is made, checked and reported, or else its failure is.

use std::time::Duration;

use holdfast_protocol::{Failure, Output, Pages, Repeatability, Saving, Sink, codec};
use holdfast_scheduler::Time;

use super::{Run, RunId, store_unavailable};
use crate::check;
use crate::client::PAGE_ROWS;
use crate::faults::{Fault, Harm, Victims};
use crate::model::data::{self, Draws, Execution};
use crate::model::network::Endpoint;
use crate::model::planner;
use crate::node::TICK;
use crate::world::World;

/// A worker that has crashed.
const REPLACED_WITHIN: Duration = Duration::from_secs(5);

impl World {
    pub(super) fn finish_run(&mut self, worker: usize, id: RunId) {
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
    pub(in crate::node) fn conclude_run(&mut self, worker: usize, id: RunId, uploaded: bool) {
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
        query.history.lost_since.remove(&id.1.task);
        if query.executions.of(id.1.task).iter().all(|it| it.finished.is_none()) {
            query.history.lost_since.clear();
            query.history.has_endless_task = false;
        }
        let execution = query.executions.finish(self.now, id.1);
        let (output, query) = (describe(&run, execution, self.now), query.id.clone());
        execution.report = Some(Box::new(Output { partition_bytes: Vec::new(), ..output.clone() }));
        self.workers[worker].outputs.insert(id);
        self.feed(worker, |machine, now| machine.handle_finished(now, &query, output));
    }

    pub(super) fn fail_run(&mut self, worker: usize, id: RunId, failure: Failure) {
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

    pub(in crate::node) fn end_run(&mut self, worker: usize, id: RunId) -> Option<Box<Run>> {
        let run = self.workers[worker].runs.remove(&id)?;
        self.workers[worker].fetcher.forget(id);
        self.measures.cpu = self.measures.cpu.saturating_sub(self.workers[worker].cpu.stop(self.now, id));
        self.watch_cpu(worker);
        self.tick_within(worker, TICK);
        self.queries[id.0].executions.get_mut(id.1)?.running = false;
        Some(run)
    }
}

fn is_inline(run: &Run) -> bool {
    run.work.output_bytes <= run.launch.inline_limit_bytes.into()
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
        optimizations: Default::default(),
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
        unlogged_usage: launch.unlogged_usage.clone(),
    }
}
