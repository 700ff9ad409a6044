//! The one task that owns the scheduler.
//!
//! Everything reaches it through an inbox. It takes all that is waiting, tells the scheduler, and only then asks what
//! to do, so that under load one round of decisions serves many events. It never waits: whatever an action needs of
//! the ledger or the planner is done by another task, which posts the answer to the inbox.

mod commit;
mod crash;
mod effects;
mod encoding;
mod files;
mod links;
mod recorded_cancel;
mod search;

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub use commit::{Commits, Try, lock};
use crash::LONGEST_LAST_WORDS;
pub use crash::watch_for_crashes;
pub use effects::{Effects, StepMemory, report_end};
use holdfast_ledger::{Clock, Found, Steady};
use holdfast_net::clock::wall_us;
use holdfast_planner::Fleet;
use holdfast_protocol::{
    AttemptId, Class, Envelope, Epoch, Forecast, Listing, NodeId, Output, PlanStep, QueryError, QueryId, QueryLog,
    ToCoordinator,
};
use holdfast_scheduler::owner::{Action, AppendOutcome, CommitOutcome, NodeState, Refusal, Scheduler, Shape};
use holdfast_scheduler::peers::Company;
use holdfast_scheduler::{Skew, Time};
use links::{Links, Outbox};
pub use search::StoreSearch;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{MissedTickBehavior, timeout};

use crate::directory::Directory;
use crate::live_memory::Room;

/// Senders wait when it is full, which in the end slows the workers' reports.
const INBOX_EVENTS: usize = 16_384;
const EVENTS_PER_ROUND: usize = 2048;
const TICK: Duration = Duration::from_millis(50);
/// A tick visits every query. With more than these it comes less often, so that a backlog does not slow its own work.
const QUERIES_PER_TICK: usize = 256;
const LONGEST_TICK: Duration = Duration::from_millis(200);

type Inspection = Box<dyn FnOnce(&mut Engine, Time) + Send>;

enum Event {
    Connected { worker: NodeId, session: u64, outbox: Outbox },
    Message { worker: NodeId, envelope: Envelope<ToCoordinator> },
    Disconnected { worker: NodeId, session: u64 },
    Accepted(Arc<QueryLog>, Vec<Forecast>, Room),
    Follower(Arc<QueryLog>, Vec<Forecast>, Room),
    Unfollowed(QueryId),
    Orphan(Arc<QueryLog>, Room),
    LogRead(Arc<QueryLog>),
    Expired(QueryId),
    Abandoned(QueryId),
    EndedByAnother(QueryId),
    Listed { query: QueryId, listing: Listing },
    Read { query: QueryId, reports: Vec<(AttemptId, Option<Output>)> },
    SearchFailed(QueryId),
    FilesTried { query: QueryId, attempt: AttemptId, are_readable: bool },
    Appended { query: QueryId, position: u32, outcome: AppendOutcome },
    Planned { query: QueryId, step: u32, result: Result<PlanStep, QueryError> },
    Noted { query: QueryId, epoch: Epoch, note: Bytes },
    Committed { query: QueryId, epoch: Epoch, outcome: CommitOutcome },
    Reader { query: QueryId, page: u64 },
    Peers(Company),
    Notice,
    Inspect(Inspection),
}

/// A handle on the task.
#[derive(Clone)]
pub struct Driver {
    inbox: mpsc::Sender<Event>,
    /// What its links are told besides the scheduler's messages.
    pub directory: Directory,
}

/// The task itself, not yet running.
pub struct Engine {
    scheduler: Scheduler,
    inbox: mpsc::Receiver<Event>,
    links: Links,
    /// Of the queries that the scheduler has.
    rooms: HashMap<QueryId, Room>,
    clock: Clock,
    /// Kept until the next tick, or until the scheduler's counts of workers and slots are no longer these.
    listed_fleet: Option<([u32; 2], Fleet)>,
}

impl Driver {
    pub fn new(scheduler: Scheduler, clock: Clock) -> (Self, Engine) {
        let (sender, inbox) = mpsc::channel(INBOX_EVENTS);
        (
            Self { inbox: sender, directory: Directory::default() },
            Engine { scheduler, inbox, links: Links::default(), rooms: HashMap::new(), clock, listed_fleet: None },
        )
    }

    async fn post(&self, event: Event) {
        // The task ends only when the node does.
        let _ = self.inbox.send(event).await;
    }

    /// This node has just written the query's acceptance.
    pub async fn accepted(&self, log: Arc<QueryLog>, forecasts: Vec<Forecast>, room: Room) {
        self.post(Event::Accepted(log, forecasts, room)).await;
    }

    /// Like `accepted`, for a query that is not to start before `unfollowed`.
    pub async fn accepted_follower(&self, log: Arc<QueryLog>, forecasts: Vec<Forecast>, room: Room) {
        self.post(Event::Follower(log, forecasts, room)).await;
    }

