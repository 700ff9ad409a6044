//! What an owner writes to the log for its successors, although nothing waits for it.

use std::time::Duration;

use holdfast_protocol::{Entry, Hold};

use super::Query;
use super::graph::Winner;
use crate::Time;
use crate::owner::Shared;

/// News is gathered for this long, so that the ledger's load does not follow the churn.
const EVERY: Duration = Duration::from_secs(1);
/// Without news a query still writes now and then, which is how an owner finds out that it was cancelled or deposed.
const EVERY_WHEN_IDLE: Duration = Duration::from_secs(15);

#[derive(Debug)]
pub(super) struct Checkpoints {
    last: Time,
    has_news: bool,
    reruns_recorded: u64,
}

impl Checkpoints {
    pub fn new(now: Time) -> Self {
        Self { last: now, has_news: false, reruns_recorded: 0 }
    }

    /// A worker with saved outputs may have left, or be about to.
    pub fn note_news(&mut self) {
        self.has_news = true;
    }
}

impl Query {
    /// Adds to the next record what a successor could not find out by itself.
    pub(super) fn checkpoint(&mut self, shared: &Shared) {
        let Checkpoints { last, has_news, reruns_recorded } = self.checkpoints;
        let (since, reruns) = (shared.now - last, self.tasks_rerun());
        // A count that only waited its turn could read 0 after a takeover. This costs a logarithmic number of records.
        let reruns_doubled = reruns > 2 * reruns_recorded;
        let in_time = shared.leaving || reruns_doubled || since >= EVERY || self.writer.is_due();
        let idle_too_long = self.admitted && since >= EVERY_WHEN_IDLE;
        if !(idle_too_long || (has_news || reruns > reruns_recorded) && in_time) {
            return;
        }
        let recorded_any =
            self.record_saved(|hold, winner| hold != Hold::Released && winner.is_left_to_store(&shared.fleet));
        if idle_too_long || recorded_any || reruns > reruns_recorded {
            self.writer.push(Entry::Progress(self.stats()));
        }
        self.checkpoints = Checkpoints { last: shared.now, has_news: false, reruns_recorded: reruns };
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
}
