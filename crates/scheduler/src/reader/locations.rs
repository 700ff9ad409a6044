//! One worker's copy of shuffle locations: who won each task of a stage, and where its output is.

use std::collections::BTreeMap;
use std::sync::Arc;

use holdfast_protocol::{Attempt, Bundled, Holder, OutputLocation, ShuffleLocations};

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
}

impl Locations {
    pub fn apply(&mut self, locations: &Arc<ShuffleLocations>) {
        let count = locations.outputs.len();
        let replaces_all = self.whole.as_ref().is_none_or(|whole| whole.outputs.len() <= count)
            && self.patches.last_key_value().is_none_or(|(&task, _)| (task as usize) < count)
            && locations.outputs.iter().zip(0..).all(|((task, _), index)| *task == index);
        if replaces_all {
            *self = Self { whole: Some(locations.clone()), patches: BTreeMap::new() };
        } else {
            self.patches.extend(locations.outputs.iter().map(|&(task, location)| (task, resolve(locations, location))));
        }
    }

    pub(super) fn location(&self, task: u32) -> Option<Location> {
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
