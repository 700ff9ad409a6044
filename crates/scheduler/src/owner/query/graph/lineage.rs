//! Which tasks must run, and which outputs must be kept.
//!
//! Demand flows from the result towards the scans. A task is *missing* if its output is wanted and not available, and
//! a missing task wants all that it reads. First runs and rebuilds come out of the same rule, an output that nobody
//! wants is never rebuilt, and one that a thousand readers want is rebuilt once.
//!
//! A missing task is *deferred* if it must not run for now: its output is being looked for in the store, or it belongs to
//! a choice that has not been given up. It wants nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use holdfast_protocol::{Hold, NodeId, Piece, StageId, TaskId};

use super::{Graph, StageState};
use crate::owner::Shared;
use crate::owner::fleet::Fleet;
use crate::owner::query::exchange::Demand;

/// A reader that has gone with so many workers may need longer for its direct reads than a worker lasts.
const MOST_LOST_READS: u32 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Lack {
    #[default]
    None,
    Missing,
    Deferred,
}

/// What lineage has found of one stage.
#[derive(Debug, Default)]
pub struct Need {
    /// By task.
    lacks: Vec<Lack>,
    /// The deferred ones too.
    missing: u32,
    pending: VecDeque<u32>,
    /// The pieces that are to be launched of each pending task that is cut.
    pending_pieces: BTreeMap<u32, Vec<u32>>,
}

impl Need {
    pub(super) fn new(tasks: usize) -> Self {
        Self { lacks: vec![Lack::None; tasks], ..Self::default() }
    }

    pub fn is_missing(&self, index: u32) -> bool {
        self.lacks[index as usize] != Lack::None
    }

    pub fn is_deferred(&self, index: u32) -> bool {
        self.lacks[index as usize] == Lack::Deferred
    }

    pub fn missing(&self) -> u32 {
        self.missing
    }

    /// Missing tasks that have no attempt to rely on, in order.
    pub fn pending(&self) -> &VecDeque<u32> {
        &self.pending
    }

    /// What the next attempt of a pending task is to make.
    pub fn next_piece(&self, index: u32) -> Piece {
        self.pending_pieces.get(&index)?.first().copied()
    }

    /// Returns whether the task was pending. It stays so while it has other pieces to launch.
    pub(super) fn dequeue(&mut self, index: u32, piece: Piece) -> bool {
        if let Some(piece) = piece {
            let Some(pieces) = self.pending_pieces.get_mut(&index) else { return false };
            pieces.retain(|&other| other != piece);
            if !pieces.is_empty() {
                return true;
            }
        }
        self.pending_pieces.remove(&index);
        self.pending.binary_search(&index).is_ok_and(|at| self.pending.remove(at).is_some())
    }

    /// The task has all of its output. Returns whether it was missing.
    pub(super) fn satisfy(&mut self, index: u32) -> bool {
        self.dequeue(index, None);
        let was_missing = std::mem::take(&mut self.lacks[index as usize]) != Lack::None;
        self.missing -= u32::from(was_missing);
        was_missing
    }
}

/// What a stage has attempts for that can be relied on.
pub struct UnderWay {
    /// By task.
    pub whole: Vec<bool>,
    /// Each is a task's index and a piece's number.
    pub pieces: BTreeSet<(u32, u32)>,
}

/// The tasks of one stage whose outputs are wanted.
#[derive(Clone, Debug, Default)]
struct Wanted {
    ranges: Vec<Range<u32>>,
    /// Each reader of each output counts once.
    reads: u64,
    readers: u32,
    loses_readers: bool,
}

