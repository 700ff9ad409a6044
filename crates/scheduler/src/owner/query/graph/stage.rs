//! The owner's record of one stage and its tasks. Its size is linear in the number of tasks and partitions.

use std::sync::Arc;

use holdfast_protocol::{
    Attempt, AttemptId, Choice, Failure, Generation, Hold, NodeId, Output, Piece, Read, Repeatability, Sink, Stage,
    StageId, StageSizes, TaskId,
};

use super::lineage::Need;
use super::retries::Retries;
use super::tally::Tally;
use crate::owner::Shared;
use crate::owner::attribution::{Decision, Inquiry, TaskFailure, View};
use crate::owner::query::exchange::{Exchange, TaskState, Winner};

#[derive(Debug)]
pub struct StageState {
    pub(super) definition: Arc<Stage>,
    defined_at: u32,
    depth: u32,
    volatile: bool,
    /// With the log position that records it.
    pub(super) choice: Option<(Choice, u32)>,
    pub(super) basis: Option<Generation>,
    pub exchange: Exchange,
    pub(super) retries: Vec<Retries>,
    /// It has crashed a worker, so until it has finished no other task starts.
    pub(super) on_trial: Option<u32>,
    pub inquiry: Inquiry,
    pub(super) need: Need,
    /// Each task that is wanted has finished once, so its consumers have been let go. From then on
    /// they start even while some of it is being rebuilt.
    pub(super) opened: bool,
    pub(super) tally: Tally,
}

impl StageState {
    pub(super) fn new(definition: Arc<Stage>, defined_at: u32, depth: u32, volatile: bool) -> Self {
        Self {
            exchange: Exchange::new(definition.clone()),
            retries: definition.tasks.iter().map(|_| Retries::default()).collect(),
            need: Need::new(definition.tasks.len()),
            tally: Tally::new(&definition),
            definition,
            defined_at,
            depth,
            volatile,
            on_trial: None,
            inquiry: Inquiry::default(),
            choice: None,
            basis: None,
            opened: false,
        }
    }

    pub fn id(&self) -> StageId {
        self.definition.id
    }

    pub fn definition(&self) -> &Arc<Stage> {
        &self.definition
    }

    /// The log position that must be written before any of its tasks may start.
    pub fn defined_at(&self) -> u32 {
        self.defined_at
    }

    /// The number of shuffles upstream.
    pub fn depth(&self) -> u32 {
        self.depth
    }

    /// Whether later stages read it, and its attempts must not be mixed.
    pub fn is_volatile(&self) -> bool {
        self.volatile
    }

    pub fn is_result(&self) -> bool {
        matches!(self.definition.sink, Sink::Result { .. })
    }

    pub fn partitions(&self) -> u32 {
        match self.definition.sink {
            Sink::Shuffle { partitions } => partitions.max(1),
            Sink::Result { .. } => 1,
        }
    }

    /// Unknown while a volatile stage upstream has no choice.
    pub fn basis(&self) -> Option<Generation> {
        self.basis
    }

    /// The log position of its choice, if it has one.
    pub fn chosen_at(&self) -> Option<u32> {
        self.choice.as_ref().map(|(_, position)| *position)
    }

    /// What its readers are told to read: its own choice if it is volatile, and otherwise its basis.
    pub fn history(&self) -> Option<Generation> {
        if self.volatile { self.choice.as_ref().map(|(choice, _)| choice.generation) } else { self.basis }
    }

    /// Whether an attempt on this basis belongs to the stage's present history.
    pub fn accepts(&self, id: AttemptId, basis: Generation) -> bool {
        let chosen = |(choice, _): &(Choice, u32)| choice.winners.get(id.task.index as usize) == Some(&id.attempt);
        self.basis == Some(basis) && self.choice.as_ref().is_none_or(chosen) && !self.exchange.has_released(id)
    }

    pub fn hold(&self) -> Hold {
        self.exchange.hold
    }

    pub fn task_id(&self, index: u32) -> TaskId {
        TaskId { stage: self.id(), index }
    }

    pub fn tasks(&self) -> &[TaskState] {
        self.exchange.tasks()
    }

    /// Whether the read takes every partition of every task.
    pub fn is_all_in(&self, read: &Read) -> bool {
        (read.producers.len(), read.partitions.len()) == (self.tasks().len(), self.partitions() as usize)
    }

    pub fn task(&self, index: u32) -> &TaskState {
        &self.tasks()[index as usize]
    }

    /// Into how many pieces the task can be cut, or 0.
    pub fn pieces_of(&self, index: u32) -> u32 {
        self.definition.tasks[index as usize].division.pieces
    }

    pub fn cut(&mut self, index: u32) {
        self.exchange.cut(index);
    }

    pub fn retries(&self, index: u32) -> &Retries {
        &self.retries[index as usize]
    }

