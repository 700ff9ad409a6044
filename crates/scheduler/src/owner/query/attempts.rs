//! The attempts of one query that are under way. This type keeps the fleet's count of them in step with its own.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_protocol::{Attempt, AttemptId, Epoch, Lane, NodeId, Piece, StageId, TaskId, TaskMetrics};

use super::graph::{StageState, UnderWay};
use crate::Time;
use crate::owner::Shared;
use crate::owner::fleet::Fleet;

/// An attempt's share of a core follows about this much of its time, since most crowds on a worker soon pass.
const CORE_MEMORY_US: u64 = 1_500_000;

#[derive(Clone, Copy, Debug)]
pub(super) struct Running {
    pub worker: NodeId,
    pub piece: Piece,
    pub started: Time,
    pub rerun: bool,
    /// It was launched out of turn, to share the bytes of another query's attempt.
    pub rides: bool,
    pub straggler: bool,
    /// Whether it is being taken back for an idle worker.
    pub stolen: bool,
    /// It was waiting for its reader when it last reported.
    pub paused: bool,
    /// Between its last two reports it did little but wait for a place or a core on its worker.
    pub awaits_core: bool,
    /// The share of the time in which it has lately wanted a core for which it had one.
    pub core_share: f32,
    /// Since when its reports have said that it waits for inputs that it cannot get.
    pub blocked_since: Option<Time>,
    /// It spent some of the time between its last two reports like that.
    was_blocked: bool,
    /// Since when they have said that it waits for the store, and gets nothing, though it is not behind others.
    pub hung_since: Option<Time>,
    /// Its task has had a winner, whose figures have been counted.
    is_counted: bool,
    /// As last reported.
    pub metrics: TaskMetrics,
    /// It was launched in a session that broke, so it may never have arrived, or its report may be lost.
    unconfirmed: bool,
}

impl Running {
    /// Returns its metrics as they count towards the query's. While an attempt is blocked others run in its place, so its
    /// memory is added to theirs only once it runs again.
    fn counted(&self) -> TaskMetrics {
        match self.was_blocked {
            false => self.metrics,
            true => TaskMetrics { peak_memory_bytes: 0, ..self.metrics },
        }
    }

    fn note_metrics(&mut self, shared: &Shared, metrics: TaskMetrics) {
        let more = metrics.minus(self.metrics);
        let (paused, mostly) = (more.paused_us > 0, |us| us > more.run_us / 2);
        let got_nothing = more.cpu_us == 0 && more.store_bytes == 0 && more.fetched_bytes == 0;
        let is_blocked = mostly(more.blocked_us);
        let is_hung = mostly(more.store_wait_us)
            && got_nothing
            && !(paused || is_blocked || shared.fleet.is_working_off_store_queue(self.worker));
        let awaits_core = more.queued_us + more.core_wait_us > (more.queued_us + more.run_us) / 10 * 9;
        let blocked_since = is_blocked.then(|| self.blocked_since.unwrap_or(shared.now));
        let hung_since = is_hung.then(|| self.hung_since.unwrap_or(shared.now));
        let was_blocked = more.blocked_us > 0;
        let core_share = (self.core_share * CORE_MEMORY_US as f32 + more.cpu_us as f32)
            / (CORE_MEMORY_US + more.cpu_us + more.core_wait_us) as f32;
        *self = Self { metrics, paused, awaits_core, core_share, blocked_since, was_blocked, hung_since, ..*self };
    }

    pub fn is_reliable(&self, fleet: &Fleet) -> bool {
        !self.straggler && !fleet.is_suspect(self.worker)
    }
}

#[derive(Debug)]
pub(super) struct Attempts {
    lane: Lane,
    running: BTreeMap<AttemptId, Running>,
    by_worker: BTreeSet<(NodeId, AttemptId)>,
    riders: usize,
    /// The sum of `counted_for` over their tasks.
    counted: TaskMetrics,
    /// Attempts are numbered across owners, so this is how many there have been.
    next_number: u32,
    /// How many of those were earlier owners'.
    inherited: u32,
    /// A task may have been left without an attempt to rely on, which lineage has yet to see.
    stale: bool,
}

impl Attempts {
    pub fn new(lane: Lane, inherited: u64) -> Self {
        let inherited = u32::try_from(inherited).unwrap_or(u32::MAX);
        Self {
            lane,
            counted: TaskMetrics::default(),
            running: BTreeMap::new(),
            by_worker: BTreeSet::new(),
            riders: 0,
            next_number: inherited,
            inherited,
            stale: false,
        }
    }

