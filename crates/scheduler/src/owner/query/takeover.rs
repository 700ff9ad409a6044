//! What an owner leaves for its successors, and how a new owner carries on.
//!
//! The log gives it the stages, the choices and the published pages. Everything about single tasks it learns from the
//! workers and from the store (see `search`), and adopts whatever belongs to the present history.
//!
//! An owner catches up with a worker whose link broke in the same way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_protocol::{
    AttemptId, Entry, Epoch, Generation, Hold, Holding, Listing, NodeId, Output, Piece, QueryLog, Release, Save,
    StageId, ToWorker,
};

use super::checkpoints::{self, Counts};
use super::exchange::Winner;
use super::flow::Flow;
use super::homes;
use super::{Phase, Query, probation};
use crate::Event;
use crate::owner::Shared;

/// How long to wait for the inventory of a worker that is silent. A later one is adopted all the same.
const ADOPTION_LIMIT: Duration = Duration::from_millis(700);
/// And for that of one that still speaks: the request may be on its way behind a megabyte of shuffle locations.
const SLOW_ADOPTION_LIMIT: Duration = Duration::from_secs(3);

/// The ledger's clock stands still while no coordinator runs, and starts again from a heartbeat of about this age.
const CLOCK_LAG: Duration = Duration::from_secs(1);
/// So a query that is older than its coordinator may be of any age, and is taken to be this old at least.
const UNKNOWN_AGE: Duration = Duration::from_secs(30);

/// What is still to be learned from the log and the workers, and to be told to them.
#[derive(Debug, Default)]
pub(super) struct Adoption {
    /// Saved outputs from the log, until the claim is written and they can be adopted.
    inherited: Vec<Output>,
    /// Workers whose link broke, each with the round of the request whose answer will say what they still have.
    awaited: BTreeMap<NodeId, u64>,
    /// Stages with attempts on a worker that may lack their shuffle locations, since they were adopted or deferred.
    uninformed: BTreeSet<(StageId, NodeId)>,
    /// Attempts whose tasks were deferred for a search of the store when lineage was last traced.
    deferred: BTreeSet<AttemptId>,
    /// The round in which all workers were asked after the takeover.
    round: Option<u64>,
    /// Earlier owners launched more tasks than there is any trace of, so any task may have run before.
    has_untraced_launches: bool,
    /// This coordinator is younger than the query, so whole drains may have come and gone with nobody to see them.
    came_late: bool,
}

impl Adoption {
    /// Whether the store may have the output of a task of whose launch there is no trace.
    pub fn may_lack_launches(&self) -> bool {
        self.has_untraced_launches || self.came_late
    }

    /// For how long workers may have been making and saving outputs.
    pub fn time_at_stake(&self, age: Duration) -> Duration {
        if self.came_late { age.max(UNKNOWN_AGE) } else { age }
    }

    /// Whether a worker that is not dead may have something that this owner has never heard of. One that is paused has
    /// not even said hello to a coordinator that is new.
    pub fn may_lack_inventories(&self, shared: &Shared) -> bool {
        let is_new = shared.now - shared.started < shared.settings.dead_after;
        self.round.is_some_and(|round| is_new || shared.fleet.owes_answer(round))
    }

    pub fn awaits_any_from(&self, worker: NodeId) -> bool {
        self.awaited.contains_key(&worker)
    }

    pub fn forget(&mut self, worker: NodeId) {
        self.awaited.remove(&worker);
    }
}

impl Query {
    /// Adds to the next record what a successor could not find out by itself.
    pub(super) fn checkpoint(&mut self, shared: &mut Shared) {
        let counts = Counts { reruns: self.tasks_rerun(), attempts: self.attempts.total() };
        let (age, at_once) = (self.recorder.age(shared.now), shared.leaving || self.writer.is_due());
        let Some(due) = self.checkpoints.begin(shared.now, counts, age, self.is_admitted, at_once) else { return };
        let is_hard_to_find = |hold, winner: &Winner| {
            winner.output().pages.is_some() || (hold != Hold::Released && winner.is_left_to_store(&shared.fleet))
        };
        if (due.lists_saves && self.record_saved(is_hard_to_find)) || due.has_progress {
            self.writer.push(Entry::Progress(self.stats()));
            self.usages.record_finished_stages(&self.graph, &mut self.writer);
            self.record_releases(shared);
            self.checkpoints.note_written(shared.now);
        }
    }

