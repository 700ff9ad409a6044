//! A worker: the production state machine, wired to simulated links, cores and the store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{AttemptId, Envelope, Findings, Generation, NodeId, Role, StageId, ToWorker, WorkerInfo};
use holdfast_scheduler::Time;
use holdfast_scheduler::reader::Locations;
use holdfast_scheduler::worker::{self as machine, Action};

use super::fetch::Fetcher;
use super::illness::Bout;
use super::lists::{ListFetch, Lists};
use super::meter::Meter;
use super::run::{Run, RunId};
use super::transfer::{Download, Transfer};
use super::{TICK, coordinator};
use crate::model::cpu::Cpu;
use crate::model::network::{Endpoint, Host, Life};
use crate::moments::Moment;
use crate::world::{self, QueryIndex, World};

/// How often a worker asks which coordinators there are.
const DISCOVER_EVERY: Duration = Duration::from_secs(1);
const REDIAL_AFTER: Duration = Duration::from_millis(100);

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "most events are messages")]
pub enum Event {
    Tick,
    Discover,
    Dial(usize),
    Message(usize, Envelope<ToWorker>),
    Disconnected {
        coordinator: usize,
        session: u64,
    },
    List(Box<ListFetch>),
    CpuAlarm,
    /// Only a run's latest alarm counts.
    Wake {
        run: RunId,
        alarm: u32,
    },
    Fetched {
        flight: RunId,
        payer: RunId,
        bytes: u64,
    },
    /// The next step of a transfer is due.
    Carry(Transfer),
    Uploaded {
        query: QueryIndex,
        outputs: Vec<AttemptId>,
        succeeded: bool,
    },
    Downloaded {
        query: QueryIndex,
        output: AttemptId,
        outcome: Download,
    },
    /// For this coordinator.
    Examined(usize, Findings),
    Notice(Duration),
    /// The worker finds that its copy of this output is damaged.
    Damaged(QueryIndex, AttemptId),
}

