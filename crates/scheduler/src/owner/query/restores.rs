//! Giving a saved output a new holder.
//!
//! A reader pays the store two requests for each output, however little of it it wants. With thousands of readers and
//! of outputs that is tens of millions of requests. So when a saved output with many readers loses its holder, or many small
//! ones do, one worker downloads each whole and serves it, and the readers wait for that as they would for a rebuild. They
//! go to the store meanwhile if the output is large, and afterwards if two workers have found no good copy or no room.
//!
//! A restore that the store refuses, or serves slowly, never sends the readers there: they would ask far more of it.
//!
//! Workers may go faster than the store can restore what they held, so that the outputs are never all held at once. A reader
//! needs each only for a moment, and lacks those that went before it came to them. So a query has one queue for all its stages,
//! and the output that has been without a holder longest goes first. In any fixed order, the last would never have their turn.
//!
//! Small outputs that lie close together in a bundle go to one worker, which fetches them with one request.
//!
//! Every reader waits for the holder that has most to send, so restores go to the workers that hold least for their links.
//! They wait until the readers are about to start, or a long query would restore each output once for every holder it outlives.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_protocol::{AttemptId, NodeId, Output, StageId};

use super::Query;
use super::graph::{Graph, StageState};
use super::refusals::SPELL_ENDS_AFTER;
use super::stall::Repair;
use crate::owner::Shared;
use crate::{Event, Time, hash};

/// A restore is late after longer than a worker waits for a silent store.
const LATE_AFTER: Duration = Duration::from_secs(22);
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
/// Small outputs take mostly that wait, so while the store keeps up, a worker restores up to this many at once,
const SMALL_AT_ONCE_PER_WORKER: usize = 16;
/// as long as they have no more bytes together than a link carries meanwhile,
const SMALL_BYTES_PER_WORKER: u64 = 32 << 20;
/// and the query has fewer than this under way.
const SMALL_AT_ONCE: usize = 256;
/// Outputs share a request if they lie within so many bytes of a bundle.
const MOST_SHARED_BYTES: u64 = 1 << 20;
/// A worker starts no restore for this long after the store has refused it one.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(1);
/// A worker is passed over for this long after a restore failed on it. With a full disk it fails at once, and would get them all.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
struct Restore {
    bytes: u64,
    started: Time,
}

/// The restores that one worker has under way.
#[derive(Clone, Copy, Debug, Default)]
struct Downloads {
    count: usize,
    bytes: u64,
}

/// Those that are under way.
#[derive(Debug, Default)]
pub(super) struct Restores {
    /// By output and worker. One that is late has a second beside it.
    under_way: BTreeMap<AttemptId, BTreeMap<NodeId, Restore>>,
    downloads: BTreeMap<NodeId, Downloads>,
    /// The bytes of each stage that workers hold or are restoring. They are counted at most once for each pass of lineage.
    holdings: BTreeMap<StageId, BTreeMap<NodeId, u64>>,
    /// One was called off, and lineage has yet to queue it again.
    stale: bool,
    /// When a restore last failed on each worker.
    last_failures: BTreeMap<NodeId, Time>,
    /// When the store last refused one to each.
    last_refusals: BTreeMap<NodeId, Time>,
    /// The outputs of which a restore has failed, or a copy was dropped.
    failed: BTreeSet<AttemptId>,
}

impl Restores {
    fn holdings(&mut self, stage: &StageState) -> &mut BTreeMap<NodeId, u64> {
        self.holdings.entry(stage.id()).or_insert_with(|| {
            let held = stage.winners().filter_map(|it| Some((it.holder()?, it.output().stored_bytes)));
            let coming = self.under_way.iter().filter(|(id, _)| id.task.stage == stage.id());
            let coming = coming.flat_map(|(_, restores)| restores).map(|(&worker, it)| (worker, it.bytes));
            let mut holdings = BTreeMap::new();
            for (worker, bytes) in held.chain(coming) {
                *holdings.entry(worker).or_default() += bytes;
            }
            holdings
        })
    }

    fn begin(&mut self, id: AttemptId, worker: NodeId, restore: Restore) {
        let downloads = self.downloads.entry(worker).or_default();
        *downloads = Downloads { count: downloads.count + 1, bytes: downloads.bytes + restore.bytes };
        self.under_way.entry(id).or_default().insert(worker, restore);
    }

    fn end(&mut self, id: AttemptId, worker: NodeId) -> Option<Restore> {
        let restore = self.under_way.get_mut(&id)?.remove(&worker)?;
        if self.under_way[&id].is_empty() {
            self.under_way.remove(&id);
        }
        let downloads = self.downloads.get_mut(&worker).expect("it was counted when it began");
        *downloads = Downloads { count: downloads.count - 1, bytes: downloads.bytes - restore.bytes };
        Some(restore)
    }

