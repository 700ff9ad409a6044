//! The scheduler of one coordinator: the queries that it owns, on the workers that all coordinators share.
//!
//! Feed it any number of events, then call [`Scheduler::poll`] once and carry out the actions in order. Most of the
//! work happens in `poll`, so a batch of events costs little more than one.

mod action;
mod admission;
mod attribution;
mod bursts;
mod capacity;
mod convoys;
mod dispatch;
mod fleet;
mod health;
mod history;
mod intake;
mod losses;
mod owned;
mod placement;
mod pressure;
mod query;
mod quotas;
mod relay;
mod reports;
mod settings;
mod store_rate;
mod unowned;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_protocol::{
    AttemptId, Epoch, Forecast, Lane, Listing, NodeId, Output, PlanStep, Profile, QueryError, QueryId, QueryLog, Risk,
    Sickness,
};

pub use self::action::{Action, AppendOutcome, CommitOutcome, CommitProgress, NodeState, QueryView, WorkerView};
use self::admission::{Accounts, Admission};
use self::convoys::Convoys;
use self::dispatch::RunQueue;
use self::fleet::Fleet;
use self::health::Monitor;
use self::history::History;
pub use self::history::Shape;
pub use self::intake::Refusal;
use self::losses::Losses;
pub use self::owned::InHand;
use self::owned::Owned;
use self::pressure::Pressure;
pub use self::query::Round;
use self::query::{Query, Standing};
use self::quotas::Quotas;
use self::relay::Relay;
pub use self::settings::Settings;
use self::store_rate::StoreRate;
use self::unowned::Inquiries;
use crate::budget::{Pacer, Shares};
use crate::{Counters, Event, Sabotage, Skew, Time};

/// A gap between two events that only a pause of this process explains, given that ticks come every 50 ms.
const OWN_PAUSE: Duration = Duration::from_millis(700);
const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// With fewer, a new query is unlikely to find another that wants the same bytes.
const CROWD_OF_QUERIES: usize = 3;

/// What all of a coordinator's queries work with.
#[derive(Debug)]
struct Shared {
    me: NodeId,
    now: Time,
    started: Time,
    skew: Skew,
    /// When a worker last said hello.
    last_arrival: Time,
    /// This node has a notice, so its successors must be able to carry on from the ledger at any moment.
    leaving: bool,
    settings: Settings,
    fleet: Fleet,
    store_rate: StoreRate,
    convoys: Convoys,
    history: History,
    monitor: Monitor,
    pressure: Pressure,
    quotas: Quotas,
    losses: Losses,
    rebuilds: Pacer,
    shares: Shares,
    counters: Counters,
}

impl Shared {
    fn act(&mut self, action: Action) {
        self.fleet.outbox.push(action);
    }
}

#[derive(Debug)]
pub struct Scheduler {
    shared: Shared,
    queries: Owned,
    /// By class.
    admissions: [Admission; 2],
    accounts: Accounts,
    run_queue: RunQueue,
    /// Queries that something has happened to since the last poll.
    stirred: BTreeSet<QueryId>,
    just_claimed: Vec<QueryId>,
    inquiries: Inquiries,
    relay: Relay,
    /// Numbers the claims and the requests for inventories, so that an answer can be matched to its request.
    round: u64,
    reviewed: Time,
    backlog_reviewed: Time,
    /// Until when the queries that wait for a place are offered to the peers.
    offers_queue_until: Time,
    first_to_tick: usize,
}

impl Scheduler {
    pub fn new(me: NodeId, settings: Settings, now: Time) -> Self {
        let shared = Shared {
            me,
            now,
            started: now,
            skew: Skew::default(),
            last_arrival: now,
            leaving: false,
            fleet: Fleet::new(me),
            store_rate: StoreRate::default(),
            convoys: Convoys::default(),
            history: History::default(),
            monitor: Monitor::default(),
            pressure: Pressure::default(),
            quotas: Quotas::default(),
            losses: Losses::new(now),
            rebuilds: Pacer::default(),
            shares: Shares::of(settings.recovery_bytes_per_s, 0, 0),
            settings,
            counters: Counters::default(),
        };
        Self {
            shared,
            queries: Owned::default(),
            admissions: Default::default(),
            accounts: Accounts::default(),
            run_queue: RunQueue::default(),
            stirred: BTreeSet::new(),
            just_claimed: Vec::new(),
            inquiries: Inquiries::default(),
            relay: Relay::default(),
            round: 0,
            reviewed: now,
            backlog_reviewed: now,
            offers_queue_until: now,
            first_to_tick: 0,
        }
    }

