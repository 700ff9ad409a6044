//! Whether readers are better off without a holder that sends slowly, and how.
//!
//! | its outputs of a stage | reach their readers after |
//! |---|---|
//! | stay | it has sent every byte to each of its readers |
//! | are saved | it has sent every byte once. That pays for a broadcast, which all read. |
//! | are made again | other workers have run their tasks, and those of any inputs that have been dropped |
//!
//! It serves them meanwhile. Readers of an output that is saved already turn to the store without more ado.

use std::collections::BTreeSet;

use holdfast_protocol::{AttemptId, Hold, NodeId, TaskMetrics};

use super::exchange::Winner;
use super::graph::{Graph, StageState};
use crate::owner::fleet::Fleet;

/// A remedy costs work, and its time is a guess. So it must take less than this share of the wait,
const WORTH_IT_UNDER: f64 = 2.0 / 3.0;
/// with this for its messages and requests.
const OVERHEAD_S: f64 = 0.1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Remedy {
    Save,
    Rebuild,
}

/// Returns what to do about the holder's unsaved outputs of this stage, and which those are. It sends `bytes_per_s`.
pub(super) fn remedy(
    (graph, stage): (&Graph, &StageState),
    fleet: &Fleet,
    (holder, bytes_per_s): (NodeId, f64),
) -> Option<(Remedy, Vec<AttemptId>)> {
    let is_only_there = |it: &&Winner| it.holder() == Some(holder) && !it.is_saved() && it.is_available(fleet);
    let held: Vec<_> = stage.exchange.winners_on(holder).filter(is_only_there).map(Winner::output).collect();
    held.first().filter(|_| stage.exchange.demand.is_wanted && !stage.is_result())?;
    let save_s = held.iter().map(|it| it.stored_bytes as f64).sum::<f64>() / bytes_per_s;
    let work_s = |it: TaskMetrics| {
        it.cpu_us as f64 / 1e6 + (it.store_bytes + it.fetched_bytes) as f64 / fleet.usual_bytes_per_s()
    };
    let slots = f64::from(fleet.placement.slots().max(1));
    let tasks_s = held.iter().map(|it| work_s(it.metrics));
    let inputs_s: f64 = dropped_inputs(graph, stage).map(|it| work_s(it.tally().profile().metrics)).sum();
    // A holder that still takes tasks might be the one to run them, and a volatile output cannot be made again as it was.
    let rebuild_s = match fleet.is_active(holder) || stage.is_volatile() {
        true => f64::INFINITY,
        false => (tasks_s.clone().sum::<f64>() / slots).max(tasks_s.fold(0.0, f64::max)) + inputs_s / slots,
    };
    let (remedy, takes_s) = if save_s <= rebuild_s { (Remedy::Save, save_s) } else { (Remedy::Rebuild, rebuild_s) };
    let stay_s = save_s * reads_left(graph, stage);
    (takes_s + OVERHEAD_S < WORTH_IT_UNDER * stay_s).then(|| (remedy, held.iter().map(|it| it.id).collect()))
}

/// Returns how many times the stage's average byte has yet to be read. Until its readers are defined, that is once.
fn reads_left(graph: &Graph, stage: &StageState) -> f64 {
    let mut reads = None;
    for reader in graph.readers_of(stage.id()) {
        let definition = reader.definition();
        let unfinished = (0..).zip(&definition.tasks).filter(|&(index, _)| reader.need().is_missing(index));
        let all = unfinished.flat_map(|(_, task)| task.reads.iter().zip(&definition.inputs));
        let of_stage = all.filter(|(_, input)| **input == stage.id());
        *reads.get_or_insert(0) += of_stage.map(|(it, _)| it.producers.len() * it.partitions.len()).sum::<usize>();
    }
    reads.map_or(1.0, |reads| reads as f64 / (stage.tasks().len() as f64 * f64::from(stage.partitions())))
}

/// Returns the stages upstream that would have to run again first.
fn dropped_inputs<'a>(graph: &'a Graph, stage: &'a StageState) -> impl Iterator<Item = &'a StageState> {
    let mut needed = BTreeSet::from_iter(&stage.definition().inputs);
    graph.stages().iter().rev().filter(move |it| {
        let is_dropped = needed.contains(&it.id()) && it.hold() == Hold::Released && !it.exchange.is_saved();
        needed.extend(it.definition().inputs.iter().filter(|_| is_dropped));
        is_dropped
    })
}
