//! How far a reader has got with each producer, and where to look next.
//!
//! A producer goes round: its holder, then the store, then a pause that grows with each round. A patch that names
//! another location starts it afresh. What has been read stays read, wherever the rest comes from.
//!
//! If the shuffle is merged, a producer is first asked for once from the merger of its holder. That is no part of a round.
//!
//! A task that was rebuilt in pieces has one producer here for each piece. Each partition is taken either from the whole
//! output or from all the pieces, never from some of both.

mod merged;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use holdfast_protocol::{AttemptId, Bundled, Holder, Miss, MissReason, NodeId, Read, StageId, TaskId};

pub use self::merged::FromMerger;
use super::locations::{Location, Locations};
use super::mergers::Mergers;
use super::{Source, Want};
use crate::policy::FEW_OUTPUTS;
use crate::{Sabotage, Time};

const WANTS_PER_REQUEST: usize = 256;
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
/// Pauses and timeouts double this many times.
const DOUBLINGS: u32 = 4;
/// The store takes requests for each output, where a holder takes one for hundreds. All readers turn to it together, and
/// would swamp it. So for more than a few outputs of a holder that may be merely slow, they wait until it has failed so many rounds.
const ROUNDS_WITHOUT_STORE: u32 = 2;
/// After so many failures in a row, the store is taken to refuse all the outputs that it failed to give when last asked.
const CONCLUSIVE_STORE_FAILURES: usize = 8;

/// The output is half read and nowhere to be had, so the attempt that reads it must start again.
#[derive(Clone, Copy, Debug)]
pub struct Vanished(pub AttemptId);

/// A request that is worth making now.
#[derive(Debug)]
pub struct Fetch {
    /// `None` for the store.
    pub holder: Option<Holder>,
    pub wants: Vec<Want>,
    /// Empty unless `holder` is a merger. Then these are the holders behind it, each of the next so many wants.
    pub behind: Vec<(Holder, u32)>,
    /// Where the store has the first want's output, if that is in a bundle.
    pub bundled: Option<Bundled>,
    pub timeout: Duration,
    /// Whether everything that it asks for has failed a round before.
    pub again: bool,
}

impl Fetch {
    /// A holder that sends nothing for this long is reported, once for each fetch. It outlasts one lost packet.
    pub const REPORT_SILENCE_AFTER: Duration = Duration::from_millis(300);
    /// A reply that is late for its size is reported no sooner than this, and again as often while it lasts.
    pub const REPORT_SLOWNESS_EVERY: Duration = Duration::from_millis(400);

    /// Returns the report of a silent or slow holder. One output is enough for the owner to know which holder is meant.
    pub fn delay(&self, reason: MissReason) -> Miss {
        Miss { output: self.wants[0].output, reason }
    }
}

#[derive(Debug, Default)]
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
    holders: BTreeMap<NodeId, VecDeque<Source>>,
    /// The keys of `holders`, in the order of their turns.
    turns: VecDeque<Holder>,
    mergers: Mergers,
    store: VecDeque<Source>,
    paused: BTreeSet<(Time, Source)>,
}

/// Each unfinished producer is in one queue, or in one fetch, or has no location.
#[derive(Debug)]
pub struct Progress {
    stage: StageId,
    producers: BTreeMap<Source, Producer>,
    queues: Queues,
    /// Producers that have no location, or have failed a round.
    lacking: BTreeSet<Source>,
    /// The tasks that are being read in pieces, and how many each has.
    cuts: BTreeMap<u32, usize>,
    /// The fetches that the store has not answered since it last gave a piece.
    store_failures: usize,
    /// How often the timeout of every fetch to the store has doubled. A slow store would otherwise cost each output its first rounds.
    store_doublings: u32,
    /// How many outputs of one holder count as few: no more than it may ask the store for at once.
    few_outputs: usize,
    sabotage: Option<Sabotage>,
}

impl Progress {
    pub fn new(stage: StageId, read: &Read) -> Self {
        let producer = || Producer { partitions: read.partitions.clone(), ..Producer::default() };
        let wanted = read.producers.clone().filter(|_| !read.partitions.is_empty());
        let producers: BTreeMap<_, _> = wanted.map(|task| ((task, None), producer())).collect();
        Self {
            stage,
            lacking: producers.keys().copied().collect(),
            producers,
            queues: Queues::default(),
            cuts: BTreeMap::new(),
            store_failures: 0,
            store_doublings: 0,
            few_outputs: FEW_OUTPUTS,
            sabotage: None,
        }
    }

