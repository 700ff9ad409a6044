//! How stages that cannot be repeated keep to one history.
//!
//! A volatile stage's winners are *chosen*, in the ledger, before anything reads them. They are not saved first: most
//! queries are over in a second and would pay for an upload that they never use. They are worth the work that rests on
//! them, and are saved once that is much.
//!
//! If a chosen output is lost while still needed, everything made from the choice is *rolled back* with it. That cannot
//! be undone, so it comes only after the store has been searched, and after a silent holder has been waited for about
//! as long as the work would take again. Pages cannot be rolled back, so before the first is published ahead of the
//! rest, the query is *sealed*: the volatile outputs that it rests on are saved.

use std::time::Duration;

use holdfast_protocol::{AttemptEnd, Entry, ErrorCode, MarkKind, QueryError, StageId};

use super::Query;
use super::exchange::Winner;
use super::graph::StageState;
use crate::owner::Shared;
use crate::policy::UPLOAD_BYTES_PER_US;
use crate::{Event, Sabotage, Time};

/// A query of this age has enough to lose by a rollback to save volatile outputs as they are made.
const SAVE_AFTER: Duration = Duration::from_secs(5);
/// A rollback that costs less than this takes no longer than noticing the loss did, and is not worth insuring against.
const WORTH_SAVING: Duration = Duration::from_secs(1);
/// A younger query saves a choice only if the work that rests on it is this many times that of the upload.
const WORK_PER_UPLOAD: u64 = 50;
/// An upload of this size takes no longer than an empty one.
const SMALL_OUTPUT_BYTES: u64 = 128 << 10;
/// While a rollback is put off, how often to weigh it again.
const WEIGH_EVERY: Duration = Duration::from_millis(200);

/// What a rollback would throw away.
#[derive(Clone, Copy, Debug, Default)]
struct Stake {
    task_time: Duration,
    /// For the whole fleet to do it again.
    redo: Duration,
}

impl Query {
    pub(super) fn saves_volatile_outputs(&self, now: Time) -> bool {
        self.graph.has_rolled_back() || self.recorder.age(now) >= SAVE_AFTER
    }

    /// Whether a volatile task saves its output itself, so that the stage is safe by the time that it is chosen. Small outputs
    /// are left to go in bundles, and what remains of them takes only a moment once the winners are chosen. But a choice needs
    /// every output at once, which under steady losses may never be so unless those that replace lost ones are safe.
    pub(super) fn saves_before_report(&self, now: Time, stage: &StageState, index: u32) -> bool {
        let is_small = stage.tally().profile().tasks_finished > 0 && stage.tally().mean_bytes() <= SMALL_OUTPUT_BYTES;
        let has_loss = self.graph.has_rolled_back() || stage.has_loss(index);
        stage.is_volatile() && self.saves_volatile_outputs(now) && (!is_small || has_loss)
    }

    pub(super) fn choose_winners(&mut self, shared: &mut Shared, stage: StageId) {
        if self.graph.choose(stage, |choice| self.writer.push(Entry::Chosen(choice))) {
            shared.counters.count(Event::WinnersChosen);
            if self.saves_volatile_outputs(shared.now) {
                self.orders.save(&mut shared.fleet, self.graph[stage].winners());
            }
        }
    }

    /// Asks for the choices that much has come to rest on, and asks again until they are saved.
    pub(super) fn insure_choices(&self, shared: &mut Shared) {
        if Sabotage::Waiting.is_on(shared.settings.sabotage) {
            return;
        }
        for stage in self.graph.stages().iter().filter(|stage| stage.chosen_at().is_some()) {
            let unsaved = || stage.winners().filter(|winner| !winner.is_saved());
            if unsaved().next().is_none() {
                continue;
            }
            let upload_us = unsaved().map(|winner| winner.output().stored_bytes).sum::<u64>() / UPLOAD_BYTES_PER_US;
            let stake = self.stake(shared, stage.id());
            let is_cheap = stake.task_time >= Duration::from_micros(upload_us.saturating_mul(WORK_PER_UPLOAD));
            if stake.redo >= WORTH_SAVING && (is_cheap || self.saves_volatile_outputs(shared.now)) {
                shared.counters.count(Event::ChoiceInsured);
                self.orders.save(&mut shared.fleet, unsaved());
            }
        }
    }

