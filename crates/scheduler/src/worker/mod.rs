//! The decisions of one worker. It alone says what fills its slots, whatever the coordinators believe.
//!
//! Feed it any number of events, then call [`Worker::poll`] once and carry out the actions in order.

mod action;
mod bundling;
mod doomed;
mod drain;
mod eviction;
mod health;
mod insurance;
mod last_try;
mod links;
mod local_query;
mod orders;
mod orphans;
mod parking;
mod places;
mod restoring;
mod saving;
mod settings;
mod slots;

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{AttemptId, Failure, Miss, NodeId, QueryId, StageId, ToCoordinator, WorkerInfo};

pub use self::action::Action;
use self::drain::Drain;
use self::links::Link;
use self::local_query::{Job, LocalQuery};
pub use self::orphans::ASK_AFTER;
use self::places::Queue;
pub use self::restoring::RestoreFailure;
use self::saving::Saver;
pub use self::settings::Settings;
use crate::{Counters, Event, Time};

const SWEEP_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Worker {
    info: WorkerInfo,
    settings: Settings,
    now: Time,
    links: BTreeMap<NodeId, Link>,
    sessions: u64,
    queries: BTreeMap<QueryId, LocalQuery>,
    /// Queries that ended lately, and when. A zombie's launches for them are refused.
    ended: BTreeMap<QueryId, Time>,
    /// How often it has asked about orphans, so that it asks the coordinators in turn.
    inquiries: usize,
    queue: Queue,
    memory_is_short: bool,
    /// When a reader last asked for one of its outputs.
    last_read: Option<Time>,
    /// When it last dropped an output for room.
    last_eviction: Time,
    /// The rate lately, and whether that is all that the store will give.
    store_use: (u64, bool),
    saver: Saver,
    reported_saved_bytes: u64,
    drain: Option<Drain>,
    warming: bool,
    warned: bool,
    notice_source_fails: bool,
    is_on_demand: bool,
    ticked: Time,
    /// When it last looked for news for the coordinators to which it rests.
    looked: Time,
    swept: Time,
    actions: Vec<Action>,
    counters: Counters,
}

impl Worker {
    pub fn new(info: WorkerInfo, settings: Settings, now: Time) -> Self {
        Self {
            info,
            settings,
            now,
            links: BTreeMap::new(),
            sessions: 0,
            queries: BTreeMap::new(),
            ended: BTreeMap::new(),
            inquiries: 0,
            queue: Queue::default(),
            memory_is_short: false,
            last_read: None,
            last_eviction: Time::default(),
            store_use: (0, false),
            saver: Saver::new(now),
            reported_saved_bytes: 0,
            drain: None,
            warming: false,
            warned: false,
            notice_source_fails: false,
            is_on_demand: false,
            ticked: now,
            looked: now,
            swept: now,
            actions: Vec::new(),
            counters: Counters::default(),
        }
    }

    /// Readers cannot get at these outputs. Repeat it about once a second for as long as that lasts.
    pub fn handle_missing(&mut self, now: Time, query: &QueryId, misses: Vec<Miss>) {
        self.set_time(now);
        self.report(query, |query| ToCoordinator::Missing { query, misses });
    }

    /// A relay has not given a list of the stage's shuffle locations in time.
    pub fn handle_lacking_locations(&mut self, now: Time, query: &QueryId, stage: StageId) {
        self.set_time(now);
        self.report(query, |query| ToCoordinator::LacksLocations { query, stage });
    }

    /// The worker's copy of an output is gone or damaged.
    pub fn handle_dropped(&mut self, now: Time, query: &QueryId, output: AttemptId) {
        self.set_time(now);
        self.discard(query, output);
        self.report(query, |query| ToCoordinator::Dropped { query, output });
    }

    /// While it fills its cache, coordinators prefer other workers.
    pub fn set_warming(&mut self, warming: bool) {
        self.warming = warming;
    }

    /// Sets what heartbeats say of the cloud's metadata service. It is only shown to operators.
    pub fn set_notice_source_fails(&mut self, fails: bool) {
        self.notice_source_fails = fails;
    }

    /// Notes one source's word on how the machine is paid for. Any that says on demand is believed.
    pub fn note_on_demand(&mut self, is_on_demand: bool) {
        self.is_on_demand |= is_on_demand;
    }

    /// `is_limit` says that requests have had to wait their turn for the store.
    pub fn set_store_use(&mut self, bytes_per_s: u64, is_limit: bool) {
        self.store_use = (bytes_per_s, is_limit);
    }

    /// Its cloud says that it may well be reclaimed soon. It saves sooner, and goes on taking tasks.
    pub fn handle_early_warning(&mut self) {
        self.warned = true;
        self.saver.review();
    }

