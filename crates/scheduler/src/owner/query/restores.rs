//! Giving a saved output a new holder.
//!
//! A reader pays the store two requests for each output, however little of it it wants. With thousands of readers and
//! of outputs that is tens of millions of requests. So when a saved output with many readers loses its holder, one
//! worker downloads it whole and serves it, and the readers wait for that as they would for a rebuild. They go to the
//! store meanwhile if few of them are running, and afterwards if the restore is late or fails twice.
//!
//! Every reader waits for the holder that has most to send, so restores go to the workers that hold least for their links.
//! They wait until the readers are about to start, or a long query would restore each output once for every holder it outlives.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_protocol::{AttemptId, NodeId, StageId};

use super::Query;
use super::graph::{Graph, StageState};
use crate::owner::Shared;
use crate::{Event, Time, hash};

/// As long as a worker waits for a silent store.
const TIMEOUT: Duration = Duration::from_secs(20);
/// A restore also gets the time that its bytes take at this rate.
const SLOWEST_BYTES_PER_S: u64 = 5_000_000;
/// Restores begin this part of a worker's expected life before the readers do.
const LEAD_PARTS_OF_LIFE: u32 = 4;
/// A worker gets no more of a stage once it holds this many times its share. A lower limit would leave few to download.
const MOST_SHARES: f64 = 1.4;
/// So many workers are compared for each restore.
const CANDIDATES: usize = 32;
/// One can wait for its first byte while the other fills the link.
const AT_ONCE_PER_WORKER: usize = 2;
/// A worker is passed over for this long after a restore failed on it. With a full disk it fails at once, and would get them all.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
struct Restore {
    worker: NodeId,
    bytes: u64,
    deadline: Time,
}

/// Those that are under way.
#[derive(Debug, Default)]
pub(super) struct Restores {
    under_way: BTreeMap<AttemptId, Restore>,
    /// The bytes of each stage that workers hold or are restoring. They are counted at most once for each pass of lineage.
    holdings: BTreeMap<StageId, BTreeMap<NodeId, u64>>,
    /// One was called off, and lineage has yet to queue it again.
    stale: bool,
    /// When a restore last failed on each worker.
    last_failures: BTreeMap<NodeId, Time>,
    /// The outputs of which a restore has failed.
    failed: BTreeSet<AttemptId>,
}

impl Restores {
    fn holdings(&mut self, stage: &StageState) -> &mut BTreeMap<NodeId, u64> {
        self.holdings.entry(stage.id()).or_insert_with(|| {
            let held = stage.winners().filter_map(|it| Some((it.holder()?, it.output().stored_bytes)));
            let coming = self.under_way.iter().filter(|(id, _)| id.task.stage == stage.id());
            let mut holdings = BTreeMap::new();
            for (worker, bytes) in held.chain(coming.map(|(_, it)| (it.worker, it.bytes))) {
                *holdings.entry(worker).or_default() += bytes;
            }
            holdings
        })
    }

    pub fn give_up_late(&mut self, shared: &mut Shared, graph: &mut Graph) {
        let late = self.under_way.iter().filter(|(_, restore)| restore.deadline <= shared.now);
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
        self.holdings.clear();
    }

    /// The first failure may be the worker's own, so another is asked before all readers are sent to the store.
    fn note_failure(&mut self, shared: &mut Shared, graph: &mut Graph, worker: NodeId, id: AttemptId) {
        self.last_failures.insert(worker, shared.now);
        if self.failed.insert(id) {
            self.under_way.remove(&id);
            self.stale = true;
        } else {
            self.give_up(shared, graph, id);
        }
    }

    fn give_up(&mut self, shared: &mut Shared, graph: &mut Graph, id: AttemptId) {
        shared.counters.count(Event::RestoreFailed);
        self.under_way.remove(&id);
        graph.note_restore_failed(shared.now, id);
    }
}

impl Query {
    pub(super) fn start_restores(&mut self, shared: &mut Shared) {
        for stage in self.graph.ids() {
            if self.graph[stage].next_to_restore().is_some() && self.is_read_soon(shared, stage) {
                self.start_restores_of(shared, stage);
            }
        }
    }

