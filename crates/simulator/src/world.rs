//! Everything that is simulated, and the loop that moves it on.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use holdfast_protocol::QueryId;
use holdfast_scheduler::{Counters, Time};

use crate::Settings;
use crate::agenda::Agenda;
use crate::autoscaler::Autoscaler;
use crate::check::{self, Violation};
use crate::client::{self, Query};
use crate::faults::Fault;
use crate::measure::Measures;
use crate::mischief::Mischief;
use crate::model::catalog;
use crate::model::ledger::{Append, Ledger};
use crate::model::network::{Endpoint, Host, Network};
use crate::model::store::Store;
use crate::node::commit;
use crate::node::coordinator::{self, Coordinator};
use crate::node::worker::{self, Worker};
use crate::random::{Random, Stream, mix};

/// Far enough from zero that the machines can use zero for "long ago".
pub const START: Time = Time::from_micros(1_000_000_000_000);

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "most events are messages")]
pub(crate) enum Event {
    Worker(usize, worker::Event),
    Coordinator(usize, coordinator::Event),
    /// A write reaches the ledger. Without `answer_after`, its writer has given up on it.
    Append {
        append: Append,
        answer_after: Option<Duration>,
    },
    /// A request reaches the catalog.
    Commit {
        turn: commit::Turn,
        message: Box<catalog::Message>,
        awaited_by: Option<Box<commit::Try>>,
    },
    Client(QueryIndex, client::Event),
    Fault(Fault),
    Sample,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueryIndex(pub usize);

impl QueryIndex {
    pub fn id(self) -> QueryId {
        format!("q{}", self.0).parse().expect("a letter and digits make an id")
    }

    pub fn of(id: &QueryId) -> Self {
        Self(id.as_str()[1..].parse().expect("every id was made by `id`"))
    }
}

impl Index<QueryIndex> for Vec<Query> {
    type Output = Query;

    fn index(&self, query: QueryIndex) -> &Query {
        &self[query.0]
    }
}

impl IndexMut<QueryIndex> for Vec<Query> {
    fn index_mut(&mut self, query: QueryIndex) -> &mut Query {
        &mut self[query.0]
    }
}

/// Nodes are known by their place in `workers` or `coordinators`, which is also the number in their id.
pub struct World {
    pub(crate) settings: Settings,
    pub(crate) now: Time,
    pub(crate) agenda: Agenda<Event>,
    pub(crate) random: Random,
    pub(crate) mischief: Mischief,
    pub(crate) network: Network,
    pub(crate) ledger: Ledger,
    pub(crate) store: Store,
    pub(crate) workers: Vec<Worker>,
    pub(crate) coordinators: Vec<Coordinator>,
    pub(crate) autoscaler: Option<Autoscaler>,
    pub(crate) queries: Vec<Query>,
    /// Those whose clients have not yet seen them end.
    pub(crate) open_queries: usize,
    pub(crate) measures: Measures,
    /// Of the nodes that have gone.
    pub(crate) past_counters: Counters,
    pub(crate) violation: Option<Violation>,
    oldest: check::starvation::Oldest,
    pub(crate) lone_failures: check::blame::LoneFailures,
    pub(crate) canvassed: check::blame::Canvassed,
    fingerprint: u64,
    /// Print every event but ticks and heartbeats.
    pub trace: bool,
}

impl World {
    pub fn new(settings: Settings, seed: u64) -> Self {
        let mut agenda = Agenda::new();
        agenda.add(START, Event::Sample);
        Self {
            now: START,
            agenda,
            random: Random::new(seed, Stream::Timing),
            mischief: Mischief::new(Random::new(seed, Stream::Faults)),
            network: Network::new(settings.network_delay),
            ledger: Ledger::default(),
            store: Store::new(&settings),
            workers: Vec::new(),
            coordinators: Vec::new(),
            autoscaler: None,
            queries: Vec::new(),
            open_queries: 0,
            measures: Measures::default(),
            past_counters: Counters::default(),
            violation: None,
            oldest: Default::default(),
            lone_failures: Default::default(),
            canvassed: Default::default(),
            fingerprint: seed,
            trace: false,
            settings,
        }
    }

    /// Stops early at the first broken promise.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let limit = self.now + duration;
        while let Some((at, event)) = self.agenda.next_until(limit) {
            self.now = at;
            self.happen(event);
            if let Some(violation) = &self.violation {
                return Err(violation.clone());
            }
        }
        self.now = limit;
        Ok(())
    }