    /// Says when this node first reached the ledger, and how `now` has strayed since.
    pub fn handle_clock(&mut self, started: Time, skew: Skew) {
        (self.shared.started, self.shared.skew) = (started, skew);
    }

    /// Starts a query whose acceptance this node has just written. Call it once at most for a query: attempts are
    /// numbered from memory, so running an epoch a second time would use their names again.
    pub fn handle_accepted(&mut self, now: Time, log: QueryLog, forecasts: Vec<Forecast>) {
        self.set_time(now);
        if log.owner == self.shared.me && log.ending.is_none() && !self.owns(&log.id) {
            self.queries.in_hand.set(Some(log.id.clone()));
            self.insert(Query::accepted(&self.shared, log, forecasts));
        }
    }

    /// Like [`Self::handle_accepted`], but the query does not start before [`Self::handle_unfollowed`]. Until then it is
    /// like any queued query: it can pass its time limit, be ended by another, or be taken over and run there.
    pub fn handle_follower(&mut self, now: Time, log: QueryLog, forecasts: Vec<Forecast>) {
        let (id, context, was_owned) = (log.id.clone(), log.acceptance.context.clone(), self.owns(&log.id));
        self.handle_accepted(now, log, forecasts);
        if !was_owned && self.owns(&id) {
            self.admissions[context.class as usize].follow(id, &context, &mut self.accounts);
        }
    }

    /// The query gets no other's result, and joins the queue.
    pub fn handle_unfollowed(&mut self, now: Time, id: &QueryId) {
        self.set_time(now);
        if let Some(context) = self.queries.get(id).map(Query::context) {
            self.admissions[context.class as usize].unfollow(id, context);
        }
    }

    /// Tries to take the query over. The claim fails harmlessly if the log has grown since it was read.
    pub fn handle_orphan(&mut self, now: Time, log: QueryLog) {
        self.set_time(now);
        if log.ending.is_none() && !self.owns(&log.id) {
            self.round += 1;
            self.queries.in_hand.set(Some(log.id.clone()));
            self.insert(Query::claiming(&self.shared, log, self.round));
        }
    }

    /// Takes note of a fresh read of a query's log, in which it may have ended or moved.
    pub fn handle_log(&mut self, now: Time, log: &QueryLog) {
        self.set_time(now);
        if log.ending.is_some() {
            self.answer_inquiry(&log.id);
        }
        let Some(query) = self.queries.get(&log.id) else { return };
        if Sabotage::Fencing.is_on(self.shared.settings.sabotage) && log.owner != self.shared.me {
            return;
        }
        // After a long enough absence, the id may have been forgotten and given to another query.
        let is_namesake = log.acceptance.context.ledger_time_us != query.context().ledger_time_us;
        if log.ending.is_some() {
            self.end(&log.id);
        } else if is_namesake || query.is_superseded_by(log) {
            self.disown(&log.id);
        }
    }

    /// The ledger has no log of the query any more: it ended under another owner, and has expired since.
    pub fn handle_expired(&mut self, now: Time, id: &QueryId) {
        self.set_time(now);
        self.answer_inquiry(id);
        self.end(id);
    }

    /// Lets go of a query as if a peer had taken it. If the ledger turns out to have it, it is an orphan.
    pub fn handle_abandoned(&mut self, now: Time, id: &QueryId) {
        self.set_time(now);
        self.disown(id);
    }

    pub fn handle_appended(&mut self, now: Time, id: &QueryId, position: u32, outcome: AppendOutcome) {
        self.set_time(now);
        match self.with_query(id, |query, shared| query.handle_appended(shared, position, outcome)) {
            Some(Standing::Claimed) => self.just_claimed.push(id.clone()),
            Some(Standing::Ended) => self.end(id),
            Some(Standing::Unchanged) | None => {}
        }
    }

    pub fn handle_planned(&mut self, now: Time, id: &QueryId, step: u32, result: Result<PlanStep, QueryError>) {
        self.set_time(now);
        self.with_query(id, |query, shared| query.handle_planned(shared, step, result));
    }

    pub fn handle_committed(&mut self, now: Time, id: &QueryId, epoch: Epoch, outcome: CommitOutcome) {
        self.set_time(now);
        if self.queries.get(id).is_some_and(|query| query.epoch() == epoch) {
            self.with_query(id, |query, shared| query.handle_committed(shared, outcome));
        }
    }

