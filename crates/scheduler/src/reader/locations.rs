//! One worker's copy of shuffle locations: who won each task of a stage, and where its output is.

use std::collections::BTreeMap;
use std::sync::Arc;

use holdfast_protocol::{Attempt, Bundled, Holder, ListVersion, OutputLocation, ShuffleLocations};

use super::Source;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Location {
    pub attempt: Attempt,
    pub holder: Option<Holder>,
    pub saved: bool,
    pub bundled: Option<Bundled>,
}

/// The sum of the lists for one stage and one history of it, in whatever order they came. A task without a location is being
/// rebuilt, or its list is still on the way.
#[derive(Debug, Default)]
pub struct Locations {
    /// The latest list that named every task. It is large, so it is kept as it came.
    whole: Option<Arc<ShuffleLocations>>,
    patches: BTreeMap<u32, (ListVersion, Option<Location>)>,
    /// The tasks that are to be read in pieces.
    pieces: BTreeMap<u32, Vec<Location>>,
    newest: Option<ListVersion>,
    store_window: u32,
}

impl Locations {
    pub fn apply(&mut self, list: &Arc<ShuffleLocations>) {
        let version = list.version;
        if self.whole.as_ref().is_some_and(|whole| whole.version > version) {
            return;
        }
        if list.is_whole {
            self.whole = Some(list.clone());
            self.patches.retain(|_, (patched, _)| *patched > version);
            self.pieces.retain(|task, _| self.patches.contains_key(task));
        } else {
            for &(task, location) in &list.outputs {
                if self.is_news(task, version) {
                    self.patches.insert(task, (version, resolve(list, location)));
                    self.pieces.remove(&task);
                }
            }
        }
        for (task, pieces) in &list.pieces {
            if self.is_news(*task, version) {
                self.pieces.insert(*task, pieces.iter().filter_map(|&piece| resolve(list, Some(piece))).collect());
            }
        }
        if Some(version) >= self.newest {
            (self.newest, self.store_window) = (Some(version), list.store_window);
        }
    }

    fn is_news(&self, task: u32, version: ListVersion) -> bool {
        self.patches.get(&task).is_none_or(|(patched, _)| *patched <= version)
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
            Some((_, patched)) => patched.clone(),
            None => self.whole.as_ref().and_then(|whole| resolve(whole, whole.outputs.get(task as usize)?.1)),
        }
    }
}

fn resolve(locations: &ShuffleLocations, location: Option<OutputLocation>) -> Option<Location> {
    let OutputLocation { attempt, holder, saved, bundled } = location?;
    let holder = holder.and_then(|index| locations.holders.get(index as usize));
    Some(Location { attempt, holder: holder.cloned(), saved, bundled })
}
