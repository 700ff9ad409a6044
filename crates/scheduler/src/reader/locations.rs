//! One worker's copy of shuffle locations: who won each task of a stage, and where its output is.

use std::collections::BTreeMap;
use std::sync::Arc;

use holdfast_protocol::{Attempt, Bundled, Holder, OutputLocation, ShuffleLocations};

use super::Source;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Location {
    pub attempt: Attempt,
    pub holder: Option<Holder>,
    pub saved: bool,
    pub bundled: Option<Bundled>,
}

/// The sum of the patches for one stage and one history of it. A task without a location is being rebuilt.
#[derive(Debug, Default)]
pub struct Locations {
    /// The latest message that named every task, in order. It is large, so it is kept as it came.
    whole: Option<Arc<ShuffleLocations>>,
    patches: BTreeMap<u32, Option<Location>>,
    /// The tasks that are to be read in pieces.
    pieces: BTreeMap<u32, Vec<Location>>,
    store_window: u32,
}

impl Locations {
    pub fn apply(&mut self, locations: &Arc<ShuffleLocations>) {
        let count = locations.outputs.len();
        let replaces_all = self.whole.as_ref().is_none_or(|whole| whole.outputs.len() <= count)
            && self.patches.last_key_value().is_none_or(|(&task, _)| (task as usize) < count)
            && locations.outputs.iter().zip(0..).all(|((task, _), index)| *task == index);
        if replaces_all {
            *self = Self { whole: Some(locations.clone()), ..Self::default() };
        } else {
            self.patches.extend(locations.outputs.iter().map(|&(task, location)| (task, resolve(locations, location))));
            locations.outputs.iter().for_each(|(task, _)| drop(self.pieces.remove(task)));
        }
        self.store_window = locations.store_window;
        for (task, pieces) in &locations.pieces {
            self.pieces.insert(*task, pieces.iter().filter_map(|&piece| resolve(locations, Some(piece))).collect());
        }
    }

    /// Returns how many fetches a reader may have under way to the store.
    pub fn store_window(&self) -> usize {
        self.store_window as usize
    }

    pub(super) fn cut_tasks(&self) -> impl Iterator<Item = u32> {
        self.pieces.keys().copied()
    }

    /// Returns what makes up the task's output: itself, or all its pieces, or nothing while it is being rebuilt.
    pub(super) fn sources(&self, task: u32) -> Vec<Source> {
        match self.pieces.get(&task) {
            Some(pieces) => (0..pieces.len() as u32).map(|piece| (task, Some(piece))).collect(),
            None => Vec::from_iter(self.location((task, None)).map(|_| (task, None))),
        }
    }

    pub(super) fn location(&self, (task, piece): Source) -> Option<Location> {
        if let Some(piece) = piece {
            return self.pieces.get(&task)?.get(piece as usize).cloned();
        }
        match self.patches.get(&task) {
            Some(patched) => patched.clone(),
            None => self.whole.as_ref().and_then(|whole| resolve(whole, whole.outputs.get(task as usize)?.1)),
        }
    }
}

fn resolve(locations: &ShuffleLocations, location: Option<OutputLocation>) -> Option<Location> {
    let OutputLocation { attempt, holder, saved, bundled } = location?;
    let holder = holder.and_then(|index| locations.holders.get(index as usize));
    Some(Location { attempt, holder: holder.cloned(), saved, bundled })
}