    /// Call every 50 ms.
    pub fn handle_tick(&mut self, now: Time) {
        self.set_time(now);
        self.report_progress();
        self.evict();
        self.limit_parked();
        self.send_heartbeats();
        self.ticked = self.now;
        if now - self.swept >= SWEEP_EVERY {
            self.swept = now;
            self.close_silent_links();
            self.look_after_orphans();
        }
    }

    /// While it has no task, no output and no notice: how long after the last tick it needs the next.
    pub fn rest(&self) -> Option<Duration> {
        let is_idle = self.drain.is_none() && self.queries.values().all(LocalQuery::is_empty);
        let waited = || self.oldest_beat().map_or(Duration::ZERO, |beat| self.ticked - beat);
        is_idle.then(|| self.settings.heartbeat.saturating_sub(waited()))
    }

    pub fn poll(&mut self, now: Time) -> Vec<Action> {
        self.set_time(now);
        self.advance_drain();
        self.start_saves();
        self.start_queued();
        std::mem::take(&mut self.actions)
    }

    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    /// The attempts that are queued or running, and the outputs that are held.
    pub fn inventory_size(&self) -> (usize, usize) {
        self.queries.values().fold((0, 0), |(jobs, outputs), it| (jobs + it.jobs.len(), outputs + it.outputs.len()))
    }

    /// What its leaving would put at risk: 0 if it runs and holds nothing. Otherwise 1, and 1 more for each attempt, and for
    /// each second of work in its attempts and in the unsaved outputs that are needed.
    pub fn stake(&self) -> u64 {
        let of_query = |local: &LocalQuery| {
            let unsaved =
                local.outputs.values().map(|held| &held.output).filter(|it| !it.saved && local.is_needed(it.id));
            let attempts = local.jobs.values().map(|job| job.metrics.work_us() + 1_000_000);
            attempts.chain(unsaved.map(|output| output.metrics.work_us())).sum::<u64>()
        };
        let work_us = self.queries.values().filter(|local| !local.is_empty()).map(of_query).reduce(u64::saturating_add);
        work_us.map_or(0, |work_us| 1 + work_us / 1_000_000)
    }

    pub fn unsaved_bytes(&self) -> u64 {
        self.saver.unsaved_bytes()
    }

    /// Panics if the worker's records contradict each other. It is for the simulator.
    pub fn check_invariants(&self) {
        let queued = self.jobs().filter(|(.., job)| job.started.is_none());
        assert_eq!(queued.count(), self.queue.len(), "the queue is miscounted");
        for (query, local) in &self.queries {
            assert!(local.jobs.keys().all(|id| !local.outputs.contains_key(id)), "{query} runs what it holds");
        }
    }

    fn jobs(&self) -> impl Iterator<Item = (&QueryId, AttemptId, &Job)> + Clone {
        self.queries.iter().flat_map(|(query, it)| it.jobs.iter().map(move |(&id, job)| (query, id, job)))
    }

    fn set_time(&mut self, now: Time) {
        self.now = self.now.max(now);
    }

    fn report(&mut self, query: &QueryId, message: impl FnOnce(QueryId) -> ToCoordinator) {
        if let Some(local) = self.queries.get(query) {
            self.send(local.owner, message(query.clone()));
        }
    }

    /// Stops an attempt through no fault of its own.
    fn hand_back(&mut self, query: &QueryId, attempt: AttemptId) {
        self.discard(query, attempt);
        self.report(query, |query| ToCoordinator::Failed { query, attempt, failure: Failure::Returned });
    }

    /// Hands back the attempts that `pick` chooses, and counts each as that event.
    fn hand_back_all(&mut self, event: Event, pick: impl Fn(&QueryId, AttemptId, &Job) -> bool) {
        let picked = self.jobs().filter(|&(query, id, job)| pick(query, id, job));
        for (query, id) in Vec::from_iter(picked.map(|(query, id, _)| (query.clone(), id))) {
            self.counters.count(event);
            self.hand_back(&query, id);
        }
    }

    fn discard(&mut self, query: &QueryId, attempt: AttemptId) {
        let was_running = self.take_job(query, attempt).is_some_and(|job| job.started.is_some());
        let was_held = self.queries.get_mut(query).is_some_and(|local| local.outputs.remove(&attempt).is_some());
        let was_coming = self.queries.get_mut(query).is_some_and(|local| local.restoring.remove(&attempt).is_some());
        if was_running || was_held || was_coming {
            self.saver.forget(query, Some(attempt));
            self.actions.push(Action::Discard { query: query.clone(), attempt });
        }
    }
}