    pub fn len(&self) -> usize {
        self.running.len()
    }

    /// Those that take up room in their lane's window. That is made of the slots of the workers that take tasks, so attempts on
    /// the others are left out: they may never end, and would keep their own rivals from starting.
    pub fn in_turn(&self, fleet: &Fleet) -> usize {
        // Each live query is asked in each round, so this walks the shorter of the two lists.
        let inactive = fleet.inactive();
        let elsewhere = if self.by_worker.len() < inactive.len() {
            self.by_worker.iter().filter(|(worker, _)| inactive.contains(worker)).count()
        } else {
            inactive.iter().flat_map(|&worker| self.ids_on(worker)).count()
        };
        (self.running.len() - self.riders).saturating_sub(elsewhere)
    }

    /// Whether fewer than so many are [`Self::in_turn`]. It is asked before each launch, and seldom has to count them.
    pub fn has_room(&self, fleet: &Fleet, room: usize) -> bool {
        self.running.len() - self.riders < room || self.in_turn(fleet) < room
    }

    pub fn is_empty(&self) -> bool {
        self.running.is_empty()
    }

    /// Of all owners.
    pub fn total(&self) -> u64 {
        self.next_number.into()
    }

    /// An earlier owner got at least as far as this number, whatever its last checkpoint says.
    pub fn note_inherited(&mut self, number: u32) {
        let unrecorded = number.saturating_add(1).saturating_sub(self.inherited);
        self.inherited += unrecorded;
        self.next_number = self.next_number.saturating_add(unrecorded);
    }

