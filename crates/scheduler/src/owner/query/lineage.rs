//! Which tasks must run, and which outputs must be kept.
//!
//! Demand flows from the result towards the scans. A task is *missing* if its output is wanted and not available, and
//! a missing task wants all that it reads. First runs and rebuilds come out of the same rule, an output that nobody
//! wants is never rebuilt, and one that a thousand readers want is rebuilt once.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use holdfast_protocol::{AttemptEnd, Durability, Hold, StageId, ToWorker};

use super::stage::Winner;
use super::{Phase, Query};
use crate::Event;
use crate::owner::Shared;

/// How soon after an output is saved its inputs are let go. Nothing waits for that, so many saves share one review.
pub(super) const RELEASE_DELAY: Duration = Duration::from_secs(1);

/// The tasks of one stage whose outputs are wanted.
#[derive(Clone, Debug, Default)]
struct Demand {
    ranges: Vec<Range<u32>>,
    /// Each reader of each output counts once.
    reads: u64,
}

impl Demand {
    fn add(&mut self, range: Range<u32>) {
        self.reads += range.len() as u64;
        // The tasks of a stage mostly read the same producers, which keeps this short.
        if !range.is_empty() && self.ranges.last() != Some(&range) {
            self.ranges.push(range);
        }
    }

    fn into_flags(mut self, tasks: usize) -> Vec<bool> {
        self.ranges.sort_unstable_by_key(|range| range.start);
        let (mut flags, mut covered) = (vec![false; tasks], 0);
        for range in self.ranges {
            let start = range.start.max(covered);
            covered = range.end.max(start);
            flags[start as usize..covered as usize].fill(true);
        }
        flags
    }
}

impl Query {
    pub(super) fn trace_lineage(&mut self, shared: &mut Shared) {
        self.stale = false;
        self.find_missing(shared);
        while let Some(broken) = self.broken_choice() {
            self.roll_back(shared, broken);
            if self.phase != Phase::Running {
                return;
            }
            self.find_missing(shared);
        }
        self.cancel_unwanted(shared);
        for index in 0..self.stages.len() {
            self.queue_missing(shared, index);
            self.queue_restores(shared, index);
            self.choose_winners(shared, index);
        }
        self.update_holds(shared);
    }

    fn find_missing(&mut self, shared: &Shared) {
        let mut demands = vec![Demand::default(); self.stages.len()];
        let open: BTreeSet<StageId> = self.planning.open().collect();
        // The planner may leave a stage behind that nothing reads. It must not keep asking for inputs that are gone.
        let mut is_read = vec![false; self.stages.len()];
        for stage in self.stages.iter_mut().rev() {
            let mut demand = std::mem::take(&mut demands[stage.id().index()]);
            let is_root = stage.is_result() || open.contains(&stage.id());
            let matters = is_root || is_read[stage.id().index()];
            stage.definition.inputs.iter().for_each(|input| is_read[input.index()] |= matters);
            // A choice needs every winner, whatever its readers want.
            if is_root || (matters && stage.volatile && stage.choice.is_none()) {
                demand.add(0..stage.tasks.len() as u32);
            }
            stage.wanted = !demand.ranges.is_empty();
            let to_come = if open.contains(&stage.id()) { stage.partitions() } else { 0 };
            stage.readers_per_output = to_come.max((demand.reads / stage.tasks.len() as u64) as u32);
            stage.missing = 0;
            let wanted = demand.into_flags(stage.tasks.len());
            for ((task, definition), wanted) in stage.tasks.iter_mut().zip(&stage.definition.tasks).zip(wanted) {
                task.missing = wanted && !task.is_available(&shared.fleet);
                if task.missing {
                    stage.missing += 1;
                    for (input, read) in stage.definition.inputs.iter().zip(&definition.reads) {
                        demands[input.index()].add(read.producers.clone());
                    }
                }
            }
            stage.opened |= stage.wanted && stage.missing == 0;
        }
    }

    fn cancel_unwanted(&mut self, shared: &mut Shared) {
        let is_missing = |stage: StageId, index: u32| self.stages[stage.index()].tasks[index as usize].missing;
        let unwanted: Vec<_> =
            self.running.keys().filter(|id| !is_missing(id.task.stage, id.task.index)).copied().collect();
        for id in unwanted {
            self.cancel(shared, id, AttemptEnd::Discarded);
        }
    }

    fn queue_missing(&mut self, shared: &Shared, stage_index: usize) {
        let stage = &self.stages[stage_index];
        let reliable = self.reliable_attempts(shared, stage);
        let (mut pending, mut next_retry) = (std::collections::VecDeque::new(), None);
        for (index, task) in (0..).zip(&stage.tasks).filter(|(_, task)| task.missing) {
            if task.not_before > shared.now {
                next_retry = Some(next_retry.map_or(task.not_before, |at| task.not_before.min(at)));
            } else if !reliable[index as usize] {
                pending.push_back(index);
            }
        }
        self.stages[stage_index].pending = pending;
        if let Some(at) = next_retry {
            self.review_within(shared.now, at - shared.now);
        }
    }

    /// An input is kept until all that was made from it is saved, which stops a loss from cascading.
    fn update_holds(&mut self, shared: &mut Shared) {
        let rebuilds = self.context().durability != Durability::Restart;
        let mut insures = vec![false; self.stages.len()];
        for index in (0..self.stages.len()).rev() {
            let stage = &self.stages[index];
            let hold = match stage {
                _ if stage.wanted => Hold::Needed,
                // A volatile output cannot be made again, and may have to be saved before pages are published.
                _ if stage.volatile || (insures[index] && rebuilds) => Hold::Spare,
                _ => Hold::Released,
            };
            if hold != Hold::Released && !stage.is_saved() {
                stage.definition.inputs.iter().for_each(|input| insures[input.index()] = true);
            }
            // A query that is about to end is not worth the messages.
            if hold != stage.hold && self.result_stage().is_none_or(|result| result.missing > 0) {
                self.set_hold(shared, index, hold);
            }
        }
    }

    fn set_hold(&mut self, shared: &mut Shared, index: usize, hold: Hold) {
        let stage = &mut self.stages[index];
        stage.hold = hold;
        for holder in stage.winners().flat_map(Winner::copies).collect::<BTreeSet<_>>() {
            let message = ToWorker::Hold { query: self.id.clone(), epoch: self.epoch, stage: stage.id(), hold };
            shared.fleet.send(holder, message);
        }
        if hold == Hold::Released {
            shared.counters.count(Event::StageReleased);
            stage.opened = false;
            stage.readers.forget_all();
            for task in &mut stage.tasks {
                task.winner.take_if(|winner| !winner.output.saved);
                task.winner.iter_mut().for_each(Winner::forget_copies);
            }
        }
    }
}
