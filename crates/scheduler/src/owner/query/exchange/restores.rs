//! Which of a stage's saved outputs need a new holder, and who is downloading them.
//!
//! A reader pays the store two requests for each output, however little of it it wants. With thousands of readers and
//! of outputs that is tens of millions of requests. So when a saved output with many readers loses its holder, or many small
//! ones do, one worker downloads each whole and serves it, and the readers wait for that as they would for a rebuild. They
//! go to the store meanwhile if the output is large, and afterwards if two workers have found no good copy or no room.
//!
//! A restore that the store refuses, or serves slowly, never sends the readers there: they would ask far more of it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{AttemptId, NodeId, Output, Save};

use super::locations::BYTES_PER_STORE_READER;
use super::{Demand, Exchange, TaskState};
use crate::Time;
use crate::owner::fleet::Fleet;
use crate::policy::FEW_OUTPUTS;

/// After restores have failed, readers go to the store for this long before another is tried.
const RESTORE_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// A few readers may make so many reads of a stage's saved outputs in all, however small those are.
const FEW_DIRECT_READS: u64 = 512;
/// So many reads take a store about a second, which is what a task gains by being made again in pieces.
const MOST_READS_BY_PIECES: u64 = 2048;
/// Outputs share a request if they lie within so many bytes of a bundle.
const MOST_SHARED_BYTES: u64 = 1 << 20;
/// A request takes as long as so many bytes do, however few it brings.
const REQUEST_BYTES: u64 = 2 << 20;
/// A restore is late after longer than a worker waits for a silent store,
const LATE_AFTER: Duration = Duration::from_secs(22);
/// and after the time that its bytes take at this rate.
const SLOWEST_BYTES_PER_S: u64 = 5_000_000;

/// An output's place in the queue of restores. The least goes first.
///
/// Workers may go faster than the store can restore what they held, so that the outputs are never all held at once. A reader
/// needs each only for a moment, and lacks those that went before it came to them. So the output that has been without a holder
/// longest goes first. In any fixed order, the last would never have their turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RestorePriority {
    /// No worker has served it since then.
    Unserved(Time),
    /// Its holder has a notice, and still serves it.
    Leaving,
    /// Restores have failed, and its readers go to the store.
    ReadDirectly,
}

#[derive(Clone, Copy, Debug)]
pub struct Restore {
    pub started: Time,
    /// Its output's bytes, or its part of the request's if that is more.
    pub cost_bytes: u64,
}

/// The restores that a worker has under way, or that all have. Those that share a request count one by one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    pub count: usize,
    pub cost_bytes: u64,
}

#[derive(Debug, Default)]
pub(super) struct Restores {
    is_on: bool,
    /// How many reads of saved outputs the stage's readers have to make at the store, unless those are restored.
    direct_reads: u64,
    /// The next is the last.
    queue: Vec<(RestorePriority, Save)>,
    /// By output and worker. One that is late has a second beside it.
    under_way: BTreeMap<(AttemptId, NodeId), Restore>,
    loads: BTreeMap<NodeId, Load>,
    total: Load,
    /// What each worker holds or is restoring, if any output is queued or under way.
    held_bytes: BTreeMap<NodeId, u64>,
}

impl Exchange {
    /// Whether a saved output is restored, rather than have each of its readers go to the store.
    pub fn restores(&self) -> bool {
        self.restores.is_on
    }

    /// Whether its readers may be cut into so many pieces. Each piece would ask the store for every output that only the
    /// store has, and the whole fleet would wait for those requests.
    pub fn serves_pieces(&self, pieces: u32) -> bool {
        self.restores() || self.restores.direct_reads * u64::from(pieces) <= MOST_READS_BY_PIECES
    }

