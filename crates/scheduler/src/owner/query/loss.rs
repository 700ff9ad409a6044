//! What is lost when a worker or an output goes. Only the facts change here; lineage draws the consequences.

use std::ops::Range;
use std::time::Duration;

use holdfast_protocol::{
    AttemptEnd, AttemptId, Durability, ErrorCode, MarkKind, Miss, MissReason, NodeId, Output, QueryError,
};

use super::attempts::Running;
use super::exchange::{COMPLAINT_LASTS, Remains, Winner};
use super::refusals::SPELL_ENDS_AFTER;
use super::slow_holders::{Remedy, remedy};
use super::stall::Repair;
use super::{Phase, Query};
use crate::owner::Shared;
use crate::owner::health::Concern;
use crate::{Event, Time};

/// A live holder that some reader cannot reach is asked to save its output. It may go this long without saving anything:
/// most often its link is only full, and a rebuild would fill more.
const DOUBT_LIMIT: Duration = Duration::from_secs(30);
const DOUBT_PARTS_OF_STALL: u32 = 3;
/// Unless it has been set aside.
const DOUBT_LIMIT_IF_SICK: Duration = Duration::from_secs(5);

/// What has become of a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Churn {
    Notice,
    Suspected,
    /// It has said goodbye.
    Drained,
    Dead,
}

impl Churn {
    pub fn event(self) -> Event {
        match self {
            Self::Notice => Event::WorkerDraining,
            Self::Suspected => Event::WorkerSuspected,
            Self::Drained => Event::WorkerLeft,
            Self::Dead => Event::WorkerDeclaredDead,
        }
    }

    fn mark(self) -> MarkKind {
        match self {
            Self::Notice => MarkKind::Notice,
            Self::Suspected => MarkKind::Suspected,
            Self::Drained => MarkKind::Drained,
            Self::Dead => MarkKind::Lost,
        }
    }
}

impl Query {
    pub fn handle_churn(&mut self, shared: &mut Shared, worker: NodeId, churn: Churn) {
        let held = || self.graph.winners_on(worker).filter(|winner| winner.holder() == Some(worker));
        let is_at_risk = |it: &Winner| !it.is_saved() && self.graph[it.id().task.stage].exchange.demand.is_wanted;
        let at_stake = self.attempts.has_any_on(worker) || held().any(is_at_risk);
        if at_stake || held().next().is_some() {
            self.recorder.mark(shared.now, churn.mark(), Some(worker));
        }
        self.checkpoints.note_news();
        self.graph.exchanges().for_each(|it| it.call_off_restores_on(worker));
        match churn {
            Churn::Drained | Churn::Dead => self.lose_worker(shared, worker, churn),
            Churn::Suspected => self.suspect_worker(shared, worker),
            // Its saved outputs may need their next holders.
            Churn::Notice => return self.graph.review_within(shared.now, Duration::ZERO),
        }
        if at_stake {
            self.stall.note_trouble(QueryError::new(ErrorCode::NoProgress, "its workers kept going away"));
            if self.context().durability == Durability::Restart {
                self.restart(shared);
            }
        }
    }

    /// The worker is no longer suspect, or has begun or ceased to send slowly.
    pub fn review_holder(&mut self, worker: NodeId) {
        self.graph.exchanges().for_each(|it| it.review_holder(worker));
    }

    /// The worker has missed a heartbeat.
    pub fn handle_overdue(&mut self, worker: NodeId) {
        if self.attempts.has_any_on(worker) {
            self.speculation.look_now();
        }
    }

    /// What runs there may never end.
    pub fn handle_set_aside(&mut self, worker: NodeId) {
        self.graph.exchanges().for_each(|it| it.call_off_restores_on(worker));
        self.speculation.look_now();
    }

