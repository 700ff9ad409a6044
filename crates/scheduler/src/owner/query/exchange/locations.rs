//! How readers learn where their inputs are: all of a stage's shuffle locations once for each worker, and patches
//! after that.
//!
//! A list has an entry for each producer and goes to each reader, so sending it would take the owner time in the square of the
//! fleet. It sends a long list only to the roots of a tree. Any other reader is told the list's version and which reader has it,
//! and asks the owner if that one fails. A reader that comes late gets the same lists as the others, so that they can pass them on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{Epoch, Holder, ListVersion, NodeId, OutputLocation, RelayedList, ShuffleLocations};

use super::{Exchange, Winner};
use crate::Time;
use crate::owner::Shared;
use crate::owner::fleet::Fleet;
use crate::owner::query::routes::Tree;

/// Patches go to every reader, so the more readers there are, the more changes each patch waits to gather.
const PATCH_DELAY_PER_READER: Duration = Duration::from_micros(200);
/// Up to this many readers, the messages cost less than the wait would.
const FEW_READERS: usize = 64;
/// While an output is restored, its readers go to the store if it has this much for each that runs. Their requests then
/// take less of the store than the restore itself does. Otherwise they wait.
pub(super) const BYTES_PER_STORE_READER: u64 = 512 << 10;
/// The fetches that a stage's readers have under way to the store together. They fill the request rate of one prefix of S3.
const STORE_WINDOW: u32 = 256;
/// A list of so few entries is hardly longer than the message that would name its relay.
const FEW_ENTRIES: usize = 4;
/// A reader that comes late gets so many lists at most. After that a new whole list costs less.
const MOST_LISTS: usize = 8;
/// For each relay above a reader, so that one which turns to the owner still has time to serve its children.
const PATIENCE_PER_RELAY_MS: u32 = 500;

/// How one worker gets one list.
pub enum Delivery {
    Direct(Arc<ShuffleLocations>),
    Relayed(RelayedList),
}

#[derive(Debug)]
struct List {
    locations: Arc<ShuffleLocations>,
    /// The workers that have been told of it, unless it is very short.
    tree: Option<Tree>,
}

impl List {
    fn new(shared: &Shared, locations: Arc<ShuffleLocations>) -> Self {
        // The owner sends each zone about as much of any list: 4,096 entries by default, or 200 KB, unless that serves too few.
        let (children, entries) = (shared.settings.merge_above_holders.max(1) as usize, locations.outputs.len());
        let roots = children.max(children.saturating_pow(2).saturating_mul(FEW_ENTRIES) / entries);
        Self { locations, tree: (entries > FEW_ENTRIES).then(|| Tree::new(roots, children)) }
    }

    fn deliver(&mut self, fleet: &Fleet, worker: NodeId) -> (NodeId, Delivery) {
        let relays = self.tree.as_mut().map(|tree| tree.relays(fleet, worker)).unwrap_or_default();
        let ShuffleLocations { stage, version, .. } = *self.locations;
        let patience_ms = PATIENCE_PER_RELAY_MS * relays.len() as u32;
        let relayed = relays.into_iter().next().map(|relay| RelayedList { stage, version, relay, patience_ms });
        (worker, relayed.map_or_else(|| Delivery::Direct(self.locations.clone()), Delivery::Relayed))
    }
}

/// The workers that have a stage's shuffle locations, and what they have yet to be told.
#[derive(Debug, Default)]
pub(super) struct Readers {
    workers: BTreeSet<NodeId>,
    changed: BTreeSet<u32>,
    last_patch: Time,
    /// What a new reader gets: a whole list and every patch since, or nothing until a reader comes.
    lists: Vec<List>,
    /// Whether enough readers have the whole list that a new one should get it too, even if it is out of date.
    is_relaying: bool,
    next_number: u32,
}

impl Readers {
    pub fn note_change(&mut self, task: u32) {
        if !self.is_relaying || self.workers.is_empty() {
            self.lists.clear();
        }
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
        self.readers = Readers { next_number: self.readers.next_number, ..Readers::default() };
    }