impl Event {
    pub fn is_routine(&self) -> bool {
        matches!(
            self,
            Self::Tick
                | Self::Discover
                | Self::CpuAlarm
                | Self::Fetched { .. }
                | Self::Wake { .. }
                | Self::Message(_, Envelope { message: ToWorker::Heartbeat { .. }, .. })
        )
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Link {
    pub session: Option<u64>,
    pub last_to_worker: Time,
    last_to_coordinator: Time,
}

pub struct Worker {
    pub host: Host,
    pub pool: u32,
    /// How many times as long its cores take for the same work.
    pub slowdown: f64,
    pub noticed: bool,
    /// When each notice came, and the deadline that it named.
    pub deadlines: Vec<(Time, Time)>,
    /// Its latest, which may be over.
    pub bout: Option<Bout>,
    /// Until it dies.
    pub machine: Option<Box<machine::Worker>>,
    /// By coordinator.
    links: Vec<Link>,
    next_tick: Option<Time>,
    pub cpu: Cpu<RunId>,
    pub(super) meter: Meter,
    pub(super) fetcher: Fetcher,
    pub(super) cpu_alarm: Option<Time>,
    /// A peer has read one of its outputs since its last tick.
    pub(super) was_read: bool,
    pub runs: BTreeMap<RunId, Box<Run>>,
    pub outputs: BTreeSet<RunId>,
    pub downloads: BTreeSet<RunId>,
    pub views: BTreeMap<(QueryIndex, StageId, Generation), Locations>,
    /// The lists that other workers may ask it for.
    pub(super) lists: BTreeMap<QueryIndex, Lists>,
}

impl Worker {
    pub fn link(&mut self, coordinator: usize) -> &mut Link {
        if self.links.len() <= coordinator {
            self.links.resize(coordinator + 1, Link::default());
        }
        &mut self.links[coordinator]
    }
}

pub fn id(index: usize) -> NodeId {
    NodeId::new(Role::Worker, index as u64)
}

impl World {
    pub fn add_workers(&mut self, count: u32) {
        (0..count).for_each(|_| self.add_worker(self.workers.len() as u32 % self.settings.pools));
    }

    pub(crate) fn add_worker(&mut self, pool: u32) {
        let (index, host, slots) = (self.workers.len(), self.new_host(), self.settings.slots);
        let (url, memory_bytes) = (Arc::default(), self.settings.memory_bytes());
        let zone = format!("z{}", pool % self.settings.zones).into();
        let info = WorkerInfo { id: id(index), url, pool: format!("p{pool}").into(), zone, slots, memory_bytes };
        let machine = machine::Worker::new(info, self.settings.worker.clone(), self.now + host.skew);
        self.workers.push(Worker {
            host,
            pool,
            slowdown: 1.0,
            noticed: false,
            deadlines: Vec::new(),
            bout: None,
            machine: Some(Box::new(machine)),
            links: Vec::new(),
            next_tick: None,
            cpu: Cpu::new(slots, self.settings.shares),
            fetcher: Fetcher::new(self.settings.shares, self.now),
            meter: Meter::default(),
            cpu_alarm: None,
            was_read: false,
            runs: BTreeMap::new(),
            outputs: BTreeSet::new(),
            downloads: BTreeSet::new(),
            views: BTreeMap::new(),
            lists: BTreeMap::new(),
        });
        let phase = self.random.between(Duration::ZERO..DISCOVER_EVERY);
        self.tell_worker(index, self.now + phase, Event::Discover);
        self.tick_within(index, phase.mul_f64(self.settings.quiet_tick.div_duration_f64(DISCOVER_EVERY)));
    }

    pub(crate) fn tell_worker(&mut self, index: usize, at: Time, event: Event) {
        self.agenda.add(at, world::Event::Worker(index, event));
    }

    /// Tells the worker's state machine something, by the worker's own clock.
    pub(super) fn feed(&mut self, index: usize, tell: impl FnOnce(&mut machine::Worker, Time)) {
        let node = &mut self.workers[index];
        if let Some(machine) = node.machine.as_mut() {
            tell(machine, self.now + node.host.skew);
        }
    }

    pub(super) fn tick_within(&mut self, index: usize, delay: Duration) {
        let (due, at) = (&mut self.workers[index].next_tick, self.now + delay);
        if due.is_none_or(|due| at < due) {
            *due = Some(at);
            self.tell_worker(index, at, Event::Tick);
        }
    }

    pub(crate) fn at_worker(&mut self, index: usize, event: Event) {
        match event {
            Event::Tick => {
                let node = &mut self.workers[index];
                if node.next_tick.take_if(|due| *due <= self.now).is_none() {
                    return;
                }
                let delay = if node.noticed { TICK } else { self.settings.quiet_tick };
                self.report_usage(index);
                self.feed(index, machine::Worker::handle_tick);
                self.tick_within(index, delay);
            }
            Event::Discover => {
                self.check_own_health(index);
                (0..self.coordinators.len()).for_each(|coordinator| self.dial(index, coordinator));
                self.tell_worker(index, self.now + DISCOVER_EVERY, Event::Discover);
            }
            Event::Dial(coordinator) => self.dial(index, coordinator),
            Event::Message(from, envelope) => {
                let from = self.coordinators[from].id;
                self.feed(index, |machine, now| machine.handle_message(now, from, envelope));
            }
            Event::Disconnected { coordinator, session } => {
                let from = self.coordinators[coordinator].id;
                self.feed(index, |machine, now| machine.handle_disconnected(now, from, session));
            }
            Event::Fetched { flight, payer, bytes } => self.fetched(index, flight, payer, bytes),
            Event::List(fetch) => self.fetch_list(index, *fetch),
            Event::CpuAlarm => self.collect_cpu(index),
            Event::Wake { run, alarm } => self.wake(index, run, alarm),
            Event::Carry(transfer) => self.carry(index, transfer),
            Event::Uploaded { query, outputs, succeeded } => self.uploaded(index, query, &outputs, succeeded),
            Event::Downloaded { query, output, outcome } => self.downloaded(index, (query, output), outcome),
            Event::Examined(coordinator, findings) => {
                let asker = self.coordinators[coordinator].id;
                self.feed(index, |machine, now| machine.handle_examined(now, asker, findings));
            }
            Event::Notice(remaining) => self.feed(index, |machine, now| machine.handle_notice(now, remaining)),
            Event::Damaged(query, output) => {
                self.feed(index, |machine, now| machine.handle_dropped(now, &query.id(), output));
            }
        }
        loop {
            let mut actions = Vec::new();
            self.feed(index, |machine, now| actions = machine.poll(now));
            if actions.is_empty() {
                return;
            }
            actions.into_iter().for_each(|action| self.perform_for_worker(index, action));
        }
    }

    fn dial(&mut self, index: usize, coordinator: usize) {
        let to = &self.coordinators[coordinator];
        if !to.host.is_responsive(self.now)
            || self.workers[index].link(coordinator).session.is_some()
            || !self.network.connects(self.now, Endpoint::Worker(index), Endpoint::Coordinator(coordinator))
        {
            return;
        }
        let (to, mut session) = (to.id, None);
        self.feed(index, |machine, now| session = Some(machine.handle_connected(now, to)));
        *self.workers[index].link(coordinator) = Link { session, ..Link::default() };
        if !self.workers[index].noticed {
            self.mischief.last_gap = None;
        }
    }

    fn perform_for_worker(&mut self, index: usize, action: Action) {
        match action {
            Action::Send { coordinator, envelope } => {
                self.reach(Moment::of_report(&envelope.message), Endpoint::Worker(index));
                self.send_to_coordinator(index, coordinator.number() as usize, || {
                    coordinator::Event::Message(index, envelope.clone())
                });
            }
            Action::Disconnect { coordinator, session } => {
                let coordinator = coordinator.number() as usize;
                self.hang_up(index, coordinator, session);
                self.tell_worker(index, self.now + REDIAL_AFTER, Event::Dial(coordinator));
            }
            Action::Start { query, launch } => self.start_run(index, QueryIndex::of(&query), *launch),
            Action::Discard { query, attempt } => self.discard(index, (QueryIndex::of(&query), attempt)),
            Action::Locations { query, locations } => self.apply_locations(index, QueryIndex::of(&query), &locations),
            Action::FetchLocations { query, list } => self.begin_list_fetch(index, QueryIndex::of(&query), list),
            Action::Save { query, outputs } => {
                self.upload(index, QueryIndex::of(&query), outputs.iter().map(|it| it.id).collect())
            }
            Action::RecordCrash { query, attempt } => {
                let is_recorded = self.reaches_store(index);
                self.queries[QueryIndex::of(&query)].recorded_crashes.extend(is_recorded.then_some(attempt));
            }
            Action::Restore { query, outputs, .. } => self.download(index, QueryIndex::of(&query), outputs),
            Action::Demote { query } => {
                let runs = self.workers[index].runs.iter().filter(|((its, _), _)| self.queries[*its].id == query);
                runs.for_each(|(_, run)| run.ticket.demote());
            }
            Action::Allow { query, attempt, result_bytes } => {
                self.allow(index, (QueryIndex::of(&query), attempt), result_bytes)
            }
            // Workers have no caches here, so it makes no difference where data has been.
            Action::Cool { .. } | Action::ReadAhead { .. } | Action::Moved { .. } => {}
            Action::Forget { query } => self.forget(index, |of| of == QueryIndex::of(&query)),
            Action::Examine { coordinator, examination } => {
                self.examine(index, coordinator.number() as usize, &examination)
            }
            Action::Exit => self.stop(Endpoint::Worker(index), Life::Killed),
        }
    }

    fn send_to_coordinator(&mut self, from: usize, to: usize, event: impl Fn() -> coordinator::Event) {
        let ends = (Endpoint::Worker(from), Endpoint::Coordinator(to));
        let in_order = &mut self.workers[from].link(to).last_to_coordinator;
        let (first, second) = self.network.carry(&mut self.random, self.now, ends, in_order);
        first.into_iter().chain(second).for_each(|at| self.agenda.add(at, world::Event::Coordinator(to, event())));
    }

    pub(crate) fn hang_up(&mut self, worker: usize, coordinator: usize, session: u64) {
        self.workers[worker].link(coordinator).session.take_if(|open| *open == session);
        self.send_to_coordinator(worker, coordinator, || coordinator::Event::Disconnected { worker, session });
    }

    pub(super) fn has_room_on_disk(&self, index: usize, bytes: u64) -> bool {
        let held = self.workers[index].outputs.iter().filter_map(|&(query, id)| self.queries[query].executions.get(id));
        let shuffles = held.filter(|it| it.report.as_ref().is_some_and(|report| report.pages.is_none()));
        self.settings.disk_bytes == u64::MAX
            || shuffles.map(|it| it.bytes).sum::<u64>() + bytes <= self.settings.disk_bytes
    }

    fn discard(&mut self, index: usize, id: RunId) {
        self.end_run(index, id);
        self.workers[index].outputs.remove(&id);
        self.workers[index].downloads.remove(&id);
        self.queries[id.0].executions.drop_copy(self.now, id.1, index);
    }

    pub(crate) fn forget(&mut self, index: usize, concerns: impl Fn(QueryIndex) -> bool) {
        let node = &mut self.workers[index];
        node.views.retain(|&(query, ..), _| !concerns(query));
        node.lists.retain(|&query, _| !concerns(query));
        let ids: Vec<_> =
            node.runs.keys().chain(&node.outputs).chain(&node.downloads).filter(|id| concerns(id.0)).copied().collect();
        ids.into_iter().for_each(|id| self.discard(index, id));
    }
}