    /// Returns whether it came to that within `limit`.
    pub fn run_until(&mut self, limit: Duration, done: impl Fn(&Self) -> bool) -> Result<bool, Violation> {
        let deadline = self.now + limit;
        while !done(self) && self.now < deadline {
            self.run_for(Duration::from_millis(10))?;
        }
        Ok(done(self))
    }

    fn happen(&mut self, event: Event) {
        let (node, kind) = match event {
            Event::Worker(index, _) => (Some(Endpoint::Worker(index)), index << 2),
            Event::Coordinator(index, _) => (Some(Endpoint::Coordinator(index)), index << 2 | 1),
            _ => (None, 2),
        };
        match node.and_then(|node| self.host(node)) {
            Some(host) if !host.is_up() => return,
            Some(host) if host.frozen_until > self.now => return self.agenda.add(host.frozen_until, event),
            _ => {}
        }
        self.fingerprint = mix(self.fingerprint ^ kind as u64, self.now.as_micros());
        if self.trace && !event.is_routine() {
            println!("{:10.4} {event:?}", self.elapsed().as_secs_f64());
        }
        match event {
            Event::Worker(index, event) => self.at_worker(index, event),
            Event::Coordinator(index, event) => self.at_coordinator(index, event),
            Event::Append { append, answer_after } => self.land_append(&append, answer_after),
            Event::Commit { turn, message, awaited_by } => self.land_request(turn, &message, awaited_by),
            Event::Client(query, event) => self.at_client(query, event),
            Event::Fault(fault) => self.inflict(fault),
            Event::Sample => {
                self.run_autoscaler();
                self.sample();
                self.note_gap_in_coordinators();
                self.feel_hangs();
                let blamed = check::blame::set_aside(self);
                self.note(blamed);
                self.note(check::slots::of_ended_queries(self));
                check::starvation::queued(self).into_iter().for_each(|query| self.queries[query].note_queued(self.now));
                let mut oldest = std::mem::take(&mut self.oldest);
                self.note(check::starvation::of_oldest_queries(self, &mut oldest));
                self.oldest = oldest;
            }
        }
        match node.filter(|_| self.settings.check_invariants) {
            Some(Endpoint::Worker(index)) => self.workers[index].machine.iter().for_each(|it| it.check_invariants()),
            Some(Endpoint::Coordinator(index)) => {
                self.coordinators[index].scheduler.iter().for_each(|it| it.check_invariants());
            }
            _ => {}
        }
    }

    pub fn elapsed(&self) -> Duration {
        self.now - START
    }

    /// A hash of where and when everything so far has happened.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    /// Of every node that there has been.
    pub fn counters(&self) -> Counters {
        let mut counters = self.past_counters.clone();
        self.workers.iter().filter_map(|it| it.machine.as_ref()).for_each(|it| counters.add(it.counters()));
        self.coordinators.iter().filter_map(|it| it.scheduler.as_ref()).for_each(|it| counters.add(it.counters()));
        counters
    }

    pub(crate) fn after(&mut self, delay: Duration, event: Event) {
        self.agenda.add(self.now + delay, event);
    }

    pub(crate) fn note(&mut self, check: Result<(), Violation>) {
        if let Err(violation) = check {
            self.violation.get_or_insert(violation);
        }
    }

    pub(crate) fn host(&self, node: Endpoint) -> Option<&Host> {
        match node {
            Endpoint::Worker(index) => Some(&self.workers[index].host),
            Endpoint::Coordinator(index) => Some(&self.coordinators[index].host),
            Endpoint::Ledger | Endpoint::Store => None,
        }
    }

    pub(crate) fn new_host(&mut self) -> Host {
        Host::new(self.settings.links, self.random.between(Duration::ZERO..self.settings.clock_skew))
    }

    pub(crate) fn live_workers(&self) -> impl Iterator<Item = usize> {
        (0..self.workers.len()).filter(|&index| self.workers[index].host.is_up())
    }

    pub(crate) fn live_coordinators(&self) -> impl Iterator<Item = usize> {
        (0..self.coordinators.len()).filter(|&index| self.coordinators[index].host.is_up())
    }
}

impl Event {
    fn is_routine(&self) -> bool {
        match self {
            Self::Worker(_, event) => event.is_routine(),
            Self::Coordinator(_, event) => event.is_routine(),
            Self::Append { .. } | Self::Commit { .. } | Self::Client(..) | Self::Fault(_) => false,
            Self::Sample => true,
        }
    }
}
