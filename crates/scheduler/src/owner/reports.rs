//! What the scheduler does when a worker speaks, or stops speaking.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_protocol::{Envelope, Holding, NodeId, QueryId, Symptom, ToCoordinator, ToWorker, WorkerInfo};

use super::Scheduler;
use super::fleet::{Arrival, Fleet};
use super::health::Concern;
use super::query::{Churn, Query};
use crate::session::Received;
use crate::{Event, Sabotage, Time};

impl Scheduler {
    pub fn handle_message(&mut self, now: Time, worker: NodeId, envelope: Envelope<ToCoordinator>) {
        self.set_time(now);
        if let Envelope { session, sequence, message: ToCoordinator::Hello(info) } = envelope {
            return self.greet(WorkerInfo { id: worker, ..info }, Envelope { session, sequence, message: () });
        }
        let was_overdue = self.shared.fleet.silence(now, worker) >= self.shared.settings.overdue_after();
        match self.shared.fleet.receive(now, worker, envelope) {
            Received::Next(message) => {
                if was_overdue {
                    self.shared.fleet.patience.note_false_alarm();
                }
                self.revive(worker);
                self.handle_report(worker, message);
            }
            Received::Stale => {}
            Received::Gap => self.break_session(worker),
        }
    }

    pub fn handle_disconnected(&mut self, now: Time, worker: NodeId, session: u64) {
        self.set_time(now);
        if self.shared.fleet.session(worker) == Some(session) {
            self.break_session(worker);
        }
    }

    fn handle_report(&mut self, worker: NodeId, message: ToCoordinator) {
        match message {
            ToCoordinator::Hello(_) => {}
            ToCoordinator::Heartbeat(load) => self.shared.fleet.set_load(worker, load),
            ToCoordinator::Draining { remaining_ms } => {
                if self.shared.fleet.set_draining(worker) {
                    self.shared.losses.note_notice(remaining_ms);
                    // Its share of the budget cannot wait for the next review.
                    self.reviewed = Time::default();
                    self.tell_queries(worker, Churn::Notice);
                }
            }
            ToCoordinator::Goodbye => self.bury(worker, Churn::Drained),
            ToCoordinator::Inventory { round, holdings } => self.handle_inventory(worker, round, holdings),
            ToCoordinator::InventoryPart(holdings) => self.shared.fleet.note_inventory_part(worker, holdings),
            ToCoordinator::Progress(attempts) => {
                // Nothing follows from it that cannot wait for the next tick.
                for (query, attempt, metrics) in attempts {
                    if let Some(query) = self.queries.get_mut(&query) {
                        query.handle_progress(&mut self.shared, worker, attempt, metrics);
                    }
                }
            }
            ToCoordinator::Finished { query, output } => {
                self.with_query(&query, |query, shared| query.handle_finished(shared, worker, *output));
            }
            ToCoordinator::Failed { query, attempt, failure } => {
                self.with_query(&query, |query, shared| query.handle_failed(shared, worker, attempt, failure));
            }
            ToCoordinator::Saved { query, outputs } => {
                self.with_query(&query, |query, shared| query.handle_saved(shared, &outputs));
            }
            ToCoordinator::Doomed { query, outputs, remaining_ms } => {
                let deadline = self.shared.now + Duration::from_millis(remaining_ms);
                self.with_query(&query, |query, shared| query.handle_doomed(shared, worker, outputs, deadline));
            }
            ToCoordinator::Dropped { query, output } => {
                self.with_query(&query, |query, shared| query.handle_dropped(shared, worker, output));
            }
            ToCoordinator::Restored { query, output } => {
                self.with_query(&query, |query, shared| query.handle_restored(shared, worker, output));
            }
            ToCoordinator::RestoreRefused { query, output } => {
                self.with_query(&query, |query, shared| query.handle_restore_refused(shared, worker, output));
            }
            ToCoordinator::Missing { query, misses } => {
                self.with_query(&query, |query, shared| query.handle_misses(shared, worker, misses));
            }
            ToCoordinator::LacksLocations { query, stage } => {
                self.with_query(&query, |query, shared| query.handle_lacking_locations(shared, worker, stage));
            }
            ToCoordinator::Measured(measurements) => {
                self.shared.fleet.note_measurements(self.shared.now, worker, &measurements)
            }
            ToCoordinator::Unwell { slow, sample } => {
                sample.into_iter().for_each(|it| self.shared.fleet.doubt_files(self.shared.now, worker, &it));
                self.shared.fleet.doubt(self.shared.now, worker, if slow { Concern::Speed } else { Concern::Own });
            }
            ToCoordinator::Examined(findings) => {
                self.shared.monitor.handle_findings(&self.shared.fleet, worker, findings)
            }
            ToCoordinator::Orphans(queries) => self.inquire(queries),
            ToCoordinator::Fenced { query, epoch } => {
                let deposed = self.queries.get(&query).is_some_and(|query| query.epoch() < epoch);
                if deposed && !Sabotage::Fencing.is_on(self.shared.settings.sabotage) {
                    self.disown(&query);
                }
            }
        }
    }