    /// Has the outputs of the workers that send slowly saved or made again, where that ends their readers' wait sooner.
    pub fn relieve_slow_holders(&mut self, shared: &mut Shared) {
        let is_running = self.phase == Phase::Running;
        for slow @ (holder, _) in
            Vec::from_iter(shared.fleet.slow_senders().filter(|it| is_running && self.has_used(it.0)))
        {
            let remedies = self.graph.stages().iter().filter_map(|it| remedy((&self.graph, it), &shared.fleet, slow));
            for (remedy, outputs) in Vec::from_iter(remedies) {
                shared.counters.count(Event::SlowHolderRelieved);
                match remedy {
                    Remedy::Save => {
                        self.orders.save(&mut shared.fleet, outputs.iter().filter_map(|&it| self.graph.winner(it)))
                    }
                    Remedy::Rebuild => self.handle_doomed(shared, holder, outputs, shared.now),
                }
            }
        }
    }

    fn suspect_worker(&mut self, shared: &Shared, worker: NodeId) {
        let launches = self.attempts.on(worker).map(|it| it.started);
        if let Some(launched) = launches.max().filter(|_| !shared.fleet.is_draining(worker)) {
            self.poison.note_loss(shared.now, launched);
        }
        self.review_holder(worker);
    }

    fn lose_worker(&mut self, shared: &mut Shared, worker: NodeId, churn: Churn) {
        for id in Vec::from_iter(self.attempts.ids_on(worker)) {
            self.lose_attempt(shared, id);
        }
        for id in self.graph.outputs_on(worker) {
            self.lose_copy(shared, worker, id);
            if churn == Churn::Dead && self.graph.winner(id).is_none() {
                self.search.suppose_saved(shared, id);
            }
        }
        self.graph.exchanges().for_each(|it| it.forget_reader(worker));
        self.orders.forget_worker(worker);
        self.adoption.forget(worker);
        self.last_saves.remove(&worker);
    }

    pub(super) fn lose_attempt(&mut self, shared: &mut Shared, id: AttemptId) {
        shared.counters.count(Event::AttemptLost);
        self.congestion.note_loss(&self.graph, &self.attempts, id);
        self.write_off(shared, id, AttemptEnd::Lost);
        if self.attempts.of(id.task).next().is_none() {
            self.graph[id.task.stage].note_lost_attempt(id.task.index);
        }
    }

    pub(super) fn lose_copy(&mut self, shared: &mut Shared, worker: NodeId, id: AttemptId) {
        match self.graph[id.task.stage].exchange.lose_copy(id, worker) {
            Some(Remains::Saved) => self.checkpoints.note_news(),
            Some(Remains::Nothing(winner)) => self.bury(shared, &winner),
            None => {}
        }
    }

    fn lose_output(&mut self, shared: &mut Shared, id: AttemptId) {
        if let Some(winner) = self.graph[id.task.stage].exchange.lose_output(id) {
            self.bury(shared, &winner);
        }
    }

    fn bury(&self, shared: &mut Shared, winner: &Winner) {
        shared.counters.count(Event::OutputLost);
        self.orders.discard_copies(&mut shared.fleet, winner);
    }

    pub fn handle_misses(&mut self, shared: &mut Shared, reader: NodeId, misses: Vec<Miss>) {
        for Miss { output: id, reason } in misses {
            // A complaint about an earlier winner has been answered by a patch already.
            let Some(winner) = self.graph.winner(id) else { continue };
            if let (Some(holder), MissReason::HolderSilent | MissReason::HolderUnreachable) = (winner.holder(), reason)
            {
                shared.fleet.note_silent_to_readers(holder);
            }
            match reason {
                MissReason::HolderSilent => {}
                MissReason::HolderSlow => {
                    // Either end may be the slow one.
                    for worker in winner.holder().into_iter().chain([reader]) {
                        shared.fleet.doubt(shared.now, worker, Concern::Speed);
                    }
                }
                MissReason::HolderUnreachable => {
                    if let Some(holder) = winner.holder().filter(|&holder| shared.fleet.can_examine(holder)) {
                        shared.fleet.doubt(shared.now, holder, Concern::Peer(reader));
                    }
                    self.doubt_holder(shared, id);
                }
                MissReason::HolderLostIt => {
                    if let Some(holder) = winner.holder() {
                        self.lose_copy(shared, holder, id);
                        self.orders.discard(&mut shared.fleet, holder, vec![id]);
                    }
                }
                MissReason::StoreLostIt => self.replace_save(shared, id),
                MissReason::StoreFailed => {
                    self.doubt_save(shared, reader, id, shared.now..shared.now + COMPLAINT_LASTS)
                }
            }
        }
    }