    pub fn is_done(&self) -> bool {
        self.producers.is_empty()
    }

    /// Whether all that is left is lost or being rebuilt.
    pub fn is_blocked(&self) -> bool {
        !self.is_done() && self.lacking.len() == self.producers.len()
    }

    /// The owner gives up an output that is reported as refused for long. But one that failed once may wait that long for its
    /// next turn, behind thousands of others. So such failures are not reported while the store is giving other outputs.
    pub fn misses(&self) -> Vec<Miss> {
        let has_failed = |source: &&Source| self.producers[source].store_miss == Some(MissReason::StoreFailed);
        let is_refusing =
            self.store_failures >= self.lacking.iter().filter(has_failed).take(CONCLUSIVE_STORE_FAILURES).count();
        let mut misses = Vec::new();
        for source in &self.lacking {
            let producer = &self.producers[source];
            let Some(location) = &producer.location else { continue };
            let store_miss =
                producer.store_miss.filter(|&it| location.saved && (is_refusing || it != MissReason::StoreFailed));
            let output = self.want(*source, location).output;
            misses.extend(producer.holder_miss.into_iter().chain(store_miss).map(|reason| Miss { output, reason }));
        }
        misses
    }

    /// Catches up with the shuffle locations. Returns the producers that have moved: they are in no queue, so the caller must
    /// call off their fetches and `resume` them.
    pub fn follow(&mut self, locations: &Locations) -> Result<BTreeSet<Source>, Vanished> {
        self.few_outputs = FEW_OUTPUTS.min(locations.store_window());
        let mut moved = BTreeSet::new();
        for task in BTreeSet::from_iter(locations.cut_tasks().chain(self.cuts.keys().copied())) {
            moved.extend(self.follow_cut(task, locations)?);
        }
        for (source, producer) in &mut self.producers {
            let latest = locations.location(*source);
            let latest = latest.as_ref();
            let attempt = |location: Option<&Location>| location.map(|location| location.attempt);
            let same_attempt = attempt(latest) == attempt(producer.location.as_ref());
            if producer.begun.is_some() && !same_attempt {
                // One more round for the attempt that it is tied to, which may well have been saved.
                if std::mem::replace(&mut producer.named, false) {
                    producer.rounds = 0;
                    moved.insert(*source);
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
                // A merger is a holder too, and has probably gone if its output has moved.
                let left = holder(producer.location.as_ref()).filter(|&before| Some(before) != holder(latest));
                moved.extend(left.into_iter().flat_map(|worker| self.queues.mergers.retire(worker)));
                producer.location = latest.cloned();
                producer.store_miss = None;
                if !same_holder {
                    producer.holder_miss = None;
                }
                // The store is asked afresh: a "not found" from before the save would be taken for a loss.
                if !same_holder || producer.rounds > 0 || producer.holder_miss.is_some() {
                    producer.rounds = 0;
                    moved.insert(*source);
                }
            }
        }
        self.queues.remove(&moved);
        for source in &moved {
            self.lacking.remove(source);
        }
        Ok(moved)
    }

    /// Changes from the task's whole output to its pieces, or back, if the locations say so. Returns the producers that
    /// have gone and those that have come.
    fn follow_cut(&mut self, task: u32, locations: &Locations) -> Result<Vec<Source>, Vanished> {
        let before: Vec<_> = self.producers.range((task, None)..(task + 1, None)).collect();
        let Some(&(&(_, piece), first)) = before.first() else { return Ok(Vec::new()) };
        let after = locations.sources(task);
        let Some(&next) = after.first().filter(|(_, named)| named.is_some() != piece.is_some()) else {
            return Ok(Vec::new());
        };
        let partitions = first.partitions.clone();
        let is_between_partitions = before.len() == self.cuts.get(&task).copied().unwrap_or(1)
            && before.iter().all(|(_, it)| it.begun.is_none() && it.partitions == partitions);
        if !is_between_partitions {
            // A whole output may still give the rest of its partition, and `advanced` then comes back here.
            let Some(named) = locations.location(next).filter(|_| piece.is_some()) else { return Ok(Vec::new()) };
            return Err(Vanished(self.output(next, first.location.as_ref().unwrap_or(&named))));
        }
        let gone: Vec<Source> = before.into_iter().map(|(source, _)| *source).collect();
        gone.iter().for_each(|source| drop(self.producers.remove(source)));
        for &source in &after {
            let (partitions, location) = (partitions.clone(), locations.location(source));
            self.producers.insert(source, Producer { partitions, location, named: true, ..Producer::default() });
        }
        match piece {
            None => self.cuts.insert(task, after.len()),
            Some(_) => self.cuts.remove(&task),
        };
        Ok([gone, after].concat())
    }

    /// Queues a producer that is in no queue and no fetch, unless others have taken its place.
    pub fn resume(&mut self, source: Source) {
        let Some(producer) = self.producers.get(&source) else { return };
        match &producer.location {
            None => drop(self.lacking.insert(source)),
            Some(Location { holder: Some(holder), .. }) if producer.holder_miss.is_none() => {
                let is_fresh = producer.begun.is_none() && producer.rounds == 0;
                if !(is_fresh && self.queues.mergers.push(holder, source)) {
                    self.queues.push(holder, source);
                }
            }
            Some(_) => self.queues.store.push_back(source),
        }
    }

    /// Readers of one stage begin at different holders, so that they do not all descend on the same one.
    pub fn stagger(&mut self, by: usize) {
        let turns = &mut self.queues.turns;
        turns.rotate_left(by % turns.len().max(1));
        self.queues.mergers.stagger(by);
    }

    pub fn next_wake(&self) -> Option<Time> {
        self.queues.next_round().into_iter().chain(self.queues.mergers.next_wake()).min()
    }

    pub fn wake(&mut self, now: Time) {
        self.queues.mergers.wake(now);
        while let Some((_, source)) =
            self.queues.next_round().filter(|until| *until <= now).and_then(|_| self.queues.paused.pop_first())
        {
            match self.producers[&source].location.as_ref().and_then(|location| location.holder.as_ref()) {
                Some(holder) => self.queues.push(holder, source),
                None => self.queues.store.push_back(source),
            }
        }
    }

    /// Returns the next request to a peer, which is a holder or else a merger.
    pub fn next_peer_fetch(&mut self, now: Time) -> Option<Fetch> {
        let Some(holder) = self.queues.turns.pop_front() else { return self.next_merged_fetch(now) };
        let mut queue = self.queues.holders.remove(&holder.id).unwrap_or_default();
        let sources: Vec<Source> = queue.drain(..queue.len().min(WANTS_PER_REQUEST)).collect();
        queue.into_iter().for_each(|source| self.queues.push(&holder, source));
        Some(self.fetch(Some(holder), &sources))
    }

    pub fn next_store_fetch(&mut self) -> Option<Fetch> {
        let source = self.queues.store.pop_front()?;
        Some(self.fetch(None, &[source]))
    }

    /// `want` is what is left after a piece that came from the store, or else from the holder.
    pub fn advanced(&mut self, want: Want, from_store: bool, locations: &Locations) {
        let source = want.source();
        self.lacking.remove(&source);
        if from_store {
            self.store_failures = 0;
        }
        if want.is_met() {
            self.producers.remove(&source);
            return;
        }
        let producer = self.producers.get_mut(&source).expect("only unfinished producers are fetched");
        producer.partitions = want.partitions.clone();
        producer.begun = want.is_within_partition().then_some(want);
        (producer.rounds, producer.store_miss) = (0, None);
        producer.holder_miss = producer.holder_miss.filter(|_| from_store);
        if producer.begun.is_none() && !std::mem::replace(&mut producer.named, true) {
            (producer.location, producer.holder_miss) = (locations.location(source), None);
            if let (task, None) = source {
                let moved = self.follow_cut(task, locations).expect("only pieces can be left uneven");
                moved.into_iter().for_each(|source| self.resume(source));
            }
        }
        self.resume(source);
    }

    pub fn holder_lost(&mut self, source: Source) {
        self.leave_holder(source, MissReason::HolderLostIt);
    }

    /// The holder's other producers need not find that out for themselves.
    pub fn holder_unreachable(&mut self, holder: NodeId, sources: impl Iterator<Item = Source>, now: Time) {
        self.queues.turns.retain(|turn| turn.id != holder);
        let sources = Vec::from_iter(sources.chain(self.queues.holders.remove(&holder).unwrap_or_default()));
        for &source in &sources {
            let producer = self.producers.get_mut(&source).expect("only unfinished producers are fetched");
            if sources.len() <= self.few_outputs || producer.rounds >= ROUNDS_WITHOUT_STORE {
                self.leave_holder(source, MissReason::HolderUnreachable);
            } else {
                producer.holder_miss = Some(MissReason::HolderUnreachable);
                self.end_round(source, now);
            }
        }
    }

    /// Ends a round. `lost` if the store has no good copy, as opposed to not answering.
    pub fn store_failed(&mut self, source: Source, lost: bool, now: Time) -> Result<(), Vanished> {
        let producer = self.producers.get_mut(&source).expect("only unfinished producers are fetched");
        if let Some(begun) = producer.begun.as_ref().filter(|_| !producer.named) {
            return Err(Vanished(begun.output));
        }
        producer.store_miss = Some(if lost { MissReason::StoreLostIt } else { MissReason::StoreFailed });
        self.store_failures += usize::from(!lost);
        self.store_doublings = self.store_doublings.max(self.store_failures.max(1).ilog2());
        self.end_round(source, now);
        Ok(())
    }

    fn end_round(&mut self, source: Source, now: Time) {
        let producer = self.producers.get_mut(&source).expect("only unfinished producers are fetched");
        self.queues.paused.insert((now + doubled(FIRST_PAUSE, producer.rounds), source));
        producer.rounds += 1;
        self.lacking.insert(source);
    }

    fn leave_holder(&mut self, source: Source, reason: MissReason) {
        self.producers.get_mut(&source).expect("only unfinished producers are fetched").holder_miss = Some(reason);
        self.queues.store.push_back(source);
    }

    fn fetch(&self, holder: Option<Holder>, sources: &[Source]) -> Fetch {
        let want =
            |source: &Source| self.producers[source].location.as_ref().map(|location| self.want(*source, location));
        let rounds = sources.iter().map(|source| self.producers[source].rounds).min().unwrap_or(0);
        // Little is lost by giving up early on a holder whose few outputs are all in the store.
        let saved = |source: &Source| self.producers[source].location.as_ref().is_some_and(|location| location.saved);
        let is_dispensable = holder.is_some() && sources.len() <= self.few_outputs && sources.iter().all(saved);
        let timeout = if is_dispensable { FIRST_PATIENCE / 4 } else { FIRST_PATIENCE };
        let wants = sources.iter().filter_map(want).collect();
        let bundled = sources.first().and_then(|source| self.producers[source].location.as_ref()?.bundled);
        let doublings = if holder.is_some() { rounds } else { rounds.max(self.store_doublings) };
        Fetch { holder, wants, behind: Vec::new(), bundled, timeout: doubled(timeout, doublings), again: rounds > 0 }
    }

    fn want(&self, source: Source, location: &Location) -> Want {
        let producer = &self.producers[&source];
        let fresh =
            || Want { piece: source.1, ..Want::new(self.output(source, location), producer.partitions.clone()) };
        producer.begun.clone().unwrap_or_else(fresh)
    }

    fn output(&self, (index, _): Source, location: &Location) -> AttemptId {
        AttemptId { task: TaskId { stage: self.stage, index }, attempt: location.attempt }
    }
}

impl Queues {
    fn next_round(&self) -> Option<Time> {
        self.paused.first().map(|(until, _)| *until)
    }

    fn push(&mut self, holder: &Holder, source: Source) {
        let queue = self.holders.entry(holder.id).or_insert_with(|| {
            self.turns.push_back(holder.clone());
            VecDeque::new()
        });
        queue.push_back(source);
    }

    fn remove(&mut self, sources: &BTreeSet<Source>) {
        self.holders.retain(|_, queue| {
            queue.retain(|source| !sources.contains(source));
            !queue.is_empty()
        });
        self.turns.retain(|holder| self.holders.contains_key(&holder.id));
        self.mergers.remove(sources);
        self.store.retain(|source| !sources.contains(source));
        self.paused.retain(|(_, source)| !sources.contains(source));
    }
}

fn doubled(first: Duration, rounds: u32) -> Duration {
    first * (1 << rounds.min(DOUBLINGS))
}