    /// The try that is under way wants this in the log, and reads that until it is there.
    pub fn handle_noted(&mut self, now: Time, id: &QueryId, epoch: Epoch, note: bytes::Bytes) {
        self.set_time(now);
        if self.queries.get(id).is_some_and(|query| query.epoch() == epoch) {
            self.with_query(id, |query, _| query.handle_noted(note));
        }
    }

    pub fn handle_listed(&mut self, now: Time, id: &QueryId, listing: Listing) {
        self.set_time(now);
        self.with_query(id, |query, shared| query.handle_listed(shared, listing));
    }

    /// Each output comes with its report, unless the store has none that is intact.
    pub fn handle_read(&mut self, now: Time, id: &QueryId, reports: Vec<(AttemptId, Option<Output>)>) {
        self.set_time(now);
        self.with_query(id, |query, shared| query.handle_read(shared, reports));
    }

    pub fn handle_search_failed(&mut self, now: Time, id: &QueryId) {
        self.set_time(now);
        self.with_query(id, |query, shared| query.handle_search_failed(shared));
    }

    /// Files that gave no answer in time are not readable.
    pub fn handle_files_tried(&mut self, now: Time, id: &QueryId, attempt: AttemptId, are_readable: bool) {
        self.set_time(now);
        self.with_query(id, |query, shared| query.handle_files_tried(shared, attempt, are_readable));
    }

    /// A client has asked for this page, on any coordinator. If the query is another's, that hears of it by [`Self::demand`].
    pub fn handle_reader(&mut self, now: Time, id: &QueryId, page: u64) {
        self.set_time(now);
        match self.queries.get_mut(id) {
            Some(query) => query.handle_reader(&self.shared, page),
            None => self.relay.note(now, id, page),
        }
    }

    /// This node has a notice. It carries on until its peers have taken its queries.
    pub fn handle_notice(&mut self, now: Time) {
        self.set_time(now);
        self.shared.leaving = true;
        self.stirred.extend(self.queries.keys().cloned());
    }

    /// Call every 50 ms.
    pub fn handle_tick(&mut self, now: Time) {
        self.set_time(now);
        self.check_liveness();
        self.check_health();
        self.accounts.handle_tick(now);
        self.review_intake();
        if now - self.reviewed >= REVIEW_EVERY {
            self.shared.fleet.review_speeds(now);
            let passed = now - std::mem::replace(&mut self.reviewed, now);
            self.shared.shares = self.shared.fleet.shares(&self.shared.settings);
            self.shared.fleet.forget_long_gone(now);
            self.shared.fleet.review_pools(now, &self.shared.losses);
            self.shared.store_rate.observe(self.shared.fleet.store_use());
            self.review_pressure(passed);
            self.shared.losses.advance(now, self.shared.fleet.placement.workers());
            self.inquiries.forget_old(now);
            self.relay.forget_old(now);
            self.queries.values_mut().for_each(|query| query.review(&mut self.shared));
        }
        self.shared.fleet.send_heartbeats(now, &self.shared.settings, self.shared.shares, self.shared.losses.risk());
        self.shared.rebuilds.advance(now, self.shared.shares.rebuilds);
        // The first may use up what the budget for recovery allows, so each is first in its turn.
        self.first_to_tick = (self.first_to_tick + 1) % self.queries.len().max(1);
        for query in self.queries.round_from(self.first_to_tick) {
            query.handle_tick(&mut self.shared);
            query.settle(&mut self.shared);
            self.run_queue.set(query.id(), query.listing(&self.shared));
        }
    }

    pub fn poll(&mut self, now: Time) -> Vec<Action> {
        self.set_time(now);
        self.call_roll();
        for id in std::mem::take(&mut self.stirred) {
            let Some(query) = self.queries.get_mut(&id) else { continue };
            if query.jumps_the_queue() {
                let context = query.context();
                self.admissions[context.class as usize].admit_at_once(id, context, &mut self.accounts);
                query.admit(&self.shared);
            }
            query.settle(&mut self.shared);
            self.run_queue.set(query.id(), query.listing(&self.shared));
        }
        self.admit_waiting();
        Lane::ALL.into_iter().for_each(|lane| self.dispatch(lane));
        self.launch_riders();
        self.queries.in_hand.set(None);
        std::mem::take(&mut self.shared.fleet.outbox)
    }

    /// Says, after a crash, which query it was dealing with.
    pub fn in_hand(&self) -> InHand {
        self.queries.in_hand.clone()
    }

    /// Whether this node runs the query, or is claiming it.
    pub fn owns(&self, id: &QueryId) -> bool {
        self.queries.contains_key(id)
    }

