//! One query, as its owner runs it.
//!
//! Events only record facts: this attempt finished, that worker is gone. `settle` then works out what follows from
//! the facts as they now stand. There is no recovery mode, because under churn there would be no leaving it.
//!
//! | file | question |
//! |---|---|
//! | `planning` | When are more stages defined? |
//! | `lineage` | Which tasks must run, and which outputs must be kept? |
//! | `launch` | Which task starts next, and where? |
//! | `attempts` | What happens when an attempt ends? |
//! | `loss` | What is lost when a worker or an output goes? |
//! | `poison` | What if the query itself kills the workers? |
//! | `restore` | Who serves a saved output once its holder has gone? |
//! | `volatile` | How do stages that cannot be repeated keep to one history? |
//! | `locations` | How do readers learn where their inputs are? |
//! | `pages` | When are pages published? |
//! | `writer` | How does anything reach the ledger? |
//! | `takeover` | How does a new owner carry on? |
//! | `recorder` | What do people get to see of all this? |

mod attempts;
mod launch;
mod lineage;
mod locations;
mod loss;
mod pages;
mod planning;
mod poison;
mod recorder;
mod restore;
mod stage;
mod takeover;
mod volatile;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{
    Acceptance, AttemptEnd, AttemptId, Ending, Entry, Epoch, ErrorCode, Generation, NodeId, Outcome, Output,
    QueryContext, QueryError, QueryId, QueryLog, StageId, TaskId, ToWorker,
};

use self::attempts::Running;
use self::pages::Publication;
use self::planning::Planning;
use self::poison::PoisonBackoff;
use self::recorder::ProfileRecorder;
use self::restore::Restoring;
use self::stage::{StageState, TaskState};
use self::takeover::Checkpoints;
pub(super) use self::writer::Standing;
use self::writer::Writer;
use super::{Action, Shared};
use crate::Time;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// The claim is on its way to the ledger.
    Claiming,
    /// Workers are saying what they have.
    Adopting {
        round: u64,
        since: Time,
    },
    Running,
    /// The ending is on its way to the ledger.
    Ending,
}

#[derive(Debug)]
pub(super) struct Query {
    id: QueryId,
    acceptance: Arc<Acceptance>,
    epoch: Epoch,
    phase: Phase,
    admitted: bool,
    writer: Writer,
    planning: Planning,
    stages: Vec<StageState>,
    running: BTreeMap<AttemptId, Running>,
    /// How many of those are on each worker.
    attempts_by_worker: BTreeMap<NodeId, u32>,
    restoring: BTreeMap<AttemptId, Restoring>,
    attempts_launched: u32,
    /// Every worker that may have something of this query.
    workers: BTreeSet<NodeId>,
    /// Workers whose link broke, each with the round of the claim whose answer will say what they still have.
    awaited_inventories: BTreeMap<NodeId, u64>,
    /// Saved outputs from the log, until the claim is written and they can be adopted.
    inherited: Vec<Output>,
    /// Stages with adopted attempts on a worker that has had no shuffle locations from this owner.
    uninformed: BTreeSet<(StageId, NodeId)>,
    /// What is wanted or available may have changed, so lineage must be traced again.
    stale: bool,
    /// When to trace it again in any case.
    review_at: Option<Time>,
    newest_generation: Generation,
    rolled_back: bool,
    publication: Publication,
    checkpoints: Checkpoints,
    last_progress: Time,
    /// The latest thing to go wrong since then.
    trouble: Option<QueryError>,
    poison: PoisonBackoff,
    recorder: ProfileRecorder,
}

impl Query {
    pub fn accepted(shared: &Shared, log: QueryLog) -> Self {
        Self::from_log(shared, &log)
    }

    fn from_log(shared: &Shared, log: &QueryLog) -> Self {
        let mut query = Self {
            id: log.id.clone(),
            acceptance: log.acceptance.clone(),
            epoch: log.epoch,
            phase: Phase::Running,
            admitted: false,
            writer: Writer::new(log.next_position),
            planning: Planning::default(),
            stages: Vec::new(),
            running: BTreeMap::new(),
            attempts_by_worker: BTreeMap::new(),
            restoring: BTreeMap::new(),
            attempts_launched: 0,
            workers: BTreeSet::new(),
            awaited_inventories: BTreeMap::new(),
            inherited: Vec::new(),
            uninformed: BTreeSet::new(),
            stale: true,
            review_at: None,
            newest_generation: Generation::default(),
            rolled_back: false,
            publication: Publication::default(),
            checkpoints: Checkpoints::new(shared.now),
            last_progress: shared.now,
            trouble: None,
            poison: PoisonBackoff::default(),
            recorder: ProfileRecorder::new(log, shared.now),
        };
        for step in &log.steps {
            if let Err(error) = query.add_step(shared, step.clone(), 0) {
                query.fail(shared, error);
                break;
            }
        }
        query
    }

    pub fn id(&self) -> &QueryId {
        &self.id
    }

