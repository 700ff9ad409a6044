//! Every change to a stage's winners. Each tells the stage's readers if it moves an output, and asks for lineage to be
//! traced again if it changes what must run.

use std::time::Duration;

use holdfast_protocol::{Attempt, AttemptId, Hold, NodeId, Output, Repeatability, Save};

use super::stage::StageState;
use super::{TaskState, Winner};
use crate::Time;
use crate::owner::Shared;
use crate::owner::fleet::Fleet;

/// A reader repeats its complaints every second.
pub const COMPLAINT_LASTS: Duration = Duration::from_secs(3);

/// What is left of an output that has lost a copy.
pub enum Remains {
    /// It is saved, and only such a one has more copies than one.
    Saved,
    Nothing(Box<Winner>),
}

impl StageState {
    /// The winner of its task, if that is this output. Ids come off the wire, so they may name nothing.
    pub fn winner(&self, id: AttemptId) -> Option<&Winner> {
        self.tasks.get(id.task.index as usize)?.winners().find(|winner| winner.id() == id)
    }

    fn winner_mut(&mut self, id: AttemptId) -> Option<&mut Winner> {
        self.tasks.get_mut(id.task.index as usize)?.winners_mut().find(|winner| winner.id() == id)
    }

    /// For a change that readers must hear of.
    fn relocate<T>(&mut self, id: AttemptId, change: impl FnOnce(&mut Winner) -> T) -> Option<T> {
        let result = change(self.winner_mut(id)?);
        self.readers.note_change(id.task.index);
        Some(result)
    }

    /// Makes the output the winner of its task or piece, and returns the winners that it replaces.
    pub fn crown(&mut self, shared: &Shared, mut output: Output, holder: Option<NodeId>, at_ms: u64) -> Vec<Winner> {
        assert!(self.accepts(output.id, output.basis), "{} is of another history", output.id);
        let (index, piece) = (output.id.task.index, output.piece);
        if piece.is_some() {
            // An earlier owner may have been the one to cut it.
            self.stale |= !self.task(index).is_cut();
            self.cut(index);
        }
        output.digest = output.digest.filter(|_| self.definition.repeatability == Repeatability::Exact);
        // Pages are in the store or in the report itself, so they need no holder.
        output.saved |= self.is_result();
        let had_finished = self.tally.has_finished();
        let replaced = self.tasks[index as usize].win(Winner::new(output, holder), |all| self.tally.count(all, at_ms));
        self.last_crowned = shared.now;
        // A speculative attempt may have been waiting for a slot.
        self.need.dequeue(index, piece);
        if piece.is_none() || self.task(index).is_available(&shared.fleet) {
            // Until the stage is whole or has finished, nothing follows from one more output that is worth a pass over the query.
            self.stale |=
                self.need.satisfy(index) && (self.need.missing() == 0 || (!had_finished && self.tally.has_finished()));
        }
        if piece.is_none() || self.task(index).all_pieces().is_some() {
            self.readers.note_change(index);
        }
        replaced
    }

    pub fn note_saved(&mut self, Save { id, bundled }: Save) {
        let Some(winner) = self.winner_mut(id) else { return };
        winner.note_save(bundled);
        let was_doubted = winner.doubted.take().is_some();
        // It was found in the store while its holder is silent.
        let was_missing = self.need.is_missing(id.task.index);
        self.stale |= was_missing;
        // Readers try an output's own key unasked, so then only those who wait are worth a patch.
        if was_doubted || was_missing || bundled.is_some() {
            self.readers.note_change(id.task.index);
        }
    }

    pub fn note_doomed(&mut self, id: AttemptId) {
        self.winner_mut(id).into_iter().for_each(|winner| winner.doomed = true);
        self.stale = true;
    }

    /// An inventory shows that the worker has this winner.
    pub fn note_copy(&mut self, fleet: &Fleet, worker: NodeId, output: &Output) {
        self.relocate(output.id, |winner| {
            // An output that was restored has two holders, until the first has drained.
            let stays_holder = winner.holder().filter(|_| fleet.is_draining(worker));
            winner.hand_to(worker);
            stays_holder.into_iter().for_each(|holder| winner.hand_to(holder));
            if output.saved {
                winner.note_save(output.bundled);
            }
        });
    }

