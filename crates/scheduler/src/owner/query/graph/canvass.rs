//! The last step before a file is blamed: the task goes to the workers that it has not come to in turn.
//!
//! In a large fleet those that have refused the file are a sample, and the few sound ones may all be outside it. In any fleet,
//! one that is set aside may be well again, or lack something else. So the task is sent to all the others at once. That costs
//! each worker one slot for one attempt, and only one task of a stage does it at a time.

use std::collections::BTreeSet;

use holdfast_protocol::{NodeId, QueryError};

use super::StageState;
use super::retries::MOST_WITNESSES;
use crate::Time;
use crate::owner::Shared;
use crate::owner::fleet::Fleet;

#[derive(Debug)]
pub(super) struct Canvass {
    pub index: u32,
    /// That of the workers which have been asked in turn. Whoever answers last may have another, for an illness of its own.
    error: QueryError,
    began: Time,
    /// Workers that come later are left out, or a fleet that keeps changing would never be done.
    undecided: BTreeSet<NodeId>,
}

impl StageState {
    /// The task has found a file unreadable on `worker`, and is `likely` to on any. Returns the error once that is certain.
    pub(super) fn note_refusal(
        &mut self,
        shared: &Shared,
        index: u32,
        worker: NodeId,
        likely: Option<QueryError>,
    ) -> Option<QueryError> {
        let Shared { fleet, triage, now, .. } = shared;
        self.first_refused = self.first_refused.filter(|&it| self.need.is_missing(it)).or(Some(index));
        self.canvass.take_if(|it| it.index != index && !self.need.is_missing(it.index));
        if let Some(Canvass { error, began, undecided, .. }) = self.canvass.as_mut().filter(|it| it.index == index) {
            let is_ruled_out = |it| {
                fleet.sickness(it).is_some() && !triage.is_worth_asking(fleet, it) && triage.has_examined(it, *began)
            };
            undecided.retain(|&it| it != worker && fleet.is_staying(it) && !is_ruled_out(it));
            return undecided.is_empty().then(|| error.clone());
        }
        let error = likely?;
        let witnesses: BTreeSet<_> = self.retries(index).witnesses().collect();
        let is_undecided = |&it: &NodeId| {
            it != worker && fleet.is_staying(it) && (fleet.sickness(it).is_some() || !witnesses.contains(&it))
        };
        let undecided: BTreeSet<_> = fleet.members().filter(is_undecided).collect();
        if undecided.is_empty() {
            return Some(error);
        }
        self.canvass.get_or_insert(Canvass { index, error, began: *now, undecided });
        None
    }

    pub fn is_canvassing(&self, index: u32, worker: NodeId) -> bool {
        self.canvass.as_ref().is_some_and(|it| it.index == index && it.undecided.contains(&worker))
    }

    /// A worker that is set aside has one try, however that fails or hangs. One whose disk stays full is given up too.
    pub fn stop_canvassing(&mut self, index: u32, worker: NodeId) {
        if let Some(canvass) = self.canvass.as_mut().filter(|it| it.index == index) {
            canvass.undecided.remove(&worker);
        }
    }

    /// Another one would ask the workers that have come since.
    pub fn end_canvass(&mut self, index: u32) {
        self.canvass.take_if(|it| it.index == index);
    }

    /// A pending task, and the workers that it is to go to.
    pub fn to_canvass(&self) -> Option<(u32, Vec<NodeId>)> {
        let canvass = self.canvass.as_ref().filter(|it| self.need.pending().binary_search(&it.index).is_ok())?;
        Some((canvass.index, canvass.undecided.iter().copied().collect()))
    }

    /// Returns the task that was first refused a file, if it is pending, and as many workers as a verdict needs.
    pub fn next_round_of_witnesses(&self, fleet: &Fleet) -> Option<(u32, Vec<NodeId>)> {
        let is_due = |index: &u32| self.canvass.is_none() && self.need.pending().binary_search(index).is_ok();
        Some((self.first_refused.filter(is_due)?, fleet.active_after(None, MOST_WITNESSES)))
    }
}
