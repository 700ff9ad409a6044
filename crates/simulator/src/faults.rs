//! What can go wrong. Every fault ends by itself, so once no more are made the world heals.

use std::ops::Range;
use std::time::Duration;

use holdfast_protocol::Entry;
use holdfast_scheduler::Time;

use crate::client;
use crate::model::data::Execution;
use crate::model::ledger::Append;
use crate::model::network::{Cut, Endpoint, Life, Noise};
use crate::model::store::Strain;
use crate::moments::Moment;
use crate::node::illness::{Bout, Illness};
use crate::node::{coordinator, worker};
use crate::world::{Event, QueryIndex, World};

/// Who is hit. The choice is made when the fault happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victims {
    Node(Endpoint),
    /// Whoever takes the step at which the fault strikes.
    Actor,
    /// The first so many that are up.
    Workers(u32),
    /// One without a notice.
    AnyWorker,
    /// Of those without a notice, the one that came first.
    OldestWorker,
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
    /// The first so many that are up.
    Coordinators(u32),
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
    Ill {
        victims: Victims,
        illness: Illness,
        lasts: Duration,
    },
    /// Coordinators lose their way to the store and the catalog, and keep the others.
    CutOff {
        victims: Victims,
        lasts: Duration,
    },
    Noise {
        noise: Noise,
        lasts: Duration,
    },
    LedgerDown(Duration),
    LedgerShaky(Duration),
    /// Every request takes about `delay`, and all are answered.
    LedgerSlow {
        delay: Duration,
        lasts: Duration,
    },
    StoreDown(Duration),
    StoreSlow(Duration),
    StoreStrained(Strain, Duration),
    /// Each probe of the store has this chance to get no answer in time.
    StoreErratic(f64, Duration),
    /// Of this stage, or of any.
    StoreLosesOutput(Option<u32>),
    /// Likewise, but it gives an error for the output instead of saying that it has none.
    StoreSpoilsOutput(u32),
    /// Likewise, but it goes on listing the output.
    StoreDamagesOutput(u32),
    /// A worker's copy of an output is damaged. If the worker does not notice, a reader will.
    WorkerLosesOutput {
        noticed: bool,
    },
    /// Tasks fail in every way that is not their own fault, and some dawdle.
    FlakyTasks(Duration),
    /// Coordinators are harmed just as they write to the ledger, above all just as they take over.
    Ambushes(Duration),
    /// The client of every query that has been accepted cancels it.
    CancelAll,
    Together(Vec<Fault>),
    /// These strike together when some node next takes this step.
    At(Moment, Vec<Fault>),
    NewWorker {
        pool: u32,
    },
    NewCoordinator {
        stable: bool,
    },
}

impl Fault {
    /// Until it is over, and its victims have been replaced.
    fn lasts(&self) -> Option<Duration> {
        match *self {
            Self::Harm { harm: Harm::Freeze(lasts), .. }
            | Self::Cut { lasts, .. }
            | Self::Ill { lasts, .. }
            | Self::Noise { lasts, .. }
            | Self::LedgerDown(lasts)
            | Self::LedgerShaky(lasts)
            | Self::LedgerSlow { lasts, .. }
            | Self::StoreDown(lasts)
            | Self::StoreSlow(lasts)
            | Self::StoreStrained(_, lasts)
            | Self::StoreErratic(_, lasts)
            | Self::FlakyTasks(lasts) => Some(lasts),
            Self::Harm { harm, ref replaced_after, .. } => {
                let notice = if let Harm::Notice { lasts, .. } = harm { lasts } else { Duration::ZERO };
                Some(notice + replaced_after.as_ref().map_or(Duration::ZERO, |wait| wait.end))
            }
            // While a sound peer is there, no promise waits for its end.
            Self::CutOff { .. }
            | Self::StoreLosesOutput(_)
            | Self::StoreSpoilsOutput(_)
            | Self::StoreDamagesOutput(_)
            | Self::WorkerLosesOutput { .. } => Some(Duration::ZERO),
            Self::Ambushes(_) | Self::CancelAll | Self::Together(_) | Self::At(..) => None,
            Self::NewWorker { .. } | Self::NewCoordinator { .. } => None,
        }
    }
}

impl World {
    pub fn plan_fault(&mut self, after: Duration, fault: Fault) {
        self.after(after, Event::Fault(fault));
    }

    pub(crate) fn inflict(&mut self, fault: Fault) {
        self.note_gap_in_fleet();
        self.strike(fault);
        self.note_gap_in_fleet();
    }

