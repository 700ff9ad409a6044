//! Reads one rectangle of a stage's outputs, from wherever they are by now.

mod fetch;
mod link_meter;
mod merge;
mod pace;
mod relay;
mod reply_times;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
pub use fetch::{Fetcher, Reply, Transport};
use futures::{FutureExt, Stream};
use holdfast_protocol::{Holder, Miss, MissReason, Optimization, QueryId, Read, Relays, StageId};
pub use holdfast_scheduler::reader::Locations;
use holdfast_scheduler::reader::{Fetch, FromMerger, Progress, Vanished};
use holdfast_scheduler::{Sabotage, Time};
pub use link_meter::LinkMeter;
pub use relay::RelayRecord;
pub use reply_times::ReplyTimes;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use self::fetch::NoAnswer;
use self::merge::MergeRequest;
use self::pace::Pace;
use self::relay::Relayed;
use crate::ShuffleError;
use crate::format::block::Block;
use crate::format::{BLOCK_ROWS, Layout, Name};
use crate::piece::{Answer, Limits, Request, Want};

/// For rows that are very long, as a group's list may be.
const BATCH_BYTES: u64 = 4 << 20;
const REPORT_EVERY: Duration = Duration::from_secs(1);

/// Hears how the readers of one attempt are doing.
pub trait Observer: Send + Sync {
    /// Bytes that came from a peer, or else from the store.
    fn fetched(&self, bytes: u64, from: Option<&Holder>);
    /// Repeated about once a second while it lasts.
    fn missing(&self, misses: Vec<Miss>);
    /// A reader has nothing left but what is lost. Each `true` is followed by one `false`.
    fn blocked(&self, blocked: bool);
}

/// One of an attempt's reads, with all that is needed to carry it out.
#[derive(Clone)]
pub struct Input {
    pub fetcher: Arc<Fetcher>,
    pub query: QueryId,
    pub stage: StageId,
    pub read: Read,
    /// Of the one history of `stage` that the attempt was named.
    pub locations: watch::Receiver<Locations>,
    /// `None` if it is read from its holders.
    pub relays: Option<Arc<Relays>>,
    pub observer: Arc<dyn Observer>,
    /// Of a short query. It turns to the store soon if a holder is silent, since a needless save costs it little.
    pub is_urgent: bool,
    pub sabotage: Option<Sabotage>,
}

impl Input {
    /// Each partition of each producer comes once, whole, in order and from one attempt. Producers come in any order.
    /// Nothing is fetched before the first poll.
    pub fn open(&self, schema: SchemaRef) -> impl Stream<Item = Result<RecordBatch, ShuffleError>> + Send + use<> {
        let mut input = self.clone();
        input.locations.mark_changed();
        let mut progress = Progress::new(input.stage, &input.read);
        let mut window = pace::PEERS;
        if let Some(Relays::Mergers(mergers, range)) = input.relays.as_deref() {
            progress.use_mergers(mergers, input.sabotage);
            window = if range.partition_reads == 0 { pace::COLD_MERGERS } else { window };
        }
        let reader = Reader {
            progress,
            pace: Pace::new(window, input.fetcher.limits()),
            store_pace: Pace::new(pace::STORE, input.fetcher.limits()),
            input,
            layout: Layout::new(schema),
            flights: Vec::new(),
            ready: VecDeque::new(),
            ready_size: Size::default(),
            room: Vec::new(),
            blocked: false,
            opened: Instant::now(),
            next_report: Instant::now(),
        };
        futures::stream::try_unfold(reader, async |mut reader| Ok(reader.next().await?.map(|batch| (batch, reader))))
    }
}

type Outcome = Result<Vec<Answer>, NoAnswer>;
/// With the relay that the answers came through, if any.
type Landed = (Outcome, Option<Holder>);

struct Flight {
    fetch: Fetch,
    outcome: AbortOnDropHandle<Landed>,
}

struct Reader {
    input: Input,
    layout: Layout,
    progress: Progress,
    pace: Pace,
    store_pace: Pace,
    flights: Vec<Flight>,
    ready: VecDeque<Block>,
    ready_size: Size,
    /// For decompressing.
    room: Vec<u8>,
    blocked: bool,
    opened: Instant,
    next_report: Instant,
}

/// Of some blocks.
#[derive(Clone, Copy, Default)]
struct Size {
    rows: u64,
    bytes: u64,
}

impl Size {
    fn with(self, Block { header, .. }: &Block) -> Self {
        Self { rows: self.rows + u64::from(header.rows), bytes: self.bytes + u64::from(header.plain_bytes) }
    }

    fn fits_a_batch(self) -> bool {
        self.rows <= BLOCK_ROWS as u64 && self.bytes <= BATCH_BYTES
    }

    fn is_half_a_batch(self) -> bool {
        !Self { rows: 2 * self.rows, bytes: 2 * self.bytes }.fits_a_batch()
    }
}

impl Reader {
    fn now(&self) -> Time {
        self.opened.elapsed().into()
    }