    pub fn handle_doomed(&mut self, shared: &mut Shared, worker: NodeId, outputs: Vec<AttemptId>, deadline: Time) {
        for id in outputs {
            match self.graph.winner(id).filter(|it| it.holder() == Some(worker) && !it.is_saved()) {
                // No other attempt can stand in for it, so it is worth a try.
                Some(winner) if self.graph[id.task.stage].is_volatile() => {
                    self.orders.save(&mut shared.fleet, [winner])
                }
                Some(_) => self.graph[id.task.stage].exchange.note_doomed(id, deadline),
                None => {}
            }
        }
        self.replace_doomed(shared);
    }

    pub(super) fn replace_doomed(&mut self, shared: &mut Shared) {
        for stage in self.graph.ids() {
            if !self.graph[stage].exchange.has_doomed {
                continue;
            }
            let wanted_for = self.graph.wanted_for(stage, shared.fleet.placement.slots());
            let is_coming = |output: &Output| {
                let is_rival = |it: &Running| output.piece.is_none() || it.piece.is_none() || it.piece == output.piece;
                self.attempts.of(output.id.task).any(|(_, it)| is_rival(it) && it.is_reliable(&shared.fleet))
            };
            let given_up = self.graph[stage].exchange.review_doomed(shared.now, wanted_for, is_coming);
            (0..given_up).for_each(|_| shared.counters.count(Event::OutputDoomed));
        }
    }

    /// An earlier owner may have asked for it.
    pub fn handle_restored(&mut self, shared: &mut Shared, worker: NodeId, id: AttemptId) {
        self.orders.add_worker(worker);
        self.restorer.note_restored(shared, &mut self.graph, worker, id);
        if let Some(rivals) = self.graph.exchange_of(id).and_then(|it| it.note_restored(&shared.fleet, id, worker)) {
            shared.counters.count(Event::OutputRestored);
            self.note_repair(shared, Repair::Restored(id.task));
            self.refusals.note_served(id);
            rivals.into_iter().for_each(|rival| self.orders.discard(&mut shared.fleet, rival, vec![id]));
        } else if !self.graph.winner(id).is_some_and(|winner| winner.has_copy_on(worker)) {
            self.orders.discard(&mut shared.fleet, worker, vec![id]);
        }
    }

    /// The output is asked for again, until `refusals` gives it up.
    pub fn handle_restore_refused(&mut self, shared: &mut Shared, worker: NodeId, id: AttemptId) {
        let Some(exchange) = self.graph.exchange_of(id) else { return };
        let Some(restore) = exchange.end_restore(id, worker) else { return };
        exchange.stale = true;
        shared.counters.count(Event::RestoreRefused);
        self.restorer.note_refusal(shared.now, worker);
        if exchange.is_left_to_store(id, &shared.fleet) {
            self.doubt_save(shared, worker, id, restore.started..shared.now + SPELL_ENDS_AFTER);
        }
    }

