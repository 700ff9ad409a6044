//! One worker's copy of shuffle locations: who won each task of a stage, and where its output is.

use std::collections::HashMap;
use std::sync::Arc;

use holdfast_protocol::{Attempt, NodeId, ShuffleLocations};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Holder {
    pub id: NodeId,
    pub url: Arc<str>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Place {
    pub attempt: Attempt,
    pub holder: Option<Holder>,
    pub saved: bool,
}

/// The sum of the patches for one stage and one history of it. A task without a place is being rebuilt.
#[derive(Debug, Default)]
pub struct Sources(HashMap<u32, Place>);

impl Sources {
    pub fn apply(&mut self, patch: &ShuffleLocations) {
        let holder =
            |index: u32| patch.holders.get(index as usize).map(|(id, url)| Holder { id: *id, url: url.clone() });
        for (task, source) in &patch.outputs {
            match source {
                Some(source) => {
                    let holder = source.holder.and_then(holder);
                    self.0.insert(*task, Place { attempt: source.attempt, holder, saved: source.saved })
                }
                None => self.0.remove(task),
            };
        }
    }

    pub(super) fn place(&self, task: u32) -> Option<&Place> {
        self.0.get(&task)
    }
}
