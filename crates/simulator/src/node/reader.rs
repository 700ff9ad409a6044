//! One read of one attempt. Like the real reader it tries the holder, then the store, then complains and waits for a
//! patch, and it reads whatever else it can meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use holdfast_protocol::{AttemptId, Generation, Miss, MissReason, Read, ShuffleLocations, StageId, TaskId};
use holdfast_scheduler::Time;

use crate::model::data::{self, Draws};
use crate::model::network::{Endpoint, Life};
use crate::model::view::{Place, View};
use crate::world::{QueryIndex, World};

const PATIENCE: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
/// A read this small goes partition by partition, so that it may take them from different attempts.
const FINE_GRAINED: usize = 64;

/// Where a piece stands that could not be had at once.
#[derive(Clone, Debug, Default)]
struct Lack {
    place: Option<Place>,
    retry_at: Option<Time>,
    /// Its holder is silent, and the reader has not given up on it yet.
    hopeful: bool,
    rounds: u32,
    holder_miss: Option<MissReason>,
    store_lost: bool,
}

/// What some pieces brought, and what it took to get them.
#[derive(Debug, Default)]
pub(super) struct Haul {
    pub pieces: u32,
    pub peer_pieces: u64,
    pub peer_bytes: u64,
    /// When the last holder has sent its part.
    pub sent: Time,
    pub store_requests: u64,
    pub store_bytes: u64,
}

#[derive(Debug)]
pub(super) struct Reader {
    pub stage: StageId,
    pub history: Generation,
    read: Read,
    /// Of the input stage.
    partitions: u32,
    pieces_per_producer: u32,
    pub pieces: u32,
    first: u32,
    tried: u32,
    lacking: BTreeMap<u32, Lack>,
    retries: BTreeSet<(Time, u32)>,
    pub sum: u64,
    pub draws: Draws,
}

impl Reader {
    /// Readers begin at different producers, as `stagger` says.
    pub fn new((stage, history): (StageId, Generation), read: Read, partitions: u32, stagger: u64) -> Self {
        let (producers, wanted) = (read.producers.len(), read.partitions.len());
        let pieces_per_producer = if producers * wanted <= FINE_GRAINED { wanted as u32 } else { 1 };
        let pieces = producers as u32 * pieces_per_producer;
        let first = stagger.checked_rem(pieces.into()).unwrap_or(0) as u32;
        let (tried, lacking, retries, sum, draws) = Default::default();
        Self {
            stage,
            history,
            read,
            partitions,
            pieces_per_producer,
            pieces,
            first,
            tried,
            lacking,
            retries,
            sum,
            draws,
        }
    }

    pub fn has_untried(&self) -> bool {
        self.tried < self.pieces
    }

    pub fn is_done(&self) -> bool {
        !self.has_untried() && self.lacking.is_empty()
    }

    /// Whether all that is left is lost or being rebuilt.
    pub fn is_blocked(&self) -> bool {
        !self.has_untried() && self.retries.iter().all(|(_, piece)| !self.lacking[piece].hopeful)
    }

    pub fn next_retry(&self) -> Option<Time> {
        self.retries.first().map(|(at, _)| *at)
    }

    pub fn misses(&self) -> Vec<Miss> {
        let mut misses = Vec::new();
        for (piece, lack) in self.retries.iter().map(|(_, piece)| (*piece, &self.lacking[piece])) {
            let Some(place) = lack.place else { continue };
            let store_miss = (place.saved && lack.store_lost).then_some(MissReason::StoreLostIt);
            let output = AttemptId { task: self.piece(piece).0, attempt: place.attempt };
            misses.extend(lack.holder_miss.into_iter().chain(store_miss).map(|reason| Miss { output, reason }));
        }
        misses.dedup();
        misses
    }

    /// Returns whether the patch has moved something that is lacking.
    pub fn follow(&mut self, now: Time, patch: &ShuffleLocations, view: &View) -> bool {
        if self.lacking.is_empty() {
            return false;
        }
        let mut moved = false;
        for &(producer, _) in patch.outputs.iter().filter(|(producer, _)| self.read.producers.contains(producer)) {
            let first = (producer - self.read.producers.start) * self.pieces_per_producer;
            for (&piece, lack) in self.lacking.range_mut(first..first + self.pieces_per_producer) {
                if view.place(producer) != lack.place {
                    if let Some(at) = lack.retry_at.replace(now) {
                        self.retries.remove(&(at, piece));
                    }
                    self.retries.insert((now, piece));
                    moved = true;
                }
            }
        }
        moved
    }

