//! Keeps a stage from waiting for its slowest worker.
//!
//! Once a stage has no task left to launch, each attempt's predicted end is set against that of a new attempt on a worker
//! with room, the thief. If the thief would be clearly sooner, it gets the task. The first attempt is taken back if it has
//! done little, and otherwise races the new one. Rebuilds and their pieces follow the same rule.
//!
//! No task is cut in order to move it. Lineage sees a returned or a speculative attempt, and needs no rule of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_protocol::{AttemptEnd, AttemptId, Failure, NodeId, Piece, TaskId, TaskMetrics};

use super::Query;
use super::attempts::Running;
use super::graph::StageState;
use super::speeds::{Backlog, Estimator};
use crate::owner::Shared;
use crate::policy::STRAGGLER_SLACK;
use crate::{Event, Time};

/// A task moves only if it should end this many times sooner elsewhere, since the estimates are rough.
const LEAST_SPEED_UP: f64 = 1.5;
const LEAST_GAIN: Duration = Duration::from_millis(100);
/// Tasks of less work than this are mostly launching and reporting, which another worker would do no faster.
const LEAST_WORK_US: u64 = 50_000;
/// An attempt that has done this share of its task is not taken back.
const KEPT_PROGRESS: f64 = 0.5;
/// A task is taken back only this often, so wrong estimates cannot keep it from ending.
const MOST_THEFTS: u8 = 3;
/// A look passes over the attempts and the workers, and the next waits this long for each of them.
const PAUSE_PER_ITEM: Duration = Duration::from_micros(20);

#[derive(Debug, Default)]
pub(super) struct Stealing {
    /// The worker that each task or piece is meant for, until it is launched.
    thieves: BTreeMap<(TaskId, Piece), NodeId>,
    thefts: BTreeMap<TaskId, u8>,
    has_news: bool,
    next_look: Time,
}

impl Stealing {
    /// An attempt has reported, so the predictions may have changed.
    pub fn note_news(&mut self) {
        self.has_news = true;
    }

    pub fn thief_of(&self, task: TaskId, piece: Piece) -> Option<NodeId> {
        self.thieves.get(&(task, piece)).copied()
    }

    pub fn note_launch(&mut self, task: TaskId, piece: Piece) {
        self.thieves.remove(&(task, piece));
    }
}

/// What becomes of an attempt whose task goes to a thief.
#[derive(Clone, Copy, Debug)]
enum Fate {
    TakenBack,
    Raced,
}

/// An attempt whose task may move.
#[derive(Clone, Copy, Debug)]
struct Movable {
    id: AttemptId,
    attempt: Running,
    /// How much of its task it makes.
    share: f64,
    /// When it would end, in seconds from now.
    end_s: f64,
    fate: Fate,
}

struct Thief {
    backlog: Backlog,
    /// How many more tasks it can take.
    room: u32,
}

impl Thief {
    /// Sorts the thief first that would end a mean task soonest.
    fn rank(&self, worker: NodeId) -> (u64, NodeId) {
        ((self.backlog.end_of_one_more(TaskMetrics::default(), 1.0) * 1e6) as u64, worker)
    }
}

impl Query {
    pub(super) fn steal_tasks(&mut self, shared: &mut Shared) {
        if shared.now < self.stealing.next_look || !std::mem::take(&mut self.stealing.has_news) {
            return;
        }
        for stage in self.graph.ids() {
            let stage = &self.graph[stage];
            let estimator = self.speeds.estimator(stage).filter(|_| self.allows_stealing(shared, stage));
            let Some(estimator) = estimator else { continue };
            let items = self.attempts.len() + estimator.measured_workers().len();
            self.stealing.next_look = shared.now + PAUSE_PER_ITEM * items as u32;
            for (Movable { id, attempt, fate, .. }, thief) in self.worth_moving(shared, stage, estimator) {
                self.stealing.thieves.insert((id.task, attempt.piece), thief);
                match fate {
                    Fate::TakenBack => self.take_back(shared, id, attempt.worker),
                    Fate::Raced => self.race(shared, id),
                }
            }
        }
    }

    fn allows_stealing(&self, shared: &Shared, stage: &StageState) -> bool {
        let (profile, is_rebuild) = (stage.tally().profile(), stage.tally().has_finished());
        stage.need().missing() > 0
            && !stage.is_result()
            && profile.metrics.work_us() >= LEAST_WORK_US * u64::from(profile.tasks_finished)
            && self.is_in_tail(stage)
            // A task that is taken back must be able to start again at once.
            && self.poison.allows_launch(shared.now, is_rebuild)
            && (!is_rebuild || shared.rebuilds.allows_first(shared.shares.rebuilds))
    }

    /// Ends an attempt as if its worker had returned it.
    fn take_back(&mut self, shared: &mut Shared, id: AttemptId, worker: NodeId) {
        shared.counters.count(Event::TaskStolen);
        *self.stealing.thefts.entry(id.task).or_default() += 1;
        self.orders.discard(&mut shared.fleet, worker, vec![id]);
        // Or a worker on which every task hangs could lose each too soon to be examined.
        if self.attempts.get(id).is_some_and(|attempt| attempt.hung_since.is_some()) {
            self.doubt_files(shared, worker, id.task);
        }
        self.attempts.mark_stolen(id);
        self.write_off(shared, id, AttemptEnd::Returned);
        let noted = self.graph[id.task.stage].note_failure(shared, id.task.index, worker, &Failure::Returned);
        noted.expect("a task is always tried again after a return");
    }

