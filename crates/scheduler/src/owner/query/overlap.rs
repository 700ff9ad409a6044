//! Lets a stage start while the last tasks of its input still run.
//!
//! Once a stage is *nearly done*, the planner is told what its sizes will probably be, and may define its readers from
//! that. Those start on the cores that the stage has left idle, and read what is there. To them, an output that is not
//! made yet is the same as one that was lost: it has no location, and a patch will bring one. So lineage needs no new rule.
//!
//! Three things still wait for a whole stage:
//! - A volatile stage is read only once its winners are in the log.
//! - A broadcast or a filter is of no use until it is whole, so its readers would only hold memory.
//! - The planner takes no decision from an estimate that would be wrong, or very costly, if the estimate were.

use std::time::Duration;

use holdfast_protocol::{Lane, StageId, Task};

use super::attempts::Attempts;
use super::graph::{Graph, StageState};

/// A stage is nearly done when so many of a hundred of its tasks have finished, and all the others are under way.
const LEAST_PERCENT_FINISHED: u64 = 66;
/// A task that has already taken this many times the mean CPU time may hold a hot key, and its output could be of any size.
const MOST_TIMES_THE_MEAN: u64 = 8;

#[derive(Clone, Copy, Debug)]
pub(super) struct Overlap {
    /// Shorter tasks leave a short tail, which is not worth a further step of planning and a patch for each output.
    pub least_task: Duration,
}

impl Overlap {
    fn is_nearly_done(self, stage: &StageState, lane: Lane) -> bool {
        let (tally, profile) = (stage.tally(), stage.tally().profile());
        !tally.has_finished()
            && !stage.is_volatile()
            && lane != Lane::Dashboard
            && stage.need().pending().is_empty()
            && u64::from(profile.tasks_finished) * 100 >= u64::from(profile.tasks) * LEAST_PERCENT_FINISHED
            && tally.mean_run_us().is_some_and(|us| Duration::from_micros(us) >= self.least_task)
    }

    /// Whether the stage's finished tasks are a fair guide to the sizes of the others.
    pub fn can_estimate(self, stage: &StageState, attempts: &Attempts) -> bool {
        let profile = stage.tally().profile();
        let most_cpu_us = profile.metrics.cpu_us / u64::from(profile.tasks_finished.max(1)) * MOST_TIMES_THE_MEAN;
        self.is_nearly_done(stage, attempts.lane())
            && attempts.of_stage(stage.id()).all(|(_, attempt)| attempt.metrics.cpu_us <= most_cpu_us)
    }

    /// Whether tasks of `reader` may start although `input` has not finished.
    pub fn may_read_early(self, reader: &StageState, input: &StageState, lane: Lane) -> bool {
        self.is_nearly_done(input, lane) && !is_broadcast(reader, input)
    }
}

/// Whether a task of this stage would start before all of its inputs have finished once.
pub(super) fn is_early(graph: &Graph, stage: StageId) -> bool {
    graph.inputs(stage).any(|input| !input.is_readable())
}

/// What would happen if a reader that starts early took what is there for all that there is.
pub(super) fn leave_out_unfinished(graph: &Graph, stage: StageId, task: &mut Task) {
    for (input, read) in graph.inputs(stage).zip(&mut task.reads) {
        let unfinished = read.producers.clone().find(|&index| !input.task(index).has_finished());
        read.producers.end = unfinished.unwrap_or(read.producers.end);
    }
}

/// Whether several tasks each read all of the input, or one reads it beside a scan.
fn is_broadcast(reader: &StageState, input: &StageState) -> bool {
    let definition = reader.definition();
    let mut ports = definition.inputs.iter().enumerate().filter(|(_, id)| **id == input.id());
    ports.any(|(port, _)| {
        let next = reader.need().pending().front().map_or(0, |&index| index as usize);
        (definition.tasks.len() > 1 || definition.scan_bytes > 0)
            && input.is_all_in(&definition.tasks[next].reads[port])
    })
}