    fn piece(&self, piece: u32) -> (TaskId, Range<u32>) {
        let (producers, partitions) = (&self.read.producers, &self.read.partitions);
        let task = |offset| TaskId { stage: self.stage, index: producers.start + offset };
        if self.pieces_per_producer == 1 {
            return (task(piece), partitions.clone());
        }
        let partition = partitions.start + piece % self.pieces_per_producer;
        (task(piece / self.pieces_per_producer), partition..partition + 1)
    }

    fn next(&mut self, now: Time) -> Option<(u32, Lack)> {
        if self.next_retry().is_some_and(|at| at <= now) {
            let (_, piece) = self.retries.pop_first()?;
            return self.lacking.remove(&piece).map(|lack| (piece, lack));
        }
        self.has_untried().then(|| {
            self.tried += 1;
            ((self.first + self.tried - 1) % self.pieces, Lack::default())
        })
    }
}

/// Who reads what.
#[derive(Clone, Copy)]
pub(super) struct Errand<'a> {
    pub worker: usize,
    pub query: QueryIndex,
    pub view: &'a View,
}

impl World {
    /// Gets up to `most` of the pieces that can be had now.
    pub(super) fn read_some(&mut self, errand: Errand<'_>, reader: &mut Reader, most: u32) -> Haul {
        let mut haul = Haul::default();
        while haul.pieces < most
            && let Some((piece, before)) = reader.next(self.now)
        {
            let place = errand.view.place(reader.piece(piece).0.index);
            let before = if before.place == place { before } else { Lack { place, ..Lack::default() } };
            match self.fetch(errand, reader, piece, before, &mut haul) {
                Ok(()) => haul.pieces += 1,
                Err(lack) => {
                    reader.retries.extend(lack.retry_at.map(|at| (at, piece)));
                    reader.lacking.insert(piece, lack);
                }
            }
        }
        haul
    }

    fn fetch(
        &mut self,
        Errand { worker, query, .. }: Errand<'_>,
        reader: &mut Reader,
        piece: u32,
        mut lack: Lack,
        haul: &mut Haul,
    ) -> Result<(), Lack> {
        let Some(place) = lack.place else { return Err(Lack::default()) };
        let (task, partitions) = reader.piece(piece);
        let (now, reaches_store) = (self.now, self.reaches_store(worker));
        let execution = self.queries[query].executions.get_mut(AttemptId { task, attempt: place.attempt });
        let execution = execution.expect("a locations names only attempts that have run");
        let bytes = execution.bytes * partitions.len() as u64 / u64::from(reader.partitions);

        let mut from_holder = false;
        if let Some(holder) = place.holder {
            let connects = self.network.connects(now, Endpoint::Worker(worker), Endpoint::Worker(holder));
            let host = &mut self.workers[holder].host;
            let answers = holder == worker || (connects && host.is_responsive(now));
            if !(answers || lack.hopeful || connects && host.life == Life::Killed) && lack.rounds == 0 {
                let patience = if place.saved { PATIENCE / 4 } else { PATIENCE };
                return Err(Lack { hopeful: true, retry_at: Some(now + patience), ..lack });
            }
            from_holder =
                answers && ((execution.held && execution.worker == holder) || execution.copies.contains(&holder));
            lack.holder_miss = Some(if answers { MissReason::HolderLostIt } else { MissReason::HolderUnreachable });
            if from_holder && holder != worker {
                (haul.peer_pieces, haul.peer_bytes) = (haul.peer_pieces + 1, haul.peer_bytes + bytes);
                haul.sent = haul.sent.max(host.sending.pass(now, bytes));
            }
        }
        if !from_holder {
            if !reaches_store || execution.stored.is_none() {
                haul.store_requests += u64::from(reaches_store);
                let retry_at = Some(now + FIRST_PAUSE * (1 << lack.rounds.min(4)));
                return Err(Lack {
                    retry_at,
                    hopeful: false,
                    rounds: lack.rounds + 1,
                    store_lost: reaches_store,
                    ..lack
                });
            }
            // One for the index and one for the blocks.
            (haul.store_requests, haul.store_bytes) = (haul.store_requests + 2, haul.store_bytes + bytes);
        }
        execution.read = true;
        reader.sum = reader.sum.wrapping_add(data::piece(execution.value, &partitions));
        reader.draws.merge(&execution.draws);
        Ok(())
    }
}
