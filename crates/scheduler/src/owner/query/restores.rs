//! Giving a saved output a new holder.
//!
//! A reader pays the store two requests for each output, however little of it it wants. With thousands of readers and
//! of outputs that is tens of millions of requests. So when a saved output with many readers loses its holder, one
//! worker downloads it whole and serves it, and the readers wait for that as they would for a rebuild. They go to the
//! store meanwhile if few of them are running, and afterwards if the restore fails.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{AttemptId, NodeId};

use super::Query;
use super::graph::Graph;
use super::orders::Orders;
use crate::owner::Shared;
use crate::owner::placement::ZoneId;
use crate::{Event, Time, hash};

/// As long as a worker waits for a silent store.
const TIMEOUT: Duration = Duration::from_secs(20);
/// One can wait for its first byte while the other fills the link.
const AT_ONCE_PER_WORKER: usize = 2;

#[derive(Clone, Copy, Debug)]
struct Restore {
    worker: NodeId,
    since: Time,
}

/// Those that are under way.
#[derive(Debug, Default)]
pub(super) struct Restores {
    under_way: BTreeMap<AttemptId, Restore>,
    /// One was called off, and lineage has yet to queue it again.
    stale: bool,
}

impl Restores {
    pub fn start_queued(&mut self, shared: &mut Shared, graph: &mut Graph, orders: &mut Orders, zone: Option<ZoneId>) {
        for stage in graph.ids() {
            while self.under_way.len() < AT_ONCE_PER_WORKER * shared.fleet.placement.workers()
                && shared.rebuilds.allows(shared.shares.rebuilds)
                && let Some(id) = graph[stage].next_to_restore()
            {
                let key = hash::mix(shared.now.as_micros(), id.task.index.into());
                if let Some(winner) = graph.winner(id).filter(|winner| winner.is_left_to_store(&shared.fleet))
                    && !self.under_way.contains_key(&id)
                    && let Some(worker) = shared.fleet.placement.safe_home(key, zone)
                {
                    shared.rebuilds.spend(winner.output().stored_bytes);
                    self.under_way.insert(id, Restore { worker, since: shared.now });
                    orders.restore(&mut shared.fleet, worker, winner.output().clone(), graph[stage].partitions());
                }
            }
        }
    }

    pub fn give_up_late(&mut self, shared: &mut Shared, graph: &mut Graph) {
        let late = self.under_way.iter().filter(|(_, restore)| shared.now - restore.since >= TIMEOUT);
        for id in late.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.give_up(shared, graph, id);
        }
    }

    /// The worker may be going, or may never have had the orders, so another is asked.
    pub fn move_from(&mut self, worker: NodeId) {
        self.stale |= self.under_way.extract_if(.., |_, restore| restore.worker == worker).count() > 0;
    }

    pub fn is_stale(&self) -> bool {
        self.stale
    }

    pub fn begin_review(&mut self) {
        self.stale = false;
    }

    fn give_up(&mut self, shared: &mut Shared, graph: &mut Graph, id: AttemptId) {
        shared.counters.count(Event::RestoreFailed);
        self.under_way.remove(&id);
        graph.note_restore_failed(shared.now, id);
    }
}

impl Query {
    /// An earlier owner may have asked for it.
    pub fn handle_restored(&mut self, shared: &mut Shared, worker: NodeId, id: AttemptId) {
        self.restores.under_way.remove(&id);
        self.orders.add_worker(worker);
        match self.graph.winner(id) {
            Some(winner) if winner.is_left_to_store(&shared.fleet) && self.graph[id.task.stage].need().is_wanted() => {
                shared.counters.count(Event::OutputRestored);
                self.graph[id.task.stage].note_restored(id, worker);
            }
            Some(winner) if winner.has_copy_on(worker) => {}
            _ => self.orders.discard(&mut shared.fleet, worker, vec![id]),
        }
    }

    pub fn handle_dropped(&mut self, shared: &mut Shared, worker: NodeId, id: AttemptId) {
        if self.restores.under_way.get(&id).is_some_and(|restore| restore.worker == worker) {
            self.restores.give_up(shared, &mut self.graph, id);
        } else if self.graph.winner(id).is_some_and(|winner| winner.has_copy_on(worker)) {
            self.lose_copy(shared, worker, id);
        }
    }
}