    pub fn handle_dropped(&mut self, shared: &mut Shared, worker: NodeId, id: AttemptId) {
        let Some(exchange) = self.graph.exchange_of(id) else { return };
        let was_restoring = exchange.end_restore(id, worker).is_some();
        let copy = exchange.winner(id).filter(|winner| !was_restoring && winner.has_copy_on(worker));
        let had_copy = copy.is_some();
        // If it was evicted, it must not go round a fleet of full disks.
        if was_restoring || (copy.is_some_and(Winner::is_saved) && exchange.demand.is_wanted) {
            self.restorer.note_failure(shared.now, worker);
            if exchange.note_restore_failed(shared.now, id) && was_restoring {
                shared.counters.count(Event::RestoreFailed);
            }
        }
        if had_copy {
            self.lose_copy(shared, worker, id);
        }
    }

    /// The store has refused a winner to this worker from the start of `span`, and is taken to do so until its end.
    fn doubt_save(&mut self, shared: &mut Shared, worker: NodeId, id: AttemptId, span: Range<Time>) {
        shared.fleet.doubt(shared.now, worker, Concern::Own);
        if self.refusals.note(shared, &self.graph, (worker, id), span, self.is_irreplaceable(id)) {
            self.note_repair(shared, Repair::GaveUp(id.task));
            self.replace_save(shared, id);
        } else {
            self.stall.note_trouble(QueryError::new(ErrorCode::StoreUnavailable, format!("{id} cannot be read back")));
        }
    }

    pub(super) fn lose_saved(&mut self, shared: &mut Shared, id: AttemptId) {
        shared.counters.count(Event::StoreCopyLost);
        self.search.rule_out(id);
        self.lose_output(shared, id);
    }

    /// An output that published pages rest on cannot be made again, so while a holder has it, that saves it once more.
    /// It counts as saved meanwhile: if the holder goes too, the readers' next complaint is the end of it.
    fn replace_save(&mut self, shared: &mut Shared, id: AttemptId) {
        let holder = self.graph.winner(id).and_then(Winner::holder).filter(|_| self.is_irreplaceable(id));
        let Some(holder) = holder else { return self.lose_saved(shared, id) };
        self.orders.save_again(&mut shared.fleet, holder, id);
        self.stall.note_trouble(QueryError::new(ErrorCode::StoreUnavailable, format!("the store does not keep {id}")));
    }

    fn is_irreplaceable(&self, id: AttemptId) -> bool {
        self.graph[id.task.stage].is_volatile() && self.publication.has_begun()
    }

    /// The holder talks to us but not to a reader, so the store has to carry the output between them.
    fn doubt_holder(&mut self, shared: &mut Shared, id: AttemptId) {
        let is_live = |winner: &&Winner| winner.holder().is_some_and(|holder| !shared.fleet.is_suspect(holder));
        let Some(winner) = self.graph.winner(id).filter(is_live) else { return };
        if winner.is_saved() {
            return self.graph[id.task.stage].exchange.repeat_location(id);
        }
        let holder = winner.holder().expect("it is live");
        let limit = match shared.fleet.sickness(holder) {
            Some(_) => DOUBT_LIMIT_IF_SICK,
            None => (shared.settings.stall_timeout / DOUBT_PARTS_OF_STALL).clamp(DOUBT_LIMIT_IF_SICK, DOUBT_LIMIT),
        };
        let is_saving = self.last_saves.get(&holder).is_some_and(|&at| shared.now - at < limit);
        match self.graph[id.task.stage].exchange.doubt_holder(shared.now, id) {
            None => {
                shared.counters.count(Event::HolderDoubted);
                self.orders.save(&mut shared.fleet, self.graph.winner(id));
            }
            Some(doubted_for) if doubted_for >= limit && !is_saving => self.lose_output(shared, id),
            Some(_) => {}
        }
    }

    /// Published pages cannot be taken back, so a query that has some falls back on lineage.
    fn restart(&mut self, shared: &mut Shared) {
        if self.phase == Phase::Running && !self.publication.has_begun() {
            shared.counters.count(Event::Restart);
            self.recorder.mark(shared.now, MarkKind::Restart, None);
            let dropped = self.graph.restart();
            self.discard_stages(shared, dropped);
        }
    }
}
