//! Where the outputs of one stage are: on a holder, in the store, being restored, or nowhere.
//!
//! An `Exchange` is told of events (a winner was chosen, a worker went), and answers where a reader reads and what is
//! missing. It does no I/O and knows no other stage. Lineage asks it only whether a task [is available](TaskState::is_available),
//! and tells it the [`Demand`] for its outputs.
//!
//! # Failed and duplicate attempts
//! 1. Only a winner has a location. The output of an attempt that failed, lost its race or came late is never named to a reader.
//! 2. A task, or a piece of one, has one winner at most. Another may replace it only while it is not available.
//! 3. A reader is told of a task's whole output or of all its pieces, never of some of each, and never of some pieces alone.
//! 4. A winner is on a worker or in the store. With its last copy it stops being a winner, and leaves its digest for the
//!    next to match.
//! 5. A copy has its attempt's name and bytes. To save, restore or lose a copy never changes which attempt has won.
//! 6. An attempt below a release never wins, since the store may have deleted its output.
//! 7. Every change that moves an output is followed by a patch for its readers, and every change to what is missing by
//!    a pass of lineage.
//!
//! | file | what it knows |
//! |---|---|
//! | `task` | Which outputs count for one task |
//! | `winner` | Where the copies of one output are |
//! | `locations` | What readers are told |
//! | `restores` | Which saved outputs need a new holder, and who is downloading them |

mod locations;
mod restores;
mod task;
mod winner;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{Attempt, AttemptId, Generation, Hold, NodeId, Output, Save, Stage};

pub use self::locations::Delivery;
use self::locations::Readers;
use self::restores::Restores;
pub use self::restores::{Load, RestorePriority};
pub use self::task::TaskState;
pub use self::winner::Winner;
use crate::Time;
use crate::owner::fleet::Fleet;

/// A reader repeats its complaints every second.
pub const COMPLAINT_LASTS: Duration = Duration::from_secs(3);
/// A doomed output is made again at least this long before its holder goes, or twice as long as it took to make.
const LEAST_LEAD: Duration = Duration::from_secs(6);

/// Who has yet to read a stage, as lineage last found.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    /// Whether anybody needs any of its outputs.
    pub is_wanted: bool,
    /// How many tasks have yet to read any output. Until they are defined, one is assumed for each partition.
    pub readers: u32,
    /// How many of those read an average output.
    pub readers_per_output: u32,
    /// Whether one of those keeps being lost with its workers.
    pub loses_readers: bool,
}

/// What is left of an output that has lost a copy.
pub enum Remains {
    /// It is saved, and only such a one has more copies than one.
    Saved,
    Nothing(Box<Winner>),
}

#[derive(Debug)]
pub struct Exchange {
    definition: Arc<Stage>,
    tasks: Vec<TaskState>,
    /// Each worker with the tasks of which it has been given a copy, and may still have one. A large fleet has news of a worker
    /// too often for a pass over all outputs.
    copies: BTreeSet<(NodeId, u32)>,
    /// The history that readers are told to read. There is none while a volatile stage, this or one upstream, has no choice.
    pub(super) history: Option<Generation>,
    pub(super) demand: Demand,
    pub(super) hold: Hold,
    /// The outputs of earlier attempts may have been deleted.
    released_before: Option<Attempt>,
    /// New outputs go through the store, because the planner asks for that or readers could not reach a live holder.
    save_first: bool,
    /// Whether any winner may be doomed, which spares the search for them.
    pub(super) has_doomed: bool,
    readers: Readers,
    restores: Restores,
    /// Whether the stage has changed in a way that lineage has yet to see.
    pub(super) stale: bool,
}

impl Exchange {
    pub(super) fn new(definition: Arc<Stage>) -> Self {
        Self {
            tasks: definition.tasks.iter().map(|_| TaskState::default()).collect(),
            save_first: definition.always_saved,
            definition,
            copies: BTreeSet::new(),
            history: None,
            demand: Demand::default(),
            hold: Hold::Needed,
            released_before: None,
            has_doomed: false,
            readers: Readers::default(),
            restores: Restores::default(),
            stale: true,
        }
    }

