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

use holdfast_protocol::StageId;

use super::attempts::Attempts;
use super::graph::{Graph, StageState};
use super::recorder::ProfileRecorder;
use super::search::Search;
use crate::Sabotage;
use crate::owner::Shared;
use crate::policy::UPLOAD_BYTES_PER_US;

/// A query of this age has enough to lose by a rollback to save volatile outputs as they are made.
const SAVE_AFTER: Duration = Duration::from_secs(5);
/// A rollback that costs less than this takes no longer than noticing the loss did, and is not worth insuring against.
const WORTH_SAVING: Duration = Duration::from_secs(1);
/// A younger query saves a choice only if the work that rests on it is this many times that of the upload.
const WORK_PER_UPLOAD: u64 = 50;
/// An upload of this size takes no longer than an empty one.
const SMALL_OUTPUT_BYTES: u64 = 128 << 10;
/// While a rollback is put off, how often to weigh it again.
pub(super) const WEIGH_EVERY: Duration = Duration::from_millis(200);

/// What a rollback would throw away.
#[derive(Clone, Copy, Debug, Default)]
struct Stake {
    task_time: Duration,
    /// For the whole fleet to do it again.
    redo: Duration,
}

/// What the policy for volatile stages sees of a query.
pub(super) struct Choices<'a> {
    pub shared: &'a Shared,
    pub graph: &'a Graph,
    pub attempts: &'a Attempts,
    pub recorder: &'a ProfileRecorder,
}

impl Choices<'_> {
    pub fn are_saved_at_once(&self) -> bool {
        self.graph.has_rolled_back() || self.recorder.age(self.shared.now) >= SAVE_AFTER
    }

    /// Whether a volatile task saves its output itself, so that the stage is safe by the time that it is chosen. Small outputs
    /// are left to go in bundles, and what remains of them takes only a moment once the winners are chosen. But a choice needs
    /// every output at once, which under steady losses may never be so unless those that replace lost ones are safe.
    pub fn saves_before_report(&self, stage: &StageState, index: u32) -> bool {
        let is_small = stage.tally().profile().tasks_finished > 0 && stage.tally().mean_bytes() <= SMALL_OUTPUT_BYTES;
        let has_loss = self.graph.has_rolled_back() || stage.has_loss(index);
        stage.is_volatile() && self.are_saved_at_once() && (!is_small || has_loss)
    }

    /// Whether the stage has a choice that is not saved, and so much has come to rest on it that it should be.
    pub fn is_worth_saving(&self, stage: &StageState) -> bool {
        if stage.chosen_at().is_none() || stage.winners().all(|it| it.is_saved()) || self.is_sabotaged() {
            return false;
        }
        let unsaved_bytes: u64 = stage.winners().filter(|it| !it.is_saved()).map(|it| it.output().stored_bytes).sum();
        let least_work = Duration::from_micros((unsaved_bytes / UPLOAD_BYTES_PER_US).saturating_mul(WORK_PER_UPLOAD));
        let stake = self.stake(stage.id());
        stake.redo >= WORTH_SAVING && (stake.task_time >= least_work || self.are_saved_at_once())
    }

    /// Whether a choice that has been broken for this long is waited for, rather than given up. If that `is_fatal` to the query,
    /// it waits until the holder is dead. `may_lack_inventories` says that a worker may have what this owner has not heard of.
    pub fn is_worth_waiting(
        &self,
        (broken, broken_for): (StageId, Duration),
        is_fatal: bool,
        search: &Search,
        may_lack_inventories: bool,
    ) -> bool {
        let settings = &self.shared.settings;
        let is_sought = search.awaits_listing() || self.graph[broken].missing().any(|task| search.awaits(task));
        // The silence began before it was noticed.
        let is_worth_it = broken_for < settings.dead_after
            && (is_fatal || broken_for + settings.suspect_after < self.stake(broken).redo)
            && !self.is_sabotaged();
        // Any missing output counts, since the choice may be wanted only in order to make that one again.
        let has_silent_holder = |stage: &StageState| {
            stage.missing().map(|it| stage.task(it.index)).any(|it| it.winner().is_some() || it.all_pieces().is_some())
        };
        let may_come_back =
            || search.is_unfinished() || may_lack_inventories || self.graph.stages().iter().any(has_silent_holder);
        is_sought || (is_worth_it && may_come_back())
    }

    fn is_sabotaged(&self) -> bool {
        Sabotage::Waiting.is_on(self.shared.settings.sabotage)
    }

    fn stake(&self, on: StageId) -> Stake {
        let (slots, mut stake) = (self.shared.fleet.placement.slots().max(1), Stake::default());
        for id in self.graph.downstream(on) {
            let profile = self.graph[id].tally().profile();
            let mut work = Duration::from_micros(profile.metrics.run_us.saturating_sub(profile.metrics.blocked_us));
            let mut longest = Duration::from_micros(profile.slowest_task_us).min(work);
            // Attempts that wait for the missing output are not doing any work.
            let until = self.graph.broken_since().unwrap_or(self.shared.now);
            for (_, attempt) in self.attempts.iter().filter(|(attempt, _)| attempt.task.stage == id) {
                (work, longest) = (work + (until - attempt.started), longest.max(until - attempt.started));
            }
            stake = Stake { task_time: stake.task_time + work, redo: stake.redo + longest.max(work / slots) };
        }
        // A successor cannot tell which of their choices the work of earlier owners rests on. None rests on its own.
        let inherited_ms = if self.graph[on].has_inherited_choice() { self.recorder.base().cpu_ms } else { 0 };
        let inherited = Duration::from_millis(inherited_ms);
        Stake { task_time: stake.task_time.max(inherited), redo: stake.redo.max(inherited / slots) }
    }
}