    pub async fn unfollowed(&self, query: QueryId) {
        self.post(Event::Unfollowed(query)).await;
    }

    pub async fn take_over(&self, log: Arc<QueryLog>, room: Room) {
        self.post(Event::Orphan(log, room)).await;
    }

    /// What a fresh read of the ledger found of a query that this node may own.
    pub async fn log_read(&self, query: &QueryId, found: Found) {
        self.post(match found {
            Found::Query(reading) => Event::LogRead(reading.log),
            Found::Expired { .. } | Found::Nothing => Event::Expired(query.clone()),
        })
        .await;
    }

    /// This node has appended to the log without its scheduler.
    pub async fn log_grown(&self, log: Arc<QueryLog>) {
        self.post(Event::LogRead(log)).await;
    }

    /// The query was started before it was in the ledger, and may or may not have got there.
    pub async fn abandon(&self, query: &QueryId) {
        self.post(Event::Abandoned(query.clone())).await;
    }

    /// The query's end is in the ledger, and its owner may never tell the workers.
    pub async fn stop_everywhere(&self, query: &QueryId) {
        self.post(Event::EndedByAnother(query.clone())).await;
    }

    /// A client has asked for this page.
    pub async fn reader_at(&self, query: QueryId, page: u64) {
        self.post(Event::Reader { query, page }).await;
    }

    pub async fn peers_seen(&self, company: Company) {
        self.post(Event::Peers(company)).await;
    }

    pub async fn notice(&self) {
        self.post(Event::Notice).await;
    }

    /// Looks at the scheduler once it has handled all that this caller has posted.
    pub async fn inspect<T: Send + 'static>(&self, look: impl FnOnce(&Scheduler, Time) -> T + Send + 'static) -> T {
        self.ask(|engine, now| look(&engine.scheduler, now)).await
    }

    /// The fleet to plan a new query for, unless that is refused.
    pub async fn admit(&self, id: QueryId, class: Class, user: String, shape: Shape) -> Result<Fleet, Refusal> {
        self.ask(move |engine, _| {
            engine.scheduler.handle_arrival(&id, class, &user, shape).map_or_else(|| Ok(engine.fleet()), Err)
        })
        .await
    }

    /// Counts a planned query as backlog, unless it is refused.
    pub async fn admit_work(&self, id: QueryId, class: Class, user: String, shape: Shape) -> Result<(), Refusal> {
        self.ask(move |engine, _| engine.scheduler.handle_submission(&id, class, &user, shape).map_or(Ok(()), Err))
            .await
    }

    async fn ask<T: Send + 'static>(&self, look: impl FnOnce(&mut Engine, Time) -> T + Send + 'static) -> T {
        let (reply, answer) = oneshot::channel();
        self.post(Event::Inspect(Box::new(|engine, now| drop(reply.send(look(engine, now)))))).await;
        match answer.await {
            Ok(answer) => answer,
            Err(_) => std::future::pending().await,
        }
    }
}

impl Engine {
    pub async fn run(mut self, effects: Arc<Effects>) {
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut events = Vec::with_capacity(EVENTS_PER_ROUND);
        let in_hand = self.scheduler.in_hand();
        loop {
            let ticked = tokio::select! {
                _ = self.inbox.recv_many(&mut events, EVENTS_PER_ROUND) => false,
                _ = ticks.tick() => true,
            };
            let round = || crash::run_for(&in_hand, || self.round(ticked, &mut events, &effects));
            if let Err(panic) = catch_unwind(AssertUnwindSafe(round)) {
                // What the scheduler knows may be half changed, so the node must end all the same.
                if let Some(query) = in_hand.get() {
                    let _ = timeout(LONGEST_LAST_WORDS, effects.blame(&query)).await;
                }
                resume_unwind(panic);
            }
            if ticked && let periods @ 2.. = self.scheduler.owned().len().div_ceil(QUERIES_PER_TICK) {
                ticks.reset_after(LONGEST_TICK.min(TICK * periods as u32));
            }
        }
    }

    fn round(&mut self, ticked: bool, events: &mut Vec<Event>, effects: &Arc<Effects>) {
        let (started, steady) = (std::time::Instant::now(), self.clock.steady());
        let now = steady.now.into();
        let Steady { lead, hurried, lease, .. } = steady;
        self.scheduler.handle_clock(steady.started.into(), Skew { lead, hurried, lease, wall_us: wall_us() });
        if ticked {
            self.listed_fleet = None;
            self.scheduler.handle_tick(now);
            self.rooms.retain(|query, _| self.scheduler.owns(query));
        }
        let inspections: Vec<Inspection> = events.drain(..).filter_map(|event| self.handle(now, event)).collect();
        for action in self.scheduler.poll(now) {
            self.perform(action, effects);
        }
        inspections.into_iter().for_each(|look| look(self, now));
        effects.metrics.round_finished(started.elapsed());
    }

