//! How readers learn where their inputs are: all of them once for each worker, and patches after that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{NodeId, OutputLocation, ShuffleLocations, StageId, ToWorker};

use super::Query;
use super::stage::StageState;
use crate::Time;
use crate::owner::Shared;
use crate::owner::fleet::Fleet;

/// Patches go to every reader, so the more readers there are, the more changes each patch waits to gather.
const PATCH_DELAY_PER_READER: Duration = Duration::from_micros(200);

/// The workers that have a stage's shuffle locations, and what they have yet to be told.
#[derive(Debug, Default)]
pub(super) struct Readers {
    workers: BTreeSet<NodeId>,
    changed: BTreeSet<u32>,
    last_patch: Time,
    /// Shared by all the workers that ask for it before the next change.
    whole: Option<Arc<ShuffleLocations>>,
}

impl Readers {
    pub fn note_change(&mut self, task: u32) {
        self.whole = None;
        if !self.workers.is_empty() {
            self.changed.insert(task);
        }
    }

    pub fn forget(&mut self, worker: NodeId) {
        self.workers.remove(&worker);
    }

    pub fn forget_all(&mut self) {
        *self = Self::default();
    }
}

impl Query {
    /// Makes sure that the worker can find all that `consumer` reads.
    pub(super) fn send_locations(&mut self, shared: &mut Shared, consumer: StageId, worker: NodeId) {
        for input in self.stages[consumer.index()].definition.clone().inputs.iter() {
            let stage = &mut self.stages[input.index()];
            if !stage.readers.workers.insert(worker) {
                continue;
            }
            if stage.readers.whole.is_none() {
                stage.readers.whole = list(stage, &shared.fleet, 0..stage.tasks.len() as u32);
            }
            if let Some(locations) = stage.readers.whole.clone() {
                shared.fleet.send(worker, ToWorker::Locations { query: self.id.clone(), epoch: self.epoch, locations });
            }
        }
    }

    pub(super) fn send_patches(&mut self, shared: &mut Shared) {
        for stage in &mut self.stages {
            let delay = PATCH_DELAY_PER_READER * stage.readers.workers.len() as u32;
            let gathering = stage.readers.workers.len() > 64 && shared.now - stage.readers.last_patch < delay;
            if stage.readers.changed.is_empty() || gathering {
                continue;
            }
            let changed = std::mem::take(&mut stage.readers.changed);
            if !stage.wanted {
                // Nobody is reading. Whoever starts to will get all the locations again.
                stage.readers.forget_all();
                continue;
            }
            stage.readers.last_patch = shared.now;
            let Some(patch) = list(stage, &shared.fleet, changed.into_iter()) else { continue };
            for &worker in &stage.readers.workers {
                let locations = patch.clone();
                shared.fleet.send(worker, ToWorker::Locations { query: self.id.clone(), epoch: self.epoch, locations });
            }
        }
    }
}

fn list(stage: &StageState, fleet: &Fleet, tasks: impl Iterator<Item = u32>) -> Option<Arc<ShuffleLocations>> {
    let history = stage.history()?;
    let (mut holders, mut places) = (Vec::new(), BTreeMap::new());
    let mut source = |index: u32| {
        let winner = stage.tasks[index as usize].winner.as_ref().filter(|winner| winner.is_available(fleet))?;
        // Readers do better to wait for a rebuild, or go to the store, than to hang on a silent holder.
        let holder = winner.holder.filter(|&holder| !fleet.is_suspect(holder)).and_then(|holder| fleet.info(holder));
        if holder.is_none() && stage.restores && winner.restore_failed.is_none() {
            return None;
        }
        let holder = holder.map(|info| {
            *places.entry(info.id).or_insert_with(|| {
                holders.push((info.id, info.url.clone()));
                holders.len() as u32 - 1
            })
        });
        Some(OutputLocation { attempt: winner.output.id.attempt, holder, saved: winner.output.saved })
    };
    let outputs = tasks.map(|index| (index, source(index))).collect();
    Some(Arc::new(ShuffleLocations { stage: stage.id(), history, holders, outputs }))
}
