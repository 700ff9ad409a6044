//! How far a reader has got with each producer, and where to look next.
//!
//! A producer goes round: its holder, then the store, then a pause that grows with each round. A patch that names
//! another location starts it afresh. What has been read stays read, wherever the rest comes from.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use holdfast_protocol::{AttemptId, Bundled, Holder, Miss, MissReason, NodeId, Read, StageId, TaskId};

use super::Want;
use super::locations::{Location, Locations};
use crate::Time;

const WANTS_PER_REQUEST: usize = 256;
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
/// Pauses and timeouts double this many times.
const DOUBLINGS: u32 = 4;

/// The output is half read and nowhere to be had, so the attempt that reads it must start again.
#[derive(Clone, Copy, Debug)]
pub struct Vanished(pub AttemptId);

/// A request that is worth making now.
#[derive(Debug)]
pub struct Fetch {
    /// `None` for the store.
    pub holder: Option<Holder>,
    pub wants: Vec<Want>,
    /// Where the store has the first want's output, if that is in a bundle.
    pub bundled: Option<Bundled>,
    pub timeout: Duration,
    /// Whether everything that it asks for has failed a round before.
    pub again: bool,
}

#[derive(Debug)]
struct Producer {
    /// What is left.
    partitions: Range<u32>,
    /// Present while a partition is half read, which ties the producer to that attempt.
    begun: Option<Want>,
    location: Option<Location>,
    /// Whether the shuffle locations still name the attempt of `location`.
    named: bool,
    /// Rounds that have failed since the last success.
    rounds: u32,
    holder_miss: Option<MissReason>,
    store_miss: Option<MissReason>,
}

#[derive(Debug, Default)]
struct Queues {
    holders: BTreeMap<NodeId, VecDeque<u32>>,
    /// The keys of `holders`, in the order of their turns.
    turns: VecDeque<Holder>,
    store: VecDeque<u32>,
    paused: BTreeSet<(Time, u32)>,
}

/// Each unfinished producer is in one queue, or in one fetch, or has no location.
#[derive(Debug)]
pub struct Progress {
    stage: StageId,
    producers: BTreeMap<u32, Producer>,
    queues: Queues,
    /// Producers that have no location, or have failed a round.
    lacking: BTreeSet<u32>,
}

impl Progress {
    pub fn new(stage: StageId, read: &Read) -> Self {
        let producer = || Producer {
            partitions: read.partitions.clone(),
            begun: None,
            location: None,
            named: false,
            rounds: 0,
            holder_miss: None,
            store_miss: None,
        };
        let wanted = read.producers.clone().filter(|_| !read.partitions.is_empty());
        let producers: BTreeMap<_, _> = wanted.map(|task| (task, producer())).collect();
        Self { stage, lacking: producers.keys().copied().collect(), producers, queues: Queues::default() }
    }

    pub fn is_done(&self) -> bool {
        self.producers.is_empty()
    }

    /// Whether all that is left is lost or being rebuilt.
    pub fn is_blocked(&self) -> bool {
        !self.is_done() && self.lacking.len() == self.producers.len()
    }

    pub fn misses(&self) -> Vec<Miss> {
        let mut misses = Vec::new();
        for task in &self.lacking {
            let producer = &self.producers[task];
            let Some(location) = &producer.location else { continue };
            let store_miss = producer.store_miss.filter(|_| location.saved);
            let output = self.want(*task, location).output;
            misses.extend(producer.holder_miss.into_iter().chain(store_miss).map(|reason| Miss { output, reason }));
        }
        misses
    }

    /// Catches up with the shuffle locations. Returns the producers that have moved: they are in no queue, so the caller must
    /// call off their fetches and `resume` them.
    pub fn follow(&mut self, locations: &Locations) -> BTreeSet<u32> {
        let mut moved = BTreeSet::new();
        for (task, producer) in &mut self.producers {
            let latest = locations.location(*task);
            let latest = latest.as_ref();
            let attempt = |location: Option<&Location>| location.map(|location| location.attempt);
            let same_attempt = attempt(latest) == attempt(producer.location.as_ref());
            if producer.begun.is_some() && !same_attempt {
                // One more round for the attempt that it is tied to, which may well have been saved.
                if std::mem::replace(&mut producer.named, false) {
                    producer.rounds = 0;
                    moved.insert(*task);
                }
                continue;
            }
            producer.named = true;
            if latest != producer.location.as_ref() {
                // A save is no reason to leave a holder that is doing well.
                let holder = |location: Option<&Location>| {
                    location.and_then(|location| location.holder.as_ref().map(|holder| holder.id))
                };
                let same_holder = same_attempt && holder(latest) == holder(producer.location.as_ref());
                producer.location = latest.cloned();
                producer.store_miss = None;
                if !same_holder {
                    producer.holder_miss = None;
                }
                // The store is asked afresh: a "not found" from before the save would be taken for a loss.
                if !same_holder || producer.rounds > 0 || producer.holder_miss.is_some() {
                    producer.rounds = 0;
                    moved.insert(*task);
                }
            }
        }
        self.queues.remove(&moved);
        for task in &moved {
            self.lacking.remove(task);
        }
        moved
    }

    /// Queues a producer that is in no queue and no fetch.
    pub fn resume(&mut self, task: u32) {
        let producer = &self.producers[&task];
        match &producer.location {
            None => drop(self.lacking.insert(task)),
            Some(Location { holder: Some(holder), .. }) if producer.holder_miss.is_none() => {
                self.queues.push(holder, task)
            }
            Some(_) => self.queues.store.push_back(task),
        }
    }

