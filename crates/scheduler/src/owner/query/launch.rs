//! Which of a query's tasks starts next, and what its worker is told.

use std::time::Duration;

use holdfast_protocol::{AttemptId, Durability, Lane, Launch, NodeId, Optimization, Piece, Saving, StageId, TaskId};

use super::graph::{StageState, UnderWay};
use super::placing::Placing;
use super::speculation::{Cutting, Decision, View};
use super::waits::MANY_TAKEOVERS;
use super::{Phase, Query, limits, overlap, routes, zone};
use crate::owner::Shared;
use crate::{Event, Sabotage, Time};

/// With more tasks pending than this for each slot, one that waits on a busy worker cannot hold up the stage's end.
const BACKLOG_PER_SLOT: usize = 2;

impl Query {
    /// Whether it has a task that waits only for a worker.
    pub(super) fn may_launch(&self, now: Time) -> bool {
        self.next_stage().is_some_and(|stage| self.poison_allows(now, stage))
    }

    fn poison_allows(&self, now: Time, stage: &StageState) -> bool {
        self.poison.allows_launch(now, stage.task(stage.need().pending()[0]).has_finished())
    }

    /// Earlier stages go first, which puts a rebuild ahead of the readers that would wait for it. Those that would start
    /// early come last.
    pub(super) fn next_stage(&self) -> Option<&StageState> {
        if self.phase != Phase::Running || !self.writer.is_sure_of_ownership() {
            return None;
        }
        let ready =
            self.graph.stages().iter().filter(|stage| !stage.need().pending().is_empty() && self.is_ready(stage));
        ready.clone().find(|stage| !overlap::is_early(&self.graph, stage.id())).or_else(|| ready.clone().next())
    }

    fn is_ready(&self, stage: &StageState) -> bool {
        let is_written = |position| self.writer.is_written(position);
        let is_chosen = |input: &StageState| !input.is_volatile() || input.chosen_at().is_some_and(is_written);
        let is_readable =
            |input: &StageState| input.is_readable() || self.overlap.may_read_early(stage, input, self.lane());
        is_written(stage.defined_at())
            && !self.postponed.contains(&stage.id())
            && !stage.inquiry.holds_up_stage()
            && self.graph.is_basis_written(stage, is_written)
            && self.graph.inputs(stage.id()).all(|input| is_chosen(input) && is_readable(input))
    }

    /// Returns whether there was a task to start and a worker to take it.
    pub fn launch_one(&mut self, shared: &mut Shared) -> bool {
        let Some(stage) = self.next_stage().filter(|stage| self.poison_allows(shared.now, stage)) else { return false };
        let (stage, work_us, work_left_us) = (&self.graph[stage.id()], self.workload.work_us(), self.work_left_us());
        self.zoning.review(shared, &zone::View { next: stage, used: self.orders.workers(), work_us, work_left_us });
        let rebuild = self.is_rebuild(stage);
        let next = stage.need().pending()[0];
        let first = stage.task(next);
        if self.search.awaits_listing() && (first.was_launched() || self.adoption.may_lack_launches()) {
            return false;
        }
        if first.has_finished() && !shared.rebuilds.allows_first(shared.shares.rebuilds) {
            return false;
        }
        let to_ask = stage.inquiry.to_ask_at_once(&shared.fleet, self.epoch().takeovers() >= MANY_TAKEOVERS);
        if let Some((index, undecided)) =
            to_ask.filter(|(index, _)| stage.need().pending().binary_search(index).is_ok())
        {
            let task = stage.task_id(index);
            let is_free = |&worker: &NodeId| {
                shared.fleet.is_worth_asking(worker) && self.attempts.of(task).all(|(_, it)| it.worker != worker)
            };
            let workers: Vec<_> = undecided.into_iter().filter(is_free).collect();
            if let Some(allowance) = self.allowance(shared, task).filter(|_| !workers.is_empty()) {
                for worker in workers {
                    self.launch(shared, (task, None), worker, rebuild, allowance);
                }
                return true;
            }
        }
        let Some(reserved) = self.congestion.reserved_from(&shared.fleet, &self.attempts, stage.id()) else {
            return false;
        };
        let (zone, lane, is_early) = (self.zoning.of(stage), self.lane(), overlap::is_early(&self.graph, stage.id()));
        for (worker, scans) in self.homes.take_forecasts(&shared.fleet.placement, zone) {
            self.orders.read_ahead(&mut shared.fleet, worker, self.acceptance.context.clone(), scans);
        }
        let placing = Placing {
            placement: &shared.fleet.placement,
            stage,
            homes: self.homes.of(&shared.fleet.placement, zone, stage),
            attempts: &self.attempts,
            estimator: self.speculation.estimator(&shared.fleet, stage),
            thief: self.speculation.thief_of(stage.task_id(next), stage.need().next_piece(next)),
            used: self.orders.workers(),
            reserved: &reserved,
            zone,
            lane,
            rebuild,
            is_early,
            lacks_inputs: !is_early && !self.graph.has_all_inputs(stage.id()),
            miss_us: self.workload.miss_us(stage),
            waits_for_store: self.workload.waits_for_store(stage.id()),
            has_backlog: stage.need().pending().len() > BACKLOG_PER_SLOT * shared.fleet.placement.slots() as usize,
        };
        let Some((index, worker)) = placing.place() else { return false };
        let Some(allowed_result_bytes) = self.allowance(shared, stage.task_id(index)) else { return false };
        let scan_key = stage.definition().tasks[index as usize].scan_key;
        self.launch(
            shared,
            (stage.task_id(index), stage.need().next_piece(index)),
            worker,
            rebuild,
            allowed_result_bytes,
        );
        scan_key.into_iter().for_each(|key| shared.convoys.stir(key));
        true
    }

