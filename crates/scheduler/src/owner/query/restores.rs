//! When a query's restores begin, and on which workers. Each stage's exchange says which outputs need one.
//!
//! A query has one queue for all its stages, and what a running attempt waits for goes first. The rest waits until its readers
//! are about to start, or a long query would restore each output once for every holder that it outlives.
//!
//! Restores that all start at once all end at the last, and those that a later loss makes urgent would wait behind them. With too
//! few, the store's latency leaves the links empty. So a window bounds their bytes on each worker, and follows how long they take.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_protocol::{AttemptId, NodeId, Output, StageId};

use super::attempts::Attempts;
use super::exchange::{Exchange, Load, RestorePriority};
use super::graph::{Graph, StageState};
use super::orders::Orders;
use crate::owner::Shared;
use crate::owner::placement::ZoneId;
use crate::{Time, hash};

/// Restores begin this part of a worker's expected life before the readers do.
const LEAD_PARTS_OF_LIFE: u32 = 4;
/// A worker gets no more of a stage once it holds this many times its share. A lower limit would leave few to download.
const MOST_SHARES: f64 = 1.4;
/// So many workers are compared for each restore.
const CANDIDATES: usize = 32;
/// However small the window, there is room for so many restores for each worker: one can wait for its first byte while the
/// other fills the link.
const LEAST_PER_WORKER: usize = 2;
/// The window begins with this much for each worker, up to what a store takes without a queue.
const FIRST_BYTES_PER_WORKER: u64 = 32 << 20;
const MOST_FIRST_BYTES: u64 = 512 << 20;
/// A restore that takes longer was queueing in the store or the network.
const TARGET_LATENCY: Duration = Duration::from_secs(1);
/// A worker starts no restore for this long after the store has refused it one.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(1);
/// A worker is passed over for this long after a restore failed on it. With a full disk it fails at once, and would get them all.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(30);

/// What restores must know of the rest of their query.
pub(super) struct View<'a> {
    pub attempts: &'a Attempts,
    pub postponed: &'a BTreeSet<StageId>,
    pub zone: Option<ZoneId>,
    /// The workers whose links are kept for readers.
    pub reserved: BTreeSet<NodeId>,
}

#[derive(Debug, Default)]
pub(super) struct Restorer {
    /// What each worker may have under way. `None` until a restore has ended.
    window_bytes: Option<u64>,
    /// When a restore last failed on each worker, and when the store last refused it one.
    last_failures: BTreeMap<NodeId, Time>,
    last_refusals: BTreeMap<NodeId, Time>,
}

impl Restorer {
    fn window_bytes(&self, workers: usize) -> u64 {
        self.window_bytes.unwrap_or(first_window_bytes(workers))
    }

    /// Orders the restores that are due, as far as the window and the budget for recovery allow.
    pub fn start(&self, shared: &mut Shared, graph: &mut Graph, view: &View, orders: &mut Orders) {
        let mut due = Vec::new();
        for id in graph.ids() {
            if graph[id].exchange.next_restore(&shared.fleet).is_some() {
                let is_awaited = graph.readers_of(id).any(|reader| view.attempts.has_any_of(reader.id()));
                due.extend((is_awaited || self.is_read_soon(shared, graph, view, id)).then_some((id, is_awaited)));
            }
        }
        loop {
            let first_of = |&(stage, is_awaited): &(StageId, bool)| {
                let (priority, id) = graph[stage].exchange.next_restore(&shared.fleet)?;
                let can_wait = !(is_awaited && matches!(priority, RestorePriority::Unserved(_)));
                Some((can_wait, priority, id))
            };
            let Some((.., id)) = due.iter().filter_map(first_of).min() else { return };
            let Some(worker) = self.next_holder(shared, graph, view, id) else { return };
            let (fleet, exchange) = (&shared.fleet, &mut graph[id.task.stage].exchange);
            let mut outputs = exchange.take_restores(fleet);
            // Nothing is gained by moving an output from one slow sender to another.
            let is_held = |output: &Output| exchange.winner(output.id).is_some_and(|it| it.has_staying_holder(fleet));
            outputs.retain(|output| !(fleet.sends_slowly(worker) && is_held(output)));
            if !outputs.is_empty() {
                order(shared, &mut graph[id.task.stage], orders, worker, outputs);
            }
        }
    }

    /// Asks a second worker for each output that is late.
    pub fn race_late(&self, shared: &mut Shared, graph: &mut Graph, view: &View, orders: &mut Orders) {
        for stage in graph.ids() {
            for output in graph[stage].exchange.late_restores(shared.now, &shared.fleet) {
                if let Some(worker) = self.next_holder(shared, graph, view, output.id) {
                    order(shared, &mut graph[stage], orders, worker, vec![output]);
                }
            }
        }
    }

