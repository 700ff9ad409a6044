//! One read of one attempt: the production reader's decisions, with its fetches carried out in simulated time.

mod relays;

use std::ops::Range;
use std::sync::Arc;

use holdfast_protocol::{AttemptId, Bundled, Generation, Miss, MissReason, Read, Relays, ShuffleLocations, StageId};
use holdfast_scheduler::reader::{Fetch, Locations, Progress, Source, Vanished, Want};
use holdfast_scheduler::{Sabotage, Time};

pub use self::relays::Copies;
use super::peers::Asked;
use crate::model::data::{self, Draws};
use crate::model::network::{Endpoint, Life};
use crate::random::mix;
use crate::world::{QueryIndex, World};

/// A read this small goes partition by partition, so that it may take them from different attempts.
const FINE_GRAINED: usize = 64;
/// One in so many of those partitions comes in two pieces, as a very large one does.
const HALVED: u64 = 4;
/// A wider read goes through this many producers at a time, or thousands of readers would not fit in one process.
const WINDOW: u32 = 512;

/// What some pieces brought, and what it took to get them.
#[derive(Debug, Default)]
pub(super) struct Haul {
    /// Those that are complete.
    pub pieces: u32,
    pub has_half: bool,
    pub has_later_pieces: bool,
    pub peer_requests: u64,
    pub peer_bytes: u64,
    /// Those that came down a tree, and have passed the worker's link by `sent`.
    pub relayed_bytes: u64,
    pub cross_zone_bytes: u64,
    /// When the last holder has sent its part.
    pub sent: Time,
    pub store_requests: u64,
    pub store_bytes: u64,
    pub silences: Vec<Miss>,
}

#[derive(Debug)]
struct Window {
    producers: Range<u32>,
    progress: Progress,
    /// Fetches to holders that do not answer, each with when the reader gives up, and when to look again.
    silent: Vec<(Fetch, Time, Time)>,
    /// Fetches to a strained store, each with when it ends, and whether that is with an answer.
    queued: Vec<(Fetch, Time, bool)>,
    /// A patch has made it impossible to go on, as the reader finds out in its next turn.
    vanished: Option<Vanished>,
}

impl Window {
    /// Returns whether anything has moved.
    fn follow(&mut self, locations: &Locations) -> bool {
        let Ok(mut idle) = self.progress.follow(locations).inspect_err(|it| self.vanished = Some(*it)) else {
            return true;
        };
        let called_off = self.silent.extract_if(.., |(fetch, ..)| tasks(fetch).any(|task| idle.contains(&task)));
        let called_off: Vec<_> = called_off.collect();
        idle.extend(called_off.iter().flat_map(|(fetch, ..)| tasks(fetch)));
        self.queued.retain(|(fetch, ..)| !idle.contains(&fetch.wants[0].source()));
        idle.iter().for_each(|&task| self.progress.resume(task));
        !idle.is_empty()
    }
}

fn tasks(fetch: &Fetch) -> impl Iterator<Item = Source> {
    fetch.wants.iter().map(Want::source)
}

#[derive(Debug)]
pub(super) struct Reader {
    pub stage: StageId,
    pub history: Generation,
    read: Read,
    relays: Option<Arc<Relays>>,
    asked: Asked,
    /// Of the input stage.
    partitions: u32,
    is_fine_grained: bool,
    pub pieces: u32,
    stagger: u64,
    unopened: Range<u32>,
    windows: Vec<Window>,
    pub sum: u64,
    pub draws: Draws,
}

