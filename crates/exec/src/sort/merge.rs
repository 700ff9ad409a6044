//! Merges sorted runs from the disk, a few batches of each at a time.
//!
//! Each round takes, from the front of every run, the rows that nothing still on the disk can come before, and sorts
//! them in memory. That is quicker than choosing row by row, and works for any keys that can be sorted at all.

use std::collections::VecDeque;
use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, make_comparator};
use datafusion::common::Result;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::Keys;
use crate::batches::{Batches, first_not};
use crate::spill::{Spilled, joined};

struct Run {
    /// `None` once all of it has been read.
    rest: Option<Batches>,
    /// At most two, so that a round is never held to the few rows that are left of one.
    front: VecDeque<RecordBatch>,
}

pub fn merged(runs: Vec<Spilled>, keys: Keys) -> Batches {
    let runs = runs.iter().map(|run| Run { rest: Some(run.read()), front: VecDeque::new() }).collect_vec();
    let rounds = stream::try_unfold((runs, keys), async |(mut runs, keys)| -> Result<_> {
        let Some(rows) = round(&mut runs, &keys).await? else { return Ok(None) };
        Ok(Some((keys.in_order(rows, ())?, (runs, keys))))
    });
    rounds.try_flatten().boxed()
}

async fn round(runs: &mut [Run], keys: &Keys) -> Result<Option<RecordBatch>> {
    let mut bound: Option<RecordBatch> = None;
    for run in runs.iter_mut() {
        while let Some(rest) = run.rest.as_mut().filter(|_| run.front.len() < 2) {
            match rest.try_next().await? {
                Some(batch) => run.front.push_back(batch),
                None => run.rest = None,
            }
        }
        if let Some(last) = run.front.back().filter(|_| run.rest.is_some()) {
            let last = last.slice(last.num_rows() - 1, 1);
            if bound.as_ref().map_or(Ok(1), |bound| rows_up_to(&last, bound, keys))? == 1 {
                bound = Some(last);
            }
        }
    }
    let mut taken = Vec::new();
    for run in runs {
        while let Some(batch) = run.front.pop_front() {
            let rows = bound.as_ref().map_or(Ok(batch.num_rows()), |bound| rows_up_to(&batch, bound, keys))?;
            taken.extend((rows > 0).then(|| batch.slice(0, rows)));
            if rows < batch.num_rows() {
                run.front.push_front(batch.slice(rows, batch.num_rows() - rows));
                break;
            }
        }
    }
    let schema = taken.first().map(|first| Arc::clone(first.schema_ref()));
    schema.map(|schema| joined(schema, taken.into_iter())).transpose()
}

/// How many of the sorted rows do not come after the one row of `bound`.
fn rows_up_to(rows: &RecordBatch, bound: &RecordBatch, keys: &Keys) -> Result<usize> {
    let comparators =
        keys.0.iter().map(|(key, options)| make_comparator(rows.column(*key), bound.column(*key), *options));
    let comparators: Vec<_> = comparators.try_collect()?;
    let order = |row| comparators.iter().map(|compare| compare(row, 0)).find(|order| order.is_ne());
    Ok(first_not(0..rows.num_rows(), |row| order(row).is_none_or(|order| order.is_lt())))
}