    /// Returns the worker that should restore the output, or `None` if the restore has to wait.
    ///
    /// Every reader waits for the holder that has most to send, so restores go to the workers that hold least for their links.
    /// One on which a restore has just failed is a last resort, for an output that its readers wait for.
    fn next_holder(&self, shared: &Shared, graph: &Graph, view: &View, id: AttemptId) -> Option<NodeId> {
        let (exchange, placement) = (&graph[id.task.stage].exchange, &shared.fleet.placement);
        let winner = exchange.winner(id).filter(|_| shared.rebuilds.allows(shared.shares.rebuilds))?;
        let has_waited =
            |since: &BTreeMap<_, Time>, worker, time| since.get(&worker).is_none_or(|&at| shared.now - at >= time);
        let is_rested = |worker: &NodeId| has_waited(&self.last_failures, *worker, REST_AFTER_FAILURE);
        let key = hash::mix(shared.now.as_micros(), id.task.index.into());
        let mut candidates = placement.safe_homes(key, view.zone, CANDIDATES);
        // An output on a slow sender would need another restore at once.
        if candidates.iter().any(|&it| !shared.fleet.sends_slowly(it)) {
            candidates.retain(|&it| !shared.fleet.sends_slowly(it));
        }
        if candidates.iter().any(|it| !view.reserved.contains(it)) {
            candidates.retain(|it| !view.reserved.contains(it));
        }
        if winner.is_read_directly() || candidates.iter().any(is_rested) {
            candidates.retain(is_rested);
        }
        let bytes = winner.output().stored_bytes;
        let to_send =
            |worker, more: u64| (exchange.bytes_on(worker) + more) as f64 / shared.fleet.speed(worker).sending;
        let mean = candidates.iter().map(|&worker| to_send(worker, bytes)).sum::<f64>() / candidates.len() as f64;
        let has_room = |&worker: &NodeId| {
            let own = load(graph, |it| it.restores_on(worker));
            (own.count < LEAST_PER_WORKER || own.cost_bytes + bytes <= self.window_bytes(placement.workers()))
                && to_send(worker, 0) <= mean * MOST_SHARES
                && has_waited(&self.last_refusals, worker, PAUSE_AFTER_REFUSAL)
                && exchange.restorers_of(id).all(|rival| rival != worker)
        };
        candidates.into_iter().filter(has_room).min_by(|&a, &b| to_send(a, bytes).total_cmp(&to_send(b, bytes)))
    }

    /// Whether the work that goes before the stage's first reader is so nearly done that its restores must begin. A reader that is
    /// not defined yet may be once the next stage finishes.
    fn is_read_soon(&self, shared: &Shared, graph: &Graph, view: &View, id: StageId) -> bool {
        if view.postponed.contains(&id) {
            return false;
        }
        let stages = graph.stages();
        let through_next = || stages.iter().position(|it| it.id() >= id && !it.tally().has_finished()).map(|at| at + 1);
        let first_reader = graph.readers_of(id).next().map(|reader| reader.id().index());
        let (mut task_us, mut before_us) = (0, 0);
        for stage in &stages[..first_reader.or_else(through_next).unwrap_or(0)] {
            // The tasks of a stage that has finished none are taken to be like those of the stage before.
            task_us = stage.tally().mean_run_us().unwrap_or(task_us);
            if !view.postponed.contains(&stage.id()) {
                before_us += task_us * u64::from(stage.need().missing());
            }
        }
        let wait = Duration::from_micros(before_us) / shared.fleet.placement.slots().max(1);
        wait <= shared.losses.worker_life() / LEAD_PARTS_OF_LIFE
    }

    /// Takes a restore that has succeeded off the books, and has the window follow the time that it took.
    pub fn note_restored(&mut self, shared: &Shared, graph: &mut Graph, worker: NodeId, id: AttemptId) {
        let in_flight = load(graph, Exchange::restores_under_way).cost_bytes;
        let own = load(graph, |it| it.restores_on(worker)).cost_bytes;
        let Some(restore) = graph.exchange_of(id).and_then(|it| it.end_restore(id, worker)) else { return };
        let took = (shared.now - restore.started).max(Duration::from_millis(1));
        // Each restore has as much weight as it was of those under way, so a round of them halves or doubles the window.
        let (window, weight) =
            (self.window_bytes(shared.fleet.placement.workers()), restore.cost_bytes as f64 / in_flight as f64);
        let step = (window.max(restore.cost_bytes) as f64 * weight) as u64;
        self.window_bytes = Some(match took > TARGET_LATENCY {
            // Only a refusal takes it below its first size: on thin links, it is best to fill those of the emptiest workers.
            true => {
                window.saturating_sub(step / 2).max(window.min(first_window_bytes(shared.fleet.placement.workers())))
            }
            false if 2 * own >= window => window + step,
            false => window,
        });
    }

    pub fn note_refusal(&mut self, now: Time, worker: NodeId) {
        self.last_refusals.insert(worker, now);
        self.window_bytes = Some(0);
    }

    pub fn note_failure(&mut self, now: Time, worker: NodeId) {
        self.last_failures.insert(worker, now);
    }
}

fn first_window_bytes(workers: usize) -> u64 {
    FIRST_BYTES_PER_WORKER.min(MOST_FIRST_BYTES / workers.max(1) as u64)
}

/// The outputs come with one request.
fn order(shared: &mut Shared, stage: &mut StageState, orders: &mut Orders, worker: NodeId, outputs: Vec<Output>) {
    shared.rebuilds.spend(outputs.iter().map(|output| output.stored_bytes).sum());
    stage.exchange.begin_restore(shared.now, worker, &outputs);
    orders.restore(&mut shared.fleet, worker, outputs, stage.partitions());
}

/// Sums a load over all stages.
fn load(graph: &Graph, of: impl Fn(&Exchange) -> Load) -> Load {
    let add = |sum: Load, it: Load| Load { count: sum.count + it.count, cost_bytes: sum.cost_bytes + it.cost_bytes };
    graph.stages().iter().map(|stage| of(&stage.exchange)).fold(Load::default(), add)
}