    /// Has late tasks launched again.
    pub(super) fn speculate(&mut self, shared: &mut Shared) {
        if !self.speculation.begin_look(shared.now, self.attempts.len()) {
            return;
        }
        for id in self.graph.ids() {
            if !self.attempts.has_any_of(id) {
                continue;
            }
            let (stage, is_rebuild) = (&self.graph[id], self.graph[id].tally().has_finished());
            let view = View {
                shared,
                stage,
                attempts: &self.attempts,
                estimator: self.speculation.estimator(&shared.fleet, stage),
                zone: self.zoning.of(stage),
                has_all_inputs: self.graph.has_all_inputs(id),
                is_awaited: self.attempts.iter().next_back().is_some_and(|(last, _)| last.task.stage > id),
                may_relaunch: self.poison.allows_launch(shared.now, is_rebuild)
                    && (!is_rebuild || shared.rebuilds.allows_first(shared.shares.rebuilds)),
                cache_miss: Duration::from_micros(self.workload.miss_us(stage)),
            };
            for decision in self.speculation.decide(&view) {
                match decision {
                    Decision::TakeBack(id) => self.take_back(shared, id),
                    Decision::Race(id) => {
                        let is_piece = self.attempts.get(id).is_some_and(|it| it.piece.is_some());
                        shared.counters.count(if is_piece { Event::PieceRaced } else { Event::StragglerFound });
                        self.attempts.mark_straggler(id);
                    }
                }
            }
        }
    }

    pub(super) fn cut_lost_tasks(&mut self, shared: &mut Shared, id: StageId, under_way: &UnderWay) {
        let Self { graph, attempts, workload, first_slots, .. } = self;
        let (fleet, stage) = (&shared.fleet, &graph[id]);
        let task_us = stage.tally().mean_run_us().unwrap_or_else(|| workload.task_work_us(shared, stage));
        let cutting = Cutting { fleet, graph, stage, attempts, under_way, task_us, first_slots: *first_slots };
        for task in cutting.worth_cutting() {
            shared.counters.count(Event::TaskCut);
            graph[id].cut(task.index);
        }
    }

    fn allowance(&self, shared: &Shared, task: TaskId) -> Option<u64> {
        self.flow.first_allowance(&self.flow_view(shared), task)
    }

    /// Whether attempts under way may be waiting for the next task to be launched.
    pub fn is_rebuilding(&self) -> bool {
        self.next_stage().is_some_and(|stage| self.is_rebuild(stage))
    }

    pub(super) fn is_rebuild(&self, stage: &StageState) -> bool {
        let waits_for_it = |id: AttemptId, is_paused: bool| {
            id.task.stage > stage.id() || (is_paused && stage.is_result() && id.task.index > stage.need().pending()[0])
        };
        self.attempts.iter().next_back().is_some_and(|(id, attempt)| waits_for_it(id, attempt.paused))
    }