    async fn next(&mut self) -> Result<Option<RecordBatch>, ShuffleError> {
        // Many holders make small replies, and operators want large batches.
        while !self.progress.is_done()
            && !self.ready_size.is_half_a_batch()
            && (self.ready.is_empty() || !self.flights.is_empty())
        {
            self.wait().await?;
        }
        if self.ready.is_empty() {
            return Ok(None);
        }
        self.set_blocked(false);
        // A task that always finds its input ready would otherwise never let go of its thread, even to be stopped.
        tokio::task::coop::consume_budget().await;
        self.next_batch().map(Some)
    }

    fn next_batch(&mut self) -> Result<RecordBatch, ShuffleError> {
        let (mut blocks, mut size) = (Vec::new(), Size::default());
        while let Some(block) = self.ready.pop_front_if(|block| size.rows == 0 || size.with(block).fits_a_batch()) {
            size = size.with(&block);
            blocks.push(block);
        }
        self.ready_size = Size { rows: self.ready_size.rows - size.rows, bytes: self.ready_size.bytes - size.bytes };
        self.layout.decode_blocks(&blocks, &mut self.room)
    }

    /// Handles the next thing that happens.
    async fn wait(&mut self) -> Result<(), ShuffleError> {
        if self.input.locations.has_changed().unwrap_or(false) {
            self.follow()?;
        }
        self.dispatch();
        let report_at = self.report();
        self.set_blocked(self.progress.is_blocked());
        let wake_at = self.progress.next_wake().map(|at| self.opened + (at - Time::default()));
        let alarm = report_at.into_iter().chain(wake_at).min();
        tokio::select! {
            biased;
            (fetch, outcome) = first_landed(&mut self.flights) => {
                self.land(fetch, outcome)?;
            }
            Ok(()) = self.input.locations.changed() => self.follow()?,
            () = sleep_until(alarm.unwrap_or_else(Instant::now)), if alarm.is_some() => {}
        }
        self.progress.wake(self.now());
        self.dispatch();
        Ok(())
    }

    fn follow(&mut self) -> Result<(), Vanished> {
        let mut idle = self.progress.follow(&self.input.locations.borrow_and_update())?;
        let tasks = |flight: &Flight| flight.fetch.wants.iter().map(Want::source).collect::<Vec<_>>();
        let called_off = self.flights.extract_if(.., |flight| tasks(flight).iter().any(|task| idle.contains(task)));
        let called_off: Vec<_> = called_off.flat_map(|flight| tasks(&flight)).collect();
        idle.extend(called_off);
        idle.into_iter().for_each(|task| self.progress.resume(task));
        self.progress.stagger(self.input.fetcher.me.number() as usize + self.input.read.partitions.start as usize);
        Ok(())
    }

    fn dispatch(&mut self) {
        // A holder that is being tried again is probably still down, and must not keep the others waiting.
        let counted = |flight: &&Flight| flight.fetch.holder.is_some() && !flight.fetch.again;
        while let Some(limits) = self.pace.next(self.flights.iter().filter(counted).count())
            && let Some(fetch) = self.progress.next_peer_fetch(self.now())
        {
            self.launch(fetch, limits);
        }
        let store_window = self.input.locations.borrow().store_window();
        while let under_way = self.flights.iter().filter(|flight| flight.fetch.holder.is_none()).count()
            && under_way < store_window
            && let Some(limits) = self.store_pace.next(under_way)
            && let Some(fetch) = self.progress.next_store_fetch()
        {
            self.launch(fetch, limits);
        }
    }

    fn launch(&mut self, fetch: Fetch, limits: Limits) {
        let (fetcher, holder, timeout) = (self.input.fetcher.clone(), fetch.holder.clone(), fetch.timeout);
        let request = Request { query: self.input.query.clone(), wants: fetch.wants.clone(), limits };
        let (again, bundled, is_urgent) = (fetch.again, fetch.bundled, self.input.is_urgent);
        let (observer, miss) = (self.input.observer.clone(), fetch.delay(MissReason::HolderSilent));
        let on_delay = move |reason| observer.missing(vec![Miss { reason, ..miss }]);
        // What has failed before is settled with the holder alone.
        let relays = self.input.relays.clone().filter(|_| !again);
        let holders = fetch.behind.clone();
        let outcome = self.input.fetcher.io.spawn(async move {
            let outcome = match (holder, relays.as_deref()) {
                (Some(merger), Some(Relays::Mergers(_, range))) if !holders.is_empty() => {
                    fetcher
                        .ask_merger(&merger, MergeRequest { request, holders, range: range.clone() }, is_urgent)
                        .await
                }
                (Some(holder), Some(Relays::Tree(relays))) if holder.id != fetcher.me => {
                    let relayed = Relayed::new(request, relays, holder);
                    return match fetcher.ask_through_relays(&relayed, timeout, is_urgent, on_delay).await {
                        Ok((answers, from)) => (Ok(answers), Some(from)),
                        Err(NoAnswer) => (Err(NoAnswer), None),
                    };
                }
                // The store and the owner come first. A later round asks the holder, and finds out if it is back.
                (Some(holder), _) if !again && fetcher.silent.contains(&holder.id, Instant::now()) => Err(NoAnswer),
                (Some(holder), _) => {
                    fetcher.ask_holder(&holder, &request, timeout, is_urgent && !again, on_delay).await
                }
                (None, _) => fetcher.ask_store(&request, bundled, timeout, again).await.map(|answer| vec![answer]),
            };
            (outcome, None)
        });
        self.flights.push(Flight { fetch, outcome: AbortOnDropHandle::new(outcome) });
    }

