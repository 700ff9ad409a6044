//! The decisions of one reader of a shuffle: whom to ask for what, when to give up on them, and what to report.
//!
//! A worker carries out its fetches over the network, and the simulator in simulated time.

mod locations;
mod mergers;
mod progress;

use std::ops::Range;

use holdfast_protocol::{AttemptId, Piece};
use serde::{Deserialize, Serialize};

pub use self::locations::Locations;
pub use self::progress::{Fetch, FromMerger, Progress, Vanished};

/// A task of the input stage, by its index, or one piece of it.
pub type Source = (u32, Piece);

/// What is left to read of one output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    pub output: AttemptId,
    /// A holder knows the output by its name alone.
    #[serde(skip)]
    pub piece: Piece,
    pub partitions: Range<u32>,
    /// How much has been read of the first of `partitions`.
    pub offset: u64,
    pub rows: u64,
}

impl Want {
    pub fn new(output: AttemptId, partitions: Range<u32>) -> Self {
        Self { output, piece: None, partitions, offset: 0, rows: 0 }
    }

    pub fn source(&self) -> Source {
        (self.output.task.index, self.piece)
    }

    pub fn is_met(&self) -> bool {
        self.partitions.is_empty()
    }

    /// If so, no other attempt's output can stand in for this one.
    pub fn is_within_partition(&self) -> bool {
        self.offset > 0
    }
}