impl Reader {
    /// Readers begin at different producers, as `stagger` says.
    pub fn new(
        (stage, history): (StageId, Generation),
        read: Read,
        relays: Option<Relays>,
        partitions: u32,
        stagger: u64,
    ) -> Self {
        let (producers, wanted) = (read.producers.len() as u32, read.partitions.len() as u32);
        let is_fine_grained = producers as usize * wanted as usize <= FINE_GRAINED;
        let pieces = producers * if is_fine_grained { wanted } else { wanted.min(1) };
        let unopened = 0..if pieces == 0 { 0 } else { producers.div_ceil(WINDOW) };
        let (relays, (asked, windows, sum, draws)) = (relays.map(Arc::new), Default::default());
        Self {
            stage,
            history,
            read,
            relays,
            asked,
            partitions,
            is_fine_grained,
            pieces,
            stagger,
            unopened,
            windows,
            sum,
            draws,
        }
    }

    pub fn is_done(&self) -> bool {
        self.unopened.is_empty() && self.windows.is_empty()
    }

    pub fn is_blocked(&self) -> bool {
        self.unopened.is_empty() && self.windows.iter().all(|window| window.progress.is_blocked())
    }

    pub fn next_retry(&self) -> Option<Time> {
        let silent = self.windows.iter().flat_map(|window| &window.silent).map(|(.., look_again)| *look_again);
        let queued = self.windows.iter().flat_map(|window| &window.queued).map(|(_, ends, _)| *ends);
        self.windows.iter().filter_map(|window| window.progress.next_wake()).chain(silent).chain(queued).min()
    }

    pub fn misses(&self) -> Vec<Miss> {
        self.windows.iter().flat_map(|window| window.progress.misses()).collect()
    }

    /// Returns whether the patch has moved something that is still to be read.
    pub fn follow(&mut self, patch: &ShuffleLocations, locations: &Locations) -> bool {
        let concerns = |window: &&mut Window| patch.outputs.iter().any(|(task, _)| window.producers.contains(task));
        self.windows.iter_mut().filter(concerns).fold(false, |moved, window| window.follow(locations) | moved)
    }

    /// Those of which the next piece is.
    fn next_partitions(&self, want: &Want) -> Range<u32> {
        want.partitions.start..if self.is_fine_grained { want.partitions.start + 1 } else { want.partitions.end }
    }

    fn open_window(&mut self, locations: &Locations, sabotage: Option<Sabotage>) -> Option<Window> {
        let (count, all) = (self.unopened.end, &self.read.producers);
        let nth = ((u64::from(self.unopened.next()?) + self.stagger % u64::from(count)) % u64::from(count)) as u32;
        let producers = all.start + nth * WINDOW..all.end.min(all.start + (nth + 1) * WINDOW);
        let read = Read { producers: producers.clone(), partitions: self.read.partitions.clone() };
        let (silent, queued, vanished) = Default::default();
        let mut window = Window { producers, progress: Progress::new(self.stage, &read), silent, queued, vanished };
        if let Some(Relays::Mergers(mergers, _)) = self.relays.as_deref() {
            window.progress.use_mergers(mergers, sabotage);
        }
        window.follow(locations);
        window.progress.stagger(self.stagger as u32 as usize);
        Some(window)
    }
}

/// One turn of a reader, in which it gets up to `most` pieces.
pub(super) struct Turn<'a> {
    pub worker: usize,
    pub query: QueryIndex,
    pub locations: &'a Locations,
    pub reader: &'a mut Reader,
    pub most: u32,
    pub haul: Haul,
}

impl Turn<'_> {
    fn is_over(&self) -> bool {
        self.haul.pieces >= self.most || self.haul.has_half
    }
}

impl World {
    pub(super) fn read_some(&mut self, mut turn: Turn<'_>) -> Result<Haul, Vanished> {
        let mut open = std::mem::take(&mut turn.reader.windows).into_iter();
        while !turn.is_over()
            && let Some(mut window) =
                open.next().or_else(|| turn.reader.open_window(turn.locations, self.settings.worker.sabotage))
        {
            let queued_elsewhere = turn.reader.windows.iter().chain(open.as_slice()).map(|it| it.queued.len()).sum();
            self.run_fetches(&mut turn, &mut window, queued_elsewhere)?;
            turn.reader.windows.extend((!window.progress.is_done()).then_some(window));
        }
        turn.reader.windows.extend(open);
        Ok(turn.haul)
    }