    fn land(&mut self, fetch: Fetch, (outcome, relay): Landed) -> Result<(), Vanished> {
        if let Some(merger) = fetch.holder.as_ref().filter(|_| !fetch.behind.is_empty()) {
            self.land_merged(merger, fetch.wants, outcome);
            return Ok(());
        }
        let holder = fetch.holder.as_ref().map(|holder| holder.id);
        let mut wants = fetch.wants.into_iter();
        match (outcome, holder) {
            (Ok(answers), _) => {
                let pace = if holder.is_some() { &mut self.pace } else { &mut self.store_pace };
                pace.note_reply(answers.iter().map(Answer::bytes).sum());
                for (answer, mut want) in answers.into_iter().zip(wants.by_ref()) {
                    if holder != Some(self.input.fetcher.me) {
                        self.input.observer.fetched(answer.bytes(), relay.as_ref().or(fetch.holder.as_ref()));
                    }
                    match (self.accept(answer, &mut want), holder) {
                        (true, _) => self.progress.advanced(want, holder.is_none(), &self.input.locations.borrow()),
                        (false, Some(_)) => self.progress.holder_lost(want.source()),
                        (false, None) => self.progress.store_failed(want.source(), true, self.now())?,
                    }
                }
                wants.for_each(|want| self.progress.resume(want.source()));
            }
            (Err(NoAnswer), Some(holder)) => {
                self.progress.holder_unreachable(holder, wants.map(|want| want.source()), self.now())
            }
            (Err(NoAnswer), None) => {
                wants.try_for_each(|want| self.progress.store_failed(want.source(), false, self.now()))?;
            }
        }
        Ok(())
    }

    fn land_merged(&mut self, merger: &Holder, wants: Vec<Want>, outcome: Outcome) {
        let Ok(answers) = outcome else {
            return self.progress.merger_unreachable(merger.id, wants.iter().map(Want::source));
        };
        let bytes = answers.iter().map(Answer::bytes).sum();
        self.pace.note_reply(bytes);
        self.input.observer.fetched(bytes, Some(merger));
        Optimization::MergedShuffle.record(1);
        let mut answers = answers.into_iter();
        let outcome = |mut want: Want| match answers.next().map(|answer| self.accept(answer, &mut want)) {
            Some(true) => FromMerger::Given(want),
            Some(false) => FromMerger::Lacking(want.source()),
            None => FromMerger::Unanswered(want.source()),
        };
        let outcomes = wants.into_iter().map(outcome).collect();
        self.progress.merger_answered(merger.id, outcomes, &self.input.locations.borrow());
    }

    /// Takes all of a piece or none of it.
    fn accept(&mut self, answer: Answer, want: &mut Want) -> bool {
        let Answer::Piece(piece) = answer else { return false };
        match piece.verify(Name::new(&self.input.query, want.output), want) {
            Ok(blocks) => {
                self.ready_size = blocks.iter().fold(self.ready_size, Size::with);
                self.ready.extend(blocks);
                true
            }
            Err(error) => {
                tracing::warn!(query = %self.input.query, output = %want.output, %error, "refused a piece");
                false
            }
        }
    }

    /// Returns when to report again, if there is anything to report.
    fn report(&mut self) -> Option<Instant> {
        if Instant::now() >= self.next_report {
            let misses = Some(self.progress.misses()).filter(|misses| !misses.is_empty())?;
            self.input.observer.missing(misses);
            self.next_report = Instant::now() + REPORT_EVERY;
        }
        Some(self.next_report)
    }

    fn set_blocked(&mut self, blocked: bool) {
        if std::mem::replace(&mut self.blocked, blocked) != blocked {
            self.input.observer.blocked(blocked);
        }
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.set_blocked(false);
    }
}

impl From<Vanished> for ShuffleError {
    fn from(Vanished(output): Vanished) -> Self {
        Self::Vanished(output)
    }
}

/// Never ready if there are no flights.
async fn first_landed(flights: &mut Vec<Flight>) -> (Fetch, Landed) {
    std::future::poll_fn(|context| {
        for position in 0..flights.len() {
            if let Poll::Ready(outcome) = flights[position].outcome.poll_unpin(context) {
                return Poll::Ready((flights.remove(position).fetch, outcome.unwrap_or((Err(NoAnswer), None))));
            }
        }
        Poll::Pending
    })
    .await
}
