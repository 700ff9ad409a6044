//! Workers that cannot read the store, and so cannot prove that it is ours. They get no link, so the scheduler never hears of them.

use std::time::Duration;

use holdfast_protocol::{NodeId, Sickness, WorkerInfo};
use holdfast_scheduler::owner::{NodeState, WorkerView};
use moka::sync::Cache;

/// A worker says so again each time that it dials, which a store that does not answer can put off for 20 s.
const SHOWN_FOR: Duration = Duration::from_secs(30);
const MOST_SHOWN: u64 = 10_000;

pub struct TurnedAway(Cache<NodeId, WorkerView>);

impl Default for TurnedAway {
    fn default() -> Self {
        Self(Cache::builder().max_capacity(MOST_SHOWN).time_to_live(SHOWN_FOR).build())
    }
}

impl TurnedAway {
    pub fn note(&self, info: WorkerInfo, sickness: Sickness) {
        let (state, set_aside) = (NodeState::Suspect, Some(sickness));
        self.0.insert(
            info.id,
            WorkerView {
                info,
                state,
                set_aside,
                notice_source_fails: false,
                is_on_demand: false,
                attempts: 0,
                unsaved_bytes: 0,
                saved_bytes: 0,
            },
        );
    }

    /// Adds those that have not been let in since.
    pub fn add_to(&self, workers: &mut Vec<WorkerView>) {
        workers.iter().for_each(|worker| self.0.invalidate(&worker.info.id));
        workers.extend(self.0.iter().map(|(_, view)| view));
    }
}