impl Wanted {
    fn add(&mut self, range: Range<u32>) {
        self.reads += range.len() as u64;
        self.readers += u32::from(!range.is_empty());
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

/// The workers that must hear of a stage's new hold.
pub struct HoldChange {
    pub stage: StageId,
    pub hold: Hold,
    pub holders: BTreeSet<NodeId>,
}

impl Graph {
    /// `open` are the stages that the planner may yet define readers of. `is_sought` says whether a task's output is being
    /// looked for in the store.
    pub fn find_missing(&mut self, open: &BTreeSet<StageId>, fleet: &Fleet, is_sought: impl Fn(TaskId) -> bool) {
        let mut demands = vec![Wanted::default(); self.stages.len()];
        // The planner may leave a stage behind that nothing reads. It must not keep asking for inputs that are gone.
        let mut is_read = vec![false; self.stages.len()];
        for stage in self.stages.iter_mut().rev() {
            let mut demand = std::mem::take(&mut demands[stage.id().index()]);
            let tasks = stage.tasks().len();
            let is_root = stage.is_result() || open.contains(&stage.id());
            let matters = is_root || is_read[stage.id().index()];
            stage.definition.inputs.iter().for_each(|input| is_read[input.index()] |= matters);
            // A choice needs every winner, whatever its readers want.
            let awaits_choice = matters && stage.is_volatile() && stage.choice.is_none();
            if is_root || awaits_choice {
                demand.add(0..tasks as u32);
            }
            let to_come = if open.contains(&stage.id()) { stage.partitions() } else { 0 };
            stage.exchange.demand = Demand {
                is_wanted: !demand.ranges.is_empty(),
                readers: to_come.max(demand.readers),
                readers_per_output: to_come.max((demand.reads / tasks as u64) as u32),
                loses_readers: demand.loses_readers,
            };
            let need = &mut stage.need;
            need.missing = 0;
            let mut lacks_first_run = false;
            for (index, wanted) in demand.into_flags(tasks).into_iter().enumerate() {
                let id = TaskId { stage: stage.definition.id, index: index as u32 };
                need.lacks[index] = match () {
                    () if !wanted || stage.exchange.tasks()[index].is_available(fleet) => Lack::None,
                    () if stage.choice.is_some() || is_sought(id) => Lack::Deferred,
                    () => Lack::Missing,
                };
                need.missing += u32::from(need.lacks[index] != Lack::None);
                lacks_first_run |= need.lacks[index] != Lack::None && !stage.exchange.tasks()[index].has_finished();
                if need.lacks[index] == Lack::Missing {
                    for (input, read) in stage.definition.inputs.iter().zip(&stage.definition.tasks[index].reads) {
                        demands[input.index()].add(read.producers.clone());
                        demands[input.index()].loses_readers |= stage.retries[index].lost_attempts >= MOST_LOST_READS;
                    }
                }
            }
            stage.opened |= stage.exchange.demand.is_wanted && !lacks_first_run;
        }
        // A task that is being sought wants nothing, which may only hide that a choice is broken. If that were news
        // again afterwards, the store would be listed again, and the same useless lead followed without end.
        if !self.stages.iter().any(|stage| stage.need.lacks.contains(&Lack::Deferred)) {
            self.broken_since = None;
        }
    }

    /// Queues the stage's missing tasks for launches, and its saved outputs for restores.
    pub fn queue_missing(&mut self, shared: &Shared, id: StageId, under_way: &UnderWay) {
        let Shared { now, ref fleet, .. } = *shared;
        let stage = &self[id];
        let (mut pending, mut pending_pieces, mut next_retry) = (VecDeque::new(), BTreeMap::new(), None);
        let is_missing = |&index: &u32| stage.need.lacks[index as usize] == Lack::Missing;
        let allowed = stage.on_trial.filter(is_missing).map_or(0..stage.tasks().len() as u32, |alone| alone..alone + 1);
        for index in allowed.filter(is_missing) {
            let not_before = stage.retries(index).not_before();
            if not_before > now {
                next_retry = Some(next_retry.map_or(not_before, |at| not_before.min(at)));
            } else if !under_way.whole[index as usize] {
                let task = stage.task(index);
                if task.is_cut() {
                    let is_due =
                        |&piece: &u32| task.lacks(Some(piece), fleet) && !under_way.pieces.contains(&(index, piece));
                    let pieces: Vec<_> = (0..stage.pieces_of(index)).filter(is_due).collect();
                    if pieces.is_empty() {
                        continue;
                    }
                    pending_pieces.insert(index, pieces);
                }
                pending.push_back(index);
            }
        }
        (self[id].need.pending, self[id].need.pending_pieces) = (pending, pending_pieces);
        let next_restore = self[id].exchange.queue_restores(now, fleet, shared.settings.restore_for_readers);
        for at in next_retry.into_iter().chain(next_restore) {
            self.review_within(now, at - now);
        }
    }

    /// An input is kept until all that was made from it is saved, which stops a loss from cascading. A query that
    /// never `rebuilds` has no use for that.
    pub fn update_holds(&mut self, rebuilds: bool) -> Vec<HoldChange> {
        // A query that is about to end is not worth the messages.
        if self.result().is_some_and(|result| result.need.missing == 0) {
            return Vec::new();
        }
        let (mut insures, mut changes) = (vec![false; self.stages.len()], Vec::new());
        for stage in self.stages.iter_mut().rev() {
            let hold = match () {
                () if stage.exchange.demand.is_wanted => Hold::Needed,
                // A volatile output cannot be made again, and may have to be saved before pages are published.
                () if stage.is_volatile() || (insures[stage.id().index()] && rebuilds) => Hold::Spare,
                () => Hold::Released,
            };
            if hold != Hold::Released && !stage.is_saved() {
                stage.definition.inputs.iter().for_each(|input| insures[input.index()] = true);
            }
            if let Some(holders) = stage.exchange.set_hold(hold) {
                changes.push(HoldChange { stage: stage.id(), hold, holders });
                if hold == Hold::Released {
                    stage.close();
                }
            }
        }
        changes
    }
}

impl StageState {
    pub fn missing(&self) -> impl Iterator<Item = TaskId> {
        (0..self.tasks().len() as u32).filter(|&index| self.need.is_missing(index)).map(|index| self.task_id(index))
    }
}