    fn workers_of(&self, id: AttemptId) -> Vec<NodeId> {
        self.under_way.get(&id).into_iter().flat_map(BTreeMap::keys).copied().collect()
    }

    /// The worker may be going, or may never have had the orders, so another is asked.
    pub fn move_from(&mut self, worker: NodeId) {
        if self.downloads.remove(&worker).is_some_and(|downloads| downloads.count > 0) {
            self.under_way.retain(|_, restores| restores.remove(&worker).is_none() || !restores.is_empty());
            self.stale = true;
        }
    }

    pub fn is_stale(&self) -> bool {
        self.stale
    }

    pub fn begin_review(&mut self) {
        self.stale = false;
        self.holdings.clear();
    }

    /// The first failure may be the worker's own, so another is asked before all readers are sent to the store.
    /// Returns whether they are.
    fn note_failure(&mut self, now: Time, graph: &mut Graph, worker: NodeId, id: AttemptId) -> bool {
        self.last_failures.insert(worker, now);
        self.stale = true;
        let has_failed_before = !self.failed.insert(id);
        if has_failed_before {
            graph.note_restore_failed(now, id);
        }
        has_failed_before
    }
}

impl Query {
    pub(super) fn start_restores(&mut self, shared: &mut Shared) {
        let is_due = |&it: &StageId| self.graph[it].next_to_restore().is_some() && self.is_read_soon(shared, it);
        let stages: Vec<_> = self.graph.ids().filter(is_due).collect();
        let next = |query: &Self| {
            let firsts = stages.iter().filter_map(|&stage| query.graph[stage].next_to_restore());
            firsts.map(|(priority, save)| (priority, save.id)).min()
        };
        while let Some((_, id)) = next(self) {
            let Some(output) = self.awaiting_restore(shared, id) else {
                self.graph[id.task.stage].dequeue_restore();
                continue;
            };
            let Some(worker) = self.next_holder(shared, id) else { return };
            self.graph[id.task.stage].dequeue_restore();
            let outputs = self.with_neighbours(shared, output);
            self.start_restore(shared, worker, outputs);
        }
    }

    /// Returns the output, if it still needs a restore and has none under way.
    fn awaiting_restore(&self, shared: &Shared, id: AttemptId) -> Option<Output> {
        let winner = self.graph.winner(id).filter(|it| it.is_left_to_store(&shared.fleet))?;
        (!self.restores.under_way.contains_key(&id)).then(|| winner.output().clone())
    }

    /// Takes the outputs that can share this one's request off its stage's queue, and returns them after it.
    fn with_neighbours(&mut self, shared: &Shared, first: Output) -> Vec<Output> {
        let (stage, place) = (first.id.task.stage, first.bundled);
        let mut outputs = vec![first];
        while let Some((_, next)) = self.graph[stage].next_to_restore()
            && place.zip(next.bundled).is_some_and(|(first, next)| {
                first.bundle == next.bundle && first.end <= next.start && next.end - first.start <= MOST_SHARED_BYTES
            })
        {
            self.graph[stage].dequeue_restore();
            outputs.extend(self.awaiting_restore(shared, next.id));
        }
        outputs
    }

    /// Asks a second worker for each output that is late, unless others have yet to be asked for at all.
    pub(super) fn race_late_restores(&mut self, shared: &mut Shared) {
        let allowed = |it: &Restore| LATE_AFTER + Duration::from_secs(it.bytes / SLOWEST_BYTES_PER_S);
        let late = self.restores.under_way.iter().filter(|(id, restores)| {
            restores.len() == 1
                && restores.values().all(|it| shared.now - it.started >= allowed(it))
                && self.graph[id.task.stage].need().restores()
                && self.graph[id.task.stage].next_to_restore().is_none()
        });
        for id in Vec::from_iter(late.map(|(&id, _)| id)) {
            let winner = self.graph.winner(id).filter(|it| it.is_left_to_store(&shared.fleet));
            if let Some(output) = winner.map(|it| it.output().clone())
                && let Some(worker) = self.next_holder(shared, id)
            {
                self.start_restore(shared, worker, vec![output]);
            }
        }
    }

    /// The outputs are of one stage.
    fn start_restore(&mut self, shared: &mut Shared, worker: NodeId, outputs: Vec<Output>) {
        let stage = &self.graph[outputs[0].id.task.stage];
        for &Output { id, stored_bytes: bytes, .. } in &outputs {
            *self.restores.holdings(stage).entry(worker).or_default() += bytes;
            shared.rebuilds.spend(bytes);
            self.restores.begin(id, worker, Restore { bytes, started: shared.now });
        }
        self.orders.restore(&mut shared.fleet, worker, outputs, stage.partitions());
    }

