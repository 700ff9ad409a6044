//! One worker's copy of a directory.

use std::collections::BTreeMap;
use std::sync::Arc;

use holdfast_protocol::{Attempt, Directory, Source};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub attempt: Attempt,
    pub holder: Option<usize>,
    pub saved: bool,
}

/// Whole directories are shared between the workers, or thousands of them would not fit in one process.
#[derive(Debug, Default)]
pub struct View {
    whole: Option<Arc<Directory>>,
    patches: BTreeMap<u32, Option<Place>>,
}

impl View {
    pub fn apply(&mut self, directory: &Arc<Directory>) {
        let count = directory.sources.len();
        let replaces_all = directory.sources.last().is_some_and(|(task, _)| *task as usize + 1 == count)
            && self.whole.as_ref().is_none_or(|whole| whole.sources.len() <= count)
            && self.patches.last_key_value().is_none_or(|(&task, _)| (task as usize) < count);
        if replaces_all {
            *self = Self { whole: Some(directory.clone()), patches: BTreeMap::new() };
        } else {
            self.patches.extend(directory.sources.iter().map(|&(task, source)| (task, place(directory, source))));
        }
    }

    pub fn place(&self, task: u32) -> Option<Place> {
        match self.patches.get(&task) {
            Some(patched) => *patched,
            None => self.whole.as_ref().and_then(|whole| place(whole, whole.sources.get(task as usize)?.1)),
        }
    }
}

fn place(directory: &Directory, source: Option<Source>) -> Option<Place> {
    source.map(|Source { attempt, holder, saved }| {
        let holder = holder.map(|index| directory.holders[index as usize].0.number() as usize);
        Place { attempt, holder, saved }
    })
}
