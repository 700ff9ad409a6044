//! The stages of one query, and all that is known of their tasks and outputs.
//!
//! Each stage's exchange knows where its outputs are. This folder has what spans stages: which tasks must run, and which
//! history they belong to. Each method that changes a fact also notes whether lineage has to be traced again.

mod choices;
mod invariants;
mod lineage;
mod retries;
mod stage;
mod tally;

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{AttemptId, Generation, Hold, NodeId, Output, Piece, Save, Stage, StageId, TaskId};

pub use self::lineage::UnderWay;
pub use self::stage::StageState;
use super::exchange::{Exchange, TaskState, Winner};
use crate::Time;
use crate::owner::fleet::Fleet;

/// How soon after an output is saved its inputs are let go. Nothing waits for that, so many saves share one review.
const RELEASE_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Graph {
    /// Inputs come before their readers.
    stages: Vec<StageState>,
    newest_generation: Generation,
    rolled_back: bool,
    /// Since when there has been a broken choice.
    broken_since: Option<Time>,
    /// When to trace lineage again, even if nothing changes.
    review_at: Option<Time>,
    review_due: bool,
}

impl Index<StageId> for Graph {
    type Output = StageState;

    fn index(&self, id: StageId) -> &StageState {
        &self.stages[id.index()]
    }
}

impl IndexMut<StageId> for Graph {
    fn index_mut(&mut self, id: StageId) -> &mut StageState {
        &mut self.stages[id.index()]
    }
}

impl Graph {
    pub fn stages(&self) -> &[StageState] {
        &self.stages
    }

    pub fn ids(&self) -> impl DoubleEndedIterator<Item = StageId> + use<> {
        (0..self.stages.len() as u32).map(StageId)
    }

    pub fn result(&self) -> Option<&StageState> {
        self.stages.last().filter(|stage| stage.is_result())
    }

    pub fn inputs(&self, stage: StageId) -> impl Iterator<Item = &StageState> {
        self[stage].definition.inputs.iter().map(|&input| &self[input])
    }

    pub fn has_all_inputs(&self, stage: StageId) -> bool {
        self.inputs(stage).all(|input| input.need.missing() == 0)
    }

    /// Ids come off the wire, so they may name nothing.
    pub fn task(&self, id: TaskId) -> Option<&TaskState> {
        self.stages.get(id.stage.index())?.tasks().get(id.index as usize)
    }

    /// Whether there is such a task and piece, and an output of it would be of any use.
    pub fn lacks(&self, id: TaskId, piece: Piece, fleet: &Fleet) -> bool {
        self.task(id).is_some_and(|task| piece < Some(self[id.stage].pieces_of(id.index)) && task.lacks(piece, fleet))
    }

    /// The winner of its task, if that is this output.
    pub fn winner(&self, id: AttemptId) -> Option<&Winner> {
        self.stages.get(id.task.stage.index())?.exchange.winner(id)
    }

    pub fn exchange_of(&mut self, id: AttemptId) -> Option<&mut Exchange> {
        self.stages.get_mut(id.task.stage.index()).map(|stage| &mut stage.exchange)
    }

    pub fn exchanges(&mut self) -> impl Iterator<Item = &mut Exchange> {
        self.stages.iter_mut().map(|stage| &mut stage.exchange)
    }

    /// The stages with tasks that have yet to read this one.
    pub fn readers_of(&self, id: StageId) -> impl Iterator<Item = &StageState> {
        self.stages.iter().filter(move |it| it.need.missing() > 0 && it.definition.inputs.contains(&id))
    }

    /// Returns how long so many slots need at least for what is left of the stage and of its readers.
    pub fn wanted_for(&self, id: StageId, slots: u32) -> Duration {
        let left_us = |it: &StageState| it.tally.mean_run_us().unwrap_or(0) * u64::from(it.need.missing());
        Duration::from_micros(self.readers_of(id).chain([&self[id]]).map(left_us).sum()) / slots.max(1)
    }

    pub fn winners(&self) -> impl Iterator<Item = &Winner> {
        self.stages.iter().flat_map(StageState::winners)
    }

    /// The winners of which the worker has a copy.
    pub fn winners_on(&self, worker: NodeId) -> impl Iterator<Item = &Winner> {
        self.stages.iter().flat_map(move |stage| stage.exchange.winners_on(worker))
    }

    pub fn outputs_on(&self, worker: NodeId) -> Vec<AttemptId> {
        self.winners_on(worker).map(Winner::id).collect()
    }

    /// `position` is that of the log's record that defines them.
    pub fn add_stages(&mut self, stages: &[Arc<Stage>], position: u32, is_volatile: impl Fn(&Stage) -> bool) {
        for stage in stages {
            assert_eq!(stage.id.index(), self.stages.len(), "stages are numbered in order");
            let depth = stage.inputs.iter().map(|&input| self[input].depth() + 1).max().unwrap_or(0);
            self.stages.push(StageState::new(stage.clone(), position, depth, is_volatile(stage)));
        }
        self.update_bases();
        // Even a step without stages changes which of them are open.
        self.review_due = true;
    }

    /// An earlier owner has launched the task.
    pub fn note_launched(&mut self, id: TaskId) {
        self.stages.get_mut(id.stage.index()).into_iter().for_each(|it| it.exchange.note_launched(id.index));
    }

    pub fn note_published(&mut self, id: TaskId) {
        self.stages.get_mut(id.stage.index()).into_iter().for_each(|it| it.exchange.note_published(id.index));
    }

    /// One of the stage's attempts was adopted, so its inputs have been read already.
    pub fn open_inputs(&mut self, stage: StageId) {
        self[stage].definition.clone().inputs.iter().for_each(|&input| self[input].opened = true);
    }

    /// A worker's inventory has outputs of these stages, and the worker now thinks them all needed. Returns those of
    /// which it must be told that they are spare.
    pub fn note_inventory(&mut self, stages: BTreeSet<StageId>) -> Vec<StageId> {
        self.review_due = true;
        let is_spare = |id: &StageId| self.stages.get(id.index()).is_some_and(|stage| stage.hold() != Hold::Needed);
        let spare: Vec<_> = stages.into_iter().filter(is_spare).collect();
        // Whatever it has of a released stage has just been adopted, and is released again by the next review.
        spare.iter().for_each(|&id| self[id].exchange.hold = Hold::Spare);
        spare
    }

    /// The saved winners that `include` picks and that the log does not have. From here on it counts as having them.
    pub fn take_unrecorded(&mut self, include: impl Fn(Hold, &Winner) -> bool) -> Vec<Output> {
        self.exchanges().flat_map(|exchange| exchange.take_unrecorded(&include)).collect()
    }

    pub fn note_saved(&mut self, now: Time, fleet: &Fleet, save: Save) {
        self[save.id.task.stage].exchange.note_saved(fleet, save);
        self.review_within(now, RELEASE_DELAY);
    }

    pub fn review_within(&mut self, now: Time, delay: Duration) {
        self.review_at = Some(self.review_at.map_or(now + delay, |at| at.min(now + delay)));
    }

    pub fn handle_tick(&mut self, now: Time) {
        self.review_due |= self.review_at.take_if(|at| *at <= now).is_some();
    }

    pub fn is_stale(&self) -> bool {
        self.review_due || self.stages.iter().any(|stage| stage.exchange.stale)
    }

    /// Lineage is about to be traced.
    pub fn begin_review(&mut self) {
        self.review_due = false;
        self.exchanges().for_each(|exchange| exchange.stale = false);
    }
}