    pub fn context(&self) -> &QueryContext {
        &self.acceptance.context
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn attempts(&self) -> usize {
        self.running.len()
    }

    pub fn has_used(&self, worker: NodeId) -> bool {
        self.workers.contains(&worker)
    }

    pub fn admit(&mut self, shared: &Shared) {
        self.admitted = true;
        self.last_progress = shared.now;
        self.note_wait(shared.now);
    }

    pub fn handle_tick(&mut self, shared: &mut Shared) {
        if self.phase != Phase::Running {
            return;
        }
        if self.review_at.is_some_and(|at| at <= shared.now) {
            (self.review_at, self.stale) = (None, true);
        }
        self.check_progress(shared);
    }

    /// Once a second, for what takes a pass over everything that is under way.
    pub fn check_overdue(&mut self, shared: &mut Shared) {
        if self.phase == Phase::Running {
            self.back_up_overdue(shared);
            self.give_up_overdue_restores(shared);
        }
    }

    /// Does whatever follows from the events since the last call, except launching.
    pub fn settle(&mut self, shared: &mut Shared) {
        self.finish_adoption(shared);
        if self.phase == Phase::Running && self.stale {
            self.trace_lineage(shared);
        }
        if self.phase == Phase::Running {
            self.inform_adopted(shared);
            self.start_restores(shared);
            self.send_patches(shared);
            self.ask_planner(shared);
            self.publish(shared);
        }
        self.write(shared);
        self.note_wait(shared.now);
    }

    /// Churn uses up no retry budget. A query fails only when it has been in trouble, and got nowhere, for long.
    fn check_progress(&mut self, shared: &Shared) {
        let no_progress = |why: String| QueryError::new(ErrorCode::NoProgress, why);
        if self.recorder.age(shared.now) >= shared.settings.time_limit {
            let limit = shared.settings.time_limit.as_secs();
            return self.fail(shared, no_progress(format!("the query passed the time limit of {limit} s")));
        }
        if shared.fleet.placement.workers() == 0 && self.trouble.is_none() {
            self.note_trouble(shared.now, no_progress("no worker was available".into()));
        }
        let stalled = shared.now - self.last_progress;
        let stuck = stalled >= shared.settings.stall_timeout && !self.has_long_runner(shared);
        if let Some(trouble) = self.trouble.as_ref().filter(|_| stuck) {
            let message = format!("no task finished for {} s: {}", stalled.as_secs(), trouble.message);
            self.fail(shared, QueryError::new(trouble.code, message));
        }
    }

    /// An attempt that has all its inputs and has outlived the trouble around it is a long task, not a stall.
    fn has_long_runner(&self, shared: &Shared) -> bool {
        self.running.iter().any(|(id, attempt)| {
            let mut inputs = self.stages[id.task.stage.index()].definition.inputs.iter();
            shared.now - attempt.started >= shared.settings.stall_timeout / 2
                && inputs.all(|input| self.stages[input.index()].missing == 0)
        })
    }

    /// The stall is timed from the first trouble, so that a long task is not blamed for a loss near its end.
    fn note_trouble(&mut self, now: Time, error: QueryError) {
        if self.trouble.replace(error).is_none() {
            self.last_progress = now;
        }
    }

    fn review_within(&mut self, now: Time, delay: Duration) {
        self.review_at = Some(self.review_at.map_or(now + delay, |at| at.min(now + delay)));
    }

    fn fail(&mut self, shared: &Shared, error: QueryError) {
        self.conclude(shared, Outcome::Failed(error));
    }

    fn conclude(&mut self, shared: &Shared, outcome: Outcome) {
        if self.phase != Phase::Ending {
            self.phase = Phase::Ending;
            let mut stats = self.stats();
            if outcome == Outcome::Complete {
                stats.tasks_finished = stats.tasks;
            }
            self.writer.push(Entry::Ended(Ending { outcome, stats, elapsed_ms: self.recorder.age_ms(shared.now) }));
        }
    }

    /// The ledger says that the query has ended, so the workers may drop it.
    pub fn close(mut self, shared: &mut Shared) {
        self.abandon_attempts(shared);
        for &worker in &self.workers {
            shared.fleet.send(worker, ToWorker::End { query: self.id.clone() });
        }
        let profile = Box::new(self.profile(shared.now));
        shared.act(Action::Ended { query: self.id, profile });
    }

    /// Somebody else owns the query now. What the workers have of it is theirs to adopt.
    pub fn disown(mut self, shared: &mut Shared) {
        self.abandon_attempts(shared);
        for &worker in &self.workers {
            shared.fleet.send(worker, ToWorker::Disown { query: self.id.clone() });
        }
    }

    fn abandon_attempts(&mut self, shared: &mut Shared) {
        for id in self.running.keys().copied().collect::<Vec<_>>() {
            self.retire(shared, id, AttemptEnd::Discarded);
        }
    }

    /// Ids come off the wire, so they may name nothing.
    fn task_mut(&mut self, id: TaskId) -> Option<&mut TaskState> {
        self.stages.get_mut(id.stage.index())?.tasks.get_mut(id.index as usize)
    }

    fn result_stage(&self) -> Option<&StageState> {
        self.stages.last().filter(|stage| stage.is_result())
    }

    fn send_discard(&self, shared: &mut Shared, worker: NodeId, attempts: Vec<AttemptId>) {
        shared.fleet.send(worker, ToWorker::Discard { query: self.id.clone(), epoch: self.epoch, attempts });
    }
}