    /// Returns whether there was anything to record.
    pub(super) fn record_saved(&mut self, include: impl Fn(Hold, &Winner) -> bool) -> bool {
        let outputs = self.graph.take_unrecorded(include);
        let any = !outputs.is_empty();
        if any {
            self.writer.push(Entry::Saved(outputs));
        }
        any
    }

    fn record_releases(&mut self, shared: &mut Shared) {
        let garbage =
            if self.is_stale() { Vec::new() } else { checkpoints::garbage(shared, &self.graph, &self.search) };
        let before = self.attempts.next(self.epoch());
        for &stage in &garbage {
            shared.counters.count(Event::SavesReleased);
            self.graph[stage].give_up_saves(before);
            self.search.forget_leads_of(stage);
        }
        if !garbage.is_empty() {
            self.writer.push(Entry::Released(garbage.into_iter().map(|stage| Release { stage, before }).collect()));
        }
    }

    pub fn claiming(shared: &Shared, log: QueryLog, serial: u64) -> Self {
        let mut query = Self::from_log(shared, &log, log.epoch.next());
        if let Some(offer) = shared.pressure.offers().find(|offer| offer.query == log.id && offer.owner == log.owner) {
            query.round = offer.accept(&log, query.commit.as_mut());
        }
        query.writer.push(Entry::Claimed { epoch: query.epoch(), serial });
        if shared.pressure.peers_out_of_memory.contains(&log.owner) {
            query.writer.push(Entry::CrashedOwner);
        }
        query.probation = probation::State::begin(shared, &log, &mut query.writer);
        query.record_waits(shared.now);
        if query.phase == Phase::Committing {
            query.phase = Phase::Claiming;
        } else if query.phase == Phase::Running {
            query.phase = Phase::Claiming;
            query.graph.inherit_choices(log.choices.into_values());
            let pages = log.segments.iter().map(|(_, segment)| u64::from(segment.pages)).sum();
            query.flow = Flow::inherited(pages, log.stats.published_bytes);
            for (_, segment) in log.segments {
                query.publication.begin();
                query.graph.note_published(segment.output.task);
            }
            log.released.into_iter().for_each(|(stage, before)| query.graph[stage].give_up_saves(before));
            log.crashes.iter().for_each(|id| query.graph[id.task.stage].put_on_trial(id.task.index));
            query.adoption.inherited = log.saved;
            query.adoption.came_late = query.recorder.age(shared.now) + CLOCK_LAG > shared.now - shared.started;
        }
        query
    }

    pub(super) fn was_taken_over(&self) -> bool {
        !self.epoch().is_first()
    }

    /// The claim is in the ledger, and the workers are about to be asked.
    pub fn start_adoption(&mut self, shared: &mut Shared, round: u64) -> Epoch {
        shared.counters.count(Event::Takeover);
        self.recorder.took_over(shared.now, shared.me);
        if self.phase == Phase::Claiming && self.commit.is_some() {
            shared.counters.count(Event::CommitTakenOver);
            self.phase = Phase::Committing;
        } else if self.phase == Phase::Claiming {
            self.phase = Phase::Adopting { round, since: shared.now };
            self.adoption.round = Some(round);
        }
        // Newest first: an older record of the same task names an output that the store has since lost.
        for output in std::mem::take(&mut self.adoption.inherited).into_iter().rev() {
            let id = output.id;
            if self.offer(shared, None, output) {
                shared.counters.count(Event::SavedOutputAdopted);
                self.graph[id.task.stage].exchange.note_recorded(id);
                if !self.graph[id.task.stage].is_result() {
                    self.search.expect(id);
                }
            }
        }
        self.epoch()
    }

    pub(super) fn finish_adoption(&mut self, shared: &Shared) {
        let Phase::Adopting { round, since } = self.phase else { return };
        let all_answered = || shared.fleet.all_answered(round, shared.now, ADOPTION_LIMIT);
        if shared.is_discovered() && (shared.now - since >= SLOW_ADOPTION_LIMIT || all_answered()) {
            self.phase = Phase::Running;
            self.infer_launches(shared);
            self.note_vanished_attempts();
            self.search.list(shared);
        }
    }

    fn note_earlier_attempt(&mut self, id: AttemptId) {
        if id.attempt.epoch < self.epoch() {
            self.attempts.note_inherited(id.attempt.number);
            self.graph.note_launched(id.task);
        }
    }

