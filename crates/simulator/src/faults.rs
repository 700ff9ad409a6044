//! What can go wrong. Every fault ends by itself, so once no more are made the world heals.

use std::ops::Range;
use std::time::Duration;

use holdfast_protocol::{Entry, ErrorCode, Failure, QueryError};
use holdfast_scheduler::Time;

use crate::model::ledger::Append;
use crate::model::network::{Cut, Endpoint, Life, Noise};
use crate::node::{coordinator, worker};
use crate::random::Random;
use crate::world::{Event, QueryIndex, World};

/// Who is hit. The choice is made when the fault happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victims {
    Node(Endpoint),
    /// One without a notice.
    AnyWorker,
    /// One that runs or holds something.
    BusyWorker,
    /// One that holds an output of this stage, of any query.
    Holder(u32),
    /// All that hold an output of this stage.
    Holders(u32),
    /// All that run a task again whose output was lost.
    Rebuilders,
    Pool(u32),
    AllWorkers,
    /// One that is not stable.
    AnyCoordinator,
    /// The owner of the oldest query that has not ended.
    Owner,
    AllCoordinators,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// The node is promised `warning`, and vanishes after `lasts`.
    Notice {
        warning: Duration,
        lasts: Duration,
    },
    Kill,
    Vanish,
    Freeze(Duration),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Outward,
    Inward,
    Both,
}

#[derive(Clone, Debug)]
pub enum Fault {
    /// A node that is taken away is replaced this long after it has gone, if at all.
    Harm {
        victims: Victims,
        harm: Harm,
        replaced_after: Option<Range<Duration>>,
    },
    Cut {
        victims: Victims,
        others: Victims,
        direction: Direction,
        lasts: Duration,
        loses: bool,
    },
    Noise {
        noise: Noise,
        lasts: Duration,
    },
    LedgerDown(Duration),
    LedgerShaky(Duration),
    StoreDown(Duration),
    StoreSlow(Duration),
    /// Of this stage, or of any.
    StoreLosesOutput(Option<u32>),
    /// A worker's copy of an output is damaged. If the worker does not notice, a reader will.
    WorkerLosesOutput {
        noticed: bool,
    },
    /// Tasks fail in every way that is not their own fault, and some dawdle.
    FlakyTasks(Duration),
    /// Coordinators are harmed just as they write to the ledger, above all just as they take over.
    Ambushes(Duration),
    NewWorker {
        pool: u32,
    },
    NewCoordinator {
        stable: bool,
    },
}

/// The faults that are in force.
#[derive(Debug)]
pub struct Mischief {
    pub random: Random,
    flaky_until: Time,
    ambush_until: Time,
    /// Until then an owner may be wrong about a worker that is alive, through no fault of its own.
    pub confusing_until: Time,
}

impl Mischief {
    pub fn new(random: Random) -> Self {
        let (flaky_until, ambush_until, confusing_until) = Default::default();
        Self { random, flaky_until, ambush_until, confusing_until }
    }

    pub fn task_failure(&mut self, now: Time) -> Option<Failure> {
        let error = |code| QueryError::new(code, "injected");
        (now < self.flaky_until && self.random.chance(0.05)).then(|| match self.random.within(0..6) {
            0 => Failure::Crashed(error(ErrorCode::Internal)),
            1 => Failure::OutOfMemory(error(ErrorCode::OutOfMemory)),
            2 | 3 => Failure::Transient(error(ErrorCode::DiskFull)),
            _ => Failure::Returned,
        })
    }

    pub fn task_delay(&mut self, now: Time) -> Duration {
        let dawdles = now < self.flaky_until && self.random.chance(0.05);
        if dawdles { self.random.seconds(1.0..30.0) } else { Duration::ZERO }
    }
}

impl World {
    pub fn plan_fault(&mut self, after: Duration, fault: Fault) {
        self.after(after, Event::Fault(fault));
    }

