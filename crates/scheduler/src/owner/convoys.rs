//! Tasks that would wait for the store ride along with a task of another query that fetches the same bytes now.
//!
//! A *rider* is launched out of turn, on the worker of the task that it joins, and takes up none of its lane's window.
//! It costs the store nothing, so it holds nobody up, and it still waits its own turn for a core. To lineage it is an
//! attempt like any other.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_protocol::{QueryId, TaskId};

use super::Scheduler;

#[derive(Debug, Default)]
pub(super) struct Convoys {
    /// By scan key, the tasks of stages that have been ready to launch.
    tasks: BTreeMap<u64, Vec<(QueryId, TaskId)>>,
    keys: BTreeMap<QueryId, Vec<u64>>,
    /// A task has come to wait for these bytes, or has set out to fetch them.
    stirred: BTreeSet<u64>,
}

impl Convoys {
    pub fn add(&mut self, query: &QueryId, task: TaskId, scan_key: u64) {
        self.tasks.entry(scan_key).or_default().push((query.clone(), task));
        self.keys.entry(query.clone()).or_default().push(scan_key);
        self.stir(scan_key);
    }

    pub fn stir(&mut self, scan_key: u64) {
        self.stirred.insert(scan_key);
    }

    pub fn forget(&mut self, query: &QueryId) {
        for key in self.keys.remove(query).unwrap_or_default() {
            let Some(tasks) = self.tasks.get_mut(&key) else { continue };
            tasks.retain(|(its, _)| its != query);
            if tasks.is_empty() {
                self.tasks.remove(&key);
            }
        }
    }
}

impl Scheduler {
    /// Comes after the dispatch: a task that can have a turn of its own is better off on the least busy worker.
    pub(super) fn launch_riders(&mut self) {
        let Self { queries, shared, .. } = self;
        for key in std::mem::take(&mut shared.convoys.stirred) {
            let Some(tasks) = shared.convoys.tasks.get_mut(&key).filter(|tasks| tasks.len() > 1) else { continue };
            tasks.retain(|(id, task)| !queries[id].has_finished(*task));
            let tasks = tasks.clone();
            let fetchers = tasks.iter().filter_map(|(id, task)| queries[id].fetcher_of(shared, *task));
            let Some((_, worker)) = fetchers.max() else { continue };
            for (id, task) in tasks {
                if shared.fleet.takes_riders(worker) {
                    queries.get_mut(&id).expect("only owned queries are listed").launch_rider(shared, task, worker);
                }
            }
        }
    }
}
