//! Says which lost tasks end sooner in pieces, on many workers at once.
//!
//! Every reader of a shuffle needs every producer, so the fleet stands still while a few workers rebuild whole tasks:
//!
//! ```text
//!            whole                       in pieces
//! worker 1   |------ task 7 ------|      |- 7.0 -|
//! worker 2                               |- 7.1 -|
//! worker 3                               |- 7.2 -|
//! ```
//!
//! The same holds for a stage that was planned with a task for each slot, if a worker has left since. Its surplus tasks
//! would make a second round by themselves.
//!
//! The planner says how each task can be cut, and `graph` keeps the books. This file only decides when it pays.

use holdfast_protocol::{Task, TaskId};

use crate::owner::fleet::Fleet;
use crate::owner::query::attempts::Attempts;
use crate::owner::query::graph::{Graph, StageState, UnderWay};

/// A shorter task is made again in about the time that it takes to notice its loss.
const LEAST_TASK_US: u64 = 250_000;
/// The CPU time of a request between workers, at both ends.
const REQUEST_US: u64 = 290;
/// The further requests of a task's pieces may take this many times its own work.
const MOST_REQUESTS_PER_WORK: u64 = 2;
/// A stage is cut only if its pieces would fit the slots, or be no more than this. More would only keep their owner busy.
const FEW_PIECES: u32 = 2048;

/// What the choice of tasks to cut sees of one stage.
pub(in crate::owner::query) struct Cutting<'a> {
    pub fleet: &'a Fleet,
    pub graph: &'a Graph,
    pub stage: &'a StageState,
    pub attempts: &'a Attempts,
    pub under_way: &'a UnderWay,
    /// How long a mean task takes.
    pub task_us: u64,
    /// The slots that the fleet had when this owner got the query.
    pub first_slots: u32,
}

impl Cutting<'_> {
    /// Returns the stage's surplus tasks, and its lost ones unless so many are missing that whole ones keep the fleet busy.
    pub fn worth_cutting(&self) -> Vec<TaskId> {
        let Self { fleet, stage, .. } = *self;
        if self.task_us < LEAST_TASK_US {
            return Vec::new();
        }
        let mut waiting: Vec<_> = stage.missing().filter(|it| !self.under_way.whole[it.index as usize]).collect();
        let (tasks, slots) = (stage.tasks().len() as u32, fleet.placement.slots());
        let has_surplus = tasks <= self.first_slots.min(slots + slots / 2);
        let is_surplus = |index: u32| has_surplus && index >= slots && !stage.task(index).was_launched();
        let leaves_fleet_idle = self.leaves_fleet_idle(waiting.len());
        let is_lost = |task: TaskId| {
            stage.has_loss(task.index) || self.attempts.of(task).any(|(_, it)| fleet.is_suspect(it.worker))
        };
        // A task that has failed stays whole, so that its failures on different workers can be compared.
        let can_be_cut = |index: u32| {
            stage.pieces_of(index) > 0
                && !stage.task(index).is_cut()
                && stage.retries(index).tried().is_empty()
                && self.has_cheap_pieces(index)
        };
        waiting
            .retain(|&task| (is_surplus(task.index) || (leaves_fleet_idle && is_lost(task))) && can_be_cut(task.index));
        waiting
    }

    /// Whether the task's work outweighs the requests of its pieces. Each that reads a shuffle asks every holder again.
    fn has_cheap_pieces(&self, index: u32) -> bool {
        let (Task { reads, division, .. }, profile) =
            (&self.stage.definition().tasks[index as usize], self.stage.tally().profile());
        let repeated =
            reads.iter().enumerate().filter(|&(port, _)| division.shares_out(port) && !division.by_producers);
        let holders: usize = repeated.map(|(_, read)| read.producers.len().min(self.fleet.placement.workers())).sum();
        let work_us = profile.metrics.cpu_us.checked_div(profile.tasks_finished.into()).unwrap_or(self.task_us);
        holders as u64 * u64::from(division.pieces - 1) * REQUEST_US
            <= work_us.max(LEAST_TASK_US) * MOST_REQUESTS_PER_WORK
    }

    /// Whether the tasks that the stage has yet to launch are no more than the links, or with the rebuilds of other
    /// stages would use at most half of the slots.
    fn leaves_fleet_idle(&self, waiting: usize) -> bool {
        let beside = self.graph.stages().iter().filter(|it| it.id() != self.stage.id() && it.tally().has_finished());
        let all = waiting as u32 + beside.map(|it| it.need().missing()).sum::<u32>();
        let (placement, pieces) = (&self.fleet.placement, waiting as u32 * self.stage.pieces_of(0));
        pieces <= placement.slots().max(FEW_PIECES) && (waiting <= placement.workers() || 2 * all <= placement.slots())
    }
}