    fn greet(&mut self, info: WorkerInfo, hello: Envelope<()>) {
        let worker = info.id;
        match self.shared.fleet.greet(self.shared.now, info, hello) {
            None => return,
            Some(Arrival::New) => {}
            Some(Arrival::Resumed) => self.shared.counters.count(Event::SessionResumed),
            Some(Arrival::Expelled) => self.shared.counters.count(Event::WorkerExpelled),
        }
        self.shared.last_arrival = self.shared.now;
        self.revive(worker);
        // Messages may have been lost in either direction, so both sides catch up.
        self.round += 1;
        let round = self.round;
        let concerned = self.queries.iter_mut().filter(|(_, query)| query.may_be_on(worker));
        let queries = concerned.map(|(id, query)| (id.clone(), query.await_inventory(worker, round))).collect();
        self.shared.fleet.send(worker, ToWorker::AskInventory { round, queries });
    }

    fn handle_inventory(&mut self, worker: NodeId, round: u64, last_part: Vec<Holding>) {
        self.shared.fleet.note_inventory_part(worker, last_part);
        let mut holdings = self.shared.fleet.take_inventory(worker);
        self.shared.fleet.answered(worker, round);
        let concerned = |id: &QueryId, query: &Query| holdings.contains_key(id) || query.awaits(worker, round);
        let ids: Vec<_> =
            self.queries.iter().filter(|(id, query)| concerned(id, query)).map(|(id, _)| id.clone()).collect();
        for id in ids {
            let holding = holdings.remove(&id);
            self.with_query(&id, |query, shared| query.handle_inventory(shared, worker, round, holding));
        }
        // These ended or moved while the request was on its way, when nobody knew to tell this worker.
        for query in holdings.into_keys() {
            self.shared.fleet.send(worker, ToWorker::Disown { query });
        }
    }

    /// Asks every worker what it has of the queries that have just been taken over.
    pub(super) fn call_roll(&mut self) {
        if self.just_claimed.is_empty() {
            return;
        }
        self.round += 1;
        let (round, mut queries) = (self.round, Vec::new());
        for id in std::mem::take(&mut self.just_claimed) {
            self.with_query(&id, |query, shared| queries.push((id.clone(), query.start_adoption(shared, round))));
        }
        for worker in self.shared.fleet.linked() {
            self.shared.fleet.send(worker, ToWorker::AskInventory { round, queries: queries.clone() });
        }
    }

    pub(super) fn check_liveness(&mut self) {
        self.shared.fleet.review_laggards(self.shared.now);
        let workers = self.shared.fleet.placement.workers();
        let patience = self.shared.fleet.patience.factor(self.shared.now, workers);
        let [suspect_after, corroborated_after] =
            [self.shared.settings.suspect_after, self.shared.settings.corroborated_after()]
                .map(|it| it.mul_f64(patience));
        for (worker, silence) in self.shared.fleet.silent(self.shared.now, self.shared.settings.overdue_after()) {
            let is_corroborated = silence >= corroborated_after && self.shared.fleet.is_silent_to_readers(worker);
            if silence >= self.shared.settings.dead_after {
                self.shared.losses.note_loss();
                self.bury(worker, Churn::Dead);
            } else if silence >= suspect_after || is_corroborated {
                self.suspect(worker);
            } else if !self.shared.fleet.is_suspect(worker) {
                self.shared.fleet.note_lag(self.shared.now, &mut self.shared.counters, worker);
                for id in self.queries_on(worker) {
                    self.with_query(&id, |query, _| query.handle_overdue(worker));
                }
            }
        }
    }

    pub(super) fn check_health(&mut self) {
        let shared = &mut self.shared;
        let slow_senders = |fleet: &Fleet| BTreeSet::from_iter(fleet.slow_senders().map(|(worker, _)| worker));
        let before = slow_senders(&shared.fleet);
        for worker in shared.monitor.handle_tick(shared.now, &mut shared.fleet, &mut shared.counters) {
            // Attempts that are going to fail will say so themselves.
            if self.shared.fleet.health(worker).has(Symptom::Tasks) {
                continue;
            }
            for id in self.queries_on(worker) {
                self.with_query(&id, |query, _| query.handle_set_aside(worker));
            }
        }
        for &worker in slow_senders(&self.shared.fleet).symmetric_difference(&before) {
            for id in self.queries_on(worker) {
                self.with_query(&id, |query, shared| {
                    query.review_holder(worker);
                    query.relieve_slow_holders(shared);
                });
            }
        }
    }

    fn break_session(&mut self, worker: NodeId) {
        self.shared.counters.count(Event::SessionBroken);
        self.shared.fleet.disconnect(worker);
        self.suspect(worker);
    }

    fn suspect(&mut self, worker: NodeId) {
        if self.shared.fleet.set_suspect(worker, true) {
            self.tell_queries(worker, Churn::Suspected);
        }
    }

    fn revive(&mut self, worker: NodeId) {
        if self.shared.fleet.set_suspect(worker, false) {
            self.shared.counters.count(Event::WorkerRevived);
            for id in self.queries_on(worker) {
                self.with_query(&id, |query, _| query.review_holder(worker));
            }
        }
    }

    fn bury(&mut self, worker: NodeId, churn: Churn) {
        self.tell_queries(worker, churn);
        self.shared.fleet.set_gone(self.shared.now, worker);
    }

    fn tell_queries(&mut self, worker: NodeId, churn: Churn) {
        self.shared.counters.count(churn.event());
        for id in self.queries_on(worker) {
            self.with_query(&id, |query, shared| query.handle_churn(shared, worker, churn));
        }
    }

    fn queries_on(&self, worker: NodeId) -> Vec<QueryId> {
        self.queries.iter().filter(|(_, query)| query.has_used(worker)).map(|(id, _)| id.clone()).collect()
    }
}