    /// Queues the saved outputs that need a new holder, if each has at least `for_readers` readers left or direct reads would
    /// be costly. A holder with a notice still serves, so the next can be ready before it goes. Returns when to do this again.
    pub fn queue_restores(&mut self, now: Time, fleet: &Fleet, for_readers: u32) -> Option<Time> {
        let Demand { is_wanted, readers_per_output, .. } = self.demand;
        let left = self.winners().take_while(|_| is_wanted).filter(|it| it.is_left_to_store(fleet));
        let (outputs, bytes) = left.fold((0, 0), |(outputs, bytes), it| (outputs + 1, bytes + it.output.stored_bytes));
        self.restores.direct_reads = outputs * u64::from(readers_per_output);
        let is_on = readers_per_output >= for_readers || (is_wanted && self.has_costly_direct_reads(outputs, bytes));
        let has_changed = std::mem::replace(&mut self.restores.is_on, is_on) != is_on;
        let Restores { queue, under_way, held_bytes, .. } = &mut self.restores;
        (*queue, *held_bytes) = Default::default();
        let mut next_try = None;
        for winner in self.tasks.iter_mut().flat_map(TaskState::winners_mut).take_while(|_| is_on || has_changed) {
            let is_left = winner.is_left_to_store(fleet);
            let is_unserved = is_left && winner.server(fleet).is_none();
            winner.unserved_since = is_unserved.then(|| winner.unserved_since.unwrap_or(now));
            if is_left && has_changed {
                self.readers.note_change(winner.id().task.index);
            }
            let priority = match winner.read_directly_since.map(|since| since + RESTORE_AGAIN_AFTER) {
                _ if !(is_left && is_on) => continue,
                Some(due) if now < due => {
                    next_try = Some(next_try.map_or(due, |at| due.min(at)));
                    continue;
                }
                Some(_) => RestorePriority::ReadDirectly,
                None => winner.unserved_since.map_or(RestorePriority::Leaving, RestorePriority::Unserved),
            };
            queue.push((priority, Save { id: winner.id(), bundled: winner.output.bundled }));
        }
        // Neighbours in a bundle come one after the other, since they can share a request.
        queue.sort_by_key(|&(priority, save)| Reverse((priority, save.bundled.map(|it| (it.bundle, it.start)))));
        for winner in self.tasks.iter().flat_map(TaskState::winners).take_while(|_| !queue.is_empty()) {
            for worker in winner.holder().into_iter().chain(workers_of(under_way, winner.id())) {
                *held_bytes.entry(worker).or_default() += winner.output.stored_bytes;
            }
        }
        next_try
    }

    /// Whether even a few readers would ask too much of the store: each has many outputs to read there, and those are so
    /// small that the requests cost more than the bytes, or the readers do not last long enough to make them.
    fn has_costly_direct_reads(&self, outputs: u64, bytes: u64) -> bool {
        let reads = self.restores.direct_reads;
        let are_many = reads > FEW_DIRECT_READS.max(u64::from(self.demand.readers) * FEW_OUTPUTS as u64);
        let are_small = bytes < reads * BYTES_PER_STORE_READER;
        match self.demand.loses_readers {
            // Restores do not stop once few reads are left: on a slow store, even those outlast a worker.
            true => self.restores() || are_many || (are_small && outputs > FEW_OUTPUTS as u64),
            // Nor here, or the readers would each fetch the outputs whose restores are still under way.
            false => (self.restores() || are_many) && are_small,
        }
    }

    /// Returns the first output in the queue that still needs a restore and has none under way.
    pub fn next_restore(&mut self, fleet: &Fleet) -> Option<(RestorePriority, AttemptId)> {
        loop {
            let &(priority, Save { id, .. }) = self.restores.queue.last()?;
            if self.is_left_to_store(id, fleet) && self.restorers_of(id).next().is_none() {
                return Some((priority, id));
            }
            self.restores.queue.pop();
        }
    }

    /// Takes the next output off the queue, and after it those that can share its request.
    pub fn take_restores(&mut self, fleet: &Fleet) -> Vec<Output> {
        let mut outputs = Vec::<Output>::new();
        while let Some(next) = self.next_restore(fleet).and_then(|(_, id)| self.winner(id)).map(|it| &it.output)
            && outputs.first().is_none_or(|first| can_share_request(first, next))
        {
            outputs.push(next.clone());
            self.restores.queue.pop();
        }
        outputs
    }

    /// Returns the outputs that are worth a second restore, unless others have yet to be asked for at all.
    pub fn late_restores(&self, now: Time, fleet: &Fleet) -> Vec<Output> {
        let is_late = |&(&(id, _), restore): &(&(AttemptId, NodeId), &Restore)| {
            now - restore.started >= LATE_AFTER + Duration::from_secs(restore.cost_bytes / SLOWEST_BYTES_PER_S)
                && self.restorers_of(id).count() == 1
                && self.is_left_to_store(id, fleet)
        };
        let restores = self.restores.under_way.iter().take_while(|_| self.restores() && self.restores.queue.is_empty());
        restores.filter(is_late).filter_map(|(&(id, _), _)| Some(self.winner(id)?.output.clone())).collect()
    }

