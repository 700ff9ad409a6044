//! Chooses the mergers of a shuffle whose holders each have little for a reader.
//!
//! Read directly, a shuffle takes one request for each pair of reader and holder. Here the holders form *groups*, and the
//! partitions of neighbouring readers form *ranges*. For each range one member of each group is the *merger*: it fetches the
//! range from every holder of its group, and a reader asks only the mergers of its range.
//!
//! ```text
//!                  range 0    range 1    range 2
//!   group a b c       a          b          c        a reader of range 1 asks b and e;
//!   group d e f       d          e          f        b asks a, b and c, once for all those readers
//! ```
//!
//! With N holders and readers that makes 2·N·√N requests in place of N², and sends each byte twice. A group lies within one
//! zone, so no more bytes cross between zones. The one reader of a final aggregate gains too: it waits for √N replies, not N.

use std::collections::BTreeSet;
use std::ops::Range;

use holdfast_protocol::{Holder, MergedRange, Merger, NodeId, Relays, StageId, TaskId};

use super::tree::SERVED_BYTES;
use super::{View, as_relay};
use crate::owner::fleet::Fleet;
use crate::owner::query::graph::StageState;

/// A reader that gets more than this from each holder reads directly: a second hop would cost more than the requests.
const MOST_PAIR_BYTES: u64 = 64 << 10;
/// Groups and ranges grow until a request brings this much. Larger ones would save little, and take more memory.
const ENOUGH_REQUEST_BYTES: u64 = 512 << 10;

#[derive(Debug)]
pub(super) struct Grid {
    group_size: usize,
    /// Each in the order of its ids.
    groups: Vec<Vec<NodeId>>,
    ranges: Vec<MergedRange>,
    /// By the reading task: its position in `ranges`, unless it reads directly.
    range_of: Vec<Option<u32>>,
}

/// A task that reads some partitions of every producer.
struct Reader {
    index: usize,
    partitions: Range<u32>,
    /// What it gets from a mean holder.
    pair_bytes: u64,
    was_launched: bool,
}

impl Grid {
    /// Returns the mergers for an attempt that is about to be launched, unless its task reads directly.
    pub fn route(&mut self, view: &View<'_>, task: TaskId, input: StageId) -> Option<Relays> {
        let position = self.range_of[task.index as usize]? as usize;
        let mut range = self.ranges[position].clone();
        if view.graph[task.stage].task(task.index).was_launched() {
            range.partition_reads = 0;
        }
        let (mergers, passed_over) = self.mergers(view.fleet, position);
        // About half of the workers have gone since the groups were formed, so those that hold the outputs now take a turn.
        if passed_over > self.groups.len() {
            self.groups = groups(sound_holders(view, input), self.group_size);
        }
        Some(Relays::Mergers(mergers, range))
    }

    /// `None` if the stage is better off reading this input from its holders.
    pub fn of(view: &View<'_>, stage: &StageState, port: usize) -> Option<Self> {
        let (input, placement) = (&view.graph[stage.definition().inputs[port]], &view.fleet.placement);
        let are_many = |holders| holders > view.merge_above_holders;
        if !are_many(input.tasks().len().min(placement.workers())) {
            return None;
        }
        let holders = Some(sound_holders(view, input.id())).filter(|holders| are_many(holders.len()))?;
        let readers = small_readers(stage, port, input, holders.len() as u64);
        let at_once = readers.len().min(placement.slots() as usize);
        let pair_bytes = readers.iter().map(|it| it.pair_bytes).sum::<u64>().checked_div(readers.len() as u64)?;
        // Each holder would send its part of a broadcast to all. If that is much, a tree does better.
        let is_broadcast = input.is_all_in(&stage.definition().tasks[readers[0].index].reads[port]);
        if is_broadcast && pair_bytes * at_once.min(placement.workers()) as u64 > SERVED_BYTES {
            return None;
        }
        // Groups and ranges of this size leave at least as many mergers at work as there are readers or holders.
        let side = holders.len().max(at_once).isqrt().max(2);
        let (ranges, range_of) = ranges(readers, side, stage.tasks().len());
        let group_size = side.min((ENOUGH_REQUEST_BYTES / pair_bytes.max(1)) as usize);
        Some(Self { group_size, groups: groups(holders, group_size), ranges, range_of })
    }

    /// The members of a group take the ranges in turn. Also returns how many were passed over as unsound.
    fn mergers(&self, fleet: &Fleet, range: usize) -> (Vec<Merger>, usize) {
        let mut passed_over = 0;
        let merger = |group: &Vec<NodeId>| {
            let in_turn = group.iter().cycle().skip(range % group.len()).take(group.len());
            let mut sound =
                in_turn.map(|&id| as_relay(fleet, id)).inspect(|it| passed_over += usize::from(it.is_none()));
            Some(Merger { worker: sound.find_map(|it| it)?, first_holder: group[0] })
        };
        let mergers = self.groups.iter().filter_map(merger).collect();
        (mergers, passed_over)
    }
}

