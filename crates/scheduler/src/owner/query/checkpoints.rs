//! What an owner writes to the log for its successors, although nothing waits for it.
//!
//! A successor finds saved outputs in the store by itself, but it is quicker to read those that have no holder from the
//! log. Pages that are not published yet, and how many attempts there have been, it could learn nowhere else.

use std::time::Duration;

use holdfast_protocol::{Entry, Hold, Release};

use super::Query;
use super::exchange::Winner;
use super::graph::StageState;
use crate::owner::Shared;
use crate::{Event, Sabotage, Time};

/// News is gathered for this long, so that the ledger's load does not follow the churn.
const EVERY: Duration = Duration::from_secs(1);
/// Mere launches, and mere idleness, wait for this part of the query's age, so that a long query's log stays short.
const LAUNCHES_PARTS_OF_AGE: u32 = 50;
/// Without news a query still writes now and then, which is how an owner finds out that it was cancelled or deposed.
const EVERY_WHEN_IDLE: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(super) struct Checkpoints {
    last: Time,
    /// A checkpoint may turn out to have nothing to say, and then it proves nothing about the query.
    last_written: Time,
    has_news: bool,
    reruns_recorded: u64,
    attempts_recorded: u64,
}

impl Checkpoints {
    pub fn new(now: Time) -> Self {
        Self { last: now, last_written: now, has_news: false, reruns_recorded: 0, attempts_recorded: 0 }
    }

    /// Whether the query could have been cancelled long ago without its owner's finding out.
    pub fn is_overdue(&self, now: Time) -> bool {
        now - self.last_written >= EVERY_WHEN_IDLE
    }

    /// A result task has finished, or a worker with saved outputs may have left or be about to.
    pub fn note_news(&mut self) {
        self.has_news = true;
    }
}

impl Query {
    /// Adds to the next record what a successor could not find out by itself.
    pub(super) fn checkpoint(&mut self, shared: &mut Shared) {
        let Checkpoints { last, mut last_written, has_news, reruns_recorded, attempts_recorded } = self.checkpoints;
        let (since, reruns, attempts) = (shared.now - last, self.tasks_rerun(), self.attempts.total());
        // A count that only waited its turn could read 0 after a takeover. This costs a logarithmic number of records.
        let at_once = shared.leaving || self.writer.is_due() || reruns > 2 * reruns_recorded;
        let news_due = (has_news || reruns > reruns_recorded) && (at_once || since >= EVERY);
        let launches_due = attempts > attempts_recorded
            && (at_once || since >= EVERY.max(self.recorder.age(shared.now) / LAUNCHES_PARTS_OF_AGE));
        let idle_too_long = self.is_admitted
            && self.checkpoints.is_overdue(shared.now)
            && shared.now - last_written >= self.recorder.age(shared.now) / LAUNCHES_PARTS_OF_AGE;
        if !(news_due || launches_due || idle_too_long) {
            return;
        }
        let recorded_any = (has_news || idle_too_long)
            && self.record_saved(|hold, winner| {
                winner.output().pages.is_some() || (hold != Hold::Released && winner.is_left_to_store(&shared.fleet))
            });
        if idle_too_long || recorded_any || reruns > reruns_recorded || attempts > attempts_recorded {
            self.writer.push(Entry::Progress(self.stats()));
            self.record_finished_stages();
            self.record_releases(shared);
            last_written = shared.now;
        }
        self.checkpoints = Checkpoints {
            last: shared.now,
            last_written,
            has_news: false,
            reruns_recorded: reruns,
            attempts_recorded: attempts,
        };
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

    /// Adds to the next record the stages whose saved outputs no loss of nodes can make anybody want again, so that the
    /// store holds one or two of a query's shuffles and not all.
    ///
    /// The owner deletes nothing. It stops using a stage's outputs, and says so in the log; from then on no successor uses
    /// them either, and any coordinator's collector may delete them. A deposed owner cannot write that entry, so it cannot
    /// have anything deleted that its successor counts on.
    fn record_releases(&mut self, shared: &mut Shared) {
        // A rollback would need the inputs of all that it discards. And a successor could not find unrecorded pages.
        let may_be_undone = |stage: &StageState| match stage.is_result() {
            true => stage.winners().any(|winner| !winner.is_recorded()),
            false => stage.chosen_at().is_some() && !stage.is_saved(),
        };
        if self.is_stale() || self.search.is_unfinished() || self.graph.stages().iter().any(may_be_undone) {
            return;
        }
        let is_hasty = Sabotage::Release.is_on(shared.settings.sabotage);
        let is_garbage = |stage: &&StageState| {
            (stage.hold() == Hold::Released || (is_hasty && stage.hold() == Hold::Spare && !stage.is_volatile()))
                && !stage.is_result()
                && (stage.winners().any(|winner| winner.is_saved()) || self.search.has_leads_of(stage.id()))
        };
        let before = self.attempts.next(self.epoch());
        let garbage = self.graph.stages().iter().filter(is_garbage);
        let releases: Vec<_> = garbage.map(|stage| Release { stage: stage.id(), before }).collect();
        for &release in &releases {
            shared.counters.count(Event::SavesReleased);
            self.graph[release.stage].give_up_saves(before);
            self.search.forget_leads_of(release.stage);
        }
        if !releases.is_empty() {
            self.writer.push(Entry::Released(releases));
        }
    }
}
