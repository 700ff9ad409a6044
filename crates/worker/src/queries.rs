//! Carries out what the state machine decides about attempts and outputs, and tells the driver what came of it.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use datafusion::execution::memory_pool::MemoryPool;
use holdfast_exec::{SharedBuilds, read_ahead};
use holdfast_protocol::{
    AttemptId, ExpectedTask, Failure, Forecast, Generation, Holder, Lane, Launch, Miss, Output, QueryContext, QueryId,
    Read, RelayedList, Save, ShuffleLocations, StageId, TaskMetrics,
};
use holdfast_scan::{ReadAhead, Stash};
use holdfast_scheduler::MAX_SPILL_LEVEL;
use holdfast_sharing::{Priority, Ticket};
use holdfast_shuffle::{HeldOutput, Input, Locations, Observer, SaveError, SharedSpan, ShuffleError, save_together};
use tokio::sync::{mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::allowance::Allowance;
use crate::attempt::{Finished, Job, Runner};
use crate::compute::{Computation, STACK_BYTES};
use crate::health::Standstill;
use crate::memory::TaskPool;

/// What an attempt is taken to hold besides its footprint: the bytes that other threads have fetched for it.
const FETCHED_AHEAD_BYTES: usize = 16 << 20;
/// A query that has had no attempt here for this long, as when its result is paused, loses what its tasks had built.
const IDLE_AFTER: Duration = Duration::from_secs(5);

/// The number of these under way is bounded by the number of attempts and saves.
pub struct Event {
    pub query: QueryId,
    /// Tells a query that was forgotten from the same query launched again.
    visit: u64,
    pub kind: EventKind,
}

pub enum EventKind {
    Ended(AttemptId, Result<Box<Finished>, Failure>),
    Saved(Vec<AttemptId>, Result<Vec<Save>, SaveError>),
    Restored(AttemptId, Result<HeldOutput, ShuffleError>),
    /// A list of the stage's shuffle locations, unless its relay has failed.
    List(StageId, Option<Arc<ShuffleLocations>>),
    Missing(Vec<Miss>),
    Blocked(Wait, bool),
}

/// A read of one history of one stage.
type Wait = ((StageId, Generation), Read);

pub struct Queries {
    runner: Arc<Runner>,
    zone: Arc<str>,
    events: mpsc::UnboundedSender<Event>,
    queries: HashMap<QueryId, Query>,
    visits: u64,
    /// The tickets of running attempts and of those that have just ended, with the bytes that have been counted of each.
    counted: Vec<(Ticket, u64)>,
    /// What the threads of crashed attempts hold for good.
    leaked_bytes: usize,
}

struct Query {
    visit: u64,
    locations: HashMap<(StageId, Generation), watch::Sender<Locations>>,
    shared: Arc<SharedBuilds>,
    shared_pool: Arc<TaskPool>,
    last_busy: Instant,
    stash: Arc<Stash>,
    read_ahead: Option<ReadAhead>,
    running: HashMap<AttemptId, Running>,
    /// Saves and restores. The outputs of a bundle share theirs.
    transfers: HashMap<AttemptId, Arc<AbortOnDropHandle<()>>>,
    /// One for each reader that is blocked.
    waits: Vec<Wait>,
}

impl Query {
    fn shared_bytes_each(&self) -> usize {
        self.shared_pool.reserved() / self.running.len().max(1)
    }

    fn release_builds(&mut self) {
        dispose(std::mem::replace(&mut self.shared, Arc::new(SharedBuilds::new(self.shared_pool.clone()))));
    }
}

struct Running {
    computation: Computation,
    allowance: Arc<Allowance>,
    pool: Arc<TaskPool>,
    /// Its CPU time when that was last seen to have grown.
    progress: (u64, Instant),
    reads: Vec<Wait>,
    fetched: Arc<Fetched>,
    blocked_since: Option<Instant>,
    blocked_for: Duration,
}

/// By all of an attempt's readers.
#[derive(Default)]
struct Fetched {
    bytes: AtomicU64,
    cross_zone_bytes: AtomicU64,
}

impl Drop for Running {
    /// Aborting the task stops it only at its next yield.
    fn drop(&mut self) {
        self.pool.scope.cancel();
    }
}

impl Running {
    fn held_bytes(&self) -> usize {
        self.pool.footprint() + FETCHED_AHEAD_BYTES
    }

    /// `shared_bytes` is its part of what its query's attempts share.
    fn metrics(&self, shared_bytes: usize) -> TaskMetrics {
        let blocked = self.blocked_for + self.blocked_since.map_or(Duration::ZERO, |since| since.elapsed());
        let (blocked_us, fetched_bytes) = (blocked.as_micros() as u64, self.fetched.bytes.load(Relaxed));
        let cross_zone_bytes = self.fetched.cross_zone_bytes.load(Relaxed);
        let (paused_us, result_bytes) =
            (self.allowance.paused_for().as_micros() as u64, self.allowance.written_bytes());
        TaskMetrics {
            blocked_us,
            paused_us,
            result_bytes,
            fetched_bytes,
            cross_zone_bytes,
            peak_memory_bytes: (self.pool.peak_bytes() + shared_bytes) as u64,
            ..self.computation.metrics()
        }
    }
}

impl Queries {
    pub fn new(runner: Arc<Runner>, zone: Arc<str>) -> (Self, mpsc::UnboundedReceiver<Event>) {
        let (events, received) = mpsc::unbounded_channel();
        (
            Self { runner, zone, events, queries: HashMap::new(), visits: 0, counted: Vec::new(), leaked_bytes: 0 },
            received,
        )
    }

    pub fn set_zone(&mut self, zone: Arc<str>) {
        self.zone = zone;
    }

    pub fn start(&mut self, id: QueryId, launch: Launch) {
        let (runner, zone, reporter) = (self.runner.clone(), self.zone.clone(), self.reporter(&id));
        let (query, attempt) = (self.query(&id), launch.id);
        // A task's last try must not fail for what other stages have built.
        if launch.spill_level >= MAX_SPILL_LEVEL && query.running.is_empty() {
            query.release_builds();
        }
        let reads: Vec<Wait> = launch.inputs.iter().copied().zip(launch.task.reads.iter().cloned()).collect();
        let fetched = Arc::new(Fetched::default());
        let input = |(port, wait): (usize, &Wait)| Input {
            fetcher: runner.fetcher.clone(),
            query: id.clone(),
            stage: wait.0.0,
            read: wait.1.clone(),
            locations: query.locations.entry(wait.0).or_default().subscribe(),
            relays: launch.relays.get(port).cloned().flatten().map(Arc::new),
            observer: Arc::new(Watcher {
                reporter: reporter.clone(),
                wait: wait.clone(),
                zone: zone.clone(),
                fetched: fetched.clone(),
            }),
            is_urgent: launch.standing.lane != Lane::Long,
            sabotage: runner.sabotage,
        };
        let (inputs, pool) = (reads.iter().enumerate().map(input).collect(), runner.memory.pool(launch.spill_level));
        let allowance = Arc::new(Allowance::new(launch.allowed_result_bytes));
        let ticket = Ticket::new(Priority::of_attempt(&launch.context, launch.standing, attempt), launch.standing);
        let job = Job {
            query: id.clone(),
            scans: runner.scans.in_convoy(launch.task.scan_key),
            launch,
            ticket: ticket.clone(),
            allowance: allowance.clone(),
            inputs,
            pool: pool.clone(),
            shared: query.shared.clone(),
            stash: query.stash.clone(),
        };
        let work = async move { reporter.report(EventKind::Ended(attempt, runner.run(job).await.map(Box::new))) };
        self.counted.push((ticket.clone(), 0));
        let computation = self.runner.compute.spawn(ticket, Box::pin(work));
        let running = Running {
            computation,
            allowance,
            pool,
            progress: (0, Instant::now()),
            reads,
            fetched,
            blocked_since: None,
            blocked_for: Duration::ZERO,
        };
        self.query(&id).running.insert(attempt, running);
    }

    pub fn read_ahead(&mut self, id: &QueryId, context: &QueryContext, forecasts: &[Forecast]) {
        let stash = self.query(id).stash.clone();
        if stash.is_usable() {
            let ticket = Ticket::new(Priority::of_read_ahead(context), Default::default());
            let scans = self.runner.scans.with_stash(stash).with_ticket(ticket.clone());
            self.counted.push((ticket, 0));
            let peer_cache = self.runner.peer_cache.clone();
            let cache_peers = |task: &ExpectedTask| peer_cache.cache_peers(context.class, &task.cache_peers);
            // What is wrong with a forecast is wrong with its tasks too, and they will say so.
            self.query(id).read_ahead = read_ahead(&scans, forecasts, cache_peers).ok();
        }
    }

    pub fn skip_read_ahead(&self, id: &QueryId, affinity: u64) {
        if let Some(read_ahead) = self.queries.get(id).and_then(|query| query.read_ahead.as_ref()) {
            read_ahead.skip(affinity);
        }
    }

    /// Holds the output of an attempt that is still wanted, and returns its report.
    pub fn finish(&mut self, id: &QueryId, Finished { mut report, held }: Finished) -> Option<Output> {
        let query = self.queries.get_mut(id)?;
        let (shared_bytes, running) = (query.shared_bytes_each(), query.running.remove(&report.id)?);
        let TaskMetrics { scanned_bytes, reused_bytes, spilled_bytes, .. } = report.metrics;
        report.metrics = TaskMetrics { scanned_bytes, reused_bytes, spilled_bytes, ..running.metrics(shared_bytes) };
        if let Some(held) = held {
            self.runner.outputs.hold(id, report.id, held);
        }
        Some(report)
    }

    /// Returns whether the attempt was running.
    pub fn stop(&mut self, id: &QueryId, attempt: AttemptId) -> bool {
        self.queries.get_mut(id).is_some_and(|query| query.running.remove(&attempt).is_some())
    }

    pub fn discard(&mut self, id: &QueryId, attempt: AttemptId) {
        self.stop(id, attempt);
        self.end_transfer(id, attempt);
        if let Some(output) = self.runner.outputs.remove(id, attempt) {
            dispose(output);
        }
    }

    pub fn forget(&mut self, id: &QueryId) {
        if let Some(Query { shared, stash, .. }) = self.queries.remove(id) {
            dispose((shared, stash, self.runner.outputs.remove_query(id)));
        }
    }

    pub fn patch(&mut self, id: &QueryId, locations: &Arc<ShuffleLocations>) {
        let watched = self.query(id).locations.entry((locations.stage, locations.history)).or_default();
        watched.send_modify(|known| known.apply(locations));
        self.runner.outputs.lists.keep(id, locations.clone());
    }

    pub fn fetch_locations(&mut self, id: &QueryId, list: RelayedList) {
        let (fetcher, reporter) = (self.runner.fetcher.clone(), self.reporter(id));
        tokio::spawn(async move {
            reporter.report(EventKind::List(list.stage, fetcher.fetch_list(&reporter.query, &list).await));
        });
    }

    pub fn demote(&self, id: &QueryId) {
        let running = self.queries.get(id).into_iter().flat_map(|query| query.running.values());
        running.for_each(|running| running.computation.ticket().demote());
    }

    pub fn allow(&self, id: &QueryId, attempt: AttemptId, result_bytes: u64) {
        if let Some(running) = self.queries.get(id).and_then(|query| query.running.get(&attempt)) {
            running.allowance.raise_to(result_bytes);
        }
    }

    pub fn cool(&self, id: &QueryId, stage: StageId) {
        self.runner.outputs.cool(id, stage);
    }

    pub fn save(&mut self, id: &QueryId, reports: Vec<Output>) {
        let attempts: Vec<_> = reports.iter().map(|report| report.id).collect();
        let held = attempts.iter().map(|&attempt| self.runner.outputs.get(id, attempt));
        let outputs = reports.into_iter().zip(held).collect();
        let (store, reporter, saved) = (self.runner.store.clone(), self.reporter(id), attempts.clone());
        let task = Arc::new(AbortOnDropHandle::new(tokio::spawn(async move {
            reporter.report(EventKind::Saved(saved, save_together(store, &reporter.query, outputs).await));
        })));
        self.query(id).transfers.extend(attempts.into_iter().map(|attempt| (attempt, task.clone())));
    }

    pub fn restore(&mut self, id: &QueryId, saves: Vec<Save>, partitions: u32) {
        let span = Arc::new(SharedSpan::of(&saves));
        for save in saves {
            let (fetcher, reporter, span) = (self.runner.fetcher.clone(), self.reporter(id), span.clone());
            let task = tokio::spawn(async move {
                let outcome = fetcher.restore_from(&span, &reporter.query, save, partitions).await;
                reporter.report(EventKind::Restored(save.id, outcome));
            });
            self.query(id).transfers.insert(save.id, Arc::new(AbortOnDropHandle::new(task)));
        }
    }

    pub fn hold(&self, id: &QueryId, attempt: AttemptId, output: HeldOutput) {
        self.runner.outputs.hold(id, attempt, output);
    }

    /// Returns whether the output was being saved or restored.
    pub fn end_transfer(&mut self, id: &QueryId, attempt: AttemptId) -> bool {
        self.queries.get_mut(id).is_some_and(|query| query.transfers.remove(&attempt).is_some())
    }

    pub fn is_current(&self, event: &Event) -> bool {
        self.queries.get(&event.query).is_some_and(|query| query.visit == event.visit)
    }

    pub fn note_wait(&mut self, id: &QueryId, wait: Wait, blocked: bool) {
        let waits = &mut self.query(id).waits;
        match waits.iter().position(|known| *known == wait) {
            Some(position) if !blocked => drop(waits.swap_remove(position)),
            _ => waits.push(wait),
        }
    }

    /// The attempts that have become blocked, or have ceased to be.
    ///
    /// An attempt is blocked if any reader of one of its reads is, its own or not: the tasks of a broadcast join wait
    /// for one of them to build the table, and must not keep the rebuild from getting a slot.
    pub fn blocking_changes(&mut self, id: &QueryId) -> Vec<(AttemptId, bool)> {
        let Some(Query { running, waits, .. }) = self.queries.get_mut(id) else { return Vec::new() };
        let change = |(attempt, running): (&AttemptId, &mut Running)| {
            let blocked = running.reads.iter().any(|read| waits.contains(read));
            match (running.blocked_since, blocked) {
                (None, true) => running.blocked_since = Some(Instant::now()),
                (Some(since), false) => {
                    (running.blocked_since, running.blocked_for) = (None, running.blocked_for + since.elapsed())
                }
                _ => return None,
            }
            Some((*attempt, blocked))
        };
        running.iter_mut().filter_map(change).collect()
    }

    /// With the memory that each holds, and its part of what its query's attempts share.
    pub fn progress(&self) -> impl Iterator<Item = (&QueryId, AttemptId, TaskMetrics, u64)> {
        self.queries.iter().flat_map(|(id, query)| {
            query.running.iter().map(move |(&attempt, running)| {
                let held_bytes = running.held_bytes() + query.shared_pool.footprint() / query.running.len();
                (id, attempt, running.metrics(query.shared_bytes_each()), held_bytes as u64)
            })
        })
    }

    pub fn release_idle_builds(&mut self) {
        self.runner.outputs.release_idle_copies();
        let now = Instant::now();
        for query in self.queries.values_mut() {
            if !query.running.is_empty() {
                query.last_busy = now;
            } else if now - query.last_busy >= IDLE_AFTER && query.shared_pool.footprint() > 0 {
                query.last_busy = now;
                query.release_builds();
            }
        }
    }

    /// What attempts have read from the store and written to it since the last call.
    pub fn take_store_bytes(&mut self) -> u64 {
        let mut more = 0;
        self.counted.retain_mut(|(ticket, counted)| {
            let (is_in_use, bytes) = (ticket.is_shared(), ticket.own_store_bytes());
            more += bytes - std::mem::replace(counted, bytes);
            is_in_use
        });
        more
    }

    pub fn is_queueing_for_store(&self) -> bool {
        self.runner.scans.fetch_pressure().waiting_bytes > 0 || self.runner.uploads.is_full()
    }

    pub fn take_was_read(&self) -> bool {
        self.runner.outputs.take_was_read()
    }

    pub fn is_memory_short(&self) -> bool {
        self.runner.memory.is_short()
    }

    pub fn running(&self) -> usize {
        self.queries.values().map(|query| query.running.len()).sum()
    }

    /// The attempt that holds the most memory, and how much.
    pub fn largest(&self) -> Option<(QueryId, AttemptId, usize)> {
        let (id, attempt, running) = self.attempts().max_by_key(|(.., running)| running.pool.footprint())?;
        Some((id.clone(), attempt, running.pool.footprint()))
    }

    /// The attempt whose scope is at this address.
    pub fn in_scope(&self, address: usize) -> Option<(QueryId, AttemptId)> {
        let (id, attempt, _) = self.attempts().find(|(.., it)| std::ptr::from_ref(&it.pool.scope).addr() == address)?;
        Some((id.clone(), attempt))
    }

    /// A thread has crashed, in this attempt unless that had been stopped already.
    pub fn note_leak(&mut self, attempt: Option<&(QueryId, AttemptId)>) {
        let running = attempt.and_then(|(id, attempt)| self.queries.get(id)?.running.get(attempt));
        self.leaked_bytes += STACK_BYTES + running.map_or(0, |running| running.pool.footprint());
        let struck = self.queries.iter().filter(|(id, _)| attempt.is_none_or(|(culprit, _)| culprit == *id));
        struck.for_each(|(_, query)| query.shared.abandon_unfinished());
    }

    pub fn has_leaked_much(&self) -> bool {
        self.leaked_bytes > self.runner.memory.limit_bytes() / 3
    }

    pub fn longest_standstill(&mut self) -> Standstill {
        let (now, mut longest) = (Instant::now(), Standstill::default());
        for running in self.queries.values_mut().flat_map(|query| query.running.values_mut()) {
            let ticket = running.computation.ticket();
            if ticket.cpu_us() > running.progress.0 || running.allowance.is_paused() {
                running.progress = (ticket.cpu_us(), now);
            }
            longest.of_any = longest.of_any.max(now - running.progress.1);
            if ticket.is_awaiting_store() {
                longest.on_store = longest.on_store.max(now - running.progress.1);
            }
        }
        longest
    }

    /// Whether other queries hold so much of the memory that this one might fit without them.
    pub fn is_crowded(&self, id: &QueryId) -> bool {
        let others = self.queries.iter().filter(|(other, _)| *other != id).map(|(_, query)| query);
        let attempts = |query: &Query| query.running.values().map(Running::held_bytes).sum::<usize>();
        let held_bytes: usize = others.map(|query| query.shared_pool.footprint() + attempts(query)).sum();
        held_bytes > self.runner.memory.limit_bytes() / 4
    }

    fn attempts(&self) -> impl Iterator<Item = (&QueryId, AttemptId, &Running)> {
        self.queries.iter().flat_map(|(id, query)| query.running.iter().map(move |(attempt, it)| (id, *attempt, it)))
    }

    fn query(&mut self, id: &QueryId) -> &mut Query {
        self.queries.entry(id.clone()).or_insert_with(|| {
            self.visits += 1;
            let shared_pool = self.runner.memory.pool(0);
            Query {
                visit: self.visits,
                locations: HashMap::new(),
                shared: Arc::new(SharedBuilds::new(shared_pool.clone())),
                shared_pool,
                last_busy: Instant::now(),
                stash: self.runner.scans.new_stash(),
                read_ahead: None,
                running: HashMap::new(),
                transfers: HashMap::new(),
                waits: Vec::new(),
            }
        })
    }

    fn reporter(&mut self, id: &QueryId) -> Reporter {
        Reporter { query: id.clone(), visit: self.query(id).visit, events: self.events.clone() }
    }
}

/// Freeing gigabytes and deleting files take long enough to delay a heartbeat.
fn dispose(garbage: impl Send + 'static) {
    tokio::task::spawn_blocking(|| drop(garbage));
}

#[derive(Clone)]
struct Reporter {
    query: QueryId,
    visit: u64,
    events: mpsc::UnboundedSender<Event>,
}

impl Reporter {
    fn report(&self, kind: EventKind) {
        // Nobody listens once the worker is leaving.
        let _ = self.events.send(Event { query: self.query.clone(), visit: self.visit, kind });
    }
}

struct Watcher {
    reporter: Reporter,
    wait: Wait,
    zone: Arc<str>,
    fetched: Arc<Fetched>,
}

impl Observer for Watcher {
    fn fetched(&self, bytes: u64, from: Option<&Holder>) {
        self.fetched.bytes.fetch_add(bytes, Relaxed);
        if from.is_some_and(|holder| holder.zone != self.zone) {
            self.fetched.cross_zone_bytes.fetch_add(bytes, Relaxed);
        }
    }

    fn missing(&self, misses: Vec<Miss>) {
        self.reporter.report(EventKind::Missing(misses));
    }

    fn blocked(&self, blocked: bool) {
        self.reporter.report(EventKind::Blocked(self.wait.clone(), blocked));
    }
}