    /// Readers of one stage begin at different holders, so that they do not all descend on the same one.
    pub fn stagger(&mut self, by: usize) {
        let turns = &mut self.queues.turns;
        turns.rotate_left(by % turns.len().max(1));
    }

    pub fn next_wake(&self) -> Option<Time> {
        self.queues.paused.first().map(|(until, _)| *until)
    }

    pub fn wake(&mut self, now: Time) {
        while let Some((_, task)) =
            self.next_wake().filter(|until| *until <= now).and_then(|_| self.queues.paused.pop_first())
        {
            match self.producers[&task].location.as_ref().and_then(|location| location.holder.as_ref()) {
                Some(holder) => self.queues.push(holder, task),
                None => self.queues.store.push_back(task),
            }
        }
    }

    pub fn next_holder_fetch(&mut self) -> Option<Fetch> {
        let holder = self.queues.turns.pop_front()?;
        let mut queue = self.queues.holders.remove(&holder.id).unwrap_or_default();
        let tasks: Vec<u32> = queue.drain(..queue.len().min(WANTS_PER_REQUEST)).collect();
        queue.into_iter().for_each(|task| self.queues.push(&holder, task));
        Some(self.fetch(Some(holder), &tasks))
    }

    pub fn next_store_fetch(&mut self) -> Option<Fetch> {
        let task = self.queues.store.pop_front()?;
        Some(self.fetch(None, &[task]))
    }

    /// `want` is what is left after a piece that came from the store, or else from the holder.
    pub fn advanced(&mut self, want: Want, from_store: bool, locations: &Locations) {
        let task = want.output.task.index;
        self.lacking.remove(&task);
        if want.is_met() {
            self.producers.remove(&task);
            return;
        }
        let producer = self.producers.get_mut(&task).expect("only unfinished producers are fetched");
        producer.partitions = want.partitions.clone();
        producer.begun = want.is_within_partition().then_some(want);
        (producer.rounds, producer.store_miss) = (0, None);
        producer.holder_miss = producer.holder_miss.filter(|_| from_store);
        if producer.begun.is_none() && !std::mem::replace(&mut producer.named, true) {
            (producer.location, producer.holder_miss) = (locations.location(task), None);
        }
        self.resume(task);
    }

    pub fn holder_lost(&mut self, task: u32) {
        self.leave_holder(task, MissReason::HolderLostIt);
    }

    /// The holder's other producers need not find that out for themselves.
    pub fn holder_unreachable(&mut self, holder: NodeId, tasks: impl Iterator<Item = u32>) {
        self.queues.turns.retain(|turn| turn.id != holder);
        for task in tasks.chain(self.queues.holders.remove(&holder).unwrap_or_default()) {
            self.leave_holder(task, MissReason::HolderUnreachable);
        }
    }

    /// Ends a round. `lost` if the store has no good copy, as opposed to not answering.
    pub fn store_failed(&mut self, task: u32, lost: bool, now: Time) -> Result<(), Vanished> {
        let producer = self.producers.get_mut(&task).expect("only unfinished producers are fetched");
        if let Some(begun) = producer.begun.as_ref().filter(|_| !producer.named) {
            return Err(Vanished(begun.output));
        }
        producer.store_miss = Some(if lost { MissReason::StoreLostIt } else { MissReason::StoreFailed });
        self.queues.paused.insert((now + doubled(FIRST_PAUSE, producer.rounds), task));
        producer.rounds += 1;
        self.lacking.insert(task);
        Ok(())
    }

    fn leave_holder(&mut self, task: u32, reason: MissReason) {
        self.producers.get_mut(&task).expect("only unfinished producers are fetched").holder_miss = Some(reason);
        self.queues.store.push_back(task);
    }

    fn fetch(&self, holder: Option<Holder>, tasks: &[u32]) -> Fetch {
        let want = |task: &u32| self.producers[task].location.as_ref().map(|location| self.want(*task, location));
        let rounds = tasks.iter().map(|task| self.producers[task].rounds).min().unwrap_or(0);
        // Little is lost by giving up early on a holder whose outputs are all in the store.
        let saved = |task: &u32| self.producers[task].location.as_ref().is_some_and(|location| location.saved);
        let timeout = if holder.is_some() && tasks.iter().all(saved) { FIRST_PATIENCE / 4 } else { FIRST_PATIENCE };
        let wants = tasks.iter().filter_map(want).collect();
        let bundled = tasks.first().and_then(|task| self.producers[task].location.as_ref()?.bundled);
        Fetch { holder, wants, bundled, timeout: doubled(timeout, rounds), again: rounds > 0 }
    }

    fn want(&self, task: u32, location: &Location) -> Want {
        let producer = &self.producers[&task];
        let output = AttemptId { task: TaskId { stage: self.stage, index: task }, attempt: location.attempt };
        producer.begun.clone().unwrap_or_else(|| Want::new(output, producer.partitions.clone()))
    }
}

impl Queues {
    fn push(&mut self, holder: &Holder, task: u32) {
        let queue = self.holders.entry(holder.id).or_insert_with(|| {
            self.turns.push_back(holder.clone());
            VecDeque::new()
        });
        queue.push_back(task);
    }

    fn remove(&mut self, tasks: &BTreeSet<u32>) {
        self.holders.retain(|_, queue| {
            queue.retain(|task| !tasks.contains(task));
            !queue.is_empty()
        });
        self.turns.retain(|holder| self.holders.contains_key(&holder.id));
        self.store.retain(|task| !tasks.contains(task));
        self.paused.retain(|(_, task)| !tasks.contains(task));
    }
}

fn doubled(first: Duration, rounds: u32) -> Duration {
    first * (1 << rounds.min(DOUBLINGS))
}
