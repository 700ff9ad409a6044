//! Which of a query's tasks starts next, and where.

use holdfast_protocol::{Attempt, AttemptId, Class, Durability, Launch, NodeId, Saving, ToWorker};

use super::attempts::Running;
use super::stage::StageState;
use super::{Phase, Query};
use crate::Event;
use crate::owner::Shared;
use crate::owner::placement::Urgency;

/// How far past the first pending task to look for one whose data is cached on a free worker.
pub(super) const AFFINITY_WINDOW: u32 = 64;
/// A query that has used no more workers than this stays on them where it can: the fewer it touches, the less likely
/// it is to meet a reclaim.
const FEW_WORKERS: usize = 4;

impl Query {
    pub fn has_launchable(&self) -> bool {
        self.next_stage().is_some()
    }

    /// Earlier stages go first, which puts a rebuild ahead of the readers that would wait for it.
    fn next_stage(&self) -> Option<&StageState> {
        if self.phase != Phase::Running || !self.writer.is_sure_of_ownership() {
            return None;
        }
        self.stages.iter().find(|stage| !stage.pending.is_empty() && self.is_ready(stage))
    }

    fn is_ready(&self, stage: &StageState) -> bool {
        let is_readable = |input: &StageState| {
            let chosen = !input.volatile || input.choice.as_ref().is_some_and(|(_, at)| self.writer.is_written(*at));
            // Waiting for a moment at which no input is missing would never end on a large fleet, so a reader starts
            // as soon as everything that it lacks is on its way.
            chosen && (input.missing == 0 || (input.opened && input.pending.is_empty()))
        };
        self.writer.is_written(stage.defined_at)
            && self.is_basis_written(stage)
            && stage.definition.inputs.iter().all(|input| is_readable(&self.stages[input.index()]))
    }

    /// Returns whether there was a task to start and a worker to take it.
    pub fn launch_one(&mut self, shared: &mut Shared) -> bool {
        let Some(stage) = self.next_stage().filter(|_| self.poison.allows_launch(shared.now)) else { return false };
        let urgency = self.urgency(shared, stage);
        let remakes_output = stage.tasks[stage.pending[0] as usize].finished;
        if remakes_output && !shared.rebuilds.allows_first(shared.shares.rebuilds) {
            return false;
        }
        let Some((place, worker)) = self.place(shared, stage, urgency) else { return false };
        let stage = stage.id().index();
        let index = self.stages[stage].pending.remove(place).expect("placed from this queue");
        self.launch(shared, stage, index, worker, urgency);
        true
    }

    fn urgency(&self, shared: &Shared, stage: &StageState) -> Urgency {
        if self.running.last_key_value().is_some_and(|(id, _)| id.task.stage > stage.id()) {
            Urgency::Rebuild
        } else if stage.pending.len() > 2 * shared.fleet.placement.slots() as usize {
            Urgency::Backlog
        } else {
            Urgency::Ordinary
        }
    }

    /// Picks a pending task, by its place in the queue, and a worker for it.
    fn place(&self, shared: &Shared, stage: &StageState, urgency: Urgency) -> Option<(usize, NodeId)> {
        let (placement, class) = (&shared.fleet.placement, self.context().class);
        let first = stage.pending[0];
        let is_new_to = |index, worker| self.attempts_of(stage.task_id(index)).all(|(_, it)| it.worker != worker);
        let suits = |index: u32, worker| {
            is_new_to(index, worker) && (stage.tasks[index as usize].avoid != Some(worker) || placement.workers() == 1)
        };
        let is_ideal = |index, worker| placement.is_free(worker, class) && suits(index, worker);
        let homes = |index: u32| stage.definition.tasks[index as usize].affinity.map(|key| placement.homes(key));

        let least_busy = placement.least_busy(class, urgency, |worker| suits(first, worker));
        let is_without_us =
            |worker| self.attempts_by_worker.get(&worker).is_none_or(|&n| n < placement.slots_of(worker));
        let may_share =
            self.may_share(shared, urgency) && least_busy.is_none_or(|worker| !placement.is_free(worker, class));
        let shared_core = || placement.least_busy(class, Urgency::Sharing, |it| is_without_us(it) && suits(first, it));
        let fallback = may_share.then(shared_core).flatten().or(least_busy);
        if fallback.is_none() {
            // The first task may be particular about its worker, which must not hold up the others.
            let mut others = stage.pending.iter().enumerate().skip(1).take(4);
            return others.find_map(|(place, &index)| {
                placement.least_busy(class, urgency, |worker| suits(index, worker)).map(|worker| (place, worker))
            });
        }
        let window = stage.pending.iter().enumerate().take_while(|(_, index)| index.abs_diff(first) < AFFINITY_WINDOW);
        let at_home = window
            .map_while(|(place, &index)| Some((place, index, homes(index)?.next()?)))
            .find(|&(_, index, home)| is_ideal(index, home) || (Some(home) == fallback && suits(index, home)));
        if let Some((place, _, home)) = at_home {
            return Some((place, home));
        }
        let second_home = homes(first).into_iter().flatten().take(3);
        let familiar =
            self.workers.iter().copied().take(if self.workers.len() <= FEW_WORKERS { FEW_WORKERS } else { 0 });
        second_home.chain(familiar).find(|&worker| is_ideal(first, worker)).or(fallback).map(|worker| (0, worker))
    }

