//! What an owner writes to the log for its successors, although nothing waits for it.
//!
//! A successor finds saved outputs in the store by itself, but it is quicker to read those that have no holder from the
//! log. Pages that are not published yet, and how many attempts there have been, it could learn nowhere else.

use std::time::Duration;

use holdfast_protocol::{Hold, StageId};

use super::graph::{Graph, StageState};
use super::search::Search;
use crate::owner::Shared;
use crate::{Sabotage, Time};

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
    recorded: Counts,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Counts {
    pub reruns: u64,
    pub attempts: u64,
}

/// What a checkpoint has to say.
pub(super) struct Checkpoint {
    pub lists_saves: bool,
    pub has_progress: bool,
}

impl Checkpoints {
    pub fn new(now: Time) -> Self {
        Self { last: now, last_written: now, has_news: false, recorded: Counts::default() }
    }

    /// Whether the query could have been cancelled long ago without its owner's finding out.
    pub fn is_overdue(&self, now: Time) -> bool {
        now - self.last_written >= EVERY_WHEN_IDLE
    }

    /// A result task has finished, or a worker with saved outputs may have left or be about to.
    pub fn note_news(&mut self) {
        self.has_news = true;
    }

    /// Begins a checkpoint if one is due. `at_once` says that there is no reason to gather more.
    pub fn begin(
        &mut self,
        now: Time,
        counts: Counts,
        age: Duration,
        is_admitted: bool,
        at_once: bool,
    ) -> Option<Checkpoint> {
        let (since, has_reruns) = (now - self.last, counts.reruns > self.recorded.reruns);
        let has_launches = counts.attempts > self.recorded.attempts;
        // A count that only waited its turn could read 0 after a takeover. This costs a logarithmic number of records.
        let at_once = at_once || counts.reruns > 2 * self.recorded.reruns;
        let news_due = (self.has_news || has_reruns) && (at_once || since >= EVERY);
        let launches_due = has_launches && (at_once || since >= EVERY.max(age / LAUNCHES_PARTS_OF_AGE));
        let is_idle = is_admitted && now - self.last_written >= EVERY_WHEN_IDLE.max(age / LAUNCHES_PARTS_OF_AGE);
        (news_due || launches_due || is_idle).then(|| {
            (self.last, self.recorded) = (now, counts);
            let has_news = std::mem::take(&mut self.has_news);
            Checkpoint { lists_saves: has_news || is_idle, has_progress: is_idle || has_reruns || has_launches }
        })
    }

    pub fn note_written(&mut self, now: Time) {
        self.last_written = now;
    }
}

/// Returns the stages whose saved outputs no loss of nodes can make anybody want again. They are released, so that the store
/// holds one or two of a query's shuffles and not all.
///
/// The owner deletes nothing. It stops using a stage's outputs, and says so in the log; from then on no successor uses
/// them either, and any coordinator's collector may delete them. A deposed owner cannot write that entry, so it cannot
/// have anything deleted that its successor counts on.
pub(super) fn garbage(shared: &Shared, graph: &Graph, search: &Search) -> Vec<StageId> {
    // A rollback would need the inputs of all that it discards. And a successor could not find unrecorded pages.
    let may_be_undone = |stage: &StageState| match stage.is_result() {
        true => stage.winners().any(|winner| !winner.is_recorded()),
        false => stage.chosen_at().is_some() && !stage.is_saved(),
    };
    if search.is_unfinished() || graph.stages().iter().any(may_be_undone) {
        return Vec::new();
    }
    let is_hasty = Sabotage::Release.is_on(shared.settings.sabotage);
    let is_garbage = |stage: &&StageState| {
        (stage.hold() == Hold::Released || (is_hasty && stage.hold() == Hold::Spare && !stage.is_volatile()))
            && !stage.is_result()
            && (stage.winners().any(|winner| winner.is_saved()) || search.has_leads_of(stage.id()))
    };
    graph.stages().iter().filter(is_garbage).map(StageState::id).collect()
}
