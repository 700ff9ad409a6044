//! What tasks compute, reduced to what it takes to tell a right answer from a wrong one.
//!
//! An output is one number. A task's number is a hash of the sum of all that it read, so a piece that is missing,
//! repeated or taken from the wrong place changes every number downstream. A volatile task also hashes in a draw of
//! its own, and every output carries the draws that it rests on, so that two executions of one task cannot meet
//! unnoticed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use holdfast_protocol::{
    Attempt, AttemptId, Bundled, Choice, Division, Generation, Launch, Output, Piece, StageId, TaskId,
};
use holdfast_scheduler::Time;
use smallvec::SmallVec;

use crate::random::mix;

/// Of one result task.
const MOST_PAGES: u32 = 3;

/// What these partitions of an output add to a reader's sum. It is additive both over producers and over adjoining
/// ranges, so how a read is cut up makes no difference.
pub fn piece(value: u64, partitions: &Range<u32>) -> u64 {
    value.wrapping_mul(mix(1, partitions.end.into()).wrapping_sub(mix(1, partitions.start.into())))
}

/// `salt` stands for the planner's choices, and `sums` has one sum for each input.
///
/// The value of a task that can be cut is linear in all that its pieces share out. So theirs add up to it exactly if each
/// unit went into one of them.
pub fn value(
    salt: u64,
    task: u32,
    (division, part): (Division, Piece),
    sums: impl IntoIterator<Item = u64>,
    draw: Option<u64>,
) -> u64 {
    let (mut hash, mut shared_out) = (mix(salt, task.into()), piece(1, &division.units_of(part)));
    for (read, sum) in sums.into_iter().chain(draw).enumerate() {
        if division.shares_out(read) {
            shared_out = shared_out.wrapping_add(sum.wrapping_mul(mix(salt, read as u64) | 1));
        } else {
            hash = mix(hash, sum);
        }
    }
    if division.pieces == 0 { hash } else { shared_out.wrapping_mul(hash | 1) }
}

/// Even whether a result task has any rows depends on its history.
pub fn page_count(value: u64) -> u32 {
    (value % u64::from(MOST_PAGES + 1)) as u32
}

/// The executions of volatile tasks that something was made from, each known by its draw.
#[derive(Clone, Debug, Default)]
pub struct Draws {
    draws: Option<Rc<BTreeMap<TaskId, u64>>>,
    /// A task of which two executions have met.
    pub mixed: Option<TaskId>,
}

impl Draws {
    pub fn get(&self, task: TaskId) -> Option<u64> {
        self.draws.as_ref()?.get(&task).copied()
    }

    pub fn has_any_of(&self, stage: StageId) -> bool {
        self.draws.iter().any(|draws| draws.keys().any(|task| task.stage == stage))
    }

    pub fn add(&mut self, task: TaskId, draw: u64) {
        match self.get(task) {
            Some(known) => self.mixed = self.mixed.or((known != draw).then_some(task)),
            None => drop(Rc::make_mut(self.draws.get_or_insert_default()).insert(task, draw)),
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.mixed = self.mixed.or(other.mixed);
        match (&self.draws, &other.draws) {
            (_, None) => {}
            (None, theirs) => self.draws = theirs.clone(),
            (Some(ours), Some(theirs)) if Rc::ptr_eq(ours, theirs) => {}
            (_, Some(theirs)) => theirs.iter().for_each(|(&task, &draw)| self.add(task, draw)),
        }
    }
}

/// The truth about one attempt, whatever anybody believes.
#[derive(Debug)]
pub struct Execution {
    pub attempt: Attempt,
    pub piece: Piece,
    /// How many pieces its task can be cut into.
    pub pieces: u32,
    pub basis: Generation,
    pub worker: usize,
    /// When the owner sent it.
    pub launched: Time,
    pub running: bool,
    pub finished: Option<Time>,
    pub value: u64,
    pub draws: Draws,
    pub bytes: u64,
    pub cpu: Duration,
    /// Its worker has the output.
    pub held: bool,
    /// Since when it has it no more.
    pub dropped: Option<Time>,
    /// Other workers that have it.
    pub copies: Vec<usize>,
    /// Since when the store has the output.
    pub stored: Option<Time>,
    /// Its place, if it was last stored in a bundle. Nobody who is not told of that place finds it.
    pub bundled: Option<Bundled>,
    /// The store has lost it, and answers for it with an error that does not say so.
    pub spoiled: bool,
    /// The store still lists it, but its bytes are of no use.
    pub damaged: bool,
    /// Its owner has sent the ledger its release, which may not have arrived.
    pub given_up: bool,
    /// The store had it, and it was deleted on the log's word.
    pub deleted: bool,
    /// Once it has finished.
    pub report: Option<Box<Output>>,
    /// It was saved after it had finished. Pages, unlike other outputs, are at first stored without their report.
    pub report_stored: bool,
    /// A reader has taken something from it, so it was a winner.
    pub read: bool,
    /// A choice in the log has named it.
    pub chosen: bool,
}

impl Execution {
    /// The report that a search of the store would find.
    pub fn find(&self) -> Option<&Output> {
        self.report.as_deref().filter(|report| self.stored.is_some() && (self.report_stored || report.pages.is_none()))
    }

