//! Sends the rows of a `DELETE`, an `UPDATE` or a `MERGE` to their writers.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use holdfast_shuffle::Route;

/// See `Routing::Changes`.
pub fn route(batch: &RecordBatch, file: usize, keys: &[usize], half: u32) -> Result<Route> {
    let (files, rows) = (batch.column(file), batch.num_rows());
    let keys = Vec::from_iter(keys.iter().map(|key| Arc::clone(batch.column(*key))));
    let deleting = Route::by_hash(std::slice::from_ref(files), rows, 0..half)?;
    let inserting = if keys.is_empty() { Route::Partition(half) } else { Route::by_hash(&keys, rows, half..2 * half)? };
    let partition = |row| match if files.is_valid(row) { &deleting } else { &inserting } {
        Route::Partition(only) => *only,
        Route::PerRow(partitions) => partitions[row],
    };
    Ok(Route::PerRow((0..rows).map(partition).collect()))
}
