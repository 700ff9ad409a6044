//! Gives the last try of a task that keeps running out of memory a worker without its query's other attempts.
//!
//! If that try fails, so does the query, for good. So it must not fail for what the query's other tasks hold. Above all,
//! readers that wait for a lost output keep their memory, on every worker, and would leave none for its rebuild.

use holdfast_protocol::{AttemptId, Launch, QueryId};

use super::Worker;
use crate::Event;
use crate::policy::MAX_SPILL_LEVEL;

impl Worker {
    /// Whether a last try keeps this attempt from starting, or it is one and must wait for the query's others.
    pub(super) fn waits_for_last_try(&self, query: &QueryId, launch: &Launch) -> bool {
        let is_last_try = launch.spill_level >= MAX_SPILL_LEVEL;
        self.queries[query].jobs.iter().any(|(&id, other)| match other.is_active() {
            true => is_last_try || other.is_last_try,
            // One that is queued or blocked may be waiting for a rebuild, or for an earlier task.
            false => other.is_last_try && id < launch.id && !launch.rebuild,
        })
    }

    /// Hands back the attempts that hold memory and wait, as this last try starts. Other last tries stay unless they come
    /// after it in its query, or two could hand each other back for ever.
    pub(super) fn make_way_for(&mut self, query: &QueryId, last_try: AttemptId) {
        self.hand_back_all(Event::BlockedAttemptShed, |of, id, job| {
            job.is_idle() && (!job.is_last_try || (of == query && id > last_try))
        });
    }
}