    pub(super) fn launch(
        &mut self,
        shared: &mut Shared,
        (task, piece): (TaskId, Piece),
        worker: NodeId,
        rebuild: bool,
        allowed_result_bytes: u64,
    ) -> AttemptId {
        let id = self.attempts.name(task, self.epoch());
        self.poison.note_launch(shared.now, self.has_finished(task));
        self.speculation.note_launch(task, piece);
        self.usages.note_reader(&self.graph, task.stage);
        self.send_locations(shared, task.stage, worker);
        self.flow.note_launch(id, allowed_result_bytes);
        let mut launch = Launch { allowed_result_bytes, ..self.describe(shared, id, piece, worker, rebuild) };
        let merges = !self.context().disabled_optimizations.contains(Optimization::MergedShuffle);
        let merge_above_holders = if merges { shared.settings.merge_above_holders as usize } else { usize::MAX };
        let view =
            routes::View { fleet: &shared.fleet, graph: &self.graph, attempts: &self.attempts, merge_above_holders };
        launch.relays = self.routes.choose(&view, task, &launch.task.reads, worker);
        if overlap::is_early(&self.graph, task.stage) {
            shared.counters.count(Event::EarlyLaunched);
            if Sabotage::Overlap.is_on(shared.settings.sabotage) {
                overlap::leave_out_unfinished(&self.graph, task.stage, &mut launch.task);
            }
        }
        if launch.standing.lane == Lane::Long {
            shared.counters.count(Event::LongLaunched);
        }
        self.orders.launch(&mut shared.fleet, worker, launch);

        if let Some((affinity, other)) = self.homes.note_launch(&self.graph[task.stage], task.index, worker) {
            self.orders.moved(&mut shared.fleet, other, affinity);
        }

        shared.counters.count(Event::AttemptLaunched);
        if self.attempts.rivals(task, piece).next().is_some() {
            shared.counters.count(Event::SpeculationLaunched);
        }
        let is_going = |worker| shared.fleet.is_suspect(worker) || shared.fleet.is_draining(worker);
        let stage = &mut self.graph[task.stage];
        if stage.take_loss(task.index)
            || piece.is_some()
            || self.attempts.of(task).any(|(_, rival)| is_going(rival.worker))
        {
            self.recorder.count_recovery();
        }
        if stage.task(task.index).has_finished() {
            shared.counters.count(Event::RebuildLaunched);
            shared
                .rebuilds
                .spend(stage.tally().mean_bytes() / u64::from(piece.map_or(1, |_| stage.pieces_of(task.index))));
        }
        let rerun = stage.launch(task.index, piece, self.recorder.age_ms(shared.now));
        self.attempts.start(
            &mut shared.fleet,
            (id, piece),
            worker,
            shared.now,
            rerun,
            self.usages.is_counted(&self.graph, task),
        );
        self.note_wait(shared);
        id
    }

    /// Makes sure that the worker can find all that `consumer` reads.
    pub(super) fn send_locations(&mut self, shared: &mut Shared, consumer: StageId, worker: NodeId) {
        for &input in &self.graph[consumer].definition().clone().inputs {
            let lists = self.graph[input].exchange.add_reader(shared, self.orders.epoch(), worker);
            self.orders.locate(shared, lists);
        }
    }

    pub fn handle_lacking_locations(&mut self, shared: &mut Shared, worker: NodeId, stage: StageId) {
        if self.phase == Phase::Running && stage.index() < self.graph.stages().len() {
            shared.counters.count(Event::ListRelayFailed);
            let lists = self.graph[stage].exchange.repeat_lists(shared, self.orders.epoch(), worker);
            self.orders.locate(shared, lists);
        }
    }

    fn describe(&self, shared: &Shared, id: AttemptId, piece: Piece, worker: NodeId, rebuild: bool) -> Launch {
        let stage = &self.graph[id.task.stage];
        let definition = stage.definition();
        let history = |input: &StageState| input.history().expect("a ready stage's inputs have a history");
        let save_first = self.context().durability == Durability::WriteThrough
            || stage.exchange.saves_first()
            || self.choices(shared).saves_before_report(stage, id.task.index);
        let time_left = limits::run_time(&self.context().limits, &shared.settings)
            .saturating_sub(self.recorder.run_time(shared.now, shared.skew));
        let mut task = definition.tasks[id.task.index as usize].clone();
        if piece == Some(0) && Sabotage::Pieces.is_on(shared.settings.sabotage) {
            task.division.pieces *= 2;
        }
        let (share, task) = (piece.map_or(1, |_| task.division.pieces), task.narrowed_to(piece));
        Launch {
            id,
            piece,
            basis: stage.basis().expect("a ready stage has a basis"),
            context: self.acceptance.context.clone(),
            body: definition.body.clone(),
            cache_peers: task.affinity.map(|key| shared.fleet.cache_peers(key, worker)).unwrap_or_default(),
            task,
            inputs: self.graph.inputs(stage.id()).map(|input| (input.id(), history(input))).collect(),
            relays: Vec::new(),
            repeatability: definition.repeatability,
            sink: definition.sink,
            saving: if save_first { Saving::BeforeReport } else { Saving::Later },
            inline_limit_bytes: shared.settings.inline_result_bytes / stage.tasks().len() as u32,
            allowed_result_bytes: u64::MAX,
            report_partition_bytes: !stage.is_result() && stage.tally().is_sampled(id.task.index),
            rebuild,
            spill_level: stage.retries(id.task.index).spill_level(),
            expected_ms: stage.tally().mean_run_us().map(|us| u32::try_from(us / 1000).unwrap_or(u32::MAX) / share),
            depth: stage.depth(),
            breadth: stage.tasks().len().min(shared.fleet.placement.workers()) as u32,
            standing: self.workload.standing(shared, stage),
            waits_for_store: self.workload.waits_for_store(stage.id()),
            time_left_ms: time_left.as_millis() as u64,
            unlogged_usage: self.usages.unlogged(&self.graph.stages()[..stage.id().index()], &self.writer),
        }
    }
}
