//! Which producers a reader asks its mergers for, and when.
//!
//! A merger gives all that is left of a producer, or nothing. What it does not give is read from the holder, as if there were
//! no merger. So only what a holder itself does is ever reported, and a merger cannot cause a rebuild.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use holdfast_protocol::{Holder, Merger, NodeId};

use super::Source;
use crate::Time;

/// While outputs are still being made, a merger is asked at most this often. Each would otherwise take a request of its own,
/// and the reader cannot finish before the last anyway.
const ASK_EVERY: Duration = Duration::from_millis(250);
/// It bounds the size of a request.
const WANTS_PER_REQUEST: usize = 2048;

#[derive(Debug)]
struct Group {
    merger: Merger,
    /// The merger has failed, or is no longer named as a holder.
    is_retired: bool,
    waiting: Vec<Source>,
    asked: Option<Time>,
}

/// Each group with producers waiting is either in `turns` or in `resting`.
#[derive(Debug, Default)]
pub(super) struct Mergers {
    groups: Vec<Group>,
    turns: VecDeque<usize>,
    resting: BTreeSet<(Time, usize)>,
    /// The producers that their merger could not get.
    bypassed: BTreeSet<Source>,
}

impl Mergers {
    pub fn new(mergers: &[Merger]) -> Self {
        let group =
            |merger: &Merger| Group { merger: merger.clone(), is_retired: false, waiting: Vec::new(), asked: None };
        Self { groups: mergers.iter().map(group).collect(), ..Self::default() }
    }

    /// Queues the producer for the merger of its holder. Returns false if it is to be read from the holder.
    pub fn push(&mut self, holder: &Holder, source: Source) -> bool {
        let group = self.group_of(holder).filter(|&at| !self.groups[at].is_retired && !self.bypassed.contains(&source));
        let Some(at) = group else { return false };
        if self.groups[at].waiting.is_empty() {
            self.turns.push_back(at);
        }
        self.groups[at].waiting.push(source);
        true
    }

    fn group_of(&self, holder: &Holder) -> Option<usize> {
        let begins_before = |it: &Group| (&it.merger.worker.zone, it.merger.first_holder) <= (&holder.zone, holder.id);
        let next = self.groups.partition_point(begins_before);
        let is_in_zone = |at: &usize| self.groups.get(*at).is_some_and(|it| it.merger.worker.zone == holder.zone);
        next.checked_sub(1).into_iter().chain([next]).find(is_in_zone)
    }

    /// Takes the next merger to ask, with its producers. `more_to_come` if some outputs have no location yet.
    pub fn pop(&mut self, now: Time, more_to_come: bool) -> Option<(Holder, Vec<Source>)> {
        if !more_to_come {
            self.turns.extend(std::mem::take(&mut self.resting).into_iter().map(|(_, at)| at));
        }
        while let Some(at) = self.turns.pop_front() {
            let group = &mut self.groups[at];
            if let Some(due) = group.asked.map(|asked| asked + ASK_EVERY).filter(|due| more_to_come && now < *due) {
                self.resting.insert((due, at));
                continue;
            }
            let sources = group.waiting.split_off(group.waiting.len().saturating_sub(WANTS_PER_REQUEST));
            group.asked = group.waiting.is_empty().then_some(now);
            self.turns.extend((!group.waiting.is_empty()).then_some(at));
            return Some((group.merger.worker.clone(), sources));
        }
        None
    }

    /// The merger's reply was full, so the rest need not wait.
    pub fn ask_again_at_once(&mut self, merger: NodeId) {
        self.groups.iter_mut().filter(|it| it.merger.worker.id == merger).for_each(|group| group.asked = None);
    }

    pub fn next_wake(&self) -> Option<Time> {
        self.resting.first().map(|(due, _)| *due)
    }

    pub fn wake(&mut self, now: Time) {
        while let Some((_, at)) = self.next_wake().filter(|due| *due <= now).and_then(|_| self.resting.pop_first()) {
            self.turns.push_back(at);
        }
    }

    pub fn stagger(&mut self, by: usize) {
        self.turns.rotate_left(by % self.turns.len().max(1));
    }

    pub fn bypass(&mut self, source: Source) {
        self.bypassed.insert(source);
    }

    /// Asks this worker no more, if it is a merger. Returns the producers that were waiting for it, which are now in no queue.
    pub fn retire(&mut self, worker: NodeId) -> Vec<Source> {
        let Some(group) = self.groups.iter_mut().find(|it| it.merger.worker.id == worker) else { return Vec::new() };
        group.is_retired = true;
        let sources = std::mem::take(&mut group.waiting);
        self.drop_empty_turns();
        sources
    }

    pub fn remove(&mut self, sources: &BTreeSet<Source>) {
        self.groups.iter_mut().for_each(|group| group.waiting.retain(|source| !sources.contains(source)));
        self.drop_empty_turns();
    }

    fn drop_empty_turns(&mut self) {
        self.turns.retain(|&at| !self.groups[at].waiting.is_empty());
        self.resting.retain(|&(_, at)| !self.groups[at].waiting.is_empty());
    }
}
