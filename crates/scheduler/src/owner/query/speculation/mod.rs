//! The one rule for late work: a task gets another attempt when that would end sooner, and the wait that it saves is worth
//! its work.
//!
//! `ends` predicts when each attempt ends. One that never will is raced at once. The others matter only when their stage
//! has nothing left to launch, since only then does anybody wait for them. Each is then set against a new attempt on the
//! worker that would end it first, the thief. If the thief wins, the first attempt is taken back if it has done little, and
//! otherwise races the new one. `pieces` asks the same of a lost task that many workers could share.
//!
//! Lineage sees a returned or a speculative attempt, and needs no rule of its own. No result depends on a prediction.

mod ends;
mod estimates;
mod pieces;

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{AttemptId, NodeId, Piece, StageId, TaskId, TaskMetrics};

use self::ends::Prediction;
pub(super) use self::ends::STUCK_FACTOR;
pub(super) use self::estimates::Estimator;
use self::estimates::{Backlog, StoreRates};
pub(super) use self::pieces::Cutting;
use super::attempts::Attempts;
use super::graph::StageState;
use crate::Time;
use crate::owner::Shared;
use crate::owner::fleet::Fleet;
use crate::owner::placement::ZoneId;
use crate::policy::STRAGGLER_SLACK;

/// A task moves only if it should end this many times sooner elsewhere, since the estimates are rough.
const LEAST_SPEED_UP: f64 = 1.5;
const LEAST_GAIN: Duration = Duration::from_millis(100);
/// Tasks of less work than this are mostly launching and reporting, which another worker would do no faster.
const LEAST_WORK_S: f64 = 0.05;
/// A worker that is this many times slower than usual is not waited for: not until a task of the stage has finished and shown
/// its size, and not until an attempt is old enough to be raced.
const CLEAR_SLOWDOWN: f64 = 2.5;
/// An attempt that has done more than this share of its task is not taken back.
const KEPT_PROGRESS: f64 = 0.5;
/// A task is taken back only this often, so wrong estimates cannot keep it from ending.
const MOST_THEFTS: u8 = 3;
/// A look passes over the attempts, and the next waits this long for each of them. That bounds its share of a core.
const PAUSE_PER_ATTEMPT: Duration = Duration::from_micros(20);

/// What the rule sees of one stage.
pub(super) struct View<'a> {
    pub shared: &'a Shared,
    pub stage: &'a StageState,
    pub attempts: &'a Attempts,
    pub estimator: Estimator<'a>,
    /// The zone that the stage keeps to, if any.
    pub zone: Option<ZoneId>,
    pub has_all_inputs: bool,
    /// Attempts of later stages are under way, and may be waiting for these.
    pub is_awaited: bool,
    /// A task that is taken back could start again at once.
    pub may_relaunch: bool,
    /// What a task loses by running away from its cached data.
    pub cache_miss: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    /// End the attempt as if its worker had returned it.
    TakeBack(AttemptId),
    /// Let the attempt run on, and launch its task once more.
    Race(AttemptId),
}

#[derive(Debug, Default)]
pub(super) struct Speculation {
    store_rates: StoreRates,
    /// The worker that each task or piece is meant for, until it is launched.
    thieves: BTreeMap<(TaskId, Piece), NodeId>,
    thefts: BTreeMap<TaskId, u8>,
    /// When each stage was last seen to lack an input. Its attempts are late only by the time since then.
    lacked_inputs: BTreeMap<StageId, Time>,
    has_news: bool,
    next_look: Time,
}

/// A worker that could take a task over.
struct Thief {
    backlog: Backlog,
    idle_slots: u32,
}

impl Speculation {
    /// `more` is what an attempt has added since its last report.
    pub fn note_progress(&mut self, shared: &mut Shared, stage: StageId, worker: NodeId, more: TaskMetrics) {
        self.store_rates.note(&mut shared.fleet, shared.now, stage, worker, more);
        self.has_news = true;
    }

    /// Tells the worker's record how the CPU time of a whole task compares with that of the stage's others.
    pub fn note_winner(&self, fleet: &mut Fleet, stage: &StageState, worker: NodeId, metrics: TaskMetrics) {
        if let Some(usual) = self.estimator(fleet, stage).usual_cpu(metrics) {
            // The task may have been large, so only half of the difference is put down to the worker.
            fleet.note_task_cpu(worker, usual, (usual + Duration::from_micros(metrics.cpu_us)) / 2);
        }
    }

    pub fn note_launch(&mut self, task: TaskId, piece: Piece) {
        self.thieves.remove(&(task, piece));
    }

    /// Asks for a look although no attempt has reported, since time has passed or a worker's state has changed.
    pub fn look_now(&mut self) {
        self.has_news = true;
    }

    /// Returns whether it is time to [`Self::decide`] for each stage.
    pub fn begin_look(&mut self, now: Time, attempts: usize) -> bool {
        let is_due = now >= self.next_look && std::mem::take(&mut self.has_news);
        if is_due {
            self.next_look = now + PAUSE_PER_ATTEMPT * attempts as u32;
        }
        is_due
    }