    pub fn tasks(&self) -> &[TaskState] {
        &self.tasks
    }

    pub fn winners(&self) -> impl Iterator<Item = &Winner> {
        self.tasks.iter().flat_map(TaskState::winners)
    }

    /// The winner of its task, if that is this output. Ids come off the wire, so they may name nothing.
    pub fn winner(&self, id: AttemptId) -> Option<&Winner> {
        self.tasks.get(id.task.index as usize)?.winners().find(|winner| winner.id() == id)
    }

    /// The winners of which the worker has a copy.
    pub fn winners_on(&self, worker: NodeId) -> impl Iterator<Item = &Winner> {
        let tasks = self.copies.range((worker, 0)..=(worker, u32::MAX)).map(|&(_, index)| &self.tasks[index as usize]);
        tasks.flat_map(TaskState::winners).filter(move |winner| winner.has_copy_on(worker))
    }

    pub(super) fn is_indexed(&self, winner: &Winner) -> bool {
        winner.copies().all(|worker| self.copies.contains(&(worker, winner.id().task.index)))
    }

    pub fn is_saved(&self) -> bool {
        self.tasks.iter().all(TaskState::is_saved)
    }

    pub fn saves_first(&self) -> bool {
        self.save_first
    }

    pub fn has_released(&self, id: AttemptId) -> bool {
        Some(id.attempt) < self.released_before
    }

    fn winner_mut(&mut self, id: AttemptId) -> Option<&mut Winner> {
        self.tasks.get_mut(id.task.index as usize)?.winners_mut().find(|winner| winner.id() == id)
    }

    /// Makes a change to a winner that its readers must hear of.
    fn relocate<T>(&mut self, id: AttemptId, change: impl FnOnce(&mut Winner) -> T) -> Option<T> {
        let winner = self.winner_mut(id)?;
        let (result, copies) = (change(winner), Vec::from_iter(winner.copies()));
        self.copies.extend(copies.into_iter().map(|worker| (worker, id.task.index)));
        self.readers.note_change(id.task.index);
        Some(result)
    }

    pub(super) fn note_launched(&mut self, index: u32) {
        self.tasks.get_mut(index as usize).into_iter().for_each(TaskState::launch);
    }

    pub(super) fn note_published(&mut self, index: u32) {
        self.tasks.get_mut(index as usize).into_iter().for_each(TaskState::publish);
    }

    /// From here on the task is made in pieces.
    pub(super) fn cut(&mut self, index: u32) {
        self.tasks[index as usize].cut(self.definition.tasks[index as usize].division.pieces);
    }

    /// Makes the output the winner of its task or piece, and returns the winners that it replaces. If the task has now
    /// finished for the first time, `count` is called with the outputs that make it up.
    pub(super) fn win(
        &mut self,
        output: Output,
        holder: Option<NodeId>,
        count: impl FnOnce(&[&Output]),
    ) -> Vec<Winner> {
        let (index, piece) = (output.id.task.index, output.piece);
        if piece.is_some() {
            // An earlier owner may have been the one to cut it.
            self.stale |= !self.tasks[index as usize].is_cut();
            self.cut(index);
        }
        self.copies.extend(holder.map(|worker| (worker, index)));
        let task = &mut self.tasks[index as usize];
        let replaced = task.win(Winner::new(output, holder), count);
        if piece.is_none() || task.all_pieces().is_some() {
            self.readers.note_change(index);
        }
        replaced
    }