    /// Only the number of launches is recorded, but tasks start roughly in order and after their inputs.
    fn infer_launches(&mut self, shared: &Shared) {
        let mut wholly_run = BTreeSet::<StageId>::new();
        for id in self.graph.ids().rev() {
            let stage = &self.graph[id];
            let latest = stage.tasks().iter().rposition(|task| task.was_launched());
            let window = if stage.definition().tasks[0].affinity.is_some() {
                homes::window(&shared.fleet.placement) as usize
            } else {
                0
            };
            let surely_launched = match wholly_run.contains(&id) {
                true => stage.tasks().len(),
                false => latest.map_or(0, |latest| latest.saturating_sub(window)),
            };
            if latest.is_some() || surely_launched > 0 {
                wholly_run.extend(&stage.definition().inputs);
            }
            (0..surely_launched as u32).for_each(|index| self.graph.note_launched(self.graph[id].task_id(index)));
        }
        let traced = self.graph.stages().iter().flat_map(|stage| stage.tasks()).filter(|task| task.was_launched());
        self.adoption.has_untraced_launches = self.attempts.total() > self.tasks_rerun() + traced.count() as u64;
    }

    /// What an earlier owner launched, and no worker has, was lost.
    fn note_vanished_attempts(&mut self) {
        for stage in self.graph.ids() {
            for index in 0..self.graph[stage].tasks().len() as u32 {
                let (task, id) = (self.graph[stage].task(index), self.graph[stage].task_id(index));
                if task.was_launched() && !task.has_finished() && self.attempts.of(id).next().is_none() {
                    self.graph[stage].note_lost_attempt(index);
                }
            }
        }
    }

    /// A query that has left the queue under an earlier owner does not wait for admission again.
    pub fn jumps_the_queue(&self) -> bool {
        let has_begun = !self.orders.workers().is_empty() || self.recorder.base().admitted_ms.is_some();
        !self.is_admitted && (self.commit.is_some() || has_begun)
    }

    /// After a takeover any worker may have something, and every worker must learn the new epoch.
    pub fn may_be_on(&self, worker: NodeId) -> bool {
        self.phase != Phase::Claiming && (self.was_taken_over() || self.has_used(worker))
    }

    pub fn await_inventory(&mut self, worker: NodeId, round: u64) -> Epoch {
        self.adoption.awaited.insert(worker, round);
        self.attempts.doubt(worker);
        for exchange in self.graph.exchanges() {
            exchange.call_off_restores_on(worker);
            exchange.forget_reader(worker);
        }
        self.epoch()
    }

    pub fn awaits(&self, worker: NodeId, round: u64) -> bool {
        self.adoption.awaited.get(&worker) == Some(&round)
    }

    pub fn handle_inventory(&mut self, shared: &mut Shared, worker: NodeId, round: u64, holding: Option<Holding>) {
        if self.phase == Phase::Claiming {
            // It answers a request from an earlier spell as this query's owner.
            return shared.fleet.send(worker, ToWorker::Disown { query: self.id().clone() });
        }
        let (running, outputs) = holding.map(|it| (it.running, it.outputs)).unwrap_or_default();
        let listed: BTreeSet<_> = running.iter().map(|(id, ..)| *id).chain(outputs.iter().map(|it| it.id)).collect();
        listed.iter().for_each(|&id| self.note_earlier_attempt(id));
        if self.awaits(worker, round) {
            self.adoption.forget(worker);
            self.write_off_unlisted(shared, worker, &listed);
        }
        if running.is_empty() && outputs.is_empty() {
            return;
        }
        self.orders.add_worker(worker);
        let stages = outputs.iter().map(|output| output.id.task.stage).collect();
        outputs.into_iter().for_each(|output| self.adopt_output(shared, worker, output));
        running.into_iter().for_each(|attempt| self.adopt_attempt(shared, worker, attempt));
        for stage in self.graph.note_inventory(stages) {
            self.orders.hold(&mut shared.fleet, worker, stage, Hold::Spare);
        }
    }

    fn write_off_unlisted(&mut self, shared: &mut Shared, worker: NodeId, listed: &BTreeSet<AttemptId>) {
        for id in self.attempts.unconfirmed_on(worker).into_iter().filter(|id| !listed.contains(id)) {
            self.lose_attempt(shared, id);
        }
        for id in self.graph.outputs_on(worker).into_iter().filter(|id| !listed.contains(id)) {
            self.lose_copy(shared, worker, id);
        }
    }

