//! A worker's requests for table data, when the store is short of bandwidth: a few pieces are in flight, and the rest
//! wait in the production queue.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_scheduler::Time;
use holdfast_sharing::{FairQueue, Shares, Ticket};

use super::run::RunId;
use super::worker::Event;
use crate::world::World;

/// A scan that the store would be done with this soon is taken as one transfer, which is much cheaper to simulate.
const NO_QUEUE: Duration = Duration::from_millis(100);
const PIECE_BYTES: u64 = 2 << 20;
const MOST_PIECES: u64 = 16;
const PIECES_IN_FLIGHT: u32 = 4;
const CREDIT_BYTES: u64 = 32 << 20;
const RATE_WINDOW: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Fetcher {
    queue: FairQueue<(RunId, u64)>,
    in_flight: u32,
    /// For each run that shares the pieces of another, that other one.
    leaders: BTreeMap<RunId, RunId>,
    /// Since when, and how many.
    fetched: (Time, u64),
}

impl Fetcher {
    pub fn new(shares: Shares, now: Time) -> Self {
        Self { queue: FairQueue::new(shares, CREDIT_BYTES), in_flight: 0, leaders: BTreeMap::new(), fetched: (now, 0) }
    }

    /// Once in a while: the bytes a second since the last time, and whether any wait.
    pub fn take_use(&mut self, now: Time) -> Option<(u64, bool)> {
        let passed = Some(now - self.fetched.0).filter(|passed| *passed >= RATE_WINDOW)?;
        let (_, bytes) = std::mem::replace(&mut self.fetched, (now, 0));
        Some(((bytes as f64 / passed.as_secs_f64()) as u64, !self.queue.is_empty()))
    }

    fn followers(&self, leader: RunId) -> impl Iterator<Item = RunId> {
        self.leaders.iter().filter(move |(_, its)| **its == leader).map(|(&follower, _)| follower)
    }

    pub fn forget(&mut self, run: RunId) {
        self.leaders.remove(&run);
    }
}

pub(super) enum Fetch {
    ArrivesAt(Time),
    /// So many pieces will arrive, each by `Event::Fetched`.
    Pieces(u64),
}

impl World {
    /// A real fetch takes on the priority of the most urgent run that waits for it. Here such a run fetches for itself.
    pub(super) fn share_table_data(&mut self, worker: usize, id: RunId, ticket: &Ticket, key: u64) -> Option<Fetch> {
        let node = &mut self.workers[worker];
        let urgency = |ticket: &Ticket| (ticket.priority().lane, ticket.priority().rank());
        let (leader, pieces) = node.runs.iter().find_map(|(other, run)| {
            let pieces = run.pieces_to_come_of(key)?;
            let will_do =
                pieces == 0 || (urgency(&run.ticket) <= urgency(ticket) && !node.fetcher.leaders.contains_key(other));
            will_do.then_some((*other, pieces))
        })?;
        node.fetcher.leaders.insert(id, leader);
        Some(Fetch::Pieces(pieces))
    }

    pub(super) fn fetch_table_data(&mut self, worker: usize, id: RunId, ticket: &Ticket, bytes: u64) -> Fetch {
        let node = &mut self.workers[worker];
        if node.fetcher.in_flight == 0 && self.store.time_for(self.now, bytes) < NO_QUEUE {
            ticket.add_store_bytes(bytes);
            node.fetcher.fetched.1 += bytes;
            return Fetch::ArrivesAt(self.transfer_table_data(worker, bytes));
        }
        let pieces = bytes.div_ceil(PIECE_BYTES).min(MOST_PIECES);
        for _ in 0..pieces {
            node.fetcher.queue.push(ticket.priority(), (id, bytes / pieces));
        }
        Fetch::Pieces(pieces)
    }

    pub(super) fn fetch_more(&mut self, worker: usize) {
        while self.workers[worker].fetcher.in_flight < PIECES_IN_FLIGHT
            && let Some((turn, (run, bytes))) = self.workers[worker].fetcher.queue.pop()
        {
            let node = &mut self.workers[worker];
            if node.runs.contains_key(&run) || node.fetcher.followers(run).next().is_some() {
                node.fetcher.queue.charge(turn, bytes);
                node.fetcher.in_flight += 1;
                let at = self.transfer_table_data(worker, bytes);
                self.tell_worker(worker, at, Event::Fetched { run, bytes });
            }
        }
    }

    pub(super) fn fetched(&mut self, worker: usize, run: RunId, bytes: u64) {
        let fetcher = &mut self.workers[worker].fetcher;
        (fetcher.in_flight, fetcher.fetched.1) = (fetcher.in_flight - 1, fetcher.fetched.1 + bytes);
        let followers = Vec::from_iter(fetcher.followers(run));
        self.take_table_piece(worker, run, bytes);
        followers.into_iter().for_each(|follower| self.take_table_piece(worker, follower, 0));
        self.fetch_more(worker);
    }

    fn transfer_table_data(&mut self, worker: usize, bytes: u64) -> Time {
        let received = self.workers[worker].host.receiving.pass(self.now, bytes);
        self.store.scan(self.now, &mut self.random, bytes).max(received)
    }
}