    pub(super) fn note_saved(&mut self, fleet: &Fleet, Save { id, bundled }: Save) {
        // It may have been found in the store while its holder is silent.
        let task = self.tasks.get(id.task.index as usize);
        let was_missing = self.demand.is_wanted && task.is_some_and(|task| !task.is_available(fleet));
        let Some(winner) = self.winner_mut(id) else { return };
        winner.note_save(bundled);
        let was_doubted = winner.doubted.take().is_some();
        let has_moved = winner.holder().is_some_and(|holder| fleet.sends_slowly(holder));
        self.stale |= was_missing || has_moved;
        // Readers try an output's own key unasked, so then only those who wait are worth a patch.
        if was_doubted || was_missing || has_moved || bundled.is_some() {
            self.readers.note_change(id.task.index);
        }
    }

    /// The output's holder goes at `deadline`, and cannot save it first.
    pub fn note_doomed(&mut self, id: AttemptId, deadline: Time) {
        self.winner_mut(id).into_iter().for_each(|winner| winner.doomed_at = Some(deadline));
        self.has_doomed = true;
    }

    /// Stops counting on the doomed outputs that will be missed, so that they are made again while their holders still serve
    /// them. Returns how many more those are.
    ///
    /// An output whose readers should finish within `wanted_for` and before the deadline is left alone, since a rebuild would only
    /// slow them. That is a guess, so it is given up shortly before the deadline all the same. And if the guess changes, it is
    /// counted on again, unless its rebuild `is_coming`.
    pub fn review_doomed(&mut self, now: Time, wanted_for: Duration, is_coming: impl Fn(&Output) -> bool) -> usize {
        let mut count = 0;
        self.has_doomed = false;
        for winner in self.tasks.iter_mut().flat_map(TaskState::winners_mut).filter(|it| !it.is_saved()) {
            let Some(deadline) = winner.doomed_at else { continue };
            let lead = LEAST_LEAD.max(2 * Duration::from_micros(winner.output.metrics.run_us)).max(wanted_for);
            let is_given_up = deadline - now <= lead || (winner.is_given_up && is_coming(&winner.output));
            count += usize::from(is_given_up && !winner.is_given_up);
            self.stale |= std::mem::replace(&mut winner.is_given_up, is_given_up) != is_given_up;
            self.has_doomed = true;
        }
        count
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
        for index in Vec::from_iter(self.winners_on(worker).map(|winner| winner.id().task.index)) {
            self.readers.note_change(index);
        }
    }

    pub fn lose_copy(&mut self, id: AttemptId, worker: NodeId) -> Option<Remains> {
        self.relocate(id, |winner| winner.forget_copy_on(worker))?;
        if self.winner(id).is_some_and(Winner::is_saved) {
            self.stale |= self.demand.is_wanted;
            return Some(Remains::Saved);
        }
        self.lose_output(id).map(|winner| Remains::Nothing(Box::new(winner)))
    }

    pub fn lose_output(&mut self, id: AttemptId) -> Option<Winner> {
        self.relocate(id, |_| ())?;
        self.stale = true;
        self.tasks[id.task.index as usize].lose(|winner| winner.id() == id).pop()
    }

    /// Drops every winner, and returns them. The next outputs belong to another history, and may differ.
    pub(super) fn roll_back(&mut self) -> Vec<Winner> {
        self.stale = true;
        self.tasks.iter_mut().flat_map(TaskState::roll_back).collect()
    }

    /// Returns the workers that must be told, unless the hold is as it was. Those of a released stage drop their copies,
    /// and only what is saved lives on.
    pub(super) fn set_hold(&mut self, hold: Hold) -> Option<BTreeSet<NodeId>> {
        if std::mem::replace(&mut self.hold, hold) == hold {
            return None;
        }
        let holders = self.winners().flat_map(Winner::copies).collect();
        for task in self.tasks.iter_mut().filter(|_| hold == Hold::Released) {
            task.lose(|winner| !winner.is_saved());
            task.winners_mut().for_each(Winner::forget_copies);
        }
        Some(holders)
    }

    /// No output of an attempt below `before` counts any more, wherever it is.
    pub(super) fn give_up_saves(&mut self, before: Attempt) {
        self.released_before = Some(before);
        self.tasks.iter_mut().for_each(|task| drop(task.lose(|_| true)));
        self.stale = true;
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
