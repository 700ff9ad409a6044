//! Makes a lost task again in pieces, on many workers at once.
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

use std::time::Duration;

use holdfast_protocol::{AttemptId, StageId, TaskId};

use super::Query;
use super::attempts::Running;
use super::graph::{StageState, UnderWay};
use crate::Event;
use crate::owner::Shared;
use crate::policy::STRAGGLER_SLACK;

/// A shorter task is made again in about the time that it takes to notice its loss.
const LEAST_TASK_US: u64 = 250_000;
/// A piece is late once it has taken this many times its share of a mean task, and is old enough to be a straggler.
const LATE_FACTOR: u64 = 3;

impl Query {
    /// Cuts the stage's surplus tasks, and its lost ones unless so many are missing that whole ones keep the fleet busy.
    pub(super) fn cut_lost_tasks(&mut self, shared: &mut Shared, id: StageId, under_way: &UnderWay) {
        let stage = &self.graph[id];
        if stage.tally().mean_run_us().unwrap_or_else(|| self.workload.task_work_us(shared, stage)) < LEAST_TASK_US {
            return;
        }
        let (tasks, slots) = (stage.tasks().len() as u32, shared.fleet.placement.slots());
        let has_surplus = tasks <= self.first_slots.min(slots + slots / 2);
        let is_surplus = |index: u32| has_surplus && index >= slots && !stage.task(index).was_launched();
        let leaves_fleet_idle = self.leaves_fleet_idle(shared, stage, under_way);
        let is_lost = |task: TaskId| {
            stage.has_loss(task.index) || self.attempts.of(task).any(|(_, it)| shared.fleet.is_suspect(it.worker))
        };
        // A task that has failed stays whole, so that its failures on different workers can be compared.
        let can_be_cut = |index: u32| {
            stage.pieces_of(index) > 0 && !stage.task(index).is_cut() && stage.retries(index).tried().is_empty()
        };
        let is_due = |&task: &TaskId| {
            !under_way.whole[task.index as usize]
                && can_be_cut(task.index)
                && (is_surplus(task.index) || (leaves_fleet_idle && is_lost(task)))
        };
        for task in Vec::from_iter(stage.missing().filter(is_due)) {
            shared.counters.count(Event::TaskCut);
            self.graph[id].cut(task.index);
        }
    }

    /// Whether the tasks that the stage has yet to launch are no more than the links, or with the rebuilds of other
    /// stages would use at most half of the slots.
    fn leaves_fleet_idle(&self, shared: &Shared, stage: &StageState, under_way: &UnderWay) -> bool {
        let (placement, missing) =
            (&shared.fleet.placement, stage.missing().filter(|it| !under_way.whole[it.index as usize]).count());
        let beside = self.graph.stages().iter().filter(|it| it.id() != stage.id() && it.tally().has_finished());
        let all = missing as u32 + beside.map(|it| it.need().missing()).sum::<u32>();
        missing > 0 && (missing <= placement.workers() || 2 * all <= placement.slots())
    }

    /// Gives a second attempt to each piece that is late. Unlike stealing, this needs no report of its progress.
    pub(super) fn race_late_pieces(&mut self, shared: &mut Shared) {
        if self.attempts.pieces() == 0 {
            return;
        }
        let is_late = |id: AttemptId, attempt: &Running| {
            let stage = &self.graph[id.task.stage];
            let Some(mean_us) = stage.tally().mean_run_us().filter(|_| attempt.piece.is_some()) else { return false };
            let allowed =
                STRAGGLER_SLACK.max(Duration::from_micros(mean_us * LATE_FACTOR) / stage.pieces_of(id.task.index));
            let since = self.graph.inputs(stage.id()).map(|input| input.last_crowned()).fold(attempt.started, Ord::max);
            shared.now - since >= allowed && self.is_in_tail(stage) && self.is_alone(id, attempt)
        };
        // With more, pieces are late for waiting their turn, and a second attempt would only add to the queue.
        let idle_slots = (shared.fleet.placement.slots() as usize).saturating_sub(self.attempts.pieces());
        for id in self.attempts.select(is_late).into_iter().take(idle_slots) {
            shared.counters.count(Event::PieceRaced);
            self.attempts.mark_straggler(id);
        }
    }
}