    pub(crate) fn inflict(&mut self, fault: Fault) {
        let now = self.now;
        let extend = |until: &mut Time, by: Duration| *until = (*until).max(now + by);
        match fault {
            Fault::Harm { victims, harm, replaced_after } => {
                self.resolve(victims).into_iter().for_each(|node| self.harm(node, harm, replaced_after.clone()));
            }
            Fault::Cut { victims, others, direction, lasts, loses } => {
                let (victims, others, until) = (self.resolve(victims), self.resolve(others), now + lasts);
                if direction != Direction::Inward {
                    self.network.add_cut(now, Cut { from: victims.clone(), to: others.clone(), until, loses });
                }
                if direction != Direction::Outward {
                    self.network.add_cut(now, Cut { from: others, to: victims, until, loses });
                }
                extend(&mut self.mischief.confusing_until, lasts);
            }
            Fault::Noise { noise, lasts } => {
                self.network.noise = Noise { until: now + lasts, ..noise };
                extend(&mut self.mischief.confusing_until, lasts);
            }
            Fault::LedgerDown(lasts) => extend(&mut self.ledger.down_until, lasts),
            Fault::LedgerShaky(lasts) => extend(&mut self.ledger.shaky_until, lasts),
            Fault::StoreDown(lasts) => {
                extend(&mut self.store.down_until, lasts);
                if lasts >= self.settings.owner.stall_timeout {
                    self.queries.iter_mut().for_each(|query| query.history.long_outage = true);
                }
            }
            Fault::StoreSlow(lasts) => extend(&mut self.store.slow_until, lasts),
            Fault::StoreLosesOutput(stage) => self.lose_stored_output(stage),
            Fault::WorkerLosesOutput { noticed } => self.lose_held_output(noticed),
            Fault::FlakyTasks(lasts) => extend(&mut self.mischief.flaky_until, lasts),
            Fault::Ambushes(lasts) => extend(&mut self.mischief.ambush_until, lasts),
            Fault::NewWorker { pool } => self.add_worker(pool),
            Fault::NewCoordinator { stable } => self.add_coordinator(stable),
        }
    }

    pub(crate) fn resolve(&mut self, victims: Victims) -> Vec<Endpoint> {
        let workers = |keep: &dyn Fn(usize, &worker::Worker) -> bool| -> Vec<_> {
            self.live_workers().filter(|&index| keep(index, &self.workers[index])).map(Endpoint::Worker).collect()
        };
        let candidates = match victims {
            Victims::Node(node) => vec![node],
            Victims::AnyWorker => workers(&|_, it| !it.noticed),
            Victims::BusyWorker => workers(&|_, it| !it.runs.is_empty() || !it.outputs.is_empty()),
            Victims::Holder(stage) | Victims::Holders(stage) => {
                workers(&|_, it| it.outputs.iter().any(|(_, id)| id.task.stage.0 == stage))
            }
            Victims::Rebuilders => workers(&|index, _| self.is_rebuilding(index)),
            Victims::Pool(pool) => workers(&|_, it| it.pool == pool),
            Victims::AllWorkers => workers(&|_, _| true),
            Victims::AnyCoordinator => {
                let reclaimable =
                    |&index: &usize| !self.coordinators[index].stable && !self.coordinators[index].draining;
                self.live_coordinators().filter(reclaimable).map(Endpoint::Coordinator).collect()
            }
            Victims::Owner => {
                self.ledger.live().take(1).map(|(_, owner)| Endpoint::Coordinator(owner.number() as usize)).collect()
            }
            Victims::AllCoordinators => self.live_coordinators().map(Endpoint::Coordinator).collect(),
        };
        match victims {
            Victims::AnyWorker | Victims::BusyWorker | Victims::Holder(_) | Victims::AnyCoordinator => {
                self.mischief.random.pick(&candidates).into_iter().collect()
            }
            _ => candidates,
        }
    }

    pub(crate) fn is_rebuilding(&self, worker: usize) -> bool {
        let was_made = |query: QueryIndex, task| {
            self.queries[query].executions.of(task).iter().any(|execution| execution.finished.is_some())
        };
        self.workers[worker].runs.keys().any(|&(query, id)| was_made(query, id.task))
    }

    fn harm(&mut self, node: Endpoint, harm: Harm, replaced_after: Option<Range<Duration>>) {
        if !self.host(node).is_some_and(|host| host.is_up()) {
            return;
        }
        let (replacement, doomed) = match node {
            Endpoint::Worker(index) => {
                (Fault::NewWorker { pool: self.workers[index].pool }, self.workers[index].noticed)
            }
            Endpoint::Coordinator(index) => {
                self.note_owner_troubled(index);
                (Fault::NewCoordinator { stable: self.coordinators[index].stable }, self.coordinators[index].draining)
            }
            Endpoint::Ledger | Endpoint::Store => return,
        };
        let gone_after = match harm {
            Harm::Freeze(lasts) => return self.freeze(node, self.now + lasts),
            Harm::Notice { warning, lasts } => {
                self.give_notice(node, warning);
                let end = Fault::Harm { victims: Victims::Node(node), harm: Harm::Vanish, replaced_after: None };
                self.plan_fault(lasts, end);
                lasts
            }
            Harm::Kill | Harm::Vanish => {
                self.stop(node, if harm == Harm::Kill { Life::Killed } else { Life::Vanished });
                Duration::ZERO
            }
        };
        if let Some(wait) = replaced_after.filter(|_| !doomed).map(|range| self.mischief.random.between(range)) {
            self.plan_fault(gone_after + wait, replacement);
        }
    }