    /// In the order of stages, and then of tasks.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (AttemptId, &Running)> {
        self.running.iter().map(|(&id, attempt)| (id, attempt))
    }

    pub fn select(&self, pick: impl Fn(AttemptId, &Running) -> bool) -> Vec<AttemptId> {
        self.iter().filter(|(id, attempt)| pick(*id, attempt)).map(|(id, _)| id).collect()
    }

    pub fn of(&self, task: TaskId) -> impl Iterator<Item = (&AttemptId, &Running)> {
        self.running.range(first_of(task)..).take_while(move |(id, _)| id.task == task)
    }

    pub fn of_stage(&self, stage: StageId) -> impl Iterator<Item = (AttemptId, &Running)> {
        let own = self
            .running
            .range(first_of(TaskId { stage, index: 0 })..)
            .take_while(move |(id, _)| id.task.stage == stage);
        own.map(|(&id, attempt)| (id, attempt))
    }

    /// The attempts that would make the rows of this piece: its own, and those of the whole task.
    pub fn rivals(&self, task: TaskId, piece: Piece) -> impl Iterator<Item = &Running> {
        self.of(task).map(|(_, attempt)| attempt).filter(move |it| it.piece.is_none() || it.piece == piece)
    }

    /// In the order of their stages.
    pub fn ids_on(&self, worker: NodeId) -> impl Iterator<Item = AttemptId> {
        let from_first = self.by_worker.range((worker, first_of(TaskId { stage: StageId(0), index: 0 }))..);
        from_first.take_while(move |(at, _)| *at == worker).map(|&(_, id)| id)
    }

    pub fn on(&self, worker: NodeId) -> impl Iterator<Item = &Running> {
        self.ids_on(worker).map(|id| &self.running[&id])
    }

    /// Those of this stage and of earlier ones. Later ones may be waiting for them.
    pub fn count_on(&self, worker: NodeId, up_to: StageId) -> u32 {
        self.ids_on(worker).take_while(|id| id.task.stage <= up_to).count() as u32
    }

    pub fn count_of(&self, worker: NodeId, stage: StageId) -> u32 {
        self.ids_on(worker).filter(|id| id.task.stage == stage).count() as u32
    }

    pub fn has_any_of(&self, stage: StageId) -> bool {
        self.of_stage(stage).next().is_some()
    }

    pub fn has_any_on(&self, worker: NodeId) -> bool {
        self.ids_on(worker).next().is_some()
    }

    pub fn lane(&self) -> Lane {
        self.lane
    }

    pub fn move_to(&mut self, fleet: &mut Fleet, lane: Lane) {
        let before = std::mem::replace(&mut self.lane, lane);
        if lane == before {
            return;
        }
        for attempt in self.running.values().filter(|it| !it.rides) {
            fleet.attempt_ended(attempt.worker, before);
            fleet.attempt_started(attempt.worker, lane);
        }
    }

    /// What the tasks that have yet to finish have used so far, each counted once.
    pub fn counted(&self) -> TaskMetrics {
        self.counted
    }

    /// The memory that those tasks hold on one worker.
    pub fn memory_on(&self, worker: NodeId) -> u64 {
        self.on(worker).filter(|it| !it.is_counted).map(|it| it.counted().peak_memory_bytes).sum()
    }

    fn counted_for(&self, task: TaskId) -> TaskMetrics {
        let first_runs = self.of(task).filter(|(_, attempt)| !attempt.is_counted);
        first_runs.map(|(_, attempt)| attempt.counted()).fold(TaskMetrics::default(), TaskMetrics::max)
    }

    /// For whatever changes the metrics of the task's attempts.
    fn change<T>(&mut self, task: TaskId, change: impl FnOnce(&mut BTreeMap<AttemptId, Running>) -> T) -> T {
        let before = self.counted_for(task);
        let result = change(&mut self.running);
        self.counted = self.counted.minus(before).plus(self.counted_for(task));
        result
    }

    /// Returns the attempt as it was before and the metrics that it has now, if it is on the books and on that worker.
    /// Every attempt reports with each heartbeat, so this makes do with one search.
    pub fn note_metrics(
        &mut self,
        shared: &Shared,
        id: AttemptId,
        worker: NodeId,
        metrics: impl FnOnce(&Running) -> TaskMetrics,
    ) -> Option<(Running, TaskMetrics)> {
        let (mut own, mut of_rivals) = (None, TaskMetrics::default());
        for (&other, attempt) in self.running.range_mut(first_of(id.task)..).take_while(|(it, _)| it.task == id.task) {
            if other == id {
                own = Some(attempt);
            } else if !attempt.is_counted {
                of_rivals = of_rivals.max(attempt.counted());
            }
        }
        let attempt = own.filter(|attempt| attempt.worker == worker)?;
        let before = *attempt;
        attempt.note_metrics(shared, metrics(&before));
        if !attempt.is_counted {
            self.counted = self.counted.minus(of_rivals.max(before.counted())).plus(of_rivals.max(attempt.counted()));
        }
        Some((before, attempt.metrics))
    }

    pub fn get(&self, id: AttemptId) -> Option<&Running> {
        self.running.get(&id)
    }

    pub fn is_running_on(&self, id: AttemptId, worker: NodeId) -> bool {
        self.running.get(&id).is_some_and(|attempt| attempt.worker == worker)
    }

    pub fn reliable(&self, stage: &StageState, fleet: &Fleet) -> UnderWay {
        let mut reliable = UnderWay { whole: vec![false; stage.tasks().len()], pieces: Default::default() };
        for (id, attempt) in self.of_stage(stage.id()).filter(|(_, it)| it.is_reliable(fleet)) {
            match attempt.piece {
                Some(piece) => drop(reliable.pieces.insert((id.task.index, piece))),
                None => reliable.whole[id.task.index as usize] = true,
            }
        }
        reliable
    }

    /// Above every attempt that any owner has had so far.
    pub fn next(&self, epoch: Epoch) -> Attempt {
        Attempt { epoch, number: self.next_number }
    }

    /// Names a new attempt of this owner.
    pub fn name(&mut self, task: TaskId, epoch: Epoch) -> AttemptId {
        self.next_number += 1;
        AttemptId { task, attempt: Attempt { epoch, number: self.next_number - 1 } }
    }

    pub fn start(
        &mut self,
        fleet: &mut Fleet,
        (id, piece): (AttemptId, Piece),
        worker: NodeId,
        started: Time,
        rerun: bool,
        is_counted: bool,
    ) {
        fleet.attempt_started(worker, self.lane);
        self.by_worker.insert((worker, id));
        let before = self.running.insert(
            id,
            Running {
                worker,
                piece,
                started,
                rerun,
                rides: false,
                straggler: false,
                stolen: false,
                paused: false,
                awaits_core: false,
                core_share: 1.0,
                blocked_since: None,
                was_blocked: false,
                hung_since: None,
                is_counted,
                metrics: TaskMetrics::default(),
                unconfirmed: false,
            },
        );
        assert!(before.is_none(), "two attempts are called {id}");
    }

    /// Takes an attempt off the books whose task needs none any more.
    pub fn dismiss(&mut self, fleet: &mut Fleet, id: AttemptId) -> Option<Running> {
        let attempt = self.change(id.task, |running| running.remove(&id))?;
        if attempt.rides {
            fleet.rider_ended(attempt.worker);
        } else {
            fleet.attempt_ended(attempt.worker, self.lane);
        }
        self.riders -= usize::from(attempt.rides);
        self.by_worker.remove(&(attempt.worker, id));
        Some(attempt)
    }

    /// Takes an attempt off the books whose task may need another.
    pub fn write_off(&mut self, fleet: &mut Fleet, id: AttemptId) -> Option<Running> {
        self.dismiss(fleet, id).inspect(|_| self.stale = true)
    }

    pub fn mark_rider(&mut self, fleet: &mut Fleet, id: AttemptId) {
        let attempt = self.running.get_mut(&id).expect("it has just started");
        attempt.rides = true;
        fleet.attempt_ended(attempt.worker, self.lane);
        fleet.rider_started(attempt.worker);
        self.riders += 1;
    }

    /// The task has finished, so what its remaining attempts use is no longer held against the query.
    pub fn mark_counted(&mut self, task: TaskId) {
        for id in Vec::from_iter(self.of(task).map(|(&id, _)| id)) {
            self.change(task, |running| running.get_mut(&id).map(|attempt| attempt.is_counted = true));
        }
    }

    pub fn mark_stolen(&mut self, id: AttemptId) {
        self.running.entry(id).and_modify(|attempt| attempt.stolen = true);
    }

    /// It runs on, but is no longer relied on, so its task gets a speculative attempt.
    pub fn mark_straggler(&mut self, id: AttemptId) {
        self.running.entry(id).and_modify(|attempt| attempt.straggler = true);
        self.stale = true;
    }

    /// The worker's session broke, so only its inventory can say which of its attempts still run.
    pub fn doubt(&mut self, worker: NodeId) {
        for id in Vec::from_iter(self.ids_on(worker)) {
            self.running.entry(id).and_modify(|attempt| attempt.unconfirmed = true);
        }
    }

    /// Returns whether the attempt is on the books.
    pub fn confirm(&mut self, id: AttemptId) -> bool {
        self.running.get_mut(&id).map(|attempt| attempt.unconfirmed = false).is_some()
    }

    pub fn unconfirmed_on(&self, worker: NodeId) -> Vec<AttemptId> {
        self.ids_on(worker).filter(|id| self.running[id].unconfirmed).collect()
    }

    pub fn is_stale(&self) -> bool {
        self.stale
    }

    pub fn begin_review(&mut self) {
        self.stale = false;
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.iter().filter(|(_, it)| it.rides).count(), self.riders, "the riders are miscounted");
        assert_eq!(BTreeSet::from_iter(self.iter().map(|(id, it)| (it.worker, id))), self.by_worker);
    }
}

