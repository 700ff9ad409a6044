//! Divides the input of a final aggregate by its keys, in memory, so that the table of each part fits the core's cache.
//!
//! Moving a row once costs less than the cache misses of finding its group and its states in a table of millions.

use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, UInt32Array};
use datafusion::arrow::compute::take_record_batch;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_shuffle::{hash_rows, without_slack};

use crate::batches::{BATCH_ROWS, Batches, sliced};
use crate::spill::{self, joined};

const PARTS: usize = 64;
/// Rows are moved this many at a time, so that each part gets a fair batch.
const ROUND_ROWS: usize = PARTS * 2048;

pub enum Divided {
    /// No key is in two of them.
    Parts(Vec<Batches>),
    /// Memory was refused. These are all the rows, in another order.
    Whole(Batches),
}

/// The first `keys` columns are the keys.
pub async fn divide(mut input: Batches, keys: usize, context: &TaskContext) -> Result<Divided> {
    let (reservation, mut parts) = (spill::reservation("groups", context), vec![Vec::new(); PARTS]);
    let (mut round, mut rows, mut fits) = (Vec::new(), 0, true);
    while fits && let Some(batch) = input.try_next().await? {
        let (batch, bytes) = without_slack(&batch)?;
        rows += batch.num_rows();
        round.push(batch);
        // The other half is for the tables, and for the copy that a round makes.
        fits = reservation.try_grow(2 * bytes).is_ok();
        if fits && rows >= ROUND_ROWS {
            scatter(std::mem::take(&mut round), keys, &mut parts)?;
            rows = 0;
        }
    }
    if fits {
        scatter(std::mem::take(&mut round), keys, &mut parts)?;
    }
    reservation.shrink(reservation.size() / 2);
    // The parts share their buffers.
    let reservation = Arc::new(reservation);
    let charged = |batches: Vec<RecordBatch>| {
        let held = Arc::clone(&reservation);
        let hand_on = move |batch| {
            let _until_the_end = &held;
            Ok(batch)
        };
        stream::iter(batches).map(hand_on).boxed()
    };
    Ok(match fits {
        true => Divided::Parts(parts.into_iter().map(charged).collect()),
        false => Divided::Whole(stream::iter([charged([parts.concat(), round].concat()), input]).flatten().boxed()),
    })
}

fn scatter(round: Vec<RecordBatch>, keys: usize, parts: &mut [Vec<RecordBatch>]) -> Result<()> {
    let Some(schema) = round.first().map(RecordBatch::schema) else { return Ok(()) };
    let rows = joined(schema, round.into_iter())?;
    // The highest bits chose the task, and the low half is for the buckets of what spills.
    let part_of = |hash: &u64| (hash >> 32) as usize % PARTS;
    let (hashes, mut ends) = (hash_rows(&rows.columns()[..keys], rows.num_rows())?, [0; PARTS]);
    hashes.iter().for_each(|hash| ends[part_of(hash)] += 1);
    let (lengths, mut start) = (ends, 0);
    ends.iter_mut().for_each(|end| start += std::mem::replace(end, start));
    let mut order = vec![0; hashes.len()];
    for (row, hash) in (0..).zip(&hashes) {
        order[ends[part_of(hash)]] = row;
        ends[part_of(hash)] += 1;
    }
    let rows = take_record_batch(&rows, &UInt32Array::from(order))?;
    for (part, (end, length)) in parts.iter_mut().zip(ends.into_iter().zip(lengths)) {
        part.extend(sliced(rows.slice(end - length, length), BATCH_ROWS));
    }
    Ok(())
}
