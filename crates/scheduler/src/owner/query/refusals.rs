//! Decides when to give up a saved output for which the store gives errors or no answer, without saying that it has lost it.
//!
//! Such a store is nearly always slow, throttled or partly down, and has the output still. To make it again would ask more of
//! that store, for the output's inputs, and those could be given up in their turn. So the query waits, for half of the time
//! that it may stall. The other half is left for the rebuilds, in case a part of the store has gone for good.
//!
//! In an outage, which probes show, nothing is given up.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use holdfast_protocol::{AttemptId, ErrorCode, Hold, NodeId, QueryError};

use super::Query;
use super::stall::{Repair, patience_with_store};
use crate::Time;
use crate::owner::Shared;
use crate::owner::triage::Concern;

/// A spell of trouble with the store is over once nothing has been refused for this long.
pub(super) const SPELL_ENDS_AFTER: Duration = Duration::from_secs(60);
/// If only one output is refused, the fault is likelier to be its own.
const PATIENCE_WITH_ONE: Duration = Duration::from_secs(30);

/// The present spell of trouble with the store, or the last.
#[derive(Debug, Default)]
pub(super) struct Refusals {
    /// For each output: since when it has been refused, and until when that is taken to last without further news.
    outputs: BTreeMap<AttemptId, Range<Time>>,
    ends: Time,
    /// An output has been waited for in vain, so a part of the store is taken to have gone.
    is_lasting: bool,
}

impl Refusals {
    pub fn is_under_way(&self, now: Time) -> bool {
        now < self.ends
    }

    /// The store has given the output after all. It still counts among those of this spell.
    pub fn note_served(&mut self, id: AttemptId) {
        self.outputs.entry(id).and_modify(|span| span.end = span.start);
    }
}

impl Query {
    /// The store has refused a winner to this worker from the start of `span`, and is taken to do so until its end.
    pub(super) fn doubt_save(&mut self, shared: &mut Shared, worker: NodeId, id: AttemptId, span: Range<Time>) {
        shared.triage.note_concern(worker, Concern::Own);
        if !self.refusals.is_under_way(shared.now) {
            self.refusals = Refusals::default();
        }
        self.refusals.ends = shared.now + SPELL_ENDS_AFTER;
        let earlier = self.refusals.outputs.get(&id).filter(|earlier| shared.now < earlier.end);
        // Time in which the worker had no store at all says nothing of this output.
        let since = earlier.map_or(span.start, |earlier| earlier.start).max(shared.triage.last_outage_for(worker));
        self.refusals.outputs.insert(id, since..span.end);

        let due = since + self.patience_with(shared, id);
        if shared.now < due || !shared.triage.has_cleared_any(due) {
            let error = QueryError::new(ErrorCode::StoreUnavailable, format!("{id} cannot be read back"));
            return self.stall.note_trouble(error);
        }
        self.refusals.is_lasting |= self.refusals.outputs.len() > 1;
        self.note_repair(shared, Repair::GaveUp(id.task));
        self.replace_save(shared, id);
    }

    fn patience_with(&self, shared: &Shared, id: AttemptId) -> Duration {
        let longest = shared.settings.stall_timeout / 2;
        let has_inputs = || self.graph.inputs(id.task.stage).all(|input| input.hold() != Hold::Released);
        match () {
            () if self.is_irreplaceable(id) => longest,
            () if self.refusals.is_lasting => patience_with_store(shared),
            () if self.refusals.outputs.len() == 1 && has_inputs() => PATIENCE_WITH_ONE.min(longest),
            () => longest,
        }
    }
}
