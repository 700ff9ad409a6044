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

use holdfast_protocol::{AttemptId, Hold, NodeId};

use super::graph::Graph;
use super::stall::patience_with_store;
use crate::Time;
use crate::owner::Shared;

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
    /// The store has given the output after all. It still counts among those of this spell.
    pub fn note_served(&mut self, id: AttemptId) {
        self.outputs.entry(id).and_modify(|span| span.end = span.start);
    }

    /// The store has refused a winner to this worker from the start of `span`, and is taken to do so until its end.
    /// Returns whether the saved output is to be given up.
    pub fn note(
        &mut self,
        shared: &Shared,
        graph: &Graph,
        (worker, id): (NodeId, AttemptId),
        span: Range<Time>,
        is_irreplaceable: bool,
    ) -> bool {
        if shared.now >= self.ends {
            *self = Self::default();
        }
        self.ends = shared.now + SPELL_ENDS_AFTER;
        let earlier = self.outputs.get(&id).filter(|earlier| shared.now < earlier.end);
        // Time in which the worker had no store at all says nothing of this output.
        let since = earlier
            .map_or(span.start, |earlier| earlier.start)
            .max(shared.monitor.last_outage_for(&shared.fleet, worker));
        self.outputs.insert(id, since..span.end);

        let longest = shared.settings.stall_timeout / 2;
        let has_inputs = || graph.inputs(id.task.stage).all(|input| input.hold() != Hold::Released);
        let patience = match () {
            () if is_irreplaceable => longest,
            () if self.is_lasting => patience_with_store(shared),
            () if self.outputs.len() == 1 && has_inputs() => PATIENCE_WITH_ONE.min(longest),
            () => longest,
        };
        let is_given_up = shared.now >= since + patience && shared.monitor.has_cleared_any(since + patience);
        self.is_lasting |= is_given_up && self.outputs.len() > 1;
        is_given_up
    }
}