    /// Returns whether it did give the choice up, as opposed to waiting on.
    pub(super) fn roll_back_unless_worth_waiting(&mut self, shared: &mut Shared, broken: StageId) -> bool {
        let (since, is_news) = self.graph.note_broken(shared.now);
        if is_news {
            self.search.list(shared);
        }
        let reaches_result = self.graph.downstream(broken).last().is_some_and(|&last| self.graph[last].is_result());
        let is_fatal = self.publication.has_begun() && reaches_result;
        // The silence began before it was noticed.
        let waited = shared.now - since + shared.settings.suspect_after;
        let is_worth_it = shared.now - since < shared.settings.dead_after
            && (is_fatal || waited < self.stake(shared, broken).redo)
            && !Sabotage::Waiting.is_on(shared.settings.sabotage);
        if self.is_being_sought(&self.graph[broken]) || (is_worth_it && self.may_come_back(shared)) {
            shared.counters.count(Event::RollbackPutOff);
            self.graph.review_within(shared.now, WEIGH_EVERY);
            return false;
        }
        if is_fatal {
            let label = &self.graph[broken].definition().label;
            let message = format!("published pages rest on an output of stage {} ({label}) that is gone", broken.0);
            self.fail(shared, QueryError::new(ErrorCode::OutputLost, message));
            return false;
        }
        shared.counters.count(Event::Rollback);
        self.recorder.mark(shared.now, MarkKind::Rollback, None);
        let dropped = self.graph.roll_back(broken);
        self.discard_stages(shared, dropped);
        true
    }

    fn is_being_sought(&self, stage: &StageState) -> bool {
        self.search.awaits_listing() || stage.missing().any(|task| self.search.awaits(task))
    }

    /// Any missing output counts, since the choice may be wanted only in order to make that one again.
    fn may_come_back(&self, shared: &Shared) -> bool {
        let has_silent_holder = |stage: &StageState| {
            stage.missing().any(|it| {
                let task = stage.task(it.index);
                task.winner().is_some() || task.all_pieces().is_some()
            })
        };
        self.search.is_unfinished()
            || self.adoption.may_lack_inventories(shared)
            || self.graph.stages().iter().any(has_silent_holder)
    }

    fn stake(&self, shared: &Shared, on: StageId) -> Stake {
        let (slots, mut stake) = (shared.fleet.placement.slots().max(1), Stake::default());
        for id in self.graph.downstream(on) {
            let profile = self.graph[id].tally().profile();
            let mut work = Duration::from_micros(profile.metrics.run_us.saturating_sub(profile.metrics.blocked_us));
            let mut longest = Duration::from_micros(profile.slowest_task_us).min(work);
            // Attempts that wait for the missing output are not doing any work.
            let until = self.graph.broken_since().unwrap_or(shared.now);
            for (_, attempt) in self.attempts.iter().filter(|(attempt, _)| attempt.task.stage == id) {
                (work, longest) = (work + (until - attempt.started), longest.max(until - attempt.started));
            }
            stake = Stake { task_time: stake.task_time + work, redo: stake.redo + longest.max(work / slots) };
        }
        // A successor cannot tell what the work of earlier owners rests on, or how much of it is still about.
        let inherited = Duration::from_millis(self.recorder.base().cpu_ms);
        Stake { task_time: stake.task_time.max(inherited), redo: stake.redo.max(inherited / slots) }
    }

    /// Has the workers drop every attempt and output of stages that were reset.
    pub(super) fn discard_stages(&mut self, shared: &mut Shared, dropped: Vec<(StageId, Vec<Winner>)>) {
        for (stage, winners) in dropped {
            for id in self.attempts.select(|id, _| id.task.stage == stage) {
                self.cancel(shared, id, AttemptEnd::Lost);
            }
            self.orders.discard_all(&mut shared.fleet, &winners);
        }
    }
}