    pub fn winners(&self) -> impl Iterator<Item = &Winner> {
        self.exchange.winners()
    }

    pub fn is_saved(&self) -> bool {
        self.exchange.is_saved()
    }

    pub fn need(&self) -> &Need {
        &self.need
    }

    /// Waiting for a moment at which no output is missing would never end on a large fleet, so once readers have been
    /// let go, more may start as soon as everything that they lack is on its way.
    pub fn is_readable(&self) -> bool {
        self.need.missing() == 0 || (self.opened && self.need.pending().is_empty())
    }

    pub fn tally(&self) -> &Tally {
        &self.tally
    }

    pub fn sizes(&self) -> StageSizes {
        self.tally.sizes(self.partitions())
    }

    /// Takes the task or its piece off the queue. Returns whether the task has had an attempt before.
    pub fn launch(&mut self, index: u32, piece: Piece, at_ms: u64) -> bool {
        assert!(
            self.need.dequeue(index, piece) || self.inquiry.is_about(index),
            "{:?} is not pending",
            self.task_id(index)
        );
        let rerun = self.task(index).was_launched();
        self.exchange.note_launched(index);
        self.tally.count_launch(rerun, at_ms);
        rerun
    }

    /// Makes the output the winner of its task or piece, and returns the winners that it replaces.
    pub fn crown(&mut self, shared: &Shared, mut output: Output, holder: Option<NodeId>, at_ms: u64) -> Vec<Winner> {
        assert!(self.accepts(output.id, output.basis), "{} is of another history", output.id);
        let (index, piece) = (output.id.task.index, output.piece);
        output.digest = output.digest.filter(|_| self.definition.repeatability == Repeatability::Exact);
        // Pages are in the store or in the report itself, so they need no holder.
        output.saved |= self.is_result();
        let had_finished = self.tally.has_finished();
        let replaced = self.exchange.win(output, holder, |all| self.tally.count(all, at_ms));
        // A speculative attempt may have been waiting for a slot.
        self.need.dequeue(index, piece);
        if piece.is_none() || self.task(index).is_available(&shared.fleet) {
            // Until the stage is whole or has finished, nothing follows from one more output that is worth a pass over the query.
            self.exchange.stale |=
                self.need.satisfy(index) && (self.need.missing() == 0 || (!had_finished && self.tally.has_finished()));
        }
        replaced
    }

    /// No output of an attempt below `before` counts any more, wherever it is.
    pub fn give_up_saves(&mut self, before: Attempt) {
        self.exchange.give_up_saves(before);
        self.close();
    }

    /// Its readers start afresh, if there are ever any again.
    pub(super) fn close(&mut self) {
        self.opened = false;
        self.exchange.forget_readers();
    }

    /// Returns what follows from the failure, besides another attempt.
    pub fn note_failure(
        &mut self,
        view: View<'_>,
        id: AttemptId,
        worker: NodeId,
        failure: &Failure,
    ) -> Option<Decision> {
        self.exchange.stale = true;
        let (shared, retries) = (view.shared, &mut self.retries[id.task.index as usize]);
        let error = retries.note(shared, worker, failure).err();
        match failure {
            Failure::Unreadable(error) => {
                let is_missing = |index| self.need.is_missing(index);
                return self.inquiry.handle_refusal(view, (id, worker, error), &retries.failures, is_missing);
            }
            Failure::Transient(_)
                if shared.fleet.sickness(worker).is_some() || retries.failures.rule_out(shared, worker) =>
            {
                self.inquiry.give_up_on(id.task.index, worker);
            }
            _ => {}
        }
        error.map(Decision::Fail)
    }

    pub fn put_on_trial(&mut self, index: u32) {
        (self.on_trial, self.exchange.stale) = (Some(index), true);
    }

    /// An attempt has gone with its worker, or was handed back because the worker is about to go.
    pub fn note_lost_attempt(&mut self, index: u32) {
        self.retries[index as usize].lost_attempt = true;
        self.retries[index as usize].lost_attempts += 1;
    }

    /// Whether a missing task is so for a lost attempt, or for a lost output.
    pub fn has_loss(&self, index: u32) -> bool {
        self.retries(index).lost_attempt || self.task(index).has_finished()
    }

    /// Whether the attempt that is being launched makes up for a lost one, or for a lost output.
    pub fn take_loss(&mut self, index: u32) -> bool {
        std::mem::take(&mut self.retries[index as usize].lost_attempt) || self.task(index).has_finished()
    }

    /// Returns the task's earlier failures, which this success may put down to their workers.
    pub fn note_success(&mut self, index: u32) -> Vec<TaskFailure> {
        self.exchange.stale |= self.on_trial.take_if(|tried| *tried == index).is_some();
        self.inquiry.handle_success(index);
        self.retries[index as usize].failures.take()
    }
}