    /// Returns the worker that should restore the output, or `None` if the restore has to wait: for the budget, or for a busy worker.
    /// One on which a restore has just failed is a last resort, for an output that its readers wait for.
    fn next_holder(&mut self, shared: &Shared, id: AttemptId) -> Option<NodeId> {
        let winner = self.graph.winner(id).filter(|_| shared.rebuilds.allows(shared.shares.rebuilds))?;
        let (bytes, is_awaited) = (winner.output().stored_bytes, !winner.is_read_directly());
        let (stage, placement) = (&self.graph[id.task.stage], &shared.fleet.placement);
        let key = hash::mix(shared.now.as_micros(), id.task.index.into());
        let mut candidates = placement.safe_homes(key, self.zone, CANDIDATES);
        let reserved = self.reserved_links(shared);
        if candidates.iter().any(|it| !reserved.contains(it)) {
            candidates.retain(|it| !reserved.contains(it));
        }
        self.restores.holdings(stage);
        let Restores { under_way, downloads, holdings, last_failures, last_refusals, .. } = &self.restores;
        let is_rested = |it: &NodeId| last_failures.get(it).is_none_or(|&at| shared.now - at >= REST_AFTER_FAILURE);
        if !is_awaited || candidates.iter().any(is_rested) {
            candidates.retain(is_rested);
        }
        let (holdings, estimator) = (&holdings[&stage.id()], self.speeds.estimator(stage));
        let link = |worker| estimator.map_or(1.0, |it| it.relative_link_speed(worker));
        let load = |worker, more: u64| (holdings.get(&worker).unwrap_or(&0) + more) as f64 / link(worker);
        let mean = candidates.iter().map(|&worker| load(worker, bytes)).sum::<f64>() / candidates.len() as f64;
        let allows_more = under_way.len() < SMALL_AT_ONCE && !self.refusals.is_under_way(shared.now);
        let has_room = |&worker: &NodeId| {
            let own = downloads.get(&worker).copied().unwrap_or_default();
            let are_small = own.count < SMALL_AT_ONCE_PER_WORKER && own.bytes + bytes <= SMALL_BYTES_PER_WORKER;
            (own.count < AT_ONCE_PER_WORKER || (allows_more && are_small))
                && load(worker, 0) <= mean * MOST_SHARES
                && last_refusals.get(&worker).is_none_or(|&at| shared.now - at >= PAUSE_AFTER_REFUSAL)
                && under_way.get(&id).is_none_or(|restores| !restores.contains_key(&worker))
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
        self.restores.end(id, worker);
        self.orders.add_worker(worker);
        match self.graph.winner(id) {
            Some(winner) if winner.is_left_to_store(&shared.fleet) && self.graph[id.task.stage].need().is_wanted() => {
                shared.counters.count(Event::OutputRestored);
                self.graph[id.task.stage].note_restored(id, worker);
                self.note_repair(shared, Repair::Restored(id.task));
                self.refusals.note_served(id);
                for rival in self.restores.workers_of(id) {
                    self.restores.end(id, rival);
                    self.orders.discard(&mut shared.fleet, rival, vec![id]);
                }
            }
            Some(winner) if winner.has_copy_on(worker) => {}
            _ => self.orders.discard(&mut shared.fleet, worker, vec![id]),
        }
    }

    /// The output is asked for again, until `refusals` gives it up.
    pub fn handle_restore_refused(&mut self, shared: &mut Shared, worker: NodeId, id: AttemptId) {
        let Some(Restore { started, .. }) = self.restores.end(id, worker) else { return };
        shared.counters.count(Event::RestoreRefused);
        self.restores.last_refusals.insert(worker, shared.now);
        self.restores.stale = true;
        if self.graph.winner(id).is_some_and(|winner| winner.is_left_to_store(&shared.fleet)) {
            self.doubt_save(shared, worker, id, started..shared.now + SPELL_ENDS_AFTER);
        }
    }

    pub fn handle_dropped(&mut self, shared: &mut Shared, worker: NodeId, id: AttemptId) {
        if self.restores.end(id, worker).is_some() {
            if self.restores.note_failure(shared.now, &mut self.graph, worker, id) {
                shared.counters.count(Event::RestoreFailed);
            }
        } else if let Some(winner) = self.graph.winner(id).filter(|winner| winner.has_copy_on(worker)) {
            // If it was evicted, it must not go round a fleet of full disks.
            if winner.is_saved() && self.graph[id.task.stage].need().is_wanted() {
                self.restores.note_failure(shared.now, &mut self.graph, worker, id);
            }
            self.lose_copy(shared, worker, id);
        }
    }
}