    fn adopt_output(&mut self, shared: &mut Shared, worker: NodeId, output: Output) {
        if self.graph.winner(output.id).is_some() {
            self.graph[output.id.task.stage].exchange.note_copy(&shared.fleet, worker, &output);
        } else if self.offer(shared, Some(worker), output) {
            shared.counters.count(Event::OutputAdopted);
        }
    }

    fn adopt_attempt(
        &mut self,
        shared: &mut Shared,
        worker: NodeId,
        (id, piece, basis): (AttemptId, Piece, Generation),
    ) {
        if !self.attempts.confirm(id) {
            // An attempt of ours that is off the books was cancelled, and the message lost.
            let fits = id.attempt.epoch < self.epoch()
                && self.graph.lacks(id.task, piece, &shared.fleet)
                && self.graph[id.task.stage].accepts(id, basis);
            if !fits {
                return self.orders.discard(&mut shared.fleet, worker, vec![id]);
            }
            shared.counters.count(Event::AttemptAdopted);
            self.usages.note_reader(&self.graph, id.task.stage);
            if piece.is_some() {
                self.graph[id.task.stage].cut(id.task.index);
            }
            self.attempts.start(
                &mut shared.fleet,
                (id, piece),
                worker,
                shared.now,
                false,
                self.usages.is_counted(&self.graph, id.task),
            );
        }
        self.graph.open_inputs(id.task.stage);
        self.adoption.uninformed.insert((id.task.stage, worker));
    }

    pub fn handle_listed(&mut self, shared: &mut Shared, mut listing: Listing) {
        let Some(unlisted) = self.search.note_listing(&self.graph, self.epoch(), &mut listing) else { return };
        let Listing { mut outputs, crashes } = listing;
        shared.counters.count(Event::StoreSearched);
        outputs.iter().for_each(|save| self.note_earlier_attempt(save.id));
        outputs.retain(|save| !self.search.is_ruled_out(save.id));
        outputs.chunk_by(Save::shares_object_with).for_each(|saves| self.handle_saved(shared, saves));
        for id in unlisted {
            if self.graph.winner(id).is_some_and(|winner| winner.holder().is_none()) {
                self.lose_saved(shared, id);
            }
        }
        for id in crashes {
            self.note_earlier_attempt(id);
            self.handle_crash(shared, id, "its worker left word of that in the store");
        }
        self.infer_launches(shared);
    }

    /// Each output comes with its report, unless the store has none that is intact.
    pub fn handle_read(&mut self, shared: &mut Shared, reports: Vec<(AttemptId, Option<Output>)>) {
        if !self.search.note_reports() {
            return;
        }
        for (id, report) in reports {
            let has_won = self.graph.winner(id).is_some();
            // Another attempt has won meanwhile, and may yet be lost.
            if !has_won && self.graph.task(id.task).is_some_and(|it| it.is_available(&shared.fleet)) {
                continue;
            }
            self.search.forget_lead(id);
            let Some(output) = report else { continue };
            self.search.rule_out(id);
            if has_won {
                self.handle_saved(shared, &[Save { id, bundled: output.bundled }]);
            } else if self.offer(shared, None, Output { id, saved: true, ..output }) {
                shared.counters.count(Event::OutputFoundInStore);
            }
        }
    }

    pub fn handle_search_failed(&mut self, shared: &Shared) {
        self.search.note_failure(shared.now);
    }

    /// Queues shuffle locations for the attempts whose tasks are no longer deferred. A deferred task wants no input, and
    /// a stage that is not wanted may forget its readers, so such an attempt could otherwise wait for a patch for ever.
    pub(super) fn review_deferred_attempts(&mut self) {
        let deferred = self.attempts.select(|id, _| self.graph[id.task.stage].need().is_deferred(id.task.index));
        let before = std::mem::replace(&mut self.adoption.deferred, BTreeSet::from_iter(deferred));
        for &id in before.difference(&self.adoption.deferred) {
            self.adoption.uninformed.extend(self.attempts.get(id).map(|attempt| (id.task.stage, attempt.worker)));
        }
    }

    /// Shuffle locations wait until adoption is over, or they would tell readers that most of their inputs are missing.
    pub(super) fn inform_adopted(&mut self, shared: &mut Shared) {
        for (consumer, worker) in std::mem::take(&mut self.adoption.uninformed) {
            if self.has_used(worker) && self.graph[consumer].basis().is_some() {
                self.send_locations(shared, consumer, worker);
            }
        }
    }
}
