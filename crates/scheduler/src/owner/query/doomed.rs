//! Decides when to make again the outputs that a leaving worker cannot save.
//!
//! An output that will still be wanted at the deadline is made again at once, while its readers carry on. One whose
//! readers should all have finished by then is left alone, since making it again would only slow them. That is a guess, so
//! it is made again all the same if it is still wanted shortly before the deadline.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{AttemptId, NodeId, StageId};

use super::Query;
use super::graph::StageState;
use crate::owner::Shared;
use crate::{Event, Time};

/// A rebuild starts at least this long before the deadline, or twice as long as the output took to make.
const LEAST_LEAD: Duration = Duration::from_secs(6);

/// The doomed outputs that still count as available, each with its deadline.
pub(super) type Doomed = BTreeMap<AttemptId, Time>;

impl Query {
    pub fn handle_doomed(&mut self, shared: &mut Shared, worker: NodeId, outputs: Vec<AttemptId>, deadline: Time) {
        for id in outputs {
            let Some(winner) = self.graph.winner(id).filter(|it| it.holder() == Some(worker) && !it.is_saved()) else {
                continue;
            };
            if self.graph[id.task.stage].is_volatile() {
                // No other attempt can stand in for it, so it is worth a try.
                self.orders.save(&mut shared.fleet, [winner]);
            } else {
                self.doomed.insert(id, deadline);
            }
        }
        self.replace_doomed(shared);
    }

    /// Tells lineage to do without the doomed outputs whose time has come.
    pub(super) fn replace_doomed(&mut self, shared: &mut Shared) {
        for (id, deadline) in std::mem::take(&mut self.doomed) {
            let Some(winner) = self.graph.winner(id).filter(|winner| !winner.is_saved()) else { continue };
            let lead = LEAST_LEAD.max(2 * Duration::from_micros(winner.output().metrics.run_us));
            if deadline - shared.now <= lead.max(self.wanted_for(shared, id.task.stage)) {
                shared.counters.count(Event::OutputDoomed);
                self.graph[id.task.stage].note_doomed(id);
            } else {
                self.doomed.insert(id, deadline);
            }
        }
    }

    /// Returns how long the fleet needs at least for what is left of the stage and of its readers.
    pub(super) fn wanted_for(&self, shared: &Shared, id: StageId) -> Duration {
        let stages = self.graph.stages().iter().filter(|it| it.id() == id || it.definition().inputs.contains(&id));
        let left_us = |it: &StageState| it.tally().mean_run_us().unwrap_or(0) * u64::from(it.need().missing());
        Duration::from_micros(stages.map(left_us).sum()) / shared.fleet.placement.slots().max(1)
    }
}
