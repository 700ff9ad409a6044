//! The output that counts for a task or for a piece of one, and where it is.

use holdfast_protocol::{AttemptId, Bundled, NodeId, Output};

use crate::Time;
use crate::owner::fleet::Fleet;

#[derive(Debug)]
pub struct Winner {
    pub(super) output: Output,
    holder: Option<NodeId>,
    /// Workers that were leaving or silent when another became the holder. They keep their copies.
    former_holders: Vec<NodeId>,
    /// The ledger knows that it is saved.
    pub(super) recorded: bool,
    /// Readers' complaints that a live holder does not answer: when they began, and when the last came.
    pub(super) doubted: Option<(Time, Time)>,
    /// Whether a restore has failed, or a restored copy was dropped. The first failure may be its worker's own.
    pub(super) has_failed_restore: bool,
    /// When restores had failed on two workers, and its readers were sent to the store.
    pub(super) read_directly_since: Option<Time>,
    /// When lineage first found that no worker serves it.
    pub(super) unserved_since: Option<Time>,
    /// When its holder will go without having saved it.
    pub(super) doomed_at: Option<Time>,
    /// It is doomed and is being made again. It can still be read meanwhile.
    pub(super) is_given_up: bool,
}

impl Winner {
    pub(super) fn new(output: Output, holder: Option<NodeId>) -> Self {
        assert!(output.saved || holder.is_some(), "{} is nowhere", output.id);
        Self {
            output,
            holder,
            former_holders: Vec::new(),
            recorded: false,
            doubted: None,
            has_failed_restore: false,
            read_directly_since: None,
            unserved_since: None,
            doomed_at: None,
            is_given_up: false,
        }
    }

    pub fn id(&self) -> AttemptId {
        self.output.id
    }

    pub fn output(&self) -> &Output {
        &self.output
    }

    pub fn is_saved(&self) -> bool {
        self.output.saved
    }

    pub fn is_recorded(&self) -> bool {
        self.recorded
    }

    /// Whether restores have failed, so that its readers were sent to the store.
    pub fn is_read_directly(&self) -> bool {
        self.read_directly_since.is_some()
    }

    pub fn holder(&self) -> Option<NodeId> {
        self.holder
    }

    /// Every worker that has a copy.
    pub fn copies(&self) -> impl Iterator<Item = NodeId> {
        self.holder.into_iter().chain(self.former_holders.iter().copied())
    }

    pub fn has_copy_on(&self, worker: NodeId) -> bool {
        self.copies().any(|at| at == worker)
    }

    /// Whether its task has no need to run again.
    pub fn is_available(&self, fleet: &Fleet) -> bool {
        self.can_be_read(fleet) && (self.output.saved || !self.is_given_up)
    }

    pub fn can_be_read(&self, fleet: &Fleet) -> bool {
        self.output.saved || self.server(fleet).is_some()
    }

    /// Whether it is saved, and its holder has gone, may be about to, or is much slower than the store.
    pub fn is_left_to_store(&self, fleet: &Fleet) -> bool {
        self.output.saved && self.server(fleet).is_none_or(|holder| fleet.is_draining(holder))
    }

    /// Whether it has a holder, however slow, that answers and has no notice.
    pub fn has_staying_holder(&self, fleet: &Fleet) -> bool {
        self.answering_holder(fleet).is_some_and(|holder| !fleet.is_draining(holder))
    }

    /// The worker that serves it. Readers do better to wait for a rebuild, or go to the store, than to hang on a silent holder.
    /// They also prefer the store to a holder that sends slowly.
    pub(super) fn server(&self, fleet: &Fleet) -> Option<NodeId> {
        self.answering_holder(fleet).filter(|&holder| !(self.output.saved && fleet.sends_slowly(holder)))
    }

    /// Its holder, however slow, unless that is silent.
    pub(super) fn answering_holder(&self, fleet: &Fleet) -> Option<NodeId> {
        self.holder.filter(|&holder| !fleet.is_suspect(holder))
    }

    /// Readers that are told of a bundle try the output's own key too, so a place in a bundle is never forgotten.
    pub(super) fn note_save(&mut self, bundled: Option<Bundled>) {
        (self.output.saved, self.output.bundled) = (true, self.output.bundled.or(bundled));
    }

    pub(super) fn hand_to(&mut self, worker: NodeId) {
        self.unserved_since = None;
        self.former_holders.extend(self.holder.replace(worker));
        self.former_holders.retain(|&former| former != worker);
    }

    pub(super) fn forget_copy_on(&mut self, worker: NodeId) {
        self.former_holders.retain(|&former| former != worker);
        if self.holder == Some(worker) {
            self.holder = self.former_holders.pop();
        }
    }

    pub(super) fn forget_copies(&mut self) {
        (self.holder, self.former_holders) = (None, Vec::new());
    }
}
