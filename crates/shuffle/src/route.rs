//! Which partition each row goes to.

use std::ops::Range;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::error::ArrowError;

use crate::compact::own_bytes;
use crate::format::BLOCK_ROWS;
use crate::hash_rows;

/// Rows may share a long string, and then take far more once they are written than they do in their batch.
const STEP_BYTES: usize = 8 << 20;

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

impl Routed {
    /// The rows in parts that are each small enough to be staged at once.
    pub fn in_steps(&self) -> Result<impl Iterator<Item = Self>, ArrowError> {
        let (rows, bytes) = (self.batch.num_rows(), self.batch.columns().iter().filter_map(own_bytes).sum::<usize>());
        if matches!(&self.route, Route::PerRow(partitions) if partitions.len() != rows) {
            return Err(ArrowError::InvalidArgumentError("a route does not fit its rows".into()));
        }
        let step = rows.div_ceil(bytes.div_ceil(STEP_BYTES).max(1)).clamp(1, BLOCK_ROWS);
        Ok((0..rows).step_by(step).map(move |start| {
            let length = step.min(rows - start);
            let route = match &self.route {
                Route::Partition(partition) => Route::Partition(*partition),
                Route::PerRow(partitions) => Route::PerRow(partitions[start..start + length].to_vec()),
            };
            Self { batch: self.batch.slice(start, length), route }
        }))
    }
}
