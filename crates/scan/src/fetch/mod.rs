//! Fetching from the store is the worker's job, and not each task's: all its requests wait in one queue, in the order of
//! their attempts' priorities, for room in one window of bytes in flight.

pub mod convoys;
pub mod flights;
mod requests;
mod window;

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use holdfast_sharing::{Shares, Ticket};
use holdfast_store::{Address, Volume};
use holdfast_tables::error::{Result, internal};
use holdfast_tables::file::PinnedFile;
use holdfast_tables::footer::{Footer, Footers};
use holdfast_tables::memory::ReadMemory;
use holdfast_tables::own_files;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use self::requests::Request;
use self::window::{Demand, Window};
use holdfast_store::gate::{Gate, Permit, Pressure};

/// However short, a request takes this much of the window, which bounds the number of connections.
const LEAST_REQUEST_BYTES: u64 = 128 << 10;
/// One of this size is worth sending twice even on a full link.
const CHEAP_REQUEST_BYTES: u64 = 512 << 10;
/// A request that brings nothing for this long gives up its room: one sick file must not hold up the others.
const LONGEST_HOLD: Duration = Duration::from_secs(1);
/// A fetch of more than this first asks whether there is memory for it. The limits on prefetching see to the others.
const LARGE_FETCH_BYTES: u64 = 16 << 20;

#[derive(Debug)]
pub struct Fetcher {
    footers: Footers,
    memory: ReadMemory,
    in_flight: Arc<Gate>,
    window: Mutex<Window>,
}

/// One version of a file in a bucket.
#[derive(Clone, Copy)]
enum Source<'a> {
    Parquet(&'a Footer),
    /// With its ETag.
    Listed(&'a Address, &'a str),
}

/// The store, as one fetch sees it.
#[derive(Clone, Debug)]
pub struct Requester {
    fetcher: Arc<Fetcher>,
    /// The attempts that wait for it. It is on the account of the first to get a turn: were it only on that of the most
    /// urgent, the others would lose their guaranteed shares whenever that one was passed over.
    sponsors: watch::Sender<Vec<Ticket>>,
}

impl Requester {
    pub fn new(fetcher: Arc<Fetcher>, ticket: Ticket) -> Self {
        Self { fetcher, sponsors: watch::Sender::new(vec![ticket]) }
    }

    /// `ranges` are in order, and neither overlap nor are empty.
    pub async fn read(&self, footer: &Footer, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        let Fetcher { footers, memory, .. } = &*self.fetcher;
        if let Some(parts) = footer.read_kept(ranges) {
            self.ticket().add_store_get();
            self.ticket().add_store_bytes(parts.iter().map(|part| part.len() as u64).sum());
            return Ok(parts);
        }
        let is_large = ranges.iter().map(|range| range.end - range.start).sum::<u64>() > LARGE_FETCH_BYTES;
        let mut requests = if is_large {
            let ranges = ranges.to_vec();
            memory.reading(&footer.file).run(move || Ok(Request::for_ranges(&ranges))).await?
        } else if footer.is_on_disk() {
            return try_join_all(ranges.iter().map(|range| footers.read(footer, range.clone()))).await;
        } else {
            Request::for_ranges(ranges)
        };
        if footer.is_on_disk() {
            for request in &mut requests {
                request.take(&footers.read(footer, request.range()).await?);
            }
        } else {
            try_join_all(
                requests.iter_mut().map(|it| self.fetcher.send(Source::Parquet(footer), it, self.sponsors.subscribe())),
            )
            .await?;
        }
        Ok(Request::assemble(requests))
    }

    /// A range of a file without a footer, in the version that its listing showed.
    pub async fn read_listed(&self, file: &PinnedFile, range: Range<u64>) -> Result<Bytes> {
        let (address, (e_tag, _)) = (file.address()?, file.listed_version()?);
        if address.volume == Volume::Disk {
            // The coordinator has refused only its own.
            let file = address.clone();
            tokio::task::spawn_blocking(move || own_files::refuse(&file)).await.map_err(internal)??;
            return self.fetcher.footers.storage().read_range(&address, Some(e_tag), range).await;
        }
        let (mut requests, source) = (Request::for_ranges(&[range]), Source::Listed(&address, e_tag));
        try_join_all(requests.iter_mut().map(|it| self.fetcher.send(source, it, self.sponsors.subscribe()))).await?;
        Ok(Request::assemble(requests).remove(0))
    }

