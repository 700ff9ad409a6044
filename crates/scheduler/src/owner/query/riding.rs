//! A query's part in convoys: the tasks that it offers to them, and those that it launches beside other queries'.

use holdfast_protocol::{NodeId, TaskId};

use super::Query;
use crate::owner::Shared;
use crate::{Event, Time};

impl Query {
    pub(super) fn offer_scans(&mut self, shared: &mut Shared) {
        let Some(stage) = self.next_stage().filter(|stage| Some(stage.id()) > self.offered) else { return };
        for (index, task) in (0..).zip(&stage.definition().tasks) {
            task.scan_key.into_iter().for_each(|key| shared.convoys.add(self.id(), stage.task_id(index), key));
        }
        self.offered = Some(stage.id());
    }

    pub fn has_finished(&self, task: TaskId) -> bool {
        self.graph[task.stage].task(task.index).has_finished()
    }

    /// Each attempt's worker, and whether it rides.
    pub fn riding(&self) -> impl Iterator<Item = (NodeId, bool)> {
        self.attempts.iter().map(|(_, attempt)| (attempt.worker, attempt.rides))
    }

    /// Since when the task has been under way, and where.
    pub fn fetcher_of(&self, shared: &Shared, task: TaskId) -> Option<(Time, NodeId)> {
        let attempt = self.attempts.rivals(task, None).find(|attempt| attempt.is_reliable(&shared.fleet))?;
        Some((attempt.started, attempt.worker))
    }

    /// Only a task's first attempt rides: a later one may be particular about its worker. Nor does a task of the
    /// result, whose pages must be written in turn.
    pub fn launch_rider(&mut self, shared: &mut Shared, task: TaskId, worker: NodeId) {
        let Some(stage) = self.next_stage().filter(|stage| stage.id() == task.stage) else { return };
        let is_fresh = !stage.task(task.index).was_launched() && !stage.task(task.index).has_finished();
        let is_plain = !stage.is_result() && !self.is_rebuild(stage) && !self.search.awaits_listing();
        let competes = self.priority(shared).is_some() && self.poison.allows_launch(shared.now, false);
        let is_near = shared.fleet.placement.is_in(worker, self.zoning.of(stage));
        if is_fresh && is_plain && competes && is_near && stage.need().pending().binary_search(&task.index).is_ok() {
            let id = self.launch(shared, (task, None), worker, false, u64::MAX);
            self.attempts.mark_rider(&mut shared.fleet, id);
            shared.counters.count(Event::RiderLaunched);
        }
    }
}
