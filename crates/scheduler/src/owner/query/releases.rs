//! Giving up saved outputs while the query runs, so that the store holds one or two of its shuffles and not all.
//!
//! The owner deletes nothing. It stops using a stage's outputs, and says so in the log; from then on no successor uses
//! them either, and any coordinator's collector may delete them. A deposed owner cannot write that entry, so it cannot
//! have anything deleted that its successor counts on.

use holdfast_protocol::{Entry, Hold, Release};

use super::Query;
use super::graph::StageState;
use crate::owner::Shared;
use crate::{Event, Sabotage};

impl Query {
    /// Adds to the next record the stages whose saved outputs no loss of nodes can make anybody want again.
    pub(super) fn record_releases(&mut self, shared: &mut Shared) {
        // A rollback would need the inputs of all that it discards. And a successor could not find unrecorded pages.
        let may_be_undone = |stage: &StageState| match stage.is_result() {
            true => stage.winners().any(|winner| !winner.is_recorded()),
            false => stage.chosen_at().is_some() && !stage.is_saved(),
        };
        if self.is_stale() || self.search.is_unfinished() || self.graph.stages().iter().any(may_be_undone) {
            return;
        }
        let is_hasty = Sabotage::Release.is_on(shared.settings.sabotage);
        let is_garbage = |stage: &&StageState| {
            (stage.hold() == Hold::Released || (is_hasty && stage.hold() == Hold::Spare && !stage.is_volatile()))
                && !stage.is_result()
                && (stage.winners().any(|winner| winner.is_saved()) || self.search.has_leads_of(stage.id()))
        };
        let before = self.attempts.next(self.epoch());
        let garbage = self.graph.stages().iter().filter(is_garbage);
        let releases: Vec<_> = garbage.map(|stage| Release { stage: stage.id(), before }).collect();
        for &release in &releases {
            shared.counters.count(Event::SavesReleased);
            self.graph[release.stage].give_up_saves(before);
            self.search.forget_leads_of(release.stage);
        }
        if !releases.is_empty() {
            self.writer.push(Entry::Released(releases));
        }
    }
}