    /// The attempt that made it.
    fn ticket(&self) -> Ticket {
        self.sponsors.borrow()[0].clone()
    }

    fn gives_way_to(&self, ticket: &Ticket) -> bool {
        let urgency = |ticket: &Ticket| (ticket.priority().lane, ticket.priority().rank());
        self.sponsors.borrow().iter().all(|sponsor| urgency(ticket) < urgency(sponsor))
    }

    fn share_with(&self, ticket: &Ticket) {
        self.sponsors.send_if_modified(|sponsors| {
            let may_go_first = !sponsors.iter().any(|sponsor| sponsor.priority().always_precedes(ticket.priority()));
            sponsors.extend(may_go_first.then(|| ticket.clone()));
            may_go_first
        });
    }
}

impl Fetcher {
    pub fn new(footers: Footers, memory: ReadMemory, shares: Shares) -> Self {
        let window = Mutex::new(Window::new(Instant::now()));
        Self { footers, memory, in_flight: Gate::with_overtaking(window::FIRST_BYTES, shares), window }
    }

    pub fn pressure(&self) -> Pressure {
        self.in_flight.pressure()
    }

    async fn send(
        &self,
        source: Source<'_>,
        request: &mut Request,
        sponsors: watch::Receiver<Vec<Ticket>>,
    ) -> Result<()> {
        let range = request.range();
        let length = range.end - range.start;
        let (room, ticket) = self.wait_for_room(length.max(LEAST_REQUEST_BYTES), sponsors).await;
        ticket.add_store_get();
        let (sent, left) = (Instant::now(), AtomicU64::new(length));
        let take = |bytes: &[u8]| {
            request.take(bytes);
            let (arrived, before) = (bytes.len() as u64, left.load(Relaxed));
            left.store(before.saturating_sub(arrived), Relaxed);
            ticket.add_store_bytes(arrived);
            room.shrink_to(before.saturating_sub(arrived));
            let first = (before == length).then(|| (sent.elapsed(), length));
            self.note_arrival(arrived + first.map_or(0, |_| LEAST_REQUEST_BYTES.saturating_sub(length)), first);
        };
        let is_busy = || length > CHEAP_REQUEST_BYTES && self.pressure().waiting_bytes > 0;
        let mut read = pin!(async {
            match source {
                Source::Parquet(footer) => self.footers.stream(footer, range, is_busy, take).await,
                Source::Listed(address, e_tag) => {
                    self.footers.storage().stream_range(address, Some(e_tag), range, is_busy, take).await
                }
            }
        });
        loop {
            let before = left.load(Relaxed);
            match tokio::time::timeout(LONGEST_HOLD, &mut read).await {
                Ok(outcome) => return outcome,
                Err(_) if left.load(Relaxed) == before => room.shrink_to(0),
                Err(_) => {}
            }
        }
    }

    async fn wait_for_room(&self, bytes: u64, mut sponsors: watch::Receiver<Vec<Ticket>>) -> (Permit, Ticket) {
        loop {
            let mut tickets = sponsors.borrow_and_update().clone();
            let priorities = Vec::from_iter(tickets.iter().map(Ticket::priority));
            tokio::select! {
                biased;
                (room, payer) = self.in_flight.acquire_for_any(&priorities, bytes) => return (room, tickets.swap_remove(payer)),
                _ = sponsors.changed() => {}
            }
        }
    }

    /// With a response's first bytes: how long they took, and its whole length.
    fn note_arrival(&self, bytes: u64, first: Option<(Duration, u64)>) {
        let mut window = self.window.lock();
        first.into_iter().for_each(|(waited, length)| window.note_first_byte(waited, length));
        let demand =
            || Demand { in_flight_bytes: self.pressure().taken_bytes, waiting: self.in_flight.shortest_lane() };
        if let Some(size) = window.note_arrival(Instant::now(), bytes, demand) {
            self.in_flight.set_limit(size);
        }
    }
}