fn first_of(task: TaskId) -> AttemptId {
    AttemptId { task, attempt: Attempt { epoch: Epoch(0), number: 0 } }
}

#[cfg(test)]
mod tests {
    use holdfast_protocol::Role;

    use super::*;
    use crate::owner::{Scheduler, Settings};

    #[test]
    fn the_memory_of_a_blocked_reader_is_added_to_that_of_others_once_it_runs_again() {
        let shared =
            &mut Scheduler::new(NodeId::new(Role::Coordinator, 1), Settings::default(), Time::default()).shared;
        let (mut attempts, worker) = (Attempts::new(Lane::Adhoc, 0), NodeId::new(Role::Worker, 1));
        for (index, blocked_us) in [(0, 5), (1, 0), (2, 0)] {
            let id = attempts.name(TaskId { stage: StageId(1), index }, Epoch::FIRST);
            attempts.start(&mut shared.fleet, (id, None), worker, shared.now, false, false);
            let metrics = TaskMetrics { blocked_us, peak_memory_bytes: 10, ..TaskMetrics::default() };
            attempts.note_metrics(shared, id, worker, |_| metrics);
        }
        assert_eq!((attempts.memory_on(worker), attempts.counted().peak_memory_bytes), (20, 20));

        let (first, &Running { metrics, .. }) = attempts.iter().next().unwrap();
        attempts.note_metrics(shared, first, worker, |_| TaskMetrics { run_us: 1_000_000, ..metrics });
        assert_eq!((attempts.memory_on(worker), attempts.counted().peak_memory_bytes), (30, 30));
    }
}