    pub fn estimator<'a>(&self, fleet: &'a Fleet, stage: &StageState) -> Estimator<'a> {
        self.store_rates.estimator(fleet, stage)
    }

    pub fn thief_of(&self, task: TaskId, piece: Piece) -> Option<NodeId> {
        self.thieves.get(&(task, piece)).copied()
    }

    pub fn decide(&mut self, view: &View<'_>) -> Vec<Decision> {
        let relied_on = view.attempts.of_stage(view.stage.id()).filter(|(_, attempt)| !attempt.straggler);
        let hopeless = relied_on.filter(|&(id, attempt)| view.never_ends(id, attempt));
        let mut decisions: Vec<_> = hopeless.map(|(id, _)| Decision::Race(id)).collect();
        if !view.has_all_inputs {
            self.lacked_inputs.insert(view.stage.id(), view.shared.now);
        }
        // Those races take some of the idle slots, so the others wait for the next look.
        if !view.has_all_inputs || !view.stage.need().pending().is_empty() || !decisions.is_empty() {
            return decisions;
        }
        let least_gain_s = (LEAST_GAIN + view.cache_miss).as_secs_f64();
        let (mut late, backlogs) =
            view.predict_ends(self.lacked_inputs.get(&view.stage.id()).copied().unwrap_or_default());
        late.retain(|it| it.end_s > least_gain_s);
        let mut late: Vec<_> = late.into_iter().filter_map(|it| Some((it, self.remedy(view, &it)?))).collect();
        if late.is_empty() {
            return decisions;
        }
        late.sort_by(|(a, _), (b, _)| b.end_s.total_cmp(&a.end_s));
        let mut thieves = view.thieves(backlogs);
        for (Prediction { id, attempt, size, end_s }, decision) in late {
            let retries = view.stage.retries(id.task.index);
            let is_allowed = |worker: NodeId| {
                worker != attempt.worker && retries.failed_on() != Some(worker) && !retries.tried().contains(&worker)
            };
            let allowed = thieves.iter_mut().filter(|(worker, thief)| thief.idle_slots > 0 && is_allowed(*worker));
            let offers = allowed.map(|(worker, thief)| (thief.backlog.end_of(size.whole), *worker, thief));
            let best = offers.min_by(|a, b| a.0.total_cmp(&b.0));
            match best.filter(|&(there_s, ..)| end_s > (there_s * LEAST_SPEED_UP).max(there_s + least_gain_s)) {
                Some((_, worker, thief)) => {
                    thief.backlog.push(0.0, size.whole);
                    thief.idle_slots -= 1;
                    self.thieves.insert((id.task, attempt.piece), worker);
                }
                // An endless wait is worth any work, so it needs no idle slot.
                None if end_s.is_infinite() => {}
                None => continue,
            }
            if decision == Decision::TakeBack(id) {
                *self.thefts.entry(id.task).or_default() += 1;
            }
            decisions.push(decision);
        }
        decisions
    }

    /// Returns what becomes of an attempt if its task goes to a thief, or `None` if it is to be left alone.
    fn remedy(&self, view: &View<'_>, &Prediction { id, attempt, size, end_s }: &Prediction<'_>) -> Option<Decision> {
        let (stage, index) = (view.stage, id.task.index);
        let is_alone = view.attempts.of(id.task).filter(|(_, it)| it.piece == attempt.piece).count() == 1;
        let race = (view.shared.now - attempt.started >= STRAGGLER_SLACK).then_some(Decision::Race(id));
        let has_done_little = size.left.seconds() >= size.whole.seconds() * (1.0 - KEPT_PROGRESS);
        let is_slow = size.left.slowdown(view.shared.fleet.speed(attempt.worker)) >= CLEAR_SLOWDOWN;
        // A task of the result holds a part of what may be written ahead of the reader, and another attempt may get none.
        let may_take_back = !stage.is_result() && self.thefts.get(&id.task).is_none_or(|&it| it < MOST_THEFTS);
        let take_back = may_take_back.then_some(Decision::TakeBack(id));
        let is_guess = stage.tally().profile().tasks_finished == 0;
        let usual_wait_us = (stage.tally().least_store_wait_us() as f64 * LEAST_SPEED_UP) as u64;
        match () {
            () if attempt.straggler || attempt.paused || !is_alone => None,
            () if end_s.is_infinite() => race,
            // Its task's pieces are racing it already.
            () if attempt.piece.is_none() && stage.task(index).is_cut() => None,
            // Only this worker can say whether it may read the file.
            () if stage.inquiry.is_asking(index, attempt.worker) => None,
            // Until it reports it seems not to have begun, though it may be about to end.
            () if attempt.metrics == TaskMetrics::default() => None,
            // Bytes come only after the store's latency, which a new attempt would pay again.
            () if attempt.piece.is_none() && (1..usual_wait_us).contains(&attempt.metrics.store_wait_us) => None,
            () if size.whole.seconds() < LEAST_WORK_S || !view.may_relaunch => None,
            () if is_guess && !is_slow => None,
            () if has_done_little && !is_guess => take_back.or(race),
            () => race.or(take_back.filter(|_| is_slow)),
        }
    }
}

impl View<'_> {
    /// Returns a few workers with idle slots. Some have had nothing of the stage, such as those that have just joined.
    fn thieves(&self, mut backlogs: BTreeMap<NodeId, Backlog>) -> Vec<(NodeId, Thief)> {
        let placement = &self.shared.fleet.placement;
        let thief = |worker| {
            // What a running attempt waits for goes before it, so the readers that wait take up no slot.
            let taken = match self.is_awaited {
                true => self.attempts.count_on(worker, self.stage.id()),
                false => placement.attempts_on(worker),
            };
            let idle_slots = placement.slots_of(worker).checked_sub(taken).filter(|&idle| idle > 0)?;
            let backlog = backlogs.remove(&worker).unwrap_or_else(|| self.estimator.backlog(worker, 0, 1.0));
            Some((worker, Thief { backlog, idle_slots }))
        };
        let few = placement.least_busy_few(self.zone, self.attempts.lane());
        few.filter(|&worker| placement.is_sound(worker)).filter_map(thief).collect()
    }
}
