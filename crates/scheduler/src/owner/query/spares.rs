//! Makes lost spare outputs again ahead of need, while losses are frequent.
//!
//! A stage is *spare* once its readers have finished. If the output of one such reader is lost, its rebuild needs the whole
//! spare stage, and the fleet stands still while all that has been lost of it since is made again. So if another loss is
//! likely, that work is done now, while nobody waits for it. The query may never need it, so it must
//! not fail the query either.

use std::collections::BTreeSet;

use holdfast_protocol::{Hold, StageId};

use super::exchange::Winner;
use super::graph::{Graph, StageState};
use crate::owner::Shared;

/// Work costs about this part as much beside busy readers as it does while they all wait for it. So it pays once so many
/// silent losses are to be expected.
const LEAST_EXPECTED_LOSSES: f64 = 0.25;

#[derive(Debug, Default)]
pub(super) struct Spares {
    /// The stages that are being made whole ahead of need.
    pub remaking: BTreeSet<StageId>,
    is_given_up: bool,
}

impl Spares {
    /// An attempt of this stage has failed. Returns whether it may have run ahead of need, and if so, ends all such work.
    /// A task that is really needed then runs again, and its next failure counts.
    pub fn give_up_for(&mut self, stage: StageId) -> bool {
        // A stage's inputs come before it.
        let is_early = self.remaking.last().is_some_and(|&last| stage <= last);
        self.is_given_up |= is_early;
        is_early
    }

    /// Returns the stages that lack outputs which the next loss is likely to call for.
    pub fn to_remake(&self, shared: &Shared, graph: &Graph) -> BTreeSet<StageId> {
        let mut spares = BTreeSet::new();
        if self.is_given_up {
            return spares;
        }
        let is_being_read =
            |it: &&StageState| it.exchange.demand.is_wanted && it.tally().has_finished() && !it.is_volatile();
        for stage in graph.stages().iter().filter(is_being_read) {
            for (input, read) in graph.inputs(stage.id()).zip(&stage.definition().tasks[0].reads) {
                if read.producers.len() == input.tasks().len()
                    && !input.is_volatile()
                    && input.hold() != Hold::Released
                    && input.tasks().iter().any(|task| !task.is_available(&shared.fleet))
                    && expected_losses(shared, graph, stage) >= LEAST_EXPECTED_LOSSES
                {
                    spares.insert(input.id());
                }
            }
        }
        spares
    }
}

/// Returns how many workers with unsaved outputs of the stage are likely to vanish before its readers finish.
fn expected_losses(shared: &Shared, graph: &Graph, stage: &StageState) -> f64 {
    let holders: BTreeSet<_> = stage.winners().filter(|it| !it.is_saved()).filter_map(Winner::holder).collect();
    let worker_seconds =
        holders.len() as f64 * graph.wanted_for(stage.id(), shared.fleet.placement.slots()).as_secs_f64();
    worker_seconds / f64::from(shared.losses.risk().loss_every_s.max(1))
}
