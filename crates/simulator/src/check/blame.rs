//! The right party is blamed, and soon: a sick worker gets no more tasks, a sound one is never set aside, and a task
//! that crashes workers crashes three at most. Other faults can delay or hide the evidence, so these hold only without.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_protocol::{Epoch, Launch, NodeId, Role, TaskId};
use holdfast_scheduler::Time;

use super::Promise::RightBlame;
use super::Violation;
use crate::model::planner::{Flaw, Work};
use crate::node::worker;
use crate::world::{QueryIndex, World};

/// For a round that has to end first, the news to reach every coordinator, and their own rounds.
const GRACE: Duration = Duration::from_secs(10);
const MOST_CRASHES: u32 = 3;
/// Five are enough, unless another worker has had four as well.
const MOST_LONE_FAILURES: u32 = 13;
/// For an owner to hear that a task has succeeded.
const REPORTED_WITHIN: Duration = Duration::from_millis(100);

/// A worker whose illness no probe shows is known only by the tasks that fail on it, one after the other, and then succeed
/// elsewhere.
#[derive(Debug, Default)]
pub struct LoneFailures {
    /// When each task first failed on each such worker.
    failed: BTreeMap<(QueryIndex, TaskId), BTreeMap<NodeId, Time>>,
    /// By owner and worker: how many there have been since it was last set aside, and when the last was made good.
    counts: BTreeMap<(NodeId, NodeId), (u32, Time)>,
}

impl LoneFailures {
    pub fn note(&mut self, now: Time, query: QueryIndex, task: TaskId, worker: usize) {
        self.failed.entry((query, task)).or_default().entry(worker::id(worker)).or_insert(now);
    }
}

pub fn finish(world: &mut World, query: QueryIndex, task: TaskId, worker: usize) -> Result<(), Violation> {
    let failed = world.lone_failures.failed.remove(&(query, task)).unwrap_or_default();
    let Some(owner) = world.ledger.log(query).filter(|log| log.ending.is_none()).map(|log| log.owner) else {
        return Ok(());
    };
    for (sick, at) in failed.into_iter().filter(|&(sick, _)| sick != worker::id(worker)) {
        let (count, made_good) = world.lone_failures.counts.entry((owner, sick)).or_default();
        if at >= *made_good {
            (*count, *made_good) = (*count + 1, world.now + REPORTED_WITHIN);
        }
        RightBlame.requires(!world.mischief.is_single_kind || *count <= MOST_LONE_FAILURES, || {
            format!("{sick} has failed {count} tasks of {owner} in a row, and was not set aside")
        })?;
    }
    Ok(())
}

/// The sick workers that have been sent a task whose file nobody may read. Each owner may ask each once, before it blames the file.
pub type Canvassed = BTreeSet<(QueryIndex, Epoch, TaskId, usize)>;

pub fn launch(world: &mut World, query: QueryIndex, launch: &Launch, worker: usize) -> Result<(), Violation> {
    let felt_for = world.bout(worker).and_then(|bout| bout.felt_since).map(|since| world.now - since);
    if !world.mischief.is_single_kind || felt_for.is_none_or(|it| it < GRACE) {
        return Ok(());
    }
    let (task, epoch) = (launch.id.task, launch.id.attempt.epoch);
    let is_forbidden = Work::of(&launch.body).flaw == Some(Flaw::Forbidden) && task.index == 0;
    RightBlame.requires(is_forbidden && world.canvassed.insert((query, epoch, task, worker)), || {
        format!("{} is sent a task after {felt_for:?} of illness", worker::id(worker))
    })
}

pub fn crash(world: &World, query: QueryIndex) -> Result<(), Violation> {
    let crashes = world.queries[query].history.workers_killed;
    RightBlame.requires(!world.mischief.is_single_kind || crashes <= MOST_CRASHES, || {
        format!("{} has crashed {crashes} workers", query.id())
    })
}

/// Call once a second.
pub fn set_aside(world: &mut World) -> Result<(), Violation> {
    for (index, coordinator) in world.coordinators.iter().enumerate() {
        let views = coordinator.scheduler.iter().flat_map(|scheduler| scheduler.workers());
        for view in views.filter(|view| view.set_aside.is_some()) {
            world.lone_failures.counts.remove(&(NodeId::new(Role::Coordinator, index as u64), view.info.id));
            let was_ill = world.workers[view.info.id.number() as usize].bout.is_some();
            RightBlame.requires(!world.mischief.is_single_kind || was_ill, || format!("{view:?} was never ill"))?;
        }
    }
    Ok(())
}
