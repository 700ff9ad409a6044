//! How many workers a stage is spread over.
//!
//! Every reader of a shuffle makes one request to each worker that holds some of it. So each further worker that a stage
//! uses costs a request for every partition, and one that takes over less work than that makes the query slower. Small
//! tasks with many partitions therefore take turns on some of a large fleet.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_protocol::{NodeId, StageId};

use super::graph::StageState;
use crate::owner::placement::Placement;

/// Of CPU time on both sides, with the connection that it may have to open.
const REQUEST_US: u64 = 200;
/// The requests may add this part to a stage's own work.
const REQUEST_PARTS: u64 = 4;
/// Any stage may use this many, so a smaller fleet is never affected.
const FREE_WORKERS: usize = 128;

/// The workers that each stage has been given.
#[derive(Debug, Default)]
pub(super) struct Breadths(BTreeMap<StageId, BTreeSet<NodeId>>);

impl Breadths {
    /// A scan is left to go where its data is cached.
    pub fn note_launch(&mut self, stage: &StageState, worker: NodeId) {
        if stage.tasks().len() > FREE_WORKERS && stage.definition().scan_bytes == 0 {
            self.0.entry(stage.id()).or_default().insert(worker);
        }
    }

    /// The workers that the stage must make do with, if it has as many as `cpu_us` of work are worth.
    pub fn enough(&self, stage: &StageState, cpu_us: u64, placement: &Placement) -> Option<&BTreeSet<NodeId>> {
        let worth = cpu_us / (u64::from(stage.partitions()) * REQUEST_US * REQUEST_PARTS);
        let most = FREE_WORKERS.max(worth as usize);
        let workers = self.0.get(&stage.id()).filter(|workers| workers.len() >= most)?;
        (workers.iter().filter(|&&worker| placement.slots_of(worker) > 0).count() >= most).then_some(workers)
    }
}
