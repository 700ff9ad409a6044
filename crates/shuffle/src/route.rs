//! Which partition each row goes to.

use std::ops::Range;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::error::ArrowError;

use crate::hash_rows;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Route {
    /// Every row goes to this partition.
    Partition(u32),
    /// The partition of each row.
    PerRow(Vec<u32>),
}

impl Route {
    /// Spreads rows over `partitions` so that equal keys meet.
    pub fn by_hash(keys: &[ArrayRef], rows: usize, partitions: Range<u32>) -> Result<Self, ArrowError> {
        let count = partitions.len() as u64;
        if count == 1 {
            return Ok(Self::Partition(partitions.start));
        }
        let partition = |hash: u64| partitions.start + (((hash >> 32) * count) >> 32) as u32;
        Ok(Self::PerRow(hash_rows(keys, rows)?.into_iter().map(partition).collect()))
    }
}

#[derive(Clone, Debug)]
pub struct Routed {
    pub batch: RecordBatch,
    pub route: Route,
}
