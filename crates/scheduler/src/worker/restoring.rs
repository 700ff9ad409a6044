//! Downloading an output that another worker saved, in order to serve it instead of that worker.

use holdfast_protocol::{AttemptId, Output, QueryId, Save, ToCoordinator};

use super::local_query::Held;
use super::{Action, Worker};
use crate::Time;

/// Why an output was not restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreFailure {
    /// The store gave an error or no answer, and may well have the output.
    Refused,
    /// It has no good copy, or so it seems to this worker. The owner sends the readers there to find out.
    Lost,
    /// The disk did not take it.
    NoRoom,
}

impl Worker {
    pub(super) fn restore(&mut self, query: QueryId, outputs: Vec<Output>, partitions: u32) {
        let mut saves = Vec::new();
        for output in outputs {
            let Some(local) = self.queries.get_mut(&query) else { return };
            let Output { id, bundled, .. } = output;
            local.spare.remove(&id.task.stage);
            if local.outputs.contains_key(&id) {
                self.report(&query, |query| ToCoordinator::Restored { query, output: id });
            } else if local.restoring.insert(id, output).is_none() {
                saves.push(Save { id, bundled });
            }
        }
        if !saves.is_empty() {
            self.actions.push(Action::Restore { query, outputs: saves, partitions });
        }
    }

    pub fn handle_restored(&mut self, now: Time, query: &QueryId, id: AttemptId) {
        self.set_time(now);
        let Some(local) = self.queries.get_mut(query) else { return };
        let Some(output) = local.restoring.remove(&id) else { return };
        local.outputs.insert(id, Held::saved(output, now));
        self.report(query, |query| ToCoordinator::Restored { query, output: id });
    }

    pub fn handle_restore_failed(&mut self, now: Time, query: &QueryId, output: AttemptId, failure: RestoreFailure) {
        self.set_time(now);
        if self.queries.get_mut(query).is_none_or(|local| local.restoring.remove(&output).is_none()) {
            return;
        }
        if failure == RestoreFailure::NoRoom {
            self.evict_spares();
        }
        self.report(query, |query| match failure {
            RestoreFailure::Refused => ToCoordinator::RestoreRefused { query, output },
            RestoreFailure::Lost | RestoreFailure::NoRoom => ToCoordinator::Dropped { query, output },
        });
    }
}