    /// Returns what gives the worker all the locations, unless it has them already.
    pub fn add_reader(&mut self, shared: &Shared, epoch: Epoch, worker: NodeId) -> Vec<(NodeId, Delivery)> {
        if !self.readers.workers.insert(worker) {
            return Vec::new();
        }
        let roots = self.lists(shared, epoch).first().and_then(|whole| Some(whole.tree.as_ref()?.roots()));
        self.readers.is_relaying = roots.is_some_and(|roots| self.readers.workers.len() >= roots);
        self.readers.lists.iter_mut().map(|list| list.deliver(&shared.fleet, worker)).collect()
    }

    /// A relay has failed this reader. It gets all the locations from the owner.
    pub fn repeat_lists(&mut self, shared: &Shared, epoch: Epoch, worker: NodeId) -> Vec<(NodeId, Delivery)> {
        let lists = if self.readers.workers.contains(&worker) { self.lists(shared, epoch) } else { &[] };
        lists.iter().map(|list| (worker, Delivery::Direct(list.locations.clone()))).collect()
    }

    pub fn has_changes(&self) -> bool {
        !self.readers.changed.is_empty()
    }

    /// Returns a patch for each reader, if one is due. Of many readers, those that fail `still_reads` are forgotten instead.
    pub fn take_patch(
        &mut self,
        shared: &Shared,
        epoch: Epoch,
        still_reads: impl Fn(NodeId) -> bool,
    ) -> Vec<(NodeId, Delivery)> {
        let (count, now) = (self.readers.workers.len(), shared.now);
        let gathering = count > FEW_READERS && now - self.readers.last_patch < PATCH_DELAY_PER_READER * count as u32;
        if self.readers.changed.is_empty() || gathering {
            return Vec::new();
        }
        if !self.demand.is_wanted {
            self.forget_readers();
            return Vec::new();
        }
        self.readers.last_patch = now;
        self.readers.workers.retain(|&worker| count <= FEW_READERS || still_reads(worker));
        let changed = Vec::from_iter(std::mem::take(&mut self.readers.changed));
        let Some(mut patch) = self.next_list(shared, epoch, changed) else { return Vec::new() };
        let Readers { workers, lists, .. } = &mut self.readers;
        let deliveries = workers.iter().map(|&worker| patch.deliver(&shared.fleet, worker)).collect();
        if (1..MOST_LISTS).contains(&lists.len()) {
            lists.push(patch)
        } else {
            lists.clear()
        }
        deliveries
    }

    fn lists(&mut self, shared: &Shared, epoch: Epoch) -> &[List] {
        if self.readers.lists.is_empty() {
            self.readers.lists = Vec::from_iter(self.next_list(shared, epoch, (0..self.tasks.len() as u32).collect()));
        }
        &self.readers.lists
    }

    /// `tasks` are in order.
    fn next_list(&mut self, shared: &Shared, epoch: Epoch, tasks: Vec<u32>) -> Option<List> {
        let (fleet, version) = (&shared.fleet, ListVersion { epoch, number: self.readers.next_number });
        self.readers.next_number += 1;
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
        let (mut outputs, mut pieces) = (Vec::with_capacity(tasks.len()), Vec::new());
        for index in tasks {
            let whole = self.tasks[index as usize].winner().and_then(&mut locate);
            if let Some(all) = self.tasks[index as usize].all_pieces().filter(|_| whole.is_none()) {
                pieces.extend(all.into_iter().map(&mut locate).collect::<Option<_>>().map(|all| (index, all)));
            }
            outputs.push((index, whole));
        }
        let store_window = (STORE_WINDOW / self.demand.readers.min(fleet.placement.slots()).max(1)).max(1);
        let (stage, is_whole) = (self.definition.id, outputs.len() == self.tasks.len());
        let locations = ShuffleLocations { stage, history, version, is_whole, holders, outputs, pieces, store_window };
        Some(List::new(shared, Arc::new(locations)))
    }
}
