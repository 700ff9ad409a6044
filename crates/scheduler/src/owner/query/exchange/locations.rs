//! How readers learn where their inputs are: all of a stage's shuffle locations once for each worker, and patches
//! after that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{Holder, NodeId, OutputLocation, ShuffleLocations};

use super::{Exchange, Winner};
use crate::Time;
use crate::owner::fleet::Fleet;

/// Patches go to every reader, so the more readers there are, the more changes each patch waits to gather.
const PATCH_DELAY_PER_READER: Duration = Duration::from_micros(200);
/// Up to this many readers, the messages cost less than the wait would.
const FEW_READERS: usize = 64;
/// While an output is restored, its readers go to the store if it has this much for each that runs. Their requests then
/// take less of the store than the restore itself does. Otherwise they wait.
pub(super) const BYTES_PER_STORE_READER: u64 = 512 << 10;
/// The fetches that a stage's readers have under way to the store together. They fill the request rate of one prefix of S3.
const STORE_WINDOW: u32 = 256;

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
}

impl Exchange {
    /// The worker has gone, or may have missed a patch.
    pub fn forget_reader(&mut self, worker: NodeId) {
        self.readers.workers.remove(&worker);
    }

    /// Whoever starts to read will get all the locations again.
    pub fn forget_readers(&mut self) {
        self.readers = Readers::default();
    }

    /// Returns all the locations, unless the worker has them already.
    pub fn add_reader(&mut self, worker: NodeId, fleet: &Fleet) -> Option<Arc<ShuffleLocations>> {
        if !self.readers.workers.insert(worker) {
            return None;
        }
        if self.readers.whole.is_none() {
            self.readers.whole = self.list(fleet, 0..self.tasks.len() as u32);
        }
        self.readers.whole.clone()
    }

    /// A patch that is due, and the workers that must get it.
    pub fn take_patch(&mut self, now: Time, fleet: &Fleet) -> Option<(Arc<ShuffleLocations>, &BTreeSet<NodeId>)> {
        let count = self.readers.workers.len();
        let gathering = count > FEW_READERS && now - self.readers.last_patch < PATCH_DELAY_PER_READER * count as u32;
        if self.readers.changed.is_empty() || gathering {
            return None;
        }
        if !self.demand.is_wanted {
            self.forget_readers();
            return None;
        }
        self.readers.last_patch = now;
        let changed = std::mem::take(&mut self.readers.changed);
        Some((self.list(fleet, changed.into_iter())?, &self.readers.workers))
    }

    fn list(&self, fleet: &Fleet, tasks: impl Iterator<Item = u32>) -> Option<Arc<ShuffleLocations>> {
        let history = self.history?;
        let (mut holders, mut numbers) = (Vec::new(), BTreeMap::new());
        let readers_at_once = u64::from(self.demand.readers_per_output.min(fleet.placement.slots()));
        let mut locate = |winner: &Winner| {
            if !winner.can_be_read(fleet) {
                return None;
            }
            let mut holder = winner.server(fleet).and_then(|it| fleet.info(it));
            let is_restored = self.restores() && !winner.is_read_directly();
            let is_small = winner.output.stored_bytes < readers_at_once * BYTES_PER_STORE_READER;
            if holder.is_none() && is_restored && (is_small || self.demand.loses_readers) {
                // They are kept from the store. A slow holder is better than a wait, since no restore may find a quicker one.
                holder = Some(fleet.info(winner.answering_holder(fleet)?)?);
            }
            let holder = holder.map(|info| {
                *numbers.entry(info.id).or_insert_with(|| {
                    holders.push(Holder { id: info.id, url: info.url.clone(), zone: info.zone.clone() });
                    holders.len() as u32 - 1
                })
            });
            Some(OutputLocation {
                attempt: winner.id().attempt,
                holder,
                saved: winner.is_saved(),
                bundled: winner.output.bundled,
            })
        };
        let (mut outputs, mut pieces) = (Vec::with_capacity(tasks.size_hint().0), Vec::new());
        for index in tasks {
            let whole = self.tasks[index as usize].winner().and_then(&mut locate);
            if let Some(all) = self.tasks[index as usize].all_pieces().filter(|_| whole.is_none()) {
                pieces.extend(all.into_iter().map(&mut locate).collect::<Option<_>>().map(|all| (index, all)));
            }
            outputs.push((index, whole));
        }
        let store_window = (STORE_WINDOW / self.demand.readers.min(fleet.placement.slots()).max(1)).max(1);
        Some(Arc::new(ShuffleLocations { stage: self.definition.id, history, holders, outputs, pieces, store_window }))
    }
}