    /// What the planner may count on. To list thousands of workers for each query would take much of this task's time.
    fn fleet(&mut self) -> Fleet {
        let counts = [self.scheduler.active_workers(), self.scheduler.total_slots()];
        self.listed_fleet.take_if(|(listed_at, _)| *listed_at != counts);
        self.listed_fleet.get_or_insert_with(|| (counts, list_fleet(&self.scheduler))).1
    }

    /// Hands an inspection back, to be made when the round's decisions have been.
    fn handle(&mut self, now: Time, event: Event) -> Option<Inspection> {
        let scheduler = &mut self.scheduler;
        match event {
            Event::Connected { worker, session, outbox } => self.links.open(worker, session, outbox),
            Event::Message { worker, envelope } => scheduler.handle_message(now, worker, envelope),
            Event::Disconnected { worker, session } => {
                self.links.close(worker, session);
                scheduler.handle_disconnected(now, worker, session);
            }
            Event::Accepted(log, forecasts, room) => {
                self.rooms.insert(log.id.clone(), room);
                scheduler.handle_accepted(now, Arc::unwrap_or_clone(log), forecasts);
            }
            Event::Follower(log, forecasts, room) => {
                self.rooms.insert(log.id.clone(), room);
                scheduler.handle_follower(now, Arc::unwrap_or_clone(log), forecasts);
            }
            Event::Unfollowed(query) => scheduler.handle_unfollowed(now, &query),
            Event::Orphan(log, room) => {
                self.rooms.insert(log.id.clone(), room);
                scheduler.handle_orphan(now, Arc::unwrap_or_clone(log));
            }
            Event::LogRead(log) => scheduler.handle_log(now, &log),
            Event::Expired(query) => scheduler.handle_expired(now, &query),
            Event::Abandoned(query) => scheduler.handle_abandoned(now, &query),
            Event::EndedByAnother(query) => scheduler.handle_ended_by_another(now, &query),
            Event::Listed { query, listing } => scheduler.handle_listed(now, &query, listing),
            Event::Read { query, reports } => scheduler.handle_read(now, &query, reports),
            Event::FilesTried { query, attempt, are_readable } => {
                scheduler.handle_files_tried(now, &query, attempt, are_readable)
            }
            Event::SearchFailed(query) => scheduler.handle_search_failed(now, &query),
            Event::Appended { query, position, outcome } => scheduler.handle_appended(now, &query, position, outcome),
            Event::Planned { query, step, result } => {
                let room = self.rooms.get_mut(&query);
                let result = result.and_then(|next| room.map_or(Ok(()), |room| room.grow(&next)).map(|()| next));
                scheduler.handle_planned(now, &query, step, result);
            }
            Event::Noted { query, epoch, note } => scheduler.handle_noted(now, &query, epoch, note),
            Event::Committed { query, epoch, outcome } => scheduler.handle_committed(now, &query, epoch, outcome),
            Event::Reader { query, page } => scheduler.handle_reader(now, &query, page),
            Event::Peers(company) => scheduler.handle_peers(now, &company),
            Event::Notice => scheduler.handle_notice(now),
            Event::Inspect(look) => return Some(look),
        }
        None
    }

    fn perform(&mut self, action: Action, effects: &Arc<Effects>) {
        let effects = || effects.clone();
        match action {
            Action::Send { worker, envelope } => self.links.send(worker, envelope),
            Action::Disconnect { worker, session } => self.links.close(worker, session),
            Action::Append { query, position, record } => drop(tokio::spawn(effects().append(query, position, record))),
            Action::ReadLog { query } => drop(tokio::spawn(effects().read_log(query))),
            Action::ListSaved { query } => drop(tokio::spawn(effects().list_saved(query))),
            Action::ReadSaved { query, outputs } => drop(tokio::spawn(effects().read_saved(query, outputs))),
            Action::TryFiles { query, attempt, splits } => {
                drop(tokio::spawn(effects().try_files(query, attempt, splits)))
            }
            Action::Plan { query, step, plan, progress, finished } => {
                let fleet = self.fleet();
                tokio::spawn(effects().plan(query, step, plan, progress, finished, fleet));
            }
            Action::Commit { query, epoch, progress } => {
                tokio::spawn(effects().commit(query, epoch, progress));
            }
            Action::Ended { query, profile } => drop(tokio::spawn(effects().retire(query, profile))),
        }
    }
}

fn list_fleet(scheduler: &Scheduler) -> Fleet {
    let workers = scheduler.workers();
    let active = workers.iter().filter(|worker| worker.state == NodeState::Active).map(|worker| &worker.info);
    Fleet {
        workers: active.clone().count() as u32,
        slots: active.clone().map(|info| info.slots).sum(),
        slot_memory_bytes: active.map(|info| info.memory_bytes / u64::from(info.slots.max(1))).min().unwrap_or(0),
        store_is_contended: scheduler.store_is_contended(),
    }
}
