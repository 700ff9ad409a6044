//! Reads through other workers: down a tree for a broadcast, and through mergers for a wide shuffle.
//!
//! A copy outlives the output that it was made from, as a real one does. So readers meet the rows of holders that have died,
//! and of attempts that have since been replaced.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{AttemptId, Holder, MergedRange, StageId};
use holdfast_scheduler::Time;
use holdfast_scheduler::reader::{Fetch, FromMerger, Progress, Want};

use super::{Asked, Turn};
use crate::world::World;

/// As in the real reader: how long a relay may be silent before the next is asked, and a holder before its merger passes it over.
const RELAY_PATIENCE: Duration = Duration::from_secs(1);
const HOLDER_PATIENCE: Duration = Fetch::REPORT_SILENCE_AFTER;

/// The copies of one query's outputs that relays and mergers have fetched.
#[derive(Debug, Default)]
pub struct Copies {
    /// When each piece of a broadcast arrived, by the worker, the output and the piece's first partition.
    relayed: BTreeMap<(usize, AttemptId, u32), Time>,
    /// By the merger, the stage and the range's first partition.
    merged: BTreeMap<(usize, StageId, u32), Block>,
}

#[derive(Debug, Default)]
struct Block {
    asked: Asked,
    /// When each output's part arrived, and the partition reads that are still to come.
    outputs: BTreeMap<AttemptId, (Time, u32)>,
}

impl World {
    /// Takes what the tree can give. Leaves the wants that need a holder which does not answer or lacks them.
    pub(super) fn ask_tree(
        &mut self,
        turn: &mut Turn<'_>,
        progress: &mut Progress,
        fetch: &mut Fetch,
        tree: &[Holder],
    ) {
        let (holder, mut left) = (index(fetch.holder.as_ref().expect("it is a fetch to a holder")), Vec::new());
        let relays = tree.iter().map(index).take_while(|&relay| relay != holder);
        let path = Vec::from_iter([turn.worker].into_iter().chain(relays));
        for mut want in std::mem::take(&mut fetch.wants) {
            if turn.is_over() {
                progress.resume(want.source());
            } else if let Some(arrived) = self.copy_down(turn, &path, holder, &want) {
                let bytes = self.take_piece(turn, &mut want);
                (turn.haul.relayed_bytes, turn.haul.sent) =
                    (turn.haul.relayed_bytes + bytes, turn.haul.sent.max(arrived));
                progress.advanced(want, false, turn.locations);
            } else {
                left.push(want);
            }
        }
        fetch.wants = left;
    }

    /// Returns when the first worker of the path has the next piece. All levels send at once, as a real piece is small.
    fn copy_down(&mut self, turn: &Turn<'_>, path: &[usize], holder: usize, want: &Want) -> Option<Time> {
        let (worker, key) = (path[0], (path[0], want.output, want.partitions.start));
        if let Some(&arrived) = self.queries[turn.query].copies.relayed.get(&key) {
            return Some(arrived);
        }
        let silent = path[1..].iter().take_while(|&&relay| !self.answers(worker, relay)).count();
        let (from, has_it) = match &path[1 + silent..] {
            [] => (
                holder,
                (self.answers(worker, holder) && self.holds(turn.query, holder, want.output)).then_some(self.now)?,
            ),
            rest => (rest[0], self.copy_down(turn, rest, holder, want)?),
        };
        let bytes = self.bytes_of(turn, want.output, turn.reader.next_partitions(want).len());
        let passed = self.request(worker, from).max(self.send(from, worker, bytes));
        let arrived = passed.max(has_it) + self.settings.network_delay * 2 + RELAY_PATIENCE * silent as u32;
        self.queries[turn.query].copies.relayed.insert(key, arrived);
        Some(arrived)
    }

    /// The merger is one that answers.
    pub(super) fn ask_merger(
        &mut self,
        turn: &mut Turn<'_>,
        progress: &mut Progress,
        fetch: Fetch,
        range: &MergedRange,
    ) {
        let merger = fetch.holder.expect("it is a fetch to a merger");
        let holders =
            fetch.behind.iter().flat_map(|(holder, wants)| std::iter::repeat_n(index(holder), *wants as usize));
        let mut outcomes = Vec::new();
        for (mut want, holder) in fetch.wants.into_iter().zip(holders) {
            if turn.is_over() {
                outcomes.push(FromMerger::Unanswered(want.source()));
            } else if self.merge(turn, index(&merger), holder, &want, range) {
                while !want.is_met() {
                    let bytes = self.take_piece(turn, &mut want);
                    self.serve(turn, index(&merger), bytes);
                }
                self.measures.merged_outputs += 1;
                outcomes.push(FromMerger::Given(want));
            } else {
                outcomes.push(FromMerger::Lacking(want.source()));
            }
        }
        progress.merger_answered(merger.id, outcomes, turn.locations);
    }

    /// Returns whether the merger has the want's part of the range, or gets it.
    fn merge(&mut self, turn: &mut Turn<'_>, merger: usize, holder: usize, want: &Want, range: &MergedRange) -> bool {
        let (key, is_shared) = ((merger, want.output.task.stage, range.partitions.start), range.partition_reads > 0);
        let mut block = self.queries[turn.query].copies.merged.remove(&key).unwrap_or_default();
        let copy = block.outputs.remove(&want.output).or_else(|| {
            if !self.answers(merger, holder) {
                turn.haul.sent = turn.haul.sent.max(self.now + HOLDER_PATIENCE);
                return None;
            }
            self.holds(turn.query, holder, want.output).then_some(())?;
            let partitions = if is_shared { &range.partitions } else { &want.partitions };
            let sent = self.send(holder, merger, self.bytes_of(turn, want.output, partitions.len()));
            let is_new = !is_shared || block.asked.insert(holder);
            let asked = if is_new { self.request(merger, holder) } else { self.now };
            Some((sent.max(asked) + self.settings.network_delay * 2, range.partition_reads))
        });
        if let Some((arrived, reads)) = copy {
            turn.haul.sent = turn.haul.sent.max(arrived);
            let reads = reads.saturating_sub(if is_shared { want.partitions.len() as u32 } else { 0 });
            block.outputs.extend((reads > 0).then_some((want.output, (arrived, reads))));
        }
        self.queries[turn.query].copies.merged.insert(key, block);
        copy.is_some()
    }
}

fn index(worker: &Holder) -> usize {
    worker.id.number() as usize
}
