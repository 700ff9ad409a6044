//! When a file that every known worker has refused fails its query. Such an error may be final, so any doubt that these are all
//! the workers puts it off. The task goes on round the fleet meanwhile, and a doubt that lasts ends as a stall, which is retryable.

use holdfast_protocol::TaskId;

use super::Query;
use crate::Time;
use crate::owner::Shared;

/// The first task whose verdict was put off, and when.
#[derive(Clone, Copy, Debug)]
pub(super) struct Reprieve {
    pub task: TaskId,
    since: Time,
}

impl Query {
    /// Returns whether it does.
    pub(super) fn put_off_verdict(&mut self, shared: &Shared, task: TaskId) -> bool {
        // A fleet may keep changing for ever, so this alone is reason enough only for a while.
        let is_patient = self.reprieve.is_none_or(|it| shared.now - it.since < shared.patience_with_replacements());
        let is_in_doubt = !shared.is_discovered()
            || shared.peers_reach_others()
            || self.adoption.may_lack_inventories(shared)
            || (is_patient && shared.expects_replacements());
        if is_in_doubt {
            self.reprieve.get_or_insert(Reprieve { task, since: shared.now });
            self.graph[task.stage].end_canvass(task.index);
        }
        is_in_doubt
    }
}