    pub fn owned(&self) -> impl ExactSizeIterator<Item = &QueryId> {
        self.queries.keys()
    }

    pub fn query(&self, id: &QueryId) -> Option<QueryView> {
        self.queries.get(id)?.view(&self.shared)
    }

    pub fn profile(&self, now: Time, id: &QueryId) -> Option<Profile> {
        self.queries.get(id).map(|query| query.profile(now))
    }

    pub fn workers(&self) -> Vec<WorkerView> {
        self.shared.fleet.views().collect()
    }

    /// What is wrong with all workers alike.
    pub fn shared_faults(&self) -> Vec<Sickness> {
        self.shared.monitor.shared_faults()
    }

    /// The workers that take tasks.
    pub fn active_workers(&self) -> u32 {
        self.shared.fleet.placement.workers() as u32
    }

    /// The slots of the workers that take tasks.
    pub fn total_slots(&self) -> u32 {
        self.shared.fleet.placement.slots()
    }

    /// What workers are being told of their chances.
    pub fn risk(&self) -> Risk {
        self.shared.losses.risk()
    }

    /// The whole fleet's bytes a second lately, and whether most workers are waiting for the store to give more.
    pub fn store_use(&self) -> (u64, bool) {
        self.shared.fleet.store_use()
    }

    /// Whether a query that is planned now should be cut so that it can share its scans with others.
    pub fn store_is_contended(&self) -> bool {
        self.queries.len() >= CROWD_OF_QUERIES && self.shared.store_rate.was_limit_lately()
    }

    pub fn counters(&self) -> &Counters {
        &self.shared.counters
    }

    /// Panics if the scheduler's records contradict each other. It takes a pass over every task, so it is for the
    /// simulator; what is cheap to check is asserted wherever it changes.
    pub fn check_invariants(&self) {
        let mut attempts = BTreeMap::<NodeId, ([u32; 3], u32)>::new();
        for query in self.queries.values() {
            query.check_invariants(&self.shared);
            let lane = query.lane() as usize;
            for (worker, rides) in query.riding() {
                let (by_lane, riders) = attempts.entry(worker).or_default();
                *if rides { riders } else { &mut by_lane[lane] } += 1;
            }
        }
        self.shared.fleet.check_invariants(&attempts);
        let admitted_or_waiting: usize = self.admissions.iter().map(|it| it.running() + it.waiting()).sum();
        assert_eq!(admitted_or_waiting, self.queries.len(), "admission has lost count");
    }

    /// After a pause of its own, a coordinator blames no worker for the silence, and launches nothing until the
    /// ledger has confirmed that its queries are still its own.
    fn set_time(&mut self, now: Time) {
        self.queries.in_hand.set(None);
        let gap = now - self.shared.now;
        self.shared.now = self.shared.now.max(now);
        if gap >= OWN_PAUSE {
            self.shared.counters.count(Event::OwnPauseNoticed);
            self.shared.fleet.excuse_silence(gap, now);
            self.queries.values_mut().for_each(Query::confirm_ownership);
            self.stirred.extend(self.queries.keys().cloned());
        }
    }

    fn with_query<T>(&mut self, id: &QueryId, act: impl FnOnce(&mut Query, &mut Shared) -> T) -> Option<T> {
        let result = act(self.queries.get_mut(id)?, &mut self.shared);
        self.stirred.insert(id.clone());
        Some(result)
    }

    fn insert(&mut self, query: Query) {
        let (id, context) = (query.id().clone(), query.context());
        self.shared.quotas.charge(self.shared.now, context, 0);
        self.admissions[context.class as usize].enqueue(id.clone(), context.clone());
        self.stirred.insert(id.clone());
        self.queries.insert(id, query);
    }

    fn remove(&mut self, id: &QueryId) -> Option<Query> {
        let query = self.queries.remove(id)?;
        self.run_queue.set(id, None);
        self.shared.convoys.forget(id);
        self.admissions[query.context().class as usize].remove(id, query.context(), &mut self.accounts);
        Some(query)
    }

    fn end(&mut self, id: &QueryId) {
        if let Some(query) = self.remove(id) {
            query.close(&mut self.shared);
        }
    }

    fn disown(&mut self, id: &QueryId) {
        let was_running = self.admissions.iter().any(|admission| admission.is_running(id));
        if let Some(query) = self.remove(id) {
            self.shared.counters.count(Event::QueryLost);
            if was_running {
                self.accounts.note_handover(self.shared.now, query.context());
            }
            query.disown(&mut self.shared);
        }
    }
}