    /// Whether the query may put a task beside others' tasks. If long queries did so too, no place would be left for
    /// the short ones. They may only when they have no task at all, so that a stream of short ones cannot starve them.
    fn may_share(&self, shared: &Shared, urgency: Urgency) -> bool {
        let is_short = || self.foreground_left_ms(shared) > 0;
        urgency != Urgency::Rebuild
            && self.running.len() < shared.fleet.placement.slots() as usize
            && (self.running.is_empty() || is_short())
    }

    fn launch(&mut self, shared: &mut Shared, stage_index: usize, index: u32, worker: NodeId, urgency: Urgency) {
        let task_id = self.stages[stage_index].task_id(index);
        let id = AttemptId { task: task_id, attempt: Attempt { epoch: self.epoch, number: self.attempts_launched } };
        self.attempts_launched += 1;
        self.poison.note_launch(shared.now);
        self.workers.insert(worker);
        self.send_locations(shared, task_id.stage, worker);
        let launch = self.describe(shared, id, worker, urgency);
        if launch.foreground_ms == Some(0) {
            shared.counters.count(Event::BackgroundLaunched);
        }
        shared.fleet.send(worker, ToWorker::Launch { query: self.id.clone(), epoch: self.epoch, launch });

        shared.counters.count(Event::AttemptLaunched);
        if self.attempts_of(task_id).next().is_some() {
            shared.counters.count(Event::SpeculationLaunched);
        }
        let stage = &mut self.stages[stage_index];
        if stage.tasks[index as usize].finished {
            shared.counters.count(Event::RebuildLaunched);
            shared.rebuilds.spend(stage.mean_bytes());
        }
        let rerun = std::mem::replace(&mut stage.tasks[index as usize].launched, true);
        stage.profile.tasks_rerun += u32::from(rerun);
        stage.profile.started_ms.get_or_insert(self.recorder.age_ms(shared.now));
        self.track(shared, id, Running::new(worker, shared.now, rerun));
        self.note_wait(shared.now);
    }

    fn describe(&self, shared: &Shared, id: AttemptId, worker: NodeId, urgency: Urgency) -> Launch {
        let stage = &self.stages[id.task.stage.index()];
        let definition = &stage.definition;
        let history = |input: usize| self.stages[input].history().expect("a ready stage's inputs have a history");
        let save_first = self.context().durability == Durability::WriteThrough
            || stage.save_first
            || (stage.volatile && self.pins_volatile_outputs(shared.now));
        let task = definition.tasks[id.task.index as usize].clone();
        Launch {
            id,
            basis: stage.basis.expect("a ready stage has a basis"),
            context: self.acceptance.context.clone(),
            body: definition.body.clone(),
            cache_peers: task.affinity.map(|key| shared.fleet.cache_peers(key, worker)).unwrap_or_default(),
            task,
            inputs: definition.inputs.iter().map(|&input| (input, history(input.index()))).collect(),
            repeatability: definition.repeatability,
            sink: definition.sink,
            saving: if save_first { Saving::BeforeReport } else { Saving::Later },
            inline_limit_bytes: shared.settings.inline_result_bytes / stage.profile.tasks,
            report_partition_bytes: stage.is_sampled(id.task.index),
            rebuild: urgency == Urgency::Rebuild,
            spill_level: stage.tasks[id.task.index as usize].spill_level,
            expected_ms: stage.mean_run_us().map(|us| u32::try_from(us / 1000).unwrap_or(u32::MAX)),
            depth: stage.depth,
            service_ms: self.service_ms(),
            foreground_ms: self.foreground_ms(shared, stage),
        }
    }

    fn service_ms(&self) -> u64 {
        self.stages.iter().map(|stage| stage.profile.metrics.run_us).sum::<u64>() / 1000
    }

    /// CPU time, because time spent waiting would count against a short query just when the fleet is busy.
    fn foreground_left_ms(&self, shared: &Shared) -> u64 {
        let used_us: u64 = self.stages.iter().map(|stage| stage.profile.metrics.cpu_us).sum();
        let allowed_ms = shared.settings.foreground.as_millis() as u64 * u64::from(shared.fleet.placement.slots());
        allowed_ms.saturating_sub(used_us / 1000)
    }

    /// What the query has left, divided among the tasks that can run at once.
    fn foreground_ms(&self, shared: &Shared, stage: &StageState) -> Option<u32> {
        let at_once = stage.profile.tasks.min(shared.fleet.placement.slots()).max(1);
        let each = || u32::try_from(self.foreground_left_ms(shared) / u64::from(at_once)).unwrap_or(u32::MAX);
        (self.context().class == Class::Adhoc).then(each)
    }
}