    /// The worker has been asked to download these outputs with one request.
    pub fn begin_restore(&mut self, now: Time, worker: NodeId, outputs: &[Output]) {
        let Restores { under_way, loads, total, held_bytes, .. } = &mut self.restores;
        for output in outputs {
            let cost_bytes = output.stored_bytes.max(REQUEST_BYTES / outputs.len() as u64);
            under_way.insert((output.id, worker), Restore { started: now, cost_bytes });
            *held_bytes.entry(worker).or_default() += output.stored_bytes;
            for load in [loads.entry(worker).or_default(), &mut *total] {
                *load = Load { count: load.count + 1, cost_bytes: load.cost_bytes + cost_bytes };
            }
        }
    }

    /// Takes a restore off the books, however it has ended. An earlier owner's is not on them.
    pub fn end_restore(&mut self, id: AttemptId, worker: NodeId) -> Option<Restore> {
        let Restores { under_way, loads, total, .. } = &mut self.restores;
        let restore = under_way.remove(&(id, worker))?;
        for load in [loads.entry(worker).or_default(), total] {
            *load = Load { count: load.count - 1, cost_bytes: load.cost_bytes - restore.cost_bytes };
        }
        Some(restore)
    }

    /// The worker may be going, or may never have had the orders, so its restores are queued again.
    pub fn call_off_restores_on(&mut self, worker: NodeId) {
        if self.restores_on(worker).count > 0 {
            for (id, _) in Vec::from_iter(self.restores.under_way.keys().copied().filter(|&(_, at)| at == worker)) {
                self.end_restore(id, worker);
            }
            self.stale = true;
        }
        self.restores.loads.remove(&worker);
    }

    /// Makes the worker the output's holder, unless that needs none. Returns the workers whose restores of it are of no use now.
    /// The holder before keeps its copy, since readers may be in the middle of it.
    pub fn note_restored(&mut self, fleet: &Fleet, id: AttemptId, worker: NodeId) -> Option<Vec<NodeId>> {
        if !(self.demand.is_wanted && self.is_left_to_store(id, fleet)) {
            return None;
        }
        self.relocate(id, |winner| {
            winner.hand_to(worker);
            winner.read_directly_since = None;
        });
        let rivals = Vec::from_iter(self.restorers_of(id));
        rivals.iter().for_each(|&rival| _ = self.end_restore(id, rival));
        Some(rivals)
    }

    /// The first failure may be the worker's own, so another is asked before all readers are sent to the store.
    /// Returns whether they are.
    pub fn note_restore_failed(&mut self, now: Time, id: AttemptId) -> bool {
        self.stale = true;
        let is_second = self.winner_mut(id).is_some_and(|it| std::mem::replace(&mut it.has_failed_restore, true));
        is_second && self.relocate(id, |winner| winner.read_directly_since = Some(now)).is_some()
    }

    pub fn restorers_of(&self, id: AttemptId) -> impl Iterator<Item = NodeId> {
        workers_of(&self.restores.under_way, id)
    }

    pub fn restores_on(&self, worker: NodeId) -> Load {
        self.restores.loads.get(&worker).copied().unwrap_or_default()
    }

    pub fn restores_under_way(&self) -> Load {
        self.restores.total
    }

    /// What the worker holds or is restoring. It is known only while outputs wait for restores.
    pub fn bytes_on(&self, worker: NodeId) -> u64 {
        self.restores.held_bytes.get(&worker).copied().unwrap_or(0)
    }

    pub fn is_left_to_store(&self, id: AttemptId, fleet: &Fleet) -> bool {
        self.winner(id).is_some_and(|winner| winner.is_left_to_store(fleet))
    }
}

fn workers_of(restores: &BTreeMap<(AttemptId, NodeId), Restore>, id: AttemptId) -> impl Iterator<Item = NodeId> {
    let first = (id, NodeId::new(holdfast_protocol::Role::Worker, 0));
    restores.range(first..).take_while(move |((of, _), _)| *of == id).map(|(&(_, worker), _)| worker)
}

fn can_share_request(first: &Output, next: &Output) -> bool {
    first.bundled.zip(next.bundled).is_some_and(|(first, next)| {
        first.bundle == next.bundle && first.end <= next.start && next.end - first.start <= MOST_SHARED_BYTES
    })
}
