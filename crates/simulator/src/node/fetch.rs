//! A worker's requests for table data, when the store is short of bandwidth: a few pieces are in flight, and the rest
//! wait in the production queue.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_scheduler::Time;
use holdfast_sharing::{FairQueue, Shares, Ticket};

use super::run::RunId;
use super::worker::Event;
use crate::world::World;

/// A scan that the store and the link would be done with this soon is taken as one transfer, which is much cheaper to simulate.
const NO_QUEUE: Duration = Duration::from_millis(100);
const PIECE_BYTES: u64 = 2 << 20;
const MOST_PIECES: u64 = 16;
const PIECES_IN_FLIGHT: u32 = 4;
const CREDIT_BYTES: u64 = 32 << 20;
const RATE_WINDOW: Duration = Duration::from_secs(1);

/// The pieces of one scan. Each run that wants them queues for them all, and the first turn of any sends the next.
#[derive(Debug)]
struct Flight {
    scan_key: Option<u64>,
    piece_bytes: u64,
    unsent: u64,
    to_come: u64,
    runs: Vec<RunId>,
}

#[derive(Debug)]
pub struct Fetcher {
    /// A run, and the run that began the flight of which it wants a piece.
    queue: FairQueue<(RunId, RunId)>,
    in_flight: u32,
    flights: BTreeMap<RunId, Flight>,
    /// Since when, and how many.
    fetched: (Time, u64),
}

impl Fetcher {
    pub fn new(shares: Shares, now: Time) -> Self {
        Self { queue: FairQueue::new(shares, CREDIT_BYTES), in_flight: 0, flights: BTreeMap::new(), fetched: (now, 0) }
    }

    /// Once in a while: the bytes a second since the last time, and whether any wait.
    pub fn take_use(&mut self, now: Time) -> Option<(u64, bool)> {
        let passed = Some(now - self.fetched.0).filter(|passed| *passed >= RATE_WINDOW)?;
        let (_, bytes) = std::mem::replace(&mut self.fetched, (now, 0));
        Some(((bytes as f64 / passed.as_secs_f64()) as u64, !self.queue.is_empty()))
    }

    pub fn forget(&mut self, run: RunId) {
        self.flights.retain(|_, flight| {
            flight.runs.retain(|other| *other != run);
            !flight.runs.is_empty()
        });
    }

    fn join(&mut self, flight: RunId, run: RunId, ticket: &Ticket) -> Fetch {
        let Flight { unsent, to_come, runs, .. } = self.flights.get_mut(&flight).expect("it is under way");
        runs.push(run);
        for _ in 0..*unsent {
            self.queue.push(ticket.priority(), (run, flight));
        }
        Fetch::Pieces(*to_come)
    }
}

pub(super) enum Fetch {
    ArrivesAt(Time),
    /// So many pieces will arrive, each by `Event::Fetched`.
    Pieces(u64),
}

impl World {
    pub(super) fn fetch_table_data(
        &mut self,
        worker: usize,
        id: RunId,
        ticket: &Ticket,
        scan_key: Option<u64>,
        bytes: u64,
    ) -> Fetch {
        let node = &mut self.workers[worker];
        if let Some((&flight, _)) =
            node.fetcher.flights.iter().find(|(_, it)| scan_key.is_some() && it.scan_key == scan_key)
        {
            return node.fetcher.join(flight, id, ticket);
        }
        let time = self.store.time_for(self.now, bytes).max(node.host.time_to_download(self.now, bytes));
        if node.fetcher.in_flight == 0 && time < NO_QUEUE {
            ticket.add_store_bytes(bytes);
            node.fetcher.fetched.1 += bytes;
            return Fetch::ArrivesAt(self.transfer_table_data(worker, bytes));
        }
        let pieces = bytes.div_ceil(PIECE_BYTES).min(MOST_PIECES);
        let flight =
            Flight { scan_key, piece_bytes: bytes / pieces, unsent: pieces, to_come: pieces, runs: Vec::new() };
        node.fetcher.flights.insert(id, flight);
        node.fetcher.join(id, id, ticket)
    }

    pub(super) fn fetch_more(&mut self, worker: usize) {
        while self.workers[worker].fetcher.in_flight < PIECES_IN_FLIGHT
            && let Some((turn, (run, id))) = self.workers[worker].fetcher.queue.pop()
        {
            let fetcher = &mut self.workers[worker].fetcher;
            if let Some(flight) = fetcher.flights.get_mut(&id).filter(|it| it.unsent > 0 && it.runs.contains(&run)) {
                let bytes = flight.piece_bytes;
                flight.unsent -= 1;
                fetcher.queue.charge(turn, bytes);
                fetcher.in_flight += 1;
                let at = self.transfer_table_data(worker, bytes);
                self.tell_worker(worker, at, Event::Fetched { flight: id, payer: run, bytes });
            }
        }
    }

    pub(super) fn fetched(&mut self, worker: usize, flight: RunId, payer: RunId, bytes: u64) {
        let fetcher = &mut self.workers[worker].fetcher;
        (fetcher.in_flight, fetcher.fetched.1) = (fetcher.in_flight - 1, fetcher.fetched.1 + bytes);
        let runs = fetcher.flights.get_mut(&flight).map(|flight| {
            flight.to_come -= 1;
            flight.runs.clone()
        });
        for run in runs.unwrap_or_default() {
            self.take_table_piece(worker, run, if run == payer { bytes } else { 0 });
        }
        self.fetch_more(worker);
    }

    fn transfer_table_data(&mut self, worker: usize, bytes: u64) -> Time {
        let received = self.workers[worker].host.download(self.now, bytes);
        self.store.scan(self.now, &mut self.random, bytes).max(received)
    }
}
