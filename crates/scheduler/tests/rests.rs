//! On a large fleet idle workers send few heartbeats, and a worker is watched closely again as soon as it is sent an order.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_protocol::{Envelope, Epoch, NodeId, Role, ToCoordinator, ToWorker, WorkerInfo};
use holdfast_scheduler::owner::{self, NodeState, Scheduler};
use holdfast_scheduler::worker::{self, Worker};
use holdfast_scheduler::{Event, Time};

const TICK: Duration = Duration::from_millis(50);

fn coordinator() -> NodeId {
    NodeId::new(Role::Coordinator, 1)
}

struct Cluster {
    now: Time,
    scheduler: Scheduler,
    workers: Vec<Worker>,
    vanished: BTreeSet<usize>,
    /// The next message that each worker expects.
    sequences: Vec<u64>,
    messages: usize,
    /// Each worker's reports arrive only at every so many ticks.
    heard_every: u64,
}

impl Cluster {
    fn idle(size: u64) -> Self {
        let now = Time::from_micros(1 << 40);
        let start = |number| {
            let (id, (url, pool, zone)) = (NodeId::new(Role::Worker, number), Default::default());
            let info = WorkerInfo { id, url, pool, zone, slots: 1, memory_bytes: 1 << 30 };
            let mut worker = Worker::new(info, worker::Settings::default(), now);
            worker.handle_connected(now, coordinator());
            worker
        };
        let (scheduler, workers) =
            (Scheduler::new(coordinator(), owner::Settings::default(), now), (0..size).map(start).collect());
        let mut cluster = Self {
            now,
            scheduler,
            workers,
            vanished: BTreeSet::new(),
            sequences: vec![0; size as usize],
            messages: 0,
            heard_every: 1,
        };
        cluster.run(2000);
        cluster
    }

    /// Returns the messages that have passed, in both directions.
    fn run(&mut self, ms: u64) -> usize {
        let (until, before) = (self.now + Duration::from_millis(ms), self.messages);
        while self.now < until {
            self.now = self.now + TICK;
            self.workers.iter_mut().for_each(|worker| worker.handle_tick(self.now));
            self.deliver_reports();
            self.scheduler.handle_tick(self.now);
            self.deliver_orders();
        }
        self.messages - before
    }

    fn take_reports(&mut self, index: usize) -> Vec<Envelope<ToCoordinator>> {
        let sent = |action| if let worker::Action::Send { envelope, .. } = action { Some(envelope) } else { None };
        self.workers[index].poll(self.now).into_iter().filter_map(sent).collect()
    }

    fn deliver_reports(&mut self) {
        let (tick, heard_every) = (self.now.as_micros() / TICK.as_micros() as u64, self.heard_every);
        for index in (0..self.workers.len()).filter(|&it| (tick + it as u64).is_multiple_of(heard_every)) {
            for envelope in self.take_reports(index).into_iter().filter(|_| !self.vanished.contains(&index)) {
                self.messages += 1;
                self.scheduler.handle_message(self.now, NodeId::new(Role::Worker, index as u64), envelope);
            }
        }
    }

    fn deliver_orders(&mut self) {
        for action in self.scheduler.poll(self.now) {
            if let owner::Action::Send { worker, envelope } = action {
                let index = worker.number() as usize;
                (self.messages, self.sequences[index]) = (self.messages + 1, envelope.sequence + 1);
                self.workers[index].handle_message(self.now, coordinator(), envelope);
            }
        }
    }

    /// Has the scheduler send every worker an order that leaves nothing there.
    fn order_all(&mut self) {
        self.scheduler.handle_ended_by_another(self.now, &"q".parse().unwrap());
        self.deliver_orders();
    }

    fn count(&self, state: NodeState) -> usize {
        self.scheduler.workers().iter().filter(|worker| worker.state == state).count()
    }
}

#[test]
fn idle_workers_cost_a_bounded_number_of_messages_and_none_is_doubted() {
    // A small fleet sends 3.3 a second for each worker, and is sent 1.1.
    for (size, each_second) in [(50, 220..225), (500, 450..600), (1000, 450..600)] {
        let mut cluster = Cluster::idle(size);
        let messages = cluster.run(12_000) / 12;
        assert!(each_second.contains(&messages), "{size} workers: {messages}");
        cluster.order_all();
        cluster.run(2000);
        assert_eq!(
            [Event::WorkerLagged, Event::WorkerSuspected].map(|it| cluster.scheduler.counters().get(it)),
            [0, 0]
        );
    }
}

#[test]
fn an_idle_worker_that_vanishes_is_given_up_in_the_end() {
    let mut cluster = Cluster::idle(1000);
    cluster.vanished.insert(7);
    cluster.run(1500);
    assert_eq!(cluster.count(NodeState::Suspect), 0);
    cluster.run(3500);
    assert_eq!(cluster.count(NodeState::Suspect), 1);
    cluster.run(9000);
    assert_eq!([NodeState::Active, NodeState::Gone].map(|state| cluster.count(state)), [999, 1]);
}

#[test]
fn an_order_ends_a_rest() {
    let mut cluster = Cluster::idle(1000);
    cluster.vanished.insert(7);
    cluster.order_all();
    cluster.run(300);
    assert_eq!(cluster.scheduler.counters().get(Event::WorkerLagged), 1);
    cluster.run(900);
    assert_eq!(cluster.count(NodeState::Suspect), 1);
}

#[test]
fn a_rest_that_an_order_has_crossed_does_not_count() {
    let mut cluster = Cluster::idle(1000);
    cluster.order_all();
    cluster.vanished.insert(7);
    cluster.workers[7].handle_tick(cluster.now + Duration::from_millis(300));
    let (heartbeats, id) = (cluster.take_reports(7), NodeId::new(Role::Worker, 7));
    assert!(
        matches!(&heartbeats[..], [Envelope { message: ToCoordinator::Heartbeat(load), .. }] if load.rest.is_some())
    );
    cluster.order_all();
    heartbeats.into_iter().for_each(|envelope| cluster.scheduler.handle_message(cluster.now, id, envelope));
    cluster.run(1200);
    assert_eq!(cluster.count(NodeState::Suspect), 1);
}

#[test]
fn a_worker_does_not_rest_towards_the_owner_of_a_query_that_it_has() {
    let mut cluster = Cluster::idle(1000);
    let message = ToWorker::Demote { query: "live".parse().unwrap(), epoch: Epoch::FIRST };
    cluster.workers[7].handle_message(
        cluster.now,
        coordinator(),
        Envelope { session: 1, sequence: cluster.sequences[7], message },
    );
    (1..=60).for_each(|tick| cluster.workers[7].handle_tick(cluster.now + TICK * tick));
    let is_watched = |it: &&Envelope<_>| matches!(it.message, ToCoordinator::Heartbeat(load) if load.rest.is_none());
    assert_eq!(cluster.take_reports(7).iter().filter(is_watched).count(), 10);
}

#[test]
fn a_coordinator_that_hears_everybody_late_stops_suspecting_them_and_notices_a_mass_loss_later_on() {
    let mut cluster = Cluster::idle(1000);
    let suspected = |cluster: &Cluster| cluster.scheduler.counters().get(Event::WorkerSuspected);
    cluster.heard_every = 50;
    cluster.run(5000);
    let at_first = suspected(&cluster);
    cluster.run(20_000);
    assert_eq!(suspected(&cluster), at_first);

    cluster.heard_every = 1;
    cluster.run(20_000);
    cluster.vanished.extend(0..300);
    cluster.order_all();
    cluster.run(1200);
    assert_eq!(cluster.count(NodeState::Suspect), 300);
}
