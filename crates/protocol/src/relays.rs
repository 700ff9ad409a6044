//! The workers through which an attempt reads an input, in place of asking each holder itself.
//!
//! They are only advice. What they pass on is a copy that names its attempt, and a reader whose relays fail asks the holders.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Holder, ListVersion, NodeId, ShuffleLocations, StageId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Relays {
    /// For a broadcast: the reader's ancestors in a tree of workers, nearest first. A root of the tree has none.
    Tree(Vec<Holder>),
    /// For a shuffle with many holders, each of which has little for the reader. They are in the order of their zones, and
    /// within a zone in that of their first holders.
    Mergers(Vec<Merger>, MergedRange),
}

/// A worker that fetches a range of partitions from each holder of a group, and serves it to the range's readers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Merger {
    pub worker: Holder,
    /// The group is the holders of the merger's zone from this id up to the next group's. So a worker that comes to hold an
    /// output later has a group too.
    pub first_holder: NodeId,
}

/// The partitions that a merger fetches together, for several readers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergedRange {
    pub partitions: Range<u32>,
    /// The partitions that its readers take, all added up. A merger drops its copy once it has served so many.
    ///
    /// It is 0 for an attempt that is not its task's first. Such an attempt may use a copy that is still there, but
    /// nothing is fetched for the other readers on its account, since they have probably finished.
    pub partition_reads: u32,
}

/// Says from which other reader a worker gets a long list of shuffle locations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayedList {
    pub stage: StageId,
    pub version: ListVersion,
    pub relay: Holder,
    /// How long to wait for the relay, which may itself be waiting, before the owner is asked.
    pub patience_ms: u32,
}

impl RelayedList {
    pub fn names(&self, list: &ShuffleLocations) -> bool {
        (list.stage, list.version) == (self.stage, self.version)
    }

    pub fn patience(&self) -> Duration {
        Duration::from_millis(self.patience_ms.into())
    }
}