    /// The holder before keeps its copy, since readers may be in the middle of it.
    pub fn note_restored(&mut self, id: AttemptId, worker: NodeId) {
        self.relocate(id, |winner| {
            winner.hand_to(worker);
            winner.restore_failed = None;
        });
    }

    /// Sends the readers to the store.
    pub(super) fn note_restore_failed(&mut self, now: Time, id: AttemptId) -> bool {
        self.relocate(id, |winner| winner.restore_failed = Some(now)).is_some()
    }

    /// A reader cannot reach the live holder of this winner. Returns for how long that has been so, unless it is news.
    pub fn doubt_holder(&mut self, now: Time, id: AttemptId) -> Option<Duration> {
        let winner = self.winner_mut(id)?;
        let since = winner.doubted.filter(|&(_, last)| now - last < COMPLAINT_LASTS).map(|(since, _)| since);
        winner.doubted = Some((since.unwrap_or(now), now));
        self.save_first = true;
        since.map(|since| now - since)
    }

    pub fn repeat_location(&mut self, id: AttemptId) {
        self.relocate(id, |_| ());
    }

    /// The worker has become suspect, or is no longer.
    pub(super) fn review_holder(&mut self, worker: NodeId) {
        self.stale = true;
        for winner in self.tasks.iter().flat_map(TaskState::winners).filter(|winner| winner.has_copy_on(worker)) {
            self.readers.note_change(winner.id().task.index);
        }
    }

    pub fn lose_copy(&mut self, id: AttemptId, worker: NodeId) -> Option<Remains> {
        self.relocate(id, |winner| winner.forget_copy_on(worker))?;
        if self.winner(id).is_some_and(Winner::is_saved) {
            self.stale |= self.need.is_wanted();
            return Some(Remains::Saved);
        }
        self.lose_output(id).map(|winner| Remains::Nothing(Box::new(winner)))
    }

    pub fn lose_output(&mut self, id: AttemptId) -> Option<Winner> {
        self.relocate(id, |_| ())?;
        self.stale = true;
        self.tasks[id.task.index as usize].lose(|winner| winner.id() == id).pop()
    }

    /// Drops the choice and every winner, and returns those.
    pub(super) fn reset(&mut self) -> Vec<Winner> {
        self.choice = None;
        self.close();
        self.stale = true;
        self.tasks.iter_mut().flat_map(TaskState::roll_back).collect()
    }

    /// The workers drop their copies. What is saved lives on.
    pub(super) fn release(&mut self) {
        self.close();
        for task in &mut self.tasks {
            task.lose(|winner| !winner.is_saved());
            task.winners_mut().for_each(Winner::forget_copies);
        }
    }

    /// No output of an attempt below `before` counts any more, wherever it is.
    pub fn give_up_saves(&mut self, before: Attempt) {
        self.released_before = Some(before);
        self.tasks.iter_mut().for_each(|task| drop(task.lose(|_| true)));
        self.close();
        self.stale = true;
    }

    /// Its readers start afresh, if there are ever any again.
    pub(super) fn close(&mut self) {
        self.opened = false;
        self.readers.forget_all();
    }

    /// The saved winners that `include` picks and that the log does not have. From here on it counts as having them.
    pub(super) fn take_unrecorded(&mut self, include: impl Fn(Hold, &Winner) -> bool) -> impl Iterator<Item = Output> {
        let hold = self.hold;
        let winners = self.tasks.iter_mut().flat_map(TaskState::winners_mut);
        winners.filter(move |winner| winner.is_saved() && !winner.recorded && include(hold, winner)).map(|winner| {
            winner.recorded = true;
            winner.output.clone()
        })
    }

    /// The winner came from the log.
    pub fn note_recorded(&mut self, id: AttemptId) {
        self.winner_mut(id).into_iter().for_each(|winner| winner.recorded = true);
    }
}