    pub(crate) fn note_gap_in_fleet(&mut self) {
        // An owner counts a gap from its last tick, and until the new worker has linked to it.
        const SLACK: Duration = Duration::from_secs(1);
        let (now, since) = (self.now, &mut self.mischief.no_workers_since);
        if let Some(since) = *since {
            for query in self.queries.iter_mut().filter(|query| query.planned_for <= now) {
                let gap = now - since.max(query.planned_for);
                query.history.long_without_workers |= gap + SLACK >= self.settings.owner.stall_timeout;
            }
        }
        let has_worker = self.workers.iter().any(|worker| worker.host.is_up() && !worker.noticed);
        // Workers that go again before they have linked to a coordinator do not close it.
        let reopened = self.mischief.last_gap.clone().filter(|gap| now - gap.end < SLACK).map(|gap| gap.start);
        if has_worker {
            self.mischief.last_gap = since.take().map(|since| since..now).or(self.mischief.last_gap.take());
        } else {
            since.get_or_insert(reopened.unwrap_or(now));
        }
    }

    fn strike(&mut self, fault: Fault) {
        let now = self.now;
        let extend = |until: &mut Time, by: Duration| *until = (*until).max(now + by);
        fault.lasts().into_iter().for_each(|lasts| self.mischief.disturb(now, lasts));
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
                self.mischief.confuse(now, until);
            }
            Fault::Ill { victims, illness, lasts } => self.sicken(victims, illness, lasts),
            Fault::CutOff { victims, lasts } => self.cut_off(victims, lasts),
            Fault::Noise { noise, lasts } => {
                self.network.noise = Noise { until: now + lasts, ..noise };
                self.mischief.confuse(now, now + lasts);
            }
            Fault::LedgerDown(lasts) => extend(&mut self.ledger.down_until, lasts),
            Fault::LedgerShaky(lasts) => extend(&mut self.ledger.shaky_until, lasts),
            Fault::StoreDown(lasts) => {
                extend(&mut self.store.down_until, lasts);
                if lasts >= self.settings.owner.stall_timeout {
                    self.note_long_outage();
                }
            }
            Fault::StoreSlow(lasts) => extend(&mut self.store.slow_until, lasts),
            Fault::StoreStrained(strain, lasts) => {
                self.store.strain = Some((strain, now..now + lasts));
                // No query waits for a server that stays away for so long.
                if matches!(strain, Strain::PartlyDown { .. }) && 2 * lasts >= self.settings.owner.stall_timeout {
                    for query in &mut self.queries {
                        (query.history.store_lost_output, query.history.long_partial_outage) = (true, true);
                    }
                }
            }
            Fault::StoreErratic(chance, lasts) => self.store.erratic = (chance, now + lasts),
            Fault::StoreLosesOutput(stage) => self.lose_stored_output(stage, |_| ()),
            Fault::StoreSpoilsOutput(stage) => self.lose_stored_output(Some(stage), |it| it.spoiled = true),
            Fault::StoreDamagesOutput(stage) => self.lose_stored_output(Some(stage), |it| it.damaged = true),
            Fault::WorkerLosesOutput { noticed } => self.lose_held_output(noticed),
            Fault::FlakyTasks(lasts) => extend(&mut self.mischief.flaky_until, lasts),
            Fault::Ambushes(lasts) => extend(&mut self.mischief.ambush_until, lasts),
            Fault::LedgerSlow { delay, lasts } => self.ledger.slow = (delay, now + lasts),
            Fault::CancelAll => {
                for (query, _) in self.ledger.live().collect::<Vec<_>>() {
                    self.after(Duration::ZERO, Event::Client(query, client::Event::Cancel));
                }
            }
            Fault::Together(faults) => faults.into_iter().for_each(|fault| self.inflict(fault)),
            Fault::At(moment, faults) => self.mischief.lying_in_wait.push((moment, faults)),
            Fault::NewWorker { pool } => self.add_worker(pool),
            Fault::NewCoordinator { stable } => self.add_coordinator(stable),
        }
    }

    fn cut_off(&mut self, victims: Victims, lasts: Duration) {
        for victim in self.resolve(victims) {
            let Endpoint::Coordinator(index) = victim else { continue };
            self.coordinators[index].cut_off_until = self.now + lasts;
        }
    }

    /// Call once a second. A coordinator that is cut off excuses nothing while another can take its place.
    pub(crate) fn note_gap_in_coordinators(&mut self) {
        // The gap is seen up to a second late.
        const SLACK: Duration = Duration::from_secs(1);
        let is_gap =
            self.live_coordinators().next().is_some() && self.live_coordinators().all(|index| self.is_cut_off(index));
        self.mischief.all_cut_off_since = is_gap.then(|| self.mischief.all_cut_off_since.unwrap_or(self.now));
        let Some(since) = self.mischief.all_cut_off_since else { return };
        self.mischief.disturb(self.now, SLACK);
        for query in self.queries.iter_mut().filter(|query| query.planned_for <= self.now) {
            let gap = self.now - since.max(query.planned_for);
            query.history.long_cut_off |= gap + SLACK >= self.settings.owner.stall_timeout;
        }
    }

    fn sicken(&mut self, victims: Victims, illness: Illness, lasts: Duration) {
        let now = self.now;
        for victim in self.resolve(victims) {
            let Endpoint::Worker(index) = victim else { continue };
            self.workers[index].bout = Some(Bout { illness, until: now + lasts, felt_since: None });
            self.cap_link(index);
        }
        self.mischief.confuse(now, now + lasts);
        let is_on_all = self.live_workers().all(|index| self.bout(index).is_some_and(|it| it.illness == illness));
        if matches!(illness, Illness::HungTables | Illness::RefusedWrites)
            && is_on_all
            && lasts >= self.settings.owner.stall_timeout
        {
            self.note_long_outage();
        }
    }

    fn note_long_outage(&mut self) {
        self.queries.iter_mut().for_each(|query| query.history.long_outage = true);
    }

    pub(crate) fn resolve(&mut self, victims: Victims) -> Vec<Endpoint> {
        let workers = |keep: &dyn Fn(usize, &worker::Worker) -> bool| -> Vec<_> {
            self.live_workers().filter(|&index| keep(index, &self.workers[index])).map(Endpoint::Worker).collect()
        };
        let candidates = match victims {
            Victims::Node(node) => vec![node],
            Victims::Actor => Vec::new(),
            Victims::Workers(count) => workers(&|_, _| true).into_iter().take(count as usize).collect(),
            Victims::AnyWorker => workers(&|_, it| !it.noticed),
            Victims::OldestWorker => workers(&|_, it| !it.noticed).into_iter().take(1).collect(),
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
            Victims::Coordinators(count) => {
                self.live_coordinators().take(count as usize).map(Endpoint::Coordinator).collect()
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

    pub(crate) fn warn_early(&mut self, victims: Victims) {
        for node in self.resolve(victims) {
            if let Endpoint::Worker(index) = node {
                self.workers[index].machine.iter_mut().for_each(|machine| machine.handle_early_warning());
            }
        }
    }

    fn give_notice(&mut self, node: Endpoint, warning: Duration) {
        match node {
            Endpoint::Worker(index) => {
                self.workers[index].noticed = true;
                self.workers[index].deadlines.push((self.now, self.now + warning));
                self.tell_worker(index, self.now, worker::Event::Notice(warning));
            }
            Endpoint::Coordinator(index) => self.tell_coordinator(index, Duration::ZERO, coordinator::Event::Notice),
            Endpoint::Ledger | Endpoint::Store => {}
        }
    }

    fn freeze(&mut self, node: Endpoint, until: Time) {
        self.mischief.confuse(self.now, until);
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
                for &(query, id) in self.workers[index].runs.keys() {
                    let history = &mut self.queries[query].history;
                    let since = *history.lost_since.entry(id.task).or_insert(self.now);
                    history.has_endless_task |=
                        self.settings.endless_tasks && self.now - since >= self.settings.owner.stall_timeout;
                }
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
    fn lose_stored_output(&mut self, of_stage: Option<u32>, leave_trace: fn(&mut Execution)) {
        let live: Vec<_> = self.ledger.live().map(|(query, _)| query).collect();
        let Some(query) = self.mischief.random.pick(&live) else { return };
        let query = &mut self.queries[query];
        let shuffles = query.shape.stages.len() - 1;
        let concerned = |stage: usize| stage < shuffles && of_stage.is_none_or(|of| of as usize == stage);
        let mut stored: Vec<_> =
            query.executions.all_mut().filter(|(stage, it)| concerned(*stage) && it.stored.is_some()).collect();
        if !stored.is_empty() {
            let nth = self.mischief.random.within(0..stored.len() as u32);
            let execution = &mut stored[nth as usize].1;
            (execution.stored, execution.spoiled) = (None, false);
            leave_trace(execution);
            query.history.store_lost_output = true;
        }
    }

    fn lose_held_output(&mut self, noticed: bool) {
        let Some(&Endpoint::Worker(index)) = self.resolve(Victims::BusyWorker).first() else { return };
        let held: Vec<_> = self.workers[index].outputs.iter().copied().collect();
        let Some((query, output)) = self.mischief.random.pick(&held) else { return };
        self.queries[query].executions.drop_copy(self.now, output, index);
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