    fn note_owner_troubled(&mut self, index: usize) {
        for (query, _) in self.ledger.live().filter(|(_, owner)| *owner == self.coordinators[index].id) {
            self.queries[query].owner_troubled.get_or_insert(self.now);
        }
    }

    fn give_notice(&mut self, node: Endpoint, warning: Duration) {
        match node {
            Endpoint::Worker(index) => {
                self.workers[index].noticed = true;
                self.tell_worker(index, self.now, worker::Event::Notice(warning));
            }
            Endpoint::Coordinator(index) => self.tell_coordinator(index, Duration::ZERO, coordinator::Event::Notice),
            Endpoint::Ledger | Endpoint::Store => {}
        }
    }

    fn freeze(&mut self, node: Endpoint, until: Time) {
        self.mischief.confusing_until = self.mischief.confusing_until.max(until);
        let host = match node {
            Endpoint::Worker(index) => {
                self.workers[index].cpu.pause(self.now, until);
                &mut self.workers[index].host
            }
            Endpoint::Coordinator(index) => &mut self.coordinators[index].host,
            Endpoint::Ledger | Endpoint::Store => return,
        };
        host.frozen_until = host.frozen_until.max(until);
    }

    /// The machine of a process that is killed closes its connections.
    pub(crate) fn stop(&mut self, node: Endpoint, life: Life) {
        match node {
            Endpoint::Worker(index) => {
                self.forget(index, |_| true);
                self.workers[index].host.life = life;
                self.workers[index].machine.take().inspect(|machine| self.past_counters.add(machine.counters()));
                for coordinator in (0..self.coordinators.len()).filter(|_| life == Life::Killed) {
                    if let Some(session) = self.workers[index].link(coordinator).session {
                        self.hang_up(index, coordinator, session);
                    }
                }
            }
            Endpoint::Coordinator(coordinator) => {
                let node = &mut self.coordinators[coordinator];
                node.host.life = life;
                if let Some(scheduler) = node.scheduler.take() {
                    self.past_counters.add(scheduler.counters());
                    self.weigh(scheduler);
                }
                for index in (0..self.workers.len()).filter(|_| life == Life::Killed) {
                    let link = *self.workers[index].link(coordinator);
                    if let Some(session) = link.session {
                        let at = link.last_to_worker.max(self.now + self.settings.network_delay);
                        self.tell_worker(index, at, worker::Event::Disconnected { coordinator, session });
                    }
                }
            }
            Endpoint::Ledger | Endpoint::Store => {}
        }
    }

    /// Pages are left alone: to lose one is the store's breach of promise, which no scheduler can make up for.
    fn lose_stored_output(&mut self, of_stage: Option<u32>) {
        let live: Vec<_> = self.ledger.live().map(|(query, _)| query).collect();
        let Some(query) = self.mischief.random.pick(&live) else { return };
        let query = &mut self.queries[query];
        let shuffles = query.shape.stages.len() - 1;
        let concerned = |stage: usize| stage < shuffles && of_stage.is_none_or(|of| of as usize == stage);
        let mut stored: Vec<_> =
            query.executions.all_mut().filter(|(stage, it)| concerned(*stage) && it.stored.is_some()).collect();
        if !stored.is_empty() {
            let nth = self.mischief.random.within(0..stored.len() as u32);
            stored[nth as usize].1.stored = None;
            query.history.store_lost_output = true;
        }
    }

    fn lose_held_output(&mut self, noticed: bool) {
        let Some(&Endpoint::Worker(index)) = self.resolve(Victims::BusyWorker).first() else { return };
        let held: Vec<_> = self.workers[index].outputs.iter().copied().collect();
        let Some((query, output)) = self.mischief.random.pick(&held) else { return };
        self.queries[query].executions.drop_copy(output, index);
        if noticed {
            self.tell_worker(index, self.now, worker::Event::Damaged(query, output));
        }
    }

    pub(crate) fn spring_ambush(&mut self, append: &Append) {
        let random = &mut self.mischief.random;
        let claims = append.record.entries.iter().any(|entry| matches!(entry, Entry::Claimed { .. }));
        if self.now >= self.mischief.ambush_until || !random.chance(if claims { 0.5 } else { 0.1 }) {
            return;
        }
        let freeze = Harm::Freeze(random.seconds(0.5..20.0));
        let (harm, delay) = (random.one_of([Harm::Kill, Harm::Vanish, freeze]), random.seconds(0.0001..0.7));
        let victims = Victims::Node(Endpoint::Coordinator(append.from));
        let replaced_after = Some(Duration::ZERO..Duration::from_secs(3));
        self.plan_fault(delay, Fault::Harm { victims, harm, replaced_after });
    }
}
