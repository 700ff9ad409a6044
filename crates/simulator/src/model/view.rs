//! One worker's copy of shuffle locations.

use std::collections::BTreeMap;
use std::sync::Arc;

use holdfast_protocol::{Attempt, OutputLocation, ShuffleLocations};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub attempt: Attempt,
    pub holder: Option<usize>,
    pub saved: bool,
}

/// Whole shuffle locations are shared between the workers, or thousands of them would not fit in one process.
#[derive(Debug, Default)]
pub struct View {
    whole: Option<Arc<ShuffleLocations>>,
    patches: BTreeMap<u32, Option<Place>>,
}

impl View {
    pub fn apply(&mut self, locations: &Arc<ShuffleLocations>) {
        let count = locations.outputs.len();
        let replaces_all = locations.outputs.last().is_some_and(|(task, _)| *task as usize + 1 == count)
            && self.whole.as_ref().is_none_or(|whole| whole.outputs.len() <= count)
            && self.patches.last_key_value().is_none_or(|(&task, _)| (task as usize) < count);
        if replaces_all {
            *self = Self { whole: Some(locations.clone()), patches: BTreeMap::new() };
        } else {
            self.patches.extend(locations.outputs.iter().map(|&(task, source)| (task, place(locations, source))));
        }
    }

    pub fn place(&self, task: u32) -> Option<Place> {
        match self.patches.get(&task) {
            Some(patched) => *patched,
            None => self.whole.as_ref().and_then(|whole| place(whole, whole.outputs.get(task as usize)?.1)),
        }
    }
}

fn place(locations: &ShuffleLocations, source: Option<OutputLocation>) -> Option<Place> {
    source.map(|OutputLocation { attempt, holder, saved }| {
        let holder = holder.map(|index| locations.holders[index as usize].0.number() as usize);
        Place { attempt, holder, saved }
    })
}
