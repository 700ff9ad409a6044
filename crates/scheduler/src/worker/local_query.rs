//! What a worker has of one query, and whom it obeys about it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use holdfast_protocol::{
    AttemptId, Durability, Epoch, Failure, Generation, Holding, NodeId, Output, Piece, QueryId, StageId, Standing,
    TaskMetrics,
};
use holdfast_sharing::Priority;

use crate::Time;

/// Above every real epoch, so that a query that has ended fences all its owners.
pub(super) const ENDED: Epoch = Epoch(u32::MAX);

#[derive(Debug)]
pub(super) struct Job {
    pub piece: Piece,
    pub basis: Generation,
    pub standing: Standing,
    pub priority: Priority,
    pub durability: Durability,
    pub depth: u32,
    pub breadth: u32,
    pub expected_ms: Option<u32>,
    pub waits_for_store: bool,
    pub spilling: bool,
    /// If it runs out of memory, its query fails.
    pub is_last_try: bool,
    pub is_volatile: bool,
    pub scan_key: Option<u64>,
    /// It started without a place, beside an attempt that reads the same bytes.
    pub rides: bool,
    pub arrived: Time,
    /// `None` while it is queued.
    pub started: Option<Time>,
    /// Since when it has waited for a lost input.
    pub blocked_since: Option<Time>,
    /// Since when it has done nothing but wait for its reader,
    pub paused_since: Option<Time>,
    /// and whether that is long.
    pub parked: bool,
    /// Of memory.
    pub held_bytes: u64,
    pub metrics: TaskMetrics,
    /// When its owner was last told of `metrics`.
    pub reported: Time,
}

impl Job {
    pub fn is_active(&self) -> bool {
        self.started.is_some() && !self.is_idle()
    }

    pub fn is_idle(&self) -> bool {
        self.blocked_since.is_some() || self.parked
    }

    pub fn has_place(&self) -> bool {
        self.is_active() && !self.rides
    }

    pub fn queued_us(&self, now: Time) -> u64 {
        (self.started.unwrap_or(now) - self.arrived).as_micros() as u64
    }
}

#[derive(Debug)]
pub(super) struct Held {
    pub output: Output,
    /// The store has its report, so any owner can find it. Pages are `saved` without that.
    pub findable: bool,
    /// When its attempt started: from then on, the loss of this worker would have cost that work.
    pub since: Time,
    pub durability: Durability,
    pub depth: u32,
    pub breadth: u32,
    pub is_volatile: bool,
    /// It is to be saved now, for its owner or for room.
    pub requested: bool,
    /// It is dropped once it is saved.
    pub awaits_eviction: bool,
    /// It was saved before, and the store has lost it.
    pub was_saved: bool,
    pub not_before: Time,
    /// The owner has been told that it will not be saved.
    pub doomed: bool,
}

impl Held {
    /// For an output that the store has, so that what would decide when to save it does not matter.
    pub fn saved(output: Output, now: Time) -> Self {
        Self {
            output,
            findable: true,
            since: now,
            durability: Durability::default(),
            depth: 0,
            breadth: 0,
            is_volatile: false,
            requested: false,
            awaits_eviction: false,
            was_saved: false,
            not_before: now,
            doomed: false,
        }
    }
}

#[derive(Debug)]
pub(super) struct LocalQuery {
    pub owner: NodeId,
    pub epoch: Epoch,
    /// Since when nobody can be counted on to say when the query ends.
    pub orphaned_since: Option<Time>,
    /// When its time limit passes.
    pub deadline: Option<Time>,
    pub jobs: BTreeMap<AttemptId, Job>,
    pub outputs: BTreeMap<AttemptId, Held>,
    /// Outputs on their way from the store.
    pub restoring: BTreeMap<AttemptId, Output>,
    /// Stages whose consumers have all finished.
    pub spare: BTreeSet<StageId>,
    /// The latest first. The owner that was told of them may have gone before it logged them.
    pub panics: VecDeque<(AttemptId, Failure)>,
}

impl LocalQuery {
    pub fn new(owner: NodeId, epoch: Epoch, now: Time) -> Self {
        Self {
            owner,
            epoch,
            orphaned_since: Some(now),
            deadline: None,
            jobs: BTreeMap::new(),
            outputs: BTreeMap::new(),
            restoring: BTreeMap::new(),
            spare: BTreeSet::new(),
            panics: VecDeque::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty() && self.outputs.is_empty()
    }

    pub fn is_needed(&self, output: AttemptId) -> bool {
        !self.spare.contains(&output.task.stage)
    }

    pub fn holding(&self, query: &QueryId) -> Holding {
        Holding {
            query: query.clone(),
            running: self.jobs.iter().map(|(&id, job)| (id, job.piece, job.basis)).collect(),
            outputs: self.outputs.values().map(|held| held.output.clone()).collect(),
        }
    }
}