    /// Whether the store has the output for a reader that is told of this place. A reader tries its own key too.
    pub fn is_stored_for(&self, told: Option<Bundled>) -> bool {
        self.stored.is_some() && (self.bundled.is_none() || self.bundled == told)
    }

    /// Whether its output is anywhere, even on a worker that is paused or cut off.
    pub fn exists(&self) -> bool {
        self.held || self.stored.is_some()
    }

    pub fn new(launch: &Launch, worker: usize, launched: Time) -> Self {
        let (finished, value, draws, bytes, cpu, held, copies, stored, report, report_stored, read) =
            Default::default();
        Self {
            attempt: launch.id.attempt,
            piece: launch.piece,
            pieces: launch.task.division.pieces,
            basis: launch.basis,
            worker,
            launched,
            running: true,
            finished,
            value,
            draws,
            bytes,
            cpu,
            held,
            dropped: None,
            copies,
            stored,
            bundled: None,
            spoiled: false,
            damaged: false,
            given_up: false,
            deleted: false,
            report,
            report_stored,
            read,
            chosen: false,
        }
    }
}

/// Every execution of one query, by stage and task, oldest first.
#[derive(Debug, Default)]
pub struct Executions {
    /// Inline, because a large shuffle looks one up for each of its hundred million pieces.
    stages: Vec<Vec<SmallVec<[Execution; 1]>>>,
    progress: Vec<Progress>,
}

/// How many of a stage's tasks have ever started, and ever finished.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub started: u32,
    pub finished: u32,
}

impl Executions {
    pub fn add(&mut self, task: TaskId, execution: Execution) {
        let tasks = grown(&mut self.stages, task.stage.index());
        let executions = grown(tasks, task.index as usize);
        grown(&mut self.progress, task.stage.index()).started += u32::from(executions.is_empty());
        executions.push(execution);
    }

    pub fn finish(&mut self, now: Time, id: AttemptId) -> &mut Execution {
        let is_first = self.of(id.task).iter().all(|execution| execution.finished.is_none());
        self.progress[id.task.stage.index()].finished += u32::from(is_first);
        let execution = self.get_mut(id).expect("added at its start");
        (execution.finished, execution.held) = (Some(now), true);
        execution
    }

    pub fn note_choice(&mut self, choice: &Choice) {
        for (index, &attempt) in (0..).zip(&choice.winners) {
            let winner = self.get_mut(AttemptId { task: TaskId { stage: choice.stage, index }, attempt });
            winner.into_iter().for_each(|execution| execution.chosen = true);
        }
    }

    pub fn drop_copy(&mut self, now: Time, id: AttemptId, worker: usize) {
        if let Some(execution) = self.get_mut(id) {
            if execution.held && execution.worker == worker {
                (execution.held, execution.dropped) = (false, Some(now));
            }
            execution.copies.retain(|&holder| holder != worker);
        }
    }

    pub fn progress(&self, stage: usize) -> Progress {
        self.progress.get(stage).copied().unwrap_or_default()
    }

    pub fn runs_by_task(&self) -> impl Iterator<Item = usize> {
        (0..self.stages.len()).flat_map(|stage| self.by_task(stage)).map(<[Execution]>::len)
    }

    pub fn of(&self, task: TaskId) -> &[Execution] {
        self.stages
            .get(task.stage.index())
            .and_then(|tasks| tasks.get(task.index as usize))
            .map_or(&[], SmallVec::as_slice)
    }

    /// Returns an execution that `would_do` in place of `again`: by itself, or as one of a full set of pieces that all would.
    pub fn substitute(
        &self,
        task: TaskId,
        again: &Execution,
        would_do: impl Fn(&&Execution) -> bool,
    ) -> Option<&Execution> {
        let good: Vec<_> = self.of(task).iter().filter(would_do).collect();
        let has_all_pieces = || (0..again.pieces).all(|piece| good.iter().any(|it| it.piece == Some(piece)));
        good.iter().copied().find(|it| it.piece.is_none() || it.piece == again.piece || has_all_pieces())
    }

    pub fn get(&self, id: AttemptId) -> Option<&Execution> {
        self.of(id.task).iter().find(|execution| execution.attempt == id.attempt)
    }

    pub fn get_mut(&mut self, id: AttemptId) -> Option<&mut Execution> {
        let executions = self.stages.get_mut(id.task.stage.index())?.get_mut(id.task.index as usize)?;
        executions.iter_mut().find(|execution| execution.attempt == id.attempt)
    }

    /// The executions of each task of the stage that has had any.
    pub fn by_task(&self, stage: usize) -> impl Iterator<Item = &[Execution]> {
        self.stages.get(stage).into_iter().flatten().map(SmallVec::as_slice).filter(|executions| !executions.is_empty())
    }

    pub fn all(&self) -> impl Iterator<Item = &Execution> {
        self.stages.iter().flatten().flatten()
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = (usize, &mut Execution)> {
        let stages = self.stages.iter_mut().enumerate();
        stages.flat_map(|(stage, tasks)| tasks.iter_mut().flatten().map(move |execution| (stage, execution)))
    }
}

fn grown<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if items.len() <= index {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}