    fn run_fetches(
        &mut self,
        turn: &mut Turn<'_>,
        window: &mut Window,
        queued_elsewhere: usize,
    ) -> Result<(), Vanished> {
        window.vanished.map_or(Ok(()), Err)?;
        window.progress.wake(self.now);
        for (fetch, gives_up, _) in window.silent.extract_if(.., |(.., at)| *at <= self.now).collect::<Vec<_>>() {
            self.ask_holder(turn, window, fetch, gives_up);
        }
        for (mut fetch, _, is_answered) in Vec::from_iter(window.queued.extract_if(.., |(_, at, _)| *at <= self.now)) {
            let want = fetch.wants.remove(0);
            match is_answered {
                true => self.ask_store(turn, &mut window.progress, want, fetch.bundled)?,
                false => window.progress.store_failed(want.source(), false, self.now)?,
            }
        }
        while !turn.is_over() {
            if let Some(fetch) = window.progress.next_peer_fetch(self.now) {
                let gives_up = self.now + fetch.timeout;
                self.ask_holder(turn, window, fetch, gives_up);
            } else if window.queued.len() + queued_elsewhere < turn.locations.store_window()
                && let Some(mut fetch) = window.progress.next_store_fetch()
            {
                match self.store.is_strained(self.now) {
                    true => window.queued.push(self.queue_at_store(turn.query, fetch)),
                    false => self.ask_store(turn, &mut window.progress, fetch.wants.remove(0), fetch.bundled)?,
                }
            } else {
                break;
            }
        }
        Ok(())
    }

    /// A sound store's requests are timed together, which is much cheaper to simulate.
    fn queue_at_store(&mut self, query: QueryIndex, fetch: Fetch) -> (Fetch, Time, bool) {
        let output = self.queries[query].executions.get(fetch.wants[0].output).expect("locations name what has run");
        let served = self.store.turn_of(self.now, output, 2, fetch.timeout);
        let ends = served.map_or(self.now + fetch.timeout, |at| at + self.store.delay(self.now, &mut self.random));
        (fetch, ends, served.is_some())
    }

    fn ask_holder(&mut self, turn: &mut Turn<'_>, window: &mut Window, mut fetch: Fetch, gives_up: Time) {
        let id = fetch.holder.as_ref().expect("it is a fetch to a holder").id;
        let (holder, now) = (id.number() as usize, self.now);
        let (relays, is_to_merger) = (turn.reader.relays.clone(), !fetch.behind.is_empty());
        if let Some(Relays::Tree(tree)) = relays.as_deref().filter(|_| !fetch.again && holder != turn.worker) {
            self.ask_tree(turn, &mut window.progress, &mut fetch, tree);
            if fetch.wants.is_empty() {
                return;
            }
        }
        let connects = self.network.connects(now, Endpoint::Worker(turn.worker), Endpoint::Worker(holder));
        let host = self.workers[holder].host;
        if !self.answers(turn.worker, holder) {
            if now >= gives_up || (connects && host.life == Life::Killed) {
                return match is_to_merger {
                    true => window.progress.merger_unreachable(id, tasks(&fetch)),
                    false => window.progress.holder_unreachable(id, tasks(&fetch), now),
                };
            }
            let look_again = if host.frozen_until > now { host.frozen_until.min(gives_up) } else { gives_up };
            let report_at = Time::from((gives_up + Fetch::REPORT_SILENCE_AFTER) - Time::from(fetch.timeout));
            turn.haul
                .silences
                .extend((report_at <= now && !is_to_merger).then(|| fetch.delay(MissReason::HolderSilent)));
            let look_again = if now < report_at { look_again.min(report_at) } else { look_again };
            return window.silent.push((fetch, gives_up, look_again));
        }
        if let Some(Relays::Mergers(_, range)) = relays.as_deref().filter(|_| is_to_merger) {
            return self.ask_merger(turn, &mut window.progress, fetch, range);
        }
        for mut want in fetch.wants {
            if turn.is_over() {
                window.progress.resume(want.source());
            } else if self.holds(turn.query, holder, want.output) {
                let bytes = self.take_piece(turn, &mut want);
                self.serve(turn, holder, bytes);
                window.progress.advanced(want, false, turn.locations);
            } else {
                window.progress.holder_lost(want.source());
            }
        }
    }

