//! The choices of volatile stages, and what rests on each. The policy that uses them is in `volatile`.

use holdfast_protocol::{Choice, Generation, StageId};

use super::{Graph, StageState, Winner};
use crate::Time;

/// Stands for the position of a choice that an earlier owner wrote. It is that of the query's acceptance.
const INHERITED: u32 = 0;

impl StageState {
    /// Whether an earlier owner chose its winners.
    pub fn has_inherited_choice(&self) -> bool {
        self.chosen_at() == Some(INHERITED)
    }
}

impl Graph {
    pub fn has_rolled_back(&self) -> bool {
        self.rolled_back
    }

    /// Also drops any choice that was made on another basis.
    pub(super) fn update_bases(&mut self) {
        for id in self.ids() {
            let basis = self.inputs(id).try_fold(Generation::default(), |basis, it| Some(basis.max(it.history()?)));
            self[id].basis = basis;
            self[id].choice.take_if(|(choice, _)| Some(choice.basis) != basis);
            self[id].exchange.history = self[id].history();
        }
    }

    /// Takes the choices in the log of a query that has been taken over.
    pub fn inherit_choices(&mut self, choices: impl Iterator<Item = Choice>) {
        for choice in choices {
            self.newest_generation = self.newest_generation.max(choice.generation);
            if let Some(stage) = self.stages.get_mut(choice.stage.index()).filter(|stage| stage.is_volatile()) {
                (0..stage.tasks().len() as u32).for_each(|index| stage.exchange.note_launched(index));
                stage.choice = Some((choice, INHERITED));
            }
        }
        self.update_bases();
    }

    /// Choices are written in order, so it is enough that the newest one upstream is.
    pub fn is_basis_written(&self, stage: &StageState, is_written: impl Fn(u32) -> bool) -> bool {
        let mut choices = self.stages.iter().filter_map(|stage| stage.choice.as_ref());
        stage.basis.is_some_and(|basis| choices.all(|(it, at)| it.generation != basis || is_written(*at)))
    }

    /// Fixes the winners of a volatile stage that is whole, and returns whether it did. `record` puts the choice in the
    /// log, and says at which position.
    pub fn choose(&mut self, id: StageId, record: impl FnOnce(Choice) -> u32) -> bool {
        let stage = &self.stages[id.index()];
        let undecided = stage.is_volatile() && stage.choice.is_none() && stage.need.missing() == 0;
        // A stage that nothing reads has nothing missing, however little of it has been made.
        let undecided = undecided && stage.winners().count() == stage.tasks().len();
        let Some(basis) = stage.basis.filter(|_| undecided) else { return false };
        self.newest_generation.0 += 1;
        let winners = stage.winners().map(|winner| winner.id().attempt).collect();
        let choice = Choice { stage: id, basis, generation: self.newest_generation, winners };
        self[id].choice = Some((choice.clone(), record(choice)));
        self.update_bases();
        true
    }

    /// The latest stage whose choice names an output that is wanted and not available.
    pub fn broken_choice(&self) -> Option<StageId> {
        self.stages.iter().rev().find(|stage| stage.choice.is_some() && stage.need.missing() > 0).map(StageState::id)
    }

    /// Returns since when a choice has been broken, and whether that is news.
    pub fn note_broken(&mut self, now: Time) -> (Time, bool) {
        let is_news = self.broken_since.is_none();
        (*self.broken_since.get_or_insert(now), is_news)
    }

    pub fn broken_since(&self) -> Option<Time> {
        self.broken_since
    }

    /// The stages that are made from this one, in order.
    pub fn downstream(&self, of: StageId) -> Vec<StageId> {
        let mut found = Vec::new();
        for stage in &self.stages[of.index() + 1..] {
            if stage.definition.inputs.iter().any(|input| *input == of || found.binary_search(input).is_ok()) {
                found.push(stage.id());
            }
        }
        found
    }

    /// Drops the stage's choice and all that was made from it. Returns the winners of each stage downstream.
    pub fn roll_back(&mut self, broken: StageId) -> Vec<(StageId, Vec<Winner>)> {
        self.rolled_back = true;
        self[broken].choice = None;
        self[broken].close();
        self.reset(self.downstream(broken))
    }

    /// Drops all that has been made, and returns the winners of each stage.
    pub fn restart(&mut self) -> Vec<(StageId, Vec<Winner>)> {
        self.reset(self.ids().collect())
    }

    fn reset(&mut self, stages: Vec<StageId>) -> Vec<(StageId, Vec<Winner>)> {
        let reset = |id| {
            self[id].choice = None;
            self[id].close();
            (id, self[id].exchange.roll_back())
        };
        let dropped = stages.into_iter().map(reset).collect();
        self.update_bases();
        dropped
    }

    /// The stages that must be saved so that no rollback can reach the result: on every path up from it, the first
    /// that is volatile, or one before that which is saved already.
    pub fn seal(&self) -> Vec<StageId> {
        let mut reached = vec![false; self.stages.len()];
        let mut seal = Vec::new();
        for stage in self.stages.iter().rev() {
            let rests_on_choice = stage.history() != Some(Generation::default());
            if !(reached[stage.id().index()] || stage.is_result()) || !rests_on_choice {
                continue;
            }
            if stage.is_volatile() || (!stage.is_result() && stage.is_saved()) {
                seal.push(stage.id());
            } else {
                stage.definition.inputs.iter().for_each(|input| reached[input.index()] = true);
            }
        }
        seal
    }
}
