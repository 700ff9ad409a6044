//! The last step before a file is blamed, in a fleet too large for a task to go round.
//!
//! The workers that have refused the file are a sample, and the few sound ones may all be outside it. So the task is sent to
//! all the others at once. That costs each worker one slot for one attempt, and only one task of a stage does it at a time.

use std::collections::BTreeSet;

use holdfast_protocol::NodeId;

use super::StageState;
use crate::owner::fleet::Fleet;

#[derive(Debug)]
pub(super) struct Canvass {
    pub index: u32,
    /// Workers that come later are left out, or a fleet that keeps changing would never be done.
    undecided: BTreeSet<NodeId>,
}

impl StageState {
    /// The task has found a file unreadable on `worker`, and `is_likely` to on any. Returns whether that is now certain.
    pub(super) fn note_refusal(&mut self, fleet: &Fleet, index: u32, worker: NodeId, is_likely: bool) -> bool {
        self.canvass.take_if(|it| it.index != index && !self.need.is_missing(it.index));
        if let Some(canvass) = self.canvass.as_mut().filter(|it| it.index == index) {
            canvass.undecided.retain(|&it| it != worker && fleet.may_be_sound(it));
            return canvass.undecided.is_empty();
        }
        if !is_likely {
            return false;
        }
        let witnesses: BTreeSet<_> = self.retries(index).witnesses().chain([worker]).collect();
        let undecided: BTreeSet<_> =
            fleet.members().filter(|it| fleet.may_be_sound(*it) && !witnesses.contains(it)).collect();
        if undecided.is_empty() {
            return true;
        }
        self.canvass.get_or_insert(Canvass { index, undecided });
        false
    }

    /// A pending task, and the workers that it is to go to.
    pub fn to_canvass(&self) -> Option<(u32, &BTreeSet<NodeId>)> {
        let canvass = self.canvass.as_ref().filter(|it| self.need.pending().binary_search(&it.index).is_ok())?;
        Some((canvass.index, &canvass.undecided))
    }
}