    fn start_restores_of(&mut self, shared: &mut Shared, stage: StageId) {
        let mut downloads = BTreeMap::<NodeId, usize>::new();
        self.restores.under_way.values().for_each(|it| *downloads.entry(it.worker).or_default() += 1);
        while shared.rebuilds.allows(shared.shares.rebuilds)
            && let Some(id) = self.graph[stage].next_to_restore()
        {
            let winner = self.graph.winner(id).filter(|winner| winner.is_left_to_store(&shared.fleet));
            if let Some(output) = winner.map(|it| it.output().clone())
                && !self.restores.under_way.contains_key(&id)
            {
                let bytes = output.stored_bytes;
                let Some(worker) = self.next_holder(shared, id, bytes, &downloads) else { return };
                *downloads.entry(worker).or_default() += 1;
                *self.restores.holdings(&self.graph[stage]).entry(worker).or_default() += bytes;
                shared.rebuilds.spend(bytes);
                let deadline = shared.now + TIMEOUT + Duration::from_secs(bytes / SLOWEST_BYTES_PER_S);
                self.restores.under_way.insert(id, Restore { worker, bytes, deadline });
                self.orders.restore(&mut shared.fleet, worker, output, self.graph[stage].partitions());
            }
            self.graph[stage].dequeue_restore();
        }
    }

    /// Returns the worker that should restore the output, or `None` if it is better to wait for one that is busy with others.
    fn next_holder(
        &mut self,
        shared: &Shared,
        id: AttemptId,
        bytes: u64,
        downloads: &BTreeMap<NodeId, usize>,
    ) -> Option<NodeId> {
        let (stage, placement) = (&self.graph[id.task.stage], &shared.fleet.placement);
        let key = hash::mix(shared.now.as_micros(), id.task.index.into());
        let mut candidates = placement.safe_homes(key, self.zone, CANDIDATES);
        let last_failures = &self.restores.last_failures;
        let is_rested = |it: &NodeId| last_failures.get(it).is_none_or(|&at| shared.now - at >= REST_AFTER_FAILURE);
        if candidates.iter().any(is_rested) {
            candidates.retain(is_rested);
        }
        let (holdings, estimator) = (self.restores.holdings(stage), self.speeds.estimator(stage));
        let link = |worker| estimator.map_or(1.0, |it| it.relative_link_speed(worker));
        let load = |worker, more: u64| (holdings.get(&worker).unwrap_or(&0) + more) as f64 / link(worker);
        let mean = candidates.iter().map(|&worker| load(worker, bytes)).sum::<f64>() / candidates.len() as f64;
        let has_room = |&worker: &NodeId| {
            downloads.get(&worker).is_none_or(|&count| count < AT_ONCE_PER_WORKER)
                && load(worker, 0) <= mean * MOST_SHARES
        };
        candidates.into_iter().filter(has_room).min_by(|&a, &b| load(a, bytes).total_cmp(&load(b, bytes)))
    }

    /// Whether a reader of the stage is running, or the work that goes before the first is nearly done. A reader that is not
    /// defined yet may be once the next stage finishes.
    fn is_read_soon(&self, shared: &Shared, id: StageId) -> bool {
        let stages = self.graph.stages();
        let is_reader = |it: &StageState| it.need().missing() > 0 && it.definition().inputs.contains(&id);
        if stages.iter().any(|it| is_reader(it) && self.attempts.has_any_of(it.id())) {
            return true;
        } else if self.postponed.contains(&id) {
            return false;
        }
        let through_next = || stages.iter().position(|it| it.id() >= id && !it.tally().has_finished()).map(|at| at + 1);
        let (mut task_us, mut before_us) = (0, 0);
        for stage in &stages[..stages.iter().position(is_reader).or_else(through_next).unwrap_or(0)] {
            // The tasks of a stage that has finished none are taken to be like those of the stage before.
            task_us = stage.tally().mean_run_us().unwrap_or(task_us);
            if !self.postponed.contains(&stage.id()) {
                before_us += task_us * u64::from(stage.need().missing());
            }
        }
        let wait = Duration::from_micros(before_us) / shared.fleet.placement.slots().max(1);
        wait <= shared.losses.worker_life() / LEAD_PARTS_OF_LIFE
    }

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
            self.restores.note_failure(shared, &mut self.graph, worker, id);
        } else if self.graph.winner(id).is_some_and(|winner| winner.has_copy_on(worker)) {
            self.lose_copy(shared, worker, id);
        }
    }
}
