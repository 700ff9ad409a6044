//! How stages that cannot be repeated keep to one history.
//!
//! A volatile stage's winners are *chosen*, in the ledger, before anything reads them. They are not saved first: most
//! queries are over in a second and would pay for an upload that they never use. If a chosen output is lost while
//! still needed, everything made from the choice is *rolled back* with it. Pages cannot be rolled back, so before the
//! first is published ahead of the rest, the query is *sealed*: the volatile outputs that it rests on are saved.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{
    AttemptEnd, AttemptId, Choice, Entry, ErrorCode, Generation, MarkKind, NodeId, QueryError, StageId, ToWorker,
};

use super::Query;
use super::stage::{StageState, Winner};
use crate::owner::Shared;
use crate::{Event, Time};

/// A query of this age has enough to lose by a rollback to save volatile outputs as they are made.
const PIN_AFTER: Duration = Duration::from_secs(5);

impl Query {
    pub(super) fn pins_volatile_outputs(&self, now: Time) -> bool {
        self.rolled_back || self.recorder.age(now) >= PIN_AFTER
    }

    /// Also drops any choice that was made on another basis.
    pub(super) fn update_bases(&mut self) {
        for index in 0..self.stages.len() {
            let mut inputs = self.stages[index].definition.inputs.iter();
            let basis = inputs
                .try_fold(Generation::default(), |basis, input| Some(basis.max(self.stages[input.index()].history()?)));
            let stage = &mut self.stages[index];
            stage.basis = basis;
            stage.choice.take_if(|(choice, _)| Some(choice.basis) != basis);
        }
    }

    /// Choices are written in order, so it is enough that the newest one upstream is.
    pub(super) fn is_basis_written(&self, stage: &StageState) -> bool {
        let mut choices = self.stages.iter().filter_map(|stage| stage.choice.as_ref());
        stage.basis.is_some_and(|basis| choices.all(|(it, at)| it.generation != basis || self.writer.is_written(*at)))
    }

    pub(super) fn choose_winners(&mut self, shared: &mut Shared, index: usize) {
        let stage = &self.stages[index];
        let undecided = stage.volatile && stage.choice.is_none() && stage.missing == 0;
        let Some(basis) = stage.basis.filter(|_| undecided) else { return };
        shared.counters.count(Event::WinnersChosen);
        self.newest_generation.0 += 1;
        let winners = stage.winners().map(|winner| winner.output.id.attempt).collect();
        let choice = Choice { stage: stage.id(), basis, generation: self.newest_generation, winners };
        let position = self.writer.push(Entry::Chosen(choice.clone()));
        self.stages[index].choice = Some((choice, position));
        self.update_bases();
        if self.pins_volatile_outputs(shared.now) {
            self.request_saves(shared, index);
        }
    }

    /// The latest stage whose choice names an output that is wanted and gone.
    pub(super) fn broken_choice(&self) -> Option<StageId> {
        self.stages.iter().rev().find(|stage| stage.choice.is_some() && stage.missing > 0).map(StageState::id)
    }

    pub(super) fn roll_back(&mut self, shared: &mut Shared, broken: StageId) {
        let mut tainted = vec![false; self.stages.len()];
        tainted[broken.index()] = true;
        for stage in &self.stages[broken.index() + 1..] {
            tainted[stage.id().index()] = stage.definition.inputs.iter().any(|input| tainted[input.index()]);
        }
        if self.publication.has_begun() && tainted.last() == Some(&true) {
            let label = &self.stages[broken.index()].definition.label;
            let message = format!("published pages rest on an output of stage {} ({label}) that is gone", broken.0);
            return self.fail(shared, QueryError::new(ErrorCode::OutputLost, message));
        }
        shared.counters.count(Event::Rollback);
        self.recorder.mark(shared.now, MarkKind::Rollback, None);
        self.rolled_back = true;
        let stage = &mut self.stages[broken.index()];
        (stage.choice, stage.opened) = (None, false);
        stage.readers.forget_all();
        for index in (broken.index() + 1..self.stages.len()).filter(|&index| tainted[index]) {
            self.reset_stage(shared, index);
        }
        self.update_bases();
    }

    /// Discards every attempt and output of a stage.
    pub(super) fn reset_stage(&mut self, shared: &mut Shared, index: usize) {
        let attempts: Vec<_> = self.running.keys().filter(|id| id.task.stage.index() == index).copied().collect();
        for id in attempts {
            self.cancel(shared, id, AttemptEnd::Lost);
        }
        for (holder, outputs) in by_holder(self.stages[index].winners()) {
            self.send_discard(shared, holder, outputs);
        }
        let stage = &mut self.stages[index];
        stage.tasks.iter_mut().for_each(|task| (task.winner, task.digest) = (None, None));
        (stage.choice, stage.opened) = (None, false);
        stage.readers.forget_all();
        self.stale = true;
    }

    /// The stages that must be saved so that no rollback can reach the result: on every path up from it, the first
    /// that is volatile, or one before that which is saved already.
    pub(super) fn seal(&self) -> Vec<usize> {
        let mut reached = vec![false; self.stages.len()];
        let mut seal = Vec::new();
        for (index, stage) in self.stages.iter().enumerate().rev() {
            let rests_on_choice = stage.history() != Some(Generation::default());
            if !(reached[index] || stage.is_result()) || !rests_on_choice {
                continue;
            }
            if stage.volatile || (!stage.is_result() && stage.is_saved()) {
                seal.push(index);
            } else {
                stage.definition.inputs.iter().for_each(|input| reached[input.index()] = true);
            }
        }
        seal
    }

    pub(super) fn request_saves(&self, shared: &mut Shared, index: usize) {
        for (holder, outputs) in by_holder(self.stages[index].winners().filter(|winner| !winner.output.saved)) {
            shared.fleet.send(holder, ToWorker::Save { query: self.id.clone(), epoch: self.epoch, outputs });
        }
    }
}

fn by_holder<'a>(winners: impl Iterator<Item = &'a Winner>) -> BTreeMap<NodeId, Vec<AttemptId>> {
    let mut outputs = BTreeMap::<_, Vec<_>>::new();
    for winner in winners {
        for holder in winner.copies() {
            outputs.entry(holder).or_default().push(winner.output.id);
        }
    }
    outputs
}