    /// The peer sends the reader one piece.
    fn serve(&mut self, turn: &mut Turn<'_>, peer: usize, bytes: u64) {
        if peer == turn.worker {
            return;
        }
        let haul = &mut turn.haul;
        if turn.reader.asked.insert(peer) {
            haul.peer_requests += 1;
            haul.sent = haul.sent.max(self.request(turn.worker, peer));
        }
        haul.peer_bytes += bytes;
        haul.cross_zone_bytes += if self.share_a_zone(peer, turn.worker) { 0 } else { bytes };
        haul.sent = haul.sent.max(self.send_off(peer, turn.worker, bytes));
    }

    fn bytes_of(&self, turn: &Turn<'_>, output: AttemptId, partitions: usize) -> u64 {
        let execution = self.queries[turn.query].executions.get(output).expect("locations name what has run");
        execution.bytes * partitions as u64 / u64::from(turn.reader.partitions)
    }

    fn ask_store(
        &mut self,
        turn: &mut Turn<'_>,
        progress: &mut Progress,
        mut want: Want,
        told: Option<Bundled>,
    ) -> Result<(), Vanished> {
        let answers = self.reaches_store(turn.worker);
        let execution = self.queries[turn.query].executions.get(want.output).expect("locations name what has run");
        if !answers || !execution.is_stored_for(told) {
            turn.haul.store_requests += u64::from(answers);
            return progress.store_failed(want.source(), answers && !execution.spoiled, self.now);
        }
        // One for the index and one for the blocks.
        turn.haul.store_requests += 2;
        turn.haul.store_bytes += self.take_piece(turn, &mut want);
        progress.advanced(want, true, turn.locations);
        Ok(())
    }

    /// Returns its bytes. The halves of a partition add up to it only if they come from the same attempt.
    fn take_piece(&mut self, turn: &mut Turn<'_>, want: &mut Want) -> u64 {
        let taken = turn.reader.next_partitions(want);
        let (bytes, reader) = (self.bytes_of(turn, want.output, taken.len()), &mut *turn.reader);
        let execution = self.queries[turn.query].executions.get_mut(want.output).expect("it was just found");
        let (first, attempt) = (want.partitions.start, want.output.attempt);
        let first_half = mix(attempt.epoch.0.into(), attempt.number.into());
        let is_halved = reader.is_fine_grained && mix(reader.stagger, first.into()).is_multiple_of(HALVED);
        execution.read = true;
        reader.draws.merge(&execution.draws);
        if is_halved && !want.is_within_partition() {
            (reader.sum, want.offset) = (reader.sum.wrapping_add(first_half), 1);
            // It ends the turn, so that something can happen before the second half.
            turn.haul.has_half = true;
            return bytes / 2;
        }
        let rest = data::piece(execution.value, &taken).wrapping_sub(if is_halved { first_half } else { 0 });
        (reader.sum, want.offset, want.partitions.start) = (reader.sum.wrapping_add(rest), 0, taken.end);
        // The CPU time for a task's rows is charged with the first of its pieces.
        turn.haul.pieces += u32::from(want.piece <= Some(0));
        turn.haul.has_later_pieces |= want.piece > Some(0);
        if is_halved { bytes - bytes / 2 } else { bytes }
    }
}
