//! Runs the large branches of a query one after another.
//!
//! Stages normally run in the order of their definition, which puts every scan of a union before any of its joins. All their
//! shuffles would then be held at once, and each for longer, so that disks fill and more is lost with every worker.
//! So once a large shuffle can be read, the stages that have nothing to do with its reader wait.
//!
//! The inputs of an attempt that is under way never wait. If one were lost, blocked attempts could hold every slot for good.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use holdfast_protocol::StageId;

use super::attempts::Attempts;
use super::graph::{Graph, StageState};

/// A shuffle is large from this size for each slot. Reading it takes long enough that the idle cores at its end matter little.
const LARGE_BYTES_PER_SLOT: u64 = 512 << 20;

/// Returns the stages that are to launch nothing for now.
pub(super) fn postponed_stages(graph: &Graph, attempts: &Attempts, slots: u32) -> BTreeSet<StageId> {
    let readers = graph.stages().iter().filter(|stage| reads_large_shuffle(graph, stage, slots));
    let Some(reader) = readers.max_by_key(|stage| (stage.depth(), Reverse(stage.id()))) else { return BTreeSet::new() };
    let mut branch = BTreeSet::from([reader.id()]);
    for stage in graph.stages().iter().rev() {
        if branch.contains(&stage.id()) || attempts.has_any_of(stage.id()) {
            branch.extend(&stage.definition().inputs);
        }
    }
    branch.extend(graph.downstream(reader.id()));
    graph.ids().filter(|id| !branch.contains(id)).collect()
}

/// A stage that only makes a few lost outputs again does not count: it would leave most of the fleet idle.
fn reads_large_shuffle(graph: &Graph, stage: &StageState, slots: u32) -> bool {
    let bytes = || graph.inputs(stage.id()).map(|input| input.tally().profile().bytes).sum::<u64>();
    stage.need().missing() > 0
        && !stage.tally().has_finished()
        && stage.tasks().len() >= slots as usize
        && graph.inputs(stage.id()).all(|input| input.tally().has_finished())
        && bytes() > LARGE_BYTES_PER_SLOT * u64::from(slots.max(1))
}