    /// Pairs the attempts that would end last with the thieves that would end them first.
    fn worth_moving(&self, shared: &Shared, stage: &StageState, estimator: Estimator<'_>) -> Vec<(Movable, NodeId)> {
        let least_gain_s = (LEAST_GAIN + Duration::from_micros(self.workload.miss_us(stage))).as_secs_f64();
        let (mut late, backlogs) = self.predict_ends(shared, stage, estimator);
        late.retain(|it| it.end_s > least_gain_s);
        if late.is_empty() {
            return Vec::new();
        }
        late.sort_by(|a, b| b.end_s.total_cmp(&a.end_s));
        let (mut thieves, mut moves) = (self.thieves(shared, stage, estimator, backlogs), Vec::new());
        for movable in late {
            let pays = |thief: &Thief| {
                let there_s = thief.backlog.end_of_one_more(movable.attempt.metrics, movable.share);
                movable.end_s > (there_s * LEAST_SPEED_UP).max(there_s + least_gain_s)
            };
            let retries = stage.retries(movable.id.task.index);
            let is_allowed = |worker| {
                worker != movable.attempt.worker
                    && retries.failed_on() != Some(worker)
                    && !retries.tried().contains(&worker)
            };
            let best = thieves.iter().find(|((_, worker), _)| is_allowed(*worker));
            let best = best.filter(|(_, thief)| pays(thief));
            let Some((&rank @ (_, worker), _)) = best else { continue };
            let mut thief = thieves.remove(&rank).expect("it was just found");
            thief.backlog.push(TaskMetrics::default(), movable.share);
            thief.room -= 1;
            thieves.extend((thief.room > 0).then(|| (thief.rank(worker), thief)));
            moves.push((movable, worker));
        }
        moves
    }

    /// Returns the attempts that may move, and the backlog of each worker that has an attempt of the stage.
    fn predict_ends(
        &self,
        shared: &Shared,
        stage: &StageState,
        estimator: Estimator<'_>,
    ) -> (Vec<Movable>, BTreeMap<NodeId, Backlog>) {
        let mut attempts: Vec<_> = self.attempts.iter().filter(|(id, _)| id.task.stage == stage.id()).collect();
        // Workers serve them in this order.
        attempts.sort_by_key(|(id, _)| id.attempt);
        let (mut movable, mut backlogs) = (Vec::new(), BTreeMap::new());
        for (id, &attempt @ Running { worker, started, metrics, .. }) in attempts {
            let new = || estimator.backlog(worker, shared.fleet.info(worker).map_or(1, |info| info.slots));
            let reported = started + Duration::from_micros(metrics.queued_us + metrics.run_us);
            let since_report_s = (shared.now - reported).as_secs_f64();
            let share = attempt.piece.map_or(1.0, |_| 1.0 / f64::from(stage.pieces_of(id.task.index)));
            let end_s = backlogs.entry(worker).or_insert_with(new).push(metrics, share) - since_report_s;
            // Until a worker first reports, its attempts seem not to have begun, though they may be about to end.
            let fate = self
                .fate(shared, id, &attempt, estimator.progress(metrics) / share)
                .filter(|_| estimator.has_measured(worker));
            movable.extend(fate.map(|fate| Movable { id, attempt, share, end_s, fate }));
        }
        (movable, backlogs)
    }

    /// Returns `None` if the attempt is to be left alone.
    fn fate(&self, shared: &Shared, id: AttemptId, attempt: &Running, progress: f64) -> Option<Fate> {
        let thefts = self.stealing.thefts.get(&id.task).copied().unwrap_or(0);
        match () {
            () if !self.is_alone(id, attempt) => None,
            // Its task's pieces are racing it already.
            () if attempt.piece.is_none() && self.graph[id.task.stage].task(id.task.index).is_cut() => None,
            // Only this worker can say whether it may read the file.
            () if self.graph[id.task.stage].is_canvassing(id.task.index, attempt.worker) => None,
            () if progress < KEPT_PROGRESS && thefts < MOST_THEFTS => Some(Fate::TakenBack),
            () => (shared.now - attempt.started >= STRAGGLER_SLACK).then_some(Fate::Raced),
        }
    }

    /// Returns the workers with room, by rank. Some have had nothing of the stage, such as those that have just joined.
    fn thieves(
        &self,
        shared: &Shared,
        stage: &StageState,
        estimator: Estimator<'_>,
        mut backlogs: BTreeMap<NodeId, Backlog>,
    ) -> BTreeMap<(u64, NodeId), Thief> {
        let (placement, zone) = (&shared.fleet.placement, self.zone_for(stage));
        let mut workers: BTreeSet<_> = estimator.measured_workers().collect();
        workers.extend(placement.least_busy_few(zone, self.lane()));
        let has_waiting_readers = self.is_rebuild(stage);
        let thief = |worker| {
            let slots = placement.slots_of(worker);
            // A rebuild goes before the readers that wait for it, so those take none of its room.
            let taken = if has_waiting_readers {
                self.attempts.count_on(worker, stage.id())
            } else {
                placement.attempts_on(worker)
            };
            let room = slots.checked_sub(taken).filter(|&room| room > 0)?;
            let backlog = backlogs.remove(&worker).unwrap_or_else(|| estimator.backlog(worker, slots));
            let thief = Thief { backlog, room };
            Some((thief.rank(worker), thief))
        };
        workers
            .into_iter()
            .filter(|&it| placement.is_sound(it) && placement.is_in(it, zone))
            .filter_map(thief)
            .collect()
    }
}