/// Returns the holders of the stage's outputs that can merge, with those that are still making one.
fn sound_holders(view: &View<'_>, stage: StageId) -> Vec<Holder> {
    let making = view.attempts.of_stage(stage).map(|(_, attempt)| attempt.worker);
    let ids: BTreeSet<_> = view.graph[stage].winners().filter_map(|winner| winner.holder()).chain(making).collect();
    ids.into_iter().filter_map(|id| as_relay(view.fleet, id)).collect()
}

/// Returns the tasks that are better off with mergers, in the order of their partitions.
fn small_readers(stage: &StageState, port: usize, input: &StageState, holders: u64) -> Vec<Reader> {
    // The sizes of partitions are those in memory, and what is sent may be compressed.
    let outputs = || input.winners().map(|winner| winner.output());
    let (stored, plain) = (outputs().map(|it| it.stored_bytes).sum::<u64>(), outputs().map(|it| it.bytes).sum::<u64>());
    let mut before = vec![0];
    input.sizes().partition_bytes.iter().for_each(|bytes| before.push(before[before.len() - 1] + bytes));
    let reader = |(index, task): (usize, &holdfast_protocol::Task)| {
        let read = Some(&task.reads[port]).filter(|read| read.producers.len() == input.tasks().len())?;
        let partitions = Some(read.partitions.clone()).filter(|partitions| !partitions.is_empty())?;
        let bytes = before.get(partitions.end as usize)? - before[partitions.start as usize];
        let pair_bytes = (u128::from(bytes) * u128::from(stored) / u128::from(plain.max(1))) as u64 / holders;
        let was_launched = stage.tasks()[index].was_launched();
        (pair_bytes <= MOST_PAIR_BYTES).then_some(Reader { index, partitions, pair_bytes, was_launched })
    };
    let mut readers: Vec<_> = stage.definition().tasks.iter().enumerate().filter_map(reader).collect();
    readers.sort_by_key(|reader| reader.partitions.start);
    readers
}

/// Joins the reads of up to `most_readers` neighbours. No range spans a gap, which may be a hot partition.
fn ranges(readers: Vec<Reader>, most_readers: usize, tasks: usize) -> (Vec<MergedRange>, Vec<Option<u32>>) {
    let (mut ranges, mut range_of) = (Vec::<MergedRange>::new(), vec![None; tasks]);
    let (mut count, mut bytes) = (0, 0);
    for Reader { index, partitions, pair_bytes, was_launched } in readers {
        let is_full = count >= most_readers || bytes >= ENOUGH_REQUEST_BYTES;
        if is_full || ranges.last().is_none_or(|range| range.partitions.end < partitions.start) {
            ranges.push(MergedRange { partitions: partitions.clone(), partition_reads: 0 });
            (count, bytes) = (0, 0);
        }
        let position = ranges.len() - 1;
        let range = &mut ranges[position];
        range.partitions.end = range.partitions.end.max(partitions.end);
        range.partition_reads =
            range.partition_reads.saturating_add(if was_launched { 0 } else { partitions.len() as u32 });
        (count, bytes, range_of[index]) = (count + 1, bytes + pair_bytes, Some(position as u32));
    }
    (ranges, range_of)
}

/// Divides each zone's holders evenly into groups of at most `size`.
fn groups(mut holders: Vec<Holder>, size: usize) -> Vec<Vec<NodeId>> {
    holders.sort_by(|a, b| (&a.zone, a.id).cmp(&(&b.zone, b.id)));
    let mut groups = Vec::new();
    for zone in holders.chunk_by(|a, b| a.zone == b.zone) {
        let count = zone.len().div_ceil(size);
        let members = |group: usize| &zone[zone.len() * group / count..zone.len() * (group + 1) / count];
        groups.extend((0..count).map(|group| members(group).iter().map(|holder| holder.id).collect()));
    }
    groups
}

#[cfg(test)]
mod tests {
    use holdfast_protocol::Role;

    use super::*;

    #[test]
    fn groups_are_even_and_keep_to_their_zones() {
        let holder = |number: u64| Holder {
            id: NodeId::new(Role::Worker, number),
            url: "".into(),
            zone: if number.is_multiple_of(4) { "b" } else { "a" }.into(),
        };
        let groups = groups((0..12).map(holder).collect(), 4);
        let numbers: Vec<Vec<_>> = groups.iter().map(|group| group.iter().map(|id| id.number()).collect()).collect();
        assert_eq!(numbers, [[1, 2, 3], [5, 6, 7], [9, 10, 11], [0, 4, 8]]);
    }

    #[test]
    fn a_range_ends_at_a_gap_or_when_it_is_full_and_counts_each_read() {
        let reads = [(0..2, 1), (1..3, 1), (3..4, 1), (4..5, 1), (6..7, ENOUGH_REQUEST_BYTES), (7..8, 1)];
        let reader =
            |(index, (partitions, pair_bytes))| Reader { index, partitions, pair_bytes, was_launched: index == 2 };
        let (ranges, range_of) = ranges(reads.into_iter().enumerate().map(reader).collect(), 3, 7);
        let ranges: Vec<_> = ranges.into_iter().map(|range| (range.partitions, range.partition_reads)).collect();
        assert_eq!(ranges, [(0..4, 4), (4..5, 1), (6..7, 1), (7..8, 1)]);
        assert_eq!(range_of, [Some(0), Some(0), Some(0), Some(1), Some(2), Some(3), None]);
    }
}
